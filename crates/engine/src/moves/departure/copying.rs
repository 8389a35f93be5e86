//! Reads a departing subtree's pages into chunks, a few in each turn.

use loom_pages::{Write, writes};
use loom_protocol::Path;

use super::{CHUNK_BYTES, Departure, Phase};
use crate::events::puts;
use crate::state::layout::{CLIENT, Key, is_record_page, page_key, parse_page_key};
use crate::{AttemptId, Engine};

/// Bounds a turn in which few pages have anything to copy.
const PAGES_PER_TURN: usize = 512;

impl Engine {
    /// Copies about a chunk's worth of pages, and returns whether any are left.
    ///
    /// A page's copy needs no care for the writes to it that went before: it includes them all, or, for a page of
    /// outputs that is read from the committed store, it holds only cells that are never written again.
    pub(super) fn copy_some(&mut self, attempt: AttemptId, departure: &mut Departure) -> bool {
        let first = departure.sent;
        for _ in 0..PAGES_PER_TURN {
            let Phase::Copying(scan, unfinished) = &mut departure.phase else { return false };
            if departure.sent > first {
                break;
            } else if let Some((path, from)) = unfinished.take() {
                *unfinished = self.copy_cells(attempt, &path, &from).map(|next| (path, next));
                self.send_full_chunk(attempt, departure);
                continue;
            }
            let Some(key) = scan.next(&mut self.state) else {
                self.send_chunk(attempt, departure, None);
                departure.phase = Phase::CatchingUp(departure.sent, self.now.moment);
                return false;
            };
            let page = parse_page_key(&key).filter(|(path, _)| departure.piece.covers(path.as_str()));
            let Some((path, chunk)) = page else { continue };
            let mut run = Vec::new();
            let resident = match chunk {
                None => self.state.resident(path.as_str()),
                Some(number) if is_record_page(number) => self.state.find_record_page(&path, number),
                Some(_) => None,
            };
            if let Some(slot) = resident {
                let state = &mut *self.state;
                let tap = state.log.taps.iter_mut().find(|tap| tap.attempt == attempt);
                tap.expect("a move that copies has a tap").share.include(
                    &path,
                    &key,
                    state.pages[slot].cells.scan(CLIENT),
                );
            }
            match resident {
                Some(slot) if chunk.is_none() && self.state.pages[slot].cells.bytes() > CHUNK_BYTES => {
                    *unfinished = Some((path, Key::new()));
                    continue;
                }
                Some(slot) => self.state.pages[slot].cells.encode(&[], &mut run),
                None => {
                    let read = self.state.committed.read(&key);
                    let folded = read.and_then(|run| loom_pages::fold(&[&run]).map_err(|_| crate::Damaged));
                    run = self.state.checked(folded);
                    if chunk.is_none_or(is_record_page) {
                        self.tap(attempt).share.include(&path, &key, puts(&run));
                    }
                }
            }
            // Only a long page is taken apart, so that no chunk is much larger than the others.
            if run.len() <= CHUNK_BYTES {
                self.tap(attempt).copy(&key, &run);
            } else {
                for write in writes(&run).flatten() {
                    self.send_full_chunk(attempt, departure);
                    self.tap(attempt).write(&key, write);
                }
            }
            self.send_full_chunk(attempt, departure);
        }
        true
    }

    /// Copies a context's cells until the chunk is full, and returns the key to go on from. Each is copied as it is by
    /// then, so a long page can take many turns.
    fn copy_cells(&mut self, attempt: AttemptId, path: &Path, from: &[u8]) -> Option<Key> {
        let (slot, page) = (self.state.open(path)?, page_key(path));
        let state = &mut *self.state;
        let tap = state.log.taps.iter_mut().find(|tap| tap.attempt == attempt)?;
        for (key, value) in state.pages[slot].cells.scan_from(from) {
            if tap.batch.len() >= CHUNK_BYTES {
                return Some(key.into());
            }
            tap.write(&page, Write::Put(key, value));
        }
        None
    }

    fn send_full_chunk(&mut self, attempt: AttemptId, departure: &mut Departure) {
        if self.tap(attempt).batch.len() >= CHUNK_BYTES {
            self.send_chunk(attempt, departure, None);
        }
    }
}
