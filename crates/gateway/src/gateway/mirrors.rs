//! Keeps the copies of this lane's clients equal to their views.
//!
//! The lane assembles each view once, however many mirror it. A mirror is only a viewer and the stamp of its copy. It has one
//! update on its way at most, and the next covers all that it has missed meanwhile, so a slow client skips states.
//!
//! An update that takes several messages is *long*, and is kept until it has all been sent. So a connection has only one of
//! those at a time. Short ones pass it.
//!
//! A large view is rendered in slices, and an update is picked from it in slices, each in a turn of its own. Meanwhile the
//! view's other mirrors begin no update.

mod memory_bound;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use loom_engine::{
    Assembly, Builds, DeferredDrop, FromGateway, Picking, Resident, SplitChanges, ViewAsk, ViewFeed, Viewer, Views,
};
use loom_protocol::delivery::{Delivery, SharedChanges};
use loom_protocol::schema::Kind;
use loom_protocol::{CallError, Change, ErrorCode, MirrorUpdate, NodeMessage, Path, Stamp};
use loom_units::{HashMap, Moment, Random, ShardId};

use self::memory_bound::MemoryBound;
use super::client_outbox::ClientOutbox;
use super::pacing::{self, Beat, BusyMirrors, TURN_BYTES};
use super::uplink::Uplink;
use crate::ConnectionId;

/// A view is asked a question this often, to tell one that is quiet from one that is stuck.
const PROBE_EVERY: Duration = Duration::from_secs(2);
/// Longer than any failover. It may be this node that is cut off, so the mirrors are then told to ask again.
const MAX_SILENCE: Duration = loom_units::Silence::Hopeless.after();
/// They are told sooner if the node knows that it is cut off, which is looked at this often.
const LOOK_AGAIN_AFTER: Duration = loom_units::Silence::Unreachable.after();
/// The changes in one message, which leaves room for the rest of it within 64 KiB.
const MESSAGE_BYTES: usize = 60 << 10;
/// A visit sends no further message of an update once it has sent this much.
const VISIT_BYTES: usize = 2 * MESSAGE_BYTES;
/// Picking and encoding a byte for one mirror alone costs about as much as sending so many.
const PICKING_COST: usize = 16;
/// Working out how one entry of a view has changed costs about as much as sending so many bytes.
const ENTRY_COST: usize = 2 << 10;
/// Each publication undoes that work. So each such entry puts the next off by about five times what it took, up to a bound.
const PERIOD_PER_ENTRY: Duration = Duration::from_micros(16);
const MAX_PERIOD: Duration = Duration::from_millis(150);
/// Looking at an entry for one viewer, who may not even see it, costs about as much as sending so many bytes.
const LOOK_COST: usize = 128;
/// A mirror is charged so many bytes for each entry that is looked at for its first update. No visible one takes fewer.
const LOOK_CHARGE: usize = 8;
/// Once the views have done as much in a turn as to render so many entries, the others wait for the next.
const TURN_EFFORT: usize = 4096;

type MirrorId = (ConnectionId, u32);

/// Each topic has a mirror, and `by_connection` lists exactly the topics' mirrors.
pub(super) struct Mirrors {
    views: Arc<Views>,
    topics: HashMap<Path, Topic>,
    by_connection: HashMap<ConnectionId, BTreeMap<u32, Path>>,
    /// Each with the mirrors whose turns have come meanwhile, in that order, so that none of them starves.
    congested: HashMap<ConnectionId, Vec<MirrorId>>,
    long_updates: HashMap<ConnectionId, LongUpdate>,
    /// Has each topic at its `due`.
    agenda: BTreeSet<(Moment, Path)>,
    /// The mirrors that may have something to be sent, in the order of their turns.
    queue: VecDeque<MirrorId>,
    stops: Vec<ViewAsk>,
    memory_bound: MemoryBound,
    busy: BusyMirrors,
    deferred_drop: DeferredDrop,
    random: Random,
}

