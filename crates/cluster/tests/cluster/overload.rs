//! The balancer's rule: no lane stays overloaded for more than a few seconds while another has room for some of its work.
//!
//! Overload and room are judged by what the [model](crate::model) knows, and not by what any balancer has measured.

use std::collections::BTreeMap;

use loom_cluster::Why;
use loom_protocol::Path;
use loom_units::Random;

use crate::model::*;

/// Seven seconds that may pass for catching up, and two for the moves.
const MOST_TICKS: u32 = 9 * 4;
/// The calls a second that take one core.
const CORE: f32 = 1e5;

fn between(random: &mut Random, least: f32, most: f32) -> f32 {
    least + (most - least) * uniform(random)
}

fn pick(random: &mut Random, among: usize) -> usize {
    random.below(among as u64) as usize
}

fn room(region: usize, room: usize) -> Path {
    path(&format!("/region:{region}/room:{room}"))
}

impl World {
    /// Region `n` is on lane `n`, and its rooms, which can't be split, need so many cores each.
    fn of_halls(halls: &[&[f32]]) -> Self {
        let mut world = World { has_floor_for_guests: true, ..World::new(halls.len(), 0) };
        for (region, halls) in halls.iter().enumerate() {
            world.map.insert(path(&format!("/region:{region}")), region);
            world.rates.extend(halls.iter().enumerate().map(|(nth, cores)| (room(region, nth), cores * CORE)));
        }
        world
    }

    /// The share of its capacity that each lane needs.
    fn fullness(&self) -> Vec<f32> {
        self.cpus().into_iter().enumerate().map(|(lane, cores)| (cores - OVERHEAD) / self.capacity(lane)).collect()
    }

    /// The overloaded lanes of which a tenth would fit, room by room and with ease, on a lane that keeps up.
    fn needlessly_overloaded(&self) -> Vec<usize> {
        let fullness = self.fullness();
        let keeps_up = |&lane: &usize| {
            self.shards[lane].lane == lane && self.shards.iter().all(|it| it.lane != lane || it.backlog < 0.05)
        };
        let could_leave = |lane: usize| {
            let homes = self.rates.iter().filter(|(home, _)| self.shards[shard_of(&self.map, home)].lane == lane);
            let fitting = homes.filter(|&(home, rate)| {
                let cores = |to| rate * self.cost(home, to).max(self.cost(home, lane));
                let fits = |to: usize| fullness[to] + 1.25 * cores(to) / self.capacity(to) < 0.7;
                home.segments().count() == 2
                    && !self.immovable.contains(home)
                    && (0..fullness.len()).filter(keeps_up).any(fits)
            });
            fitting.map(|(home, rate)| rate * self.cost(home, lane)).sum::<f32>()
        };
        (0..fullness.len()).filter(|&lane| fullness[lane] > 1.02 && could_leave(lane) > 0.1).collect()
    }

    /// Plays until no lane needs more time than it has, and returns the seconds that this took.
    fn seconds_until_all_fits(&mut self) -> f32 {
        let mut ticks = 0;
        while ticks < 4 * 120 && self.fullness().iter().any(|&share| share > 1.0) {
            self.run_a_tick();
            ticks += 1;
        }
        ticks as f32 / 4.0
    }
}

/// A random cluster, whose loads and machines change at random.
struct Story {
    world: World,
    random: Random,
    /// The regions that are rising, each with the factor by which it does in a tick, and the ticks that are left.
    rises: BTreeMap<usize, (f32, u32)>,
}

impl Story {
    fn new(seed: u64) -> Self {
        let mut random = Random(seed);
        let (lanes, busiest) = (3 + pick(&mut random, 14), between(&mut random, 0.1, 0.8));
        let mut region = || {
            let weights = Vec::from_iter((0..1 << pick(&mut random, 7)).map(|_| uniform(&mut random).powi(2)));
            let scale = between(&mut random, 0.01, busiest) / weights.iter().sum::<f32>();
            Vec::from_iter(weights.iter().map(|weight| weight * scale))
        };
        let regions = Vec::from_iter((0..lanes).map(|_| region()));
        let world = World::of_halls(&Vec::from_iter(regions.iter().map(Vec::as_slice)));
        let (has_checkpoints, creates_contexts) = (pick(&mut random, 3) == 0, pick(&mut random, 3) == 0);
        Self { world: World { seed, has_checkpoints, creates_contexts, ..world }, random, rises: BTreeMap::new() }
    }

