//! Subscribers: they keep reading, resume where they left off, and time their outputs.
//!
//! The history has each output once, from the thread that plays its room. Of each subscriber it has only the unbroken runs of
//! outputs, each with a digest.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use emberfall_check::{Client, Digest, Emitted, Room, Seen, Sighting, Time};
use loom_client::Errand;
use loom_protocol::{ClientMessage, NodeMessage, Path, Stamp};
use loom_units::HashMap;

use super::decoder::Outputs;
use super::network::{LinkId, Network};
use super::recorder::Recorder;
use super::routes::{Routes, place_of};
use crate::clock;

/// How long a reply is remembered, at least, for its outputs to be timed.
const MEMORY: Duration = Duration::from_secs(10);
/// A subscriber that is away for longer may be told of a gap.
const RESUME_WITHIN: Duration = Duration::from_secs(10);
/// A client that has been put off asks again at one of its next ticks.
const RETRY_AFTER: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Watchers {
    linked: HashMap<(LinkId, Room), Watcher>,
    /// Those that lost a shared link, or never had one.
    stranded: Vec<(Room, Watcher)>,
    /// When to ask again on own links, unless those have moved by then.
    put_off: VecDeque<(Time, LinkId, Room)>,
    count_in: HashMap<Room, u32>,
    /// When the replies for watched rooms came: lately, and before that.
    replies: [HashMap<Stamp, Time>; 2],
    replies_since: Time,
    pub(super) last_output: Time,
}

struct Watcher {
    /// Its name in the history.
    name: Client,
    /// Other threads get some or all of its room's replies, so it times its outputs by their postmarks.
    is_in_crowd: bool,
    next: Option<u64>,
    /// The outputs that it has had since its last sighting.
    run: Option<(Range<u64>, Digest)>,
    confirmed: bool,
    /// Its node has answered with a retryable error, and has not been asked again.
    is_put_off: bool,
    last_output: Time,
}

impl Watcher {
    fn is_fed(&self, link: LinkId, network: &Network) -> bool {
        self.confirmed && !self.is_put_off && network.is_up(link)
    }

    fn end_run(&mut self, room: Room, recorder: &mut Recorder) {
        if let Some((Range { start: first, end }, digest)) = self.run.take() {
            let seen = Seen::Run { first, end, digest };
            recorder.sight(Sighting { subscriber: self.name, room, at: self.last_output, seen });
        }
    }

    fn sight(&mut self, room: Room, seen: Seen, now: Time, recorder: &mut Recorder) {
        self.end_run(room, recorder);
        recorder.sight(Sighting { subscriber: self.name, room, at: now, seen });
    }
}

impl Watchers {
    /// Subscribes on an own link, or else on a shared one.
    pub(super) fn add(
        &mut self,
        room: Room,
        name: Client,
        is_in_crowd: bool,
        own_link: Option<LinkId>,
        network: &mut Network,
    ) {
        *self.count_in.entry(room).or_default() += 1;
        let watcher = Watcher {
            name,
            is_in_crowd,
            next: None,
            run: None,
            confirmed: false,
            is_put_off: false,
            last_output: Time(0),
        };
        match own_link {
            Some(link) => self.subscribe(link, room, watcher, network),
            None => self.stranded.push((room, watcher)),
        }
    }

    /// Ends the subscription of a player who has left the room.
    pub(super) fn remove(&mut self, link: LinkId, room: Room, network: &mut Network, recorder: &mut Recorder) {
        if let Some(mut watcher) = self.linked.remove(&(link, room)) {
            // It is owed nothing beyond the last output that it had.
            watcher.sight(room, Seen::Finished { complete_to: Time(0) }, watcher.last_output, recorder);
            self.count_in.entry(room).and_modify(|count| *count -= 1);
            network.tell(link, &ClientMessage::Unsubscribe(path_of(room)));
        }
    }

    pub(super) fn has(&self, link: LinkId, context: &Path) -> bool {
        Room::of(context).is_some_and(|room| self.linked.contains_key(&(link, room)))
    }

    pub(super) fn unconfirmed(&self) -> usize {
        self.stranded.len() + self.linked.values().filter(|watcher| !watcher.confirmed).count()
    }

