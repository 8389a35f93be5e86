//! Takes from a leader's own batches the little that its replica must remember. This is all its work for an event.

use loom_pages::{Item, Keeper, Malformed, items};

/// The one page that every replica can read. Writes to it are repeated where a follower finds them without unpacking
/// anything, so it should be small and seldom written.
pub const PUBLIC_PAGE: &[u8] = b"!map";

/// Follows one term's numberings.
#[derive(Default)]
pub struct BatchFilter {
    /// What becomes of the runs under each number.
    fates: Vec<Fate>,
    scratch: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Dropped,
    Stored,
    Published,
}

pub struct Filtered {
    /// The batch without the runs of the pages that its writer keeps.
    pub batch: Vec<u8>,
    /// Its writes to the public page.
    pub public_run: Vec<u8>,
}

impl BatchFilter {
    pub fn filter_batch(&mut self, batch: &[u8]) -> Result<Filtered, Malformed> {
        let end_of = |last: &[u8]| last.as_ptr_range().end.addr() - batch.as_ptr().addr();
        let mut public_run = Vec::new();
        // What has been read ends at `read`. From `wanted` up to there, all is wanted and has yet to be copied.
        let (mut wanted, mut read) = (0, 0);
        self.scratch.clear();
        for item in items(batch) {
            match item? {
                Item::Restart => self.fates.clear(),
                Item::Definition(key, keeper) => {
                    self.fates.push(match keeper {
                        Keeper::Writer => Fate::Dropped,
                        Keeper::Store if key == PUBLIC_PAGE => Fate::Published,
                        Keeper::Store => Fate::Stored,
                    });
                    read = end_of(key);
                }
                Item::Run(number, run) => {
                    match self.fates.get(number as usize).ok_or(Malformed)? {
                        Fate::Dropped => {
                            if wanted < read {
                                self.scratch.extend_from_slice(&batch[wanted..read]);
                            }
                            wanted = end_of(run);
                        }
                        Fate::Stored => {}
                        Fate::Published => public_run.extend_from_slice(run),
                    }
                    read = end_of(run);
                }
            }
        }
        let batch = [&self.scratch, &batch[wanted..]].concat();
        self.scratch.shrink_to(1 << 20);
        Ok(Filtered { batch, public_run })
    }
}
