//! Converts one cell of a context's own page, wherever it is found.

use loom_layout::addressee::Journey;
use loom_layout::layout::{
    DEAD_LETTER, DEAD_LETTER_TALLY, Damaged, EARLIER_FORWARDINGS, END, FOLLOW_UP, FORWARDING, INCARNATIONS, JOURNEY,
    Key, MANIFEST, ORPHANED_TASK, REPEATED_UPGRADE, RESTORED_FROM, RESTORING, SUCCESSION, TASK, TIMER,
};
use loom_layout::lifetime::Dates;
use loom_layout::records::{
    DeadLetterTally, Ending, Forwarding, KnownIncarnations, Record, Stored, StoredManifest, StoredTable, StoredTask,
    Succession, Timer, Travels, earlier_key,
};
use loom_layout::replay::Replay;
use loom_pages::{Write, writes};
use loom_protocol::Path;
use loom_protocol::backup::{Premises, Progress, Source};

use crate::follow_ups;
use crate::tails::Tails;

/// Where a cell was found.
#[derive(Clone, Copy)]
pub(crate) struct Origin<'a> {
    pub(crate) address: &'a Path,
    /// The date of its backup, if it is in one.
    pub(crate) backup_ms: Option<u64>,
}

/// The cells that take the place of one.
pub(crate) type NewCells = Vec<(Key, Stored)>;

type Conversion = fn(Origin<'_>, &[u8], &[u8]) -> Result<NewCells, Damaged>;

const MANIFEST_KEY: &[u8] = &MANIFEST.prefix();

/// The kinds of cell whose forms have changed, in the order of their keys.
///
/// Pending work that can't be read is kept, where it harms only itself. Those releases took such cells from a forged backup.
pub(crate) const CONVERSIONS: &[(&[u8], Conversion)] = &[
    (TIMER, |_, key, old| one(key, timer(old).unwrap_or_else(|_| Timer::once(u64::MAX, "", old.to_vec())))),
    (JOURNEY, |_, key, old| one(key, travels(&mut Tails(old))?)),
    (REPEATED_UPGRADE, |_, key, old| one(key, Tails(old).next::<Replay>()?)),
    (TASK, task_cell),
    (MANIFEST_KEY, manifest_cell),
    (FOLLOW_UP, |Origin { address, backup_ms }, key, old| {
        one(key, follow_ups::follow_up(old, backup_ms).unwrap_or_else(|_| follow_ups::unreadable(address, old).pending))
    }),
    (FORWARDING, |_, key, old| one(key, forwarding(&mut Tails(old))?)),
    (RESTORING, |_, key, old| one(key, progress(&mut Tails(old))?)),
    (RESTORED_FROM, |_, key, old| one(key, Tails(old).next::<Source>()?)),
    (INCARNATIONS, |_, key, old| one(key, incarnations(&mut Tails(old))?)),
    (END, |_, key, old| one(key, ending(&mut Tails(old))?)),
    (EARLIER_FORWARDINGS, |_, _, old| earlier_forwardings(old)),
    (DEAD_LETTER, |origin, key, old| {
        one(key, follow_ups::letter(old).unwrap_or_else(|_| follow_ups::unreadable(origin.address, old)))
    }),
    (DEAD_LETTER_TALLY, |_, key, old| one(key, Tails(old).next::<DeadLetterTally>()?)),
    (SUCCESSION, |_, key, old| one(key, Tails(old).next::<Succession>()?)),
    (ORPHANED_TASK, task_cell),
];

fn conversion_of(key: &[u8]) -> Option<Conversion> {
    CONVERSIONS.iter().find(|(prefix, _)| key.starts_with(prefix)).map(|&(_, conversion)| conversion)
}

/// Whether the cell with this key may get another value.
pub(crate) fn changes(key: &[u8]) -> bool {
    conversion_of(key).is_some()
}

/// The cells that stand for an old one, which may be that one itself.
pub(crate) fn convert(origin: Origin<'_>, key: &[u8], old: &[u8]) -> Result<NewCells, Damaged> {
    let Some(conversion) = conversion_of(key) else { return Ok(vec![(key.into(), old.into())]) };
    conversion(origin, key, old).inspect_err(|_| {
        tracing::error!(address = %origin.address, key = %key.escape_ascii(), "a cell of an earlier release can't be read");
    })
}

/// The same for each put in a run of writes.
pub(crate) fn convert_run(origin: Origin<'_>, run: &[u8]) -> Result<Vec<u8>, Damaged> {
    let mut new = Vec::new();
    for write in writes(run) {
        match write.map_err(|_| Damaged)? {
            Write::Put(key, old) if changes(key) => {
                convert(origin, key, old)?.iter().for_each(|(key, value)| Write::Put(key, value).encode(&mut new));
            }
            other => other.encode(&mut new),
        }
    }
    Ok(new)
}

#[expect(clippy::unnecessary_wraps, reason = "it ends conversions")]
fn one<'a>(key: &[u8], record: impl Record<'a>) -> Result<NewCells, Damaged> {
    Ok(vec![(key.into(), record.to_cell())])
}

