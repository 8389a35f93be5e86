//! The backups in a [`Place`]. Each folder is a *series*: a whole backup, and later ones that hold only what was new.
//!
//! ```text
//! 2027-01-08T03-00-00.000Z/                  named after its first backup
//!     2027-01-08T03-00-00.000Z.backup
//!     2027-01-08T03-00-00.000Z.digests       of that file's new parts; only later backups read it
//!     2027-01-09T03-00-00.000Z.backup
//! ```

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufReader, Read, Write};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use loom_protocol::backup::Part;
use tempfile::NamedTempFile;

use super::changes::{self, Digest, EarlierFile, KnownParts};
use super::file::Reader;
use super::place::{Entry, Place};

/// A series takes no further backup once it is so old. It can then be removed, with all that has been erased since it began.
const LONGEST_SERIES: Duration = Duration::from_hours(7 * 24);

/// The series that the next backup joins.
pub(super) struct Series {
    place: Place,
    /// None if that backup begins one.
    folder: Option<String>,
    pub(super) known: KnownParts,
}

impl Series {
    pub(super) async fn latest(place: Place, now: SystemTime) -> Result<Self> {
        let (entries, mut known) = (place.list().await?, KnownParts::default());
        let mut backups = backups_among(&entries);
        let folder = backups.last().map(|(_, last)| last.folder.clone());
        backups.retain(|(_, entry)| Some(&entry.folder) == folder.as_ref());
        // A restore reads all files of its series, which so come to little more than twice the first.
        let goes_on = backups.split_first().is_some_and(|((began, first), later)| {
            now < *began + LONGEST_SERIES && later.iter().map(|(_, entry)| entry.bytes).sum::<u64>() < first.bytes
        });
        let names = BTreeSet::from_iter(entries.iter().map(|entry| (&entry.folder, &entry.name)));
        for (_, Entry { folder, name, .. }) in backups.into_iter().filter(|_| goes_on) {
            let (digests_name, mut digests) = (digests_of(name), Vec::new());
            if names.contains(&(folder, &digests_name)) {
                place.open(folder, &digests_name).await?.read_to_end(&mut digests)?;
                known.add_file(name.clone(), &digests);
            }
        }
        Ok(Self { place, folder: folder.filter(|_| goes_on), known })
    }

    /// Adds the backup that was taken `at`, with the digests of its new parts. Returns its path within the place.
    pub(super) async fn add(self, at: SystemTime, backup: NamedTempFile, digests: &[Digest]) -> Result<String> {
        // Some file systems take no colon in a name.
        let time = humantime::format_rfc3339_millis(at).to_string().replace(':', "-");
        let (name, folder) = (format!("{time}.backup"), self.folder.unwrap_or(time));
        let mut listing = self.place.partial()?;
        listing.write_all(digests.as_flattened())?;
        self.place.add(&folder, &name, backup).await?;
        self.place.add(&folder, &digests_of(&name), listing).await?;
        Ok(format!("{folder}/{name}"))
    }
}

/// The last backup that was taken no later than `at`, as a file that needs no other. It may lack the parts that are not `wanted`.
pub(super) async fn open(place: &Place, at: Option<SystemTime>, wanted: impl Fn(&Part) -> bool) -> Result<File> {
    let entries = place.list().await?;
    let backups = backups_among(&entries);
    let (first, _) = backups.first().context("it has no backup that `loom backup --to` wrote")?;
    let chosen = backups.iter().rfind(|(taken, _)| at.is_none_or(|at| *taken <= at));
    let too_early =
        || format!("it has no backup that early; its first is of {}", humantime::format_rfc3339_millis(*first));
    let (_, Entry { folder, name, .. }) = chosen.with_context(too_early)?;

    let mut file = place.open(folder, name).await?;
    let unusable = |name: &str| format!("{folder}/{name} can't be used");
    let (reader, header) = Reader::new(BufReader::new(file.try_clone()?)).with_context(|| unusable(name))?;
    if header.needs.is_empty() {
        std::io::Seek::rewind(&mut file)?;
        return Ok(file);
    }
    let mut earlier = Vec::new();
    for needed in &header.needs {
        let file = place.open(folder, needed).await.with_context(|| format!("{name} needs an earlier backup"))?;
        earlier.push(EarlierFile::verify(file).with_context(|| unusable(needed))?);
    }
    changes::assemble((reader, header), &mut earlier, wanted).with_context(|| unusable(name))
}

/// Oldest first.
fn backups_among(entries: &[Entry]) -> Vec<(SystemTime, &Entry)> {
    let time_of = |entry: &Entry| {
        let (day, time) = entry.name.strip_suffix(".backup")?.split_once('T')?;
        humantime::parse_rfc3339(&format!("{day}T{}", time.replace('-', ":"))).ok()
    };
    let mut backups = Vec::from_iter(entries.iter().filter_map(|entry| Some((time_of(entry)?, entry))));
    backups.sort_by_key(|&(taken, _)| taken);
    backups
}

fn digests_of(backup: &str) -> String {
    backup.replace(".backup", ".digests")
}

pub(crate) fn parse_time(text: &str) -> Result<SystemTime, String> {
    humantime::parse_rfc3339_weak(text).map_err(|error| format!("{error}; write it in UTC, like 2027-01-08T19:30:00Z"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_series_ends_after_a_week_or_once_its_changes_outweigh_its_first_backup() {
        let directory = tempfile::tempdir().unwrap();
        let mut earlier_files = Vec::new();
        for (day, bytes) in [(1, 100), (2, 1), (7, 1), (8, 100), (9, 60), (10, 60), (11, 100), (12, 1)] {
            let (place, now) =
                (Place::at(directory.path()).unwrap(), SystemTime::UNIX_EPOCH + Duration::from_hours(24 * day));
            let mut backup = place.partial().unwrap();
            backup.write_all(&vec![0; bytes]).unwrap();
            let series = Series::latest(place, now).await.unwrap();
            earlier_files.push(series.known.files.len());
            series.add(now, backup, &[]).await.unwrap();
        }
        assert_eq!(earlier_files, [0, 1, 2, 0, 1, 2, 0, 1]);
        assert_eq!(directory.path().read_dir().unwrap().count(), 3);
    }
}
