//! Runs that are larger than the memory or the disks that they are given.

use loom_pages::Write;

use super::bench::*;
use super::*;
use crate::records::{Record, StoredTask};
use crate::task::TaskKey;
use crate::{CallKind, LogLimits, MemoryLimits, Reach};

#[test]
fn a_timer_that_is_too_large_for_the_disks_fires_as_soon_as_it_fits() {
    let mut world = world_of(|scope, method, bytes| match method {
        "start" => {
            scope.set_timer_after("store", 100, timer_of("store", bytes));
        }
        _ => scope.put(FieldId::of("field"), &[], &vec![0; bytes as usize]),
    });
    commit(&mut world, "start", 100_000);
    // The world's own clock would not go on while an event waits.
    world.now.moment = world.now.moment + Duration::from_secs(1);
    world.now.unix_ms += 1000;
    let (timer, _) = world.timers.first().unwrap();
    world.shards[0].engine.parts.background.timers.allow_next(timer);
    for (event_bytes, has_fired) in [(70_000, false), (90_000, false), (110_000, true)] {
        world.shards[0].engine.handle_log_limits(LogLimits { event_bytes, ..LogLimits::NONE });
        settle(&mut world);
        let state = &mut world.shards[0].engine.parts.core.state;
        let root = state.open(&Path::root()).unwrap();
        assert_eq!(state.pages[root].cells.bytes() > 100_000, has_fired, "with room for {event_bytes} bytes");
    }
}

#[test]
fn references_and_undone_writes_stay_right_while_a_run_lets_pages_go() {
    const CHILDREN: u64 = 200;
    fn reach(scope: &Scope, number: u64) -> Scope {
        let Some(Reach::Here(child)) = scope.child("kind", &number.to_string()) else { panic!("it is missing") };
        child
    }
    fn store(child: &Scope, number: u64) {
        child
            .call_here(CallKind::Returning, || child.put(FieldId::of("field"), &[], &number.to_be_bytes().repeat(100)));
    }
    fn check(child: &Scope, number: u64) {
        let stored = child.get(FieldId::of("field"), &[], |value| value.map(<[u8]>::to_vec));
        assert_eq!(stored, Some(number.to_be_bytes().repeat(100)));
    }
    fn changed(number: u64) -> u64 {
        if number % 10 == 9 { number + 1000 } else { number }
    }

    let mut world = world_of(|scope, method, _| match method {
        "plant" => (0..CHILDREN).for_each(|number| {
            scope.create_child("kind", &number.to_string());
            store(&reach(scope, number), number);
        }),
        "change" => {
            let mut kept = Vec::new();
            scope.at_once(0..CHILDREN, |number| {
                let child = reach(scope, number);
                check(&child, number);
                match number % 10 {
                    9 => kept.push((number, child.clone())),
                    5 => drop(scope.undo_on_error(|| {
                        store(&child, 0);
                        drop(child);
                        (number + 1..CHILDREN).for_each(|later| check(&reach(scope, later), later));
                        Err::<(), ()>(())
                    })),
                    _ => {}
                }
            });
            for (number, child) in kept {
                check(&child, number);
                store(&child, changed(number));
            }
        }
        _ => (0..CHILDREN).for_each(|number| check(&reach(scope, number), changed(number))),
    });
    let engine = &mut world.shards[0].engine;
    engine.handle_memory_limits(MemoryLimits { resident_bytes: 8 << 10, ..MemoryLimits::NONE });
    engine.handle_log_limits(LogLimits { kept_bytes: 0, ..LogLimits::NONE });
    for method in ["plant", "change", "check"] {
        commit(&mut world, method, 0);
        settle(&mut world);
        world.shards[0].engine.parts.core.state.evict(0, usize::MAX / 2);
    }
    // Each pass over the later children has had to load them again.
    assert!(world.shards[0].engine.parts.core.state.pages_read() > 5 * CHILDREN);
}

