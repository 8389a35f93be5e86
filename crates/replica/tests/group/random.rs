//! Every kind of fault at random, under load. `LOOM_SEEDS=1000..9000` runs other seeds than the usual few.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::catch_unwind;
use std::time::Duration;

use loom_replica::{FlushMark, Occasion, RecoveryStatus, Replication, Settings};
use loom_units::{LogIndex, NodeId, Random};

use crate::disk::DataDirectory;
use crate::world::{Machine, NODES, Node, World, id, number, small_settings};

const KINDS_OF_FAULT: u64 = 24;
/// More kinds, which only the tests that name them use.
const CHANGE_OF_MACHINE: u64 = 24;
const SALVAGE: u64 = 25;
const USED_UP_DISK: u64 = 26;
const LULL: u64 = 27;
const OTHER_GUARD: u64 = 28;
const PREPARE_DECLARATION: u64 = 29;
const DELIVER_DECLARATION: u64 = 30;
const REWIND_AND_REBOOT: u64 = 31;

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

#[test]
fn no_confirmed_write_is_lost_when_nodes_return_to_earlier_machines() {
    for_each_seed(|seed| play_among_others(seed, &[CHANGE_OF_MACHINE; 3]));
}

#[test]
fn no_confirmed_write_is_lost_when_disks_from_before_a_salvage_return() {
    for_each_seed(|seed| play_among_others(seed, &[SALVAGE, CHANGE_OF_MACHINE, CHANGE_OF_MACHINE, CHANGE_OF_MACHINE]));
}

#[test]
fn no_confirmed_write_is_lost_when_power_fails_while_disks_are_used_up() {
    for_each_seed(|seed| {
        let rarer = [15, 18, CHANGE_OF_MACHINE, SALVAGE][seed as usize / 8 % 4];
        play_among_others(seed, &[USED_UP_DISK, USED_UP_DISK, 2, 3, 3, 3, 9, 10, LULL, rarer])
    });
}

#[test]
fn no_confirmed_write_is_lost_when_full_disks_from_before_a_salvage_return() {
    const FAULTS: [u64; 10] =
        [SALVAGE, CHANGE_OF_MACHINE, CHANGE_OF_MACHINE, CHANGE_OF_MACHINE, USED_UP_DISK, USED_UP_DISK, 3, 3, 9, 10];
    for_each_seed(|seed| play_among_others(seed, &FAULTS));
}

#[test]
fn no_confirmed_write_is_lost_when_power_fails_while_disks_fail_every_write() {
    for_each_seed(|seed| {
        let rarer = [15, 18, CHANGE_OF_MACHINE, SALVAGE][seed as usize / 8 % 4];
        play_among_others(seed, &[7, 7, 0, 2, 3, 3, 3, 9, 10, 10, 19, rarer])
    });
}

#[test]
fn no_confirmed_write_is_lost_while_segments_are_renewed() {
    for_each_seed(|seed| {
        let settings = Settings { erase_within: Duration::from_secs(2 << (seed / 8 % 3)), ..small_settings() };
        play_under(settings, seed, &Vec::from_iter(0..KINDS_OF_FAULT), 3000)
    });
}

#[test]
fn no_confirmed_write_is_lost_when_nodes_change_between_two_rollback_guards() {
    const FAULTS: [u64; 12] = [OTHER_GUARD, OTHER_GUARD, OTHER_GUARD, 0, 5, 9, 10, 10, 15, 19, 20, LULL];
    for_each_seed(|seed| play_with(seed, &FAULTS, 1000 << (seed / 8 % 3)));
}

#[test]
fn no_confirmed_write_is_lost_when_declarations_come_late_and_disks_are_rewound_unseen() {
    for_each_seed(|seed| {
        let declarations = [PREPARE_DECLARATION, DELIVER_DECLARATION, DELIVER_DECLARATION];
        let faults = [&declarations[..], &[REWIND_AND_REBOOT, REWIND_AND_REBOOT, 0, 2, 3, 5, 9, 19, 20]].concat();
        play_with(seed, &faults, 2000 << (seed / 8 % 3))
    });
}

