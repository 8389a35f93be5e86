//! Tells a lane that is only busy from one that is stuck, and deals with a handler that never returns.
//!
//! A lane sends no heartbeat within a turn. If a long turn cost it its shard, the next leader would repeat that turn,
//! and so on without end. So while the lane's thread is seen to work, the watchdog *vouches* for it to the other
//! replicas, which put their elections off. For a while, so it does for a lane whose reads keep ending. One whose read hangs, or that
//! gets no core, is vouched for only once, since most such stalls are short. A process that is dead or paused has no watchdog, and so is replaced soonest.
//!
//! A handler that never returns stops its lane, so another replica takes over the shard, the client retries there, and without help
//! one node after another would stop. So the watchdog names the call to the other nodes before they can elect a
//! leader: first as suspected, which they put off, and then as poisoned, which they reject. A thread can't be killed,
//! so the process then starts itself again. A handler or a task that [aborts](crate::supervision::aborts) is poisoned at once, and so is
//! a handler that is about to use up the memory, since the kill that would follow can't be told from any other.
//! An access rule and a view's code have that limit too, and as much again for each MiB of their input.
//! They are never suspected, and their lane is vouched for until then.
//!
//! Only the time that a handler spends computing or asleep counts against it. Time in which it waits for a page, or in
//! which its thread is paused, swapped out or kept from its core, does not. Nor does Loom's own work for its steps, which have a limit.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use loom_engine::{Culprit, ProbeSample, Quarantine};
use loom_units::Moment;

use crate::node::{LaneHandle, Node, Notice};
use crate::os::kernel::{MachineSample, ThreadProbe, ThreadState};
use crate::os::memory_limit::Usage;
use crate::os::{clock, memory_limit};
use crate::peers;
use crate::supervision::{aborts, guarded, poisoned, quarantines};

/// How often the lanes are looked at: usually, and while one is in a handler or a long turn.
const IDLE_POLL: Duration = Duration::from_millis(125);
const BUSY_POLL: Duration = Duration::from_millis(50);
/// With an idle poll and a dial, this must stay well short of an election, which can come 400 ms after the handler began.
const SUSPECT_AFTER_POLLS: u32 = 3;
/// A suspicion wears off, so it is renewed this often.
const RENEW_AFTER_POLLS: u32 = 20;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// How long the restart waits for the other nodes to hear of the quarantine.
const TELLING_LIMIT: Duration = Duration::from_secs(1);
/// And for its reason to be in the log.
const LOGGING_LIMIT: Duration = Duration::from_secs(3);

/// A turn is watched from this age on. No ordinary one gets so old.
const LONG_TURN: Duration = Duration::from_millis(25);
/// A turn is vouched for from this age on, and then this often. It is a heartbeat's interval.
const VOUCH_INTERVAL: Duration = Duration::from_millis(100);
/// For so long beyond the handler limit at most, in case Loom itself should go round in circles.
const MAX_OWN_WORK: Duration = Duration::from_secs(30);
/// And for so long if it only reads, since another node's disk may be faster.
const MAX_READING: Duration = Duration::from_secs(5);

/// What has been seen of one long turn of a lane.
struct WatchedTurn {
    began: Moment,
    /// When it was last vouched for, or else began.
    vouched: Moment,
    /// The thread as it was then, or when it was first seen.
    thread: Option<ThreadState>,
    /// The lane's count of reads at the last poll, and whether one has ended since it was last vouched for.
    reads: Option<u64>,
    has_read: bool,
}

impl WatchedTurn {
    fn new(began: Moment, thread: Option<ThreadState>) -> Self {
        Self { began, vouched: began, thread, reads: None, has_read: false }
    }

    fn note_reads(&mut self, reads: u64) {
        self.has_read |= self.reads.replace(reads).is_some_and(|before| before < reads);
    }

