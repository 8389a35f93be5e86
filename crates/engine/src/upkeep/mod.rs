//! What outlasts an event: outputs for subscribers, timers, follow-up events, dead letters, and forgetting what is old.

mod agenda;
mod courier;
mod dead_letters;
mod forwarding;
mod incarnations;
mod outputs;
mod postponed;
mod sweep;

pub use agenda::Timer;
pub(crate) use agenda::{Agenda, Hint};
pub(crate) use courier::{Couriers, FollowUp, line_key};
pub use dead_letters::{DeadLetter, DeadLetterId, DeadLetterListing, Remedy};
pub(crate) use dead_letters::{DeadLetterCount, Tally, index_sender};
pub(crate) use forwarding::{Journey, Redirect, Whereabouts, displaced_forwardings};
pub(crate) use incarnations::END_BYTES;
pub(crate) use outputs::Outputs;
pub(crate) use postponed::Postponed;
pub(crate) use sweep::{Forwarding, Sweep};
