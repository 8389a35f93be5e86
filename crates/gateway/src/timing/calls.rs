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

/// What an open call keeps.
pub(crate) struct CallClock {
    read: Moment,
    /// When it was last sent, or that sending came to nothing.
    since: Moment,
    is_sent: bool,
    /// For how many microseconds at most it lay unread.
    unread: u32,
    /// For how many it has waited for its client's earlier calls.
    behind: u32,
    /// The sendings that came to nothing.
    detours: Option<Box<Stages>>,
    /// That of the response to its last sending, once it has one.
    explanation: Option<Rc<Explanation>>,
}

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
    place: usize,
    request: Rc<Request>,
    clock: CallClock,
}

/// What a gateway keeps for all its calls.
pub struct CallTimes {
    /// No call that is read now came before this.
    unread_since: Moment,
    /// Of the responses that are being read.
    explanation: Option<Rc<Explanation>>,
    /// The calls that this turn answers.
    ended: Vec<Ended>,
    threshold: Threshold,
}

impl CallClock {
    /// The call is on its way to a shard.
    #[inline]
    pub(crate) fn note_sent(&mut self, timing: &Timing) {
        self.note_behind(timing);
        self.is_sent = true;
    }

    /// The call's batch is admitted. Until then it counts as unread.
    #[inline]
    pub(crate) fn note_admitted(&mut self, timing: &Timing) {
        if self.read != timing.now() {
            self.unread = self.latency(timing).try_into().unwrap_or(u32::MAX);
            (self.read, self.since) = (timing.now(), timing.now());
        }
    }

    #[inline]
    pub(crate) fn note_response(&mut self, explanation: Option<Rc<Explanation>>) {
        self.explanation = explanation;
    }

    /// That response has the call sent again.
    pub(crate) fn note_turned_back(&mut self, timing: &Timing) {
        let sending = self.explain_sending(timing);
        self.add_detour(timing.now(), |detours| detours.append(&sending));
        self.explanation = None;
    }

    /// For how many microseconds the call has been at this node.
    #[inline]
    fn latency(&self, timing: &Timing) -> u64 {
        micros_between(self.read, timing.now()) + u64::from(self.unread)
    }

    /// The call has been waiting for its client's earlier one, or shares that one's failure.
    #[inline]
    pub(crate) fn note_behind(&mut self, timing: &Timing) {
        self.behind = self.behind.saturating_add(micros_between(self.since, timing.now()) as u32);
        self.since = timing.now();
        self.is_sent = false;
    }

    /// The last sending, to `shard`, has had no response and is given up for this `cause`. The shard's `leader` is the new
    /// one, if it has one by now.
    pub(crate) fn note_unanswered(&mut self, timing: &Timing, cause: Cause, shard: ShardId, leader: Option<NodeId>) {
        let (node, micros) = (leader.unwrap_or(timing.me), micros_between(self.since, timing.now()));
        let span = Span::new(Stage::Transit, cause, node, micros).on(format!("shard {:016x}", shard.0));
        self.add_detour(timing.now(), |detours| detours.push(span));
    }

    fn add_detour(&mut self, until: Moment, add: impl FnOnce(&mut Stages)) {
        let detours = self.detours.get_or_insert_default();
        add(detours);
        detours.condense();
        self.since = until;
        self.is_sent = false;
    }

    /// Explains the time from the last sending until now.
    fn explain_sending(&self, timing: &Timing) -> Stages {
        let mut stages = match self.explanation.as_deref() {
            Some(Explanation::FromAfar(answer)) => {
                let mut stages = timing.explain_round_trip(self.since, answer);
                timing.explain(&mut stages, Stage::Writing, answer.receipt.at.max(self.since), timing.now());
                stages
            }
            Some(Explanation::FromThisLane(part)) => {
                let receipt = Receipt { at: self.since, ..timing.receipt(timing.me, PacketDelay::default()) };
                let mut stages = part.explain(timing, &receipt);
                timing.explain(&mut stages, Stage::Writing, part.end(self.since), timing.now());
                stages
            }
            None => Stages::default(),
        };
        let unknown = stages.fit(micros_between(self.since, timing.now()));
        stages.push(Span::new(Stage::Transit, Cause::Unknown, timing.me, unknown));
        stages
    }
}

