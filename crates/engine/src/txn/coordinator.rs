//! The coordinator's decisions: the one record that commits an event across shards, or a move.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use loom_pages::Write;
use loom_protocol::Stamp;
use loom_units::{Moment, ShardId};

use crate::addressee::Place;
use crate::core::Core;
use crate::message::binding::Tenant;
use crate::message::{AttemptId, BetweenShards, Chunk, IntentId, IntentRef, Resolution};
use crate::records::{Commitment, Record};
use crate::state::layout::{DECISIONS_PAGE, REMAINDERS_PAGE, decode, encode};
use crate::state::{Committed, Damaged, read_table};

const RESEND_AFTER: Duration = Duration::from_millis(250);

pub(crate) struct Coordinator {
    /// The decisions that some participant may not have committed yet.
    decisions: BTreeMap<AttemptId, Decision>,
}

/// That an attempt has committed.
pub struct Decision {
    /// What is logged of it, but for the participants that have confirmed since.
    pub commitment: Commitment,
    /// That of a move. It is stored in a table of its own.
    pub remainder: Option<Rc<Chunk>>,
    /// Whom the participants' open sendings are for. While that is being asked, they are not told of the decision.
    tenants: Option<BTreeMap<Place, Tenant>>,
    resend_at: Moment,
}

impl Decision {
    /// Reads all that the shard has stored.
    pub fn load_all(pages: &dyn Committed) -> Result<BTreeMap<AttemptId, Self>, Damaged> {
        let (decisions, remainders) = (read_table(pages, DECISIONS_PAGE)?, read_table(pages, REMAINDERS_PAGE)?);
        let load = |(key, value)| {
            let remainder = remainders.get(key).map(Chunk::from_cell).transpose()?.map(Rc::new);
            let (commitment, tenants) = (Record::from_cell(value)?, Some(BTreeMap::new()));
            Ok((decode(key)?, Self { commitment, remainder, tenants, resend_at: Moment::default() }))
        };
        decisions.scan(&[]).map(load).collect()
    }

    fn send(&self, core: &mut Core, attempt: AttemptId, to: ShardId) {
        let Some(tenants) = &self.tenants else { return };
        let apply = self.commitment.unconfirmed.get(&to).cloned().unwrap_or_default();
        let resolution = Resolution {
            attempt,
            stamp: Some(self.commitment.stamp),
            decided_ms: self.commitment.decided_ms.filter(|_| !apply.is_empty()),
            tenants: if apply.is_empty() { BTreeMap::new() } else { tenants.clone() },
            eras: apply.is_empty().then_some(core.state.eras),
            apply,
            remainder: self.remainder.clone(),
            revision: core.state.shared.floor(),
        };
        core.outbox.to_shard_after_commit(to, BetweenShards::Resolve(Box::new(resolution)));
    }

    fn send_to_unconfirmed(&mut self, core: &mut Core, attempt: AttemptId) {
        self.resend_at = core.now.moment + RESEND_AFTER;
        for &shard in self.commitment.unconfirmed.keys() {
            self.send(core, attempt, shard);
        }
    }
}

impl Coordinator {
    pub(crate) fn load(core: &Core) -> Result<Self, Damaged> {
        Ok(Self { decisions: Decision::load_all(&*core.state.committed)? })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.decisions.is_empty()
    }

    /// Each decision's attempt, with each participant that has yet to confirm it.
    pub(crate) fn unconfirmed(&self) -> impl Iterator<Item = (AttemptId, ShardId)> {
        self.decisions
            .iter()
            .flat_map(|(&attempt, it)| it.commitment.unconfirmed.keys().map(move |&shard| (attempt, shard)))
    }

    /// Whether a target may not know yet that a move brings it dead letters, since the decision has the last seal.
    pub(crate) fn is_handing_over_dead_letters(&self) -> bool {
        let mut seals = self.decisions.values().filter_map(|decision| decision.remainder.as_ref()?.seal.as_ref());
        seals.any(|seal| seal.dead_letters > 0)
    }

    /// Commits an event that relies on `intents`. The other `involved` shards are told to drop what they have of it.
    pub(crate) fn commit(
        &mut self,
        core: &mut Core,
        attempt: AttemptId,
        stamp: Stamp,
        intents: &[IntentRef],
        involved: &[ShardId],
        awaits_tenants: bool,
    ) {
        let mut participants: BTreeMap<ShardId, Vec<IntentId>> = BTreeMap::new();
        for intent in intents {
            assert!(intent.id.0 < stamp.clock, "an event's stamp is above the clock of each of its intents");
            let apply = participants.entry(intent.shard).or_default();
            if intent.applies {
                apply.push(intent.id);
            }
        }
        // This is not an abort, which a shard would pass on to others that may be participants.
        for &shard in involved.iter().filter(|shard| !participants.contains_key(shard)) {
            let resolution = Resolution {
                attempt,
                stamp: Some(stamp),
                decided_ms: None,
                tenants: Default::default(),
                eras: None,
                apply: Vec::new(),
                remainder: None,
                revision: 0,
            };
            core.outbox.to_shard_after_commit(shard, BetweenShards::Resolve(Box::new(resolution)));
        }
        if !participants.is_empty() {
            self.log_decision(core, attempt, stamp, participants, None, awaits_tenants);
        }
    }