#[test]
fn a_shards_tasks_are_bounded_and_the_contexts_with_most_are_refused_first() {
    const ROOM: u64 = 1000;
    fn handler(scope: &Scope, method: &str, number: u64) {
        let field = FieldId::of("orders");
        match method {
            "create" => assert!(scope.create_child("kind", &number.to_string())),
            "start" => _ = scope.start_task("task", &[]),
            "check" => assert_eq!(scope.get(field, &[], |orders| orders.map(<[u8]>::len)), Some(number as usize)),
            _ => {
                let orders = scope.get(field, &[], |orders| orders.map_or(0, <[u8]>::len));
                scope.put(field, &[], &vec![0; orders + 1]);
                match scope.reach_child("kind", &number.to_string()) {
                    Reach::Here(child) => child.call_here(CallKind::Returning, || handler(&child, "start", 0)),
                    Reach::Elsewhere(child) => scope.call_one_way(&child, "start", args(&0).bytes),
                }
            }
        }
    }
    for (layout, greedy_contexts) in [(Layout::Together, 12), (Layout::Apart, 1)] {
        let (mut world, mut orders) = (world_in(layout, handler), 0);
        (0..=greedy_contexts).for_each(|child| commit(&mut world, "create", child));
        for child in 0..greedy_contexts {
            let refusal = (0..=ROOM).find_map(|_| {
                let limits = MemoryLimits { task_bytes: ROOM as usize * 512, ..MemoryLimits::NONE };
                world.shards.iter_mut().for_each(|shard| shard.engine.handle_memory_limits(limits));
                let outcome = world.call(&player(), &Path::root(), "order", args(&child));
                orders += u64::from(matches!(outcome, Outcome::Ok(..)));
                Some(outcome).filter(|outcome| !matches!(outcome, Outcome::Ok(..)))
            });
            assert!(matches!(&refusal, Some(Outcome::Error(error)) if error.code.is_retryable()), "{refusal:?}");
        }
        assert!((ROOM / 2..ROOM).contains(&orders), "{orders} tasks");
        commit(&mut world, "order", greedy_contexts);
        // A call that was refused has left nothing.
        commit(&mut world, "check", orders + 1);
        assert_eq!(world.shards.iter().map(|shard| shard.engine.open_tasks()).sum::<u64>(), orders + 1);
    }
}

fn set_task_capacity(world: &mut Standalone, tasks: usize) {
    let limits = MemoryLimits { task_bytes: tasks * 512, ..MemoryLimits::NONE };
    world.shards.iter_mut().for_each(|shard| shard.engine.handle_memory_limits(limits));
}

#[test]
fn a_player_who_fills_a_shards_room_for_tasks_at_a_shared_context_keeps_no_other_out() {
    let mut world = world_of(|scope, _, _| _ = scope.start_task("task", &[]));
    set_task_capacity(&mut world, 100);
    let mut is_served = |subject: &str| {
        let caller = loom_protocol::Caller { subject: subject.into(), ..player() };
        matches!(world.call(&caller, &Path::root(), "order", args(&0)), Outcome::Ok(..))
    };
    assert!((0..100).filter(|_| is_served("mallory")).count() < 100);
    assert!(is_served("bob"));
}

