//! What clients and nodes say to each other, apart from how it is encoded.
//!
//! The serde derives here serve messages between nodes. The forms that clients see are written by the codecs.

use std::fmt;
use std::num::NonZeroU32;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use compact_str::CompactString;
use serde::{Deserialize, Serialize};

use crate::Path;
use crate::timing::Stages;

/// The largest call that a node accepts.
pub const MAX_CALL_BYTES: usize = 1 << 20;

/// From a client to a node.
///
/// ```
/// use loom_protocol::{ClientMessage, Encoding};
///
/// let mut messages = Vec::new();
/// let frame = br#"{"op": "unsubscribe", "context": "/room:hall"}"#;
/// Encoding::Json.decode_client_frame(frame, |message| messages.push(message));
/// assert_eq!(messages, [Ok(ClientMessage::Unsubscribe("/room:hall".parse()?))]);
/// # Ok::<(), loom_protocol::BadPath>(())
/// ```
#[derive(Clone, Debug, PartialEq)]
pub enum ClientMessage {
    /// Asks for an event.
    Call(Call),
    /// Asks for a context's outputs.
    Subscribe {
        /// Whose outputs.
        context: Path,
        /// The first one wanted; by default, the next to be emitted.
        from: Option<u64>,
        /// To resume a subscription: the incarnation that it was confirmed with.
        incarnation: Option<u64>,
        /// To resume a subscription: the cluster that it was confirmed by. A new one gives 0, to be told which that is.
        cluster: Option<u64>,
    },
    /// Ends a subscription.
    Unsubscribe(Path),
    /// The same, but a request that has had no answer gets a retryable error. So its client knows when nothing more will come.
    Withdraw(Path),
    /// Asks for a copy of a context's view, and for every change to it.
    Mirror {
        /// The client's name for the mirror, which it never uses again on this connection.
        id: u32,
        /// The context's path. If it is malformed, only this mirror is refused.
        context: String,
        /// The stamp of the copy that the client has already.
        from: Option<Stamp>,
        /// To resume or follow a mirror: the [identity](MirrorUpdate::identity) of the context that it shows.
        identity: Option<u64>,
    },
    /// Asks for an update that reflects every event which has been answered.
    Sync {
        /// The mirror.
        id: u32,
        /// It rises, and comes back in the update.
        n: u64,
    },
    /// Ends the mirror with this id.
    Unmirror(u32),
    /// Presents a token.
    Auth(String),
    /// Asks for another `hello`, at once. It stands in for the WebSocket ping that browsers can't send.
    Ping,
    /// Asks for a [`Via`](NodeMessage::Via) whenever what this connection watches has a better place.
    Guide,
}

/// From a node to a client.
///
/// ```
/// use loom_protocol::{Encoding, NodeMessage};
///
/// let mut messages = Vec::new();
/// let frame = br#"{"op": "gap", "context": "/room:hall", "next": 8}"#;
/// Encoding::Json.decode_node_frame(frame, |message| messages.push(message))?;
/// assert!(matches!(messages[..], [NodeMessage::Gap { next: 8, .. }]));
/// # Ok::<(), loom_protocol::BadFrame>(())
/// ```
#[derive(Clone, Debug, PartialEq)]
pub enum NodeMessage {
    /// Opens every connection.
    Hello {
        /// The node's name.
        node: String,
        /// The clock for [`Call::at`], in Unix ms.
        time: u64,
    },
    /// Answers a call.
    Reply(Reply),
    /// How many calls the whole connection should have in flight, until it is told otherwise.
    Window(NonZeroU32),
    /// Confirms a subscription.
    Subscribed {
        /// Whose outputs.
        context: Path,
        /// The number of the first output that will follow.
        next: u64,
        /// Tells this context from others that have lived at its path, or will.
        incarnation: u64,
        /// If the client has asked: tells this cluster from one that replaces it, and numbers its outputs afresh.
        cluster: Option<u64>,
    },
    /// Something that an event emitted. Shared, since many subscribers get the same one.
    Output(Arc<Output>),
    /// Earlier outputs are no longer kept.
    Gap {
        /// Whose outputs.
        context: Path,
        /// The number of the first output that will follow.
        next: u64,
    },
    /// Some outputs were for other players. On the wire this is a gap with a mark.
    Withheld {
        /// Whose outputs.
        context: Path,
        /// The number of the first output that may follow.
        next: u64,
    },
    /// A confirmed subscription has ended. Unlike an [`Error`](Self::Error), this answers no request.
    Ended {
        /// Whose outputs.
        context: Path,
        /// Why.
        error: CallError,
    },
    /// Where to watch a context, and to send the calls within it. Only a client that has [asked](ClientMessage::Guide) is told.
    Via {
        /// What the connection subscribes to, or mirrors.
        context: Path,
        /// The `host:port` of that node, unless it is this one.
        via: Option<CompactString>,
    },
    /// An update of a mirror, or a part of one.
    Update(MirrorUpdate),
    /// A mirror is refused, or has ended.
    MirrorError {
        /// The mirror.
        id: u32,
        /// Why.
        error: CallError,
    },
    /// A refused subscription, or a frame that can't be tied to an event.
    Error {
        /// The subscription's context, if it was one.
        context: Option<Path>,
        /// What was wrong.
        error: CallError,
    },
}

