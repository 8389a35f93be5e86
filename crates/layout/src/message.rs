//! What an engine hears from gateways and other engines, and says to them. Each direction has its own type.
//!
//! Any message may be lost, repeated or late. One that is sent *after commit* leaves only once everything that the
//! engine had written by then has committed, which also proves that the engine still led its shard.

pub mod binding;
mod multicast;
pub mod roll_call;
pub mod shared_tables;
pub mod view_stream;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use compact_str::CompactString;
use loom_protocol::{Call, CallError, Caller, ErrorCode, Outcome, Path, Payload, Rejection, Stamp};
use loom_units::{LaneKey, NodeId, ShardId, Term};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use self::binding::{Binding, Tenant};
pub use self::multicast::{Multicast, Viewing};
use self::roll_call::{Absentees, RollAnswer, RollCall};
use self::shared_tables::Sharing;
use self::view_stream::{ViewAsk, ViewFeed};
use crate::addressee::{Addressee, Eras, Place};
use crate::expiry::{Expiry, Floor};
use crate::lifetime::Dates;
use crate::replay::Replay;
use crate::routes::Route;
use crate::task::{TaskKey, TaskRef, TaskRemedy, TaskTry};

/// The gateway of one lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GatewayId(pub NodeId, pub LaneKey);

/// A message for an engine, with its sender.
#[derive(Clone, Debug)]
pub enum Incoming {
    /// From a gateway.
    Gateway(GatewayId, FromGateway),
    /// From the engine of a shard.
    Shard(Sender, BetweenShards),
}

/// The shard from which a message comes, and how far it had come when that left. Its receiver catches up before it reads on, so no
/// message can let an event see another's effect and yet get a lower stamp, or read older tables.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sender {
    /// The shard.
    pub shard: ShardId,
    /// Its clock.
    pub clock: u64,
    /// The revision of the shared tables that is in effect there.
    pub revision: u64,
}

impl Sender {
    /// A shard that has no news for anybody.
    pub fn behind(shard: ShardId) -> Self {
        Self { shard, clock: 0, revision: 0 }
    }
}

impl Incoming {
    #[inline]
    pub fn is_request(&self) -> bool {
        matches!(self, Self::Gateway(_, FromGateway::Request(_)) | Self::Shard(_, BetweenShards::FollowUp(_)))
    }
}

/// A message from an engine, with its receiver.
#[derive(Clone, Debug)]
pub enum Outgoing {
    /// For a gateway.
    Gateway(GatewayId, ToGateway),
    /// For several gateways. It is sent after commit.
    Gateways(Box<Multicast>),
    /// For the engine of this shard, wherever its leader is.
    Shard(ShardId, BetweenShards),
    /// For the node's executor of tasks. It is sent after commit.
    Task(Box<TaskTry>),
}

/// What a gateway says to an engine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromGateway {
    /// Asks the owner of a call's home to run it.
    Request(Rc<Request>),
    /// Starts or renews a gateway's interest in a context's outputs.
    Watch(Box<Watch>),
    /// Starts, renews or ends a stream of one part of a view.
    View(Box<ViewAsk>),
    /// Vouches for the visits of the gateway's clients.
    Roll(Box<RollCall>),
}

/// What an engine says to a gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToGateway {
    /// Answers a request.
    Response(RequestId, Response),
    /// Outputs, new or asked for. It is sent after commit.
    Feed(Box<Feed>),
    /// This shard does not own the path that a [`Watch`] named.
    Redirect(Path, Option<Route>),
    /// How many calls each client should have in flight here. It replaces the last such message.
    Allowances(Box<Allowances>),
    /// News of a stream of one part of a view.
    View(Box<ViewFeed>),
    /// News of the roll with this number.
    Roll(u64, Box<RollAnswer>),
}

