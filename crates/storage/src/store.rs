//! The page stores: one `redb` file for each copy.
//!
//! With a file each, damage stays within one copy, and dropping a copy is one `unlink` that reads none of it.

use std::collections::HashMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use loom_replica::{DiskError, PageVisitor};
use loom_units::ShardId;
use redb::{Database, ReadTransaction, ReadableDatabase, ReadableTable, TableDefinition};

use crate::folder::flush_listing;
use crate::guard::{classify, close, contain, seal, unseal};
use crate::shelf::{Key, PAGES, PARTS, Shelf};

const RECORDS: TableDefinition<Key, Key> = TableDefinition::new("records");
const RECORD: &[u8] = b"record";
/// For each file. Leaders keep their busy pages decoded, and the kernel caches the rest.
const CACHE_BYTES: usize = 4 << 20;

pub(crate) struct Stores {
    folder: PathBuf,
    /// A shard that is not here has no file.
    files: Mutex<HashMap<ShardId, Result<Arc<Store>, DiskError>>>,
}

/// An open file. The option is empty only while it is dropped.
struct Store(Option<Database>);

impl Stores {
    /// Opens the files of these shards, and removes all others: they are left over from copies that have no log.
    pub(crate) fn open(folder: PathBuf, shards: &[ShardId]) -> Result<Self, DiskError> {
        let stores = Self { folder, files: Mutex::default() };
        let listing = fs::create_dir_all(&stores.folder).and_then(|()| fs::read_dir(&stores.folder));
        for file in listing.map_err(|error| classify(&error))? {
            let path = file.map_err(|error| classify(&error))?.path();
            match shards.iter().find(|&&shard| stores.path(shard) == path) {
                Some(&shard) => drop(stores.files().insert(shard, Store::open(&path))),
                None => fs::remove_file(path).map_err(|error| classify(&error))?,
            }
        }
        flush_listing(&stores.folder).map_err(|error| classify(&error))?;
        Ok(stores)
    }

    /// The record of the last checkpoint: `Some` of nothing if the store is damaged.
    pub(crate) fn record(&self, shard: ShardId) -> Result<Option<Bytes>, DiskError> {
        let record = self.read(shard, |transaction| {
            let table = transaction.open_table(RECORDS).map_err(convert)?;
            let sealed = table.get(RECORD).map_err(convert)?;
            sealed.map(|sealed| unseal(RECORD, sealed.value()).map(Bytes::copy_from_slice)).transpose()
        });
        record.or_else(|error| {
            let DiskError::Damaged(reason) = &error else { return Err(error) };
            tracing::error!(?shard, reason, "a page store is damaged; this node will fetch the copy again");
            Ok(Some(Bytes::new()))
        })
    }

    pub(crate) fn page(&self, shard: ShardId, key: &[u8]) -> Result<Vec<u8>, DiskError> {
        self.read(shard, |transaction| Shelf::open(transaction)?.with_page(key, <[u8]>::to_vec))
    }

    pub(crate) fn scan(&self, shard: ShardId, from: &[u8], visit: &mut PageVisitor<'_>) -> Result<(), DiskError> {
        self.read(shard, |transaction| Shelf::open(transaction)?.scan(from, visit))
    }

