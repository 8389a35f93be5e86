//! Tells the connections that have asked for it where to watch their contexts (`docs/internals/feeds.md`).
//!
//! Once a second, a lane tells each context's leader how many of them watch it here, and may get a [`Plan`] back. All of this is
//! advice: a feed is served wherever it is asked for.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use loom_protocol::{NodeMessage, Path};
use loom_units::{HashMap, HashSet, Moment, NodeId, Random, ShardId};

use super::audiences::Audiences;
use super::client_outbox::{ClientOutbox, LeaderHint};
use super::mirrors::Mirrors;
use super::pacing::Beat;
use super::subscriptions::Subscriptions;
use super::uplink::Uplink;
use crate::ConnectionId;
use crate::network::census::{Census, Plan};
use crate::network::packet::Peer;

const COUNT_EVERY: Duration = Duration::from_secs(1);
/// A watcher that has been sent away and has stayed, as behind a load balancer, is told again after this long.
const REMIND_AFTER: Duration = Duration::from_secs(30);
/// Longer than a usual failover. A count falls between this and the time at which subscribers are disconnected.
const REFER_AFTER: Duration = Duration::from_millis(1500);

pub(super) struct Guide {
    guided: HashSet<ConnectionId>,
    topics: HashMap<Path, Topic>,
    /// The topics that are part of a crowd, whose watchers' replies must not draw them away.
    crowds: HashMap<Path, Rc<LeaderHint>>,
    audiences: Audiences,
    next_count: Moment,
    random: Random,
}

#[derive(Default)]
struct Topic {
    /// Some may have stopped watching.
    watchers: BTreeMap<ConnectionId, Told>,
    /// Who made the last plan, and until when every watcher has been told enough of it.
    planner: Option<Peer>,
    settled_until: Moment,
    /// Its shard has failed since that plan, so all watchers are to be advised afresh. Some may have stayed because of that failure.
    is_plan_stale: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Told {
    Nothing,
    ToStay,
    ToGo(Moment),
}

/// Who watches what.
#[derive(Clone, Copy)]
pub(super) struct Feeds<'a>(pub(super) &'a Subscriptions, pub(super) &'a Mirrors);

impl Guide {
    pub(super) fn new(seed: u64) -> Self {
        let (guided, topics, crowds, audiences) = Default::default();
        Self { guided, topics, crowds, audiences, next_count: Moment(0), random: Random(seed) }
    }

    pub(super) fn add(&mut self, connection: ConnectionId) {
        self.guided.insert(connection);
    }

    pub(super) fn guides(&self, connection: ConnectionId) -> bool {
        self.guided.contains(&connection)
    }

    /// Returns whether the connection was guided.
    pub(super) fn remove(&mut self, connection: ConnectionId) -> bool {
        self.guided.remove(&connection)
    }

    /// The connection has begun to subscribe to the context, or to mirror it.
    pub(super) fn note(&mut self, connection: ConnectionId, context: &Path) {
        if self.guided.contains(&connection) {
            let topic = self.topics.entry_ref(context).or_default();
            topic.watchers.entry(connection).or_insert(Told::Nothing);
            topic.settled_until = Moment(0);
        }
    }

    pub(super) fn handle_census(
        &mut self,
        uplink: &Uplink<'_>,
        clients: &mut ClientOutbox,
        feeds: Feeds<'_>,
        from: Peer,
        (context, census): (Path, Census),
    ) {
        let plan = match census {
            Census::Count { watchers, wants_plan } => {
                return self.audiences.note(uplink.now(), context, from, watchers, wants_plan);
            }
            // The count that it answers went by a route that has since been corrected.
            Census::Plan(_) if uplink.leading_lane(&context).is_none_or(|leader| leader.0 != from.0) => return,
            Census::Plan(plan) => plan,
        };
        let Some(topic) = self.topics.get_mut(&context) else { return };
        topic.drop_leavers(&context, feeds);
        let is_new_planner = topic.planner.replace(from) != Some(from);
        if std::mem::take(&mut topic.is_plan_stale) || is_new_planner {
            topic.watchers.values_mut().for_each(|told| *told = Told::Nothing);
        }
        topic.carry_out(uplink, clients, &context, (from, &plan), &mut self.random);
        if plan.is_crowd {
            let leader_hint = self.crowds.entry(context).or_default();
            clients
                .leader_hints
                .extend(topic.watchers.keys().map(|&connection| (connection, Rc::downgrade(leader_hint))));
        } else {
            self.crowds.remove(&context);
        }
    }

    /// Does what is due, and returns when to call again.
    #[inline]
    pub(super) fn poll(&mut self, uplink: &mut Uplink<'_>, clients: &mut ClientOutbox, feeds: Feeds<'_>) -> Moment {
        if self.topics.is_empty() && self.audiences.is_empty() {
            return Moment::NEVER;
        }
        for (context, leader_hint) in &self.crowds {
            if let Some(shard) = uplink.owner(context) {
                let via = uplink.via_leader(shard);
                let lane = uplink.lane_of(shard, via.is_some());
                *leader_hint.borrow_mut() = (via, lane);
            }
        }
        self.audiences.plan_promptly(uplink.me(), uplink.directory(), |lane, context, plan| {
            uplink.send_census(lane, context, Census::Plan(plan));
        });
        if uplink.now() >= self.next_count {
            self.count(uplink, clients, feeds);
        }
        self.next_count
    }

