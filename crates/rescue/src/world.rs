//! The rescued pages: each from the shard that owns its path, with the changes that the rescue makes to it.

use std::collections::{BTreeMap, BTreeSet};

use loom_engine::stored::{Committed, Damaged, Kind, read_table};
use loom_layout::layout::{Key, is_record_page, parse_page_key, read_counter, write_counter};
use loom_pages::{Cells, Write};
use loom_protocol::Path;
use loom_protocol::backup::DIRECTORY_PREFIX;
use loom_units::ShardId;

use super::owners::Owners;

const KEYS_AT_ONCE: usize = 4096;

/// Gives a shard's pages. It is called a few times for each, and what it gives is dropped before the next call.
pub type OpenShard<'a> = &'a dyn Fn(ShardId) -> Result<Box<dyn Committed>, Damaged>;

pub(super) struct World<'a> {
    open: OpenShard<'a>,
    pub(super) owners: Owners,
    edits: BTreeMap<Path, Vec<(Kind, Key, Vec<u8>)>>,
    /// Writes to further pages of retry records, by their addresses and numbers.
    record_edits: BTreeMap<(Path, u64), Vec<u8>>,
}

impl<'a> World<'a> {
    pub(super) fn new(open: OpenShard<'a>, owners: Owners) -> Self {
        Self { open, owners, edits: BTreeMap::new(), record_edits: BTreeMap::new() }
    }

    /// Applies a run of writes to a page, if that is taken from `shard`.
    pub(super) fn write(&mut self, shard: ShardId, page: &[u8], run: &[u8]) {
        match parse_page_key(page).filter(|(path, _)| self.owners.shard_of(path) == Some(shard)) {
            Some((path, None)) => self.edit(&path, Kind::Fill, &[], run),
            Some((path, Some(number))) if is_record_page(number) && !is_in_directory(&path) => {
                self.record_edits.entry((path, number)).or_default().extend(run);
            }
            _ => {}
        }
    }

    /// Makes an effect on the page of `path`, after all earlier ones. Outputs and their ends are not rescued.
    pub(super) fn edit(&mut self, path: &Path, kind: Kind, key: &[u8], value: &[u8]) {
        if !is_in_directory(path) {
            self.edits.entry(path.clone()).or_default().push((kind, key.into(), value.into()));
        }
    }

    /// Shows `visit` the page of each address outside the directory of names, and its further pages of retry records if wanted.
    pub(super) fn visit<E: From<Damaged>>(
        &self,
        with_records: bool,
        mut visit: impl FnMut(&Path, Cells) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut unstored: BTreeSet<&Path> = self.edits.keys().collect();
        let mut record_edits = if with_records { self.record_edits.clone() } else { BTreeMap::new() };
        for shard in self.owners.shards() {
            let (pages, mut after) = ((self.open)(shard)?, None);
            while let keys = pages.keys(b"/", after.as_deref(), KEYS_AT_ONCE)?
                && !keys.is_empty()
            {
                for (key, (path, number)) in keys.iter().filter_map(|key| Some((key, parse_page_key(key)?))) {
                    if is_in_directory(&path) || self.owners.shard_of(&path) != Some(shard) {
                        continue;
                    }
                    match number {
                        None => {
                            unstored.remove(&path);
                            visit(&path, self.edited(&path, read_table(&*pages, key)?)?)?;
                        }
                        Some(number) if with_records && is_record_page(number) => {
                            let mut cells = read_table(&*pages, key)?;
                            let run = record_edits.remove(&(path.clone(), number)).unwrap_or_default();
                            cells.apply_run(&run).map_err(|_| Damaged)?;
                            visit(&path, cells)?;
                        }
                        Some(_) => {}
                    }
                }
                after = keys.last().cloned();
            }
        }
        unstored.into_iter().try_for_each(|path| visit(path, self.edited(path, Cells::default())?))?;
        record_edits.iter().try_for_each(|((path, _), run)| visit(path, Cells::from_run(run).map_err(|_| Damaged)?))
    }

    fn edited(&self, path: &Path, mut cells: Cells) -> Result<Cells, Damaged> {
        for (kind, key, value) in self.edits.get(path).into_iter().flatten() {
            match kind {
                Kind::Put => cells.apply(Write::Put(key, value)),
                Kind::Remove => cells.apply(Write::Remove(key)),
                Kind::Clear => cells.apply(Write::Clear(key)),
                Kind::Fill => cells.apply_run(value).map_err(|_| Damaged)?,
                Kind::Add => {
                    let amount = i64::from_le_bytes(value[..].try_into().map_err(|_| Damaged)?);
                    let sum = write_counter(read_counter(cells.get(key)).unwrap_or(0).saturating_add(amount.into()));
                    cells.apply(Write::Put(key, sum.bytes()));
                }
                Kind::Emit | Kind::End => {}
                Kind::Send => unreachable!("a follow-up is put under its number"),
            }
        }
        Ok(cells)
    }
}

fn is_in_directory(path: &Path) -> bool {
    path.as_str().starts_with(DIRECTORY_PREFIX)
}
