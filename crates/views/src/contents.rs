//! The marked cells of a whole view at one clock, whichever shards own them, and what has changed since they were rendered.
//!
//! They outlast every stream. A new copy is compared with them, so after a move or a failover only what differs is rendered.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::{EitherOrBoth, Itertools};
use loom_layout::layout::FieldId;
use loom_layout::layout::{Key, read_counter};
use loom_layout::message::view_stream::{Record, Step};
use loom_pages::Cells;
use loom_protocol::Path;

use super::deferred_drop::DeferredDrop;
use super::departures::Departures;
use super::effort::Effort;
use super::pages::Pages;
use super::part::Batch;
use super::spec::Views;

/// So many cells are compared in the time that one takes to render.
const COMPARED_PER_ENTRY: usize = 32;

/// The cells that have changed since the view was last rendered, by context.
pub(super) type Dirty = BTreeMap<Path, Changed>;
/// Each with what it held before.
pub(super) type ChangedCells = BTreeMap<Key, Option<Vec<u8>>>;

#[derive(Default)]
pub(super) struct Changed {
    /// More than single cells of fields has changed, so all is rendered again, its children too.
    pub(super) is_whole: bool,
    pub(super) cells: ChangedCells,
}

pub(super) struct Contents {
    context: Path,
    pub(super) pages: Pages,
    /// The contexts that have left the view's path.
    pub(super) departures: Arc<Departures>,
    dirty: Dirty,
    /// The contexts whose state is older than this build's, and those whose state is newer.
    pub(super) outdated: BTreeSet<Path>,
    too_new: BTreeSet<Path>,
    /// What is left to do until they are at their clock. The last is next.
    intakes: Vec<(Batch, Stage)>,
}

/// How far a batch has been taken in.
enum Stage {
    /// The pages that its copies lack are removed: within these subtrees, and in the last one after this path.
    Removing(Vec<Path>, Option<Path>),
    /// Its copies' pages take the places of the old ones.
    Replacing,
    /// One of those is compared with the old one, from this cell on.
    Comparing(Box<(Path, Cells)>, Key),
    /// Its effects are applied: these from this byte on, and then the others.
    Applying(Vec<u8>, usize),
}

impl Contents {
    pub(super) fn new(context: Path) -> Self {
        let (pages, departures, dirty, outdated, too_new, intakes) = Default::default();
        let mut contents = Self { context, pages, departures, dirty, outdated, too_new, intakes };
        contents.forget_rendering();
        contents
    }

    /// Has all of the view rendered with its next change.
    pub(super) fn forget_rendering(&mut self) {
        self.note_whole(&self.context.clone());
    }

    pub(super) fn take_dirty(&mut self) -> Dirty {
        std::mem::take(&mut self.dirty)
    }

    pub(super) fn is_too_new(&self) -> bool {
        !self.too_new.is_empty()
    }

    /// The batches of one clock are for parts that don't overlap, so their order does not matter.
    pub(super) fn add(&mut self, batch: Batch) {
        let stage = Stage::Removing(batch.copied_subtrees(), None);
        self.intakes.push((batch, stage));
    }

    /// Takes in a slice of the batches, and returns whether that was the last.
    pub(super) fn take_in_some(&mut self, views: &Views, effort: &mut Effort) -> bool {
        while !effort.is_spent()
            && let Some((mut batch, stage)) = self.intakes.pop()
        {
            effort.spend(1);
            let next = match stage {
                Stage::Removing(tops, after) => Some(self.remove_next(views, &batch, tops, after)),
                Stage::Replacing => Some(self.replace_next(views, &mut batch)),
                Stage::Comparing(page, from) => Some(self.compare_some(views, page, &from, effort)),
                Stage::Applying(records, from) => self.apply_some(views, &mut batch, (records, from), effort),
            };
            self.intakes.extend(next.map(|stage| (batch, stage)));
        }
        self.intakes.is_empty()
    }

    pub(super) fn discard(self, deferred_drop: &mut DeferredDrop) {
        self.pages.discard(deferred_drop);
        deferred_drop.add(self.dirty);
        self.intakes.into_iter().for_each(|(batch, _)| batch.copies.discard(deferred_drop));
    }

    fn remove_next(&mut self, views: &Views, batch: &Batch, mut tops: Vec<Path>, after: Option<Path>) -> Stage {
        let Some(top) = tops.last() else { return Stage::Replacing };
        let next = self.pages.next_within(top, after.as_ref());
        match &next {
            None => _ = tops.pop(),
            Some(path) if batch.covers(path) && batch.copies.get(path).is_none() => {
                self.note_whole(path);
                self.pages.remove(path);
                self.check_version(views, path);
            }
            Some(_) => {}
        }
        Stage::Removing(tops, next)
    }

    fn replace_next(&mut self, views: &Views, batch: &mut Batch) -> Stage {
        match batch.copies.pop_first() {
            Some(page) if batch.covers(&page.0) => Stage::Comparing(Box::new(page), Key::new()),
            Some(_) => Stage::Replacing,
            None => {
                // The root exists without any cell, and so may have no page.
                if self.context.is_root() {
                    self.check_version(views, &Path::root());
                }
                Stage::Applying(Vec::new(), 0)
            }
        }
    }

