//! A replica's committed pages: the page store, under the changes being checkpointed, under the newest changes.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::ops::Bound;
use std::rc::Rc;
use std::sync::Arc;

use loom_pages::{Batch, Malformed, Write};
use loom_units::ShardId;

use crate::changes::erases;
use crate::{Changes, Disk, DiskError};

/// Sorting the keys of a large shard, or freeing its buffers, would stop its lane for tens of milliseconds. So each is
/// done a little at a time.
const KEYS_SORTED_AT_ONCE: usize = 1024;
const FREED_AT_ONCE: usize = 1024;

/// A cheap handle on a replica's committed pages. Damage that a read finds makes the replica rebuild itself from the
/// others.
#[derive(Clone)]
pub struct Pages(Rc<RefCell<Layers>>);

struct Layers {
    disk: Rc<dyn Disk>,
    shard: ShardId,
    /// False while the page store is damaged or being replaced.
    readable: bool,
    damage: Option<String>,
    frozen: Arc<Changes>,
    frozen_order: Order,
    pending: Changes,
    pending_order: Order,
    /// Frees a piece of the last checkpoint's changes at each step.
    spent: Option<Box<dyn Iterator<Item = ()>>>,
}

/// The keys of some [`Changes`]. They are sorted only when someone asks, which on a follower is hardly ever.
#[derive(Default)]
struct Order(BTreeSet<Box<[u8]>>);

/// A page's stored, frozen and pending runs.
type Runs<'a> = [&'a [u8]; 3];

impl Pages {
    /// The page as a run of sorted puts, which is empty if there is no such page.
    pub fn read(&self, key: &[u8]) -> Result<Vec<u8>, DiskError> {
        self.reading(|layers| {
            let (frozen, pending) = (layers.frozen.run(key), layers.pending.run(key));
            let replaced = erases(frozen) || erases(pending);
            let stored = if replaced { Vec::new() } else { layers.disk.read_page(layers.shard, key)? };
            if frozen.is_empty() && pending.is_empty() {
                return Ok(stored);
            }
            Ok(loom_pages::fold(&[&stored, frozen, pending])?)
        })
    }

    /// In order, the first `limit` keys of pages that start with `prefix` and are greater than `after`.
    pub fn keys(&self, prefix: &[u8], after: Option<&[u8]>, limit: usize) -> Result<Vec<Vec<u8>>, DiskError> {
        self.list(prefix, after, limit, usize::MAX, exists).map(|(keys, _)| keys)
    }

    /// The same, but with pages that were lately emptied. Skipping those can take long, as after a subtree has left.
    ///
    /// Listing a stored page reads it, so this also stops once it has read `max_bytes`. It tells whether it stopped
    /// early.
    pub fn possible_keys(
        &self,
        prefix: &[u8],
        after: Option<&[u8]>,
        limit: usize,
        max_bytes: usize,
    ) -> Result<(Vec<Vec<u8>>, bool), DiskError> {
        self.list(prefix, after, limit, max_bytes, |_| Ok(true))
    }

