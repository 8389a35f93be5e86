//! Has the root shard log the issuers of a node's tokens, and tells the node of all that it has logged.
//!
//! The order of that log decides between nodes whose settings would give one token different subjects or roles.

use std::time::Duration;

use loom_cluster::Record;
use loom_gateway::network::control_message::Message;
use loom_units::Moment;

use super::{Control, Effect};
use crate::{Driver, Lane};

const ASK_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Issuers {
    own: Vec<String>,
    /// How many logged ones the driver has been told of.
    told: usize,
    next_request: Moment,
}

impl Control {
    /// Returns when to call again.
    pub(super) fn follow_issuers(&mut self, now: Moment, driver: &mut impl Driver) -> Moment {
        let (directory, issuers) = (self.membership.directory(), &mut self.issuers);
        let logged = directory.issuers();
        if std::mem::replace(&mut issuers.told, logged.len()) != logged.len() {
            driver.note_issuers(logged);
        }
        let mut unlogged = issuers.own.iter().filter(|own| !logged.contains(own)).peekable();
        let root = directory.root_shard().and_then(|root| directory.shard(root));
        let Some(root) = root.filter(|_| unlogged.peek().is_some()) else { return Moment::NEVER };
        if now >= issuers.next_request {
            issuers.next_request = now + ASK_EVERY;
            // With all that gossip has, the leader's list outranks that even if the root shard has lost its newest entries.
            let message = Message::LogIssuers(logged.iter().chain(unlogged).cloned().collect());
            self.effects.push(Effect::Send(root.leader, root.id.lane(), message));
        }
        issuers.next_request
    }

    /// Tells the cluster what the root shard has committed.
    pub(crate) fn publish_issuers(&mut self, now: Moment, logged: Vec<String>) {
        self.membership.handle_record(now, Record::Issuers(logged));
    }
}

impl Lane {
    /// The issuers of tokens that this node wants the cluster to know. Only the first lane is told.
    pub fn handle_issuers(&mut self, own: Vec<String>) {
        if self.control.issuers.own != own {
            self.control.wake().issuers.own = own;
        }
    }

    pub(super) fn log_issuers(&mut self, issuers: Vec<String>) {
        let root = self.control.directory().root_shard();
        if let Some(engine) = root.and_then(|root| self.hosted.get_mut(&root)?.engine()) {
            engine.log_issuers(issuers);
        }
    }
}
