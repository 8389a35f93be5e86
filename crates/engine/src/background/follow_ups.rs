//! Delivers follow-up events, as a transactional outbox does.
//!
//! A follow-up is a cell of its sender's page, in one queue for each receiver. The sender is then a client like any
//! other: the cell's key gives the `seq`, retry records make it apply once, and each names the one before it. The cell
//! is removed when the outcome is known, which for a rejection is in the event that tells the sender.
//!
//! A follow-up whose receiver has changed owner is [redirected](self::forwarding). Its cell keeps its place, and notes
//! where it goes next. Only cells that go to the same place are in flight together, from the first on, and a receiver
//! runs none whose predecessor it has redirected. So none is applied before all earlier ones have their final outcomes.
//!
//! The cell also holds the call's date, which changes only when the receiver has logged it as expired. So a duplicate,
//! however late, has either an expired date or the one with which it was applied, just as a client's has.

pub(super) mod backlog;
pub(super) mod dead_letters;
pub(super) mod forwarding;
mod in_flight;
pub(super) mod open_cells;
mod pacing;
pub(super) mod returns;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use compact_str::CompactString;
use loom_pages::Write;
use loom_protocol::{Call, Caller, Encoding, ErrorCode, Outcome, Path, Payload, Rejection, Role};
use loom_units::{Moment, ShardId};

use self::dead_letters::DeadLetters;
use self::forwarding::take_signature;
use self::in_flight::InFlight;
use super::postponed::{Postponed, Work};
use super::timers::TimerEntry;
use crate::addressee::{Addressee, Commit, Journey};
use crate::core::Core;
use crate::message::{BetweenShards, Predecessor, Purpose, Release, Request, RequestId, Response};
use crate::records::{FollowUp, Pending, Record, Records, Redirect, Stored, Undelivered, queue_key, split_key};
use crate::retry_records::{restored_client, sender_key};
use crate::state::layout::{DORMANT, FOLLOW_UP, FOLLOW_UP_COUNT, Key, join, write_counter};
use crate::state::{Slot, State};

/// The most follow-ups in flight from one queue.
const MAX_WINDOW: usize = 128;
const RESEND_AFTER: Duration = Duration::from_millis(500);
const MAX_DOUBLINGS: u32 = 2;
const RETRY_AFTER: Duration = Duration::from_millis(10);
/// The most queues that are served in one turn, and the most senders whose pages are searched.
const QUEUES_PER_TURN: usize = 512;
const SENDERS_PER_TURN: usize = 256;

#[derive(Default)]
pub(crate) struct FollowUps {
    queues: BTreeMap<QueueId, Queue>,
    /// Includes all that have a deadline. Each tick looks at these, and has no time for those that only wait in line.
    timed: BTreeSet<QueueId>,
    /// Queues that have something to do now: those of the round that is being served, and those for the next.
    serving: VecDeque<QueueId>,
    active: Vec<QueueId>,
    /// Senders whose queues are not known yet, likewise.
    examining: VecDeque<Path>,
    unexamined: Vec<Path>,
    in_flight: InFlight<QueueId>,
    /// A whole queue waits, since its follow-ups keep their order.
    postponed: Postponed<QueueId>,
    pacing: pacing::Pacing,
    open_cells: open_cells::OpenCells,
    waiters: backlog::Waiters,
    /// The markers that the event which is being committed has made needless.
    superseded: Vec<(Slot, Key)>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct QueueId {
    sender: Path,
    key: Key,
}

impl QueueId {
    fn of_cell(sender: &Path, cell: &[u8]) -> Self {
        Self { sender: sender.clone(), key: split_key(cell).0.into() }
    }

