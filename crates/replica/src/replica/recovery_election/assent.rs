//! Holding a recovery election beside a replica whose disk takes no writes, and which so can neither vote nor pledge.
//!
//! The election leaves it out like a node that is declared lost, and counts it against the tolerance. No operator is needed, since
//! it still *assents*: it says that the candidate's log has all that its own has. That needs no flush. Its disk has promised nothing
//! since the machine booted, so it acknowledges nothing until it has rejoined in that term or a later one, or after a restart.

use loom_units::{Moment, NodeId};

use crate::message::{Body, Message, Voice};
use crate::replica::Replica;

impl Replica {
    pub(in crate::replica) fn voice(&self) -> Voice {
        if self.is_unwritable() && !self.writer.is_guarded {
            Voice::Mute
        } else if self.outbox.awaits_flush() {
            Voice::Flushing
        } else {
            Voice::Ready
        }
    }

    /// A mute replica answers only those that have no leader.
    pub(in crate::replica) fn is_asked_while_mute(&self, message: &Message) -> bool {
        let is_question = match &message.body {
            Body::Status(status) => status.asks && !status.has_leader,
            body => matches!(body, Body::AskRecoveryVote { .. }),
        };
        is_question && self.voice() == Voice::Mute
    }

    pub(in crate::replica) fn handle_assent(&mut self, now: Moment, from: NodeId) {
        if self.recovery_election.as_ref().is_some_and(|election| !election.names(from)) {
            self.handle_recovery_vote(now, from);
        }
    }
}
