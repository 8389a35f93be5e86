//! Electing a leader when too few replicas may vote: after most have rebooted, and when a shard is founded.
//!
//! A recovering replica may have forgotten entries and votes, so no majority that includes one proves anything. But as
//! long as no more disks are lost than the group tolerates, *some* replica has each committed entry. So the candidate
//! asks every replica and needs every answer, and commits nothing until all hold its first entry, or have
//! [pledged](self::pledge) it.

mod assent;
pub(super) mod declarations;
mod pledge;

use loom_units::{LogIndex, Moment, NodeId, Silence, Term};

use super::Replica;
use crate::log::{FOUNDING, Position};
use crate::message::{Body, Status, Succession, Voice};
use crate::outbox::LastStatus;
use crate::{Members, RecoveryElectionView, RecoveryStatus, payload};

/// A recovery election in progress.
pub(super) struct RecoveryElection {
    /// The other replicas that it names.
    named: Vec<NodeId>,
    /// Those of them that have not voted, and the mute ones that have not [assented](self::assent).
    awaited: Vec<NodeId>,
    /// The voters that it leaves out, since they have been declared lost.
    omitted: Vec<NodeId>,
}

impl RecoveryElection {
    pub(super) fn names(&self, node: NodeId) -> bool {
        self.named.contains(&node)
    }
}

/// What a replica has been told of its shard's founding. Its log can't tell: the first commit may have come without its
/// hearing of that.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Founding {
    Unknown,
    /// The shard is not known to have had a leader.
    Open,
    /// The same, and no other shard can take its place. So it is founded without voters that are declared lost.
    Needed,
    Over,
}

/// What the voters' recent statuses add up to.
#[derive(Default)]
struct Tally {
    present: Vec<NodeId>,
    absent: Vec<NodeId>,
    stale: Vec<NodeId>,
    mute: Vec<NodeId>,
    voting: Vec<NodeId>,
    floor: Position,
    someone_has_leader: bool,
}

impl Replica {
    /// Whether the shard has had a leader, by a directory that has learnt what the cluster knows. Only a replica that has
    /// been told that it has not will elect a leader among empty ones.
    pub fn handle_founding(&mut self, is_founded: bool) {
        self.founding = self.founding.max(if is_founded { Founding::Over } else { Founding::Open });
    }

    /// The founding will never be [abandoned](Self::abandon_founding).
    pub fn insist_on_founding(&mut self) {
        self.founding = self.founding.max(Founding::Needed);
    }

    /// Nobody is known to want this shard founded any more. That may be wrong, so the replica erases itself only if it
    /// knows of no commit but the founding, and so holds no write, *and* the group can't miss it.
    ///
    /// A first leader commits once every replica holds its entry, which is before they hear of it. So a replica that
    /// holds that entry may belong to a shard in use, and its erasure would be one more lost disk.
    pub fn abandon_founding(&mut self, now: Moment, is_founder: bool, is_said_to_be_lost: impl Fn(NodeId) -> bool) {
        if self.committed() != FOUNDING.index {
            return;
        }
        let tally = self.tally(now);
        let is_declared = |node| tally.absent.contains(&node) && is_said_to_be_lost(node);
        let is_waiting = self.leader().is_none() && self.needs_recovery_election(&tally) && !tally.absent.is_empty();
        // The founder may forget that it gave up, so the others stay while it could still succeed.
        let counts_as_lost = self.recovery_status == RecoveryStatus::Stale && (is_waiting || is_founder);
        let is_hopeless = is_waiting
            && self.members.all().any(is_declared)
            && !self.members.tolerates(|node| is_declared(node) || tally.stale.contains(&node));
        if counts_as_lost || is_hopeless {
            self.destroy_at(now);
        }
    }

    pub(super) fn announce(&mut self, asks: bool) {
        for node in self.members.clone().all() {
            if node != self.host.node {
                self.send_status(node, asks && self.members.voters.contains(&node));
            }
        }
    }

    /// Whether this candidate's request for recovery votes waits for a flush. It says nothing else meanwhile, since a vote is
    /// granted only for a term above the voter's, and any message would raise that.
    pub(super) fn is_recovery_term_untold(&self) -> bool {
        self.recovery_election.is_some() && self.outbox.awaits_flush()
    }

    pub(super) fn send_status(&mut self, to: NodeId, asks: bool) {
        if self.is_recovery_term_untold() {
            return;
        }
        let status = Status {
            asks,
            is_voter: self.members.voters.contains(&self.host.node),
            has_leader: self.leader().is_some(),
            floor: self.recovery_floor(),
            committed: self.log().position(self.committed()),
            probed: self.following.probed,
            receiver: self.rejoined(to),
            is_founded: self.founding == Founding::Over,
            warm_bytes: self.warming.ends(self.heard).map_or(0, |_| self.warm_bytes()),
            sightings: self.sightings.clone(),
            voice: self.voice(),
        };
        self.send(to, Body::Status(Box::new(status)));
    }