    fn cell(&self, seq: u64) -> Key {
        join(&[&self.key, &seq.to_be_bytes()])
    }
}

impl Work for QueueId {
    fn owner(&self) -> &Path {
        &self.sender
    }
}

#[derive(Default)]
struct Queue {
    /// The first of the queue's cells, in order.
    sent: VecDeque<Sent>,
    /// The destination of all that is in flight, and where the calls went.
    route: Option<(Destination, ShardId)>,
    /// The destinations that have retry records to release, each with the last `seq` that went there.
    unreleased: BTreeMap<Destination, u64>,
    /// The sender is being told that the first was rejected.
    is_reporting: bool,
    /// It waits for its shard to have room.
    is_in_line: bool,
    /// When to start over, for want of an answer.
    deadline: Moment,
    /// An error has brought that forward.
    was_refused: bool,
    /// It has timed out since its last outcome.
    has_timed_out: bool,
    /// How often its timeout has been doubled, because an outcome came only after one. Silence alone says nothing of how slow
    /// the receiver is, and a link that has healed should not be left idle.
    doublings: u32,
    window: Window,
}

/// How many of a queue's follow-ups may be in flight. As in TCP's slow start, a queue that has timed out begins again
/// with one, and each outcome allows one more. A receiver that is behind would otherwise get the whole window again at
/// each timeout, and spend its time on those duplicates.
struct Window(usize);

impl Default for Window {
    fn default() -> Self {
        Self(MAX_WINDOW)
    }
}

impl Window {
    fn size(&self) -> usize {
        self.0
    }

    fn note_outcome(&mut self) {
        self.0 = MAX_WINDOW.min(self.0 + 1);
    }

    fn note_timeout(&mut self) {
        self.0 = 1;
    }
}

struct Sent {
    request: RequestId,
    seq: u64,
    at: u64,
    outcome: Option<Outcome>,
    /// It has not been applied, and never will be with this date.
    has_expired: bool,
    /// It is to be sent again, as are all behind it. It keeps its id, and a late answer counts: none might ever be in time.
    is_overdue: bool,
    is_marker: bool,
    is_return: bool,
    /// Its receiver has not run it, because the one before it had not ended there.
    was_out_of_order: bool,
}

/// Where a follow-up is sent, and the client's name under which its outcome is recorded there.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Destination {
    address: Path,
    client: CompactString,
}

impl Destination {
    fn new(pending: &Pending, address: &Path, client: &str) -> Self {
        let restore = pending.restored.as_ref().map_or(0, |restored| restored.id);
        Self { address: address.clone(), client: restored_client(client, restore) }
    }

    fn original(pending: &Pending) -> Self {
        Self::new(pending, &pending.follow_up.to, "")
    }

    fn next(pending: &Pending, queue: &[u8]) -> Self {
        match &pending.redirect {
            // The follow-up whose place it has may have been for its own sender, and have gone the same way.
            Some(Redirect { to, journey }) if pending.is_return_in_place() => {
                Self::new(pending, to, &(journey.client_name(queue) + "r"))
            }
            Some(Redirect { to, journey }) => Self::new(pending, to, &journey.client_name(queue)),
            None => Self::original(pending),
        }
    }
}

/// Where a follow-up's next stop records its outcome, as an address and the key of a head, and under which `seq`. `key` is its cell's.
pub(crate) fn next_record(pending: &Pending, sender: &Path, key: &[u8]) -> ((Path, Key), u64) {
    let (queue, seq) = split_key(key);
    let Destination { address, client } = Destination::next(pending, queue);
    ((address, sender_key(sender.as_str(), &client)), seq)
}

/// The cell of a follow-up once its event has committed across shards, if that changes it.
pub(super) fn with_commit(state: &State, cell: &[u8], commit: Commit) -> Option<Stored> {
    let mut pending: Pending = state.log.damage.read(cell)?;
    let Addressee::AsOf(postmark) = &mut pending.ties.addressee else { return None };
    postmark.commit = Some(commit);
    Some(pending.to_cell())
}

/// Whether a sender's page has a change of the directory of names that was sent no later than `clock`.
pub(crate) fn has_relisting_by(page: Records<'_>, clock: u64) -> bool {
    let mut older = page.scan(FOLLOW_UP).filter(|(key, _)| split_key(key).1 <= clock);
    older.any(|(_, cell)| page.damage.read(cell).is_some_and(|pending: Pending| pending.is_relisting()))
}