    /// Whether every subscriber has its feed.
    pub(super) fn are_all_fed(&self, network: &Network) -> bool {
        self.stranded.is_empty() && self.linked.iter().all(|(&(link, _), watcher)| watcher.is_fed(link, network))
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
            _ => return,
        };
        let Some(room) = Room::of(context) else { return };
        let Some(watcher) = self.linked.get_mut(&(link, room)) else { return };
        (watcher.next, watcher.confirmed, self.last_output) = (Some(next), true, now);
        let quiet = now.since(watcher.last_output);
        match seen {
            Seen::Gap { .. } if quiet > RESUME_WITHIN => {
                recorder.tally.note("gap in a subscription, after more than 10 s without an output", 1)
            }
            Seen::Gap { .. } => recorder.tally.note("gap in a subscription", 1),
            _ => {}
        }
        watcher.sight(room, seen, now, recorder);
    }

    pub(super) fn handle_outputs(&mut self, link: LinkId, outputs: &Outputs, now: Time, recorder: &mut Recorder) {
        let (room, numbers) = (outputs.room(), outputs.numbers());
        let Some(watcher) = self.linked.get_mut(&(link, room)) else { return };
        if watcher.next.replace(numbers.end) != Some(numbers.start) {
            watcher.end_run(room, recorder);
        }
        let (run, digest) = watcher.run.get_or_insert((numbers.clone(), Digest(0)));
        (run.end, digest.0) = (numbers.end, digest.0.wrapping_add(outputs.digest().0));
        (watcher.confirmed, watcher.last_output, self.last_output) = (true, now, now);
        if watcher.is_in_crowd {
            return outputs.postmarks().for_each(|due| recorder.heard_by_crowd(due, now));
        }
        for output in outputs.decoded().iter().filter(|it| matches!(it.data, Emitted::Traded(_) | Emitted::Said { .. }))
        {
            let replied = self.replies.iter().find_map(|replies| replies.get(&output.stamp));
            recorder.tally.output_lag.record(replied.map_or(Duration::ZERO, |&replied| now.since(replied)));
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
        now: Time,
        routes: &mut Routes,
        network: &mut Network,
    ) {
        let (Some(room), Some(node)) = (Room::of(context), network.node_of(link)) else { return };
        if network.suspect(link, Errand::Feed, now) {
            self.put_off.push_back((clock::after(now, RETRY_AFTER), link, room));
            self.linked.entry((link, room)).and_modify(|watcher| watcher.is_put_off = true);
        } else {
            routes.avoid((place_of(room), Errand::Feed), (node, None), now, network);
            self.stranded.extend(self.linked.remove(&(link, room)).map(|watcher| (room, watcher)));
        }
    }

    pub(super) fn ask_again(&mut self, link: LinkId, context: &Path, network: &mut Network) {
        if let Some(room) = Room::of(context)
            && let Some(watcher) = self.linked.remove(&(link, room))
        {
            self.subscribe(link, room, watcher, network);
        }
    }

    pub(super) fn resume_stranded(&mut self, now: Time, routes: &mut Routes, network: &mut Network) {
        while let Some((_, link, room)) = self.put_off.pop_front_if(|(at, ..)| *at <= now) {
            if self.linked.get(&(link, room)).is_some_and(|watcher| watcher.is_put_off) {
                self.ask_again(link, &path_of(room), network);
            }
        }
        for (room, watcher) in std::mem::take(&mut self.stranded) {
            match routes.node_for(place_of(room), network).and_then(|node| network.link_to(node)) {
                Some(link) => self.subscribe(link, room, watcher, network),
                None => self.stranded.push((room, watcher)),
            }
        }
    }

    /// Declares that every subscriber has waited long enough for the outputs of the events answered by `complete_to`.
    /// While the cluster `is_down`, one that is cut off has not: the checker then asks whether faults excuse that.
    pub(super) fn finish(&mut self, complete_to: Time, is_down: bool, network: &Network, recorder: &mut Recorder) {
        let now = clock::now();
        let linked = self.linked.drain().map(|((link, room), watcher)| (room, watcher.is_fed(link, network), watcher));
        let stranded = self.stranded.drain(..).map(|(room, watcher)| (room, false, watcher));
        for (room, is_fed, mut watcher) in linked.chain(stranded) {
            let end = if is_down && !is_fed { Seen::CutOff } else { Seen::Finished { complete_to } };
            watcher.sight(room, end, now, recorder);
        }
    }

    fn subscribe(&mut self, link: LinkId, room: Room, watcher: Watcher, network: &mut Network) {
        let context = path_of(room);
        // A room is never deleted and never changes owner, so it has only one incarnation.
        let message = ClientMessage::Subscribe { context, from: watcher.next, incarnation: None, cluster: None };
        network.guide(link);
        network.send(link, |encoding, frame| encoding.append_client_message(&message, frame));
        self.linked.insert((link, room), Watcher { confirmed: false, is_put_off: false, ..watcher });
    }
}

fn path_of(room: Room) -> Path {
    room.to_string().parse().expect("the runner's names are numbers")
}
