//! A deterministic simulator: Loom's production lanes on a simulated clock, network and disk.
//!
//! A seed decides a cluster, a workload and a series of faults, and reproduces its run exactly ([`run_seed`]). A script
//! stages one interleaving on a [`Simulation`] instead. Both end by healing the cluster, demanding progress, and
//! checking all that clients saw. `docs/internals/testing.md` lists the faults and the checks.

mod cases;
mod cluster;
mod dice;
mod nemesis;
mod outside;
mod plan;
#[cfg(feature = "planted")]
pub mod planted;
mod restoration;
mod seeds;
mod simulation;
mod strain;
mod trace;
mod violation;
pub mod workloads;

pub use cases::Cases;
pub use cluster::{
    AS_VISITOR, Capacity, Cluster, Harm, Packet, ReadFailures, Rescued, Weather, node_name, stopwatch, thread_meter,
};
pub use plan::Shape;
pub use seeds::{
    FAIR_SEEDS, FIRST_AUTHORING_SEED, FIRST_CARAVAN_SEED, FIRST_PROGRAMS_SEED, Failure, MIRROR_SEEDS, NAMESAKE_SEEDS,
    OVERLOAD_SEEDS, RANGE_SEEDS, REALM_SEEDS, RETIREMENT_SEEDS, SHORT_TERM_SEEDS, STRAINED_SEEDS, Summary, TASK_SEEDS,
    TIMER_SEEDS, for_each_seed, run_seed, run_seed_with_backups,
};
pub use simulation::{EventHandle, Simulation};
pub use trace::print_trace;
pub use violation::Violation;