/// A request for one event.
///
/// ```
/// let body = br#"{"client": "c1", "seq": 1, "at": 1800000000000, "to": "/room:hall", "event": "look", "args": {}}"#;
/// let call = loom_protocol::decode_http_call(body, || unreachable!("the call has an id")).unwrap();
/// assert_eq!((call.to.as_str(), call.event.as_str(), call.seq), ("/room:hall", "look", 1));
/// ```
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    /// With `seq`, the event's id. 1 to 64 bytes.
    pub client: CompactString,
    /// Counts from 1.
    pub seq: u64,
    /// When the event was first sent, in Unix ms.
    pub at: u64,
    /// The client holds the outcomes of all its events up to here; 0 if it says nothing.
    pub ack: u64,
    /// The target.
    pub to: Path,
    /// The event's name.
    pub event: CompactString,
    /// The event's arguments.
    pub args: Payload,
}

/// The answer to a [`Call`].
///
/// ```
/// use loom_protocol::{NodeMessage, Outcome};
///
/// fn receive(message: NodeMessage) {
///     if let NodeMessage::Reply(reply) = message {
///         let committed = matches!(reply.outcome, Outcome::Ok(..));
///         println!("Call {} of {} committed: {committed}", reply.seq, reply.client);
///     }
/// }
/// ```
#[derive(Clone, Debug, PartialEq)]
pub struct Reply {
    /// As in the call.
    pub client: CompactString,
    /// As in the call.
    pub seq: u64,
    /// What became of it.
    pub outcome: Outcome,
    /// The `host:port` of a node that serves this context without a further hop.
    pub via: Option<CompactString>,
    /// Which lane of that node does, if it has several. Without `via`, it is another lane of the node that replies.
    pub lane: Option<u8>,
    /// Where the time went, if the call was slow and its caller is no player. Calls that went the same way share it.
    pub stages: Option<Arc<Stages>>,
    /// How many calls this client should have in flight, until it is told otherwise.
    pub window: Option<NonZeroU32>,
}

/// The nearest window to a number that a node has sent.
pub(crate) fn window_of(calls: u64) -> NonZeroU32 {
    NonZeroU32::new(calls.try_into().unwrap_or(u32::MAX)).unwrap_or(NonZeroU32::MIN)
}

/// What became of a call.
///
/// ```
/// use loom_protocol::Outcome;
///
/// fn should_send_again(outcome: &Outcome) -> bool {
///     match outcome {
///         Outcome::Ok(..) | Outcome::Rejected(..) => false,
///         Outcome::Error(error) => error.code.is_retryable(),
///     }
/// }
/// ```
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// The event committed, with this result.
    Ok(Stamp, Payload),
    /// The event took its place in the order and changed nothing.
    Rejected(Stamp, Box<Rejection>),
    /// This copy of the call has no place in the order, or none that is known yet.
    Error(Box<CallError>),
}

/// Why an event changed nothing.
///
/// ```
/// let rejection = loom_protocol::Rejection::new("too_poor", "The guest has only 3 coins.");
/// assert_eq!(rejection.code, "too_poor");
/// assert_eq!(rejection.moved_to, None);
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rejection {
    /// The application's code, or `no_such_context` or `handler_failed`.
    pub code: CompactString,
    /// For people.
    pub message: String,
    /// With `no_such_context`: where the context went, if it changed owner lately.
    pub moved_to: Option<Path>,
    /// The named fields of the application's refusal, as an object, if it has any.
    pub fields: Option<Box<serde_json::Value>>,
}

impl Rejection {
    /// A rejection with this code and message.
    pub fn new(code: &str, message: impl Into<String>) -> Self {
        Self { code: code.into(), message: message.into(), moved_to: None, fields: None }
    }
}