    /// Takes in one more poll, and returns whether to vouch for the lane now.
    fn observe(&mut self, now: Moment, run: Option<ProbeSample>, thread: Option<ThreadState>, limit: Duration) -> bool {
        let is_working = match (self.thread, thread) {
            // A handler may sleep, since that counts against its limit.
            (Some(before), Some(thread)) => {
                thread.cpu_ticks > before.cpu_ticks || thread.is_asleep && run.is_some_and(|run| !run.is_loading)
            }
            _ => run.is_none_or(|run| !run.is_loading),
        };
        let is_due = now - self.vouched >= VOUCH_INTERVAL && now - self.began < limit.saturating_add(MAX_OWN_WORK);
        let is_reading = self.has_read && now - self.began < MAX_READING;
        let vouches = is_due && (is_working || is_reading || self.vouched == self.began);
        if vouches {
            (self.vouched, self.thread, self.has_read) = (now, thread, false);
        }
        vouches
    }
}

/// What has been seen of one run of a handler.
struct WatchedRun {
    run: u64,
    thread: Option<ThreadState>,
    /// How often it was found in the handler, and not loading a page.
    polls: u32,
    /// The time that counts against it.
    charged: Duration,
    /// The polls and the time charged, when it was last reported as suspected.
    reported: Option<(u32, Duration)>,
    /// The process's memory and the thread's page faults, when it was first seen.
    memory: Option<(Usage, u64)>,
}

impl WatchedRun {
    fn new(run: u64, thread: Option<ThreadState>) -> Self {
        Self { run, thread, polls: 0, charged: Duration::ZERO, reported: None, memory: None }
    }

    /// How much it has taken since it was first seen, if the memory is running out for that.
    fn share_in_shortage(&self) -> Option<u64> {
        let (usage, page_faults) = self.memory?;
        memory_limit::share_in_shortage(usage, self.thread?.page_faults.checked_sub(page_faults)?)
    }

    /// Takes in one more poll. It is charged at most its nominal length, so a pause of the whole process costs
    /// nothing even where the thread's state is not known.
    fn observe(&mut self, is_loading: bool, thread: Option<ThreadState>, limit: Duration) -> Option<Quarantine> {
        let before = std::mem::replace(&mut self.thread, thread);
        if is_loading {
            return None;
        }
        self.polls += 1;
        self.charged += match (before, thread) {
            (Some(before), Some(now)) if !now.is_asleep => {
                let ticks = now.cpu_ticks.saturating_sub(before.cpu_ticks);
                Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second()).min(BUSY_POLL)
            }
            _ => BUSY_POLL,
        };
        if self.polls > SUSPECT_AFTER_POLLS && self.charged >= limit {
            return Some(Quarantine::Poisoned);
        }
        // A suspicion holds the call up on healthy nodes, so it is left to wear off if this one has simply stalled.
        let is_due = match self.reported {
            None => self.polls >= SUSPECT_AFTER_POLLS,
            Some((polls, charged)) => self.polls >= polls + RENEW_AFTER_POLLS && self.charged > charged,
        };
        if !is_due {
            return None;
        }
        self.reported = Some((self.polls, self.charged));
        Some(Quarantine::Suspected)
    }
}

/// Runs for as long as the process. Since it wakes often anyway, it also samples the node's history.
pub(crate) fn run(node: &Arc<Node>) -> ! {
    let mut runs: Vec<Option<WatchedRun>> = node.lanes.iter().map(|_| None).collect();
    let mut code_runs: Vec<Option<WatchedRun>> = node.lanes.iter().map(|_| None).collect();
    let mut turns: Vec<Option<WatchedTurn>> = node.lanes.iter().map(|_| None).collect();
    let mut next_sample = clock::moment();
    loop {
        let now = clock::moment();
        if now >= next_sample {
            next_sample = (next_sample + SAMPLE_INTERVAL).max(now + SAMPLE_INTERVAL / 2);
            let metrics = node.metrics();
            node.history.lock().sample(node.cluster_time(), metrics);
            let sample = MachineSample::take();
            node.machine.lock().add(sample);
            keep_a_spare_thread(node);
        }
        let is_watching = runs.iter().chain(&code_runs).any(Option::is_some) || turns.iter().any(Option::is_some);
        std::thread::sleep(if is_watching { BUSY_POLL } else { IDLE_POLL });
        look_for_aborts(node);
        look_for_vanished_files(node);
        for (index, watched) in turns.iter_mut().enumerate() {
            *watched = watch_turn(node, index, watched.take());
        }
        for (lane, watched) in node.lanes.iter().zip(&mut runs) {
            *watched = watch(node, lane, watched.take());
        }
        for (lane, watched) in node.lanes.iter().zip(&mut code_runs) {
            *watched = watch_code(node, lane, watched.take());
        }
        look_for_shortage(node, &runs);
    }
}