    /// The leader that this replica follows, if that has said that it is about to hold a recovery election.
    pub(super) fn blocked_leader(&self) -> Option<NodeId> {
        self.leader().filter(|_| self.campaign.succession() == Succession::Recovery)
    }

    pub(super) fn handle_status(&mut self, now: Moment, from: NodeId, term: Term, status: &Status) {
        // The leader's request may be on a slower way than the word of those who have granted it, as behind a snapshot.
        // It could not be granted once this had raised the term, so this counts as lost.
        // During a snapshot, even the leader's word that it is blocked may be waiting behind chunks.
        let snapshot_sender = self.leader().filter(|_| self.incoming.is_some() && self.has_living_leader(now));
        let awaited = self.blocked_leader().or(snapshot_sender);
        if term == self.term().next() && awaited.is_some_and(|leader| leader != from) {
            return;
        }
        if status.is_founded {
            self.handle_founding(true);
        }
        if self.lead.is_none() {
            // Without this, replicas that disagree on whether a change of membership is committed may never elect.
            self.consensus.learn_committed(status.committed);
        }
        if !self.members.contains(from) && self.members.version != LogIndex::NONE {
            self.tell_if_removed(from);
        } else if term > self.term() {
            let is_deposed_for_nobody = self.lead.is_some() && !status.has_leader;
            self.become_follower(now, term);
            // The followers that have heard this leader since the pre-vote refuse the candidate, and would wait a whole timeout.
            if is_deposed_for_nobody {
                self.campaign.hasten(now + self.host.settings.election_timeout / 10);
            }
        } else if term == self.term() && self.leader() == Some(from) && !status.has_leader {
            self.lose_leader(now);
        }
        if let Some(contact) = self.outbox.contact_mut(from) {
            let Status { floor, has_leader, probed, warm_bytes, voice, .. } = *status;
            contact.last_status = Some(LastStatus { at: now, floor, has_leader, probed, warm_bytes, voice });
        }
        self.fence_if_recovering(from);
        self.note_reached(from);
        if status.asks {
            self.send_status(from, false);
        }
        if self.leader().is_none()
            && !self.campaign.has_been_candidate()
            && self.consensus.vote().is_none()
            && self.plan_recovery_election(now).is_some()
        {
            self.campaign.hasten(now + self.stagger());
        }
    }

    pub(super) fn recent_status(&self, now: Moment, node: NodeId) -> Option<LastStatus> {
        let status = self.outbox.contact(node)?.last_status;
        status.filter(|status| now - status.at < Silence::Unreachable.after())
    }

    fn tally(&self, now: Moment) -> Tally {
        self.tally_of(now, &self.members)
    }

    fn tally_of(&self, now: Moment, members: &Members) -> Tally {
        let (floor, probed) = (self.recovery_floor(), self.following.probed);
        let own = LastStatus {
            at: now,
            floor,
            has_leader: self.leader().is_some(),
            probed,
            warm_bytes: 0,
            voice: self.voice(),
        };
        let mut tally = Tally::default();
        for &node in &members.voters {
            let known = match self.outbox.contact(node) {
                _ if node == self.host.node => Some((self.recovery_status, own)),
                contact => contact.and_then(|contact| contact.recovery_status.zip(self.recent_status(now, node))),
            };
            let Some((recovery_status, last_status)) = known else {
                tally.absent.push(node);
                continue;
            };
            tally.present.push(node);
            tally.stale.extend((recovery_status == RecoveryStatus::Stale).then_some(node));
            tally.mute.extend((last_status.voice == Voice::Mute).then_some(node));
            tally.voting.extend((recovery_status == RecoveryStatus::Trusted).then_some(node));
            tally.floor = tally.floor.max(last_status.floor);
            tally.someone_has_leader |= last_status.has_leader;
        }
        tally
    }

    fn needs_recovery_election(&self, tally: &Tally) -> bool {
        self.members.version != LogIndex::NONE
            && !tally.someone_has_leader
            && !self.members.is_quorum(|node| tally.voting.contains(&node))
    }

    /// Whether a majority has lately given its status.
    pub(super) fn hears_most(&self, now: Moment) -> bool {
        self.members.is_quorum(|node| node == self.host.node || self.recent_status(now, node).is_some())
    }

