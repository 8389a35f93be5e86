//! Repeats a cluster's events on one shard, in stamp order, and demands the same answers and outputs.
//!
//! An event's time and seed are drawn by the leader that runs it, and another leader draws others. So the cluster's
//! application notes those of every run, and the replay looks among them for the one that gives the client's answer.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use loom_engine::{Application, Failure, Placement, Scope, Standalone, Undelivered};
use loom_protocol::{CallError, Caller, Encoding, Outcome, Path, Payload, Rejection, Stamp};
use loom_units::Moment;

use super::interpreter;
use crate::violation::{Violation, demand};
use crate::workloads::{Exchange, Feed};

/// A call's target, method and arguments.
type CallKey = (Path, String, Vec<u8>);

#[derive(Clone, PartialEq)]
struct Facts {
    seed: u64,
    time_ms: u64,
    caller: Caller,
}

thread_local! {
    /// A whole simulation is on one thread.
    static RUNS: RefCell<BTreeMap<CallKey, Vec<Facts>>> = RefCell::default();
    /// The result with which the event that is being replayed may commit.
    static EXPECTED: RefCell<Option<Vec<u64>>> = RefCell::default();
}

pub(super) fn recording_interpreter() -> Arc<dyn Application> {
    Arc::new(Observed { application: interpreter(), invoke: record })
}

pub(super) fn forget_runs() {
    RUNS.take();
}

pub(super) fn check(exchanges: &[Exchange], feeds: &[&Feed], complete: bool) -> Result<(), Violation> {
    let mut decided: Vec<(Stamp, Moment, &Exchange, &Outcome)> = Vec::new();
    for exchange in exchanges {
        if let Some((ended, outcome @ (Outcome::Ok(stamp, _) | Outcome::Rejected(stamp, _)))) = &exchange.ending {
            decided.push((*stamp, *ended, exchange, outcome));
        }
    }
    decided.sort_by_key(|(stamp, ..)| *stamp);
    // An expired event may have taken effect, at a stamp that nobody knows, but not before it was sent.
    let first_doubt = exchanges.iter().filter(|exchange| exchange.is_in_doubt()).map(|exchange| exchange.sent).min();

    let mut world = Standalone::new(Arc::new(Observed { application: interpreter(), invoke: commit_if_expected }), 0);
    let (mut original_stamps, mut replayed) = (BTreeMap::new(), BTreeMap::new());
    for (stamp, ended, exchange, outcome) in decided {
        if first_doubt.is_some_and(|doubt| doubt <= ended) {
            break;
        }
        let is_unique = replayed.insert(stamp, exchange).is_none();
        demand("stamps", is_unique, || format!("another event has the stamp of\n  {exchange}"))?;
        original_stamps.insert(repeat(&mut world, exchange, outcome)?, stamp);
    }

    for feed in feeds {
        let mut expected: BTreeMap<Stamp, VecDeque<Option<u64>>> = BTreeMap::new();
        for output in world.outputs(&feed.context, 1) {
            expected.entry(original_stamps[&output.stamp]).or_default().push_back(output.data.to_value().ok());
        }
        // Events that only emit don't conflict, so their outputs have no order unless they are one client's.
        let mut latest_seqs = BTreeMap::new();
        for (_, found) in &feed.outputs {
            let Some(exchange) = replayed.get(&found.stamp) else {
                demand("outputs", first_doubt.is_some(), || format!("no event emitted {found:?}"))?;
                continue;
            };
            let next = expected.get_mut(&found.stamp).and_then(VecDeque::pop_front);
            demand("outputs", next == Some(found.data.to_value().ok()), || {
                format!("{found:?} came in place of {next:?} from\n  {exchange}")
            })?;
            let latest = latest_seqs.insert(exchange.client, exchange.seq);
            demand("outputs", latest <= Some(exchange.seq), || format!("{found:?} came late from\n  {exchange}"))?;
        }
        let missing = expected.iter().find(|(_, values)| !values.is_empty());
        demand("outputs", missing.is_none() || !complete || feed.has_lapsed, || {
            format!("{} never gave {missing:?}", feed.context)
        })?;
    }
    Ok(())
}

