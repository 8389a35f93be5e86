//! The one task that owns a client's state. Handles send it commands and links send it news; it never waits for
//! either, so the order in which it puts calls on the wire is plain to see.

mod calls;
mod mirrors;
mod nodes;
mod turns;
mod watches;

use std::sync::Arc;
use std::time::Duration;

use loom_protocol::{CallError, ErrorCode, NodeMessage, Path};
use loom_units::Moment;
use tokio::sync::{mpsc, oneshot};

use self::calls::Calls;
pub(crate) use self::calls::{Request, SessionId};
use self::mirrors::Mirrors;
pub(crate) use self::mirrors::{MirrorEnd, WholeUpdate};
use self::nodes::Nodes;
pub(crate) use self::turns::Errand;
use self::turns::Turns;
pub(crate) use self::watches::Subscriber;
pub use self::watches::Update;
use self::watches::Watches;
use crate::Error;
use crate::link::{News, NodeIndex};
use crate::transport::Transport;

/// How often the hub looks for things that are overdue.
const TICK: Duration = Duration::from_millis(50);
/// How soon it looks again when a frame waits for room in its link, or for more calls.
const CONGESTION_WAIT: Duration = Duration::from_millis(1);
/// When this much news is queued, links stop reading.
const QUEUED_NEWS: usize = 256;
/// The most commands taken in one turn.
const COMMANDS_PER_TURN: usize = 1024;

/// The queue of these needs no bound of its own: sessions bound their calls, and other commands come one to a handle.
pub(crate) enum Command {
    Call(SessionId, Request),
    Errand(SessionId, Errand),
    /// A call of the errand whose turn it is.
    Step(SessionId, Request),
    EndTurn(SessionId),
    EndSession(SessionId),
    Subscribe(Path, Subscriber),
    /// Its reader is gone.
    Unsubscribe(Path),
    /// Each has the name by which the mirror's handle knows it.
    Mirror(u64, MirrorEnd),
    Sync(u64, u64),
    Unmirror(u64),
    /// Answers once a connection is open, or every address has failed.
    AwaitConnection(oneshot::Sender<Result<(), Error>>),
}

/// The way to a hub, which runs until every clone is dropped.
#[derive(Clone)]
pub(crate) enum Handle {
    Strong(mpsc::UnboundedSender<Command>),
    /// An errand's, which does not count.
    Weak(mpsc::WeakUnboundedSender<Command>),
}

impl Handle {
    pub(crate) fn weak(&self) -> Self {
        match self {
            Self::Strong(commands) => Self::Weak(commands.downgrade()),
            Self::Weak(_) => self.clone(),
        }
    }

    /// If the hub is gone, the command's waiter is dropped, which tells whoever waits.
    pub(crate) fn send(&self, command: Command) {
        match self {
            Self::Strong(commands) => _ = commands.send(command),
            Self::Weak(commands) => _ = commands.upgrade().and_then(|commands| commands.send(command).ok()),
        }
    }
}

struct Hub {
    transport: Arc<Transport>,
    nodes: Nodes,
    calls: Calls,
    turns: Turns,
    watches: Watches,
    mirrors: Mirrors,
    awaiting_connection: Option<oneshot::Sender<Result<(), Error>>>,
    next_tick: Moment,
}

/// Starts a hub.
pub(crate) fn spawn(transport: Arc<Transport>) -> Handle {
    let (commands, queued_commands) = mpsc::unbounded_channel();
    let (news, queued_news) = mpsc::channel(QUEUED_NEWS);
    let hub = Hub {
        nodes: Nodes::new(transport.clone(), news),
        transport,
        calls: Calls::new(),
        turns: Turns::default(),
        watches: Watches::default(),
        mirrors: Mirrors::default(),
        awaiting_connection: None,
        next_tick: Moment(0),
    };
    tokio::spawn(hub.run(queued_commands, queued_news));
    Handle::Strong(commands)
}

impl Hub {
    async fn run(
        mut self,
        mut commands: mpsc::UnboundedReceiver<Command>,
        mut news: mpsc::Receiver<(NodeIndex, News)>,
    ) {
        let mut batch = Vec::new();
        loop {
            let wait = self.turn();
            tokio::select! {
                count = commands.recv_many(&mut batch, COMMANDS_PER_TURN) => {
                    if count == 0 {
                        return;
                    }
                    let now = self.transport.clock.moment();
                    for command in batch.drain(..) {
                        if let Some(command) = self.turns.admit(now, command) {
                            self.handle_command(now, command);
                        }
                    }
                }
                Some((node, news)) = news.recv() => self.handle_news(node, news),
                () = tokio::time::sleep(wait) => {}
            }
        }
    }

