//! Deliberate bugs, which show that the checks can fail. Only with the `planted` feature.

use std::ops::{ControlFlow, Range};

use loom_engine::planted as engine;
use loom_replica::planted as replica;

use crate::{FAIR_SEEDS, Failure, MIRROR_SEEDS, RANGE_SEEDS, TASK_SEEDS, for_each_seed, run_seed};

/// A deliberate bug.
pub struct Bug {
    /// For people.
    pub name: &'static str,
    site: Site,
}

enum Site {
    Engine(engine::Bug),
    /// In the engine, where only the seeds that start tasks come.
    Tasks(engine::Bug),
    /// The same for the seeds that have mirrors.
    Mirrors(engine::Bug),
    /// The same for the seeds that read ranges.
    Ranges(engine::Bug),
    /// The same for the seeds of the fair.
    Fair(engine::Bug),
    Replica(replica::Bug),
}

/// All of them.
pub const BUGS: [Bug; 27] = [
    Bug { name: "a reply before commit", site: Site::Engine(engine::Bug::EarlyReply) },
    Bug { name: "commit on two replicas", site: Site::Replica(replica::Bug::CommitOnTwo) },
    Bug { name: "a skipped flush", site: Site::Replica(replica::Bug::SkippedFlush) },
    Bug { name: "a retry record lost in failover", site: Site::Engine(engine::Bug::LostRetryRecord) },
    Bug { name: "a half-applied trade", site: Site::Engine(engine::Bug::HalfTrade) },
    Bug { name: "a stale read at a deposed leader", site: Site::Engine(engine::Bug::StaleRead) },
    Bug { name: "timers that fire 500 ms early", site: Site::Engine(engine::Bug::EarlyTimers) },
    Bug { name: "a wiped node that votes", site: Site::Replica(replica::Bug::WipedNodeVotes) },
    Bug { name: "a task tried before commit", site: Site::Tasks(engine::Bug::EarlyTask) },
    Bug { name: "a task that outlives its result", site: Site::Tasks(engine::Bug::TaskOutlivesResult) },
    Bug { name: "a watermark that passes open intents", site: Site::Mirrors(engine::Bug::WatermarkPassesIntents) },
    Bug { name: "a sync answered from the cache", site: Site::Mirrors(engine::Bug::HastySync) },
    Bug { name: "counters mirrored as sums", site: Site::Mirrors(engine::Bug::MirroredSums) },
    Bug { name: "a removal that is not mirrored", site: Site::Mirrors(engine::Bug::UnmirroredRemoval) },
    Bug { name: "a view published before commit", site: Site::Mirrors(engine::Bug::EarlyViewFeed) },
    Bug { name: "a hidden entry's change sent to all", site: Site::Mirrors(engine::Bug::UnguardedUpdate) },
    Bug { name: "a range that locks only what it finds", site: Site::Ranges(engine::Bug::UnlockedGap) },
    Bug { name: "a rank that locks nothing", site: Site::Ranges(engine::Bug::UnlockedCount) },
    Bug { name: "a visit without a grace", site: Site::Fair(engine::Bug::NoGrace) },
    Bug { name: "visits that outlive their dead node", site: Site::Fair(engine::Bug::EverlastingRoll) },
    Bug { name: "facts logged after their events", site: Site::Fair(engine::Bug::LateFacts) },
    Bug { name: "an event that reads two revisions", site: Site::Fair(engine::Bug::MixedRevisions) },
    Bug { name: "a search by name that stops short", site: Site::Fair(engine::Bug::ShortSearch) },
    Bug { name: "a private output sent to all", site: Site::Fair(engine::Bug::Eavesdropping) },
    Bug { name: "an image with writes that are not in the log yet", site: Site::Replica(replica::Bug::EarlyImage) },
    Bug { name: "a manifest that drops a live segment", site: Site::Replica(replica::Bug::DroppedSegment) },
    Bug { name: "trimming before the manifest is saved", site: Site::Replica(replica::Bug::EarlyTrim) },
];

impl Bug {
    /// Runs these seeds with the bug in place, and returns the failures by seed. For a bug that only one workload
    /// meets, they count from that workload's first seed.
    pub fn hunt(&self, seeds: Range<u64>, threads: usize) -> Vec<Failure> {
        let run = |seed| {
            // These threads end with the hunt, and their switches with them.
            match self.site {
                Site::Engine(bug) | Site::Tasks(bug) | Site::Mirrors(bug) | Site::Ranges(bug) | Site::Fair(bug) => {
                    engine::plant(Some(bug))
                }
                Site::Replica(bug) => replica::plant(Some(bug)),
            }
            let first = match self.site {
                Site::Tasks(_) => TASK_SEEDS.start,
                Site::Mirrors(_) => MIRROR_SEEDS.start,
                Site::Ranges(_) => RANGE_SEEDS.start,
                Site::Fair(_) => FAIR_SEEDS.start,
                Site::Engine(_) | Site::Replica(_) => 0,
            };
            run_seed(first + seed).err()
        };
        let mut failures = Vec::new();
        for_each_seed(seeds, threads, run, |failure| {
            failures.extend(failure);
            ControlFlow::Continue(())
        });
        failures.sort_by_key(|failure| failure.seed);
        failures
    }
}
