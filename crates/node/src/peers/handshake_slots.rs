//! The places for connections to the peer port that have not finished their handshakes.
//!
//! Anybody who reaches the port can take places and stay silent. So when all are taken the newcomer, which may be a node, is
//! not refused. The address that has most gives up its oldest.

use std::net::IpAddr;

use foldhash::HashMap;
use tokio::task::AbortHandle;

use crate::limits::host;

pub(super) struct HandshakeSlots {
    count: usize,
    /// The oldest first. Some may have finished.
    handshakes: Vec<(IpAddr, AbortHandle)>,
}

impl HandshakeSlots {
    pub(super) fn new(count: usize) -> Self {
        Self { count, handshakes: Vec::new() }
    }

    /// Gives a handshake a place. Returns the address whose handshake was ended for that, if any.
    pub(super) fn admit(&mut self, from: IpAddr, handshake: AbortHandle) -> Option<IpAddr> {
        self.handshakes.retain(|(_, handshake)| !handshake.is_finished());
        self.handshakes.push((host(from), handshake));
        if self.handshakes.len() <= self.count {
            return None;
        }
        let mut held: HashMap<IpAddr, usize> = HashMap::default();
        for (address, _) in &self.handshakes {
            *held.entry(*address).or_default() += 1;
        }
        let most = held.values().max()?;
        let oldest = self.handshakes.iter().position(|(address, _)| held[address] == *most)?;
        let (address, handshake) = self.handshakes.remove(oldest);
        handshake.abort();
        Some(address)
    }
}
