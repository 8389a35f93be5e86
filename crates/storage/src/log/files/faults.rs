//! For tests: makes calls to one log's files fail, and remembers what a loss of power would leave of them.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::{fs, io};

use super::Call;

/// By the log's directory, since tests run side by side.
static FAULTS: Mutex<BTreeMap<PathBuf, Arc<Mutex<Faults>>>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
pub(crate) struct Faults {
    /// So many calls succeed, and then so many fail.
    pub(crate) passing: usize,
    pub(crate) failing: usize,
    /// Whether only the calls that need space fail.
    pub(crate) lacks_space: bool,
    /// Whether a flush that fails has written its bytes all the same.
    pub(crate) keeps_bytes: bool,
    /// The kind and the extension of each call that has failed.
    pub(crate) failed: Vec<String>,
    /// What each file held at its last flush.
    pub(crate) flushed: BTreeMap<PathBuf, Vec<u8>>,
}

impl Faults {
    pub(crate) fn install(self, directory: &Path) -> Arc<Mutex<Self>> {
        let faults = Arc::new(Mutex::new(self));
        FAULTS.lock().unwrap().insert(directory.to_owned(), faults.clone());
        faults
    }
}

pub(super) fn meet_fault(call: Call, path: &Path) -> io::Result<()> {
    let Some(faults) = FAULTS.lock().unwrap().get(path.parent().unwrap()).cloned() else { return Ok(()) };
    let faults = &mut *faults.lock().unwrap_or_else(PoisonError::into_inner);
    let fails = faults.passing == 0
        && faults.failing > 0
        && (!faults.lacks_space || matches!(call, Call::Write | Call::Allocate));
    if call == Call::Flush && (!fails || faults.keeps_bytes) {
        faults.flushed.insert(path.to_owned(), fs::read(path)?);
    }
    if !fails {
        faults.passing = faults.passing.saturating_sub(1);
        return Ok(());
    }
    faults.failing -= 1;
    faults.failed.push(format!("{call:?} {}", path.extension().unwrap_or_default().display()));
    match call {
        // As on Linux, the pages are dropped, and no later flush writes them.
        Call::Flush if path.extension().is_some() => {
            let mut bytes = faults.flushed.get(path).cloned().unwrap_or_default();
            bytes.resize(fs::metadata(path)?.len() as usize, 0);
            fs::write(path, bytes).and(Err(io::Error::other("the flush failed")))
        }
        // In the engine's words.
        Call::Write | Call::Allocate => Err(io::Error::new(io::ErrorKind::StorageFull, "nospace")),
        _ => Err(io::Error::other("the call failed")),
    }
}
