//! Deals with a handler that never returns.
//!
//! Such a handler stops its lane, so another replica takes over the shard, the client retries there, and without help
//! one node after another would stop. So the watchdog names the call to the other nodes before they can elect a
//! leader: first as a suspect, which they put off, and then as guilty, which they reject. A thread can't be killed,
//! so the process then starts itself again.
//!
//! Only the time that a handler spends computing or asleep counts against it. Time in which it waits for a page, or in
//! which its thread is paused, swapped out or kept from its core, does not.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use loom_engine::{Culprit, Quarantine};

use crate::kernel::{MachineSample, ThreadProbe, ThreadState};
use crate::node::{LaneHandle, Node, Notice};
use crate::{clock, convictions, peers};

/// How often the lanes are looked at: usually, and while one is in a handler.
const GLANCE: Duration = Duration::from_millis(125);
const STARE: Duration = Duration::from_millis(50);
/// With a glance and a dial, this must stay well short of an election, which can come 400 ms after the handler began.
const SUSPECT_AFTER_STARES: u32 = 3;
/// A suspicion wears off, so it is renewed this often.
const RENEW_AFTER_STARES: u32 = 20;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// How long the restart waits for the other nodes to hear of the quarantine.
const TELLING_LIMIT: Duration = Duration::from_secs(1);

/// What has been seen of one run of a handler.
struct Case {
    run: u64,
    thread: Option<ThreadState>,
    /// How often it was found in the handler, and not loading a page.
    stares: u32,
    /// The time that counts against it.
    charged: Duration,
    /// The stares and the time charged, when it was last reported as a suspect.
    reported: Option<(u32, Duration)>,
}

impl Case {
    fn open(run: u64, thread: Option<ThreadState>) -> Self {
        Self { run, thread, stares: 0, charged: Duration::ZERO, reported: None }
    }

    /// Takes in one more stare. It is charged at most its nominal length, so a pause of the whole process costs
    /// nothing even where the thread's state is not known.
    fn observe(&mut self, is_loading: bool, thread: Option<ThreadState>, limit: Duration) -> Option<Quarantine> {
        let before = std::mem::replace(&mut self.thread, thread);
        if is_loading {
            return None;
        }
        self.stares += 1;
        self.charged += match (before, thread) {
            (Some(before), Some(now)) if !now.is_asleep => {
                let ticks = now.cpu_ticks.saturating_sub(before.cpu_ticks);
                Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second()).min(STARE)
            }
            _ => STARE,
        };
        if self.stares > SUSPECT_AFTER_STARES && self.charged >= limit {
            return Some(Quarantine::Poisoned);
        }
        // A suspicion holds the call up on healthy nodes, so it is left to wear off if this one has simply stalled.
        let is_due = match self.reported {
            None => self.stares >= SUSPECT_AFTER_STARES,
            Some((stares, charged)) => self.stares >= stares + RENEW_AFTER_STARES && self.charged > charged,
        };
        if !is_due {
            return None;
        }
        self.reported = Some((self.stares, self.charged));
        Some(Quarantine::Suspected)
    }
}

/// Runs for as long as the process. Since it wakes often anyway, it also samples the node's history.
pub(crate) fn run(node: &Arc<Node>) -> ! {
    let mut cases: Vec<Option<Case>> = node.lanes.iter().map(|_| None).collect();
    let mut next_sample = clock::moment();
    loop {
        let now = clock::moment();
        if now >= next_sample {
            next_sample = (next_sample + SAMPLE_INTERVAL).max(now + SAMPLE_INTERVAL / 2);
            let metrics = node.metrics();
            node.history.lock().sample(node.cluster_time(), metrics);
            let sample = MachineSample::take();
            node.machine.lock().add(sample);
        }
        std::thread::sleep(if cases.iter().any(Option::is_some) { STARE } else { GLANCE });
        for (lane, case) in node.lanes.iter().zip(&mut cases) {
            *case = watch(node, lane, case.take());
        }
    }
}