/// Starts tasks at the root, and has `alter` change its cells as an older build would have left them. Returns how many
/// counts of callers' tasks are left once all have ended.
fn shares_left_after(alter: impl Fn(&mut crate::state::State, crate::state::Slot)) -> usize {
    let mut world = world_of(|scope, _, _| _ = scope.start_task("task", &[]));
    (0..3).for_each(|_| commit(&mut world, "order", 0));
    let state = &mut world.shards[0].engine.parts.core.state;
    let root = state.open(&Path::root()).unwrap();
    alter(state, root);
    commit(&mut world, "order", 0);
    let state = &mut world.shards[0].engine.parts.core.state;
    let cells = Vec::from_iter(state.pages[root].cells.scan(layout::TASK).map(|(key, _)| key.to_vec()));
    assert_eq!(cells.len(), 4);
    for cell in cells {
        let cells = &mut world.shards[0].engine.parts.core.state.pages[root].cells;
        let parked = StoredTask::from_cell(cells.get(&cell).unwrap()).unwrap().park("", 0).to_cell();
        cells.apply(Write::Put(&cell, &parked));
        let task = TaskRef { context: Path::root(), key: TaskKey::of_cell(&cell).unwrap() };
        assert!(matches!(world.remedy_task(&task, TaskRemedy::Discard), Outcome::Ok(..)));
    }
    let cells = &world.shards[0].engine.parts.core.state.pages[root].cells;
    assert_eq!(layout::read_counter(cells.get(layout::TASK_COUNT)), Some(0));
    cells.scan(layout::TASK_SHARE).count()
}

/// An older build stores a task without its caller.
fn forget_callers(state: &mut crate::state::State, root: crate::state::Slot) {
    let cells = &mut state.pages[root].cells;
    for key in Vec::from_iter(cells.scan(layout::TASK).map(|(key, _)| key.to_vec())) {
        cells.apply(Write::Put(&key, &StoredTask::new("task", &[], crate::Dates::default()).to_cell()));
    }
}

#[test]
fn tasks_that_an_older_build_started_end_beside_new_ones() {
    let left = shares_left_after(|state, root| {
        forget_callers(state, root);
        state.pages[root].cells.apply(Write::Clear(layout::TASK_SHARE));
    });
    assert_eq!(left, 0);
}

#[test]
fn the_counts_that_an_older_build_left_too_high_go_with_the_last_task() {
    assert_eq!(shares_left_after(forget_callers), 0);
}

#[test]
fn a_call_that_one_shard_refuses_for_its_tasks_leaves_nothing_on_a_third() {
    let mut world = world_in(Layout::Apart, |scope, method, number| {
        let field = FieldId::of("orders");
        let orders = || scope.get(field, &[], |orders| orders.map_or(0, <[u8]>::len));
        let child = |name| Path::root().child("kind", name).unwrap();
        match method {
            "create" => assert!(scope.create_child("kind", &number.to_string())),
            "order" => {
                scope.call(&child("0"), "count", args(&0).bytes);
                scope.call(&child("1"), "start", args(&0).bytes);
            }
            "count" => scope.put(field, &[], &vec![0; orders() + 1]),
            "start" => _ = scope.start_task("task", &[]),
            "check" => _ = scope.call(&child("0"), "compare", args(&number).bytes),
            _ => assert_eq!(orders() as u64, number),
        }
    });
    (0..2).for_each(|child| commit(&mut world, "create", child));
    set_task_capacity(&mut world, 20);
    let outcomes = (0..30).map(|_| world.call(&player(), &Path::root(), "order", args(&0)));
    let orders = outcomes.filter(|outcome| matches!(outcome, Outcome::Ok(..))).count() as u64;
    assert!((10..20).contains(&orders), "{orders} tasks");
    commit(&mut world, "check", orders);
    set_task_capacity(&mut world, 1000);
    commit(&mut world, "order", 0);
    commit(&mut world, "check", orders + 1);
}

#[test]
fn the_tasks_that_timers_start_are_bounded_too() {
    let mut world = world_of(|scope, method, number| match method {
        "order" => {
            scope.set_timer_after(&number.to_string(), 100, timer_of("start", 0));
        }
        _ => _ = scope.start_task("task", &[]),
    });
    set_task_capacity(&mut world, 20);
    for number in 0..60 {
        world.call(&player(), &Path::root(), "order", args(&number));
        world.advance(Duration::from_millis(200));
    }
    let tasks = world.shards[0].engine.open_tasks();
    assert!(tasks <= 20, "{tasks} tasks in a room for 20");
    set_task_capacity(&mut world, 1000);
    (0..60).for_each(|_| world.advance(Duration::from_secs(1)));
    assert_eq!(world.shards[0].engine.open_tasks(), 60, "no timer is lost, and none fires twice");
}

