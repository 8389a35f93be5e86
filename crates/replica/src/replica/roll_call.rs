//! Electing a leader when too few copies may vote: after most have rebooted, and when a shard is founded.
//!
//! A silent copy may have forgotten entries and votes, so no majority that includes one proves anything. But as long
//! as no more disks are lost than the group tolerates, *some* copy has each committed entry. So the candidate asks
//! every copy and needs every answer, and commits nothing until all hold its first entry.

use loom_units::{Moment, NodeId};

use super::Replica;
use super::start::FOUNDING;
use crate::log::Position;
use crate::message::{Body, Presence};
use crate::post::Report;
use crate::{RollCallView, Standing};

/// A roll call in progress.
pub(super) struct Roll {
    /// The other copies that it names.
    named: Vec<NodeId>,
    /// Those of them that have not granted it.
    awaited: Vec<NodeId>,
    accepts_loss: bool,
}

impl Roll {
    pub(super) fn names(&self, node: NodeId) -> bool {
        self.named.contains(&node)
    }
}

/// What the voters' recent presences add up to.
#[derive(Default)]
struct Census {
    present: Vec<NodeId>,
    absent: Vec<NodeId>,
    stale: Vec<NodeId>,
    voting: usize,
    best: Position,
    someone_has_leader: bool,
}

impl Replica {
    /// An operator's word that these nodes' disks are gone for good. Any one copy may be told. It holds until the
    /// group has a leader.
    ///
    /// A roll call then goes ahead without those that don't answer, if they and the known-stale copies together are
    /// within the group's tolerance.
    pub fn declare_lost(&mut self, nodes: &[NodeId]) {
        for node in nodes {
            if self.lead.is_none() && self.members.voters.contains(node) && !self.campaign.lost.contains(node) {
                self.campaign.lost.push(*node);
            }
        }
    }

    /// An operator's word to go on from the best log that is left, which may lack commits, because more copies are
    /// known to be stale than the group tolerates. It does nothing unless [`RollCallView::needs_salvage`].
    ///
    /// Tell each of the shard's *current* voters. Copies don't pass this on: to one that was replaced long ago, its
    /// erased fellows look just the same, and it would revive its old state.
    pub fn salvage(&mut self, now: Moment) {
        self.campaign.accepts_loss |= self.roll_call_view(now).is_some_and(|roll_call| roll_call.needs_salvage);
    }

    /// Nobody is known to want this shard founded any more. That may be wrong, so the copy erases itself only if it
    /// knows of no commit but the founding, and so holds no write, *and* the group can't miss it.
    ///
    /// A first leader commits once every copy holds its entry, which is before they hear of it. So a copy that holds
    /// that entry may belong to a shard in use, and its erasure would be one more lost disk.
    pub fn abandon_founding(&mut self, now: Moment, is_founder: bool) {
        if self.committed() != FOUNDING.index {
            return;
        }
        let census = self.census(now);
        let declared = census.absent.iter().filter(|node| self.campaign.lost.contains(node)).count();
        let is_waiting = self.leader().is_none() && self.needs_roll_call(&census) && !census.absent.is_empty();
        // The founder may forget that it gave up, so the others stay while it could still succeed.
        let counts_as_lost = self.standing == Standing::KnownStale && (is_waiting || is_founder);
        let is_hopeless = is_waiting && declared > 0 && declared + census.stale.len() > self.members.tolerance();
        if counts_as_lost || is_hopeless {
            self.destroy_at(now);
        }
    }

    pub(super) fn announce(&mut self, asks: bool) {
        for node in self.members.clone().all() {
            if node != self.host.node {
                self.send_presence(node, asks && self.members.voters.contains(&node));
            }
        }
    }

    pub(super) fn send_presence(&mut self, to: NodeId, asks: bool) {
        let presence = Presence {
            asks,
            is_voter: self.members.voters.contains(&self.host.node),
            has_leader: self.leader().is_some(),
            last: self.log().last(),
            committed: self.log().position(self.committed()),
            lost: self.campaign.lost.clone(),
        };
        self.send(to, Body::Presence(Box::new(presence)));
    }

    pub(super) fn handle_presence(&mut self, now: Moment, from: NodeId, term: u64, presence: &Presence) {
        if self.lead.is_none() {
            // Without this, copies that disagree on whether a change of membership is committed may never elect.
            self.raft.raft_log.maybe_commit(presence.committed.index, presence.committed.term);
        }
        if !self.members.contains(from) && self.members.version != 0 {
            self.tell_if_removed(from);
        } else if term > self.raft.term {
            self.become_follower(now, term);
        } else if term == self.raft.term && self.leader() == Some(from) && !presence.has_leader {
            self.lose_leader(now);
        }
        if let Some(contact) = self.post.contact_mut(from) {
            contact.report = Some(Report { at: now, last: presence.last, has_leader: presence.has_leader });
        }
        self.bar_if_silent(from);
        if presence.asks {
            self.send_presence(from, false);
        }
        if self.leader().is_none() {
            self.declare_lost(&presence.lost);
            if self.campaign.candidacies == 0 && self.raft.vote == raft::INVALID_ID && self.plan_roll(now).is_some() {
                self.campaign.at = self.campaign.at.min(now + self.stagger());
            }
        }
    }

