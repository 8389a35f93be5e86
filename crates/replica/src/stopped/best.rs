//! Picks the best of a shard's stopped replicas, and tries to prove that it has every committed entry.
//!
//! The proof is that of an election. Each commit is on a quorum of the voters. So if the disks of another quorum are here, none of
//! them is known to be old, and none has a better log, then this replica lacks no commit. Like a recovery election, it can't see
//! through an old copy of a disk with which no node has been started since.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use loom_store::StoppedPages;
use loom_units::{Commit, Term};

use super::StoppedReplica;
use crate::{DiskError, History, Kinship, Members};

const KEYS_AT_ONCE: usize = 4096;

/// The replica to go on from.
pub struct BestReplica {
    replica: StoppedReplica,
    unreadable: BTreeSet<Vec<u8>>,
    /// Why it may lack confirmed writes. None is left if the shard is *intact*.
    pub doubts: Vec<String>,
    /// The places of the replicas that are behind it, if it would not be intact without them. An old copy of a disk looks the same.
    pub laggards: Vec<usize>,
}

impl BestReplica {
    /// Takes the latest of one shard's replicas whose every page can be read, or else the latest of which some can. None if there
    /// is no such one. `on_damage` hears of the place of each that is found damaged on the way.
    pub fn of(mut replicas: Vec<StoppedReplica>, mut on_damage: impl FnMut(usize, &DiskError)) -> Option<Self> {
        let mut order = Vec::from_iter(replicas.iter().enumerate().filter(|(_, replica)| !replica.is_empty()));
        order.sort_by_key(|(_, replica)| Reverse((replica.last, replica.has_whole_events())));
        let mut best = None;
        for (place, replica) in order {
            match find_unreadable(replica) {
                Ok(unreadable) if unreadable.is_empty() => {
                    best = Some((place, unreadable));
                    break;
                }
                Ok(unreadable) => {
                    on_damage(place, &DiskError::Damaged(format!("{} pages can't be read", unreadable.len())));
                    best.get_or_insert((place, unreadable));
                }
                Err(error) => on_damage(place, &error),
            }
        }
        let (place, unreadable) = best?;
        let mut doubts = doubts_about(&replicas[place], &replicas);
        doubts.extend(unreadable.iter().map(|key| format!("its page {} is damaged, and lost", key.escape_ascii())));
        let laggards = if doubts.is_empty() { needed_laggards(&replicas[place], &replicas) } else { Vec::new() };
        Some(Self { replica: replicas.swap_remove(place), unreadable, doubts, laggards })
    }

    /// The name of the node whose disk it is on.
    pub fn node(&self) -> &str {
        &self.replica.node
    }

    /// The term of its last entry.
    pub fn term(&self) -> Term {
        self.replica.last.term
    }

    /// Whether it lacks an entry that its shard is known to have committed.
    pub fn lacks(&self, commit: Commit) -> bool {
        let StoppedReplica { lineages, last, .. } = &self.replica;
        commit.index > last.index
            || History { branches: lineages.branches().collect(), committed: *last }.has_dropped(commit)
    }

    /// Its pages, of which the damaged ones are empty.
    pub fn pages(&self) -> Result<StoppedPages, DiskError> {
        let mut pages = self.replica.pages()?;
        pages.skipped.clone_from(&self.unreadable);
        Ok(pages)
    }
}

fn find_unreadable(replica: &StoppedReplica) -> Result<BTreeSet<Vec<u8>>, DiskError> {
    let (pages, mut unreadable, mut after) = (replica.pages()?, BTreeSet::new(), None);
    loop {
        let keys = pages.keys(&[], after.as_deref(), KEYS_AT_ONCE)?;
        let Some(last) = keys.last().cloned() else { return Ok(unreadable) };
        after = Some(last);
        unreadable.extend(keys.into_iter().filter(|key| pages.read_run(key).is_err()));
    }
}

fn doubts_about(best: &StoppedReplica, all: &[StoppedReplica]) -> Vec<String> {
    let mut doubts = Vec::new();
    let mut witnesses = BTreeSet::from_iter(all.iter().filter(|other| vouches_for(other, best)).map(|other| other.id));
    // Of a node's several disks, the latest speaks for it.
    witnesses.retain(|&node| all.iter().all(|other| other.id != node || other.last <= best.last));
    let count = |members: &Members| members.voters.iter().filter(|voter| witnesses.contains(voter)).count();
    if let Some(members) = best.memberships.iter().find(|members| count(members) < members.quorum()) {
        doubts.push(format!(
            "it takes {} of its {} disks to vouch for that replica, and {} can",
            members.quorum(),
            members.voters.len(),
            count(members)
        ));
    }
    if !best.has_whole_events() {
        doubts.push("its checkpoint lacks the log that goes with it, so it may hold some events in part".to_owned());
    }
    let reach = best.last.max(best.last_committed);
    if let Some(later) = all.iter().find(|other| other.last_committed.max(other.removed_at) > reach) {
        doubts.push(format!("the disk of {} knows of later commits", later.node));
    }
    let rivals = all.iter().filter(|other| contradicts(other, best));
    doubts.extend(rivals.map(|other| format!("the disk of {} has another history of it", other.node)));
    doubts
}

fn needed_laggards(best: &StoppedReplica, all: &[StoppedReplica]) -> Vec<usize> {
    let level = all.iter().filter(|other| vouches_for(other, best) && other.last == best.last);
    let level = BTreeSet::from_iter(level.map(|other| other.id));
    let needs = |members: &Members, node| {
        let level_voters = members.voters.iter().filter(|voter| level.contains(voter)).count();
        level_voters < members.quorum() && members.voters.contains(&node) && !level.contains(&node)
    };
    let is_needed = |other: &StoppedReplica| {
        vouches_for(other, best) && best.memberships.iter().any(|members| needs(members, other.id))
    };
    (0..all.len()).filter(|&place| is_needed(&all[place])).collect()
}

/// Whether `other` has all that its node has acknowledged, and none of that is missing from `best`.
fn vouches_for(other: &StoppedReplica, best: &StoppedReplica) -> bool {
    other.word.is_some_and(|word| {
        let rejoined = best.lineages.of(other.id);
        let is_superseded = rejoined.is_some_and(|it| it.lineage != word.lineage && it.at > word.reach);
        !is_superseded && word.reach <= best.last && word.reach.term.era() == best.last.term.era()
    })
}

/// Whether each has committed what the other never will, as the disks of a cluster and of its copy may.
fn contradicts(other: &StoppedReplica, best: &StoppedReplica) -> bool {
    let (theirs, ours) = (other.history(), best.history());
    ours.judge(None, &theirs).max(theirs.judge(None, &ours)) == Kinship::Diverged || differ_in_tails(other, best)
}

/// Whether they differ in the last entry that both know to be committed. Earlier releases logged no branches.
fn differ_in_tails(other: &StoppedReplica, best: &StoppedReplica) -> bool {
    let index = other.committed.min(best.committed);
    let is_in_both_tails = [other, best].iter().all(|it| it.manifest.covers.index < index && index <= it.last.index);
    is_in_both_tails
        && other.last.term.era() == best.last.term.era()
        && matches!((other.entry(index), best.entry(index)), (Ok(one), Ok(another)) if one != another)
}