/// A rejection of which the sender is to be told. Its queue stands still until [that has ended](FollowUps::report_ended).
pub(crate) struct Report {
    pub(crate) sender: Path,
    /// The follow-up's cell.
    pub(crate) key: Key,
    pub(crate) undelivered: Box<Undelivered>,
}

impl Queue {
    fn note_record(&mut self, destination: Destination, seq: u64) {
        let last = self.unreleased.entry(destination).or_default();
        *last = seq.max(*last);
    }

    /// Tells the destinations at which every follow-up has a `seq` up to `settled` that their records can go.
    ///
    /// The record of a redirect stays until then too, since it is what keeps the next follow-up from overtaking.
    fn release_records(&mut self, core: &mut Core, sender: &Path, settled: u64) {
        for (Destination { address, client }, ack) in self.unreleased.extract_if(.., |_, last| *last <= settled) {
            let shard = core.likely_owner(&address);
            let release = Release { sender: sender.clone(), receiver: address, client, ack, at: core.now.unix_ms };
            core.outbox.to_shard_after_commit(shard, BetweenShards::Release(Box::new(release)));
        }
    }

    fn forget_sent(&mut self, in_flight: &mut InFlight<QueueId>) {
        self.sent.drain(..).for_each(|sent| in_flight.remove(sent.request));
    }

    fn note_timeout(&mut self, in_flight: &mut InFlight<QueueId>) {
        self.window.note_timeout();
        self.has_timed_out |= !std::mem::take(&mut self.was_refused);
        for sent in &mut self.sent {
            sent.is_overdue = true;
            in_flight.stop_counting(sent.request);
        }
    }
}

impl FollowUps {
    pub(crate) fn is_empty(&self) -> bool {
        self.queues.is_empty() && self.unexamined.is_empty() && self.examining.is_empty() && self.open_cells.is_empty()
    }

    /// For a standalone world, where the order of follow-ups must not depend on which shards they go to.
    pub(crate) fn lift_bounds(&mut self) {
        self.in_flight.lift_bounds();
        self.pacing.is_off = true;
    }

    pub(super) fn postponed(&self) -> &Postponed<QueueId> {
        &self.postponed
    }

    /// Has the sender's page searched for follow-ups.
    pub(crate) fn look_at(&mut self, sender: Path) {
        self.unexamined.push(sender);
    }

    /// Has what went to `shard` sent again at the next tick.
    pub(crate) fn hurry(&mut self, shard: ShardId) {
        for (id, queue) in &mut self.queues {
            if queue.route.as_ref().is_some_and(|(_, sent_to)| *sent_to == shard) {
                queue.deadline = Moment::default();
                self.timed.insert(id.clone());
            }
        }
    }

    pub(crate) fn report_ended(&mut self, sender: &Path, cell: &[u8]) {
        let id = QueueId::of_cell(sender, cell);
        // The queue is gone if its sender has moved away meanwhile.
        if let Some(queue) = self.queues.get_mut(&id) {
            queue.is_reporting = false;
            self.active.push(id);
        }
    }

    fn activate(&mut self, id: QueueId) {
        self.queues.entry(id.clone()).or_insert_with(|| Queue { deadline: Moment::NEVER, ..Queue::default() });
        self.active.push(id);
    }

    /// Puts a follow-up at the end of its queue. The clock only rises for an address, so it serves as the `seq`. Returns its key.
    pub(super) fn enqueue(&mut self, core: &mut Core, slot: Slot, queue: &[u8], follow_up: &[u8]) -> Key {
        let id = QueueId { sender: core.state.pages[slot].path.clone(), key: queue.into() };
        let cells = &core.state.pages[slot].cells;
        // Those that a restore has loaded are not in the index until they are woken.
        if cells.scan(FOLLOW_UP).next().is_none() || cells.get(DORMANT).is_some() {
            TimerEntry::of_sender(&id.sender).store(&mut core.state.log);
        }
        let key = id.cell(core.state.tick().clock);
        let superseded = backlog::superseded_marker(core.state.records(slot), &key, follow_up);
        core.state.write(slot, Write::Put(&key, follow_up));
        core.state.count_in_crowd(slot, &key, u64::saturating_add);
        if let Some(marker) = superseded {
            self.superseded.push((slot, marker));
        }
        self.activate(id);
        key
    }

