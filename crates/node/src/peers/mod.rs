//! Connections between nodes.
//!
//! The acceptor dials, accepts and shakes hands (`dialling`, `handshake`), since those steps wait on DNS and TLS. It then
//! gives the connection to the one lane that looks after that peer (`links`, `link`), and all packets between the two
//! nodes pass through that lane, in checksummed frames (`frame`).

mod dialling;
pub(crate) mod frame;
pub(crate) mod handshake;
mod link;
mod links;
mod places;
mod retransmission;

pub(crate) use dialling::{greet, serve, spread_ban, spread_quarantine, vouch};
pub(crate) use links::Links;
