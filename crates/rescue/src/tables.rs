//! What a rescue keeps in memory of each shard.

use std::collections::BTreeMap;

use loom_engine::stored::{Committed, Damaged, Map, Reliances, ShardFloors, Subtree, Totals, read_map, read_table};
use loom_engine::stored::{Decision, Intent};
use loom_layout::expiry::Expiry;
use loom_layout::layout::{EXPIRY, INCOMING_MOVES_PAGE, INTENTS_PAGE, SHARD_PAGE, decode};
use loom_layout::message::{AttemptId, Seal};
use loom_units::ShardId;

pub(super) struct Tables {
    pub(super) is_intact: bool,
    pub(super) clock: u64,
    pub(super) map: Map,
    /// The moves to this shard whose copies are whole, and of whose end it has not heard.
    pub(super) arrivals: Vec<(AttemptId, Subtree)>,
    /// In the order of their ids.
    pub(super) intents: Vec<Intent>,
    pub(super) decisions: BTreeMap<AttemptId, Decision>,
    pub(super) expiry: Expiry,
    pub(super) floors: ShardFloors,
    pub(super) reliances: Reliances,
}

impl Tables {
    pub(super) fn load(shard: ShardId, is_intact: bool, pages: &dyn Committed) -> Result<Self, Damaged> {
        let own = read_table(pages, SHARD_PAGE)?;
        let totals: Totals = own.get(&[]).map(decode).transpose()?.unwrap_or_default();
        let mut expiry: Expiry = own.get(EXPIRY).map(decode).transpose()?.unwrap_or_default();
        let mut arrivals = Vec::new();
        for (key, value) in read_table(pages, INCOMING_MOVES_PAGE)?.scan(&[]) {
            let (subtree, seal): (Subtree, Seal) = decode(value)?;
            expiry.merge(seal.expiry);
            arrivals.push((decode(key)?, subtree));
        }
        let intents = read_table(pages, INTENTS_PAGE)?;
        Ok(Self {
            is_intact,
            clock: totals.clock,
            map: Map::of(shard, &read_map(pages)?),
            arrivals,
            intents: intents.scan(&[]).map(|(_, intent)| decode(intent)).collect::<Result<_, _>>()?,
            decisions: Decision::load_all(pages)?,
            expiry,
            floors: ShardFloors::load(pages)?,
            reliances: Reliances::load(pages)?,
        })
    }
}
