//! The backups in a [`Place`]. Each folder is a *series*: a whole backup, and later ones that hold only what was new.
//!
//! ```text
//! 2027-01-08T03-00-00.000Z/                       named after its first backup
//!     2027-01-08T03-00-00.000Z-5e1f09c2.backup
//!     2027-01-08T03-00-00.000Z-5e1f09c2.digests   of that file's new parts, then a checksum; only later backups read it
//!     2027-01-09T03-00-00.000Z-a07733d1.backup
//! ```

use std::collections::BTreeSet;
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{BufReader, Read, Write};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use chrono::DateTime;
use loom_protocol::backup::Part;
use tempfile::NamedTempFile;

use super::changes::{self, Digest, EarlierFile, KnownParts};
use super::file::Reader;
use super::place::{Entry, Place};

/// A series takes no further backup once it is so old. It can then be removed, with all that has been erased since it began.
const MAX_SERIES: Duration = Duration::from_hours(7 * 24);
/// A restore has all files of a series open, and some systems let a process open only 256.
const MAX_BACKUPS: usize = 200;
/// The clocks of the cluster and of this command may differ by so much.
const SKEW: Duration = Duration::from_hours(1);

/// The series that the next backup joins.
pub(super) struct Series {
    place: Place,
    /// None if that backup begins one.
    folder: Option<String>,
    pub(super) known: KnownParts,
    /// Why each earlier file that is not among the known can't be relied on.
    pub(super) faults: Vec<anyhow::Error>,
}

impl Series {
    pub(super) async fn latest(place: Place, now: SystemTime) -> Result<Self> {
        let (entries, mut known) = (place.list().await?, KnownParts::default());
        let mut backups = backups_among(&entries);
        backups.retain(|(taken, _)| *taken <= now + SKEW);
        let folder = backups.last().map(|(_, last)| last.folder.clone());
        backups.retain(|(_, entry)| Some(&entry.folder) == folder.as_ref());
        // A restore reads all files of its series, which so come to little more than twice the first.
        let goes_on = backups.split_first().is_some_and(|((began, first), later)| {
            now < *began + MAX_SERIES
                && backups.len() < MAX_BACKUPS
                && later.iter().map(|(_, entry)| entry.bytes).sum::<u64>() < first.bytes
        });
        let names = BTreeSet::from_iter(entries.iter().map(|entry| (&entry.folder, &entry.name)));
        // A command that is still running, or was killed, may not have added its digests.
        backups.retain(|(_, entry)| goes_on && names.contains(&(&entry.folder, &digests_of(&entry.name))));
        let mut faults = Vec::new();
        for (_, entry) in backups {
            match read_digests(&place, entry).await {
                Ok(digests) => known.add_file(entry.name.clone(), &digests),
                Err(error) => faults.push(error.context(format!("{}/{} is passed over", entry.folder, entry.name))),
            }
        }
        Ok(Self { place, folder: folder.filter(|_| goes_on), known, faults })
    }

    /// Adds the backup that was taken `at`, with the digests of its new parts. Returns its path within the place.
    pub(super) async fn add(self, at: SystemTime, backup: NamedTempFile, digests: &[Digest]) -> Result<String> {
        // Some file systems take no colon in a name.
        let time = humantime::format_rfc3339_millis(at).to_string().replace(':', "-");
        // In a bucket, a second backup of the same millisecond would otherwise replace the first.
        let unique = RandomState::new().hash_one(at) as u32;
        let (name, folder) = (format!("{time}-{unique:08x}.backup"), self.folder.unwrap_or(time));
        let mut listing = self.place.partial()?;
        listing.write_all(digests.as_flattened())?;
        listing.write_all(&checksum(&name, backup.as_file().metadata()?.len(), digests.as_flattened()))?;
        self.place.add(&folder, &name, backup).await?;
        self.place.add(&folder, &digests_of(&name), listing).await?;
        Ok(format!("{folder}/{name}"))
    }
}

/// The digests of a backup that a new one can rely on. In a bucket, which guards its bytes itself, only its length is checked.
async fn read_digests(place: &Place, Entry { folder, name, bytes }: &Entry) -> Result<Vec<u8>> {
    if let Place::Directory(_) = place {
        EarlierFile::verify(place.open(folder, name).await?)?;
    }
    let mut digests = Vec::new();
    place.open(folder, &digests_of(name)).await?.read_to_end(&mut digests)?;
    let stored = digests.split_off(digests.len().saturating_sub(size_of::<u32>()));
    ensure!(stored == checksum(name, *bytes, &digests), "it or its digests are damaged");
    Ok(digests)
}

/// Ties digests to the name and the length of their backup.
fn checksum(name: &str, bytes: u64, digests: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    [name.as_bytes(), &bytes.to_le_bytes(), digests].into_iter().for_each(|it| hasher.update(it));
    hasher.finalize().to_le_bytes()
}

/// The last backup that was taken no later than `at`, as a file that needs no other. It may lack the parts that are not `wanted`.
pub(super) async fn open(place: &Place, at: Option<SystemTime>, wanted: impl Fn(&Part) -> bool) -> Result<File> {
    let entries = place.list().await?;
    let backups = backups_among(&entries);
    let (first, _) =
        backups.first().context("it has no folder of backups; name the very place that `backup --to` was given")?;
    let chosen = backups.iter().rfind(|(taken, _)| at.is_none_or(|at| *taken <= at));
    let too_early =
        || format!("it has no backup that early; its first is of {}", humantime::format_rfc3339_millis(*first));
    let (taken, Entry { folder, name, .. }) = chosen.with_context(too_early)?;
    ensure!(
        at.is_some() || *taken <= SystemTime::now() + SKEW,
        "its last backup is dated {}, which is in the future, and so may not be the newest; choose one with --at",
        humantime::format_rfc3339_millis(*taken)
    );

    let mut file = place.open(folder, name).await?;
    let unusable = |name: &str| format!("{folder}/{name} can't be used");
    let (reader, header) = Reader::new(BufReader::new(file.try_clone()?)).with_context(|| unusable(name))?;
    if header.needs.is_empty() {
        std::io::Seek::rewind(&mut file)?;
        return Ok(file);
    }
    let mut earlier = Vec::new();
    for needed in &header.needs {
        let file = place.open(folder, needed).await;
        earlier.push(file.and_then(|file| EarlierFile::verify(file).with_context(|| unusable(needed))));
    }
    changes::assemble((reader, header), earlier, wanted).with_context(|| unusable(name))
}

/// Oldest first.
fn backups_among(entries: &[Entry]) -> Vec<(SystemTime, &Entry)> {
    let time_of = |entry: &Entry| {
        let (day, time) = entry.name.strip_suffix(".backup")?.split_once('Z')?.0.split_once('T')?;
        humantime::parse_rfc3339(&format!("{day}T{}Z", time.replace('-', ":"))).ok()
    };
    let mut backups = Vec::from_iter(entries.iter().filter_map(|entry| Some((time_of(entry)?, entry))));
    backups.sort_by_key(|&(taken, _)| taken);
    backups
}

fn digests_of(backup: &str) -> String {
    backup.replace(".backup", ".digests")
}

/// A time without an offset is in UTC.
pub(crate) fn parse_time(text: &str) -> Result<SystemTime, String> {
    let time = DateTime::parse_from_rfc3339(text).or_else(|_| DateTime::parse_from_rfc3339(&format!("{text}Z")));
    time.map(SystemTime::from).map_err(|error| format!("{error}; write it in UTC, like 2027-01-08T19:30:00Z"))
}

#[cfg(test)]
mod tests;