struct Topic {
    assembly: Assembly,
    mirrors: BTreeMap<MirrorId, Mirror>,
    due: Moment,
    /// The stamp and the answer for which all mirrors were last queued.
    announced: (Option<Stamp>, u64),
    /// The last probe, and when it was made.
    probe: (u64, Moment),
    beat: Beat,
    /// No mirror has had an update of it, so it is copied for those that wait.
    is_new: bool,
    /// It is new, or one of its shards has a new leader, and it has not been polled since.
    has_news: bool,
    /// How many entries have been worked through since the last publication.
    entries_worked: u32,
    /// The last mirror of the round that is under way. Nothing is published before its turn, so that all get the same changes.
    ends_round: Option<MirrorId>,
    /// It has been polled during that round, and so must be again at its end.
    is_held_by_round: bool,
    /// What it counts for in the room.
    bytes: usize,
    /// The update that takes several turns to pick.
    picking: Option<(MirrorId, Resident, Picking)>,
    /// The mirrors that wait for that or for a rendering, in the order of their turns.
    waiting: Vec<MirrorId>,
}

/// The one that a connection has under way.
struct LongUpdate {
    mirror: MirrorId,
    /// The mirrors that have another to send, in the order of their turns.
    waiting: Vec<MirrorId>,
}

struct Mirror {
    viewer: Viewer,
    /// The stamp at which the client's copy will equal the view, once it has had `unsent`.
    stamp: Option<Stamp>,
    /// Which of the contexts that have lived at the path it shows. It is known from the first update on.
    incarnation: Option<u64>,
    /// The context that the client has asked for, if it has mirrored it before, here or at another path.
    identity: Option<u64>,
    /// How often the gateway has [gone after](Mirrors::refuse) that context for it. Its client knows nothing of that path.
    hops: u8,
    /// It gets no update until the view has answered this question.
    awaits: u64,
    /// The open requests to `sync`, as questions with the client's numbers. Those for one question are merged.
    syncs: VecDeque<(u64, u64)>,
    unsent: VecDeque<Unsent>,
    written_at: Moment,
    /// It is in the queue, or waits for its connection or its topic.
    is_queued: bool,
    /// Its next update has been found to be long.
    is_next_long: bool,
    /// What it has paid for its next update so far, if its client has caused that, by opening it or by drawing its connection to
    /// another lane. It pays as the work is done, since it may end before the update.
    paid: Option<usize>,
}

/// One message of an update.
struct Unsent {
    /// The changes that come before its own, and that other mirrors get too.
    shared: Option<Arc<SharedChanges>>,
    update: MirrorUpdate,
    bytes: usize,
}

/// A connection's mirrors, on their way to another lane.
pub(super) struct Released {
    mirrors: Vec<(u32, Path, Mirror)>,
    is_congested: bool,
}

impl Mirrors {
    pub(super) fn new(views: Arc<Views>, capacity_bytes: usize, seed: u64) -> Self {
        Self {
            views,
            topics: HashMap::default(),
            by_connection: HashMap::default(),
            congested: HashMap::default(),
            long_updates: HashMap::default(),
            agenda: BTreeSet::new(),
            queue: VecDeque::new(),
            stops: Vec::new(),
            memory_bound: MemoryBound::new(capacity_bytes),
            busy: BusyMirrors::default(),
            deferred_drop: DeferredDrop::default(),
            random: Random(seed),
        }
    }

    /// From now on, shows of this build's `own` views only what the other `running` builds show too. If that changes
    /// anything, every mirror must begin again.
    pub(super) fn narrow(&mut self, clients: &mut ClientOutbox, own: &Views, running: &[Kind], builds: &Builds) {
        let views = own.narrowed(running).minding(builds);
        let shows_same = views.shows_same(&self.views);
        self.views = Arc::new(views);
        if shows_same {
            return self.topics.values_mut().for_each(|topic| topic.assembly.follow(&self.views));
        }
        let error = CallError::new(ErrorCode::Unavailable, "a deploy has changed what is visible");
        for connection in Vec::from_iter(self.by_connection.keys().copied()) {
            self.revoke(clients, connection, &error);
        }
    }

    pub(super) fn count_at(&self, context: &Path) -> usize {
        self.topics.get(context).map_or(0, |topic| topic.mirrors.len())
    }