/// What one engine says to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BetweenShards {
    /// Asks the owner of a follow-up's receiver to run it. It is sent after commit.
    FollowUp(Rc<Request>),
    /// Answers a follow-up.
    FollowUpResponse(RequestId, Response),
    /// The sender of follow-ups has no more use for their retry records. It is sent after commit.
    Release(Box<Release>),
    /// Finds out whom follow-ups are for.
    Binding(Box<Binding>),

    /// Calls a method on behalf of an event that is coordinated elsewhere.
    Prepare(Box<Prepare>),
    /// Answers a [`Prepare`]. A final result is sent after commit.
    Answer(Box<Answer>),
    /// Ends an attempt at a participant. Unless it aborts, it is sent after commit.
    Resolve(Box<Resolution>),
    /// The participant has applied the resolution. It is sent after commit.
    Resolved(AttemptId),
    /// Asks a coordinator what became of an attempt.
    QueryStatus {
        /// The attempt.
        attempt: AttemptId,
        /// An older event waits for it: abort it, unless it is decided.
        wound: bool,
    },
    /// Tells a coordinator that other events have to wait for its locks or barriers, so that its sweeps should rest.
    HeldUp,

    /// Asks a shard to stop writes beneath a path, for a snapshot read.
    RaiseBarrier(Box<RaiseBarrier>),
    /// Answers a [`RaiseBarrier`].
    BarrierRaised(Box<BarrierRaised>),
    /// Every shard has stopped writes. The receiver is to turn the barrier with this clock into a snapshot at this
    /// stamp, and let writes go on.
    Cut(AttemptId, u64, Stamp),

    /// Proposes a move to its target.
    Offer(Box<Offer>),
    /// The target is ready for the pages, or says why it won't take them. The chunks are to repeat its number.
    Accept(AttemptId, Result<u64, MoveError>),
    /// The next stretch of a move's pages and writes.
    Chunk(Box<Chunk>),
    /// The target has committed this many chunks. It is sent after commit.
    Stored(AttemptId, u64),
    /// Tells the shard of a subtree's owner where the subtree is now, to shorten the way there.
    Relocated(Box<Route>),

    /// The result of a try goes after its task, which has left the shard that ordered it.
    StrayResult(Box<StrayResult>),
    /// How long the visits of a context that has changed owner have left. If it is lost, their times start afresh.
    Absentees(Box<Absentees>),

    /// Tells a move's source that the first route, which has no contexts, has since become part of the second. It is sent after
    /// commit, and passed on to earlier holders.
    Absorbed(Box<(Route, Route)>),
    /// Asks for `Absorbed`, in case that was lost.
    QueryLeftover(Box<LeftoverQuery>),

    /// Asks the shard of an address's owner whether the directory of names has heard of the departures from there.
    QueryRelisted(Box<Departed>),
    /// It has. This is sent after commit.
    Relisted(Box<Departed>),

    /// Brings the root's shared tables to every shard.
    Sharing(Box<Sharing>),

    /// A part of what a closed shard leaves to the root shard.
    Bequest(Box<Bequest>),
    /// The root shard has that shard's map up to this entry. It is sent after commit.
    Inherited(Box<Path>),
}

/// See [`BetweenShards::QueryRelisted`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Departed {
    pub asker: ShardId,
    pub address: Path,
    /// It is about the forwarding addresses that are dated before this Unix ms.
    pub before_ms: u64,
    pub redirects: u8,
}

/// The next entries of a closed shard's map. A bequest without any is the last, and has the shard retire.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bequest {
    pub routes: Vec<Route>,
    /// In the last: the commits of other shards on which it has relied.
    pub reliances: Vec<(ShardId, loom_units::Commit)>,
}

/// Goes from a shard that has a map entry to the present owner of its address.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeftoverQuery {
    pub asker: ShardId,
    pub entry: Route,
    pub hops_left: u8,
}

impl BetweenShards {
    /// Whether it has values that a handler has written, and that another is to read.
    #[inline]
    pub fn carries_values(&self) -> bool {
        matches!(self, Self::FollowUp(_) | Self::Prepare(_) | Self::Answer(_))
    }

    /// Whether its sender is waiting for something from the receiver, whose silence would so be a sign of trouble.
    pub fn expects_answer(&self) -> bool {
        match self {
            Self::FollowUp(_) | Self::Prepare(_) | Self::QueryStatus { .. } => true,
            Self::RaiseBarrier(_) | Self::Offer(_) | Self::Chunk(_) => true,
            Self::Bequest(bequest) => !bequest.routes.is_empty(),
            Self::Sharing(sharing) => matches!(**sharing, Sharing::Ask(_)),
            Self::Binding(binding) => matches!(**binding, Binding::Inquiry(_) | Binding::AskEra(_)),
            Self::Resolve(resolution) => resolution.stamp.is_some(),
            _ => false,
        }
    }
}

