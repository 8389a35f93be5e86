//! `emberfall play`: plays a scenario of `docs/emberfall.md` against real nodes, and reports how they fared.
//!
//! A `scenario` becomes a `plan`. The `load` threads play its streams while the `stage` does its happenings and
//! watches the cluster. What they `measure` becomes a `report`, and what the clients saw goes to the checker. The
//! `demo` is the same load, with no end and with buttons.

mod args;
mod clock;
mod demo;
mod load;
mod measure;
mod merge;
mod plan;
mod report;
mod run;
mod scenario;
mod stage;

pub use args::{MergeArgs, PlayArgs};
pub use demo::demo;
pub use merge::merge;
pub use run::play;
