//! A gateway's part in a call: from reading it until its reply is written. Only here is it known which calls were slow.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use compact_str::{CompactString, format_compact};
use loom_cluster::Directory;
use loom_engine::Request;
use loom_protocol::timing::{self, Cause, Span, Stage};
use loom_protocol::{NodeMessage, Role};
use loom_units::{Moment, NodeId, ShardId};
use smallvec::SmallVec;

use super::requests::{Served, ShardPart};
use super::threshold::Threshold;
use super::{Answer, PacketDelay, Receipt, SlowCalls, Stages, Timing, Usage, micros_between};

/// What an open call keeps. All its times are in microseconds.
pub(crate) struct CallClock {
    /// By the ledger.
    read: u64,
    /// How long after that it was last sent, or that sending came to nothing.
    since: u32,
    /// For how long at most it lay unread.
    unread: u32,
    /// For how long it has waited for its client's earlier calls.
    behind: u32,
    leg: Leg,
    /// The sendings that came to nothing.
    detours: Option<Box<Stages>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Leg {
    Waiting,
    /// It has no response yet, or none that is explained.
    Sent,
    Answered(ExplanationNumber),
}

/// One of this turn's explanations.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct ExplanationNumber(u16);

/// What explains a group of responses.
pub enum Explanation {
    FromAfar(Answer),
    FromThisLane(ShardPart),
}

impl Explanation {
    /// `their_turn` is from the header of the packet that `served` came in.
    #[inline]
    pub fn from_afar(served: Served, receipt: Receipt, their_turn: Usage) -> Option<Self> {
        Some(Self::FromAfar(Answer { stages: served.stages?, their_turn, receipt }))
    }
}

struct Ended {
    /// The reply's place among the turn's messages for clients.
    place: u32,
    is_reusable: bool,
    request: Rc<Request>,
    clock: CallClock,
}

/// Slow calls that went the same way.
struct Group<'a> {
    first: &'a Ended,
    stages: Stages,
    named: Option<Arc<timing::Stages>>,
    calls: u64,
}

/// What a gateway keeps for all its calls.
pub struct CallTimes {
    /// No call that is read now came before this microsecond.
    unread_since: u64,
    /// Those of this turn, and that of the responses which are being read.
    explanations: Vec<Explanation>,
    explanation: Option<ExplanationNumber>,
    /// The calls that this turn answers.
    ended: Vec<Ended>,
    threshold: Threshold,
}

impl CallClock {
    /// The call is on its way to a shard.
    #[inline]
    pub(crate) fn note_sent(&mut self, timing: &Timing) {
        self.note_behind(timing);
        self.leg = Leg::Sent;
    }

    /// The call's batch is admitted. Until then it counts as unread.
    #[inline]
    pub(crate) fn note_admitted(&mut self, timing: &Timing) {
        if self.read != timing.ledger.micros() {
            self.unread = self.latency(timing).try_into().unwrap_or(u32::MAX);
            self.read = timing.ledger.micros();
        }
    }

    #[inline]
    pub(crate) fn note_response(&mut self, explanation: Option<ExplanationNumber>) {
        if self.leg != Leg::Waiting {
            self.leg = explanation.map_or(Leg::Sent, Leg::Answered);
        }
    }

    /// That response has the call sent again.
    pub(crate) fn note_turned_back(&mut self, timing: &Timing, times: &CallTimes) {
        let sending = self.explain_sending(timing, &times.explanations);
        self.add_detour(timing, |detours| detours.append(&sending));
    }

    /// The sending is to be repeated for another call's sake.
    pub(crate) fn note_superseded(&mut self, timing: &Timing) {
        let sending = self.explain_sending(timing, &[]);
        self.add_detour(timing, |detours| detours.append(&sending));
    }

    /// For how long the call has been at this node.
    #[inline]
    fn latency(&self, timing: &Timing) -> u64 {
        timing.ledger.micros().wrapping_sub(self.read).wrapping_add(self.unread.into())
    }

    #[inline]
    fn age(&self, timing: &Timing) -> u32 {
        timing.ledger.micros().wrapping_sub(self.read).try_into().unwrap_or(u32::MAX)
    }