/// A sender's name for one sending of a [`Request`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestId(pub u64);

/// Who sent a [`Request`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Address {
    Shard(ShardId),
    Gateway(GatewayId),
}

/// Where the response to a [`Request`] goes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ReplyTo {
    pub address: Address,
    pub request: RequestId,
}

impl ReplyTo {
    #[inline]
    pub fn response(self, response: Response) -> Outgoing {
        match self.address {
            Address::Gateway(gateway) => Outgoing::Gateway(gateway, ToGateway::Response(self.request, response)),
            Address::Shard(shard) => Outgoing::Shard(shard, BetweenShards::FollowUpResponse(self.request, response)),
        }
    }
}

/// A job, among those of one engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JobId(pub u64);

/// An intent, among those of one shard: the shard's clock when it was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IntentId(pub u64);

/// One try at an event across shards, or at a move. It dies with its coordinator's term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId {
    /// The coordinator.
    pub shard: ShardId,
    /// Its term.
    pub term: Term,
    /// Unique within that term.
    pub number: u64,
}

/// A call, on its way to its home.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// The sender's name for this sending of the call.
    pub id: RequestId,
    /// What sort of call it is.
    pub purpose: Purpose,
    /// Who made it.
    #[serde(with = "loom_protocol::with_claims")]
    pub caller: Caller,
    /// The call.
    pub call: Call,
    /// Where it runs and is remembered, if not at its target.
    pub home: Option<Path>,
    /// The same client's call that must take effect first.
    pub after: Option<Predecessor>,
    /// When it reached its gateway, in Unix ms by the cluster's clock. It is earlier for a call that has been declined and
    /// has sat out its pause.
    pub arrived_ms: u64,
    /// Present if this sending may be declined for good.
    pub number: Option<SendingNumber>,
}

/// Makes sure that a sending is taken in at most once, however often and however late it arrives. So a response that
/// turns it away proves that it will never be applied.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SendingNumber {
    /// Only the engine of this term takes it in.
    pub term: Term,
    /// It does so only if this is above all that it has had from the same gateway.
    pub serial: u64,
}

impl Request {
    /// Where the call runs and is remembered.
    #[inline]
    pub fn home(&self) -> &Path {
        self.home.as_ref().unwrap_or(&self.call.to)
    }
}

/// See [`ToGateway::Allowances`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Allowances {
    /// For all of the shard.
    pub shard: Allowance,
    /// For the few units that are flooded.
    pub units: Vec<(Path, Allowance)>,
    /// Whether the shard is a guest.
    pub is_guest: bool,
}

/// How many calls each client should have in flight. It may be a fraction, which a connection's window can express.
///
/// It is kept as a logarithm, in steps of which [`Allowance::DOUBLING`] double it. Zero stands for one call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Allowance(pub i8);

impl Allowance {
    /// The steps that double it.
    pub const DOUBLING: i8 = 8;
    /// One call for every 128 clients.
    pub const NARROWEST: Self = Self(-7 * Self::DOUBLING);
    /// One call for each client.
    pub const ONE: Self = Self(0);
    /// That of a shard without a queue: 8,192 calls.
    pub const WIDEST: Self = Self(13 * Self::DOUBLING);

    /// So many steps wider, or narrower if they are negative.
    #[must_use]
    #[inline]
    pub fn stepped(self, steps: i32) -> Self {
        Self(i32::from(self.0).saturating_add(steps).clamp(Self::NARROWEST.0.into(), Self::WIDEST.0.into()) as i8)
    }

    /// The calls for each client.
    #[inline]
    pub fn calls(self) -> f32 {
        (f32::from(self.0) / f32::from(Self::DOUBLING)).exp2()
    }
}

/// The call that a pipelined one follows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Predecessor {
    /// Its `seq`.
    pub seq: u64,
    /// Its home, if that differs from its follower's.
    pub home: Option<Path>,
    /// Whether the gateway knows it for a query, and so sends the follower again whenever it sends this one again.
    pub is_query: bool,
}

