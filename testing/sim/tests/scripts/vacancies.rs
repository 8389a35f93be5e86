//! Contexts that are placed apart, and come and go.

use loom_sim::{Shape, Simulation, Violation};
use serde_json::json;

use crate::belfry::Belfry;
use crate::stage::*;

mod fleeting {
    use loom::prelude::*;

    #[loom::context]
    pub(super) struct Town {
        towers: Children<Tower>,
    }

    #[loom::context(owner = Town, placement = Apart)]
    struct Tower {
        height: Counter,
    }

    #[loom::events]
    impl Town {
        #[event]
        fn build(&self, tower: Name) {
            self.towers.get_or_create(&tower).rise();
        }

        #[event]
        fn raze(&self, tower: Name) {
            self.towers.delete(&tower);
        }
    }

    #[loom::events]
    impl Tower {
        #[internal]
        fn rise(&self) {
            self.height.add(1);
        }
    }
}

type Town = Simulation<Belfry<fleeting::Town>>;

/// Runs the event for each of a hundred towers.
fn for_all(town: &mut Town, event: &'static str) -> Verdict {
    for tower in 0..100 {
        assert!(committed(&town.call(("/", event, json!({"tower": tower.to_string()})))?));
    }
    Ok(())
}

/// How many addresses have a place of their own.
fn placed(town: &mut Town) -> Result<usize, Violation> {
    let tree = town.insist("tree", json!({"limit": 1000}), |answer| answer.status == 200)?;
    Ok(tree["entries"].as_array().unwrap().iter().filter(|entry| entry["placed"] == true).count())
}

#[test]
fn deleted_contexts_give_their_places_up_even_after_a_restart_and_get_new_ones_when_created_again() -> Verdict {
    let mut town = Town::found(&Shape::of(7), 1)?;
    town.run_for(ms(2000))?;
    for restarts in [false, true] {
        for_all(&mut town, "build")?;
        town.run_for(ms(3000))?;
        let count = placed(&mut town)?;
        assert!(count > 50, "{count}");

        for_all(&mut town, "raze")?;
        if restarts {
            (0..7).for_each(|node| town.cluster.kill(node));
            (0..7).for_each(|node| town.cluster.start(node));
        }
        town.run_for(ms(30_000))?;
        // The root is left, and the two towers that every town begins with.
        let count = placed(&mut town)?;
        assert!(count <= 3, "{count}");
    }
    town.finish()
}

/// How many entries the maps have for a tower that was placed on these nodes in turn and then deleted, five minutes later.
fn entries_left_after(nodes: &[usize], has_owner_moved: bool) -> Result<usize, Violation> {
    entries_left_with(nodes, has_owner_moved, |_| {})
}

fn entries_left_with(nodes: &[usize], has_owner_moved: bool, fault: impl Fn(&mut Town)) -> Result<usize, Violation> {
    let mut town = Town::found(&Shape::of(7), 1)?;
    town.run_for(ms(2000))?;
    if has_owner_moved {
        town.place(&path("/"), WORLD)?;
    }
    let (tower, arguments) = (path("/tower:gone"), json!({"tower": "gone"}));
    let entries = |town: &Town| town.cluster.map_entries().iter().filter(|route| route.prefix == tower).count();
    assert!(committed(&town.call(("/", "build", arguments.clone()))?));
    town.run_for(ms(3000))?;
    for &node in nodes {
        town.place(&tower, node)?;
    }
    if !nodes.is_empty() {
        // For so long the balancer leaves alone what an operator has moved.
        town.run_for(ms(600_000))?;
    }
    assert!(entries(&town) > 0);
    fault(&mut town);
    assert!(committed(&town.call(("/", "raze", arguments))?));
    town.run_for(ms(300_000))?;
    Ok(entries(&town))
}

#[test]
fn a_deleted_context_that_had_moved_once_is_in_no_map() {
    assert_eq!(entries_left_after(&[], false).unwrap(), 0);
}

#[test]
fn a_deleted_context_that_had_moved_several_times_is_in_no_map() {
    assert_eq!(
        entries_left_after(&[FIRST, SECOND], false).unwrap(),
        0,
        "cluster-10: its earlier holders keep their entries"
    );
}

#[test]
fn a_context_that_was_deleted_while_the_balancer_still_left_it_alone_is_in_no_map() -> Verdict {
    let mut town = Town::found(&Shape::of(7), 1)?;
    town.run_for(ms(2000))?;
    let (tower, arguments) = (path("/tower:gone"), json!({"tower": "gone"}));
    assert!(committed(&town.call(("/", "build", arguments.clone()))?));
    town.run_for(ms(3000))?;
    town.place(&tower, FIRST)?;
    town.place(&tower, SECOND)?;
    assert!(committed(&town.call(("/", "raze", arguments))?));
    town.run_for(ms(600_000 + 300_000))?;
    assert!(town.cluster.map_entries().iter().all(|route| route.prefix != tower));
    Ok(())
}

#[test]
fn a_deleted_context_whose_owner_had_moved_is_in_no_map() {
    assert_eq!(entries_left_after(&[], true).unwrap(), 0, "cluster-10: its holder keeps its entry");
}

#[test]
fn a_deleted_context_whose_earlier_holder_has_restarted_is_in_no_map() {
    let restart = |town: &mut Town| {
        (0..7).for_each(|node| town.cluster.kill(node));
        (0..7).for_each(|node| town.cluster.start(node));
    };
    let left = entries_left_with(&[FIRST, SECOND], false, restart).unwrap();
    assert_eq!(left, 0, "cluster-10: no entry of an earlier term is absorbed");
}
