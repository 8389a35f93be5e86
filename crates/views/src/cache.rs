//! A rendered view with its recent past, from which each caller's changes are picked.
//!
//! The view is kept flat, as one entry for each member at any depth. A mirror needs no state of its own but the stamp of
//! its copy, and one operation serves a keen client, a slow one and one that returns: what has changed since that stamp?

mod audience;
mod differences;
mod entries;
mod keys;
mod seats;

use std::borrow::Cow;
use std::cell::{Cell, OnceCell, RefCell, RefMut};
use std::collections::btree_map::{Entry as Place, Range};
use std::collections::vec_deque::Iter;
use std::collections::{BTreeMap, VecDeque};
use std::iter::Take;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use compact_str::CompactString;
use loom_protocol::{CallError, Caller, Change, Encoding, ErrorCode, Path, Payload, Role, Stamp, name_of_subject};
use loom_units::Moment;

use self::audience::Sight;
pub(super) use self::audience::{Audience, Gate};
use self::differences::Differences;
pub use self::differences::SplitChanges;
use self::entries::{Entries, Entry};
use self::keys::Keys;
use self::seats::{Groups, GroupsByName, NO_GROUPS, Seats, toggle};
use super::deferred_drop::DeferredDrop;
use super::spec::{Group, Views};

/// How long a copy may be behind, and how many changes, before it gets a snapshot.
const HISTORY: Duration = Duration::from_secs(30);
const MAX_HISTORY_BYTES: usize = 4 << 20;
/// What an entry takes beside its value.
const ENTRY_BYTES: usize = 256;
/// The same for a seat, and for a group in an index.
const SEAT_BYTES: usize = 2 * ENTRY_BYTES;
const GROUP_BYTES: usize = 96;
/// An object that is new to a copy is sent as one value if it is no larger than this, and otherwise member by member.
const MAX_FOLDED_BYTES: usize = 16 << 10;
/// For how many different stamps the differences are kept.
const MAX_DIFFERENCES: usize = 16;
/// How many entries one slice of a [`Picking`] looks at.
const SLICE_ENTRIES: usize = 16 << 10;
/// A snapshot of up to so many entries is worked out at once, for all who need one. A larger one is picked in slices for each.
const MAX_SHARED_ENTRIES: usize = 3 * SLICE_ENTRIES;
const EMPTY_MAP: u8 = 0x80;

/// Whom a view is shown to.
#[derive(Clone, Debug)]
pub struct Viewer {
    /// The name of its subject, and the groups of that name. A server or an operator has none, and sees all.
    player: Option<(CompactString, [Group; 2])>,
    /// Whether it may mirror the context without being in the viewers' map.
    pub(super) is_admitted: bool,
}

impl Viewer {
    /// The viewer that a token stands for. `is_admitted` is the verdict of the context's rule.
    pub fn new(caller: &Caller, is_admitted: bool) -> Self {
        if caller.role >= Role::Server {
            return Self { player: None, is_admitted };
        }
        let name = name_of_subject(&caller.subject);
        let own = Group::named(&name);
        Self { player: Some((name, [own.in_person().expect("it is a group of one"), own])), is_admitted }
    }

    /// Its key in a viewers' map, if it is a player.
    pub fn name(&self) -> Option<&str> {
        self.player.as_ref().map(|(name, _)| name.as_str())
    }

    /// Refuses a viewer that no state could let in.
    pub fn check_chance(&self, views: &Views, context: &Path) -> Result<(), CallError> {
        if !self.is_admitted && !views.has_viewers(context) {
            Err(forbidden())
        } else if self.player.is_some() && views.has_outdated_rule(context) {
            Err(loom_builds::OutdatedRules::error())
        } else {
            Ok(())
        }
    }
}

pub(super) fn forbidden() -> CallError {
    CallError::new(ErrorCode::Forbidden, "this caller is not, or is no longer, among those who may mirror that context")
}

/// What one publication changed.
struct Step {
    stamp: Stamp,
    at: Moment,
    /// The entries as they were.
    before: BTreeMap<Keys, Option<Entry>>,
    /// The groups that names gained or lost.
    toggled: GroupsByName,
    bytes: usize,
}

/// One viewer's changes, as far as they have been picked. Nothing may be rendered until it is complete.
pub struct Picking {
    from: Option<Stamp>,
    to: Option<Stamp>,
    /// The last entry that has been looked at, and the last that has been removed.
    after: Option<Keys>,
    removed: Option<Keys>,
    changes: Vec<Arc<Change>>,
}

