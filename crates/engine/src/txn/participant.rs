//! The intents that branches leave here, from their prepare to their resolution.
//!
//! A participant never drops an intent on its own. It asks the coordinator about any that lingers.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_pages::{Write, size_of_cell};
use loom_protocol::Path;
use loom_units::{HashMap, Moment, ShardId};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::abort_at;
use crate::background::Background;
use crate::core::Core;
use crate::message::{AttemptId, BetweenShards, DiskUse, IntentId, IntentRef, Priority, Resolution};
use crate::state::layout::{COUNTER_BYTES, EMIT_LOCK, FieldId, INTENTS_PAGE, Key, decode, encode, puts};
use crate::state::{
    Access, Blocker, Committed, Damaged, Holder, Kind, OldestIntents, Pending, Slot, State, Subtree, read_table,
};

const QUERY_AFTER: Duration = Duration::from_millis(100);
/// A wound can be lost like any message.
const WOUND_AGAIN_AFTER: Duration = Duration::from_millis(20);

pub(crate) struct Participant {
    attempts: BTreeMap<AttemptId, Prepared>,
}

/// One attempt's intents on this shard.
struct Prepared {
    priority: Priority,
    /// In the order of their ids.
    intents: Vec<Intent>,
    since: Moment,
    last_active: Moment,
    query_at: Moment,
    wound_at: Moment,
}

/// A participant's part of an attempt, which awaits the decision.
#[derive(Serialize, Deserialize)]
pub struct Intent {
    /// Whose part it is.
    pub attempt: AttemptId,
    /// Tells it from the attempt's other intents here.
    pub id: IntentId,
    priority: Priority,
    /// `locks` and `effects` name pages by their place here.
    pub pages: Vec<Path>,
    locks: Vec<(usize, Access)>,
    /// What it does if the attempt commits.
    pub effects: Vec<(usize, Kind, Key, ByteBuf)>,
    /// The shards that the branch called in turn, to pass an abort on to.
    called: Vec<ShardId>,
    #[serde(skip)]
    slots: Vec<Slot>,
}

impl Intent {
    /// Adds those of its effects that lie in `subtree` to the write set.
    fn replay(&self, subtree: &Path, state: &mut State) {
        for (page, kind, key, value) in &self.effects {
            if subtree.contains(&self.pages[*page]) {
                state.apply(self.slots[*page], *kind, key, value);
            }
        }
    }

    /// The most that each of its effects could add to its page.
    fn pending(&self) -> impl Iterator<Item = (Slot, Pending)> {
        self.effects.iter().map(|(page, kind, key, value)| {
            let bytes = match kind {
                Kind::Put => size_of_cell(key, value),
                Kind::Add => size_of_cell(key, &[0; COUNTER_BYTES]),
                Kind::Fill => puts(value).map(|(key, value)| size_of_cell(key, value)).sum(),
                Kind::Remove | Kind::Clear | Kind::Emit | Kind::Send | Kind::End => 0,
            };
            let additions = usize::from(*kind == Kind::Add && FieldId::split(key).is_none());
            (self.slots[*page], Pending { bytes, additions })
        })
    }

    /// The pages whose contexts it ends.
    fn ended(&self) -> impl Iterator<Item = Slot> {
        self.effects.iter().filter(|(_, kind, ..)| *kind == Kind::End).map(|(page, ..)| self.slots[*page])
    }

    fn holder(&self) -> Holder {
        Holder::Intent { id: self.id, attempt: self.attempt }
    }
}

impl Prepared {
    fn find(&self, id: IntentId) -> Option<&Intent> {
        self.intents.binary_search_by_key(&id, |intent| intent.id).ok().map(|place| &self.intents[place])
    }
}

impl Participant {
    pub(crate) fn load(core: &mut Core) -> Result<Self, Damaged> {
        let mut participant = Self { attempts: BTreeMap::new() };
        for (_, value) in read_table(&*core.state.committed, INTENTS_PAGE)?.scan(&[]) {
            let mut intent: Intent = decode(value)?;
            for path in &intent.pages {
                intent.slots.push(core.state.open(path).ok_or(Damaged)?);
            }
            participant.add(core, intent).query_at = core.now.moment;
        }
        Ok(participant)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.attempts.is_empty()
    }