    pub(super) fn has(&self, connection: ConnectionId, context: &Path) -> bool {
        self.topics
            .get(context)
            .is_some_and(|it| it.mirrors.range((connection, 0)..=(connection, u32::MAX)).next().is_some())
    }

    pub(super) fn contexts_of(&self, connection: ConnectionId) -> impl Iterator<Item = &Path> {
        self.by_connection.get(&connection).into_iter().flat_map(BTreeMap::values)
    }

    pub(super) fn count_of(&self, connection: ConnectionId) -> usize {
        self.by_connection.get(&connection).map_or(0, BTreeMap::len)
    }

    /// The memory that the views of the connection's mirrors take, which is more than their snapshots usually would.
    pub(super) fn view_bytes(&self, connection: ConnectionId) -> usize {
        self.contexts_of(connection).map(|context| self.topics[context].bytes).sum()
    }

    /// What is left of the connection's long update.
    pub(super) fn unsent_bytes(&self, connection: ConnectionId) -> usize {
        let Some(LongUpdate { mirror: id, .. }) = self.long_updates.get(&connection) else { return 0 };
        self.topics[&self.by_connection[&connection][&id.1]].mirrors[id].unsent_bytes()
    }

    /// Begins a mirror. One that has its id already is ended.
    pub(super) fn open(
        &mut self,
        uplink: &Uplink<'_>,
        id: MirrorId,
        context: Path,
        viewer: Viewer,
        from: Option<Stamp>,
        identity: Option<u64>,
    ) -> Result<(), CallError> {
        if self.remove(id).is_some() {
            return Err(CallError::new(ErrorCode::BadRequest, "this connection has a mirror with that id already"));
        }
        viewer.check_chance(&self.views, &context)?;
        let (syncs, unsent) = Default::default();
        let mirror = Mirror {
            viewer,
            stamp: from,
            incarnation: None,
            identity,
            hops: 0,
            awaits: 0,
            syncs,
            unsent,
            written_at: Moment(0),
            is_queued: false,
            is_next_long: false,
            paid: Some(0),
        };
        self.add(uplink, id, context, mirror);
        Ok(())
    }

    /// The cache may be behind what the client has seen, so the mirror waits for a question that is asked from now on.
    fn add(&mut self, uplink: &Uplink<'_>, id: MirrorId, context: Path, mut mirror: Mirror) {
        let (now, beat) = (uplink.now(), Beat::new(self.topics.len(), self.random.0 >> 32));
        let topic = self.topics.entry(context.clone()).or_insert_with(|| Topic {
            assembly: Assembly::new(now, uplink.node(), context.clone(), self.views.clone(), self.random.next_u64())
                .screened(),
            mirrors: BTreeMap::new(),
            due: Moment::NEVER,
            announced: (None, 0),
            probe: (1, now),
            beat,
            is_new: true,
            has_news: true,
            entries_worked: 0,
            ends_round: None,
            is_held_by_round: false,
            bytes: 0,
            picking: None,
            waiting: Vec::new(),
        });
        topic.assembly.expect(now, &mirror.viewer, mirror.incarnation.is_some());
        mirror.awaits = topic.assembly.question();
        mirror.syncs = mirror.syncs.back().map(|&(_, n)| (mirror.awaits, n)).into_iter().collect();
        (mirror.is_queued, mirror.paid) = (true, Some(0));
        if !mirror.unsent.is_empty() {
            self.long_updates.entry(id.0).or_insert(LongUpdate { mirror: id, waiting: Vec::new() });
        }
        topic.mirrors.insert(id, mirror);
        topic.schedule(now, &context, &mut self.agenda);
        self.queue.push_back(id);
        self.by_connection.entry(id.0).or_default().insert(id.1, context);
    }

