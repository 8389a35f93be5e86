//! The log, and what keeps others from flooding it.

use std::cell::OnceCell;
use std::fmt::{self, Debug};
use std::io::{self, IsTerminal, Write};
use std::panic::PanicHookInfo;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, bail};
use loom_engine::HandlerProbe;
use rustix::process::{Resource, getrlimit};
use tracing::field::Field;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::field::MakeExt;
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::fmt::format::{Writer, debug_fn};

use crate::NodeArgs;
use crate::os::{clock, stdio};

/// Raft and the log store report each routine step as information.
const DEFAULT_FILTER: &str = "info,raft=warn,raft_engine=warn";

pub(crate) static HANDLER_PANICS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static PROBE: OnceCell<Arc<HandlerProbe>> = const { OnceCell::new() };
}

/// Logs to standard error, unless the application has set up a log of its own.
pub(crate) fn start(args: &NodeArgs) -> anyhow::Result<()> {
    let filter = filter(args.log.as_deref().unwrap_or_default())?;
    let is_terminal = std::io::stderr().is_terminal();
    stdio::start().context("can't start the log; check the node's limits on threads, open files and memory")?;
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    let _already_set = if args.log_json == Some(true) {
        log.json().flatten_event(true).with_writer(|| JsonLines(io::stderr())).try_init()
    } else {
        log.with_ansi(is_terminal).fmt_fields(debug_fn(write_field).delimited(" ")).try_init()
    };
    log_handler_panics_briefly();
    Ok(())
}

/// Any field may quote a player, who must not be able to begin a line or to steer a terminal.
fn write_field(line: &mut Writer<'_>, field: &Field, value: &dyn Debug) -> fmt::Result {
    let value = on_one_line(&format!("{value:?}"));
    match field.name() {
        "message" => write!(line, "{value}"),
        // These say where a library that uses `log` has written the line.
        name if name.starts_with("log.") => Ok(()),
        name => write!(line, "{name}={value}"),
    }
}

fn on_one_line(text: &str) -> String {
    text.chars().map(|it| if it.is_control() { it.escape_default().to_string() } else { it.to_string() }).collect()
}

/// Takes whole lines of JSON, and escapes the control characters that JSON lets stand. They can only be within strings.
struct JsonLines<W>(W);

impl<W: Write> Write for JsonLines<W> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut escaped = String::with_capacity(line.len());
        for character in String::from_utf8_lossy(line).chars() {
            match character {
                '\u{7f}'..='\u{9f}' => escaped += &format!("\\u{:04x}", u32::from(character)),
                _ => escaped.push(character),
            }
        }
        self.0.write_all(escaped.as_bytes()).map(|()| line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// The library takes a word that is no level for a module's name, and then logs nothing else.
fn filter(given: &str) -> anyhow::Result<EnvFilter> {
    let parts: Vec<_> = given.split(',').map(str::trim).filter(|part| !part.is_empty()).collect();
    let is_stray = |part: &&&str| !part.contains(['=', '_', ':', '[']) && part.parse::<LevelFilter>().is_err();
    if let Some(word) = parts.iter().find(is_stray) {
        bail!("--log has `{word}`, but the levels are off, error, warn, info, debug and trace");
    }
    let text = if parts.is_empty() { DEFAULT_FILTER.into() } else { parts.join(",") };
    EnvFilter::try_new(text).context("--log is malformed")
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
    let report = move |panic: &PanicHookInfo<'_>| {
        // That report also writes the message as it is, and an access rule or a task may quote a player.
        let has_controls = panic.payload_as_str().is_some_and(|message| message.contains(char::is_control));
        if can_run_out || has_controls { tracing::error!("{panic}") } else { usual(panic) }
    };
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

#[test]
fn a_line_of_json_keeps_a_players_text_without_any_control_character() {
    let text = String::from_iter('\0'..='\u{200}');
    let mut log = JsonLines(Vec::new());
    log.write_all(&serde_json::to_vec(&text).unwrap()).unwrap();
    let line = String::from_utf8(log.0).unwrap();
    assert!(!line.contains(char::is_control), "{line:?}");
    assert_eq!(serde_json::from_str::<String>(&line).unwrap(), text);
}
