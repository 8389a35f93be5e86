//! Subscribers: they keep reading, resume where they left off, and time each output against its event's reply.

use std::time::Duration;

use emberfall_check::{Client, Emitted, Room, Seen, Sighting, Time};
use loom_protocol::{ClientMessage, NodeMessage, Path, Stamp};
use loom_units::HashMap;

use super::network::{LinkId, Network};
use super::recorder::Recorder;
use super::routes::{Routes, place_of};

/// How long a reply is remembered, at least, for its outputs to be timed.
const MEMORY: Duration = Duration::from_secs(10);
/// A subscriber that is away for longer may be told of a gap.
const RESUME_WITHIN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Watchers {
    linked: HashMap<(LinkId, Room), Watcher>,
    /// Those that lost a shared link, or never had one.
    stranded: Vec<(Room, Watcher)>,
    count_in: HashMap<Room, u32>,
    /// When the replies for watched rooms came: lately, and before that.
    replies: [HashMap<Stamp, Time>; 2],
    replies_since: Time,
    pub(super) last_output: Time,
}

struct Watcher {
    /// Its name in the history, if what it sees is recorded.
    name: Option<Client>,
    next: Option<u64>,
    confirmed: bool,
    last_output: Time,
}

impl Watchers {
    /// Subscribes on a player's own link, or else on a shared one.
    pub(super) fn add(&mut self, room: Room, name: Option<Client>, own_link: Option<LinkId>, network: &mut Network) {
        *self.count_in.entry(room).or_default() += 1;
        let watcher = Watcher { name, next: None, confirmed: false, last_output: Time(0) };
        match own_link {
            Some(link) => self.subscribe(link, room, watcher, network),
            None => self.stranded.push((room, watcher)),
        }
    }

    /// Forgets the subscription on a link that is being closed.
    pub(super) fn remove(&mut self, link: LinkId, room: Room) {
        if self.linked.remove(&(link, room)).is_some() {
            self.count_in.entry(room).and_modify(|count| *count -= 1);
        }
    }

    pub(super) fn unconfirmed(&self) -> usize {
        self.stranded.len() + self.linked.values().filter(|watcher| !watcher.confirmed).count()
    }

    /// Notes the reply to a `trade` or a `say`.
    pub(super) fn expect_output(&mut self, room: Room, stamp: Stamp, now: Time) {
        if self.count_in.get(&room).is_some_and(|&count| count > 0) {
            if now.since(self.replies_since) > MEMORY {
                self.replies.swap(0, 1);
                self.replies[0].clear();
                self.replies_since = now;
            }
            self.replies[0].insert(stamp, now);
        }
    }

    pub(super) fn handle_message(&mut self, link: LinkId, message: &NodeMessage, now: Time, recorder: &mut Recorder) {
        let (context, seen, next) = match message {
            NodeMessage::Subscribed { context, next, .. } => (context, Seen::Subscribed { next: *next }, *next),
            NodeMessage::Gap { context, next } => (context, Seen::Gap { next: *next }, *next),
            NodeMessage::Output(output) => (&output.context, Seen::output(output), output.n + 1),
            _ => return,
        };
        let Some(room) = Room::of(context) else { return };
        let Some(watcher) = self.linked.get_mut(&(link, room)) else { return };
        (watcher.next, watcher.confirmed, self.last_output) = (Some(next), true, now);
        let quiet = now.since(watcher.last_output);
        if matches!(seen, Seen::Output { .. }) {
            watcher.last_output = now;
        }
        match seen {
            Seen::Output { stamp, data: Emitted::Traded(_) | Emitted::Said { .. }, .. } => {
                let replied = self.replies.iter().find_map(|replies| replies.get(&stamp));
                recorder.tally.output_lag.record(replied.map_or(Duration::ZERO, |&replied| now.since(replied)));
            }
            Seen::Gap { .. } if quiet > RESUME_WITHIN => {
                recorder.tally.note("gap in a subscription, after more than 10 s without an output", 1)
            }
            Seen::Gap { .. } => recorder.tally.note("gap in a subscription", 1),
            _ => {}
        }
        if let Some(subscriber) = watcher.name {
            recorder.sight(Sighting { subscriber, room, at: now, seen });
        }
    }

    /// `broken` is in order.
    pub(super) fn handle_broken(&mut self, broken: &[LinkId], network: &mut Network) {
        let hit: Vec<_> = self.linked.extract_if(|(link, _), _| broken.binary_search(link).is_ok()).collect();
        for ((link, room), watcher) in hit {
            match network.node_of(link) {
                Some(_) => self.subscribe(link, room, watcher, network),
                None => self.stranded.push((room, watcher)),
            }
        }
    }

    /// A node has ended a subscription with a retryable error, so it is taken up at another.
    pub(super) fn handle_interruption(
        &mut self,
        link: LinkId,
        context: &Path,
        routes: &mut Routes,
        network: &mut Network,
    ) {
        let (Some(room), Some(node)) = (Room::of(context), network.node_of(link)) else { return };
        routes.avoid(place_of(room), node, network);
        if network.link_to(node) == Some(link) {
            self.stranded.extend(self.linked.remove(&(link, room)).map(|watcher| (room, watcher)));
        } else if let Some(other) = network.any_node(Some(node)) {
            network.redirect_own(link, other);
        }
    }

    pub(super) fn resume_stranded(&mut self, routes: &mut Routes, network: &mut Network) {
        for (room, watcher) in std::mem::take(&mut self.stranded) {
            match routes.node_for(place_of(room), network).and_then(|node| network.link_to(node)) {
                Some(link) => self.subscribe(link, room, watcher, network),
                None => self.stranded.push((room, watcher)),
            }
        }
    }

    /// Declares that every subscriber has waited long enough for the outputs of the events answered by `complete_to`.
    pub(super) fn finish(&self, complete_to: Time, now: Time, recorder: &mut Recorder) {
        for (&(_, room), watcher) in &self.linked {
            if let Some(subscriber) = watcher.name {
                recorder.sight(Sighting { subscriber, room, at: now, seen: Seen::Finished { complete_to } });
            }
        }
    }

    fn subscribe(&mut self, link: LinkId, room: Room, watcher: Watcher, network: &mut Network) {
        let context: Path = room.to_string().parse().expect("the runner's names are numbers");
        // A room is never deleted and never changes owner, so it has only one incarnation.
        let message = ClientMessage::Subscribe { context, from: watcher.next, incarnation: None, cluster: None };
        network.guide(link);
        network.send(link, |encoding, frame| encoding.append_client_message(&message, frame));
        self.linked.insert((link, room), Watcher { confirmed: false, ..watcher });
    }
}
