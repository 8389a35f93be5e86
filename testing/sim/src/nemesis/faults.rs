//! Each kind of fault, how it ends, and the count of lost machines that bounds them.

use std::ops::Range;
use std::time::Duration;

use loom_lane::OperatorRequestId;
use loom_units::Moment;
use serde_json::json;

use super::Nemesis;
use crate::cluster::{Harm, MAX_NODES, ReadFailures, Weather, node_name};
use crate::dice::{Dice, ms};
use crate::plan::Fault;
use crate::trace::trace;
use crate::workloads::Workload;

/// With more wrong clocks than these, the median of a shard's would be wrong too.
const MAX_WRONG_CLOCKS: usize = 2;
const YEAR_MS: i64 = 365 * 24 * 3600 * 1000;
/// A read or a flush that hangs outlasts the healing, so it must end well within the patience of the checks.
const MAX_HANG: Duration = ms(8000);
const HARMS: [Harm; 8] =
    [Harm::Wipe, Harm::Wipe, Harm::Rewind, Harm::Rewind, Harm::TornLog, Harm::OldPages, Harm::BrokenStore, Harm::Rot];

/// The second half of a fault.
pub(super) enum Sequel {
    Start(usize),
    Kill(usize),
    Wake(usize),
    Reconnect(Vec<(usize, usize)>),
    ClearWeather,
    MendDisk(usize),
    MendReads(usize),
    RegrowDisks(Range<usize>),
    MendClock(usize),
    Upgrade(usize),
    Cool(usize),
    DeclareLost(usize),
    /// The next round of targeted faults at these replicas, and how many more follow.
    TargetedRound(Vec<usize>, u64),
    /// If the drain of this node, in this generation, has succeeded.
    StopDrained(usize, u32, OperatorRequestId),
}

