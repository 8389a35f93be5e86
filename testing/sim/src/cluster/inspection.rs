//! What only a simulator can know: the state of every replica at one instant.

use std::collections::BTreeMap;

use loom_engine::{Committed, Damaged, Route};
use loom_replica::{DiskError, PUBLIC_PAGE, Pages, RecoveryStatus, Replica, View};
use loom_units::{LogIndex, ShardId, Term};

use super::disk::SegmentTraffic;
use super::machine::Machine;
use super::{Cluster, Notice};

/// The engine's tables of unfinished business across shards.
const UNFINISHED: [&[u8]; 3] = [b"!intents", b"!decisions", b"!arrivals"];

/// How far a shard's latest leader has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Leadership {
    node: usize,
    term: Term,
    committed: LogIndex,
}

/// Each running replica of one shard, with its node.
type Group<'a> = Vec<(usize, &'a Replica, View)>;

impl Cluster {
    /// Whether the node has a process, paused or not.
    pub fn is_up(&self, node: usize) -> bool {
        self.machines[node].process.is_some()
    }

    /// Whether the node runs, and knows of a cluster. A new one whose seeds are all lost never does.
    pub(crate) fn has_joined(&self, node: usize) -> bool {
        self.machines[node].process.as_ref().is_some_and(|process| process.lanes[0].lane.root_shard().is_some())
    }

    /// How many calls the node's running process has run on the lane that read them.
    pub fn direct_calls(&self, node: usize) -> u64 {
        let lanes = self.machines[node].process.iter().flat_map(|process| &process.lanes);
        lanes.map(|core| core.lane.gauges().direct_calls).sum()
    }

    /// How many events the node's running process has run, and how many of them were straight calls.
    pub fn straight_calls(&self, node: usize) -> (u64, u64) {
        let gauges =
            self.machines[node].process.iter().flat_map(|process| &process.lanes).map(|core| core.lane.gauges());
        gauges.fold((0, 0), |(all, straight), gauges| (all + gauges.events, straight + gauges.straight_calls))
    }

    /// What the pages take that are resident at the node.
    pub fn resident_bytes(&self, node: usize) -> u64 {
        let lanes = self.machines[node].process.iter().flat_map(|process| &process.lanes);
        lanes.map(|core| core.lane.gauges().resident_bytes).sum()
    }

    /// What the node's entries and segments take.
    pub fn disk_bytes(&self, node: usize) -> u64 {
        self.machines[node].disk.borrow().used_bytes()
    }

    /// What the node has written to its segments, and read of them.
    pub fn segment_traffic(&self, node: usize) -> SegmentTraffic {
        *self.machines[node].disk.borrow().traffic.borrow()
    }

    /// Whether a shard that the node serves has this page, with nothing left in it to expire.
    pub fn is_settled(&self, node: usize, page: &[u8]) -> bool {
        let lanes = self.machines[node].process.iter().flat_map(|process| &process.lanes);
        let mut served = lanes.flat_map(|core| core.lane.replicas()).filter_map(Replica::served_pages);
        served.any(|pages| pages.is_settled(page).unwrap_or(false))
    }

    /// Whether one of the node's entries or segments has these bytes, plain or packed.
    pub fn disk_holds(&self, node: usize, marker: &[u8]) -> bool {
        self.machines[node].disk.borrow().holds(marker)
    }

    /// How often the node has been started.
    pub(crate) fn generation(&self, node: usize) -> u32 {
        self.machines[node].generation
    }

    /// The node that serves the shard, if any does.
    pub fn leader(&self, shard: ShardId) -> Option<usize> {
        leader(self.groups().get(&shard)?).map(|(node, ..)| *node)
    }

    /// How many entries the shard's leader has applied beyond its last checkpoint.
    pub fn tail_entries(&self, shard: ShardId) -> Option<u64> {
        leader(self.groups().get(&shard)?).map(|(.., view)| view.applied.entries_since(view.checkpointed))
    }

    /// How many leaders may start no event until their checkpoints have got on.
    pub(crate) fn full_tails(&self) -> usize {
        let lanes = self.machines.iter().flat_map(|machine| &machine.process).flat_map(|process| &process.lanes);
        lanes.flat_map(|core| core.lane.replicas()).filter(|replica| replica.is_tail_full()).count()
    }

    /// The nodes with a leader that is amid a checkpoint, and has proposed at least so many bytes of images in its term.
    pub fn amid_checkpoints(&self, image_bytes: u64) -> Vec<usize> {
        let is_amid = |replica: &Replica| replica.is_checkpointing() && replica.imaged_bytes() >= image_bytes;
        let lanes = |node: usize| self.machines[node].process.iter().flat_map(|process| &process.lanes);
        (0..self.size()).filter(|&node| lanes(node).flat_map(|core| core.lane.replicas()).any(is_amid)).collect()
    }

