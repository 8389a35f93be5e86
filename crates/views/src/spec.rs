//! What an application has marked as visible, in a form that needs none of its types.

use std::collections::BTreeSet;
use std::sync::Arc;

use compact_str::CompactString;
use loom_builds::{Builds, PassedOver, StoredMembers, UnknownMembers, has_key_among};
use loom_layout::layout::FieldId;
use loom_layout::layout::Key;
use loom_layout::message::view_stream::{KindPlan, Plan};
use loom_protocol::schema::{Audience, Kind, ROOT};
use loom_protocol::{Encoding, Path, Payload};
use serde::Serialize;
use smallvec::SmallVec;

/// Any small value, by which entries and viewers find each other: a viewer sees an entry if they share a group.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Group(SmallVec<[u8; 24]>);

impl Group {
    /// The group that `value` stands for, such as a team or a square of a grid. Values that encode alike are one group.
    ///
    /// # Panics
    /// If the value's own `Serialize` fails.
    pub fn of(value: impl Serialize) -> Self {
        Self(Payload::from_value(Encoding::Binary, &value).expect("a group can be encoded").bytes.into())
    }

    /// The group of one: the subject that has this name. Every caller is in its own.
    pub fn named(name: impl AsRef<str>) -> Self {
        Self(std::iter::once(UNUSED_MARKER).chain(name.as_ref().bytes()).collect())
    }

    /// The name, if this is a [group of one](Self::named).
    pub fn name(&self) -> Option<&str> {
        str::from_utf8(self.0.strip_prefix(&[UNUSED_MARKER])?).ok()
    }

    /// For a group of one, the same subject wherever it is seated or not. No seat gives that group to another.
    pub(super) fn in_person(&self) -> Option<Self> {
        Some(Self([UNUSED_MARKER, NO_TEXT - 1].into_iter().chain(self.name()?.bytes()).collect()))
    }

    /// The group of all who have a seat in the viewers' map of the context at this `place` in a view.
    pub(super) fn seated_at(place: &[CompactString]) -> Self {
        let keys = place.iter().flat_map(|key| key.bytes().chain(*b"/"));
        Self([UNUSED_MARKER, NO_TEXT].into_iter().chain(keys).chain([NO_TEXT]).collect())
    }

    /// This group as the seats at `place` know it. A child's groups are not its owner's, though they encode alike.
    pub(super) fn at(mut self, place: &[CompactString]) -> Self {
        if !place.is_empty() {
            self.0.insert_from_slice(0, &Self::seated_at(place).0);
        }
        self
    }
}

/// No MessagePack value starts with this.
const UNUSED_MARKER: u8 = 0xc1;
/// No text has this, or the byte below it.
const NO_TEXT: u8 = 0xff;

/// Says whether some build has declared each member that the reader of a cell has passed over. If not, the cell can't be read.
pub type IsDeclared<'a> = &'a dyn Fn(&PassedOver) -> bool;

