//! Brings a cache in line with the cells that have changed. This is the only place where the application's code runs for a
//! view. A cell at which it panics is hidden. One that it can't read is reported, and the view is then not shown at all.
//!
//! A rendering is a stack of [`Chore`]s, so that it can stop after a slice. The pages stay as they are until it ends.

use std::cell::Cell;
use std::collections::btree_map;
use std::panic::{AssertUnwindSafe, catch_unwind};

use compact_str::{CompactString, ToCompactString};
use loom_builds::PassedOver;
use loom_layout::layout::FieldId;
use loom_layout::layout::{Key, read_counter};
use loom_pages::Cells;
use loom_protocol::{Path, schema};

use super::cache::{Audience, Gate, ViewCache};
use super::contents::{Changed, ChangedCells, Dirty};
use super::effort::Effort;
use super::pages::Pages;
use super::spec::{Group, GroupsOfCell, KindView, Show, Shown, ViewField, ViewShape, Views};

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
    /// Removes the members that a context's changed cells have held, from this cell on. Some come back in other cells.
    Dropped(Path, Vec<CompactString>, ChangedCells, Key),
    /// Then renders what those cells hold now.
    Cells(Path, Vec<CompactString>, ChangedCells),
    /// A context's children of this kind, after this one.
    Children(Path, Vec<CompactString>, &'static str, Option<Path>),
}

impl Rendering {
    pub(super) fn of(dirty: Dirty) -> Self {
        Self(vec![Chore::Changes(dirty.into_iter())])
    }
}

pub(super) struct Renderer<'a> {
    pub(super) views: &'a Views,
    /// The mirrored context.
    pub(super) context: &'a Path,
    pub(super) pages: &'a Pages,
    pub(super) cache: &'a mut ViewCache,
    pub(super) has_met_unreadable: &'a Cell<bool>,
    pub(super) rendering: &'a mut Rendering,
    pub(super) effort: &'a mut Effort,
}

