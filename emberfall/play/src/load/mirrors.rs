//! Players who mirror their rooms. Each times its updates against their events' replies, and keeps a copy for the checker.
//!
//! Mirrors that had equal copies and get equal updates share the next copy, which is worked out and recorded once.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use emberfall_check::{Digest, Glimpse, Room, RoomView, Time};
use loom_client::Errand;
use loom_protocol::{ClientMessage, Path, Stamp};
use loom_units::HashMap;

use super::decoder::Update;
use super::network::{LinkId, Network};
use super::recorder::Recorder;
use super::routes::{Routes, place_of};
use crate::clock;

/// How long a reply is remembered, for the update that reflects it to be timed.
const MEMORY: Duration = Duration::from_secs(10);
/// A step is remembered for this long.
const STEPS_KEPT: Duration = Duration::from_millis(500);
/// A client asks for a mirror again at its next tick.
const RETRY_AFTER: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Mirrors {
    by_player: HashMap<u32, Mirror>,
    /// Whose each open request is.
    players: HashMap<(LinkId, u32), u32>,
    /// What each own link mirrors.
    rooms: HashMap<LinkId, Room>,
    /// The players who have no open request.
    stranded: Vec<u32>,
    /// When the replies for mirrored rooms came.
    replies: HashMap<Room, BTreeMap<Stamp, Time>>,
    /// The latest of each room, the oldest first.
    steps: HashMap<Room, VecDeque<Step>>,
}

struct Mirror {
    room: Room,
    own_link: Option<LinkId>,
    /// When it may be asked for again, after a retryable error.
    not_before: Time,
    request: Option<(LinkId, u32)>,
    /// When the request was made, until its first update.
    asked: Option<Time>,
    stamp: Option<Stamp>,
    copy: Arc<Copy>,
    /// The messages of an update that has not ended.
    unfinished: Vec<Arc<Update>>,
}

#[derive(Default)]
struct Copy {
    view: RoomView,
    digest: Option<Digest>,
}

/// What an update has made of a copy.
struct Step {
    at: Time,
    from: Option<Digest>,
    update: Vec<Arc<Update>>,
    to: Arc<Copy>,
}

impl Step {
    fn take(mirror: &Mirror, now: Time) -> Self {
        let mut view = mirror.copy.view.clone();
        mirror.unfinished.iter().for_each(|message| view.apply(&message.changes));
        let to = Arc::new(Copy { digest: view.digest(), view });
        Self { at: now, from: mirror.copy.digest, update: mirror.unfinished.clone(), to }
    }

    fn is_next_of(&self, mirror: &Mirror) -> bool {
        let are_equal = |(one, other): (&Arc<Update>, &Arc<Update>)| {
            Arc::ptr_eq(one, other) || (one.stamp == other.stamp && one.changes == other.changes)
        };
        (self.from, self.update.len()) == (mirror.copy.digest, mirror.unfinished.len())
            && self.update.iter().zip(&mirror.unfinished).rev().all(are_equal)
    }
}

impl Mirrors {
    /// Mirrors a room on a player's own link, or else on a shared one.
    pub(super) fn add(&mut self, player: u32, room: Room, own_link: Option<LinkId>) {
        let (copy, unfinished) = Default::default();
        self.by_player.insert(
            player,
            Mirror { room, own_link, request: None, asked: None, not_before: Time(0), stamp: None, copy, unfinished },
        );
        self.rooms.extend(own_link.map(|link| (link, room)));
        self.replies.entry(room).or_default();
        self.stranded.push(player);
    }

    pub(super) fn remove(&mut self, player: u32, network: &mut Network) {
        let Some(mirror) = self.by_player.remove(&player) else { return };
        mirror.own_link.and_then(|link| self.rooms.remove(&link));
        if let Some((link, id)) = mirror.request {
            self.players.remove(&(link, id));
            network.tell(link, &ClientMessage::Unmirror(id));
        }
    }

    pub(super) fn has(&self, own_link: LinkId, context: &Path) -> bool {
        self.rooms.get(&own_link).is_some_and(|&room| Room::of(context) == Some(room))
    }

    pub(super) fn unconfirmed(&self) -> usize {
        self.by_player.values().filter(|mirror| mirror.stamp.is_none()).count()
    }

