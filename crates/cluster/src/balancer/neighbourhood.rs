//! The other shards as places to move contexts to: what gossip says of them, corrected by what we have sent them since.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_units::{Moment, NodeId, ShardId};

use super::{Move, Why};
use crate::{Directory, Load, ShardRecord};

/// How long a shard that refused a move, or failed it, is left alone.
const AVOIDED_FOR: Duration = Duration::from_secs(1);
/// How long a move takes to show in its destination's load. Gossip adds to this, in proportion to the cluster's size.
const SHOWS_AFTER: Duration = Duration::from_millis(1500);
const SHOWS_AFTER_PER_SHARD: Duration = Duration::from_millis(20);

#[derive(Debug, Default)]
pub(super) struct Neighbourhood {
    /// What each shard's load should be with all that we have sent it, and until when to trust that over gossip.
    expected: BTreeMap<ShardId, (Load, Moment)>,
    avoided: BTreeMap<ShardId, Moment>,
}

impl Neighbourhood {
    pub(super) fn forget_the_old(&mut self, now: Moment) {
        self.expected.retain(|_, &mut (_, until)| now < until);
        self.avoided.retain(|_, &mut until| now < until);
    }

    /// Whether a shard can be given contexts now.
    pub(super) fn is_open(&self, shard: &ShardRecord, directory: &Directory) -> bool {
        let is_vouched = |generation| shard.healthy.contains(&(shard.leader, generation));
        !self.avoided.contains_key(&shard.id)
            && directory.node(shard.leader).is_some_and(|leader| leader.takes_work() && is_vouched(leader.generation))
    }

    /// The open shards that are led at home, and so have a core to themselves. Never one on the lane of `own`.
    pub(super) fn others<'a>(
        &'a self,
        own: (ShardId, NodeId),
        directory: &'a Directory,
    ) -> impl Iterator<Item = &'a ShardRecord> {
        let lanes = directory.node(own.1).map_or(1, |node| node.lanes);
        directory.shards().filter(move |shard| {
            let shares_lane = shard.leader == own.1 && shard.id.lane().index(lanes) == own.0.lane().index(lanes);
            shard.id != own.0
                && shard.leader == shard.preferred_leader
                && !shares_lane
                && self.is_open(shard, directory)
        })
    }

    pub(super) fn load(&self, shard: &ShardRecord) -> Load {
        let Some((expected, _)) = self.expected.get(&shard.id) else { return shard.load };
        Load {
            cpu: shard.load.cpu.max(expected.cpu),
            events_per_s: shard.load.events_per_s.max(expected.events_per_s),
            apart: shard.load.apart.max(expected.apart),
            ..shard.load
        }
    }

    pub(super) fn expect(&mut self, now: Moment, planned: &Move, directory: &Directory) {
        let Some(shard) = directory.shard(planned.to) else { return };
        let mut load = self.load(shard);
        load.cpu += planned.offer.cpu;
        load.events_per_s += planned.events_per_s;
        load.apart += u32::from(planned.offer.why == Why::Apart);
        let until = now + SHOWS_AFTER + SHOWS_AFTER_PER_SHARD * directory.shards().len() as u32;
        self.expected.insert(shard.id, (load, until));
    }

    pub(super) fn avoid(&mut self, now: Moment, shard: ShardId) {
        self.expected.remove(&shard);
        self.avoided.insert(shard, now + AVOIDED_FOR);
    }
}

/// The CPU and the events of the cluster's average lane.
pub(super) fn mean_load(directory: &Directory) -> Load {
    let at_home = || directory.shards().filter(|shard| shard.leader == shard.preferred_leader).map(|shard| shard.load);
    let count = at_home().count().max(1) as f32;
    let mean = |figure: fn(Load) -> f32| at_home().map(figure).sum::<f32>() / count;
    Load { cpu: mean(|load| load.cpu), events_per_s: mean(|load| load.events_per_s), ..Load::default() }
}
