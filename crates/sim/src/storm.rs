//! The random part of a run: traffic, moves and faults, within what the promises tolerate.
//!
//! The promises allow any number of machines to stop, but only two to be *lost*: gone for good, or back with an old,
//! empty or damaged disk and not yet caught up. In a gentle storm every fault counts towards those two, and then no
//! event may wait 10 s.

use std::time::Duration;

use loom_lane::RequestId;
use loom_units::{Moment, Random};
use serde_json::json;

use crate::cluster::{Harm, MAX_NODES, Weather, node_name};
use crate::dice::{Dice, ms};
use crate::plan::{Fault, Plan};
use crate::simulation::{Simulation, TICK};
use crate::trace::trace;
use crate::verdict::{Violation, demand};
use crate::workloads::Workload;

const TOLERATED: usize = 2;
const LONGEST_WAIT: Duration = ms(10_000);
const YEAR_MS: i64 = 365 * 24 * 3600 * 1000;
const HARMS: [Harm; 8] =
    [Harm::Wipe, Harm::Wipe, Harm::Rewind, Harm::Rewind, Harm::TornLog, Harm::OldPages, Harm::BrokenStore, Harm::Rot];

/// The second half of a fault.
enum Sequel {
    Start(usize),
    Kill(usize),
    Wake(usize),
    Reconnect(Vec<(usize, usize)>),
    ClearWeather,
    MendDisk(usize),
    MendClock(usize),
    Cool(usize),
    DeclareLost(usize),
    /// If the drain of this node, in this life, has succeeded.
    StopDrained(usize, u32, RequestId),
}

pub(crate) struct Storm<'a, W: Workload> {
    simulation: &'a mut Simulation<W>,
    plan: &'a Plan,
    sequels: Vec<(Moment, Sequel)>,
    /// The nodes that count as lost, each until at least this time.
    lost: Vec<(usize, Moment)>,
    wrong_clocks: Vec<usize>,
    random: Random,
}

impl<'a, W: Workload> Storm<'a, W> {
    pub(crate) fn new(simulation: &'a mut Simulation<W>, plan: &'a Plan) -> Self {
        let random = simulation.random.fork();
        Self { simulation, plan, sequels: Vec::new(), lost: Vec::new(), wrong_clocks: Vec::new(), random }
    }

    pub(crate) fn blow(mut self) -> Result<(), Violation> {
        self.simulation.is_stormy = true;
        let clients: Vec<_> = (0..self.plan.clients).map(|_| self.simulation.add_client(None)).collect();
        let end = self.now() + self.plan.duration;
        while self.now() < end {
            clients.iter().for_each(|&client| self.play(client));
            if self.every(self.plan.move_interval) {
                self.move_something();
            }
            if self.every(ms(2000)) {
                self.look_around();
            }
            if self.every(ms(500)) {
                let node = self.any_node();
                self.simulation.cluster.back_up(node);
            }
            if !self.plan.faults.is_empty() && self.every(self.plan.fault_interval) {
                let fault = self.random.pick(&self.plan.faults);
                self.strike(fault);
            }
            let now = self.now();
            let due: Vec<_> = self.sequels.extract_if(.., |(at, _)| *at <= now).collect();
            due.into_iter().for_each(|(_, sequel)| self.follow(sequel));
            self.simulation.run_for(TICK)?;
            if self.plan.is_gentle && self.every(ms(100)) {
                self.check_waits()?;
            }
        }
        // A process that was asked to stop does so, storm or not.
        let stopping =
            std::mem::take(&mut self.sequels).into_iter().filter(|(_, sequel)| matches!(sequel, Sequel::Kill(_)));
        stopping.for_each(|(_, sequel)| self.follow(sequel));
        Ok(())
    }

