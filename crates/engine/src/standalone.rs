//! Real engines without a cluster, for applications' own tests.
//!
//! Shards commit at once, and their messages take no time. Events run one after another, in an order and with a time and
//! a seed that don't depend on the [`Layout`]. So the same calls must give the same answers in every layout, and any
//! difference is a bug in Loom, or a handler that breaks the rules.

mod backups;
mod follow_ups;
mod services;
mod shard;
mod views;

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use loom_protocol::{Call, Caller, Encoding, Outcome, Output, Path, Payload, Role};
use loom_units::{HashMap, LaneKey, Moment, NodeId, Now, Random, ShardId, Term};

use self::follow_ups::FollowUps;
use self::shard::Shard;
use crate::background::{DeadLetter, ParkedTask, TimerEntry};
use crate::builds::Builds;
use crate::engine::Settings;
use crate::message::{
    AdminOp, BetweenShards, FromGateway, GatewayId, Incoming, Outgoing, Purpose, Request, RequestId, Response, Sender,
    ToGateway, Watch,
};
use crate::routes::Routes;
use crate::run::Application;
use crate::state::{Layout, ROOT_SHARD};
use crate::task::{TaskRef, TaskRemedy, TaskTry, TryEnding, TryId};

const GATEWAY: GatewayId = GatewayId(NodeId(1), LaneKey::FIRST);
const RETRY_WINDOW: Duration = Duration::from_secs(600);
/// Follow-ups or timers that keep causing each other would otherwise hang the test.
const MAX_EVENTS_AT_ONCE: usize = 1_000_000;
/// The rounds of messages that one event may take, and how long it may wait for timeouts.
const MAX_ROUNDS: usize = 10_000_000;
const MAX_WAIT: Duration = Duration::from_secs(60);

/// A world of shards in memory: the real engine and the real protocol between shards, for an application's tests.
pub struct Standalone {
    application: Arc<dyn Application>,
    builds: Rc<Builds>,
    layout: Layout,
    routes: Rc<RefCell<Routes>>,
    /// The root's is the first. The other collections name shards by their place here.
    shards: Vec<Shard>,
    places: HashMap<ShardId, usize>,
    /// `moment` also moves while an event waits for a timeout. `unix_ms`, which handlers see, moves only when told to.
    now: Now,
    seq: u64,
    /// The seed of the next event to start. It changes whenever one ends.
    seed: u64,
    /// The highest clock of any shard. The time stands still, so only this can tell which of two shards' events came first.
    clock: u64,

    /// The shards that have something to do now, and those that wait for a timeout. All others are left alone.
    busy: BTreeSet<usize>,
    waiting: BTreeSet<usize>,
    /// Each shard's earliest timer.
    timers: BTreeSet<(TimerEntry, usize)>,
    /// Each with its sender and its receiver.
    messages: VecDeque<(ShardId, ShardId, BetweenShards)>,
    follow_ups: FollowUps,
    to_gateway: Vec<ToGateway>,
    /// The tries of tasks that the test has yet to end.
    tries: Vec<TaskTry>,
    /// The latest revision of the shared tables.
    revision: Rc<crate::state::shared::Revision>,
    visits: crate::background::Keeping,
    keeps_transcripts: bool,
}

impl Standalone {
    /// An empty world of one shard, whose clock stands at `unix_ms`.
    pub fn new(application: Arc<dyn Application>, unix_ms: u64) -> Self {
        Self::with_layout(application, unix_ms, Layout::Together)
    }