    /// Whether a recovery election is needed although a majority answers. It rests on everybody's statuses.
    pub(super) fn awaits_recovery_among_most(&self, now: Moment) -> bool {
        self.hears_most(now) && self.needs_recovery_election(&self.tally(now))
    }

    /// Whether some replica that answers is sure to hold each committed entry.
    fn is_within_tolerance(&self, tally: &Tally) -> bool {
        // A voter that is lost would have said no more if it had come back with an empty disk.
        let is_founding = self.committed() <= FOUNDING.index
            && match self.founding {
                Founding::Open => tally.absent.is_empty(),
                Founding::Needed => self.members.tolerates(|node| tally.absent.contains(&node)),
                Founding::Unknown | Founding::Over => false,
            };
        is_founding || self.members.tolerates(|node| tally.absent.contains(&node) || tally.stale.contains(&node))
    }

    /// False if the nodes that are known to have `old` disks, beside the `lost` ones, are more than the group tolerates.
    /// It goes by the `latest` membership that another replica knows of, if its own is older: a former member is no loss.
    pub fn can_spare(&self, now: Moment, latest: &Members, lost: &[NodeId], old: &[NodeId]) -> bool {
        let members = if latest.version > self.members.version { latest } else { &self.members };
        let Tally { stale, voting, .. } = self.tally_of(now, members);
        let is_old = |node| old.contains(&node) && !voting.contains(&node);
        !members.all().any(is_old)
            || members.tolerates(|node| is_old(node) || lost.contains(&node) || stale.contains(&node))
    }

    /// The recovery election that this replica can hold now, if any.
    fn plan_recovery_election(&self, now: Moment) -> Option<RecoveryElection> {
        let mut tally = self.tally(now);
        let is_allowed = self.holds_lost(&tally.absent) && self.is_within_tolerance(&tally);
        let is_left_out = |node| tally.absent.contains(&node) || tally.mute.contains(&node);
        let can_spare_mute = tally.mute.is_empty()
            || self.founding == Founding::Over
                && self.members.tolerates(|node| is_left_out(node) || tally.stale.contains(&node));
        let has_best_log = self.log().last() >= tally.floor.max(self.recovery_floor());
        tally.present.retain(|node| *node != self.host.node);
        (self.needs_recovery_election(&tally) && is_allowed && can_spare_mute && has_best_log).then(|| {
            RecoveryElection {
                awaited: tally.present.clone(),
                named: tally.present.into_iter().filter(|node| !tally.mute.contains(node)).collect(),
                omitted: tally.absent,
            }
        })
    }

    pub(super) fn recovery_election_view(&self, now: Moment) -> Option<RecoveryElectionView> {
        let tally = self.tally(now);
        if self.leader().is_some() || !self.needs_recovery_election(&tally) {
            return None;
        }
        let is_within_tolerance = self.is_within_tolerance(&tally);
        let has_lost_too_much = !is_within_tolerance && tally.absent.is_empty();
        let mut awaited = tally.absent;
        awaited.retain(|&node| !is_within_tolerance || !self.holds_lost(&[node]));
        let could_declare_lost = if is_within_tolerance { awaited.clone() } else { Vec::new() };
        Some(RecoveryElectionView { awaited, stale: tally.stale, could_declare_lost, has_lost_too_much })
    }

    /// Whether no election can end before some voter's flush does. A new one would only give that voter another vote to flush.
    pub(super) fn awaits_slow_vote(&self, now: Moment) -> bool {
        let is_flushing = |node| self.recent_status(now, node).is_some_and(|status| status.voice == Voice::Flushing);
        let voting = self.tally(now).voting;
        self.members.voters.iter().copied().any(is_flushing)
            && !self.members.is_quorum(|node| voting.contains(&node) && !is_flushing(node))
    }

    /// Starts a recovery election, if one is needed and allowed.
    pub(super) fn try_recovery_election(&mut self, now: Moment) -> bool {
        let Some(recovery_election) = self.plan_recovery_election(now) else { return false };
        // Statuses have already raised this replica's term to the highest of theirs.
        self.hold_recovery_election(now, recovery_election);
        true
    }