impl CallTimes {
    pub(crate) fn new(least_slow: Duration) -> Self {
        Self {
            unread_since: Moment::NEVER,
            explanation: None,
            ended: Vec::new(),
            threshold: Threshold::new(least_slow),
        }
    }

    #[inline]
    pub fn set_unread_since(&mut self, since: Moment) {
        self.unread_since = since;
    }

    /// A call can't have lain unread for longer than it has existed. Its `at` is cut off to whole milliseconds.
    #[inline]
    pub(crate) fn start(&self, timing: &Timing, request: &Request) -> CallClock {
        let age = request.arrived_ms.saturating_add(1).saturating_sub(request.call.at).saturating_mul(1000);
        let unread = micros_between(self.unread_since, timing.now()).min(age) as u32;
        let now = timing.now();
        CallClock { read: now, since: now, is_sent: false, unread, behind: 0, detours: None, explanation: None }
    }

    /// It holds for the responses that follow.
    #[inline]
    pub fn set_explanation(&mut self, explanation: Option<Explanation>) {
        self.explanation = explanation.map(Rc::new);
    }

    #[inline]
    pub(crate) fn explanation(&self) -> Option<Rc<Explanation>> {
        self.explanation.clone()
    }

    /// The call has its reply, at `place` among the turn's messages.
    #[inline]
    pub(crate) fn note_reply(&mut self, timing: &Timing, place: usize, request: Rc<Request>, mut clock: CallClock) {
        if !request.purpose.is_event() {
            return;
        }
        if !clock.is_sent {
            clock.note_behind(timing);
        }
        self.ended.push(Ended { place, request, clock });
    }

    /// Lets go of the calls whose replies have been [explained](Self::explain_replies).
    pub(crate) fn take_requests(&mut self) -> impl Iterator<Item = Rc<Request>> {
        self.ended.drain(..).map(|ended| ended.request)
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
        let mut last: Option<(&Ended, Stages, Arc<timing::Stages>)> = None;
        for ended in &self.ended {
            let latency = ended.clock.latency(timing);
            if !self.threshold.is_slow(latency) {
                continue;
            }
            let (stages, named) = match last.take() {
                Some((earlier, stages, named)) if ended.went_the_way_of(earlier, &stages) => (stages, named),
                _ if !self.threshold.may_work_out(latency) => continue,
                _ => {
                    let stages = ended.explain(timing);
                    let named = Arc::new(stages.rename(|&node| name_of(directory, node, &mut names)));
                    (stages, named)
                }
            };
            // Stages tell of nodes and of other callers' events, which are no business of a player's.
            if ended.request.caller.role >= Role::Server
                && let Some((_, NodeMessage::Reply(reply))) = to_clients.get_mut(ended.place)
            {
                reply.stages = Some(named.clone());
            }
            record.add(unix_ms, &ended.request, &stages);
            last = Some((ended, stages, named));
        }
    }
}

impl Ended {
    /// Whether `other`'s stages are this call's too, as they are for calls of one frame and one batch.
    fn went_the_way_of(&self, other: &Self, its_stages: &Stages) -> bool {
        let way = |Self { clock, .. }: &Self| {
            (
                clock.read,
                clock.since,
                clock.is_sent,
                clock.unread,
                clock.behind,
                clock.explanation.as_ref().map(Rc::as_ptr),
            )
        };
        way(self) == way(other)
            && self.clock.detours == other.clock.detours
            && its_stages.spans().iter().all(|span| span.cause != Cause::EarlierCall)
    }

    fn explain(&self, timing: &Timing) -> Stages {
        let clock = &self.clock;
        let mut stages = Stages::with_spare_capacity();
        timing.explain_unread(&mut stages, clock.unread, clock.read);
        if clock.behind > 0 {
            stages.push(Span::new(Stage::Behind, Cause::EarlierCall, timing.me, clock.behind.into()));
        }
        if let Some(detours) = &clock.detours {
            stages.append(detours);
        }
        if clock.is_sent {
            stages.append(&clock.explain_sending(timing));
        } else {
            timing.explain(&mut stages, Stage::Writing, clock.since, timing.now());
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