    pub(super) fn sync(&mut self, now: Moment, id: MirrorId, n: u64) {
        let Some(context) = self.by_connection.get(&id.0).and_then(|all| all.get(&id.1)) else { return };
        let topic = self.topics.get_mut(context).expect("a mirror has a topic");
        let (question, answered) = (topic.assembly.question(), topic.assembly.answered());
        let syncs = &mut topic.mirrors.get_mut(&id).expect("a listed mirror is in its topic").syncs;
        // A client that does not read would otherwise pile up answers.
        while syncs.get(1).is_some_and(|(later, _)| *later <= answered) {
            syncs.pop_front();
        }
        syncs.pop_back_if(|(earlier, _)| *earlier == question);
        syncs.push_back((question, n));
        topic.schedule(now, context, &mut self.agenda);
    }

    pub(super) fn close(&mut self, id: MirrorId) {
        self.remove(id);
    }

    fn remove(&mut self, id: MirrorId) -> Option<(Path, Mirror)> {
        let of_connection = self.by_connection.get_mut(&id.0)?;
        let context = of_connection.remove(&id.1)?;
        if of_connection.is_empty() {
            self.by_connection.remove(&id.0);
        }
        let topic = self.topics.get_mut(&context).expect("a mirror has a topic");
        let mirror = topic.mirrors.remove(&id).expect("a listed mirror is in its topic");
        topic.picking.take_if(|(its, ..)| *its == id);
        topic.waiting.retain(|other| *other != id);
        topic.note_turn(id, &context, &mut self.agenda);
        if topic.mirrors.is_empty() {
            let topic = self.topics.remove(&context).expect("it has just been seen");
            self.agenda.remove(&(topic.due, context.clone()));
            self.memory_bound.change(topic.bytes, 0);
            self.stops.extend(topic.assembly.close(&mut self.deferred_drop));
        }
        self.end_long_update(id);
        Some((context, mirror))
    }

    /// If the connection's long update was this mirror's, those that have waited for it are next.
    fn end_long_update(&mut self, id: MirrorId) {
        if self.long_updates.get(&id.0).is_some_and(|long| long.mirror == id) {
            for id in self.long_updates.remove(&id.0).into_iter().flat_map(|long| long.waiting).rev() {
                self.queue.push_front(id);
            }
        }
    }

    fn ids_of(&self, connection: ConnectionId) -> Vec<MirrorId> {
        self.by_connection.get(&connection).into_iter().flat_map(BTreeMap::keys).map(|&id| (connection, id)).collect()
    }

    /// Ends a mirror, unless its context has left the path and taken its seats along. The gateway then looks for the viewer's seat
    /// where the context went, and tells him of that path only if he has one.
    fn refuse(&mut self, uplink: &Uplink<'_>, clients: &mut ClientOutbox, id: MirrorId, error: CallError) {
        let topic = &self.topics[&self.by_connection[&id.0][&id.1]];
        let mirror = &topic.mirrors[&id];
        let is_stranger = mirror.incarnation.is_none() && (error.code == ErrorCode::Forbidden || mirror.hops > 0);
        let sought = mirror.identity.filter(|_| is_stranger && mirror.hops < u8::MAX);
        let Some(next) = sought.and_then(|identity| topic.assembly.destination_of(identity)).cloned() else {
            return self.end(clients, id, error);
        };
        let (_, mirror) = self.remove(id).expect("it has just been seen");
        self.add(uplink, id, next, Mirror { hops: mirror.hops + 1, ..mirror });
    }

    fn end(&mut self, clients: &mut ClientOutbox, id: MirrorId, mut error: CallError) {
        if self.remove(id).is_some_and(|(_, mirror)| mirror.hops > 0) && error.code != ErrorCode::Forbidden {
            error = CallError::new(error.code, "the context can't be shown");
        }
        clients.send(id.0, NodeMessage::MirrorError { id: id.1, error });
    }

    /// Ends the connection's mirrors with `error`.
    pub(super) fn revoke(&mut self, clients: &mut ClientOutbox, connection: ConnectionId, error: &CallError) {
        for id in self.ids_of(connection) {
            self.end(clients, id, error.clone());
        }
    }

    pub(super) fn handle_close(&mut self, connection: ConnectionId) {
        self.release(connection);
    }

    pub(super) fn release(&mut self, connection: ConnectionId) -> Released {
        let mut mirrors = Vec::new();
        for id in self.ids_of(connection) {
            mirrors.extend(self.remove(id).map(|(context, mirror)| (id.1, context, mirror)));
        }
        Released { mirrors, is_congested: self.congested.remove(&connection).is_some() }
    }

