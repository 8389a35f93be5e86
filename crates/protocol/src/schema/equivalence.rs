//! Recognises an application in records that say less of it, or that differ only in its aliases.
//!
//! After a deploy was turned back or forced, a build is let in only because a node runs its schema. That must also hold if
//! a later release describes the same application more exactly, and so gives it another id.

use std::collections::BTreeSet;

use super::types::count;
use super::{Audience, Build, Kind, OtherNames, SchemaId, Type};

/// Each kind is mostly like one record, but the builds that could be made of several for each are too many to list.
const MAX_BUILDS: usize = 256;

impl Build {
    /// Its id, and those that the same application may have had when it recorded its kinds among `earlier`. Where a build with
    /// one of them has been let in, this one may follow it whatever its [differences](Self::differences).
    pub fn ids(&self, earlier: &[Kind]) -> Vec<SchemaId> {
        let mut builds = vec![Vec::new()];
        for kind in &self.kinds {
            let namesakes = Vec::from_iter(earlier.iter().filter(|old| old.name == kind.name));
            let is_alike = |old: &Kind| kind.may_stand_for(old, &namesakes) && self.changed_feeds(old).next().is_none();
            let alike = Vec::from_iter(namesakes.iter().filter(|old| is_alike(old)));
            let longer = builds.iter().flat_map(|kinds| alike.iter().map(move |&&old| [&kinds[..], &[old]].concat()));
            builds = longer.take(MAX_BUILDS).collect();
        }
        let id = |kinds: Vec<&Kind>| Self { kinds: kinds.into_iter().cloned().collect() }.id();
        [self.id()].into_iter().chain(builds.into_iter().map(id)).collect()
    }
}

impl Kind {
    /// Whether this has the form of `old`, and reads whatever that reads of the state of its `namesakes`.
    fn may_stand_for(&self, old: &Self, namesakes: &[&Self]) -> bool {
        let takes_calls_of =
            |old| self.changed_arguments(old, namesakes).is_empty() && self.changed_homes(old, namesakes).is_empty();
        // The earliest records have no methods, so they can't vouch for this kind's.
        let has_its_form = self.outline() == old.outline()
            || (old.methods.is_empty()
                && old.audiences.is_empty()
                && self.has_only_the_state_of(old)
                && namesakes.iter().copied().all(takes_calls_of));
        let needs_dropped_alias = || {
            let (kept, stored) =
                (self.aliases(), BTreeSet::from_iter(namesakes.iter().flat_map(|it| it.stored_names())));
            let had = old.aliases();
            had.iter().any(|alias| count(&had, alias) > count(&kept, alias) && stored.contains(&alias.1))
        };
        // An outline leaves out what `old` may not have recorded. What it has recorded must still be so.
        let converts_as_much = old.converts.is_subset(&self.converts);
        has_its_form
            && converts_as_much
            && self.differences(old).is_empty()
            && takes_calls_of(old)
            && !needs_dropped_alias()
    }

    /// This without all that a release may not have known of the same types.
    fn outline(&self) -> Self {
        let mut outline = Self { is_exact: false, ..self.clone() };
        outline.each_type(Type::forget_specials);
        outline.each_type(|part| match part {
            Type::Struct(members) => {
                members.values_mut().for_each(|member| (member.names, member.absence) = Default::default())
            }
            Type::Variant(name, _) => *part = Type::of_variant(name.clone(), OtherNames::default()),
            Type::Map { integer, named, key, .. } => (*integer, *named, *key) = (None, None, None),
            _ => {}
        });
        (outline.has_viewers, outline.converts, outline.lists_all, outline.feeds, outline.rules) = Default::default();
        outline.records.clear();
        outline.audiences.values_mut().filter(|it| **it == Audience::All).for_each(|it| *it = Audience::Everybody);
        for method in outline.methods.values_mut() {
            (method.home_keys, method.result_defaults) = Default::default();
        }
        outline
    }

    /// Whether one of the earliest records would have said the same of this kind as `old` does.
    fn has_only_the_state_of(&self, old: &Self) -> bool {
        let mut own = Self { findable: false, grouped: false, ..self.outline() };
        own.methods.clear();
        own.audiences.clear();
        own.fields.values_mut().for_each(|field| field.kept = None);
        own.types.retain(|name, _| old.types.contains_key(name));
        own.each_member(|_, member| member.default = None);
        own == *old
    }

    /// Each alias, after the name that it stands for.
    fn aliases(&self) -> Vec<(String, String)> {
        let mut all = Vec::new();
        self.clone().each_type(|part| all.extend(part.aliases()));
        all
    }

    /// The names that its values may have been stored with.
    fn stored_names(&self) -> Vec<String> {
        let mut all = Vec::new();
        self.clone().each_type(|part| all.extend(part.names()));
        all.into_iter().map(|(name, others)| others.written.unwrap_or(name)).collect()
    }
}
