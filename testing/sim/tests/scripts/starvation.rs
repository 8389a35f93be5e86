//! Lanes that are kept from their cores, and the respite that their heirs give them.

use loom_sim::workloads::{Grove, GroveEvent, Step};
use loom_sim::{EventHandle, Shape, Simulation, Violation};
use loom_units::{Moment, ShardId};

use crate::stage::*;

const BRANCHES: [&str; 5] =
    ["/branch:b", "/branch:a/branch:c", "/branch:a/branch:d", "/branch:b/branch:c", "/branch:b/branch:d"];
const CLIENTS_OF_A_BRANCH: usize = 20;

/// Five nodes, each with a branch that takes a fifth of its time.
struct Play {
    grove: Simulation<Grove>,
    shards: Vec<ShardId>,
    clients: Vec<[usize; CLIENTS_OF_A_BRANCH]>,
    /// The nodes whose branches get only half of those calls.
    quiet: &'static [usize],
    open: Vec<(EventHandle, Moment)>,
}

impl Play {
    fn new(seed: u64, quiet: &'static [usize]) -> Result<Self, Violation> {
        let mut shape = Shape::of(5);
        shape.tuning.stopwatch = Some(loom_sim::stopwatch);
        shape.tuning.thread_meter = Some(loom_sim::thread_meter);
        let mut grove = Simulation::<Grove>::found(&shape, seed)?;
        grove.cluster.excuses_stalls = true;
        let (mut clients, mut shards) = (Vec::new(), Vec::new());
        for (node, branch) in BRANCHES.into_iter().enumerate() {
            grove.place(&path(branch), node)?;
            shards.push(grove.shard_of(GroveEvent::Run(path(branch), vec![Step::Add(1)]))?);
            clients.push([(); CLIENTS_OF_A_BRANCH].map(|()| grove.add_client(Some(node))));
        }
        grove.cluster.slow_down("run", ms(2));
        let mut this = Self { grove, shards, clients, quiet, open: Vec::new() };
        this.run(8000)?;
        assert_eq!(this.leaders(), AT_HOME);
        Ok(this)
    }

    /// The node then gets a quarter of the time that it asks for.
    fn starve(&mut self, node: usize) {
        self.grove.cluster.starve(node, 3);
    }

    /// Calls each branch every 10 ms, and returns the longest wait in ms.
    fn run(&mut self, for_ms: usize) -> Result<u128, Violation> {
        let (grove, mut longest) = (&mut self.grove, 0);
        for step in 0..for_ms / 10 {
            for node in (0..5).filter(|node| step % 2 == 0 || !self.quiet.contains(node)) {
                let (branch, clients) = (BRANCHES[node], &self.clients[node]);
                let event = GroveEvent::Run(path(branch), vec![Step::Add(1)]);
                self.open.push((grove.submit(clients[step % CLIENTS_OF_A_BRANCH], event), grove.cluster.time()));
            }
            grove.run_for(ms(10))?;
            self.open.retain(|&(call, _)| grove.outcome(call).inspect(|it| assert!(committed(it), "{it:?}")).is_none());
            longest = longest.max(self.open.first().map_or(0, |&(_, sent)| (grove.cluster.time() - sent).as_millis()));
        }
        Ok(longest)
    }

    fn leaders(&self) -> [Option<usize>; 5] {
        std::array::from_fn(|node| self.grove.cluster.leader(self.shards[node]))
    }

    /// Starves the node, and returns the one that leads in its place.
    fn begin_respite(&mut self, node: usize) -> Result<usize, Violation> {
        self.starve(node);
        self.run(3000)?;
        Ok(self.leaders()[node].filter(|&host| host != node).expect("the shard has been handed over"))
    }
}

const AT_HOME: [Option<usize>; 5] = [Some(0), Some(1), Some(2), Some(3), Some(4)];

#[test]
fn a_starved_lane_is_rid_of_its_shard_within_3_s_and_has_it_back_after_24() -> Verdict {
    let mut play = Play::new(1, &[])?;
    let engines = play.grove.cluster.engines_started();
    let host = play.begin_respite(2)?;
    let mut wait = play.run(20_000)?;
    assert_eq!(play.leaders()[2], Some(host));
    play.grove.cluster.starve(2, 0);
    wait = wait.max(play.run(6000)?);
    assert_eq!((play.leaders(), play.grove.cluster.engines_started()), (AT_HOME, engines + 2));
    assert!(wait < 200, "{wait} ms");
    play.grove.finish()
}

#[test]
fn no_shard_is_handed_over_when_all_machines_are_starved_at_once() -> Verdict {
    for (seed, quiet) in [(1, &[][..]), (2, &[]), (3, &[0, 1, 3, 4])] {
        let mut play = Play::new(seed, quiet)?;
        let engines = play.grove.cluster.engines_started();
        (0..5).for_each(|node| play.starve(node));
        let wait = play.run(6000)?;
        let handovers = play.grove.cluster.engines_started() - engines;
        println!("seed {seed}: {handovers} handovers, and a wait of {wait} ms");
        assert!(handovers == 0 && wait < 500, "{:?}", play.leaders());
        play.grove.finish()?;
    }
    Ok(())
}

/// The three moments are during the notice, about at the handover, and after it.
#[test]
fn either_end_of_a_respite_may_be_killed() -> Verdict {
    let host = Play::new(1, &[])?.begin_respite(2)?;
    for (killed, after_ms) in [2, host].into_iter().flat_map(|node| [1500, 1900, 4000].map(|it| (node, it))) {
        let mut play = Play::new(1, &[])?;
        play.starve(2);
        play.run(after_ms)?;
        play.grove.cluster.kill(killed);
        let wait = play.run(3000)?;
        assert!(wait < 1500, "{wait} ms, with n{killed} killed after {after_ms}");
        play.grove.finish()?;
    }
    Ok(())
}