/// No thread can start after a stack overflow, since the standard library aborts with the lock that a new one needs. But it
/// takes one to look up a peer's name, and the acceptor lets those end that have been idle for 10 s.
fn keep_a_spare_thread(node: &Node) {
    node.acceptor.spawn_blocking(|| ());
}

fn look_for_aborts(node: &Arc<Node>) {
    // An allocation may have failed only because others had taken the memory.
    let bans = |fingerprint| aborts::has_overflowed() || is_back(node, fingerprint);
    if let Some(Culprit { event, player, label, .. }) = node.lanes.iter().find_map(|lane| lane.probe.aborted_call()) {
        poison(node, event, player, bans(event), move || {
            tracing::error!(
                handler = label,
                "a handler aborted, as at a stack overflow or a failed allocation, and the node restarts itself: a \
                 client's call will be rejected with handler_failed, and a timer or follow-up postponed. Fix the handler"
            );
        });
        restart_or_halt(node, "a handler aborted");
    }
    if let Some(task) = aborts::aborted_task() {
        poison(node, task, None, false, || {
            tracing::error!(
                "a try of a task aborted, and the node restarts itself: `loom tasks` will list it as parked"
            );
        });
        restart_or_halt(node, "a task aborted");
    }
    if let Some(code) = aborts::aborted_code() {
        let (why, effect) = if code.is_view {
            ("a view's code aborted", "views that have that value will be unavailable")
        } else {
            ("an access rule aborted", "it will forbid what was asked")
        };
        poison(node, code.fingerprint, code.player, code.is_view && bans(code.fingerprint), move || {
            tracing::error!(of = code.name(), "{why}, and the node restarts itself: {effect}. Fix the code");
        });
        restart_or_halt(node, why);
    }
}

/// A start treats what is missing as damage, and has it fetched from the other nodes. The storage has said so in the log.
fn look_for_vanished_files(node: &Node) {
    if let Some(vanished) = node.vanished_files().filter(|vanished| vanished.can_be_rebuilt) {
        restart_or_halt(node, &vanished.reason);
    }
}

fn is_back(node: &Node, fingerprint: u64) -> bool {
    node.quarantines.has_lately_lapsed(clock::moment(), fingerprint)
}

/// Of the handlers under which the memory has run low, blames the one that has taken most.
fn look_for_shortage(node: &Arc<Node>, runs: &[Option<WatchedRun>]) {
    let suspects = node.lanes.iter().zip(runs).filter_map(|(lane, watched)| {
        let watched = watched.as_ref()?;
        Some((watched.share_in_shortage()?, lane, watched.run))
    });
    let culprit = suspects.max_by_key(|&(share, ..)| share).and_then(|(_, lane, run)| lane.probe.culprit(run));
    let Some(Culprit { event, player, label, .. }) = culprit else { return };
    poison(node, event, player, is_back(node, event), move || {
        tracing::error!(
            handler = label,
            "a handler was using up the memory, and the node restarts itself: a client's call will be rejected with \
             handler_failed, and a timer or follow-up postponed. Fix the handler, or give the node more memory"
        );
    });
    restart_or_halt(node, "a handler was using up the memory");
}

