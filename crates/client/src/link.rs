//! One WebSocket to one node. It moves frames, presents tokens and notices silence; the hub decides all else.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use futures_util::stream::{SplitSink, SplitStream};
use futures_util::{SinkExt, StreamExt};
use loom_net::{Address, Order};
use loom_protocol::{ClientMessage, Encoding, ErrorCode, NodeMessage, Outcome, Reply};
use serde_json::Value;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{self, ClientRequestBuilder, Message};
use tokio_tungstenite::{WebSocketStream, client_async_with_config};

use crate::silence::{Action, Pulse, Vigil};
use crate::token::{caller_of, expiry_ms};
use crate::transport::{ByteStream, Fault, Transport};

/// To connect, and then until `hello`. The hub does not wait this long before it tries another node as well.
const OPENING_TIMEOUT: Duration = Duration::from_secs(5);
/// When this many frames wait to be written, the hub holds calls back.
const QUEUED_FRAMES: usize = 64;
/// A result of 64 MiB may be many times as long in JSON.
const MAX_FRAME_BYTES: usize = 1 << 30;
const TOKEN_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Even a busy connection asks for the time, once in so many times the allowed silence.
const SILENCES_PER_CLOCK_CHECK: u32 = 4;
const LEFT: &str = "left as silent, or as no longer needed";

type Socket = WebSocketStream<Box<dyn ByteStream>>;

/// A position in the hub's list of nodes.
pub(crate) type NodeIndex = usize;

/// Messages that are written together.
pub(crate) struct Frame {
    pub(crate) bytes: Vec<u8>,
    pub(crate) calls: u32,
}

/// The hub's end of an open link. Dropping it closes the link, even one whose writer is stuck.
pub(crate) struct Handle {
    pub(crate) frames: mpsc::Sender<Frame>,
    _keeps_open: oneshot::Sender<Infallible>,
}

impl Handle {
    /// Also returns the link's ends: the frames to write, and what tells it that it has been left.
    pub(crate) fn new() -> (Self, mpsc::Receiver<Frame>, oneshot::Receiver<Infallible>) {
        let ((frames, queued_frames), (_keeps_open, left)) = (mpsc::channel(QUEUED_FRAMES), oneshot::channel());
        (Self { frames, _keeps_open }, queued_frames, left)
    }
}

/// What a link tells the hub. `Closed` is always its last word.
pub(crate) enum News {
    /// The subject and role of a token that has been presented. The first comes before `Opened`.
    Caller(Arc<str>),
    /// The name in its `hello`. It comes just before `Opened`.
    Greeted(String),
    Opened(Handle),
    Messages(Vec<NodeMessage>),
    /// Nothing has come for so many times the allowed silence.
    Silent(u32),
    HeardAgain,
    /// It has been open for the allowed silence, and has just heard from its node, which owes no reply.
    Settled,
    /// The node would not open it with its token.
    Refused,
    /// The node no longer takes its token. Calls and feeds resume on another link, with the source's next.
    Revoked,
    Closed(String),
}

/// Has a call that was refused for its token count as declined: it is sent again, or given up. False for any other message.
fn decline(message: &mut NodeMessage) -> bool {
    let NodeMessage::Reply(Reply { outcome: Outcome::Error(error), .. }) = message else { return false };
    (error.code, error.is_declined) = (ErrorCode::Unavailable, true);
    true
}

pub(crate) struct Link {
    node: NodeIndex,
    address: Address,
    /// How often the machine had slept when it was dialled.
    wakings: u32,
    /// The lane of the node to ask for.
    lane: Option<u8>,
    transport: Arc<Transport>,
    hub: mpsc::Sender<(NodeIndex, News)>,
    vigil: Mutex<Vigil>,
    /// The token that it presented last, if the client has any.
    presented: Mutex<String>,
    /// When each `hello` that is still to come was asked for.
    pinged_at: Mutex<VecDeque<Instant>>,
}

