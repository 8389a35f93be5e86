//! Finds the best replica of each shard in the data directories of a stopped cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use loom_cluster::{DIRECTORY_METADATA, Directive, SavedDirectives, saved_records};
use loom_engine::{Committed, Damaged, read_registry};
use loom_protocol::schema::SchemaId;
use loom_replica::{BestReplica, StoppedPages, StoppedReplica};
use loom_storage::{StoppedDirectory, Unusable};
use loom_units::{Moment, NodeId, ShardId};
use loom_upgrade::{Upgraded, is_salvage_unfinished};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::Serialize;

use super::{clocks, old_nodes};

/// What is left of one cluster.
pub(super) struct Disks {
    cluster: Option<u64>,
    pub(super) directories: Vec<Directory>,
    /// None for a shard of which every replica is unusable.
    pub(super) shards: BTreeMap<ShardId, Option<BestReplica>>,
    /// The latest of all that the nodes had saved of their gossip, and of the bans in the root shard's log.
    pub(super) remembered: loom_cluster::Directory,
    /// Where to ask whether its nodes still run. Those of an earlier release would not say.
    pub(super) addresses: Vec<String>,
    /// Whether it has nodes besides those.
    pub(super) has_other_nodes: bool,
    /// They keep nodes from starting meanwhile.
    _locked: Vec<(usize, StoppedDirectory)>,
}

/// What has become of one directory.
#[derive(Default, Serialize)]
pub(super) struct Directory {
    pub(super) path: String,
    /// Why nothing is taken from it.
    pub(super) skipped: Option<String>,
    /// What of it could not be read.
    pub(super) damage: Vec<String>,
    /// When its log was last written, in Unix ms. A copy that has not kept its files' times has its own.
    pub(super) written_at: Option<u64>,
    /// Whether a shard is intact only if this is its node's latest disk, though others are ahead of it.
    #[serde(skip)]
    pub(super) is_assumed_latest: bool,
}

impl Disks {
    /// Reads the directories of `cluster`, or else of the cluster that most of them belong to.
    pub(super) fn read(paths: &[PathBuf], cluster: Option<u64>, scratch: &Path, bar: &ProgressBar) -> Result<Self> {
        // Two files stay open for each directory. If the limit can't be raised, those beyond it are named as unreadable.
        let limit = getrlimit(Resource::Nofile);
        let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
        let (mut directories, mut opened, mut given) = (Vec::new(), Vec::new(), BTreeSet::new());
        let metadata = Vec::from_iter(SavedDirectives::names().chain([DIRECTORY_METADATA.into()]));
        for (place, path) in paths.iter().enumerate() {
            bar.set_message(format!("Reading {}", path.display()));
            let mut directory = Directory { path: path.display().to_string(), ..Directory::default() };
            if path.canonicalize().is_ok_and(|path| !given.insert(path)) {
                directories.push(Directory { skipped: Some("it is given twice".into()), ..directory });
                continue;
            }
            match StoppedDirectory::open(path, scratch, &metadata) {
                Ok(stopped) => {
                    directory.damage.clone_from(&stopped.damage);
                    directory.written_at = last_write(path);
                    opened.push((place, stopped));
                }
                Err(error @ Unusable::Scratch(_)) => bail!("{}: {error}. TMPDIR says where", directory.path),
                Err(error) => directory.skipped = Some(error.to_string()),
            }
            directories.push(directory);
        }
        let cluster = match cluster {
            Some(cluster) => Some(cluster),
            None => commonest_cluster(&opened, &directories)?,
        };
        // Shards' ids are drawn at random, so they tell the cluster of a directory that has lost its id.
        let shards_of = |stopped: &StoppedDirectory| Vec::from_iter(stopped.replicas.iter().map(|(it, _)| it.shard));
        let ours = opened.iter().filter(|(_, stopped)| stopped.cluster == cluster);
        let known: BTreeSet<_> = ours.flat_map(|(_, stopped)| shards_of(stopped)).collect();
        opened.retain(|(place, stopped)| {
            directories[*place].skipped = match stopped.cluster {
                _ if stopped.replicas.is_empty() => Some("it holds no replica".into()),
                Some(other) if Some(other) != cluster => Some(format!("it belongs to another cluster, {other:016x}")),
                None if !shards_of(stopped).iter().any(|shard| known.contains(shard)) => {
                    Some("it has no cluster's id, and none of this cluster's shards".into())
                }
                _ => None,
            };
            // One whose replicas are all lost still casts doubt on its node's other disks.
            directories[*place].skipped.is_none() || stopped.replicas.is_empty() && stopped.cluster == cluster
        });
        let shards = choose_replicas(&opened, &mut directories, bar);
        let mut remembered = loom_cluster::Directory::default();
        let records =
            opened.iter().flat_map(|(_, stopped)| &stopped.metadata).filter_map(|(name, item)| match &**name {
                DIRECTORY_METADATA => saved_records(item),
                _ => Some(SavedDirectives::decode(item).ok()?.into_iter().map(Into::into).collect()),
            });
        for record in records.flatten() {
            remembered.merge(Moment::default(), record);
        }
        // The nodes have saved only copies of what the root shard has logged.
        let root = remembered.root_shard().and_then(|root| shards.get(&root)?.as_ref());
        if let Some(root) = root {
            let logged = root.pages().map_err(|_| Damaged).and_then(|pages| read_registry(&Store(pages)));
            for row in logged.context("the root shard's bans can't be read")? {
                remembered.merge(Moment::default(), Directive::decode(&row)?.into());
            }
        }
        let would_say =
            opened.iter().any(|(place, _)| StoppedDirectory::format(&paths[*place]).is_none_or(|it| it >= 9));
        let (addresses, has_other_nodes) =
            old_nodes::addresses(remembered.nodes().filter(|_| would_say).map(|(_, it)| &it.client_address));
        Ok(Self { cluster, directories, shards, remembered, addresses, has_other_nodes, _locked: opened })
    }

