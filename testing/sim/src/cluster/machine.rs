//! One machine: a disk, a clock, and perhaps a process that runs production lanes.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use loom_engine::{Application, HandlerProbe, Quarantine, TaskTry, TryEnding, TryId};
use loom_lane::{
    ConnectionId, ConnectionState, Driver, Lane, LinkNews, NodeSettings, OperatorRequest, OperatorRequestId,
    OperatorResponse, PacketClass, PacketDelay, Start, Transport,
};
use loom_protocol::{Caller, ClientMessage, NodeMessage, Role};
use loom_replica::Completion;
use loom_units::{GenerationId, HashMap, HashSet, LaneKey, Moment, NodeId, Now, ShardId};

use super::disk::{LaneDisk, Platter};
use super::handlers::{LANE_CLOCK, SharedConduct, WAITED_FOR_CORE};
use super::sockets::{FromClient, HandedOver, Sockets};
use super::stages::StageCheck;

/// The wall clock at the start of every run.
pub(crate) const EPOCH_MS: u64 = 1_800_000_000_000;

pub(crate) struct Machine {
    pub(crate) id: NodeId,
    pub(crate) settings: NodeSettings,
    pub(crate) disk: Rc<RefCell<Platter>>,
    /// About how long a flush takes.
    pub(crate) flush_time: Duration,
    /// How far its wall clock is ahead.
    pub(crate) skew_ms: i64,
    /// Without power it does not even refuse connections.
    pub(crate) has_power: bool,
    pub(crate) conduct: SharedConduct,
    /// Counts its starts, so that what was meant for an earlier process is dropped.
    pub(crate) generation: u32,
    /// Why the cluster refused its last process's build, if it did.
    pub(crate) refusal: Option<String>,
    pub(crate) process: Option<Process>,
}

pub(crate) struct Process {
    pub(crate) lanes: Vec<Core>,
    pub(crate) is_paused: bool,
    /// When it last started or was woken.
    pub(crate) running_since: Moment,
    /// When the last of its turns ends that are too long for a lane to keep its deadlines.
    pub(crate) stalled_until: Moment,
    /// The nodes whose addresses it knows.
    pub(crate) can_dial: HashSet<NodeId>,
    /// The nodes to which it has had a link.
    pub(crate) linked: HashSet<NodeId>,
    /// Until when it keeps each subject out, in Unix ms.
    pub(crate) bans: HashMap<String, u64>,
    pub(crate) is_writing_pages: bool,
    pub(crate) is_running_side_jobs: bool,
    /// The lanes of the connections that have been handed over.
    pub(crate) handed_to: HashMap<ConnectionId, usize>,
    /// Where its monotonic clock began.
    clock_origin: u64,
}

/// A lane and its thread.
pub(crate) struct Core {
    pub(crate) lane: Lane,
    pub(crate) inbox: Vec<Input>,
    pub(crate) sockets: Sockets,
    /// When its next turn is scheduled.
    pub(crate) wake_at: Moment,
    /// Turns in a row that had no input and asked for another at once.
    pub(crate) spins: u32,
    pub(crate) is_in_long_turn: bool,
    pub(crate) waited_for_core: Duration,
    stages: StageCheck,
}

pub(crate) enum Input {
    Packet(NodeId, Vec<u8>),
    Link(LinkNews),
    Disk(Completion),
    Adopt(ConnectionId, Box<ConnectionState>),
    Operator(OperatorRequestId, Box<OperatorRequest>),
    CpuUse(f32),
    Quarantine(u64, Quarantine),
    TryEnded(ShardId, Box<(TryId, TryEnding)>),
    Shutdown,
    LacksId(bool),
}

/// What a lane asked of its driver.
pub(crate) enum Effect {
    Packet(NodeId, LaneKey, PacketClass, Vec<u8>),
    Client(ConnectionId, NodeMessage),
    Close(ConnectionId),
    HandOver(Box<HandedOver>),
    Operator(OperatorRequestId, OperatorResponse),
    TryTask(ShardId, Box<TaskTry>),
    LearnAddress(NodeId),
    Greet(String),
    Dial(NodeId),
    Ban(String, u64),
    Halt(String),
    /// It has sent a reply whose stages do not add up.
    WrongStages(String),
}

