//! Brings a cache in line with the cells that have changed. This is the only place where the application's code runs for a
//! view. A cell at which it panics is hidden. One that it can't read is reported, and the view is then not shown at all.
//!
//! A rendering is a stack of [`Chore`]s, so that it can stop after a slice. The parts stay as they are until it ends.

use std::cell::Cell;
use std::collections::{BTreeMap, btree_map};
use std::ops::Bound;
use std::panic::{AssertUnwindSafe, catch_unwind};

use compact_str::{CompactString, ToCompactString};
use loom_pages::Cells;
use loom_protocol::{Path, schema};

use super::cache::{Audience, ViewCache};
use super::part::{Changed, Dirty, Part};
use super::spec::{Group, GroupsOfCell, KindView, Show, Shown, ViewField, ViewShape, Views};
use crate::builds::PassedOver;
use crate::state::FieldId;
use crate::state::layout::{EXISTS, Key, is_closed, read_counter};

/// About how many entries one slice renders or removes.
const SLICE_ENTRIES: usize = 2048;
/// A value counts as one more entry for each so many bytes.
const ENTRY_BYTES: usize = 256;
/// How many children become chores at once.
const CHILDREN_AT_ONCE: usize = 64;

/// What is left of a rendering. The last chore is next.
pub(super) struct Rendering(Vec<Chore>);

/// Each has the keys of its place in the cache.
enum Chore {
    /// Owners sort before what they own, so each context finds its place in the cache up to date.
    Changes(btree_map::IntoIter<Path, Changed>),
    /// Removes all that a context had there, and then renders it.
    Context(Path, Vec<CompactString>),
    /// A context's viewers' map, from this cell on.
    Seats(Path, Vec<CompactString>, Key),
    /// The members of a context's map or ring, from this cell on.
    Members(Path, Vec<CompactString>, Key),
    /// Those of a context's children of this kind that are in its own part, after this one.
    Children(Path, Vec<CompactString>, &'static str, Option<Path>),
}

impl Rendering {
    pub(super) fn of(context: &Path, dirty: Dirty) -> Self {
        let is_whole = dirty.get(context).is_some_and(|changed| changed.is_whole);
        Self(vec![if is_whole {
            Chore::Context(context.clone(), Vec::new())
        } else {
            Chore::Changes(dirty.into_iter())
        }])
    }
}

pub(super) struct Renderer<'a> {
    pub(super) views: &'a Views,
    /// The mirrored context.
    pub(super) context: &'a Path,
    /// By their tops.
    pub(super) parts: &'a BTreeMap<Path, Part>,
    pub(super) cache: &'a mut ViewCache,
    pub(super) has_met_unreadable: &'a Cell<bool>,
    pub(super) rendering: &'a mut Rendering,
    /// How many entries this slice has dealt with.
    pub(super) spent: usize,
}

/// The marked cells of a context, if it exists and is not being restored.
pub(super) fn cells_of<'a>(parts: &'a BTreeMap<Path, Part>, path: &Path) -> Option<&'a Cells> {
    static NONE: std::sync::LazyLock<Cells> = std::sync::LazyLock::new(Cells::default);
    let cells = path.lineage().find_map(|top| parts.get(top))?.pages().get(path);
    if path.is_root() {
        cells.or(Some(&NONE))
    } else {
        cells.filter(|cells| cells.get(EXISTS).is_some() && !is_closed(cells))
    }
}

/// The keys of `tree` that are the paths of `owner`'s children of this kind.
fn children_in<'a, T>(
    tree: &'a BTreeMap<Path, T>,
    owner: &Path,
    kind: &str,
    after: Option<&Path>,
) -> impl Iterator<Item = &'a Path> + use<'a, T> {
    let stem = format!("{}/{kind}:", if owner.is_root() { "" } else { owner.as_str() });
    let start = after.map_or(Bound::Included(&*stem), |after| Bound::Excluded(after.as_str()));
    let (length, onward) = (stem.len(), tree.range::<str, _>((start, Bound::Unbounded)));
    let beneath = onward.map(|(path, _)| path).take_while(move |path| path.as_str().starts_with(&stem));
    beneath.filter(move |path| !path.as_str()[length..].contains('/'))
}

