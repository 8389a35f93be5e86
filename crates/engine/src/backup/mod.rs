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

pub(crate) use loom_layout::fragment::Fragment;
pub use loom_layout::fragment::{CHUNK_BYTES, LAYOUT};
use loom_protocol::backup::{self, Extent, Part};
use loom_protocol::{CallError, Caller, Encoding, ErrorCode, Path, Payload, Rejection, Role};
use serde::{Deserialize, Serialize};

pub use self::export::{Export, ExportError, part_that_expires};
pub use self::export::{PAGES_PER_CHUNK, copy_cells, expiry_part};
#[cfg(feature = "packing")]
pub use self::packing::PackedStretch;
pub use self::stored_context::StoredContext;
pub use self::surroundings::{Surroundings, hallmarks};
pub use self::survey::{StoredArgument, Survey};
pub(crate) use self::vetting::{RESTORED_EVENT_BYTES, garbled_cell, garbled_record, unended_value, vet_part};
use crate::message::{AdminOp, AttemptId, Purpose};
use crate::retry_records;
use crate::state::layout::{Backup, CHILD, is_sound_key, rules_of};

/// The cells of a part, unless it has what no backup of this extent could.
pub(crate) fn fragments<'a>(part: &'a Part, extent: &Extent) -> Result<Vec<Fragment<'a>>, Rejection> {
    if !extent.contains(&part.context) {
        return Err(malformed(format!("{} is outside the backup", part.context)));
    }
    let (mut rest, mut fragments) = (&part.cells[..], Vec::new());
    while !rest.is_empty() {
        let (fragment, later) = postcard::take_from_bytes::<Fragment<'_>>(rest).map_err(malformed)?;
        if !is_possible(&fragment) || lists_outside(extent, &part.context, fragment.key) {
            return Err(garbled_cell(&part.context));
        }
        // A subtree may have been cut out of a larger backup.
        fragments.extend(Some(fragment).filter(|fragment| !is_from_outside(extent, fragment.key)));
        rest = later;
    }
    Ok(fragments)
}

/// Its value is looked at once that is whole.
fn is_possible(fragment: &Fragment<'_>) -> bool {
    rules_of(fragment.key).backup != Backup::Never && is_sound_key(fragment.key)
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