/// Looks at a lane, and returns what has been seen of the long turn that it is in.
fn watch_turn(node: &Arc<Node>, index: usize, watched: Option<WatchedTurn>) -> Option<WatchedTurn> {
    let (lane, now) = (&node.lanes[index], clock::moment());
    let began = lane.turn_began().filter(|&began| now - began >= LONG_TURN)?;
    let thread = lane.thread.get().and_then(ThreadProbe::read);
    let Some(mut watched) = watched.filter(|watched| watched.began == began) else {
        return Some(WatchedTurn::new(began, thread));
    };
    let run = lane.probe.look().or_else(|| {
        lane.code_probe.look().map(|(run, _)| ProbeSample { run, is_loading: false, allowance: Duration::ZERO })
    });
    watched.note_reads(lane.ended_reads.get().map_or(0, |reads| reads.load(Relaxed)));
    if watched.observe(now, run, thread, node.config.handler_limit) {
        node.acceptor.spawn(peers::vouch(node.clone(), index));
    }
    Some(watched)
}

/// Looks at a lane, and returns what has been seen of the handler that it is in.
fn watch(node: &Arc<Node>, lane: &LaneHandle, watched: Option<WatchedRun>) -> Option<WatchedRun> {
    let sample = lane.probe.look()?;
    let thread = lane.thread.get().and_then(ThreadProbe::read);
    let Some(mut watched) = watched.filter(|watched| watched.run == sample.run) else {
        let memory = Usage::now().zip(thread.map(|thread| thread.page_faults));
        return Some(WatchedRun { memory, ..WatchedRun::new(sample.run, thread) });
    };
    match watched.observe(sample.is_loading, thread, node.config.handler_limit.saturating_add(sample.allowance)) {
        Some(Quarantine::Suspected) => suspect(node, &lane.probe.culprit(watched.run)?, watched.polls),
        Some(Quarantine::Poisoned) => {
            quarantine_and_restart(node, &lane.probe.culprit(watched.run)?);
            return None;
        }
        None => {}
    }
    Some(watched)
}

/// The same for the access rule or the view's code that it is in.
fn watch_code(node: &Arc<Node>, lane: &LaneHandle, watched: Option<WatchedRun>) -> Option<WatchedRun> {
    let (run, input_bytes) = lane.code_probe.look()?;
    let thread = lane.thread.get().and_then(ThreadProbe::read);
    let Some(mut watched) = watched.filter(|watched| watched.run == run) else {
        return Some(WatchedRun::new(run, thread));
    };
    // Loom's own decoding and encoding are part of the run, and a value can be very large.
    let limit = node.config.handler_limit.saturating_mul(1 + (input_bytes >> 20) as u32);
    if watched.observe(false, thread, limit) != Some(Quarantine::Poisoned) {
        return Some(watched);
    }
    let code = lane.code_probe.culprit(run)?;
    let (fingerprint, why, what) = if code.is_view {
        (code.fingerprint, "a view's code never returned", "views that have that value")
    } else {
        (guarded::of_endless_rule(code.fingerprint), "an access rule never returned", "what was asked")
    };
    poison(node, fingerprint, code.player, code.is_view && is_back(node, fingerprint), move || {
        tracing::error!(
            of = code.name(),
            "{why}, and the node restarts itself: {what} will be refused. Fix the code, or raise \
             --handler-limit-ms if it is only slow"
        );
    });
    restart_or_halt(node, why);
    None
}

/// This node's own lanes are not told. A handler that is only slow may have to be run again to finish its event.
fn suspect(node: &Arc<Node>, culprit: &Culprit, polls: u32) {
    node.acceptor.spawn(peers::spread_quarantine(node.clone(), culprit.fingerprint, Quarantine::Suspected));
    let (handler, ms) = (culprit.label.clone(), (BUSY_POLL * polls).as_millis());
    // It is not written here, for the same reason as in `poison`.
    node.acceptor.spawn_blocking(move || {
        tracing::warn!(handler, ms, "a handler is still running, and holds up all else on its core");
    });
}