    /// The same for one that no handler has just counted.
    pub(crate) fn enqueue_again(&mut self, core: &mut Core, slot: Slot, pending: Pending) -> Key {
        change_count(&mut core.state, slot, 1);
        let pending = pending.dated(core.now.unix_ms);
        self.enqueue(core, slot, &queue_key(&pending.follow_up.to), &pending.to_cell())
    }

    /// Removes a follow-up that needs nothing more.
    pub(crate) fn remove(&mut self, core: &mut Core, slot: Slot, key: &[u8]) {
        let state = &mut *core.state;
        assert!(state.pages[slot].cells.get(key).is_some(), "a follow-up ends once");
        state.count_in_crowd(slot, key, u64::saturating_sub);
        state.write(slot, Write::Remove(key));
        change_count(state, slot, -1);
        if state.pages[slot].cells.scan(FOLLOW_UP).next().is_none() {
            TimerEntry::of_sender(&state.pages[slot].path).erase(&mut state.log);
        }
        self.waiters.note_end(core, slot, key);
    }

    /// Does a turn's share of the work, adds to `reports`, and returns whether there is more to do at once.
    pub(super) fn deliver(
        &mut self,
        core: &mut Core,
        dead_letters: &mut DeadLetters,
        reports: &mut Vec<Report>,
    ) -> bool {
        self.release_paced(core.now.moment);
        self.log_tenants(core);
        if self.examining.is_empty() {
            self.examining.extend(self.unexamined.drain(..));
        }
        for _ in 0..SENDERS_PER_TURN {
            let Some(sender) = self.examining.pop_front() else { break };
            self.examine(&mut core.state, sender);
        }
        if self.serving.is_empty() {
            self.active.sort_unstable();
            self.active.dedup();
            self.serving.extend(self.active.drain(..));
        }
        for _ in 0..QUEUES_PER_TURN {
            if core.state.log.is_full() {
                break;
            }
            let (from_line, active) = (self.in_flight.next_in_line(), self.serving.pop_front());
            if from_line.is_none() && active.is_none() {
                return !self.examining.is_empty() || !self.active.is_empty();
            }
            reports.extend(from_line.and_then(|id| self.serve(core, dead_letters, id, true)));
            reports.extend(active.and_then(|id| self.serve(core, dead_letters, id, false)));
        }
        true
    }

    fn serve(
        &mut self,
        core: &mut Core,
        dead_letters: &mut DeadLetters,
        id: QueueId,
        was_in_line: bool,
    ) -> Option<Report> {
        let mut queue = self.queues.remove(&id)?;
        queue.is_in_line &= !was_in_line;
        let Some(slot) = core.state.open_unless_frozen(&id.sender) else {
            queue.forget_sent(&mut self.in_flight);
            // Each search finds all of a sender's queues, which are served one after another.
            if self.unexamined.last() != Some(&id.sender) {
                self.unexamined.push(id.sender);
            }
            return None;
        };
        let report = self.settle_outcomes(core, &id, slot, &mut queue);
        // Those before it are for a context that has left. They go after that now, and this one has its turn when they have ended.
        if let Some(first) = queue.sent.front().filter(|sent| sent.was_out_of_order && sent.outcome.is_none())
            && core.state.pages[slot].cells.scan(&id.key).next().is_some_and(|(key, _)| split_key(key).1 < first.seq)
        {
            queue.forget_sent(&mut self.in_flight);
        }
        self.renew_expired(core, &id, slot, &mut queue);
        // Both write whole follow-ups again, and leave the rest to a later batch.
        if core.state.log.is_full() {
            self.queues.insert(id.clone(), queue);
            self.active.push(id);
            return report;
        }
        if !queue.is_reporting
            && !self.postponed.is_paused(&id)
            && let Some((key, unsendable)) = self.fill_window(core, &id, slot, &mut queue, was_in_line)
        {
            dead_letters.keep(core, slot, &key, &unsendable, "it was held back");
            self.remove(core, slot, &key);
            self.activate(id.clone());
        }
        if !queue.sent.is_empty() || queue.is_reporting || queue.is_in_line {
            if queue.deadline != Moment::NEVER {
                self.timed.insert(id.clone());
            }
            self.queues.insert(id, queue);
        }
        report
    }

