//! What the rest of a backup says about a subtree that is taken out of it.

use std::collections::{BTreeMap, BTreeSet};

use loom_protocol::backup::{Extent, Part};
use loom_protocol::{Outcome, Path, Rejection};
use loom_units::stable_hash;

use super::fragments;
use super::garbled_cell;
use super::survey::{WholeCells, version_in};
use crate::background::next_record;
use crate::records::{Pending, Record, Redirect, StoredManifest, Travels};
use crate::retry_records::{Imported, Known, sender_of};
use crate::state::layout::{EXISTS, FOLLOW_UP, JOURNEY, Key, MANIFEST, encode};

/// Takes all parts of a backup, within the subtree and outside.
pub struct Surroundings {
    root: Path,
    cells: WholeCells,
    /// The follow-ups that are pending in the subtree, each with its sender and its key.
    pending: Vec<(Path, Key, Pending)>,
    /// The records of the subtree's follow-ups, by their addresses and the keys of their heads.
    records: BTreeMap<(Path, Key), Vec<Imported>>,
    /// The keys of the pending ones that had been applied, by their senders.
    applied: BTreeMap<Path, BTreeSet<Key>>,
    /// The version of each of the root's owners whose state is above version 1.
    pub owners: BTreeMap<Path, u32>,
    /// The [`hallmarks`] of the root's owners.
    pub hallmarks: Vec<(u64, Path)>,
    /// Whether `/` is among them, and has published shared tables.
    pub has_tables: bool,
}

impl Surroundings {
    /// Those of the subtree at `root`.
    pub fn new(root: Path) -> Self {
        let (cells, pending, records, applied, owners) = Default::default();
        Self { root, cells, pending, records, applied, owners, hallmarks: Vec::new(), has_tables: false }
    }

    /// Whether a restore of the subtree at `root` needs this part.
    pub fn needs(root: &Path, part: &Part) -> bool {
        let has_record = || {
            let is_from_subtree = |key| sender_of(key).is_some_and(|sender| root.contains(sender));
            fragments(part, &Extent::default()).is_ok_and(|all| all.iter().any(|it| is_from_subtree(it.key)))
        };
        root.contains(&part.context) || part.context.contains(root) || has_record()
    }

    /// Takes the next part.
    pub fn add(&mut self, part: &Part) -> Result<(), Rejection> {
        let (Self { root, cells, pending, records, owners, hallmarks: marks, has_tables, .. }, path) =
            (self, &part.context);
        if !Self::needs(root, part) {
            return Ok(());
        }
        let mut fragments = fragments(part, &Extent::default())?;
        if path != root && path.contains(&*root) {
            marks.extend(hallmarks(part).into_iter().map(|mark| (mark, path.clone())));
            let manifest = fragments.iter().find(|it| path.is_root() && it.key == &MANIFEST.prefix()[..]);
            let manifest = manifest.map(|it| StoredManifest::from_cell(it.value)).transpose();
            *has_tables |= manifest.map_err(|_| garbled_cell(path))?.is_some_and(|it| it.revision > 0);
            owners.extend(fragments.iter().find_map(|it| Some((path.clone(), version_in(it.key, it.value)?))));
        }
        fragments.retain(|it| match sender_of(it.key) {
            Some(sender) => root.contains(sender),
            None => it.key.starts_with(FOLLOW_UP) && root.contains(path),
        });
        cells.add(part, &fragments, |key, value| {
            if key.starts_with(FOLLOW_UP) {
                pending.push((path.clone(), key.into(), Pending::from_cell(value)?.without_arguments()));
            } else {
                let cell = Imported::read(key, value, 0)?;
                records.entry((path.clone(), cell.head().clone())).or_default().push(cell);
            }
            Ok(())
        })
    }

    /// Ends the taking of parts.
    pub fn finish(&mut self) {
        for (sender, key, pending) in std::mem::take(&mut self.pending) {
            if self.had_arrived(&sender, &key, pending) {
                self.applied.entry(sender).or_default().insert(key);
            }
        }
        self.records.clear();
    }

    /// Follows a follow-up through the records, as its sendings would if the whole backup were restored.
    fn had_arrived(&self, sender: &Path, key: &[u8], mut pending: Pending) -> bool {
        loop {
            let (place, seq) = next_record(&pending, sender, key);
            match self.records.get(&place).and_then(|cells| Imported::look_up(cells, seq)) {
                Some(Known::Outcome(Outcome::Ok(..)) | Known::GivenUp) => return true,
                Some(Known::Outcome(outcome))
                    if Redirect::from_outcome(&outcome).is_some_and(|it| pending.follow(it)) => {}
                _ => return false,
            }
        }
    }

    /// Takes out of a part the follow-ups that had been applied, though their sender had not heard of that yet.
    ///
    /// One to a receiver outside would become a dead letter, whose retry is a new follow-up that no record stops.
    pub fn settle(&self, part: &mut Part) -> Result<(), Rejection> {
        if let Some(applied) = self.applied.get(&part.context) {
            let left = fragments(part, &Extent::default())?.into_iter().filter(|it| !applied.contains(it.key));
            part.cells = Vec::from_iter(left.flat_map(|fragment| encode(&fragment))).into();
        }
        Ok(())
    }
}

/// Numbers that this part's context keeps wherever it goes, and that no other context has. Two parts that share one are of one context.
///
/// A context has two if it has ever changed owner.
pub fn hallmarks(part: &Part) -> Vec<u64> {
    let path = part.context.as_str();
    // An identity of four bytes is unique only among namesakes.
    let name = stable_hash(path.rsplit('/').next().unwrap_or_default().as_bytes());
    let marks = fragments(part, &Extent::default()).into_iter().flatten().filter_map(|cell| match cell.key {
        // That is the id which its journey will have.
        EXISTS if cell.value.is_empty() => Some(stable_hash(path.as_bytes())),
        EXISTS => Some(stable_hash(cell.value)),
        JOURNEY => Travels::from_cell(cell.value).ok().map(|travels| travels.journey.id),
        _ => None,
    });
    marks.map(|mark| mark ^ name).collect()
}
