//! What checkpoints write and read is bounded by what was logged, and a context that nobody uses is not read at all.

use loom_sim::workloads::{Grove, GroveEvent, Step};
use loom_sim::{Shape, Simulation, Violation};
use loom_units::Random;

use crate::stage::*;

const LEAVES: u64 = 400;
const LEAF_BYTES: u64 = 2000;

/// One node, with a branch whose leaves each hold a page that does not compress.
fn plant(tune: impl FnOnce(&mut Shape)) -> Result<(Simulation<Grove>, usize), Violation> {
    let mut shape = Shape { tolerate: 0, ..Shape::of(1) };
    (shape.tuning.resident_bytes, shape.tuning.slow_call) = (1 << 30, ms(60_000));
    (shape.tuning.replicas.checkpoint_log_bytes, shape.tuning.replicas.message_bytes) = (64 << 10, 16 << 10);
    shape.tuning.replicas.scrub_bytes_per_second = 1;
    tune(&mut shape);
    let mut grove = Simulation::<Grove>::found(&shape, 1)?;
    let client = grove.add_client(None);
    for leaf in 0..LEAVES {
        let fill = Step::Call(leaf.to_string(), vec![Step::Noise((LEAF_BYTES + leaf) as usize)]);
        run(&mut grove, client, vec![Step::Create(leaf.to_string()), fill])?;
    }
    Ok((grove, client))
}

fn run(grove: &mut Simulation<Grove>, client: usize, steps: Vec<Step>) -> Verdict {
    let handle = grove.submit(client, GroveEvent::Run(path("/branch:a"), steps));
    assert!(committed(&grove.reply(handle)?));
    Ok(())
}

/// The bytes of segments that are written and read for each small change to a random leaf.
fn cost_of_a_change(disk_bytes: Option<u64>, tune: impl FnOnce(&mut Shape)) -> Result<(u64, u64), Violation> {
    const EVENTS: u64 = 3000;
    const CHANGES_IN_EVENT: u64 = 8;
    let (mut grove, client) = plant(tune)?;
    grove.cluster.limit_disk(0, disk_bytes);
    grove.run_for(ms(70_000))?;
    let (before, mut random) = (grove.cluster.segment_traffic(0), Random(1));
    for _ in 0..EVENTS {
        let change = |_| Step::Call(random.below(LEAVES).to_string(), vec![Step::Mix(1)]);
        run(&mut grove, client, (0..CHANGES_IN_EVENT).map(change).collect())?;
    }
    let (after, changes) = (grove.cluster.segment_traffic(0), EVENTS * CHANGES_IN_EVENT);
    grove.finish()?;
    Ok(((after.written_bytes - before.written_bytes) / changes, (after.read_bytes - before.read_bytes) / changes))
}

const MAX_WRITTEN: u64 = LEAF_BYTES / 20;

#[test]
fn a_small_change_costs_a_small_part_of_its_page_on_any_disk() -> Verdict {
    for disk_bytes in [None, Some(8 << 20), Some(1 << 30)] {
        let (written, read) = cost_of_a_change(disk_bytes, |_| {})?;
        assert!(written <= MAX_WRITTEN && read <= MAX_WRITTEN, "{written} and {read} bytes on {disk_bytes:?}");
    }
    Ok(())
}

#[test]
fn a_small_change_costs_a_small_part_of_its_page_in_a_state_that_is_larger_than_memory() -> Verdict {
    let (written, read) = cost_of_a_change(Some(1 << 30), |shape| shape.tuning.resident_bytes = 256 << 10)?;
    assert!(read > LEAF_BYTES / 4, "the pages were in memory");
    assert!(written <= MAX_WRITTEN, "{written} bytes");
    Ok(())
}

#[test]
fn whole_images_would_cost_several_times_as_much() -> Verdict {
    let (written, _) = cost_of_a_change(None, |shape| shape.tuning.replicas.delta_charge_bytes = 2 << 10)?;
    assert!(written > 2 * MAX_WRITTEN, "{written} bytes");
    Ok(())
}

#[test]
fn the_sweep_reads_no_idle_context_but_forgets_the_record_of_a_later_call() -> Verdict {
    const WINDOW_MS: u64 = 4000;
    let (mut grove, client) = plant(|shape| {
        shape.tuning.retry_window = ms(WINDOW_MS);
        shape.tuning.replicas.checkpoint_age = ms(WINDOW_MS);
    })?;
    let play = |grove: &mut Simulation<Grove>, windows| {
        (0..4 * windows)
            .try_for_each(|_| run(grove, client, vec![Step::Add(1)]).and_then(|()| grove.run_for(ms(WINDOW_MS / 4))))
    };
    let reads_of_four_passes = |grove: &mut Simulation<Grove>| {
        let before = grove.cluster.segment_traffic(0).read_bytes;
        play(grove, 2).map(|()| grove.cluster.segment_traffic(0).read_bytes - before)
    };
    let leaf = path("/branch:a/branch:7");
    let is_settled = |grove: &Simulation<Grove>| grove.cluster.is_settled(0, b"/branch:a/branch:7/");
    play(&mut grove, 4)?;
    grove.cluster.kill(0);
    grove.cluster.start(0);
    let read = reads_of_four_passes(&mut grove)?;
    assert!(read < LEAVES * LEAF_BYTES / 2, "{read} bytes were read");
    assert!(is_settled(&grove));

    assert!(committed(&grove.call(GroveEvent::Run(leaf, vec![Step::Add(1)]))?));
    grove.run_for(ms(WINDOW_MS - 100))?;
    assert!(!is_settled(&grove));
    play(&mut grove, 4)?;
    assert!(is_settled(&grove));
    grove.finish()
}
