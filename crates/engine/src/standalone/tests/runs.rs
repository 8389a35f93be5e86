//! What the runs of a handler see, lock and are allowed.

use std::sync::atomic::{AtomicU32, Ordering};

use super::*;
use crate::message::Priority;
use crate::state::{Access, Blocker, Holder, Usage, read_table};
use crate::{Collection, End};

/// `ship` has each of two children `set` a cell, and then `use` it. Counts the uses that found the cell unset.
/// `fill` makes a queue, and `drain` has the child `a` `take` its entries one by one, with other reads between. `read` makes so many steps.
/// `survey` reads the first entry of each child, and then sets the cell. `swell` adds so many MiB in an upgrade.
#[derive(Default)]
struct Shipping(AtomicU32);

impl Application for Shipping {
    fn admit(&self, _: &Caller, _: &Path, _: &str, _: &Payload) -> Result<Option<Path>, CallError> {
        Ok(None)
    }

    fn may_subscribe(&self, _: &Caller, _: &Path) -> Result<bool, CallError> {
        Ok(false)
    }

    fn invoke(&self, scope: Scope, method: &str, args: &Payload) -> Result<Vec<u8>, Failure> {
        let size = FieldId::of("size");
        match method {
            "ship" => {
                for (child, method) in [("/kind:a", "set"), ("/kind:a", "use"), ("/kind:b", "set"), ("/kind:b", "use")]
                {
                    scope.call(&child.parse().unwrap(), method, Vec::new());
                }
            }
            "fill" => (0..200).for_each(|key| scope.put(size, &[key], &[])),
            "drain" => drop(scope.call(&"/kind:a".parse().unwrap(), "take", args.bytes.clone())),
            "take" => {
                while let Some(key) =
                    scope.next(&mut Collection::Entries(size).all(), End::Front, |key, _| key.to_vec())
                {
                    scope.remove(size, &key);
                    (0..args.bytes[0]).for_each(|key| scope.get(FieldId::of("other"), &[key], |_| ()));
                }
            }
            "read" => {
                (0..layout::decode::<u32>(&args.bytes).unwrap()).for_each(|_| scope.get(size, &[], |_| ()));
                return Ok(layout::encode(&scope.allowance()).into_vec());
            }
            "survey" => {
                for name in scope.children("kind") {
                    let Reach::Here(child) = scope.reach_child("kind", &name) else { unreachable!("it is here") };
                    child.next(&mut Collection::Entries(size).all(), End::Front, |_, _| ());
                }
                scope.put(size, &[], &[4]);
            }
            "swell" => scope.upgrade(|| {
                let mib = layout::decode::<u32>(&args.bytes).unwrap();
                (0..mib).for_each(|key| scope.put(size, &key.to_be_bytes(), &vec![0; 1 << 20]));
            }),
            "set" => scope.put(size, &[], &[4]),
            "use" => drop(self.0.fetch_add(scope.get(size, &[], |it| it.is_none()).into(), Ordering::Relaxed)),
            _ => return Obliging.invoke(scope, method, args),
        }
        Ok(Vec::new())
    }

    fn report(&self, _: Scope, _: &Undelivered) -> Result<(), Failure> {
        Ok(())
    }

    fn placement(&self, _: &str) -> Placement {
        Placement::Free
    }

    fn schema(&self) -> String {
        String::new()
    }

    fn inspect(&self, _: Scope) -> String {
        String::new()
    }
}

#[test]
fn after_a_timeout_no_handler_misses_its_events_writes() {
    let application = Arc::new(Shipping::default());
    let mut world = Standalone::with_layout(application.clone(), 1_000_000, Layout::Apart);
    for child in ["a", "b"] {
        world.call(&player(), &Path::root(), "create", args(&child));
    }
    let silent = world.owner(&"/kind:b".parse().unwrap());
    world.submit((Purpose::Event, None), &player(), &Path::root(), "ship", args(&0));
    let mut has_timed_out = false;
    while !has_timed_out {
        while let Some((from, to, message)) = world.messages.pop_front() {
            has_timed_out |= matches!(&message, BetweenShards::Prepare(prepare) if prepare.mode == Mode::DryRun);
            let place = world.place_of(to);
            if place != silent {
                world.deliver(place, Incoming::Shard(Sender::behind(from), message));
            }
        }
        if world.busy.is_empty() {
            world.pass_time(world.next_timeout().unwrap());
        }
        std::mem::take(&mut world.busy).into_iter().for_each(|place| world.turn(place));
    }
    assert!(matches!(world.outcome(), Some(Outcome::Ok(..))));
    assert_eq!(application.0.load(Ordering::Relaxed), 0);
}

