//! An idle shard writes nothing.

use loom_lane::Start;
use loom_sim::workloads::{Caravan, Seat, Skirmish, Workload};
use loom_sim::{Shape, Simulation, Violation};

use crate::stage::*;

fn forgetful_shape() -> Shape {
    let mut shape = Shape::of(5);
    (shape.tuning.retry_window, shape.tuning.replicas.checkpoint_age) = (ms(4000), ms(1000));
    shape
}

/// How many packets carry new entries in ten seconds, long after the last event.
fn idle_writes(simulation: &mut Simulation<impl Workload>) -> Result<usize, Violation> {
    simulation.run_for(ms(30_000))?;
    let has_entries = |message: &loom_replica::Message| message.append().is_some_and(|it| !it.entries.is_empty());
    simulation.cluster.record(move |packet| packet.has_raft(has_entries));
    simulation.run_for(ms(10_000))?;
    Ok(simulation.cluster.take_recorded().len())
}

#[test]
fn an_idle_shard_writes_nothing() -> Verdict {
    let mut caravan = Simulation::<Caravan>::found(&forgetful_shape(), 1)?;
    assert_eq!(idle_writes(&mut caravan)?, 0);
    Ok(())
}

#[test]
fn an_idle_shard_that_has_renewed_its_segments_writes_nothing() -> Verdict {
    let mut shape = forgetful_shape();
    shape.tuning.replicas.erase_within = ms(16_000);
    assert_eq!(idle_writes(&mut Simulation::<Caravan>::found(&shape, 1)?)?, 0);
    Ok(())
}

#[test]
#[should_panic(expected = "raft-12")]
fn an_idle_shard_writes_nothing_though_it_has_a_subscriber() {
    let mut caravan = Simulation::<Caravan>::found(&forgetful_shape(), 1).unwrap();
    caravan.subscribe(FIRST, &Seat(0, 0, 1).path(), Start::default());
    assert_eq!(idle_writes(&mut caravan).unwrap(), 0, "raft-12: packets with new entries");
}

#[test]
#[should_panic(expected = "raft-12")]
fn an_idle_shard_writes_nothing_though_it_is_mirrored() {
    let mut skirmish = Simulation::<Skirmish>::found(&forgetful_shape(), 1).unwrap();
    assert_eq!(idle_writes(&mut skirmish).unwrap(), 0, "raft-12: packets with new entries");
}
