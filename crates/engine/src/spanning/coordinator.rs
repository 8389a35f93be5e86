//! Decisions: the one record that commits an event across shards, or a move.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_pages::Write;
use loom_protocol::Stamp;
use loom_units::{Moment, ShardId};
use serde::{Deserialize, Serialize};

use crate::events::Job;
use crate::state::layout::{DECISIONS_PAGE, decode, encode};
use crate::state::{State, read_table};
use crate::{Address, AttemptId, Damaged, Engine, Message, Mode, Resolution};

const RESEND_AFTER: Duration = Duration::from_millis(250);

/// The decisions that some participant may not have committed yet.
pub(crate) struct Decisions(BTreeMap<AttemptId, Decision>);

#[derive(Serialize, Deserialize)]
struct Decision {
    stamp: Stamp,
    /// Each participant that has not confirmed, with the intents that it is to apply.
    unconfirmed: BTreeMap<ShardId, Vec<u64>>,
    #[serde(skip)]
    resend_at: Moment,
}

impl Decision {
    fn resolution(&self, attempt: AttemptId, shard: ShardId) -> Message {
        let apply = self.unconfirmed.get(&shard).cloned().unwrap_or_default();
        Message::Resolve(Box::new(Resolution { attempt, stamp: Some(self.stamp), apply }))
    }
}

impl Decisions {
    pub(crate) fn load(state: &State) -> Result<Self, Damaged> {
        let cells = read_table(&*state.committed, DECISIONS_PAGE)?;
        cells.scan(&[]).map(|(key, value)| Ok((decode(key)?, decode(value)?))).collect::<Result<_, _>>().map(Self)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn hurry(&mut self, shard: ShardId) {
        let waiting = self.0.values_mut().filter(|decision| decision.unconfirmed.contains_key(&shard));
        waiting.for_each(|decision| decision.resend_at = Moment::default());
    }
}

impl Engine {
    /// Commits the attempt of a job that has just finished.
    pub(crate) fn decide(&mut self, job: &mut Job, stamp: Stamp) {
        let mut participants: BTreeMap<ShardId, Vec<u64>> = BTreeMap::new();
        for intent in self.runner.trace.used.intents(&job.calls) {
            participants.entry(intent.shard).or_default().extend(intent.applies.then_some(intent.number));
        }
        #[cfg(feature = "planted")]
        if crate::planted::is_planted(crate::planted::Bug::HalfTrade) && job.method == "trade" {
            participants.values_mut().for_each(Vec::clear);
        }
        let mut others = job.calls.shards();
        others.extend(job.cut.iter_mut().flat_map(|cut| cut.reset()));
        others.retain(|shard| !participants.contains_key(shard));
        let Some(attempt) = self.end_attempt(job) else { return };
        // Not an abort, which a shard would pass on to others that may be participants.
        for shard in others {
            let resolution = Resolution { attempt, stamp: Some(stamp), apply: Vec::new() };
            self.mail.send_after_commit(Address::Shard(shard), Message::Resolve(Box::new(resolution)));
        }
        if !participants.is_empty() {
            self.log_decision(attempt, stamp, participants);
        }
    }

    pub(crate) fn log_decision(&mut self, attempt: AttemptId, stamp: Stamp, unconfirmed: BTreeMap<ShardId, Vec<u64>>) {
        let decision = Decision { stamp, unconfirmed, resend_at: self.now.moment + RESEND_AFTER };
        self.state.log.write_table(DECISIONS_PAGE, Write::Put(&encode(&attempt), &encode(&decision)));
        for &shard in decision.unconfirmed.keys() {
            self.mail.send_after_commit(Address::Shard(shard), decision.resolution(attempt, shard));
        }
        self.decisions.0.insert(attempt, decision);
    }

    /// Tells `shards` that an attempt is dead. That needs no commit: only its own leader could have decided it.
    pub(crate) fn abort_at(&mut self, attempt: AttemptId, shards: impl IntoIterator<Item = ShardId>) {
        for shard in shards {
            let resolution = Resolution { attempt, stamp: None, apply: Vec::new() };
            self.mail.send(Address::Shard(shard), Message::Resolve(Box::new(resolution)));
        }
    }

    pub(crate) fn take_resolved(&mut self, from: ShardId, attempt: AttemptId) {
        let Some(decision) = self.decisions.0.get_mut(&attempt) else { return };
        decision.unconfirmed.remove(&from);
        if decision.unconfirmed.is_empty() {
            self.decisions.0.remove(&attempt);
            self.state.log.write_table(DECISIONS_PAGE, Write::Remove(&encode(&attempt)));
            self.finish_departure(attempt);
        }
    }

    pub(crate) fn take_ask(&mut self, from: ShardId, attempt: AttemptId, wound: bool) {
        // A later term's attempt means that this leader is deposed, and knows nothing of it.
        if attempt.shard != self.settings.shard || attempt.term > self.settings.term {
            return;
        }
        if let Some(decision) = self.decisions.0.get(&attempt) {
            self.mail.send_after_commit(Address::Shard(from), decision.resolution(attempt, from));
        } else if let Some(id) = self.jobs.coordinator_of(attempt) {
            if wound
                && self.jobs.parked[&id].mode == Mode::Real
                && let Some(job) = self.jobs.parked.remove(&id)
            {
                self.restart(job, Mode::Real);
                self.abort_at(attempt, [from]);
            }
        } else if !self.moves.is_departing(attempt) {
            // The decision may have come and gone. Then every participant has its resolution, and this drops only
            // intents that the decision did not list.
            self.abort_at(attempt, [from]);
        }
    }

    pub(crate) fn resend_decisions(&mut self) {
        for (&attempt, decision) in self.decisions.0.iter_mut().filter(|(_, it)| self.now.moment >= it.resend_at) {
            decision.resend_at = self.now.moment + RESEND_AFTER;
            for &shard in decision.unconfirmed.keys() {
                self.mail.send_after_commit(Address::Shard(shard), decision.resolution(attempt, shard));
            }
        }
    }
}