    pub(crate) fn attempts(&self) -> impl Iterator<Item = AttemptId> {
        self.attempts.keys().copied()
    }

    pub(crate) fn has_intents_of(&self, attempt: AttemptId) -> bool {
        self.attempts.contains_key(&attempt)
    }

    /// When the attempt made its latest intent here.
    pub(crate) fn last_active(&self, attempt: AttemptId) -> Moment {
        self.attempts.get(&attempt).map_or(Moment::NEVER, |prepared| prepared.last_active)
    }

    /// The cells of the contexts that the intents would attach.
    pub(crate) fn arriving_cells(&self, subtree: &Path) -> impl Iterator<Item = (&[u8], &[u8])> {
        let intents = self.attempts.values().flat_map(|prepared| &prepared.intents);
        let effects = intents.flat_map(|it| it.effects.iter().filter(|(page, ..)| subtree.contains(&it.pages[*page])));
        effects.filter(|(_, kind, ..)| *kind == Kind::Fill).flat_map(|(.., cells)| puts(cells))
    }

    /// Whether any intent has a lock in `subtree`.
    pub(crate) fn has_locks_in(&self, subtree: &Subtree) -> bool {
        let mut intents = self.attempts.values().flat_map(|prepared| &prepared.intents);
        intents.any(|intent| intent.pages.iter().any(|path| subtree.covers(path.as_str())))
    }