    fn examine(&mut self, state: &mut State, sender: Path) {
        if state.frozen_by(sender.as_str()).is_some() || state.arriving_by(&sender).is_some() {
            return self.unexamined.push(sender);
        }
        let cells = state.open(&sender).map(|slot| &state.pages[slot].cells);
        // Only what a restore has loaded sleeps. An owner that lists the sender can make it send more, as by deleting it.
        let is_dormant = cells.is_some_and(|cells| cells.get(DORMANT).is_some());
        let is_awake =
            |cell: &[u8]| !is_dormant || state.log.damage.read(cell).is_some_and(|it: Pending| it.restored.is_none());
        let awake = cells.into_iter().flat_map(|cells| cells.scan(FOLLOW_UP)).filter(|&(_, cell)| is_awake(cell));
        let mut keys: Vec<Key> = awake.map(|(key, _)| split_key(key).0.into()).collect();
        keys.dedup();
        if keys.is_empty() {
            TimerEntry::of_sender(&sender).erase(&mut state.log);
        }
        for key in keys {
            self.activate(QueueId { sender: sender.clone(), key });
        }
    }

    /// Acts on the outcomes at the head of a queue, up to the first rejection.
    fn settle_outcomes(&mut self, core: &mut Core, id: &QueueId, slot: Slot, queue: &mut Queue) -> Option<Report> {
        while !queue.is_reporting
            && !core.state.log.is_full()
            && let Some(Sent { request, seq, outcome: Some(outcome), is_return, .. }) =
                queue.sent.pop_front_if(|sent| sent.outcome.is_some())
        {
            self.in_flight.remove(request);
            let key = id.cell(seq);
            // The sender may have been on another shard meanwhile, which settled it.
            let Some(cell) = core.state.pages[slot].cells.get(&key) else { continue };
            let redirect = Redirect::from_outcome(&outcome);
            let Outcome::Rejected(_, mut rejection) = outcome else {
                self.remove(core, slot, &key);
                continue;
            };
            let Some(mut pending) = core.state.log.damage.read::<Pending>(cell) else { continue };
            // The sender has been on another shard meanwhile, which has begun to return this very rejection.
            if pending.is_return_in_place() != is_return {
                continue;
            }
            pending.ties.addressee =
                take_signature(&mut rejection, pending.ties.addressee.clone(), pending.addressee().id());
            match redirect {
                // The sender has been on another shard meanwhile, which took the follow-up further.
                Some(new) if pending.redirect.as_ref().is_some_and(|known| !new.is_later_than(known)) => {}
                Some(new) if pending.chase.is_hopeless(core.earliest_ms(), core.retry_window) => {
                    let why = format!("the context has kept changing owner for a retry window, lately to {}", new.to);
                    queue.is_reporting = true;
                    let undelivered = Box::new(pending.into_undelivered(Rejection::new("no_such_context", why)));
                    return Some(Report { sender: id.sender.clone(), key, undelivered });
                }
                Some(new) => {
                    pending.chase.note_redirect(core.beginning_ms());
                    if new.journey == Journey::ANY {
                        pending.ties.addressee = open_cells::unbound(&core.state);
                        self.open_cells.readdress(&id.sender, &key, new.to.clone());
                    }
                    pending.redirect = Some(new);
                    core.state.write(slot, Write::Put(&key, &pending.to_cell()));
                }
                // Its receiver may have had it, and may only be waiting for a restore of its own.
                None if pending.leaves_backup() => {
                    pending.restored.as_mut().expect("only a restored follow-up has a backup").is_lost = true;
                    core.state.write(slot, Write::Put(&key, &pending.to_cell()));
                }
                None => {
                    queue.is_reporting = true;
                    let undelivered = Box::new(pending.into_undelivered(*rejection));
                    return Some(Report { sender: id.sender.clone(), key, undelivered });
                }
            }
        }
        None
    }

