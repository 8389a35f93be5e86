//! Checks what Emberfall's clients sent and got back against the promises of `docs/protocol.md`.
//!
//! It is written from that page and `emberfall/README.md` alone, and shares no code with the game. A run fills a
//! [`History`], ends by sending the [`closing_reads`], and hands it to [`check`]. Where the record leaves room for
//! doubt, the cluster gets the benefit: a violation is always a counter-example.

mod checks;
mod history;
mod model;
mod parts;
mod report;
mod share;
#[cfg(test)]
mod tests;

pub use checks::{Limits, Patience, check, check_share, closing_reads, closing_reads_of_share};
pub use history::*;
pub use report::{Check, Report};
pub use share::Share;