    fn play(&mut self, client: usize) {
        if self.every(self.plan.event_interval) {
            for _ in 0..=self.random.index(self.plan.pipeline) {
                if self.simulation.clients[client].open_calls() < self.plan.pipeline {
                    let event = self.simulation.workload.draw();
                    self.simulation.submit(client, event);
                }
            }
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

    fn strike(&mut self, fault: Fault) {
        let node = self.any_node();
        let lasts = self.random.between(ms(40), self.plan.longest_fault);
        let loses_data = matches!(fault, Fault::Harm | Fault::Destroy);
        let is_an_outage = !matches!(fault, Fault::Join | Fault::Heat);
        let counts = loses_data || (self.plan.is_gentle && is_an_outage);
        if self.simulation.destroyed.contains(&node) || (counts && !self.may_lose(node, lasts)) {
            return;
        }
        let cluster = &mut self.simulation.cluster;
        let sequel = match fault {
            Fault::Kill => {
                cluster.kill(node);
                Sequel::Start(node)
            }
            Fault::PowerLoss => {
                cluster.power_off(node);
                Sequel::Start(node)
            }
            Fault::Blackout => return self.black_out(),
            Fault::Restart => {
                cluster.ask_to_stop(node);
                return self.later(lasts.min(ms(500)), Sequel::Kill(node));
            }
            Fault::Harm => {
                if self.random.one_in(3) {
                    cluster.power_off(node);
                }
                cluster.harm(node, self.random.pick(&HARMS));
                Sequel::Start(node)
            }
            Fault::Destroy => {
                self.simulation.destroy(node);
                Sequel::DeclareLost(node)
            }
            Fault::Pause => {
                cluster.set_paused(node, true);
                Sequel::Wake(node)
            }
            Fault::Isolate | Fault::Partition => self.partition(node, fault == Fault::Isolate),
            Fault::Weather => {
                let [loss, duplication, delay] = [(); 3].map(|()| self.random.pick(&[0, 10, 50, 200]));
                cluster.set_weather(Weather {
                    loss,
                    duplication,
                    delay,
                    longest_delay: self.random.between(ms(2), ms(4000)),
                });
                Sequel::ClearWeather
            }
            Fault::SlowDisk => {
                cluster.slow_disk(node, Some(self.random.between(ms(5), ms(500))));
                Sequel::MendDisk(node)
            }
            Fault::FullDisk => {
                cluster.fill_disk(node, true);
                Sequel::MendDisk(node)
            }
            // With more wrong clocks than these, the median of a shard's would be wrong too.
            Fault::ClockJump if self.wrong_clocks.len() >= TOLERATED => return,
            Fault::ClockJump => {
                cluster
                    .skew_clock(node, self.random.pick(&[300, 5000, 3_600_000, YEAR_MS]) * self.random.pick(&[-1, 1]));
                self.simulation.clocks_right_since = Moment::NEVER;
                self.wrong_clocks.push(node);
                Sequel::MendClock(node)
            }
            Fault::Heat => {
                cluster.claim_cpu_use(node, 0.95);
                return self.later(lasts * 3, Sequel::Cool(node));
            }
            Fault::Join if cluster.size() == MAX_NODES => return,
            Fault::Join => {
                cluster.add_node(1 + self.random.index(2));
                return;
            }
            Fault::Drain => {
                let (life, asked) = (cluster.life(node), self.any_node());
                Sequel::StopDrained(node, life, self.simulation.ask(asked, "drain", json!({"node": node_name(node)})))
            }
        };
        self.later(lasts, sequel);
    }

    fn follow(&mut self, sequel: Sequel) {
        let (now, asked, wait) = (self.now(), self.any_node(), self.random.between(ms(40), ms(2000)));
        let cluster = &mut self.simulation.cluster;
        match sequel {
            Sequel::Start(node) if self.simulation.destroyed.contains(&node) => {}
            Sequel::Start(node) => cluster.start(node),
            Sequel::Kill(node) => {
                cluster.kill(node);
                self.later(wait, Sequel::Start(node));
            }
            Sequel::Wake(node) => cluster.set_paused(node, false),
            Sequel::Reconnect(routes) => {
                trace!("mended: {routes:?}");
                routes.into_iter().for_each(|(from, to)| cluster.set_cut(from, to, false));
            }
            Sequel::ClearWeather => cluster.set_weather(Weather::default()),
            Sequel::MendDisk(node) => {
                cluster.slow_disk(node, None);
                cluster.fill_disk(node, false);
            }
            Sequel::MendClock(node) => {
                cluster.skew_clock(node, 0);
                self.wrong_clocks.retain(|&other| other != node);
                if self.wrong_clocks.is_empty() {
                    self.simulation.clocks_right_since = now;
                }
            }
            Sequel::Cool(node) => cluster.claim_cpu_use(node, 0.1),
            Sequel::DeclareLost(node) => {
                let request = self.simulation.ask(asked, "lost", json!({"node": node_name(node)}));
                trace!("{request:?} is true: the machine is gone");
                self.later(wait * 2, Sequel::DeclareLost(node));
            }
            Sequel::StopDrained(node, life, request) => match self.simulation.operator.answer(request) {
                Some(answer) if answer.status == 200 && cluster.life(node) == life => self.follow(Sequel::Kill(node)),
                Some(_) => {}
                None => self.later(ms(100), Sequel::StopDrained(node, life, request)),
            },
        }
    }

    /// Most machines, or all, stop at the same instant.
    fn black_out(&mut self) {
        let (spares_some, keeps_power) = (self.random.one_in(2), self.random.one_in(3));
        for node in 0..self.simulation.cluster.size() {
            if !(spares_some && self.random.one_in(3)) {
                let cluster = &mut self.simulation.cluster;
                if keeps_power {
                    cluster.kill(node)
                } else {
                    cluster.power_off(node)
                }
                let lasts = self.random.between(ms(40), ms(2000));
                self.later(lasts, Sequel::Start(node));
            }
        }
    }

    /// Parts a node from all others; or else a random side from the rest, or just random pairs, perhaps one way only.
    fn partition(&mut self, node: usize, alone: bool) -> Sequel {
        let sides: Vec<_> = (0..MAX_NODES).map(|other| other == node || (!alone && self.random.one_in(3))).collect();
        let style = if alone { 0 } else { self.random.below(4) };
        let pairs = (0..MAX_NODES).flat_map(|from| (0..MAX_NODES).map(move |to| (from, to)));
        let mut is_cut = |&(from, to): &(usize, usize)| match style {
            0 => sides[from] != sides[to],
            1 => sides[from] && !sides[to],
            2 => !sides[from] && sides[to],
            _ => self.random.one_in(5),
        };
        let size = self.simulation.cluster.size();
        let routes: Vec<_> = pairs.filter(|pair| (alone || pair.0.max(pair.1) < size) && is_cut(pair)).collect();
        trace!("cut: {routes:?}");
        routes.iter().for_each(|&(from, to)| self.simulation.cluster.set_cut(from, to, true));
        Sequel::Reconnect(routes)
    }

    /// Counts the node as lost, unless too many are.
    fn may_lose(&mut self, node: usize, lasts: Duration) -> bool {
        let (now, cluster, destroyed) = (self.now(), &self.simulation.cluster, &self.simulation.destroyed);
        let is_back = |node| cluster.is_up(node) || destroyed.contains(&node);
        self.lost.retain(|&(node, until)| now < until || !is_back(node) || !cluster.has_caught_up(node));
        let until = self.lost.extract_if(.., |(other, _)| *other == node).map(|(_, until)| until).next();
        let may = self.lost.len() < TOLERATED;
        // The margin lets a restarted copy find out what its disk lacks.
        self.lost.extend(may.then(|| (node, (now + lasts + ms(500)).max(until.unwrap_or(now)))));
        may
    }

    fn check_waits(&self) -> Result<(), Violation> {
        let oldest = self.simulation.exchanges.iter().find(|exchange| exchange.ending.is_none());
        oldest
            .map_or(Ok(()), |oldest| demand("waits", self.now() - oldest.sent <= LONGEST_WAIT, || format!("{oldest}")))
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
