//! What the names in `retired` stand for.
//!
//! A field, a kind of children, a method and a feed may have the same name. A plain name is taken for each of them, so the deploy
//! check refuses one that would give up more than one. `field:bonus` or `method:bonus.coins` says which is meant.

use std::collections::BTreeSet;

use super::{Build, Difference, Kind, ROOT};

/// What a name in `retired` may be the name of, or begin with.
///
/// ```
/// use loom_protocol::schema::Sort;
///
/// assert_eq!(Sort::Field.named_by("field:bonus"), Some("bonus"));
/// assert_eq!(Sort::Method.named_by("field:bonus"), None);
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sort {
    /// A field, or a member of its values.
    Field,
    /// A kind of children.
    Kind,
    /// A method, or an argument.
    Method,
    /// A feed, or a member of its records.
    Feed,
}

impl Sort {
    const ALL: [Self; 4] = [Self::Field, Self::Kind, Self::Method, Self::Feed];

    fn prefix(self) -> &'static str {
        match self {
            Self::Field => "field:",
            Self::Kind => "kind:",
            Self::Method => "method:",
            Self::Feed => "feed:",
        }
    }

    /// What this entry of `retired` gives up of this sort.
    pub fn named_by(self, entry: &str) -> Option<&str> {
        entry.strip_prefix(self.prefix()).or_else(|| is_plain(entry).then_some(entry))
    }
}

fn is_plain(entry: &str) -> bool {
    !Sort::ALL.iter().any(|sort| entry.starts_with(sort.prefix()))
}

impl Kind {
    /// Whether its author has given up what has this sort and this name.
    pub fn retires(&self, sort: Sort, name: &str) -> bool {
        self.all_retired(sort).any(|it| it == name)
    }

    pub(super) fn all_retired(&self, sort: Sort) -> impl Iterator<Item = &str> {
        self.retired.iter().filter_map(move |entry| sort.named_by(entry))
    }

    /// The places of the members that it has given up.
    pub(super) fn retired_places(&self, sort: Sort) -> BTreeSet<String> {
        self.all_retired(sort).map(str::to_owned).collect()
    }

    /// The sorts of which the plain `name` gives something up, or has. Feeds are left to [`Build::excuses_feed`].
    fn sorts_excused(&self, name: &str, namesakes: &[&Self]) -> BTreeSet<Sort> {
        let retiring = || namesakes.iter().copied().chain([self]).filter(|it| it.retired.contains(name));
        let is_given_up = |has: &dyn Fn(&Self) -> bool| namesakes.iter().any(|it| has(it)) && !retiring().all(has);
        let method = |old: &&Self| old.methods.keys().any(|method| self.needs_for_arguments(name, old, method));
        let sorts = [
            (Sort::Field, is_given_up(&|kind| kind.stores(name))),
            (Sort::Kind, is_given_up(&|kind| kind.owns.contains(name))),
            (Sort::Method, namesakes.iter().any(method)),
        ];
        sorts.into_iter().filter_map(|(sort, is_excused)| is_excused.then_some(sort)).collect()
    }
}

impl Build {
    /// The plain names in `retired` that would give up things of several sorts, where no earlier build has.
    pub(super) fn ambiguous_names(&self, earlier: &[&Kind]) -> Vec<Difference> {
        let mut differences = Vec::new();
        for kind in self.kinds.iter().filter(|kind| !kind.retired.is_empty()) {
            let namesakes = Vec::from_iter(earlier.iter().copied().filter(|old| old.name == kind.name));
            for name in kind.retired.iter().filter(|name| is_plain(name)) {
                let mut sorts = kind.sorts_excused(name, &namesakes);
                let is_for_feed = kind.name == ROOT && self.excuses_feed(name, earlier);
                // The kinds of a build are remembered apart, so nothing tells which feeds an earlier root has gone with.
                let is_precedent = |old: &&Kind| {
                    !is_for_feed
                        && old.retired.contains(name)
                        && old.sorts_excused(name, &namesakes).is_superset(&sorts)
                };
                if sorts.len() + usize::from(is_for_feed) < 2 || namesakes.iter().any(is_precedent) {
                    continue;
                }
                sorts.extend(is_for_feed.then_some(Sort::Feed));
                let spelled = Vec::from_iter(sorts.iter().map(|sort| format!("`\"{}{name}\"`", sort.prefix())));
                differences.push(Difference {
                    change: format!(
                        "in {}, `{name}` in `retired` would give up several things that have this name",
                        kind.title()
                    ),
                    remedy: format!("In its place, write those that you mean of {}.", spelled.join(" and ")),
                });
            }
        }
        differences
    }
}