    /// An empty world whose clock stands at `unix_ms`.
    pub fn with_layout(application: Arc<dyn Application>, unix_ms: u64, layout: Layout) -> Self {
        let mut routes = Routes::default();
        routes.root = Some(ROOT_SHARD);
        let mut world = Self {
            application,
            builds: Rc::default(),
            layout,
            routes: Rc::new(RefCell::new(routes)),
            shards: Vec::new(),
            places: HashMap::default(),
            now: Now { moment: Moment(0), unix_ms },
            seq: 0,
            seed: Random(0).next_u64(),
            clock: 0,
            busy: BTreeSet::new(),
            waiting: BTreeSet::new(),
            timers: BTreeSet::new(),
            messages: VecDeque::new(),
            follow_ups: FollowUps::default(),
            to_gateway: Vec::new(),
            tries: Vec::new(),
            revision: Rc::default(),
            visits: crate::background::Keeping::Always,
            keeps_transcripts: false,
        };
        world.place_of(ROOT_SHARD);
        world
    }

    /// The application has become another build, which must mind these.
    pub fn set_builds(&mut self, builds: Builds) {
        self.builds = Rc::new(builds);
        for shard in &mut self.shards {
            shard.engine.parts.core.set_builds(&self.builds, self.now.moment);
        }
        self.upgrade_tables();
        if self.builds.names_to_list().is_some() {
            let root = self.owner(&Path::root());
            self.wake(root);
            self.settle();
        }
    }

    /// Admits and runs one event, then every follow-up that it leads to.
    pub fn call(&mut self, caller: &Caller, to: &Path, event: &str, args: Payload) -> Outcome {
        let admitted = match crate::backup::admit_backup_event(caller, event) {
            Some(purpose) => purpose.map(|purpose| (purpose, None)),
            None => {
                let followed = loom_protocol::following::split(to).map(|(path, _)| path);
                let admission = self.application.admit(caller, followed.as_ref().unwrap_or(to), event, &args);
                admission.map(|home| (Purpose::Event, home.or(followed)))
            }
        };
        match admitted {
            Ok(admitted) => self.request(admitted, caller, to, event, args),
            Err(error) => error.into(),
        }
    }

    fn request(
        &mut self,
        admitted: (Purpose, Option<Path>),
        caller: &Caller,
        to: &Path,
        event: &str,
        args: Payload,
    ) -> Outcome {
        self.submit(admitted, caller, to, event, args);
        self.outcome().unwrap_or_else(|| panic!("`{event}` at {to} was never answered"))
    }

    fn submit(
        &mut self,
        (purpose, home): (Purpose, Option<Path>),
        caller: &Caller,
        to: &Path,
        event: &str,
        args: Payload,
    ) {
        self.seq += 1;
        let (seq, at) = (self.seq, self.now.unix_ms);
        let call = Call { client: "test".into(), seq, at, ack: seq - 1, to: to.clone(), event: event.into(), args };
        let request = Request {
            id: RequestId(seq),
            purpose,
            caller: caller.clone(),
            call,
            home,
            after: None,
            arrived_ms: at,
            number: None,
        };
        let owner = self.owner(request.home());
        self.deliver(owner, Incoming::Gateway(GATEWAY, FromGateway::Request(Rc::new(request))));
    }

    fn outcome(&mut self) -> Option<Outcome> {
        self.settle().into_iter().find_map(|message| match message {
            ToGateway::Response(_, Response::Done(outcome)) => Some(outcome),
            _ => None,
        })
    }

    /// Gives the next event the seed and the time that it had elsewhere, to repeat it. No timer fires on the way there.
    pub fn set_facts(&mut self, seed: u64, unix_ms: u64) {
        self.seed = seed;
        self.now.unix_ms = unix_ms;
    }

    /// Moves the clock on, firing timers as their times pass.
    pub fn advance(&mut self, by: Duration) {
        let start = self.now;
        let mut passed = Duration::ZERO;
        while passed < by {
            let timer = self.timers.first().map(|(entry, _)| entry.due().saturating_sub(start.unix_ms));
            let timeout = self.next_timeout().map(|timeout| passed + (timeout - self.now.moment));
            let stop = timer.map(Duration::from_millis).into_iter().chain(timeout).fold(by, Duration::min);
            let step = stop.max(passed + Duration::from_nanos(1)) - passed;
            passed += step;
            self.now.unix_ms = start.unix_ms + passed.as_millis() as u64;
            self.pass_time(self.now.moment + step);
            self.settle();
        }
    }

