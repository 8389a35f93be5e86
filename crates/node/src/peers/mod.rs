//! Connections between nodes.
//!
//! The acceptor dials, accepts and shakes hands (`dialling`, `admission`), since those steps wait on DNS and TLS. It then
//! gives the connection to the one lane that looks after that peer (`links`, `link`), and all packets between the two
//! nodes pass through that lane.

mod admission;
mod dial_budget;
mod dialling;
mod handshake_slots;
mod link;
mod links;
pub(crate) mod names;
mod retransmission;

pub(crate) use admission::is_name_held_at;
pub(crate) use dialling::{
    greet, judge_links_again, serve, spread_ban, spread_quarantine, spread_revival, try_dial, vouch,
};
pub(crate) use links::Links;
