//! Carries retirements out: empties and closes the lane's retiring shards, and has the lane do without those that have retired.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use loom_cluster::{Directory, Record, RetirementRecord, moves_to_empty};
use loom_engine::{Engine, RetiredShards};
use loom_gateway::network::control_message::Message;
use loom_replica::Replica;
use loom_units::{Commit, Moment, Now, ShardId, Term};

use super::balance::{Part, start_move};
use super::{Control, Effect};
use crate::Lane;
use crate::hosted_shard::HostedShard;

const REVIEW_INTERVAL: Duration = Duration::from_millis(200);
/// An empty shard stays so long, so that its own redirects correct the lanes that still call it.
const LINGER: Duration = Duration::from_secs(2);
/// A shard that no directory knows may be a new one. The root shard is asked about it at this interval.
const ASK_INTERVAL: Duration = Duration::from_secs(1);
/// The root shard looks up so many shards at a time, since each may cost a read.
const LOOKUPS_AT_ONCE: usize = 16;

#[derive(Default)]
pub(super) struct Retirements {
    retired: RetiredShards,
    /// The directory's count of retirements, as of that set.
    version: u64,
    next_review: Moment,
    reigns: BTreeMap<(ShardId, Term), Reign>,
}

/// One term of a shard that the lane leads.
#[derive(Default)]
struct Reign {
    emptied_at: Option<Moment>,
    /// The shards that its state names, and that are not known to live or to have retired.
    unknown: BTreeSet<ShardId>,
    ask_at: Moment,
    /// At the root shard: those of the directory that it has looked up. A node that was long away may bring a retired one back.
    looked_up: BTreeSet<ShardId>,
}

impl Lane {
    /// Call it before the shards are reviewed. Those reviews also bring the next call about.
    pub(super) fn follow_retirements(&mut self, now: Now) {
        if !self.control.membership.is_settled() {
            return;
        }
        self.publish_retirements(now.moment);
        let Control { membership, retirements, .. } = &mut self.control;
        let directory = membership.directory();
        if std::mem::replace(&mut retirements.version, directory.retirements()) != directory.retirements() {
            retirements.retired = Arc::new(directory.retired_shards().collect());
            self.router.forget_retired(&retirements.retired);
        }
        for (shard, tombstone) in self.tombstones.extract_if(.., |&shard, _| directory.is_retired(shard)) {
            let replica = Replica::empty(now.moment, self.host.clone(), shard, Some(tombstone), self.random.next_u64());
            self.hosted.insert(shard, HostedShard::new(replica));
        }
        for (&shard, hosted) in &mut self.hosted {
            if directory.is_retired(shard) {
                hosted.replica.retire(now.moment);
            } else if hosted.engine().is_some_and(|engine| engine.handle_retirements(now, &retirements.retired))
                && let Some(root) = directory.root_shard().filter(|&root| root != shard)
            {
                hosted.hear_of(root, directory.last_retirement());
            }
        }
        if now.moment >= retirements.next_review {
            retirements.next_review = now.moment + REVIEW_INTERVAL;
            self.review_retirements(now);
        }
    }

    fn publish_retirements(&mut self, now: Moment) {
        let root = self.control.directory().root_shard().and_then(|root| self.hosted.get_mut(&root));
        let Some(HostedShard { replica, leading: Some(leading), .. }) = root else { return };
        let logged = Commit { index: replica.applied(), timeline: leading.timeline };
        for (shard, unix_ms) in leading.engine.take_retired() {
            self.control.membership.handle_record(now, Record::Retired(RetirementRecord { shard, unix_ms, logged }));
        }
    }

    fn review_retirements(&mut self, now: Now) {
        let Control { membership, retirements, led, effects, .. } = &mut self.control;
        let (directory, mut earlier) = (membership.directory(), std::mem::take(&mut retirements.reigns));
        let Some(root) = directory.root_shard().and_then(|root| directory.shard(root)) else { return };
        for (&shard, shard_control) in led {
            let Some(HostedShard { replica, leading: Some(leading), .. }) = self.hosted.get_mut(&shard) else {
                continue;
            };
            let engine = &mut leading.engine;
            let begin = || Reign { unknown: engine.named_shards(), ..Reign::default() };
            let mut reign = earlier.remove(&(shard, leading.term)).unwrap_or_else(begin);
            reign.unknown.retain(|&named| directory.shard(named).is_none() && !directory.is_retired(named));
            if !reign.unknown.is_empty() && now.moment >= reign.ask_at {
                reign.ask_at = now.moment + ASK_INTERVAL;
                let asked = reign.unknown.iter().copied().take(LOOKUPS_AT_ONCE).collect();
                effects.push(Effect::Send(root.leader, root.id.lane(), Message::AskIfRetired(asked)));
            }
            if shard == root.id {
                reign.look_for_the_retired(engine, directory);
            } else if engine.is_closed() {
                shard_control.placer.retire();
            } else if shard_control.placer.is_retiring() && !engine.is_giving() {
                let part = Part::of(shard, engine, &*self.application);
                for planned in moves_to_empty(shard, &part, directory, self.random.next_u64()) {
                    // One that overlaps another waits for the next round.
                    _ = start_move(engine, &planned);
                }
                reign.emptied_at = engine.owns_nothing().then(|| reign.emptied_at.unwrap_or(now.moment));
                // A backup reads the shard as it was at its cut, and a fork must first be found whole.
                let is_needed = replica.has_cuts() || directory.is_unproven_fork();
                if reign.emptied_at.is_some_and(|then| now.moment - then >= LINGER) && !is_needed {
                    engine.close(now);
                }
            }
            retirements.reigns.insert((shard, leading.term), reign);
        }
    }

    /// Has a shard that the lane leads retire, whether or not the cluster needs it.
    pub fn retire_shard(&mut self, shard: ShardId) {
        self.control.wake().led.get_mut(&shard).into_iter().for_each(|led| led.placer.retire());
    }

    /// Whether the lane has heard that this shard has retired.
    pub fn knows_retired(&self, shard: ShardId) -> bool {
        self.control.directory().is_retired(shard)
    }

    /// Another lane asks the root shard about shards that it has no record of.
    pub(super) fn recall_retirements(&mut self, shards: &[ShardId]) {
        let directory = self.control.directory();
        if let Some(engine) = directory.root_shard().and_then(|root| self.hosted.get_mut(&root)?.engine()) {
            shards.iter().take(LOOKUPS_AT_ONCE).for_each(|&shard| engine.recall_retirement(shard));
        }
    }
}

impl Reign {
    /// Those that have no leader come first.
    fn look_for_the_retired(&mut self, engine: &mut Engine, directory: &Directory) {
        self.looked_up.retain(|&shard| directory.shard(shard).is_some());
        if self.looked_up.len() == directory.shards().len() {
            return;
        }
        let mut new = Vec::from_iter(directory.shards().filter(|shard| !self.looked_up.contains(&shard.id)));
        new.sort_by_key(|shard| directory.healthy_replicas(shard).next().is_some());
        for shard in new.into_iter().take(LOOKUPS_AT_ONCE) {
            self.looked_up.insert(shard.id);
            engine.recall_retirement(shard.id);
        }
    }
}