fn quarantine_and_restart(node: &Arc<Node>, culprit: &Culprit) {
    let handler = culprit.label.clone();
    // The first time, it may only have been slow.
    poison(node, culprit.event, culprit.player, is_back(node, culprit.event), move || {
        tracing::error!(
            handler,
            "a handler never returned, and the node restarts itself: a client's call will be rejected with \
             handler_failed, and a timer or follow-up postponed. Fix the handler, or raise --handler-limit-ms if it is \
             only slow"
        );
    });
    restart_or_halt(node, "a handler never returned");
}

/// Tells the other nodes of a quarantine, saves it, and has `log` say why. If it `bans`, they are told of that too. It also counts
/// against the `player` who has caused it.
///
/// The culprit may hold the lock of standard error for good, and other threads may be waiting for that. So the watchdog
/// writes no line itself, and waits only so long for any other thread.
fn poison(node: &Arc<Node>, fingerprint: u64, player: Option<u64>, bans: bool, log: impl FnOnce() + Send + 'static) {
    let (logged, is_logged) = mpsc::channel();
    let all = Vec::from_iter(
        std::iter::once(fingerprint).chain(player.and_then(|player| node.quarantines.strike(player, fingerprint))),
    );
    let tellings = Vec::from_iter(
        all.iter().map(|&it| node.acceptor.spawn(peers::spread_quarantine(node.clone(), it, Quarantine::Poisoned))),
    );
    let is_told = start_telling(node, async {
        for telling in tellings {
            let _is_ending = telling.await;
        }
    });
    let saved = all.iter().try_for_each(|&it| poisoned::add(&node.config, it));
    let _some_were_slow = is_told.recv_timeout(TELLING_LIMIT);
    if let Some(program) = bans.then(quarantines::program).flatten() {
        node.quarantines.ban(fingerprint);
        let _some_were_slow =
            start_telling(node, peers::spread_ban(node.clone(), fingerprint, program)).recv_timeout(TELLING_LIMIT);
    }
    node.acceptor.spawn(async move {
        log();
        if let Err(error) = saved {
            tracing::error!(%error, "can't save the quarantine");
        }
        logged.send(())
    });
    let _is_locked = is_logged.recv_timeout(LOGGING_LIMIT);
}

fn start_telling(node: &Node, telling: impl Future<Output = ()> + Send + 'static) -> mpsc::Receiver<()> {
    let (told, is_told) = mpsc::channel();
    node.acceptor.spawn(async move {
        telling.await;
        told.send(())
    });
    is_told
}

fn restart_or_halt(node: &Node, why: &str) {
    if node.is_stopping() {
        return node.notify(Notice::Halt(why.into()));
    }
    let error = restart(node);
    node.notify(Notice::Halt(format!("{why}, and the node can't restart itself: {error}")));
}