    /// Commits a move to the shard `target`.
    pub(crate) fn commit_move(
        &mut self,
        core: &mut Core,
        attempt: AttemptId,
        stamp: Stamp,
        target: ShardId,
        remainder: Option<Chunk>,
    ) {
        self.log_decision(core, attempt, stamp, BTreeMap::from([(target, Vec::new())]), remainder.map(Rc::new), false);
    }

    fn log_decision(
        &mut self,
        core: &mut Core,
        attempt: AttemptId,
        stamp: Stamp,
        unconfirmed: BTreeMap<ShardId, Vec<IntentId>>,
        remainder: Option<Rc<Chunk>>,
        awaits_tenants: bool,
    ) {
        assert!((attempt.shard, attempt.term) == (core.shard, core.term), "only its own leader decides an attempt");
        if let Some(remainder) = &remainder {
            core.state.log.write_table(REMAINDERS_PAGE, Write::Put(&encode(&attempt), &remainder.to_cell()));
        }
        let commitment = Commitment { stamp, unconfirmed, decided_ms: Some(core.latest_ms()) };
        core.state.log.write_table(DECISIONS_PAGE, Write::Put(&encode(&attempt), &commitment.to_cell()));
        let tenants = (!awaits_tenants).then(BTreeMap::new);
        let mut decision = Decision { commitment, remainder, tenants, resend_at: Moment::NEVER };
        decision.send_to_unconfirmed(core, attempt);
        let earlier = self.decisions.insert(attempt, decision);
        assert!(earlier.is_none(), "an attempt is decided once");
    }

    /// Tells the participants of a decision that has waited for these.
    pub(crate) fn resolve_with(&mut self, core: &mut Core, attempt: AttemptId, tenants: BTreeMap<Place, Tenant>) {
        if let Some(decision) = self.decisions.get_mut(&attempt) {
            decision.tenants = Some(tenants);
            decision.send_to_unconfirmed(core, attempt);
        }
    }

    /// The stamp of the attempt's decision, while that is kept.
    pub(crate) fn stamp_of(&self, attempt: AttemptId) -> Option<Stamp> {
        self.decisions.get(&attempt).map(|decision| decision.commitment.stamp)
    }

    /// The intents that the attempt's decision applies at `shard`, until that has confirmed it.
    pub(crate) fn unconfirmed_at(&self, attempt: AttemptId, shard: ShardId) -> Option<&[IntentId]> {
        self.decisions.get(&attempt)?.commitment.unconfirmed.get(&shard).map(Vec::as_slice)
    }

    /// A participant has committed its resolution. Returns whether it was the last, so that the decision is forgotten.
    pub(crate) fn handle_resolved(&mut self, core: &mut Core, from: ShardId, attempt: AttemptId) -> bool {
        // A repeated confirmation, or one from a shard that was no participant, finds no decision.
        let Some(decision) = self.decisions.get_mut(&attempt) else { return false };
        decision.commitment.unconfirmed.remove(&from);
        if !decision.commitment.unconfirmed.is_empty() {
            return false;
        }
        if decision.remainder.is_some() {
            core.state.log.write_table(REMAINDERS_PAGE, Write::Remove(&encode(&attempt)));
        }
        self.decisions.remove(&attempt);
        core.state.log.write_table(DECISIONS_PAGE, Write::Remove(&encode(&attempt)));
        true
    }

    /// Tells `shard` of the attempt's decision, and returns whether there is one.
    pub(crate) fn repeat_decision(&self, core: &mut Core, attempt: AttemptId, shard: ShardId) -> bool {
        let Some(decision) = self.decisions.get(&attempt) else { return false };
        decision.send(core, attempt, shard);
        true
    }

    /// Has the decisions that `shard` has not confirmed sent again at the next tick.
    pub(crate) fn hurry(&mut self, shard: ShardId) {
        for decision in
            self.decisions.values_mut().filter(|decision| decision.commitment.unconfirmed.contains_key(&shard))
        {
            decision.resend_at = Moment::default();
        }
    }

    pub(crate) fn resend_decisions(&mut self, core: &mut Core) {
        for (&attempt, decision) in &mut self.decisions {
            if core.now.moment >= decision.resend_at {
                decision.send_to_unconfirmed(core, attempt);
            }
        }
    }
}
