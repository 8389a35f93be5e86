//! Handing leadership over with nothing left in doubt: let the transferee get ready, stop proposing, finish what was
//! proposed, then step down.

use std::cmp::Reverse;
use std::time::Duration;

use loom_units::{GenerationId, Moment, NodeId};

use super::Replica;
use super::peer::Peer;
use crate::consensus::ElectionInput;
use crate::message::{Body, Succession, Warmth};
use crate::{CommandError, RecoveryStatus};

pub(super) struct Transfer {
    to: NodeId,
    /// Whether proposals have stopped. Until then the transferee is getting ready.
    is_draining: bool,
    occasion: Occasion,
    /// When the present step has taken too long.
    deadline: Moment,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Occasion {
    /// The leader serves while its transferee gets ready.
    Handover,
    /// It has just been elected, and its lane has no time for the shard.
    PassingOn,
    /// It has just been elected in place of a follower that is warm.
    Inheritance,
}

impl Transfer {
    pub(super) fn to(&self) -> NodeId {
        self.to
    }

    pub(super) fn is_draining(&self) -> bool {
        self.is_draining
    }
}

/// A transfer that has yet to begin, because its transferee is warming up.
#[derive(Clone, Copy)]
pub(super) struct PlannedTransfer {
    to: NodeId,
    timetable: Timetable,
}

impl PlannedTransfer {
    pub(super) fn to(&self) -> NodeId {
        self.to
    }
}

/// The moments at which a planned transfer may begin.
#[derive(Clone, Copy, Debug)]
pub struct Timetable {
    /// The next of them.
    pub next: Moment,
    /// The time from each to the one after it.
    pub interval: Duration,
    /// From then on the transfer no longer waits for its transferee to be warm.
    pub deadline: Moment,
}

/// A transferee's questions to the other voters. A node that returns from a cut gets its links back one by one, and with
/// only that to the leader it could not win.
pub(super) struct Canvass {
    pub(super) reached: Vec<NodeId>,
    ask_at: Moment,
}

/// A transferee has so many election timeouts to get ready. After that the shard waits for it, if its disk is getting on.
const TIMEOUTS_TO_GET_READY: u32 = 4;
/// Proposals stop for a heartbeat and so many usual commits, at the first try.
const COMMITS_TO_DRAIN: u32 = 4;

impl Replica {
    /// Hands leadership to `to`, or to the best follower. That first gets ready while the term goes on, and shows that it
    /// reaches the other voters. Then proposals are refused; those already made are committed and applied, and then
    /// [`Self::serving_term`] ends. If the follower fails at any step, [`Self::is_handing_over`] turns false and the term
    /// goes on.
    ///
    /// A leader also does this by itself, when it is to be removed or its disk is stuck.
    pub fn transfer_leadership(&mut self, now: Moment, to: Option<NodeId>) -> Result<(), CommandError> {
        self.serving_term().ok_or(CommandError::NotServing)?;
        self.begin_transfer(now, to)
    }

    /// The same when there is no hurry. A cold leader builds each page that it needs while events wait, so the transferee first
    /// warms up. Asking again for the same transferee can only bring the deadline forward.
    pub fn plan_transfer(&mut self, to: NodeId, timetable: Timetable) -> Result<(), CommandError> {
        self.serving_term().ok_or(CommandError::NotServing)?;
        let lead = self.lead.as_mut().expect("only a leader serves");
        if lead.transfer.is_some() {
            return Err(CommandError::Busy);
        } else if let Some(planned) = lead.planned_transfer.as_mut().filter(|planned| planned.to == to) {
            planned.timetable.deadline = planned.timetable.deadline.min(timetable.deadline);
            return Ok(());
        }
        let peer = lead.peer_mut(to).ok_or(CommandError::WrongMembers)?;
        (peer.has_warmed_up, peer.owes_heartbeat) = (false, true);
        lead.planned_transfer = Some(PlannedTransfer { to, timetable });
        Ok(())
    }

    /// The same for a replica that has been elected, whether or not it serves yet.
    pub fn pass_lead_on(&mut self, now: Moment, to: NodeId) -> Result<(), CommandError> {
        self.lead.as_ref().ok_or(CommandError::NotServing)?;
        self.begin_transfer(now, Some(to))?;
        self.lead
            .iter_mut()
            .flat_map(|lead| &mut lead.transfer)
            .for_each(|transfer| transfer.occasion = Occasion::PassingOn);
        Ok(())
    }

