//! Bugs that are still open. Each test is expected to fail with its finding's id, and has a control that passes.
//!
//! Only the assertion about the bug names the id, so a test turns red if it passes or fails in any other way.

use std::collections::VecDeque;

use emberfall_check::{Event, Scope};
use loom_sim::workloads::{Grove, GroveEvent, Step};
use loom_sim::{Shape, Simulation, Violation, node_name};
use loom_units::Random;
use serde_json::json;

use crate::belfry::Belfry;
use crate::stage::*;

/// The longest time in ms without a reply from a room that is called every 10 ms, while every flush takes 80 ms.
fn longest_pause_on_slow_disks(moved_at: Option<u32>) -> Result<u128, Violation> {
    let mut stage = stage()?;
    (0..7).for_each(|node| stage.cluster.slow_disk(node, Some(ms(80))));
    let client = stage.add_client(Some(GATEWAY));
    let (mut open, mut request) = (Vec::new(), None);
    let (mut answered, mut longest) = (stage.cluster.time(), 0);
    for step in 0..600 {
        if moved_at == Some(step) {
            request = Some(stage.ask(GATEWAY, "move", json!({"context": room_path(0), "node": node_name(SPARE)})));
        }
        open.push(stage.submit(client, walk(0, 0)));
        stage.run_for(ms(10))?;
        let before = open.len();
        open.retain(|&call| stage.outcome(call).is_none());
        if open.len() < before {
            answered = stage.cluster.time();
        }
        longest = longest.max((stage.cluster.time() - answered).as_millis());
    }
    assert!(request.is_none_or(|request| stage.answer(request).is_some_and(|answer| answer.status == 200)));
    Ok(longest)
}

#[test]
fn slow_disks_pause_no_room_for_300_ms() {
    let pause = longest_pause_on_slow_disks(None).unwrap();
    assert!(pause < 300, "{pause} ms");
}

/// The pause is one commit, which takes that long only now and then. So it takes many moves to be sure of one.
#[test]
#[should_panic(expected = "promises-6")]
fn a_move_on_slow_disks_pauses_its_room_for_under_300_ms() {
    for step in [100, 70, 80, 90, 110].into_iter().chain(111..200) {
        let pause = longest_pause_on_slow_disks(Some(step)).unwrap();
        assert!(pause < 300, "promises-6: the room answered nothing for {pause} ms");
    }
}

/// The longest wait in ms of one audit after another, if 15% of the packets to and from the world's node are lost.
/// It stops at the first that passes 10 s.
///
/// Its links behave as TCP's do: a lost packet is repeated after `repeat_ms`, and those behind it wait.
fn longest_audit_over_a_lossy_link(repeat_ms: u64, seconds: u64, seed: u64) -> Result<u128, Violation> {
    let mut stage = stage()?;
    let (client, player) = (stage.add_client(Some(GATEWAY)), stage.add_client(Some(GATEWAY)));
    let (mut random, mut links) = (Random(seed), vec![VecDeque::new(); 49]);
    let audit = || Event::Audit { on: Scope::World };
    let (mut handle, mut sent, mut longest) = (stage.submit(client, audit()), stage.cluster.time(), 0);
    for step in 0..seconds * 200 {
        if step % 4 == 0 {
            stage.submit(player, walk(1, 1));
        }
        stage.cluster.hold_if_any(|packet| packet.from == WORLD || packet.to == WORLD);
        stage.run_for(ms(5))?;
        let now = stage.cluster.time();
        for packet in stage.cluster.stop_holding() {
            let losses = (0..).take_while(|_| random.below(100) < 15).count() as u64;
            links[packet.from * 7 + packet.to].push_back((now + ms(losses * repeat_ms), packet));
        }
        for link in &mut links {
            let arrived = link.iter().take_while(|(due, _)| *due <= now).count();
            stage.cluster.release(link.drain(..arrived).map(|(_, packet)| packet).collect());
        }
        longest = longest.max((now - sent).as_millis());
        if longest > 10_000 {
            break;
        }
        if stage.outcome(handle).is_some() {
            (handle, sent) = (stage.submit(client, audit()), now);
        }
    }
    Ok(longest)
}