fn intent_bytes_of_drain(reads: u8) -> usize {
    let mut world = Standalone::with_layout(Arc::new(Shipping::default()), 1_000_000, Layout::Apart);
    let queue = "/kind:a".parse().unwrap();
    world.call(&player(), &Path::root(), "create", args(&"a"));
    world.call(&player(), &queue, "fill", args(&0));
    world.submit((Purpose::Event, None), &player(), &Path::root(), "drain", args(&reads));
    let place = world.owner(&queue);
    world.turn(0);
    let (from, _, prepare) = world.messages.pop_front().unwrap();
    world.deliver(place, Incoming::Shard(Sender::behind(from), prepare));
    world.turn(place);
    read_table(&*world.shards[place].engine.parts.core.state.committed, layout::INTENTS_PAGE).unwrap().bytes()
}

#[test]
fn ranges_that_a_run_has_read_are_locked_once() {
    let (alone, amid_reads) = (intent_bytes_of_drain(0), intent_bytes_of_drain(20));
    assert!(alone < amid_reads && amid_reads < alone + 400, "{alone} and {amid_reads} bytes");
}

#[test]
fn a_run_gets_time_for_its_steps() {
    let mut world = Standalone::new(Arc::new(Shipping::default()), 1_000_000);
    let mut allowance_after = |steps: u32| {
        let Outcome::Ok(_, result) = world.call(&player(), &Path::root(), "read", args(&steps)) else { panic!() };
        layout::decode::<Duration>(&result.bytes).unwrap()
    };
    assert_eq!(allowance_after(1_010_000).as_secs(), 4);
    assert_eq!(allowance_after(10), Duration::ZERO);
}

#[test]
fn a_waiting_event_claims_no_range_of_a_page_that_it_has_let_go() {
    let mut world = Standalone::new(Arc::new(Shipping::default()), 1_000_000);
    for child in 0..20 {
        world.call(&player(), &Path::root(), "create", args(&format!("{child:02}")));
    }
    // The root fills the memory, and the other children are let go together when the last has been loaded.
    for large in ["/", "/kind:19"] {
        world.call(&player(), &large.parse().unwrap(), "store", args(&0));
    }
    let core = &mut world.shards[0].engine.parts.core;
    let (older, priority) = (JobId(u64::MAX), Priority { clock: 0, shard: 0 });
    let claim = Holder::Claim { job: older, priority, protects_reads: true, local: false };
    let (root, all) = (core.state.resident("/").unwrap(), Access { key: layout::STATE.into(), usage: Usage::ReadAll });
    core.state.pages[root].locks.add(&all, claim);
    core.state.max_resident_bytes = 1 << 19;
    world.submit((Purpose::Event, None), &player(), &Path::root(), "survey", args(&0));
    // Only a job that has waited before claims all that it has read.
    for has_waited in [false, true] {
        let core = &mut world.shards[0].engine.parts.core;
        core.state.evict(0, 1000);
        if has_waited {
            core.release(Blocker::Claim(older));
        }
        world.turn(0);
    }
    let core = &mut world.wake(0).engine.parts.core;
    core.state.pages[root].locks.remove(&all, claim);
    core.release(Blocker::Claim(older));
    assert!(matches!(world.outcome(), Some(Outcome::Ok(..))));
}

#[test]
fn an_upgrade_leaves_no_more_state_than_a_restore_takes() {
    let mut world = Standalone::new(Arc::new(Shipping::default()), 1_000_000);
    for key in 0..40 {
        world.call(&player(), &Path::root(), "store", args(&key));
    }
    let outcome = world.call(&player(), &Path::root(), "swell", args(&220_u32));
    assert!(format!("{outcome:?}").contains("UPGRADED_STATE_BYTES"), "{outcome:?}");
}
