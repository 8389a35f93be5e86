//! A running node's certificates and keys, which follow the files in its key folder.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};

use crate::{Tls, TokenChecker, TokenRules};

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
    faults: Mutex<Vec<String>>,
}

impl Keyring {
    /// Reads a key folder. The folder `data` keeps the issuers that the node has known, and the key sets that it has fetched,
    /// for a start while their URLs are down.
    pub fn load(folder: &Path, rules: &TokenRules, data: &Path) -> anyhow::Result<Self> {
        let tls = Arc::new(Tls::load(folder)?).into();
        let tokens = TokenChecker::load_with_cache(folder, rules, Some(data.into()))?;
        Ok(Self { folder: folder.into(), tokens, tls, faults: Mutex::default() })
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
        faults.extend(self.refresh_tls().iter().map(|error| format!("{error:#}")));
        faults.sort();
        faults.dedup();
        let earlier = std::mem::replace(&mut *self.faults.lock(), faults.clone());
        for fault in faults.iter().filter(|fault| !earlier.contains(fault)) {
            tracing::warn!("something is wrong among the keys: {fault}");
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

    /// Returns what is wrong.
    fn refresh_tls(&self) -> Vec<anyhow::Error> {
        let mut faults = Vec::new();
        match self.tls().renewed(&self.folder, &mut faults) {
            Ok(Some(new)) => {
                *self.tls.write() = Arc::new(new);
                tracing::info!("took new certificates");
            }
            Ok(None) => {}
            Err(error) => faults.push(error),
        }
        faults
    }
}
