//! The feeds to which a build adds. Their records outlive it.

use serde::{Deserialize, Serialize};

use super::{Build, Difference, Kind};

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

impl Build {
    /// The feeds of `old` that no kind of this build has, and none has given up.
    pub(super) fn dropped_feeds(&self, old: &Kind) -> impl Iterator<Item = Difference> {
        let is_named =
            |feed: &String| self.kinds.iter().any(|it| it.feeds.contains_key(feed) || it.retired.contains(feed));
        old.feeds.keys().filter(move |feed| !is_named(feed)).map(|feed| Difference {
            change: format!("the application no longer has the feed `{feed}`"),
            remedy: format!(
                "Its consumers ask for it by that name. Keep `FEED = \"{feed}\"`, or declare `retired = [\"{feed}\"]` on the \
                 root. Its records can then still be read."
            ),
        })
    }
}
