//! Runs seeds: one, or many on several threads.

use std::fmt;
use std::ops::{AddAssign, ControlFlow, Range};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::time::Duration;

use loom_protocol::Outcome;
use loom_units::{Moment, Random};

use crate::cases::Cases;
use crate::dice::Dice;
use crate::nemesis::Nemesis;
use crate::plan::Plan;
use crate::simulation::Simulation;
use crate::trace::trace;
use crate::violation::Violation;
use crate::workloads::{
    Arcade, Caravan, Emberfall, Fair, Grove, Guild, Harbor, Inn, Ladders, Orchard, Programs, Realm, Skirmish, Workload,
};

/// What a run did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// How long it took in simulated time.
    pub simulated: Duration,
    /// How many lanes the cluster had in the end, on all its machines.
    pub lanes: usize,
    /// Events that committed.
    pub commits: u64,
    /// Events that expired with their outcome unknown. Each weakens the checks of its run.
    pub expired: u64,
    /// Events that were declined and given up.
    pub given_up: u64,
    /// Moves that the operator asked for and got.
    pub moves: u64,
    /// Backups that were restored and judged.
    pub backups: u64,
    /// Calls that were refused because their clients' retry records had reached the bound.
    pub at_bound: u64,
    /// Packets between lanes.
    pub packets: u64,
    /// A hash of the packets and their times.
    pub fingerprint: u64,
    /// Whatever else it met.
    pub cases: Cases,
}

impl AddAssign for Summary {
    /// Adds the counts up. `lanes` and `fingerprint` mean nothing for several runs, and stay as they are.
    fn add_assign(&mut self, run: Self) {
        self.simulated += run.simulated;
        self.commits += run.commits;
        self.expired += run.expired;
        self.given_up += run.given_up;
        self.moves += run.moves;
        self.backups += run.backups;
        self.at_bound += run.at_bound;
        self.packets += run.packets;
        self.cases += run.cases;
    }
}

/// A seed whose run broke a promise.
#[derive(Clone, Debug)]
pub struct Failure {
    /// The seed.
    pub seed: u64,
    /// Whether backups were taken.
    pub backups: bool,
    /// What broke.
    pub violation: Violation,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, backups, violation } = self;
        let flags = if *backups { "--backups --trace" } else { "--trace" };
        write!(f, "seed {seed}: {violation}\n  repeat it with: cargo run --release -p loom-sim -- {seed} {flags}")
    }
}

/// From here on, even seeds play the harbor (finding by name), and odd ones the guild (upgrades).
pub const FIRST_AUTHORING_SEED: u64 = 1_000_000_000;

/// From here on, seeds play generated programs, which are judged by repeating them on one shard.
pub const FIRST_PROGRAMS_SEED: u64 = 2_000_000_000;

/// From here on, seeds play the caravan (follow-ups to contexts that change owner, and dead letters).
pub const FIRST_CARAVAN_SEED: u64 = 7_000_000_000;

/// These seeds play the realm (unique names, and follow-ups by name).
pub const REALM_SEEDS: Range<u64> = 6_000_000_000..6_100_000_000;

/// These seeds play the grove with one bad clock, hanging handlers and old builds, mostly with `tolerate` 1.
pub const TIMER_SEEDS: Range<u64> = 3_000_000_000..4_000_000_000;

/// These seeds play the arcade (tasks). The odd ones have the faults of [`TIMER_SEEDS`].
pub const TASK_SEEDS: Range<u64> = 6_500_000_000..6_600_000_000;

/// These seeds overload their shards, and most clients give up what is declined. Even ones play Emberfall, and odd ones
/// the grove.
pub const OVERLOAD_SEEDS: Range<u64> = 4_500_000_000..5_000_000_000;

/// In these seeds the busy shards keep retiring. They play several workloads in turn.
pub const RETIREMENT_SEEDS: Range<u64> = 5_000_000_000..5_100_000_000;

/// These seeds play the skirmish (mirrors).
pub const MIRROR_SEEDS: Range<u64> = 6_700_000_000..6_800_000_000;

/// These seeds play the inn (namesakes).
pub const NAMESAKE_SEEDS: Range<u64> = 6_200_000_000..6_300_000_000;

/// These seeds play the ladders (ranges and ranks).
pub const RANGE_SEEDS: Range<u64> = 6_300_000_000..6_400_000_000;

/// These seeds play the fair (visits, outputs for groups, a feed, a shared table, and calls by name).
pub const FAIR_SEEDS: Range<u64> = 6_400_000_000..6_500_000_000;

