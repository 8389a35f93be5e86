//! Tells a lane's thread which of its sockets are ready, and lets it sleep.
//!
//! Clients are polled apart from the links and the inbox, so that a sleeping lane can leave their calls to gather, and still
//! wake at once for an acknowledgement or a flush.

use std::io;
use std::time::Duration;

use mio::event::Event;
use mio::{Events, Poll, Registry};
use rustix::event::{PollFd, PollFlags};

const EVENTS_PER_TURN: usize = 1024;

pub(super) struct Sockets {
    /// The links, and the inbox's waker.
    pub(super) peers: Group,
    pub(super) clients: Group,
}

pub(super) struct Group {
    poll: Poll,
    events: Events,
    /// The sleep that has just ended found nothing ready, which saves asking.
    is_known_quiet: bool,
}

impl Sockets {
    pub(super) fn new(peers: Poll) -> io::Result<Self> {
        Ok(Self { peers: Group::new(peers), clients: Group::new(Poll::new()?) })
    }

    /// The pollers' own timeouts are in whole milliseconds, which is too coarse for a period.
    pub(super) fn sleep(&mut self, at_most: Duration, wakes_for_clients: bool) {
        let mut groups = [&self.peers, &self.clients].map(|group| PollFd::new(group.registry(), PollFlags::IN));
        let watched = if wakes_for_clients { &mut groups[..] } else { &mut groups[..1] };
        // After an error, such as an interruption, both are simply asked.
        if rustix::event::poll(watched, at_most.try_into().ok().as_ref()).is_ok() {
            let [peers, clients] = groups.map(|group| group.revents().is_empty());
            self.peers.is_known_quiet = peers;
            self.clients.is_known_quiet = clients && wakes_for_clients;
        }
    }
}

impl Group {
    fn new(poll: Poll) -> Self {
        Self { poll, events: Events::with_capacity(EVENTS_PER_TURN), is_known_quiet: false }
    }

    pub(super) fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// The sockets that have become ready. It does not wait.
    pub(super) fn look(&mut self) -> io::Result<impl Iterator<Item = &Event>> {
        self.events.clear();
        if !std::mem::take(&mut self.is_known_quiet)
            && let Err(error) = self.poll.poll(&mut self.events, Some(Duration::ZERO))
            && error.kind() != io::ErrorKind::Interrupted
        {
            return Err(error);
        }
        Ok(self.events.iter())
    }
}
