//! Who sees an entry of a view.

use std::sync::Arc;

use compact_str::CompactString;

use super::seats::Groups;
use crate::spec::Group;

/// Those who are in one of the groups of each rule on the way down to the entry.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Audience(Option<Arc<Rule>>);

/// It hides one entry, its *gate*, with all that is in that.
#[derive(PartialEq)]
pub(super) struct Rule {
    pub(super) groups: Vec<Group>,
    pub(super) gate: Gate,
    /// How many keys lead to the gate.
    pub(super) depth: usize,
    above: Audience,
}

/// What sort of entry a rule is for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Gate {
    Field,
    /// A member of a collection, in which each has such a rule.
    Member,
}

/// The groups that a viewer is in, or was in.
#[derive(Clone, Copy)]
pub(super) struct Sight<'a> {
    /// Those of its name. A server or an operator has none, and sees all.
    pub(super) own: Option<&'a [Group; 2]>,
    /// Those that its seats give it now.
    pub(super) seated: &'a Groups,
    /// Those that it has gained or lost since the time that is meant.
    pub(super) toggled: &'a Groups,
}

impl<'a> Sight<'a> {
    /// Every group that it has now or had then.
    pub(super) fn groups(self) -> impl Iterator<Item = &'a Group> {
        self.own.into_iter().flatten().chain(self.seated).chain(self.toggled)
    }

    fn passes(self, rule: &Rule) -> bool {
        let is_seated = |group| self.seated.contains(group) != self.toggled.contains(group);
        self.own.is_none_or(|own| rule.groups.iter().any(|group| own.contains(group) || is_seated(group)))
    }
}

impl Audience {
    /// Those of it who are in one of the `groups`, if the entry at `keys` has any.
    pub(crate) fn narrowed(&self, groups: Option<Vec<Group>>, gate: Gate, keys: &[CompactString]) -> Self {
        let Some(groups) = groups else { return self.clone() };
        Self(Some(Arc::new(Rule { groups, gate, depth: keys.len(), above: self.clone() })))
    }

    /// The innermost comes first.
    pub(super) fn rules(&self) -> impl Iterator<Item = &Rule> {
        std::iter::successors(self.0.as_deref(), |rule| rule.above.0.as_deref())
    }

    /// The groups of the rules whose gate is the entry itself, which is at `keys`.
    pub(crate) fn groups_at(&self, keys: &[CompactString]) -> impl Iterator<Item = &Group> {
        self.rules().take_while(|rule| rule.depth == keys.len()).flat_map(|rule| &rule.groups)
    }

    pub(super) fn admits(&self, sight: Sight<'_>) -> bool {
        self.rules().all(|rule| sight.passes(rule))
    }

    /// The outermost rule that keeps a viewer out.
    pub(super) fn barring(&self, sight: Sight<'_>) -> Option<&Rule> {
        self.rules().filter(|rule| !sight.passes(rule)).last()
    }
}