/// In these seeds terms end within their checkpoints. Even ones rewrite an orchard on small disks.
pub const SHORT_TERM_SEEDS: Range<u64> = 6_800_000_000..6_900_000_000;

/// In these seeds handlers and reads take time, links have a rate, disks have a size, and nodes differ in their settings.
/// They play every workload in turn.
pub const STRAINED_SEEDS: Range<u64> = 9_000_000_000..10_000_000_000;

/// One run. Below [`FIRST_AUTHORING_SEED`], even seeds play Emberfall, and odd ones the grove.
pub fn run_seed(seed: u64) -> Result<Summary, Failure> {
    run_guarded(seed, false)
}

/// The same run, while an operator takes one backup after another. Each is restored and judged at the end.
pub fn run_seed_with_backups(seed: u64) -> Result<Summary, Failure> {
    run_guarded(seed, true)
}

fn run_guarded(seed: u64, backups: bool) -> Result<Summary, Failure> {
    let run = || match (seed < FIRST_AUTHORING_SEED, seed.is_multiple_of(2)) {
        _ if STRAINED_SEEDS.contains(&seed) => run_strained(seed, backups),
        _ if SHORT_TERM_SEEDS.contains(&seed) => run_with_short_terms(seed, backups),
        _ if RETIREMENT_SEEDS.contains(&seed) => run_with_retirements(seed, backups),
        (_, true) if OVERLOAD_SEEDS.contains(&seed) => run::<Emberfall>(seed, backups),
        (_, false) if OVERLOAD_SEEDS.contains(&seed) => run::<Grove>(seed, backups),
        _ if seed >= FIRST_CARAVAN_SEED => run::<Caravan>(seed, backups),
        _ if REALM_SEEDS.contains(&seed) => run::<Realm>(seed, backups),
        _ if NAMESAKE_SEEDS.contains(&seed) => run::<Inn>(seed, backups),
        _ if RANGE_SEEDS.contains(&seed) => run::<Ladders>(seed, backups),
        _ if FAIR_SEEDS.contains(&seed) => run::<Fair>(seed, backups),
        _ if MIRROR_SEEDS.contains(&seed) => run::<Skirmish>(seed, backups),
        _ if TASK_SEEDS.contains(&seed) => run::<Arcade>(seed, backups),
        _ if TIMER_SEEDS.contains(&seed) => run::<Grove>(seed, backups),
        _ if seed >= FIRST_PROGRAMS_SEED => run::<Programs>(seed, backups),
        (true, true) => run::<Emberfall>(seed, backups),
        (true, false) => run::<Grove>(seed, backups),
        (false, true) => run::<Harbor>(seed, backups),
        (false, false) => run::<Guild>(seed, backups),
    };
    let verdict = catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(Violation::new("panic", text.unwrap_or("with no message").to_owned()))
    });
    verdict.map_err(|violation| Failure { seed, backups, violation })
}

/// Calls `run` for each seed, on so many threads, and shows `report` each result, until it breaks.
pub fn for_each_seed<T>(
    seeds: Range<u64>,
    threads: usize,
    run: impl Fn(u64) -> T + Sync,
    report: impl FnMut(T) -> ControlFlow<()> + Send,
) {
    let shared = Mutex::new((seeds, report));
    let lock = || shared.lock().expect("reporting does not panic");
    let work = || {
        while let Some(seed) = { lock().0.next() } {
            let result = run(seed);
            let (seeds, report) = &mut *lock();
            if report(result).is_break() {
                *seeds = 0..0;
            }
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..threads {
            // Emberfall's checker would spread over all cores. In a pool of one, it stays on its run's thread.
            let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("a thread can be started");
            scope.spawn(move || pool.install(work));
        }
    });
}

fn run<W: Workload>(seed: u64, backups: bool) -> Result<Summary, Violation> {
    let mut random = Random(loom_units::stable_hash(&seed.to_le_bytes()));
    let has_bad_handlers = TIMER_SEEDS.contains(&seed) || (TASK_SEEDS.contains(&seed) && seed % 2 == 1);
    let mut plan = if has_bad_handlers {
        Plan::draw_for_timers(&mut random)
    } else if OVERLOAD_SEEDS.contains(&seed) {
        Plan::draw_for_overload(&mut random)
    } else {
        Plan::draw(&mut random)
    };
    plan.shape.draw_record_limits(&mut Random(seed));
    follow::<W>(&plan, random, backups)
}

