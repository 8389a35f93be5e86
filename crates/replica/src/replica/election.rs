//! When a replica campaigns, and how it votes. Only a replica whose recovery status is `Voter` does either.

use std::time::Duration;

use loom_units::{Moment, NodeId};
use raft::StateRole;
use raft::eraftpb::{Message as RaftMessage, MessageType};

use super::Replica;
use super::recovery_election::RecoveryElection;
use crate::RecoveryStatus;
use crate::log::Position;
use crate::message::{Ballot, Body};
use crate::saved::Contents;

/// How `raft` marks the vote requests of a leadership transfer.
const TRANSFER_CONTEXT: &[u8] = b"CampaignTransfer";

/// A replica's search for a leader.
pub(super) struct Campaign {
    /// When to stand next.
    pub(super) at: Moment,
    /// The leader is trusted until then.
    lease_until: Moment,
    /// When to ask the others for their status, if there is still no leader.
    pub(super) status_at: Moment,
    /// Since there last was a leader: times that this replica stood, and terms that it began.
    tries: u32,
    pub(super) candidacies: u32,
    pub(super) recovery_election: Option<RecoveryElection>,
    /// What an operator has said.
    pub(super) lost: Vec<NodeId>,
    pub(super) accepts_loss: bool,
}

impl Campaign {
    pub(super) fn new(now: Moment) -> Self {
        Self {
            at: now,
            lease_until: now,
            status_at: now,
            tries: 0,
            candidacies: 0,
            recovery_election: None,
            lost: Vec::new(),
            accepts_loss: false,
        }
    }
}

impl Replica {
    pub(super) fn poll_campaign(&mut self, now: Moment) -> Moment {
        if self.lead.is_some() || self.writer.trouble().is_some() {
            return Moment::NEVER;
        }
        if now >= self.campaign.at {
            self.raft.leader_id = raft::INVALID_ID;
        }
        if self.leader().is_some() {
            return self.campaign.at;
        }
        if self.members.version == 0 {
            return self.poll_empty_replica(now);
        }
        if now >= self.campaign.status_at {
            self.campaign.status_at = now + self.host.settings.heartbeat * 2;
            self.announce(true);
            self.ask_for_recovery_votes();
        }
        if now >= self.campaign.at {
            // A replica that is still replaying or flushing would make a slow leader, and may know too old a membership.
            if !self.is_ready_to_campaign() {
                return self.campaign.status_at;
            }
            self.start_campaign(now);
        }
        self.campaign.at.min(self.campaign.status_at)
    }

    /// A replica that knows no members can't ask whether it is still wanted. It goes only if it already counts as a lost
    /// disk: a voter that was cut off during a snapshot still has a vote that the group may need.
    fn poll_empty_replica(&mut self, now: Moment) -> Moment {
        let due = self.heard + self.host.settings.empty_replica_timeout;
        if self.contents == Contents::Damaged || self.recovery_status != RecoveryStatus::Stale {
            return Moment::NEVER;
        } else if now < due {
            return due;
        }
        self.destroy_at(now);
        Moment::NEVER
    }

    pub(super) fn is_ready_to_campaign(&self) -> bool {
        self.members.voters.contains(&self.host.node)
            && self.applied() == self.committed()
            && self.writer.flushed == self.log().last().index
            && self.writer.busy_since().is_none()
    }

    fn start_campaign(&mut self, now: Moment) {
        // The first tries are quick, since the others may only be a moment later in giving up on the leader.
        let timeout = self.host.settings.election_timeout;
        let pause = (timeout / 32 * (1 << self.campaign.tries.min(5))).min(timeout / 2);
        self.campaign.at = now + pause + self.jitter(pause);
        self.campaign.tries += 1;
        if !self.try_recovery_election(now) && self.may_vote_for(self.log().last()) {
            self.step(now, RaftMessage { msg_type: MessageType::MsgHup, ..RaftMessage::default() });
        }
    }

    /// The leader has just been heard from.
    pub(super) fn trust_leader(&mut self, now: Moment) {
        self.campaign = Campaign::new(now);
        self.campaign.lease_until = now + self.host.settings.election_timeout;
        self.postpone_election(now);
    }

    pub(super) fn has_living_leader(&self, now: Moment) -> bool {
        self.lead.is_some() || self.leader().is_some() && now < self.campaign.lease_until
    }

    pub(super) fn postpone_election(&mut self, now: Moment) {
        let timeout = self.host.settings.election_timeout;
        self.campaign.at = now + timeout + self.jitter(timeout * 3 / 5);
    }

