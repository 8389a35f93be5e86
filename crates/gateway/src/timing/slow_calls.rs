//! What a lane remembers of the last five minutes, for `loom why` and the metrics.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use compact_str::CompactString;
use loom_engine::{Request, limits};
use loom_protocol::Path;
use loom_protocol::timing::{Cause, Profile};
use loom_units::{Moment, NodeId};
use serde::{Deserialize, Serialize};

use super::{Flush, Ledger, Stages, Usage};

const PERIOD: Duration = Duration::from_secs(10);
const PERIODS: usize = 30;
/// Every slow call counts in its period's profile, but only this many of the slowest are kept whole.
const CALLS_PER_PERIOD: usize = 256;

/// What became of the cores that a node may run on, since it started. A driver finds this out.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MachineTimes {
    /// The time of all those cores together.
    pub all: Duration,
    /// What the host gave to other machines, while this one had work.
    pub stolen: Duration,
    /// What other processes and the kernel's interrupts used.
    pub others: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct SlowCall {
    /// When it was answered, in Unix ms.
    pub(super) at: u64,
    pub(super) subject: CompactString,
    pub(super) client: CompactString,
    pub(super) seq: u64,
    pub(super) to: Path,
    home: Option<Path>,
    pub(super) event: CompactString,
    pub(super) stages: Stages,
}

/// The flushes of the log that had some of a lane's entries.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Flushes {
    pub(super) count: u64,
    pub(super) total: Duration,
    pub(super) longest: Duration,
}

/// What an operator asks of each lane's record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WhyQuestion {
    /// How far back to look.
    pub period: Duration,
    /// How many single calls to list, slowest first.
    pub limit: usize,
    /// Only the calls with this client and `seq`.
    pub call: Option<(CompactString, u64)>,
    /// Only the call that made the attempt of this name, as another call's span gave it.
    pub attempt: Option<CompactString>,
    /// Only the calls whose target or home is in this subtree.
    pub subtree: Option<Path>,
    /// Whether the answer is to say how each lane spent its time.
    pub wants_lanes: bool,
}

impl WhyQuestion {
    pub(super) fn is_search(&self) -> bool {
        self.call.is_some() || self.attempt.is_some()
    }

    fn wants(&self, call: &SlowCall) -> bool {
        let has_made = |attempt: &CompactString| {
            let mut spans = call.stages.spans().iter();
            spans.any(|span| span.cause == Cause::OtherShard && span.on.as_deref() == Some(attempt))
        };
        self.call.as_ref().is_none_or(|(client, seq)| (client, *seq) == (&call.client, call.seq))
            && self.attempt.as_ref().is_none_or(has_made)
            && self.subtree.as_ref().is_none_or(|top| top.contains(call.home.as_ref().unwrap_or(&call.to)))
    }
}

/// One lane's answer to a [`WhyQuestion`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LaneReport {
    pub(super) lane: usize,
    pub(super) usage: Usage,
    pub(super) machine: MachineTimes,
    pub(super) flushes: Flushes,
    pub(super) profile: Profile<NodeId>,
    pub(super) calls: Vec<SlowCall>,
}

/// Its size is bounded by the number of periods.
pub struct SlowCalls {
    current: Period,
    /// Oldest first.
    past: VecDeque<Period>,
    machine: MachineTimes,
    /// The seconds of each past period's slowest 1%, since the start.
    slowest_seconds: BTreeMap<(Cause, NodeId), f64>,
}

#[derive(Default)]
struct Period {
    began: Moment,
    /// The lane's and the machine's totals when it began.
    usage: Usage,
    machine: MachineTimes,
    flushes: Flushes,
    profile: Profile<NodeId>,
    /// By latency, and then by a serial number.
    calls: BTreeMap<(u64, u64), SlowCall>,
    serial: u64,
}

impl SlowCalls {
    pub fn new(now: Moment) -> Self {
        let current = Period { began: now, ..Period::default() };
        Self { current, past: VecDeque::new(), machine: MachineTimes::default(), slowest_seconds: BTreeMap::new() }
    }

    /// Begins a new period if it is time.
    pub fn poll(&mut self, ledger: &Ledger) {
        if ledger.now() - self.current.began < PERIOD {
            return;
        }
        let slowest = self.current.profile.slowest();
        for part in slowest.causes {
            *self.slowest_seconds.entry((part.cause, part.node)).or_default() +=
                part.mean_ms * slowest.calls as f64 / 1e3;
        }
        if self.past.len() == PERIODS {
            self.past.pop_front();
        }
        let next = Period { began: ledger.now(), usage: ledger.totals(), machine: self.machine, ..Period::default() };
        self.past.push_back(std::mem::replace(&mut self.current, next));
    }