impl Picking {
    /// What has been picked.
    pub fn into_changes(self) -> Vec<Arc<Change>> {
        self.changes
    }
}

/// All that is marked in a context and its visible children, at one stamp.
#[derive(Default)]
pub struct ViewCache {
    entries: Entries,
    pub(super) seats: Seats,
    /// The last has the stamp of the entries.
    steps: VecDeque<Step>,
    history_bytes: usize,
    /// What the last so many steps have changed, worked out once for all the copies that have missed those.
    differences: RefCell<BTreeMap<usize, Differences>>,
    snapshot: OnceCell<Differences>,
    /// Whether a rendering has begun since the last step.
    is_in_flux: bool,
    /// What differs from the last step, as it was then.
    touched: BTreeMap<Keys, Option<Entry>>,
    /// How many entries have been looked at for single viewers.
    looks: Cell<usize>,
}

impl ViewCache {
    /// The stamp at which it was last published.
    pub fn stamp(&self) -> Option<Stamp> {
        self.steps.back().map(|step| step.stamp)
    }

    /// About how much memory it takes, without the values of its entries.
    pub(super) fn bytes(&self) -> usize {
        let entries = self.entries.len() * ENTRY_BYTES + self.entries.gates() * GROUP_BYTES;
        entries + self.seats.len() * SEAT_BYTES + self.history_bytes
    }

    /// Whether the mirrored context's own viewers' map has this viewer.
    pub(super) fn seats(&self, viewer: &Viewer) -> bool {
        has_own_seat(self.sight_of(viewer).seated)
    }

    /// How many entries have been looked at to pick changes, since this was last asked.
    pub fn take_looks(&self) -> usize {
        self.looks.take()
    }

    /// What makes a viewer's copy, which has the stamp `from`, equal to its view. If that stamp is not a recent one of this
    /// cache, the first change is a snapshot.
    pub fn changes_since(&self, viewer: &Viewer, from: Option<Stamp>) -> Vec<Arc<Change>> {
        let mut picking = self.begin_picking(from);
        while !self.pick_some(viewer, &mut picking) {}
        picking.changes
    }

    /// The same, unless they would take more than `limit` bytes, or more than one slice. Finding that out builds little.
    pub fn changes_within(&self, viewer: &Viewer, from: Option<Stamp>, limit: usize) -> Option<Vec<Arc<Change>>> {
        let mut picking = self.begin_picking(from);
        self.pick_slice(viewer, &mut picking, Some(limit))?.then_some(picking.changes)
    }

    /// Begins to do [`Self::changes_since`] in slices.
    pub fn begin_picking(&self, from: Option<Stamp>) -> Picking {
        Picking { from, to: self.stamp(), after: None, removed: None, changes: Vec::new() }
    }

    /// Picks the next slice, and returns whether it was the last.
    pub fn pick_some(&self, viewer: &Viewer, picking: &mut Picking) -> bool {
        self.pick_slice(viewer, picking, None).expect("there is no limit")
    }

    fn pick_slice(&self, viewer: &Viewer, picking: &mut Picking, limit: Option<usize>) -> Option<bool> {
        assert!(!self.is_in_flux && picking.to == self.stamp(), "a view is read only as it was published");
        let (now, (after, removed)) = (self.sight_of(viewer), (picking.after.take(), picking.removed.take()));
        let picker = |before| Picker { removed: removed.as_ref(), space: limit, ..Picker::new(self, (before, now)) };
        let Some((missed, toggled)) = self.missed_since(viewer, picking.from) else {
            let all = self.entries.seen(now, after.as_ref()).map(|(keys, entry)| (keys, None, Some(entry)));
            return picker(now).pick_slice(all, picking);
        };
        let before = Sight { toggled: &toggled, ..now };
        if toggled.is_empty() && are_few(missed.clone()) {
            let differences = self.differences(missed);
            return picker(before).pick_slice(differences.entries(), picking);
        }
        let regrouped = self.entries.regrouped((before, now), after.as_ref(), SLICE_ENTRIES + 1);
        let mut candidates = BTreeMap::from_iter(regrouped.into_iter().map(|(keys, entry)| (keys, Some(entry))));
        candidates.append(&mut as_they_were(missed, after.as_ref()));
        let candidates = candidates.into_iter().map(|(keys, before)| (keys, before, self.entries.get(keys)));
        picker(before).pick_slice(candidates, picking)
    }