/// What sort of call a [`Request`] carries.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Purpose {
    /// A client's event.
    Event,
    /// A handler's follow-up event, for this context.
    FollowUp(Box<(Addressee, Option<Box<Replay>>)>),
    /// An operator's business with the call's target. It leaves no retry record.
    Admin(Box<AdminOp>),
    /// A client's event that the gateway's build can't admit, though another build may have admitted an earlier copy. The
    /// leader looks for its retry record, and if there is none, admits or refuses it by its own build.
    Unadmitted,
    /// Such an event, which its home has denied with this error. The root shard knows every build, and so says whether that
    /// was the place to look for its retry record. It runs nothing.
    Denied(Box<CallError>),
    /// A client's event whose id another open call has. It gets its recorded outcome or `expired`, and runs nothing.
    Recall,
}

impl Purpose {
    #[inline]
    pub fn is_follow_up(&self) -> bool {
        matches!(self, Self::FollowUp(_))
    }

    /// Whether it is a client's event, admitted or not.
    #[inline]
    pub fn is_event(&self) -> bool {
        matches!(self, Self::Event | Self::Unadmitted | Self::Denied(_) | Self::Recall)
    }
}

/// An operator's business with a context. Each is rejected if the context is missing, and has a JSON result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AdminOp {
    /// Does nothing. The stamp names the shard that owns the context.
    Locate,
    /// Gives the context's fields, as an event would find them.
    Inspect,
    /// Moves the context, and gives `{"pause_ms":…}`. A target that refuses rejects it with `refused`.
    Move {
        /// The target.
        to: ShardId,
        /// For the record of moves.
        why: String,
    },
    /// One of the events that read a backup, which the call names. Its result is MessagePack.
    Backup,
    /// Retries or discards dead letters of the address, even if no context is there. Gives `{"found":…}`, with
    /// `"is_unfinished":true` if it has dealt with some, and the others need another call.
    DeadLetters {
        /// Which ones.
        numbers: Vec<u64>,
        /// What to do with them.
        remedy: Remedy,
    },
    /// The same for parked tasks.
    /// With `true`, also those that may have run under other keys before a restore.
    Tasks(Vec<(TaskKey, TaskRemedy)>, bool),
    /// Gives the context's fields without upgrading them.
    InspectStored,
    /// Upgrades the context's state if that is due, for a gateway that is to show it. Nobody awaits the result.
    Upgrade,
    /// A step of the root's `LIST_NAMES`. Its shard starts it, and nobody is answered.
    ListNames,
    /// Gives one entry of a map, as it is stored.
    InspectEntry {
        /// The map's name.
        field: String,
        /// The key, as views write it.
        key: String,
    },
}

/// What became of a [`Request`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    /// For the client. It is sent after commit, unless it is an error that says nothing about the state.
    Done(Outcome),
    /// This shard does not own the home, and knows this much of who does.
    NotOwner(Option<Box<Route>>),
    /// The predecessor is not here. Send the call again once that one's outcome is final.
    OutOfOrder,
    /// The follow-up can't be run here for now, for this reason. Nothing was applied or remembered.
    Postponed(Box<str>),
    /// There is no room for this numbered sending. Its client should pause for so long.
    Declined(Duration),
    /// The sending's number was not good, so it was not taken in, unless it has arrived before. With the highest serial
    /// that the engine has had from this gateway.
    Misnumbered(u64),
}

/// A call that waits keeps at most this many of its sendings, to give each its outcome.
pub const MAX_SENDINGS: usize = 8;

impl Response {
    /// For a sending that has had to make way for later ones. No gateway repeats a sending that is left unanswered.
    pub fn superseded() -> Self {
        Self::Done(
            CallError::new(ErrorCode::Unavailable, "the call is still waiting, and has been sent many times").into(),
        )
    }
}

/// See [`BetweenShards::Release`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Release {
    pub sender: Path,
    pub receiver: Path,
    pub client: CompactString,
    pub ack: u64,
    pub at: u64,
}

