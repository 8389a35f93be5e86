//! Joins the cluster layer to the lane: gossip to the post, stewards to copies, balancers to engines, and operators
//! to all of them. The decisions are `loom_cluster`'s; this module only carries them out.

mod care;
mod gauges;
mod operator;
mod set_aside;
mod survey;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use compact_str::format_compact;
use loom_cluster::{Action, Directory, FormerCluster, Health, Membership};
use loom_engine::{AdminOp, Purpose, Request, RequestId};
use loom_protocol::{Call, Caller, Encoding, NodeMessage, Path, Payload, Role};
use loom_replica::{CLUSTER_ID_METADATA, Disk, DiskError, Replica};
use loom_units::{GenerationId, LaneKey, Moment, NodeId, Now, ShardId};
use serde::{Deserialize, Serialize};

use crate::copy::Copy;
use crate::gateway::ERRANDS;
use crate::packet::{Letter, Peer};
use crate::{Driver, Lane, NodeSettings, OperatorRequest, OperatorRequestId, OperatorResponse};
use care::Care;
use gauges::SlowGauges;
use operator::OperatorDesk;
use survey::{Finding, Question};

/// The name of the note in which the membership keeps what it knows.
const NOTE: &str = "cluster";
/// How many of its moves, and of its failovers, a lane remembers.
const HISTORY: usize = 4096;
/// How often an operator's word that nodes are lost is repeated to copies that have no leader.
const REMINDER: Duration = Duration::from_millis(250);

/// From one lane's control to another's.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// The only kind that is taken from a node of no cluster, or of another.
    Membership(loom_cluster::Message),
    /// Asks the process of this generation to drain.
    Drain {
        generation: GenerationId,
    },
    Ask {
        ticket: u64,
        question: Question,
    },
    Tell {
        ticket: u64,
        findings: Vec<Finding>,
    },
    /// An operator's word that this shard may go on without what it has lost.
    Salvage(ShardId),
    /// An operator waits for this shard's home to lead it again.
    Recall(ShardId),
}

impl Message {
    /// Such a message must not hold up the vital ones.
    pub(crate) fn may_be_large(&self) -> bool {
        matches!(self, Self::Tell { .. })
    }
}

/// What the operator's desk wants done in the next turn.
enum Effect {
    Answer(OperatorRequestId, OperatorResponse),
    /// An answer that grows with the cluster, and so is written off the lane.
    Report(OperatorRequestId, Box<dyn FnOnce() -> serde_json::Value + Send>),
    Send(NodeId, LaneKey, Message),
    AdminOp {
        ticket: u64,
        context: Path,
        op: AdminOp,
    },
}

pub(crate) struct Control {
    pub(crate) membership: Membership,
    pub(crate) stopping: bool,
    operator: OperatorDesk,
    slow_gauges: SlowGauges,
    effects: Vec<Effect>,
    cared_for: BTreeMap<ShardId, Care>,
    moves: VecDeque<Finding>,
    failovers: VecDeque<Finding>,
    /// The shape of the directory when the copies were last told what it means for them.
    briefed_shape: u64,
    next_reminder: Moment,
    /// Whether the disk is writing the note, and the newer one that waits for that.
    saving: Option<Option<Vec<u8>>>,
    /// The cluster's id as the disk has it, apart from the note.
    saved_cluster: Option<u64>,
    next_discard: Moment,
    /// Nothing is due before this, unless something arrives. It keeps all this off the path of events.
    due: Moment,
}

impl Control {
    pub(crate) fn new(now: Now, node: &NodeSettings, lane: usize, disk: &dyn Disk) -> Result<Self, DiskError> {
        let identity = &node.identity;
        let note = match (lane == 0).then(|| disk.read_metadata(NOTE)) {
            // Gossip tells it all again.
            None | Some(Err(DiskError::Damaged(_))) => None,
            Some(note) => note?,
        };
        let former = if lane == 0 { read_former_cluster(disk)? } else { None };
        let mut membership = Membership::new(now.moment, identity, lane, note.as_deref());
        if let Some(former) = former {
            membership.recall(former);
        }
        Ok(Self {
            membership,
            stopping: false,
            operator: OperatorDesk::new(NodeId::of(&identity.name), identity.generation),
            slow_gauges: SlowGauges::default(),
            effects: Vec::new(),
            cared_for: BTreeMap::new(),
            moves: VecDeque::new(),
            failovers: VecDeque::new(),
            briefed_shape: 0,
            next_reminder: Moment::NEVER,
            saving: None,
            saved_cluster: former.and_then(|former| former.id),
            next_discard: now.moment,
            due: now.moment,
        })
    }

