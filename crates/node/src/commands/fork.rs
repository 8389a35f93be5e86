//! Copied data directories: the check that keeps one from starting beside its original, and the `fork` command, which makes
//! a new cluster of them.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use loom_lane::ClusterId;
use loom_storage::{Fork, Provenance, StoppedDirectory};

use crate::config::Config;
use crate::peers;
use crate::unfit::Unfit;

/// From this data format on, a shard records what it relies on in other shards.
const FIRST_PROVABLE_FORMAT: u32 = 9;

/// Makes a copy of a node's data directory part of a new cluster, which never talks to the original.
///
/// Run it on the copy of each node's directory, with the same --label, before any of them starts. Then start them under their
/// old names, with seeds of their own.
#[derive(Clone, Debug, clap::Args)]
pub struct ForkArgs {
    /// The copy. Never give the original: it would leave its cluster.
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// What tells the new cluster from other copies of the same one, such as `staging`.
    #[arg(long)]
    label: String,
    /// Serve players at once, and also if the copies prove to be from different moments, or are too old to tell, so that
    /// the world may not be whole.
    #[arg(long)]
    even_if_torn: bool,
}

impl ForkArgs {
    /// Runs the command.
    pub fn run(&self) -> anyhow::Result<()> {
        let (data, label) = (self.data.display(), &self.label);
        ensure!(loom_protocol::is_name(label), "a label is 1 to 64 of `A-Z a-z 0-9 _ . -`");
        let node = Provenance::owner(&self.data).with_context(|| format!("can't read {data}"))?;
        let node = node.with_context(|| format!("{data} is not a node's data directory"))?;
        let (provenance, unchangeable) = (Provenance::open(&self.data, &node)?, || format!("can't change {data}"));
        ensure!(
            self.even_if_torn || StoppedDirectory::format(&self.data).is_some_and(|it| it >= FIRST_PROVABLE_FORMAT),
            "{data} was written by a release that recorded nothing by which to tell whether copies are of one moment, so the \
             fork might lack contexts, or hold events in part. Upgrade the original and copy it again, or restore a backup of \
             it. If all its nodes were stopped when it was copied, add --even-if-torn. Nothing was changed"
        );
        let id = provenance.make_fork(label, rand::random()).with_context(unchangeable)?;
        let id = ClusterId(id.with_context(|| format!("{data} names no cluster. Empty it, and it joins any"))?);
        Provenance::set_unproven(&self.data, !self.even_if_torn).with_context(unchangeable)?;
        println!(
            "{data} is now {node} of the new cluster {id}.\n\
             Fork the other copies with the same label. Start each with the new cluster's --seeds, and with --cluster {id}."
        );
        Ok(())
    }
}

/// Fails if the data directory is another cluster's, or may be a copy: its original runs, was once found running, is on this
/// machine, or had another host. Returns what a fork has made of it.
///
/// `saved_address` is its node's among the saved records of its cluster, for a directory that notes none.
pub(crate) async fn check(config: &mut Config, saved_address: Option<String>) -> anyhow::Result<Option<Fork>> {
    let provenance = Provenance::open(&config.data, &config.settings.identity.name)?;
    let data = config.data.display().to_string();
    let unreadable = || format!("can't use {data}");
    let cluster = provenance.cluster().with_context(unreadable)?.map(ClusterId);
    let noted_address = provenance.last_address().with_context(unreadable)?;
    let last_address = noted_address.clone().or(saved_address);
    let mut original = provenance.original().with_context(unreadable)?;
    if let (None, Some(cluster), Some(address)) = (&original, cluster, &last_address)
        && peers::is_name_held_at(config, cluster, address).await
    {
        // Or else a supervisor would start it again and again, until the original happened to be down.
        if let Err(error) = provenance.set_original(address) {
            tracing::warn!(%error, "can't mark the data directory as a copy");
        }
        original = Some(address.clone());
    }
    let identity = &config.settings.identity;
    if let Some(address) = original {
        bail!(
            "{data} is a copy of the data directory of {}, which was found running at {address}. To add a machine, give it \
             another --name and an empty directory. To make a new cluster of copies, run `fork --data {data} --label LABEL` on \
             each. If that node is gone for good and this copy is to replace it, remove {data}/copy",
            identity.name
        );
    }
    if let Some(address) = last_address.as_ref().filter(|_| cluster.is_some()) {
        let is_put_back = *address == identity.peer_address && provenance.has_run_in_place();
        if let Some(original) = provenance.original_on_machine(address).filter(|_| !is_put_back) {
            let original = original.display();
            bail!(Unfit(format!(
                "{data} is a copy of {original}, whose node last ran on this machine, at {address}. To make a new cluster of \
                 copies, run `fork --data {data} --label LABEL` on each. If this copy is to replace it, rename or remove {original}"
            )));
        }
        let (last, now) = (host_of(address), host_of(&identity.peer_address));
        let has_moved = config.moved_from.as_deref().is_some_and(|given| is_same_host(given, last));
        if !is_same_host(last, now) && !has_moved {
            bail!(Unfit(format!(
                "{data} last ran at the host {last}, and this node advertises {now}, so it may be a copy. To make a new cluster \
                 of copies, run `fork --data {data} --label LABEL` on each. If the node has moved, and will never run at {last} \
                 again, start it with --moved-from {last}. Nothing was changed"
            )));
        }
    }
    let given = config.cluster.bind(&config.data, cluster)?;
    if noted_address.as_ref() != Some(&identity.peer_address)
        && let Err(error) = provenance.set_last_address(&identity.peer_address)
    {
        tracing::warn!(%error, "can't note this node's address in its data directory");
    }
    if let Err(error) = provenance.note_on_machine(&identity.peer_address) {
        tracing::warn!(%error, "can't note this node's data directory beside its rollback guard");
    }
    let fork = provenance.fork().with_context(unreadable)?;
    let identity = &mut Arc::make_mut(&mut config.settings).identity;
    identity.cluster = given;
    identity.fork = fork.as_ref().map(|fork| ClusterId(fork.cluster));
    identity.is_unproven_fork = provenance.is_unproven().with_context(unreadable)?;
    Ok(fork)
}

fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

fn is_same_host(one: &str, other: &str) -> bool {
    let [one, other] = [one, other].map(|host| host.trim().trim_matches(['[', ']']));
    one.eq_ignore_ascii_case(other)
}