    /// Whether the committed intents have one from no later than `clock` that will send a follow-up from `subtree`.
    pub(crate) fn may_send(committed: &dyn Committed, subtree: &Subtree, clock: u64) -> Result<bool, Damaged> {
        for (_, value) in read_table(committed, INTENTS_PAGE)?.scan(&[]) {
            let Intent { id, pages, effects, .. } = decode(value)?;
            let mut sends = effects.iter().filter(|(_, kind, ..)| matches!(kind, Kind::Send));
            if id.0 <= clock && sends.any(|(page, ..)| subtree.covers(pages[*page].as_str())) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(crate) fn oldest_in(&self, subtree: &Subtree) -> OldestIntents {
        let mut oldest = OldestIntents { writing: u64::MAX, any: u64::MAX };
        for intent in self.attempts.values().flat_map(|prepared| &prepared.intents) {
            if intent.pages.iter().any(|path| subtree.covers(path.as_str())) {
                oldest.any = oldest.any.min(intent.id.0);
                if intent.effects.iter().any(|(page, ..)| subtree.covers(intent.pages[*page].as_str())) {
                    oldest.writing = oldest.writing.min(intent.id.0);
                }
            }
        }
        oldest
    }

    /// The attempts that will change something in `subtree`, each with when it made its first intent here.
    pub(super) fn writers_in(&self, subtree: &Subtree) -> Vec<(AttemptId, Moment)> {
        let writes =
            |intent: &Intent| intent.effects.iter().any(|(page, ..)| subtree.covers(intent.pages[*page].as_str()));
        let writers = self.attempts.iter().filter(|(_, prepared)| prepared.intents.iter().any(writes));
        writers.map(|(&attempt, prepared)| (attempt, prepared.since)).collect()
    }

    /// Sets the state up as a branch in `subtree` must see it. False if one of the `earlier` intents is gone.
    ///
    /// An earlier call may also have had effects outside that subtree. They are left out: they may rest on intents
    /// that the branch has not been told of, and could then not be undone.
    pub(crate) fn replay_earlier_intents(
        &self,
        core: &mut Core,
        attempt: AttemptId,
        earlier: &[IntentRef],
        subtree: &Path,
    ) -> bool {
        let prepared = self.attempts.get(&attempt);
        for earlier in earlier.iter().filter(|earlier| earlier.shard == core.shard) {
            let Some(intent) = prepared.and_then(|prepared| prepared.find(earlier.id)) else {
                core.state.roll_back(0);
                return false;
            };
            intent.replay(subtree, &mut core.state);
        }
        true
    }

    /// Adds the effects of these intents to the write set.
    pub(crate) fn replay(&self, state: &mut State, attempt: AttemptId, intents: &[IntentId]) {
        let Some(prepared) = self.attempts.get(&attempt) else { return };
        for intent in intents.iter().filter_map(|&id| prepared.find(id)) {
            intent.replay(&Path::root(), state);
        }
    }

    /// Logs a branch's intent: locks on its `accesses`, and the effects of the write set from `mark` on.
    pub(crate) fn prepare(
        &mut self,
        core: &mut Core,
        attempt: AttemptId,
        priority: Priority,
        accesses: &mut Vec<(Slot, Access)>,
        mark: usize,
        called: Vec<ShardId>,
    ) -> IntentRef {
        let id = IntentId(core.state.tick().clock);
        accesses.sort_unstable();
        accesses.dedup();
        let mut slots: Vec<Slot> = accesses.iter().map(|&(slot, _)| slot).collect();
        slots.dedup();
        let places: HashMap<Slot, usize> = slots.iter().copied().zip(0..).collect();
        let place_of = |slot| *places.get(&slot).expect("a branch locks every page that it writes");
        let effects = core.state.write_set.since(mark);
        let intent = Intent {
            attempt,
            id,
            priority,
            pages: slots.iter().map(|&slot| core.state.pages[slot].path.clone()).collect(),
            locks: accesses.drain(..).map(|(slot, access)| (place_of(slot), access)).collect(),
            effects: effects.map(|it| (place_of(it.slot), it.kind, it.key.into(), ByteBuf::from(it.value))).collect(),
            called,
            slots,
        };
        let applies = !intent.effects.is_empty();
        core.state.log.write_table(INTENTS_PAGE, Write::Put(&id.0.to_be_bytes(), &encode(&intent)));
        self.add(core, intent);
        IntentRef { shard: core.shard, id, applies, disk_use: DiskUse::default() }
    }

    fn add(&mut self, core: &mut Core, intent: Intent) -> &mut Prepared {
        for (page, access) in &intent.locks {
            core.state.pages[intent.slots[*page]].locks.add(access, intent.holder());
        }
        for (slot, effect) in intent.pending() {
            core.state.pages[slot].locks.add_pending(effect);
        }
        let now = core.now.moment;
        let prepared = self.attempts.entry(intent.attempt).or_insert(Prepared {
            priority: intent.priority,
            intents: Vec::new(),
            since: now,
            last_active: now,
            query_at: now + QUERY_AFTER,
            wound_at: now,
        });
        assert!(prepared.intents.last().is_none_or(|last| last.id < intent.id), "the clock only rises");
        prepared.last_active = now;
        prepared.intents.push(intent);
        prepared
    }

    /// Whether a resolution's writes must wait for another entry. The coordinator keeps its decision, and is asked again.
    pub(crate) fn put_off_if_batch_is_full(
        &mut self,
        core: &mut Core,
        background: &mut Background,
        resolution: &Resolution,
    ) -> bool {
        let Some(stamp) = resolution.stamp.filter(|_| !resolution.apply.is_empty()) else { return false };
        let Some(prepared) = self.attempts.get_mut(&resolution.attempt) else { return false };
        let mut ended = resolution.apply.iter().filter_map(|&id| prepared.find(id)).flat_map(Intent::ended);
        let fits =
            !core.state.log.is_full() && ended.all(|slot| background.outputs.release_before_end(core, slot, stamp));
        drop(ended);
        if !fits {
            prepared.query_at = core.now.moment;
        }
        !fits
    }

    /// Applies or drops an attempt's intents, and frees their locks. Returns the shards that their branches called.
    pub(crate) fn resolve(
        &mut self,
        core: &mut Core,
        background: &mut Background,
        resolution: &Resolution,
    ) -> Vec<ShardId> {
        // The clock passes the stamp in the same batch that frees the locks, shared ones too.
        core.state.advance_clock(resolution.stamp.map_or(0, |stamp| stamp.clock));
        // A resolution may be repeated, or be for a move or a snapshot read.
        let Some(prepared) = self.attempts.remove(&resolution.attempt) else { return Vec::new() };
        let emitting = unlock(&mut core.state, &prepared.intents);
        if let Some(stamp) = resolution.stamp {
            assert!(core.state.write_set.is_empty(), "intents are applied to the shard's own state");
            // A listed intent is missing if it has been applied before, and a late prepare has made another since. It
            // may also be missing at a deposed leader, none of whose writes will commit.
            for intent in resolution.apply.iter().filter_map(|&id| prepared.find(id)) {
                assert!(intent.id.0 < stamp.clock, "an event's stamp is above the clock of each of its intents");
                assert!(intent.pages.iter().all(|page| core.state.map.owns(page)), "a locked page never moves");
                intent.replay(&Path::root(), &mut core.state);
            }
            let decided_ms = resolution.decided_ms.unwrap_or_else(|| core.latest_ms());
            if !resolution.tenants.is_empty() {
                background.follow_ups.begin_commitment(resolution.tenants.clone(), false);
            }
            background.commit_writes(core, stamp, Some(decided_ms));
            background.follow_ups.end_commitment();
            core.note_activity();
        }
        for slot in emitting {
            background.outputs.release_delayed(core, slot);
        }
        core.release(Blocker::Intent(resolution.attempt));
        prepared.intents.into_iter().flat_map(|intent| intent.called).collect()
    }

    /// Confirms a commit to its coordinator, or passes an abort on to the shards that this one has `called`.
    pub(crate) fn confirm(&self, core: &mut Core, resolution: &Resolution, mut called: Vec<ShardId>) {
        let attempt = resolution.attempt;
        assert!(!self.has_intents_of(attempt), "a resolution is confirmed only once it has been applied");
        if resolution.stamp.is_some() {
            core.outbox.to_shard_after_commit(attempt.shard, BetweenShards::Resolved(attempt));
        } else {
            called.sort_unstable();
            called.dedup();
            abort_at(core, attempt, called);
        }
    }

    /// Asks that `attempt` be aborted, if it is younger than an event of this priority.
    pub(crate) fn wound(&mut self, core: &mut Core, attempt: AttemptId, priority: Priority) {
        let Some(prepared) = self.attempts.get_mut(&attempt) else { return };
        if prepared.priority > priority && core.now.moment >= prepared.wound_at {
            prepared.wound_at = core.now.moment + WOUND_AGAIN_AFTER;
            core.outbox.to_shard(attempt.shard, BetweenShards::QueryStatus { attempt, wound: true });
        }
    }

    /// Has `coordinator` asked about its attempts at the next tick.
    pub(crate) fn hurry(&mut self, coordinator: ShardId) {
        for (_, prepared) in self.attempts.iter_mut().filter(|(attempt, _)| attempt.shard == coordinator) {
            prepared.query_at = Moment::default();
        }
    }

    pub(crate) fn query_lingering(&mut self, core: &mut Core) {
        for (&attempt, prepared) in &mut self.attempts {
            if core.now.moment >= prepared.query_at {
                prepared.query_at = core.now.moment + QUERY_AFTER;
                core.outbox.to_shard(attempt.shard, BetweenShards::QueryStatus { attempt, wound: false });
            }
        }
    }
}

/// Removes the intents' records and locks. Returns the pages at which they would emit.
fn unlock(state: &mut State, intents: &[Intent]) -> Vec<Slot> {
    let mut emitting = Vec::new();
    for intent in intents {
        state.log.write_table(INTENTS_PAGE, Write::Remove(&intent.id.0.to_be_bytes()));
        for (slot, effect) in intent.pending() {
            state.pages[slot].locks.remove_pending(effect);
        }
        for (page, access) in &intent.locks {
            let slot = intent.slots[*page];
            assert!(state.pages[slot].path == intent.pages[*page], "a locked page stays in memory");
            state.pages[slot].locks.remove(access, intent.holder());
            if access.key.starts_with(EMIT_LOCK) {
                emitting.push(slot);
            }
        }
    }
    emitting
}
