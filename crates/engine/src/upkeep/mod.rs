//! What outlasts an event: outputs for subscribers, timers, follow-up events, and forgetting what is old.

mod agenda;
mod courier;
mod incarnations;
mod outputs;
mod postponed;
mod sweep;

pub use agenda::Timer;
pub(crate) use agenda::{Agenda, Hint};
pub(crate) use courier::{Couriers, FollowUp, line_key};
pub(crate) use incarnations::END_BYTES;
pub(crate) use outputs::Outputs;
pub(crate) use postponed::Postponed;
pub(crate) use sweep::{Forwarding, Sweep};