/// Sets 60 timers or sends 60 follow-ups that each start a task at a child, which has room for 20.
fn world_with_tasks_ordered_by(method: &str, layout: Layout) -> Standalone {
    let mut world = world_in(layout, |scope, method, number| match method {
        "create" => assert!(scope.create_child("kind", "0")),
        "set" => {
            scope.set_timer_after(&number.to_string(), 100, timer_of("pass", 0));
        }
        "send" => scope.send(&Path::root().child("kind", "0").unwrap(), "start", args(&0).bytes, false),
        "relay" => scope.send(&Path::root(), "pass", args(&0).bytes, false),
        "pass" => _ = scope.call(&Path::root().child("kind", "0").unwrap(), "start", args(&0).bytes),
        _ => _ = scope.start_task("task", &[]),
    });
    commit(&mut world, "create", 0);
    set_task_capacity(&mut world, 20);
    for number in 0..60 {
        commit(&mut world, method, number);
        world.advance(Duration::from_millis(200));
    }
    world
}

fn open_tasks(world: &Standalone) -> u64 {
    world.shards.iter().map(|shard| shard.engine.open_tasks()).sum()
}

#[test]
fn follow_ups_wait_for_room_for_their_tasks() {
    let mut world = world_with_tasks_ordered_by("send", Layout::Apart);
    assert!((10..=20).contains(&open_tasks(&world)), "{} tasks in a room for 20", open_tasks(&world));
    set_task_capacity(&mut world, 1000);
    (0..60).for_each(|_| world.advance(Duration::from_secs(1)));
    assert_eq!(open_tasks(&world), 60);
}

#[test]
fn follow_ups_that_wait_for_room_for_hours_are_listed_and_none_is_lost() {
    let mut world = world_with_tasks_ordered_by("send", Layout::Apart);
    (0..240).for_each(|_| world.advance(Duration::from_secs(30)));
    let engine = &world.shards[0].engine;
    let waits = engine.parts.background.waits(world.now.moment, 10);
    assert!(waits.iter().any(|wait| wait.behind.starts_with("room for a task")), "{waits:?}");
    set_task_capacity(&mut world, 1000);
    (0..60).for_each(|_| world.advance(Duration::from_secs(1)));
    assert_eq!((open_tasks(&world), world.dead_letters().len()), (60, 0));
}

#[test]
fn a_postponed_timer_is_no_longer_listed_once_it_is_replaced_or_cancelled() {
    for method in ["replace", "cancel"] {
        let mut world = world_in(Layout::Together, |scope, method, _| match method {
            "set" => {
                scope.set_timer_after(
                    "bell",
                    100,
                    Timer { every: Some(1000), never_skips: true, ..timer_of("ring", 0) },
                );
            }
            "replace" => scope.set_timer_after("bell", 3_600_000, timer_of("ring", 0)),
            "cancel" => assert!(scope.cancel_timer("bell")),
            _ => panic!("the bell is cracked"),
        });
        let listed = |world: &Standalone| world.shards[0].engine.parts.background.waits(world.now.moment, 10).len();
        commit(&mut world, "set", 0);
        world.advance(Duration::from_millis(200));
        assert_eq!(listed(&world), 1);
        commit(&mut world, method, 0);
        assert_eq!(listed(&world), 0, "{method}");
    }
}

#[test]
fn the_tasks_that_timers_and_follow_ups_start_on_another_shard_are_bounded_too() {
    for method in ["set", "relay"] {
        let mut world = world_with_tasks_ordered_by(method, Layout::Apart);
        assert!((10..=20).contains(&open_tasks(&world)), "{method}: {} tasks in a room for 20", open_tasks(&world));
        set_task_capacity(&mut world, 1000);
        (0..60).for_each(|_| world.advance(Duration::from_secs(1)));
        assert_eq!((open_tasks(&world), world.dead_letters().len()), (60, 0), "{method}");
    }
}