fn run_strained(seed: u64, backups: bool) -> Result<Summary, Violation> {
    let (mut random, kind) = (Random(loom_units::stable_hash(&seed.to_le_bytes())), seed % 16);
    let mut plan = match kind {
        4 | 5 => Plan::draw_for_timers(&mut random),
        6 => Plan::draw_for_overload(&mut random),
        _ => Plan::draw(&mut random),
    };
    plan.shape.draw_record_limits(&mut Random(seed));
    match kind {
        0 => plan.strain_disks(&mut random),
        1 => plan.strain_leaders(&mut random),
        _ => _ = plan.add_strain(&mut random),
    }
    let follow = match kind {
        0 => follow::<Orchard<true>>,
        1 => follow::<Orchard<false>>,
        2..=4 | 6 => follow::<Grove>,
        5 | 7 => follow::<Arcade>,
        8 | 9 => follow::<Emberfall>,
        10 => follow::<Harbor>,
        11 => follow::<Guild>,
        12 => follow::<Programs>,
        13 => follow::<Realm>,
        14 => follow::<Skirmish>,
        _ => follow::<Caravan>,
    };
    follow(&plan, random, backups)
}

fn run_with_short_terms(seed: u64, backups: bool) -> Result<Summary, Violation> {
    let mut random = Random(loom_units::stable_hash(&seed.to_le_bytes()));
    let mut plan = Plan::draw(&mut random);
    if seed.is_multiple_of(2) {
        // With the usual stretches, a backup of so much would outlast the time for which its cut may be kept.
        plan.shape.tuning.backup_stretch_bytes = 32 << 10;
        plan.strain_disks(&mut random);
        plan.shorten_terms(&mut random, &[4 << 10, 12 << 10, 30 << 10]);
        return follow::<Orchard<true, true>>(&plan, random, backups);
    }
    plan.shape.tuning.replicas.message_bytes = 300;
    plan.shorten_terms(&mut random, &[300, 1000, 4000]);
    let workloads = [follow::<Grove>, follow::<Emberfall>, follow::<Caravan>, follow::<Programs>];
    workloads[seed as usize / 2 % workloads.len()](&plan, random, backups)
}

fn run_with_retirements(seed: u64, backups: bool) -> Result<Summary, Violation> {
    let mut random = Random(loom_units::stable_hash(&seed.to_le_bytes()));
    let mut plan = Plan::draw(&mut random);
    plan.retirement_interval = Some(Duration::from_millis(random.pick(&[500, 2000, 6000])));
    let workloads = [
        follow::<Emberfall>,
        follow::<Grove>,
        follow::<Caravan>,
        follow::<Inn>,
        follow::<Realm>,
        follow::<Arcade>,
        follow::<Skirmish>,
        follow::<Fair>,
    ];
    workloads[seed as usize % workloads.len()](&plan, random, backups)
}

fn follow<W: Workload>(plan: &Plan, mut random: Random, backups: bool) -> Result<Summary, Violation> {
    trace!("{plan:?}");
    let mut simulation = Simulation::<W>::found(&plan.shape, random.next_u64())?;
    plan.strain.iter().for_each(|strain| strain.apply(&mut simulation));
    if backups {
        simulation.start_backups(random.fork().0);
    }
    Nemesis::new(&mut simulation, plan).blow()?;
    simulation.finish()?;
    if backups {
        simulation.insist_on_backup()?;
    }
    let retired = simulation.cluster.retired_shards();
    simulation.cluster.cases.add("shard retired", retired);
    let outcomes = || simulation.exchanges.iter().flat_map(|exchange| &exchange.ending).map(|(_, outcome)| outcome);
    Ok(Summary {
        simulated: simulation.cluster.time() - Moment(0),
        commits: outcomes().filter(|outcome| matches!(outcome, Outcome::Ok(..))).count() as u64,
        expired: simulation.exchanges.iter().filter(|exchange| exchange.is_in_doubt()).count() as u64,
        given_up: simulation.exchanges.iter().filter(|exchange| exchange.is_given_up()).count() as u64,
        lanes: simulation.cluster.lanes(),
        moves: simulation.operator.moves,
        backups: simulation.check_backups()?,
        at_bound: simulation.clients.iter().map(|client| client.times_at_bound()).sum(),
        packets: simulation.cluster.packets,
        fingerprint: simulation.cluster.fingerprint,
        cases: simulation.cases(),
    })
}
