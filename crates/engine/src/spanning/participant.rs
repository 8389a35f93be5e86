//! Branches that run here, and the intents that they leave.
//!
//! A participant never drops an intent on its own. It asks the coordinator about any that lingers.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_pages::Write;
use loom_protocol::Path;
use loom_units::{HashMap, Moment, ShardId};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::caller::TRIAL_PERIOD;
use crate::events::{BranchOrigin, FULL_BATCH_BYTES, Job, Origin};
use crate::run::Lent;
use crate::state::layout::{INTENTS_PAGE, Key, VOICE, decode, encode};
use crate::state::{Access, Blocker, Holder, Kind, Piece, Slot, State, read_table};
use crate::{
    Address, Age, Answer, AttemptId, Branch, Damaged, Engine, Failure, IntentRef, Message, Mode, Resolution, Returned,
    Route, Said,
};

const ASK_AFTER: Duration = Duration::from_millis(100);
/// A wound can be lost like any message.
const WOUND_AGAIN_AFTER: Duration = Duration::from_millis(20);

pub(crate) struct Intents(BTreeMap<AttemptId, Prepared>);

/// One attempt's intents on this shard.
struct Prepared {
    age: Age,
    intents: Vec<Intent>,
    since: Moment,
    last_active: Moment,
    ask_at: Moment,
    wound_at: Moment,
}

#[derive(Serialize, Deserialize)]
struct Intent {
    attempt: AttemptId,
    number: u64,
    age: Age,
    /// `locks` and `effects` name pages by their place here.
    pages: Vec<Path>,
    locks: Vec<(usize, Access)>,
    effects: Vec<(usize, Kind, Key, ByteBuf)>,
    /// The shards that the branch called in turn, to pass an abort on to.
    beyond: Vec<ShardId>,
    #[serde(skip)]
    slots: Vec<Slot>,
}

impl Intent {
    /// Makes those of its effects that lie in `subtree`.
    fn draft(&self, subtree: &Path, state: &mut State) {
        for (page, kind, key, value) in &self.effects {
            if subtree.contains(&self.pages[*page]) {
                state.apply(self.slots[*page], *kind, key, value);
            }
        }
    }
}

impl Intents {
    pub(crate) fn load(state: &mut State, now: Moment) -> Result<Self, Damaged> {
        let mut intents = Self(BTreeMap::new());
        for (_, value) in read_table(&*state.committed, INTENTS_PAGE)?.scan(&[]) {
            let mut intent: Intent = decode(value)?;
            intent.slots = intent.pages.iter().map(|path| state.open(path).ok_or(Damaged)).collect::<Result<_, _>>()?;
            intents.add(intent, state, now).ask_at = now;
        }
        Ok(intents)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// When the attempt made its latest intent here.
    pub(crate) fn last_active(&self, attempt: AttemptId) -> Moment {
        self.0.get(&attempt).map_or(Moment::NEVER, |prepared| prepared.last_active)
    }

    /// When the attempt made its first intent here.
    pub(crate) fn since(&self, attempt: AttemptId) -> Moment {
        self.0.get(&attempt).map_or(Moment::NEVER, |prepared| prepared.since)
    }

    pub(crate) fn hurry(&mut self, coordinator: ShardId) {
        let its_own = self.0.iter_mut().filter(|(attempt, _)| attempt.shard == coordinator);
        its_own.for_each(|(_, prepared)| prepared.ask_at = Moment::default());
    }

    /// The attempts with a lock in `piece`; with `writing`, only those that will change something there.
    pub(crate) fn within<'a>(&'a self, piece: &'a Piece, writing: bool) -> impl Iterator<Item = AttemptId> + 'a {
        let touches = move |intent: &Intent| match writing {
            true => intent.effects.iter().any(|(page, ..)| piece.covers(intent.pages[*page].as_str())),
            false => intent.pages.iter().any(|path| piece.covers(path.as_str())),
        };
        self.0.iter().filter(move |(_, prepared)| prepared.intents.iter().any(touches)).map(|(&attempt, _)| attempt)
    }

    fn add(&mut self, intent: Intent, state: &mut State, now: Moment) -> &mut Prepared {
        let holder = Holder::Intent { number: intent.number, attempt: intent.attempt };
        intent.locks.iter().for_each(|(page, access)| state.pages[intent.slots[*page]].locks.add(access, holder));
        let fresh = Prepared {
            age: intent.age,
            intents: Vec::new(),
            since: now,
            last_active: now,
            ask_at: now + ASK_AFTER,
            wound_at: now,
        };
        let prepared = self.0.entry(intent.attempt).or_insert(fresh);
        prepared.last_active = now;
        assert!(prepared.intents.last().is_none_or(|last| last.number < intent.number), "the clock only rises");
        prepared.intents.push(intent);
        prepared
    }

    fn find(&self, attempt: AttemptId, number: u64) -> Option<&Intent> {
        let intents = &self.0.get(&attempt)?.intents;
        intents.binary_search_by_key(&number, |intent| intent.number).ok().map(|place| &intents[place])
    }
}

impl Engine {
    pub(crate) fn take_branch(&mut self, from: ShardId, branch: Branch) {
        let Branch { call, mode, age, timeouts, read_only, event, to, method, args, earlier, draws, wants_provisional } =
            branch;
        let expires = self.branch_expiry(timeouts);
        let is_same = |job: &&Job| matches!(&job.origin, Origin::Branch(other) if other.call == call);
        let repeated = self.jobs.of_attempt(call.attempt).find(is_same).map(|job| job.id);
        if let Some(job) = repeated.and_then(|id| self.jobs.parked.get_mut(&id)) {
            job.expires = expires;
            return;
        }
        self.heat.note(&to, self.random.next_u64());
        let origin = BranchOrigin { from, call, earlier, draws, wants_provisional };
        let mut job = self.new_job(Origin::Branch(origin), event, to, method, args);
        self.jobs.join_attempt(&mut job, call.attempt);
        (job.mode, job.age, job.read_only, job.timeouts, job.expires) = (mode, age, read_only, timeouts, expires);
        if mode == Mode::Trial {
            job.deadline = self.now.moment + TRIAL_PERIOD;
        }
        self.advance(job);
    }

