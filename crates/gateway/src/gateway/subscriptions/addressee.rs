//! Keeps the outputs that are for other players from a subscriber.

use compact_str::CompactString;
use loom_protocol::receivers::Receivers;
use loom_protocol::{Caller, NodeMessage, Path, Role, name_of_subject};

use crate::ConnectionId;
use crate::gateway::client_outbox::ClientOutbox;

/// Who a subscriber is. The default one gets every output.
#[derive(Clone, Default)]
pub(in crate::gateway) struct Addressee {
    /// The name of its subject, if it is a player.
    player: Option<CompactString>,
    /// It has been passed over up to this number, and has not been told. So outputs for others cost it no message each.
    untold: Option<u64>,
    /// The outputs before this one were there when it subscribed. It is charged for them.
    pub(super) live_from: u64,
    /// Its connection has asked where to watch, and so chooses its nodes by itself.
    pub(super) is_guided: bool,
}

impl Addressee {
    pub(in crate::gateway) fn of(caller: &Caller, is_guided: bool) -> Self {
        let player = (caller.role == Role::Player).then(|| name_of_subject(&caller.subject));
        Self { player, is_guided, ..Self::default() }
    }

    pub(super) fn is_player(&self) -> bool {
        self.player.is_some()
    }

    /// Whether the outputs before `end`, which are for these receivers, are not for it.
    #[inline]
    pub(super) fn passes_over(&mut self, receivers: &Receivers, end: u64) -> bool {
        #[cfg(feature = "planted")]
        if loom_engine::planted::is_planted(loom_engine::planted::Bug::Eavesdropping) {
            return false;
        }
        let is_for_others = !receivers.include(self.player.as_deref());
        if is_for_others {
            self.untold = Some(end);
        }
        is_for_others
    }

    #[inline]
    pub(super) fn tell_of_withheld(&mut self, clients: &mut ClientOutbox, connection: ConnectionId, context: &Path) {
        if let Some(next) = self.untold.take() {
            clients.send(connection, NodeMessage::Withheld { context: context.clone(), next });
        }
    }
}
