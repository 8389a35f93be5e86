//! The random part of a run: traffic, moves and faults, within what the promises tolerate.
//!
//! The promises allow any number of machines to stop, but only two to be *lost*: gone for good, or back with an old,
//! empty or damaged disk and not yet caught up. In a gentle run every fault counts towards those two, and then no
//! event may wait 10 s.

mod faults;
mod targeted;

use std::time::Duration;

use loom_protocol::Outcome;
use loom_units::{Moment, Random, ShardId};
use serde_json::json;

use self::faults::Sequel;
use crate::cluster::node_name;
use crate::dice::{Dice, micros, ms};
use crate::plan::Plan;
use crate::simulation::{Simulation, TICK};
use crate::violation::{Violation, demand};
use crate::workloads::Workload;

/// Longer than a node remembers the clock of another.
const ABSENCE: Duration = ms(12_000);
const MAX_WAIT: Duration = ms(10_000);

pub(crate) struct Nemesis<'a, W: Workload> {
    simulation: &'a mut Simulation<W>,
    plan: &'a Plan,
    sequels: Vec<(Moment, Sequel)>,
    /// The nodes that count as lost, each until at least this time.
    lost: Vec<(usize, Moment)>,
    wrong_clocks: Vec<usize>,
    random: Random,
}

impl<'a, W: Workload> Nemesis<'a, W> {
    pub(crate) fn new(simulation: &'a mut Simulation<W>, plan: &'a Plan) -> Self {
        let random = simulation.random.fork();
        Self { simulation, plan, sequels: Vec::new(), lost: Vec::new(), wrong_clocks: Vec::new(), random }
    }

    pub(crate) fn blow(mut self) -> Result<(), Violation> {
        self.simulation.has_faults = true;
        if let Some(node) = self.plan.absent {
            self.simulation.cluster.kill(node);
            self.lost.push((node, Moment::NEVER));
            self.simulation.run_for(ABSENCE)?;
        }
        let clients: Vec<_> = (0..self.plan.clients).map(|_| self.add_client()).collect();
        let end = self.now() + self.plan.duration;
        while self.now() < end {
            clients.iter().for_each(|&client| self.play(client));
            if self.every(self.plan.move_interval) {
                self.move_something();
            }
            if self.plan.retirement_interval.is_some_and(|interval| self.every(interval))
                && let Some(shard) = self.busy_shard()
            {
                self.simulation.cluster.retire(shard);
            }
            if self.every(ms(2000)) {
                self.look_around();
            }
            if W::HAS_DEAD_LETTERS && self.every(ms(100)) {
                self.retry_dead_letter();
            }
            if W::HAS_TASKS && self.every(ms(100)) {
                self.retry_parked_task();
            }
            if self.every(ms(500)) {
                let node = self.any_node();
                self.simulation.cluster.back_up(node);
            }
            let now = self.now();
            let due: Vec<_> = self.sequels.extract_if(.., |(at, _)| *at <= now).collect();
            let strikes = !self.plan.faults.is_empty() && self.every(self.plan.fault_interval);
            if strikes || due.iter().any(|(_, sequel)| matches!(sequel, Sequel::TargetedRound(..))) {
                self.stir_up(&clients)?;
            }
            if strikes {
                let (fault, node) = (self.random.pick(&self.plan.faults), self.victim());
                let lasts = self.random.between(ms(40), self.plan.longest_fault);
                self.strike(fault, node, lasts);
            }
            due.into_iter().for_each(|(_, sequel)| self.follow(sequel));
            self.plan.images_in_term.into_iter().for_each(|bytes| self.cut_checkpoints_short(bytes));
            self.simulation.run_for(TICK)?;
            let full_tails = self.simulation.cluster.full_tails();
            self.simulation.cluster.cases.add("tick with a full tail", full_tails);
            if self.plan.is_gentle && self.every(ms(100)) {
                self.check_waits()?;
            }
        }
        // A process that was asked to stop does so, healed or not.
        let stopping =
            std::mem::take(&mut self.sequels).into_iter().filter(|(_, sequel)| matches!(sequel, Sequel::Kill(_)));
        stopping.for_each(|(_, sequel)| self.follow(sequel));
        Ok(())
    }

