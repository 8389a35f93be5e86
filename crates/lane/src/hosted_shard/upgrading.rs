//! Leads a shard that an earlier release has written through its [`Upgrade`]. No engine runs meanwhile.

use loom_engine::Damaged;
use loom_replica::{KeptPages, Replica, WarmPages};
use loom_units::{LogIndex, Moment, Now, Term};
use loom_upgrade::Upgrade;

use super::{BATCH_BYTES, Store};

pub(super) struct Upgrading {
    pub(super) term: Term,
    upgrade: Upgrade,
    /// The index of its latest batch.
    proposed: LogIndex,
}

/// The page store keeps all that an upgrade writes.
struct NoKeptPages;

impl KeptPages for NoKeptPages {
    fn image(&self, _: &[u8], _: &[u8], _: usize, _: &mut Vec<u8>) -> Option<Vec<u8>> {
        None
    }
}

fn store_of(replica: &Replica) -> Result<Store, Damaged> {
    Ok(Store(replica.served_pages().ok_or(Damaged)?, WarmPages::default()))
}

impl Upgrading {
    /// None if the shard needs no upgrade.
    pub(super) fn begin(term: Term, replica: &Replica) -> Result<Option<Self>, Damaged> {
        let _shard = tracing::error_span!("upgrade", shard = ?replica.shard()).entered();
        let upgrade = Upgrade::of(term, &store_of(replica)?)?;
        let upgrade = upgrade.inspect(|_| tracing::info!("converting what an earlier release has stored"));
        Ok(upgrade.map(|upgrade| Self { term, upgrade, proposed: LogIndex::NONE }))
    }

    /// Whether the committed pages have all of it.
    pub(super) fn has_ended(&self, replica: &Replica) -> bool {
        self.upgrade.is_finished() && self.proposed <= replica.applied()
    }

    /// Proposes a batch if the log has room or a checkpoint is due, as an engine's leader would. Returns when to call again.
    pub(super) fn advance(&mut self, now: Now, replica: &mut Replica) -> Result<Moment, Damaged> {
        if self.upgrade.is_finished() || replica.serving_term() != Some(self.term) || replica.is_transferring() {
            return Ok(Moment::NEVER);
        }
        replica.note_date(now);
        let mut deadline = replica.checkpoint_due(now.moment, false);
        let (begins_checkpoint, has_room) = (deadline <= now.moment, replica.has_capacity() && !replica.is_tail_full());
        if has_room || begins_checkpoint {
            let _shard = tracing::error_span!("upgrade", shard = ?replica.shard()).entered();
            let room = if has_room { replica.headroom_for_writes().clamp(1, BATCH_BYTES) } else { 0 };
            let batch = self.upgrade.next_batch(&store_of(replica)?, room)?;
            self.proposed = replica.propose(&batch).expect("a serving leader takes every proposal");
            if begins_checkpoint {
                replica.begin_checkpoint(now.moment);
            }
            deadline = now.moment;
        }
        Ok(deadline.min(replica.advance_checkpoint(now.moment, &NoKeptPages)))
    }
}