    pub(crate) fn directory(&self) -> &Directory {
        self.membership.directory()
    }

    /// Something has arrived that the next turn must look at.
    pub(crate) fn wake(&mut self) -> &mut Self {
        self.due = Moment::default();
        self
    }

    pub(crate) fn handle_request(&mut self, now: Moment, id: OperatorRequestId, request: &OperatorRequest) {
        self.operator.handle_request(now, id, request, &mut self.membership, &mut self.effects);
    }

    /// The gateway's answer to an op.
    pub(crate) fn handle_admin_op(&mut self, now: Moment, message: NodeMessage) {
        if let NodeMessage::Reply(reply) = message
            && let Ok(ticket) = reply.client.parse()
        {
            self.operator.handle_admin_op(now, ticket, reply.outcome);
        }
    }

    pub(crate) fn handle_note_saved(&mut self, name: &str, disk: &dyn Disk) {
        if name == NOTE
            && let Some(Some(newer)) = self.saving.take()
        {
            self.save(newer, disk);
        }
    }

    fn save(&mut self, note: Vec<u8>, disk: &dyn Disk) {
        match &mut self.saving {
            Some(waiting) => *waiting = Some(note),
            None => {
                disk.write_metadata(NOTE, note);
                self.saving = Some(None);
            }
        }
        // After the note: a crash in between must not look like the loss of a log.
        let cluster = self.directory().charter().map(|charter| charter.cluster);
        if let Some(id) = cluster.filter(|_| cluster != self.saved_cluster) {
            disk.write_metadata(CLUSTER_ID_METADATA, id.to_le_bytes().to_vec());
            self.saved_cluster = cluster;
        }
    }
}

fn read_former_cluster(disk: &dyn Disk) -> Result<Option<FormerCluster>, DiskError> {
    match disk.read_metadata(CLUSTER_ID_METADATA) {
        Ok(note) => Ok(note.map(|bytes| FormerCluster { id: bytes.try_into().ok().map(u64::from_le_bytes) })),
        Err(DiskError::Damaged(_)) => Ok(Some(FormerCluster { id: None })),
        Err(error) => Err(error),
    }
}

impl Lane {
    pub(crate) fn take_control(&mut self, now: Now, from: Peer, is_ours: bool, message: Message) {
        let control = self.control.wake();
        match message {
            Message::Membership(message) => control.membership.handle_message(now.moment, from.0, message),
            _ if !is_ours && from.0 != self.host.node => {}
            Message::Drain { generation } if generation == self.node.identity.generation => {
                control.membership.start_draining(now.moment)
            }
            Message::Drain { .. } => {}
            Message::Salvage(shard) => {
                self.copies.get_mut(&shard).into_iter().for_each(|copy| copy.replica.salvage(now.moment))
            }
            Message::Recall(shard) => {
                control.cared_for.get_mut(&shard).into_iter().for_each(|care| care.steward.recall(now.moment))
            }
            Message::Tell { ticket, findings } => {
                control.operator.handle_findings(now.moment, ticket, (from.0, from.1), findings)
            }
            Message::Ask { ticket, question } => {
                let findings = self.answer(now.moment, &question);
                self.router.post.send(from, Letter::Control(Box::new(Message::Tell { ticket, findings })));
            }
        }
    }

    /// Does what is due for the cluster, and returns when to call again.
    pub(crate) fn poll_control(&mut self, now: Now, driver: &mut impl Driver) -> Moment {
        self.follow_engines(now);
        if now.moment < self.control.due {
            return self.control.due;
        }
        let mut due = self.care_for_shards(now).min(self.control.membership.turn(now.moment));
        let control = &mut self.control;
        while let Some(action) = control.membership.poll_action() {
            match action {
                Action::Send { to, lane, message } => {
                    control.effects.push(Effect::Send(to, lane, Message::Membership(message)))
                }
                Action::Greet(address) => driver.greet(&address),
                Action::LearnAddress(node, address) => driver.learn_address(node, &address),
                Action::Save(note) => control.save(note, &*self.host.disk),
                Action::InitEnded(verdict) => control.operator.handle_init_end(verdict),
                Action::Halt(advice) => driver.halt(advice),
            }
        }
        due = due.min(control.operator.turn(now.moment, control.membership.directory(), &mut control.effects));
        for effect in std::mem::take(&mut control.effects) {
            match effect {
                Effect::Answer(id, response) => driver.answer_operator(id, response),
                Effect::Report(id, write) => driver
                    .answer_operator_at_length(id, Box::new(move || OperatorResponse { status: 200, body: write() })),
                Effect::Send(node, lane, message) => {
                    self.router.post.send(Peer(node, lane), Letter::Control(Box::new(message)))
                }
                Effect::AdminOp { ticket, context, op } => self.send_admin_op(now, ticket, context, op),
            }
        }
        self.refresh_gauges(now.moment);
        self.tell_copies_of_health();
        self.discard_what_is_rebuilt(now.moment);
        self.control.due = due.min(self.brief_copies(now.moment));
        self.control.due
    }

