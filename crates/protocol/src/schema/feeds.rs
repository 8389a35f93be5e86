//! The feeds to which a build adds. Their records outlive it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::types::Comparison;
use super::{Build, Difference, Kind, ROOT, Sort, Type};

/// How much a build keeps of a feed.
///
/// ```
/// let a_day = loom_protocol::schema::Keeping { ms: 86_400_000, bytes: 1 << 30 };
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keeping {
    /// For how long it keeps a record.
    pub ms: u64,
    /// The most that it keeps.
    pub bytes: u64,
}

/// The type of a feed's records.
///
/// ```
/// # fn example(kind: loom_protocol::schema::Kind) {
/// for (feed, records) in &kind.records {
///     println!("{feed} has records of {}.", records.value);
/// }
/// # }
/// ```
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Records {
    /// That of one record.
    pub value: Type,
    /// What each [`Type::Named`] within it stands for.
    pub types: BTreeMap<String, Type>,
}

impl Records {
    /// How this type would lose or misread a record of `old`, in the feed with this name.
    fn mismatch(&self, old: &Self, feed: &str, retired: BTreeSet<String>) -> Option<String> {
        let [is, was] = [self, old].map(|it| Kind { types: it.types.clone(), is_exact: true, ..Kind::default() });
        let mut comparison = Comparison::new(&is, &was);
        (comparison.retired, comparison.is_verbatim) = (retired, true);
        comparison.reads(&self.value, &old.value, feed).err().map(|mismatch| mismatch.to_string())
    }
}

impl Build {
    pub(super) fn changed_feeds(&self, old: &Kind) -> impl Iterator<Item = Difference> {
        self.dropped_feeds(old).chain(self.retyped_feeds(old))
    }

    /// Feeds belong to the whole application, so only the root gives them up.
    fn retired_of_feeds(&self) -> BTreeSet<String> {
        self.kind(ROOT).map(|root| root.retired_places(Sort::Feed)).unwrap_or_default()
    }

    fn has_feed(&self, feed: &str) -> bool {
        self.kinds.iter().any(|kind| kind.feeds.contains_key(feed))
    }

    /// Whether the root needs this name in `retired` for a feed of an `earlier` build, or for a member of its records.
    pub(super) fn excuses_feed(&self, name: &str, earlier: &[&Kind]) -> bool {
        let is_needed = |(feed, was): (&String, &Records)| {
            let is = self.kinds.iter().find_map(|kind| kind.records.get(feed)).filter(|_| name.starts_with(feed));
            is.is_some_and(|is| {
                let others = self.retired_of_feeds().into_iter().filter(|it| it != name).collect();
                is.mismatch(was, feed, others) != is.mismatch(was, feed, self.retired_of_feeds())
            })
        };
        earlier
            .iter()
            .any(|old| (old.feeds.contains_key(name) && !self.has_feed(name)) || old.records.iter().any(is_needed))
    }

    /// No upgrade converts a feed, so no `version` excuses a change. Another kind than before may add to it.
    fn retyped_feeds(&self, old: &Kind) -> impl Iterator<Item = Difference> {
        old.records.iter().filter_map(|(feed, was)| {
            let is = self.kinds.iter().find_map(|kind| kind.records.get(feed)).filter(|is| *is != was)?;
            Some(Difference {
                change: format!("in the feed `{feed}`, {}", is.mismatch(was, feed, self.retired_of_feeds())?),
                remedy: format!(
                    "Its old records keep their form. Change it back, or start a feed with another name and declare \
                     `retired = [\"{feed}\"]` on the root. To give up a member, declare `retired = [\"{feed}.MEMBER\"]` there."
                ),
            })
        })
    }

    /// The feeds of `old` that no kind of this build has, and none has given up.
    fn dropped_feeds(&self, old: &Kind) -> impl Iterator<Item = Difference> {
        let is_named = |feed: &String| self.has_feed(feed) || self.retired_of_feeds().contains(feed);
        old.feeds.keys().filter(move |feed| !is_named(feed)).map(|feed| Difference {
            change: format!("the application no longer has the feed `{feed}`"),
            remedy: format!(
                "Its consumers ask for it by that name. Keep `FEED = \"{feed}\"`, or declare `retired = [\"{feed}\"]` on the \
                 root. Its records can then still be read."
            ),
        })
    }
}