    /// What the replicas of the running processes have counted.
    pub(crate) fn counters(&self) -> impl Iterator<Item = loom_replica::Counters> {
        let lanes = self.machines.iter().flat_map(|machine| &machine.process).flat_map(|process| &process.lanes);
        lanes.flat_map(|core| core.lane.replicas()).map(|replica| replica.view(self.time()).counters)
    }

    /// How many engines the processes that are running have started.
    pub fn engines_started(&self) -> u64 {
        let lanes = self.machines.iter().flat_map(|machine| &machine.process).flat_map(|process| &process.lanes);
        lanes.map(|core| core.lane.gauges().elections).sum()
    }

    /// What the replica that leads the shard has counted since its node started.
    pub fn leader_counters(&self, shard: ShardId) -> Option<loom_replica::Counters> {
        leader(self.groups().get(&shard)?).map(|(.., view)| view.counters)
    }

    /// The nodes that hold the shard's votes, its leader first. None if it has no leader.
    pub fn voters(&self, shard: ShardId) -> Vec<usize> {
        let groups = self.groups();
        let Some(&(first, _, ref view)) = groups.get(&shard).and_then(leader) else { return Vec::new() };
        let mut voters: Vec<_> = view.members.voters.iter().filter_map(|&id| self.index_of(id)).collect();
        voters.sort_by_key(|&node| node != first);
        voters
    }

    /// Whether some running lane has heard that the shard has retired.
    pub fn is_retired(&self, shard: ShardId) -> bool {
        let mut lanes = self.machines.iter().flat_map(|machine| &machine.process).flat_map(|process| &process.lanes);
        lanes.any(|core| core.lane.knows_retired(shard))
    }

    /// How many of the shards that have had a leader have retired.
    pub(crate) fn retired_shards(&self) -> usize {
        self.leaderships.keys().filter(|&&shard| self.is_retired(shard)).count()
    }

    /// The running nodes that have a replica of the shard, in any state.
    pub fn holders(&self, shard: ShardId) -> Vec<usize> {
        self.groups().get(&shard).into_iter().flatten().map(|(node, ..)| *node).collect()
    }

    /// Whether the node has stopped counting as lost: every shard is served, and has a sound replica there or needs none.
    pub fn has_caught_up(&self, node: usize) -> bool {
        let machine = &self.machines[node];
        let groups = self.groups();
        self.leaderships.keys().filter(|&&shard| !self.is_retired(shard)).all(|shard| {
            let Some((group, (.., led))) = groups.get(shard).and_then(|group| Some((group, leader(group)?))) else {
                return false;
            };
            let own = group.iter().find(|(holder, ..)| *holder == node);
            let votes =
                own.is_some_and(|(.., view)| view.recovery_status == RecoveryStatus::Trusted && view.term == led.term);
            !led.members.contains(machine.id) || (votes && !machine.disk.borrow().is_damaged())
        })
    }

    /// Looks at the shards that a lane serves, after its turn. A lost commit shows here at once, while clients would
    /// see it only if the right machines then failed.
    pub(super) fn watch_commits(&mut self, node: usize, lane: usize) {
        let replicas = self.machines[node].process.iter().flat_map(|process| process.lanes[lane].lane.replicas());
        for (replica, term) in replicas.filter_map(|replica| Some((replica, replica.serving_term()?))) {
            let (shard, leadership) = (replica.shard(), Leadership { node, term, committed: replica.applied() });
            let last = self.leaderships.entry(shard).or_default();
            if leadership == *last || term < last.term {
                continue;
            }
            let is_successor =
                if term == last.term { node == last.node } else { leadership.committed > last.committed };
            if !is_successor {
                self.notices
                    .push_back(Notice::Broken("succession", format!("at {shard:?}, {leadership:?} follows {last:?}")));
            }
            *last = leadership;
            let has_it =
                |machine: &&Machine| machine.disk.borrow().ever_flushed.get(&shard) >= Some(&leadership.committed);
            let disks = self.machines.iter().filter(has_it).count();
            if disks < replica.members().quorum().min(self.commit_disks) {
                self.notices.push_back(Notice::Broken(
                    "flushes",
                    format!("at {shard:?}, {leadership:?} rests on {disks} disks"),
                ));
            }
        }
    }

