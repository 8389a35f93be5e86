//! All that can be done to machines and to the network. Nothing here asks whether the promises tolerate it.

use std::time::Duration;

use loom_lane::Tuning;

use super::Deployment;
use super::filters::Purpose;
use super::machine::Input;
use super::{Cluster, Happening, Harm, Packet, ReadFailures, Weather};
use crate::dice::{micros, ms};
use crate::trace::trace;
use loom_lane::Lane;

pub(super) const USUAL_FLUSH_TIME: Duration = ms(1);

impl Cluster {
    /// Starts the node's process, unless it has one.
    pub fn start(&mut self, node: usize) {
        if self.machines[node].process.is_none() {
            trace!("n{node} starts");
            self.heard_clocks.forget(node);
            let (time, seed) = (self.time(), self.random.next_u64());
            let identity = &mut self.machines[node].settings.identity;
            identity.build = self.build.clone();
            identity.forced_schema = (self.deployment == Deployment::Forced).then(|| self.build.id());
            self.machines[node].start(time, &self.application, seed);
            self.wake_all(node);
        }
    }

    /// Sets how many lanes a node has, unless it is running.
    pub fn set_lanes(&mut self, node: usize, lanes: usize) {
        if self.machines[node].process.is_none() {
            trace!("n{node} will have {lanes} lanes");
            self.machines[node].settings.identity.lanes = lanes;
        }
    }

    /// Sets the tuning of the node's next process.
    pub fn retune(&mut self, node: usize, tuning: Tuning) {
        trace!("n{node} will have other settings: {tuning:?}");
        self.machines[node].settings.tuning = tuning;
    }

    /// Sets the zone of the node's next process.
    pub fn set_zone(&mut self, node: usize, zone: &str) {
        self.machines[node].settings.identity.zone = Some(zone.to_owned());
    }

    /// `kill -9`.
    pub fn kill(&mut self, node: usize) {
        if self.machines[node].process.take().is_some() {
            trace!("n{node} is killed");
            self.machines[node].disk.borrow_mut().interrupt(&mut self.random);
            self.break_links(node);
        }
    }

    /// Like [`Self::kill`], but returns the node's lanes, for a test that weighs them.
    pub fn kill_and_keep_lanes(&mut self, node: usize) -> Vec<Lane> {
        let cores = self.machines[node].process.iter_mut().flat_map(|process| process.lanes.drain(..));
        let lanes = cores.map(|core| core.lane).collect();
        self.kill(node);
        lanes
    }

    /// Like [`Self::kill`], but nobody is told, and the rollback guard is lost.
    pub fn power_off(&mut self, node: usize) {
        trace!("n{node} loses power");
        self.machines[node].has_power = false;
        self.kill(node);
        self.machines[node].disk.borrow_mut().reboot(&mut self.random);
    }

    /// Asks the process to hand its leadership over. It still has to be killed.
    pub fn ask_to_stop(&mut self, node: usize) {
        trace!("n{node} is asked to stop");
        self.tell_lanes(node, || Input::Shutdown);
    }

    /// Freezes the process, or wakes it.
    pub fn set_paused(&mut self, node: usize, is_paused: bool) {
        let time = self.time();
        if let Some(process) = self.machines[node].process.as_mut().filter(|process| process.is_paused != is_paused) {
            trace!("n{node} is {}", if is_paused { "paused" } else { "woken" });
            (process.is_paused, process.running_since) = (is_paused, time);
            self.wake_all(node);
        }
    }

    /// Copies the disk, for [`Harm::Rewind`] and its like.
    pub fn back_up(&mut self, node: usize) {
        self.machines[node].disk.borrow_mut().back_up();
    }

    /// Harms the node's disk. Only rot can happen under a running process; for the rest it is killed.
    pub fn harm(&mut self, node: usize, harm: Harm) {
        if harm != Harm::Rot {
            self.kill(node);
        }
        trace!("n{node}'s disk suffers {harm:?}");
        self.machines[node].disk.borrow_mut().harm(harm, &mut self.random);
    }