impl<'a> Renderer<'a> {
    /// Renders a slice, and returns whether that was the last.
    pub(super) fn render_some(&mut self) -> bool {
        while self.spent < SLICE_ENTRIES
            && let Some(chore) = self.rendering.0.pop()
        {
            self.spent += 1;
            match chore {
                Chore::Changes(dirty) => self.render_next_change(dirty),
                Chore::Context(path, keys) => self.render_context(path, keys),
                Chore::Seats(path, keys, from) => self.render_seats(path, keys, &from),
                Chore::Members(path, keys, from) => self.render_members(path, keys, &from),
                Chore::Children(path, keys, kind, after) => self.list_children(path, keys, kind, after),
            }
        }
        self.rendering.0.is_empty()
    }

    fn put_off(&mut self, chore: Chore) {
        self.rendering.0.push(chore);
    }

    fn render_next_change(&mut self, mut dirty: btree_map::IntoIter<Path, Changed>) {
        let Some((path, changed)) = dirty.next() else { return };
        if dirty.len() > 0 {
            self.put_off(Chore::Changes(dirty));
        }
        let Some(mut keys) = self.keys_of(&path) else { return };
        let audience = self.audience(&path, &keys);
        match (audience, self.views.at(&path).zip(cells_of(self.parts, &path))) {
            (Some(audience), Some((view, cells)))
                if !changed.is_whole && self.cache.audience_of(&keys).as_ref() == Some(&audience) =>
            {
                self.render_cells(&path, view, cells, &changed, &mut keys);
            }
            _ => self.render_context(path, keys),
        }
    }

    fn keys_of(&self, path: &Path) -> Option<Vec<CompactString>> {
        let (mut keys, mut view) = (Vec::new(), self.views.at(self.context));
        for (kind, name) in path.segments().skip(self.context.segments().count()) {
            let (field, _) = view?.children().find(|(_, visible)| *visible == kind)?;
            keys.extend([field.name.into(), name.into()]);
            view = self.views.of_kind(kind);
        }
        Some(keys)
    }

    /// Who sees a context. None if it or its owner is missing.
    fn audience(&self, path: &Path, keys: &[CompactString]) -> Option<Audience> {
        let cells = cells_of(self.parts, path)?;
        let Some((_, field)) = keys.split_last() else { return Some(Audience::default()) };
        let rule = self.views.at(path).and_then(|view| view.groups.as_ref());
        let groups = rule.map(|rule| self.groups_of(path, rule, cells.get(&rule.0.prefix())).unwrap_or_default());
        Some(self.narrowed(&self.cache.audience_of(field)?, groups, &path.parent()?, &keys[..keys.len() - 2]))
    }

    /// Those of `audience` who are in one of the `groups` that a rule of the context at `path` has given. Their seats in the nearest
    /// context that has viewers decide that, as they do in that context's own mirror. `keys` starts with the context's place.
    fn narrowed(
        &self,
        audience: &Audience,
        groups: Option<Vec<Group>>,
        path: &Path,
        keys: &[CompactString],
    ) -> Audience {
        let Some(groups) = groups else { return audience.clone() };
        let kinds = path.segments().skip(self.context.segments().count()).map(|(kind, _)| kind);
        let has_viewers = |kind| self.views.of_kind(kind).is_some_and(|view| view.viewers.is_some());
        let nearest = kinds.zip(1..).filter(|(kind, _)| has_viewers(kind)).last();
        let place = &keys[..nearest.map_or(0, |(_, depth)| 2 * depth)];
        if place.is_empty() {
            return audience.narrowed(Some(groups));
        }
        let placed = groups.into_iter().flat_map(|group| [group.in_person(), Some(group.at(place))]);
        audience.narrowed(Some(placed.flatten().collect()))
    }

    fn render_context(&mut self, path: Path, mut keys: Vec<CompactString>) {
        let removed = self.cache.remove(&keys, SLICE_ENTRIES) + self.cache.clear_seats(&keys, SLICE_ENTRIES);
        self.spent += removed;
        if removed >= SLICE_ENTRIES {
            return self.put_off(Chore::Context(path, keys));
        }
        let (Some(audience), Some(cells)) = (self.audience(&path, &keys), cells_of(self.parts, &path)) else { return };
        self.put(&keys, None, audience.clone());
        let Some(view) = self.views.at(&path) else { return };
        if let Some((id, _)) = &view.viewers {
            self.put_off(Chore::Seats(path.clone(), keys.clone(), id.cell(&[])));
        }
        for field in &view.fields {
            keys.push(field.name.into());
            self.render_field(&path, field, cells, &audience, &keys);
            keys.pop();
        }
    }

    fn put(&mut self, keys: &[CompactString], value: Option<Vec<u8>>, audience: Audience) {
        self.spent += 1 + value.as_ref().map_or(0, Vec::len) / ENTRY_BYTES;
        self.cache.put(keys, value, audience);
    }

