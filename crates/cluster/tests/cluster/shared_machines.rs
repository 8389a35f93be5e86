//! The balancer on machines whose cores are taken away for seconds at a time.

use std::collections::BTreeSet;

use loom_cluster::{Health, Why};
use loom_units::Random;

use crate::model::*;

/// Each lane has one region of a hundred rooms, which needs about so many cores.
fn with_a_region_each(lanes: usize, cores: impl Fn(usize) -> f32) -> World {
    let mut world = World::new(lanes, 0);
    for lane in 0..lanes {
        world.map.insert(path(&format!("/region:{lane}")), lane);
        world.load_region(lane, cores(lane) * 1e5);
    }
    world
}

/// Each lane's share of its core changes about every five seconds, to anything in this range.
fn play_with_wandering_cores(world: &mut World, seconds: u32, (least, most): (f32, f32)) {
    let mut random = Random(world.now.0);
    for _ in 0..seconds {
        for lane in 0..world.shards.len() {
            if !world.granted.contains_key(&lane) || random.below(5) == 0 {
                world.granted.insert(lane, least + (most - least) * uniform(&mut random));
            }
        }
        world.run(1);
    }
}

#[test]
fn no_context_moves_twice_while_a_third_of_the_lanes_lose_half_their_core_for_5_s_in_20() {
    for cores in [0.25, 0.35, 0.45, 0.55] {
        let mut world = with_a_region_each(24, |lane| if lane % 4 == 3 { 0.05 } else { cores });
        for second in 0..120 {
            world.granted =
                (0..24).step_by(3).filter(|lane| (second + lane) % 20 < 5).map(|lane| (lane, 0.5)).collect();
            world.run(1);
        }
        let moved = BTreeSet::from_iter(world.moves.iter().map(|it| &it.context));
        println!("{cores}: {} moves of {} contexts", world.moves.len(), moved.len());
        assert_eq!(world.moves.len(), moved.len(), "at {cores} of a core");
    }
}

/// As on 800 nodes that share 40 machines, of which 300 have a region. With 0.3 of its core a lane can only just keep up.
#[test]
fn a_steady_load_on_crowded_machines_moves_only_what_overloads_a_lane_and_that_stays_away() {
    for (least, most_moves) in [(0.35, 0), (0.3, 200)] {
        let mut world = with_a_region_each(80, |lane| if lane % 8 < 3 { 0.2 } else { 0.0 });
        play_with_wandering_cores(&mut world, 200, (least, 0.6));
        println!("{least}: {} moves", world.moves.len());
        assert!(world.moves.len() <= most_moves && world.moves.iter().all(|it| it.offer.why == Why::Hot));
    }
}

#[test]
fn a_cluster_that_is_full_on_average_does_not_chase_the_room_that_comes_and_goes() {
    let mut world = with_a_region_each(48, |_| 0.58);
    play_with_wandering_cores(&mut world, 60, (0.4, 0.95));
    let settling = std::mem::take(&mut world.moves).len();
    play_with_wandering_cores(&mut world, 200, (0.4, 0.95));
    println!("{settling} moves, and then {}", world.moves.len());
    assert!(world.moves.len() < 48);
}

#[test]
fn nothing_folds_while_many_shards_lack_a_leader() {
    let mut world = with_a_region_each(12, |_| 0.1);
    assert!(world.relocate(&path("/region:0/room:0"), 1, Why::Hot));
    world.set_health(5, Health::Down);
    world.run(60);
    assert_eq!(world.moves, []);
    world.set_health(5, Health::Up);
    world.run(10);
    assert_eq!(world.shards_of_region(0).len(), 1);
}
