//! Ports that stay a node's own, even while it is down and other clusters start beside it.
//!
//! They lie below the range that the kernel hands to outgoing connections. Among local clusters, a TCP port is claimed
//! by holding the UDP port of the same number, which the kernel frees however the holder ends.

use std::hash::{BuildHasher, RandomState};
use std::net::{Ipv4Addr, TcpStream, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result};

const RANGE: Range<u16> = 10_000..32_000;

/// A claim on one loopback port.
pub(crate) struct Port {
    number: u16,
    _claim: UdpSocket,
}

impl Port {
    pub(crate) fn any() -> Result<Self> {
        let start = RandomState::new().hash_one(()) as usize % RANGE.len();
        let mut candidates = RANGE.cycle().skip(start).take(RANGE.len());
        candidates.find_map(|number| Self::exactly(number).ok()).context("no loopback port is free")
    }

    pub(crate) fn exactly(number: u16) -> Result<Self> {
        let address = (Ipv4Addr::LOCALHOST, number);
        // Listening would also show that it is free, but a process that another thread is starting could inherit the
        // listener, and still have it when the node starts.
        let claim = UdpSocket::bind(address).ok().filter(|_| TcpStream::connect(address).is_err());
        Ok(Self { number, _claim: claim.with_context(|| format!("port {number} is in use; choose another"))? })
    }

    pub(crate) fn address(&self) -> String {
        format!("127.0.0.1:{}", self.number)
    }
}

#[test]
fn a_claimed_port_is_free_only_for_its_node() {
    let port = Port::any().unwrap();
    assert!(Port::exactly(port.number).is_err());
}
