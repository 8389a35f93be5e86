//! Runs a shard's events at its leader.
//!
//! An [`Engine`] lives for one term. It turns messages into writes to pages, ahead of the log, and holds every
//! answer until the writes before it have committed. Nothing uncommitted is ever shown, so when the term ends the
//! engine is simply dropped.
//!
//! | module | does |
//! | --- | --- |
//! | `state` | resident pages, their locks, the map, and the batch of writes being gathered |
//! | `run` | one run of a handler, which sees the state through a [`Scope`] |
//! | `events` | the life of a job: fair intake, retry records, running, waiting, committing |
//! | `spanning` | events across shards: coordinator, participant, and the cut of a wide read |
//! | `moves` | both ends of a live move |
//! | `backup` | a snapshot that stays open, and is read in chunks |
//! | `upkeep` | what outlasts an event: outputs, timers, follow-ups, dead letters, forgetting |

mod application;
mod backup;
mod engine;
mod events;
pub mod limits;
mod mail;
mod message;
mod moves;
#[cfg(feature = "planted")]
pub mod planted;
mod routes;
mod run;
mod spanning;
mod standalone;
mod state;
mod stint;
mod upkeep;

pub use application::*;
pub use backup::admit_backup_event;
pub use engine::{Counts, Engine, Settings, Uncertainty};
pub use events::{Sample, Wait, overloaded};
pub use message::*;
pub use moves::{Moved, Refusal};
pub use routes::{Route, Routes};
pub use run::{CallKind, Parcel, Reach, Scope};
pub use standalone::{Layout, Standalone};
pub use state::{Committed, Damaged, FieldId, RecordLimits, SomeKeys, find_wrong_account, read_map};
pub use stint::Stopwatch;
pub use upkeep::{DeadLetter, DeadLetterId, DeadLetterListing, Remedy, Timer};
