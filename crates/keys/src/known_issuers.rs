//! The issuers whose tokens a node has ever taken. They are kept in its data directory, so that not even a restart changes
//! a caller's subject or role, by which its retries are recognized.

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
        let checked = self.issuers.iter().try_for_each(|old| check_change(old, new));
        checked.map_err(|change| {
            anyhow!(
                "{change}. If that is meant, first stop those callers for good or for a retry window. \
                 Then delete {FILE} from each node's data directory, and restart the node"
            )
        })
    }

    /// Notes an issuer durably. None of its tokens may be taken before that.
    pub(crate) fn add(&mut self, issuer: &Issuer) -> anyhow::Result<()> {
        if issuer.is_outside() && !self.issuers.contains(issuer) {
            let all = Vec::from_iter(self.issuers.iter().chain([issuer]).cloned());
            if let Some(folder) = &self.folder {
                save(folder, &all).with_context(|| format!("can't write {}", folder.join(FILE).display()))?;
            }
            self.issuers = all;
        }
        Ok(())
    }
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
