//! The cluster's id among a node's settings.
//!
//! A node with an empty disk looks just like a new one, so wiped nodes could found a second cluster beside the first. A node
//! that has an id founds none. And a secure node serves players only once it has one, so every node that has served a player
//! has. It is `--cluster`, or `cluster.id` among the keys, or else what the node itself has noted there, if it may write there.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use loom_lane::ClusterId;
use parking_lot::Mutex;
use serde_json::Value;

/// The file among the keys.
pub(crate) const FILE: &str = "cluster.id";
/// The folder there for nodes' own notes. Nodes of several clusters may share their keys, so each has a file in it.
const NOTES: &str = "joined";
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct ClusterSetting {
    /// By the operator.
    given: Option<ClusterId>,
    /// The flag beats the file.
    has_flag: bool,
    /// By this node, in an earlier run.
    noted: Option<ClusterId>,
    /// The operator's file and this node's own, if it is secure.
    files: Option<[PathBuf; 2]>,
    lacks_id: AtomicBool,
    /// What the operator should do about that, and whether players are turned away until then.
    advice: Mutex<Option<(String, bool)>>,
    /// That of the data directory, when the node started.
    of_data: OnceLock<ClusterId>,
    joined: OnceLock<ClusterId>,
    /// Says so, if the file has come to name another cluster than that, or can't be read.
    contradiction: Mutex<Option<String>>,
}

impl ClusterSetting {
    pub(crate) fn read(
        flag: Option<&str>,
        keys: Option<&Path>,
        name: &str,
        peer_address: &str,
    ) -> anyhow::Result<Self> {
        let files = keys.map(|keys| [keys.join(FILE), keys.join(NOTES).join(format!("{name}@{peer_address}"))]);
        let (in_file, noted) = match &files {
            Some([file, note]) => (read(file)?, read(note)?),
            None => (None, None),
        };
        let given =
            flag.map(|it| it.trim().parse()).transpose().map_err(|why| anyhow!("--cluster is malformed: {why}"))?;
        let (lacks_id, advice, of_data, joined, contradiction) = Default::default();
        Ok(Self {
            given: given.or(in_file),
            has_flag: given.is_some(),
            noted,
            files,
            lacks_id,
            advice,
            of_data,
            joined,
            contradiction,
        })
    }

    /// Compares it with the cluster of the data directory, which may be a `fork`, and returns the one that the node is bound to.
    pub(crate) fn bind(
        &self,
        data: &Path,
        of_data: Option<ClusterId>,
        is_fork: bool,
    ) -> anyhow::Result<Option<ClusterId>> {
        if let Some((given, found)) = self.given.zip(of_data) {
            ensure!(
                given == found,
                "{} belongs to the cluster {found}, but --cluster, or {FILE} among the keys, says {given}. Correct that, or \
                 give the right --data. Nothing was changed",
                data.display()
            );
        }
        // Only a fork replaces a note, since an operator has asked for that.
        let noted = self.noted.filter(|&noted| !is_fork || Some(noted) == of_data);
        if let (None, Some((noted, found)), Some([_, note])) = (self.given, noted.zip(of_data), &self.files) {
            ensure!(
                noted == found,
                "{} belongs to another cluster, {found}, than this node's {noted}. Give the right --data, or an empty one. If the \
                 node is to change clusters, remove {}. Nothing was changed",
                data.display(),
                note.display()
            );
        }
        if let Some(found) = of_data {
            self.of_data.get_or_init(|| found);
        }
        let id = self.given.or(noted);
        self.lacks_id.store(self.files.is_some() && id.is_none(), Relaxed);
        Ok(id)
    }

    /// Told before the node serves that cluster's players.
    pub(crate) fn note_joined(&self, cluster: ClusterId) {
        self.joined.get_or_init(|| cluster);
    }

    /// The cluster whose events this node may confirm, now or as soon as it has started.
    pub(crate) fn member_of(&self) -> Option<ClusterId> {
        self.joined.get().or(self.of_data.get()).copied()
    }

    /// Fails if the operator's file can't be read. It may be meant to name a cluster, so the node must then found none.
    pub(crate) async fn check_file(&self) -> anyhow::Result<()> {
        match self.files.as_ref().filter(|_| !self.has_flag) {
            Some([file, _]) => look(file).await.map(drop),
            None => Ok(()),
        }
    }

    pub(crate) fn lacks_id(&self) -> bool {
        self.lacks_id.load(Relaxed)
    }

