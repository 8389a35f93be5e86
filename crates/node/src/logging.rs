//! The log, and what keeps others from flooding it.

use std::cell::OnceCell;
use std::io::IsTerminal;
use std::panic::PanicHookInfo;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use loom_engine::HandlerProbe;
use rustix::process::{Resource, getrlimit};
use tracing_subscriber::EnvFilter;

use crate::{NodeArgs, clock};

/// Raft and the log store report each routine step as information.
const DEFAULT_FILTER: &str = "info,raft=warn,raft_engine=warn";

pub(crate) static HANDLER_PANICS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static PROBE: OnceCell<Arc<HandlerProbe>> = const { OnceCell::new() };
}

/// Logs to standard error, unless the application has set up a log of its own.
pub(crate) fn start(args: &NodeArgs) -> anyhow::Result<()> {
    let filter = EnvFilter::try_new(args.log.as_deref().unwrap_or(DEFAULT_FILTER)).context("--log is malformed")?;
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    // A line that can't be written is lost. Complaining of it in the same place would panic, so a full disk would end the node.
    let log = log.log_internal_errors(false);
    let _already_set = if args.log_json {
        log.json().flatten_event(true).try_init()
    } else {
        log.with_ansi(std::io::stderr().is_terminal()).try_init()
    };
    log_handler_panics_briefly();
    Ok(())
}

/// Says that the calling thread runs handlers, and where to see whether it is in one.
pub(crate) fn watch_thread(probe: Arc<HandlerProbe>) {
    PROBE.with(|cell| drop(cell.set(probe)));
}

/// A client can make a faulty handler panic thousands of times a second, and a backtrace takes milliseconds.
fn log_handler_panics_briefly() {
    static LINES: Throttle = Throttle::new();
    static OTHERS: Throttle = Throttle::new();
    let usual = std::panic::take_hook();
    // The usual report hangs for good if an allocation fails while it looks up the symbols of a backtrace.
    let can_run_out = [Resource::As, Resource::Data].into_iter().any(|memory| getrlimit(memory).current.is_some());
    let report = move |panic: &PanicHookInfo<'_>| if can_run_out { tracing::error!("{panic}") } else { usual(panic) };
    std::panic::set_hook(Box::new(move |panic| {
        let running = |probe: &Arc<HandlerProbe>| Some((probe.clone(), probe.look()?.run));
        let Some((probe, run)) = PROBE.try_with(|cell| running(cell.get()?)).ok().flatten() else {
            // Access rules run outside handlers. A panic that ends the node is reported in any case.
            return OTHERS.pass().map_or((), |_| report(panic));
        };
        HANDLER_PANICS.fetch_add(1, Relaxed);
        if let Some(skipped) = LINES.pass() {
            let handler = probe.culprit(run).map(|culprit| culprit.label);
            let at = panic.location().map(ToString::to_string);
            tracing::error!(handler, at, skipped, "a handler panicked: {}", panic.payload_as_str().unwrap_or(""));
        }
    }));
}

/// Lets one line a second into the log.
pub(crate) struct Throttle {
    not_before: AtomicU64,
    skipped: AtomicU64,
}

impl Throttle {
    pub(crate) const fn new() -> Self {
        Self { not_before: AtomicU64::new(0), skipped: AtomicU64::new(0) }
    }

    /// If a line may be written now: how many were skipped since the last.
    pub(crate) fn pass(&self) -> Option<u64> {
        let now = clock::moment();
        let next = (now + Duration::from_secs(1)).0;
        if self.not_before.fetch_update(Relaxed, Relaxed, |not_before| (not_before <= now.0).then_some(next)).is_ok() {
            return Some(self.skipped.swap(0, Relaxed));
        }
        self.skipped.fetch_add(1, Relaxed);
        None
    }
}
