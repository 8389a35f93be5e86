//! How a lane's part of the node's memory is divided. Every bound on memory that grows with the load comes from here.

use loom_engine::MemoryLimits;

/// Longer queues would only hold older work. So a lane with more memory than this gives all the rest to resident pages.
const AMPLE_BYTES: u64 = 4 << 30;

/// One lane's bounds on memory, in bytes. They add up to its budget, but for the last two, which are beside it.
#[derive(Clone, Copy, Debug)]
pub struct MemoryShares {
    /// For the resident pages of its engines.
    pub resident: usize,
    /// For the tails of its leaders' logs.
    pub tails: usize,
    /// For its replicas' entries and images, on their way to the disk or to followers.
    pub replicas: usize,
    /// For what its engines' snapshot reads have had to copy.
    pub snapshot_reads: usize,
    /// For the calls in its engines' queues.
    pub queues: usize,
    /// For the calls that are open at its gateway.
    pub open_calls: usize,
    /// For the buffers of its clients' connections.
    pub connections: usize,
    /// For the packets that wait for it.
    pub inbox: usize,
    /// For the packets that wait for its links to other nodes.
    pub links: usize,
    /// For the views that its clients mirror, beside the largest.
    pub views: usize,
    /// For what its engines keep of their tasks.
    pub tasks: usize,
}

impl MemoryShares {
    /// Divides the budget of one lane.
    pub fn of(budget: usize) -> Self {
        let part = ((budget as u64).min(AMPLE_BYTES) / 32) as usize;
        Self {
            resident: budget - 19 * part,
            tails: 4 * part,
            replicas: 2 * part,
            snapshot_reads: 4 * part,
            queues: part,
            open_calls: 2 * part,
            connections: 4 * part,
            inbox: part,
            links: part,
            views: budget / 8,
            tasks: budget / 16,
        }
    }

    /// The bound on the pages that the lane's replicas build in order to lead. They have what the engines' `resident` bytes leave,
    /// and at least a little beside those.
    pub(crate) fn for_warm_pages(&self, resident: usize) -> usize {
        self.resident.saturating_sub(resident).max(self.resident / 8)
    }

    /// The limits for one of so many engines, which has `own` of the `resident` bytes that all have. It may use what the others
    /// don't, and always has a right to an equal share.
    pub(crate) fn for_engine(&self, engines: usize, own: usize, resident: usize) -> MemoryLimits {
        MemoryLimits {
            resident_bytes: self.resident.saturating_sub(resident - own).max(self.resident / engines),
            queued_bytes: self.queues / engines,
            snapshot_bytes: self.snapshot_reads / engines,
            task_bytes: self.tasks / engines,
        }
    }
}

impl Default for MemoryShares {
    fn default() -> Self {
        Self::of(AMPLE_BYTES.try_into().unwrap_or(usize::MAX))
    }
}

#[test]
fn the_shares_add_up_to_the_budget() {
    for budget in [0, 1000, 256 << 20, 100 << 30] {
        let MemoryShares {
            resident,
            tails,
            replicas,
            snapshot_reads,
            queues,
            open_calls,
            connections,
            inbox,
            links,
            ..
        } = MemoryShares::of(budget);
        assert_eq!(
            resident + tails + replicas + snapshot_reads + queues + open_calls + connections + inbox + links,
            budget
        );
    }
}