/// See [`BetweenShards::StrayResult`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StrayResult {
    /// Where to look for the task next.
    pub task: TaskRef,
    pub result: ByteBuf,
    /// The context that has the task.
    pub addressee: Addressee,
    /// How many shards have passed it on to this address.
    pub redirects: u8,
}

/// See [`FromGateway::Watch`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watch {
    /// Whose outputs.
    pub context: Path,
    /// Comes back in the answer. Not zero.
    pub token: u64,
    /// Asks for earlier outputs, from this number on.
    pub from: Option<u64>,
    /// Which of the contexts that have lived at the path. By default it is that of `from`, or else the current one.
    pub incarnation: Option<u64>,
    /// How many others are being read for the same connection. The more there are, the fewer outputs the answer has.
    pub rivals: usize,
    /// The gateway has lately missed feeds, and wants them straight from the shard.
    pub shuns_relays: bool,
}

/// See [`ToGateway::Feed`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Feed {
    /// Whose outputs.
    pub context: Path,
    /// That of the [`Watch`] that this answers; zero for new outputs.
    pub token: u64,
    /// The number of the incarnation that lives at the path, or else of the next to come.
    pub current: u64,
    /// Whether that one exists. Only an answer says.
    pub existence: Existence,
    /// The incarnation that was asked about, and that emitted `outputs`. Only an answer gives its bounds.
    pub incarnation: Incarnation,
    /// Outputs before this number are no longer kept.
    pub oldest: u64,
    /// The number that the next output will get.
    pub next: u64,
    /// The number of the first of `outputs`.
    pub first: u64,
    /// Consecutive outputs, as MessagePack.
    pub outputs: Vec<(Stamp, ByteBuf)>,
}

/// Whether a context lives at a path.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Existence {
    /// One does.
    Exists,
    /// None does. With where the last one went, if it changed owner lately.
    Missing(Option<Path>),
    /// An event across shards is creating or removing it, and may have been answered already.
    Unknown,
}

/// One context's stay at a path.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Incarnation {
    /// Rises at each path, and is never used twice there.
    pub number: u64,
    /// Outputs before this number are those of earlier incarnations.
    pub first: u64,
    /// How it ended, if it has.
    pub end: Option<End>,
}

impl Incarnation {
    /// Whether the output with this number is its own, or would be.
    #[inline]
    pub fn contains(&self, n: u64) -> bool {
        self.first <= n && self.end.as_ref().is_none_or(|end| n < end.next)
    }
}

/// A context was deleted, or changed owner.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct End {
    /// It emitted the outputs before this number.
    pub next: u64,
    /// Its new path.
    pub moved_to: Option<Path>,
}

/// How an attempt runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    /// With locks and intents.
    #[default]
    Locking,
    /// Holding nothing and changing nothing, only to learn that nothing stands in the way any more.
    DryRun,
    /// Reading the snapshot that was cut at this stamp.
    Snapshot(Stamp),
}

/// Decides conflicts by wound-wait: the lower is the older, and wins. An event keeps its priority through all its attempts.
pub type Priority = Stamp;

/// An intent, as its attempt's other parts know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IntentRef {
    pub shard: ShardId,
    pub id: IntentId,
    /// False if it has no effects, or they were undone. Its locks stay until the attempt ends all the same.
    pub applies: bool,
    pub disk_use: DiskUse,
}

/// What a part of an event does to the size of the pages. Full disks judge an event by the sum of these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUse {
    /// How many more bytes and contexts it leaves than it has found.
    pub bytes: i64,
    pub contexts: i32,
    /// Whether its shard's disks are too full for it, unless the event as a whole is a deletion.
    pub needs_deletion: bool,
}

/// Whether a part of an event may change anything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Writing {
    #[default]
    Allowed,
    /// The whole event only reads, so it may read a snapshot.
    Never,
    /// It is within a read-only method of an event that may write elsewhere.
    NotHere,
}

