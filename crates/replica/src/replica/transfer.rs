//! Handing leadership over with nothing left in doubt: let the successor get its pages ready, stop proposing,
//! finish what was proposed, then step down.

use loom_units::{Moment, NodeId};
use raft::eraftpb::{Message as RaftMessage, MessageType};

use super::Replica;
use super::leader::Lead;
use crate::message::Body;
use crate::{Refusal, Standing};

/// How many election timeouts a successor gets to prepare. After that it is handed the lead all the same.
const PREPARATION_TIMEOUTS: u32 = 2;

pub(super) struct Transfer {
    to: NodeId,
    /// False while the successor prepares, and the leader goes on as usual.
    pub(super) is_draining: bool,
    /// When this step ends at the latest.
    until: Moment,
}

impl Replica {
    /// Hands leadership to `to`, or to the best follower. Proposals are refused from now on, or on a busy shard as soon
    /// as the follower has its pages ready. Those already made are first committed and applied, and
    /// then [`Self::serving_term`] ends. If the follower does not catch up in time,
    /// [`Self::is_transferring`] turns false and the term goes on.
    ///
    /// A leader also does this by itself, when it is to be removed or its disk is stuck.
    pub fn transfer_leadership(&mut self, now: Moment, to: Option<NodeId>) -> Result<(), Refusal> {
        let lead = self.lead.as_ref().filter(|_| self.serving_term().is_some()).ok_or(Refusal::NotServing)?;
        if lead.transfer.is_some() {
            return Err(Refusal::Busy);
        }
        let may_lead = |node: NodeId| self.members.voters.contains(&node) && self.members.leaving != Some(node);
        if to.is_some_and(|node| !may_lead(node) || node == self.host.node) {
            return Err(Refusal::WrongMembers);
        }
        let heir = self.heir_of(self.host.node);
        let fit = lead.peers.iter().filter(|peer| may_lead(peer.node) && self.is_healthy(now, peer.node));
        let chosen = fit
            .filter(|peer| to.is_none_or(|node| node == peer.node))
            .max_by_key(|peer| (Some(peer.node) == heir, peer.matched));
        let to = chosen.ok_or(Refusal::Unhealthy)?.node;
        let timeout = self.host.settings.election_timeout;
        if self.is_slow_to_gather(self.usual_backlog()) {
            self.send(to, Body::Prepare);
            self.set_transfer(Transfer { to, is_draining: false, until: now + timeout * PREPARATION_TIMEOUTS });
        } else {
            self.set_transfer(Transfer { to, is_draining: true, until: now + timeout });
        }
        Ok(())
    }

    /// Whether a transfer has stopped proposals.
    pub fn is_transferring(&self) -> bool {
        self.lead.as_ref().is_some_and(Lead::is_draining)
    }

    /// A cold copy has won an election, as it will when the heir's log was a little behind. Bringing the heir up to date
    /// and handing over is much quicker than gathering. The heir may be dead, so it does not get long.
    pub(super) fn defer_to_heir(&mut self, now: Moment) {
        let heir = self.warmth.heir.take().filter(|&heir| heir != self.host.node);
        if let Some(to) = heir.filter(|_| self.is_slow_to_gather(self.pages.ungathered_bytes())) {
            self.set_transfer(Transfer { to, is_draining: true, until: now + self.host.settings.heartbeat });
        }
    }

    fn set_transfer(&mut self, transfer: Transfer) {
        if let Some(lead) = &mut self.lead {
            lead.transfer = Some(transfer);
        }
    }

    pub(super) fn handle_prepared(&mut self, now: Moment, from: NodeId) {
        let transfer = self.lead.as_mut().and_then(|lead| lead.transfer.as_mut());
        if let Some(transfer) = transfer.filter(|transfer| transfer.to == from && !transfer.is_draining) {
            transfer.until = now;
        }
    }

    /// Whether a transfer has only its last step left.
    pub(super) fn is_drained(&self) -> bool {
        let last_index = self.log().last().index;
        let lead = self.lead.as_ref().filter(|lead| lead.is_draining());
        let successor = lead.and_then(|lead| lead.peer(lead.transfer.as_ref()?.to));
        successor.is_some_and(|peer| peer.matched == last_index) && self.applied() == last_index
    }

    /// Runs before a poll applies anything, so the lane has seen the last entry applied while the term still served.
    pub(super) fn poll_transfer(&mut self, now: Moment) -> Moment {
        let is_drained = self.is_drained();
        let Some(lead) = &mut self.lead else { return Moment::NEVER };
        let Some(Transfer { to, is_draining, until }) = lead.transfer else { return Moment::NEVER };
        if is_drained {
            let nonces = lead.peers.iter().map(|peer| (peer.node, self.post.nonce_of(peer.node))).collect();
            self.send(to, Body::TakeOver { nonces });
            self.become_follower(now, self.raft.term);
            // Asking for presences now would tell the other followers to stand too.
            self.campaign.presence_at = now + self.host.settings.heartbeat;
        } else if now < until {
            return until;
        } else if is_draining {
            lead.transfer = None;
        } else {
            lead.transfer = Some(Transfer { to, is_draining: true, until: now + self.host.settings.election_timeout });
            return now;
        }
        Moment::NEVER
    }

    pub(super) fn handle_take_over(&mut self, now: Moment, nonces: &[(NodeId, u64)]) {
        if self.lead.is_some() || self.standing != Standing::Voter {
            return;
        }
        // It was chosen, so it must not pass the lead on.
        self.warmth.heir = None;
        self.apply_committed(now);
        if self.applied() < self.committed() || self.writer.flushed < self.log().last().index {
            return self.lose_leader(now);
        }
        for &(node, nonce) in nonces.iter().filter(|(node, _)| *node != self.host.node) {
            self.post.learn_nonce(node, nonce, &self.members);
        }
        self.step(now, RaftMessage { msg_type: MessageType::MsgTimeoutNow, ..RaftMessage::default() });
    }
}