    /// Does the work of [`Self::changes_since`] for a view that has other viewers. None if it takes more than one slice.
    pub fn split_changes_since(&self, viewer: &Viewer, from: Option<Stamp>) -> Option<SplitChanges> {
        assert!(!self.is_in_flux, "a view is read only as it was published");
        let now = self.sight_of(viewer);
        // After a great many changes, a snapshot is less work than to go through all of them for each viewer.
        if let Some((missed, toggled)) = self.missed_since(viewer, from).filter(|(missed, _)| are_few(missed.clone())) {
            let sights = (Sight { toggled: &toggled, ..now }, now);
            let regrouped = self.entries.regrouped(sights, None, SLICE_ENTRIES + 1);
            (regrouped.len() <= SLICE_ENTRIES).then(|| self.differences(missed).split_for(self, sights, regrouped))
        } else if self.entries.len() <= MAX_SHARED_ENTRIES {
            Some(self.snapshot.get_or_init(|| Differences::from_nothing(self)).split_for(self, (now, now), Vec::new()))
        } else {
            Some(SplitChanges { own: self.changes_within(viewer, None, usize::MAX)?, ..SplitChanges::default() })
        }
    }

    /// The steps after the stamp `from`, and the groups that the viewer has gained or lost in them. None if it needs a snapshot.
    fn missed_since(&self, viewer: &Viewer, from: Option<Stamp>) -> Option<(Iter<'_, Step>, Cow<'_, Groups>)> {
        let missed = self.steps.range(self.steps.binary_search_by_key(&from?, |step| step.stamp).ok()? + 1..);
        let mut each = missed.clone().filter_map(|step| step.toggled.get(viewer.name()?));
        let mut toggled = Cow::Borrowed(each.next().unwrap_or(&NO_GROUPS));
        each.for_each(|groups| toggle(toggled.to_mut(), groups));
        // One who claims a copy from before it was let in must not learn what has been removed since.
        (viewer.is_admitted || !has_own_seat(&toggled)).then_some((missed, toggled))
    }