    /// Moves the clock on in one step, as if the world had been stopped, and then fires the timers that are overdue.
    pub fn jump(&mut self, by: Duration) {
        self.now.unix_ms += by.as_millis() as u64;
        self.pass_time(self.now.moment + by);
        self.settle();
    }

    /// The outputs that `context` still keeps, from number `from` on.
    pub fn outputs(&mut self, context: &Path, mut from: u64) -> Vec<Output> {
        let mut outputs = Vec::new();
        loop {
            let watch = Watch {
                context: context.clone(),
                token: 1,
                from: Some(from),
                incarnation: None,
                rivals: 0,
                shuns_relays: false,
            };
            let owner = self.owner(context);
            self.deliver(owner, Incoming::Gateway(GATEWAY, FromGateway::Watch(Box::new(watch))));
            let feed = self.settle().into_iter().find_map(|message| match message {
                ToGateway::Feed(feed) if feed.token == 1 => Some(feed),
                _ => None,
            });
            // An earlier incarnation may have no outputs left while a later one has.
            let Some(feed) = feed.filter(|feed| !feed.outputs.is_empty() || feed.first > from) else { return outputs };
            from = feed.first + feed.outputs.len() as u64;
            outputs.extend(feed.outputs.into_iter().zip(feed.first..).map(|((stamp, data), n)| Output {
                context: context.clone(),
                n,
                stamp,
                data: Payload { encoding: Encoding::Binary, bytes: data.into_vec() },
            }));
        }
    }

    /// From now on, remembers every output for [`Self::transcript`].
    pub fn keep_transcripts(&mut self) {
        self.keeps_transcripts = true;
    }

    /// What a subscriber of `context` that never left would have got.
    pub fn transcript(&mut self, context: &Path) -> &[Vec<u8>] {
        let owner = self.owner(context);
        let transcripts = self.shards[owner].engine.parts.background.outputs.transcripts.as_ref();
        transcripts.and_then(|all| all.get(context)).map_or(&[], Vec::as_slice)
    }

    /// Every dead letter, in the order of their ids.
    pub fn dead_letters(&mut self) -> Vec<DeadLetter> {
        let mut letters = Vec::new();
        for Shard { engine, .. } in &mut self.shards {
            let mut after = None;
            while engine.dead_letters() > 0 {
                let listing = engine.list_dead_letters(&Path::root(), after.as_ref(), usize::MAX);
                letters.extend(listing.letters);
                after = listing.stopped_at;
                if after.is_none() {
                    break;
                }
            }
        }
        letters.sort_by(|a, b| a.id.cmp(&b.id));
        letters
    }

    /// The tries of tasks that are waiting for [`Self::end_try`], oldest first. None ever times out.
    pub fn tries(&mut self) -> &[TaskTry] {
        self.tries.retain(TaskTry::is_wanted);
        self.tries.sort_by_key(TaskTry::rank);
        &self.tries
    }

    /// Ends a try, and runs all that follows from it.
    pub fn end_try(&mut self, id: &TryId, ending: TryEnding) {
        self.tries.retain(|open| open.id != *id);
        let (owner, now) = (self.owner(&id.task.context), self.now);
        self.wake(owner).engine.handle_try_ending(now, id, ending);
        self.settle();
    }

    /// Every parked task, in the order of their ids.
    pub fn parked_tasks(&mut self) -> Vec<ParkedTask> {
        let mut tasks = Vec::new();
        for Shard { engine, .. } in &mut self.shards {
            let mut after = None;
            while let Some(listing) = engine.list_parked_tasks(&Path::root(), after.as_ref(), usize::MAX) {
                tasks.extend(listing.tasks);
                after = listing.stopped_at;
                if after.is_none() {
                    break;
                }
            }
        }
        tasks.sort_by(|a, b| a.id.cmp(&b.id));
        tasks
    }

