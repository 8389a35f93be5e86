//! Taking part in a recovery election with a disk that fails every write.
//!
//! Such a replica can't be left out, since it may be the only one that still holds a committed entry. But it can vouch that
//! the candidate's log is as good as its own, and that it is still in the same generation after the win. It may forget both.
//! That is safe while it is sure to restart as a recovering replica, which is assumed to have forgotten anything, and while
//! a quorum flushes its votes and the first entry. So one of those outlives any disks that the group may lose.

use loom_units::{Moment, NodeId};

use super::Replica;
use super::peer::Pledge;
use super::recovery_election::Founding;
use crate::log::FOUNDING;
use crate::message::{Body, Message};

impl Replica {
    /// Whether it waits for its disk to take a write that has failed.
    pub fn is_unwritable(&self) -> bool {
        self.writer.trouble().is_some()
    }

    /// Whether a replica that can't write takes this message. To all else it is like a dead one. So it is too to a replica
    /// with a worse log, which would otherwise wait for it to stand.
    pub(super) fn answers_while_unwritable(&self, from: NodeId, message: &Message) -> bool {
        let is_for_election = match &message.body {
            Body::Status(status) => status.asks && !status.has_leader && self.is_good_enough(status.last, false),
            Body::AskRecoveryVote { last, .. } => self.is_good_enough(*last, false),
            Body::Append(append) => {
                let has_voted = (message.term, self.consensus.vote()) == (self.term(), Some(from))
                    && self.following.recovery_vote_for == Some(message.from_generation);
                has_voted && append.rejoin_grant.is_some_and(|first_index| append.committed < first_index)
            }
            _ => false,
        };
        is_for_election && self.writer.restarts_recovering && self.founding == Founding::Over
    }

    pub(super) fn handle_unflushed_pledge(&mut self, now: Moment, from: NodeId) {
        let is_founding = self.committed() <= FOUNDING.index;
        let lead = self.lead.as_mut().filter(|lead| lead.named.contains(&from) && !is_founding);
        if let Some(peer) = lead.and_then(|lead| lead.peer_mut(from)) {
            peer.answered = now;
            peer.pledge = Pledge::Given;
        }
    }
}
