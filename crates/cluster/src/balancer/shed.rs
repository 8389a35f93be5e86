//! Moves that take load off a shard.
//!
//! Every such move goes to a shard that runs fewer events, and leaves it with no more than the source keeps. So the sum
//! of the squares of all shards' loads falls with each move, and under steady load the moves come to an end.

use std::time::Duration;

use loom_units::ShardId;

use super::heat::{overlap, owner_of};
use super::pressure::{COMFORTABLE, FULL, HOT, ROOMY};
use super::{Balancer, Move, Offer, Scene, Why};
use crate::{Load, Place};

/// The budget: so many moves in a round at most, and this long between rounds for the figures to follow.
const MOVES_PER_ROUND: usize = 48;
const ROUND_INTERVAL: Duration = Duration::from_millis(450);
/// Memory and newcomers are in no hurry, and their figures follow slowly.
const SLOW_ROUND_INTERVAL: Duration = Duration::from_secs(5);
/// A destination is the best of this many drawn at random, so that hot shards don't all pick the same one.
const CHOICES: usize = 4;
const DESTINATIONS_PER_ROUND: usize = 3;
/// A destination must be this much cooler, in shares of a core, to be worth a move.
const WORTHWHILE_GAP: f32 = 0.2;
/// One that is busy itself must run less than this share of the events. When every lane is hot, their CPU differs mostly
/// by who is taking a checkpoint, and moves only add to the work.
const CLEARLY_FEWER: f32 = 0.8;
/// A subtree with less than this share of the shard's events is not worth a move.
const SMALLEST_SHARE: f32 = 0.001;
/// Where this share of a subtree's calls run at its top, they most likely use what it owns, so it is not split.
const BOUND_TO_OWNER: f32 = 0.2;
/// The share of its calls that a full shard gives away in a round.
const SHARE_FOR_MEMORY: f32 = 0.15;
/// A shard is a newcomer if it appeared this long after ours, and for this long.
const NEWCOMER_AFTER: Duration = Duration::from_secs(5);
const NEWCOMER_FOR: Duration = Duration::from_secs(120);
/// Fewer events a second than this are not worth sharing with a newcomer.
const WORTH_SHARING: f32 = 100.0;

/// A subtree that may move, and its share of the shard's calls.
struct Piece {
    path: String,
    share: f32,
}

impl Balancer {
    pub(super) fn shed(&mut self, scene: &Scene) {
        let (outlook, own) = (self.pressure.outlook(scene.now), self.load());
        if own.events_per_s < 1.0 {
            return;
        }
        if outlook > HOT {
            self.next_shedding = scene.now + ROUND_INTERVAL;
            self.shed_heat(scene, outlook);
        } else if own.memory > FULL {
            self.next_shedding = scene.now + SLOW_ROUND_INTERVAL;
            if let Some((to, _)) = self.draw_destination(scene, |load| load.memory < ROOMY && load.cpu < COMFORTABLE) {
                self.give(scene, &mut self.pieces(scene), to, SHARE_FOR_MEMORY, Why::Memory, own);
            }
        } else if let Some(to) = self.idle_newcomer(scene) {
            self.next_shedding = scene.now + SLOW_ROUND_INTERVAL;
            self.give(scene, &mut self.pieces(scene), to, 1.0 / 3.0, Why::Spread, own);
        }
    }

    fn shed_heat(&mut self, scene: &Scene, outlook: f32) {
        let own = Load { cpu: outlook, ..self.load() };
        let mut pieces = None;
        let mut kept = 1.0;
        for _ in 0..DESTINATIONS_PER_ROUND {
            let (cpu, events_per_s) = (own.cpu * kept, own.events_per_s * kept);
            let is_cooler = |load: &Load| {
                let fewer = events_per_s * if load.cpu < COMFORTABLE { 1.0 } else { CLEARLY_FEWER };
                load.cpu + WORTHWHILE_GAP < cpu && load.events_per_s < fewer && load.memory < FULL
            };
            let Some((to, theirs)) = self.draw_destination(scene, is_cooler).filter(|_| cpu > COMFORTABLE) else {
                return;
            };
            let by_cpu = f32::min(cpu - COMFORTABLE, (cpu - theirs.cpu) / 2.0) / own.cpu;
            let by_events = (events_per_s - theirs.events_per_s) / 2.0 / own.events_per_s;
            let pieces = pieces.get_or_insert_with(|| self.pieces(scene));
            let mut given = self.give(scene, pieces, to, by_cpu.min(by_events), Why::Hot, Load { cpu, ..own });
            if given == 0.0 && kept == 1.0 {
                // Nothing is as small as we would like. The smallest piece will do, if it clearly narrows the gap.
                let limit = f32::min((cpu - theirs.cpu) / own.cpu, by_events * 2.0) * 0.75;
                if let Some(share) = pieces.last().map(|piece| piece.share).filter(|&share| share < limit) {
                    given = self.give(scene, pieces, to, share, Why::Hot, Load { cpu, ..own });
                }
            }
            kept -= given;
        }
    }