    fn census(&self, now: Moment) -> Census {
        let own = Report { at: now, last: self.log().last(), has_leader: self.leader().is_some() };
        let is_recent = |report: &Report| now - report.at < self.host.settings.election_timeout * 2;
        let mut census = Census::default();
        for &node in &self.members.voters {
            let known = match self.post.contact(node) {
                _ if node == self.host.node => Some((self.standing, own)),
                contact => contact.and_then(|contact| contact.standing.zip(contact.report.filter(is_recent))),
            };
            let Some((standing, report)) = known else {
                census.absent.push(node);
                continue;
            };
            census.present.push(node);
            census.stale.extend((standing == Standing::KnownStale).then_some(node));
            census.voting += usize::from(standing == Standing::Voter);
            census.best = census.best.max(report.last);
            census.someone_has_leader |= report.has_leader;
        }
        census
    }

    fn needs_roll_call(&self, census: &Census) -> bool {
        self.members.version != 0 && !census.someone_has_leader && census.voting < self.members.quorum()
    }

    /// Whether some copy that answers is sure to hold each committed entry.
    fn is_within_tolerance(&self, census: &Census) -> bool {
        let is_founding = self.committed() <= FOUNDING.index && census.absent.is_empty();
        is_founding || census.absent.len() + census.stale.len() <= self.members.tolerance()
    }

    /// The roll call that this copy can hold now, if any.
    fn plan_roll(&self, now: Moment) -> Option<Roll> {
        let mut census = self.census(now);
        let accepts_loss = self.campaign.accepts_loss && census.absent.is_empty();
        let may_omit = census.absent.iter().all(|node| self.campaign.lost.contains(node));
        let is_allowed = accepts_loss || may_omit && self.is_within_tolerance(&census);
        let has_best_log = self.log().last() >= census.best && self.is_good_enough(self.log().last(), accepts_loss);
        census.present.retain(|node| *node != self.host.node);
        (self.needs_roll_call(&census) && is_allowed && has_best_log).then(|| Roll {
            awaited: census.present.clone(),
            named: census.present,
            accepts_loss,
        })
    }

    /// Whether a candidate with this last entry holds all that this copy holds, or gave up for a snapshot.
    fn is_good_enough(&self, last: Position, accepts_loss: bool) -> bool {
        last >= self.log().last() && (accepts_loss || last >= self.least_candidate)
    }

    pub(super) fn roll_call_view(&self, now: Moment) -> Option<RollCallView> {
        let census = self.census(now);
        if self.leader().is_some() || !self.needs_roll_call(&census) {
            return None;
        }
        let is_within_tolerance = self.is_within_tolerance(&census);
        let needs_salvage = !is_within_tolerance && census.absent.is_empty();
        let mut awaited = census.absent;
        awaited.retain(|node| !is_within_tolerance || !self.campaign.lost.contains(node));
        let could_declare_lost = if is_within_tolerance { awaited.clone() } else { Vec::new() };
        Some(RollCallView { awaited, stale: census.stale, could_declare_lost, needs_salvage })
    }

    /// Starts a roll call, if one is needed and allowed.
    pub(super) fn try_roll_call(&mut self, now: Moment) -> bool {
        let Some(roll) = self.plan_roll(now) else { return false };
        // Presences have already raised this copy's term to the highest of theirs.
        self.raft.become_candidate();
        self.follow_raft(now);
        tracing::info!(shard = ?self.shard, term = self.raft.term, "holding a roll call");
        self.campaign.roll = Some(roll);
        self.campaign.candidacies += 1;
        self.call_roll();
        self.allow_time_for_votes(now);
        self.count_roll(now);
        true
    }

    /// Asks those that have not granted yet. This is repeated, since a single lost message would fail the roll call.
    pub(super) fn call_roll(&mut self) {
        let Some(Roll { awaited, accepts_loss, .. }) = &self.campaign.roll else { return };
        let call = Body::RollCall { last: self.log().last(), accepts_loss: *accepts_loss };
        for &node in awaited {
            self.post.send_after_flush(node, self.raft.term, call.clone());
        }
    }

    pub(super) fn handle_roll_call(
        &mut self,
        now: Moment,
        from: NodeId,
        term: u64,
        last: Position,
        accepts_loss: bool,
    ) {
        let candidate = Some(self.post.nonce_of(from));
        let is_repeat = term == self.raft.term && self.following.granted_roll == candidate;
        if !is_repeat {
            // Strictly above, because a silent copy can't know whom it voted for in its own term.
            if term <= self.raft.term || !self.is_good_enough(last, accepts_loss) || self.has_living_leader(now) {
                return self.send_presence(from, false);
            }
            self.become_follower(now, term);
            self.raft.vote = from.0;
            self.following.granted_roll = candidate;
            self.postpone_election(now);
        }
        self.post.send_after_flush(from, term, Body::Here);
    }

    pub(super) fn handle_here(&mut self, now: Moment, from: NodeId) {
        if let Some(roll) = &mut self.campaign.roll {
            roll.awaited.retain(|node| *node != from);
        }
        self.count_roll(now);
    }

    fn count_roll(&mut self, now: Moment) {
        if let Some(mut roll) = self.campaign.roll.take_if(|roll| roll.awaited.is_empty()) {
            roll.named.push(self.host.node);
            self.raft.become_leader();
            self.take_lead(now, roll.named);
        }
    }
}
