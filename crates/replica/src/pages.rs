//! A copy's committed pages: the page store, under the writes being checkpointed, under the newest writes.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::ops::Bound;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use loom_pages::{Batch, Malformed};
use loom_units::ShardId;
use smallvec::SmallVec;

use crate::changes::{Changes, erases};
use crate::{Disk, DiskError, Host, Writes};

/// Sorting the keys of a large shard would stop its lane for tens of milliseconds, so it is done a little at a time.
const KEYS_SORTED_AT_ONCE: usize = 1024;
/// What a glance gathers at most.
const GLANCE_BYTES: usize = 4 << 20;

/// A cheap handle on a copy's committed pages. Damage that a read finds makes the copy rebuild itself from the others.
#[derive(Clone)]
pub struct Pages(Rc<RefCell<Layers>>);

struct Layers {
    disk: Rc<dyn Disk>,
    shard: ShardId,
    /// False while the page store is damaged or being replaced.
    readable: bool,
    damage: Option<String>,
    /// How large a layer is expected to get.
    layer_bytes: usize,
    frozen: Layer,
    pending: Layer,
}

/// A stretch of the log.
#[derive(Default)]
struct Layer {
    writes: Arc<Writes>,
    /// How many of its entries `changes` holds.
    gathered: usize,
    changes: Changes,
    /// The keys of `changes`. They are sorted only when someone asks.
    order: BTreeSet<Box<[u8]>>,
}

/// The runs that a page has had since it was stored, the newest first.
type Runs<'a> = SmallVec<[&'a [u8]; 16]>;

impl Pages {
    /// The page as a run of sorted puts, which is empty if there is no such page. A follower must first gather all its
    /// writes by page, which can take long.
    pub fn read(&self, key: &[u8]) -> Result<Vec<u8>, DiskError> {
        self.reading(usize::MAX, |layers| layers.read(key))
    }

    /// The same, but quick, and so at a busy follower each cell may be as old as its last checkpoint.
    pub fn glance(&self, key: &[u8]) -> Result<Vec<u8>, DiskError> {
        self.reading(GLANCE_BYTES, |layers| layers.read(key))
    }

    /// In order, the first `limit` keys of pages that start with `prefix` and are greater than `after`.
    pub fn keys(&self, prefix: &[u8], after: Option<&[u8]>, limit: usize) -> Result<Vec<Vec<u8>>, DiskError> {
        self.list(prefix, after, limit, false)
    }

    /// The same, but with pages that were lately emptied. Skipping those can take long, as after a subtree has left.
    pub fn possible_keys(&self, prefix: &[u8], after: Option<&[u8]>, limit: usize) -> Result<Vec<Vec<u8>>, DiskError> {
        self.list(prefix, after, limit, true)
    }

    fn list(
        &self,
        prefix: &[u8],
        after: Option<&[u8]>,
        limit: usize,
        with_emptied: bool,
    ) -> Result<Vec<Vec<u8>>, DiskError> {
        let from = after.map(successor).filter(|from| from[..] > *prefix).unwrap_or_else(|| prefix.to_vec());
        let mut keys = Vec::new();
        self.reading(usize::MAX, |layers| {
            layers.walk(prefix, &from, |layers, key, stored| {
                if keys.len() == limit || !key.starts_with(prefix) {
                    return Ok(false);
                }
                if with_emptied || !fold(stored, &layers.runs(key))?.is_empty() {
                    keys.push(key.to_vec());
                }
                Ok(true)
            })
        })?;
        Ok(keys)
    }

    pub(crate) fn new(host: &Host, shard: ShardId) -> Self {
        Self(Rc::new(RefCell::new(Layers {
            disk: host.disk.clone(),
            shard,
            readable: true,
            damage: None,
            layer_bytes: host.settings.checkpoint_log_bytes,
            frozen: Layer::default(),
            pending: Layer::default(),
        })))
    }

    /// Forgets every change.
    pub(crate) fn reset(&self, readable: bool) {
        let layers = &mut *self.0.borrow_mut();
        (layers.frozen, layers.pending) = Default::default();
        (layers.readable, layers.damage) = (readable, None);
    }

    /// Adds an entry whose batch is of this size.
    pub(crate) fn apply(&self, entry: Bytes, bytes: usize) {
        Arc::get_mut(&mut self.0.borrow_mut().pending.writes)
            .expect("only frozen writes are shared")
            .push(entry, bytes);
    }

    /// Gathers about `max_bytes` of the writes by page, and returns whether that is all there is to do.
    pub(crate) fn gather(&self, max_bytes: usize) -> bool {
        let is_gathered = |layers: &mut Layers| Ok(layers.pending.is_gathered() && layers.frozen.is_gathered());
        // A failure is noted as damage, and reads fail until that has been dealt with.
        self.reading(max_bytes, is_gathered).unwrap_or(true)
    }

    /// The size of the writes that have not been gathered.
    pub(crate) fn ungathered_bytes(&self) -> usize {
        let layers = self.0.borrow();
        [&layers.frozen, &layers.pending]
            .iter()
            .map(|layer| layer.writes.bytes().saturating_sub(layer.changes.bytes()))
            .sum()
    }

    /// Sets the pending writes aside for a checkpoint. The previous one must have ended.
    pub(crate) fn freeze(&self) -> Arc<Writes> {
        let layers = &mut *self.0.borrow_mut();
        layers.frozen = std::mem::take(&mut layers.pending);
        layers.frozen.writes.clone()
    }

