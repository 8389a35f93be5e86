//! Reads a backup's parts without a cluster, so that a restore can be refused before it has changed anything.

use std::collections::BTreeMap;

use loom_protocol::backup::{Extent, Part, Restore, Unfinished};
use loom_protocol::schema::ROOT;
use loom_protocol::{Path, Rejection};

use super::{Fragment, unended_value, vet_part};
use crate::background::{FollowUp, RETURNED, StoredTask, Timer, Undelivered, names_in};
use crate::state::layout::{DEAD_LETTER, FOLLOW_UP, TIMER, VERSION_FIELD, decode, read_counter};
use crate::task::TaskKey;

/// What the parts of one extent hold.
#[derive(Default)]
pub struct Survey {
    restore: Restore,
    unfinished: BTreeMap<Path, Unfinished>,
    cells: WholeCells,
    /// For each kind whose state is above version 1, the highest version and a context that has it.
    pub versions: BTreeMap<String, (u32, Path)>,
    /// The arguments that timers, follow-ups, dead letters and tasks have stored, each with an address that has one.
    pub arguments: BTreeMap<StoredArgument, Path>,
}

/// An argument for which pending work has a value.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct StoredArgument {
    /// The kind that has the method.
    pub kind: String,
    /// The method, as the stored schema calls it.
    pub method: String,
    /// The argument's own name. It is empty if the arguments have no names.
    pub name: String,
}

impl Survey {
    /// One that has met no part yet.
    pub fn new(extent: Extent) -> Self {
        Self { restore: Restore { id: 1, extent, run: 0 }, ..Self::default() }
    }

    /// Takes the next part. Rejects what a node would reject of the part itself.
    pub fn add(&mut self, part: &Part) -> Result<(), Rejection> {
        let mut begun = self.unfinished.remove(&part.context);
        let fragments = vet_part(part, &mut begun, &self.restore)?;
        self.unfinished.extend(begun.map(|value| (part.context.clone(), value)));
        let mut cells = std::mem::take(&mut self.cells);
        cells.add(part, &fragments, |key, value| self.add_cell(&part.context, key, value));
        self.cells = cells;
        Ok(())
    }

    /// Rejects parts that have ended within a value.
    pub fn finish(&self) -> Result<(), Rejection> {
        self.unfinished.keys().next().map_or(Ok(()), |path| Err(unended_value(path)))
    }

    fn add_cell(&mut self, path: &Path, key: &[u8], value: &[u8]) {
        if let Some(version) = version_in(key, value) {
            if self.versions.get(kind_of(path)).is_none_or(|(highest, _)| *highest < version) {
                self.versions.insert(kind_of(path).into(), (version, path.clone()));
            }
        } else if key.starts_with(TIMER) {
            if let Ok(timer) = decode::<Timer>(value) {
                self.add_call(path, path, &timer.method, names_in(&timer.args));
            }
        } else if key.starts_with(FOLLOW_UP) || key.starts_with(DEAD_LETTER) {
            // Both cells begin with this.
            let Ok(FollowUp { to, method, args }) = decode(value) else { return };
            match (method == RETURNED).then(|| args.to_value()) {
                Some(Ok(Undelivered { to, event, args, .. })) => self.add_call(path, &to, &event, names_in(&args)),
                _ => self.add_call(path, &to, &method, names_in(&args)),
            }
        } else if TaskKey::of_cell(key).is_some() {
            self.add_call(path, path, &StoredTask::decode(value).handler(), vec!["input".into(), "result".into()]);
        }
    }

    fn add_call(&mut self, at: &Path, to: &Path, method: &str, names: Vec<String>) {
        for name in names {
            let argument = StoredArgument { kind: kind_of(to).into(), method: method.into(), name };
            self.arguments.entry(argument).or_insert_with(|| at.clone());
        }
    }
}

fn kind_of(path: &Path) -> &str {
    path.last().map_or(ROOT, |(kind, _)| kind)
}

/// The version of a context's state, if this is its cell.
pub(super) fn version_in(key: &[u8], value: &[u8]) -> Option<u32> {
    if key == VERSION_FIELD.prefix() { read_counter(Some(value))?.try_into().ok() } else { None }
}

/// Joins the stretches of long values.
#[derive(Default)]
pub(super) struct WholeCells(BTreeMap<Path, Vec<u8>>);

impl WholeCells {
    /// Visits the key and the value of each cell that ends in this part, but for expired dates.
    pub(super) fn add(&mut self, part: &Part, fragments: &[Fragment<'_>], mut visit: impl FnMut(&[u8], &[u8])) {
        for &Fragment { key, value, is_last } in fragments.iter().filter(|_| !part.is_expiry()) {
            if !is_last {
                self.0.entry(part.context.clone()).or_default().extend(value);
            } else if let Some(start) = self.0.remove(&part.context) {
                visit(key, &[&start, value].concat());
            } else {
                visit(key, value);
            }
        }
    }
}
