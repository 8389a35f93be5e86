//! The marked cells of some contexts.

use std::collections::BTreeMap;
use std::ops::Bound;

use loom_layout::layout::{EXISTS, is_closed, read_counter, write_counter};
use loom_layout::message::view_stream::Step;
use loom_pages::{Cells, Write};
use loom_protocol::Path;

use super::deferred_drop::DeferredDrop;

/// No page is empty.
#[derive(Default)]
pub(super) struct Pages {
    all: BTreeMap<Path, Cells>,
    bytes: usize,
}

impl Pages {
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn get(&self, path: &Path) -> Option<&Cells> {
        self.all.get(path)
    }

    /// The cells of a context, if it exists and is not being restored.
    pub(super) fn of_context(&self, path: &Path) -> Option<&Cells> {
        static NONE: std::sync::LazyLock<Cells> = std::sync::LazyLock::new(Cells::default);
        if path.is_root() {
            self.get(path).or(Some(&NONE))
        } else {
            self.get(path).filter(|cells| cells.get(EXISTS).is_some() && !is_closed(cells))
        }
    }

    pub(super) fn insert(&mut self, path: Path, cells: Cells) {
        self.bytes += cells.bytes();
        self.bytes -= self.all.insert(path, cells).map_or(0, |old| old.bytes());
    }

    pub(super) fn remove(&mut self, path: &Path) {
        self.bytes -= self.all.remove(path).map_or(0, |old| old.bytes());
    }

    pub(super) fn pop_first(&mut self) -> Option<(Path, Cells)> {
        self.all.pop_first().inspect(|(_, cells)| self.bytes -= cells.bytes())
    }

    /// Takes a step that changes cells. Any other does nothing.
    pub(super) fn apply(&mut self, path: &Path, step: &Step<'_>) {
        let sum;
        let write = match *step {
            Step::Put(key, value) => Write::Put(key, value),
            Step::Remove(key) => Write::Remove(key),
            Step::Clear(prefix) => Write::Clear(prefix),
            Step::Add(key, amount) => {
                let old = read_counter(self.get(path).and_then(|cells| cells.get(key))).unwrap_or(0);
                sum = write_counter(old.saturating_add(amount.into()));
                Write::Put(key, sum.bytes())
            }
            Step::End(_) | Step::Incarnation(_) | Step::CopyAnew => return,
        };
        let cells = self.all.entry(path.clone()).or_default();
        self.bytes -= if cells.is_empty() { 0 } else { cells.bytes() };
        cells.apply(write);
        if cells.is_empty() {
            self.all.remove(path);
        } else {
            self.bytes += cells.bytes();
        }
    }

    fn first_from(&self, start: Bound<&str>) -> Option<&Path> {
        self.all.range::<str, _>((start, Bound::Unbounded)).next().map(|(path, _)| path)
    }

    /// The first page that is `top` or lies beneath it, or the next one `after` such a path.
    pub(super) fn next_within(&self, top: &Path, after: Option<&Path>) -> Option<Path> {
        let next = match after {
            None if self.all.contains_key(top) => Some(top),
            Some(after) if after != top || top.is_root() => self.first_from(Bound::Excluded(after.as_str())),
            _ => self.first_from(Bound::Included(&stem(top))),
        };
        next.filter(|next| top.contains(next)).cloned()
    }

    /// The first of `owner`'s children of this kind, or the next one `after` such a child. It visits none of their own.
    pub(super) fn next_child(&self, owner: &Path, kind: &str, after: Option<&Path>) -> Option<&Path> {
        let stem = stem(owner) + kind + ":";
        let mut next =
            self.first_from(after.map_or(Bound::Included(&stem), |after| Bound::Excluded(after.as_str())))?;
        while let Some((name, _)) = next.as_str().strip_prefix(&stem)?.split_once('/') {
            // `0` is the character that follows `/`.
            next = self.first_from(Bound::Included(&format!("{stem}{name}0")))?;
        }
        Some(next)
    }

    pub(super) fn discard(self, deferred_drop: &mut DeferredDrop) {
        deferred_drop.add(self.all);
    }
}

/// What the paths beneath `owner` start with.
fn stem(owner: &Path) -> String {
    [if owner.is_root() { "" } else { owner.as_str() }, "/"].concat()
}
