//! The issuers whose tokens a node or its cluster has ever taken. A caller's retries are recognized by its subject and role, so
//! those must be the same at every node and at every time.
//!
//! The root shard logs the issuers of all nodes, and of two that contradict each other the first stands. A node keeps those in its
//! data directory, and so refuses a change even before it has heard the cluster.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};

use crate::issuers::{Issuer, check_change};

const FILE: &str = "known-issuers.json";

#[derive(Default)]
pub(crate) struct KnownIssuers {
    issuers: Vec<Issuer>,
    folder: Option<PathBuf>,
}

impl KnownIssuers {
    pub(crate) fn load(folder: &Path) -> anyhow::Result<Self> {
        let file = folder.join(FILE);
        let issuers = match fs::read(&file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            read => read.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        };
        let issuers = issuers.with_context(|| format!("can't read {}", file.display()))?;
        Ok(Self { issuers, folder: Some(folder.into()) })
    }

    /// Fails if `new` would give a known issuer's callers another subject or role.
    pub(crate) fn check(&self, new: &Issuer) -> anyhow::Result<()> {
        check(&self.issuers, new).map_err(|change| {
            anyhow!(
                "{change}. If that is meant, first stop those callers for good or for a retry window. \
                 Then give the entry a higher `revision` at every node. If the cluster has never had the earlier entry, \
                 deleting {FILE} from this node's data directory before a restart will do"
            )
        })
    }

    /// Notes an issuer durably. None of its tokens may be taken before that.
    pub(crate) fn add(&mut self, issuer: &Issuer) -> anyhow::Result<()> {
        if issuer.is_outside() && !self.issuers.contains(issuer) {
            self.replace(standing(self.issuers.iter().chain([issuer])))?;
        }
        Ok(())
    }

    /// Takes in the cluster's issuers, and forgets those that they contradict.
    pub(crate) fn defer_to(&mut self, cluster: &[Issuer]) -> anyhow::Result<()> {
        self.replace(standing(cluster.iter().chain(&self.issuers)))
    }

    /// Notes a backup's issuers, unless they contradict these.
    pub(crate) fn inherit(&mut self, earlier: &[Issuer]) -> anyhow::Result<()> {
        self.check_heir_of(earlier)?;
        self.replace(standing(self.issuers.iter().chain(earlier)))
    }

    /// Fails if these would give the callers of a backup's issuers other subjects or roles, without a higher revision.
    pub(crate) fn check_heir_of(&self, earlier: &[Issuer]) -> anyhow::Result<()> {
        self.issuers.iter().try_for_each(|own| check(earlier, own))
    }

    /// In the form that the root shard logs.
    pub(crate) fn to_log(&self) -> Vec<String> {
        let terms = self.issuers.iter().filter_map(Issuer::terms);
        terms.map(|it| serde_json::to_string(&it).expect("an issuer is JSON")).collect()
    }

    fn replace(&mut self, issuers: Vec<Issuer>) -> anyhow::Result<()> {
        if let Some(folder) = self.folder.as_ref().filter(|_| issuers != self.issuers) {
            save(folder, &issuers).with_context(|| format!("can't write {}", folder.join(FILE).display()))?;
        }
        self.issuers = issuers;
        Ok(())
    }
}

/// Those that stand of what [`KnownIssuers::to_log`] has given.
pub(crate) fn from_log(logged: &[String]) -> Vec<Issuer> {
    standing(&Vec::from_iter(logged.iter().map_while(|json| serde_json::from_str(json).ok())))
}

fn check(earlier: &[Issuer], new: &Issuer) -> anyhow::Result<()> {
    earlier.iter().filter(|old| old.revision >= new.revision).try_for_each(|old| check_change(old, new))
}

/// Those of these issuers that neither an earlier one nor a higher revision contradicts.
fn standing<'a>(oldest_first: impl IntoIterator<Item = &'a Issuer>) -> Vec<Issuer> {
    let mut standing = Vec::new();
    for new in oldest_first {
        if !standing.contains(new) && check(&standing, new).is_ok() {
            standing.retain(|old| check_change(old, new).is_ok());
            standing.push(new.clone());
        }
    }
    standing
}

fn save(folder: &Path, issuers: &[Issuer]) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    let draft = folder.join(FILE).with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(&serde_json::to_vec(issuers)?)?;
    file.sync_all()?;
    fs::rename(draft, folder.join(FILE))?;
    File::open(folder)?.sync_all()
}
