//! The simulated machines, and all that lies between them. This is the lanes' driver, and decides nothing for them.

mod connections;
mod disk;
mod faults;
mod filters;
mod handlers;
mod heard_clocks;
mod inspection;
mod machine;
mod network;
mod outside_calls;
mod rescue;
mod scarcity;
mod schedule;
mod sockets;
mod stages;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use loom_engine::{Application, Quarantine};
use loom_lane::{ConnectionId, Identity, LinkNews, NodeSettings, Tuning};
use loom_protocol::schema::Build;
use loom_replica::audit::Audit;
use loom_units::{GenerationId, HashMap, Moment, NodeId, Random, ShardId, stable_hash};

use self::connections::Connection;
pub(crate) use self::connections::Notice;
use self::disk::Report;
pub use self::disk::{Harm, ReadFailures};
use self::handlers::{HUNG, LANE_CLOCK, WAITED_FOR_CORE};
pub use self::handlers::{UnaskedRun, stopwatch, thread_meter};
use self::inspection::Leadership;
pub use self::machine::AS_VISITOR;
pub(crate) use self::machine::EPOCH_MS;
pub(crate) use self::machine::visitor_name;
use self::machine::{Effect, Input, Machine};
pub(crate) use self::machine::{VIEWERS, viewer_name};
use self::network::Network;
pub use self::network::{Packet, Weather};
pub use self::outside_calls::{OutsideCall, Provider};
pub use self::rescue::Rescued;
pub use self::scarcity::Capacity;
use self::schedule::Schedule;
use self::sockets::FromClient;
use crate::cases::Cases;
use crate::dice::{Dice, micros, ms};

/// No seed has more nodes than this.
pub(crate) const MAX_NODES: usize = 12;
/// A lane that asks for this many turns in a row, with no input and no sleep, would burn a real core.
const MAX_SPINS: u32 = 5_000;
const DISK_RETRY_INTERVAL: Duration = ms(250);
/// A turn of this length holds answers up by more than a gateway allows for.
const STALL: Duration = ms(200);
const SEEDS: usize = 3;

/// The machines, their disks and their network. Nodes are known by their index; the node at 0 is named `n0`.
pub struct Cluster {
    schedule: Schedule<Happening>,
    machines: Vec<Machine>,
    network: Network,
    /// Every shard that was ever served.
    leaderships: HashMap<ShardId, Leadership>,
    audits: HashMap<ShardId, Audit>,
    connections: HashMap<ConnectionId, Connection>,
    /// Numbers connections and operators' requests.
    last_number: u64,
    notices: VecDeque<Notice>,
    application: Arc<dyn Application>,
    /// What `application` stores.
    build: Arc<Build>,
    deployment: Deployment,
    /// How the outside answers tasks.
    pub provider: Provider,
    outside_calls: Vec<OutsideCall>,
    /// That of the next node to be added.
    pub(crate) tuning: Tuning,
    /// Whether a node counts as silent in a long turn, so that clients leave it, and it owes no answer in time.
    pub excuses_stalls: bool,
    /// The budget of each disk that no fault has shrunk.
    pub(crate) disk_size: Option<u64>,
    pub(crate) zones: Option<usize>,
    /// How many of the first nodes every node is told of.
    pub(crate) seeds: usize,
    /// "Committed means flushed to disk on three machines", or on fewer if the cluster was founded to tolerate less.
    pub(crate) commit_disks: usize,
    random: Random,
    /// Each machine whose clock has been wrong, with when that first was, in that order.
    pub(crate) wrong_clocks: Vec<(usize, Moment)>,
    pub(crate) heard_clocks: heard_clocks::HeardClocks,
    /// A hash of every packet and its time.
    pub(crate) fingerprint: u64,
    pub(crate) packets: u64,
    pub(crate) cases: Cases,
    /// How often a connection has been handed from one lane to another.
    pub handovers: u64,
}

/// Each names its node, and that node's generation if it ends with the process.
enum Happening {
    Turn(usize, u32, usize),
    /// The end of a turn that took time, with what the lane did in it.
    TurnEnds(usize, u32, usize, Vec<Effect>),
    Input(usize, u32, usize, Input),
    FromClient(usize, u32, usize, ConnectionId, FromClient),
    News(usize, u32, LinkNews),
    /// With the node that is told.
    Vouch(usize, u32, usize, LinkNews),
    /// A piece of a long packet from this lane reaches that node.
    Piece(usize, u32, usize, usize),
    Flushed(usize, u32),
    PagesWritten(usize, u32),
    SideJobsRun(usize, u32),
    Quarantine(usize, u32, u64, Quarantine),
    Packet(Packet),
    /// This machine has taken in the first packet of its queue.
    Intake(usize),
    /// What this link holds up is sent again.
    Repeat((usize, usize)),
    Notice(Notice),
}