/// Runs an event so that it ends as it did in the cluster, and returns the stamp that it gets this time.
fn repeat(world: &mut Standalone, exchange: &Exchange, outcome: &Outcome) -> Result<Stamp, Violation> {
    let request = &exchange.request;
    let key = (request.to.clone(), request.event.to_owned(), request.args.bytes.clone());
    let mut runs = RUNS.with_borrow(|runs| runs.get(&key).cloned().unwrap_or_default());
    let result: Option<Vec<u64>> = if let Outcome::Ok(_, result) = outcome { result.to_value().ok() } else { None };
    // A result starts with its event's time.
    runs.retain(|facts| result.as_ref().is_none_or(|result| result.first() == Some(&facts.time_ms)));
    EXPECTED.set(result);
    let mut answers = Vec::new();
    for Facts { seed, time_ms, caller } in runs {
        world.set_facts(seed, time_ms);
        match (world.call(&caller, &request.to, request.event, request.args.clone()), outcome) {
            (Outcome::Ok(stamp, _), _) => return Ok(stamp),
            (Outcome::Rejected(stamp, again), Outcome::Rejected(_, first))
                if again.code == first.code && again.message == first.message =>
            {
                return Ok(stamp);
            }
            (Outcome::Rejected(_, again), _) => answers.push(again.message),
            (Outcome::Error(error), _) => answers.push(error.to_string()),
        }
    }
    Err(Violation::new("replay", format!("{exchange}\n  but on one shard, in stamp order, it gives {answers:?}")))
}

fn record(application: &dyn Application, scope: Scope, method: &str, args: &Payload) -> Result<Vec<u8>, Failure> {
    // Owners' calls are binary, and only the clients speak JSON.
    if args.encoding == Encoding::Json {
        let facts = Facts { seed: scope.seed(), time_ms: scope.now_ms(), caller: scope.caller() };
        RUNS.with_borrow_mut(|runs| {
            let runs = runs.entry((scope.path(), method.to_owned(), args.bytes.clone())).or_default();
            if !runs.contains(&facts) {
                runs.push(facts);
            }
        });
    }
    application.invoke(scope, method, args)
}

fn commit_if_expected(
    application: &dyn Application,
    scope: Scope,
    method: &str,
    args: &Payload,
) -> Result<Vec<u8>, Failure> {
    let result = Payload { encoding: Encoding::Binary, bytes: application.invoke(scope, method, args)? };
    let values: Vec<u64> = result.to_value().expect("every event returns numbers");
    if EXPECTED.with_borrow(|expected| expected.as_ref() != Some(&values)) {
        return Err(Failure::by_loom(Rejection::new("unexpected", format!("{values:?}"))));
    }
    Ok(result.bytes)
}

type Invoke = fn(&dyn Application, Scope, &str, &Payload) -> Result<Vec<u8>, Failure>;

/// An application whose methods are invoked through a function.
struct Observed {
    application: Arc<dyn Application>,
    invoke: Invoke,
}

impl Application for Observed {
    fn admit(&self, caller: &Caller, to: &Path, event: &str, args: &Payload) -> Result<Option<Path>, CallError> {
        self.application.admit(caller, to, event, args)
    }

    fn may_subscribe(&self, caller: &Caller, context: &Path) -> Result<bool, CallError> {
        self.application.may_subscribe(caller, context)
    }

    fn invoke(&self, scope: Scope, method: &str, args: &Payload) -> Result<Vec<u8>, Failure> {
        (self.invoke)(&*self.application, scope, method, args)
    }

    fn report(&self, scope: Scope, undelivered: &Undelivered) -> Result<(), Failure> {
        self.application.report(scope, undelivered)
    }

    fn placement(&self, kind: &str) -> Placement {
        self.application.placement(kind)
    }

    fn schema(&self) -> String {
        self.application.schema()
    }

    fn inspect(&self, scope: Scope) -> String {
        self.application.inspect(scope)
    }
}