impl<W: Workload> Nemesis<'_, W> {
    pub(super) fn strike(&mut self, fault: Fault, node: usize, lasts: Duration) {
        let bad_clock = self.simulation.cluster.wrong_clocks.first().filter(|_| self.plan.has_one_bad_clock);
        let node = bad_clock.filter(|_| fault == Fault::ClockJump).map_or(node, |&(bad, _)| bad);
        // A replica gives up on a device that keeps failing its reads.
        let is_device = fault == Fault::FailingReads && self.random.one_in(2);
        let loses_data = is_device || matches!(fault, Fault::Harm | Fault::Destroy);
        let is_an_outage = !matches!(fault, Fault::Join | Fault::Heat | Fault::ClockJump | Fault::OldBuild);
        let counts = loses_data || (self.plan.is_gentle && is_an_outage);
        let is_gone = self.simulation.destroyed.contains(&node) || self.plan.absent == Some(node);
        if is_gone || (counts && !self.may_lose(node, lasts)) {
            return;
        }
        let cluster = &mut self.simulation.cluster;
        cluster.cases.add(format!("fault {fault:?}"), 1);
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
            Fault::Targeted => return self.begin_targeted_faults(),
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
            Fault::Isolate => self.part(&[node]),
            Fault::Partition => self.partition(node),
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
            Fault::ClockJump if self.wrong_clocks.len() >= MAX_WRONG_CLOCKS => return,
            Fault::ClockJump => {
                cluster
                    .skew_clock(node, self.random.pick(&[300, 5000, 3_600_000, YEAR_MS]) * self.random.pick(&[-1, 1]));
                if cluster.wrong_clocks.len() > 1 {
                    self.simulation.clocks_right_since = Moment::NEVER;
                }
                self.wrong_clocks.push(node);
                Sequel::MendClock(node)
            }
            Fault::Hang => return cluster.hang_once(node, Some("")),
            Fault::OldBuild => {
                cluster.feign_old_build(node, true);
                Sequel::Upgrade(node)
            }
            Fault::LongTurns => {
                let delays = (0..=self.random.below(3)).map(|_| self.random.between(ms(60), ms(1900)));
                return cluster.delay_runs(node, delays.collect());
            }
            Fault::FailingReads => {
                let chance = self.random.pick(&[30, 300, 1000]);
                cluster.fail_some_reads(node, Some(ReadFailures { chance, is_device }));
                Sequel::MendReads(node)
            }
            Fault::HangingReads => return cluster.hang_reads(node, lasts.min(MAX_HANG)),
            Fault::HangingFlushes => {
                cluster.slow_disk(node, Some(MAX_HANG / 4));
                Sequel::MendDisk(node)
            }
            Fault::ShrinkingDisk | Fault::ShrinkingDisks => {
                let nodes = if fault == Fault::ShrinkingDisk { node..node + 1 } else { 0..cluster.size() };
                let percent = self.random.pick(&[100, 110, 130, 200, 500]);
                for node in nodes.clone() {
                    let bytes = cluster.disk_bytes(node) * percent / 100;
                    cluster.limit_disk(node, Some(bytes.min(cluster.disk_size.unwrap_or(bytes))));
                }
                Sequel::RegrowDisks(nodes)
            }
            Fault::Untrim => {
                cluster.harm(node, Harm::TrimmedEntriesReturn);
                Sequel::Start(node)
            }
            Fault::Retune => {
                let Some(tuning) = self.random.any(&self.plan.shape.other_tunings) else { return };
                cluster.kill(node);
                cluster.retune(node, tuning.clone());
                Sequel::Start(node)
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
                let (generation, asked) = (cluster.generation(node), self.any_node());
                Sequel::StopDrained(
                    node,
                    generation,
                    self.simulation.ask(asked, "drain", json!({"node": node_name(node)})),
                )
            }
        };
        self.later(lasts, sequel);
    }

    pub(super) fn follow(&mut self, sequel: Sequel) {
        let (now, asked, wait) = (self.now(), self.any_node(), self.random.between(ms(40), ms(2000)));
        let cluster = &mut self.simulation.cluster;
        match sequel {
            Sequel::Start(node) if self.simulation.destroyed.contains(&node) => {}
            Sequel::Start(node) => {
                if self.random.one_in(20) {
                    cluster.set_lanes(node, 1 + self.random.index(2));
                }
                cluster.start(node);
            }
            Sequel::Kill(node) => {
                cluster.kill(node);
                self.later(wait, Sequel::Start(node));
            }
            Sequel::TargetedRound(voters, rounds) => self.strike_targeted_round(voters, rounds),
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
            Sequel::MendReads(node) => cluster.fail_some_reads(node, None),
            Sequel::RegrowDisks(nodes) => nodes.for_each(|node| cluster.limit_disk(node, cluster.disk_size)),
            Sequel::MendClock(node) => {
                cluster.skew_clock(node, 0);
                self.wrong_clocks.retain(|&other| other != node);
                if self.wrong_clocks.is_empty() {
                    self.simulation.clocks_right_since = self.simulation.clocks_right_since.min(now);
                }
            }
            Sequel::Upgrade(node) => cluster.feign_old_build(node, false),
            Sequel::Cool(node) => cluster.claim_cpu_use(node, 0.1),
            Sequel::DeclareLost(node) => {
                let request = self.simulation.ask(asked, "lost", json!({"node": node_name(node)}));
                trace!("{request:?} is true: the machine is gone");
                self.later(wait * 2, Sequel::DeclareLost(node));
            }
            Sequel::StopDrained(node, generation, request) => match self.simulation.operator.answer(request) {
                Some(answer) if answer.status == 200 && cluster.generation(node) == generation => {
                    self.follow(Sequel::Kill(node))
                }
                Some(_) => {}
                None => self.later(ms(100), Sequel::StopDrained(node, generation, request)),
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

    /// Parts these nodes from all others, also from any that join meanwhile.
    pub(super) fn part(&mut self, side: &[usize]) -> Sequel {
        self.cut(pairs(MAX_NODES).filter(|(from, to)| side.contains(from) != side.contains(to)).collect())
    }

    /// Parts a random side from the rest, perhaps one way only; or else just random pairs.
    fn partition(&mut self, node: usize) -> Sequel {
        let size = self.simulation.cluster.size();
        let sides: Vec<_> = (0..size).map(|other| other == node || self.random.one_in(3)).collect();
        let style = self.random.below(4);
        let routes = pairs(size).filter(|&(from, to)| match style {
            0 => sides[from] != sides[to],
            1 => sides[from] && !sides[to],
            2 => !sides[from] && sides[to],
            _ => self.random.one_in(5),
        });
        let routes = routes.collect();
        self.cut(routes)
    }

    fn cut(&mut self, routes: Vec<(usize, usize)>) -> Sequel {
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
        let may = self.lost.len() < self.plan.shape.tolerate.into();
        // The margin lets a restarted replica find out what its disk lacks.
        self.lost.extend(may.then(|| (node, (now + lasts + ms(500)).max(until.unwrap_or(now)))));
        may
    }
}

fn pairs(size: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..size).flat_map(move |from| (0..size).map(move |to| (from, to)))
}