    /// The view and the cells of a context whose rendering has been begun.
    fn begun(&self, path: &Path) -> (&'a KindView, &'a Cells) {
        self.views.at(path).zip(cells_of(self.parts, path)).expect("the parts stay as they are during a rendering")
    }

    fn render_seats(&mut self, path: Path, keys: Vec<CompactString>, from: &[u8]) {
        let (view, cells) = self.begun(&path);
        let rule @ (id, _) = view.viewers.as_ref().expect("only a viewers' map has seats");
        for (key, value) in cells.scan_from(from).take_while(|(key, _)| key.starts_with(&id.prefix())) {
            if self.spent > SLICE_ENTRIES {
                return self.put_off(Chore::Seats(path, keys, key.into()));
            }
            self.spent += 1;
            self.render_seat(&path, &keys, rule, &key[size_of::<FieldId>()..], Some(value));
        }
    }

    fn render_members(&mut self, path: Path, mut keys: Vec<CompactString>, from: &[u8]) {
        let (view, cells) = self.begun(&path);
        let field = view.fields.iter().find(|field| keys.last().is_some_and(|name| name == field.name));
        let (field, audience) = field.zip(self.cache.audience_of(&keys)).expect("the collection has been put");
        let prefix = FieldId::of(field.name).prefix();
        for (key, value) in cells.scan_from(from).take_while(|(key, _)| key.starts_with(&prefix)) {
            if self.spent > SLICE_ENTRIES {
                return self.put_off(Chore::Members(path, keys, key.into()));
            }
            self.put_member(
                &path,
                self.show(&path, field, cells, &key[prefix.len()..], Some(value)),
                &audience,
                &mut keys,
            );
        }
    }

    fn list_children(&mut self, path: Path, keys: Vec<CompactString>, kind: &'static str, after: Option<Path>) {
        let parts = self.parts;
        let own = path.lineage().find_map(|top| parts.get(top)).expect("the context's cells are in a part");
        let mut children: Vec<_> =
            children_in(own.pages(), &path, kind, after.as_ref()).take(CHILDREN_AT_ONCE).collect();
        match children.get(CHILDREN_AT_ONCE - 1) {
            Some(&last) => self.put_off(Chore::Children(path, keys.clone(), kind, Some(last.clone()))),
            None => children.extend(children_in(parts, &path, kind, None)),
        }
        for child in children {
            let name = child.last().map_or("", |(_, name)| name).into();
            self.put_off(Chore::Context(child.clone(), [&keys[..], &[name]].concat()));
        }
    }

    fn render_field(
        &mut self,
        path: &Path,
        field: &ViewField,
        cells: &Cells,
        context: &Audience,
        keys: &[CompactString],
    ) {
        let target = || path.last().map(|(_, name)| Group::named(name)).into_iter().collect();
        // The mirrored context's own viewers are checked as a mirror opens, and its rule may admit others.
        let place = &keys[..keys.len() - 1];
        let is_kept = !place.is_empty() && field.audience != schema::Audience::All && self.views.has_viewers(path);
        let audience = context.narrowed(is_kept.then(|| vec![Group::seated_at(place)]));
        let audience = self.narrowed(&audience, (field.audience == schema::Audience::Target).then(target), path, keys);
        let id = FieldId::of(field.name);
        if let ViewShape::Value(_) = field.shape {
            return match self.show(path, field, cells, &[], cells.get(&id.prefix())) {
                Some(shown) => self.put(keys, Some(shown.value), self.narrowed(&audience, shown.groups, path, keys)),
                None => self.spent += self.cache.remove(keys, 1),
            };
        }
        self.put(keys, None, audience);
        self.put_off(match field.shape {
            ViewShape::Children(kind) => Chore::Children(path.clone(), keys.to_vec(), kind, None),
            _ => Chore::Members(path.clone(), keys.to_vec(), id.cell(&[])),
        });
    }

    fn put_member(&mut self, path: &Path, shown: Option<Shown>, audience: &Audience, keys: &mut Vec<CompactString>) {
        let Some(Shown { member, value, groups }) = shown else { return self.spent += 1 };
        keys.push(member);
        self.put(keys, Some(value), self.narrowed(audience, groups, path, keys));
        keys.pop();
    }

    fn remove_member(&mut self, member: CompactString, keys: &mut Vec<CompactString>) {
        keys.push(member);
        self.spent += self.cache.remove(keys, 1);
        keys.pop();
    }

