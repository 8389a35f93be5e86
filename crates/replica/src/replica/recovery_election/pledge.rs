//! Ending a recovery election although some replica can't take the log, because its disk is full or it needs a snapshot.
//!
//! The winner commits nothing until every replica that voted holds its first entry. That proves that each is still in the
//! generation that voted, now that all the votes are in, and it binds each to refuse any candidate without that entry.
//! Neither needs the entries before it. So such a replica flushes the entry's position alone, and from then on votes as if
//! its log ended there. Nobody is left out, and a pledge never counts towards a commit.

use loom_units::NodeId;

use crate::log::{FOUNDING, Position};
use crate::message::Body;
use crate::replica::Replica;
use crate::replica::peer::Pledge;

impl Replica {
    /// Not before a quorum holds the entry. If it could still be lost, a pledge would refuse every candidate that is left.
    pub(in crate::replica) fn ask_for_pledges(&mut self) {
        let is_founding = self.committed() <= FOUNDING.index;
        let lead = self.lead.as_mut().expect("only a leader ticks");
        let first_index = lead.first_index;
        let held_by = |node: NodeId| lead.peer(node).map_or(self.writer.flushed, |peer| peer.matched);
        let may_ask = self.members.is_quorum(|node| held_by(node) >= first_index) && !is_founding;
        for peer in lead.peers.iter_mut().filter(|peer| peer.pledge != Pledge::Given) {
            let is_awaited = lead.named.contains(&peer.node) && peer.matched < first_index;
            if !is_awaited {
                peer.pledge = Pledge::Unasked;
            } else if peer.is_held_up() && may_ask {
                peer.pledge = Pledge::Asked(first_index);
                peer.owes_heartbeat = true;
            }
        }
    }

    /// A log from before a salvage [stays in doubt](Self::has_missed_salvage), whatever its replica has pledged.
    pub(in crate::replica) fn give_pledge(&mut self, leader: NodeId, first_entry: Position) {
        if self.may_acknowledge() {
            self.least_candidate = self.least_candidate.max(first_entry);
            self.outbox.send_after_flush(leader, first_entry.term, Body::Pledge);
        }
    }

    pub(in crate::replica) fn handle_pledge(&mut self, from: NodeId) {
        let peer = self.lead.as_mut().and_then(|lead| lead.peer_mut(from));
        if let Some(peer) = peer.filter(|peer| matches!(peer.pledge, Pledge::Asked(_))) {
            peer.pledge = Pledge::Given;
        }
    }
}
