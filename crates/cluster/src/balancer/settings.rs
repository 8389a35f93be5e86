//! Every number that the balancer decides by.

use std::time::Duration;

/// A *load* is the work that a lane's calls need, as a share of what the lane can do. No setting is in events or bytes,
/// so none depends on the machine or on the application.
#[derive(Debug)]
pub(crate) struct Settings {
    /// The share of a lane's idle time that more calls would get at most. The rest would go to replicating them.
    pub(super) usable_idle: f32,
    /// A lane's capacity is the median of so many samples, which a checkpoint or a pause does not shift.
    pub(super) capacity_samples: usize,
    /// A lane that keeps up is taken to have this share of its capacity at least, however long it waits for its core.
    pub(super) least_granted: f32,
    /// Time for which it is kept from running counts as lost once that has gone on for this long.
    pub(super) loss_lasts_after: Duration,
    /// For this long it expects such a loss to come again.
    pub(super) loss_remembered_for: Duration,
    /// The same for a loss that has overloaded it.
    pub(super) shortage_remembered_for: Duration,
    /// A lane is *starved* while it is kept from running for this share of all time, by other threads or by its machine's host.
    pub(super) starved: f32,
    /// That must be so in most of so many samples. A single stall makes only one, however long it is.
    pub(super) starvation_samples: usize,
    /// A starved lane hands its shard to an heir whose lane has so many times its capacity.
    pub(crate) better_host: f32,
    /// A lane that is idle for less than this share of its time is full.
    pub(super) min_idle: f32,
    /// The same for one whose shard holds its clients back. Narrow windows leave a lane with gaps.
    pub(super) min_idle_if_narrowed: f32,
    /// A full lane's clients are taken to want so many times what they get.
    pub(super) hidden_demand: f32,
    /// A shard that has been short of time for this long is overloaded, and not just catching up.
    pub(super) max_catching_up: Duration,
    /// The time constant of a shard's present work.
    pub(super) present_over: Duration,
    /// That of its usual work, against which a stall and the catching up after it are measured.
    pub(super) usual_over: Duration,
    /// That of the load which a lane has shown that it can bear.
    pub(super) borne_over: Duration,
    /// For so long, work that was inherited or admitted is believed over lower measurements.
    pub(super) settling: Duration,
    /// Logging and loading a subtree that has long been busy costs about as much as its calls do in this time.
    pub(super) cost_of_arrival: Duration,
    /// How many samples tell where in a shard its work is.
    pub(super) heat_samples: usize,

    /// A lane is *overloaded* once it has been full for the first of these times, or for the second if it may be catching up.
    pub(super) overloaded_after: (Duration, Duration),
    /// One that stalls more often or for longer than this before it has caught up is not catching up.
    pub(super) excused_stalls: (u32, Duration),
    /// A stall is a sample in which it has less than this share of its capacity.
    pub(super) stalled: f32,
    /// A context that overloads a lane by itself tries so many others.
    pub(super) tries: u8,
    /// Those must have less load than this.
    pub(super) idle: f32,
    /// It goes back to one that served so many times as many of its events as the last.
    pub(super) faster: f32,
    /// A subtree whose move has taken long and then failed is the last to be tried, for this long.
    pub(super) failure_counts_for: Duration,

    /// A lane sheds down to this load, or to the mean of the lanes if that is higher.
    pub(crate) level: f32,
    /// It begins at this much above that level.
    pub(super) headroom: f32,
    /// It begins at this load at the latest, unless the mean is higher. So does a lane with a guest, since most failed nodes are soon back.
    pub(super) highest_limit: f32,
    /// No lane is filled beyond this load.
    pub(super) ceiling: f32,
    /// Only where the mean is near that, a pressed lane fills others to a little over the mean, and up to this. So does an overloaded one.
    pub(super) highest_ceiling: f32,
    /// The ceiling for an overloaded lane's last resort, where the survivors can carry a failed node's work. A full lane
    /// overrates its contexts, and a busy one its own load, so a lane that is filled to this has some room left in truth.
    pub(super) brim: f32,
    /// The ceiling for what a failure displaces, unless more would end an overload. A lane with more work of its own can't shield that work from a guest.
    pub(crate) edge: f32,
    /// Loads that differ by less than this count as alike.
    pub(crate) margin: f32,
    /// A lane sheds once its excess over the limit, times the seconds that the excess has lasted, comes to this.
    pub(super) patience: f32,
    /// It sheds at once if its load is over the level, and keeps rising at a pace that will soon take it to this.
    pub(crate) crowded: f32,
    /// Such a lane is *pressed*, and so is one that has been overloaded for this long. It fills others as far as it must.
    pub(super) longest_spell: Duration,
    /// How a surge is told, and how a slow rise.
    pub(super) horizons: [Horizon; 2],
    /// The share by which each period's events must exceed those of the one before, on either horizon.
    pub(super) min_rise: f32,
    /// The share by which they must have grown in three such periods.
    pub(super) min_growth: f32,
    /// A sample is taken early if events have become more frequent by this share.
    pub(super) surprise: f32,
    /// A lane that is full, or soon will be, seeks so many times the room that it seems to need.
    pub(super) headroom_for_growth: f32,
    /// How many other lanes it looks at.
    pub(super) lanes_considered: usize,
    /// A subtree with less than this share of its shard's work is worth a move only where such crumbs add up.
    pub(super) smallest_share: f32,
    /// Where this share of a subtree's calls run at its top and use what that owns, it is not split.
    pub(super) bound_to_owner: f32,
    /// A shard is taken to be loading data while it gains a context with this share of its events.
    pub(super) filling_share: f32,
    /// That work moves on by itself, so for this long the shard sheds only if its lane is overloaded.
    pub(super) longest_fill: Duration,