    /// An election goes to the longest log, and a failing leader's last entries may have missed its heir. So a winner that is far
    /// colder than a follower brings that one up to date, and passes the lead on to it.
    pub(super) fn pass_lead_to_heir(&mut self, now: Moment) {
        let followers =
            self.members.voters.iter().copied().filter(|&node| node != self.host.node && self.may_lead(node));
        let warmest = followers.filter_map(|node| Some((self.recent_status(now, node)?.warm_bytes, node))).max();
        if let Some((_, to)) = warmest.filter(|&(bytes, _)| bytes > 2 * self.warm_bytes()) {
            tracing::info!(shard = ?self.shard, "passing the lead on, since a follower is warm");
            let deadline = now + self.host.settings.election_timeout / 2;
            self.lead.as_mut().expect("it has been elected").transfer =
                Some(Transfer { to, is_draining: false, occasion: Occasion::Inheritance, deadline });
        }
    }

    /// Whether such a transfer is under way. An engine that started now would only leave the calls that it takes in doubt.
    pub fn is_passing_lead_on(&self) -> bool {
        self.lead.iter().flat_map(|lead| &lead.transfer).any(|transfer| transfer.occasion != Occasion::Handover)
    }

    /// The same for any leader, since one whose disk is stuck may never come to serve.
    pub(super) fn begin_transfer(&mut self, now: Moment, to: Option<NodeId>) -> Result<(), CommandError> {
        let lead = self.lead.as_ref().expect("only a leader hands over");
        if lead.transfer.is_some() {
            return Err(CommandError::Busy);
        }
        if to.is_some_and(|node| !self.may_lead(node) || node == self.host.node) {
            return Err(CommandError::WrongMembers);
        }
        let is_fit = |peer: &&Peer| {
            self.may_lead(peer.node) && self.is_healthy(now, peer.node) && !self.is_stuck(peer.disk_wait)
        };
        let named = lead.peers.iter().filter(|peer| to.is_none_or(|node| node == peer.node));
        let chosen = named
            .filter(is_fit)
            .max_by_key(|peer| (Reverse(peer.missed_transfers), peer.warmth == Warmth::Heir, peer.matched));
        let to = chosen.ok_or(CommandError::Unhealthy)?.node;
        let deadline = now + self.host.settings.election_timeout * TIMEOUTS_TO_GET_READY;
        let lead = self.lead.as_mut().expect("it was just found to lead");
        lead.transfer = Some(Transfer { to, is_draining: false, occasion: Occasion::Handover, deadline });
        lead.planned_transfer = None;
        let peer = lead.peer_mut(to).expect("it was just chosen");
        peer.is_ready_to_lead = false;
        peer.reached.clear();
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

    /// Whether a transfer waits for its transferee to warm up.
    pub fn plans_transfer(&self) -> bool {
        self.lead.as_ref().is_some_and(|lead| lead.planned_transfer.is_some())
    }

    /// Whether a transfer has only its last step left.
    pub(super) fn is_drained(&self) -> bool {
        let last_index = self.log().last().index;
        let transferee = self.lead.as_ref().and_then(|lead| lead.peer(lead.transfer.as_ref()?.to));
        self.is_transferring()
            && transferee.is_some_and(|peer| peer.matched == last_index)
            && self.applied() == last_index
    }

    pub(super) fn poll_planned_transfer(&mut self, now: Moment) -> Moment {
        let Some(lead) = &mut self.lead else { return Moment::NEVER };
        let Some(PlannedTransfer { to, timetable }) = &mut lead.planned_transfer else { return Moment::NEVER };
        if now < timetable.next {
            return timetable.next;
        }
        let (to, peer) = (*to, lead.peers.iter().find(|peer| peer.node == *to));
        if now < timetable.deadline && peer.is_some_and(|peer| peer.answers(now) && !peer.has_warmed_up) {
            timetable.next = timetable.next + timetable.interval;
            return timetable.next;
        }
        lead.planned_transfer = None;
        if let Err(error) = self.transfer_leadership(now, Some(to)) {
            tracing::debug!(shard = ?self.shard, %error, "not handing the lead over after all");
        }
        Moment::NEVER
    }

    /// Runs before a poll applies anything, so the lane has seen the last entry applied while the term still served.
    pub(super) fn poll_transfer(&mut self, now: Moment) -> Moment {
        let Some(lead) = &self.lead else { return Moment::NEVER };
        let Some(Transfer { to, is_draining, occasion, deadline }) = lead.transfer else { return Moment::NEVER };
        if self.is_drained() {
            let generations = lead.peers.iter().map(|peer| (peer.node, self.outbox.generation_of(peer.node))).collect();
            self.send(to, Body::TimeoutNow { generations });
            self.become_follower(now, self.term());
            self.expect_legacy(now);
            self.disk_wait.note_handover(self.is_store_stuck());
            // Asking for statuses now would tell the other followers to campaign too.
            self.campaign.ask_for_statuses_at(now + self.host.settings.heartbeat);
            return Moment::NEVER;
        }
        let (is_late, timeout) = (now >= deadline, self.host.settings.election_timeout);
        let is_well = |peer: &&Peer| peer.answers(now) && !self.is_stuck(peer.disk_wait);
        let Some(peer) = lead.peer(to).filter(is_well) else { return self.call_off_transfer() };
        if is_draining {
            return if is_late { self.call_off_transfer() } else { deadline };
        }

        // A link that is down for good must not keep the lead here, so in the end a majority is enough.
        let is_reached = |node: NodeId| node == to || node == self.host.node || peer.reached.contains(&node);
        let voters = self.members.voters.iter().copied();
        let reaches_quorum = self.members.is_quorum(is_reached);
        let reaches_all = voters.filter(|&node| self.is_healthy(now, node)).all(is_reached);
        if is_late && (!reaches_quorum || occasion == Occasion::Inheritance) {
            return self.call_off_transfer();
        }
        let is_ready = peer.is_ready_to_lead || is_late && peer.disk_wait < timeout;
        if !(is_ready && reaches_quorum && (reaches_all || is_late)) {
            // After the deadline, its acknowledgements and the ticks bring this up again.
            return if is_late { Moment::NEVER } else { deadline };
        }
        let deadline = now + self.time_to_drain(peer);
        self.lead.as_mut().expect("it leads").transfer = Some(Transfer { to, is_draining: true, occasion, deadline });
        now
    }

    /// It is short, since the transferee may die at any moment. One that is merely slow gets twice as long each time.
    fn time_to_drain(&self, transferee: &Peer) -> Duration {
        let usual = self.host.settings.heartbeat + self.commit_time().unwrap_or_default() * COMMITS_TO_DRAIN;
        usual.saturating_mul(2u32.saturating_pow(transferee.missed_transfers)).min(self.host.settings.election_timeout)
    }

    fn call_off_transfer(&mut self) -> Moment {
        let lead = self.lead.as_mut().expect("only a leader hands over");
        if let Some(peer) = lead.transfer.take().and_then(|transfer| lead.peer_mut(transfer.to)) {
            peer.missed_transfers = peer.missed_transfers.saturating_add(1);
        }
        Moment::NEVER
    }

    /// A transferee asks the voters that have yet to answer it. Its leader's heartbeats wake it often enough.
    pub(super) fn canvass(&mut self, now: Moment) {
        let Some(leader) = self.leader().filter(|_| self.campaign.succession() == Succession::Transferee) else {
            self.following.canvass = None;
            return;
        };
        let canvass = self.following.canvass.get_or_insert(Canvass { reached: Vec::new(), ask_at: now });
        if now >= canvass.ask_at {
            canvass.ask_at = now + self.host.settings.heartbeat / 2;
            let mut awaited = self.members.voters.clone();
            awaited.retain(|node| ![leader, self.host.node].contains(node) && !canvass.reached.contains(node));
            awaited.into_iter().for_each(|node| self.send_status(node, true));
        }
    }

    pub(super) fn note_reached(&mut self, node: NodeId) {
        let is_news = self.members.voters.contains(&node) && self.may_acknowledge();
        if let Some(canvass) = self.following.canvass.as_mut().filter(|it| is_news && !it.reached.contains(&node)) {
            canvass.reached.push(node);
            self.following.owes_ack = true;
        }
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
