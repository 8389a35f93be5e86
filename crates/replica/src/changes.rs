//! Committed writes that the page store does not hold yet. Adding to them is nearly all of a follower's work.

use std::sync::Arc;

use loom_pages::Malformed;
use loom_units::HashMap;

/// A buffer is not squashed before it is this long: sorting a few writes costs more than keeping them.
const LEAST_SQUASHED_BYTES: usize = 2048;
/// About what a page's slot, key header and allocations take beyond their content.
const PAGE_OVERHEAD_BYTES: usize = 96;
/// `Write::ERASE`, encoded.
const ERASE: u8 = 2;

/// A run of writes for each of some pages.
#[derive(Debug, Default)]
pub struct Changes {
    pages: HashMap<Arc<[u8]>, Buffer>,
    bytes: usize,
}

#[derive(Debug)]
struct Buffer {
    run: Vec<u8>,
    squash_at: usize,
}

impl Changes {
    /// Appends a run to a page's. Returns the key if the page had none.
    #[inline]
    pub fn add(&mut self, key: &[u8], run: &[u8]) -> Result<Option<Arc<[u8]>>, Malformed> {
        let Some(buffer) = self.pages.get_mut(key) else {
            let key: Arc<[u8]> = key.into();
            self.bytes += PAGE_OVERHEAD_BYTES + key.len() + run.len();
            self.pages.insert(key.clone(), Buffer { run: run.to_vec(), squash_at: next_squash(run.len()) });
            return Ok(Some(key));
        };
        let before = buffer.run.len();
        if erases(run) {
            *buffer = Buffer { run: run.to_vec(), squash_at: next_squash(run.len()) };
        } else {
            buffer.run.extend_from_slice(run);
            if buffer.run.len() >= buffer.squash_at {
                buffer.squash()?;
            }
        }
        self.bytes = self.bytes + buffer.run.len() - before;
        Ok(None)
    }

    /// Each page's key and run, by key.
    pub fn sorted(&self) -> Vec<(&[u8], &[u8])> {
        let mut pages: Vec<_> = self.pages.iter().map(|(key, buffer)| (&key[..], &buffer.run[..])).collect();
        pages.sort_unstable_by_key(|(key, _)| *key);
        pages
    }

    /// A page's run, which is empty if the page has not changed.
    pub fn run(&self, key: &[u8]) -> &[u8] {
        self.pages.get(key).map_or(&[], |buffer| &buffer.run)
    }

    /// About how much memory this takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Buffer {
    #[cold]
    fn squash(&mut self) -> Result<(), Malformed> {
        let mut shorter = Vec::with_capacity(self.run.len());
        loom_pages::squash(&self.run, &mut shorter)?;
        self.squash_at = next_squash(shorter.len());
        self.run = shorter;
        Ok(())
    }
}

fn next_squash(length: usize) -> usize {
    (length * 2).max(LEAST_SQUASHED_BYTES)
}

/// Whether a run starts by removing the whole page, so that nothing before it matters.
pub(crate) fn erases(run: &[u8]) -> bool {
    run.first() == Some(&ERASE)
}
