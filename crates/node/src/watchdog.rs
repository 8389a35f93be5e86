//! Deals with a handler that never returns.
//!
//! Such a handler stops its lane, so another copy takes over the shard, the client retries there, and without help
//! one node after another would stop. So the watchdog names the call to the other nodes before they can elect a
//! leader: first as a suspect, which they put off, and then as guilty, which they reject. A thread can't be killed,
//! so the process then starts itself again.
//!
//! It counts its own wakeups, not the time, so that a process that was paused is not blamed.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use loom_engine::{Sighting, Verdict};

use crate::node::{Node, Notice};
use crate::{clock, convictions, peers};

/// How often the lanes are looked at: usually, and while one is in a handler.
const GLANCE: Duration = Duration::from_millis(125);
const STARE: Duration = Duration::from_millis(50);
/// With a glance and a dial, this must stay well short of an election, which can come 400 ms after the handler began.
const SUSPECT_AFTER_STARES: u32 = 3;
/// A suspicion wears off, so it is renewed this often.
const RENEW_AFTER_STARES: u32 = 20;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// How long the restart waits for the other nodes to hear of the verdict.
const TELLING_LIMIT: Duration = Duration::from_secs(1);

/// Runs for as long as the process. Since it wakes often anyway, it also samples the node's history.
pub(crate) fn run(node: &Arc<Node>) -> ! {
    let guilty_after = (node.config.handler_limit.div_duration_f64(STARE).ceil() as u32).max(SUSPECT_AFTER_STARES + 1);
    let mut watched: Vec<(Option<Sighting>, u32)> = vec![(None, 0); node.lanes.len()];
    let mut next_sample = clock::moment();
    loop {
        let now = clock::moment();
        if now >= next_sample {
            next_sample = (next_sample + SAMPLE_INTERVAL).max(now + SAMPLE_INTERVAL / 2);
            let figures = node.figures();
            node.history.lock().sample(node.cluster_time(), figures);
        }
        std::thread::sleep(if watched.iter().any(|(last, _)| last.is_some()) { STARE } else { GLANCE });
        for (lane, (last, stares)) in node.lanes.iter().zip(&mut watched) {
            let sighting = lane.beacon.look();
            *stares = if sighting.is_some() && sighting == *last { *stares + 1 } else { 0 };
            *last = sighting;
            match last {
                Some(sighting) if *stares == guilty_after => convict(node, sighting),
                Some(sighting) if *stares % RENEW_AFTER_STARES == SUSPECT_AFTER_STARES => {
                    suspect(node, sighting, *stares)
                }
                _ => {}
            }
        }
    }
}

/// This node's own lanes are not told. A handler that is only slow may have to be run again to finish its event.
fn suspect(node: &Arc<Node>, sighting: &Sighting, stares: u32) {
    node.front.spawn(peers::spread_verdict(node.clone(), sighting.fingerprint, Verdict::Suspect));
    let ms = (STARE * stares).as_millis();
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