/// See [`BetweenShards::Prepare`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prepare {
    pub call: CallRef,
    pub mode: Mode,
    pub priority: Priority,
    pub timeouts: u32,
    /// The longest that the event's handlers have been seen to take, from one run of a caller to its next.
    pub longest_step: Duration,
    /// How long from now on the event may wait behind others before it is declined. None if it can't be declined.
    pub patience: Option<Duration>,
    pub writing: Writing,
    pub event: EventFacts,
    pub to: Path,
    pub method: CompactString,
    pub args: Payload,
    /// The attempt's earlier intents whose effects this call must see.
    pub earlier: Vec<IntentRef>,
    /// How many random numbers the event has drawn in the subtree so far.
    pub draws: DrawCounts,
    pub place: Place,
    /// What the event had spent before this call, if the callee is to go on counting from there.
    pub spent_before: Option<Box<Spent>>,
    /// Whether to answer [`PrepareResult::Provisional`] first.
    pub wants_provisional: bool,
}

/// The contexts in which an old build has read values without a later one's members, each with the name of one.
pub type PartlyRead = BTreeMap<Path, CompactString>;

/// How many random numbers each of these contexts has drawn in an event.
pub type DrawCounts = Vec<(Path, u64)>;

/// What a part of an event has used of the event's [limits](crate::limits).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Spent {
    pub steps: usize,
    pub written_bytes: usize,
    pub deleted_task_bytes: usize,
    /// What the upgrades of large contexts have written there.
    pub converted_bytes: usize,
    pub call_bytes: usize,
    pub calls_in_sequence: u32,
    /// Whether it has stored a [`Place`], and so holds only for a call at the same place.
    pub has_postmarks: bool,
    /// Whether a call from another shard has read a shared table.
    pub has_read_tables: bool,
}

impl Spent {
    /// Adds what a callee has spent, but for its calls in sequence, which may run beside others.
    pub fn add(&mut self, callee: Self) {
        self.steps = self.steps.saturating_add(callee.steps);
        self.written_bytes = self.written_bytes.saturating_add(callee.written_bytes);
        self.deleted_task_bytes = self.deleted_task_bytes.saturating_add(callee.deleted_task_bytes);
        self.converted_bytes = self.converted_bytes.saturating_add(callee.converted_bytes);
        self.call_bytes = self.call_bytes.saturating_add(callee.call_bytes);
        self.has_postmarks |= callee.has_postmarks;
        self.has_read_tables |= callee.has_read_tables;
    }

    /// How many of the limits it has passed that a caller checks for its callee.
    pub fn limits_passed(&self) -> usize {
        use crate::limits::{CALL_BYTES, CALLS_IN_SEQUENCE, DELETED_TASK_BYTES, EVENT_BYTES, EVENT_STEPS};
        let passed = [
            self.calls_in_sequence > CALLS_IN_SEQUENCE,
            self.steps >= EVENT_STEPS as usize,
            self.deleted_task_bytes > DELETED_TASK_BYTES,
            self.written_bytes > EVENT_BYTES,
            self.call_bytes > CALL_BYTES,
        ];
        passed.into_iter().map(usize::from).sum()
    }

    /// All that it has written, whichever limit that counts against.
    #[inline]
    pub fn stored_bytes(&self) -> usize {
        self.written_bytes + self.deleted_task_bytes + self.converted_bytes
    }

    /// The most that an intent with all of this would take.
    #[inline]
    pub fn logged_bytes(&self) -> usize {
        self.stored_bytes() + self.steps * crate::limits::LOGGED_BYTES_PER_STEP
    }
}

/// What is the same for all of an event's runs, on every shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EventFacts {
    #[serde(with = "loom_protocol::with_claims")]
    pub caller: Caller,
    pub time_ms: u64,
    /// How much later than `time_ms` it may really have been.
    pub maybe_later_ms: u64,
    pub seed: u64,
    /// The same for all of one client's events. A call has none until it is needed.
    pub client_hash: Option<u64>,
    /// That of the call with which the event began, for a quarantine. It has none until it calls another shard.
    pub fingerprint: Option<u64>,
    /// It is read-only, but has met state that must be upgraded.
    pub upgrades: bool,
    /// It does nothing but upgrade the root, so the contexts that it calls can't wait for that.
    pub upgrades_root: bool,
    /// If it is a repeating timer's event, how many periods that timer has skipped or failed.
    pub missed_periods: u64,
    /// It is the event of a task's result, which never waits for room for tasks.
    pub ends_task: bool,
    /// It may have run before, in a history that a restore has undone.
    pub replay: Option<Box<Replay>>,
    /// The revision of the shared tables that its present attempt reads.
    pub revision: u64,
    pub destinations: Option<Box<Destinations>>,
}