    fn add_client(&mut self) -> usize {
        let client = self.simulation.add_client(None);
        if self.plan.gives_up && !self.random.one_in(4) {
            self.simulation.give_up_when_declined(client);
        }
        client
    }

    /// Has events and a move under way, so that the fault that follows falls somewhere among their steps.
    fn stir_up(&mut self, clients: &[usize]) -> Result<(), Violation> {
        clients.iter().for_each(|&client| self.submit_some(client));
        if self.random.one_in(2) {
            self.move_something();
        }
        let wait = self.random.between(micros(500), ms(10) + self.plan.shape.latency * 20);
        self.simulation.run_for(wait)
    }

    /// As often as not, the leader of a shard that has work.
    fn victim(&mut self) -> usize {
        let busy = self.busy_shard().filter(|_| self.random.one_in(2));
        busy.and_then(|shard| self.simulation.cluster.leader(shard)).unwrap_or_else(|| self.any_node())
    }

    /// One that lately decided an event.
    fn busy_shard(&mut self) -> Option<ShardId> {
        let endings = self.simulation.exchanges.iter().rev().filter_map(|exchange| exchange.ending.as_ref());
        let shards = endings.filter_map(|(_, outcome)| match outcome {
            Outcome::Ok(stamp, _) | Outcome::Rejected(stamp, _) => Some(ShardId(stamp.shard)),
            Outcome::Error(_) => None,
        });
        self.random.any(shards.take(16))
    }

    fn submit_some(&mut self, client: usize) {
        for _ in 0..=self.random.index(self.plan.pipeline) {
            if self.simulation.clients[client].open_calls() < self.plan.pipeline {
                let event = self.simulation.workload.draw();
                self.simulation.submit(client, event);
            }
        }
    }

    fn play(&mut self, client: usize) {
        if self.every(self.plan.event_interval) {
            self.submit_some(client);
        }
        if self.every(ms(500)) {
            self.simulation.repeat(client);
        }
        if self.every(ms(2000)) {
            self.simulation.wander(client);
        }
    }

    fn move_something(&mut self) {
        let (context, asked, to) = (self.simulation.workload.draw_context(), self.any_node(), self.any_node());
        self.simulation.ask(asked, "move", json!({"context": context, "node": node_name(to)}));
    }

    fn look_around(&mut self) {
        let endpoint = self.random.pick(&["status", "where", "tree", "top", "waits", "moves", "failovers", "inspect"]);
        let (context, asked) = (self.simulation.workload.draw_context(), self.any_node());
        self.simulation.ask(asked, endpoint, json!({"context": context}));
    }

    /// Asks two nodes at once to retry the same one, and then for a new listing.
    fn retry_dead_letter(&mut self) {
        let nodes = [self.any_node(), self.any_node()];
        if let Some(id) = self.random.any(self.simulation.operator.dead_letters.iter().cloned()) {
            for node in nodes {
                self.simulation.ask(node, "dead-letters/retry", json!({"ids": [id]}));
            }
        }
        self.simulation.ask(nodes[0], "dead-letters", json!({"limit": 100}));
    }

    /// The same for a parked task.
    fn retry_parked_task(&mut self) {
        let nodes = [self.any_node(), self.any_node()];
        if let Some(id) = self.random.any(self.simulation.operator.parked_tasks.iter().cloned()) {
            for node in nodes {
                self.simulation.ask(node, "tasks/retry", json!({"ids": [id], "even_if_orphaned": true}));
            }
        }
        self.simulation.ask(nodes[0], "tasks", json!({"limit": 100}));
    }

    fn check_waits(&self) -> Result<(), Violation> {
        let oldest = self.simulation.exchanges.iter().find(|exchange| exchange.ending.is_none());
        oldest.map_or(Ok(()), |oldest| demand("waits", self.now() - oldest.sent <= MAX_WAIT, || format!("{oldest}")))
    }

    fn later(&mut self, wait: Duration, sequel: Sequel) {
        self.sequels.push((self.now() + wait, sequel));
    }

    /// True about once in each `interval`, if asked at every tick.
    fn every(&mut self, interval: Duration) -> bool {
        self.random.below(interval.as_micros() as u64) < TICK.as_micros() as u64
    }

    fn any_node(&mut self) -> usize {
        self.random.index(self.simulation.cluster.size())
    }

    fn now(&self) -> Moment {
        self.simulation.cluster.time()
    }
}
