//! What is wrong with a part itself, whatever a cluster holds. The command and the nodes both ask this.

use loom_protocol::backup::{Part, Restore, Unfinished};
use loom_protocol::{Path, Rejection};
use serde_bytes::ByteBuf;

use super::{Fragment, fragments, malformed};
use crate::limits;
use crate::records::is_sound_cell;
use crate::retry_records::{self, Imported};
use crate::state::Damaged;
use crate::state::layout::{EXISTS, SHARD_FLOORS, rules_of};
use crate::state::record_key::is_record;

/// What one event of a restore may write, and so the length of the longest value.
pub(crate) const RESTORED_EVENT_BYTES: usize = 2 * limits::EVENT_BYTES;
/// In every layout, all that can be garbled in a cell of records lies within so many bytes of its start. Results follow.
const RECORD_HEADER_BYTES: usize = 128;

/// Reads a part as the import will. `begun` is the value within which the context's parts have ended so far.
pub(crate) fn vet_part<'a>(
    part: &'a Part,
    begun: &mut Option<Unfinished>,
    restore: &Restore,
) -> Result<Vec<Fragment<'a>>, Rejection> {
    let (context, fragments) = (&part.context, fragments(part, &restore.extent)?);
    let has_work = fragments.iter().any(|it| rules_of(it.key).sleeps);
    if part.exists != fragments.iter().any(|it| it.key == EXISTS) || (has_work && !part.sleeps) {
        return Err(malformed(format!("a part of {context} does not say what it has")));
    }
    let read = |key, value: &[u8]| Imported::read(key, value, restore.id).map(drop).map_err(garbled_record);
    for &Fragment { key, value, is_last } in &fragments {
        if is_last && (begun.is_none() || part.is_expiry()) {
            if !is_sound_cell(key, value) {
                return Err(garbled_cell(context));
            } else if is_record(key) {
                read(key, value)?;
            } else if key == SHARD_FLOORS {
                retry_records::read_floors(value).map_err(garbled_record)?;
            }
            continue;
        }
        let new = || Unfinished { context: context.clone(), key: ByteBuf::from(key), start: ByteBuf::new(), length: 0 };
        let mut long = begun.take().unwrap_or_else(new);
        if *long.key != *key {
            return Err(unended_value(context));
        }
        long.length = long.length.saturating_add(value.len());
        if part.is_expiry() || key == SHARD_FLOORS || long.length > RESTORED_EVENT_BYTES {
            return Err(malformed(format!("no backup has such a long value as one of {context}")));
        }
        let space = RECORD_HEADER_BYTES.saturating_sub(long.start.len());
        long.start.extend(value.iter().take(space));
        if !is_last {
            *begun = Some(long);
        } else if is_record(key) {
            long.start.resize(long.length, 0);
            read(key, &long.start)?;
        }
    }
    Ok(fragments)
}

pub(crate) fn garbled_cell(context: &Path) -> Rejection {
    malformed(format!("no backup has such a cell as one of {context}"))
}

pub(crate) fn garbled_record(_: Damaged) -> Rejection {
    malformed("a retry record is garbled")
}

pub(crate) fn unended_value(context: &Path) -> Rejection {
    malformed(format!("a value of {context} has no end"))
}