    /// Notes the reply to an event that has changed the room's view.
    pub(super) fn expect_change(&mut self, room: Room, stamp: Stamp, now: Time) {
        let Some(replies) = self.replies.get_mut(&room) else { return };
        replies.insert(stamp, now);
        while let Some(oldest) = replies.first_entry().filter(|oldest| now.since(*oldest.get()) > MEMORY) {
            oldest.remove();
        }
    }

    /// Returns whether this has completed the first update after a request.
    pub(super) fn handle_update(
        &mut self,
        link: LinkId,
        update: Arc<Update>,
        now: Time,
        recorder: &mut Recorder,
    ) -> bool {
        let Some(mirror) = self.players.get(&(link, update.id)).and_then(|it| self.by_player.get_mut(it)) else {
            return false;
        };
        let stamp = update.stamp;
        mirror.unfinished.push(update);
        let Some(stamp) = stamp else { return false };
        let (before, asked) = (mirror.stamp.replace(stamp), mirror.asked.take());
        if let Some(before) = before.filter(|&before| before < stamp) {
            let mut reflected = self.replies[&mirror.room].range((Bound::Excluded(before), Bound::Included(stamp)));
            recorder.tally.mirror_lag.record(reflected.next().map_or(Duration::ZERO, |(_, &at)| now.since(at)));
        }
        let steps = self.steps.entry(mirror.room).or_default();
        let known = steps.iter().rfind(|step| step.is_next_of(mirror)).map(|step| step.to.clone());
        let is_news = known.is_none() || asked.is_some() || Some(stamp) < before;
        mirror.copy = known.unwrap_or_else(|| {
            while steps.pop_front_if(|step| now.since(step.at) > STEPS_KEPT).is_some() {}
            steps.push_back(Step::take(mirror, now));
            steps[steps.len() - 1].to.clone()
        });
        mirror.unfinished.clear();
        if is_news {
            recorder.glimpse(Glimpse { room: mirror.room, at: now, stamp, before, asked, view: mirror.copy.digest });
        }
        asked.is_some()
    }

    /// A node has ended a mirror with a retryable error, so it is taken up at another.
    pub(super) fn handle_interruption(
        &mut self,
        link: LinkId,
        id: u32,
        now: Time,
        routes: &mut Routes,
        network: &mut Network,
    ) {
        let Some(player) = self.players.remove(&(link, id)) else { return };
        self.strand(player);
        let mirror = self.by_player.get_mut(&player).expect("a request has its mirror");
        if !network.suspect(link, Errand::Feed, now)
            && let Some(node) = network.node_of(link)
        {
            routes.avoid((place_of(mirror.room), Errand::Feed), (node, None), now, network);
        }
        mirror.not_before = clock::after(now, network.pause(link, RETRY_AFTER, now));
    }

    /// `broken` is in order.
    pub(super) fn handle_broken(&mut self, broken: &[LinkId]) {
        let hit: Vec<_> = self.players.extract_if(|(link, _), _| broken.binary_search(link).is_ok()).collect();
        for (_, player) in hit {
            self.strand(player);
        }
    }

    fn strand(&mut self, player: u32) {
        let mirror = self.by_player.get_mut(&player).expect("a request has its mirror");
        mirror.request = None;
        mirror.unfinished.clear();
        self.stranded.push(player);
    }

    pub(super) fn resume_stranded(&mut self, now: Time, routes: &mut Routes, network: &mut Network) {
        for player in std::mem::take(&mut self.stranded) {
            // The player may have left since, and may even be back.
            let Some(mirror) = self.by_player.get_mut(&player).filter(|it| it.request.is_none()) else { continue };
            let shared = || routes.node_for(place_of(mirror.room), network).and_then(|node| network.link_to(node));
            let Some(link) = mirror.own_link.or_else(shared).filter(|_| now >= mirror.not_before) else {
                self.stranded.push(player);
                continue;
            };
            network.guide(link);
            let id = network.next_mirror_id(link);
            let message =
                ClientMessage::Mirror { id, context: mirror.room.to_string(), from: mirror.stamp, identity: None };
            mirror.asked = Some(clock::now());
            mirror.request = Some((link, id));
            self.players.insert((link, id), player);
            network.send(link, |encoding, frame| encoding.append_client_message(&message, frame));
        }
    }
}
