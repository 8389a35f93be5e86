//! Writes to many pages: the content of a log entry.
//!
//! ```text
//! item        = head (four bytes, little-endian: a page's number << 8 | a length), then what the head announces
//! run         = a number below RESERVED and a length of up to 254; that many bytes of writes
//!             | a number below RESERVED and LONG; a length (varint); that many bytes of writes
//! definition  = DEFINITION and a keeper; a length (varint); the page's key
//! restart     = RESTART and 0
//! ```
//!
//! Pages are numbered by the order of their definitions since the last restart. A *numbering* may last for many batches,
//! and so a batch can be read only after all that came before it in its numbering. A page may be defined more than
//! once. A restart is always the first item of its batch.

mod shapes;

pub use self::shapes::Shapes;
use crate::write::{Malformed, Write, put_length, take_slice};
use crate::{ShortKey, ShortValue, key};

const RESERVED: u32 = 0xff_fffe;
const RESTART: u32 = RESERVED;
const DEFINITION: u32 = RESERVED + 1;
const LONG: usize = 255;
/// A numbering ends with the batch that brings it to so many pages. No batch defines as many again.
const PAGES_IN_NUMBERING: u32 = RESERVED / 2;

/// Who can tell what a page holds, at the leader, until a checkpoint has its image.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Keeper {
    /// The page store, which must keep the runs under this number.
    Store,
    /// The writer of the batch, which has the whole page in memory. Only a later leader needs these runs.
    Writer,
}

impl Keeper {
    /// Appends the item that defines a page with this keeper to an encoded batch.
    #[inline]
    pub fn put_definition(self, page: &[u8], batch: &mut Vec<u8>) {
        batch.extend_from_slice(&(DEFINITION << 8 | u32::from(self == Self::Writer)).to_le_bytes());
        put_length(batch, page.len());
        batch.extend_from_slice(page);
    }
}

/// A page's number in one of a [`Batch`]'s numberings. The default is in none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PageNumber {
    numbering: u32,
    number: u32,
}

impl PageNumber {
    /// Which of its batch's numberings this is in, counted from 1.
    pub fn numbering(self) -> u32 {
        self.numbering
    }
}

/// Collects writes to many pages, in order.
#[derive(Debug)]
pub struct Batch {
    bytes: Vec<u8>,
    numbering: u32,
    defined: u32,
    /// The number of the last run, and where its length is, while more may be added to it.
    open_run: Option<(u32, usize)>,
    /// The page that was last written by its key.
    last_key: Vec<u8>,
    last_number: PageNumber,
}

impl Default for Batch {
    fn default() -> Self {
        let last_number = PageNumber::default();
        Self { bytes: Vec::new(), numbering: 1, defined: 0, open_run: None, last_key: Vec::new(), last_number }
    }
}

impl Batch {
    /// Gives a page a number, which holds until the numbering ends.
    pub fn define(&mut self, page: &[u8], keeper: Keeper) -> PageNumber {
        assert!(self.defined < RESERVED, "one batch has defined millions of pages");
        if self.defined == 0 {
            self.put_head(RESTART, 0);
        }
        keeper.put_definition(page, &mut self.bytes);
        self.open_run = None;
        self.defined += 1;
        PageNumber { numbering: self.numbering, number: self.defined - 1 }
    }

    /// The present numbering, counted from 1.
    #[inline]
    pub fn numbering(&self) -> u32 {
        self.numbering
    }

    /// Adds one write to the page that has this number in the present numbering.
    #[inline(always)]
    pub fn write_numbered(&mut self, page: PageNumber, write: Write<'_>) {
        self.announce(page, write.encoded_len());
        write.encode(&mut self.bytes);
    }

    /// The same for a put of a short cell, which is copied in one piece.
    #[inline(always)]
    pub fn put_short(&mut self, page: PageNumber, key: ShortKey, value: ShortValue) {
        self.announce(page, 2 + key.bytes().len() + value.bytes().len());
        value.encode_put(key, &mut self.bytes);
    }

    /// The same for a put whose key is one byte, and whose value is these two parts joined.
    #[inline(always)]
    pub fn put_in_parts(&mut self, page: PageNumber, key: u8, first: [u8; 16], rest: &[u8]) {
        let length = first.len() + rest.len();
        if length >= 0x80 {
            self.announce(page, Write::Put(&[key], &[]).encoded_len() + length.ilog2() as usize / 7 + length);
            self.bytes.extend_from_slice(&[Write::start_of_small_put(1), key]);
            put_length(&mut self.bytes, length);
        } else {
            self.announce(page, 3 + length);
            self.bytes.extend_from_slice(&[Write::start_of_small_put(1), key, length as u8]);
        }
        self.bytes.extend_from_slice(&first);
        self.bytes.extend_from_slice(rest);
    }

    /// Adds one write to a page that the store keeps.
    pub fn write(&mut self, page: &[u8], write: Write<'_>) {
        let number = self.number_by_key(page);
        self.write_numbered(number, write);
    }

    /// Adds a run of writes to a page that the store keeps.
    pub fn extend(&mut self, page: &[u8], run: &[u8]) {
        if !run.is_empty() {
            let number = self.number_by_key(page);
            self.extend_numbered(number, run);
        }
    }

    /// Adds a run of writes to the page that has this number in the present numbering.
    #[inline(always)]
    pub fn extend_numbered(&mut self, page: PageNumber, run: &[u8]) {
        self.announce(page, run.len());
        self.bytes.extend_from_slice(run);
    }

    /// How many bytes [`Self::take`] would return.
    #[inline]
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// Whether nothing has been written.
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// The encoded batch. The numbering ends with it, so if it also began with it, [`runs`] can read it.
    pub fn take(&mut self) -> Vec<u8> {
        let bytes = self.take_and_keep_numbering();
        self.end_numbering();
        bytes
    }

