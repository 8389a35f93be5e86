//! Where the subtrees of a retiring shard go: back to their owners, or else to the shards with least to do.

use loom_units::{Random, ShardId};

use crate::balancer::SETTINGS;
use crate::{Condition, Directory, Fill, Holdings, Load, Move, Offer, Place, ShardRecord, Weight, Why};

/// So many subtrees leave in one round.
const MOVES_AT_ONCE: usize = 16;
/// One round in so many asks no owner, since that may keep declining.
const ROUNDS_PER_DETOUR: u64 = 8;

/// The next moves that empty `source`. Call it when the last have ended, each time with another `seed`.
pub fn moves_to_empty(source: ShardId, holdings: &dyn Holdings, directory: &Directory, seed: u64) -> Vec<Move> {
    let (mut roots, mut random) = (holdings.roots(), Random(seed));
    let Some(own) = directory.shard(source).filter(|_| !roots.is_empty()) else { return Vec::new() };
    let share = 1.0 / roots.len() as f32;
    let weight = Weight { work: own.load.work * share, events_per_s: own.load.events_per_s * share };
    // Nobody has weighed the subtrees, so a destination must have room for the round's share of the shard.
    let bytes = own.load.stored_bytes / roots.len() as u64 * roots.len().min(MOVES_AT_ONCE) as u64;
    let has_room = |shard| directory.room_for_move(source, shard, Fill::Drain) >= bytes;
    let open = directory.shards().filter(|it| it.id != source && directory.takes_contexts(it) && has_room(it));
    let mut open: Vec<(&ShardRecord, Load)> = open.map(|shard| (shard, shard.load)).collect();
    let (asks_owners, first) = (random.below(ROUNDS_PER_DETOUR) > 0, random.below(roots.len() as u64));
    roots.rotate_left(first as usize);
    let plan = |(context, owner): (loom_protocol::Path, Option<ShardId>)| {
        let place = directory.place_of(context.as_str(), |kind| holdings.declared_place(kind));
        let (to, load) = open.iter_mut().min_by_key(|(shard, load)| {
            let lane = load.lane_with(weight.work);
            let is_crowded = lane > SETTINGS.level && place != Place::WithOwner;
            let is_natural = match &place {
                Place::Apart => (shard.preferred_leader, shard.id.lane()) == (own.preferred_leader, source.lane()),
                Place::Pinned(node) => shard.leader == loom_units::NodeId::of(node),
                Place::Free | Place::WithOwner => asks_owners && Some(shard.id) == owner,
            };
            let apart = if place == Place::Apart && !is_crowded { load.apart } else { 0 };
            (
                is_crowded,
                is_crowded || !is_natural,
                apart,
                (lane / SETTINGS.margin) as u32,
                Random(shard.id.0 ^ seed).next_u64(),
            )
        })?;
        (load.lane, load.apart) = (load.lane_with(weight.work), load.apart + u32::from(place == Place::Apart));
        Some(Move { context, to: to.id, offer: Offer { why: Why::Retired, weight, condition: Condition::None } })
    };
    roots.into_iter().take(MOVES_AT_ONCE).filter_map(plan).collect()
}