    fn compare_some(&mut self, views: &Views, page: Box<(Path, Cells)>, from: &[u8], effort: &mut Effort) -> Stage {
        if let Some(next) = self.note_differences(&page.0, &page.1, from, effort) {
            return Stage::Comparing(page, next);
        }
        let (path, cells) = *page;
        self.pages.insert(path.clone(), cells);
        self.check_version(views, &path);
        Stage::Replacing
    }

    /// Returns the cell at which the slice has ended, if any is left that matters.
    fn note_differences(&mut self, path: &Path, new: &Cells, from: &[u8], effort: &mut Effort) -> Option<Key> {
        if is_whole(&self.dirty, path) {
            return None;
        }
        let old = self.pages.get(path).into_iter().flat_map(|old| old.scan_from(from));
        for (count, cell) in old.merge_join_by(new.scan_from(from), |old, new| old.0.cmp(new.0)).enumerate() {
            let (key, old, new) = match cell {
                EitherOrBoth::Both((key, old), (_, new)) => (key, Some(old), Some(new)),
                EitherOrBoth::Left((key, old)) => (key, Some(old), None),
                EitherOrBoth::Right((key, new)) => (key, None, Some(new)),
            };
            if count > 0 && effort.is_spent() {
                return Some(key.into());
            }
            if old != new || count % COMPARED_PER_ENTRY == 0 {
                effort.spend_on_value(old.map_or(0, <[u8]>::len));
            }
            if old != new && !note_cell(&mut self.dirty, path, key, old) {
                break;
            }
        }
        None
    }

    /// None after the batch's last record.
    fn apply_some(
        &mut self,
        views: &Views,
        batch: &mut Batch,
        (records, from): (Vec<u8>, usize),
        effort: &mut Effort,
    ) -> Option<Stage> {
        let (mut rest, mut done) = (&records[from..], from);
        while let Some(Record { path, step, .. }) = Record::take(&mut rest) {
            let path = path.parse().ok().filter(|path| batch.has_effects_on(path));
            if effort.is_spent() || path.is_some_and(|path| !self.apply(views, &path, &step, effort)) {
                return Some(Stage::Applying(records, done));
            }
            let end = records.len() - rest.len();
            effort.spend_on_value(end - std::mem::replace(&mut done, end));
        }
        batch.next_effects().map(|records| Stage::Applying(records, 0))
    }

    /// Returns false if the slice has ended within the step, which must then be applied again.
    fn apply(&mut self, views: &Views, path: &Path, step: &Step<'_>, effort: &mut Effort) -> bool {
        let key = match *step {
            Step::Put(key, _) | Step::Remove(key) | Step::Add(key, _) | Step::Clear(key) => key,
            Step::End(_) | Step::Incarnation(_) | Step::CopyAnew => {
                if *path == self.context {
                    Arc::make_mut(&mut self.departures).apply(step);
                }
                return true;
            }
        };
        let field = FieldId::split(key).map(|(field, _)| field);
        if is_whole(&self.dirty, path) {
            // Nothing need be known of what it held.
        } else if !matches!(step, Step::Clear(_)) || field.is_none() {
            note_cell(&mut self.dirty, path, key, self.pages.get(path).and_then(|cells| cells.get(key)));
        } else if !self.remove_some(path, key, effort) {
            return false;
        }
        self.pages.apply(path, step);
        if field.is_none_or(|field| field == Views::VERSION_FIELD) {
            self.check_version(views, path);
        }
        true
    }

    /// Removes a field's cells with this prefix one by one, and returns whether none is left.
    fn remove_some(&mut self, path: &Path, prefix: &[u8], effort: &mut Effort) -> bool {
        while let Some((key, old)) = self.pages.get(path).and_then(|cells| cells.scan(prefix).next()) {
            if effort.is_spent() {
                return false;
            }
            effort.spend_on_value(old.len());
            note_cell(&mut self.dirty, path, key, Some(old));
            let key = Key::from(key);
            self.pages.apply(path, &Step::Remove(&key));
        }
        true
    }

    fn note_whole(&mut self, path: &Path) {
        if !is_whole(&self.dirty, path) {
            self.dirty.entry(path.clone()).or_default().is_whole = true;
        }
    }

    fn check_version(&mut self, views: &Views, path: &Path) {
        let order = views.at(path).zip(self.pages.of_context(path)).map(|(view, cells)| {
            let stored = read_counter(cells.get(&Views::VERSION_FIELD.prefix())).unwrap_or(0);
            stored.max(1).cmp(&view.version.into())
        });
        for (contexts, its_order) in [(&mut self.outdated, Ordering::Less), (&mut self.too_new, Ordering::Greater)] {
            if order == Some(its_order) {
                contexts.insert(path.clone());
            } else {
                contexts.remove(path);
            }
        }
    }
}

/// Whether all of a context will be rendered again.
fn is_whole(dirty: &Dirty, path: &Path) -> bool {
    path.lineage().any(|top| dirty.get(top).is_some_and(|changed| changed.is_whole))
}

/// Notes that a cell is about to change. Returns false if it is no field's, so that its whole context counts as changed.
fn note_cell(dirty: &mut Dirty, path: &Path, key: &[u8], old: Option<&[u8]>) -> bool {
    let changed = dirty.entry(path.clone()).or_default();
    if FieldId::split(key).is_none() {
        changed.is_whole = true;
    } else if !changed.cells.contains_key(key) {
        changed.cells.insert(key.into(), old.map(<[u8]>::to_vec));
    }
    !changed.is_whole
}