    /// The encoded batch, for [`items`]. The next one goes on with the same numbering, unless that is nearly used up.
    pub fn take_and_keep_numbering(&mut self) -> Vec<u8> {
        self.open_run = None;
        let space = (self.bytes.len() + self.bytes.len() / 4).min(1 << 20);
        let bytes = std::mem::replace(&mut self.bytes, Vec::with_capacity(space));
        if self.defined >= PAGES_IN_NUMBERING {
            self.end_numbering();
        }
        bytes
    }

    fn end_numbering(&mut self) {
        if self.defined > 0 {
            self.numbering += 1;
            self.defined = 0;
        }
    }

    fn number_by_key(&mut self, page: &[u8]) -> PageNumber {
        if self.last_number.numbering != self.numbering || !key::same(&self.last_key, page) {
            self.last_number = self.define(page, Keeper::Store);
            self.last_key.clear();
            self.last_key.extend_from_slice(page);
        }
        self.last_number
    }

    /// Says that `length` bytes of writes to the page follow.
    #[inline(always)]
    fn announce(&mut self, page: PageNumber, length: usize) {
        assert!(page.numbering == self.numbering, "a page's number has outlived its numbering");
        if let Some((number, at)) = self.open_run
            && number == page.number
            && usize::from(self.bytes[at]) + length < LONG
        {
            self.bytes[at] += length as u8;
        } else if length < LONG {
            self.open_run = Some((page.number, self.bytes.len()));
            self.put_head(page.number, length);
        } else {
            self.open_run = None;
            self.put_head(page.number, LONG);
            put_length(&mut self.bytes, length);
        }
    }

    #[inline(always)]
    fn put_head(&mut self, number: u32, length: usize) {
        self.bytes.extend_from_slice(&(number << 8 | length as u32).to_le_bytes());
    }
}

/// One item of an encoded [`Batch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Item<'a> {
    /// All earlier numbers are void.
    Restart,
    /// The page with this key gets the next number, counted from 0.
    Definition(&'a [u8], Keeper),
    /// Writes to the page with this number.
    Run(u32, &'a [u8]),
}

impl<'a> Item<'a> {
    #[inline(always)]
    fn decode(batch: &mut &'a [u8]) -> Result<Self, Malformed> {
        let (head, rest) = batch.split_first_chunk().ok_or(Malformed)?;
        *batch = rest;
        match (u32::from_le_bytes(*head) >> 8, usize::from(head[0])) {
            (RESTART, 0) => Ok(Self::Restart),
            (DEFINITION, 0) => Ok(Self::Definition(take_slice(batch)?, Keeper::Store)),
            (DEFINITION, 1) => Ok(Self::Definition(take_slice(batch)?, Keeper::Writer)),
            (RESERVED.., _) => Err(Malformed),
            (number, LONG) => Ok(Self::Run(number, take_slice(batch)?)),
            (number, length) => Ok(Self::Run(number, batch.split_off(..length).ok_or(Malformed)?)),
        }
    }
}

/// The items of an encoded [`Batch`], in order. An error is the last.
#[inline]
pub fn items(mut batch: &[u8]) -> impl Iterator<Item = Result<Item<'_>, Malformed>> {
    std::iter::from_fn(move || (!batch.is_empty()).then(|| Item::decode(&mut batch).inspect_err(|_| batch = &[])))
}

/// The same, each with the bytes that encode it.
#[inline]
pub fn items_and_bytes(mut batch: &[u8]) -> impl Iterator<Item = Result<(Item<'_>, &[u8]), Malformed>> {
    std::iter::from_fn(move || {
        let before = batch;
        let item = (!batch.is_empty()).then(|| Item::decode(&mut batch).inspect_err(|_| batch = &[]))?;
        Some(item.map(|item| (item, &before[..before.len() - batch.len()])))
    })
}

/// Each page key and run of a batch that begins its own numbering, in order. A page may come more than once.
pub fn runs(batch: &[u8]) -> impl Iterator<Item = Result<(&[u8], &[u8]), Malformed>> {
    let mut keys = Vec::new();
    items(batch).filter_map(move |item| match item {
        Ok(Item::Restart) => {
            keys.clear();
            None
        }
        Ok(Item::Definition(key, _)) => {
            keys.push(key);
            None
        }
        Ok(Item::Run(number, run)) => Some(keys.get(number as usize).map(|&key| (key, run)).ok_or(Malformed)),
        Err(error) => Some(Err(error)),
    })
}

/// Logs and page stores hold these bytes, so a change to them is a new disk format.
#[test]
fn the_format_is_pinned() {
    let mut batch = Batch::default();
    batch.write(b"p", Write::Put(b"k", b"vv"));
    batch.write(b"p", Write::Remove(b"r"));
    let q = batch.define(b"q", Keeper::Writer);
    batch.write_numbered(q, Write::ERASE);
    let expected: [&[u8]; 5] = [
        b"\x00\xfe\xff\xff",
        b"\x00\xff\xff\xff\x01p",
        b"\x07\x00\x00\x00\x04k\x02vv\x05r",
        b"\x01\xff\xff\xff\x01q",
        b"\x01\x01\x00\x00\x02",
    ];
    assert_eq!(batch.take_and_keep_numbering(), expected.concat());
    batch.write_numbered(q, Write::Join(b"", &[0; 300]));
    assert_eq!(batch.take()[..9], [0xff, 1, 0, 0, 0xaf, 2, 3, 0xac, 2]);
    assert_ne!(q.numbering(), batch.numbering());
}