impl Cluster {
    pub(crate) fn new(application: Arc<dyn Application>, tuning: Tuning, latency: Duration, random: Random) -> Self {
        Self {
            schedule: Schedule::new(),
            machines: Vec::new(),
            network: Network::new(latency),
            leaderships: HashMap::default(),
            audits: HashMap::default(),
            connections: HashMap::default(),
            last_number: 0,
            notices: VecDeque::new(),
            build: Arc::new(application.stored_schema()),
            deployment: Deployment::First,
            application,
            provider: Provider::default(),
            outside_calls: Vec::new(),
            tuning,
            excuses_stalls: false,
            disk_size: None,
            zones: None,
            seeds: SEEDS,
            commit_disks: 3,
            random,
            wrong_clocks: Vec::new(),
            heard_clocks: heard_clocks::HeardClocks::default(),
            fingerprint: 0,
            packets: 0,
            cases: Cases::default(),
            handovers: 0,
        }
    }

    /// Starts a node on a new machine, and returns its index.
    pub fn add_node(&mut self, lanes: usize) -> usize {
        let node = self.machines.len();
        self.network.make_room_for(node);
        let name = node_name(node);
        let identity = Identity {
            client_address: format!("{name}:7700"),
            peer_address: format!("{name}:7800"),
            machine: name.clone(),
            zone: self.zones.map(|zones| format!("z{}", node % zones)),
            seeds: (0..self.seeds).map(|seed| format!("{}:7800", node_name(seed))).collect(),
            lanes,
            generation: GenerationId(0),
            build: Arc::default(),
            cluster: None,
            fork: None,
            is_unproven_fork: false,
            even_if_torn: None,
            forced_schema: None,
            name,
        };
        let settings = NodeSettings { identity, tuning: self.tuning.clone(), secret: loom_units::Secret::default() };
        let conduct = self.machines.first().map(|first| first.conduct.at_same_pace()).unwrap_or_default();
        self.machines.push(Machine {
            id: NodeId::of(&settings.identity.name),
            settings,
            disk: Default::default(),
            flush_time: faults::USUAL_FLUSH_TIME,
            skew_ms: 0,
            has_power: true,
            conduct,
            refusal: None,
            generation: 0,
            process: None,
        });
        self.machines[node].disk.borrow_mut().budget_bytes = self.disk_size;
        self.start(node);
        node
    }

    /// How many machines there are, running or not.
    pub fn size(&self) -> usize {
        self.machines.len()
    }

    pub(crate) fn lanes(&self) -> usize {
        self.machines.iter().map(|machine| machine.settings.identity.lanes).sum()
    }

    /// The true time since the run began.
    pub fn time(&self) -> Moment {
        self.schedule.now
    }

    /// The same as a right clock shows it.
    pub fn unix_ms(&self) -> u64 {
        EPOCH_MS + self.time().0 / 1_000_000
    }

    /// Runs until something reaches the outside world, or else until `limit`.
    pub(crate) fn next_notice(&mut self, limit: Moment) -> Option<Notice> {
        while self.notices.is_empty() {
            let happening = self.schedule.next(limit)?;
            crate::trace::set_time(self.time());
            self.carry_out(happening);
        }
        self.notices.pop_front()
    }

    fn carry_out(&mut self, happening: Happening) {
        let is_current = |node: usize, generation| {
            self.machines[node].generation == generation && self.machines[node].process.is_some()
        };
        match happening {
            Happening::Turn(node, generation, lane) if is_current(node, generation) => self.turn(node, lane),
            Happening::TurnEnds(node, generation, lane, effects) if is_current(node, generation) => {
                self.end_turn(node, lane, effects, Duration::ZERO)
            }
            Happening::Input(node, generation, lane, input) if is_current(node, generation) => {
                self.post(node, lane, input)
            }
            Happening::FromClient(node, generation, lane, id, input) if is_current(node, generation) => {
                self.receive_from_client(node, lane, id, input)
            }
            Happening::News(node, generation, news) if is_current(node, generation) => {
                self.tell_lanes(node, || Input::Link(news.clone()))
            }
            Happening::Vouch(node, generation, to, news) if is_current(node, generation) => {
                self.tell_lanes(to, || Input::Link(news.clone()))
            }
            Happening::Piece(node, generation, lane, to) if is_current(node, generation) => {
                self.deliver_piece(node, lane, to)
            }
            Happening::Flushed(node, generation) if is_current(node, generation) => self.end_flush(node),
            Happening::PagesWritten(node, generation) if is_current(node, generation) => self.write_pages(node),
            Happening::SideJobsRun(node, generation) if is_current(node, generation) => self.run_side_jobs(node),
            Happening::Quarantine(node, generation, fingerprint, quarantine) if self.generation(node) == generation => {
                self.spread_quarantine(node, fingerprint, quarantine)
            }
            Happening::Packet(packet) => self.arrive(packet),
            Happening::Repeat(link) => self.repeat(link),
            Happening::Intake(node) => self.end_intake(node),
            Happening::Notice(notice) => self.notices.push_back(notice),
            _ => {}
        }
    }

