//! Writes to many pages: the content of a log entry.

use crate::key;
use crate::write::{Malformed, Write, put_length, take_slice};

/// Collects writes to many pages, in order. Neighbouring writes to one page share its key.
#[derive(Debug, Default)]
pub struct Batch {
    closed: Vec<u8>,
    page: Vec<u8>,
    run: Vec<u8>,
}

impl Batch {
    /// Adds one write to `page`.
    #[inline]
    pub fn write(&mut self, page: &[u8], write: Write<'_>) {
        self.turn_to(page);
        write.encode(&mut self.run);
    }

    /// Adds a run of writes to `page`.
    pub fn extend(&mut self, page: &[u8], run: &[u8]) {
        self.turn_to(page);
        self.run.extend_from_slice(run);
    }

    /// About how many bytes [`Self::take`] would return.
    pub fn len(&self) -> usize {
        self.closed.len() + self.run.len()
    }

    /// Whether nothing has been written.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The encoded batch, for [`runs`]. This one starts afresh.
    pub fn take(&mut self) -> Vec<u8> {
        self.close_run();
        let room = self.closed.len().min(1 << 20);
        std::mem::replace(&mut self.closed, Vec::with_capacity(room))
    }

    /// Like [`Self::take`], but appends to another encoded batch.
    pub fn take_into(&mut self, batch: &mut Vec<u8>) {
        self.close_run();
        batch.append(&mut self.closed);
        self.closed.shrink_to(1 << 20);
    }

    #[inline]
    fn turn_to(&mut self, page: &[u8]) {
        if !key::same(&self.page, page) {
            self.close_run();
            self.page.clear();
            self.page.extend_from_slice(page);
        }
    }

    fn close_run(&mut self) {
        if !self.run.is_empty() {
            for part in [&self.page, &self.run] {
                put_length(&mut self.closed, part.len());
                self.closed.extend_from_slice(part);
            }
            self.run.clear();
        }
    }
}

/// Each page key and run of an encoded [`Batch`], in order. A page may come more than once. An error is the last item.
pub fn runs(mut batch: &[u8]) -> impl Iterator<Item = Result<(&[u8], &[u8]), Malformed>> {
    std::iter::from_fn(move || {
        (!batch.is_empty()).then(|| {
            let run = take_slice(&mut batch).and_then(|page| Ok((page, take_slice(&mut batch)?)));
            run.inspect_err(|_| batch = &[])
        })
    })
}

/// Logs and page stores hold these bytes, so a change to them is a new disk format.
#[test]
fn the_format_is_pinned() {
    let mut batch = Batch::default();
    batch.write(b"p", Write::Put(b"k", b"vv"));
    batch.write(b"p", Write::Remove(b"r"));
    batch.write(b"q", Write::ERASE);
    assert_eq!(batch.take(), [1, b'p', 7, 4, b'k', 2, b'v', b'v', 5, b'r', 1, b'q', 1, 2]);

    batch.write(b"p", Write::Put(b"", &[0; 300]));
    assert_eq!(batch.take()[..7], [1, b'p', 0xaf, 2, 0, 0xac, 2]);
}
