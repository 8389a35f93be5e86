//! The order of the backups in a [`Place`], which no wall clock decides.
//!
//! A whole world's cut raises the clock of every shard, so one cluster's backups have rising stamps. Stamps say nothing across
//! clusters, so a place's time is divided into *eras*, each of one cluster. A backup's name has all of this:
//!
//! ```text
//! DATE-ERA-CLUSTER-CLOCK.backup
//! ```

use std::io::BufReader;
use std::time::SystemTime;

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, stream};

use super::file::{Header, Reader};
use super::place::{Entry, Place, date_in, name_of_date};

/// More than a header has that names all files of a series.
const HEADER_BYTES: u64 = 64 << 10;
const HEADERS_AT_ONCE: usize = 16;

pub(super) struct History {
    /// Oldest first.
    pub(super) backups: Vec<Backup>,
    /// The date of each file of an earlier release whose header can't be read, and why.
    unplaced: Vec<(SystemTime, anyhow::Error)>,
}

pub(super) struct Backup {
    pub(super) entry: Entry,
    pub(super) date: SystemTime,
    /// None in the name that an earlier release gave it, which counts as the first.
    era: Option<u32>,
    cluster: String,
    clock: u64,
}

impl Backup {
    pub(super) fn name(era: u32, header: &Header) -> String {
        let cluster = header.cluster.as_deref().unwrap_or_default();
        format!("{}-{era}-{cluster}-{:016x}.backup", name_of_date(header.taken()), header.stamp.clock)
    }

    async fn read(place: &Place, entry: Entry, date: SystemTime) -> Result<Self> {
        let named = || {
            let mut rest = entry.name.strip_suffix(".backup")?.split_once("Z-")?.1.split('-');
            Some((rest.next()?.parse().ok()?, rest.next()?.to_owned(), u64::from_str_radix(rest.next()?, 16).ok()?))
        };
        if let Some((era, cluster, clock)) = named() {
            return Ok(Self { entry, date, era: Some(era), cluster, clock });
        }
        let start = place.open_start(&entry.folder, &entry.name, HEADER_BYTES).await?;
        let (_, header) = Reader::new(BufReader::new(start)).with_context(|| format!("{entry} can't be used"))?;
        Ok(Self { entry, date, era: None, cluster: header.cluster.unwrap_or_default(), clock: header.stamp.clock })
    }

    fn era(&self) -> u32 {
        self.era.unwrap_or(0)
    }
}

impl History {
    pub(super) async fn read(place: &Place) -> Result<Self> {
        let files = place.list().await?.into_iter().filter(|entry| entry.name.ends_with(".backup"));
        let dated = files.filter_map(|entry| Some((date_in(&entry.name)?, entry)));
        let read = dated.map(async |(date, entry)| Backup::read(place, entry, date).await.map_err(|why| (date, why)));
        let mut history = Self { backups: Vec::new(), unplaced: Vec::new() };
        for backup in stream::iter(read).buffered(HEADERS_AT_ONCE).collect::<Vec<_>>().await {
            match backup {
                Ok(backup) => history.backups.push(backup),
                Err(fault) => history.unplaced.push(fault),
            }
        }
        history.backups.sort_by_key(|backup| (backup.era(), backup.clock));
        Ok(history)
    }

    /// Refuses a cluster whose place this is not, unless it names the one that it takes over from.
    pub(super) fn admit(&self, cluster: &str, takes_over: Option<&str>) -> Result<()> {
        let mut others = last_of_each_cluster(self.backups.iter());
        others.retain(|other| other.cluster != cluster);
        match others.first() {
            Some(other) if others.iter().all(|other| Some(&*other.cluster) != takes_over) => bail!(
                "it has the backups of another cluster, and this is {cluster}. A copy or a fork needs a place of its own. If \
                 this cluster has replaced that one, add --take-over {}",
                other.cluster
            ),
            _ => Ok(()),
        }
    }

    /// The newest backup, if the last era is that of `cluster` alone.
    pub(super) fn last_of(&self, cluster: &str) -> Option<&Backup> {
        match last_of_each_cluster(self.backups.iter())[..] {
            [last] if last.cluster == cluster => Some(last),
            _ => None,
        }
    }

    /// The era of a backup that was cut after all of these. If its stamp is no higher, the cluster has been put back on old disks.
    pub(super) fn era_of_next(&self, header: &Header) -> u32 {
        match self.last_of(header.cluster.as_deref().unwrap_or_default()) {
            Some(last) if last.clock < header.stamp.clock => last.era(),
            _ => self.backups.last().map_or(0, |last| last.era().saturating_add(1)),
        }
    }

    /// The last backup that is dated no later than `at`. If that is in doubt, the error names the dates that choose each.
    pub(super) fn choose(&self, at: Option<SystemTime>) -> Result<&Backup> {
        if let Some(named) = self.backups.iter().rfind(|backup| Some(backup.date) == at) {
            return Ok(named);
        }
        let is_early = |date: SystemTime| at.is_none_or(|at| date <= at);
        let early = self.backups.iter().filter(|backup| is_early(backup.date));
        let mut rivals = last_of_each_cluster(early.clone());
        let may_be_later = |date| is_early(date) && rivals.first().is_none_or(|last| last.date <= date);
        if let Some((_, why)) = self.unplaced.iter().find(|(date, _)| may_be_later(*date)) {
            bail!("{why:#}");
        }
        let first = self.backups.iter().map(|backup| backup.date).min();
        let first = first.context("it has no folder of backups; name the very place that `backup --to` was given")?;
        let too_early = || format!("it has no backup that early; its first is of {}", crate::dates::to_the_ms(first));
        let last = *rivals.first().with_context(too_early)?;

        // The command of an earlier release may have gone on after the first era.
        rivals.extend(early.clone().rfind(|it| it.era.is_none() && last.era() > 0 && it.date > last.date));
        // One of two clocks was wrong, so it may have been taken after `at`.
        let is_before = |it: &&Backup| (it.era(), it.clock) < (last.era(), last.clock) && it.cluster == last.cluster;
        rivals.extend(self.backups.iter().filter(is_before).rfind(|it| !is_early(it.date)));
        if rivals.len() > 1 {
            let name =
                |it: &&Backup| format!("\n  --at {}, of the cluster {}", crate::dates::to_the_ms(it.date), it.cluster);
            bail!(
                "its backups are of several clusters, or are dated by a wrong clock, so choose one:{}",
                String::from_iter(rivals.iter().map(name))
            );
        }
        Ok(last)
    }
}

/// Of the last era among `backups`. It has several clusters only if an earlier release wrote it, or if two began it at once.
fn last_of_each_cluster<'a>(backups: impl DoubleEndedIterator<Item = &'a Backup>) -> Vec<&'a Backup> {
    let mut last = Vec::<&Backup>::new();
    for backup in backups.rev() {
        if last.iter().all(|later| later.era() == backup.era() && later.cluster != backup.cluster) {
            last.push(backup);
        }
    }
    last
}
