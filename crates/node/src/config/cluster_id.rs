//! The cluster's id among a node's settings.
//!
//! A node with an empty disk looks just like a new one, so wiped nodes could found a second cluster beside the first. A node
//! that has an id founds none. And a secure node serves players only once it has one, so a second founding draws an id that no
//! settings name, and no player sees it. The id is `--cluster`, or `cluster.id` among the keys. No node gives it to itself.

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
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// While players wait for the file.
const EAGER_LOOK_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct ClusterSetting {
    given: Option<ClusterId>,
    /// The operator's file, if the node is secure and has no flag, which would beat it.
    file: Option<PathBuf>,
    lacks_id: AtomicBool,
    /// What the operator should do about that.
    advice: Mutex<Option<String>>,
    /// That of the data directory, when the node started.
    of_data: OnceLock<ClusterId>,
    joined: OnceLock<ClusterId>,
    /// Says so, if the file has come to name another cluster than that, or can't be read.
    contradiction: Mutex<Option<String>>,
}

impl ClusterSetting {
    pub(crate) fn read(flag: Option<&str>, keys: Option<&Path>) -> anyhow::Result<Self> {
        let file = keys.map(|keys| keys.join(FILE));
        let in_file = file.as_deref().map(read).transpose()?.flatten();
        let flag =
            flag.map(|it| it.trim().parse()).transpose().map_err(|why| anyhow!("--cluster is malformed: {why}"))?;
        let given = flag.or(in_file);
        let lacks_id = AtomicBool::new(keys.is_some() && given.is_none());
        let (advice, of_data, joined, contradiction) = Default::default();
        Ok(Self { given, file: file.filter(|_| flag.is_none()), lacks_id, advice, of_data, joined, contradiction })
    }

    /// Compares it with the cluster of the data directory, and returns the one that the node is bound to.
    pub(crate) fn bind(&self, data: &Path, of_data: Option<ClusterId>) -> anyhow::Result<Option<ClusterId>> {
        if let Some((given, found)) = self.given.zip(of_data) {
            ensure!(
                given == found,
                "{} belongs to the cluster {found}, but --cluster, or {FILE} among the keys, says {given}. Correct that, or \
                 give the right --data. Nothing was changed",
                data.display()
            );
        }
        if let Some(found) = of_data {
            self.of_data.get_or_init(|| found);
        }
        Ok(self.given)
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
        match &self.file {
            Some(file) => look(file).await.map(drop),
            None => Ok(()),
        }
    }

    pub(crate) fn lacks_id(&self) -> bool {
        self.lacks_id.load(Relaxed)
    }

    pub(crate) fn complete_status(&self, status: &mut Value) {
        let is_ready_for_players = status["cluster"].is_string() && status["restoring"] != true;
        status["operators_only"] = (self.lacks_id() && is_ready_for_players).into();
        if let Some(all) = status["advice"].as_array_mut() {
            all.extend([&self.advice, &self.contradiction].iter().filter_map(|it| it.lock().clone()).map(Value::from));
        }
    }
}

/// Follows the operator's file for as long as the node runs, and has `bind` hear of each new id there.
pub(crate) async fn watch(setting: &ClusterSetting, bind: impl Fn(ClusterId)) {
    let Some(file) = &setting.file else { return };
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

/// The node has joined `cluster`. If its settings lack that id, this asks for it, waits, and then calls `let_players_in`.
pub(crate) async fn obtain(setting: &ClusterSetting, cluster: ClusterId, let_players_in: impl FnOnce()) {
    let Some(file) = setting.file.as_ref().filter(|_| setting.lacks_id()) else { return };
    let is_there = async || look(file).await.ok().flatten() == Some(cluster);
    if !is_there().await {
        let advice = format!(
            "This node serves only operators until its settings name its cluster: give every node --cluster {cluster}, or \
             write {cluster} into {}",
            file.display()
        );
        tracing::warn!("{advice}");
        *setting.advice.lock() = Some(advice);
        while !is_there().await {
            tokio::time::sleep(EAGER_LOOK_INTERVAL).await;
        }
    }
    tracing::info!(%cluster, "found the cluster's id among the keys");
    // First, so that whoever finds the node healthy is served.
    let_players_in();
    *setting.advice.lock() = None;
    setting.lacks_id.store(false, Relaxed);
}

async fn look(file: &Path) -> anyhow::Result<Option<ClusterId>> {
    let file = file.to_owned();
    tokio::task::spawn_blocking(move || read(&file)).await?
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