    /// The subtrees that may move, largest first, so that whole ones are preferred to their parts.
    fn pieces(&self, scene: &Scene) -> Vec<Piece> {
        let heat = self.heat();
        let total: f32 = heat.values().map(|heat| heat.own).sum();
        let is_bound = |path: &str| {
            let owner = owner_of(path).filter(|_| !self.roots.contains_key(path)).and_then(|owner| heat.get(owner));
            owner.is_some_and(|owner| owner.own > owner.subtree * BOUND_TO_OWNER)
        };
        let may_move = |path: &str| match scene.place(path) {
            Place::Free => !is_bound(path),
            Place::Apart => true,
            Place::WithOwner | Place::Pinned(_) => false,
        };
        let large = heat.iter().filter(|&(&path, heat)| heat.subtree > total * SMALLEST_SHARE && path != "/");
        let free = large.filter(|&(&path, _)| may_move(path) && !self.is_spoken_for(path));
        let mut pieces: Vec<_> =
            free.map(|(&path, heat)| Piece { path: path.into(), share: heat.subtree / total }).collect();
        pieces.sort_by(|a, b| b.share.total_cmp(&a.share));
        pieces
    }

    /// Plans to move pieces that come to at most `share` of the shard's calls, and returns what they come to. A
    /// context too hot to fit stays, and so its neighbours go.
    fn give(&mut self, scene: &Scene, pieces: &mut Vec<Piece>, to: ShardId, share: f32, why: Why, own: Load) -> f32 {
        let (mut given, events_per_s) = (0.0, self.load().events_per_s);
        let whole_cpu = own.cpu.max(self.pressure.outlook(scene.now));
        while self.planned.len() < MOVES_PER_ROUND && given < share * 0.9 {
            let Some(at) = pieces.iter().position(|piece| given + piece.share <= share) else { break };
            let piece = pieces.remove(at);
            pieces.retain(|other| !overlap(&other.path, &piece.path));
            given += piece.share;
            let offer = Offer { why, cpu: whole_cpu * piece.share, source: own };
            if let Ok(context) = piece.path.parse() {
                self.plan(scene, Move { context, to, offer, events_per_s: events_per_s * piece.share });
            }
        }
        given
    }

    fn draw_destination(&mut self, scene: &Scene, fits: impl Fn(&Load) -> bool) -> Option<(ShardId, Load)> {
        let others = self.neighbourhood.others((self.shard, self.node), scene.directory);
        let fitting: Vec<_> =
            others.map(|shard| (shard.id, self.neighbourhood.load(shard))).filter(|(_, load)| fits(load)).collect();
        let drawn = (0..CHOICES).filter_map(|_| fitting.get(self.random.below(fitting.len() as u64) as usize));
        drawn.min_by(|a, b| a.1.cpu.total_cmp(&b.1.cpu)).copied()
    }

    /// A new node's shard that is still empty, if ours is the busiest of all and so the one to share with it.
    fn idle_newcomer(&self, scene: &Scene) -> Option<ShardId> {
        let directory = scene.directory;
        let (ours, own) = (directory.known_since(self.shard)?, self.load());
        if own.events_per_s < WORTH_SHARING {
            return None;
        }
        let is_new = |id| {
            let is_late = |since| since - ours > NEWCOMER_AFTER && scene.now - since < NEWCOMER_FOR;
            directory.known_since(id).is_some_and(is_late)
        };
        let is_empty = |load: Load| load.contexts == 0 && load.apart == 0 && load.events_per_s == 0.0;
        let mut others = self.neighbourhood.others((self.shard, self.node), directory);
        let newcomer = others.find(|shard| is_empty(self.neighbourhood.load(shard)) && is_new(shard.id))?;
        let busiest = directory.shards().max_by(|a, b| a.load.events_per_s.total_cmp(&b.load.events_per_s))?;
        // A shard with several contexts that are kept apart gives a whole one instead.
        (busiest.id == self.shard && own.apart < 2).then_some(newcomer.id)
    }
}
