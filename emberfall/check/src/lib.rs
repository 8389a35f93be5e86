//! Checks what Emberfall's clients sent and got back against the promises of `docs/protocol.md`.
//!
//! It is written from that page and `docs/emberfall.md` alone, and shares no code with the game.

mod history;

pub use history::*;