impl Link {
    pub(crate) fn new(
        node: NodeIndex,
        address: Address,
        lane: Option<u8>,
        pulse: Pulse,
        transport: Arc<Transport>,
        hub: mpsc::Sender<(NodeIndex, News)>,
    ) -> Self {
        let wakings = transport.clock.wakings();
        let vigil = Mutex::new(Vigil::new(pulse));
        Self {
            node,
            address,
            wakings,
            lane,
            transport,
            hub,
            vigil,
            presented: Mutex::default(),
            pinged_at: Mutex::default(),
        }
    }

    /// Until it has opened, it ends when the sender of `given_up` is dropped.
    pub(crate) async fn run(self, order: Order, given_up: oneshot::Receiver<Infallible>) {
        let Err(fault) = tokio::select! {
            ended = self.serve(order, given_up) => ended,
            () = self.hub.closed() => return,
        };
        tracing::debug!(address = %self.address, %fault, "a connection ended");
        let _ = self.tell(News::Closed(fault.to_string())).await;
    }

    async fn serve(&self, order: Order, given_up: oneshot::Receiver<Infallible>) -> Result<Infallible, Fault> {
        let token = self.transport.token().await?;
        *self.presented() = token.clone().unwrap_or_default();
        let open = |stream, _| self.open(stream, token.as_deref());
        let (socket, node_name) = tokio::select! {
            biased;
            _ = given_up => return Err("another node answered first".into()),
            socket = self.transport.dial(&self.address, order, OPENING_TIMEOUT, open) => socket?,
        };
        let (sink, stream) = socket.split();
        let (handle, queued_frames, left) = Handle::new();
        let (urgent, queued_urgent) = mpsc::channel(2);
        if let Some(token) = &token {
            self.tell(News::Caller(caller_of(token))).await?;
        }
        self.tell(News::Greeted(node_name)).await?;
        self.tell(News::Opened(handle)).await?;
        tokio::select! {
            _ = left => Err(LEFT.into()),
            ended = self.read(stream, &urgent) => ended,
            ended = self.write(sink, queued_frames, queued_urgent) => ended,
            ended = self.renew(&urgent) => ended,
            ended = self.end_before_expiry() => ended,
            ended = self.check_clock(&urgent) => ended,
        }
    }

    /// Also returns the name of the node that has answered.
    async fn open(&self, stream: Box<dyn ByteStream>, token: Option<&str>) -> Result<(Socket, String), Fault> {
        let query = self.lane.map(|lane| format!("?lane={lane}")).unwrap_or_default();
        let Address { authority, prefix, .. } = &self.address;
        let mut request = ClientRequestBuilder::new(format!("ws://{authority}{prefix}/v1/ws{query}").parse()?)
            .with_sub_protocol(self.encoding().subprotocol());
        if let Some(token) = token {
            request = request.with_header("authorization", format!("Bearer {token}"));
        }
        let config = WebSocketConfig::default()
            .read_buffer_size(16 << 10)
            .max_frame_size(Some(MAX_FRAME_BYTES))
            .max_message_size(Some(MAX_FRAME_BYTES));
        let asked_at = Instant::now();
        let handshake = client_async_with_config(request, stream, Some(config)).await;
        if let Err(tungstenite::Error::Http(response)) = &handshake
            && response.status() == 401
        {
            self.note_refusal();
            self.tell(News::Refused).await?;
            let body: Value =
                serde_json::from_slice(response.body().as_deref().unwrap_or_default()).unwrap_or_default();
            return Err(body["error"]["message"].as_str().unwrap_or("the node answered 401").into());
        }
        let (mut socket, _) = handshake?;
        let first = socket.next().await.ok_or("closed before `hello`")??;
        let (node_name, time) = match self.decode(&first)?.into_iter().next() {
            Some(NodeMessage::Hello { node, time }) => (node, time),
            Some(NodeMessage::Error { error, .. }) => return Err(error.into()),
            _ => return Err("the first message is not `hello`".into()),
        };
        self.correct_clock(time, asked_at.elapsed())?;
        self.vigil().note_round_trip(asked_at.elapsed().div_duration_f32(self.beat()) as u32);
        Ok((socket, node_name))
    }