#[test]
fn audits_cross_a_lossy_link_that_repeats_after_20_ms() {
    let wait = longest_audit_over_a_lossy_link(20, 20, 1).unwrap();
    assert!(wait <= 10_000, "{wait} ms");
}

/// That is TCP's least wait on Linux before 6.15. About every other draw of losses shows the bug.
#[test]
#[should_panic(expected = "known-1:")]
fn audits_cross_a_lossy_link_that_repeats_after_200_ms() {
    for seed in 1..=12 {
        let wait = longest_audit_over_a_lossy_link(200, 600, seed).unwrap();
        assert!(wait <= 10_000, "known-1: an audit has waited for over 10 s");
    }
}

mod climbing {
    use std::cell::Cell;

    use loom::prelude::*;

    thread_local! {
        /// The rounds of the loop in `climb`, over all its runs.
        pub(super) static ROUNDS: Cell<u64> = const { Cell::new(0) };
    }

    #[loom::context]
    pub(super) struct Town {
        towers: Children<Tower>,
    }

    #[loom::context(owner = Town)]
    struct Tower {
        height: Counter,
    }

    #[loom::events]
    impl Town {
        #[event]
        fn build(&self, tower: Name) {
            self.towers.create(&tower);
        }

        #[event]
        fn climb(&self, tower: Name, calls: u64) {
            let (tower, mut step) = (self.towers.get_or_create(&tower), 0);
            for _ in 0..calls {
                ROUNDS.set(ROUNDS.get() + 1);
                step = tower.rise(step);
            }
        }
    }

    #[loom::events]
    impl Tower {
        #[internal]
        fn rise(&self, step: u64) -> u64 {
            self.height.add(1);
            step + 1
        }
    }
}

/// Whether twice as many calls in sequence to a child on this node take under three times the work.
fn is_work_linear(node: usize) -> Result<bool, Violation> {
    let mut town = Simulation::<Belfry<climbing::Town>>::found(&Shape::of(7), 1)?;
    town.place(&path("/"), WORLD)?;
    town.place(&path("/tower:north"), node)?;
    let mut rounds = |calls: u64| {
        assert!(committed(&town.call(("/", "climb", json!({"tower": "north", "calls": calls})))?));
        Ok::<_, Violation>(climbing::ROUNDS.take())
    };
    Ok(3 * rounds(100)? > rounds(200)?)
}

#[test]
fn calls_to_a_child_on_the_same_shard_take_linear_work() {
    assert!(is_work_linear(WORLD).unwrap());
}

#[test]
#[should_panic(expected = "calls-1")]
fn calls_to_a_child_on_another_shard_take_linear_work() {
    assert!(is_work_linear(FIRST).unwrap(), "calls-1: the caller runs again from its start for each answer");
}

/// Whether an event commits that creates so many branches, each within the last. Each makes the path 68 bytes longer.
fn creates_nested_branches(depth: usize) -> Result<bool, Violation> {
    let mut grove = Simulation::<Grove>::found(&Shape::of(7), 1)?;
    let name = "n".repeat(60);
    let steps =
        (0..depth).fold(Vec::new(), |inner, _| vec![Step::Create(name.clone()), Step::Call(name.clone(), inner)]);
    Ok(committed(&grove.call(GroveEvent::Run(path("/branch:a"), steps))?))
}

#[test]
fn a_context_is_created_at_a_path_of_689_bytes() {
    assert!(creates_nested_branches(10).unwrap());
}

#[test]
#[should_panic(expected = "P114")]
fn a_context_is_created_at_a_path_of_757_bytes() {
    assert!(creates_nested_branches(11).unwrap(), "P114: the path has legal segments, but is too long");
}