    /// Retries or discards a parked task, as an operator does.
    pub fn remedy_task(&mut self, task: &TaskRef, remedy: TaskRemedy) -> Outcome {
        self.operate(&task.context, AdminOp::Tasks(vec![(task.key, remedy)], false))
    }

    /// The same for a dead letter.
    pub fn remedy(&mut self, letter: &crate::DeadLetterId, remedy: crate::Remedy) -> Outcome {
        self.operate(&letter.sender, AdminOp::DeadLetters { numbers: vec![letter.number], remedy })
    }

    fn operate(&mut self, at: &Path, operation: AdminOp) -> Outcome {
        let (purpose, operator) = (Purpose::Admin(Box::new(operation)), Caller::new("", Role::Operator));
        self.request((purpose, None), &operator, at, "", Payload::empty_object(Encoding::Binary))
    }

    /// Runs the event that has begun, and then the timers that are due and the follow-ups, one after another. Returns what
    /// was sent to the gateway.
    fn settle(&mut self) -> Vec<ToGateway> {
        for _ in 0..MAX_EVENTS_AT_ONCE {
            self.finish_event();
            self.share_tables();
            if let Some((entry, place)) =
                self.timers.first().filter(|(entry, _)| entry.due() <= self.now.unix_ms).cloned()
            {
                self.wake(place).engine.parts.background.timers.allow_next(&entry);
            } else if let Some((from, request)) = self.follow_ups.take_next() {
                self.run_follow_up(from, request);
            } else {
                return std::mem::take(&mut self.to_gateway);
            }
        }
        panic!("follow-ups or timers keep causing each other without any time passing");
    }

    /// Passes messages on, and waits for timeouts if it must, until nothing of an event is left on any shard.
    fn finish_event(&mut self) {
        let began = self.now.moment;
        for _ in 0..MAX_ROUNDS {
            while let Some((from, to, message)) = self.messages.pop_front() {
                let place = self.place_of(to);
                self.deliver(place, Incoming::Shard(Sender::behind(from), message));
            }
            for place in std::mem::take(&mut self.busy) {
                self.turn(place);
            }
            if self.busy.is_empty() && self.messages.is_empty() {
                if !self.waiting.iter().any(|&place| self.shards[place].engine.is_within_event()) {
                    return;
                }
                assert!(self.now.moment - began < MAX_WAIT, "an event is stuck between shards");
                self.pass_time(self.next_timeout().expect("some shard is waiting"));
            }
        }
        panic!("shards keep calling each other without any time passing");
    }

    fn next_timeout(&self) -> Option<Moment> {
        self.waiting.iter().map(|&place| self.shards[place].deadline).min()
    }

    fn pass_time(&mut self, until: Moment) {
        self.now.moment = until;
        self.busy.extend(self.waiting.iter().filter(|&&place| self.shards[place].deadline <= until));
    }

    fn turn(&mut self, place: usize) {
        let now = self.now;
        if !self.wake(place).turn(now) {
            self.busy.remove(&place);
        }
        self.collect(place);
        let shard = &mut self.shards[place];
        let has_paused_task = shard.engine.parts.background.tasks.deadline() < Moment::NEVER;
        if shard.engine.is_waiting() || shard.engine.postponed() > 0 || has_paused_task {
            self.waiting.insert(place);
        } else {
            self.waiting.remove(&place);
        }
        let next_timer = shard.engine.parts.background.timers.earliest();
        if next_timer != shard.next_timer {
            if let Some(former) = std::mem::replace(&mut shard.next_timer, next_timer.clone()) {
                self.timers.remove(&(former, place));
            }
            self.timers.extend(next_timer.map(|entry| (entry, place)));
        }
    }

