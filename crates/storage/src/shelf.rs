//! How pages lie in a store's tables.
//!
//! `redb` checks its own checksums only when it repairs a file. So every row carries one here, over key and content;
//! and a page counts as absent only if its would-be neighbours are intact, since a damaged key misleads a search.
//!
//! `redb` reads a row whole to get at it or at any row next to it. So a long page is kept in parts, in a table of their
//! own: otherwise each new chunk of a busy context's outputs would read all of that context's state.

use loom_replica::{DiskError, PageVisitor};
use redb::{AccessGuard, ReadOnlyTable, ReadTransaction, ReadableTable, Table, TableDefinition};

use crate::damage::{convert, seal, unseal};

pub(crate) type Key = &'static [u8];

pub(crate) const PAGES: TableDefinition<Key, Key> = TableDefinition::new("pages");
pub(crate) const PARTS: TableDefinition<Key, Key> = TableDefinition::new("parts");

/// A little under a power of two, which is the size that `redb` would round it up to.
const PART_BYTES: usize = 31 << 10;
/// Starts the row of a page that is kept in parts, and is followed by their number. No run of writes starts so.
const IN_PARTS: u8 = 3;

/// A store's pages, within one transaction.
pub(crate) struct Shelf<T> {
    pub(crate) pages: T,
    pub(crate) parts: T,
}

impl Shelf<ReadOnlyTable<Key, Key>> {
    pub(crate) fn open(transaction: &ReadTransaction) -> Result<Self, DiskError> {
        let open = |table| transaction.open_table(table).map_err(convert);
        Ok(Self { pages: open(PAGES)?, parts: open(PARTS)? })
    }
}

impl<T: ReadableTable<Key, Key>> Shelf<T> {
    /// Shows `read` the page, which is empty if there is none.
    pub(crate) fn with_page<R>(&self, key: &[u8], read: impl FnOnce(&[u8]) -> R) -> Result<R, DiskError> {
        if let Some(row) = self.pages.get(key).map_err(convert)? {
            return self.with_row(key, row.value(), read);
        }
        check_neighbour(self.pages.range(..key).map_err(convert)?.next_back(), |before| before < key)?;
        check_neighbour(self.pages.range(key..).map_err(convert)?.next(), |after| after > key)?;
        Ok(read(&[]))
    }

    pub(crate) fn scan(&self, from: &[u8], visit: &mut PageVisitor<'_>) -> Result<(), DiskError> {
        check_neighbour(self.pages.range(..from).map_err(convert)?.next_back(), |before| before < from)?;
        for row in self.pages.range(from..).map_err(convert)? {
            let (key, row) = row.map_err(convert)?;
            if key.value() < from {
                return Err(out_of_order());
            }
            if !self.with_row(key.value(), row.value(), |page| visit(key.value(), page))? {
                break;
            }
        }
        Ok(())
    }

    fn with_row<R>(&self, key: &[u8], row: &[u8], read: impl FnOnce(&[u8]) -> R) -> Result<R, DiskError> {
        let content = unseal(key, row)?;
        let Some(count) = count_parts(content) else { return Ok(read(content)) };
        let mut page = Vec::new();
        for key in (0..count).map(|nth| part_key(key, nth)) {
            let part = self.parts.get(&key[..]).map_err(convert)?;
            let part = part.ok_or_else(|| DiskError::Damaged(format!("no part {}", key.escape_ascii())))?;
            page.extend_from_slice(unseal(&key, part.value())?);
        }
        Ok(read(&page))
    }
}

impl Shelf<Table<'_, Key, Key>> {
    /// Replaces a page. An empty one is removed.
    pub(crate) fn put(&mut self, key: &[u8], mut page: Vec<u8>) -> Result<(), DiskError> {
        let mut count = 0_u32;
        if page.len() > PART_BYTES {
            for part in page.chunks(PART_BYTES) {
                let key = part_key(key, count);
                self.parts.insert(&key[..], &seal(&key, part.to_vec())[..]).map_err(convert)?;
                count += 1;
            }
            page = [&[IN_PARTS][..], &count.to_be_bytes()].concat();
        }
        let old = if page.is_empty() { self.pages.remove(key) } else { self.pages.insert(key, &seal(key, page)[..]) };
        let old = old.map_err(convert)?;
        let stub = old.as_ref().map(AccessGuard::value).filter(|row| row.first() == Some(&IN_PARTS));
        let old_count = stub.map(|row| unseal(key, row)).transpose()?.and_then(count_parts).unwrap_or(0);
        (count..old_count).try_for_each(|nth| self.parts.remove(&part_key(key, nth)[..]).map(drop).map_err(convert))
    }
}

fn count_parts(content: &[u8]) -> Option<u32> {
    content.strip_prefix(&[IN_PARTS])?.try_into().ok().map(u32::from_be_bytes)
}

fn part_key(key: &[u8], nth: u32) -> Vec<u8> {
    [key, &nth.to_be_bytes()].concat()
}

type Row<'a> = redb::Result<(AccessGuard<'a, Key>, AccessGuard<'a, Key>)>;

fn check_neighbour(row: Option<Row<'_>>, is_in_place: impl FnOnce(&[u8]) -> bool) -> Result<(), DiskError> {
    let Some((key, sealed)) = row.transpose().map_err(convert)? else { return Ok(()) };
    unseal(key.value(), sealed.value())?;
    if is_in_place(key.value()) { Ok(()) } else { Err(out_of_order()) }
}

fn out_of_order() -> DiskError {
    DiskError::Damaged("pages are out of order".to_owned())
}