    fn beat(&self) -> Duration {
        Vigil::beat(self.transport.settings.silence)
    }

    fn correct_clock(&self, cluster_ms: u64, awaited: Duration) -> Result<(), Fault> {
        if self.transport.clock.correct(cluster_ms, awaited, self.wakings) {
            Ok(())
        } else {
            Err("this machine has slept".into())
        }
    }

    async fn read(&self, mut stream: SplitStream<Socket>, urgent: &mpsc::Sender<Message>) -> Result<Infallible, Fault> {
        let (beat, mut unsettled_since) = (self.beat(), Some(Instant::now()));
        let mut is_revoked = false;
        loop {
            let Ok(message) = timeout(beat, stream.next()).await else {
                let Transport { patience, is_hasty, .. } = &*self.transport;
                let action =
                    self.vigil().handle_beat(patience.load(Ordering::Relaxed), is_hasty.load(Ordering::Relaxed));
                match action {
                    Action::Wait => {}
                    // If the queue is full the writer is stuck, and a ping would not get out either.
                    Action::Ping => _ = urgent.try_send(Message::Ping(Default::default())),
                    Action::Silent(times) => self.tell(News::Silent(times)).await?,
                }
                continue;
            };
            let mut messages = self.decode(&message.ok_or("closed by the node")??)?;
            for message in &messages {
                if let NodeMessage::Hello { time, .. } = message {
                    let awaited = self.pinged_at().pop_front().map(|at| at.elapsed());
                    self.correct_clock(*time, awaited.unwrap_or_default())?;
                }
            }
            let was_revoked = is_revoked;
            if messages.iter().any(|message| self.refuses_token(message)) {
                is_revoked = true;
                messages.retain_mut(|message| !self.refuses_token(message) || decline(message));
            }
            let replies = messages.iter().filter(|message| matches!(message, NodeMessage::Reply(_))).count();
            if self.vigil().handle_frame(replies as u32) {
                self.tell(News::HeardAgain).await?;
            }
            let is_settled =
                |since: &mut Instant| since.elapsed() >= self.transport.settings.silence && !self.vigil().is_owed();
            if unsettled_since.take_if(is_settled).is_some() {
                self.tell(News::Settled).await?;
            }
            if !messages.is_empty() {
                self.tell(News::Messages(messages)).await?;
            }
            if is_revoked && !was_revoked {
                self.note_refusal();
                self.tell(News::Revoked).await?;
            }
        }
    }

    async fn write(
        &self,
        mut sink: SplitSink<Socket, Message>,
        mut frames: mpsc::Receiver<Frame>,
        mut urgent: mpsc::Receiver<Message>,
    ) -> Result<Infallible, Fault> {
        loop {
            let message = tokio::select! {
                biased;
                Some(message) = urgent.recv() => message,
                frame = frames.recv() => {
                    let Frame { bytes, calls } = frame.ok_or(LEFT)?;
                    self.vigil().handle_calls(calls);
                    self.wrap(bytes)?
                }
            };
            sink.send(message).await?;
        }
    }

    /// Whether the message refuses a token that the source may replace.
    fn refuses_token(&self, message: &NodeMessage) -> bool {
        let may_get_another = self.transport.tokens.is_some() && !self.transport.settings.is_token_fixed;
        let error = match message {
            NodeMessage::Error { error, .. } | NodeMessage::Ended { error, .. } => error,
            NodeMessage::MirrorError { error, .. } => error,
            NodeMessage::Reply(Reply { outcome: Outcome::Error(error), .. }) => error,
            _ => return false,
        };
        may_get_another && error.code == ErrorCode::Unauthorized
    }

