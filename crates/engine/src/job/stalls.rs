//! Finds the handlers that are not deterministic, and whose events would never end.
//!
//! A run that reads what the last one read, and has the answers to its calls, must get further than that did. One that only
//! makes another call has *stalled*. That is usual when what it reads has changed, and proves the handler wrong otherwise.

use loom_units::{Random, stable_hash};

use super::Job;
use super::calls::Round;
use crate::core::Core;
use crate::message::Mode;
use crate::state::{Access, Slot, Usage};

/// A handler that makes the same few calls in changing order gets through by chance, so an event's first attempt may stall
/// this often. Each timeout leaves a quarter of that.
const TOLERATED: u32 = 1024;
const UNEXPLAINED_FOR_A_VERDICT: u32 = 2;

/// Since the attempt last made progress.
#[derive(Default)]
pub(super) struct Stalls {
    count: u32,
    unexplained: u32,
    /// The accesses of the last round's run, and a hash of what they found. Only kept beyond what is tolerated.
    last_reads: Option<(Vec<(Slot, Access)>, u64)>,
}

impl Job {
    /// Judges a run that has been undone, and that began this `round` after these `accesses`.
    pub(crate) fn proves_erratic(&mut self, core: &Core, round: &Round, accesses: &[(Slot, Access)]) -> bool {
        let stalls = &mut self.stalls;
        if round.is_progress {
            *stalls = Stalls::default();
        }
        stalls.count += u32::from(round.has_stalled);
        if self.mode != Mode::Locking || stalls.count <= TOLERATED >> (2 * self.history.timeouts.min(8)) {
            return false;
        }
        // Where a context is decides whether reaching it takes a call.
        let placement = core.state.map.changes() + self.history.remote_only.len() as u64;
        let is_unchanged = |(accesses, hash): &(Vec<_>, u64)| hash_reads(core, placement, accesses) == *hash;
        stalls.unexplained += u32::from(round.has_stalled && stalls.last_reads.as_ref().is_some_and(is_unchanged));
        stalls.last_reads = Some((accesses.to_vec(), hash_reads(core, placement, accesses)));
        stalls.unexplained >= UNEXPLAINED_FOR_A_VERDICT
    }
}

fn hash_reads(core: &Core, mut hash: u64, accesses: &[(Slot, Access)]) -> u64 {
    let mut mix = |bytes: &[u8]| hash = Random(hash ^ stable_hash(bytes)).next_u64();
    for (slot, access @ Access { key, usage }) in accesses {
        // A page that has been unloaded since then counts as changed.
        let Some(page) = core.state.pages.get(*slot) else { continue };
        mix(page.path.as_str().as_bytes());
        match usage {
            Usage::Add => {}
            Usage::Read | Usage::Write => page.cells.get(key).into_iter().for_each(&mut mix),
            Usage::ReadBetween => {
                let (start, end) = access.bounds();
                page.cells.scan_from(start).take_while(|cell| cell.0 < end).flat_map(<[_; 2]>::from).for_each(&mut mix);
            }
            Usage::ReadAll | Usage::WriteAll => page.cells.scan(key).flat_map(<[_; 2]>::from).for_each(&mut mix),
        }
    }
    hash
}
