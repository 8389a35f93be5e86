//! Keeps each subscription's place, so that it can be asked for again from there: on another node, or once a slow
//! reader has caught up.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use loom_protocol::{CallError, ClientMessage, NodeMessage, Output, Path};
use loom_units::Moment;
use tokio::sync::{mpsc, oneshot};

use super::nodes::Nodes;
use crate::link::NodeIndex;
use crate::{Errand, Error};

/// A request that has had no answer for this long is made again.
const OVERDUE: Duration = loom_protocol::Timeouts::STANDARD.overdue();
/// A node that puts a request off only after this long has tried to reach the context, and needs no second chance.
/// It is not asked again for up to as long, in which another can be dialled.
const SLOW_REFUSAL: Duration = Duration::from_secs(1);

/// What a [`Subscription`](crate::Subscription) yields.
///
/// ```
/// use loom_client::Update;
///
/// # async fn example(mut lobby: loom_client::Subscription) -> Result<(), Box<dyn std::error::Error>> {
/// match lobby.next().await? {
///     Update::Output(output) => println!("{}: {}", output.n, output.data.to_json()?),
///     Update::Gap { next } => println!("Outputs before {next} were missed, so read the state again."),
/// }
/// # Ok(()) }
/// ```
#[derive(Clone, Debug, PartialEq)]
pub enum Update {
    /// The next output.
    Output(Arc<Output>),
    /// Some outputs are no longer kept, because the reader was away or behind for too long.
    Gap {
        /// The number of the output that follows.
        next: u64,
    },
}

/// The hub's end of a [`Subscription`](crate::Subscription).
pub(crate) struct Subscriber {
    /// The next output wanted. Unknown until confirmed, if that is "from now on".
    pub(crate) next: Option<u64>,
    /// Told the number of the first output, once.
    pub(crate) confirmed: Option<oneshot::Sender<u64>>,
    /// Its last place is kept for an error.
    pub(crate) updates: mpsc::Sender<Result<Update, Error>>,
}

#[derive(Default)]
pub(super) struct Watches(HashMap<Path, Watch>);

struct Watch {
    subscriber: Subscriber,
    /// Known once confirmed. It keeps a resumption from passing to a context that has since come to the same path.
    incarnation: Option<u64>,
    /// Known once confirmed. It keeps a resumption from passing to another cluster, as after a restore.
    cluster: Option<u64>,
    state: State,
    /// Who has answered its latest request with a retryable error, and when that node may be asked again.
    put_off_by: Option<NodeIndex>,
    not_before: Moment,
}

/// Messages do not say which request they answer. So there is one request at a time, and even one that is withdrawn
/// has its answer: then whatever comes before that answer belongs to an earlier one.
#[derive(Clone, Copy, PartialEq)]
enum State {
    Unasked,
    Asked {
        node: NodeIndex,
        at: Moment,
    },
    /// Asked for a subscriber that has since left.
    Superseded {
        node: NodeIndex,
        at: Moment,
    },
    Flowing {
        node: NodeIndex,
    },
}

impl State {
    fn node(self) -> Option<NodeIndex> {
        match self {
            Self::Unasked => None,
            Self::Asked { node, .. } | Self::Superseded { node, .. } | Self::Flowing { node } => Some(node),
        }
    }
}

impl Watches {
    pub(super) fn add(&mut self, now: Moment, context: Path, subscriber: Subscriber, nodes: &mut Nodes) {
        let mut watch = Watch {
            subscriber,
            incarnation: None,
            cluster: None,
            state: State::Unasked,
            put_off_by: None,
            not_before: Moment(0),
        };
        match self.0.get_mut(&context) {
            Some(old) if !old.subscriber.updates.is_closed() => return watch.fail(Error::AlreadySubscribed(context)),
            Some(Watch { state: State::Asked { node, at } | State::Superseded { node, at }, .. }) => {
                watch.state = State::Superseded { node: *node, at: *at };
            }
            Some(old) => old.withdraw(&context, nodes),
            None => {}
        }
        watch.ask_if_due(now, &context, nodes);
        self.0.insert(context, watch);
    }

    pub(super) fn handle_end(&mut self, context: &Path, nodes: &mut Nodes) {
        let Some(watch) = self.0.get_mut(context).filter(|watch| watch.subscriber.updates.is_closed()) else { return };
        match watch.state {
            State::Flowing { .. } => watch.withdraw(context, nodes),
            State::Asked { node, at } => {
                nodes.send(node, &ClientMessage::Withdraw(context.clone()));
                watch.state = State::Superseded { node, at };
            }
            State::Unasked | State::Superseded { .. } => {}
        }
    }

