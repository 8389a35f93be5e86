//! The backups in a [`Place`]. Each folder is a *series*: a whole backup, and later ones that hold only what was new.
//!
//! A folder is named after the date of its first backup.

use std::fs::File;
use std::io::BufReader;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use chrono::DateTime;
use loom_protocol::backup::Part;
use tempfile::NamedTempFile;

use super::changes::{self, EarlierFile, KnownParts};
use super::file::{Header, Reader};
use super::history::{Backup, History};
use super::place::{Entry, Place, name_of_date};

/// A series takes no further backup once it is so old. It can then be removed, with all that has been erased since it began.
const MAX_SERIES: Duration = Duration::from_hours(7 * 24);
/// A restore has all files of a series open, and some systems let a process open only 256.
const MAX_BACKUPS: usize = 200;

/// The series that a cluster's next backup joins.
pub(super) struct Series<'a> {
    place: &'a Place,
    history: History,
    cluster: &'a str,
    /// The files that it may take parts from. There are none if it begins the series.
    earlier: Vec<Entry>,
    pub(super) known: KnownParts,
    /// Why each other file of the series can't be relied on.
    pub(super) faults: Vec<anyhow::Error>,
}

impl<'a> Series<'a> {
    /// One that the backup begins. It must be cut after this.
    pub(super) async fn new(place: &'a Place, cluster: &'a str, takes_over: Option<&str>) -> Result<Self> {
        let history = History::read(place).await?;
        history.admit(cluster, takes_over)?;
        Ok(Self { place, history, cluster, earlier: Vec::new(), known: KnownParts::default(), faults: Vec::new() })
    }

    /// Makes it the series of the newest backup, if that goes on. All its files are read, so that none is relied on in vain.
    pub(super) async fn go_on(&mut self, now: SystemTime) {
        let Some(last) = self.history.last_of(self.cluster) else { return };
        let series = Vec::from_iter(self.history.backups.iter().filter(|it| it.entry.folder == last.entry.folder));
        let age = now.duration_since(series[0].date).unwrap_or_else(|ahead| ahead.duration());
        // A restore reads all files of its series, which so come to little more than twice the first.
        let changes: u64 = series[1..].iter().map(|it| it.entry.bytes).sum();
        if age >= MAX_SERIES || series.len() >= MAX_BACKUPS || changes >= series[0].entry.bytes {
            return;
        }
        for Backup { entry, .. } in series {
            let file = self.place.open(&entry.folder, &entry.name).await;
            match file.and_then(|file| self.known.add_file(entry.name.clone(), file)) {
                Ok(()) => self.earlier.push(entry.clone()),
                Err(error) => self.faults.push(error.context(format!("{entry} is passed over"))),
            }
        }
    }

    /// Returns the backup's path within the place. Nothing, if it or a file that it needs has been removed or replaced.
    pub(super) async fn add(self, header: &Header, backup: NamedTempFile) -> Result<Option<String>> {
        ensure!(header.cluster.as_deref() == Some(self.cluster), "the nodes of --address are of several clusters");
        let folder = self.earlier.first().map_or_else(|| name_of_date(header.taken()), |it| it.folder.clone());
        let (name, bytes) =
            (Backup::name(self.history.era_of_next(header), header), backup.as_file().metadata()?.len());
        let has_earlier = |entries: &[Entry]| self.earlier.iter().all(|needed| entries.contains(needed));
        if !has_earlier(&self.place.list().await?) {
            return Ok(None);
        }
        self.place.add(&folder, &name, backup).await?;
        let entries = self.place.list().await?;
        let is_there = entries.iter().any(|it| (&it.folder, &it.name, it.bytes) == (&folder, &name, bytes));
        Ok((is_there && has_earlier(&entries)).then(|| format!("{folder}/{name}")))
    }
}

/// The last backup that was taken no later than `at`, as a file that needs no other. It may lack the parts that are not `wanted`.
pub(super) async fn open(place: &Place, at: Option<SystemTime>, wanted: impl Fn(&Part) -> bool) -> Result<File> {
    let history = History::read(place).await?;
    let Entry { folder, name, .. } = &history.choose(at)?.entry;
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

/// A time without an offset is in UTC.
pub(crate) fn parse_time(text: &str) -> Result<SystemTime, String> {
    let time = DateTime::parse_from_rfc3339(text).or_else(|_| DateTime::parse_from_rfc3339(&format!("{text}Z")));
    time.map(SystemTime::from).map_err(|error| format!("{error}; write it in UTC, like 2027-01-08T19:30:00Z"))
}

#[cfg(test)]
mod tests;
