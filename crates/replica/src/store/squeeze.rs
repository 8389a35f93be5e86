//! Finds room on a full disk where no count shows any: a delta may have written over much of its page's older images, and all
//! of them count as live until the page is folded.

use super::merge::{Merge, Met};
use super::segments::Segments;
use crate::{DiskError, Reader};

/// One checkpoint looks at so many items.
const ITEMS_AT_ONCE: usize = 16 << 10;

/// Where the next checkpoint goes on.
#[derive(Default)]
pub(crate) struct Squeeze {
    from: Vec<u8>,
}

impl Squeeze {
    /// Whether the next stretch begins a pass over all keys.
    pub(crate) fn is_at_start(&self) -> bool {
        self.from.is_empty()
    }

    /// The pages of the next stretch whose deltas have half the size of their whole image, each with its chain's size.
    pub(super) fn advance(
        &mut self,
        reader: &dyn Reader,
        segments: &Segments,
    ) -> Result<Vec<(Vec<u8>, u64)>, DiskError> {
        // A read that fails ends the pass.
        let from = std::mem::take(&mut self.from);
        let mut merge = Merge::new(reader, segments.iter().enumerate(), &from, &Merge::all)?;
        let (mut seen, mut pages) = (0, Vec::new());
        while seen < ITEMS_AT_ONCE && merge.advance(reader, &Merge::all)? {
            seen += merge.met.len();
            let chain = merge.chain();
            let (deltas, whole) = chain.split_at(chain.partition_point(|met| met.place > chain[chain.len() - 1].place));
            if !deltas.is_empty() && 2 * bytes(deltas) >= bytes(whole) {
                pages.push((merge.key.clone(), bytes(chain)));
            }
        }
        self.from = merge.next_key().unwrap_or_default().to_vec();
        Ok(pages)
    }
}

fn bytes(items: &[Met]) -> u64 {
    items.iter().map(|met| u64::from(met.item.bytes)).sum()
}