    /// Renders single cells of a context whose audience is as it was.
    fn render_cells(
        &mut self,
        path: &Path,
        view: &KindView,
        cells: &Cells,
        changed: &Changed,
        keys: &mut Vec<CompactString>,
    ) {
        let context = self.cache.audience_of(keys).expect("the context is in the cache");
        let of_field = |id: FieldId| {
            let all = changed.cells.iter().filter_map(|(key, old)| Some((FieldId::split(key)?, key, old.as_deref())));
            all.filter(move |((its, _), ..)| *its == id).map(|((_, member), key, old)| (member, old, cells.get(key)))
        };
        if let Some(rule @ (id, _)) = &view.viewers {
            for (name, _, value) in of_field(*id) {
                self.render_seat(path, keys, rule, name, value);
            }
        }
        for field in &view.fields {
            let changes = of_field(FieldId::of(field.name));
            if changes.clone().next().is_none() {
                continue;
            }
            keys.push(field.name.into());
            if let ViewShape::Map(_) | ViewShape::Recent(..) = field.shape {
                for (key, old, new) in changes.clone() {
                    for member in self.dropped(field, key, old, new) {
                        self.remove_member(member, keys);
                    }
                }
                let audience = self.cache.audience_of(keys).expect("a collection is in the cache with its context");
                for (key, _, new) in changes {
                    self.put_member(path, self.show(path, field, cells, key, new), &audience, keys);
                }
            } else {
                self.render_field(path, field, cells, &context, keys);
            }
            keys.pop();
        }
    }

    /// The members of a collection that may have gone when this cell of it changed.
    fn dropped(&self, field: &ViewField, key: &[u8], old: Option<&[u8]>, new: Option<&[u8]>) -> Vec<CompactString> {
        match field.shape {
            ViewShape::Recent(kept, _) if key.is_empty() => {
                let (old, new) = (count_of(old), count_of(new));
                (old.saturating_sub(kept) + 1..=new.saturating_sub(kept).min(old))
                    .map(|n| n.to_compact_string())
                    .collect()
            }
            _ => {
                let shown = code_for(field, key, old).and_then(|show| self.read(|| show(key, old, &|_| true)));
                Vec::from_iter(shown.map(|shown| shown.member))
            }
        }
    }

    fn render_seat(
        &mut self,
        path: &Path,
        place: &[CompactString],
        rule: &(FieldId, GroupsOfCell),
        name: &[u8],
        value: Option<&[u8]>,
    ) {
        let groups = value.and_then(|value| self.groups_of(path, rule, Some(value)));
        self.cache.set_seat(place, &String::from_utf8_lossy(name), groups);
    }

    /// Runs the application's code on a cell that has something to show.
    fn read<T>(&self, code: impl FnOnce() -> Option<T>) -> Option<T> {
        let read = catch_unwind(AssertUnwindSafe(code)).ok()?;
        self.has_met_unreadable.update(|has_met| has_met || read.is_none());
        read
    }

    fn is_declared(&self, path: &Path, field: FieldId, passed_over: &PassedOver) -> bool {
        self.views.members.declared(path, field).lacks(passed_over).is_none()
    }

    fn groups_of(
        &self,
        path: &Path,
        (id, groups): &(FieldId, GroupsOfCell),
        value: Option<&[u8]>,
    ) -> Option<Vec<Group>> {
        self.read(|| groups(value, &|members| self.is_declared(path, *id, members)))
    }

    fn show(&self, path: &Path, field: &ViewField, cells: &Cells, key: &[u8], value: Option<&[u8]>) -> Option<Shown> {
        let show = code_for(field, key, value)?;
        let shown =
            self.read(|| show(key, value, &|members| self.is_declared(path, FieldId::of(field.name), members)))?;
        // A build that kept more entries may have left some.
        if let ViewShape::Recent(kept, _) = field.shape {
            let count = count_of(cells.get(&FieldId::of(field.name).prefix()));
            shown.member.parse().ok().filter(|number: &u64| *number > count.saturating_sub(kept))?;
        }
        Some(shown)
    }
}

fn count_of(cell: Option<&[u8]>) -> u64 {
    read_counter(cell).and_then(|count| count.try_into().ok()).unwrap_or(0)
}

/// What shows a cell, if it has anything to show.
fn code_for<'a>(field: &'a ViewField, key: &[u8], value: Option<&[u8]>) -> Option<&'a Show> {
    match &field.shape {
        ViewShape::Value(show) => Some(show),
        ViewShape::Recent(..) if key.is_empty() => None,
        ViewShape::Map(show) | ViewShape::Recent(_, show) => value.map(|_| show),
        ViewShape::Children(_) => None,
    }
}
