//! The entries of a view, with an index of their [gates](Gate) by group. So the work for one viewer grows with what it sees, and
//! for one whose groups change with what that shows or hides, however large the view is.

use std::collections::btree_map::Range;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use compact_str::CompactString;
use itertools::Itertools;
use loom_protocol::Change;

use super::audience::{Audience, Gate, Rule, Sight};
use super::keys::Keys;
use crate::deferred_drop::DeferredDrop;
use crate::spec::Group;

/// So many entries are passed in the time that it takes to look one up.
const PASSED_PER_LOOKUP: usize = 8;
/// If more of a viewer's groups have changed, the whole view is gone through, since each slice would look all of them up.
const MAX_TOGGLED: usize = 1024;

#[derive(Clone, PartialEq)]
pub(super) struct Entry {
    /// What sets the member. An object is set to be empty, and its members are entries of their own.
    pub(super) put: Arc<Change>,
    pub(super) is_object: bool,
    pub(super) audience: Audience,
}

#[derive(Default)]
pub(super) struct Entries {
    all: BTreeMap<Keys, Entry>,
    /// By the number of their keys.
    gates: Vec<BTreeSet<(Group, Keys)>>,
}

impl Entries {
    pub(super) fn len(&self) -> usize {
        self.all.len()
    }

    /// The size of the index.
    pub(super) fn gates(&self) -> usize {
        self.gates.iter().map(BTreeSet::len).sum()
    }

    pub(super) fn get(&self, keys: &Keys) -> Option<&Entry> {
        self.all.get(keys)
    }

    /// In the order of their keys, so an object comes before its members.
    pub(super) fn after(&self, keys: Option<&Keys>) -> Range<'_, Keys, Entry> {
        self.all.range::<Keys, _>((keys.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded))
    }

    /// The keys of a member, and of all that is in it.
    pub(super) fn within(&self, keys: &[CompactString]) -> impl Iterator<Item = &Keys> {
        self.all.range(Keys::from(keys)..).map(|(its, _)| its).take_while(|its| its.starts_with(keys))
    }

    pub(super) fn insert(&mut self, keys: &Keys, entry: &Entry) -> Option<Entry> {
        let before = self.all.insert(keys.clone(), entry.clone()).inspect(|before| self.unlist(keys, before));
        for group in entry.audience.groups_at(keys) {
            self.gates.resize_with(self.gates.len().max(keys.len() + 1), BTreeSet::new);
            self.gates[keys.len()].insert((group.clone(), keys.clone()));
        }
        before
    }

    pub(super) fn remove(&mut self, keys: &Keys) -> Option<Entry> {
        self.all.remove(keys).inspect(|before| self.unlist(keys, before))
    }

    fn unlist(&mut self, keys: &Keys, entry: &Entry) {
        for group in entry.audience.groups_at(keys) {
            self.gates[keys.len()].remove(&(group.clone(), keys.clone()));
        }
    }

    /// The entries after these keys that a viewer sees, in order. Some that it does not see are among them.
    pub(super) fn seen<'a>(
        &'a self,
        sight: Sight<'_>,
        after: Option<&Keys>,
    ) -> impl Iterator<Item = (&'a Keys, &'a Entry)> {
        let (mut onward, mut hidden_in_a_row) = (self.after(after), 0);
        let worth_a_leap = PASSED_PER_LOOKUP * (1 + sight.groups().size_hint().0);
        std::iter::from_fn(move || {
            let (keys, entry) = onward.next()?;
            hidden_in_a_row = match entry.audience.barring(sight) {
                Some(_) if hidden_in_a_row < worth_a_leap => hidden_in_a_row + 1,
                Some(rule) => {
                    onward = self.all.range(self.next_chance(sight, keys, rule)..);
                    0
                }
                None => 0,
            };
            Some((keys, entry))
        })
    }

    /// The first keys at which a viewer may see anything again, if `rule` hides the entry at `keys` from it.
    fn next_chance(&self, sight: Sight<'_>, keys: &Keys, rule: &Rule) -> Keys {
        let beyond = Keys::beyond(&keys[..rule.depth]);
        if rule.gate == Gate::Field {
            return beyond;
        }
        let collection = &keys[..rule.depth - 1];
        let firsts = sight.groups().filter_map(|group| gates_of(&self.gates[rule.depth], group, &beyond).next());
        firsts.min().filter(|next| next.starts_with(collection)).map_or_else(|| Keys::beyond(collection), Keys::clone)
    }

    /// The first so many entries after these keys, in order, of those that a viewer sees `now` and would not have seen `before`,
    /// and of the outermost ones that it sees no longer. Some others are among them.
    pub(super) fn regrouped(
        &self,
        (before, now): (Sight<'_>, Sight<'_>),
        after: Option<&Keys>,
        most: usize,
    ) -> Vec<(&Keys, &Entry)> {
        match before.toggled.len() {
            0 => return Vec::new(),
            1..=MAX_TOGGLED => {}
            _ => return self.after(after).take(most).collect(),
        }
        let is_revealed = |it: &Entry| it.is_object && it.audience.admits(now) && !it.audience.admits(before);
        let add_rest = |found: &mut Vec<_>, object: &[CompactString], after: &Keys| {
            let within = self.seen(now, Some(after)).take_while(|(keys, _)| keys.starts_with(object));
            found.extend(within.take(most - found.len()));
        };
        // The view as a whole has no rule, so it is no gate.
        let (mut found, after) = (Vec::new(), after.cloned().unwrap_or_else(|| Keys::from(&[][..])));
        let mut objects = (1..=after.len()).map(|depth| &after[..depth]);
        if let Some(object) = objects.find(|object| self.get(&Keys::from(*object)).is_some_and(is_revealed)) {
            add_rest(&mut found, object, &after);
        }
        let lists = self.gates.iter().cartesian_product(before.toggled);
        for keys in lists.map(|(gates, group)| gates_of(gates, group, &after)).kmerge() {
            if found.len() == most {
                break;
            }
            if keys > found.last().map_or(&after, |(last, _)| *last) {
                let entry = &self.all[keys];
                found.push((keys, entry));
                if is_revealed(entry) {
                    add_rest(&mut found, keys, keys);
                }
            }
        }
        found
    }

    pub(super) fn discard(self, deferred_drop: &mut DeferredDrop) {
        deferred_drop.add(self.all);
        self.gates.into_iter().for_each(|gates| deferred_drop.add(gates));
    }
}

/// Those of `gates` that have this group, from these keys on.
fn gates_of<'a>(gates: &'a BTreeSet<(Group, Keys)>, group: &Group, from: &Keys) -> impl Iterator<Item = &'a Keys> {
    gates.range((group.clone(), from.clone())..).take_while(move |(its, _)| its == group).map(|(_, keys)| keys)
}
