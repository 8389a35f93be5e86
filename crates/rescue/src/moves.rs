//! Ends the moves that were decided, and had not reached their targets.

use std::collections::BTreeMap;

use loom_layout::layout::Damaged;
use loom_pages::runs;
use loom_units::ShardId;

use super::tables::Tables;
use super::world::World;

/// Adds each such move's remainder, which only its source has, to the target's copy.
pub(super) fn finish(shards: &BTreeMap<ShardId, Tables>, world: &mut World<'_>) -> Result<(), Damaged> {
    for (&target, tables) in shards {
        let decisions =
            tables.arrivals.iter().filter_map(|(attempt, _)| shards.get(&attempt.shard)?.decisions.get(attempt));
        for run in decisions.flat_map(|decision| &decision.remainder).flat_map(|remainder| runs(&remainder.batch)) {
            let (page, run) = run.map_err(|_| Damaged)?;
            world.write(target, page, run);
        }
    }
    Ok(())
}
