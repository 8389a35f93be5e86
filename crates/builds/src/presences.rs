//! Where other builds may have stored visits, which must end before their context is deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use loom_protocol::schema::{Build, Kind, Sort};

/// What leads to visits in one kind of context, and this build's own types don't show. What it has retired does not count.
#[derive(Default, PartialEq)]
pub struct ForeignVisits {
    /// The fields that are a `Presence` only in other builds, each with whether this one has a field of that name.
    pub fields: BTreeMap<String, bool>,
    /// The kinds of children that only other builds have here.
    pub children: BTreeSet<String>,
}

/// An entry for each kind that has such visits, in it or anywhere beneath it.
pub(super) fn foreign_visits(own: &Build, remembered: &[Kind]) -> BTreeMap<String, Rc<ForeignVisits>> {
    let none = Kind::default();
    let pairs = || remembered.iter().map(|other| (own.kind(&other.name).unwrap_or(&none), other));
    let is_presence = |kind: &Kind, name: &String| kind.fields.get(name).is_some_and(|it| it.shape == "presence");
    let with_owners = |mut kinds: BTreeSet<String>| {
        while let Some((_, owner)) = pairs().find(|(own, other)| {
            !kinds.contains(&other.name)
                && other.owns.iter().any(|child| kinds.contains(child) && !own.retires(Sort::Kind, child))
        }) {
            kinds.insert(owner.name.clone());
        }
        kinds
    };
    let attended = remembered.iter().filter(|kind| kind.fields.keys().any(|name| is_presence(kind, name)));
    let leading = with_owners(attended.map(|kind| kind.name.clone()).collect());

    let mut all = BTreeMap::<_, ForeignVisits>::new();
    for (own, other) in pairs() {
        let visits = all.entry(other.name.clone()).or_default();
        let is_foreign =
            |name: &&String| is_presence(other, name) && !is_presence(own, name) && !own.retires(Sort::Field, name);
        visits
            .fields
            .extend(other.fields.keys().filter(is_foreign).map(|name| (name.clone(), own.fields.contains_key(name))));
        let children =
            other.owns.difference(&own.owns).filter(|it| leading.contains(*it) && !own.retires(Sort::Kind, it));
        visits.children.extend(children.cloned());
    }
    all.retain(|_, visits| *visits != ForeignVisits::default());
    let kinds = with_owners(all.keys().cloned().collect());
    kinds.into_iter().map(|kind| (kind.clone(), Rc::new(all.remove(&kind).unwrap_or_default()))).collect()
}
