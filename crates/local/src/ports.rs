//! Ports that stay a node's own, even while it is down and other clusters start beside it.
//!
//! They lie outside the range that the kernel hands to outgoing connections. Among local clusters, a TCP port is claimed
//! by holding the UDP port of the same number, which the kernel frees however the holder ends.

use std::hash::{BuildHasher, RandomState};
use std::net::{Ipv4Addr, TcpStream, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result};

const RANGE: Range<u16> = 10_000..32_000;
/// Linux's setting. By default it begins above [`RANGE`], as other systems' do.
const OUTGOING_RANGE: &str = "/proc/sys/net/ipv4/ip_local_port_range";

/// A claim on one loopback port, for a node or for a server that is to run beside the nodes. It lasts until it is dropped.
#[derive(Debug)]
pub struct Port {
    number: u16,
    _claim: UdpSocket,
}

impl Port {
    /// Claims one that nothing listens on.
    pub fn any() -> Result<Self> {
        let mut candidates = usable(&std::fs::read_to_string(OUTGOING_RANGE).unwrap_or_default());
        let start = RandomState::new().hash_one(()) as usize % candidates.len();
        candidates.rotate_left(start);
        candidates.into_iter().find_map(|number| Self::exactly(number).ok()).context("no loopback port is free")
    }

    pub(crate) fn exactly(number: u16) -> Result<Self> {
        let address = (Ipv4Addr::LOCALHOST, number);
        // Listening would also show that it is free, but a process that another thread is starting could inherit the
        // listener, and still have it when the node starts.
        let claim = UdpSocket::bind(address).ok().filter(|_| TcpStream::connect(address).is_err());
        Ok(Self { number, _claim: claim.with_context(|| format!("port {number} is in use; choose another"))? })
    }

    /// Its number.
    pub fn number(&self) -> u16 {
        self.number
    }

    /// Its `host:port`.
    pub fn address(&self) -> String {
        format!("127.0.0.1:{}", self.number)
    }
}

/// The ports that are not between the two numbers of `outgoing`, or all if that leaves none.
fn usable(outgoing: &str) -> Vec<u16> {
    let bounds: Vec<u16> = outgoing.split_whitespace().filter_map(|bound| bound.parse().ok()).collect();
    let is_outgoing = |number: u16| matches!(bounds[..], [first, last] if (first..=last).contains(&number));
    let outside = Vec::from_iter(RANGE.filter(|&number| !is_outgoing(number)));
    if outside.is_empty() { RANGE.collect() } else { outside }
}

#[test]
fn ports_that_outgoing_connections_may_take_are_avoided() {
    assert_eq!(usable("16384\t32767\n").last(), Some(&16_383));
    for setting in ["", "32768\t60999\n", "1024\t65535\n"] {
        assert_eq!(usable(setting).len(), RANGE.len());
    }
}

#[test]
fn a_claimed_port_is_free_only_for_its_node() {
    let port = Port::any().unwrap();
    assert!(Port::exactly(port.number).is_err());
}