    fn post(&mut self, node: usize, lane: usize, input: Input) {
        if let Some(process) = &mut self.machines[node].process {
            process.lanes[lane].inbox.push(input);
            self.wake_soon(node, lane);
        }
    }

    /// A thread takes a moment to wake, and so meets its inputs in batches.
    fn wake_soon(&mut self, node: usize, lane: usize) {
        let wait = micros(10 + self.random.below(200));
        self.wake(node, lane, wait);
    }

    fn tell_lanes(&mut self, node: usize, input: impl Fn() -> Input) {
        (0..self.machines[node].settings.identity.lanes).for_each(|lane| self.post(node, lane, input()));
    }

    fn wake(&mut self, node: usize, lane: usize, wait: Duration) {
        let (at, machine) = (self.time() + wait, &mut self.machines[node]);
        let Some(core) = machine.process.as_mut().map(|process| &mut process.lanes[lane]) else { return };
        if at < core.wake_at {
            core.wake_at = at;
            self.schedule.add(at, Happening::Turn(node, machine.generation, lane));
        }
    }

    fn turn(&mut self, node: usize, lane: usize) {
        let time = self.time();
        let now = self.machines[node].now(time);
        let process = self.machines[node].process.as_mut().expect("only a live process is given turns");
        let core = &mut process.lanes[lane];
        if core.wake_at != time {
            return;
        }
        core.wake_at = Moment::NEVER;
        if process.is_paused || core.is_in_long_turn {
            return;
        }
        LANE_CLOCK.set(now.moment);
        HUNG.set(Duration::ZERO);
        WAITED_FOR_CORE.set(core.waited_for_core);
        crate::trace::set_lane(Some((node, lane)));
        let mut effects = Vec::new();
        let got = core.inbox.iter().filter(|input| matches!(input, Input::Packet(..))).count();
        let sleep = core.turn(now, &mut effects);
        let sent = effects.iter().filter(|effect| matches!(effect, Effect::Packet(..) | Effect::Client(..))).count();
        LANE_CLOCK.set(LANE_CLOCK.get() + self.network.scarcity.time_for(got + sent));
        core.waited_for_core = WAITED_FOR_CORE.get();
        if core.spins > MAX_SPINS {
            self.notices.push_back(Notice::Broken("idle", format!("lane {lane} of n{node} never sleeps")));
        }
        let takes = LANE_CLOCK.get() - now.moment;
        core.is_in_long_turn = !takes.is_zero();
        if self.excuses_stalls && takes >= STALL {
            crate::trace::trace!("this turn takes {takes:?}, of which a read hangs for {:?}", HUNG.get());
            process.stalled_until = process.stalled_until.max(time + takes);
        }
        if self.catch_hang(node) {
            crate::trace::set_lane(None);
        } else if takes.is_zero() {
            self.end_turn(node, lane, effects, sleep);
        } else {
            crate::trace::set_lane(None);
            self.vouch(node, lane, takes - HUNG.get());
            self.schedule.add(time + takes, Happening::TurnEnds(node, self.generation(node), lane, effects));
        }
    }

    /// Whether a node runs, and has been told to keep a subject out now.
    pub fn is_banned_at(&self, node: usize, subject: &str) -> bool {
        let until_ms = self.machines[node].process.as_ref().and_then(|process| process.bans.get(subject));
        until_ms.is_some_and(|&until_ms| until_ms > machine::EPOCH_MS + (self.time() - Moment(0)).as_millis() as u64)
    }

