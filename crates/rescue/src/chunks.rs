//! Cuts pages into chunks of the size that a backup's have.

use loom_engine::stored::{CHUNK_BYTES, Damaged, PAGES_PER_CHUNK, copy_cells};
use loom_pages::Cells;
use loom_protocol::Path;
use loom_protocol::backup::{Extent, Part};

pub(super) struct Chunks {
    extent: Extent,
    parts: Vec<Part>,
    space: usize,
}

impl Chunks {
    pub(super) fn new(extent: Extent) -> Self {
        Self { extent, parts: Vec::new(), space: CHUNK_BYTES }
    }

    /// Adds a page, and gives `take` each chunk that this fills.
    pub(super) fn add<E: From<Damaged>>(
        &mut self,
        path: &Path,
        cells: &Cells,
        mut take: impl FnMut(Vec<Part>) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut next = Some(Default::default());
        while let Some(from) = next {
            let mut part = Part { context: path.clone(), exists: false, sleeps: false, cells: Default::default() };
            next = copy_cells(cells, &self.extent, from, &mut self.space, &mut part)?;
            if !part.cells.is_empty() {
                self.space = self.space.saturating_sub(path.as_str().len());
                self.parts.push(part);
            }
            if next.is_some() || self.parts.len() == PAGES_PER_CHUNK {
                self.flush(&mut take)?;
            }
        }
        Ok(())
    }

    /// Gives `take` the chunk that has been begun, if any.
    pub(super) fn flush<E>(&mut self, take: impl FnOnce(Vec<Part>) -> Result<(), E>) -> Result<(), E> {
        self.space = CHUNK_BYTES;
        if self.parts.is_empty() { Ok(()) } else { take(std::mem::take(&mut self.parts)) }
    }
}