/// These faults, a few others, cuts and healing.
fn play_among_others(seed: u64, faults: &[u64]) -> World {
    let mut random = Random(!seed);
    let others = (0..2 + random.below(8)).map(|_| random.below(KINDS_OF_FAULT));
    let faults: Vec<_> = others.chain([5, 20, 20]).chain(faults.iter().copied()).collect();
    play_with(seed, &faults, 300 << random.below(4))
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
    /// The machines that each node has left.
    earlier_machines: Vec<Vec<Machine>>,
    /// Those of `lost` that have changed machines, and may trust themselves wrongly. Each must get beyond this entry.
    moved: BTreeMap<usize, LogIndex>,
    /// The nodes whose disks are used up. Healing leaves them so.
    used_up: BTreeSet<usize>,
    /// The rollback guard that each node is not using.
    other_guards: [Option<FlushMark>; NODES],
    /// The nodes whose disks have ever been lost, and which the other guard may therefore misjudge.
    ever_lost: BTreeSet<usize>,
    /// Each declaration that is on its way: to whom, on what occasion, and of whom.
    declarations: Vec<(usize, Occasion, Vec<NodeId>)>,
    tolerance: usize,
}

fn play(seed: u64) -> World {
    play_with(seed, &Vec::from_iter(0..KINDS_OF_FAULT), 3000)
}

fn play_with(seed: u64, faults: &[u64], most_steps_between: u64) -> World {
    play_under(small_settings(), seed, faults, most_steps_between)
}

