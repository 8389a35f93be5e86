//! Deals with a handler that never returns.
//!
//! Such a handler stops its lane, so another copy takes over the shard, the client retries there, and without help
//! one node after another would stop. So the watchdog names the call to the other nodes before they can elect a
//! leader: first as a suspect, which they put off, and then as guilty, which they reject. A thread can't be killed,
//! so the process then starts itself again.
//!
//! It counts its own ticks, not the time, so that a process that was paused is not blamed.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use loom_engine::{Sighting, Verdict};

use crate::mailbox::Mail;
use crate::node::{Node, Notice};
use crate::{convictions, peers};

const TICKS_PER_SECOND: u64 = 8;
const TICK: Duration = Duration::from_millis(1000 / TICKS_PER_SECOND);
const SUSPECT_AFTER_TICKS: u64 = 2;
/// How long the restart waits for the other nodes to hear of the verdict.
const TELLING_LIMIT: Duration = Duration::from_secs(1);

/// Runs for as long as the process. Having a steady beat, it also samples the node's history.
pub(crate) fn run(node: &Arc<Node>) {
    let guilty_after = (node.config.handler_limit.div_duration_f64(TICK).ceil() as u64).max(SUSPECT_AFTER_TICKS + 1);
    let mut watched: Vec<(Option<Sighting>, u64)> = vec![(None, 0); node.lanes.len()];
    for tick in 0.. {
        if tick % TICKS_PER_SECOND == 0 {
            let figures = node.figures();
            node.history.lock().sample(node.cluster_time(), figures);
        }
        std::thread::sleep(TICK);
        for (lane, (last, ticks)) in node.lanes.iter().zip(&mut watched) {
            let sighting = lane.beacon.look();
            *ticks = if sighting.is_some() && sighting == *last { *ticks + 1 } else { 0 };
            *last = sighting;
            match last {
                Some(sighting) if *ticks == guilty_after => convict(node, sighting),
                // A suspicion wears off, so it is renewed.
                Some(sighting) if *ticks % TICKS_PER_SECOND == SUSPECT_AFTER_TICKS => suspect(node, sighting, *ticks),
                _ => {}
            }
        }
    }
}

fn suspect(node: &Arc<Node>, sighting: &Sighting, ticks: u64) {
    node.front.spawn(peers::spread_verdict(node.clone(), sighting.fingerprint, Verdict::Suspect));
    node.tell_lanes(|| Mail::Verdict(sighting.fingerprint, Verdict::Suspect));
    let ms = ticks * 1000 / TICKS_PER_SECOND;
    tracing::warn!(handler = sighting.label, ms, "a handler is still running, and holds up all else on its core");
}

fn convict(node: &Arc<Node>, sighting: &Sighting) {
    tracing::error!(
        handler = sighting.label,
        "a handler never returned: this call will be rejected with handler_failed, and the node restarts itself. \
         Fix the handler, or raise --handler-limit-ms if it is only slow"
    );
    let telling = peers::spread_verdict(node.clone(), sighting.fingerprint, Verdict::Guilty);
    let _some_were_slow = node.front.block_on(async { tokio::time::timeout(TELLING_LIMIT, telling).await });
    if let Err(error) = convictions::add(&node.config, sighting.fingerprint) {
        tracing::error!(%error, "can't save the verdict");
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