    /// Gives the follow-ups whose dates have expired new ones, and has the queue start over if there were any.
    fn renew_expired(&mut self, core: &mut Core, id: &QueueId, slot: Slot, queue: &mut Queue) {
        if !queue.sent.iter().any(|sent| sent.has_expired) {
            return;
        }
        let (destination, _) = queue.route.as_ref().expect("a queue that has sent anything has a route");
        for sent in queue.sent.iter().filter(|sent| sent.has_expired) {
            let key = id.cell(sent.seq);
            // The sender may have been on another shard meanwhile, which took the follow-up further.
            if let Some(pending) = core.state.records(slot).read::<Pending>(&key)
                && !core.state.log.is_full()
                && pending.at == sent.at
                && Destination::next(&pending, &id.key) == *destination
            {
                core.state.write(slot, Write::Put(&key, &pending.dated(core.now.unix_ms).to_cell()));
            }
        }
        queue.forget_sent(&mut self.in_flight);
    }

    /// Sends more of a queue. Returns the cell at which it stopped, if that can't be decoded or is held back.
    ///
    /// Calls wait for a commit: the follow-up must not leave before it is safe, nor `ack` before the removals are.
    fn fill_window(
        &mut self,
        core: &mut Core,
        id: &QueueId,
        slot: Slot,
        queue: &mut Queue,
        was_in_line: bool,
    ) -> Option<(Key, Undelivered)> {
        let sender = &id.sender;
        let first = core.state.pages[slot].cells.scan(&id.key).next().map(|(key, _)| split_key(key).1);
        let Some(ack) = first.map(|first| first.saturating_sub(1)) else {
            queue.release_records(core, sender, u64::MAX);
            queue.forget_sent(&mut self.in_flight);
            return None;
        };
        let not_overdue = queue.sent.partition_point(|sent| !sent.is_overdue);
        let sent_through = not_overdue.checked_sub(1).map(|last| queue.sent[last].seq);
        let (mut unsendable, mut settled) = (None, ack);
        let cells = core.state.pages[slot].cells.scan(&id.key).take(queue.window.size());
        let limit = self.pacing.limit_of(id);
        let cells = cells.map(|(key, cell)| (split_key(key).1, cell));
        let cells = cells.take_while(|&(seq, _)| seq <= limit && !self.open_cells.contains(id, seq));
        for (place, (seq, cell)) in (not_overdue..).zip(cells.filter(|&(seq, _)| Some(seq) > sent_through)) {
            let Some(pending) = core.state.log.damage.read::<Pending>(cell) else { break };
            if pending.is_unreadable() {
                let why = Rejection::new("handler_failed", "the stored follow-up can't be decoded");
                unsendable = Some((id.cell(seq), pending.into_undelivered(why)));
                break;
            }
            if pending.is_held_back() {
                if Some(seq) == first {
                    // It ends in this batch, and the queue may be dropped with it.
                    queue.note_record(Destination::original(&pending), seq);
                    settled = seq;
                }
                let why = "it was restored without its receiver, where it may have been applied";
                unsendable = Some((id.cell(seq), pending.into_undelivered(Rejection::new("restored", why))));
                break;
            }
            let destination = Destination::next(&pending, &id.key);
            let shard = match &queue.route {
                _ if place == 0 => core.likely_owner(&destination.address),
                Some((last, shard)) if *last == destination => *shard,
                _ => break,
            };
            if !self.in_flight.may_send(shard, was_in_line) {
                // Any other queue is served again when it gets an answer.
                if place == 0 {
                    queue.deadline = Moment::NEVER;
                    if !std::mem::replace(&mut queue.is_in_line, true) {
                        self.in_flight.join_line(shard, id.clone());
                    }
                }
                break;
            }
            let goes_there_again = queue.route.as_ref().is_some_and(|(last, _)| *last == destination);
            if queue.sent.get(place).is_none_or(|sent| !goes_there_again || (sent.seq, sent.at) != (seq, pending.at)) {
                queue.sent.drain(place..).for_each(|sent| self.in_flight.remove(sent.request));
                let request = RequestId(core.random.next_u64());
                queue.sent.push_back(Sent {
                    request,
                    seq,
                    at: pending.at,
                    outcome: None,
                    has_expired: false,
                    is_overdue: false,
                    was_out_of_order: false,
                    is_marker: pending.is_marker(),
                    is_return: pending.is_return_in_place(),
                });
            }
            if place == 0 {
                queue.route = Some((destination.clone(), shard));
                queue.deadline = resend_at(core, queue.doublings);
            }
            if !pending.is_marker() {
                if pending.redirect.is_some() {
                    // An earlier leader may have been the one to send it there.
                    queue.note_record(Destination::original(&pending), seq);
                }
                queue.note_record(destination.clone(), seq);
            }
            let after =
                place.checked_sub(1).map(|last| Predecessor { seq: queue.sent[last].seq, home: None, is_query: false });
            let sent = &mut queue.sent[place];
            (sent.is_overdue, sent.was_out_of_order) = (false, false);
            if sent.outcome.is_some() {
                continue;
            }
            let request = Request {
                id: sent.request,
                purpose: Purpose::FollowUp(Box::new((pending.addressee(), pending.ties.replay.clone()))),
                caller: Caller::new(sender.as_str(), Role::Server),
                call: Call {
                    client: destination.client,
                    seq,
                    at: pending.at,
                    ack,
                    to: destination.address,
                    event: pending.follow_up.method.into(),
                    args: Payload { encoding: Encoding::Binary, ..pending.follow_up.args },
                },
                home: None,
                after,
                arrived_ms: core.now.unix_ms,
                number: None,
            };
            self.in_flight.insert(request.id, id.clone(), shard, cell.len());
            core.outbox.to_shard_after_commit(shard, BetweenShards::FollowUp(Rc::new(request)));
        }
        queue.release_records(core, sender, settled);
        unsendable
    }