/// The groups that a stored value gives, or that its default gives. None if it can't be read.
pub type GroupsOfCell = Arc<dyn Fn(Option<&[u8]>, IsDeclared<'_>) -> Option<Vec<Group>> + Send + Sync>;

/// The groups that see the child with this name.
pub(super) type GroupsOfName = Arc<dyn Fn(&str) -> Vec<Group> + Send + Sync>;

/// Shows a cell, given its key within its field and its value. None if it can't be read.
pub(super) type Show = Arc<dyn Fn(&[u8], Option<&[u8]>, IsDeclared<'_>) -> Option<Shown> + Send + Sync>;

/// A cell as clients see it.
pub struct Shown {
    /// Its key in its collection. It is empty for a value.
    pub member: CompactString,
    /// MessagePack.
    pub value: Vec<u8>,
    /// Who sees it, if not everybody who sees the field. All cells of a collection have groups, or none has.
    pub groups: Option<Vec<Group>>,
}

/// A field that is marked as visible.
#[derive(Clone)]
pub struct ViewField {
    /// Its name.
    pub name: &'static str,
    /// Who sees it. For groups, its shape says which.
    pub audience: Audience,
    /// What it holds.
    pub shape: ViewShape,
}

impl ViewField {
    /// The groups that see an entry, given those that its function has `found`. None stands for all who see the field. If the audience
    /// needs groups and nothing has given any, nobody sees the entry.
    pub(super) fn applied(&self, found: Option<Vec<Group>>) -> Option<Vec<Group>> {
        match self.audience {
            Audience::Nobody => Some(Vec::new()),
            Audience::Groups => Some(found.unwrap_or_default()),
            Audience::Target | Audience::Everybody | Audience::All => found,
        }
    }
}

/// What a visible field holds.
#[derive(Clone)]
pub enum ViewShape {
    /// One cell, which has a default.
    Value(Show),
    /// A cell for each key.
    Map(Show),
    /// A count, and a ring of cells that shows the last so many entries by their numbers.
    Recent(u64, Show),
    /// The children of this kind, and the groups that each one's name gives, if not everybody sees them.
    Children(&'static str, Option<GroupsOfName>),
}

/// The view of one kind of context.
#[derive(Clone, Default)]
pub struct KindView {
    /// The version of its state that this build can show.
    pub version: u32,
    /// What is marked.
    pub fields: Vec<ViewField>,
    /// The map whose keys may mirror it, each in the groups that its value gives.
    pub viewers: Option<(FieldId, GroupsOfCell)>,
    /// The value that says who sees the context in its owner's view.
    pub groups: Option<(FieldId, GroupsOfCell)>,
}

impl KindView {
    /// Stands for the version if a build can't tell who may see what. All state is newer than that, so none is shown.
    const NO_VERSION: u32 = 0;

    /// Hides what a build with `other` hides. `is_nested` tells whether an owner's view shows this one.
    fn narrow(&mut self, other: &Kind, is_nested: bool) {
        let mut needs_their_code =
            (other.grouped && self.groups.is_none()) || (is_nested && other.has_viewers && self.viewers.is_none());
        self.fields.retain_mut(|field| {
            match other.audiences.get(field.name).filter(|theirs| !theirs.includes(field.audience)) {
                Some(Audience::Nobody) => return false,
                Some(Audience::Target) => field.audience = Audience::Target,
                Some(Audience::Everybody) if other.has_viewers => field.audience = Audience::Everybody,
                Some(Audience::Everybody) => {}
                Some(_) => needs_their_code = true,
                None => {}
            }
            true
        });
        if needs_their_code {
            self.version = Self::NO_VERSION;
        }
    }

    /// Takes a value of the field `id` to be unreadable if it has one of these `keys`.
    fn shun(&mut self, id: FieldId, keys: &BTreeSet<String>) {
        let is_clear = {
            let keys = keys.clone();
            move |value: Option<&[u8]>| value.is_none_or(|value| !has_key_among(value, &keys))
        };
        for field in self.fields.iter_mut().filter(|field| FieldId::of(field.name) == id) {
            if let ViewShape::Value(show) | ViewShape::Map(show) | ViewShape::Recent(_, show) = &mut field.shape {
                let (inner, is_clear) = (show.clone(), is_clear.clone());
                *show =
                    Arc::new(move |key, value, is_declared| is_clear(value).then(|| inner(key, value, is_declared))?);
            }
        }
        for (_, groups) in self.viewers.iter_mut().chain(&mut self.groups).filter(|(field, _)| *field == id) {
            let (inner, is_clear) = (groups.clone(), is_clear.clone());
            *groups = Arc::new(move |value, is_declared| is_clear(value).then(|| inner(value, is_declared))?);
        }
    }

    fn cells(&self) -> impl Iterator<Item = FieldId> {
        let stored = self.fields.iter().filter(|field| !matches!(field.shape, ViewShape::Children(..)));
        let rules = self.viewers.iter().chain(&self.groups).map(|(id, _)| *id);
        stored.map(|field| FieldId::of(field.name)).chain(rules)
    }

    pub(super) fn field(&self, id: FieldId) -> Option<&ViewField> {
        self.fields.iter().find(|field| FieldId::of(field.name) == id)
    }

    pub(super) fn children(&self) -> impl Iterator<Item = (&ViewField, &'static str)> {
        self.fields.iter().filter_map(|field| match field.shape {
            ViewShape::Children(kind, _) => Some((field, kind)),
            _ => None,
        })
    }
}

/// The views of an application.
#[derive(Clone, Default)]
pub struct Views {
    /// The root's kind is written as empty text, as in its path.
    kinds: Vec<(&'static str, KindView)>,
    /// The keys with which values are [not shown](Self::minding).
    shunned: Vec<(&'static str, FieldId, BTreeSet<String>)>,
    pub(super) members: Arc<StoredMembers>,
    /// The members that a running build would show, and this one can't.
    pub(super) shown_elsewhere: Vec<(&'static str, FieldId, UnknownMembers)>,
    /// The kinds whose rule for mirrors a later build has changed.
    outdated: Vec<&'static str>,
}

impl Views {
    /// The field that holds the version of a context's state. It is absent for version 1.
    pub const VERSION_FIELD: FieldId = loom_layout::layout::VERSION_FIELD;

    /// Adds the view of a kind, or with empty text the root's. One that marks nothing need not be added.
    pub fn add(&mut self, kind: &'static str, view: KindView) {
        if view.cells().next().is_some() || !view.fields.is_empty() {
            self.kinds.push((kind, view));
        }
    }

    /// Each kind with its view.
    pub fn kinds_mut(&mut self) -> impl Iterator<Item = (&'static str, &mut KindView)> {
        self.kinds.iter_mut().map(|(kind, view)| (*kind, view))
    }

    /// These views without what other builds hide. Nothing tells which of two builds is the later, so while both are running, a
    /// field that has lost its mark is hidden at once, and one that has got a mark is not shown yet.
    pub fn narrowed(&self, running: &[Kind]) -> Self {
        let mut views = self.clone();
        for (kind, view) in &mut views.kinds {
            let name = if kind.is_empty() { ROOT } else { kind };
            let is_nested = self.kinds.iter().any(|(_, owner)| owner.children().any(|(_, child)| child == name));
            running.iter().filter(|other| other.name == name).for_each(|other| view.narrow(other, is_nested));
        }
        views
    }

    /// These views, in which a value can't be read if another build has written a member under a name that this one would miss,
    /// or if it has a member that no build has declared. Nothing is shown by a rule that a later build has changed.
    #[must_use]
    pub fn minding(mut self, builds: &Builds) -> Self {
        self.members = builds.members.clone();
        for (kind, view) in &mut self.kinds {
            let name = if kind.is_empty() { ROOT } else { *kind };
            self.outdated.extend(builds.outdated.cover_mirror(name).then_some(*kind));
            if builds.outdated.cover_groups(name) {
                view.version = KindView::NO_VERSION;
            }
            self.shown_elsewhere.extend(builds.ahead_elsewhere(name).map(|(id, members)| (*kind, id, members.clone())));
            for (id, keys) in builds.respelled(name) {
                view.shun(id, keys);
                self.shunned.push((kind, id, keys.clone()));
            }
        }
        self
    }

    /// Whether two [narrowings](Self::narrowed) of the same views have come out alike.
    pub fn shows_same(&self, other: &Self) -> bool {
        let marks = |view: &KindView| Vec::from_iter(view.fields.iter().map(|field| (field.name, field.audience)));
        (&self.shunned, &self.outdated) == (&other.shunned, &other.outdated)
            && self
                .kinds
                .iter()
                .zip(&other.kinds)
                .all(|((_, a), (_, b))| a.version == b.version && marks(a) == marks(b))
    }

    /// Whether a value that has been read without these members may be shown. It may not while another node would show more of it.
    pub(super) fn may_show_without(&self, context: &Path, field: FieldId, passed_over: &PassedOver) -> bool {
        let place = (context.last().map_or("", |(kind, _)| kind), field);
        !self.shown_elsewhere.iter().any(|(kind, id, members)| (*kind, *id) == place && members.are_lacked(passed_over))
    }

    pub(super) fn has_outdated_rule(&self, context: &Path) -> bool {
        self.outdated.contains(&context.last().map_or("", |(kind, _)| kind))
    }

    /// Whether the state of this context has a say in who may mirror it.
    pub(super) fn has_viewers(&self, context: &Path) -> bool {
        self.at(context).is_some_and(|view| view.viewers.is_some())
    }

    pub(super) fn at(&self, context: &Path) -> Option<&KindView> {
        self.of_kind(context.last().map_or("", |(kind, _)| kind))
    }

    pub(super) fn of_kind(&self, kind: &str) -> Option<&KindView> {
        self.kinds.iter().find(|(name, _)| *name == kind).map(|(_, view)| view)
    }

    /// What shards must copy. They are told, since they may run another build.
    pub(super) fn plan(&self) -> Plan {
        let plan_of = |(kind, view): &(&str, KindView)| KindPlan {
            kind: (*kind).into(),
            fields: view.cells().chain([Self::VERSION_FIELD]).map(FieldId::number).collect(),
            children: view.children().map(|(_, kind)| kind.into()).collect(),
            cells: Vec::new(),
        };
        Plan(self.kinds.iter().map(plan_of).collect())
    }

    /// The key of a name's cell in the viewers' map of `context`.
    pub(super) fn seat_cell(&self, context: &Path, name: &str) -> Option<Key> {
        Some(self.at(context)?.viewers.as_ref()?.0.cell(name.as_bytes()))
    }

    /// What a shard must copy to tell whether `context` has any of these cells.
    pub(super) fn plan_for_cells(context: &Path, cells: &BTreeSet<Key>) -> Plan {
        Plan(vec![KindPlan {
            kind: context.last().map_or("", |(kind, _)| kind).into(),
            fields: vec![Self::VERSION_FIELD.number()],
            children: Vec::new(),
            cells: cells.iter().map(|key| key.to_vec().into()).collect(),
        }])
    }
}
