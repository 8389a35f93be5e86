//! Has all of an attempt read one revision of the shared tables: the one that is in effect at each of its shards when it runs there.

use crate::background::raise_floor;
use crate::core::Core;
use crate::job::Job;
use crate::message::shared_tables::Sharing;
use crate::message::{AdminOp, BetweenShards};

/// Brings a job and its shard to the later of their revisions. False if the job's attempt must start over for that.
#[cold]
pub(super) fn align(core: &mut Core, job: &mut Job) -> bool {
    raise_floor(core, job.facts.revision);
    let floor = core.state.shared.floor();
    let is_behind = std::mem::replace(&mut job.facts.revision, floor) < floor;
    #[cfg(feature = "planted")]
    let is_behind = is_behind && !crate::planted::is_planted(crate::planted::Bug::MixedRevisions);
    let outdated = job.attempt_id().filter(|_| is_behind && job.admin_op() != Some(&AdminOp::Backup));
    if let Some(attempt) = outdated.filter(|attempt| attempt.shard != core.shard) {
        core.outbox.to_shard(attempt.shard, BetweenShards::Sharing(Box::new(Sharing::Floor)));
    }
    outdated.is_none()
}