    fn end_turn(&mut self, node: usize, lane: usize, effects: Vec<Effect>, sleep: Duration) {
        self.machines[node].process.iter_mut().for_each(|process| process.lanes[lane].is_in_long_turn = false);
        let mut addressed = Vec::new();
        for effect in effects {
            match effect {
                Effect::Packet(to, key, class, bytes) => self.send_packet((node, lane), to, key, class, bytes),
                Effect::Client(connection, message) => {
                    addressed.push(connection);
                    self.send_to_client(connection, message);
                }
                Effect::HandOver(connection) => self.hand_over(node, lane, *connection),
                Effect::Close(connection) => self.disconnect(connection),
                Effect::Operator(id, response) => self.notices.push_back(Notice::Answer(id, response)),
                Effect::TryTask(shard, task) => self.try_task(node, lane, shard, *task),
                Effect::LearnAddress(peer) => self.learn_address(node, peer),
                Effect::Ban(subject, until_ms) => {
                    self.machines[node].process.as_mut().map(|process| process.bans.insert(subject, until_ms));
                }
                Effect::Dial(peer) => self.dial(node, peer),
                Effect::Greet(address) => self.greet(node, address),
                // That check takes a turn for a moment, so it can't judge a strained run whose every turn takes time.
                Effect::WrongStages(_) if self.excuses_stalls && self.tuning.stopwatch.is_some() => {}
                Effect::WrongStages(how) => self.notices.push_back(Notice::Broken("stages", how)),
                Effect::Halt(reason) if self.deployment == Deployment::Checked && reason.contains("--force-schema") => {
                    self.machines[node].refusal = Some(reason);
                    self.kill(node);
                    return crate::trace::set_lane(None);
                }
                Effect::Halt(reason) => self.notices.push_back(Notice::Broken("halt", format!("n{node}: {reason}"))),
            }
        }
        for connection in addressed {
            self.perhaps_begin_handover(node, lane, connection);
        }
        crate::trace::set_lane(None);
        self.watch_commits(node, lane);
        self.drive_disk(node);
        self.wake(node, lane, sleep.clamp(micros(50), Duration::from_secs(3600)));
    }

    fn drive_disk(&mut self, node: usize) {
        let (now, machine) = (self.time(), &mut self.machines[node]);
        let (Some(process), mut disk) = (&mut machine.process, machine.disk.borrow_mut()) else { return };
        if disk.begin_flush() {
            let takes = self.random.between(machine.flush_time / 2, machine.flush_time * 4);
            self.schedule.add(now + takes, Happening::Flushed(node, machine.generation));
        }
        if disk.has_page_jobs() && !std::mem::replace(&mut process.is_writing_pages, true) {
            let takes = if disk.is_full {
                DISK_RETRY_INTERVAL
            } else {
                self.random.between(machine.flush_time, machine.flush_time + ms(30))
            };
            self.schedule.add(now + takes, Happening::PagesWritten(node, machine.generation));
        }
        if disk.has_side_jobs() && !std::mem::replace(&mut process.is_running_side_jobs, true) {
            let takes = self.random.between(micros(50), machine.flush_time * 8);
            self.schedule.add(disk.reads_hang_until.max(now + takes), Happening::SideJobsRun(node, machine.generation));
        }
    }

    fn end_flush(&mut self, node: usize) {
        let machine = &self.machines[node];
        let reports = machine.disk.borrow_mut().end_flush();
        if machine.disk.borrow().is_full {
            self.schedule.add(self.time() + DISK_RETRY_INTERVAL, Happening::Flushed(node, machine.generation));
        }
        self.report_all(node, reports);
    }

    fn write_pages(&mut self, node: usize) {
        let machine = &mut self.machines[node];
        machine.process.iter_mut().for_each(|process| process.is_writing_pages = false);
        let reports = machine.disk.borrow_mut().step_pages(&mut self.random, &mut self.audits);
        self.report_all(node, reports);
    }

    fn run_side_jobs(&mut self, node: usize) {
        let machine = &mut self.machines[node];
        machine.process.iter_mut().for_each(|process| process.is_running_side_jobs = false);
        let reports = machine.disk.borrow_mut().run_side_jobs(&mut self.random);
        self.report_all(node, reports);
    }

    fn report_all(&mut self, node: usize, reports: Vec<Report>) {
        if let Some(evidence) = self.machines[node].disk.borrow_mut().wrong_checkpoint.take() {
            self.notices.push_back(Notice::Broken("checkpoints", format!("at n{node}, {evidence}")));
        }
        reports.into_iter().for_each(|report| self.report(node, report));
        self.drive_disk(node);
    }

    fn report(&mut self, node: usize, (lane, completion): Report) {
        let lane =
            completion.shard().map_or(lane, |shard| shard.lane().index(self.machines[node].settings.identity.lanes));
        self.post(node, lane, Input::Disk(completion));
    }

    fn note_packet(&mut self, packet: &Packet) {
        self.packets += 1;
        // The tail alone: a run that goes another way soon shows in times and lengths too.
        let tail = stable_hash(&packet.bytes[packet.bytes.len().saturating_sub(16)..]);
        self.fingerprint = Random(self.fingerprint ^ tail ^ self.time().0 ^ packet.bytes.len() as u64).next_u64();
        if tracing::enabled!(target: "packets", tracing::Level::INFO) {
            for message in packet.messages() {
                tracing::info!(target: "packets", "-> n{} {message:?}", packet.to);
            }
        }
    }

    fn index_of(&self, id: NodeId) -> Option<usize> {
        self.machines.iter().position(|machine| machine.id == id)
    }
}

/// The name of the node with this index.
pub fn node_name(node: usize) -> String {
    format!("n{node}")
}

/// How the build that starting processes run came to be there.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Deployment {
    /// The cluster was founded with it, so no fault may get it refused.
    First,
    Checked,
    Forced,
}
