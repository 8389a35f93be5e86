//! Players who mirror their rooms. Each times its updates against their events' replies, and some keep a copy for the checker.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use emberfall_check::{Digest, Glimpse, Room, Time};
use loom_protocol::{Change, ClientMessage, MirrorUpdate, Stamp};
use loom_units::HashMap;
use serde_json::Value;

use super::network::{LinkId, Network};
use super::recorder::Recorder;
use super::routes::{Routes, place_of};
use crate::clock;

/// How long a reply is remembered, for the update that reflects it to be timed.
const MEMORY: Duration = Duration::from_secs(10);
/// One in so many mirrors keeps a copy.
const COPIES: u32 = 8;
/// A copy is recorded at most this often, since that takes a look at all of it. A wrong update shows in later ones too.
const RECORD_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Mirrors {
    by_player: HashMap<u32, Mirror>,
    /// Whose each open request is.
    players: HashMap<(LinkId, u32), u32>,
    /// The players who have no open request.
    stranded: Vec<u32>,
    /// When the replies for mirrored rooms came.
    replies: HashMap<Room, BTreeMap<Stamp, Time>>,
    last_id: u32,
    added: u32,
}

struct Mirror {
    room: Room,
    own_link: Option<LinkId>,
    request: Option<(LinkId, u32)>,
    /// When the request was made, until its first update.
    asked: Option<Time>,
    stamp: Option<Stamp>,
    copy: Option<Copy>,
}

#[derive(Default)]
struct Copy {
    view: Value,
    unfinished: Vec<Arc<Change>>,
    recorded: Time,
}

impl Mirrors {
    /// Mirrors a room on a player's own link, or else on a shared one.
    pub(super) fn add(&mut self, player: u32, room: Room, own_link: Option<LinkId>) {
        let copy = self.added.is_multiple_of(COPIES).then(Copy::default);
        self.added += 1;
        self.by_player.insert(player, Mirror { room, own_link, request: None, asked: None, stamp: None, copy });
        self.replies.entry(room).or_default();
        self.stranded.push(player);
    }

    pub(super) fn remove(&mut self, player: u32, network: &mut Network) {
        if let Some((link, id)) = self.by_player.remove(&player).and_then(|mirror| mirror.request) {
            self.players.remove(&(link, id));
            network.send(link, |encoding, frame| encoding.append_client_message(&ClientMessage::Unmirror(id), frame));
        }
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

    pub(super) fn handle_update(&mut self, link: LinkId, update: &MirrorUpdate, now: Time, recorder: &mut Recorder) {
        let Some(mirror) = self.players.get(&(link, update.id)).and_then(|it| self.by_player.get_mut(it)) else {
            return;
        };
        if let Some(copy) = &mut mirror.copy {
            copy.unfinished.extend(update.changes.iter().cloned());
        }
        let Some(stamp) = update.stamp else { return };
        let (before, asked) = (mirror.stamp.replace(stamp), mirror.asked.take());
        if let Some(before) = before.filter(|&before| before < stamp) {
            let mut reflected = self.replies[&mirror.room].range((Bound::Excluded(before), Bound::Included(stamp)));
            recorder.tally.mirror_lag.record(reflected.next().map_or(Duration::ZERO, |(_, &at)| now.since(at)));
        }
        let Some(copy) = &mut mirror.copy else { return };
        let fits = copy.unfinished.drain(..).all(|change| change.apply(&mut copy.view).is_ok());
        if asked.is_some() || !fits || Some(stamp) < before || now.since(copy.recorded) >= RECORD_EVERY {
            copy.recorded = now;
            let view = Digest::of_view(&copy.view).filter(|_| fits);
            recorder.glimpse(Glimpse { room: mirror.room, at: now, stamp, before, asked, view });
        }
    }

    /// A node has ended a mirror with a retryable error, so it is taken up at another.
    pub(super) fn handle_interruption(&mut self, link: LinkId, id: u32, routes: &mut Routes, network: &mut Network) {
        let Some(player) = self.players.remove(&(link, id)) else { return };
        self.strand(player);
        if let Some(node) = network.node_of(link) {
            routes.avoid(place_of(self.by_player[&player].room), node, network);
        }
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
        if let Some(copy) = &mut mirror.copy {
            copy.unfinished.clear();
        }
        self.stranded.push(player);
    }

    pub(super) fn resume_stranded(&mut self, routes: &mut Routes, network: &mut Network) {
        for player in std::mem::take(&mut self.stranded) {
            // The player may have left since, and may even be back.
            let Some(mirror) = self.by_player.get_mut(&player).filter(|it| it.request.is_none()) else { continue };
            let shared = || routes.node_for(place_of(mirror.room), network).and_then(|node| network.link_to(node));
            let Some(link) = mirror.own_link.or_else(shared) else {
                self.stranded.push(player);
                continue;
            };
            network.guide(link);
            self.last_id += 1;
            let message = ClientMessage::Mirror {
                id: self.last_id,
                context: mirror.room.to_string(),
                from: mirror.stamp,
                identity: None,
            };
            mirror.asked = Some(clock::now());
            mirror.request = Some((link, self.last_id));
            self.players.insert((link, self.last_id), player);
            network.send(link, |encoding, frame| encoding.append_client_message(&message, frame));
        }
    }
}
