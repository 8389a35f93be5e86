//! Handing leadership over with nothing left in doubt: let the transferee get ready, stop proposing, finish what was
//! proposed, then step down.

use loom_units::{GenerationId, Moment, NodeId};

use super::Replica;
use crate::consensus::ElectionInput;
use crate::message::Body;
use crate::{CommandError, RecoveryStatus};

pub(super) struct Transfer {
    to: NodeId,
    /// Whether proposals have stopped. Until then the transferee is getting ready.
    is_draining: bool,
    /// When the present step has taken too long.
    deadline: Moment,
}

impl Transfer {
    pub(super) fn to(&self) -> NodeId {
        self.to
    }

    pub(super) fn is_draining(&self) -> bool {
        self.is_draining
    }
}

/// A transferee has so many election timeouts to get ready. After that the shard waits for it.
const TIMEOUTS_TO_GET_READY: u32 = 4;

impl Replica {
    /// Hands leadership to `to`, or to the best follower. If the log's tail is long, that first gets ready while the
    /// term goes on. Then proposals are refused; those already made are
    /// committed and applied, and then [`Self::serving_term`] ends. If the follower does not catch up in time,
    /// [`Self::is_transferring`] turns false and the term goes on.
    ///
    /// A leader also does this by itself, when it is to be removed or its disk is stuck.
    pub fn transfer_leadership(&mut self, now: Moment, to: Option<NodeId>) -> Result<(), CommandError> {
        let lead = self.lead.as_ref().filter(|_| self.serving_term().is_some()).ok_or(CommandError::NotServing)?;
        if lead.transfer.is_some() {
            return Err(CommandError::Busy);
        }
        if to.is_some_and(|node| !self.may_lead(node) || node == self.host.node) {
            return Err(CommandError::WrongMembers);
        }
        let fit = lead.peers.iter().filter(|peer| self.may_lead(peer.node) && self.is_healthy(now, peer.node));
        let chosen = fit.filter(|peer| to.is_none_or(|node| node == peer.node)).max_by_key(|peer| peer.matched);
        let to = chosen.ok_or(CommandError::Unhealthy)?.node;
        let is_draining =
            self.store.bytes_after(self.store.saved().covers.index) <= self.host.settings.least_window() as u64;
        let deadline = now + self.host.settings.election_timeout * if is_draining { 1 } else { TIMEOUTS_TO_GET_READY };
        let lead = self.lead.as_mut().expect("it was just found to serve");
        lead.transfer = Some(Transfer { to, is_draining, deadline });
        let peer = lead.peer_mut(to).expect("it was just chosen");
        peer.is_ready_to_lead = false;
        peer.owes_heartbeat = true;
        Ok(())
    }

    pub(super) fn may_lead(&self, node: NodeId) -> bool {
        self.members.voters.contains(&node) && self.members.leaving != Some(node)
    }

    /// Ends a term that can't be served: by a transfer, or if there is no other voter, by campaigning again in a while.
    pub fn give_up_term(&mut self, now: Moment) {
        if self.members.voters == [self.host.node] {
            self.resign(now);
        } else {
            self.transfer_leadership(now, None).ok();
        }
    }

    /// Whether a transfer has come so far that proposals are refused.
    pub fn is_transferring(&self) -> bool {
        self.lead.as_ref().is_some_and(|lead| lead.transfer.as_ref().is_some_and(Transfer::is_draining))
    }

    /// Whether a transfer is under way, at any step.
    pub fn is_handing_over(&self) -> bool {
        self.lead.as_ref().is_some_and(|lead| lead.transfer.is_some())
    }

    /// Whether a transfer has only its last step left.
    pub(super) fn is_drained(&self) -> bool {
        let last_index = self.log().last().index;
        let transferee = self.lead.as_ref().and_then(|lead| lead.peer(lead.transfer.as_ref()?.to));
        self.is_transferring()
            && transferee.is_some_and(|peer| peer.matched == last_index)
            && self.applied() == last_index
    }

    /// Runs before a poll applies anything, so the lane has seen the last entry applied while the term still served.
    pub(super) fn poll_transfer(&mut self, now: Moment) -> Moment {
        let is_drained = self.is_drained();
        let Some(lead) = &mut self.lead else { return Moment::NEVER };
        let Some(Transfer { to, is_draining, deadline }) = lead.transfer else { return Moment::NEVER };
        if is_drained {
            let generations = lead.peers.iter().map(|peer| (peer.node, self.outbox.generation_of(peer.node))).collect();
            self.send(to, Body::TimeoutNow { generations });
            self.become_follower(now, self.term());
            // Asking for statuses now would tell the other followers to campaign too.
            self.campaign.status_at = now + self.host.settings.heartbeat;
        } else if !is_draining && (now >= deadline || lead.peer(to).is_some_and(|peer| peer.is_ready_to_lead)) {
            let timeout = self.host.settings.election_timeout;
            let answers = lead.peer(to).is_some_and(|peer| now - peer.answered < timeout);
            lead.transfer =
                if answers { Some(Transfer { to, is_draining: true, deadline: now + timeout }) } else { None };
            return now;
        } else if now >= deadline {
            lead.transfer = None;
        } else {
            return deadline;
        }
        Moment::NEVER
    }

    pub(super) fn handle_timeout_now(&mut self, now: Moment, generations: &[(NodeId, GenerationId)]) {
        if self.lead.is_some() || self.recovery_status != RecoveryStatus::Trusted {
            return;
        }
        self.apply_committed(now);
        if self.applied() < self.committed() || self.writer.flushed < self.log().last().index {
            return self.lose_leader(now);
        }
        for &(node, generation) in generations.iter().filter(|(node, _)| *node != self.host.node) {
            self.outbox.learn_generation(node, generation, &self.members);
        }
        self.step(now, ElectionInput::TimeoutNow);
    }
}
