//! Reads a departing subtree's pages into chunks, a few in each turn.

use loom_pages::{Write, writes};
use loom_protocol::Path;

use super::{CHUNK_BYTES, OutgoingMove, Phase};
use crate::core::Core;
use crate::message::AttemptId;
use crate::scheduling::time_slice::TimeSlice;
use crate::state::layout::{CLIENT, Key, is_record_page, page_key, parse_page_key, puts};
use crate::state::{Damaged, State};

/// Bounds a turn in which few pages have anything to copy.
const PAGES_PER_TURN: usize = 512;

impl OutgoingMove {
    /// Copies at most about a chunk's worth of pages.
    ///
    /// A page's copy needs no care for the writes to it that went before: it includes them all, or, for a page of
    /// outputs that is read from the committed store, it holds only cells that are never written again.
    pub(super) fn copy_some(&mut self, core: &mut Core, slice: TimeSlice) {
        let first = self.made;
        for _ in 0..PAGES_PER_TURN {
            let Phase::Copying(scan, unfinished) = &mut self.phase else { return };
            if self.made > first {
                break;
            } else if let Some((path, from)) = unfinished.take() {
                *unfinished = copy_cells(&mut core.state, self.attempt, &path, &from).map(|next| (path, next));
                self.send_full_chunk(core);
                continue;
            }
            let Some(key) = scan.next(&mut core.state) else {
                self.send_chunk(core, None);
                self.phase = Phase::CatchingUp(self.made, core.now.moment);
                return;
            };
            let page = parse_page_key(&key).filter(|(path, _)| self.subtree.covers(path.as_str()));
            let Some((path, chunk)) = page else { continue };
            let mut run = Vec::new();
            let resident = match chunk {
                None => core.state.resident(path.as_str()),
                Some(number) if is_record_page(number) => core.state.find_record_page(&path, number),
                Some(_) => None,
            };
            if let Some(slot) = resident {
                let state = &mut *core.state;
                state.log.capture_of(self.attempt).share.include(&path, &key, state.pages[slot].cells.scan(CLIENT));
            }
            match resident {
                Some(slot) if chunk.is_none() && core.state.pages[slot].cells.bytes() > CHUNK_BYTES => {
                    *unfinished = Some((path, Key::new()));
                    continue;
                }
                Some(slot) => core.state.pages[slot].cells.encode(&[], &mut run),
                None => {
                    let read = core.state.committed.read(&key).and_then(into_sorted_puts);
                    run = core.state.checked(read);
                    if chunk.is_none_or(is_record_page) {
                        core.state.log.capture_of(self.attempt).share.include(&path, &key, puts(&run));
                    }
                }
            }
            // Only a long page is taken apart, so that no chunk is much larger than the others. Those wait for the window.
            if run.len() <= CHUNK_BYTES {
                let (capture, damage) = core.state.log.capture_to_fill(self.attempt);
                capture.copy(&key, &run, damage);
            } else {
                for write in writes(&run).flatten() {
                    if core.state.log.capture_of(self.attempt).batch.len() >= CHUNK_BYTES {
                        self.make_chunk(core, None);
                    }
                    let (capture, damage) = core.state.log.capture_to_fill(self.attempt);
                    capture.write(&key, write, damage);
                }
            }
            self.send_full_chunk(core);
            if slice.is_over() && self.made == first {
                // The target then needs no longer for it than this lane did.
                self.send_chunk(core, None);
            }
        }
    }

    fn send_full_chunk(&mut self, core: &mut Core) {
        if core.state.log.capture_of(self.attempt).batch.len() >= CHUNK_BYTES {
            self.send_chunk(core, None);
        }
    }
}

/// Most pages that are read for a move are of outputs, and are in that form as they are.
fn into_sorted_puts(run: Vec<u8>) -> Result<Vec<u8>, Damaged> {
    let mut last = None;
    let is_next = |write| matches!(write, Ok(Write::Put(key, _)) if last.replace(key) < Some(key));
    if writes(&run).all(is_next) { Ok(run) } else { loom_pages::fold(&[&run]).map_err(|_| Damaged) }
}

/// Copies a context's cells until the chunk is full, and returns the key to go on from. Each is copied as it is by
/// then, so a long page can take many turns.
fn copy_cells(state: &mut State, attempt: AttemptId, path: &Path, from: &[u8]) -> Option<Key> {
    let (slot, page) = (state.open(path)?, page_key(path));
    let (capture, damage) = state.log.capture_to_fill(attempt);
    for (key, value) in state.pages[slot].cells.scan_from(from) {
        if capture.batch.len() >= CHUNK_BYTES {
            return Some(key.into());
        }
        capture.write(&page, Write::Put(key, value), damage);
    }
    None
}
