//! Adding, removing and replacing replicas, one voter at a time.
//!
//! A replacement goes from five voters to five and a learner, to a joint membership of the old five and the new five, to the new
//! five. Each step is an entry that holds the whole membership and what is still to do, so any leader can carry on; it takes
//! effect when applied, and the next is not proposed before that.

use loom_units::{LogIndex, Moment, NodeId};

use super::Replica;
use super::peer::Peer;
use crate::consensus::Role;
use crate::{CommandError, Members, payload};

/// The changes of membership that a leader has made in its term.
#[derive(Default)]
pub(super) struct Changes {
    last_index: LogIndex,
    /// Removed replicas that have not been told.
    dismissed: Vec<NodeId>,
}

impl Replica {
    /// Adds `new` as a learner, makes it a voter once it has caught up, then removes `old`. Later leaders carry it on.
    pub fn replace_replica(&mut self, old: NodeId, new: NodeId) -> Result<(), CommandError> {
        self.add_learner(new, Some(old))
    }

    /// Adds a learner, and makes it a voter once it has caught up.
    pub fn add_replica(&mut self, new: NodeId) -> Result<(), CommandError> {
        self.add_learner(new, None)
    }

    /// Removes a voter; or the learner, which calls off its addition or replacement.
    pub fn remove_replica(&mut self, old: NodeId) -> Result<(), CommandError> {
        self.check_may_change()?;
        let leaving = match self.members.learner {
            Some(learner) if learner == old => None,
            Some(_) => return Err(CommandError::Busy),
            None if !self.members.voters.contains(&old) || self.members.voters.len() == 1 => {
                return Err(CommandError::WrongMembers);
            }
            None if !self.can_do_without(self.heard, old) => return Err(CommandError::Unhealthy),
            None => Some(old),
        };
        self.propose_members(&Members { learner: None, leaving, ..self.members.clone() });
        Ok(())
    }

    fn add_learner(&mut self, new: NodeId, leaving: Option<NodeId>) -> Result<(), CommandError> {
        self.check_may_change()?;
        if self.is_changing() {
            return Err(CommandError::Busy);
        }
        if new.0 == 0 || self.members.contains(new) || leaving.is_some_and(|old| !self.members.contains(old)) {
            return Err(CommandError::WrongMembers);
        }
        self.propose_members(&Members { learner: Some(new), leaving, ..self.members.clone() });
        Ok(())
    }

    fn check_may_change(&self) -> Result<(), CommandError> {
        self.serving_term().ok_or(CommandError::NotServing)?;
        if self.is_handing_over() || self.has_unapplied_change() { Err(CommandError::Busy) } else { Ok(()) }
    }

    fn has_unapplied_change(&self) -> bool {
        self.lead.as_ref().is_some_and(|lead| lead.changes.last_index > self.applied())
    }

    pub(super) fn is_changing(&self) -> bool {
        self.members.learner.is_some() || self.members.leaving.is_some() || self.has_unapplied_change()
    }

    fn propose_members(&mut self, members: &Members) {
        assert!(!self.has_unapplied_change(), "two changes of membership would overlap");
        let (old, new) = (&self.members.voters, &members.voters);
        let added = new.iter().filter(|node| !old.contains(node)).count();
        let removed = old.iter().filter(|node| !new.contains(node)).count();
        assert!(
            added + removed <= 1 && members.is_well_formed(),
            "the voters would go from {old:?} to {new:?} in one step"
        );
        let lead = self.lead.as_mut().expect("only a leader changes the membership");
        lead.changes.last_index = self.consensus.append_own(payload::encode_members(members));
    }

    /// Whether the other voters have a healthy majority among them.
    fn can_do_without(&self, now: Moment, old: NodeId) -> bool {
        let others = self.members.voters.iter().filter(|node| **node != old);
        others.clone().filter(|node| self.is_healthy(now, **node)).count() > others.count() / 2
    }

    /// Takes the next step of a change, if it is due.
    pub(super) fn steer_membership(&mut self, now: Moment) {
        let knows_it = |peer: &Peer| peer.members_version >= self.members.version;
        if let Some(lead) = &mut self.lead
            && self.writer.flushed_members_version == self.members.version
            && lead.peers.iter().all(|peer| knows_it(peer) || Some(peer.node) == self.members.learner)
        {
            self.settled_version = self.members.version;
            for node in std::mem::take(&mut lead.changes.dismissed) {
                self.tell_if_removed(node);
            }
        }
        if !self.is_changing() || self.check_may_change().is_err() {
            return;
        }
        let mut next = self.members.clone();
        if let Some(learner) = next.learner.take() {
            let peer = self.lead.as_ref().and_then(|lead| lead.peer(learner));
            let is_named = |peer: &Peer| self.lineages.of(learner).is_some_and(|named| peer.matched >= named.at.index);
            let is_ready = peer.is_some_and(|peer| peer.members_version == next.version && is_named(peer));
            if is_ready && self.is_healthy(now, learner) {
                next.joining = next.leaving.and(Some(learner));
                next.voters.push(learner);
                next.voters.sort_unstable();
                self.propose_members(&next);
            }
        } else if let Some(old) = next.leaving.take().filter(|old| self.can_do_without(now, *old)) {
            if old != self.host.node {
                next.voters.retain(|node| *node != old);
                next.joining = None;
                self.propose_members(&next);
            } else if let Err(error) = self.transfer_leadership(now, None) {
                tracing::debug!(shard = ?self.shard, %error, "this replica can't leave yet");
            }
        }
    }

    pub(super) fn adopt_members(&mut self, now: Moment, members: Members) {
        let old = std::mem::replace(&mut self.members, members);
        self.lineages.keep_only(&self.members);
        let is_voter = self.members.voters.contains(&self.host.node);
        // Votes gathered so far were counted against the old voters.
        if self.lead.is_some() && !is_voter || self.lead.is_none() && self.consensus.role() != Role::Follower {
            self.resign(now);
        }
        self.consensus.change_voters(&old, &self.members);
        let next = self.log().last().index.next();
        let Some(lead) = &mut self.lead else { return };
        lead.changes.dismissed.extend(old.all().filter(|node| !self.members.contains(*node)));
        lead.peers.retain(|peer| self.members.contains(peer.node));
        let joined = self.members.all().filter(|node| !old.contains(*node));
        lead.peers.extend(joined.map(|node| Peer::new(now, node, next)));
        for peer in &mut lead.peers {
            peer.owes_heartbeat = true;
        }
    }
}