/// Replaces the process with a new run of the same command. Every file and socket closes, as in a crash.
fn restart(node: &Node) -> std::io::Error {
    let mut arguments = std::env::args_os();
    let name = arguments.next().unwrap_or_default();
    // During an upgrade the running file may have been replaced, and then only its name leads to a program.
    let program = std::env::current_exe().ok().filter(|path| path.exists()).map_or(name.clone(), Into::into);
    if let Err(error) = crate::os::stdio::stop() {
        return error;
    }
    Command::new(program).arg0(name).args(arguments).env(quarantines::BANS_VARIABLE, node.quarantines.bequest()).exec()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The quarantines of a minute in which the thread is always found the same, and gains so many ticks with each poll.
    fn quarantines(is_loading: bool, is_asleep: bool, ticks: u64) -> Vec<Quarantine> {
        let thread = |poll| Some(ThreadState { is_asleep, cpu_ticks: poll * ticks, page_faults: 0 });
        let mut watched = WatchedRun::new(1, thread(0));
        (1..=1200).filter_map(|poll| watched.observe(is_loading, thread(poll), Duration::from_secs(2))).collect()
    }

    #[test]
    fn a_handler_that_spins_or_sleeps_is_found_poisoned_even_on_a_crowded_core() {
        for (is_asleep, ticks) in [(false, 5), (false, 1), (true, 0)] {
            assert!(quarantines(false, is_asleep, ticks).contains(&Quarantine::Poisoned));
        }
    }

    #[test]
    fn a_thread_that_does_not_get_to_run_is_suspected_once_and_never_found_poisoned() {
        assert_eq!(quarantines(false, false, 0), [Quarantine::Suspected]);
    }

    #[test]
    fn loading_a_page_counts_for_nothing() {
        assert_eq!(quarantines(true, true, 0), []);
        assert_eq!(quarantines(true, false, 5), []);
    }

    /// The ages at which a turn of a minute is vouched for, if its thread is always found the same.
    fn vouchings(run: Option<ProbeSample>, is_asleep: bool, ticks: u64) -> Vec<Duration> {
        let thread = |poll: u32| Some(ThreadState { is_asleep, cpu_ticks: u64::from(poll) * ticks, page_faults: 0 });
        let (mut watched, limit) = (WatchedTurn::new(Moment(0), thread(0)), Duration::from_secs(2));
        let vouched =
            (1..=1200).filter(|&poll| watched.observe(Moment(0) + BUSY_POLL * poll, run, thread(poll), limit));
        vouched.map(|poll| BUSY_POLL * poll).collect()
    }

    const IN_HANDLER: Option<ProbeSample> = Some(ProbeSample { run: 1, is_loading: false, allowance: Duration::ZERO });
    const IN_LOAD: Option<ProbeSample> = Some(ProbeSample { run: 1, is_loading: true, allowance: Duration::ZERO });

    #[test]
    fn a_lane_that_works_is_vouched_for_at_every_heartbeat_but_not_for_ever() {
        for (run, is_asleep, ticks) in [(None, false, 5), (IN_LOAD, false, 1), (IN_HANDLER, true, 0)] {
            let heartbeats = (1..320).map(|beat| VOUCH_INTERVAL * beat);
            assert_eq!(vouchings(run, is_asleep, ticks), heartbeats.collect::<Vec<_>>());
        }
    }

    #[test]
    fn a_lane_that_waits_for_its_disk_or_gets_no_core_is_vouched_for_only_once() {
        for (run, is_asleep) in [(None, true), (None, false), (IN_LOAD, true), (IN_LOAD, false), (IN_HANDLER, false)] {
            assert_eq!(vouchings(run, is_asleep, 0), [VOUCH_INTERVAL]);
        }
    }

    #[test]
    fn a_lane_whose_slow_reads_keep_ending_is_vouched_for_after_each_but_only_for_a_while() {
        let thread = Some(ThreadState { is_asleep: true, cpu_ticks: 0, page_faults: 0 });
        let mut watched = WatchedTurn::new(Moment(0), thread);
        let vouched = (1..=1200).filter(|&poll| {
            watched.note_reads(u64::from(poll / 4));
            watched.observe(Moment(0) + BUSY_POLL * poll, None, thread, Duration::from_secs(2))
        });
        assert_eq!(Vec::from_iter(vouched), Vec::from_iter([2].into_iter().chain((4..100).step_by(4))));
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn the_kernels_account_tells_computing_from_sleeping() {
        let probe = ThreadProbe::of_this_thread().unwrap();
        let first = probe.read().unwrap();
        assert!(!first.is_asleep);
        let began = clock::thread_cpu();
        while clock::thread_cpu() - began < 2 * BUSY_POLL {}
        assert!(probe.read().unwrap().cpu_ticks > first.cpu_ticks);
        std::thread::spawn(move || while !probe.read().unwrap().is_asleep {}).join().unwrap();
    }
}
