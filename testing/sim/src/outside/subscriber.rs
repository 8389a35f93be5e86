//! A subscriber to one context's outputs, that changes nodes and sometimes reads slowly.

use std::time::Duration;

use loom_lane::ConnectionId;
use loom_protocol::{ClientMessage, ErrorCode, NodeMessage, Path};
use loom_units::{Moment, Random};

use super::{Feed, Uplink};
use crate::cluster::Cluster;
use crate::dice::{Dice, ms};
use crate::violation::{Violation, demand};

/// "Nor does one that resumes within 10 s."
const RETENTION: Duration = ms(10_000);
/// How long it waits after being told that its context does not exist.
const RETRY_WAIT: Duration = ms(300);

pub(crate) struct Subscriber {
    pub(crate) feed: Feed,
    uplink: Uplink,
    is_congested: bool,
    retry_at: Moment,
    /// Whether it often leaves for about a lease, amid the faults.
    pub(crate) stays_away: bool,
    random: Random,
}

impl Subscriber {
    pub(crate) fn new(context: Path, random: Random) -> Self {
        let feed = Feed { context, outputs: Vec::new(), ends: Vec::new(), has_lapsed: false };
        Self { feed, uplink: Uplink::default(), is_congested: false, retry_at: Moment(0), stays_away: false, random }
    }

    pub(crate) fn uses(&self, connection: ConnectionId) -> bool {
        self.uplink.connection == Some(connection)
    }

    pub(crate) fn poll(&mut self, cluster: &mut Cluster, is_restless: bool) {
        if is_restless && self.random.one_in(600) {
            self.uplink.hang_up(cluster);
        }
        if is_restless
            && self.stays_away
            && let Some(absence) = self.uplink.perhaps_leave(cluster, &mut self.random)
        {
            self.retry_at = cluster.time() + absence;
        }
        if self.feed.has_lapsed || cluster.time() < self.retry_at {
            return;
        }
        let is_new = self.uplink.maintain(cluster, &mut self.random);
        let Some(connection) = self.uplink.connection else { return };
        if is_new {
            self.is_congested = false;
            self.subscribe(cluster);
        } else if if self.is_congested { self.random.one_in(20) } else { is_restless && self.random.one_in(400) } {
            self.is_congested = !self.is_congested;
            cluster.congest(connection, self.is_congested);
        }
    }

    pub(crate) fn handle_message(&mut self, cluster: &mut Cluster, message: NodeMessage) -> Result<(), Violation> {
        let (now, awaited) = (cluster.time(), self.next());
        tracing::info!(target: "calls", "a subscriber to {} gets {message:?}", self.feed.context);
        let is_in_turn = match &message {
            NodeMessage::Subscribed { next, incarnation, .. } => *next == awaited && *incarnation == self.incarnation(),
            NodeMessage::Output(output) => {
                self.feed.outputs.push((now, (**output).clone()));
                output.n == awaited
            }
            NodeMessage::Gap { .. } => {
                self.feed.has_lapsed = true;
                self.uplink.hang_up(cluster);
                now - self.feed.outputs.last().map_or(Moment(0), |(at, _)| *at) > RETENTION
            }
            NodeMessage::Ended { error, .. } => {
                self.feed.ends.push((self.feed.outputs.len(), error.moved_to.as_deref().cloned()));
                self.subscribe(cluster);
                error.code == ErrorCode::NoSuchContext
            }
            NodeMessage::Error { .. } => {
                self.retry_at = now + RETRY_WAIT;
                self.uplink.hang_up(cluster);
                true
            }
            NodeMessage::Hello { .. } | NodeMessage::Reply(_) | NodeMessage::Window(_) => false,
            NodeMessage::Update(_)
            | NodeMessage::MirrorError { .. }
            | NodeMessage::Via { .. }
            | NodeMessage::Withheld { .. } => false,
        };
        demand("outputs", is_in_turn, || format!("a subscriber awaited output {awaited}, and got {message:?}"))
    }

    fn subscribe(&self, cluster: &mut Cluster) {
        if let Some(connection) = self.uplink.connection {
            let (context, from) = (self.feed.context.clone(), Some(self.next()));
            cluster.send(
                connection,
                ClientMessage::Subscribe { context, from, incarnation: Some(self.incarnation()), cluster: None },
            );
        }
    }

    fn incarnation(&self) -> u64 {
        self.feed.ends.len() as u64
    }

    fn next(&self) -> u64 {
        self.feed.outputs.len() as u64 + 1
    }
}
