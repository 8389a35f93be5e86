//! Tells a shard's history from that of a copy of its disks.
//!
//! Copied disks have no rollback guard, so they can begin to commit only through a recovery election. The first entry of
//! each is therefore a *branch*, with a random id, and what follows it is a *timeline*. A shard commits one entry at each
//! index, and its terms never fall. So a replica that has committed past another's branch, and lacks it, is not of the same
//! shard. That rests on committed entries alone, and no honest group can show it.

use loom_units::{Commit, LogIndex, Term};
use serde::{Deserialize, Serialize};

use crate::log::Position;

/// How a branch's id begins if its election has had to do without disks, which were stale or declared lost, and if not. The
/// ids of earlier releases are all random.
const AFTER_LOSS: [u8; 3] = *b"los";
const UNANIMOUS: [u8; 3] = *b"all";

/// The first entry of a recovery election. The default stands for the shard's founding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    pub(crate) at: Position,
    pub(crate) id: u64,
}

/// Where a history ends.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tip {
    pub(crate) branch: Branch,
    pub(crate) committed: Position,
}

/// What one holder knows a shard to have committed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// Oldest first.
    pub(crate) branches: Vec<Branch>,
    pub(crate) committed: Position,
}

/// How another history stands to one's own. Of two findings, the greater counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kinship {
    /// It ends on one of our timelines.
    Shared,
    /// It ends on a timeline that may yet become ours.
    Ahead,
    /// The same, but we still have a leader from before that. An idle original keeps its leader, and a laggard soon loses it.
    Contested,
    /// Each has committed what the other never will.
    Diverged,
}

impl History {
    /// The index of its last entry.
    pub fn index(&self) -> LogIndex {
        self.committed.index
    }

    /// Its last entry.
    pub fn end(&self) -> Position {
        self.committed
    }

    /// Whether it has more entries than an earlier history of the same shard.
    pub fn is_beyond(&self, other: &Self) -> bool {
        self.committed > other.committed
    }

    /// How many recovery elections it has been through.
    pub fn branch_count(&self) -> usize {
        self.branches.len()
    }

    /// Whether it has left this entry's timeline too early, or has never been on it, as a history of old copies of disks may.
    /// A history that merely ends before that timeline begins looks the same.
    pub fn has_dropped(&self, commit: Commit) -> bool {
        let mut onwards = std::iter::once(Branch::default()).chain(self.branches.iter().copied());
        let has_timeline = onwards.any(|branch| branch.timeline() == commit.timeline);
        !has_timeline || onwards.next().is_some_and(|next| next.at.index <= commit.index)
    }

    /// Whether it has left `other` by an election that did without some disks, at an entry beyond which `other` has gone on with no
    /// recovery election. Then `other` is the shard, and this history has been made of old disks.
    pub fn is_revival_of(&self, other: &Self) -> bool {
        let shared = self.branches.iter().zip(&other.branches).take_while(|(ours, theirs)| ours == theirs).count();
        self.branches.get(shared).is_some_and(|ours| {
            let is_overtaken = other.branches.get(shared).is_none_or(|theirs| theirs.follows_commit_of(ours.at.index));
            ours.id.to_be_bytes().starts_with(&AFTER_LOSS) && is_overtaken && other.committed.index >= ours.at.index
        })
    }

    /// Whether it will have diverged from `other` once it has committed this branch.
    pub fn would_part_from(&self, branch: Branch, other: &Self) -> bool {
        let branches = self.branches.iter().copied().chain([branch]).collect();
        Self { branches, committed: branch.at }.judge(None, other) == Kinship::Diverged
    }

    /// Names the timeline on which it ends.
    pub fn timeline(&self) -> u32 {
        self.branches.last().map_or(0, |branch| branch.timeline())
    }

    /// How `other` stands to it, if its holder has a leader of `served_term`. Only both ways together find every divergence.
    pub fn judge(&self, served_term: Option<Term>, other: &Self) -> Kinship {
        // Earlier releases made no branches, so only terms and indexes can tell a copy that has run under one.
        let (ours, theirs) = (self.committed, other.committed);
        if ours.term.era() < theirs.term.era() {
            let is_served = served_term.is_some_and(|term| term.era() < theirs.term.era());
            return if is_served { Kinship::Contested } else { Kinship::Ahead };
        } else if ours.term.era() == theirs.term.era() && ours.term < theirs.term && ours.index >= theirs.index {
            return Kinship::Diverged;
        }
        let tip = Tip { branch: other.branches.last().copied().unwrap_or_default(), committed: other.committed };
        tip.judged_by(self.branches.iter().copied(), self.committed, served_term)
    }
}

impl Tip {
    pub(crate) fn judged_by(
        self,
        branches: impl Iterator<Item = Branch>,
        committed: Position,
        served_term: Option<Term>,
    ) -> Kinship {
        // Earlier releases could salvage a shard, which gave up committed entries. Eras decide between such histories.
        if self.committed.term.era() != committed.term.era() {
            return Kinship::Shared;
        }
        let mut onwards = std::iter::once(Branch::default()).chain(branches).skip_while(|own| *own != self.branch);
        match (onwards.next(), onwards.next()) {
            (Some(_), Some(next)) if next.is_passed_by(self.committed) => Kinship::Diverged,
            (Some(_), _) => Kinship::Shared,
            (None, _) if self.branch.is_passed_by(committed) => Kinship::Diverged,
            (None, _) if served_term.is_some_and(|term| term < self.branch.at.term) => Kinship::Contested,
            (None, _) => Kinship::Ahead,
        }
    }
}

