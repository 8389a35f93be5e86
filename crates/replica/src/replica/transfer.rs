//! Handing leadership over with nothing left in doubt: stop proposing, finish what was proposed, then step down.

use loom_units::{GenerationId, Moment, NodeId};

use super::Replica;
use crate::consensus::ElectionInput;
use crate::message::Body;
use crate::{CommandError, RecoveryStatus};

pub(super) struct Transfer {
    to: NodeId,
    give_up_at: Moment,
}

impl Replica {
    /// Hands leadership to `to`, or to the best follower. Proposals are refused from now on; those already made are
    /// first committed and applied, and then [`Self::serving_term`] ends. If the follower does not catch up in time,
    /// [`Self::is_transferring`] turns false and the term goes on.
    ///
    /// A leader also does this by itself, when it is to be removed or its disk is stuck.
    pub fn transfer_leadership(&mut self, now: Moment, to: Option<NodeId>) -> Result<(), CommandError> {
        let lead = self.lead.as_ref().filter(|_| self.serving_term().is_some()).ok_or(CommandError::NotServing)?;
        if lead.transfer.is_some() {
            return Err(CommandError::Busy);
        }
        let may_lead = |node: NodeId| self.members.voters.contains(&node) && self.members.leaving != Some(node);
        if to.is_some_and(|node| !may_lead(node) || node == self.host.node) {
            return Err(CommandError::WrongMembers);
        }
        let fit = lead.peers.iter().filter(|peer| may_lead(peer.node) && self.is_healthy(now, peer.node));
        let chosen = fit.filter(|peer| to.is_none_or(|node| node == peer.node)).max_by_key(|peer| peer.matched);
        let to = chosen.ok_or(CommandError::Unhealthy)?.node;
        let lead = self.lead.as_mut().expect("it was just found to serve");
        lead.transfer = Some(Transfer { to, give_up_at: now + self.host.settings.election_timeout });
        Ok(())
    }

    /// Ends a term that can't be served: by a transfer, or if there is no other voter, by campaigning again in a while.
    pub fn give_up_term(&mut self, now: Moment) {
        if self.members.voters == [self.host.node] {
            self.resign(now);
        } else {
            self.transfer_leadership(now, None).ok();
        }
    }

    /// Whether a transfer is under way.
    pub fn is_transferring(&self) -> bool {
        self.lead.as_ref().is_some_and(|lead| lead.transfer.is_some())
    }

    /// Whether a transfer has only its last step left.
    pub(super) fn is_drained(&self) -> bool {
        let last_index = self.log().last().index;
        let transferee = self.lead.as_ref().and_then(|lead| lead.peer(lead.transfer.as_ref()?.to));
        transferee.is_some_and(|peer| peer.matched == last_index) && self.applied() == last_index
    }

    /// Runs before a poll applies anything, so the lane has seen the last entry applied while the term still served.
    pub(super) fn poll_transfer(&mut self, now: Moment) -> Moment {
        let is_drained = self.is_drained();
        let Some(lead) = &mut self.lead else { return Moment::NEVER };
        let Some(Transfer { to, give_up_at }) = lead.transfer else { return Moment::NEVER };
        if is_drained {
            let generations = lead.peers.iter().map(|peer| (peer.node, self.outbox.generation_of(peer.node))).collect();
            self.send(to, Body::TimeoutNow { generations });
            self.become_follower(now, self.term());
            // Asking for statuses now would tell the other followers to campaign too.
            self.campaign.status_at = now + self.host.settings.heartbeat;
        } else if now >= give_up_at {
            lead.transfer = None;
        } else {
            return give_up_at;
        }
        Moment::NEVER
    }

    pub(super) fn handle_timeout_now(&mut self, now: Moment, generations: &[(NodeId, GenerationId)]) {
        if self.lead.is_some() || self.recovery_status != RecoveryStatus::Trusted {
            return;
        }
        self.apply_committed(now, true);
        if self.applied() < self.committed() || self.writer.flushed < self.log().last().index {
            return self.lose_leader(now);
        }
        for &(node, generation) in generations.iter().filter(|(node, _)| *node != self.host.node) {
            self.outbox.learn_generation(node, generation, &self.members);
        }
        self.step(now, ElectionInput::TimeoutNow);
    }
}