    /// Each op is a client of its own, so that none waits for another.
    fn send_admin_op(&mut self, now: Now, ticket: u64, to: Path, op: AdminOp) {
        let (client, args) = (format_compact!("{ticket}"), Payload::empty_object(Encoding::Json));
        let request = Request {
            id: RequestId::default(),
            purpose: Purpose::Admin(Box::new(op)),
            caller: Caller { subject: Default::default(), role: Role::Operator },
            call: Call { client, seq: 1, at: now.unix_ms, ack: 0, to, event: "op".into(), args },
            home: None,
            after: None,
            arrived_ms: now.unix_ms,
        };
        let (calls, _, mut desk) = self.gateway(now.moment);
        calls.take(&mut desk, ERRANDS, request);
    }

    fn tell_copies_of_health(&mut self) {
        let directory = self.control.directory();
        for (&shard, Copy { replica, .. }) in &mut self.copies {
            let healthy = directory.shard(shard).map_or(0, |record| directory.healthy_copies(record).count());
            replica.handle_healthy_replicas(healthy);
        }
    }

    /// Founds this lane's shard, tells the router of new leaders and copies of lost nodes. Returns when to do so again.
    fn brief_copies(&mut self, now: Moment) -> Moment {
        let Control { membership, briefed_shape, next_reminder, .. } = &mut self.control;
        let directory = membership.directory();
        if !membership.is_settled() || (*briefed_shape == directory.shape() && now < *next_reminder) {
            return if membership.is_settled() { *next_reminder } else { Moment::NEVER };
        }
        (*briefed_shape, *next_reminder) = (directory.shape(), Moment::NEVER);
        self.router.follow(directory);
        let is_lost = |&node: &NodeId| directory.node(node).is_some_and(|node| node.health == Health::Lost);
        let is_here = |shard: ShardId| self.router.post.is_me(Peer(self.host.node, shard.lane()));
        for shard in directory.shards().filter(|it| !it.is_founded() && it.home == self.host.node && is_here(it.id)) {
            if !shard.is_abandoned() && !self.copies.contains_key(&shard.id) {
                let replica = Replica::found(now, self.host.clone(), shard.id, &shard.members, self.random.next_u64());
                self.copies.insert(shard.id, Copy::new(replica));
            }
        }
        for (&shard, Copy { replica, .. }) in &mut self.copies {
            // A founding may also be forgotten, if every node stops before it has saved the record.
            let record = directory.shard(shard);
            if record.is_none_or(|record| record.is_abandoned()) {
                replica.abandon_founding(now, record.is_some_and(|record| record.home == self.host.node));
                *next_reminder = now + REMINDER;
            }
        }
        for (&shard, Copy { replica, .. }) in &mut self.copies {
            let listed = directory.shard(shard).into_iter().flat_map(|shard| shard.members.iter().copied());
            let mut lost: Vec<_> = replica.members().all().chain(listed).filter(is_lost).collect();
            lost.sort_unstable();
            lost.dedup();
            if !lost.is_empty() {
                *next_reminder = now + REMINDER;
                if replica.leader().is_none() {
                    replica.declare_lost(&lost);
                }
            }
        }
        *next_reminder
    }
}

fn remember(history: &mut VecDeque<Finding>, finding: Finding) {
    if history.len() == HISTORY {
        history.pop_front();
    }
    history.push_back(finding);
}

fn name_of(directory: &Directory, node: NodeId) -> String {
    directory.node(node).map_or_else(|| format!("{node:?}"), |node| node.name.clone())
}

/// For JSON, where an `f32` would show digits that mean nothing.
fn rounded(figure: f32, decimals: i32) -> f64 {
    (f64::from(figure) * 10f64.powi(decimals)).round() / 10f64.powi(decimals)
}