    /// Something that a healed and idle cluster should be rid of, if there is any.
    pub(crate) fn unrest(&self) -> Option<String> {
        self.groups().iter().find_map(|(shard, group)| {
            let Some((node, replica, led)) = leader(group) else {
                let views: Vec<_> = group.iter().map(|(node, _, view)| format!("\n  n{node}: {view:?}")).collect();
                let is_founded = group.iter().any(|(.., view)| view.members.version > LogIndex::NONE);
                return is_founded.then(|| format!("{shard:?} has no leader{}", views.concat()));
            };
            let is_running = |id| self.index_of(id).is_some_and(|node| self.is_up(node));
            if let Some(replica) = led.replicas.iter().find(|replica| !replica.healthy && is_running(replica.node)) {
                return Some(format!("{shard:?}, led by n{node}, has not repaired {replica:?}"));
            }
            let pages = replica.served_pages()?;
            let left = UNFINISHED.iter().find(|key| pages.read(key).is_ok_and(|page| !page.is_empty()))?;
            Some(format!("{shard:?}, led by n{node}, still has {}", left.escape_ascii()))
        })
    }

    /// A page on which two replicas differ though they have applied the same entries, if there is one.
    pub(crate) fn divergence(&self) -> Option<String> {
        self.groups().iter().find_map(|(shard, group)| {
            let (first, replica, led) = leader(group)?;
            let expected = contents(replica).ok()?;
            let level = group
                .iter()
                .filter(|(.., view)| view.applied == led.applied && view.recovery_status == RecoveryStatus::Trusted);
            level.into_iter().find_map(|(second, replica, _)| {
                let found = contents(replica).ok()?;
                if replica.public_page()? != found.get(PUBLIC_PAGE).cloned().unwrap_or_default() {
                    return Some(format!("n{second} has a wrong copy of the public page of {shard:?}"));
                }
                let key = expected.keys().chain(found.keys()).find(|&key| expected.get(key) != found.get(key))?;
                Some(format!("n{first} and n{second} differ on page {} of {shard:?}", key.escape_ascii()))
            })
        })
    }

    /// A subject whose retry records on some shard don't add up to what it is charged there, if there is one.
    pub fn wrong_account(&self) -> Option<String> {
        self.groups().iter().find_map(|(&shard, group)| {
            let (_, replica, _) = leader(group)?;
            let wrong = loom_engine::find_wrong_account(shard, &Store(replica.pages())).ok()??;
            Some(format!("at {shard:?}, {wrong}"))
        })
    }

    /// The entries of all the maps that leaders have committed.
    pub fn map_entries(&self) -> Vec<Route> {
        let groups = self.groups();
        let leaders = groups.values().filter_map(leader);
        leaders.flat_map(|(_, replica, _)| loom_engine::read_map(&Store(replica.pages())).unwrap_or_default()).collect()
    }

    fn groups(&self) -> BTreeMap<ShardId, Group<'_>> {
        let mut groups: BTreeMap<_, Group<'_>> = BTreeMap::new();
        for (node, machine) in self.machines.iter().enumerate() {
            let now = machine.now(self.time()).moment;
            for replica in
                machine.process.iter().flat_map(|process| &process.lanes).flat_map(|core| core.lane.replicas())
            {
                groups.entry(replica.shard()).or_default().push((node, replica, replica.view(now)));
            }
        }
        groups
    }
}

struct Store(Pages);

impl Committed for Store {
    fn read(&self, page: &[u8]) -> Result<Vec<u8>, Damaged> {
        self.0.read(page).map_err(|_| Damaged)
    }

    fn keys(&self, prefix: &[u8], after: Option<&[u8]>, limit: usize) -> Result<Vec<Vec<u8>>, Damaged> {
        self.0.keys(prefix, after, limit).map_err(|_| Damaged)
    }
}

/// The replica that serves in the highest term that any member has seen.
fn leader<'a, 'b>(group: &'a Group<'b>) -> Option<&'a (usize, &'b Replica, View)> {
    let serving = group.iter().filter(|(_, replica, _)| replica.serving_term().is_some());
    let best = serving.max_by_key(|(.., view)| view.term)?;
    group
        .iter()
        .all(|(.., view)| view.term <= best.2.term || view.members.version < best.2.members.version)
        .then_some(best)
}

fn contents(replica: &Replica) -> Result<BTreeMap<Vec<u8>, Vec<u8>>, DiskError> {
    let pages = replica.pages();
    let read = pages.keys(b"", None, usize::MAX)?.into_iter().map(|key| Ok((pages.read(&key)?, key)));
    read.filter(|page| !page.as_ref().is_ok_and(|(page, _)| page.is_empty()))
        .map(|page| page.map(|(page, key)| (key, page)))
        .collect()
}