    /// Makes flushes take about this long, or as long as usual.
    pub fn slow_disk(&mut self, node: usize, flush_time: Option<Duration>) {
        trace!("n{node}'s flushes take {flush_time:?}");
        self.machines[node].flush_time = flush_time.unwrap_or(USUAL_FLUSH_TIME);
    }

    /// Makes every write fail, or succeed again.
    pub fn fill_disk(&mut self, node: usize, is_full: bool) {
        trace!("n{node}'s disk is {}", if is_full { "full" } else { "not full" });
        self.machines[node].disk.borrow_mut().is_full = is_full;
    }

    /// Gives every disk this budget for good, also those of the nodes that join later.
    pub fn set_disk_size(&mut self, bytes: u64) {
        self.disk_size = Some(bytes);
        (0..self.size()).for_each(|node| self.limit_disk(node, Some(bytes)));
    }

    /// Gives the node a budget for its disk, or with `None` takes that away.
    pub fn limit_disk(&mut self, node: usize, bytes: Option<u64>) {
        trace!("n{node}'s disk has a budget of {bytes:?}, and holds {}", self.disk_bytes(node));
        self.machines[node].disk.borrow_mut().budget_bytes = bytes;
    }

    /// Another program takes all but `free` bytes of a disk that had ample room. It can't take the node's reserve.
    pub fn crowd_disk(&mut self, node: usize, free: u64) {
        let reserve = loom_replica::Space::RESERVE_PER_LOG_BYTE * self.machines[node].disk.borrow().log_bytes();
        self.limit_disk(node, Some(self.disk_bytes(node) + reserve + free));
    }

    /// Makes every read of a segment fail, or succeed again.
    pub fn fail_reads(&mut self, node: usize, fails: bool) {
        trace!("n{node}'s reads {}", if fails { "fail" } else { "succeed" });
        self.machines[node].disk.borrow_mut().fails_reads = fails;
    }

    /// Makes some of a running process's reads fail, or none.
    pub fn fail_some_reads(&mut self, node: usize, failures: Option<ReadFailures>) {
        trace!("n{node}'s reads have {failures:?}");
        self.machines[node].disk.borrow_mut().read_failures = failures.filter(|_| self.is_up(node));
    }

    /// Makes the node's lanes wait so long for each read that is not cached.
    pub fn slow_reads(&mut self, node: usize, takes: Duration) {
        self.machines[node].disk.borrow_mut().read_time = takes;
    }

    /// Makes those reads hang until so much time has passed.
    pub fn hang_reads(&mut self, node: usize, lasts: Duration) {
        trace!("n{node}'s reads hang for {lasts:?}");
        self.machines[node].disk.borrow_mut().reads_hang_until = self.time() + lasts;
    }

    /// Sets how far the node's wall clock is ahead.
    pub fn skew_clock(&mut self, node: usize, skew_ms: i64) {
        trace!("n{node}'s clock is {skew_ms} ms ahead");
        self.machines[node].skew_ms = skew_ms;
        if skew_ms != 0 && self.wrong_clocks.iter().all(|&(other, _)| other != node) {
            self.wrong_clocks.push((node, self.time()));
        }
    }

    /// Tells the node's lanes that they use this share of their cores, which the balancer acts on.
    pub fn claim_cpu_use(&mut self, node: usize, share: f32) {
        trace!("n{node} uses {share} of its cores");
        self.tell_lanes(node, || Input::CpuUse(share));
    }

    /// Has the shard retire, unless it has no leader, or is the root.
    pub fn retire(&mut self, shard: loom_units::ShardId) {
        trace!("{shard:?} is to retire");
        for process in self.machines.iter_mut().flat_map(|machine| &mut machine.process) {
            process.lanes.iter_mut().for_each(|core| core.lane.retire_shard(shard));
        }
    }

    /// Drops all that `from` sends to `to`, or stops doing so.
    pub fn set_cut(&mut self, from: usize, to: usize, is_cut: bool) {
        self.network.routes[from][to].is_cut = is_cut && from != to;
    }

    /// Has all that `from` sends to `to` take so much longer.
    pub fn set_lag(&mut self, from: usize, to: usize, lag: Duration) {
        self.network.routes[from][to].lag = lag;
    }

