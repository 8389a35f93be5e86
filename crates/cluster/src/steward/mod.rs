//! Where a shard's copies and its leadership should be, as its leader sees it.
//!
//! The steward compares the shard's members with those that the [ring](crate::ring) calls for, and orders one step
//! towards them at a time. Repair, drain, putting a new node to use and taking a returned one back are all that step.

mod watch;

use std::time::Duration;

use loom_replica::View;
use loom_units::{Moment, NodeId, ShardId, Term};

use crate::ring::{Spread, ZoneLimit};
use crate::{Directory, Load, NodeRecord, ShardRecord};
use watch::Watch;

/// How long a copy may be away before it is replaced. A restart takes less.
const GRACE: Duration = Duration::from_secs(10);
/// The same once the shard can't lose another copy, and for a new copy that stops answering.
const SHORT_GRACE: Duration = Duration::from_secs(6);
/// How long a node must have been well before it is given a copy or the lead.
const PROBATION: Duration = Duration::from_secs(3);
/// A home's probation doubles with each strike after the first, up to this many.
const MAX_STRIKES: u8 = 4;
/// A home that has led this long is forgiven its strikes.
const FORGIVEN_AFTER: Duration = Duration::from_secs(30);
/// The least time between two handovers that are merely tidy.
const HANDOVER_INTERVAL: Duration = Duration::from_secs(2);
/// Each shard adds this to the interval between reports of load, so that a node hears at most 100 of them a second.
const REPORT_INTERVAL_PER_SHARD: Duration = Duration::from_millis(10);

/// What a [`Steward`] asks of its shard's leading copy, which may refuse. It is asked again if it still applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// Hand leadership to this copy.
    HandOver(NodeId),
    /// Replace a copy.
    Replace {
        /// The copy that goes, once the new one has caught up.
        old: NodeId,
        /// The node that gets one.
        new: NodeId,
    },
    /// Add a copy.
    Add(NodeId),
    /// Remove a copy, or call off its addition.
    Remove(NodeId),
}

/// Looks after one shard for one term of its leader. Call [`Self::report`] and then [`Self::order`] a few times a second.
#[derive(Debug)]
pub struct Steward {
    record: ShardRecord,
    since: Moment,
    reported: Moment,
    next_recovery: Moment,
    last_handover: Moment,
    /// Until then an operator waits for the home to lead.
    recalled_until: Moment,
    watch: Watch,
    zone_limit: ZoneLimit,
}

impl Steward {
    /// For `leader`, which has begun to serve `term`.
    pub fn new(now: Moment, shard: ShardId, leader: NodeId, term: Term, directory: &Directory) -> Self {
        let last = directory.shard(shard).cloned().unwrap_or_else(|| ShardRecord::founding(shard, leader, Vec::new()));
        let home_lost_lead = last.is_founded() && last.leader == last.home && leader != last.home;
        let strikes = last.strikes.saturating_add(u8::from(home_lost_lead)).min(MAX_STRIKES);
        let record = ShardRecord { term, counter: 0, leader, strikes, ..last };
        let (watch, zone_limit) = Default::default();
        Self {
            record,
            since: now,
            reported: now,
            next_recovery: now,
            last_handover: now,
            recalled_until: now,
            watch,
            zone_limit,
        }
    }