    /// The page store now holds the frozen writes.
    pub(crate) fn thaw(&self) {
        self.0.borrow_mut().frozen = Layer::default();
    }

    pub(crate) fn take_damage(&self) -> Option<String> {
        self.0.borrow_mut().damage.take()
    }

    /// A batch that builds the pages from `from` on, closed at `max_bytes`; and where to go on, if any are left.
    pub(crate) fn export(&self, from: &[u8], max_bytes: usize) -> Result<(Vec<u8>, Option<Vec<u8>>), DiskError> {
        let (mut batch, mut next) = (Batch::default(), None);
        self.reading(usize::MAX, |layers| {
            layers.walk(&[], from, |layers, key, stored| {
                if !batch.is_empty() && batch.len() >= max_bytes {
                    next = Some(key.to_vec());
                } else {
                    batch.extend(key, &fold(stored, &layers.runs(key))?);
                }
                Ok(next.is_none())
            })
        })?;
        Ok((batch.take(), next))
    }

    /// Gathers up to about `max_bytes`, the oldest first, and then reads.
    fn reading<T>(
        &self,
        max_bytes: usize,
        read: impl FnOnce(&mut Layers) -> Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        let layers = &mut *self.0.borrow_mut();
        if !layers.readable {
            return Err(DiskError::Unavailable("this copy is being rebuilt".into()));
        }
        let left = layers.frozen.gather(max_bytes, layers.layer_bytes);
        let gathered = left.and_then(|left| layers.pending.gather(left, layers.layer_bytes));
        layers.readable = gathered.is_ok();
        let result = gathered.map_err(DiskError::from).and_then(|_| read(layers));
        if let Err(DiskError::Damaged(reason)) = &result {
            layers.damage = Some(reason.clone());
        }
        result
    }
}

impl Layers {
    fn runs(&self, key: &[u8]) -> Runs<'_> {
        self.pending.changes.runs(key).chain(self.frozen.changes.runs(key)).collect()
    }

    fn read(&self, key: &[u8]) -> Result<Vec<u8>, DiskError> {
        let runs = self.runs(key);
        let stored =
            if runs.iter().any(|run| erases(run)) { Vec::new() } else { self.disk.read_page(self.shard, key)? };
        Ok(if runs.is_empty() { stored } else { fold(&stored, &runs)? })
    }

    /// Visits, in order, each key from `from` on that any layer has, with its stored page, until `visit` returns false,
    /// which it must at the first that does not start with `prefix`.
    fn walk(
        &mut self,
        prefix: &[u8],
        from: &[u8],
        mut visit: impl FnMut(&Self, &[u8], &[u8]) -> Result<bool, Malformed>,
    ) -> Result<(), DiskError> {
        self.frozen.sort_some();
        self.pending.sort_some();
        let mut frozen = self.frozen.keys_from(prefix, from).peekable();
        let mut pending = self.pending.keys_from(prefix, from).peekable();
        // Visits the changed pages before a stored one and then that one, or all that are left.
        let mut advance = |stored: Option<(&[u8], &[u8])>| loop {
            let heads = [frozen.peek().copied(), pending.peek().copied(), stored.map(|(key, _)| key)];
            let Some(key) = heads.into_iter().flatten().min() else { return Ok(false) };
            frozen.next_if(|next| *next == key);
            pending.next_if(|next| *next == key);
            let page = stored.and_then(|(stored_key, page)| (stored_key == key).then_some(page));
            let more = visit(self, key, page.unwrap_or_default())?;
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

impl Layer {
    fn is_gathered(&self) -> bool {
        self.gathered == self.writes.entries.len()
    }

    /// Gathers entries until they come to `budget`, and returns what is left of that.
    fn gather(&mut self, budget: usize, expected_bytes: usize) -> Result<usize, Malformed> {
        let until = self.changes.bytes().saturating_add(budget);
        while let Some(entry) = self.writes.entries.get(self.gathered).filter(|_| self.changes.bytes() < until) {
            self.changes.reserve(self.writes.bytes(), expected_bytes);
            self.changes.add(entry)?;
            self.gathered += 1;
        }
        Ok(until.saturating_sub(self.changes.bytes()))
    }

    fn sort_some(&mut self) {
        self.order.extend(self.changes.keys().skip(self.order.len()).take(KEYS_SORTED_AT_ONCE).map(Box::from));
    }

    /// In order, the keys from `from` on. Those that don't start with `prefix` may be left out.
    fn keys_from<'a>(&'a self, prefix: &[u8], from: &[u8]) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let unsorted = self.changes.keys().skip(self.order.len());
        let mut heap: BinaryHeap<_> =
            unsorted.filter(|key| key.starts_with(prefix) && *key >= from).map(Reverse).collect();
        let mut sorted =
            self.order.range::<[u8], _>((Bound::Included(from), Bound::Unbounded)).map(|key| &key[..]).peekable();
        std::iter::from_fn(move || {
            let first = sorted.next_if(|key| heap.peek().is_none_or(|Reverse(other)| key < other));
            first.or_else(|| heap.pop().map(|Reverse(key)| key))
        })
    }
}

fn fold(stored: &[u8], runs: &Runs<'_>) -> Result<Vec<u8>, Malformed> {
    let mut page = Vec::new();
    loom_pages::fold_onto(stored, runs.iter().rev().copied(), &mut page)?;
    Ok(page)
}

fn successor(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

impl From<Malformed> for DiskError {
    fn from(error: Malformed) -> Self {
        Self::Damaged(error.to_string())
    }
}