    fn differences(&self, missed: Iter<'_, Step>) -> RefMut<'_, Differences> {
        let mut worked_out = self.differences.borrow_mut();
        if worked_out.len() >= MAX_DIFFERENCES && !worked_out.contains_key(&missed.len()) {
            worked_out.pop_last();
        }
        RefMut::map(worked_out, |all| all.entry(missed.len()).or_insert_with(|| Differences::new(self, missed)))
    }

    fn sight_of<'a>(&'a self, viewer: &'a Viewer) -> Sight<'a> {
        let seated = viewer.name().map_or(&NO_GROUPS, |name| self.seats.of(name));
        Sight { own: viewer.player.as_ref().map(|(_, own)| own), seated, toggled: &NO_GROUPS }
    }

    /// Who sees the object at `keys`, if there is one.
    pub(super) fn audience_of(&self, keys: &[CompactString]) -> Option<Audience> {
        self.entries.get(&keys.into()).map(|entry| entry.audience.clone())
    }

    /// Sets a member to a MessagePack value, or without one to an object.
    pub(super) fn put(&mut self, keys: &[CompactString], value: Option<Vec<u8>>, audience: Audience) {
        let (keys, is_object) = (Keys::from(keys), value.is_none());
        let value = Payload { encoding: Encoding::Binary, bytes: value.unwrap_or_else(|| vec![EMPTY_MAP]) };
        let entry = Entry { put: Arc::new(Change::new(keys.shared(), Some(value))), is_object, audience };
        let before = self.entries.insert(&keys, &entry);
        if !self.steps.is_empty() {
            note_change(&mut self.touched, keys, before, Some(&entry));
        }
    }

    /// Removes a member with all that is in it, or else `most` of those entries. Returns how many it has removed.
    pub(super) fn remove(&mut self, keys: &[CompactString], most: usize) -> usize {
        let doomed: Vec<Keys> = self.entries.within(keys).take(most).cloned().collect();
        let count = doomed.len();
        for keys in doomed {
            let before = self.entries.remove(&keys);
            if !self.steps.is_empty() {
                note_change(&mut self.touched, keys, before, None);
            }
        }
        count
    }

    /// It can't be read from now until it is published.
    pub(super) fn begin_rendering(&mut self) {
        self.is_in_flux = true;
    }

    pub(super) fn is_in_flux(&self) -> bool {
        self.is_in_flux
    }

    /// The entries are now the view at `stamp`.
    pub(super) fn publish(&mut self, now: Moment, stamp: Stamp, deferred_drop: &mut DeferredDrop) {
        assert!(self.stamp().is_none_or(|last| last < stamp), "a view's stamps rise");
        self.is_in_flux = false;
        self.differences.get_mut().clear();
        self.snapshot.take();
        let (before, toggled) = (std::mem::take(&mut self.touched), self.seats.publish());
        // A step that has more entries fills the history by their number alone.
        let counted = before.values().take(MAX_HISTORY_BYTES / ENTRY_BYTES);
        let values = counted.filter_map(|entry| entry.as_ref()?.put.value()).map(|value| value.bytes.len());
        let groups = toggled.values().take(MAX_HISTORY_BYTES / ENTRY_BYTES).map(|groups| groups.len() * GROUP_BYTES);
        let bytes = values.chain(groups).sum::<usize>() + (1 + before.len() + toggled.len()) * ENTRY_BYTES;
        self.history_bytes += bytes;
        self.steps.push_back(Step { stamp, at: now, before, toggled, bytes });
        // A step is kept for its stamp, which a copy may have for as long as the next step is recent.
        while self.steps.len() > 2 && now - self.steps[1].at > HISTORY {
            self.history_bytes -= self.steps.pop_front().map_or(0, |mut step| step.forget(deferred_drop));
        }
        self.limit_history(MAX_HISTORY_BYTES, deferred_drop);
    }

    /// Forgets the oldest steps beyond so many bytes, but never the last. A copy from before those gets a snapshot.
    pub(super) fn limit_history(&mut self, bytes: usize, deferred_drop: &mut DeferredDrop) {
        while self.steps.len() > 2 && self.history_bytes > bytes {
            self.history_bytes -= self.steps.pop_front().map_or(0, |mut step| step.forget(deferred_drop));
        }
        self.history_bytes -= self.steps.front_mut().map_or(0, |oldest| oldest.forget(deferred_drop));
    }

    pub(super) fn discard(mut self, deferred_drop: &mut DeferredDrop) {
        for step in &mut self.steps {
            step.forget(deferred_drop);
        }
        self.entries.discard(deferred_drop);
        self.seats.discard(deferred_drop);
        deferred_drop.add(self.touched);
    }
}

impl Step {
    /// Keeps only its stamp, and returns what the rest counted for.
    fn forget(&mut self, deferred_drop: &mut DeferredDrop) -> usize {
        deferred_drop.add(std::mem::take(&mut self.before));
        deferred_drop.add(std::mem::take(&mut self.toggled));
        std::mem::take(&mut self.bytes)
    }
}

/// Whether what these steps have changed is picked in one slice.
fn are_few(steps: Iter<'_, Step>) -> bool {
    steps.map(|step| step.before.len()).sum::<usize>() <= SLICE_ENTRIES
}

/// Whether these groups of a name include a seat in the mirrored context itself.
fn has_own_seat(groups: &Groups) -> bool {
    !groups.is_empty() && groups.contains(&Group::seated_at(&[]))
}

/// Keeps in `touched` just the keys whose values differ from those of the last step.
fn note_change<K: Ord, V: PartialEq>(touched: &mut BTreeMap<K, Option<V>>, key: K, before: Option<V>, now: Option<&V>) {
    match touched.entry(key) {
        Place::Vacant(place) if before.as_ref() != now => drop(place.insert(before)),
        Place::Occupied(place) if place.get().as_ref() == now => drop(place.remove()),
        Place::Vacant(_) | Place::Occupied(_) => {}
    }
}

/// The next slice of a map, and one entry more, which shows that it is not the last.
fn slice_of<'a, T>(map: &'a BTreeMap<Keys, T>, after: Option<&Keys>) -> Take<Range<'a, Keys, T>> {
    map.range::<Keys, _>((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)).take(SLICE_ENTRIES + 1)
}

/// The next slice of the entries that these steps changed, as they were before the first. What follows it may have gaps.
fn as_they_were<'a>(steps: Iter<'a, Step>, after: Option<&Keys>) -> BTreeMap<&'a Keys, Option<&'a Entry>> {
    let mut entries = BTreeMap::new();
    for (keys, before) in steps.flat_map(|step| slice_of(&step.before, after)) {
        entries.entry(keys).or_insert(before.as_ref());
    }
    entries
}

/// Picks one viewer's changes. It is shown entries in the order of their keys, so an object comes before its members.
struct Picker<'a> {
    /// The viewer's groups as of its copy, and now.
    before: Sight<'a>,
    now: Sight<'a>,
    looks: &'a Cell<usize>,
    picked: Vec<Pick<'a>>,
    /// The last member to be removed. What is in it goes with it.
    removed: Option<&'a Keys>,
    /// How many more bytes may be picked, if that is limited.
    space: Option<usize>,
}

