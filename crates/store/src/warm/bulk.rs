//! Applies many runs in the order of their pages. Each page is then fetched into the cache once, and well ahead of its writes.

use loom_pages::{Burst, Cells, Malformed, Position, Write, prefetch, writes};

use super::Tracked;

/// Writes are applied in groups of about this many, whose waits for memory overlap.
const GROUP: usize = 48;
/// Each step of fetching a run and its page begins so many runs before the next.
const AHEAD: usize = 32;
/// A page is in the cache once it has had so many writes in a row.
const WRITES_TO_WARM: usize = 16;

#[derive(Default)]
pub(super) struct PendingRuns {
    bytes: Vec<u8>,
    /// For each run: its page's place, and then where it starts. So sorting keeps each page's runs in their order.
    runs: Vec<(u64, u32)>,
}

impl PendingRuns {
    pub(super) fn bytes(&self) -> usize {
        self.bytes.len()
    }

    #[inline]
    pub(super) fn add(&mut self, place: u32, run: &[u8]) {
        self.runs.push((u64::from(place) << 32 | self.bytes.len() as u64, run.len() as u32));
        self.bytes.extend_from_slice(run);
    }

    /// Applies them to those of their pages that are built, and returns by how much these have grown.
    pub(super) fn apply(&mut self, pages: &mut [Tracked]) -> Result<isize, Malformed> {
        self.runs.sort_unstable_by_key(|&(order, _)| order);
        let located = |&(order, length): &(u64, u32)| {
            ((order >> 32) as usize, &self.bytes[order as u32 as usize..][..length as usize])
        };
        let (mut group, mut growth) = (Group::default(), 0);
        for (nth, (place, run)) in self.runs.iter().map(located).enumerate() {
            if let Some((place, run)) = self.runs.get(nth + AHEAD).map(located) {
                prefetch(&pages[place]);
                prefetch(&run[..run.len().min(128)]);
            }
            for write in writes(run) {
                group.writes.push((place, write?));
                if group.writes.len() == GROUP {
                    growth += group.apply(pages)?;
                }
            }
        }
        growth += group.apply(pages)?;
        self.runs.clear();
        self.bytes.clear();
        Ok(growth)
    }
}

#[derive(Default)]
struct Group<'a> {
    writes: Vec<(usize, Write<'a>)>,
    /// The writes whose cells are being fetched.
    sought: Vec<(usize, [u8; 4], &'a [u8], Position)>,
    burst: Burst,
    /// The page of the last write, and how many it has had in a row.
    streak: (usize, usize),
}

impl Group<'_> {
    /// Each pass fetches what the next one reads.
    fn apply(&mut self, pages: &mut [Tracked]) -> Result<isize, Malformed> {
        let Self { writes, sought, burst, streak } = self;
        for &(place, write) in &*writes {
            *streak = (place, if streak.0 == place { streak.1 + 1 } else { 0 });
            if streak.1 < WRITES_TO_WARM
                && let Some((&first, rest @ [_, ..])) = write.key().split_first_chunk()
                && pages[place].slot().cells().is_some_and(|cells| cells.fetch_start(first, rest, burst))
            {
                sought.push((place, first, rest, Position::default()));
            }
        }
        burst.issue();
        for (place, first, rest, position) in &mut *sought {
            *position = pages[*place].slot().cells().map_or(*position, |cells| cells.fetch_leaf(*first, rest, burst));
        }
        burst.issue();
        for (place, first, rest, position) in sought.drain(..) {
            pages[place].slot().cells().inspect(|cells| _ = cells.fetch_cell(position, first, rest, true, burst));
        }
        burst.issue();
        let mut growth = 0;
        for (place, write) in writes.drain(..) {
            let Some(cells) = pages[place].slot().cells() else { continue };
            if write.key().len() > Cells::MAX_KEY {
                return Err(Malformed);
            }
            growth -= cells.bytes().cast_signed();
            cells.apply(write);
            growth += cells.bytes().cast_signed();
        }
        Ok(growth)
    }
}