    fn handle_command(&mut self, now: Moment, command: Command) {
        match command {
            Command::Call(session, request) | Command::Step(session, request) => {
                self.calls.handle_request(now, session, request, &mut self.nodes)
            }
            Command::Errand(session, errand) => self.turns.begin(session, errand),
            Command::EndTurn(session) => {
                while let Some(command) = self.turns.next(now, session) {
                    if let Command::Errand(_, errand) = command {
                        return self.turns.begin(session, errand);
                    }
                    self.handle_command(now, command);
                }
            }
            Command::EndSession(session) => self.calls.handle_end(session),
            Command::Subscribe(context, subscriber) => self.watches.add(now, context, subscriber, &mut self.nodes),
            Command::Unsubscribe(context) => self.watches.handle_end(&context, &mut self.nodes),
            Command::Unmirror(name) => self.mirrors.remove(name, &mut self.nodes),
            Command::Mirror(name, end) => self.mirrors.add(now, name, end, &mut self.nodes),
            Command::Sync(name, n) => self.mirrors.sync(name, n, &mut self.nodes),
            Command::AwaitConnection(answer) => self.awaiting_connection = Some(answer),
        }
    }

    fn handle_news(&mut self, node: NodeIndex, news: News) {
        let now = self.transport.clock.moment();
        match news {
            News::Caller(caller) => self.nodes.handle_caller(node, caller),
            News::Greeted(name) => self.nodes.handle_greeting(node, name),
            News::Opened(link) => self.nodes.handle_opened(now, node, link),
            News::Silent(times) => self.nodes.handle_silence(now, node, times),
            News::HeardAgain => self.nodes.handle_late_answer(now, node),
            News::Settled => self.nodes.handle_settled(node),
            News::Refused => self.nodes.handle_refused(node),
            News::Revoked => self.nodes.handle_revoked(now, node),
            News::Closed(why) => {
                self.nodes.handle_closed(now, node, why);
                self.calls.handle_closed(node);
                self.watches.handle_closed(node);
                self.mirrors.handle_closed(node);
            }
            News::Messages(messages) => {
                for message in messages {
                    match message {
                        NodeMessage::Reply(reply) => {
                            self.calls.handle_reply(now, &self.transport.clock, node, reply, &mut self.nodes)
                        }
                        NodeMessage::Window(calls) => self.nodes.handle_window(node, calls),
                        NodeMessage::Via { context, via } => {
                            self.nodes.handle_feed_via(now, node, context, via.as_deref())
                        }
                        NodeMessage::Update(update) => self.mirrors.handle_update(node, update, &mut self.nodes),
                        NodeMessage::MirrorError { id, error } => {
                            self.mirrors.handle_error(now, node, id, error, &mut self.nodes);
                        }
                        other => self.watches.handle_message(now, node, other, &mut self.nodes),
                    }
                }
                return;
            }
        }
        self.next_tick = now;
    }

    /// The client goes on dialling, since the fault may be a node's.
    fn refuse_all(&mut self) {
        const WHY: &str = "the nodes refuse the token, and an earlier copy of a call may have taken effect";
        let error = CallError::new(ErrorCode::Unauthorized, WHY);
        self.calls.refuse_all(&error);
        self.watches.refuse_all(&error);
        self.mirrors.refuse_all(&error);
    }

    /// Sends what can be sent, and returns how long to sleep at most.
    fn turn(&mut self) -> Duration {
        let now = self.transport.clock.moment();
        if self.nodes.notice_waking() || now >= self.next_tick {
            self.next_tick = now + TICK;
            self.nodes.tick(now);
            if self.nodes.is_locked_out() {
                self.refuse_all();
            }
            self.turns.tick(now);
            self.calls.tick(now, &mut self.nodes);
            self.watches.tick(now, &mut self.nodes);
            self.mirrors.tick(now, &mut self.nodes);
        }
        if let Some(reachability) = self.awaiting_connection.as_ref().and_then(|_| self.nodes.reachability())
            && let Some(answer) = self.awaiting_connection.take()
        {
            let _ = answer.send(reachability);
        }
        let next_send = self.calls.send(now, &self.transport.clock, &mut self.nodes);
        let next_flush = if self.nodes.flush(now) { Moment::NEVER } else { now + CONGESTION_WAIT };
        self.next_tick.min(next_send).min(next_flush) - now
    }
}