    pub(crate) fn keeps_players_out(&self) -> bool {
        self.advice.lock().as_ref().is_some_and(|&(_, is_needed)| is_needed)
    }

    pub(crate) fn complete_status(&self, status: &mut Value) {
        let advice = self.advice.lock().clone();
        status["operators_only"] = self.keeps_players_out().into();
        if let Some(all) = status["advice"].as_array_mut() {
            all.extend(
                advice.map(|(advice, _)| advice).into_iter().chain(self.contradiction.lock().clone()).map(Value::from),
            );
        }
    }
}

/// Follows the operator's file for as long as the node runs, and has `bind` hear of each new id there.
pub(crate) async fn watch(setting: &ClusterSetting, bind: impl Fn(ClusterId)) {
    let Some([file, _]) = setting.files.as_ref().filter(|_| !setting.has_flag) else { return };
    let mut last = setting.given;
    loop {
        let (given, fault) = match look(file).await {
            Ok(given) => (given, None),
            Err(error) => (None, Some(format!("{error:#}. This node will not start again until that is corrected."))),
        };
        if let Some(id) = given.filter(|_| given != last) {
            bind(id);
        }
        last = given;
        let contradiction = given.zip(setting.joined.get()).filter(|(given, own)| given != *own).map(|(given, own)| {
            format!("This node belongs to the cluster {own}, but {} says {given}. It will not start again until that is corrected.", file.display())
        });
        let contradiction = contradiction.or(fault);
        let earlier = std::mem::replace(&mut *setting.contradiction.lock(), contradiction.clone());
        if let Some(news) = contradiction.filter(|_| earlier.is_none()) {
            tracing::warn!("{news}");
        }
        tokio::time::sleep(LOOK_INTERVAL).await;
    }
}

/// The node has joined `cluster`. If its settings lack that id, this notes it, or else asks for it and waits.
/// Returns once they have it.
pub(crate) async fn obtain(setting: &ClusterSetting, cluster: ClusterId, is_needed: bool) {
    let Some([file, note]) = setting.files.clone().filter(|_| setting.lacks_id()) else { return };
    let remedy = format!("give every node --cluster {cluster}, or write {cluster} into {}", file.display());
    // The file may have come just as this cluster was founded by mistake.
    let is_contradicted = !look(&file).await.is_ok_and(|given| given.is_none_or(|given| given == cluster));
    if !is_contradicted && blocking(move || write(&note, cluster)).await.is_ok() {
        tracing::info!(
            "noted the cluster's id among the keys. For a machine that is set up anew to know it too, {remedy}"
        );
    } else {
        let advice = if is_needed {
            format!("This node serves only operators until its settings name its cluster: {remedy}")
        } else {
            format!(
                "This node's settings don't name its cluster, so with an empty disk it could found another: {remedy}"
            )
        };
        tracing::warn!("{advice}");
        *setting.advice.lock() = Some((advice, is_needed));
        while look(&file).await.ok().flatten() != Some(cluster) {
            tokio::time::sleep(LOOK_INTERVAL).await;
        }
        tracing::info!(%cluster, "found the cluster's id among the keys");
    }
    setting.lacks_id.store(false, Relaxed);
    *setting.advice.lock() = None;
}

async fn look(file: &Path) -> anyhow::Result<Option<ClusterId>> {
    let file = file.to_owned();
    blocking(move || read(&file)).await
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> anyhow::Result<T> + Send + 'static) -> anyhow::Result<T> {
    tokio::task::spawn_blocking(work).await?
}

fn read(file: &Path) -> anyhow::Result<Option<ClusterId>> {
    let text = match fs::read_to_string(file) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => return Ok(None),
        text => text.with_context(|| format!("can't read {}", file.display()))?,
    };
    let id = text.trim_start_matches('\u{feff}').trim().parse();
    id.map(Some).map_err(|why| anyhow!("{} is malformed: {why}", file.display()))
}

/// Atomically and durably.
pub(crate) fn write(file: &Path, cluster: ClusterId) -> anyhow::Result<()> {
    let folder = file.parent().context("the file is in no folder")?;
    fs::create_dir_all(folder)?;
    let draft = folder.join(format!(".{:016x}", rand::random::<u64>()));
    let mut written = File::create(&draft)?;
    writeln!(written, "{cluster}")?;
    written.sync_all()?;
    fs::rename(draft, file)?;
    Ok(File::open(folder)?.sync_all()?)
}
