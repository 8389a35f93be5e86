//! Emberfall's evening on 96 lanes: a cold start with the whole load, and a region that rises fortyfold and folds back.

use loom_units::Random;

use crate::model::*;

const LANES: usize = 96;
const REGIONS: usize = 300;
const ROOMS: usize = 200;
const STAGE: &str = "/region:0/room:0";

/// Each room's share of the load, for rooms that are ranked at random.
fn shares(rooms: usize, seed: u64) -> Vec<f32> {
    let mut ranks = Vec::from_iter(1..=rooms as u64);
    ranks.sort_by_key(|rank| Random(rank ^ seed << 32).next_u64());
    let total: f32 = ranks.iter().map(|&rank| (rank as f32).sqrt().recip()).sum();
    ranks.iter().map(|&rank| (rank as f32).sqrt().recip() / total).collect()
}

/// The usual load is `share` of what all lanes can run. The stage ends up needing 70% of a lane.
fn play_the_evening(share: f32, seed: u64) {
    let mut world = World { has_batches: true, seed, ..World::new(LANES, REGIONS) };
    assert_eq!(world.regions_per_shard(REGIONS), [3, 4].into());
    let home = |room: usize| path(&format!("/region:{}/room:{}", room / ROOMS, room % ROOMS));
    let total = share * FULL * LANES as f32;
    let (usual, festive) = (shares(REGIONS * ROOMS, seed), shares(ROOMS, seed));
    world.rates.extend(usual.iter().enumerate().map(|(room, share)| (home(room), total * share)));
    let play = |world: &mut World, stage: &str, seconds: u32, from: f32, to: f32| {
        world.moves.clear();
        let (mut hottest, mut backlog) = (0.0_f32, 0.0_f32);
        for tick in 1..=4 * seconds {
            let height = from + (to - from) * tick as f32 / (4 * seconds) as f32;
            let festival = |room| 39.0 * total / REGIONS as f32 * festive[room];
            let extra = |room| height * if room == 0 { 0.7 * FULL } else { festival(room) };
            world.rates.extend((0..ROOMS).map(|room| (home(room), total * usual[room] + extra(room))));
            hottest = hottest.max(world.hottest());
            world.run_a_tick();
            backlog = world.shards.iter().map(|shard| shard.backlog).fold(backlog, f32::max);
        }
        let (moves, last) = (world.moves.len(), world.hottest());
        println!("{share}, {stage}: {moves} moves; the fullest lane needs {hottest:.2}, and in the end {last:.2}");
        // The model charges a whole round of moves to one tick.
        assert!(backlog < TICK.as_secs_f32(), "{backlog} s of work waited at one lane in the {stage}");
        assert!(share > 0.5 || hottest < 1.0, "a lane was full in the {stage}");
        moves
    };
    let moves_at_start = play(&mut world, "start", 15, 0.0, 0.0);
    play(&mut world, "rise", 60, 0.0, 1.0);
    play(&mut world, "settling", 10, 1.0, 1.0);
    let moves_at_height = play(&mut world, "height", 10, 1.0, 1.0);
    let stage = shard_of(&world.map, &path(STAGE));
    let neighbours =
        world.rates.iter().filter(|(home, _)| shard_of(&world.map, home) == stage && home.as_str() != STAGE);
    let beside_the_stage = neighbours.map(|(_, rate)| rate / FULL).sum::<f32>();
    play(&mut world, "fall", 5, 1.0, 0.0);
    play(&mut world, "after", 15, 0.0, 0.0);
    let lanes_in_the_end = world.shards_of_region(0).len();
    println!(
        "{share}: {beside_the_stage:.3} of a lane was beside the stage; the region ends on {lanes_in_the_end} lanes"
    );

    if share <= 0.5 {
        assert_eq!((moves_at_start, lanes_in_the_end), (0, 1));
        assert!(beside_the_stage < 0.02 && moves_at_height < 50);
    }
}

#[test]
fn no_lane_falls_behind_in_an_evening_at_50_percent() {
    play_the_evening(0.5, 2);
}

#[test]
fn no_lane_falls_behind_in_an_evening_at_70_percent() {
    play_the_evening(0.7, 3);
}
