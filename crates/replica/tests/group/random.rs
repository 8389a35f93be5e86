//! Every kind of fault at random, under load. `LOOM_SEEDS=1000..9000` runs other seeds than the usual few.

use std::collections::BTreeSet;
use std::panic::catch_unwind;

use loom_replica::{RecoveryStatus, Replication};
use loom_units::Random;

use crate::disk::DataDirectory;
use crate::world::{NODES, World, id, number, small_settings};

const KINDS_OF_FAULT: u64 = 24;

#[test]
fn no_confirmed_write_is_lost_and_the_group_recovers() {
    for_each_seed(play);
}

/// A few kinds of fault, often and in quick succession, reach states that an even mix hardly ever does.
#[test]
fn no_confirmed_write_is_lost_under_a_few_kinds_of_fault() {
    for_each_seed(|seed| {
        let mut random = Random(!seed);
        let mut faults: Vec<_> = (0..2 + random.below(6)).map(|_| random.below(KINDS_OF_FAULT)).collect();
        // Losing a disk, replacing a replica and healing are always among them.
        faults.extend([10, 15, 20]);
        play_with(seed, &faults, 300 << random.below(4))
    });
}

fn for_each_seed(play: fn(u64) -> World) {
    let seeds = std::env::var("LOOM_SEEDS").unwrap_or_else(|_| "0..60".into());
    let (first, end) = seeds.split_once("..").expect("LOOM_SEEDS is a range");
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let failed: Vec<u64> = seeds.filter(|seed| catch_unwind(|| play(*seed)).is_err()).collect();
    assert_eq!(failed, [0; 0], "these seeds failed");
}

#[test]
fn a_seed_reproduces_its_run() {
    let (first, second) = (play(7), play(7));
    assert_eq!((first.confirmed, first.sent), (second.confirmed, second.sent));
}

#[cfg(feature = "planted")]
#[test]
fn planted_bugs_are_caught() {
    use loom_replica::planted::{Bug, plant};
    for bug in [Bug::CommitOnTwo, Bug::SkippedFlush, Bug::WipedNodeVotes, Bug::DroppedSegment, Bug::EarlyTrim] {
        plant(Some(bug));
        let caught = (0..2000).find(|seed| catch_unwind(|| play(*seed)).is_err());
        println!("{bug:?} was caught by seed {caught:?}");
        assert!(caught.is_some());
    }
}

struct Mischief {
    world: World,
    /// The nodes whose disks were lost, and that have not caught up.
    lost: BTreeSet<usize>,
    old_directories: Vec<DataDirectory>,
    tolerance: usize,
}

fn play(seed: u64) -> World {
    play_with(seed, &Vec::from_iter(0..KINDS_OF_FAULT), 3000)
}

fn play_with(seed: u64, faults: &[u64], most_steps_between: u64) -> World {
    let voters = [5, 5, 5, 5, 5, 5, 3, 1][seed as usize % 8];
    let mut settings = small_settings();
    if seed.is_multiple_of(3) {
        settings.replication = Replication::Eager;
    }
    if seed.is_multiple_of(5) {
        settings.retained_log_bytes = usize::MAX / 8;
    }
    let mut world = World::founding(seed, voters, settings);
    world.unreliability = world.random.below(3) * 4;
    world.settle();
    let old_directories = (0..NODES).map(|node| world.directory(node)).collect();
    let mut mischief = Mischief { world, lost: BTreeSet::new(), old_directories, tolerance: voters / 2 };
    for _ in 0..80 {
        mischief.strike(faults);
        let steps = mischief.world.random.below(most_steps_between) >> mischief.world.random.below(8);
        mischief.load(steps);
    }
    mischief.heal();
    let mut world = mischief.world;
    world.write(5);
    world.run(300);
    world.settle();
    assert_eq!(world.members.voters.len(), voters);
    world
}

impl Mischief {
    fn load(&mut self, steps: u64) {
        for _ in 0..steps {
            if self.world.random.below(3) == 0 {
                let node = self.world.random.below(NODES as u64) as usize;
                self.world.propose(node);
            }
            self.world.step();
        }
    }

    fn strike(&mut self, faults: &[u64]) {
        let world = &mut self.world;
        let any = world.random.below(NODES as u64) as usize;
        let voter = number(world.members.voters[world.random.below(world.members.voters.len() as u64) as usize]);
        let (leader, now) = (world.leader(), world.now);
        let node = [any, voter, voter, leader.unwrap_or(voter)][world.random.below(4) as usize];
        match faults[world.random.below(faults.len() as u64) as usize] {
            0 => world.kill(node),
            1 => {
                world.kill(node);
                world.refuse(node);
            }
            2 => {
                world.power_off(node);
                world.start(node);
            }
            3 => {
                let by_power = world.random.below(2) == 0;
                (0..NODES).for_each(|node| if by_power { world.power_off(node) } else { world.kill(node) });
                (0..NODES).for_each(|node| world.start(node));
            }
            4 => world.nodes[node].is_paused = true,
            5 => world.cut(&[node, voter]),
            6 => {
                let links = world.random.next_u64() & world.random.next_u64();
                world.loses = Box::new(move |from, to, _| links >> (from * NODES + to) & 1 == 1);
            }
            7 => world.nodes[node].is_full = true,
            8 => world.nodes[node].flush_steps = 1 << world.random.below(11),
            9 => self.old_directories[node] = world.directory(node),
            10..=13 => self.lose_disk(node),
            14 => drop(leader.map(|leader| world.replica(leader).transfer_leadership(now, None))),
            15 | 16 => drop(leader.map(|leader| world.replica(leader).replace_replica(id(voter), id(any)))),
            17 => _ = leader.zip(world.members.learner).map(|(leader, new)| world.replica(leader).remove_replica(new)),
            18 if world.nodes[node].replica.is_some() => world.replica(node).declare_lost(&[id(voter)]),
            19 => (0..NODES).for_each(|node| world.start(node)),
            _ => self.heal(),
        }
    }

    fn lose_disk(&mut self, node: usize) {
        let world = &mut self.world;
        self.lost.retain(|&node| {
            let disk = &world.nodes[node].disk;
            let is_sound = disk.log_jobs.borrow().is_empty() && disk.directory.borrow().rotten_segments.is_empty();
            !(is_sound && world.recovery_status(node) == Some(RecoveryStatus::Trusted))
        });
        if self.lost.len() == self.tolerance {
            return;
        }
        self.lost.insert(node);
        match world.random.below(4) {
            0 => world.restart_with(node, DataDirectory::default()),
            1 => world.restart_with(node, self.old_directories[node].clone()),
            2 => {
                let old = self.old_directories[node].clone();
                world.restart_with(
                    node,
                    DataDirectory { segments: old.segments, record: old.record, ..world.directory(node) },
                );
            }
            _ => world.nodes[node].disk.directory.borrow_mut().rot(),
        }
    }

    fn heal(&mut self) {
        self.world.cut(&[]);
        for node in 0..NODES {
            self.world.start(node);
            let state = &mut self.world.nodes[node];
            (state.is_paused, state.is_full, state.flush_steps) = (false, false, 2);
            // Rot is only found by reading.
            if state.replica.is_some() {
                drop(self.world.replica(node).pages().keys(&[], None, usize::MAX));
            }
        }
    }
}