    pub(crate) fn handle_response(&mut self, core: &mut Core, from: ShardId, request: RequestId, response: Response) {
        // The queue may have started over since.
        let Some(id) = self.in_flight.queue_of(request).cloned() else { return };
        let queue = self.queues.get_mut(&id).expect("a queue is kept while it has anything in flight");
        let sent = queue.sent.iter_mut().find(|sent| sent.request == request).expect("a queue knows what it has sent");
        let now = core.now.moment;
        self.timed.insert(id.clone());
        match response {
            // It was sent twice.
            _ if sent.outcome.is_some() => {}
            Response::Done(outcome @ (Outcome::Ok(stamp, _) | Outcome::Rejected(stamp, _))) => {
                // The event that reports a rejection is stamped after it.
                core.state.advance_clock(stamp.clock);
                sent.outcome = Some(outcome);
                self.in_flight.stop_counting(request);
                queue.window.note_outcome();
                queue.doublings =
                    MAX_DOUBLINGS.min(queue.doublings + u32::from(std::mem::take(&mut queue.has_timed_out)));
                queue.deadline = resend_at(core, queue.doublings);
                self.active.push(id);
            }
            Response::Postponed(reason) => {
                let cell = id.cell(sent.seq);
                self.stop_at(&id, &cell);
                let follow_up = core.state.open(&id.sender).and_then(|slot| core.state.records(slot).read(&cell));
                if let Some(Pending { follow_up: FollowUp { to, method, .. }, .. }) = follow_up {
                    let reason = format!("from {}: {reason}", id.sender);
                    self.postponed.add(now, id, to, method, reason);
                }
            }
            Response::NotOwner(hint) => {
                if let Some((Destination { address, .. }, _)) = &queue.route {
                    core.routes.borrow_mut().correct(from, address, hint.map(|hint| *hint));
                }
                queue.deadline = Moment::default();
            }
            Response::Done(Outcome::Error(error)) if error.code == ErrorCode::Expired => {
                // If the present has expired, after a clock was ahead, a new date is tried only at each timeout.
                if Duration::from_millis(core.now.unix_ms.abs_diff(sent.at)) >= RESEND_AFTER {
                    sent.has_expired = true;
                    self.active.push(id);
                }
            }
            // It will be answered when its turn has come, and must not take up the shard's room meanwhile.
            Response::OutOfOrder if sent.is_marker => self.in_flight.stop_counting(request),
            Response::Done(Outcome::Error(_))
            | Response::OutOfOrder
            | Response::Declined(_)
            | Response::Misnumbered(_) => {
                if matches!(response, Response::OutOfOrder) {
                    sent.was_out_of_order = true;
                    self.active.push(id);
                }
                if !sent.is_overdue {
                    queue.deadline = queue.deadline.min(now + RETRY_AFTER);
                    queue.was_refused = true;
                }
            }
        }
    }