    fn note_refusal(&self) {
        if let Some(tokens) = &self.transport.tokens {
            tokens.handle_refusal(&self.presented());
        }
    }

    /// Presents each new token.
    async fn renew(&self, urgent: &mpsc::Sender<Message>) -> Result<Infallible, Fault> {
        let Some(tokens) = &self.transport.tokens else { return std::future::pending().await };
        loop {
            sleep(TOKEN_CHECK_INTERVAL).await;
            let token = tokens.get(&self.transport.clock).await?;
            let earlier = std::mem::replace(&mut *self.presented(), token.clone());
            if token == earlier {
                continue;
            }
            // A call may have been refused for it. If that reply were lost, later calls would have overtaken this one.
            if expiry_ms(&earlier) <= self.transport.clock.unix_ms() {
                return Err("the token has expired".into());
            }
            urgent.send(self.alone(&ClientMessage::Auth(token.clone()))?).await?;
            self.tell(News::Caller(caller_of(&token))).await?;
        }
    }

    /// Without a token the link ends, so that calls wait and are not refused. This does not wait for a source that hangs.
    async fn end_before_expiry(&self) -> Result<Infallible, Fault> {
        let Some(tokens) = &self.transport.tokens else { return std::future::pending().await };
        while !tokens.is_lapsing(&self.transport.clock) {
            sleep(TOKEN_CHECK_INTERVAL).await;
        }
        Err("the token is about to expire, and no other has come".into())
    }

    /// The first `hello` may have had a wrong time. A WebSocket ping brings no other, and the message `ping` does.
    async fn check_clock(&self, urgent: &mpsc::Sender<Message>) -> Result<Infallible, Fault> {
        loop {
            sleep(self.transport.settings.silence.saturating_mul(SILENCES_PER_CLOCK_CHECK)).await;
            self.pinged_at().push_back(Instant::now());
            urgent.send(self.alone(&ClientMessage::Ping)?).await?;
        }
    }

    fn alone(&self, message: &ClientMessage) -> Result<Message, Fault> {
        let mut frame = Vec::new();
        let start = self.encoding().open_frame(&mut frame);
        self.encoding().append_client_message(message, &mut frame);
        self.encoding().close_frame(start, &mut frame);
        self.wrap(frame)
    }

    fn decode(&self, frame: &Message) -> Result<Vec<NodeMessage>, Fault> {
        let (encoding, bytes) = match frame {
            Message::Text(text) => (Encoding::Json, text.as_bytes()),
            Message::Binary(bytes) => (Encoding::Binary, &bytes[..]),
            Message::Close(Some(close)) => return Err(format!("closed by the node: {}", close.reason).into()),
            _ => return Ok(Vec::new()),
        };
        let mut messages = Vec::new();
        encoding.decode_node_frame(bytes, |message| messages.push(message))?;
        Ok(messages)
    }

    fn wrap(&self, frame: Vec<u8>) -> Result<Message, Fault> {
        Ok(match self.encoding() {
            Encoding::Json => Message::text(String::from_utf8(frame)?),
            Encoding::Binary => Message::binary(frame),
        })
    }

    fn vigil(&self) -> MutexGuard<'_, Vigil> {
        self.vigil.lock().expect("nothing panics with the lock")
    }

    fn pinged_at(&self) -> MutexGuard<'_, VecDeque<Instant>> {
        self.pinged_at.lock().expect("nothing panics with the lock")
    }

    fn presented(&self) -> MutexGuard<'_, String> {
        self.presented.lock().expect("nothing panics with the lock")
    }

    fn encoding(&self) -> Encoding {
        self.transport.settings.encoding
    }

    async fn tell(&self, news: News) -> Result<(), Fault> {
        self.hub.send((self.node, news)).await.map_err(|_| "the client is gone".into())
    }
}