/// Ends 30 tasks at the root, whose results each start two at a child, which has room for 20.
fn world_with_tasks_started_by_results(layout: Layout) -> Standalone {
    let mut world = world_in(layout, |scope, method, _| match method {
        "create" => assert!(scope.create_child("kind", "0")),
        // With an empty result, this input makes the arguments a number.
        "order" => _ = scope.start_task(TRIED_TASK, &[1]),
        "start" => (0..2).for_each(|_| _ = scope.start_task("task", &[])),
        _ => match scope.child("kind", "0").unwrap() {
            Reach::Here(child) => child.call_here(CallKind::Returning, || {
                (0..2).for_each(|_| _ = child.start_task("task", &[]));
            }),
            Reach::Elsewhere(child) => _ = scope.call(&child, "start", args(&0).bytes),
        },
    });
    commit(&mut world, "create", 0);
    (0..30).for_each(|_| commit(&mut world, "order", 0));
    set_task_capacity(&mut world, 20);
    for _ in 0..30 {
        let id = world.tries()[0].id.clone();
        world.end_try(&id, TryEnding::Finished(Vec::new()));
    }
    world
}

/// A simulated cluster once counted such tasks for good, since their context came back without them.
#[test]
fn a_shard_that_may_start_no_event_forgets_the_tasks_that_move_away() {
    let mut world = world_of(|scope, _, _| {
        assert!(scope.create_child("kind", "0"));
        let Some(Reach::Here(child)) = scope.child("kind", "0") else { panic!("it is missing") };
        child.call_here(CallKind::Returning, || _ = child.start_task(TRIED_TASK, &[]));
    });
    commit(&mut world, "order", 0);
    let id = world.tries()[0].id.clone();
    world.end_try(&id, TryEnding::GaveUp("it is refused".into()));
    let counts = |world: &Standalone| Vec::from_iter(world.shards.iter().map(|shard| shard.engine.parked_tasks()));
    assert_eq!(counts(&world), [1]);

    let purpose = Purpose::Admin(Box::new(AdminOp::Move { to: COORDINATOR, why: String::new() }));
    world.submit((purpose, None), &Caller::new("", Role::Operator), &id.task.context, "", args(&0));
    world.turn(0);
    world.shards[0].engine.handle_log_limits(LogLimits { may_start: false, ..LogLimits::NONE });
    settle(&mut world);
    world.advance(Duration::from_secs(1));
    assert_eq!(counts(&world), [0, 1]);
}

/// Only results make room, so if they waited for it they could wait for ever.
#[test]
fn a_tasks_result_waits_for_no_room_on_any_shard() {
    for layout in [Layout::Together, Layout::Apart] {
        let mut world = world_with_tasks_started_by_results(layout);
        assert_eq!((open_tasks(&world), world.parked_tasks().len()), (60, 0));
    }
}

#[test]
#[should_panic(expected = "known-3")]
fn the_tasks_that_results_start_are_bounded_too() {
    let tasks = open_tasks(&world_with_tasks_started_by_results(Layout::Together));
    assert!(tasks <= 30, "known-3: 30 tasks have become {tasks} in a room for 20");
}

