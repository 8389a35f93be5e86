//! Which kinds the directory of names lists, by the schemas of all builds.
//!
//! Once some build has made a kind findable, every build keeps its entries true. So the contexts from before that need to be listed
//! only once, whichever deploys follow or are turned back.

use std::collections::{BTreeMap, BTreeSet};

use loom_layout::layout::FieldId;
use loom_protocol::schema::{Build, Kind};
use loom_protocol::{Encoding, Payload};
use serde::{Deserialize, Serialize};

/// The root's event that asks the directory.
pub const FIND: &str = "loom.find";
/// Every findable context's event that does nothing, and so tells whether it is there.
pub const HERE: &str = "loom.here";
/// The root's method that lists some more contexts of the [`FindableKinds`] that are its arguments. It gives a [`ListingStep`].
pub const LIST_NAMES: &str = "loom.list_names";
/// The root's field in which that method keeps its place.
pub const WALK_FIELD: FieldId = FieldId::of("$walk");

/// How far a run of [`LIST_NAMES`] has come.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ListingStep {
    /// It has changed the root's state, and more is to be done.
    Advanced,
    /// It waits for follow-ups.
    Waiting,
    /// All are listed.
    Finished,
}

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

    /// Those whose names are not unique, and of which some build may have left contexts out. A `unique` kind has always been listed.
    pub(super) fn unlisted(own: &Build, remembered: &[Kind]) -> Self {
        let all = own.kinds.iter().chain(remembered);
        let is_unique = |kind: &Kind| own.kind(&kind.name).unwrap_or(kind).unique;
        let was_left_out =
            |kind: &Kind| remembered.iter().any(|other| other.name == kind.name && !other.unique && !other.lists_all);
        Self::of(all.clone().filter(|kind| kind.findable && !is_unique(kind) && was_left_out(kind)), all)
    }

    /// These as the arguments of [`LIST_NAMES`]. None if there are none, or while one of the `running` kinds leaves some out.
    pub(super) fn to_list(&self, running: &[&Kind]) -> Option<Payload> {
        // Such a build lists them too, but only once it has heard that it must.
        let leaves_some_out = |kind: &&Kind| self.is_findable(&kind.name) && !is_listed(kind);
        let is_due = !self.findable.is_empty() && !running.iter().any(leaves_some_out);
        is_due.then(|| Payload::from_value(Encoding::Binary, self).expect("names can be encoded"))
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