    fn count(&mut self, uplink: &mut Uplink<'_>, clients: &mut ClientOutbox, feeds: Feeds<'_>) {
        let now = uplink.now();
        self.next_count = Beat::default().next(uplink.node(), now, COUNT_EVERY);
        self.topics.retain(|context, topic| {
            if topic.watchers.len() > feeds.0.count_at(context).max(feeds.1.count_at(context)) {
                topic.drop_leavers(context, feeds);
            }
            if let Some(shard) = uplink.owner(context).filter(|&shard| uplink.has_failed(shard)) {
                topic.await_leader(uplink, clients, (context, shard), self.crowds.contains_key(context));
            } else if let Some(leader) = uplink.leading_lane(context) {
                let wants_plan = now >= topic.settled_until || topic.planner.is_none_or(|it| it.0 != leader.0);
                uplink.send_census(
                    leader,
                    context,
                    Census::Count { watchers: topic.watchers.len() as u32, wants_plan },
                );
            }
            !topic.watchers.is_empty()
        });
        self.crowds.retain(|context, _| self.topics.contains_key(context));
        clients.leader_hints.clear();
        for (context, leader_hint) in &self.crowds {
            clients.leader_hints.extend(
                self.topics[context].watchers.keys().map(|&connection| (connection, Rc::downgrade(leader_hint))),
            );
        }
        self.audiences.plan(now, uplink.me(), uplink.directory(), |lane, context, plan| {
            uplink.send_census(lane, context, Census::Plan(plan));
        });
    }
}

impl Topic {
    fn drop_leavers(&mut self, context: &Path, Feeds(subscriptions, mirrors): Feeds<'_>) {
        self.watchers.retain(|&connection, _| {
            subscriptions.of(connection).is_some_and(|all| all.contains(context)) || mirrors.has(connection, context)
        });
    }

    /// The context's shard has failed, and would read no count.
    ///
    /// Its watchers will soon be sent away, since this node may be cut off. Those that it has served are first told of one of the shard's
    /// replicas. There they need no further link between nodes, whereas at any other node they would. A crowd would swamp the replicas.
    fn await_leader(
        &mut self,
        uplink: &Uplink<'_>,
        clients: &mut ClientOutbox,
        (context, shard): (&Path, ShardId),
        is_crowd: bool,
    ) {
        (self.is_plan_stale, self.settled_until) = (true, Moment(0));
        if uplink.leaderless_for(shard) >= REFER_AFTER
            && self.planner.take().is_some()
            && !is_crowd
            && let via @ Some(_) = uplink.via_another_replica(shard)
        {
            for &connection in self.watchers.keys() {
                clients.send(connection, NodeMessage::Via { context: context.clone(), via: via.clone() });
            }
        }
    }

    fn carry_out(
        &mut self,
        uplink: &Uplink<'_>,
        clients: &mut ClientOutbox,
        context: &Path,
        (leader, plan): (Peer, &Plan),
        random: &mut Random,
    ) {
        let now = uplink.now();
        let is_going = |told: &Told| matches!(*told, Told::ToGo(at) if now - at < REMIND_AFTER);
        let staying = self.watchers.values().filter(|told| !is_going(told)).count() as u64;
        let mut excess = staying.saturating_sub(plan.keep);
        self.settled_until = now + REMIND_AFTER;
        // The latest connections are the first to go.
        for (&connection, told) in self.watchers.iter_mut().rev().filter(|(_, told)| !is_going(told)) {
            if excess > 0
                && let Some(host) = draw_host(plan, random)
            {
                if host != uplink.node() {
                    clients.send(
                        connection,
                        NodeMessage::Via { context: context.clone(), via: uplink.client_address(host) },
                    );
                } else if let Some(lane) = draw_lane(uplink, leader, random) {
                    clients.hand_over(connection, lane);
                } else {
                    continue;
                }
                (*told, excess) = (Told::ToGo(now), excess - 1);
            } else if plan.is_crowd && std::mem::replace(told, Told::ToStay) != Told::ToStay {
                clients.send(connection, NodeMessage::Via { context: context.clone(), via: None });
            }
        }
    }
}

/// The more room a host has, the more likely it is.
fn draw_host(plan: &Plan, random: &mut Random) -> Option<NodeId> {
    let mut lot =
        random.next_u64().checked_rem(plan.hosts.iter().map(|&(_, headroom)| headroom).fold(0, u64::saturating_add))?;
    for &(host, headroom) in &plan.hosts {
        let Some(rest) = lot.checked_sub(headroom) else { return Some(host) };
        lot = rest;
    }
    None
}

/// A lane of this node that is neither this one nor the leader's.
fn draw_lane(uplink: &Uplink<'_>, leader: Peer, random: &mut Random) -> Option<u8> {
    let lanes = (0..uplink.directory().node(uplink.node())?.lanes)
        .map(|lane| Peer(uplink.node(), loom_units::LaneKey(lane as u8)));
    let others = Vec::from_iter(lanes.filter(|&lane| lane != leader && !uplink.is_me(lane)));
    Some(others[(random.next_u64() as usize).checked_rem(others.len())?].1.0)
}