impl Machine {
    pub(crate) fn start(&mut self, time: Moment, application: &Arc<dyn Application>, seed: u64) {
        self.generation += 1;
        self.has_power = true;
        self.refusal = None;
        self.disk.borrow_mut().recover();
        self.settings.identity.generation = GenerationId(seed);
        let settings = Arc::new(self.settings.clone());
        // No two processes agree on what a `Moment` means.
        let clock_origin = seed >> 20;
        let now = Now { moment: Moment(time.0 + clock_origin), unix_ms: self.wall_clock(time) };
        let lanes = (0..settings.identity.lanes).map(|lane| {
            let disk =
                Rc::new(LaneDisk { platter: self.disk.clone(), lane, lanes: settings.identity.lanes, clock_origin });
            LANE_CLOCK.set(now.moment);
            WAITED_FOR_CORE.set(Duration::ZERO);
            let probe = Arc::<HandlerProbe>::default();
            let application = self.conduct.govern(application.clone(), probe.clone());
            let lane = Lane::new(now, settings.clone(), lane, application, probe, disk);
            let lane = lane.expect("a simulated disk can always be listed");
            Core {
                lane,
                inbox: Vec::new(),
                sockets: Sockets::default(),
                wake_at: Moment::NEVER,
                spins: 0,
                is_in_long_turn: false,
                waited_for_core: Duration::ZERO,
                stages: StageCheck::new(&settings.tuning),
            }
        });
        let (lanes, can_dial) = (lanes.collect(), HashSet::default());
        self.process = Some(Process {
            lanes,
            is_paused: false,
            running_since: time,
            stalled_until: Moment(0),
            can_dial,
            linked: HashSet::default(),
            bans: HashMap::default(),
            is_writing_pages: false,
            is_running_side_jobs: false,
            handed_to: HashMap::default(),
            clock_origin,
        });
    }

    /// What this machine's process takes the simulator's `time` for.
    pub(crate) fn now(&self, time: Moment) -> Now {
        let origin = self.process.as_ref().map_or(0, |process| process.clock_origin);
        Now { moment: Moment(time.0 + origin), unix_ms: self.wall_clock(time) }
    }

    fn wall_clock(&self, time: Moment) -> u64 {
        (EPOCH_MS + time.0 / 1_000_000).saturating_add_signed(self.skew_ms)
    }

    pub(crate) fn is_running(&self) -> bool {
        self.process.as_ref().is_some_and(|process| !process.is_paused)
    }
}

impl Core {
    /// Hands the lane its inputs and gives it a turn. Returns how long it may sleep.
    pub(crate) fn turn(&mut self, now: Now, effects: &mut Vec<Effect>) -> Duration {
        let was_idle = self.inbox.is_empty();
        self.lane.ledger().advance(now.moment);
        let lane = &mut self.lane;
        for input in self.inbox.drain(..) {
            match input {
                Input::Packet(from, packet) => lane.handle_packet(now, from, &packet, PacketDelay::default()),
                Input::Link(news) => lane.handle_link(now, news),
                Input::Disk(completion) => lane.handle_disk(now, completion),
                Input::Adopt(connection, state) => lane.adopt_connection(now, connection, *state),
                Input::Operator(id, request) => lane.handle_operator(now, id, *request),
                Input::CpuUse(share) => lane.handle_cpu_use(share),
                Input::Quarantine(fingerprint, quarantine) => lane.handle_quarantine(now, fingerprint, quarantine),
                Input::TryEnded(shard, ended) => lane.handle_try_ending(now, shard, &ended.0, ended.1),
                Input::LacksId(lacks_id) => lane.handle_lack_of_id(lacks_id),
                Input::Shutdown => lane.handle_shutdown(now),
            }
        }
        // As in a node, clients' input gathers until it is due, and what has been started is finished before it is read.
        let has_calls = now.moment >= lane.clients_due() && self.sockets.has_unread();
        if !was_idle && (has_calls || lane.has_work()) {
            lane.finish(now, &mut Recorder(effects));
        }
        // Handlers may take time, and replies leave only when the finish or the turn that made them ends.
        let finished = (effects.len(), self.stages.time_within(now.moment));
        if has_calls {
            self.read_clients(now);
        }
        let mut deadline = self.lane.turn(now, &mut Recorder(effects));
        for effect in &*effects {
            if let Effect::Client(connection, NodeMessage::Reply(reply)) = effect {
                self.sockets.note_reply(&self.lane, now.moment, *connection, reply);
            }
        }
        let send = |connection| effects.push(Effect::HandOver(Box::new(connection)));
        deadline = deadline.min(self.sockets.hand_over(&mut self.lane, now.moment, send));
        if self.sockets.has_unread() {
            deadline = deadline.min(self.lane.clients_due());
        }
        let sleep = deadline - now.moment;
        for at in 0..effects.len() {
            let left = if at < finished.0 { finished.1 } else { self.stages.time_within(now.moment) };
            if let Effect::Client(connection, NodeMessage::Reply(reply)) = &effects[at]
                && let Err(how) = self.stages.check_reply(left, *connection, reply)
            {
                effects.push(Effect::WrongStages(how));
            }
        }
        self.spins = if was_idle && !has_calls && sleep.is_zero() { self.spins + 1 } else { 0 };
        self.lane.ledger().sleep(deadline);
        sleep
    }

