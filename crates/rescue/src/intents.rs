//! Ends the events across shards that were under way: an intent is applied if its coordinator has a decision that lists it.

use std::collections::{BTreeMap, BTreeSet};

use loom_engine::stored::Intent;
use loom_engine::stored::Kind;
use loom_engine::stored::follow_up_of_fact;
use loom_layout::fact;
use loom_layout::layout::join;
use loom_layout::message::AttemptId;
use loom_layout::records::{Record, queue_key};
use loom_protocol::{Path, Stamp};
use loom_units::ShardId;

use super::finding::{Finding, Sort};
use super::tables::Tables;
use super::world::World;

/// `clock` is above that of every shard, and stays above the numbers that follow-ups are given.
pub(super) fn resolve(
    shards: &BTreeMap<ShardId, Tables>,
    retired: &BTreeSet<ShardId>,
    world: &mut World<'_>,
    clock: &mut u64,
    findings: &mut Vec<Finding>,
) {
    let mut decisions = Vec::from_iter(
        shards.values().flat_map(|tables| &tables.decisions).map(|(attempt, it)| (attempt, &it.commitment)),
    );
    decisions.sort_by_key(|(_, decision)| decision.stamp);
    for (attempt, decision) in decisions {
        for (&shard, listed) in &decision.unconfirmed {
            let participant = shards.get(&shard);
            let intents = participant.map_or(&[][..], |tables| &tables.intents);
            let find = |id| intents.iter().find(|intent| intent.id == id);
            listed
                .iter()
                .filter_map(|&id| find(id))
                .for_each(|intent| apply(intent, decision.stamp, shard, world, clock));
            // An intent's id is its shard's clock. One that is missing behind the clock has been applied.
            let is_lost = listed.iter().any(|id| participant.is_none_or(|tables| tables.clock < id.0));
            // A retired shard had applied it before it gave its subtrees away.
            if is_lost && (!retired.contains(&shard) || world.owners.shards().contains(&shard)) {
                let (stamp, coordinator) = (decision.stamp, attempt.shard);
                let message = format!(
                    "The event with the stamp {stamp} took effect on the shard {:016x}, and its part on {:016x} is lost.",
                    coordinator.0, shard.0
                );
                findings.push(Finding { sort: Sort::HalfDone, contexts: Vec::new(), message });
            }
        }
    }
    findings.extend(in_doubt(shards, retired, world).into_values().map(|contexts| {
        let names = Vec::from_iter(contexts.iter().map(Path::as_str)).join(", ");
        let message = format!("An event's changes to {names} are dropped. It may have taken effect elsewhere.");
        Finding { sort: Sort::InDoubt, contexts: contexts.into_iter().collect(), message }
    }));
}

fn apply(intent: &Intent, stamp: Stamp, shard: ShardId, world: &mut World<'_>, clock: &mut u64) {
    for (page, kind, key, value) in &intent.effects {
        let path = &intent.pages[*page];
        // A locked page never moves, so a later owner got it with these effects.
        if world.owners.shard_of(path) != Some(shard) {
            continue;
        }
        if *kind == Kind::Send {
            *clock += 1;
            world.edit(path, Kind::Put, &join(&[key, &clock.to_be_bytes()]), value);
        } else if let (Kind::Emit, Some(fact)) = (kind, value.strip_prefix(fact::MARK)) {
            *clock += 1;
            let pending = follow_up_of_fact(Stamp { clock: *clock, shard: shard.0 }, stamp, fact);
            let key = join(&[&queue_key(pending.receiver()), &clock.to_be_bytes()]);
            world.edit(path, Kind::Put, &key, &pending.to_cell());
        } else {
            world.edit(path, *kind, key, value);
        }
    }
}

/// The contexts that each undecided attempt would have changed, unless it is sure to have aborted.
///
/// The decision may be in what its coordinator has lost. Or the coordinator has forgotten it, because the participant had applied
/// it in what that has lost.
fn in_doubt(
    shards: &BTreeMap<ShardId, Tables>,
    retired: &BTreeSet<ShardId>,
    world: &World<'_>,
) -> BTreeMap<AttemptId, BTreeSet<Path>> {
    let mut attempts = BTreeMap::<_, BTreeSet<_>>::new();
    for (&shard, participant) in shards {
        for intent in &participant.intents {
            let coordinator = shards.get(&intent.attempt.shard);
            let is_known = |coordinator: &Tables| {
                coordinator.decisions.contains_key(&intent.attempt) || coordinator.is_intact && participant.is_intact
            };
            if coordinator.is_some_and(is_known) || retired.contains(&intent.attempt.shard) && participant.is_intact {
                continue;
            }
            let changed = intent.effects.iter().map(|(page, ..)| &intent.pages[*page]);
            for path in changed.filter(|path| world.owners.shard_of(path) == Some(shard)) {
                attempts.entry(intent.attempt).or_default().insert(path.clone());
            }
        }
    }
    attempts
}