fn play_under(mut settings: Settings, seed: u64, faults: &[u64], most_steps_between: u64) -> World {
    let voters = [5, 5, 5, 5, 5, 5, 3, 1][seed as usize % 8];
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
    let (lost, moved, earlier_machines) = (BTreeSet::new(), BTreeMap::new(), vec![Vec::new(); NODES]);
    let (used_up, tolerance) = (BTreeSet::new(), voters / 2);
    let (other_guards, ever_lost, declarations) = Default::default();
    let mut mischief = Mischief {
        world,
        lost,
        old_directories,
        earlier_machines,
        moved,
        used_up,
        other_guards,
        ever_lost,
        declarations,
        tolerance,
    };
    for round in 0..80 {
        mischief.strike(faults);
        if let Some(best) = mischief.world.best_stopped((0..NODES).filter(|_| round % 8 == 7)) {
            let has_all = mischief.world.has_all_confirmed(&best);
            assert!(has_all || !best.doubts.is_empty(), "a rescue would lose a write in silence");
        }
        let steps = mischief.world.random.below(most_steps_between) >> mischief.world.random.below(8);
        mischief.load(steps);
    }
    mischief.make_room();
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
                self.name_heir(node);
            }
            self.world.step();
        }
    }

    /// In two terms of three, the leader has an heir.
    fn name_heir(&mut self, node: usize) {
        let Some(replica) = &mut self.world.nodes[node].replica else { return };
        let Some(term) = replica.serving_term().filter(|term| term.0 % 3 != 0) else { return };
        let followers: Vec<_> = replica.members().voters.iter().copied().filter(|&it| it != id(node)).collect();
        replica.name_heir(followers.get(term.0 as usize % followers.len().max(1)).copied());
    }

    fn strike(&mut self, faults: &[u64]) {
        let world = &mut self.world;
        // A guard that has missed a replica's removal takes the node's next replica for an old one.
        (0..NODES).filter(|&node| !world.members.contains(id(node))).for_each(|node| self.other_guards[node] = None);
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
            18 => world.declare_lost(&Vec::from_iter(0..NODES), &[voter]),
            19 => (0..NODES).for_each(|node| world.start(node)),
            CHANGE_OF_MACHINE => self.change_machine(node),
            SALVAGE => self.salvage(),
            USED_UP_DISK if self.used_up.len() == self.tolerance => self.make_room(),
            USED_UP_DISK => {
                world.use_up_disk(node, true);
                self.used_up.insert(node);
            }
            OTHER_GUARD => self.change_guard(node),
            PREPARE_DECLARATION => self.prepare_declaration(),
            DELIVER_DECLARATION => {
                for (told, occasion, lost) in &self.declarations {
                    if world.nodes[*told].replica.is_some() && world.random.below(8) > 0 {
                        world.replica(*told).declare_lost(now, *occasion, lost);
                    }
                }
            }
            REWIND_AND_REBOOT => {
                if self.may_lose(node) {
                    self.world.power_off(node);
                    self.world.restart_with(node, self.old_directories[node].clone());
                }
            }
            LULL => {
                self.heal();
                self.world.write(1);
            }
            _ => self.heal(),
        }
    }

    /// Counts the node's disk as lost, unless the group would not tolerate that.
    fn may_lose(&mut self, node: usize) -> bool {
        let world = &self.world;
        self.moved.retain(|&node, goal| {
            let views = world.nodes[node].replica.as_ref().zip(world.leader());
            !views.is_some_and(|(replica, leader)| {
                let (own, lead) = (replica.view(world.now), world.view(leader));
                let is_healthy = lead.replicas.iter().any(|it| {
                    (it.node, it.healthy) == (id(node), true)
                        && own.replicas.iter().any(|own| own.generation == it.generation)
                });
                is_healthy && own.applied == own.committed && own.applied > *goal
            })
        });
        self.lost.retain(|&node| {
            let disk = &world.nodes[node].disk;
            let is_sound = disk.log_jobs.borrow().is_empty() && disk.directory.borrow().rotten_segments.is_empty();
            self.moved.contains_key(&node)
                || !(is_sound && world.recovery_status(node) == Some(RecoveryStatus::Trusted))
        });
        if self.lost.len() == self.tolerance {
            return false;
        }
        self.lost.insert(node);
        self.ever_lost.insert(node);
        true
    }

    /// The node's disk counts as lost until it has caught up, even if it trusts itself.
    fn note_move(&mut self, node: usize) {
        let ever_flushed = |node: &Node| node.disk.ever_flushed.borrow().last().map(|(index, _)| *index);
        self.moved.insert(node, self.world.nodes.iter().filter_map(ever_flushed).max().unwrap_or_default());
    }

    /// Restarts the node with the same disk, and its other guard directory.
    fn change_guard(&mut self, node: usize) {
        if self.ever_lost.contains(&node) {
            if !self.may_lose(node) {
                return;
            }
            self.note_move(node);
        }
        self.world.stop(node);
        self.other_guards[node] = self.world.nodes[node].disk.rollback_guard.replace(self.other_guards[node]);
        self.world.start(node);
    }

    /// An operator gives up the voters that are down, as far as the group tolerates that, and reads how the others stand.
    fn prepare_declaration(&mut self) {
        let mut down: Vec<_> = self.world.members.voters.clone();
        down.retain(|&node| self.world.nodes[number(node)].replica.is_none() && self.may_lose(number(node)));
        let running = self.world.nodes.iter().enumerate().filter_map(|(node, it)| Some((node, it.replica.as_ref()?)));
        self.declarations.extend(running.map(|(node, replica)| (node, replica.occasion(), down.clone())));
    }

    /// Moves the node to a spare machine, with an empty disk or a copy of its own, or back to one that it has left.
    fn change_machine(&mut self, node: usize) {
        if !self.may_lose(node) {
            return;
        }
        let (world, earlier) = (&mut self.world, &mut self.earlier_machines[node]);
        let machine = match world.random.below(4) {
            _ if !earlier.is_empty() && world.random.below(3) > 0 => {
                earlier.swap_remove(world.random.below(earlier.len() as u64) as usize)
            }
            0 => Machine { directory: world.directory(node), rollback_guard: None },
            _ => Machine::default(),
        };
        self.note_move(node);
        self.earlier_machines[node].push(self.world.change_machine(node, machine));
    }

    /// A majority goes on alone for a while, and then moves to spare machines. The rest is salvaged, as an earlier release could.
    fn salvage(&mut self) {
        if self.tolerance == 0 || self.world.random.below(4) > 0 {
            return;
        }
        self.make_room();
        self.heal();
        self.world.write(1);
        self.world.run(300);
        self.world.settle();
        let mut voters: Vec<_> = self.world.members.voters.iter().copied().map(number).collect();
        let turns = self.world.random.below(voters.len() as u64) as usize;
        voters.rotate_left(turns);
        let (survivors, others) = voters.split_at(self.tolerance);
        // With rot that nothing has read yet, every disk of the group might be lost.
        if survivors.iter().any(|&node| !self.world.directory(node).rotten_segments.is_empty()) {
            return;
        }
        self.world.cut(survivors);
        let steps = self.world.random.below(6000);
        self.load(steps);
        survivors.iter().for_each(|&node| self.world.kill(node));
        for &node in others {
            self.earlier_machines[node].push(self.world.change_machine(node, Machine::default()));
        }
        // What the lost disks have said must not rebuild the spare ones.
        self.world.loses = Box::new(|_, _, _| true);
        self.world.run(2100);
        others.iter().for_each(|&node| drop(self.world.change_machine(node, Machine::default())));
        self.heal();
        self.world.salvage();
        self.world.write(1);
        self.world.settle();
        self.moved.retain(|node, _| !voters.contains(node));
    }

    fn lose_disk(&mut self, node: usize) {
        if !self.may_lose(node) {
            return;
        }
        let world = &mut self.world;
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

    fn make_room(&mut self) {
        std::mem::take(&mut self.used_up).into_iter().for_each(|node| self.world.use_up_disk(node, false));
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