/// Looks at a lane, and returns the case that is then open there.
fn watch(node: &Arc<Node>, lane: &LaneHandle, case: Option<Case>) -> Option<Case> {
    let sample = lane.probe.look()?;
    let thread = lane.thread.get().and_then(ThreadProbe::read);
    let Some(mut case) = case.filter(|case| case.run == sample.run) else {
        return Some(Case::open(sample.run, thread));
    };
    match case.observe(sample.is_loading, thread, node.config.handler_limit) {
        Some(Quarantine::Suspected) => suspect(node, &lane.probe.culprit(case.run)?, case.stares),
        Some(Quarantine::Poisoned) => {
            convict(node, &lane.probe.culprit(case.run)?);
            return None;
        }
        None => {}
    }
    Some(case)
}

/// This node's own lanes are not told. A handler that is only slow may have to be run again to finish its event.
fn suspect(node: &Arc<Node>, culprit: &Culprit, stares: u32) {
    node.acceptor.spawn(peers::spread_quarantine(node.clone(), culprit.fingerprint, Quarantine::Suspected));
    let ms = (STARE * stares).as_millis();
    tracing::warn!(handler = culprit.label, ms, "a handler is still running, and holds up all else on its core");
}

fn convict(node: &Arc<Node>, culprit: &Culprit) {
    tracing::error!(
        handler = culprit.label,
        "a handler never returned, and the node restarts itself: a client's call will be rejected with \
         handler_failed, and a timer or follow-up postponed. Fix the handler, or raise --handler-limit-ms if it is \
         only slow"
    );
    let telling = peers::spread_quarantine(node.clone(), culprit.fingerprint, Quarantine::Poisoned);
    let _some_were_slow = node.acceptor.block_on(async { tokio::time::timeout(TELLING_LIMIT, telling).await });
    if let Err(error) = convictions::add(&node.config, culprit.fingerprint) {
        tracing::error!(%error, "can't save the quarantine");
    }
    if node.is_stopping() {
        return node.notify(Notice::Halt("a handler never returned".into()));
    }
    let error = restart();
    node.notify(Notice::Halt(format!("a handler never returned, and the node can't restart itself: {error}")));
}

/// Replaces the process with a new run of the same command. Every file and socket closes, as in a crash.
fn restart() -> std::io::Error {
    let mut arguments = std::env::args_os();
    let name = arguments.next().unwrap_or_default();
    // During an upgrade the running file may have been replaced, and then only its name leads to a program.
    let program = std::env::current_exe().ok().filter(|path| path.exists()).map_or(name.clone(), Into::into);
    Command::new(program).arg0(name).args(arguments).exec()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The quarantines of a minute in which the thread is always found the same, and gains so many ticks with each stare.
    fn quarantines(is_loading: bool, is_asleep: bool, ticks: u64) -> Vec<Quarantine> {
        let thread = |stare| Some(ThreadState { is_asleep, cpu_ticks: stare * ticks });
        let mut case = Case::open(1, thread(0));
        (1..=1200).filter_map(|stare| case.observe(is_loading, thread(stare), Duration::from_secs(2))).collect()
    }

    #[test]
    fn a_handler_that_spins_or_sleeps_is_convicted_even_on_a_crowded_core() {
        for (is_asleep, ticks) in [(false, 5), (false, 1), (true, 0)] {
            assert!(quarantines(false, is_asleep, ticks).contains(&Quarantine::Poisoned));
        }
    }

    #[test]
    fn a_thread_that_does_not_get_to_run_is_suspected_once_and_never_convicted() {
        assert_eq!(quarantines(false, false, 0), [Quarantine::Suspected]);
    }

    #[test]
    fn loading_a_page_counts_for_nothing() {
        assert_eq!(quarantines(true, true, 0), []);
        assert_eq!(quarantines(true, false, 5), []);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn the_kernels_account_tells_computing_from_sleeping() {
        let probe = ThreadProbe::of_this_thread().unwrap();
        let first = probe.read().unwrap();
        assert!(!first.is_asleep);
        let began = clock::thread_cpu();
        while clock::thread_cpu() - began < 2 * STARE {}
        assert!(probe.read().unwrap().cpu_ticks > first.cpu_ticks);
        std::thread::spawn(move || while !probe.read().unwrap().is_asleep {}).join().unwrap();
    }
}
