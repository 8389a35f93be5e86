//! Where damaged files wait until the replicas that they held have been rebuilt: `DATA/set-aside/`.
//!
//! A log becomes `NUMBER-log`, and a page store `NUMBER-SHARD`. Each gets there by one rename, so after a crash it
//! is in one place or the other, and no space is needed. The directory's listing is the only record.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

use loom_replica::SetAside;
use loom_units::ShardId;

use crate::data_directory::{flush_listing, shard_of, unless_missing};

pub(crate) struct SetAsideDirectory {
    path: PathBuf,
    /// Never locked during a write to the disk, since lanes read it.
    contents: Mutex<Contents>,
}

#[derive(Default)]
struct Contents {
    items: BTreeMap<u64, Option<ShardId>>,
    /// No number is used twice in one process, so a late request to discard finds nothing.
    last_number: u64,
}

impl SetAsideDirectory {
    /// Lists what earlier starts have set aside. Files with other names are left alone.
    pub(crate) fn open(path: PathBuf) -> io::Result<Self> {
        let mut contents = Contents::default();
        for entry in unless_missing(fs::read_dir(&path))?.into_iter().flatten() {
            if let Some(item) = entry?.file_name().to_str().and_then(parse_name) {
                contents.items.insert(item.number, item.shard);
                contents.last_number = contents.last_number.max(item.number);
            }
        }
        if !contents.items.is_empty() {
            tracing::warn!(
                directory = %path.display(),
                count = contents.items.len(),
                "damaged files are kept until their replicas have been rebuilt"
            );
        }
        Ok(Self { path, contents: Mutex::new(contents) })
    }

    pub(crate) fn items(&self) -> Vec<SetAside> {
        self.contents().items.iter().map(|(&number, &shard)| SetAside { number, shard }).collect()
    }

    /// Moves a shard's page store here, or the log if there is no shard.
    pub(crate) fn add(&self, from: &Path, shard: Option<ShardId>, reason: &str) -> io::Result<()> {
        let number = {
            let mut contents = self.contents();
            contents.last_number += 1;
            contents.last_number
        };
        let to = self.path_of(SetAside { number, shard });
        fs::create_dir_all(&self.path)?;
        self.path.parent().map_or(Ok(()), flush_listing)?;
        fs::rename(from, &to)?;
        self.contents().items.insert(number, shard);
        tracing::error!(
            from = %from.display(),
            to = %to.display(),
            reason,
            "damaged data was set aside. It is removed once its replicas have been rebuilt from other nodes"
        );
        flush_listing(&self.path)?;
        from.parent().map_or(Ok(()), flush_listing)
    }

    /// Removes an item for good. What a crash leaves of it is listed again at the next start.
    pub(crate) fn discard(&self, item: SetAside) -> io::Result<()> {
        let path = self.path_of(item);
        if unless_missing(fs::remove_dir_all(&path))?.is_some() {
            tracing::info!(path = %path.display(), "damaged data was removed, since its replicas have been rebuilt");
        }
        self.contents().items.remove(&item.number);
        Ok(())
    }

    fn path_of(&self, SetAside { number, shard }: SetAside) -> PathBuf {
        self.path.join(match shard {
            Some(shard) => format!("{number}-{:016x}", shard.0),
            None => format!("{number}-log"),
        })
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub(crate) fn parse_name(name: &str) -> Option<SetAside> {
    let (number, what) = name.split_once('-')?;
    let shard = if what == "log" { None } else { Some(shard_of(what)?) };
    Some(SetAside { number: number.parse::<u32>().ok()?.into(), shard })
}