    fn list(
        &self,
        prefix: &[u8],
        after: Option<&[u8]>,
        limit: usize,
        max_bytes: usize,
        counts: fn(Runs<'_>) -> Result<bool, Malformed>,
    ) -> Result<(Vec<Vec<u8>>, bool), DiskError> {
        let from = after.map(successor).filter(|from| from[..] > *prefix).unwrap_or_else(|| prefix.to_vec());
        let (mut keys, mut bytes) = (Vec::new(), 0);
        self.reading(|layers| {
            layers.walk(prefix, &from, |key, runs| {
                if keys.len() == limit || bytes >= max_bytes || !key.starts_with(prefix) {
                    return Ok(false);
                }
                bytes += runs[0].len();
                if counts(runs)? {
                    keys.push(key.to_vec());
                }
                Ok(true)
            })
        })?;
        let stopped_early = keys.len() == limit || bytes >= max_bytes;
        Ok((keys, stopped_early))
    }

    pub(crate) fn new(disk: Rc<dyn Disk>, shard: ShardId) -> Self {
        Self(Rc::new(RefCell::new(Layers {
            disk,
            shard,
            readable: true,
            damage: None,
            frozen: Arc::default(),
            frozen_order: Order::default(),
            pending: Changes::default(),
            pending_order: Order::default(),
            spent: None,
        })))
    }

    /// Forgets every change.
    pub(crate) fn reset(&self, readable: bool) {
        self.freeze();
        self.thaw();
        let mut layers = self.0.borrow_mut();
        layers.readable = readable;
        layers.damage = None;
    }

    pub(crate) fn apply(&self, batch: &[u8]) -> Result<(), Malformed> {
        self.0.borrow_mut().pending.add_batch(batch)
    }

    pub(crate) fn pending_bytes(&self) -> usize {
        self.0.borrow().pending.bytes()
    }

    /// Sets the pending changes aside for a checkpoint. The previous one must have ended.
    pub(crate) fn freeze(&self) -> Arc<Changes> {
        let layers = &mut *self.0.borrow_mut();
        let fresh = Changes::sized_like(&layers.pending);
        layers.frozen = Arc::new(std::mem::replace(&mut layers.pending, fresh));
        layers.frozen_order = std::mem::take(&mut layers.pending_order);
        layers.frozen.clone()
    }

    /// The page store now holds the frozen changes.
    pub(crate) fn thaw(&self) {
        let mut layers = self.0.borrow_mut();
        let (changes, order) = (std::mem::take(&mut layers.frozen), std::mem::take(&mut layers.frozen_order));
        let buffers = Arc::into_inner(changes).into_iter().flat_map(Changes::free_one_by_one);
        layers.spent = Some(Box::new(buffers.chain(order.0.into_iter().map(drop))));
    }

    /// Frees some of what the last checkpoint left, and returns whether there is more.
    pub(crate) fn free_some(&self) -> bool {
        let spent = &mut self.0.borrow_mut().spent;
        spent.take_if(|pieces| pieces.take(FREED_AT_ONCE).count() < FREED_AT_ONCE);
        spent.is_some()
    }

    pub(crate) fn take_damage(&self) -> Option<String> {
        self.0.borrow_mut().damage.take()
    }

    /// A batch that builds the pages from `from` on, closed at `max_bytes`; and where to go on, if any are left.
    pub(crate) fn export(&self, from: &[u8], max_bytes: usize) -> Result<(Vec<u8>, Option<Vec<u8>>), DiskError> {
        let (mut batch, mut next) = (Batch::default(), None);
        self.reading(|layers| {
            layers.walk(&[], from, |key, runs| {
                match runs {
                    _ if !batch.is_empty() && batch.len() >= max_bytes => next = Some(key.to_vec()),
                    [stored, [], []] => batch.extend(key, stored),
                    _ => batch.extend(key, &loom_pages::fold(&runs)?),
                }
                Ok(next.is_none())
            })
        })?;
        Ok((batch.take(), next))
    }

    /// Has the disk check about `max_bytes` of stored pages, from `from` on. Returns how much that was, and where to go
    /// on if any are left.
    pub(crate) fn check_stored(&self, from: &[u8], max_bytes: usize) -> Result<(usize, Option<Vec<u8>>), DiskError> {
        let (mut bytes, mut next) = (0, None);
        self.reading(|layers| {
            layers.disk.scan_pages(layers.shard, from, &mut |key, page| {
                bytes += key.len() + page.len();
                next = (bytes >= max_bytes).then(|| successor(key));
                next.is_none()
            })
        })?;
        Ok((bytes, next))
    }

    fn reading<T>(&self, read: impl FnOnce(&mut Layers) -> Result<T, DiskError>) -> Result<T, DiskError> {
        let layers = &mut *self.0.borrow_mut();
        if !layers.readable {
            return Err(DiskError::Unavailable("this replica is being rebuilt".into()));
        }
        let result = read(layers);
        if let Err(DiskError::Damaged(reason)) = &result {
            layers.damage = Some(reason.clone());
        }
        result
    }
}

impl Layers {
    /// Visits, in order, each key from `from` on that any layer has, until `visit` returns false, which it
    /// must at the first that does not start with `prefix`.
    fn walk(
        &mut self,
        prefix: &[u8],
        from: &[u8],
        mut visit: impl FnMut(&[u8], Runs<'_>) -> Result<bool, Malformed>,
    ) -> Result<(), DiskError> {
        let mut frozen = self.frozen_order.keys_from(&self.frozen, prefix, from).peekable();
        let mut pending = self.pending_order.keys_from(&self.pending, prefix, from).peekable();
        // Visits the changed pages before a stored one and then that one, or all that are left.
        let mut advance = |stored: Option<(&[u8], &[u8])>| loop {
            let heads = [frozen.peek().copied(), pending.peek().copied(), stored.map(|(key, _)| key)];
            let Some(key) = heads.into_iter().flatten().min() else { return Ok(false) };
            frozen.next_if(|next| *next == key);
            pending.next_if(|next| *next == key);
            let page = stored.and_then(|(stored_key, page)| (stored_key == key).then_some(page));
            let more = visit(key, [page.unwrap_or_default(), self.frozen.run(key), self.pending.run(key)])?;
            if !more || page.is_some() {
                return Ok(more);
            }
        };
        let mut more: Result<bool, Malformed> = Ok(true);
        self.disk.scan_pages(self.shard, from, &mut |key, page| {
            more = advance(Some((key, page)));
            more == Ok(true)
        })?;
        if more? {
            advance(None)?;
        }
        Ok(())
    }
}

impl Order {
    /// In order, the keys from `from` on. Those that don't start with `prefix` may be left out.
    fn keys_from<'a>(
        &'a mut self,
        changes: &'a Changes,
        prefix: &[u8],
        from: &[u8],
    ) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let mut unsorted = changes.keys().skip(self.0.len());
        self.0.extend(unsorted.by_ref().take(KEYS_SORTED_AT_ONCE).map(Box::from));
        let mut heap: BinaryHeap<_> =
            unsorted.filter(|key| key.starts_with(prefix) && *key >= from).map(Reverse).collect();
        let mut sorted =
            self.0.range::<[u8], _>((Bound::Included(from), Bound::Unbounded)).map(|key| &key[..]).peekable();
        std::iter::from_fn(move || {
            let first = sorted.next_if(|key| heap.peek().is_none_or(|Reverse(other)| key < other));
            first.or_else(|| heap.pop().map(|Reverse(key)| key))
        })
    }
}

fn exists(runs: Runs<'_>) -> Result<bool, Malformed> {
    let newest = runs[1..].iter().rfind(|run| !run.is_empty());
    match newest.and_then(|run| loom_pages::writes(run).last()).transpose()? {
        None => Ok(!runs[0].is_empty()),
        Some(Write::Put(..)) => Ok(true),
        Some(_) => Ok(!loom_pages::fold(&runs)?.is_empty()),
    }
}

fn successor(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

impl From<Malformed> for DiskError {
    fn from(error: Malformed) -> Self {
        Self::Damaged(error.to_string())
    }
}
