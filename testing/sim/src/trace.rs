//! Prints a run as it happens, with the simulated time and lane on each line. Tracing never changes a run.

use std::cell::Cell;
use std::fmt;

use loom_units::Moment;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

thread_local! {
    static TIME: Cell<Moment> = const { Cell::new(Moment(0)) };
    static LANE: Cell<Option<(usize, usize)>> = const { Cell::new(None) };
}

macro_rules! trace {
    ($($text:tt)*) => { tracing::info!(target: "sim", $($text)*) };
}
pub(crate) use trace;

/// Prints what `filter` selects, in the syntax of `RUST_LOG`. The simulator's own targets are `sim` for faults and
/// operators, `calls` for clients and `packets`; all at level `info`.
pub fn print_trace(filter: &str) {
    let subscriber = tracing_subscriber::fmt().with_env_filter(filter).with_timer(Place).with_ansi(false);
    // The reader may be `head`, and go away.
    subscriber.log_internal_errors(false).with_level(false).with_target(false).init();
}

pub(crate) fn set_time(time: Moment) {
    TIME.set(time);
}

pub(crate) fn set_lane(lane: Option<(usize, usize)>) {
    LANE.set(lane);
}

/// The simulated time on this thread.
pub(crate) fn time() -> Moment {
    TIME.get()
}

struct Place;

impl FormatTime for Place {
    fn format_time(&self, line: &mut Writer<'_>) -> fmt::Result {
        let micros = time().0 / 1000;
        write!(line, "{:3}.{:06} ", micros / 1_000_000, micros % 1_000_000)?;
        match LANE.get() {
            Some((node, lane)) => write!(line, "n{node}.{lane}"),
            None => write!(line, "    "),
        }
    }
}
