//! Under a steady load, the nodes' memory and files level off (known-4). Nor does one call take much memory for a moment.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::time::Duration;

use emberfall_check::{Event, Name, Room, Scope};
use loom_engine::Builds;
use loom_protocol::schema::Kind;
use loom_protocol::{Call, CallError, Caller, Encoding, ErrorCode, MAX_CALL_BYTES, Outcome, Path, Payload, Role};
use loom_sim::workloads::Emberfall;
use loom_sim::{Shape, Simulation, Violation};
use mimalloc::MiMalloc;

thread_local! {
    /// The bytes that this thread has allocated and not freed. A simulation stays on its thread.
    static HELD: Cell<isize> = const { Cell::new(0) };
    /// The most that it has held.
    static PEAK: Cell<isize> = const { Cell::new(0) };
    /// How often it has allocated.
    static ALLOCATIONS: Cell<usize> = const { Cell::new(0) };
}

struct Counting;

#[expect(unsafe_code, reason = "an allocator can't be written without")]
// SAFETY: both methods only pass their arguments on to another allocator.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HELD.set(HELD.get() + layout.size().cast_signed());
        PEAK.set(PEAK.get().max(HELD.get()));
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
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

/// Any player can send one. Its retry record is looked for at its home, in case another build could read it.
#[test]
fn to_find_the_home_of_a_malformed_call_takes_no_more_memory_than_the_call() {
    const HOME: &str = "/region:0/room:0";
    let application = loom::application::<emberfall::World>();
    let build = application.stored_schema();
    let (builds, player) = (Builds::new(&build, &build.kinds), Caller::new("ada", Role::Player));
    // MessagePack for a null, for a hundred maps within each other, and for as many lists.
    for item in [vec![], [0x81, 0xa0].repeat(100), [0x91].repeat(100)].map(|outer| [outer, vec![0xc0]].concat()) {
        let count = (MAX_CALL_BYTES - 1000) / item.len();
        let list = [&[0xdd][..], &(count as u32).to_be_bytes(), &item.repeat(count)].concat();
        // The list is a member, or the key of one.
        for junk in [[&b"\xa6player"[..], &list].concat(), [&b"\xa6player\x81"[..], &list, &[0xc0]].concat()] {
            let bytes = [&[0x82][..], &junk, b"\xa4from\xb0", HOME.as_bytes()].concat();
            let args = Payload { encoding: Encoding::Binary, bytes };
            let call =
                Call { client: "c".into(), seq: 1, at: 0, ack: 0, to: Path::root(), event: "travel".into(), args };
            PEAK.set(HELD.get());
            let verdict = builds.admit(&call, || application.admit(&player, &call.to, &call.event, &call.args));
            let taken = PEAK.get() - HELD.get();
            assert_eq!(verdict.unwrap().1, Some(HOME.parse().unwrap()));
            assert!(taken <= MAX_CALL_BYTES.cast_signed(), "it took {taken} bytes");
        }
    }
}

/// The most memory, and the number of allocations, that it takes to refuse a `travel` of nearly 1 MiB of different addresses.
/// The cluster remembers so many builds that had it with this `home`, and this one has it with that too, or lacks it.
fn cost_of_refusing(home: &str, former_builds: u32, is_known: bool) -> (isize, usize) {
    let mut build = loom::application::<emberfall::World>().stored_schema();
    let root = build.kinds.iter_mut().find(|kind| kind.methods.contains_key("travel")).unwrap();
    root.methods.get_mut("travel").unwrap().home = Some(home.into());
    let remembered = Vec::from_iter((0..former_builds).map(|version| Kind { version, ..root.clone() }));
    root.methods.retain(|name, _| is_known || name != "travel");
    let builds = Builds::new(&build, &remembered);

    let addresses = Vec::from_iter((0..100_000).map(|at| format!("/a:{at}")));
    let args = Payload::from_value(Encoding::Binary, &serde_json::json!({"all": addresses, "from": "/a:0"})).unwrap();
    let call = Call { client: "c".into(), seq: 1, at: 0, ack: 0, to: Path::root(), event: "travel".into(), args };
    let verdict = || Err(CallError::new(if is_known { ErrorCode::BadRequest } else { ErrorCode::UnknownEvent }, "no"));
    PEAK.set(HELD.get());
    ALLOCATIONS.set(0);
    let (_, found) = builds.admit(&call, verdict).unwrap();
    assert!(builds.refusal(&call, found.as_ref(), verdict).is_some());
    assert_eq!(found.is_some(), home == "from");
    (PEAK.get() - HELD.get(), ALLOCATIONS.get())
}

#[test]
fn to_find_the_home_of_a_call_with_many_addresses_takes_no_more_memory_than_the_call() {
    for (home, is_known) in [("from", true), ("from", false), ("pick(from)", true), ("pick(from)", false)] {
        let (taken, _) = cost_of_refusing(home, 1, is_known);
        assert!(taken <= MAX_CALL_BYTES.cast_signed(), "it took {taken} bytes with `home = {home}`");
    }
}

#[test]
fn a_call_is_not_read_once_more_for_each_build_that_had_its_event() {
    let [(_, after_one), (_, after_many)] = [1, 10].map(|builds| cost_of_refusing("from", builds, false));
    assert!(after_many <= after_one, "it took {after_many} allocations, in place of {after_one}");
}
