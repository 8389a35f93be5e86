//! How much room there is on the disks that a leader's commits need.

use loom_store::Fullness;
use loom_units::{LogIndex, Moment};

use super::Replica;
use super::peer::Peer;
use crate::budget::Headroom;

/// Disks often fill together, and every follower tells of its own within so many ticks.
const TICKS_TO_TELL: u32 = 3;

/// As of the leader's last tick.
pub(super) struct QuorumDisks {
    /// Whether no commit could be made without a voter whose disk is full.
    needs_full_disk: bool,
    /// What the followers could take: those with the most room, and just enough of them to commit.
    headroom: Headroom,
    fullness: Fullness,
    /// At how many ticks in a row the leader's disk was full, and enough others were not.
    ticks_worse: u32,
}

impl QuorumDisks {
    pub(super) const ALL_AMPLE: Self =
        Self { needs_full_disk: false, headroom: Headroom::AMPLE, fullness: Fullness::Ample, ticks_worse: 0 };

    pub(super) fn needs_full_disk(&self) -> bool {
        self.needs_full_disk
    }
}

impl Replica {
    /// What both this leader's disk and a quorum's can take of its checkpoints.
    pub(super) fn headroom(&self) -> Headroom {
        let own = self.host.budget.headroom(&self.host.settings);
        self.lead.as_ref().map_or(own, |lead| own.min(lead.disks.headroom))
    }

    /// How full this replica's disk is, or the fullest that its commits need if it leads.
    pub fn fullness(&self) -> Fullness {
        let own = self.host.budget.fullness();
        self.lead.as_ref().map_or(own, |lead| own.max(lead.disks.fullness))
    }

    /// Whether a handover would only make the next leader begin this checkpoint again, on disks that are about as full.
    pub(super) fn should_finish_checkpoint(&self) -> bool {
        let own = self.host.budget.headroom(&self.host.settings).lane;
        self.is_checkpointing() && self.lead.as_ref().is_some_and(|lead| lead.disks.headroom.lane / 2 < own)
    }

    /// Is called at each tick. Returns whether the leader's disk is full, and enough others have had room since.
    pub(super) fn compare_own_disk(&mut self, now: Moment) -> bool {
        let is_worse = self.host.budget.is_disk_full() && !self.is_healthy(now, self.host.node);
        let disks = &mut self.lead.as_mut().expect("only a leader ticks").disks;
        disks.ticks_worse = if is_worse { disks.ticks_worse.saturating_add(1) } else { 0 };
        disks.ticks_worse >= TICKS_TO_TELL
    }

    pub(super) fn review_disks(&mut self, now: Moment) {
        let lead = self.lead.as_mut().expect("only a leader ticks");
        let (mut full, mut with_headroom) = (0, 0);
        for &node in &self.members.voters {
            let peer = lead.peer(node);
            if peer.map_or(self.host.budget.is_disk_full(), Peer::is_disk_full) {
                full += 1;
            } else if peer.is_none_or(|peer| peer.answers(now)) {
                with_headroom += 1;
            }
        }
        lead.disks.needs_full_disk = full > 0 && with_headroom < self.members.quorum();

        let mut voters: Vec<_> = lead.peers.iter().filter(|peer| self.members.voters.contains(&peer.node)).collect();
        voters.sort_by_key(|peer| {
            (!peer.answers(now), peer.matched == LogIndex::NONE, peer.fullness, std::cmp::Reverse(peer.headroom.share))
        });
        let needed = voters.iter().take(self.members.quorum() - 1);
        lead.disks.fullness = needed.clone().map(|peer| peer.fullness).max().unwrap_or_default();
        lead.disks.headroom = needed.map(|peer| peer.headroom).fold(Headroom::AMPLE, Headroom::min);
    }
}
