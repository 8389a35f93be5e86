//! A running node's certificates and keys, which follow the files in its key folder.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{bail, ensure};
use parking_lot::{Mutex, RwLock};

use crate::folder::{AUTHORITY_CERTIFICATE, NODE_CERTIFICATE, NODE_KEY, PUBLIC_CERTIFICATE, PUBLIC_KEY};
use crate::{Tls, TokenChecker, TokenRules};

const TLS_FILES: [&str; 5] = [AUTHORITY_CERTIFICATE, NODE_CERTIFICATE, NODE_KEY, PUBLIC_CERTIFICATE, PUBLIC_KEY];

/// All that a node checks and shows. A file that is bad or missing leaves what it held before in force.
///
/// ```
/// # let folder = tempfile::tempdir()?;
/// # let keys = folder.path().join("keys");
/// # loom_keys::KeysArgs { keys: keys.clone(), hosts: Vec::new(), renew: false }.make()?;
/// let keyring = loom_keys::Keyring::load(&keys, &Default::default(), folder.path())?;
/// std::fs::write(keys.join("node.pem"), "half a certificate")?;
/// keyring.refresh();
/// assert!(keyring.faults()[0].contains("node.pem"));
/// # anyhow::Ok(())
/// ```
pub struct Keyring {
    folder: PathBuf,
    tokens: TokenChecker,
    tls: RwLock<Arc<Tls>>,
    /// What the files held when `tls` was made from them.
    tls_files: Mutex<[Option<Vec<u8>>; 5]>,
    faults: Mutex<Vec<String>>,
}

impl Keyring {
    /// Reads a key folder. The folder `data` keeps the issuers that the node has known, and the key sets that it has fetched,
    /// for a start while their URLs are down.
    pub fn load(folder: &Path, rules: &TokenRules, data: &Path) -> anyhow::Result<Self> {
        let tls_files = read_tls_files(folder).into();
        let tls = Arc::new(Tls::load(folder)?).into();
        let tokens = TokenChecker::load_with_cache(folder, rules, Some(data.into()))?;
        Ok(Self { folder: folder.into(), tokens, tls, tls_files, faults: Mutex::default() })
    }

    /// The settings for a new connection.
    pub fn tls(&self) -> Arc<Tls> {
        self.tls.read().clone()
    }

    /// What checks tokens.
    pub fn tokens(&self) -> &TokenChecker {
        &self.tokens
    }

    /// Takes in whatever has changed in the folder, and logs what is newly wrong. It blocks while it reads the files.
    pub fn refresh(&self) {
        let mut faults = self.tokens.refresh();
        faults.extend(self.refresh_tls().err().map(|error| format!("{error:#}")));
        faults.sort();
        faults.dedup();
        let earlier = std::mem::replace(&mut *self.faults.lock(), faults.clone());
        for fault in faults.iter().filter(|fault| !earlier.contains(fault)) {
            tracing::warn!("the last good keys stay in force: {fault}");
        }
    }

    /// Has each key set at a URL fetched in the background, ahead of its time.
    pub fn fetch_all(&self) {
        self.tokens.fetch_all();
    }

    /// What the last [`Self::refresh`] found wrong.
    pub fn faults(&self) -> Vec<String> {
        self.faults.lock().clone()
    }

    fn refresh_tls(&self) -> anyhow::Result<()> {
        let (files, mut in_force) = (read_tls_files(&self.folder), self.tls_files.lock());
        if files == *in_force {
            return Ok(());
        }
        let (old, new) = (self.tls(), Tls::load(&self.folder)?);
        ensure!(new.validities.len() >= old.validities.len(), "{PUBLIC_CERTIFICATE} is missing");
        if let Some(bad) = new.validities.iter().find(|it| !it.is_valid() && !old.validities.contains(it)) {
            bail!("the new {} has expired, or is not valid yet", bad.file);
        }
        // With such a certificate this node could open no link.
        ensure!(
            new.is_trusted_by_itself,
            "{NODE_CERTIFICATE} is not signed by an authority in {AUTHORITY_CERTIFICATE}"
        );
        *self.tls.write() = Arc::new(new);
        *in_force = files;
        tracing::info!("took new certificates");
        Ok(())
    }
}

fn read_tls_files(folder: &Path) -> [Option<Vec<u8>>; 5] {
    TLS_FILES.map(|file| std::fs::read(folder.join(file)).ok())
}