#[test]
#[should_panic(expected = "known-3")]
fn deleting_a_subtree_takes_no_copy_of_it() {
    let mut world = world_of(|scope, method, number| match method {
        "create" => assert!(scope.create_child("kind", "0")),
        "store" => {
            let Some(Reach::Here(child)) = scope.child("kind", "0") else { panic!("it is missing") };
            let store = || child.put(FieldId::of("field"), &number.to_be_bytes(), &vec![0; 1 << 20]);
            child.call_here(CallKind::Returning, store);
        }
        _ => {
            assert!(scope.delete_child("kind", "0"));
            assert!(scope.undo_bytes() < 8 << 20, "known-3: a copy of {} bytes", scope.undo_bytes());
        }
    });
    commit(&mut world, "create", 0);
    (0..16).for_each(|number| commit(&mut world, "store", number));
    let outcome = world.call(&player(), &Path::root(), "delete", args(&0));
    assert!(matches!(outcome, Outcome::Ok(..)), "{outcome:?}");
}

#[test]
fn a_destructor_that_finds_no_room_for_its_task_has_its_call_refused() {
    struct Order<'a>(&'a Scope);

    impl Drop for Order<'_> {
        fn drop(&mut self) {
            self.0.start_task("task", &[]);
        }
    }

    let mut world = world_in(Layout::Together, |scope, _, _| {
        let _orders = [Order(scope), Order(scope)];
    });
    set_task_capacity(&mut world, 8);
    let mut outcomes = (0..100).map(|_| world.call(&player(), &Path::root(), "order", args(&0)));
    let refusal = outcomes.find(|outcome| !matches!(outcome, Outcome::Ok(..)));
    assert!(matches!(&refusal, Some(Outcome::Error(error)) if error.code.is_retryable()), "{refusal:?}");
}

#[test]
#[should_panic(expected = "K42")]
fn one_event_of_a_player_does_not_fill_a_shared_contexts_pending_follow_ups() {
    let mut world = world_of(|scope, method, count| match method {
        "send" => (0..count).for_each(|_| scope.send(&Path::root(), "start", args(&0).bytes, false)),
        _ => _ = scope.start_task("task", &[]),
    });
    // The follow-ups wait for room for their tasks.
    set_task_capacity(&mut world, 1);
    commit(&mut world, "start", 0);
    let mut send = |player, count| {
        world.call(&Caller::new(player, loom_protocol::Role::Player), &Path::root(), "send", args(&count))
    };
    send("greedy", crate::limits::PENDING_FOLLOW_UPS as u64);
    let outcome = send("other", 1);
    assert!(matches!(outcome, Outcome::Ok(..)), "K42: {outcome:?}");
}

#[test]
fn a_player_who_fills_a_shared_contexts_pending_follow_ups_keeps_no_other_out() {
    for method in ["many", "large"] {
        let mut world = world_of(|scope, method, _| match method {
            "many" => (0..100).for_each(|_| scope.send(&Path::root(), "arrive", args(&0).bytes, false)),
            "large" => scope.send(&Path::root(), "arrive", vec![0; 1 << 20], false),
            "block" => scope.send(&Path::root(), "start", args(&0).bytes, false),
            "start" => _ = scope.start_task("task", &[]),
            _ => {}
        });
        // The first follow-up waits for room for its task, and all others wait behind it.
        set_task_capacity(&mut world, 1);
        commit(&mut world, "start", 0);
        commit(&mut world, "block", 0);
        let send = |world: &mut Standalone, player| {
            world.call(&Caller::new(player, loom_protocol::Role::Player), &Path::root(), method, args(&0))
        };
        let refusal = (0..2000).map(|_| send(&mut world, "greedy")).find(|it| !matches!(it, Outcome::Ok(..)));
        let outcome = send(&mut world, "other");
        assert!(matches!(outcome, Outcome::Ok(..)), "{method}: {outcome:?}");
        let is_put_off =
            matches!(&refusal, Some(Outcome::Error(it)) if it.code == loom_protocol::ErrorCode::Overloaded);
        assert!(is_put_off, "{method}: {refusal:?}");
        if method == "many" {
            set_task_capacity(&mut world, 1000);
            (0..60).for_each(|_| world.advance(Duration::from_secs(1)));
            assert!(matches!(send(&mut world, "greedy"), Outcome::Ok(..)), "the share comes back as they arrive");
        }
    }
}