    /// This build can't tell `sender` that the follow-up in `cell` was rejected.
    pub(crate) fn postpone_report(&mut self, now: Moment, sender: &Path, cell: &[u8], method: String, reason: String) {
        let id = QueueId::of_cell(sender, cell);
        self.stop_at(&id, cell);
        self.postponed.add(now, id, sender.clone(), method, reason);
    }

    /// Leaves the follow-ups behind the one in `cell` unsettled, so that they are not reported before it is.
    fn stop_at(&mut self, id: &QueueId, cell: &[u8]) {
        let seq = split_key(cell).1;
        if let Some(queue) = self.queues.get_mut(id) {
            while let Some(sent) = queue.sent.pop_back_if(|sent| sent.seq >= seq) {
                self.in_flight.remove(sent.request);
            }
        }
        self.active.push(id.clone());
    }

    pub(super) fn resume_postponed(&mut self, core: &Core) -> bool {
        for id in self.postponed.take_due(core) {
            self.activate(id);
        }
        core.now.moment >= self.postponed.deadline()
    }

    pub(super) fn time_out(&mut self, now: Moment) {
        self.timed.retain(|id| {
            let Some(queue) = self.queues.get_mut(id) else { return false };
            if now >= queue.deadline {
                // A queue that is hurried or redirected has no deadline, and has learnt nothing about its receiver's load.
                if std::mem::replace(&mut queue.deadline, Moment::NEVER) == Moment::default() {
                    queue.forget_sent(&mut self.in_flight);
                } else {
                    queue.note_timeout(&mut self.in_flight);
                }
                self.active.push(id.clone());
            }
            queue.deadline != Moment::NEVER
        });
        self.in_flight.forget_idle_shards();
        self.waiters.time_out(now);
    }
}

/// When what is sent now is overdue. Its answer takes a commit here and one there.
fn resend_at(core: &Core, doublings: u32) -> Moment {
    core.now.moment + (RESEND_AFTER * (1 << doublings)).max(core.commit_latency.attempt_timeout(0))
}

/// Changes how many follow-ups the sender at `slot` has pending.
fn change_count(state: &mut State, slot: Slot, change: i128) {
    let count = state.records(slot).count(FOLLOW_UP_COUNT) + change;
    if count > 0 {
        state.write(slot, Write::Put(FOLLOW_UP_COUNT, write_counter(count).bytes()));
    } else {
        state.write(slot, Write::Remove(FOLLOW_UP_COUNT));
    }
}

#[cfg(test)]
mod tests;