    fn since(&self) -> Moment {
        Moment((self.read + u64::from(self.since)) * 1000)
    }

    /// The call has been waiting for its client's earlier one, or shares that one's failure.
    #[inline]
    pub(crate) fn note_behind(&mut self, timing: &Timing) {
        let age = self.age(timing);
        self.behind = self.behind.wrapping_add(age.wrapping_sub(self.since));
        (self.since, self.leg) = (age, Leg::Waiting);
    }

    /// The last sending, to `shard`, has had no response and is given up for this `cause`. The shard's `leader` is the new
    /// one, if it has one by now.
    pub(crate) fn note_unanswered(&mut self, timing: &Timing, cause: Cause, shard: ShardId, leader: Option<NodeId>) {
        let (node, micros) = (leader.unwrap_or(timing.me), micros_between(self.since(), timing.now()));
        let span = Span::new(Stage::Transit, cause, node, micros).on(format!("shard {:016x}", shard.0));
        self.add_detour(timing, |detours| detours.push(span));
    }

    fn add_detour(&mut self, timing: &Timing, add: impl FnOnce(&mut Stages)) {
        let detours = self.detours.get_or_insert_default();
        add(detours);
        detours.condense();
        (self.since, self.leg) = (self.age(timing), Leg::Waiting);
    }

    /// Explains the time from the last sending until now.
    fn explain_sending(&self, timing: &Timing, explanations: &[Explanation]) -> Stages {
        let explanation =
            if let Leg::Answered(number) = self.leg { explanations.get(usize::from(number.0)) } else { None };
        let mut stages = match explanation {
            Some(Explanation::FromAfar(answer)) => {
                let mut stages = timing.explain_round_trip(self.since(), answer);
                timing.explain(&mut stages, Stage::Writing, answer.receipt.at.max(self.since()), timing.now());
                stages
            }
            Some(Explanation::FromThisLane(part)) => {
                let receipt = Receipt { at: self.since(), ..timing.receipt(timing.me, PacketDelay::default()) };
                let mut stages = part.explain(timing, &receipt);
                timing.explain(&mut stages, Stage::Writing, part.end(self.since()), timing.now());
                stages
            }
            None => Stages::default(),
        };
        let unknown = stages.fit(micros_between(self.since(), timing.now()));
        stages.push(Span::new(Stage::Transit, Cause::Unknown, timing.me, unknown));
        stages
    }
}

impl CallTimes {
    pub(crate) fn new(least_slow: Duration) -> Self {
        Self {
            unread_since: u64::MAX,
            explanations: Vec::new(),
            explanation: None,
            ended: Vec::new(),
            threshold: Threshold::new(least_slow),
        }
    }

    #[inline]
    pub fn set_unread_since(&mut self, since: Moment) {
        self.unread_since = since.0 / 1000;
    }

    /// A call can't have lain unread for longer than it has existed. Its `at` is cut off to whole milliseconds.
    #[inline]
    pub(crate) fn start(&self, timing: &Timing, request: &Request) -> CallClock {
        let age = request.arrived_ms.saturating_add(1).saturating_sub(request.call.at).saturating_mul(1000);
        let read = timing.ledger.micros();
        let unread = read.saturating_sub(self.unread_since).min(age) as u32;
        CallClock { read, since: 0, unread, behind: 0, leg: Leg::Waiting, detours: None }
    }

    /// It holds for the responses that follow. A turn that has more of them than have numbers leaves the rest unexplained.
    #[inline]
    pub fn set_explanation(&mut self, explanation: Option<Explanation>) {
        self.explanation = explanation.zip(self.explanations.len().try_into().ok()).map(|(explanation, number)| {
            self.explanations.push(explanation);
            ExplanationNumber(number)
        });
    }

    #[inline]
    pub(crate) fn explanation(&self) -> Option<ExplanationNumber> {
        self.explanation
    }

    /// The call has its reply, at `place` among the turn's messages.
    #[inline(always)]
    pub(crate) fn note_reply(
        &mut self,
        timing: &Timing,
        place: usize,
        (request, is_reusable): (Rc<Request>, bool),
        mut clock: CallClock,
    ) {
        if clock.leg == Leg::Waiting {
            clock.note_behind(timing);
        }
        self.ended.push(Ended { place: place as u32, is_reusable, request, clock });
    }