    pub fn note_machine(&mut self, times: MachineTimes) {
        self.machine = times;
    }

    pub fn note_flush(&mut self, flush: Flush) {
        let took = flush.ended - flush.began;
        self.current.flushes.absorb(Flushes { count: 1, total: took, longest: took });
    }

    pub(super) fn count(&mut self, calls: u64) {
        self.current.profile.count(calls);
    }

    /// So many slow calls have had these stages. Each is also to be [added](Self::add).
    pub(super) fn count_slow(&mut self, stages: &Stages, calls: u64) {
        self.current.profile.record_sample(stages.spans(), calls);
    }

    pub(super) fn add(&mut self, at: u64, request: &Request, stages: &Stages) {
        let (period, latency) = (&mut self.current, stages.micros());
        if period.calls.len() == CALLS_PER_PERIOD {
            match period.calls.first_entry() {
                Some(quickest) if quickest.key().0 < latency => drop(quickest.remove()),
                _ => return,
            }
        }
        let call = &request.call;
        // A caller may have given names of any length, and these outlive its call.
        let shortened = |path: &Path| {
            let owner = path.lineage().find(|owner| owner.len() <= limits::PATH_BYTES);
            owner.and_then(|owner| owner.parse().ok()).unwrap_or_else(Path::root)
        };
        let slow_call = SlowCall {
            at,
            subject: request.caller.subject.clone(),
            client: call.client.clone(),
            seq: call.seq,
            to: shortened(&call.to),
            home: request.home.as_ref().map(shortened),
            event: call.event[..call.event.floor_char_boundary(limits::KEY_BYTES)].into(),
            stages: stages.clone(),
        };
        period.serial += 1;
        period.calls.insert((latency, period.serial), slow_call);
    }

    pub fn slowest_seconds(&self) -> impl Iterator<Item = (Cause, NodeId, f64)> {
        self.slowest_seconds.iter().map(|(&(cause, node), &seconds)| (cause, node, seconds))
    }

    /// Covers whole periods, and so up to one more than was asked for.
    pub fn report(&self, ledger: &Ledger, lane: usize, question: &WhyQuestion) -> LaneReport {
        let mut report = LaneReport { lane, ..LaneReport::default() };
        let mut calls = Vec::new();
        for period in std::iter::once(&self.current).chain(self.past.iter().rev()) {
            report.usage = ledger.totals().since(&period.usage);
            report.machine = MachineTimes {
                all: self.machine.all.saturating_sub(period.machine.all),
                stolen: self.machine.stolen.saturating_sub(period.machine.stolen),
                others: self.machine.others.saturating_sub(period.machine.others),
            };
            report.flushes.absorb(period.flushes);
            if !question.is_search() && question.subtree.is_none() {
                report.profile.absorb(&period.profile);
            }
            calls.extend(period.calls.iter().filter(|(_, call)| question.wants(call)));
            if ledger.now() - period.began >= question.period {
                break;
            }
        }
        if question.subtree.is_some() {
            report.profile.count(calls.len() as u64);
            calls.iter().for_each(|(_, call)| report.profile.record(call.stages.spans()));
        }
        calls.sort_by_key(|&(key, _)| std::cmp::Reverse(key));
        report.calls = calls.into_iter().take(question.limit).map(|(_, call)| call.clone()).collect();
        report
    }
}

impl Flushes {
    fn absorb(&mut self, other: Self) {
        self.count += other.count;
        self.total += other.total;
        self.longest = self.longest.max(other.longest);
    }
}

#[test]
fn long_names_are_not_kept() {
    use loom_engine::{Purpose, RequestId};
    use loom_protocol::{Call, Caller, Encoding, Payload, Role};

    let (to, event) = ("/a:b".repeat(100_000).parse().unwrap(), "é".repeat(100_000).into());
    let request = Request {
        id: RequestId(1),
        purpose: Purpose::Event,
        caller: Caller::new("eve", Role::Player),
        call: Call {
            client: "c".into(),
            seq: 1,
            at: 1,
            ack: 0,
            to,
            event,
            args: Payload::empty_object(Encoding::Binary),
        },
        home: None,
        after: None,
        arrived_ms: 1,
        number: None,
    };
    let mut slow = SlowCalls::new(Moment(0));
    slow.add(1, &request, &Stages::default());
    let (_, kept) = slow.current.calls.pop_first().unwrap();
    assert_eq!((kept.to.as_str().len(), kept.event.len()), (limits::PATH_BYTES, limits::KEY_BYTES));
}
