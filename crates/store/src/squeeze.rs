//! Finds room on a full disk where no count shows any: even a short delta may have removed much of its page's older images, and
//! all of them count as live until the page is folded.

use super::copying::folded;
use super::merge::{Merge, Met};
use super::segments::Segments;
use crate::{DiskError, Reader};

/// One checkpoint looks at so many items, and reads about so many bytes of them.
const ITEMS_AT_ONCE: usize = 16 << 10;
const BYTES_AT_ONCE: u64 = 2 << 20;

/// Where the next checkpoint goes on.
#[derive(Default)]
pub(crate) struct Squeeze {
    from: Vec<u8>,
    /// A large page uses up the reading of several checkpoints.
    read_bytes: u64,
}

impl Squeeze {
    /// Whether the next stretch begins a pass over all keys.
    pub(crate) fn is_at_start(&self) -> bool {
        self.from.is_empty()
    }

    /// The pages of the next stretch whose deltas have half the size of their whole image, or that have shrunk by an eighth since
    /// that. Each comes with its size. Unless it `may_read` images, it takes a page to be as large as its chain.
    /// A chain of more than `longest_read` is always among them, unread.
    pub(super) fn advance(
        &mut self,
        reader: &dyn Reader,
        segments: &mut Segments,
        may_read: bool,
        longest_read: u64,
    ) -> Result<Vec<(Vec<u8>, u64)>, DiskError> {
        // A read that fails ends the pass.
        let from = std::mem::take(&mut self.from);
        let mut merge = Merge::new(reader, segments.iter().enumerate(), &from, &Merge::all)?;
        let (mut seen, mut pages) = (0, Vec::new());
        self.read_bytes = self.read_bytes.saturating_sub(BYTES_AT_ONCE);
        while seen < ITEMS_AT_ONCE && self.read_bytes < BYTES_AT_ONCE && merge.advance(reader, &Merge::all)? {
            seen += merge.met.len();
            let chain = merge.chain();
            let (deltas, whole) = chain.split_at(chain.partition_point(|met| met.place > chain[chain.len() - 1].place));
            if deltas.is_empty() {
                continue;
            }
            let mut page_bytes = bytes(chain);
            let is_long = page_bytes > longest_read;
            self.read_bytes += if may_read || is_long { page_bytes } else { 0 };
            if may_read && !is_long {
                page_bytes = folded(segments.read_items(reader, chain)?)?.len() as u64;
            }
            if is_long || 2 * bytes(deltas) >= bytes(whole) || 8 * page_bytes <= 7 * bytes(whole) {
                pages.push((merge.key.clone(), merge.key.len() as u64 + page_bytes));
            }
        }
        self.from = merge.next_key().unwrap_or_default().to_vec();
        Ok(pages)
    }
}

fn bytes(items: &[Met]) -> u64 {
    items.iter().map(|met| u64::from(met.item.bytes)).sum()
}