impl Branch {
    /// The winner has `open` entries that it does not know to be committed. The id tells how many bits that number has.
    pub(crate) fn draw_id(random: u64, has_lost_disks: bool, open: u64) -> u64 {
        let mut id = random.to_be_bytes();
        id[..3].copy_from_slice(if has_lost_disks { &AFTER_LOSS } else { &UNANIMOUS });
        id[3] = (u64::BITS - open.leading_zeros()) as u8;
        u64::from_be_bytes(id)
    }

    /// Whether that entry was surely committed before this election, which itself commits all that its winner holds.
    fn follows_commit_of(self, index: LogIndex) -> bool {
        let [a, b, c, open_bits, ..] = self.id.to_be_bytes();
        let distance = self.at.index.0.saturating_sub(index.0);
        matches!([a, b, c], AFTER_LOSS | UNANIMOUS) && distance.unbounded_shr(open_bits.into()) > 0
    }

    /// Short, since every message between shards has one. That of the founding is 0.
    fn timeline(self) -> u32 {
        self.id as u32 ^ self.at.index.0 as u32
    }

    fn is_passed_by(self, committed: Position) -> bool {
        committed.index >= self.at.index || committed.term > self.at.term
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn history(branches: &[(u64, u64, u64)], (term, index): (u64, u64)) -> History {
        let at = |term, index| Position { term: Term(term), index: LogIndex(index) };
        let branches = branches.iter().map(|&(term, index, id)| Branch { at: at(term, index), id }).collect();
        History { branches, committed: at(term, index) }
    }

    #[test]
    fn histories_have_diverged_once_each_has_committed_its_own() {
        use Kinship::{Ahead, Contested, Diverged, Shared};
        let copy = history(&[(3, 11, 70), (9, 500, 71)], (9, 600));
        for (other, served_term, found) in [
            (copy.clone(), Some(9), [Shared, Shared]),
            (history(&[], (0, 0)), None, [Ahead, Shared]),
            (history(&[(3, 11, 70)], (8, 499)), None, [Ahead, Shared]),
            // One that follows the present leader, and has yet to catch up.
            (history(&[], (2, 10)), Some(9), [Ahead, Shared]),
            (history(&[], (2, 10)), Some(2), [Contested, Shared]),
            (history(&[], (2, 11)), None, [Ahead, Diverged]),
            (history(&[], (4, 10)), None, [Ahead, Diverged]),
            (history(&[(3, 11, 80)], (3, 11)), None, [Ahead, Diverged]),
            (history(&[(3, 11, 70), (9, 500, 81)], (9, 500)), None, [Diverged, Diverged]),
        ] {
            assert_eq!([other.judge(served_term.map(Term), &copy), copy.judge(None, &other)], found, "{other:?}");
        }
    }

    #[test]
    fn only_a_declared_branch_that_the_other_has_outrun_is_a_revival() {
        let declared = (5, 100, Branch::draw_id(9, true, 0));
        let revived = history(&[(3, 11, 70), declared, (9, 500, 71)], (9, 600));
        for (other, is_revival) in [
            (history(&[(3, 11, 70)], (3, 100)), true),
            (history(&[(3, 11, 70), (4, 101, Branch::draw_id(72, false, 0))], (4, 101)), true),
            (history(&[(3, 11, 70), (4, 104, Branch::draw_id(72, true, 3))], (4, 104)), true),
            // Only the other's own election may have committed that entry.
            (history(&[(3, 11, 70), (4, 103, Branch::draw_id(72, false, 3))], (4, 103)), false),
            (history(&[(3, 11, 70), (4, 101, 72)], (4, 101)), false),
            (history(&[(3, 11, 70)], (3, 99)), false),
            (history(&[(3, 11, 70), declared], (5, 900)), false),
            // Copies of its own disks, from before the declaration.
            (history(&[(3, 11, 70), (4, 100, 72)], (4, 900)), false),
            (history(&[(3, 11, 70), (4, 50, 72)], (4, 900)), false),
        ] {
            assert_eq!(
                [revived.is_revival_of(&other), other.is_revival_of(&revived)],
                [is_revival, false],
                "{other:?}"
            );
        }
    }

    #[test]
    fn copies_that_have_run_under_an_earlier_release_are_told_by_terms_and_eras() {
        use Kinship::{Ahead, Contested, Diverged, Shared};
        const SALVAGED: u64 = 1 << 28;
        for (copy, served_term, found) in [
            ((9, 501), Some(2), Shared),
            ((2, 400), Some(2), Shared),
            ((9, 500), None, Diverged),
            ((9, 20), Some(2), Diverged),
            ((SALVAGED, 20), Some(2), Contested),
            ((SALVAGED, 20), None, Ahead),
            ((SALVAGED, 20), Some(SALVAGED), Ahead),
        ] {
            let (original, copy) = (history(&[], (2, 500)), history(&[], copy));
            assert_eq!([original.judge(served_term.map(Term), &copy), copy.judge(None, &original)], [found, Shared]);
        }
    }
}
