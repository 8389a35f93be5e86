//! Gives a shard leave to go on without what it has lost, in an era beyond all that the cluster has used.
//!
//! The shard's own nodes may have forgotten earlier salvages, gossip may be late, and clocks may be behind. So every node is
//! first asked what it knows. Some node of each shard must answer, which the salvaged one waits for in any case.

use std::collections::BTreeSet;

use loom_cluster::{Directory, ShardRecord};
use loom_units::{LaneKey, NodeId, Now, ShardId, Term};
use serde_json::json;

use super::{ApiError, Progress, running_node};
use crate::control::{Effect, name_of};
use crate::control_message::{KnownTerms, Message, TaskId};

/// The year 2514, in seconds. A clock that is wrong by more must not use up a shard's terms.
const LAST_ERA_BY_CLOCK: u64 = 1 << 34;

#[derive(Debug)]
pub(super) struct Salvage {
    shard: ShardId,
    known: KnownTerms,
    answered: BTreeSet<NodeId>,
}

impl Salvage {
    pub(super) fn new(directory: &Directory, name: &str) -> Result<Self, ApiError> {
        let unknown = || ApiError::new(404, "no_such_shard", format!("no shard is called `{name}`. See `loom status`"));
        let shard =
            u64::from_str_radix(name, 16).ok().and_then(|id| directory.shard(ShardId(id))).ok_or_else(unknown)?;
        all_members_run(directory, shard)?;
        Ok(Self { shard: shard.id, known: KnownTerms::of(directory, shard.id), answered: BTreeSet::new() })
    }

    pub(super) fn handle_known(&mut self, node: NodeId, known: KnownTerms) {
        self.known = KnownTerms { shard: self.known.shard.max(known.shard), any: self.known.any.max(known.any) };
        self.answered.insert(node);
    }

    /// Nodes that seem to be down are asked too, since this one may have had no news of them. They are awaited only for a shard's sake.
    pub(super) fn advance(
        &mut self,
        now: Now,
        is_late: bool,
        task_id: TaskId,
        directory: &Directory,
        effects: &mut Vec<Effect>,
    ) -> Progress {
        let is_unheard =
            |shard: &&ShardRecord| shard.is_founded() && !shard.members.iter().any(|id| self.answered.contains(id));
        let unheard = directory.shards().find(is_unheard);
        let silent: Vec<_> = directory.nodes().filter(|(id, _)| !self.answered.contains(id)).collect();
        if !is_late && (unheard.is_some() || silent.iter().any(|(_, node)| node.is_up())) {
            let question = || Message::AskTerms { task_id, shard: self.shard };
            effects.extend(silent.into_iter().map(|(id, _)| Effect::Send(id, LaneKey::FIRST, question())));
            return Ok(None);
        }
        if let Some(ShardRecord { id, members, .. }) = unheard {
            let names: Vec<_> = members.iter().map(|&node| name_of(directory, node)).collect();
            return Err(ApiError::unavailable(format!(
                "a salvage needs to hear from every shard, and no node of {:016x} answers. Start {}, if need be with empty disks",
                id.0,
                names.join(", ")
            )));
        }
        let shard = directory.shard(self.shard).expect("no record is ever removed");
        all_members_run(directory, shard)?;
        // The clock covers an earlier salvage that only the lost disks remember.
        let era = (self.known.any.era() + 1).max((now.unix_ms / 1000).min(LAST_ERA_BY_CLOCK));
        let least_term = self.known.shard.after_salvage(era);
        let leave = || Message::Salvage { shard: shard.id, voters: shard.members.clone(), least_term };
        effects.extend(shard.members.iter().map(|&node| Effect::Send(node, shard.id.lane(), leave())));
        Ok(Some(json!({ "shard": format!("{:016x}", shard.id.0) })))
    }
}

fn all_members_run(directory: &Directory, shard: &ShardRecord) -> Result<(), ApiError> {
    shard.members.iter().try_for_each(|&member| running_node(directory, &name_of(directory, member)).map(drop))
}

impl KnownTerms {
    pub(crate) fn of(directory: &Directory, shard: ShardId) -> Self {
        Self {
            shard: directory.shard(shard).map_or(Term::NONE, |record| record.term),
            any: directory.shards().map(|record| record.term).max().unwrap_or(Term::NONE),
        }
    }
}
