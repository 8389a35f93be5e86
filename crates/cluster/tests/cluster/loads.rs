//! The balancer in clusters that are large, busy or failing, on lanes that work in batches.

use loom_cluster::Why;
use loom_units::Random;

use crate::model::*;

/// Each lane has so many regions of ten rooms, whose loads differ by up to `skew` either way and come to `share` of all lanes.
fn loaded(lanes: usize, regions_per_lane: usize, share: f32, skew: f32, seed: u64) -> World {
    let mut world = World { has_batches: true, seed, ..World::new(lanes, 0) };
    let mut random = Random(seed);
    let weights: Vec<_> =
        (0..lanes * regions_per_lane).map(|_| 1.0 + skew * (random.below(201) as f32 / 100.0 - 1.0)).collect();
    let scale = share * FULL * lanes as f32 / weights.iter().sum::<f32>();
    for (region, weight) in weights.into_iter().enumerate() {
        world.map.insert(path(&format!("/region:{region}")), region % lanes);
        world.load_rooms(region, 10, weight * scale);
    }
    world
}

fn longest_backlog(world: &World) -> f32 {
    world.shards.iter().map(|shard| shard.backlog).fold(0.0, f32::max)
}

#[test]
fn nothing_moves_in_minutes_2_to_4_of_a_steady_load() {
    for (lanes, share, seed) in
        [6, 24].into_iter().flat_map(|lanes| [(lanes, 0.3, 1), (lanes, 0.7, 2), (lanes, 0.7, 3)])
    {
        let mut world = loaded(lanes, 4, share, 0.9, seed);
        world.run(10);
        world.has_checkpoints = seed != 2;
        world.run(50);
        let settling = std::mem::take(&mut world.moves).len();
        println!("{lanes} lanes at {share}: {settling} moves, after which the fullest lane needs {}", world.hottest());
        assert!(settling <= 3 * lanes && world.hottest() < 0.97);
        world.run(180);
        assert_eq!(world.moves, [], "on {lanes} lanes at {share}");
    }
}

#[test]
fn nothing_moves_for_a_slow_spell_that_no_events_explain() {
    let mut world = loaded(24, 3, 0.45, 0.2, 1);
    world.run(15);
    world.has_slow_spells = true;
    world.run(120);
    assert_eq!(world.moves.len(), 0);
}

#[test]
fn nothing_moves_when_all_lanes_are_overloaded_alike() {
    for (lanes, share) in [(6, 1.0), (6, 1.5), (24, 1.1), (24, 3.0)] {
        let mut world = World { has_checkpoints: true, ..loaded(lanes, 12, share, 0.2, 1) };
        world.run(60);
        assert_eq!(world.moves, [], "on {lanes} lanes at {share}");
    }
}

/// The seconds from the start of a region's rise to 2.7 lanes until no call waits, and from its end until it is on one shard.
fn step_festival(lanes: usize, speed: f32) -> (f32, f32) {
    let mut world = World { speed, ..loaded(lanes, 1, 0.01 * speed, 0.5, 1) };
    world.run(3);
    let mut caught_up = 0;
    for tick in 1..=40 {
        world.load_region(0, 2.7 * FULL * speed * (tick as f32 / 4.0).min(1.0));
        world.run_a_tick();
        caught_up = if longest_backlog(&world) > 0.05 { tick } else { caught_up };
    }
    world.load_region(0, 0.07 * FULL * speed);
    let ticks = (1..400).find(|_| {
        world.run_a_tick();
        world.shards_of_region(0).len() == 1
    });
    let times = (caught_up as f32 / 4.0, ticks.unwrap_or(400) as f32 / 4.0);
    println!("{lanes} lanes at {speed} times the speed: {times:?} s, and {} moves", world.moves.len());
    times
}

