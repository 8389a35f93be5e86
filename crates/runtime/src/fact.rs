//! What ties a type to a feed.

use std::time::Duration;

use loom_protocol::schema::Keeping;

use crate::Data;

/// The type of the records of one [`Feed`](crate::Feed).
///
/// ```
/// #[loom::data]
/// struct Trade {
///     price: u32,
/// }
///
/// impl loom::Fact for Trade {
///     const FEED: &str = "trades";
/// }
/// ```
#[diagnostic::on_unimplemented(
    message = "`{Self}` does not say which feed it belongs to",
    note = "write `impl loom::Fact for {Self} {{ const FEED: &str = \"NAME\"; }}`"
)]
pub trait Fact: Data {
    /// The name by which consumers ask for the feed.
    const FEED: &str;
    /// For how long a record is kept, whether or not anybody has read it.
    const KEEP: Duration = Duration::from_secs(3 * 24 * 3600);
    /// How much the feed keeps at most. Beyond that, its oldest records go early.
    const KEEP_BYTES: u64 = 256 << 20;
    /// Whether a shard that has no room for more records only counts them, as suits telemetry. Otherwise their events wait until the
    /// feed has taken some. Consumers are told how many they have missed.
    const MAY_BE_DROPPED: bool = false;
}

pub(crate) fn keeping<T: Fact>() -> Keeping {
    Keeping { ms: T::KEEP.as_millis().try_into().unwrap_or(u64::MAX), bytes: T::KEEP_BYTES }
}