    /// An update that was begun is finished. The next is a snapshot, unless this lane has published the same stamp.
    pub(super) fn adopt(&mut self, uplink: &Uplink<'_>, connection: ConnectionId, released: Released) {
        for (id, context, mirror) in released.mirrors {
            self.add(uplink, (connection, id), context, mirror);
        }
        self.handle_congestion(connection, released.is_congested);
    }

    pub(super) fn handle_congestion(&mut self, connection: ConnectionId, congested: bool) {
        if congested {
            self.congested.entry(connection).or_default();
        } else {
            for id in self.congested.remove(&connection).into_iter().flatten().rev() {
                self.queue.push_front(id);
            }
        }
    }

    pub(super) fn handle_feed(
        &mut self,
        uplink: &mut Uplink<'_>,
        clients: &mut ClientOutbox,
        from: ShardId,
        feed: ViewFeed,
    ) {
        // A shard may go on feeding a lane for a while after its last mirror has ended.
        let context = feed.context().clone();
        let Some(topic) = self.topics.get_mut(&context) else { return };
        if let Some((id, mirror)) = topic.mirrors.iter_mut().next().filter(|_| topic.is_new) {
            mirror.pay(clients, id.0, feed.record_bytes());
        }
        let redirect = feed.redirect().and_then(|(top, hint)| Some((top.clone(), hint?.clone())));
        if topic.assembly.handle_feed(uplink.now(), feed) {
            topic.schedule(uplink.now(), &context, &mut self.agenda);
            if let Some((top, hint)) = redirect {
                uplink.correct_route(from, &top, Some(hint));
            }
        }
    }

    /// The shard has a new leader.
    pub(super) fn handle_change(&mut self, uplink: &Uplink<'_>, shard: ShardId) {
        for (context, topic) in &mut self.topics {
            if topic.assembly.hurry(uplink.now(), |top| uplink.owner(top) == Some(shard)) {
                topic.has_news = true;
                topic.schedule(uplink.now(), context, &mut self.agenda);
            }
        }
    }

    /// Does what is due, and returns when to call again.
    #[inline]
    pub(super) fn poll(&mut self, uplink: &mut Uplink<'_>, clients: &mut ClientOutbox) -> Moment {
        if self.topics.is_empty() && self.stops.is_empty() && self.deferred_drop.is_empty() {
            return Moment::NEVER;
        }
        let now = uplink.now();
        clients.for_updates.renew(now);
        self.deferred_drop.free_some();
        // A topic that has more to do at once has its next slice in the next turn.
        let due = Vec::from_iter(self.agenda.iter().take_while(|(due, _)| *due <= now).take(TURN_EFFORT).cloned());
        let mut effort = 0;
        for entry in due {
            if effort < TURN_EFFORT && self.agenda.remove(&entry) {
                effort += self.poll_topic(uplink, clients, &entry.1);
            }
        }
        self.evict_to_fit(clients);
        for _ in 0..self.queue.len() {
            let Some(id) = self.queue.pop_front_if(|_| !clients.for_updates.is_spent()) else { break };
            let bytes = self.serve(uplink, clients, id);
            clients.for_updates.spend(bytes);
        }
        for stop in self.stops.drain(..) {
            send(uplink, stop, false);
        }
        if !self.queue.is_empty() || !self.deferred_drop.is_empty() {
            return now;
        }
        self.agenda.first().map_or(Moment::NEVER, |(due, _)| now.max(*due))
    }

    /// Picks a slice of the topic's update, if it has one under way. After the last, its mirror is queued to be sent that.
    /// Returns how many entries have been looked at.
    fn pick_some(&mut self, clients: &mut ClientOutbox, context: &Path) -> usize {
        let topic = self.topics.get_mut(context).expect("only a topic is on the agenda");
        let Some((id, resident, mut picking)) = topic.picking.take() else { return 0 };
        let mirror = topic.mirrors.get_mut(&id).expect("an update is picked only for a mirror");
        let is_picked = topic.assembly.cache().pick_some(&mirror.viewer, &mut picking);
        let looks = topic.assembly.cache().take_looks();
        mirror.pay(clients, id.0, LOOK_CHARGE * looks);
        if !is_picked {
            topic.picking = Some((id, resident, picking));
            return looks;
        }
        topic.is_new = false;
        mirror.begin_update(clients, id, &topic.assembly, resident, unshared(picking.into_changes()));
        self.queue.push_back(id);
        if mirror.unsent.is_empty() {
            self.end_long_update(id);
        }
        looks
    }

