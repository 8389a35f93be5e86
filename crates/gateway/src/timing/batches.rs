//! A leader's batches, from the seal to the commit. That time is explained by the replica that completed the quorum.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::rc::Rc;

use loom_protocol::timing::{Cause, Span, Stage};
use loom_replica::Members;
use loom_units::{LogIndex, Moment, NodeId};
use smallvec::SmallVec;

use super::log::explain_flush;
use super::{Answer, Flush, Stages, Timing, micros_between};

#[derive(Default)]
pub(super) struct Batches {
    uncommitted: VecDeque<Batch>,
    last_seal: Moment,
}

struct Batch {
    index: LogIndex,
    opened: Moment,
    sealed: Moment,
    /// When each follower was first sent it.
    sent: SmallVec<[(NodeId, Moment); 4]>,
    /// The replicas whose disks have it, in the order in which the leader learnt that.
    durable: SmallVec<[(NodeId, Durable); 4]>,
}

enum Durable {
    Here(Flush),
    AtFollower(Rc<Answer>),
}

/// Few batches have a call that is explained, so their stages are worked out on demand.
pub(super) struct CommittedBatch {
    batch: Batch,
    /// The place in [`Batch::durable`] of the replica that completed the quorum.
    decisive: Option<usize>,
    /// When the turn began in which it was applied.
    applied: Moment,
    stages: OnceCell<Stages>,
}

impl Batches {
    pub(super) fn note_seal(&mut self, now: Moment, index: LogIndex) {
        let opened = std::mem::replace(&mut self.last_seal, now);
        self.uncommitted.push_back(Batch {
            index,
            opened,
            sealed: now,
            sent: SmallVec::new(),
            durable: SmallVec::new(),
        });
    }

    /// The follower has been sent the entries up to `index`.
    pub(super) fn note_sent(&mut self, now: Moment, follower: NodeId, index: LogIndex) {
        for batch in self.newest_first(index) {
            if batch.sent.iter().any(|&(node, _)| node == follower) {
                break;
            }
            batch.sent.push((follower, now));
        }
    }

    pub(super) fn note_own_flush(&mut self, me: NodeId, index: LogIndex, flush: Flush) {
        self.note_durable(me, index, || Durable::Here(flush));
    }

    pub(super) fn note_acknowledged(&mut self, index: LogIndex, answer: Answer) {
        let answer = Rc::new(answer);
        self.note_durable(answer.receipt.from, index, || Durable::AtFollower(answer.clone()));
    }

    fn note_durable(&mut self, replica: NodeId, index: LogIndex, how: impl Fn() -> Durable) {
        for batch in self.newest_first(index) {
            if batch.is_durable_at(replica) {
                break;
            }
            batch.durable.push((replica, how()));
        }
    }

    fn newest_first(&mut self, up_to: LogIndex) -> impl Iterator<Item = &mut Batch> {
        let end = self.uncommitted.partition_point(|batch| batch.index <= up_to);
        self.uncommitted.range_mut(..end).rev()
    }

    /// The oldest batch has been applied.
    pub(super) fn commit(&mut self, timing: &Timing, members: &Members) -> CommittedBatch {
        let batch = self.uncommitted.pop_front().expect("only a sealed batch can commit");
        let mut voters = (0..batch.durable.len()).filter(|&at| members.voters.contains(&batch.durable[at].0));
        let decisive = voters.nth(members.quorum().saturating_sub(1));
        CommittedBatch { decisive, applied: timing.turn_began.max(batch.sealed), batch, stages: OnceCell::new() }
    }
}

impl CommittedBatch {
    /// When the batch before it was sealed.
    pub(super) fn opened(&self) -> Moment {
        self.batch.opened
    }

    pub(super) fn sealed(&self) -> Moment {
        self.batch.sealed
    }

    /// From the seal until the turn began in which it was applied.
    pub(super) fn stages(&self, timing: &Timing) -> &Stages {
        self.stages.get_or_init(|| {
            let (batch, until, mut stages) = (&self.batch, self.applied, Stages::with_spare_capacity());
            match self.decisive.map(|at| &batch.durable[at].1) {
                Some(Durable::Here(flush)) => explain_flush(timing, &mut stages, batch.sealed, *flush, until),
                Some(Durable::AtFollower(answer)) => batch.explain_follower(timing, &mut stages, answer, until),
                None => {}
            }
            let unknown = stages.fit(micros_between(batch.sealed, until));
            stages.push(Span::new(Stage::Replicating, Cause::Unknown, timing.me, unknown));
            stages.set_stage(Stage::Replicating);
            stages.condense();
            stages
        })
    }
}

impl Batch {
    fn is_durable_at(&self, replica: NodeId) -> bool {
        self.durable.iter().any(|&(node, _)| node == replica)
    }

    fn explain_follower(&self, timing: &Timing, stages: &mut Stages, answer: &Answer, until: Moment) {
        let follower = answer.receipt.from;
        let Some(&(_, sent)) = self.sent.iter().find(|&&(node, _)| node == follower) else { return };
        let offered = timing.ledger.end_of_turn_at(self.sealed).min(sent);
        timing.explain(stages, Stage::Replicating, self.sealed, offered);
        // If it was not among the first to be sent the batch, then one of those failed the leader. Or else it could
        // take no more entries itself.
        let rank = |node| self.durable.iter().position(|&(other, _)| other == node).unwrap_or(usize::MAX);
        let overtaken = self.sent.iter().find(|&&(node, at)| at < sent && rank(node) > rank(follower));
        let late = overtaken.map_or(follower, |&(node, _)| node);
        stages.push(Span::new(Stage::Replicating, Cause::LateFollower, late, micros_between(offered, sent)));
        stages.append(&timing.explain_round_trip(sent, answer));
        timing.explain(stages, Stage::Replicating, answer.receipt.at, until);
    }
}
