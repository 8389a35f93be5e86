//! The groups that the viewers' maps of a view give to each name. One seat costs the same, however many others its name has.

use std::collections::{BTreeMap, BTreeSet};

use compact_str::CompactString;

use super::keys::Keys;
use crate::deferred_drop::DeferredDrop;
use crate::spec::Group;

pub(super) type Groups = BTreeSet<Group>;
/// No name has an empty set.
pub(super) type GroupsByName = BTreeMap<CompactString, Groups>;

pub(super) static NO_GROUPS: Groups = Groups::new();

#[derive(Default)]
pub(crate) struct Seats {
    /// What each name has by its seat in the context at each place. No two places give the same group.
    by_place: BTreeMap<(Keys, CompactString), Vec<Group>>,
    by_name: GroupsByName,
    /// The groups that names have gained or lost since the last publication, if there has been one.
    toggled: Option<GroupsByName>,
}

impl Seats {
    pub(super) fn len(&self) -> usize {
        self.by_place.len()
    }

    pub(super) fn of(&self, name: &str) -> &Groups {
        self.by_name.get(name).unwrap_or(&NO_GROUPS)
    }

    /// Gives `name` a seat with these groups in the context at `place`, or takes it away.
    pub(crate) fn set(&mut self, place: &[CompactString], name: &str, groups: Option<Vec<Group>>) {
        let placed = |groups: Vec<Group>| groups.into_iter().map(|it| it.at(place)).chain([Group::seated_at(place)]);
        let (new, seat) = (Groups::from_iter(groups.into_iter().flat_map(placed)), (place.into(), name.into()));
        let old = if new.is_empty() {
            self.by_place.remove(&seat)
        } else {
            self.by_place.insert(seat, new.iter().cloned().collect())
        };
        let old = Groups::from_iter(old.into_iter().flatten());
        for names in std::iter::once(&mut self.by_name).chain(&mut self.toggled) {
            let groups = names.entry(name.into()).or_default();
            toggle(groups, old.symmetric_difference(&new));
            if groups.is_empty() {
                names.remove(name);
            }
        }
    }

    /// Removes the seats at `place` and within it, or else `most` of them. Returns how many it has removed.
    pub(crate) fn clear(&mut self, place: &[CompactString], most: usize) -> usize {
        let onward = self.by_place.range((Keys::from(place), CompactString::default())..).map(|(seat, _)| seat);
        let within = Vec::from_iter(onward.take_while(|(its, _)| its.starts_with(place)).take(most).cloned());
        within.iter().for_each(|(place, name)| self.set(place, name, None));
        within.len()
    }

    /// The groups that names have gained or lost since this was last called.
    pub(super) fn publish(&mut self) -> GroupsByName {
        self.toggled.replace(GroupsByName::new()).unwrap_or_default()
    }

    pub(super) fn discard(self, deferred_drop: &mut DeferredDrop) {
        deferred_drop.add(self.by_place);
        deferred_drop.add(self.by_name);
        deferred_drop.add(self.toggled.unwrap_or_default());
    }
}

/// Removes those of `toggled` that `groups` has, and adds the others.
pub(super) fn toggle<'a>(groups: &mut Groups, toggled: impl IntoIterator<Item = &'a Group>) {
    for group in toggled {
        if !groups.remove(group) {
            groups.insert(group.clone());
        }
    }
}
