//! The Rust client for Loom.

mod outbox;

pub use outbox::{Outbox, Sending};