    /// Folds the first of these runs into their pages, in one durable transaction that stops at about `max_bytes`.
    /// If it gets through them all, it writes `record` too. Returns how many it took, and how long the commit took.
    pub(crate) fn fold<'a>(
        &self,
        shard: ShardId,
        runs: impl IntoIterator<Item = (&'a [u8], &'a [u8])>,
        record: Option<&[u8]>,
        max_bytes: usize,
    ) -> Result<(usize, Duration), DiskError> {
        let store = self.for_writing(shard)?;
        let folded = contain(|| store.fold(&mut runs.into_iter().peekable(), record, max_bytes));
        drop(store);
        if let Err(error) = &folded {
            // After a failed write, `redb` refuses reads too, until the file is opened again.
            let closed = self.files().insert(shard, Err(error.clone()));
            drop(closed);
            let _reported_by_the_next_try = self.for_writing(shard);
        }
        folded
    }

    pub(crate) fn clear(&self, shard: ShardId) -> Result<(), DiskError> {
        let path = self.path(shard);
        let removed = if path.exists() { fs::remove_file(path) } else { Ok(()) };
        removed
            .and_then(|()| flush_listing(&self.folder))
            .map_err(|error| DiskError::Unavailable(error.to_string()))?;
        let closed = self.files().remove(&shard);
        drop(closed);
        Ok(())
    }

    fn for_writing(&self, shard: ShardId) -> Result<Arc<Store>, DiskError> {
        let known = self.files().get(&shard).cloned();
        let store = match known {
            Some(Err(DiskError::Unavailable(_))) => Store::open(&self.path(shard)),
            Some(settled) => return settled,
            None => Ok(self.create(shard)?),
        };
        self.files().insert(shard, store.clone());
        store
    }

    /// Builds the file under another name, so that a crash or a full disk never leaves half of one.
    fn create(&self, shard: ShardId) -> Result<Arc<Store>, DiskError> {
        let (path, draft) = (self.path(shard), self.path(shard).with_extension("new"));
        let refused = |error: std::io::Error| DiskError::Unavailable(error.to_string());
        File::create(&draft).map_err(refused)?;
        let store = Store::open(&draft)?;
        fs::rename(draft, path).and_then(|()| flush_listing(&self.folder)).map_err(refused)?;
        Ok(store)
    }

    fn read<T: Default>(
        &self,
        shard: ShardId,
        body: impl FnOnce(&ReadTransaction) -> Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        let Some(store) = self.files().get(&shard).cloned().transpose()? else { return Ok(T::default()) };
        contain(|| body(&store.database().begin_read().map_err(convert)?))
    }

    fn files(&self) -> MutexGuard<'_, HashMap<ShardId, Result<Arc<Store>, DiskError>>> {
        self.files.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn path(&self, shard: ShardId) -> PathBuf {
        self.folder.join(format!("{:016x}.redb", shard.0))
    }
}

impl Store {
    /// Opens a store, or makes one of an empty file.
    fn open(path: &Path) -> Result<Arc<Self>, DiskError> {
        // A killed process may have left a commit that can be read but was never flushed.
        let file = File::open(path).map_err(|error| classify(&error))?;
        let length = file.sync_data().and_then(|()| file.metadata()).map_err(|error| classify(&error))?.len();
        contain(|| {
            let store = Self(Some(Database::builder().set_cache_size(CACHE_BYTES).create(path).map_err(convert)?));
            if length == 0 {
                // With its tables made at once, a store that lacks one is damaged.
                store.fold(&mut std::iter::empty().peekable(), None, 0)?;
            }
            Ok(Arc::new(store))
        })
    }

    fn database(&self) -> &Database {
        self.0.as_ref().expect("a store is open until it is dropped")
    }

    fn fold<'a>(
        &self,
        runs: &mut std::iter::Peekable<impl Iterator<Item = (&'a [u8], &'a [u8])>>,
        record: Option<&[u8]>,
        max_bytes: usize,
    ) -> Result<(usize, Duration), DiskError> {
        let mut transaction = self.database().begin_write().map_err(convert)?;
        // Without this, the first start after a crash reads the whole file.
        transaction.set_quick_repair(true);
        let (mut taken, mut bytes) = (0, 0);
        {
            let open = |table| transaction.open_table(table).map_err(convert);
            let mut shelf = Shelf { pages: open(PAGES)?, parts: open(PARTS)? };
            while let Some((key, run)) = runs.next_if(|_| bytes < max_bytes) {
                let is_erased = matches!(loom_pages::writes(run).next(), Some(Ok(loom_pages::Write::ERASE)));
                let fold = |stored: &[u8]| loom_pages::fold(&[stored, run]);
                let page = if is_erased { fold(&[]) } else { shelf.with_page(key, fold)? };
                let page = page.map_err(|error| DiskError::Damaged(error.to_string()))?;
                // Scattered small pages each cost a whole block of the file, and neighbours share one.
                bytes += page.len().max(512);
                taken += 1;
                shelf.put(key, page)?;
            }
            let mut records = transaction.open_table(RECORDS).map_err(convert)?;
            if let (Some(record), None) = (record, runs.peek()) {
                records.insert(RECORD, &seal(RECORD, record.to_vec())[..]).map_err(convert)?;
            }
        }
        let started = Instant::now();
        transaction.commit().map_err(convert)?;
        Ok((taken, started.elapsed()))
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        close(self.0.take());
    }
}

pub(crate) fn convert(error: impl Into<redb::Error>) -> DiskError {
    use redb::Error::{DatabaseAlreadyOpen, DatabaseClosed, Io, PreviousIo};
    match error.into() {
        Io(error) => classify(&error),
        error @ (PreviousIo | DatabaseAlreadyOpen | DatabaseClosed) => DiskError::Unavailable(error.to_string()),
        error => DiskError::Damaged(error.to_string()),
    }
}
