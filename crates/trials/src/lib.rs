//! Small applications that put follow-ups, timers, finding and upgrades through moves and failures.
//!
//! Each keeps its own evidence in its state, so that a test can ask afterwards whether anything was lost, repeated or
//! reordered.

pub mod caravan;
pub mod guild;
pub mod harbor;
pub mod market;
