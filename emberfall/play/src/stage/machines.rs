//! The nodes' machines: processes that the runner started, or somebody else's, reached through a command.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use loom_local::{Access, DiskCopy, LocalCluster, Options};
use tempfile::TempDir;

use crate::args::OwnClusterArgs;
use crate::scenario::{Action, Scenario};

/// One thing to do to some machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Order {
    Kill,
    /// Ask the node to end.
    Stop,
    Start,
    /// Kill the node and empty its disk.
    Wipe,
    /// Copy the disk, for a later rewind.
    Snapshot,
    /// Kill the node and put the copy back.
    Rewind,
    Pause,
    Resume,
    Cut,
    Reconnect,
    Join,
}

pub(super) struct OwnMachines {
    pub(super) cluster: LocalCluster,
    disk_copies: BTreeMap<usize, DiskCopy>,
    _keys: Option<TempDir>,
}

impl OwnMachines {
    pub(super) fn start(args: &OwnClusterArgs, scenario: &Scenario) -> Result<(Self, Option<Access>)> {
        let cuts = scenario
            .happenings
            .iter()
            .any(|it| *it.action.get_ref() == Action::Cut && it.at.0 < scenario.seconds.into());
        ensure!(
            !(cuts && args.secure),
            "secure nodes take no orders to cut their links: drop `--secure`, or the `cut`"
        );
        let binary = args.binary.clone().map_or_else(std::env::current_exe, Ok)?;
        let temporary_keys = (args.secure && args.keys.is_none()).then(tempfile::tempdir).transpose()?;
        let keys = args.keys.as_deref().or(temporary_keys.as_ref().map(TempDir::path));
        let access = keys.map(|keys| make_keys(&binary, keys)).transpose()?;
        let mut flags = args.node_flags.clone();
        flags.extend(keys.map(|keys| format!("--keys={}", keys.display())));
        let mut cluster = LocalCluster::start(Options {
            nodes: scenario.nodes,
            cores: scenario.cores,
            cpus: args.server_cpus.clone(),
            flags,
            allow_faults: !args.secure,
            access: access.clone(),
            parent_folder: args.data.clone(),
            log_folder: args.logs.clone(),
            ..Options::new(binary)
        })?;
        args.delay_ms.into_iter().try_for_each(|ms| cluster.delay_links(Duration::from_millis(ms)))?;
        if let Some(folder) = &args.keys {
            let addresses: Vec<_> = (0..scenario.nodes).map(|node| cluster.address(node)).collect();
            std::fs::write(folder.join("nodes"), addresses.join(","))?;
        }
        Ok((Self { cluster, disk_copies: BTreeMap::new(), _keys: temporary_keys }, access))
    }

    pub(super) fn obey(&mut self, order: Order, names: &[String]) -> Result<()> {
        let cluster = &mut self.cluster;
        let nodes: Vec<usize> = names.iter().map(|name| cluster.node_named(name)).collect::<Result<_>>()?;
        if matches!(order, Order::Kill | Order::Wipe | Order::Rewind) {
            cluster.kill_all(&nodes);
        }
        let mut each = nodes.iter().copied();
        match order {
            Order::Kill => {}
            Order::Stop => each.try_for_each(|node| cluster.terminate(node).map(drop))?,
            Order::Start => cluster.restart_all(&nodes)?,
            Order::Wipe => each.try_for_each(|node| cluster.wipe(node))?,
            Order::Snapshot => {
                each.try_for_each(|node| cluster.copy_disk(node).map(|copy| _ = self.disk_copies.insert(node, copy)))?
            }
            Order::Rewind => each.try_for_each(|node| {
                cluster.rewind(node, self.disk_copies.remove(&node).context("its disk was not copied")?)
            })?,
            Order::Pause => each.for_each(|node| cluster.pause(node)),
            Order::Resume => each.for_each(|node| cluster.resume(node)),
            Order::Cut => cluster.cut(&nodes)?,
            Order::Reconnect => cluster.reconnect(&nodes)?,
            Order::Join => drop(cluster.join()?),
        }
        Ok(())
    }
}

/// Has the user's `--fault-command` carry out an order.
pub(super) fn run_command(command: &str, order: Order, names: &[String], addresses: &[String]) -> Result<()> {
    let status = Command::new("sh")
        .args(["-c", command])
        .env("LOOM_ACTION", format!("{order:?}").to_lowercase())
        .env("LOOM_NODES", names.join(" "))
        .env("LOOM_ADDRESSES", addresses.join(" "))
        .status()?;
    ensure!(status.success(), "the fault command failed ({status})");
    Ok(())
}

fn make_keys(binary: &Path, folder: &Path) -> Result<Access> {
    let run = |words: &[&str]| {
        let output = Command::new(binary).args(words).arg("--keys").arg(folder).output()?;
        ensure!(output.status.success(), "`{}` failed: {}", words[0], String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?.trim().to_owned())
    };
    run(&["keys"])?;
    let token = run(&["token", "--subject", "play", "--role", "operator"])?;
    Ok(Access { authority: std::fs::read_to_string(folder.join("ca.pem"))?, token })
}