    /// Lets go of the calls whose replies have been [explained](Self::explain_replies), and gives the requests that are reusable.
    pub(crate) fn take_requests(&mut self) -> impl Iterator<Item = Rc<Request>> {
        self.ended.drain(..).filter(|ended| ended.is_reusable).map(|ended| ended.request)
    }

    /// Every call that has had a response has ended or been turned back.
    #[inline]
    pub(crate) fn end_turn(&mut self) {
        self.explanations.clear();
    }

    /// Explains the slow ones among the calls that this turn answers, in the record and in their replies.
    pub(crate) fn explain_replies<Connection>(
        &mut self,
        timing: &Timing,
        record: &mut SlowCalls,
        unix_ms: u64,
        directory: &Directory,
        to_clients: &mut [(Connection, NodeMessage)],
    ) {
        if self.ended.is_empty() {
            return;
        }
        self.threshold.review(timing.now());
        record.count(self.ended.len() as u64);
        let mut names = SmallVec::new();
        let mut group: Option<Group<'_>> = None;
        for ended in &self.ended {
            let latency = ended.clock.latency(timing);
            if !self.threshold.is_slow(latency) {
                continue;
            }
            if let Some(past) = group.take_if(|it| !ended.went_the_way_of(it.first, &it.stages)) {
                record.count_slow(&past.stages, past.calls);
            }
            if group.is_none() && !self.threshold.may_work_out(latency) {
                continue;
            }
            let group = group.get_or_insert_with(|| {
                let stages = ended.explain(timing, &self.explanations);
                Group { first: ended, stages, named: None, calls: 0 }
            });
            group.calls += 1;
            // Stages tell of nodes and of other callers' events, which are no business of a player's.
            if ended.request.caller.role >= Role::Server
                && let Some((_, NodeMessage::Reply(reply))) = to_clients.get_mut(ended.place as usize)
            {
                let name = || Arc::new(group.stages.rename(|&node| name_of(directory, node, &mut names)));
                reply.stages = Some(group.named.get_or_insert_with(name).clone());
            }
            record.add(unix_ms, &ended.request, &group.stages);
        }
        if let Some(last) = group {
            record.count_slow(&last.stages, last.calls);
        }
    }
}

impl Ended {
    /// Whether `other`'s stages are this call's too, as they are for calls of one frame and one batch.
    fn went_the_way_of(&self, other: &Self, its_stages: &Stages) -> bool {
        let way = |Self { clock, .. }: &Self| (clock.read, clock.since, clock.leg, clock.unread, clock.behind);
        way(self) == way(other)
            && self.clock.detours == other.clock.detours
            && its_stages.spans().iter().all(|span| span.cause != Cause::EarlierCall)
    }

    fn explain(&self, timing: &Timing, explanations: &[Explanation]) -> Stages {
        let clock = &self.clock;
        let mut stages = Stages::with_spare_capacity();
        timing.explain_unread(&mut stages, clock.unread, Moment(clock.read * 1000));
        if clock.behind > 0 {
            stages.push(Span::new(Stage::Behind, Cause::EarlierCall, timing.me, clock.behind.into()));
        }
        if let Some(detours) = &clock.detours {
            stages.append(detours);
        }
        if clock.leg == Leg::Waiting {
            timing.explain(&mut stages, Stage::Writing, clock.since(), timing.now());
        } else {
            stages.append(&clock.explain_sending(timing, explanations));
        }
        stages.condense();
        stages.name_waits(Cause::EarlierCall, || format!("call {}", self.request.call.seq.saturating_sub(1)));
        stages
    }
}

/// A turn's calls name the same few nodes over and over, so those are kept in `known`.
fn name_of(directory: &Directory, node: NodeId, known: &mut SmallVec<[(NodeId, CompactString); 8]>) -> CompactString {
    if let Some((_, name)) = known.iter().find(|(other, _)| *other == node) {
        return name.clone();
    }
    let name = directory.node(node).map_or_else(|| format_compact!("{node:?}"), |record| record.name.as_str().into());
    if known.len() < known.inline_size() {
        known.push((node, name.clone()));
    }
    name
}