    /// The cluster's id, unless no directory has that.
    pub(super) fn id(&self) -> Option<String> {
        self.cluster.map(|cluster| format!("{cluster:016x}"))
    }

    /// The stored schemas with which the nodes last ran, of those that were up or had a replica.
    pub(super) fn running(&self) -> Vec<SchemaId> {
        let members = BTreeSet::from_iter(self.remembered.shards().flat_map(|shard| &shard.members));
        let nodes = self.remembered.nodes().filter(|(id, node)| node.is_up() || members.contains(id));
        BTreeSet::from_iter(nodes.filter_map(|(_, node)| node.schema)).into_iter().collect()
    }

    /// The pages of a shard that has a replica.
    pub(super) fn pages(&self, shard: ShardId) -> Result<Box<dyn Committed>, Damaged> {
        let best = self.shards[&shard].as_ref().expect("only such shards are read");
        Ok(Box::new(Upgraded::new(Store(best.pages().map_err(|_| Damaged)?))?))
    }
}

fn last_write(directory: &Path) -> Option<u64> {
    let files = std::fs::read_dir(directory.join("log")).ok()?;
    files.filter_map(|file| file.ok()?.metadata().ok()?.modified().ok()).max().map(clocks::unix_ms)
}

fn commonest_cluster(opened: &[(usize, StoppedDirectory)], directories: &[Directory]) -> Result<Option<u64>> {
    let mut clusters = BTreeMap::<u64, Vec<&str>>::new();
    for (place, stopped) in opened.iter().filter(|(_, stopped)| !stopped.replicas.is_empty()) {
        if let Some(cluster) = stopped.cluster {
            clusters.entry(cluster).or_default().push(&directories[*place].path);
        }
    }
    let most = clusters.values().map(Vec::len).max();
    clusters.retain(|_, paths| Some(paths.len()) == most);
    let names = clusters.iter().map(|(cluster, paths)| format!("{cluster:016x} has {}", paths.join(", ")));
    ensure!(
        clusters.len() <= 1,
        "the directories are of several clusters, so choose one with --cluster: {}",
        Vec::from_iter(names).join("; ")
    );
    Ok(clusters.into_keys().next())
}

fn choose_replicas(
    opened: &[(usize, StoppedDirectory)],
    directories: &mut [Directory],
    bar: &ProgressBar,
) -> BTreeMap<ShardId, Option<BestReplica>> {
    let mut note = |place: usize, shard: ShardId, error: &dyn std::fmt::Display| {
        directories[place].damage.push(format!("its replica of the shard {:016x}: {error}", shard.0));
    };
    let mut shards = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
    for (place, stopped) in opened {
        let namesakes = opened.iter().filter(|(other, it)| other != place && it.node == stopped.node);
        let namesakes = Vec::from_iter(namesakes.map(|(_, namesake)| namesake));
        for (saved, disk) in &stopped.replicas {
            let (places, replicas) = shards.entry(saved.shard).or_default();
            match StoppedReplica::open(NodeId::of(&stopped.node), &stopped.node, disk.clone(), saved) {
                Ok(mut replica) => {
                    if namesakes.iter().any(|namesake| hides_end_of(namesake, saved.shard)) {
                        replica.distrust();
                    }
                    places.push(*place);
                    replicas.push(replica);
                }
                Err(error) => note(*place, saved.shard, &error),
            }
        }
    }
    let mut assumed_latest = BTreeSet::new();
    let choose = |(shard, (places, replicas)): (ShardId, (Vec<usize>, _))| {
        bar.set_message(format!("Checking the shard {:016x}", shard.0));
        let mut best = BestReplica::of(replicas, |nth, error| note(places[nth], shard, error));
        let is_half_salvaged = |best: &&mut BestReplica| {
            best.pages().is_ok_and(|pages| is_salvage_unfinished(best.term(), &Store(pages)) == Ok(true))
        };
        if let Some(best) = best.as_mut().filter(is_half_salvaged) {
            best.doubts.push("an earlier release has not finished salvaging it".into());
        }
        assumed_latest.extend(best.iter().flat_map(|best| &best.laggards).map(|&nth| places[nth]));
        (shard, best)
    };
    let chosen = shards.into_iter().map(choose).collect();
    assumed_latest.into_iter().for_each(|place| directories[place].is_assumed_latest = true);
    chosen
}

/// Whether damage hides how far this directory's replica had come. It may then be later than any other disk of its node.
fn hides_end_of(stopped: &StoppedDirectory, shard: ShardId) -> bool {
    let mut replicas = stopped.replicas.iter().filter(|(saved, _)| saved.shard == shard);
    !stopped.damage.is_empty()
        || replicas.any(|(saved, disk)| {
            saved.state.is_empty()
                || StoppedReplica::open(NodeId::of(&stopped.node), &stopped.node, disk.clone(), saved).is_err()
        })
}

struct Store(StoppedPages);

impl Committed for Store {
    fn read(&self, page: &[u8]) -> Result<Vec<u8>, Damaged> {
        self.0.read_run(page).map_err(|_| Damaged)
    }

    fn keys(&self, prefix: &[u8], after: Option<&[u8]>, limit: usize) -> Result<Vec<Vec<u8>>, Damaged> {
        self.0.keys(prefix, after, limit).map_err(|_| Damaged)
    }
}
