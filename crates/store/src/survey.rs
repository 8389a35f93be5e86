//! Finds out which writes of a page's images are still needed. It reads one image at a time, and keeps only the live keys.

use std::collections::BTreeMap;

use loom_pages::{Cells, Malformed, Write, writes};

use super::segment::Found;
use super::segments::Segments;
use crate::{DiskError, Reader, SegmentId};

/// The page stays the same if any of its images lose the writes that are not needed, whatever later images it has got since.
#[derive(Default)]
pub(super) struct Survey {
    /// About the size of the page.
    pub(super) live_bytes: u64,
    /// The newest image is left out, so none of these is the page's last.
    pub(super) images: BTreeMap<SegmentId, Needed>,
}

/// The writes of one image that make a live cell, or remove what an earlier write has made.
#[derive(Default)]
pub(super) struct Needed {
    /// A bit for each write.
    bits: Vec<u8>,
    pub(super) bytes: usize,
}

impl Survey {
    pub(super) fn of(
        reader: &dyn Reader,
        segments: &mut Segments,
        chain: &[(usize, Found)],
    ) -> Result<Self, DiskError> {
        // For each cell, the writes that have made it: their images, their places in those, and their lengths.
        let (mut makers, mut images) = (Cells::default(), Vec::new());
        for &link in chain.iter().rev() {
            let mut needed = Needed::default();
            for (nth, write) in writes(&segments.read(reader, &[link])?).enumerate() {
                let write = write?;
                let maker = [images.len(), nth, write.encoded_len()].map(|number| (number as u32).to_le_bytes());
                match write {
                    Write::Put(key, _) => makers.apply(Write::Put(key, maker.as_flattened())),
                    Write::Join(key, _) => {
                        let all = [makers.get(key).unwrap_or_default(), maker.as_flattened()].concat();
                        makers.apply(Write::Put(key, &all));
                    }
                    Write::Remove(key) if makers.get(key).is_none() => {}
                    Write::Clear(prefix) if makers.scan(prefix).next().is_none() => {}
                    Write::Remove(_) | Write::Clear(_) => {
                        makers.apply(write);
                        needed.add(nth, write.encoded_len());
                    }
                }
            }
            images.push(needed);
        }
        let mut live_bytes = 0;
        for maker in makers.scan(&[]).flat_map(|(_, makers)| makers.as_chunks().0.as_chunks().0) {
            let [image, nth, bytes] = maker.map(|number| u32::from_le_bytes(number) as usize);
            images[image].add(nth, bytes);
            live_bytes += bytes as u64;
        }
        let ids = chain.iter().skip(1).rev().map(|&(place, _)| segments.id(place));
        Ok(Self { live_bytes, images: ids.zip(images).collect() })
    }
}

impl Needed {
    /// Appends those writes of the `image` to `run`.
    pub(super) fn pick(&self, image: &[u8], run: &mut Vec<u8>) -> Result<(), Malformed> {
        for (nth, write) in writes(image).enumerate() {
            if self.bits.get(nth / 8).is_some_and(|bits| bits >> (nth % 8) & 1 == 1) {
                write?.encode(run);
            }
        }
        Ok(())
    }

    fn add(&mut self, nth: usize, bytes: usize) {
        self.bits.resize(self.bits.len().max(nth / 8 + 1), 0);
        self.bits[nth / 8] |= 1 << (nth % 8);
        self.bytes += bytes;
    }
}