impl<'a> Renderer<'a> {
    /// Renders a slice, and returns whether that was the last.
    pub(super) fn render_some(&mut self) -> bool {
        while !self.effort.is_spent()
            && let Some(chore) = self.rendering.0.pop()
        {
            self.effort.spend(1);
            match chore {
                Chore::Changes(dirty) => self.render_next_change(dirty),
                Chore::Context(path, keys) => self.render_context(path, keys),
                Chore::Seats(path, keys, from) => self.render_seats(path, keys, &from),
                Chore::Members(path, keys, from) => self.render_members(path, keys, &from),
                Chore::Dropped(path, keys, changed, from) => self.remove_dropped(path, keys, changed, from),
                Chore::Cells(path, keys, changed) => self.render_cells(path, keys, changed),
                Chore::Children(path, keys, kind, after) => self.render_next_child(path, keys, kind, after),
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
        let Some(keys) = self.keys_of(&path) else { return };
        let audience = self.audience(&path, &keys).filter(|_| !changed.is_whole && self.views.at(&path).is_some());
        if audience.is_some() && self.cache.audience_of(&keys) == audience {
            self.remove_dropped(path, keys, changed.cells, Key::new());
        } else {
            self.render_context(path, keys);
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
        let cells = self.pages.of_context(path)?;
        let Some((name, field)) = keys.split_last() else { return Some(Audience::default()) };
        let (owner, audience) = (path.parent()?, self.cache.audience_of(field)?);
        let marked =
            self.views.at(&owner)?.fields.iter().find(|it| field.last().is_some_and(|name| name == it.name))?;
        let by_name = match &marked.shape {
            ViewShape::Children(_, Some(groups)) => Some(self.read(|| Some(groups(name))).unwrap_or_default()),
            _ => None,
        };
        let audience = self.narrowed(&audience, marked.applied(by_name), Gate::Member, &owner, keys);
        let rule = self.views.at(path).and_then(|view| view.groups.as_ref());
        let groups = rule.map(|rule| self.groups_of(path, rule, cells.get(&rule.0.prefix())).unwrap_or_default());
        Some(self.narrowed(&audience, groups, Gate::Member, &owner, keys))
    }

    /// Those of `audience` who are in one of the `groups` that a rule of the context at `path` has given. Their seats in the nearest
    /// context that has viewers decide that, as they do in that context's own mirror. `keys` lead to the entry that the rule is for.
    fn narrowed(
        &self,
        audience: &Audience,
        groups: Option<Vec<Group>>,
        gate: Gate,
        path: &Path,
        keys: &[CompactString],
    ) -> Audience {
        let Some(groups) = groups else { return audience.clone() };
        let kinds = path.segments().skip(self.context.segments().count()).map(|(kind, _)| kind);
        let has_viewers = |kind| self.views.of_kind(kind).is_some_and(|view| view.viewers.is_some());
        let nearest = kinds.zip(1..).filter(|(kind, _)| has_viewers(kind)).last();
        let place = &keys[..nearest.map_or(0, |(_, depth)| 2 * depth)];
        if place.is_empty() {
            return audience.narrowed(Some(groups), gate, keys);
        }
        let placed = groups.into_iter().flat_map(|group| [group.in_person(), Some(group.at(place))]);
        audience.narrowed(Some(placed.flatten().collect()), gate, keys)
    }

    fn render_context(&mut self, path: Path, mut keys: Vec<CompactString>) {
        let most = self.effort.left();
        let removed = self.cache.remove(&keys, most) + self.cache.seats.clear(&keys, most);
        self.effort.spend(removed);
        if removed >= most {
            return self.put_off(Chore::Context(path, keys));
        }
        let (Some(audience), Some(cells)) = (self.audience(&path, &keys), self.pages.of_context(&path)) else { return };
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
        self.effort.spend_on_value(value.as_ref().map_or(0, Vec::len));
        self.effort.spend(audience.groups_at(keys).count());
        self.cache.put(keys, value, audience);
    }

    /// The view and the cells of a context whose rendering has been begun.
    fn begun(&self, path: &Path) -> (&'a KindView, &'a Cells) {
        self.views.at(path).zip(self.pages.of_context(path)).expect("the pages stay as they are during a rendering")
    }

    fn render_seats(&mut self, path: Path, keys: Vec<CompactString>, from: &[u8]) {
        let (view, cells) = self.begun(&path);
        let rule @ (id, _) = view.viewers.as_ref().expect("only a viewers' map has seats");
        for (key, value) in cells.scan_from(from).take_while(|(key, _)| key.starts_with(&id.prefix())) {
            if self.effort.is_spent() {
                return self.put_off(Chore::Seats(path, keys, key.into()));
            }
            self.effort.spend(1);
            self.render_seat(&path, &keys, rule, &key[size_of::<FieldId>()..], Some(value));
        }
    }

    fn render_members(&mut self, path: Path, mut keys: Vec<CompactString>, from: &[u8]) {
        let (view, cells) = self.begun(&path);
        let field = view.fields.iter().find(|field| keys.last().is_some_and(|name| name == field.name));
        let (field, audience) = field.zip(self.cache.audience_of(&keys)).expect("the collection has been put");
        let prefix = FieldId::of(field.name).prefix();
        for (key, value) in cells.scan_from(from).take_while(|(key, _)| key.starts_with(&prefix)) {
            if self.effort.is_spent() {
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

    fn render_next_child(&mut self, path: Path, keys: Vec<CompactString>, kind: &'static str, after: Option<Path>) {
        let Some(child) = self.pages.next_child(&path, kind, after.as_ref()) else { return };
        let place = [&keys[..], &[child.last().map_or("", |(_, name)| name).into()]].concat();
        self.put_off(Chore::Children(path, keys, kind, Some(child.clone())));
        self.render_context(child.clone(), place);
    }

    fn render_field(
        &mut self,
        path: &Path,
        field: &ViewField,
        cells: &Cells,
        context: &Audience,
        keys: &[CompactString],
    ) {
        // A seat may put anybody in the target's group of one, so that group would not do.
        let target = || path.last().and_then(|(_, name)| Group::named(name).in_person()).into_iter().collect();
        // The mirrored context's own viewers are checked as a mirror opens, and its rule may admit others.
        let place = &keys[..keys.len() - 1];
        let is_kept = !place.is_empty() && field.audience != schema::Audience::All && self.views.has_viewers(path);
        let audience = context.narrowed(is_kept.then(|| vec![Group::seated_at(place)]), Gate::Field, keys);
        let audience = audience.narrowed((field.audience == schema::Audience::Target).then(target), Gate::Field, keys);
        let id = FieldId::of(field.name);
        if let ViewShape::Value(_) = field.shape {
            return match self.show(path, field, cells, &[], cells.get(&id.prefix())) {
                Some(shown) => {
                    self.put(keys, Some(shown.value), self.narrowed(&audience, shown.groups, Gate::Field, path, keys))
                }
                None => self.effort.spend(self.cache.remove(keys, 1)),
            };
        }
        self.put(keys, None, audience);
        self.put_off(match field.shape {
            ViewShape::Children(kind, _) => Chore::Children(path.clone(), keys.to_vec(), kind, None),
            _ => Chore::Members(path.clone(), keys.to_vec(), id.cell(&[])),
        });
    }

    fn put_member(&mut self, path: &Path, shown: Option<Shown>, audience: &Audience, keys: &mut Vec<CompactString>) {
        let Some(Shown { member, value, groups }) = shown else { return self.effort.spend(1) };
        keys.push(member);
        self.put(keys, Some(value), self.narrowed(audience, groups, Gate::Member, path, keys));
        keys.pop();
    }

    fn remove_member(&mut self, member: CompactString, keys: &mut Vec<CompactString>) {
        keys.push(member);
        self.effort.spend(self.cache.remove(keys, 1));
        keys.pop();
    }

    /// Begins to render single cells of a context whose audience is as it was.
    fn remove_dropped(&mut self, path: Path, mut keys: Vec<CompactString>, changed: ChangedCells, from: Key) {
        let (view, cells) = self.begun(&path);
        let mut rest = changed.range::<Key, _>(from..).peekable();
        while let Some((key, old)) = rest.next_if(|_| !self.effort.is_spent()) {
            self.effort.spend_on_value(old.as_ref().map_or(0, Vec::len));
            let (id, member) = FieldId::split(key).expect("only the cells of fields are noted");
            let Some(field) = view.field(id).filter(|field| is_collection(field)) else { continue };
            keys.push(field.name.into());
            for member in self.dropped(field, member, old.as_deref(), cells.get(key)) {
                self.remove_member(member, &mut keys);
            }
            keys.pop();
        }
        match rest.next().map(|(key, _)| key.clone()) {
            Some(next) => self.put_off(Chore::Dropped(path, keys, changed, next)),
            None => self.render_cells(path, keys, changed),
        }
    }

    fn render_cells(&mut self, path: Path, mut keys: Vec<CompactString>, mut changed: ChangedCells) {
        let (view, cells) = self.begun(&path);
        let context = self.cache.audience_of(&keys).expect("the context is in the cache");
        while !self.effort.is_spent()
            && let Some((key, _)) = changed.pop_first()
        {
            self.effort.spend(1);
            let (id, member) = FieldId::split(&key).expect("only the cells of fields are noted");
            if let Some(rule) = view.viewers.as_ref().filter(|(its, _)| *its == id) {
                self.render_seat(&path, &keys, rule, member, cells.get(&key));
            }
            let Some(field) = view.field(id) else { continue };
            keys.push(field.name.into());
            if is_collection(field) {
                let audience = self.cache.audience_of(&keys).expect("a collection is in the cache with its context");
                self.put_member(&path, self.show(&path, field, cells, member, cells.get(&key)), &audience, &mut keys);
            } else {
                self.render_field(&path, field, cells, &context, &keys);
            }
            keys.pop();
        }
        if !changed.is_empty() {
            self.put_off(Chore::Cells(path, keys, changed));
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
        self.effort.spend(groups.as_ref().map_or(0, Vec::len));
        self.cache.seats.set(place, &String::from_utf8_lossy(name), groups);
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
        let may_pass_over = |members: &PassedOver| {
            let id = FieldId::of(field.name);
            self.is_declared(path, id, members) && self.views.may_show_without(path, id, members)
        };
        let shown = self.read(|| show(key, value, &may_pass_over))?;
        // A build that kept more entries may have left some.
        if let ViewShape::Recent(kept, _) = field.shape {
            let count = count_of(cells.get(&FieldId::of(field.name).prefix()));
            shown.member.parse().ok().filter(|number: &u64| *number > count.saturating_sub(kept))?;
        }
        Some(Shown { groups: field.applied(shown.groups), ..shown })
    }
}

fn is_collection(field: &ViewField) -> bool {
    matches!(field.shape, ViewShape::Map(_) | ViewShape::Recent(..))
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
        ViewShape::Children(..) => None,
    }
}
