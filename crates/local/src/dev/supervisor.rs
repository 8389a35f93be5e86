//! Keeps every node of `dev` running, and brings them one at a time to the newest build that works.
//!
//! It only ever compares what runs with what is wanted, and takes one step. So a kill, or another rebuild, may come at
//! any point of a rolling restart.

use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use rustix::process::Signal;

use super::builds::Build;
use crate::LocalCluster;

/// Long enough to watch the others take over.
const RESTART_AFTER: Duration = Duration::from_secs(5);
/// How long a rolling restart waits for a node before it says so.
const SILENT_WAIT: Duration = Duration::from_secs(15);

pub(super) struct Supervisor {
    cluster: LocalCluster,
    /// For each node, the build that it was last started with.
    builds: Vec<Build>,
    /// For each node that has ended, when it is started again.
    restarts: Vec<Option<Instant>>,
    /// The last build that all nodes ran.
    proven: Build,
    wanted: Build,
    /// The builds since the proven one that some node has been started with, and that have not failed, oldest first.
    hopeful: Vec<Build>,
    /// Whether any node has been started with another build since. The cluster may then refuse the proven one.
    is_proof_old: bool,
    is_going_back: bool,
    /// Set during a rolling restart, to when it next tells what it waits for.
    next_report: Option<Instant>,
}

impl Supervisor {
    pub(super) fn new(cluster: LocalCluster, build: Build) -> Self {
        let nodes = cluster.all().len();
        Self {
            cluster,
            builds: vec![build.clone(); nodes],
            restarts: vec![None; nodes],
            proven: build.clone(),
            wanted: build,
            hopeful: Vec::new(),
            is_proof_old: false,
            is_going_back: false,
            next_report: None,
        }
    }

    pub(super) fn roll_in(&mut self, build: Build) {
        println!("The program was rebuilt. Rolling it in, one node at a time…");
        (self.wanted, self.is_going_back) = (build, false);
        for node in self.cluster.all().filter(|&node| self.cluster.pid(node).is_none()) {
            self.restarts[node].get_or_insert_with(Instant::now);
        }
        self.next_report = Some(Instant::now() + SILENT_WAIT);
    }

    /// Fails only if a node fails with the only build that has been tried since all last ran.
    pub(super) fn step(&mut self) -> Result<()> {
        for (node, status) in self.cluster.take_exits() {
            let name = self.cluster.name(node);
            if is_failure(status) && (status.code().is_some() || self.builds[node] != self.proven) {
                self.fail(node, anyhow!("{name} failed ({status}):\n{}", self.cluster.log_tail(node)))?;
            } else {
                println!("{name} ended ({status}); it restarts in {RESTART_AFTER:?}");
                self.restarts[node] = Some(Instant::now() + RESTART_AFTER);
            }
        }
        for node in self.cluster.all() {
            if self.restarts[node].is_some_and(|due| due <= Instant::now()) {
                self.start(node)?;
            }
        }
        if self.next_report.is_some() {
            self.roll()?;
        }
        Ok(())
    }

    fn roll(&mut self) -> Result<()> {
        let is_outdated = |node: &usize| self.builds[*node] != self.wanted && self.cluster.pid(*node).is_some();
        let unready: Vec<_> =
            self.cluster.all().filter_map(|node| Some((node, self.cluster.check_ready(node).err()?))).collect();
        // Replacing a node that is not ready costs nothing, and may be what mends it. But a node is also not ready while
        // it catches up, so only one with a build that has yet to prove itself goes out of turn.
        let suspect = unready.iter().map(|it| it.0).find(|it| is_outdated(it) && self.builds[*it] != self.proven);
        let next = if unready.is_empty() { self.cluster.all().find(is_outdated) } else { suspect };

        if let Some(node) = next {
            if let Err(error) = self.cluster.terminate(node) {
                println!("{error:#}");
            }
            self.next_report = Some(Instant::now() + SILENT_WAIT);
            self.start(node)?;
        } else if let Some((node, why)) = unready.first() {
            if self.next_report.is_some_and(|due| due <= Instant::now()) {
                let (name, log) = (self.cluster.name(*node), self.cluster.log_file(*node));
                println!("Still waiting for {name}: {why:#}. Its log is {}", log.display());
                self.next_report = Some(Instant::now() + SILENT_WAIT);
            }
        } else {
            println!("All nodes run the {} build.", if self.is_going_back { "earlier" } else { "new" });
            (self.proven, self.hopeful, self.is_proof_old) = (self.wanted.clone(), Vec::new(), false);
            self.next_report = None;
        }
        Ok(())
    }

    fn start(&mut self, node: usize) -> Result<()> {
        self.restarts[node] = None;
        self.builds[node] = self.wanted.clone();
        if self.wanted != self.proven && !self.hopeful.contains(&self.wanted) {
            self.hopeful.push(self.wanted.clone());
            self.is_proof_old = true;
        }
        self.cluster.options_mut().binary = Some(self.wanted.program().into());
        if let Err(error) = self.cluster.spawn(node) {
            return self.fail(node, error);
        }
        println!("{} runs again, as process {}", self.cluster.name(node), self.cluster.pid(node).unwrap_or_default());
        Ok(())
    }

    /// Gives up the build with which a node has failed.
    fn fail(&mut self, node: usize, error: anyhow::Error) -> Result<()> {
        let failed = &self.builds[node];
        if *failed == self.proven && !self.is_proof_old {
            return Err(error);
        }
        println!("{error:#}");
        self.hopeful.retain(|build| build != failed);
        if *failed == self.wanted {
            if *failed == self.proven {
                println!("The earlier build does not work any more. The data stays: mend the program, and rebuild it.");
                self.next_report = None;
                return Ok(());
            }
            println!("The new build does not work. Going back to the earlier one…");
            // The cluster remembers every build that it has let in, and refuses one that would lose what those store.
            (self.wanted, self.is_going_back) = (self.hopeful.last().unwrap_or(&self.proven).clone(), true);
        }
        self.restarts[node] = Some(Instant::now());
        Ok(())
    }
}

/// Whether a node ended by its own fault, and not because someone stopped it.
fn is_failure(status: ExitStatus) -> bool {
    let from_outside = [Signal::KILL, Signal::TERM, Signal::INT].map(|signal| Some(signal.as_raw()));
    !status.success() && !from_outside.contains(&status.signal())
}