    pub(super) fn handle_message(&mut self, now: Moment, node: NodeIndex, message: NodeMessage, nodes: &mut Nodes) {
        let context = match &message {
            NodeMessage::Output(output) => &output.context,
            NodeMessage::Subscribed { context, .. } | NodeMessage::Gap { context, .. } => context,
            NodeMessage::Withheld { context, .. } => context,
            NodeMessage::Error { context: Some(context), .. } | NodeMessage::Ended { context, .. } => context,
            NodeMessage::Error { error, .. } => return tracing::warn!(%error, "a node refused a frame"),
            NodeMessage::Hello { .. } | NodeMessage::Reply(_) | NodeMessage::Window(_) => return,
            NodeMessage::Update(_) | NodeMessage::MirrorError { .. } | NodeMessage::Via { .. } => return,
        };
        let Some(watch) = self.0.get_mut(context).filter(|watch| watch.state.node() == Some(node)) else { return };
        match (&message, watch.state) {
            (NodeMessage::Subscribed { .. } | NodeMessage::Error { .. }, State::Superseded { .. }) => {
                watch.withdraw(context, nodes);
            }
            (NodeMessage::Error { error, .. }, _) | (NodeMessage::Ended { error, .. }, State::Flowing { .. })
                if error.code.is_retryable() =>
            {
                let was_slow = matches!(watch.state, State::Asked { at, .. } if now - at > SLOW_REFUSAL);
                watch.state = State::Unasked;
                if watch.put_off_by.replace(node).is_some() || was_slow {
                    nodes.shun(now, node);
                }
                watch.not_before = now + nodes.pause(now, if was_slow { SLOW_REFUSAL } else { Duration::ZERO });
            }
            (NodeMessage::Error { error, .. }, _) => {
                watch.fail(Error::Refused(error.clone()));
                self.0.remove(context);
            }
            (NodeMessage::Ended { error, .. }, State::Flowing { .. }) => {
                watch.fail(Error::Ended(error.clone()));
                self.0.remove(context);
            }
            (&NodeMessage::Subscribed { next, incarnation, cluster, .. }, State::Asked { .. }) => {
                (watch.state, watch.put_off_by) = (State::Flowing { node }, None);
                nodes.handle_service(node, Errand::Feed);
                watch.incarnation = Some(incarnation);
                watch.cluster = cluster;
                let first = *watch.subscriber.next.get_or_insert(next);
                watch.skip_to(next, context, nodes);
                watch.subscriber.confirmed.take().map(|confirmed| confirmed.send(first));
                self.handle_end(context, nodes);
            }
            (&NodeMessage::Gap { next, .. }, State::Flowing { .. }) => watch.skip_to(next, context, nodes),
            (&NodeMessage::Withheld { next, .. }, State::Flowing { .. }) => {
                watch.subscriber.next = watch.subscriber.next.max(Some(next));
            }
            (NodeMessage::Output(output), State::Flowing { .. }) => match watch.subscriber.next {
                Some(next) if output.n == next => {
                    watch.deliver(Update::Output(output.clone()), next.saturating_add(1), context, nodes)
                }
                Some(next) if output.n > next => watch.withdraw(context, nodes),
                _ => {}
            },
            _ => {}
        }
    }

    pub(super) fn handle_closed(&mut self, node: NodeIndex) {
        for watch in self.0.values_mut().filter(|watch| watch.state.node() == Some(node)) {
            watch.state = State::Unasked;
        }
    }

    pub(super) fn refuse_all(&mut self, error: &CallError) {
        for (_, watch) in self.0.drain() {
            let failure = if watch.incarnation.is_some() { Error::Ended } else { Error::Refused };
            watch.fail(failure(error.clone()));
        }
    }

    /// Drops subscriptions that nobody reads, and brings the others to their best nodes.
    pub(super) fn tick(&mut self, now: Moment, nodes: &mut Nodes) {
        self.0.retain(|context, watch| {
            let is_wanted = !watch.subscriber.updates.is_closed();
            match watch.state {
                State::Flowing { node } if !is_wanted || Some(node) != nodes.node_for_feed(now, context) => {
                    watch.withdraw(context, nodes)
                }
                State::Asked { node, at } | State::Superseded { node, at } if nodes.waited_since(now, at) > OVERDUE => {
                    watch.withdraw(context, nodes);
                    nodes.suspect(now, node, Errand::Feed);
                }
                _ => {}
            }
            if is_wanted {
                watch.ask_if_due(now, context, nodes);
            }
            is_wanted || watch.state != State::Unasked
        });
    }
}

impl Watch {
    fn ask_if_due(&mut self, now: Moment, context: &Path, nodes: &mut Nodes) {
        let updates = &self.subscriber.updates;
        let is_due = self.state == State::Unasked && updates.capacity() > updates.max_capacity() / 2;
        let may_ask = |&node: &NodeIndex| is_due && (self.put_off_by != Some(node) || now >= self.not_before);
        if let Some(node) = nodes.node_for_feed(now, context).filter(may_ask) {
            let (from, incarnation, cluster) = (self.subscriber.next, self.incarnation, self.cluster.or(Some(0)));
            nodes.send(node, &ClientMessage::Subscribe { context: context.clone(), from, incarnation, cluster });
            self.state = State::Asked { node, at: now };
        }
    }

    fn withdraw(&mut self, context: &Path, nodes: &mut Nodes) {
        if let Some(node) = std::mem::replace(&mut self.state, State::Unasked).node() {
            nodes.send(node, &ClientMessage::Unsubscribe(context.clone()));
        }
    }

    fn skip_to(&mut self, next: u64, context: &Path, nodes: &mut Nodes) {
        if self.subscriber.next < Some(next) {
            self.deliver(Update::Gap { next }, next, context, nodes);
        }
    }

    /// If the reader is too far behind, stops the flow instead. The node keeps what the reader has not had.
    fn deliver(&mut self, update: Update, next: u64, context: &Path, nodes: &mut Nodes) {
        if self.subscriber.updates.capacity() > 1 && self.subscriber.updates.try_send(Ok(update)).is_ok() {
            self.subscriber.next = Some(next);
        } else {
            self.withdraw(context, nodes);
        }
    }

    fn fail(&self, error: Error) {
        let _ = self.subscriber.updates.try_send(Err(error));
    }
}