    /// Sets the state up as the branch must see it. False if that can't be done any more.
    ///
    /// An earlier call may also have had effects outside the branch's subtree. They are left out: they may rest on
    /// intents that the branch has not been told of, and could then not be undone.
    pub(crate) fn draft_earlier_intents(&mut self, job: &mut Job) -> bool {
        let Origin::Branch(BranchOrigin { call, earlier, .. }) = &job.origin else { return true };
        let mut complete = true;
        for earlier in earlier.iter().filter(|earlier| earlier.shard == self.settings.shard) {
            match self.intents.find(call.attempt, earlier.number) {
                Some(intent) => intent.draft(&job.to, &mut self.state),
                None => complete = false,
            }
        }
        job.has_intent_here = self.intents.0.contains_key(&call.attempt);
        if !complete {
            self.state.roll_back(0);
        }
        complete
    }

    /// Answers a branch whose own effects are those of the draft from `mark` on.
    pub(crate) fn finish_branch(&mut self, job: Lent<Job>, mark: usize, result: Result<Vec<u8>, Failure>) {
        let Origin::Branch(BranchOrigin { from, call, wants_provisional, .. }) = job.origin else { return };
        let mut intents = self.runner.trace.used.intents(&job.calls);
        let intent = (job.mode == Mode::Real).then(|| self.intent_of_run(&job, call.attempt, mark));
        self.state.roll_back(0);
        if let Some(intent) = intent {
            let (shard, number) = (self.settings.shard, intent.number);
            intents.push(IntentRef { shard, number, applies: !intent.effects.is_empty() });
            self.state.log.write_table(INTENTS_PAGE, Write::Put(&number.to_be_bytes(), &encode(&intent)));
            self.intents.add(intent, &mut self.state, self.now.moment);
        }
        let returned = Returned {
            result: result.map(ByteBuf::from),
            intents,
            clock: self.state.totals.clock,
            draws: self.runner.trace.draws.risen(),
            spent: self.runner.trace.spent,
        };
        if wants_provisional {
            self.answer_now(&job, Said::Provisional(returned.clone()));
        }
        let answer = Answer { call, said: Said::Returned(returned) };
        self.mail.send_after_commit(Address::Shard(from), Message::Answer(Box::new(answer)));
        self.retire(job);
    }

    fn intent_of_run(&mut self, job: &Job, attempt: AttemptId, mark: usize) -> Intent {
        let number = self.state.tick().clock;
        let accesses = &mut self.runner.trace.accesses;
        accesses.sort_unstable();
        accesses.dedup();
        let mut slots: Vec<Slot> = accesses.iter().map(|&(slot, _)| slot).collect();
        slots.dedup();
        let places: HashMap<Slot, usize> = slots.iter().copied().zip(0..).collect();
        let effects = self.state.draft.since(mark);
        Intent {
            attempt,
            number,
            age: job.age,
            pages: slots.iter().map(|&slot| self.state.pages[slot].path.clone()).collect(),
            locks: accesses.drain(..).map(|(slot, access)| (places[&slot], access)).collect(),
            effects: effects.map(|it| (places[&it.slot], it.kind, it.key.into(), ByteBuf::from(it.value))).collect(),
            beyond: job.calls.shards(),
            slots,
        }
    }