    /// Whether this leader can't commit without the recovering replicas, which rejoin only by a commit, while a recovery
    /// election is allowed and would end that. Those that can take no entries still answer and vote, so nobody else would hold one.
    pub(super) fn are_rejoins_blocked(&self, now: Moment) -> bool {
        let lead = self.lead.as_ref().expect("only a leader lets replicas rejoin");
        let voters = || lead.peers.iter().filter(|peer| self.members.voters.contains(&peer.node));
        let is_fenced = |node| lead.peer(node).is_some_and(|peer| peer.is_fenced());
        let is_held_up = |node| lead.peer(node).is_some_and(|peer| !peer.is_fenced() && peer.is_held_up());
        voters().all(|peer| self.outbox.has_heard_within(now, peer.node, Silence::Suspect))
            && voters().any(|peer| is_held_up(peer.node))
            && self.members.is_quorum(|node| !is_held_up(node))
            && !self.members.is_quorum(|node| !is_held_up(node) && !is_fenced(node))
            && self.members.tolerates(|node| self.outbox.recovery_status_of(node) == Some(RecoveryStatus::Stale))
    }

    /// A leader ends its term with a recovery election that names every voter. Its followers vote at once.
    pub(super) fn stand_for_recovery_election(&mut self, now: Moment) {
        if self.is_ready_to_campaign() {
            let named: Vec<_> = self.members.voters.iter().copied().filter(|&node| node != self.host.node).collect();
            self.become_follower(now, self.term());
            self.blockage.note(self.term(), self.committed());
            self.campaign.stand_for_recovery();
            self.hold_recovery_election(now, RecoveryElection { awaited: named.clone(), named, omitted: Vec::new() });
        }
    }

    fn hold_recovery_election(&mut self, now: Moment, recovery_election: RecoveryElection) {
        self.writer.claim_guard();
        self.consensus.begin_recovery_election();
        self.follow_consensus(now);
        tracing::info!(shard = ?self.shard, term = self.term().0, "holding a recovery election");
        self.recovery_election = Some(recovery_election);
        self.campaign.note_candidacy();
        self.ask_for_recovery_votes();
        self.allow_time_for_votes(now);
        self.count_recovery_votes(now);
    }

    /// Asks those that have not voted yet. This is repeated, since a single lost message would fail the recovery
    /// election.
    pub(super) fn ask_for_recovery_votes(&mut self) {
        let Some(RecoveryElection { awaited, omitted, .. }) = &self.recovery_election else { return };
        let call = Body::AskRecoveryVote { last: self.log().last(), omitted: omitted.clone() };
        for &node in awaited {
            self.outbox.send_after_flush(node, self.consensus.term(), call.clone());
        }
    }

    pub(super) fn handle_ask_recovery_vote(
        &mut self,
        now: Moment,
        from: NodeId,
        term: Term,
        last: Position,
        omitted: &[NodeId],
    ) {
        let candidate = Some(self.outbox.generation_of(from));
        let is_repeat = term == self.term() && self.following.recovery_vote_for == candidate;
        if !is_repeat {
            // Strictly above, because a recovering replica can't know whom it voted for in its own term.
            let has_other_leader = self.has_living_leader(now) && self.leader() != Some(from);
            if term <= self.term() || last < self.recovery_floor() || has_other_leader || !self.holds_lost(omitted) {
                return self.send_status(from, false);
            }
            self.become_follower(now, term);
            if self.voice() != Voice::Mute {
                self.writer.claim_guard();
            }
            self.consensus.cast_recovery_vote(from);
            self.following.recovery_vote_for = candidate;
            self.postpone_election(now);
        }
        if self.writer.is_guarded {
            self.outbox.send_after_flush(from, term, Body::RecoveryVote);
        } else {
            self.send(from, Body::Assent);
        }
    }

    pub(super) fn handle_recovery_vote(&mut self, now: Moment, from: NodeId) {
        // A vote may come twice, or after the election was given up.
        if let Some(recovery_election) = &mut self.recovery_election {
            recovery_election.awaited.retain(|node| *node != from);
        }
        self.count_recovery_votes(now);
    }

    fn count_recovery_votes(&mut self, now: Moment) {
        if let Some(mut recovery_election) =
            self.recovery_election.take_if(|recovery_election| recovery_election.awaited.is_empty())
        {
            let voters = recovery_election.named.iter().filter_map(|node| self.outbox.contact(*node));
            let mut lineages: Vec<_> = voters.map(|contact| (contact.node, contact.lineage)).collect();
            lineages.push((self.host.node, self.writer.lineage()));
            let is_stale = |&node: &NodeId| self.outbox.recovery_status_of(node) == Some(RecoveryStatus::Stale);
            let has_lost_disks = !recovery_election.omitted.is_empty()
                || self.recovery_status == RecoveryStatus::Stale
                || recovery_election.named.iter().any(is_stale);
            lineages.extend(self.new_branch(has_lost_disks));
            recovery_election.named.push(self.host.node);
            self.consensus.win_recovery_election(payload::encode_lineages(&lineages));
            self.take_lead(now, recovery_election.named);
        }
    }
}