#[test]
fn a_sudden_festival_spreads_in_3_s_and_folds_in_15_whatever_the_size_and_the_speed() {
    for (lanes, speed) in [(6, 1.0), (6, 3.0), (24, 0.3), (3200, 1.0)] {
        let (spread, folded) = step_festival(lanes, speed);
        assert!(spread <= 3.0 && folded <= 15.0, "{spread} s and {folded} s on {lanes} lanes");
    }
}

#[test]
fn among_3200_shards_a_change_that_matters_is_known_within_2_s_and_noise_is_not_told() {
    let mut world = loaded(3200, 1, 0.01, 0.5, 1);
    world.run(8);
    let reports = world.reports;
    world.load_region(0, FULL / 3.0);
    world.run(2);
    assert!(world.directory.shard(shard_id(0)).unwrap().load.work > 0.27);
    assert!(world.reports - reports < 200, "{} reports", world.reports - reports);
}

#[test]
fn contexts_are_weighed_by_their_cost() {
    let mut world = loaded(6, 1, 0.2, 0.0, 1);
    for room in 100..108 {
        let home = path(&format!("/region:0/room:{room}"));
        world.rates.insert(home.clone(), 100.0);
        world.costs.insert(home, 100.0);
    }
    world.run(10);
    assert!(world.moves[..3].iter().all(|moved| world.costs.contains_key(&moved.context)), "{:?}", world.moves);
    assert!(world.hottest() < 0.9, "{}", world.hottest());
}

#[test]
fn a_guest_is_shed_first_and_only_into_room_that_exists() {
    for share in [0.4, 0.7] {
        let mut world = loaded(6, 4, share, 0.0, 1);
        world.run(20);
        world.kill(1, 2);
        if share > 0.6 {
            world.kill(4, 5);
        }
        world.run(2);
        assert!(share > 0.6 || world.hottest() < 1.0, "a lane needs {} after 2 s", world.hottest());
        world.run(13);
        let is_of_guest =
            |context: &str| [1, 4].contains(&(context[8..].split('/').next().unwrap().parse::<usize>().unwrap() % 6));
        assert!(world.moves.iter().all(|moved| is_of_guest(moved.context.as_str())), "{:?}", world.moves);
        let bystanders = [0, 3].map(|lane| world.cpus()[lane]);
        assert!(bystanders.iter().all(|&cpu| cpu < 0.9), "{bystanders:?} at {share}");
    }
}

#[test]
fn a_guest_that_fits_is_left_alone() {
    let mut world = loaded(6, 4, 0.15, 0.0, 1);
    world.run(20);
    world.kill(1, 2);
    world.run(10);
    world.revive(1);
    world.run(10);
    assert_eq!(world.moves, []);
}

#[test]
fn a_festival_folds_back_though_its_owner_and_its_borrowers_fail() {
    let mut world = World { has_batches: true, has_checkpoints: true, ..World::new(6, 2) };
    let owner = shard_of(&world.map, &path("/region:0"));
    world.load_region(1, 12_500.0);
    for second in 0..120 {
        let height = (second as f32 / 25.0).min((40 - second) as f32 / 5.0).clamp(0.0, 1.0);
        world.load_region(0, 12_500.0 + 90_000.0 * height);
        match second {
            27 => world.kill(owner, (owner + 1) % 6),
            30 => world.revive(owner),
            42 => [1, 3].into_iter().for_each(|at| world.kill((owner + at) % 6, (owner + at + 1) % 6)),
            44 => [1, 3].into_iter().for_each(|at| world.revive((owner + at) % 6)),
            _ => {}
        }
        world.run(1);
    }
    assert!(world.moves.iter().any(|moved| moved.offer.why == Why::Hot));
    assert_eq!(world.shards_of_region(0).len(), 1);
}

#[test]
fn a_new_region_goes_to_a_cool_lane() {
    let mut world = loaded(6, 2, 0.4, 0.0, 1);
    [3, 9].into_iter().for_each(|region| world.load_rooms(region, 10, 100.0));
    world.run(5);
    world.create_region(12);
    world.run(1);
    assert_eq!(shard_of(&world.map, &path("/region:12")), 3);
}
