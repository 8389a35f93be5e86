//! Converts a backup's parts as they are read.

use std::collections::BTreeMap;

use loom_layout::fragment::{CHUNK_BYTES, Fragment, LAYOUT};
use loom_layout::layout::{Key, encode};
use loom_protocol::Path;
use loom_protocol::backup::Part;

use crate::cells::{self, Origin};
use crate::retry_records;
use crate::tails::Tails;

/// Later layouts only have further kinds of cell and of addressee, so the cells of this one need no change.
const FIRST_WITH_VERSIONS: u32 = 7;

/// Turns the chunks of one backup into those of today's layout.
pub struct BackupUpgrade {
    layout: u32,
    taken_ms: u64,
    /// For each context, the key and the start of a long value that must be whole to be converted.
    unfinished: BTreeMap<Path, (Key, Vec<u8>)>,
}

impl BackupUpgrade {
    /// For a backup with this layout, which was taken at this Unix ms.
    pub fn new(layout: u32, taken_ms: u64) -> Result<Self, String> {
        if !(1..=LAYOUT).contains(&layout) {
            return Err(format!("its layout is version {layout}, and this command knows versions up to {LAYOUT}"));
        }
        Ok(Self { layout, taken_ms, unfinished: BTreeMap::new() })
    }

    /// The chunks that stand for the next one. There are several where a long value ends.
    pub fn convert(&mut self, parts: Vec<Part>) -> Result<Vec<Vec<Part>>, String> {
        if self.layout >= FIRST_WITH_VERSIONS {
            return Ok(vec![parts]);
        }
        let mut chunks = vec![Vec::new()];
        for part in parts {
            let context = part.context.clone();
            self.convert_part(part, &mut chunks)
                .ok_or_else(|| format!("no backup has such a cell as one of {context}"))?;
        }
        Ok(chunks)
    }

    /// Fails if the backup has ended within a value.
    pub fn finish(&self) -> Result<(), String> {
        self.unfinished.keys().next().map_or(Ok(()), |context| Err(format!("a value of {context} has no end")))
    }

    fn convert_part(&mut self, old: Part, chunks: &mut Vec<Vec<Part>>) -> Option<()> {
        // Such a part may lie amid a long value.
        if old.is_expiry() || old.cells.is_empty() {
            chunks.last_mut()?.push(old);
            return Some(());
        }
        let origin = Origin { address: &old.context, backup_ms: Some(self.taken_ms) };
        let empty =
            |exists| Part { context: old.context.clone(), exists, sleeps: old.sleeps, cells: Vec::new().into() };
        let (mut new, mut rest) = (empty(old.exists), Tails(&old.cells));
        while let Some(fragment @ Fragment { key, value, is_last }) = rest.optional().ok()? {
            let (begun, mut whole) = self.unfinished.remove(&old.context).unwrap_or_else(|| (key.into(), Vec::new()));
            let is_old_record = self.layout <= retry_records::LAST_LAYOUT && retry_records::is_cell(key);
            if *begun != *key {
                return None;
            } else if !cells::changes(key) && !is_old_record {
                new.cells.extend(encode(&fragment));
                continue;
            }
            whole.extend(value);
            if !is_last {
                self.unfinished.insert(old.context.clone(), (begun, whole));
                continue;
            }
            let cells =
                if is_old_record { retry_records::convert(key, &whole) } else { cells::convert(origin, key, &whole) };
            for (key, value) in cells.ok()? {
                let mut stretches = value.chunks(CHUNK_BYTES);
                let last = stretches.next_back().unwrap_or_default();
                for value in stretches {
                    new.cells.extend(encode(&Fragment { key: &key, value, is_last: false }));
                    chunks.last_mut()?.push(std::mem::replace(&mut new, empty(false)));
                    chunks.push(Vec::new());
                }
                new.cells.extend(encode(&Fragment { key: &key, value: last, is_last: true }));
            }
        }
        chunks.last_mut()?.extend(Some(new).filter(|part| !part.cells.is_empty()));
        Some(())
    }
}
