//! Which kinds the directory of names lists, by the schemas of all builds.
//!
//! Once some build has made a kind findable, every build keeps its entries true. So the contexts from before that need to be listed
//! only once, whichever deploys follow or are turned back.

use std::collections::{BTreeMap, BTreeSet};

use loom_protocol::schema::{Build, Kind};
use serde::{Deserialize, Serialize};

/// The root's method that lists some more contexts of the [`FindableKinds`] that are its arguments. It gives whether all are listed.
pub const LIST_NAMES: &str = "loom.list_names";

/// Some findable kinds, and where their contexts may be.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct FindableKinds {
    findable: BTreeSet<String>,
    /// For each kind, those of its children that are findable or may own some that are.
    leads: BTreeMap<String, BTreeSet<String>>,
}

fn is_listed(kind: &Kind) -> bool {
    kind.findable || kind.unique
}

impl FindableKinds {
    /// Those of all builds. None if this build's own types lead to every findable context.
    pub(super) fn beyond(own: &Build, remembered: &[Kind]) -> Option<Self> {
        let of = |others: &[Kind]| {
            let all = own.kinds.iter().chain(others);
            Self::of(all.clone().filter(|kind| is_listed(kind)), all)
        };
        Some(of(remembered)).filter(|all| *all != of(&[]))
    }

    /// Those of this build that another has had without listing them. A `unique` kind has always been listed.
    pub(super) fn unlisted(own: &Build, remembered: &[Kind]) -> Self {
        let was_left_out = |kind: &Kind| remembered.iter().any(|other| other.name == kind.name && !is_listed(other));
        let unlisted = own.kinds.iter().filter(|kind| kind.findable && !kind.unique && was_left_out(kind));
        Self::of(unlisted, own.kinds.iter().chain(remembered))
    }

    fn of<'a>(listed: impl Iterator<Item = &'a Kind>, owners: impl Iterator<Item = &'a Kind> + Clone) -> Self {
        let mut kinds = Self { findable: listed.map(|kind| kind.name.clone()).collect(), leads: BTreeMap::new() };
        let mut has_grown = true;
        while std::mem::take(&mut has_grown) {
            for (owner, child) in owners.clone().flat_map(|owner| owner.owns.iter().map(move |child| (owner, child))) {
                if kinds.findable.contains(child) || kinds.leads.contains_key(child) {
                    has_grown |= kinds.leads.entry(owner.name.clone()).or_default().insert(child.clone());
                }
            }
        }
        kinds
    }

    /// Whether `other` is one of these kinds, as a build has it that lists its contexts only once it has heard that it must.
    pub(super) fn is_left_out_by(&self, other: &Kind) -> bool {
        self.is_findable(&other.name) && !is_listed(other)
    }

    /// Their names.
    pub fn kinds(&self) -> &BTreeSet<String> {
        &self.findable
    }

    /// Whether contexts of this kind are listed in the directory of names.
    pub fn is_findable(&self, kind: &str) -> bool {
        self.findable.contains(kind)
    }

    /// The kinds of its children that are findable, or may own some that are.
    pub fn leads(&self, kind: &str) -> impl Iterator<Item = &str> {
        self.leads.get(kind).into_iter().flatten().map(String::as_str)
    }
}