    pub(crate) fn redirect_branch(&mut self, job: &Job, hint: Option<Route>) {
        self.answer_now(job, Said::Elsewhere(hint));
    }

    pub(super) fn answer_now(&mut self, job: &Job, said: Said) {
        if let Origin::Branch(BranchOrigin { from, call, .. }) = job.origin {
            self.mail.send(Address::Shard(from), Message::Answer(Box::new(Answer { call, said })));
        }
    }

    pub(crate) fn take_resolution(&mut self, Resolution { attempt, stamp, apply }: &Resolution) {
        if !apply.is_empty()
            && self.state.log.bytes() >= FULL_BATCH_BYTES
            && let Some(prepared) = self.intents.0.get_mut(attempt)
        {
            // Its writes must wait for another entry. The coordinator keeps its decision, and tells it when asked.
            prepared.ask_at = self.now.moment;
            return;
        }
        let (attempt, mut beyond) = (*attempt, Vec::new());
        let branches: Vec<u64> =
            self.jobs.of_attempt(attempt).filter(|job| job.is_branch()).map(|job| job.id).collect();
        for id in branches {
            if let Some(job) = self.jobs.parked.remove(&id) {
                beyond.extend(job.calls.shards());
                self.retire(job);
            }
        }
        // The clock passes the stamp in the same batch that frees the locks, shared ones too.
        self.state.witness(stamp.map_or(0, |stamp| stamp.clock));
        if let Some(Prepared { intents, .. }) = self.intents.0.remove(&attempt) {
            let emitting = self.unlock(attempt, &intents);
            if let Some(stamp) = *stamp {
                let by_number: HashMap<u64, &Intent> = intents.iter().map(|intent| (intent.number, intent)).collect();
                for intent in apply.iter().filter_map(|number| by_number.get(number)) {
                    intent.draft(&Path::root(), &mut self.state);
                }
                self.log_draft(stamp, true);
                self.sweep.note_activity(self.now.moment);
            }
            emitting.into_iter().for_each(|slot| self.release_held_outputs(slot));
            beyond.extend(intents.into_iter().flat_map(|intent| intent.beyond));
            self.jobs.wake(Blocker::Intent(attempt));
        }
        self.drop_hold(attempt);
        self.resolve_arrival(attempt, *stamp);
        if stamp.is_some() {
            self.mail.send_after_commit(Address::Shard(attempt.shard), Message::Resolved(attempt));
        } else {
            beyond.sort_unstable();
            beyond.dedup();
            self.abort_at(attempt, beyond);
        }
    }

    /// Removes the intents' records and locks. Returns the pages at which they would emit.
    fn unlock(&mut self, attempt: AttemptId, intents: &[Intent]) -> Vec<Slot> {
        let mut emitting = Vec::new();
        for intent in intents {
            self.state.log.write_table(INTENTS_PAGE, Write::Remove(&intent.number.to_be_bytes()));
            for (page, access) in &intent.locks {
                let slot = intent.slots[*page];
                self.state.pages[slot].locks.remove(access, Holder::Intent { number: intent.number, attempt });
                emitting.extend(access.key.starts_with(VOICE).then_some(slot));
            }
        }
        emitting
    }

    /// Asks that the holder of `blocker` be aborted, if it is younger than `age`.
    pub(crate) fn wound(&mut self, blocker: Blocker, age: Age) {
        let attempt = match blocker {
            Blocker::Intent(attempt) => {
                let Some(prepared) = self.intents.0.get_mut(&attempt) else { return };
                if prepared.age <= age || self.now.moment < prepared.wound_at {
                    return;
                }
                prepared.wound_at = self.now.moment + WOUND_AGAIN_AFTER;
                attempt
            }
            Blocker::Barrier(attempt) if self.holds.is_younger(attempt, age) => attempt,
            _ => return,
        };
        self.mail.send(Address::Shard(attempt.shard), Message::Ask { attempt, wound: true });
    }

    pub(crate) fn ask_about_intents(&mut self) {
        for (&attempt, prepared) in self.intents.0.iter_mut().filter(|(_, it)| self.now.moment >= it.ask_at) {
            prepared.ask_at = self.now.moment + ASK_AFTER;
            self.mail.send(Address::Shard(attempt.shard), Message::Ask { attempt, wound: false });
        }
    }
}