    /// Makes a shard ready for use, and has it take a turn in this round.
    fn wake(&mut self, place: usize) -> &mut Shard {
        self.busy.insert(place);
        let shard = &mut self.shards[place];
        if self.keeps_transcripts {
            shard.engine.parts.background.outputs.transcripts.get_or_insert_default();
        }
        shard.catch_up(self.now);
        shard.engine.parts.core.fixed_seed = Some(self.seed);
        shard.engine.parts.core.state.advance_clock(self.clock);
        shard.provide(&self.revision, self.visits);
        shard
    }

    fn deliver(&mut self, place: usize, message: Incoming) {
        let now = self.now;
        self.wake(place).engine.handle(now, message);
        self.collect(place);
    }

    fn send_follow_up(&mut self, from: ShardId, request: Rc<Request>) {
        let owner = self.owner(request.home());
        self.deliver(owner, Incoming::Shard(Sender::behind(from), BetweenShards::FollowUp(request)));
    }

    /// Takes in what a shard has just done.
    fn collect(&mut self, place: usize) {
        self.complete_handovers(place);
        let engine = &mut self.shards[place].engine;
        for _ in 0..engine.take_counts().events {
            self.seed = Random(self.seed).next_u64();
        }
        let sender = engine.parts.core.shard;
        self.clock = self.clock.max(engine.parts.core.state.totals.clock);
        engine.wait_reports().clear();
        for message in std::mem::take(engine.outbox()) {
            match message {
                Outgoing::Gateway(_, message) => self.to_gateway.push(message),
                Outgoing::Gateways(multicast) => self.to_gateway.extend(multicast.into_messages()),
                Outgoing::Task(task) => self.tries.push(*task),
                // A redirect would change a follow-up's place in the order, so each goes straight to its receiver.
                Outgoing::Shard(_, BetweenShards::FollowUp(request)) => {
                    if let Some((from, repeat)) = self.follow_ups.add(sender, request) {
                        self.send_follow_up(from, repeat);
                    }
                }
                Outgoing::Shard(_, BetweenShards::Release(release)) => {
                    let receiver = self.layout.shard_of(release.receiver.as_str());
                    self.messages.push_back((sender, receiver, BetweenShards::Release(release)));
                }
                Outgoing::Shard(receiver, message) => self.messages.push_back((sender, receiver, message)),
            }
        }
    }

    /// The shard that owns `path`, once every shard on the way down to it has given it away.
    fn owner(&mut self, path: &Path) -> usize {
        if self.layout != Layout::Together {
            for prefix in path.lineage().collect::<Vec<_>>().into_iter().rev() {
                let place = self.place_of(self.layout.shard_of(prefix));
                self.shards[place].check_ownership(path);
                self.complete_handovers(place);
            }
        }
        self.place_of(self.layout.shard_of(path.as_str()))
    }

    fn complete_handovers(&mut self, source: usize) {
        for (route, wanted) in self.shards[source].take_handovers() {
            self.wake(source);
            let destination = self.place_of(route.shard);
            let shard = self.wake(destination);
            shard.take_over(route);
            shard.check_ownership(&wanted);
            self.complete_handovers(destination);
        }
    }

    /// Opens the shard if it is new.
    fn place_of(&mut self, shard: ShardId) -> usize {
        *self.places.entry(shard).or_insert_with(|| {
            let settings = Settings {
                shard,
                term: Term(1),
                application: self.application.clone(),
                builds: self.builds.clone(),
                probe: Arc::default(),
                stopwatch: None,
                assumed_cost: Duration::ZERO,
                costs: Default::default(),
                timeouts: loom_protocol::Timeouts::STANDARD,
                routes: self.routes.clone(),
                retry_window: RETRY_WINDOW,
                records: Default::default(),
                memory: crate::MemoryLimits::NONE,
                seed: shard.0,
                secret: loom_units::Secret::default(),
            };
            self.busy.insert(self.shards.len());
            self.shards.push(Shard::open(self.now, settings, self.layout));
            self.shards.len() - 1
        })
    }
}

#[cfg(test)]
mod tests;