    /// Takes a look at the shard, and returns a record to publish if there is news.
    pub fn report(&mut self, now: Moment, view: &View, directory: &Directory, load: Load) -> Option<ShardRecord> {
        self.watch.update(now, view, directory);
        let mut record = self.record.clone();
        record.members.clone_from(&view.members.voters);
        record.learner = view.members.learner;
        record.healthy = record.members.iter().filter_map(|&node| Some((node, self.watch.vouch(node)?))).collect();
        record.orphaned = self.watch.is_gone(now, record.home, GRACE, directory) && !directory.is_up(record.home);
        if record.orphaned
            && let Some((id, _)) =
                directory.nodes().find(|(_, node)| node.is_up() && node.adopting.contains(&record.id))
        {
            (record.home, record.orphaned, record.strikes) = (id, false, 0);
        }
        if record.leader == record.home && now - self.since > FORGIVEN_AFTER {
            record.strikes = 0;
        }
        let interval = REPORT_INTERVAL_PER_SHARD * directory.shards().len() as u32;
        let load_is_due = now - self.reported >= interval;
        // That copies are well again is told no more often than load. So one that flaps can't flood a large cluster.
        let has_only_recovered = self.record.healthy.len() * 2 > self.record.members.len()
            && self.record.healthy.iter().all(|copy| record.healthy.contains(copy));
        if has_only_recovered && record.healthy != self.record.healthy && record.counter > 0 {
            if now < self.next_recovery {
                record.healthy.clone_from(&self.record.healthy);
            } else {
                self.next_recovery = now + interval;
            }
        }
        if record.counter > 0 && record == self.record && !(load_is_due && is_news(&record.load, &load)) {
            return None;
        }
        self.record = ShardRecord { counter: record.counter + 1, load, ..record };
        self.reported = now;
        Some(self.record.clone())
    }

    /// An operator wants to move something to the shard's home, which is then spared the rest of its probation.
    pub fn recall(&mut self, now: Moment) {
        self.recalled_until = now + HANDOVER_INTERVAL;
    }

    /// The next step, if any. A leader that is `stopping` only wants to be rid of the lead.
    pub fn order(&mut self, now: Moment, view: &View, directory: &Directory, stopping: bool) -> Option<Order> {
        let me = self.record.leader;
        let must_go = stopping || directory.node(me).is_some_and(|node| node.draining);
        if must_go && let Some(successor) = self.successor(directory, stopping) {
            return Some(Order::HandOver(successor));
        } else if stopping {
            return None;
        }
        if now - self.last_handover >= HANDOVER_INTERVAL
            && let Some(better) = self.better_leader(now, directory)
        {
            self.last_handover = now;
            return Some(Order::HandOver(better));
        }
        if let Some(learner) = view.members.learner {
            let is_gone = self.watch.is_gone(now, learner, SHORT_GRACE, directory);
            return is_gone.then(|| {
                self.watch.shun(now, learner);
                Order::Remove(learner)
            });
        }
        match if view.changing { None } else { self.next_change(now, directory) }? {
            // A lone copy needs a fellow before it can hand over.
            Order::Replace { new, .. } if self.record.members == [me] => Some(Order::Add(new)),
            Order::Replace { old, .. } | Order::Remove(old) if old == me => {
                self.successor(directory, false).map(Order::HandOver)
            }
            order => Some(order),
        }
    }

    /// The home once it has proved steady, or else a copy whose lane leads clearly less than ours.
    fn better_leader(&self, now: Moment, directory: &Directory) -> Option<NodeId> {
        let ShardRecord { leader, home, strikes, .. } = self.record;
        if leader == home {
            return None;
        } else if let Some(well_for) = self.watch.healthy_for(now, home)
            && directory.node(home).is_some_and(NodeRecord::takes_work)
        {
            let has_proved_steady = well_for >= PROBATION * (1 << strikes.saturating_sub(1));
            return (has_proved_steady || now < self.recalled_until).then_some(home);
        }
        let other = self.successor(directory, false)?;
        // A new leader starts its grace periods afresh, so repair must come first. And shards that leave a lane at the
        // same moment would all crowd the next.
        let ahead = self.led_by(leader, directory).filter(|it| it.home != leader && it.id < self.record.id).count();
        let is_steady = self.watch.healthy_for(now, other) >= Some(GRACE + HANDOVER_INTERVAL * (1 + ahead as u32));
        (is_steady && self.burden(other, directory).0 + 1 < self.burden(leader, directory).0).then_some(other)
    }