    fn read_clients(&mut self, now: Now) {
        let (lane, caller) = (&mut self.lane, Caller::new("", Role::Operator));
        for (connection, input) in self.sockets.read() {
            match input {
                FromClient::Message(message) => match *message {
                    ClientMessage::Call(mut call) => {
                        // Each client is a subject of its own, so that it can meet its bound alone.
                        let role = if call.client.starts_with(AS_PLAYER) { Role::Player } else { caller.role };
                        let caller = Caller::new(call.client.clone(), role);
                        // A player is told no stages.
                        if role != Role::Player {
                            self.stages.note_call(self.stages.time_within(now.moment), connection, &caller, &call);
                        }
                        lane.handle_call(now, connection, &caller, &mut call, usize::MAX)
                    }
                    ClientMessage::Subscribe { context, from, incarnation, cluster: Some(number @ AS_VISITOR..) } => {
                        let role = loom_protocol::visit::ticket_at(&context).map_or(Role::Player, |_| caller.role);
                        let caller = Caller::new(visitor_name(number - AS_VISITOR), role);
                        lane.handle_subscribe(
                            now,
                            connection,
                            &caller,
                            context,
                            Start { from, incarnation, cluster: None },
                        )
                    }
                    ClientMessage::Subscribe { context, from, incarnation, cluster } => {
                        lane.handle_subscribe(now, connection, &caller, context, Start { from, incarnation, cluster })
                    }
                    ClientMessage::Withdraw(context) => lane.handle_withdrawal(connection, context),
                    ClientMessage::Unsubscribe(context) => lane.handle_unsubscribe(connection, &context),
                    ClientMessage::Mirror { id, context, from, identity } => {
                        let caller = match id % VIEWERS {
                            0 => caller.clone(),
                            player => Caller::new(viewer_name(player), Role::Player),
                        };
                        lane.handle_mirror(now, (connection, id), &caller, &context, from, identity);
                    }
                    ClientMessage::Sync { id, n } => lane.handle_sync(now, connection, id, n),
                    ClientMessage::Unmirror(id) => lane.handle_unmirror(connection, id),
                    ClientMessage::Guide => lane.handle_guide(connection),
                    ClientMessage::Auth(_) | ClientMessage::Ping => {}
                },
                FromClient::Congestion(congested) => lane.handle_congestion(connection, congested),
                FromClient::Close => lane.handle_close(connection),
            }
        }
        lane.handle_clients_read(now.moment, self.sockets.has_unread());
    }
}

/// No tokens are simulated, so a mirror's id says whose it is. The remainder by this is its player's number, or 0 for an
/// operator.
pub(crate) const VIEWERS: u32 = 8;

/// The subject of the player with this number.
pub(crate) fn viewer_name(player: u32) -> String {
    format!("p{player}")
}

struct Recorder<'a>(&'a mut Vec<Effect>);

impl Transport for Recorder<'_> {
    fn send_packet(&mut self, to: NodeId, lane: LaneKey, class: PacketClass, packet: Vec<u8>) {
        self.0.push(Effect::Packet(to, lane, class, packet));
    }

    fn send_client(&mut self, connection: ConnectionId, message: &NodeMessage) {
        self.0.push(Effect::Client(connection, message.clone()));
    }

    fn close_client(&mut self, connection: ConnectionId) {
        self.0.push(Effect::Close(connection));
    }
}

impl Driver for Recorder<'_> {
    fn answer_operator(&mut self, id: OperatorRequestId, response: OperatorResponse) {
        self.0.push(Effect::Operator(id, response));
    }

    fn try_task(&mut self, shard: ShardId, task: Box<TaskTry>) {
        self.0.push(Effect::TryTask(shard, task));
    }

    fn learn_address(&mut self, node: NodeId, _: &str) {
        self.0.push(Effect::LearnAddress(node));
    }

    fn greet(&mut self, address: &str) {
        self.0.push(Effect::Greet(address.to_owned()));
    }

    fn dial(&mut self, node: NodeId) {
        self.0.push(Effect::Dial(node));
    }

    fn ban_subject(&mut self, subject: &str, until_ms: u64) {
        self.0.push(Effect::Ban(subject.to_owned(), until_ms));
    }

    fn halt(&mut self, reason: String) {
        self.0.push(Effect::Halt(reason));
    }
}

/// Connections have no tokens here. A `subscribe` is a visitor's if its `cluster` is this plus the visitor's number. To outputs it then
/// subscribes as a player, and to a visit as the operator that its calls come from.
pub const AS_VISITOR: u64 = 1 << 60;
/// A call is a player's if its client's name starts with this.
const AS_PLAYER: &str = "as-player.";

pub(crate) fn visitor_name(number: u64) -> String {
    format!("visitor{number}")
}
