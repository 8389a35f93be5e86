//! Holds each lane to a processor of its own, if the node has a lane for every processor that it may use.
//!
//! Left alone, a scheduler may wake several lanes on one processor while others are idle. A node with fewer lanes than
//! processors probably shares them with other programs, so there the scheduler decides. Only Linux has the means.

#[cfg(target_os = "linux")]
pub(crate) use linux::{pin_lane, unpin};

#[cfg(target_os = "linux")]
mod linux {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    /// For a lane's thread to call as it starts.
    pub(crate) fn pin_lane(index: usize, lanes: usize) {
        set_affinity(|allowed| {
            let processors = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&processor| allowed.is_set(processor)));
            if processors.len() != lanes {
                return allowed;
            }
            let mut own = CpuSet::new();
            own.set(processors[index]);
            own
        });
    }

    /// For a thread that a lane has started, which would otherwise stay on that lane's processor.
    pub(crate) fn unpin() {
        set_affinity(|allowed| allowed);
    }

    /// Holds this thread to a choice of the processors that the main thread may use.
    fn set_affinity(choose: impl FnOnce(CpuSet) -> CpuSet) {
        let allowed = sched_getaffinity(Some(rustix::process::getpid()));
        if let Err(error) = allowed.and_then(|allowed| sched_setaffinity(None, &choose(allowed))) {
            tracing::info!(%error, "a thread can't choose its processors, and leaves that to the scheduler");
        }
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn pin_lane(_index: usize, _lanes: usize) {}

#[cfg(not(target_os = "linux"))]
pub(crate) fn unpin() {}

/// Has this thread take all of a processor that is idle, but only a quarter of one whose lane is busy.
pub(crate) fn give_way_to_lanes() {
    // Elsewhere it would slow the whole process.
    #[cfg(target_os = "linux")]
    let _stays_as_it_is = rustix::process::nice(5);
}
