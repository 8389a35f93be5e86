//! Under a steady load, the nodes' memory and files level off (known-4).

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::time::Duration;

use emberfall_check::{Event, Name, Room, Scope};
use loom_protocol::Outcome;
use loom_sim::workloads::Emberfall;
use loom_sim::{Shape, Simulation, Violation};
use mimalloc::MiMalloc;

thread_local! {
    /// The bytes that this thread has allocated and not freed. A simulation stays on its thread.
    static HELD: Cell<isize> = const { Cell::new(0) };
}

struct Counting;

#[expect(unsafe_code, reason = "an allocator can't be written without")]
// SAFETY: both methods only pass their arguments on to another allocator.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HELD.set(HELD.get() + layout.size().cast_signed());
        // SAFETY: the caller keeps the same contract.
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        HELD.set(HELD.get() - layout.size().cast_signed());
        // SAFETY: the block came from `alloc` above.
        unsafe { MiMalloc.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

const NODES: usize = 5;
const RETRY_WINDOW: Duration = Duration::from_secs(4);
const VISIT: Duration = Duration::from_millis(100);

/// A player is created, plays in a room, travels to one on another shard, and is deleted.
fn visit(number: u32) -> [Event; 6] {
    let (player, on) = (Name::number(1000 + number), Scope::World);
    let [room, to] = [0, 1].map(|region| Room::new(Name::number(region), Name::number(number % 3)));
    [
        Event::Spawn { room, player, gold: 0, items: Default::default() },
        Event::Walk { room, player, x: 1, y: 1 },
        Event::Say { room, player, text: "Hello".into() },
        Event::Travel { on, player, from: room, to },
        Event::Audit { on },
        Event::Despawn { room: to, player },
    ]
}

/// A world after so many visits, and what its files took after each. Each visit has a client of its own, and a third of those
/// send no `ack`.
fn play(visits: u32) -> Result<(Simulation<Emberfall>, Vec<u64>), Violation> {
    let mut shape = Shape::of(NODES);
    (shape.tuning.retry_window, shape.tuning.replicas.checkpoint_age) = (RETRY_WINDOW, RETRY_WINDOW / 4);
    // Memory must level off by itself, and not at its bound.
    shape.tuning.resident_bytes = 1 << 30;
    // The history of slow calls takes five minutes to fill.
    shape.tuning.slow_call = Duration::from_secs(60);
    let mut world = Simulation::<Emberfall>::found(&shape, 1)?;
    for region in 0..2 {
        world.place(&format!("/region:{region}").parse().unwrap(), region)?;
    }
    let mut files = Vec::new();
    for number in 0..visits {
        let (client, began) = (world.add_client(None), world.cluster.time());
        let calls = visit(number).map(|event| world.submit(client, event));
        world.run_until("a visit", |world| {
            world.cluster.time() - began >= VISIT && calls.iter().all(|&call| world.outcome(call).is_some())
        })?;
        assert!(calls.iter().all(|&call| matches!(world.outcome(call), Some(Outcome::Ok(..)))));
        world.wander(client);
        files.push((0..NODES).map(|node| world.cluster.disk_bytes(node)).sum());
    }
    Ok((world, files))
}

/// The bytes of all lanes' memory.
fn memory_after(visits: u32) -> Result<isize, Violation> {
    let (mut world, _) = play(visits)?;
    let lanes: Vec<_> = (0..NODES).map(|node| world.cluster.kill_and_keep_lanes(node)).collect();
    let with_lanes = HELD.get();
    drop(lanes);
    Ok(with_lanes - HELD.get())
}

#[test]
fn memory_levels_off_while_players_come_and_go() -> Result<(), Violation> {
    // Outputs are kept for two minutes, which are 1,200 visits.
    let earlier = std::thread::spawn(|| memory_after(1600));
    let (later, earlier) = (memory_after(3200)?, earlier.join().unwrap()?);
    assert!(later < earlier * 11 / 10, "memory grew from {earlier} to {later} bytes");
    Ok(())
}

/// They keep rising for about ten minutes, which are 6,000 visits.
#[test]
fn files_level_off_while_players_come_and_go() -> Result<(), Violation> {
    let (_, files) = play(12_800)?;
    let [earlier, later] = [6400, 12_800].map(|visits| *files[visits - 200..visits].iter().max().unwrap());
    assert!(later < earlier * 11 / 10, "the files grew from {earlier} to {later} bytes");
    Ok(())
}