enum Pick<'a> {
    Put(&'a Entry),
    Remove(&'a Keys),
}

impl<'a> Picker<'a> {
    fn new(cache: &'a ViewCache, (before, now): (Sight<'a>, Sight<'a>)) -> Self {
        Self { before, now, looks: &cache.looks, picked: Vec::new(), removed: None, space: None }
    }

    /// Considers a slice of entries, each as it was and as it is. Returns whether none is left, or None if there is no room.
    ///
    /// An object that the slice's end divides may be sent as one value so far, and member by member from there on.
    fn pick_slice(
        mut self,
        mut entries: impl Iterator<Item = (&'a Keys, Option<&'a Entry>, Option<&'a Entry>)>,
        picking: &mut Picking,
    ) -> Option<bool> {
        let mut last = None;
        for (keys, before, now) in entries.by_ref().take(SLICE_ENTRIES) {
            self.consider(keys, before, now)?;
            last = Some(keys);
        }
        let is_complete = entries.next().is_none();
        if !is_complete {
            (picking.after, picking.removed) = (last.cloned(), self.removed.cloned());
        }
        self.finish(&mut picking.changes);
        Some(is_complete)
    }

    /// None if there is no room for the entry's change.
    fn consider(&mut self, keys: &'a Keys, before: Option<&Entry>, now: Option<&'a Entry>) -> Option<()> {
        #[cfg(feature = "planted")]
        let is_careless =
            loom_layout::planted::is_planted(loom_layout::planted::Bug::UnguardedUpdate) && before.is_some();
        #[cfg(not(feature = "planted"))]
        let is_careless = false;
        self.looks.update(|looks| looks + 1);
        let before = before.filter(|entry| entry.audience.admits(self.before));
        match now.filter(|entry| is_careless || entry.audience.admits(self.now)) {
            Some(now) if before.is_none_or(|before| before.put != now.put) => self.pick(Pick::Put(now)),
            None if before.is_some() && self.removed.is_none_or(|removed| !keys.starts_with(removed)) => {
                self.removed = Some(keys);
                self.pick(Pick::Remove(keys))
            }
            _ => Some(()),
        }
    }

    fn pick(&mut self, pick: Pick<'a>) -> Option<()> {
        if let Some(space) = &mut self.space {
            *space = space.checked_sub(match pick {
                Pick::Put(entry) => entry.put.bytes(),
                Pick::Remove(keys) => Change::new(keys.shared(), None).bytes(),
            })?;
        }
        self.picked.push(pick);
        Some(())
    }

    fn finish(self, changes: &mut Vec<Arc<Change>>) {
        let mut rest = &self.picked[..];
        while let Some(pick) = rest.split_off_first() {
            changes.push(match pick {
                Pick::Remove(keys) => Arc::new(Change::new(keys.shared(), None)),
                Pick::Put(entry) if entry.is_object && is_small(entry, rest) => {
                    let mut value = Payload { encoding: Encoding::Binary, bytes: Vec::new() };
                    fold(entry, &mut rest, &mut value.bytes);
                    Arc::new(Change::new(entry.put.keys().clone(), Some(value)))
                }
                Pick::Put(entry) => entry.put.clone(),
            });
        }
    }
}

/// The picks at the start of `rest` that lie within `object`. An object that is put is new to the copy, so all are puts.
fn members<'a>(object: &Entry, rest: &[Pick<'a>]) -> impl Iterator<Item = &'a Entry> {
    rest.iter().map_while(|pick| match pick {
        Pick::Put(entry) if entry.put.keys().starts_with(object.put.keys()) => Some(*entry),
        _ => None,
    })
}

fn is_small(object: &Entry, rest: &[Pick<'_>]) -> bool {
    let mut bytes = 0;
    members(object, rest).all(|member| {
        bytes += member.put.bytes();
        bytes <= MAX_FOLDED_BYTES
    })
}

/// Writes an entry's whole value, and takes its members from `rest`.
fn fold(entry: &Entry, rest: &mut &[Pick<'_>], value: &mut Vec<u8>) {
    if !entry.is_object {
        return value.extend_from_slice(entry.put.value().map_or(&[], |value| &value.bytes));
    }
    let depth = entry.put.keys().len();
    let count = members(entry, rest).filter(|member| member.put.keys().len() == depth + 1).count();
    rmp::encode::write_map_len(value, count as u32).expect("a vector takes any bytes");
    for _ in 0..count {
        let Some(Pick::Put(member)) = rest.split_off_first() else { unreachable!("the members have been counted") };
        rmp::encode::write_str(value, &member.put.keys()[depth]).expect("a vector takes any bytes");
        fold(member, rest, value);
    }
}
