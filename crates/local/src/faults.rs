//! What can be done to a node: its process, its disk and its links.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use serde_json::json;

use crate::LocalCluster;
use crate::cluster::ANSWER_TIME;

/// How long a node gets to leave after SIGTERM.
const GRACE: Duration = Duration::from_secs(60);

/// A node's disk as it once was, for [`LocalCluster::rewind`].
///
/// ```
/// # fn example(mut cluster: loom_local::LocalCluster) -> anyhow::Result<()> {
/// let old_disk = cluster.copy_disk(2)?;
/// // Events commit here, which node 2 then forgets.
/// cluster.rewind(2, old_disk)?;
/// # Ok(()) }
/// ```
#[derive(Debug)]
pub struct DiskCopy(PathBuf);

impl Drop for DiskCopy {
    fn drop(&mut self) {
        // What can't be removed now goes with the cluster's folder.
        let _ = remove_folder(&self.0);
    }
}

impl LocalCluster {
    /// `kill -9`. Returns when the process is gone.
    pub fn kill(&mut self, node: usize) {
        self.nodes[node].process.kill();
    }

    /// Kills several nodes at the same moment.
    pub fn kill_all(&mut self, nodes: &[usize]) {
        nodes.iter().for_each(|&node| self.nodes[node].process.signal(Signal::KILL));
        nodes.iter().for_each(|&node| self.kill(node));
    }

    /// SIGTERM. Returns how the process ended.
    pub fn terminate(&mut self, node: usize) -> Result<ExitStatus> {
        ensure!(self.pid(node).is_some(), "{} is not running", self.name(node));
        self.resume(node);
        self.nodes[node].process.signal(Signal::TERM);
        let start = Instant::now();
        while start.elapsed() < GRACE {
            if let Some(status) = self.nodes[node].process.take_exit() {
                return Ok(status);
            }
            std::thread::sleep(Duration::from_millis(5));
        }
        self.kill(node);
        bail!("{} was still running {GRACE:?} after SIGTERM", self.name(node))
    }

    /// Starts a node again with whatever disk it has now, after killing it if it runs. Returns when it answers.
    pub fn restart(&mut self, node: usize) -> Result<()> {
        self.restart_all(&[node])
    }

    /// Restarts several nodes at the same moment.
    pub fn restart_all(&mut self, nodes: &[usize]) -> Result<()> {
        self.kill_all(nodes);
        nodes.iter().try_for_each(|&node| self.spawn(node))?;
        for &node in nodes {
            self.await_answer(node)?;
            if !self.delay.is_zero() || !self.nodes[node].cut_from.is_empty() {
                self.send_link_faults(node)?;
            }
        }
        Ok(())
    }

    /// Kills a node and empties its disk. It stays down until restarted.
    pub fn wipe(&mut self, node: usize) -> Result<()> {
        self.kill(node);
        remove_folder(&self.data_directory(node)).context("emptying a node's disk")
    }

    /// Kills a node and empties its machine's memory, as a reboot does. It stays down until restarted.
    pub fn power_off(&mut self, node: usize) -> Result<()> {
        self.kill(node);
        remove_folder(&self.rollback_guard_directory(node)).context("removing a node's rollback guard")
    }

    /// Copies a node's disk as it is at one moment. The node is stopped meanwhile.
    pub fn copy_disk(&mut self, node: usize) -> Result<DiskCopy> {
        self.copies_taken += 1;
        let copy = DiskCopy(self.folder().join(format!("copy{}", self.copies_taken)));
        let was_paused = self.nodes[node].process.is_paused();
        self.pause(node);
        let start = Instant::now();
        while !self.nodes[node].process.is_still() && start.elapsed() < GRACE {
            std::thread::sleep(Duration::from_micros(200));
        }
        let copied = copy_folder(&self.data_directory(node), &copy.0);
        self.nodes[node].process.set_paused(was_paused);
        copied.context("copying a node's disk").map(|()| copy)
    }

    /// Kills a node and gives it an old disk. It stays down until restarted.
    pub fn rewind(&mut self, node: usize, copy: DiskCopy) -> Result<()> {
        self.wipe(node)?;
        fs::rename(&copy.0, self.data_directory(node)).context("putting an old disk back")
    }

    /// SIGSTOP: the node's sockets stay open, and it says nothing. Returns once it stands still.
    pub fn pause(&mut self, node: usize) {
        self.nodes[node].process.set_paused(true);
    }

    /// Wakes a paused node.
    pub fn resume(&mut self, node: usize) {
        self.nodes[node].process.set_paused(false);
    }

    /// Silently parts `side` from all other nodes. Its nodes still reach each other, and clients reach them.
    pub fn cut(&mut self, side: &[usize]) -> Result<()> {
        let others: Vec<usize> = self.all().filter(|node| !side.contains(node)).collect();
        for &node in side {
            self.nodes[node].cut_from.extend(&others);
            self.send_link_faults(node)?;
        }
        Ok(())
    }

    /// Ends the cuts made around these nodes.
    pub fn reconnect(&mut self, side: &[usize]) -> Result<()> {
        for &node in side {
            self.nodes[node].cut_from.clear();
            self.send_link_faults(node)?;
        }
        Ok(())
    }

    /// Holds every packet between nodes for `delay`, so that a round trip grows by twice that.
    pub fn delay_links(&mut self, delay: Duration) -> Result<()> {
        self.delay = delay;
        self.all().try_for_each(|node| self.send_link_faults(node))
    }

    /// A stopped node is told when it restarts.
    fn send_link_faults(&self, node: usize) -> Result<()> {
        ensure!(
            self.options.allow_faults,
            "links can't be cut or delayed: the nodes were started without `allow_faults`"
        );
        if self.pid(node).is_none() {
            return Ok(());
        }
        let cut: Vec<String> = self.nodes[node].cut_from.iter().map(|&other| self.name(other)).collect();
        let faults = json!({ "cut": cut, "delay_ms": self.delay.as_millis() as u64 });
        self.operator().within(ANSWER_TIME).post(&self.address(node), "/v1/faults", &faults).map(drop)
    }
}

fn remove_folder(folder: &Path) -> io::Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    if !from.exists() {
        return Ok(());
    }
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            copy_folder(&entry.path(), &to.join(entry.file_name()))?;
        } else {
            fs::copy(entry.path(), to.join(entry.file_name()))?;
        }
    }
    Ok(())
}