    /// Returns how much work that was, in entries rendered.
    fn poll_topic(&mut self, uplink: &mut Uplink<'_>, clients: &mut ClientOutbox, context: &Path) -> usize {
        let looks = self.pick_some(clients, context);
        let (now, topic) = (uplink.now(), self.topics.get_mut(context).expect("only a topic is on the agenda"));
        topic.due = Moment::NEVER;
        if topic.assembly.answered() >= topic.probe.0 && now >= topic.next_probe(uplink) {
            topic.probe = (topic.assembly.question(), now);
        }
        let for_work = (PERIOD_PER_ENTRY * topic.entries_worked).min(MAX_PERIOD);
        topic.assembly.stretch_period(pacing::period(topic.mirrors.len()).max(for_work).max(self.busy.period(now)));
        topic.assembly.hold(topic.picking.is_some() || topic.ends_round.is_some());
        topic.is_held_by_round = topic.ends_round.is_some();
        let has_news = std::mem::take(&mut topic.has_news);
        let mut deadline = topic.assembly.poll(now, |ask| send(uplink, ask, has_news));
        let effort = topic.assembly.effort() + (looks + topic.assembly.cache().take_looks()) * LOOK_COST / ENTRY_COST;
        if topic.picking.is_some() {
            deadline = now;
        } else if topic.assembly.is_settled() {
            topic.waiting.drain(..).rev().for_each(|id| self.queue.push_front(id));
        }
        let bytes = topic.assembly.bytes();
        self.memory_bound.change(std::mem::replace(&mut topic.bytes, bytes), bytes);
        let latest = (topic.assembly.cache().stamp(), topic.assembly.answered());
        if std::mem::replace(&mut topic.announced, latest) != latest {
            topic.entries_worked = 0;
            for (&id, mirror) in topic.mirrors.iter_mut().filter(|(_, mirror)| !mirror.is_queued) {
                mirror.join_queue(id, &mut self.queue);
                topic.ends_round = Some(id);
            }
        }
        let is_answered = latest.1 >= topic.probe.0;
        let is_too_large = topic.assembly.has_given_up();
        // A large copy takes many commits, and no question is answered until it is complete.
        let give_up_at = topic.probe.1.max(topic.assembly.copied_at()) + MAX_SILENCE;
        let is_cut_off = || uplink.owner(context).is_some_and(|shard| uplink.is_cut_off_from(shard));
        if !is_too_large && (is_answered || (now < give_up_at && !is_cut_off())) {
            let probe_at = if is_answered { topic.next_probe(uplink) } else { give_up_at.min(now + LOOK_AGAIN_AFTER) };
            topic.schedule(deadline.min(probe_at), context, &mut self.agenda);
            return effort;
        }
        let is_stuck = || CallError::new(ErrorCode::Unavailable, format!("the view of {context} is not getting on"));
        let error_for = |mirror: &Mirror| {
            let refusal = is_too_large.then(|| topic.assembly.check(&mirror.viewer, mirror.incarnation, None).err());
            refusal.flatten().unwrap_or_else(is_stuck)
        };
        for (id, error) in topic.mirrors.iter().map(|(&id, mirror)| (id, error_for(mirror))).collect::<Vec<_>>() {
            self.end(clients, id, error);
        }
        effort
    }

