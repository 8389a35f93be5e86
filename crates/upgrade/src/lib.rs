//! The one place that knows what earlier releases stored in a shard's pages. An engine reads only
//! [today's forms](loom_layout::records).
//!
//! | what is old | is converted | by |
//! | --- | --- | --- |
//! | a shard | once, through its log, before its first engine starts | [`Upgrade`] |
//! | a backup | as the command reads it | [`BackupUpgrade`] |
//! | a stopped disk | as a rescue reads it | [`Upgraded`] |
//!
//! All three pass each cell through the same function. Up to data format 9 and backup layout 6, records had no versions and grew
//! by tails, so a cell does not show whether it has been converted. A shard's [`FORM`](loom_layout::layout::FORM) and a backup's
//! header do. What a release did not store becomes an explicit "not known", or else the worst case.

mod backup;
mod cells;
mod follow_ups;
mod page;
mod retry_records;
mod shard;
mod tables;
mod tails;
#[cfg(test)]
mod tests;

pub use self::backup::BackupUpgrade;
pub use self::shard::{Upgrade, Upgraded, is_salvage_unfinished};
