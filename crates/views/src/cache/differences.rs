//! What the latest steps have changed, worked out once for all the copies that have missed those. A snapshot is
//! the difference from nothing.
//!
//! Most of it is usually public. That part is picked once, and the rest is indexed by the groups that see it. So the work for
//! one viewer grows only with what is private to it.

use std::cell::OnceCell;
use std::collections::vec_deque::Iter;
use std::sync::Arc;

use itertools::Itertools;
use loom_protocol::Change;
use loom_protocol::delivery::SharedChanges;
use loom_units::HashMap;
use smallvec::SmallVec;

use super::{Entry, Keys, Picker, Sight, Step, ViewCache, as_they_were};
use crate::spec::Group;

/// The public changes are cut into pieces of this size, each of which fits a message.
const PIECE_BYTES: usize = 56 << 10;

/// An entry as it was and as it is.
type Candidate<'a> = (&'a Keys, Option<&'a Entry>, Option<&'a Entry>);
type Pieces = SmallVec<[Arc<SharedChanges>; 2]>;

pub(super) struct Differences {
    /// In the order of their keys.
    all: Vec<Difference>,
    split: OnceCell<Split>,
    /// What servers and operators get, who see all.
    everything: OnceCell<Pieces>,
}

/// An entry that some steps have changed.
struct Difference {
    keys: Keys,
    before: Option<Entry>,
    now: Option<Entry>,
}

#[derive(Default)]
struct Split {
    public: Pieces,
    /// The places of the other differences: those that may concern anybody, and those that concern each group.
    for_anybody: Vec<usize>,
    by_group: HashMap<Group, SmallVec<[usize; 4]>>,
}

/// What makes one viewer's copy equal to its view.
#[derive(Default)]
pub struct SplitChanges {
    /// These come first, and other viewers get them too.
    pub public: Pieces,
    /// These have been picked for the viewer.
    pub own: Vec<Arc<Change>>,
    /// How many entries had to be worked through first, on behalf of all viewers.
    pub entries_worked: usize,
}

impl Differences {
    pub(super) fn new(cache: &ViewCache, missed: Iter<'_, Step>) -> Self {
        let difference = |(keys, before): (&Keys, Option<&Entry>)| Difference {
            keys: keys.clone(),
            before: before.cloned(),
            now: cache.entries.get(keys).cloned(),
        };
        let all = match missed.clone().next().filter(|_| missed.len() == 1) {
            Some(step) => step.before.iter().map(|(keys, before)| difference((keys, before.as_ref()))).collect(),
            None => as_they_were(missed, None).into_iter().map(difference).collect(),
        };
        Self { all, split: OnceCell::new(), everything: OnceCell::new() }
    }

    pub(super) fn from_nothing(cache: &ViewCache) -> Self {
        let difference =
            |(keys, entry): (&Keys, &Entry)| Difference { keys: keys.clone(), before: None, now: Some(entry.clone()) };
        Self {
            all: cache.entries.after(None).map(difference).collect(),
            split: OnceCell::new(),
            everything: OnceCell::new(),
        }
    }

    /// Each changed entry.
    pub(super) fn entries(&self) -> impl Iterator<Item = Candidate<'_>> {
        self.at(0..self.all.len())
    }

    fn at(&self, places: impl IntoIterator<Item = usize>) -> impl Iterator<Item = Candidate<'_>> {
        places.into_iter().map(|place| &self.all[place]).map(|it| (&it.keys, it.before.as_ref(), it.now.as_ref()))
    }

    /// The changes for a viewer with these `sights`, then and now. What it sees otherwise for that alone is among `regrouped`.
    pub(super) fn split_for(
        &self,
        cache: &ViewCache,
        sights @ (before, now): (Sight<'_>, Sight<'_>),
        regrouped: Vec<(&Keys, &Entry)>,
    ) -> SplitChanges {
        let is_new = if now.own.is_some() { self.split.get().is_none() } else { self.everything.get().is_none() };
        let entries_worked = if is_new { self.all.len() } else { 0 };
        let picker = || Picker::new(cache, sights);
        if now.own.is_none() {
            let everything = self.everything.get_or_init(|| pieces(pick(picker(), self.entries())));
            return SplitChanges { public: everything.clone(), own: Vec::new(), entries_worked };
        }
        let split = self.split.get_or_init(|| self.split(picker()));
        let of_groups = before.groups().filter_map(|group| split.by_group.get(group));
        let places = of_groups.flatten().chain(&split.for_anybody).copied().sorted_unstable().dedup();
        let unchanged = regrouped.into_iter().map(|(keys, entry)| (keys, Some(entry), Some(entry)));
        let both = self.at(places).merge_join_by(unchanged, |changed, unchanged| changed.0.cmp(unchanged.0));
        let own = pick(picker(), both.map(|either| either.reduce(|changed, _| changed)));
        SplitChanges { public: split.public.clone(), own, entries_worked }
    }

    /// What is public is the same for any viewer's `picker`.
    fn split<'a>(&'a self, picker: Picker<'a>) -> Split {
        let (mut split, mut public) = (Split::default(), Vec::new());
        let (mut last_private, mut last_removed): (Option<&Keys>, Option<&Keys>) = (None, None);
        for (place, Difference { keys, before, now }) in self.all.iter().enumerate() {
            let is_within = |object: Option<&Keys>| object.is_some_and(|object| keys.starts_with(object));
            let rules = || before.iter().chain(now).map(|entry| entry.audience.rules().next());
            if is_within(last_removed) {
                continue;
            }
            // A member's change must come after its object's, so it is private if that is.
            if !is_within(last_private) {
                if rules().all(|rule| rule.is_none()) {
                    last_removed = now.is_none().then_some(keys);
                    public.push(place);
                    continue;
                }
                last_private = Some(keys);
            }
            for rule in rules() {
                match rule {
                    Some(rule) => {
                        rule.groups.iter().for_each(|it| split.by_group.entry(it.clone()).or_default().push(place))
                    }
                    None => split.for_anybody.push(place),
                }
            }
        }
        Split { public: pieces(pick(picker, self.at(public))), ..split }
    }
}

fn pieces(changes: Vec<Arc<Change>>) -> Pieces {
    let mut pieces = Pieces::new();
    let (mut piece, mut bytes) = (Vec::new(), 0);
    for change in changes {
        if bytes > 0 && bytes + change.bytes() > PIECE_BYTES {
            pieces.push(Arc::new(SharedChanges::new(std::mem::take(&mut piece))));
            bytes = 0;
        }
        bytes += change.bytes();
        piece.push(change);
    }
    if !piece.is_empty() {
        pieces.push(Arc::new(SharedChanges::new(piece)));
    }
    pieces
}

fn pick<'a>(mut picker: Picker<'a>, candidates: impl Iterator<Item = Candidate<'a>>) -> Vec<Arc<Change>> {
    for (keys, before, now) in candidates {
        picker.consider(keys, before, now).expect("there is no limit");
    }
    let mut changes = Vec::new();
    picker.finish(&mut changes);
    changes
}

#[cfg(test)]
mod tests;
