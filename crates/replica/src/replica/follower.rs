//! Taking a leader's entries, acknowledging them, and earning back the vote after a restart.

use loom_units::{GenerationId, LogIndex, Moment, NodeId, Term};

use super::Replica;
use super::promotion::Promotion;
use super::transfer::Canvass;
use crate::RecoveryStatus;
use crate::consensus::{Appended, Role};
use crate::log::Position;
use crate::message::{Ack, Append, Body, Succession};
use crate::saved::Contents;

/// A replica's dealings with the leader of one term. A new term starts afresh, which is what ends a rejoin grant.
pub(super) struct Following {
    pub(super) term: Term,
    /// The entry that a recovering replica's rejoin grant names.
    pub(super) rejoin_grant: Option<LogIndex>,
    /// The log is known to agree with the leader's up to here.
    pub(super) agreed: LogIndex,
    /// The furthest entry that the leader has asked about.
    pub(super) probed: Position,
    pub(super) owes_ack: bool,
    /// The generation id of the candidate that has this replica's recovery vote, if it was cast in this generation.
    pub(super) recovery_vote_for: Option<GenerationId>,
    pub(super) canvass: Option<Canvass>,
    /// When the lane's slack allows more repair.
    pub(super) rests_until: Moment,
    acknowledged: LogIndex,
    acknowledged_members: LogIndex,
    acknowledged_at: Moment,
    was_ready_to_lead: bool,
    was_warm: bool,
    /// Whether its last acknowledgement gave no credit, so that the leader waits for the next.
    has_refused_credit: bool,
}

impl Following {
    pub(super) fn new(term: Term) -> Self {
        Self {
            term,
            rejoin_grant: None,
            agreed: LogIndex::NONE,
            probed: Position::default(),
            owes_ack: false,
            recovery_vote_for: None,
            canvass: None,
            rests_until: Moment(0),
            acknowledged: LogIndex::NONE,
            acknowledged_members: LogIndex::NONE,
            acknowledged_at: Moment(0),
            was_ready_to_lead: false,
            was_warm: false,
            has_refused_credit: false,
        }
    }
}

impl Replica {
    /// Accepts the sender as the leader of `term`, which is at least this replica's.
    pub(super) fn follow(&mut self, now: Moment, leader: NodeId, term: Term) {
        let is_still_blocked = term == self.term() && self.blocked_leader() == Some(leader);
        if term > self.term() || self.consensus.role() != Role::Follower {
            self.become_follower(now, term);
        }
        self.consensus.follow(leader);
        self.trust_leader(now);
        // Only an append tells of the succession, so a chunk leaves this as it was.
        if is_still_blocked {
            self.note_succession(now, Succession::Recovery);
        }
    }

    pub(super) fn may_acknowledge(&self) -> bool {
        self.recovery_status == RecoveryStatus::Trusted || self.following.rejoin_grant.is_some()
    }

    pub(super) fn handle_append(&mut self, now: Moment, from: NodeId, term: Term, append: Append) {
        self.follow(now, from, term);
        if append.succession == Succession::Recovery {
            self.blockage.note(term, append.committed);
        }
        if append.promises_more {
            self.campaign.note_promise();
        }
        self.note_succession(now, append.succession);
        self.warming.note_request(now, append.warmth, &self.host.budget);
        if append.may_give_up {
            self.give_up_on_bad_sector();
        }
        self.following.probed = self.following.probed.max(append.previous);
        self.settled_version = self.settled_version.max(append.settled_version);
        if let Some(index) = append.rejoin_grant.filter(|_| !self.may_acknowledge()) {
            self.following.rejoin_grant = Some(index);
            self.rejoined_at = index;
            self.writer.claim_guard();
            self.consensus.spend_vote_on_leader();
            if self.contents == Contents::Damaged {
                self.clear(now);
            }
        }
        if let Some(index) = append.asks_pledge {
            self.give_pledge(from, Position { term, index });
        }
        if !self.may_acknowledge() {
            self.send_status(from, false);
        } else if self.contents == Contents::Whole {
            self.take_entries(now, from, append);
        } else if append.previous.index > LogIndex::NONE {
            self.send(from, Body::Mismatch { previous: append.previous.index, hint: Position::default() });
            self.renew_snapshot_credit();
        } else if self.incoming.is_some() {
            // This leader still has the whole log, and will send that in place of the rest of a snapshot.
            self.clear(now);
        }
    }