    /// Sends a mirror its next messages, if it has any. Returns what that has cost, in bytes.
    fn serve(&mut self, uplink: &Uplink<'_>, clients: &mut ClientOutbox, id: MirrorId) -> usize {
        let now = uplink.now();
        // It may have ended since it was queued.
        let Some(context) = self.by_connection.get(&id.0).and_then(|all| all.get(&id.1)) else { return 0 };
        let topic = self.topics.get_mut(context).expect("a mirror has a topic");
        topic.note_turn(id, context, &mut self.agenda);
        let is_shared = topic.mirrors.len() > 1;
        let mirror = topic.mirrors.get_mut(&id).expect("a listed mirror is in its topic");
        let is_topic_busy = topic.picking.is_some() || !topic.assembly.is_settled();
        if is_topic_busy && mirror.unsent.is_empty() {
            topic.waiting.push(id);
            return 0;
        }
        let is_due = topic.assembly.is_settled() && topic.assembly.answered() >= mirror.awaits;
        let check = || topic.assembly.check(&mirror.viewer, mirror.incarnation, mirror.identity);
        let resident = match is_due.then(check).transpose() {
            Ok(Some(_)) if mirror.hops > 0 => {
                let error = CallError::new(ErrorCode::NoSuchContext, "the context has changed owner");
                let error = CallError { moved_to: Some(Box::new(context.clone())), ..error };
                mirror.hops = 0;
                self.end(clients, id, error);
                return 0;
            }
            Ok(resident) => resident,
            Err(error) => {
                self.refuse(uplink, clients, id, error);
                return 0;
            }
        };
        if let Some(waiting) = self.congested.get_mut(&id.0) {
            waiting.push(id);
            return 0;
        }
        let (was_sending, mut built) = (!mirror.unsent.is_empty(), 0);
        if let Some(resident) = resident.filter(|_| !was_sending) {
            let cache = topic.assembly.cache();
            let changes = match self.long_updates.get_mut(&id.0) {
                None if is_shared && let Some(changes) = cache.split_changes_since(&mirror.viewer, mirror.stamp) => {
                    changes
                }
                None => {
                    let mut picking = cache.begin_picking(mirror.stamp);
                    if !cache.pick_some(&mirror.viewer, &mut picking) {
                        topic.picking = Some((id, resident, picking));
                        topic.schedule(now, context, &mut self.agenda);
                        self.long_updates.insert(id.0, LongUpdate { mirror: id, waiting: Vec::new() });
                        return TURN_BYTES;
                    }
                    unshared(picking.into_changes())
                }
                Some(long) if mirror.is_next_long => {
                    long.waiting.push(id);
                    return 0;
                }
                Some(long) => {
                    let Some(changes) = cache.changes_within(&mirror.viewer, mirror.stamp, MESSAGE_BYTES) else {
                        mirror.is_next_long = true;
                        long.waiting.push(id);
                        return PICKING_COST * MESSAGE_BYTES + LOOK_COST * cache.take_looks();
                    };
                    unshared(changes)
                }
            };
            topic.entries_worked = topic.entries_worked.saturating_add(changes.entries_worked as u32);
            let looks = cache.take_looks();
            mirror.pay(clients, id.0, LOOK_CHARGE * looks);
            (topic.is_new, built) = (false, ENTRY_COST * changes.entries_worked + LOOK_COST * looks);
            let shared_bytes: usize = changes.public.iter().map(|piece| piece.bytes()).sum();
            mirror.begin_update(clients, id, &topic.assembly, resident, changes);
            built += PICKING_COST * (mirror.unsent_bytes() - shared_bytes);
        }
        mirror.is_queued = false;
        let mut sent = 0;
        while let Some(Unsent { shared, update, bytes }) = mirror.unsent.pop_front_if(|_| sent < VISIT_BYTES) {
            sent += bytes.max(1);
            self.busy.note(now, &mut mirror.written_at);
            match shared {
                Some(shared) => clients.deliver(id.0, Delivery::Update(shared, update)),
                None => clients.send(id.0, NodeMessage::Update(update)),
            }
        }
        if !mirror.unsent.is_empty() {
            mirror.join_queue(id, &mut self.queue);
            self.long_updates.entry(id.0).or_insert(LongUpdate { mirror: id, waiting: Vec::new() });
        } else if was_sending {
            mirror.join_queue(id, &mut self.queue);
            self.end_long_update(id);
        }
        sent.max(built)
    }
}