/// Why a call or a subscription was not served.
///
/// ```
/// use loom_protocol::{CallError, ErrorCode, Outcome};
///
/// let error = CallError::new(ErrorCode::Forbidden, "only a server may send `fund`");
/// assert_eq!(Outcome::from(error).http_status(), 403);
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{code:?}: {message}")]
pub struct CallError {
    /// For programs.
    pub code: ErrorCode,
    /// For people.
    pub message: String,
    /// With a retryable code: how long to wait first.
    pub after_ms: Option<u32>,
    /// With `no_such_context`: where the context went, if it changed owner lately. Only a gateway sets this, so it
    /// never passes between nodes.
    #[serde(skip)]
    pub moved_to: Option<Box<Path>>,
    /// With `overloaded`, in a reply: this copy of the call was not applied, and never will be. Clients see it as
    /// `"taken":false`. Only a gateway can know this, so it never passes between nodes.
    #[serde(skip)]
    pub is_declined: bool,
    /// With `unavailable`, in a reply: the call has not been applied, and won't be until the time comes near its `at`.
    /// Clients see it as `"early":true`.
    pub is_early: bool,
    /// With a retryable code, from a gateway: some shard may have applied this copy of the call, or may yet. It is
    /// never sent.
    #[serde(skip)]
    pub is_in_doubt: bool,
}

impl CallError {
    /// An error with this code and message, and the usual wait if it is retryable.
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        let after_ms = if code.is_retryable() { Some(50) } else { None };
        Self {
            code,
            message: message.into(),
            after_ms,
            moved_to: None,
            is_declined: false,
            is_early: false,
            is_in_doubt: false,
        }
    }

    /// Declines a copy of a call for good, and asks its client to send nothing new for `pause`.
    pub fn declined(message: impl Into<String>, pause: Duration) -> Self {
        let after_ms = Some(pause.as_micros().div_ceil(1000).try_into().unwrap_or(u32::MAX));
        Self { after_ms, is_declined: true, ..Self::new(ErrorCode::Overloaded, message) }
    }
}

impl From<CallError> for Outcome {
    fn from(error: CallError) -> Self {
        Self::Error(Box::new(error))
    }
}

/// The errors of `docs/protocol.md`.
///
/// ```
/// use loom_protocol::ErrorCode;
///
/// assert!(ErrorCode::Overloaded.is_retryable());
/// assert_eq!(ErrorCode::BadRequest.as_str(), "bad_request");
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The outcome is not known yet.
    Unavailable,
    /// A queue is full.
    Overloaded,
    /// The call or its arguments are malformed.
    BadRequest,
    /// The target has no such event.
    UnknownEvent,
    /// The call is over [`MAX_CALL_BYTES`].
    TooLarge,
    /// No valid token.
    Unauthorized,
    /// The token does not allow this.
    Forbidden,
    /// The id is older than the retry window, or its result was given up.
    Expired,
    /// Only for subscriptions: a call to a missing context is rejected instead.
    NoSuchContext,
    /// Only for an HTTP call without an id: it may have been applied, and its node has given up finding out.
    OutcomeUnknown,
}

impl ErrorCode {
    /// Whether the client should send the call again.
    pub fn is_retryable(self) -> bool {
        matches!(self, Self::Unavailable | Self::Overloaded)
    }
}

/// One of a context's outputs.
///
/// ```
/// use loom_protocol::{BadPayload, Output};
///
/// fn show(output: &Output) -> Result<String, BadPayload> {
///     Ok(format!("Output {} of {} is {}.", output.n, output.context, output.data.to_json()?))
/// }
/// ```
#[derive(Clone, Debug, PartialEq)]
pub struct Output {
    /// Where it was emitted.
    pub context: Path,
    /// Counts from 1, without holes.
    pub n: u64,
    /// The emitting event's.
    pub stamp: Stamp,
    /// What was emitted.
    pub data: Payload,
}

/// An event's place in the serial order. Clients see 32 hexadecimal digits, which sort the same way.
///
/// ```
/// use loom_protocol::Stamp;
///
/// let (earlier, later) = (Stamp { clock: 9, shard: 2 }, Stamp { clock: 10, shard: 1 });
/// assert!(earlier < later && earlier.to_string() < later.to_string());
/// assert_eq!(later.to_string().parse(), Ok(later));
/// ```
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stamp {
    /// A logical clock.
    pub clock: u64,
    /// The shard that drew it, which makes it unique.
    pub shard: u64,
}

impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}{:016x}", self.clock, self.shard)
    }
}

impl fmt::Debug for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// An application's value, left in the encoding that it came in until somebody needs another.
///
/// ```
/// use loom_protocol::{Encoding, Payload};
///
/// let payload = Payload::from_value(Encoding::Binary, &("torch", 3))?;
/// assert_eq!(payload.to_json()?.to_string(), r#"["torch",3]"#);
/// assert_eq!(payload.to_value::<(String, u32)>()?.1, 3);
/// # Ok::<(), loom_protocol::BadPayload>(())
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payload {
    /// How to read `bytes`.
    pub encoding: Encoding,
    /// One value.
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// How a [`Payload`], or a whole connection, is encoded.
///
/// ```
/// use loom_protocol::Encoding;
///
/// // A client names its encoding in the WebSocket's handshake.
/// assert_eq!(Encoding::from_subprotocol("loom.binary"), Some(Encoding::Binary));
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Encoding {
    /// JSON text.
    Json,
    /// For a payload, MessagePack with named fields. Results and outputs are always stored like this.
    Binary,
}

/// The id that a node makes up for an HTTP call that has none.
///
/// ```
/// use loom_protocol::{EventId, decode_http_call};
///
/// let mint = || EventId { client: "http-1".into(), seq: 1, at: 1_800_000_000_000 };
/// let call = decode_http_call(br#"{"to": "/", "event": "visit", "args": {}}"#, mint).unwrap();
/// assert_eq!(call.client, "http-1");
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EventId {
    /// As in [`Call`].
    pub client: CompactString,
    /// As in [`Call`].
    pub seq: u64,
    /// As in [`Call`].
    pub at: u64,
}

/// The highest id that a client may give a mirror. The lowest is 1.
pub const MAX_MIRROR_ID: u32 = (1 << 31) - 1;

/// One message of an update. An update is the messages up to one that has a stamp.
///
/// ```
/// use loom_protocol::{MirrorUpdate, Stamp};
///
/// let stamp = Some(Stamp::default());
/// let empty = MirrorUpdate { id: 1, changes: Vec::new(), stamp, synced: None, identity: None };
/// ```
#[derive(Clone, Debug, PartialEq)]
pub struct MirrorUpdate {
    /// The mirror.
    pub id: u32,
    /// In order. They are shared, since many mirrors get the same ones.
    pub changes: Vec<Arc<Change>>,
    /// Ends the update: the copy is then the view as it was at this stamp.
    pub stamp: Option<Stamp>,
    /// Answers every `sync` up to this number.
    pub synced: Option<u64>,
    /// With the stamp of a mirror's first update: tells its context from others of its name, wherever they go.
    pub identity: Option<u64>,
}

/// Replaces, adds or removes one member of a view.
///
/// ```
/// use loom_protocol::{Change, Encoding, Payload};
/// use serde_json::json;
///
/// let mut view = json!({"tax": 5});
/// let six = Payload::from_value(Encoding::Json, &6)?;
/// Change::new(["tax".into()].into(), Some(six)).apply(&mut view)?;
/// assert_eq!(view, json!({"tax": 6}));
/// # Ok::<(), loom_protocol::BadPayload>(())
/// ```
#[derive(Clone, Debug)]
pub struct Change {
    keys: Arc<[CompactString]>,
    value: Option<Payload>,
    /// Written once, however many connections get it.
    pub(crate) json: OnceLock<Vec<u8>>,
}

impl Change {
    /// Sets the member that `keys` lead to, or without a value removes it.
    pub fn new(keys: Arc<[CompactString]>, value: Option<Payload>) -> Self {
        Self { keys, value, json: OnceLock::new() }
    }

    /// The way to the member. If it is empty, the change is a snapshot.
    pub fn keys(&self) -> &Arc<[CompactString]> {
        &self.keys
    }

    /// The member's new value, unless it is removed.
    pub fn value(&self) -> Option<&Payload> {
        self.value.as_ref()
    }
}

impl PartialEq for Change {
    fn eq(&self, other: &Self) -> bool {
        self.keys == other.keys && self.value == other.value
    }
}

/// A number that a peer has given as a mirror's id, if it can be one.
pub(crate) fn mirror_id(number: u64) -> Result<u32, &'static str> {
    u32::try_from(number)
        .ok()
        .filter(|id| (1..=MAX_MIRROR_ID).contains(id))
        .ok_or("a mirror's id is from 1 to 2^31 - 1")
}