impl EventFacts {
    /// When a lifetime begins that the event starts.
    #[inline]
    pub fn dates(&self) -> Dates {
        Dates { earlier_ms: self.time_ms, later_ms: self.time_ms.saturating_add(self.maybe_later_ms) }
    }
}

/// Where an earlier attempt has attached the parcels with these fingerprints, though they were detached for another owner.
///
/// A former address is told where its context goes when that leaves. So such an event starts over, and then tells it the truth.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Destinations(pub BTreeMap<u64, Path>);

/// A parcel was attached elsewhere than the forwarding addresses say that its run has left. See [`Destinations`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Diversion {
    pub fingerprint: u64,
    pub bound_for: Path,
    pub attached_at: Path,
}

/// One call of one job, at the shard that made it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallRef {
    pub attempt: AttemptId,
    pub job: JobId,
    pub index: usize,
}

/// See [`BetweenShards::Answer`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub call: CallRef,
    pub result: PrepareResult,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PrepareResult {
    /// With the time that the call's handlers took, on every shard.
    Returned(Returned, Duration),
    NotOwner(Option<Route>),
    /// The call can't go on, so its event must start over.
    Lost(Setback),
    /// The call has run out of patience behind older events, and has been dropped. Its event is to be declined.
    CrowdedOut,
    /// What will be returned once the call's own intent has committed. The caller may make its next calls meanwhile,
    /// so that a sequence of them takes a round trip each and not a commit.
    Provisional(Returned, Duration),
    /// The call is getting on with a sequence of calls of its own, so its caller should wait longer.
    Working,
    /// The call waits at a shard that has just been busy with slow handlers, which explains its silence.
    Delayed,
}

/// Why an attempt is given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setback {
    /// A shard is silent, or the snapshot or the earlier intents that a call relies on are gone.
    Passing,
    /// Its snapshot has taken too much memory, as the next may well do.
    Outgrown,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Returned {
    pub result: Result<ByteBuf, Failure>,
    /// The committed intents of the call and of the calls that it made, in the order of their effects.
    pub intents: Vec<IntentRef>,
    pub clock: u64,
    /// The contexts that have drawn random numbers in the call.
    pub draws: DrawCounts,
    pub spent: Spent,
    /// The wrapping sum of the fingerprints of the parcels that the call has detached, less those that it has attached.
    pub loose_parcels: u64,
    pub diverted: Vec<Diversion>,
    pub partly_read: PartlyRead,
    /// The addresses and places of the follow-ups that the call has sent, and could not bind.
    pub open_sendings: Vec<(Path, Place)>,
}

impl Returned {
    #[inline]
    pub fn result_bytes(&self) -> usize {
        self.result.as_ref().map_or(0, |result| result.len())
    }
}

/// See [`BetweenShards::Resolve`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Resolution {
    pub attempt: AttemptId,
    /// None for an abort.
    pub stamp: Option<Stamp>,
    /// The latest that the time may have been at the decision, in Unix ms, if that is known and matters.
    pub decided_ms: Option<u64>,
    /// The intents whose effects to apply, in order. The attempt's others are dropped.
    pub apply: Vec<IntentId>,
    /// The revision of the shared tables that is in effect at the coordinator. A move's target must not serve an older one.
    pub revision: u64,
    /// What a moved subtree has written since the last chunk that its target has stored.
    pub remainder: Option<Rc<Chunk>>,
    /// Whom the event's open sendings are for, by their places, as far as its coordinator knows.
    pub tenants: BTreeMap<Place, Tenant>,
    /// Those of the coordinator, if this may be a move. What its addresses have forgotten goes with them.
    pub eras: Option<Eras>,
}

/// See [`BetweenShards::RaiseBarrier`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaiseBarrier {
    pub attempt: AttemptId,
    pub priority: Priority,
    pub timeouts: u32,
    pub prefix: Path,
    /// How far it goes.
    pub step: Step,
    /// Whether the cut is to be marked in the log, for a backup.
    pub is_backup: bool,
}