fn send(uplink: &mut Uplink<'_>, ask: ViewAsk, is_news: bool) {
    match uplink.owner(ask.top()) {
        Some(shard) if is_news => uplink.send(shard, FromGateway::View(Box::new(ask))),
        Some(shard) => uplink.repeat(shard, FromGateway::View(Box::new(ask))),
        None => {}
    }
}

fn unshared(own: Vec<Arc<Change>>) -> SplitChanges {
    SplitChanges { own, ..SplitChanges::default() }
}

impl Topic {
    fn next_probe(&self, uplink: &Uplink<'_>) -> Moment {
        self.beat.next(uplink.node(), self.probe.1, PROBE_EVERY)
    }

    /// The mirror has had its turn, or needs none any more.
    fn note_turn(&mut self, id: MirrorId, context: &Path, agenda: &mut BTreeSet<(Moment, Path)>) {
        if self.ends_round.take_if(|last| *last == id).is_some() && self.is_held_by_round {
            self.schedule(Moment(0), context, agenda);
        }
    }

    fn schedule(&mut self, at: Moment, context: &Path, agenda: &mut BTreeSet<(Moment, Path)>) {
        if at < self.due {
            agenda.remove(&(std::mem::replace(&mut self.due, at), context.clone()));
            agenda.insert((at, context.clone()));
        }
    }
}

impl Mirror {
    fn join_queue(&mut self, id: MirrorId, queue: &mut VecDeque<MirrorId>) {
        if !std::mem::replace(&mut self.is_queued, true) {
            queue.push_back(id);
        }
    }

    /// Charges work for its next update, if its client has caused that.
    fn pay(&mut self, clients: &mut ClientOutbox, connection: ConnectionId, bytes: usize) {
        if let Some(paid) = &mut self.paid {
            *paid += bytes;
            clients.charge(connection, bytes);
        }
    }

    fn unsent_bytes(&self) -> usize {
        self.unsent.iter().map(|message| message.bytes).sum()
    }

    /// Brings the mirror to the view's stamp. The client hears nothing of a change that it may not see.
    fn begin_update(
        &mut self,
        clients: &mut ClientOutbox,
        (connection, id): MirrorId,
        assembly: &Assembly,
        resident: Resident,
        SplitChanges { public, own: changes, .. }: SplitChanges,
    ) {
        self.is_next_long = false;
        let is_first = self.incarnation.replace(resident.incarnation).is_none();
        let mut synced = None;
        while let Some((_, n)) = self.syncs.pop_front_if(|(question, _)| *question <= assembly.answered()) {
            synced = Some(n);
        }
        self.stamp = assembly.cache().stamp();
        if is_first || synced.is_some() || !changes.is_empty() || !public.is_empty() {
            let identity = is_first.then_some(resident.identity);
            self.split_into_messages(public, MirrorUpdate { id, changes, stamp: self.stamp, synced, identity });
        }
        if let Some(paid) = self.paid.take() {
            clients.charge(connection, self.unsent_bytes().saturating_sub(paid));
        }
    }

    fn split_into_messages(&mut self, public: impl IntoIterator<Item = Arc<SharedChanges>>, whole: MirrorUpdate) {
        let begin = |shared: Option<Arc<SharedChanges>>| Unsent {
            bytes: shared.as_ref().map_or(0, |shared| shared.bytes()),
            shared,
            update: MirrorUpdate { id: whole.id, changes: Vec::new(), stamp: None, synced: None, identity: None },
        };
        let mut public = public.into_iter();
        let mut message = begin(public.next());
        for piece in public {
            self.unsent.push_back(std::mem::replace(&mut message, begin(Some(piece))));
        }
        for change in whole.changes {
            if message.bytes > 0 && message.bytes + change.bytes() > MESSAGE_BYTES {
                self.unsent.push_back(std::mem::replace(&mut message, begin(None)));
            }
            message.bytes += change.bytes();
            message.update.changes.push(change);
        }
        message.update = MirrorUpdate { changes: message.update.changes, ..whole };
        self.unsent.push_back(message);
    }
}

#[cfg(test)]
mod tests;
