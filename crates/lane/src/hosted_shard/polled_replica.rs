//! Polls a replica only when it has news. A lane holds five or more, and most of its turns concern one of them.

use std::ops::{Deref, DerefMut};

use loom_replica::{Message, Replica};
use loom_units::{Moment, NodeId};

/// Any mutable use of the replica counts as news, so no caller can forget to ask for a poll.
pub(crate) struct PolledReplica {
    replica: Replica,
    due: Moment,
}

impl PolledReplica {
    pub(crate) fn new(replica: Replica) -> Self {
        Self { replica, due: Moment(0) }
    }

    /// Does [`Replica::poll`] if there is news, or the deadline of the last poll has come. Returns when to call again.
    #[inline]
    pub(crate) fn poll(&mut self, now: Moment, out: &mut Vec<(NodeId, Message)>) -> Moment {
        if now >= self.due {
            self.due = self.replica.poll(now, out);
        }
        self.due
    }

    /// Until then it needs no poll, unless it gets news.
    #[inline]
    pub(crate) fn due(&self) -> Moment {
        self.due
    }

    /// The replica has news that reached it in another way, such as a failed read of its pages.
    pub(crate) fn wake(&mut self) {
        self.due = Moment(0);
    }
}

impl Deref for PolledReplica {
    type Target = Replica;

    #[inline]
    fn deref(&self) -> &Replica {
        &self.replica
    }
}

impl DerefMut for PolledReplica {
    #[inline]
    fn deref_mut(&mut self) -> &mut Replica {
        self.wake();
        &mut self.replica
    }
}