    fn take_entries(&mut self, now: Moment, from: NodeId, append: Append) {
        assert!(self.may_acknowledge(), "a fenced replica would take entries");
        let Append { mut previous, mut entries, committed, .. } = append;
        let is_heartbeat = entries.is_empty();
        if previous.index <= self.committed() {
            if !self.agrees_with_leader(previous, entries.iter().map(|(term, _)| *term)) {
                return self.disagree(now);
            }
            // The committed entries may have been trimmed here.
            entries.drain(..entries.len().min(self.committed().entries_since(previous.index) as usize));
            previous = self.log().position(self.committed());
        }
        let Some(Appended { first_new, agreed }) = self.consensus.append_from_leader(previous, entries, committed)
        else {
            let hint = self.log().position(self.log().last_possible_match(previous));
            return self.send(from, Body::Mismatch { previous: previous.index, hint });
        };
        if let Some(first_new) = first_new {
            assert!(first_new > self.applied(), "entry {first_new} was replaced after it had been applied");
            self.writer.cut_after(first_new.previous());
        }
        let following = &mut self.following;
        following.agreed = following.agreed.max(agreed);
        // New entries are acknowledged when flushed; but a slow disk must not look like a dead node meanwhile.
        let is_overdue = now - following.acknowledged_at >= self.host.settings.heartbeat * 2;
        following.owes_ack |= is_heartbeat || first_new.is_none() || is_overdue;
    }

    /// A rejoining replica is no longer stale once it holds the entry that its grant names, and votes once that is
    /// committed. The new recovery status is written together with the entry, or after it.
    pub(super) fn improve_recovery_status(&mut self) {
        if let Some(index) = self.following.rejoin_grant.filter(|index| self.following.agreed >= *index) {
            let earned = if self.committed() >= index { RecoveryStatus::Trusted } else { RecoveryStatus::Unverified };
            if self.recovery_status == RecoveryStatus::Stale {
                self.writer.note_recovery();
            }
            self.recovery_status = self.recovery_status.min(earned);
        }
    }

    pub(super) fn poll_follower(&mut self, now: Moment) {
        let Some(leader) = self.leader().filter(|_| self.lead.is_none()) else { return };
        let agreed = self.following.agreed;
        let flushed = agreed.min(self.writer.flushed);
        let credit = self.credit() as u64;
        self.following.owes_ack |= self.following.has_refused_credit && credit > 0;
        #[cfg(feature = "planted")]
        let flushed = if crate::planted::is_planted(crate::planted::Bug::SkippedFlush) { agreed } else { flushed };
        let is_ready_to_lead = self.promotion.as_ref().is_some_and(Promotion::is_ready);
        let is_warm = self.promotion.as_ref().is_some_and(Promotion::is_warm);
        let has_got_ready = is_ready_to_lead
            && !self.following.was_ready_to_lead
            && self.campaign.succession() == Succession::Transferee
            || is_warm && !self.following.was_warm;
        let members_version = self.writer.flushed_members_version;
        self.following.owes_ack |= agreed > LogIndex::NONE && members_version > self.following.acknowledged_members;
        if self.following.owes_ack || flushed > self.following.acknowledged || has_got_ready && self.may_acknowledge() {
            (self.following.was_ready_to_lead, self.following.was_warm) = (is_ready_to_lead, is_warm);
            self.following.owes_ack = false;
            self.following.has_refused_credit = credit == 0;
            self.following.acknowledged = flushed;
            self.following.acknowledged_members = members_version;
            self.following.acknowledged_at = now;
            self.send(
                leader,
                Body::Ack(Ack {
                    agreed,
                    flushed,
                    has_bad_sector: self.has_bad_sector(),
                    members_version,
                    is_ready_to_lead,
                    is_warm,
                    reached: self.following.canvass.as_ref().map_or(Vec::new(), |canvass| canvass.reached.clone()),
                    disk_wait: self.disk_wait.longest(),
                    credit,
                    max_credit: self.host.budget.max_credit(&self.host.settings),
                    fullness: self.host.budget.fullness(),
                    wants_snapshot: self.host.budget.is_used_up_by(&self.host.settings, self.log_bytes()),
                    headroom: self.host.budget.headroom(&self.host.settings),
                }),
            );
        }
    }

    /// A leader will count this towards a commit.
    pub(super) fn check_ack(&self, ack: &Ack) {
        assert!(self.may_acknowledge(), "a recovering replica would acknowledge without a rejoin grant");
        #[cfg(feature = "planted")]
        if crate::planted::is_planted(crate::planted::Bug::SkippedFlush) {
            return;
        }
        assert!(ack.flushed <= self.writer.flushed, "entry {} would be acknowledged before it is flushed", ack.flushed);
    }
}
