//! A shard's committed pages: segments of page images, under the tail of the log. `docs/internals/storage.md` has the
//! design. It is free of I/O, and asks a [`disk`] for that.
//!
//! A page is its newest whole image, then every later delta, then its runs in the tail.

#![expect(missing_docs, reason = "many of its items are public only so that `loom-replica` can use them")]

mod batch_filter;
mod block;
mod builder;
mod chains;
mod cleaning;
mod copying;
mod directory;
pub mod disk;
mod fullness;
mod garbage;
mod instalments;
mod interruption;
mod ledger;
mod listing;
mod loads;
mod locator;
mod merge;
mod order;
mod pages;
pub mod renewal;
mod rewriter;
mod segment;
mod segment_file;
mod segments;
pub mod side_job;
mod squeeze;
mod standby;
mod stopped;
mod survey;
mod tail;
#[cfg(test)]
mod tests;
mod thinning;
mod warm;
mod warm_page;

pub use batch_filter::{BatchFilter, PUBLIC_PAGE};
pub use block::read_checked;
pub use builder::{Builder, Built, SegmentIds, Sizes};
pub use cleaning::Spare;
pub use directory::Kind;
use disk::{Disk, DiskError, LogEntry, Reader, SegmentId, SegmentPart, SideJob};
pub use fullness::Fullness;
pub use garbage::count_garbage;
pub use instalments::Instalments;
pub use interruption::Interruption;
pub use pages::{DamageReport, Pages};
pub use rewriter::{Notes, Older, Rewriter};
pub use segment::Segment;
pub use segment_file::SegmentFile;
pub use segments::Segments;
pub use standby::{Inheritance, Standby};
pub use stopped::{FrozenPages, StoppedPages};
pub use tail::{Place, Tail};
pub use warm::{Limits, WarmPages};
pub use warm_page::WarmPage;
