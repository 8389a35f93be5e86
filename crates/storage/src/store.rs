//! The page stores: one `redb` file for each replica.
//!
//! With a file each, damage stays within one replica, and dropping a replica is one `unlink` that reads none of it.
//!
//! A store in which damage was found stays in place, with an empty file `ID.damaged` beside it, until its replica is
//! cleared. Then it is set aside instead of removed.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use loom_replica::{DiskError, PageVisitor};
use loom_units::ShardId;
use redb::{Database, ReadTransaction, ReadableDatabase, ReadableTable, TableDefinition};

use crate::damage::{classify, contain, convert, seal, unseal};
use crate::data_directory::{flush_listing, shard_of, unless_missing};
use crate::set_aside::SetAsideDirectory;
use crate::shelf::{Key, PAGES, PARTS, Shelf};
use crate::verify::open_checked;

const RECORDS: TableDefinition<Key, Key> = TableDefinition::new("records");
const RECORD: &[u8] = b"record";
/// For each file. Leaders keep their busy pages decoded, and the kernel caches the rest.
const CACHE_BYTES: usize = 4 << 20;

pub(crate) struct Stores {
    directory: PathBuf,
    /// A shard that is not here has no file.
    files: Mutex<HashMap<ShardId, Result<Arc<Store>, DiskError>>>,
    /// The stores that were found at the start, and must be verified before they are first written.
    unverified: Mutex<HashSet<ShardId>>,
}

/// An open file. The option is empty only while it is dropped.
struct Store(Option<Database>);

impl Stores {
    /// Opens the files of these shards, and sets the others aside. A replica clears its store before it leaves the log,
    /// so they belong to a log that was lost.
    pub(crate) fn open(
        directory: PathBuf,
        shards: &[ShardId],
        set_aside: &SetAsideDirectory,
    ) -> Result<Self, DiskError> {
        let stores = Self { directory, files: Mutex::default(), unverified: Mutex::default() };
        stores.open_files(shards, set_aside).map_err(|error| classify(&error))?;
        Ok(stores)
    }

    fn open_files(&self, shards: &[ShardId], set_aside: &SetAsideDirectory) -> io::Result<()> {
        fs::create_dir_all(&self.directory)?;
        for entry in fs::read_dir(&self.directory)? {
            let entry = entry?;
            let (path, name) = (entry.path(), entry.file_name().to_string_lossy().into_owned());
            if let Some(shard) = shard_of(&name, "redb") {
                if shards.contains(&shard) {
                    self.files().insert(shard, Store::open(&path));
                    self.unverified().insert(shard);
                } else {
                    set_aside.add(&path, Some(shard), "the log knows nothing of this page store")?;
                    unless_missing(fs::remove_file(self.damage_marker(shard)))?;
                }
            } else if shard_of(&name, "new").is_some() {
                // A draft never holds a page.
                fs::remove_file(path)?;
            }
        }
        flush_listing(&self.directory)
    }

