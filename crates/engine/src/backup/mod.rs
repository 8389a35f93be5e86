//! Backups and restores, as [`loom_protocol::backup`] describes them.
//!
//! A backup is cut as a snapshot read is. But in place of copying pages, each shard marks the cut in its log, and its replicas
//! keep the pages as of that mark. An [`Export`] walks those pages and not the tree, since a path where no context exists
//! can still hold follow-ups, or the records that make them apply once. It takes every cell but outputs.
//!
//! A restore is made of ordinary events, which are in `run::restore`.

mod export;
#[cfg(feature = "packing")]
mod packing;
mod stored_context;
mod surroundings;
mod survey;
mod vetting;

use std::ops::Range;

use loom_pages::Cells;
use loom_protocol::backup::{self, Extent, Part, Progress};
use loom_protocol::{CallError, Caller, Encoding, ErrorCode, Path, Payload, Rejection, Role, is_name};
use serde::{Deserialize, Serialize};

pub use self::export::{CHUNK_BYTES, PAGES_PER_CHUNK, copy_cells, expiry_part};
pub use self::export::{Export, ExportError, part_that_expires};
#[cfg(feature = "packing")]
pub use self::packing::PackedStretch;
pub use self::stored_context::StoredContext;
pub use self::surroundings::{Surroundings, hallmarks};
pub use self::survey::{StoredArgument, Survey};
pub(crate) use self::vetting::{RESTORED_EVENT_BYTES, garbled_record, unended_value, vet_part};
use crate::message::{AdminOp, AttemptId, Purpose};
use crate::state::layout::{
    self, CHILD, DEAD_LETTER, DEAD_LETTER_TALLY, DeadLetterTally, EXPIRED_BEFORE, EXPIRED_STRETCHES, FOLLOW_UP,
    ORPHANED_TASK, RESTORING, TASK, TIMER,
};
use crate::task::TaskKey;
use crate::{limits, retry_records};

/// The version of the form of a part's cells. A release that raises it must still import the earlier ones.
pub const LAYOUT: u32 = 7;

/// A cell, or a stretch of one whose value is too long for a chunk. A part's `cells` are these, end to end.
#[derive(Serialize, Deserialize)]
pub(crate) struct Fragment<'a> {
    #[serde(with = "serde_bytes")]
    pub(crate) key: &'a [u8],
    #[serde(with = "serde_bytes")]
    pub(crate) value: &'a [u8],
    pub(crate) is_last: bool,
}

/// The cells of a part, unless it has what no backup of this extent could.
///
/// The engine takes the keys of its own cells apart and makes them again, so those must have their shapes. A value that
/// can't be decoded harms only itself: a follow-up becomes a dead letter, a task is parked, and a timer never fires.
pub(crate) fn fragments<'a>(part: &'a Part, extent: &Extent) -> Result<Vec<Fragment<'a>>, Rejection> {
    if !extent.contains(&part.context) {
        return Err(malformed(format!("{} is outside the backup", part.context)));
    }
    let (mut rest, mut fragments) = (&part.cells[..], Vec::new());
    while !rest.is_empty() {
        let (fragment, later) = postcard::take_from_bytes::<Fragment<'_>>(rest).map_err(malformed)?;
        if !fragment.is_possible() || lists_outside(extent, &part.context, fragment.key) {
            return Err(malformed(format!("no backup has such a cell as one of {}", part.context)));
        }
        // A subtree may have been cut out of a larger backup.
        fragments.extend(Some(fragment).filter(|fragment| !is_from_outside(extent, fragment.key)));
        rest = later;
    }
    Ok(fragments)
}

impl Fragment<'_> {
    fn is_possible(&self) -> bool {
        const NUMBER: usize = size_of::<u64>();
        let Self { key, value, .. } = *self;
        let text_after = |prefix: &[u8]| str::from_utf8(&key[prefix.len()..]).ok();
        match key {
            _ if key.len() > Cells::MAX_KEY || layout::is_never_backed_up(key) => false,
            EXPIRED_BEFORE => layout::decode::<u64>(value).is_ok(),
            EXPIRED_STRETCHES => layout::decode::<Vec<Range<u64>>>(value).is_ok(),
            DEAD_LETTER_TALLY => DeadLetterTally::from_cell(Some(value)).is_possible(),
            _ if key.starts_with(CHILD) => {
                let segment = text_after(CHILD).and_then(|segment| segment.split_once(':'));
                segment.is_some_and(|(kind, name)| is_name(kind) && is_name(name))
            }
            _ if key.starts_with(TIMER) => text_after(TIMER).is_some_and(|name| name.len() <= limits::KEY_BYTES),
            _ if key.starts_with(TASK) || key.starts_with(ORPHANED_TASK) => TaskKey::of_cell(key).is_some(),
            _ if key.starts_with(FOLLOW_UP) => key.len() == FOLLOW_UP.len() + 2 * NUMBER,
            _ if key.starts_with(DEAD_LETTER) => key.len() == DEAD_LETTER.len() + NUMBER,
            _ => true,
        }
    }
}

/// Whether this cell has the retry records of a sender outside the extent. That sender is not restored with it, and
/// would number its follow-ups from a lower clock.
fn is_from_outside(extent: &Extent, key: &[u8]) -> bool {
    retry_records::sender_of(key).is_some_and(|sender| !extent.contains(sender))
}

/// Whether this cell of `owner` lists a child that the extent leaves out.
pub(crate) fn lists_outside(extent: &Extent, owner: &Path, key: &[u8]) -> bool {
    let segment = key.strip_prefix(CHILD).filter(|_| owner.is_root() && !extent.without.is_empty());
    segment.is_some_and(|segment| !extent.contains(format!("/{}", String::from_utf8_lossy(segment))))
}

/// How far the restore has come whose root has these cells.
pub fn noted_progress(cells: &Cells) -> Option<Progress> {
    layout::decode(cells.get(RESTORING)?).ok()
}

/// Whether a call with this event is part of a restore.
#[inline]
pub fn is_restore_event(caller: &Caller, event: &str) -> bool {
    caller.role == Role::Operator && (event.starts_with(backup::RESTORE) || event == backup::ENLIST)
}

/// How to send a client's call if it is one of the events of backups, which no application is asked about.
#[inline]
pub fn admit_backup_event(caller: &Caller, event: &str) -> Option<Result<Purpose, CallError>> {
    let reads = event.starts_with(backup::BACKUP);
    (reads || event.starts_with(backup::RESTORE)).then(|| match caller.role {
        Role::Operator if reads => Ok(Purpose::Admin(Box::new(AdminOp::Backup))),
        Role::Operator => Ok(Purpose::Event),
        _ => Err(CallError::new(ErrorCode::Forbidden, "only an operator may back up or restore")),
    })
}

pub(crate) fn arguments<'a, T: Deserialize<'a>>(args: &'a Payload) -> Result<T, Rejection> {
    args.to_value().map_err(malformed)
}

pub(crate) fn snapshot_name(AttemptId { shard, term, number }: AttemptId) -> String {
    format!("{:x}-{:x}-{number:x}", shard.0, term.0)
}

pub(crate) fn result(value: &impl Serialize) -> Payload {
    Payload::from_value(Encoding::Binary, value).expect("the types of backups always encode")
}

pub(crate) fn malformed(why: impl std::fmt::Display) -> Rejection {
    Rejection::new("handler_failed", format!("malformed arguments: {why}"))
}