    fn let_something_happen(&mut self) {
        let Self { world, random, rises } = self;
        let [lane, other] = [(); 2].map(|()| pick(random, world.shards.len()));
        let is_up = |lane: usize| world.shards[lane].lane == lane;
        let region = path(&format!("/region:{lane}"));
        match pick(random, 10) {
            0..=2 => {
                let now: f32 = world.rates.iter().filter(|(home, _)| region.contains(home)).map(|(_, rate)| rate).sum();
                let (then, ticks) = (CORE * 3.0 * uniform(random).powi(2), 1 << pick(random, 8));
                rises.insert(lane, ((then.max(1e3) / now).powf(1.0 / ticks as f32), ticks));
            }
            3 | 4 if !is_up(lane) => world.revive(lane),
            3 | 4 if lane != other && is_up(other) && world.shards.iter().filter(|it| it.lane == lane).count() == 1 => {
                world.kill(lane, other);
            }
            5 => world.hiccuping = Some(lane),
            6 => world.starved = Some(lane),
            7 => world.slow = Some(lane),
            8 => drop(world.immovable.insert([region, room(lane, 0)][pick(random, 2)].clone())),
            _ if world.moving.is_empty() && is_up(other) && shard_of(&world.map, &room(lane, 0)) != other => {
                world.relocate(&room(lane, 0), other, Why::Operator);
            }
            _ => {}
        }
    }

    /// The most ticks in a row for which a lane was overloaded beside one that had room.
    fn play(&mut self) -> u32 {
        let (mut spells, mut longest) = (vec![0; self.world.shards.len()], 0);
        for tick in 1..=4 * 100 {
            if tick % (4 * 12) == 0 {
                (0..=pick(&mut self.random, 3)).for_each(|_| self.let_something_happen());
            }
            self.rises.retain(|region, (factor, ticks)| {
                let region = path(&format!("/region:{region}"));
                let rates = self.world.rates.iter_mut().filter(|(home, _)| region.contains(home));
                rates.for_each(|(_, rate)| *rate *= *factor);
                *ticks -= 1;
                *ticks > 0
            });
            self.world.run_a_tick();
            let overloaded = self.world.needlessly_overloaded();
            for (lane, spell) in spells.iter_mut().enumerate() {
                *spell = if overloaded.contains(&lane) { *spell + 1 } else { 0 };
                longest = longest.max(*spell);
            }
        }
        longest
    }
}

#[test]
fn no_lane_stays_overloaded_while_another_has_room() {
    let spells = (0..400).map(|seed| (seed, Story::new(seed).play()));
    let broken = Vec::from_iter(spells.filter(|&(_, ticks)| ticks > MOST_TICKS).map(|(seed, ticks)| (seed, ticks / 4)));
    assert!(broken.is_empty(), "{} seeds break the rule, for so many seconds: {broken:?}", broken.len());
}

#[test]
fn a_festival_whose_calls_create_contexts_spreads() {
    let mut world = World { creates_contexts: true, ..World::of_halls(&[&[0.02; 20], &[], &[], &[], &[]]) };
    world.run(10);
    world.rates.values_mut().for_each(|rate| *rate *= 4.0);
    assert!(world.seconds_until_all_fits() <= 4.0);
}

#[test]
fn a_festival_on_a_machine_with_hiccups_spreads() {
    let mut world = World::of_halls(&[&[0.025; 20], &[], &[], &[], &[]]);
    world.run(10);
    world.hiccuping = Some(0);
    for _ in 0..10 {
        world.rates.values_mut().for_each(|rate| *rate *= 1.03);
        world.run_a_tick();
    }
    assert!((0.25..=7.0).contains(&world.seconds_until_all_fits()));
}

#[test]
fn a_failed_nodes_hot_room_leaves_the_lane_of_another_for_an_idle_one() {
    let mut world = World::of_halls(&[&[0.8], &[0.8], &[0.8], &[]]);
    world.run(10);
    world.kill(0, 1);
    assert!(world.seconds_until_all_fits() <= 3.0);
}

#[test]
fn survivors_that_can_only_just_carry_a_failed_nodes_work_share_it() {
    let mut world = World::of_halls(&[&[0.045; 14][..]; 5]);
    world.run(10);
    world.kill(0, 1);
    assert!(world.seconds_until_all_fits() <= 5.0);
}

#[test]
fn rooms_that_an_operator_has_put_together_are_parted_if_they_overload_their_lane() {
    let mut world = World::of_halls(&[&[0.3], &[0.3], &[]]);
    (0..2).for_each(|region| assert!(world.relocate(&room(region, 0), 2, Why::Operator)));
    world.run(20);
    world.rates.values_mut().for_each(|rate| *rate *= 2.0);
    assert!((0.25..=4.0).contains(&world.seconds_until_all_fits()));
}

#[test]
fn the_rooms_of_a_busy_owner_spread_if_its_calls_do_not_use_them() {
    let mut world = World::of_halls(&[&[0.06; 20], &[], &[], &[]]);
    world.rates.insert(path("/region:0"), 0.5 * CORE);
    world.self_contained.insert(path("/region:0"));
    assert!(world.seconds_until_all_fits() <= 3.0);
}

#[test]
fn a_room_that_is_too_hot_for_any_machine_comes_to_rest_on_a_fast_one() {
    for (slow, seed) in (0..3).flat_map(|slow| (0..4).map(move |seed| (slow, seed))) {
        let mut world = World { slow: Some(slow), seed, ..World::of_halls(&[&[2.0], &[], &[]]) };
        world.run(60);
        let moves = std::mem::take(&mut world.moves);
        assert!(moves.len() <= 4, "{moves:?}");
        assert_ne!(shard_of(&world.map, &room(0, 0)), slow);
        world.run(900);
        assert_eq!(world.moves, []);
    }
}
