//! Reads a backup's parts without a cluster, so that a restore can be refused before it has changed anything.

use std::collections::BTreeMap;

use loom_protocol::backup::{Extent, Part, Restore, Unfinished};
use loom_protocol::schema::{Build, ROOT};
use loom_protocol::{Encoding, Path, Payload, Rejection};

use super::{Fragment, garbled_cell, unended_value, vet_part};
use crate::records::{
    FollowUp, Pending, RETURNED, Record, StoredLetter, StoredTask, Timer, Undelivered, is_sound_cell, names_in,
};
use crate::state::layout::{CellKind, Damaged, VERSION_FIELD, read_counter};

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
    /// If there is one, those arguments are only the ones of which this build would lose something.
    reader: Option<Build>,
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

    /// One that notes only the retired arguments of which `build` would drop or change a value.
    pub fn of_losses(extent: Extent, build: Build) -> Self {
        Self { reader: Some(build), ..Self::new(extent) }
    }

    /// Takes the next part. Rejects what a node would reject of the part itself.
    pub fn add(&mut self, part: &Part) -> Result<(), Rejection> {
        let mut begun = self.unfinished.remove(&part.context);
        let fragments = vet_part(part, &mut begun, &self.restore)?;
        self.unfinished.extend(begun.map(|value| (part.context.clone(), value)));
        let mut cells = std::mem::take(&mut self.cells);
        let added = cells.add(part, &fragments, |key, value| self.add_cell(&part.context, key, value));
        self.cells = cells;
        added
    }

    /// Rejects parts that have ended within a value.
    pub fn finish(&self) -> Result<(), Rejection> {
        self.unfinished.keys().next().map_or(Ok(()), |path| Err(unended_value(path)))
    }

    fn add_cell(&mut self, path: &Path, key: &[u8], value: &[u8]) -> Result<(), Damaged> {
        match CellKind::of(key) {
            CellKind::Field => {
                let highest = self.versions.get(kind_of(path)).map(|&(highest, _)| highest);
                let higher = version_in(key, value).filter(|&version| Some(version) > highest);
                self.versions.extend(higher.map(|version| (kind_of(path).into(), (version, path.clone()))));
            }
            CellKind::Timer => {
                let timer = Timer::from_cell(value)?;
                self.add_call(path, path, &timer.method, &timer.args);
            }
            CellKind::FollowUp => self.add_follow_up(path, Pending::from_cell(value)?),
            CellKind::DeadLetter => self.add_follow_up(path, StoredLetter::from_cell(value)?.pending),
            CellKind::Task | CellKind::OrphanedTask => {
                let task = StoredTask::from_cell(value)?;
                self.add_task(path, &task);
            }
            _ if !is_sound_cell(key, value) => return Err(Damaged),
            _ => {}
        }
        Ok(())
    }

    fn add_follow_up(&mut self, at: &Path, pending: Pending) {
        if pending.is_unreadable() {
            return;
        }
        let FollowUp { to, method, args } = pending.follow_up;
        match (method == RETURNED).then(|| args.to_value()) {
            Some(Ok(Undelivered { to, event, args, .. })) => self.add_call(at, &to, &event, &args),
            _ => self.add_call(at, &to, &method, &args),
        }
    }

    fn add_task(&mut self, at: &Path, task: &StoredTask<'_>) {
        if self.reader.is_none() {
            return self.add_names(at, at, &task.handler(), vec!["input".into(), "result".into()]);
        }
        for (name, value) in [(&b"\x81\xa5input"[..], Some(task.input)), (b"\x81\xa6result", task.result)] {
            let args = value.map(|value| Payload { encoding: Encoding::Binary, bytes: [name, value].concat() });
            args.inspect(|args| self.add_call(at, at, &task.handler(), args));
        }
    }

    fn add_call(&mut self, at: &Path, to: &Path, method: &str, args: &Payload) {
        let lost = |build: &Build| build.kind(kind_of(to))?.lost_argument(method, args);
        let names = self.reader.as_ref().map_or_else(|| names_in(args), |build| Vec::from_iter(lost(build)));
        self.add_names(at, to, method, names);
    }

    fn add_names(&mut self, at: &Path, to: &Path, method: &str, names: Vec<String>) {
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
    pub(super) fn add(
        &mut self,
        part: &Part,
        fragments: &[Fragment<'_>],
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), Damaged>,
    ) -> Result<(), Rejection> {
        for &Fragment { key, value, is_last } in fragments.iter().filter(|_| !part.is_expiry()) {
            if !is_last {
                self.0.entry(part.context.clone()).or_default().extend(value);
                continue;
            }
            let whole = self.0.remove(&part.context).map(|start| [&start, value].concat());
            visit(key, whole.as_deref().unwrap_or(value)).map_err(|Damaged| garbled_cell(&part.context))?;
        }
        Ok(())
    }
}
