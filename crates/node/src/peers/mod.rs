//! Connections between nodes.
//!
//! The acceptor dials, accepts and shakes hands (`dialling`, `handshake`, `admission`), since those steps wait on DNS and TLS. It then
//! gives the connection to the one lane that looks after that peer (`links`, `link`), and all packets between the two
//! nodes pass through that lane, in checksummed frames (`frame`).

mod acquaintance;
mod admission;
mod dialling;
pub(crate) mod frame;
pub(crate) mod handshake;
mod link;
mod links;
mod places;
mod refusals;
mod retransmission;

pub(crate) use acquaintance::Acquaintance;
pub(crate) use admission::{is_name_held_at, judge_links_again};
pub(crate) use dialling::{greet, serve, spread_ban, spread_quarantine, vouch};
pub(crate) use links::Links;
pub(crate) use refusals::Refusals;
