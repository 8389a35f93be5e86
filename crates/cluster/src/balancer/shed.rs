//! Moves that take load off a shard.
//!
//! Every such move goes to a shard that runs fewer events, and leaves it with no more than the source keeps. So the sum
//! of the squares of all shards' loads falls with each move, and under steady load the moves come to an end.

use std::time::Duration;

use loom_units::ShardId;

use super::heat::owner_of;
use super::pressure::{COMFORTABLE, FULL, ROOMY};
use super::{Balancer, Move, Offer, Scene, Why};
use crate::{Load, Place};

/// The budget: so many moves in a round at most, and this long between rounds for the figures to follow.
const MOVES_PER_ROUND: usize = 96;
const ROUND_INTERVAL: Duration = Duration::from_millis(450);
/// Memory and newcomers are in no hurry, and their figures follow slowly.
const SLOW_ROUND_INTERVAL: Duration = Duration::from_secs(5);
/// A destination is the best of this many drawn at random, so that hot shards don't all pick the same one.
const CHOICES: usize = 4;
const DESTINATIONS_PER_ROUND: usize = 8;
/// A round uses enough destinations to give each this share of what the source keeps. A crowd that is still growing
/// would otherwise have to move again.
const SHARE_OF_WHAT_IS_KEPT: f32 = 0.4;
/// Nor is each given more than the average shard has room for, which is taken to be at least this share of a core.
const LEAST_ROOM: f32 = 0.12;
/// Events must fall faster than the CPU is to, since much of that is spent for each batch. This is the exponent.
const EVENTS_BY_CPU: f32 = 1.5;
const MOST_GIVEN_IN_A_ROUND: f32 = 0.75;
/// A lone piece that is larger than we would like must be under this share of the gap to its destination.
const CLEARLY_NARROWER: f32 = 0.75;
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
        let own = self.load();
        if own.events_per_s < 1.0 {
            return;
        }
        if let Some(target) = self.pressure.call_for_shedding() {
            self.next_shedding = scene.now + ROUND_INTERVAL;
            self.shed_heat(scene, target);
        } else if own.memory > FULL {
            self.next_shedding = scene.now + SLOW_ROUND_INTERVAL;
            if let Some(&(to, _)) =
                self.draw_destinations(scene, 1, |load| load.memory < ROOMY && load.cpu < COMFORTABLE).first()
            {
                self.give(scene, to, SHARE_FOR_MEMORY, Why::Memory);
            }
        } else if let Some(to) = self.idle_newcomer(scene) {
            self.next_shedding = scene.now + SLOW_ROUND_INTERVAL;
            self.give(scene, to, 1.0 / 3.0, Why::Spread);
        }
    }

    /// Deals the pieces out, each to the destination that has the fewest events by then, so that all are busy taking
    /// them in at once. A context too hot to fit stays, and so its neighbours go.
    fn shed_heat(&mut self, scene: &Scene, target: f32) {
        let own = self.pressure.outlook();
        let to_keep = (target / own.cpu).powf(EVENTS_BY_CPU).max(1.0 - MOST_GIVEN_IN_A_ROUND);
        let room = self.pressure.room_elsewhere().max(LEAST_ROOM) / own.cpu;
        let count = ((1.0 - to_keep) / room.min(to_keep * SHARE_OF_WHAT_IS_KEPT)).ceil() as usize;
        let mut destinations = self.draw_destinations(scene, count.min(DESTINATIONS_PER_ROUND), |load| {
            let fewer = own.events_per_s * if load.cpu < COMFORTABLE { 1.0 } else { CLEARLY_FEWER };
            load.cpu + WORTHWHILE_GAP < own.cpu.min(1.0) && load.events_per_s < fewer && load.memory < FULL
        });
        if destinations.is_empty() {
            return;
        }
        let (pieces, leaving) = self.pieces(scene);
        let mut kept = 1.0 - leaving;
        for piece in &pieces {
            let (cpu, events_per_s) = (own.cpu * piece.share, own.events_per_s * piece.share);
            let coolest = destinations.iter_mut().min_by(|a, b| a.1.events_per_s.total_cmp(&b.1.events_per_s));
            let Some((to, theirs)) = coolest.filter(|_| self.planned.len() < MOVES_PER_ROUND) else { break };
            let rest = kept - piece.share;
            let fits = theirs.events_per_s + events_per_s <= own.events_per_s * rest
                && theirs.cpu + cpu <= target.max(COMFORTABLE).max(own.cpu * rest);
            if rest >= to_keep && fits && !self.is_spoken_for(&piece.path) {
                (kept, theirs.cpu, theirs.events_per_s) = (rest, theirs.cpu + cpu, theirs.events_per_s + events_per_s);
                self.plan_piece(scene, piece, *to, Why::Hot, own);
            }
        }
        // Nothing is as small as we would like. The smallest piece will do, if it clearly narrows the gap.
        let (to, theirs) = destinations[0];
        let gap = 1.0 - f32::max(theirs.cpu / own.cpu, theirs.events_per_s / own.events_per_s);
        if let Some(piece) = pieces.last().filter(|piece| kept == 1.0 && piece.share < gap * CLEARLY_NARROWER) {
            self.plan_piece(scene, piece, to, Why::Hot, own);
        }
    }

    /// The subtrees that may move, largest first, so that whole ones are preferred to their parts. And the share
    /// of those that are moving already.
    fn pieces(&self, scene: &Scene) -> (Vec<Piece>, f32) {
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
        let leaving = self.running.iter().filter_map(|running| heat.get(running.context.as_str()));
        (pieces, leaving.map(|heat| heat.subtree / total).sum())
    }

    /// Plans to move pieces that come to at most `share` of the shard's calls.
    fn give(&mut self, scene: &Scene, to: ShardId, share: f32, why: Why) {
        let mut given = 0.0;
        for piece in self.pieces(scene).0 {
            let is_wanted = self.planned.len() < MOVES_PER_ROUND && given < share * 0.9;
            if is_wanted && given + piece.share <= share && !self.is_spoken_for(&piece.path) {
                given += piece.share;
                self.plan_piece(scene, &piece, to, why, self.load());
            }
        }
    }

    fn plan_piece(&mut self, scene: &Scene, piece: &Piece, to: ShardId, why: Why, source: Load) {
        let offer = Offer { why, cpu: source.cpu * piece.share, source };
        if let Ok(context) = piece.path.parse() {
            self.plan(scene, Move { context, to, offer, events_per_s: source.events_per_s * piece.share });
        }
    }

    fn draw_destinations(&mut self, scene: &Scene, count: usize, fits: impl Fn(&Load) -> bool) -> Vec<(ShardId, Load)> {
        let others = self.neighbourhood.others((self.shard, self.node), scene.directory);
        let mut fitting: Vec<_> =
            others.map(|shard| (shard.id, self.neighbourhood.load(shard))).filter(|(_, load)| fits(load)).collect();
        let draw = |_| {
            let drawn = (0..CHOICES).map(|_| self.random.below(fitting.len() as u64) as usize);
            let best =
                drawn.filter(|&at| at < fitting.len()).min_by(|&a, &b| fitting[a].1.cpu.total_cmp(&fitting[b].1.cpu));
            best.map(|at| fitting.swap_remove(at))
        };
        (0..count).map_while(draw).collect()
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