    /// The healthy copy with least to do. Only a leader that is `desperate` considers nodes that are draining too.
    fn successor(&self, directory: &Directory, desperate: bool) -> Option<NodeId> {
        let is_leaving = |id| !directory.node(id).is_some_and(NodeRecord::takes_work);
        let others = self.record.healthy.iter().map(|&(id, _)| id).filter(|&id| id != self.record.leader);
        others
            .filter(|&id| desperate || !is_leaving(id))
            .min_by_key(|&id| (is_leaving(id), id != self.record.home, self.burden(id, directory)))
    }

    /// How many shards the node leads on the lane that would run ours, and that lane's use of its core in percent.
    fn burden(&self, node: NodeId, directory: &Directory) -> (usize, u32) {
        self.led_by(node, directory).fold((0, 0), |(count, _), shard| (count + 1, (shard.load.cpu * 100.0) as u32))
    }

    fn led_by<'a>(&self, node: NodeId, directory: &'a Directory) -> impl Iterator<Item = &'a ShardRecord> {
        let lanes = directory.node(node).map_or(1, |node| node.lanes);
        let lane = self.record.id.lane().index(lanes);
        directory.shards().filter(move |it| it.leader == node && it.id.lane().index(lanes) == lane && it.is_founded())
    }

    fn next_change(&mut self, now: Moment, directory: &Directory) -> Option<Order> {
        let ShardRecord { members, healthy, home, .. } = &self.record;
        let copies = directory.charter()?.copies();
        let missing = copies.saturating_sub(healthy.len());
        let is_urgent = missing > 1;
        let grace = if is_urgent { SHORT_GRACE } else { GRACE };
        let is_gone = |id| self.watch.is_gone(now, id, grace, directory);
        let is_proven = |id| directory.steady_since(id).is_some_and(|since| now - since >= PROBATION);
        let spread = Spread::remembering(directory, copies, &mut self.zone_limit);
        let wanted = spread.choose(*home, |id, node| match members.contains(&id) {
            true => !node.draining && !is_gone(id),
            false => node.takes_work() && is_proven(id) && !self.watch.shuns(id),
        });
        let mut unwanted: Vec<_> = members.iter().copied().filter(|id| !wanted.contains(id)).collect();
        // A working copy goes only while all the others work, and the leader's goes last.
        unwanted.retain(|&id| missing == 0 || self.watch.vouch(id).is_none());
        unwanted.sort_by_key(|&id| (self.watch.vouch(id).is_some(), id == self.record.leader));
        if members.len() > copies {
            return unwanted.first().copied().map(Order::Remove);
        }
        // A node takes in few copies at once, so those shards go first that have fewest.
        let has_room = |id, node: &NodeRecord| {
            let incoming = directory.shards().filter(|shard| shard.learner == Some(id)).count();
            is_urgent || incoming < node.lanes * (1 + missing)
        };
        let newcomers = wanted.iter().filter(|id| !members.contains(id));
        let mut newcomers =
            newcomers.filter_map(|&id| Some((id, directory.node(id).filter(|node| has_room(id, node))?)));
        let order = newcomers.find_map(|(new, node)| {
            if members.len() < copies && spread.admits(members.iter().copied(), node) {
                return Some(Order::Add(new));
            }
            let makes_way = |&old: &NodeId| spread.admits(members.iter().copied().filter(|&id| id != old), node);
            unwanted.iter().copied().find(makes_way).map(|old| Order::Replace { old, new })
        })?;
        if let Order::Replace { old, .. } = order
            && is_gone(old)
            && directory.is_up(old)
        {
            self.watch.shun(now, old);
        }
        Some(order)
    }
}

/// Whether a load differs enough from the last one reported. An idle shard's never does.
fn is_news(old: &Load, new: &Load) -> bool {
    (old.contexts, old.apart, old.dead_letters) != (new.contexts, new.apart, new.dead_letters)
        || (old.cpu - new.cpu).abs() > 0.03
        || (old.memory - new.memory).abs() > 0.02
        || (old.events_per_s - new.events_per_s).abs() > old.events_per_s * 0.03
}