    /// The record of the last checkpoint: `Some` of nothing if the store is damaged.
    pub(crate) fn record(&self, shard: ShardId) -> Result<Option<Bytes>, DiskError> {
        self.read(shard, read_record).or_else(|error| {
            let DiskError::Damaged(reason) = &error else { return Err(error) };
            tracing::error!(?shard, reason, "a page store is damaged; this node will fetch the replica again");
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
        let store = self.verify_once(shard).and_then(|()| self.for_writing(shard));
        let store = store.inspect_err(|error| self.mark_if_damaged(shard, error))?;
        let folded = in_use(|| store.fold(&mut runs.into_iter().peekable(), record, max_bytes));
        drop(store);
        if let Err(error) = &folded {
            self.mark_if_damaged(shard, error);
            // After a failed write, `redb` refuses reads too, until the file is opened again.
            let closed = self.files().insert(shard, Err(error.clone()));
            drop(closed);
            let _reported_by_the_next_try = self.for_writing(shard);
        }
        folded
    }

    pub(crate) fn clear(&self, shard: ShardId, set_aside: &SetAsideDirectory) -> Result<(), DiskError> {
        self.remove_file(shard, set_aside).map_err(|error| DiskError::Unavailable(error.to_string()))?;
        self.unverified().remove(&shard);
        let closed = self.files().remove(&shard);
        drop(closed);
        Ok(())
    }

    fn remove_file(&self, shard: ShardId, set_aside: &SetAsideDirectory) -> io::Result<()> {
        let (path, marker) = (self.path(shard), self.damage_marker(shard));
        // While an earlier store is set aside, this one is an unfinished rebuild, and a bad disk would pile those up.
        let is_first = set_aside.items().iter().all(|item| item.shard != Some(shard));
        if is_first && marker.try_exists()? && path.try_exists()? {
            set_aside.add(&path, Some(shard), "this page store is damaged")?;
        }
        unless_missing(fs::remove_file(path))?;
        unless_missing(fs::remove_file(marker))?;
        flush_listing(&self.directory)
    }

    fn mark_if_damaged(&self, shard: ShardId, error: &DiskError) {
        if let DiskError::Damaged(_) = error
            && let Err(error) = File::create(self.damage_marker(shard))
        {
            tracing::warn!(?shard, %error, "a damaged page store will not be kept once a leader has sent a new one");
        }
    }

    /// This waits for the first write, so that a start does not take as long as reading everything.
    fn verify_once(&self, shard: ShardId) -> Result<(), DiskError> {
        let is_due = self.unverified().contains(&shard);
        if is_due {
            verify(&self.path(shard))?;
            self.unverified().remove(&shard);
        }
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
        fs::rename(draft, path).and_then(|()| flush_listing(&self.directory)).map_err(refused)?;
        Ok(store)
    }

    fn read<T: Default>(
        &self,
        shard: ShardId,
        body: impl FnOnce(&ReadTransaction) -> Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        let Some(store) = self.files().get(&shard).cloned() else { return Ok(T::default()) };
        let read = store.and_then(|store| in_use(|| body(&store.database().begin_read().map_err(convert)?)));
        read.inspect_err(|error| self.mark_if_damaged(shard, error))
    }

    fn files(&self) -> MutexGuard<'_, HashMap<ShardId, Result<Arc<Store>, DiskError>>> {
        self.files.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn unverified(&self) -> MutexGuard<'_, HashSet<ShardId>> {
        self.unverified.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn path(&self, shard: ShardId) -> PathBuf {
        self.directory.join(format!("{:016x}.redb", shard.0))
    }

    fn damage_marker(&self, shard: ShardId) -> PathBuf {
        self.path(shard).with_extension("damaged")
    }
}

fn verify(path: &Path) -> Result<(), DiskError> {
    drop(Store::new(open_checked(path, CACHE_BYTES)?));
    Ok(())
}

/// Runs a read or write of an open store. `redb` starts no threads and returns the system's refusals as errors, but it
/// trusts what it reads. So a panic here means that the file breaks its format.
fn in_use<T>(body: impl FnOnce() -> Result<T, DiskError>) -> Result<T, DiskError> {
    contain(body).map_err(DiskError::Damaged)?
}

fn read_record(transaction: &ReadTransaction) -> Result<Option<Bytes>, DiskError> {
    let table = transaction.open_table(RECORDS).map_err(convert)?;
    let sealed = table.get(RECORD).map_err(convert)?;
    sealed.map(|sealed| unseal(RECORD, sealed.value()).map(Bytes::copy_from_slice)).transpose()
}

impl Store {
    fn new(database: Database) -> Self {
        Self(Some(database))
    }

    /// Opens a store, or makes one of an empty file.
    fn open(path: &Path) -> Result<Arc<Self>, DiskError> {
        // A killed process may have left a commit that can be read but was never flushed.
        let file = File::open(path).map_err(|error| classify(&error))?;
        let length = file.sync_data().and_then(|()| file.metadata()).map_err(|error| classify(&error))?.len();
        let opened = contain(|| {
            let store = Self::new(Database::builder().set_cache_size(CACHE_BYTES).create(path).map_err(convert)?);
            if length == 0 {
                // With its tables made at once, a store that lacks one is damaged.
                store.fold(&mut std::iter::empty().peekable(), None, 0)?;
            }
            read_record(&store.database().begin_read().map_err(convert)?)?;
            Ok(Arc::new(store))
        });
        // After a panic, the file's checksums decide whether it is damaged.
        opened.unwrap_or_else(|panic| verify(path).and(Err(DiskError::Unavailable(panic))))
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
    /// `redb` makes one more commit as it closes, unless the thread is unwinding. In a damaged file that commit can
    /// panic twice, which aborts the process. No store needs it, since every commit records all that an open needs.
    fn drop(&mut self) {
        let database = self.0.take();
        let _unwound = contain(move || {
            let _dropped_while_unwinding = database;
            resume_unwind(Box::new(()))
        });
    }
}