    /// Has a firewall drop the new connections from `from` to `to`, or stops that.
    pub fn set_wall(&mut self, from: usize, to: usize, is_walled: bool) {
        self.network.routes[from][to].is_walled = is_walled && from != to;
    }

    /// Tells the node's present process whether its settings lack the cluster's id.
    pub fn set_lacks_id(&mut self, node: usize, lacks_id: bool) {
        trace!("n{node} {} the cluster's id", if lacks_id { "lacks" } else { "has" });
        self.tell_lanes(node, || Input::LacksId(lacks_id));
    }

    /// Cuts the node off from all others in both directions, or reconnects it.
    pub fn set_isolated(&mut self, node: usize, is_isolated: bool) {
        trace!("n{node} is {}", if is_isolated { "cut off" } else { "reconnected" });
        for other in 0..self.network.routes.len() {
            self.set_cut(node, other, is_isolated);
            self.set_cut(other, node, is_isolated);
        }
    }

    /// Sets what befalls packets from now on.
    pub fn set_weather(&mut self, weather: Weather) {
        trace!("{weather:?}");
        self.network.weather = weather;
    }

    /// Keeps back each packet that `filter` picks from now on, beside those that earlier filters pick. If it never
    /// picks one, the run fails at its [finish](crate::Simulation::finish). So give each kind of packet its own filter.
    #[track_caller]
    pub fn hold(&mut self, filter: impl FnMut(&Packet) -> bool + 'static) {
        self.network.filters.add(Purpose::Delay, filter);
    }

    /// Like [`Self::hold`], for packets that may never be sent, or that the script shows are not.
    pub fn hold_if_any(&mut self, filter: impl FnMut(&Packet) -> bool + 'static) {
        self.network.filters.add(Purpose::Guard, filter);
    }

    /// Like [`Self::hold`], but lets the packets pass and keeps a duplicate of each.
    #[track_caller]
    pub fn record(&mut self, filter: impl FnMut(&Packet) -> bool + 'static) {
        self.network.filters.add(Purpose::Record, filter);
    }

    /// Hands over the packets that have been recorded.
    pub fn take_recorded(&mut self) -> Vec<Packet> {
        std::mem::take(&mut self.network.recorded)
    }

    pub(crate) fn unmatched_filters(&self) -> Vec<String> {
        self.network.filters.unmatched()
    }

    /// The packets that have been kept back.
    pub fn held(&self) -> &[Packet] {
        &self.network.held
    }

    /// Drops all filters, and hands over the packets that were kept back: to be dropped, or [released](Self::release).
    pub fn stop_holding(&mut self) -> Vec<Packet> {
        self.network.filters.clear();
        std::mem::take(&mut self.network.held)
    }

    /// Delivers these packets now.
    pub fn release(&mut self, packets: Vec<Packet>) {
        packets.into_iter().for_each(|packet| self.schedule.add(self.time(), Happening::Packet(packet)));
    }

    /// Undoes every fault but the loss of a machine or of data.
    pub(crate) fn heal(&mut self) {
        trace!("everything heals");
        let held = self.stop_holding();
        self.release(held);
        self.network.weather = Weather::default();
        self.network.routes.iter_mut().flatten().for_each(|route| (route.is_cut, route.is_walled) = (false, false));
        for node in 0..self.size() {
            let machine = &mut self.machines[node];
            (machine.flush_time, machine.skew_ms, machine.disk.borrow_mut().is_full) = (USUAL_FLUSH_TIME, 0, false);
            machine.disk.borrow_mut().budget_bytes = self.disk_size;
            machine.disk.borrow_mut().mend_reads();
            self.delay_runs(node, Vec::new());
            self.set_paused(node, false);
            self.feign_old_build(node, false);
            self.hang_once(node, None);
            self.tell_lanes(node, || Input::CpuUse(0.1));
        }
    }

    fn wake_all(&mut self, node: usize) {
        (0..self.machines[node].settings.identity.lanes).for_each(|lane| self.wake(node, lane, micros(10)));
    }
}
