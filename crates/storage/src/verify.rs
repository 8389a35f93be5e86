//! Checks a whole page store against `redb`'s own checksums, without changing it.
//!
//! Our checksums cover the rows, which is enough for reading. A commit also trusts `redb`'s records of free space, and
//! damage to those can make it panic twice, which aborts the process. `redb` can only check them with all the rest.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use loom_replica::DiskError;
use redb::{BackendError, Database, StorageBackend};

use crate::damage::{classify, contain, convert};

/// Reads all of the file, which may be open but must not be written meanwhile. The result is only for dropping.
pub(crate) fn open_checked(path: &Path, cache_bytes: usize) -> Result<Database, DiskError> {
    let file = IgnoresWrites(File::open(path).map_err(|error| classify(&error))?);
    let mut builder = Database::builder();
    builder.set_cache_size(cache_bytes).set_check_integrity_on_open(true);
    let opened = contain(|| builder.create_with_backend(file)).map_err(DiskError::Unavailable)?;
    opened.map_err(convert)
}

/// `redb` checks a file that was not closed only as part of a repair, which writes the header.
#[derive(Debug)]
struct IgnoresWrites(File);

impl StorageBackend for IgnoresWrites {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.metadata()?.len())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        Ok(self.0.read_exact_at(out, offset)?)
    }

    fn set_len(&self, _: u64) -> Result<(), BackendError> {
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn write(&self, _: u64, _: &[u8]) -> Result<(), BackendError> {
        Ok(())
    }
}
