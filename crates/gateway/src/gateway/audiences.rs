//! Counts the watchers of the contexts that this lane leads, and decides which nodes are to serve them.
//!
//! A small audience belongs at its context's node. A *crowd* would take the time that the context's events need, so it
//! belongs at other *hosts*. Those are the nodes that have a fair part of it already, and as few more as it needs.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_cluster::Directory;
use loom_protocol::Path;
use loom_units::{HashMap, Moment, NodeId};

use crate::network::census::Plan;
use crate::network::packet::Peer;

/// A lane serves so many watchers of one context, unless all lanes have that many.
const WATCHERS_PER_LANE: u64 = 256;
/// A node with so many of a crowd keeps them. Moving them would cost more handshakes than its feed is worth.
const MIN_HOSTED: u64 = WATCHERS_PER_LANE / 4;
/// Lanes tell their counts once a second. No plan for more than a few is made until all have had time for that.
const COMPLETE_AFTER: Duration = Duration::from_millis(1100);
const COUNT_LASTS: Duration = Duration::from_millis(1500);
/// While no more than these have been counted, each count is answered at once. Watchers that an outage has scattered may fill the network
/// until they are back, and their counts may never be complete. If it turns out to be a crowd, only these few have moved in vain.
const FEW_WATCHERS: u64 = 16;
/// How many hosts with room a plan names at most.
const NAMED_HOSTS: usize = 8;

#[derive(Default)]
pub(super) struct Audiences {
    audiences: HashMap<Path, Audience>,
    /// Those with [few](FEW_WATCHERS) watchers whose lanes have asked for a plan in this turn.
    prompt: Vec<Path>,
}

struct Audience {
    since: Moment,
    /// It sinks only slowly, since those who have just moved may be in no count.
    size: u64,
    counts: BTreeMap<Peer, Count>,
}

struct Count {
    watchers: u64,
    wants_plan: bool,
    at: Moment,
}

impl Audiences {
    pub(super) fn is_empty(&self) -> bool {
        self.audiences.is_empty()
    }

    pub(super) fn note(&mut self, now: Moment, context: Path, lane: Peer, watchers: u32, wants_plan: bool) {
        let new = || Audience { since: now, size: 0, counts: BTreeMap::new() };
        let audience = self.audiences.entry(context.clone()).or_insert_with(new);
        audience.counts.insert(lane, Count { watchers: watchers.into(), wants_plan, at: now });
        if wants_plan && audience.has_few() {
            self.prompt.push(context);
        }
    }

    /// Like [`Self::plan`], for the counts that need not wait for others.
    #[inline]
    pub(super) fn plan_promptly(
        &mut self,
        leader: Peer,
        directory: &Directory,
        mut send: impl FnMut(Peer, &Path, Plan),
    ) {
        for context in self.prompt.drain(..) {
            if let Some(audience) = self.audiences.get_mut(&context).filter(|audience| audience.has_few()) {
                audience.plan(leader, directory, |lane, plan| send(lane, &context, plan));
                audience.counts.values_mut().for_each(|count| count.wants_plan = false);
            }
        }
    }

    /// Gives `send` a plan for each lane that wants one, or has part of a crowd. This lane is `leader`.
    pub(super) fn plan(
        &mut self,
        now: Moment,
        leader: Peer,
        directory: &Directory,
        mut send: impl FnMut(Peer, &Path, Plan),
    ) {
        self.audiences.retain(|context, audience| {
            audience.counts.retain(|_, count| now - count.at < COUNT_LASTS);
            if now - audience.since >= COMPLETE_AFTER {
                audience.plan(leader, directory, |lane, plan| send(lane, context, plan));
            }
            !audience.counts.is_empty()
        });
    }
}

impl Audience {
    fn has_few(&self) -> bool {
        // Each count is of a watcher at least, so a crowd's need not be added up.
        self.size.max(self.counts.len() as u64) <= FEW_WATCHERS
            && self.counts.values().map(|count| count.watchers).sum::<u64>() <= FEW_WATCHERS
    }

    fn plan(&mut self, leader: Peer, directory: &Directory, mut send: impl FnMut(Peer, Plan)) {
        self.size = self.counts.values().map(|count| count.watchers).sum::<u64>().max(self.size * 15 / 16);
        let is_crowd = self.size > WATCHERS_PER_LANE;
        if !is_crowd && !self.counts.values().any(|count| count.wants_plan) {
            return;
        }
        let mut at_node = BTreeMap::<NodeId, u64>::new();
        self.counts.iter().for_each(|(lane, count)| *at_node.entry(lane.0).or_default() += count.watchers);
        let watchers_at = |node| at_node.get(&node).copied().unwrap_or(0);

        // The larger a crowd is, the fewer of it the leading lane keeps.
        let (home, kept) = (leader.0, (2 * WATCHERS_PER_LANE).saturating_sub(self.size).min(WATCHERS_PER_LANE));
        // Each host with its lanes, apart from the one that leads.
        let mut hosts = vec![(home, directory.node(home).map_or(0, |node| node.lanes.saturating_sub(1) as u64))];
        let (overflow, mut lanes) = (self.size.saturating_sub(kept), hosts[0].1);
        if is_crowd {
            let takes_work =
                directory.nodes().filter(|&(id, node)| id != home && directory.is_up(id) && !node.draining);
            let mut others = Vec::from_iter(takes_work.map(|(id, node)| (id, node.lanes as u64)));
            others.sort_by_key(|&(id, _)| (watchers_at(id), id.0 ^ home.0));
            while let Some(host) =
                others.pop_if(|(id, _)| lanes * WATCHERS_PER_LANE < overflow || watchers_at(*id) >= MIN_HOSTED)
            {
                lanes += host.1;
                hosts.push(host);
            }
        }
        // The slack keeps a few arrivals from moving anybody.
        let quota = (overflow.div_ceil(lanes.max(1)) * 9 / 8).max(WATCHERS_PER_LANE);
        let headroom = |&(id, lanes): &(NodeId, u64)| {
            let capacity = lanes * quota + if id == home { kept } else { 0 };
            Some((id, capacity.saturating_sub(watchers_at(id)))).filter(|&(_, headroom)| headroom > 0)
        };
        let with_headroom = Vec::from_iter(hosts.iter().filter_map(headroom));
        let mut named = with_headroom.iter().copied().cycle();
        for (&lane, _) in self.counts.iter().filter(|(_, count)| is_crowd || count.wants_plan) {
            let keep = if hosts.iter().any(|&(id, _)| id == lane.0) { quota } else { 0 };
            let keep = if lane == leader { kept } else { keep };
            send(
                lane,
                Plan { is_crowd, keep, hosts: named.by_ref().take(with_headroom.len().min(NAMED_HOSTS)).collect() },
            );
        }
    }
}