fn timer(old: &[u8]) -> Result<Timer, Damaged> {
    let cell = &mut Tails(old);
    Ok(Timer {
        due: cell.next()?,
        every: cell.next()?,
        method: cell.next()?,
        args: cell.next()?,
        by_later_clock: cell.or_default()?,
        never_skips: cell.or_default()?,
        failed_periods: cell.or_default()?,
        most_told: cell.or_default()?,
        replay: cell.or_default()?,
    })
}

fn task_cell(_: Origin<'_>, key: &[u8], old: &[u8]) -> Result<NewCells, Damaged> {
    one(key, task(old).unwrap_or_else(|_| StoredTask::new("", old, Dates::default()).park("it can't be decoded", 0)))
}

fn task(old: &[u8]) -> Result<StoredTask<'_>, Damaged> {
    let cell = &mut Tails(old);
    let (kind, input, since_ms, result, parked) = cell.next()?;
    let task = StoredTask { since_ms, result, parked, ..StoredTask::new(kind, input, Dates::default()) };
    let caller = cell.optional()?;
    let (has_caller, replay, may_be_applied) = cell.optional()?.unwrap_or((true, None, false));
    let (ordinal, pause, later_since_ms) = cell.or_default()?;
    let caller = caller.filter(|_| has_caller);
    Ok(StoredTask { caller, replay, may_be_applied, ordinal, pause, later_since_ms, ..task })
}

fn travels(cell: &mut Tails<'_>) -> Result<Travels, Damaged> {
    Ok(Travels { journey: cell.next()?, detachments: cell.or_default()? })
}

/// Up to data format 8, all the tables of a revision were one edition with its number.
fn manifest_cell(origin: Origin<'_>, key: &[u8], old: &[u8]) -> Result<NewCells, Damaged> {
    if !origin.address.is_root() || key != MANIFEST_KEY {
        return Ok(vec![(key.into(), old.into())]);
    }
    let cell = &mut Tails(old);
    let (revision, sides): (u64, Vec<[u8; 4]>) = cell.next()?;
    let (published, broken_drafts): (Vec<(u64, u32)>, _) = cell.or_default()?;
    let table = |place: usize| match published.get(place) {
        Some(&(edition, version)) => StoredTable { edition, version: Some(version) },
        None => StoredTable { edition: revision, version: None },
    };
    let tables = sides.into_iter().enumerate().map(|(place, side)| (side, table(place))).collect();
    one(key, StoredManifest { revision, tables, broken_drafts })
}

fn forwarding(cell: &mut Tails<'_>) -> Result<Forwarding, Damaged> {
    Ok(Forwarding { to: cell.next()?, since_ms: cell.next()?, journey: cell.optional()? })
}

/// One cell had up to 16, the newest first, under the prefix alone. Of two for one context, the later put stands.
fn earlier_forwardings(old: &[u8]) -> Result<NewCells, Damaged> {
    let cell =
        |(to, since_ms, journey)| (earlier_key(journey), Forwarding { to, since_ms, journey: Some(journey) }.to_cell());
    Ok(Tails(old).next::<Vec<(Path, u64, Journey)>>()?.into_iter().rev().map(cell).collect())
}

fn progress(cell: &mut Tails<'_>) -> Result<Progress, Damaged> {
    let ((backup, restore, stage), is_in_place) = (cell.next()?, cell.or_default()?);
    let premises = cell.or_default::<Option<_>>()?;
    let premises = premises.map(|(owners, has_had_bans)| Premises { owners, has_had_bans, has_been_here: None });
    Ok(Progress { backup, restore, stage, is_in_place, premises })
}

fn incarnations(cell: &mut Tails<'_>) -> Result<KnownIncarnations, Damaged> {
    let (current, oldest, forgotten_before) = cell.next()?;
    Ok(KnownIncarnations { current, oldest, forgotten_before, after_forgotten: cell.optional()? })
}

fn ending(cell: &mut Tails<'_>) -> Result<Ending, Damaged> {
    Ok(Ending { end: cell.next()?, unix_ms: cell.next()?, shard_clock: cell.next()?, identity: cell.or_default()? })
}