    /// Nothing is folded or spread while more than this share of the shards lack a leader.
    pub(super) most_leaderless: f32,
    /// A new leader offers nothing back for this long. Its lane may have restarted, and not know yet where the owners are.
    pub(super) first_fold_after: Duration,
    /// An owner takes contexts back once they would have fitted for this long.
    pub(super) calm: Duration,
    /// Its load has fallen if it is at this share of what it lately was, with all that it has lent.
    pub(super) fallen_to: f32,
    /// That load is steady this long after it last fell, and the owner last shed.
    pub(super) steady_after: Duration,
    /// An owner that sheds again this soon after that has had a relapse.
    pub(super) relapse_within: Duration,
    /// Each relapse makes its wait so many times as long.
    pub(super) relapse_factor: u32,
    /// Relapses are overlooked once all its contexts would take less than this share of what it can bear.
    pub(super) all_clear: f32,
    /// The most relapses that count.
    pub(super) max_relapses: u32,

    /// A shard is a newcomer if it appeared this long after the one that looks at it.
    pub(super) newcomer_after: Duration,
    /// It stays one for this long.
    pub(super) newcomer_for: Duration,
    /// The share of its work that the busiest shard gives to a newcomer.
    pub(super) newcomers_share: f32,
    /// Less load than this is not worth sharing.
    pub(super) worth_sharing: f32,

    /// The most moves for load that a shard plans at once.
    pub(super) moves_per_round: usize,
    /// The most moves that a shard runs at once. A move is mostly waiting, for seven messages in a row.
    pub(super) max_running: usize,
    /// The same when there is no hurry. Each one that runs makes all the shard's writes a little dearer.
    pub(super) max_running_at_leisure: usize,
    /// The least and the greatest share of a lane's time that copying gets. Moves are a full lane's only way out, and get the latter.
    pub(super) copying: (f32, f32),
    /// Otherwise it gets this share of what the lane's load lacks to be crowded. Sending and logging the copy take as much again.
    pub(super) copying_of_spare: f32,
    /// How long a context stays where an operator, or the call to use a new node, put it.
    pub(super) deliberate_hold: Duration,
    /// How long it stays after any other move.
    pub(super) arrival_hold: Duration,
    /// How often rules and folding are looked into, and how long a shard that declined a move is left alone.
    pub(super) review_interval: Duration,
}

/// One scale of time on which a rise is looked for.
#[derive(Debug)]
pub(super) struct Horizon {
    /// Rates are compared over periods of at least this length.
    pub(super) period: Duration,
    /// For how long such a rise is expected to go on.
    pub(super) foresight: Duration,
}

pub(crate) const SETTINGS: Settings = Settings {
    usable_idle: 0.8,
    capacity_samples: 25,
    least_granted: 2.0 / 3.0,
    loss_lasts_after: Duration::from_secs(30),
    loss_remembered_for: Duration::from_secs(60),
    shortage_remembered_for: Duration::from_secs(300),
    starved: 0.4,
    starvation_samples: 9,
    better_host: 2.0,
    min_idle: 0.02,
    min_idle_if_narrowed: 0.08,
    hidden_demand: 1.25,
    max_catching_up: Duration::from_secs(10),
    present_over: Duration::from_millis(200),
    usual_over: Duration::from_secs(3),
    borne_over: Duration::from_secs(15),
    settling: Duration::from_millis(1500),
    cost_of_arrival: Duration::from_secs(10),
    heat_samples: 12,

    overloaded_after: (Duration::from_secs(2), Duration::from_secs(7)),
    excused_stalls: (2, Duration::from_millis(2500)),
    stalled: 0.75,
    tries: 3,
    idle: 0.25,
    faster: 1.15,
    failure_counts_for: Duration::from_secs(30),

    level: 0.55,
    headroom: 0.17,
    highest_limit: 0.85,
    ceiling: 0.8,
    highest_ceiling: 0.92,
    brim: 0.98,
    edge: 0.78,
    margin: 0.08,
    patience: 0.08,
    crowded: 0.9,
    longest_spell: Duration::from_secs(4),
    horizons: [
        Horizon { period: Duration::ZERO, foresight: Duration::from_millis(600) },
        Horizon { period: Duration::from_secs(1), foresight: Duration::from_secs(2) },
    ],
    min_rise: 0.04,
    min_growth: 0.2,
    surprise: 0.2,
    headroom_for_growth: 3.0,
    lanes_considered: 64,
    smallest_share: 0.001,
    bound_to_owner: 0.2,
    filling_share: 0.25,
    longest_fill: Duration::from_secs(60),

    most_leaderless: 0.05,
    first_fold_after: Duration::from_secs(10),
    calm: Duration::from_secs(4),
    fallen_to: 0.6,
    steady_after: Duration::from_secs(25),
    relapse_within: Duration::from_secs(120),
    relapse_factor: 6,
    all_clear: 0.3,
    max_relapses: 3,

    newcomer_after: Duration::from_secs(5),
    newcomer_for: Duration::from_secs(120),
    newcomers_share: 1.0 / 3.0,
    worth_sharing: 0.005,

    moves_per_round: 128,
    max_running: 32,
    max_running_at_leisure: 4,
    copying: (0.06, 0.5),
    copying_of_spare: 0.4,
    deliberate_hold: Duration::from_secs(600),
    arrival_hold: Duration::from_secs(1),
    review_interval: Duration::from_secs(1),
};

impl Settings {
    /// The load above which a lane sheds, among lanes whose mean load is `mean`.
    pub(super) fn limit(&self, mean: f32) -> f32 {
        (mean.max(self.level) + self.headroom).min(self.highest_limit.max(mean))
    }
}