/// How far a [`RaiseBarrier`] goes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Stop nobody, and answer when the intents that write there now are gone.
    DryRun,
    /// Keep new intents out, and answer when none writes there.
    #[default]
    Drain,
    /// Then stop all writes, and answer.
    Stop,
}

/// See [`BetweenShards::BarrierRaised`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BarrierRaised {
    pub attempt: AttemptId,
    pub step: Step,
    pub clock: u64,
    /// The shard's map of the subtree, sorted, and whether its ownership ends at each entry.
    pub routes: Vec<(Route, bool)>,
}

/// See [`BetweenShards::Offer`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    /// The move.
    pub attempt: AttemptId,
    /// What is to move.
    pub prefix: Path,
    /// What the source's balancer tells the target's. Empty if an operator asked for the move.
    pub terms: Vec<u8>,
    /// The parts of the subtree that the source has given to others, and that stay with them.
    pub holes: Vec<Route>,
    /// The digests of the kinds in the source's log. The target's must have them all.
    pub kinds: Vec<u64>,
    /// The revision of the shared tables that the source reads, if it has any.
    pub revision: Option<u64>,
}

/// See [`BetweenShards::Chunk`]. A move's remainder is one too, and is stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
    pub attempt: AttemptId,
    /// From the acceptance. An offer that is repeated long after its move gets another, so the old chunks don't fit it.
    pub acceptance: u64,
    pub number: u64,
    pub batch: ByteBuf,
    /// Says that the copy is whole up to this chunk, and that the move may be decided.
    pub seal: Option<Seal>,
    /// With the seal: the floors that hold for all of the source's addresses.
    pub floors: Vec<(ByteBuf, Floor)>,
    /// The source's [`LAST_OLD_CALL`](crate::layout::LAST_OLD_CALL).
    pub last_old_call: Option<u64>,
    /// The source's `first_incarnation`.
    pub first_incarnation: u64,
}

impl Chunk {
    /// Whether the move may be decided once this chunk is stored.
    #[inline]
    pub fn is_last(&self) -> bool {
        self.seal.is_some()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Seal {
    pub expiry: Expiry,
    pub contexts: u64,
    pub dead_letters: u64,
    /// What the subtree's retry records count for, by account.
    pub charges: Vec<(ByteBuf, u64)>,
}

/// Who has made a rejection. An application's codes may be any, so the code does not tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rejecter {
    /// The event's method has returned it.
    Method,
    /// Loom has ended the event, whatever its handlers would have done: one has failed, say, or called a missing context.
    Loom,
}

/// Why a method gave no result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Failure {
    /// The event takes its place in the order and changes nothing.
    Rejected(Box<Rejection>, Rejecter),
    /// The method never started: it is unknown, or its arguments are malformed. Or it was undone, for want of room for its tasks,
    /// or of a later build that is being rolled out.
    Refused(CallError),
    /// A read-only event met state that must first be upgraded. The engine runs the event again, and no caller hears
    /// of this.
    Outdated,
    /// This build can't run the method, though another might: it can't read the state, say, or a watchdog quarantined
    /// the handler. A client's event is rejected with `handler_failed`. Timers and follow-ups are postponed.
    Unable(String),
}

impl Failure {
    /// A rejection of Loom's own.
    pub fn by_loom(rejection: Rejection) -> Self {
        Self::Rejected(Box::new(rejection), Rejecter::Loom)
    }
}

/// What an operator wants done with dead letters.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Remedy {
    /// Sends them again.
    Retry {
        /// Another receiver than the one that they had.
        to: Option<Path>,
        /// Whether to send those too whose receiver is unknown, to the contexts at their
        /// addresses.
        to_occupant: bool,
        /// Whether to send those too that may have been applied.
        even_if_applied: bool,
        /// Whether to send those too whose sending [may have been undone](crate::DeadLetter::may_be_undone).
        even_if_undone: bool,
        /// Whether to send those too that would lose the value of a retired argument.
        drop_retired: bool,
    },
    /// Gives them up.
    Discard,
}

/// Why a move changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum MoveError {
    /// It may well work a moment later.
    #[error("the move did not get through: a shard was busy with another, or did not answer")]
    Busy,
}
