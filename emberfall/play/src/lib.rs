//! `emberfall play`: plays a scenario of `emberfall/README.md` against real nodes, and reports how they fared.
//!
//! A `scenario` becomes a `plan`. The `load` threads play its streams while the `stage` does its happenings and
//! watches the cluster. What they `measure` becomes a `report`, and what the clients saw goes to the checker. The
//! `demo` is the same load, with no end and with buttons.

mod args;
mod clock;
mod demo;
mod load;
mod machine;
mod measure;
mod meeting;
mod merge;
mod plan;
mod report;
mod run;
mod scenario;
mod search;
mod stage;

pub use args::{MergeArgs, PlayArgs};
pub use demo::demo;
pub use merge::merge;

/// Runs `emberfall play`.
pub fn play(args: &PlayArgs) -> std::process::ExitCode {
    let is_search = args.search.find_capacity || args.search.find_rate.is_some();
    report::exit_code(if is_search { search::find(args) } else { run::once(args) })
}