    /// A vote, or a request for votes, is about to leave. Each failed candidacy doubles the wait, for slow disks.
    pub(super) fn allow_time_for_votes(&mut self, now: Moment) {
        if self.raft.state == StateRole::Candidate {
            let wait = self.host.settings.election_timeout / 4 * (1 << self.campaign.candidacies.min(5));
            self.campaign.at = now + wait + self.jitter(wait / 2);
        } else {
            self.postpone_election(now);
        }
    }

    /// The leader is certainly gone, so there is no timeout to wait for.
    pub(super) fn lose_leader(&mut self, now: Moment) {
        self.campaign.at = now + self.stagger();
        self.raft.leader_id = raft::INVALID_ID;
    }

    /// How long this replica lets others go first, when all learn at once that they need a leader.
    pub(super) fn stagger(&self) -> Duration {
        let ahead = self.members.voters.iter().filter(|&&node| node < self.host.node && Some(node) != self.leader());
        self.host.settings.election_timeout / 50 * ahead.count() as u32
    }

    /// What `raft` does not know to check, of a candidate with this last entry.
    fn may_vote_for(&self, last: Position) -> bool {
        self.recovery_status == RecoveryStatus::Trusted && last >= self.least_candidate
    }

    pub(super) fn handle_ask_vote(&mut self, now: Moment, from: NodeId, term: u64, kind: Ballot, last: Position) {
        if !self.may_vote_for(last) {
            return self.send_status(from, false);
        }
        if !self.has_living_leader(now) {
            self.raft.leader_id = raft::INVALID_ID;
        }
        let msg_type = if kind == Ballot::Pre { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote };
        let context = if kind == Ballot::Transfer { TRANSFER_CONTEXT.into() } else { Default::default() };
        let request = RaftMessage { index: last.index, log_term: last.term, context, ..RaftMessage::default() };
        self.step(now, RaftMessage { msg_type, from: from.0, term, ..request });
    }

    pub(super) fn handle_vote(&mut self, now: Moment, from: NodeId, term: u64, pre: bool, granted: bool) {
        // A pre-vote granted for some other term answers an earlier question.
        if self.campaign.recovery_election.is_some() || term == 0 || pre && granted && term != self.raft.term + 1 {
            return;
        }
        let msg_type = if pre { MessageType::MsgRequestPreVoteResponse } else { MessageType::MsgRequestVoteResponse };
        self.step(now, RaftMessage { msg_type, from: from.0, term, reject: !granted, ..RaftMessage::default() });
    }

    /// Gives `raft` a message about an election, and posts what it has to say.
    pub(super) fn step(&mut self, now: Moment, message: RaftMessage) {
        let was_candidate_in = (self.raft.state == StateRole::Candidate).then_some(self.raft.term);
        self.raft.msgs.clear();
        if let Err(error) = self.raft.step(message) {
            tracing::debug!(shard = ?self.shard, %error, "a message about an election was dropped");
        }
        self.follow_raft(now);
        if self.raft.state == StateRole::Candidate && was_candidate_in != Some(self.raft.term) {
            self.campaign.candidacies += 1;
            self.allow_time_for_votes(now);
        }
        for message in std::mem::take(&mut self.raft.msgs) {
            self.send_election_message(now, &message);
        }
    }

    fn send_election_message(&mut self, now: Moment, message: &RaftMessage) {
        let (to, term, granted) = (NodeId(message.to), message.term, !message.reject);
        let last = Position { term: message.log_term, index: message.index };
        match message.msg_type {
            MessageType::MsgRequestPreVote => self.outbox.send(to, term, Body::AskVote { kind: Ballot::Pre, last }),
            MessageType::MsgRequestVote => {
                let kind = if message.context == TRANSFER_CONTEXT { Ballot::Transfer } else { Ballot::Ordinary };
                self.outbox.send_after_flush(to, term, Body::AskVote { kind, last });
            }
            MessageType::MsgRequestPreVoteResponse => {
                self.outbox.send(to, term, Body::Vote { pre: true, granted });
                if granted {
                    self.make_way_for(now, to);
                }
            }
            MessageType::MsgRequestVoteResponse if granted => {
                self.postpone_election(now);
                self.outbox.send_after_flush(to, term, Body::Vote { pre: false, granted });
            }
            MessageType::MsgRequestVoteResponse => self.outbox.send(to, term, Body::Vote { pre: false, granted }),
            _ => {}
        }
    }

    /// Avoids a split vote with a replica that has just been granted a pre-vote.
    fn make_way_for(&mut self, now: Moment, rival: NodeId) {
        if self.raft.state == StateRole::PreCandidate && rival < self.host.node {
            self.become_follower(now, self.raft.term);
        }
        self.campaign.at = self.campaign.at.max(now + self.host.settings.election_timeout / 10 + self.stagger());
    }
}
