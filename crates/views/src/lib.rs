//! Views: the marked fields of a context and of its children, as they were at one stamp.
//!
//! Shards only copy. Each streams the marked cells of its *part* of a view to the gateways that ask, and then every effect
//! on them with its stamp, up to a *watermark* (the engine's `background/view_feeds.rs`). All else happens at the gateway, here:
//!
//! | module | does |
//! | --- | --- |
//! | `spec` | says what an application has marked, and how a cell is shown |
//! | `part` | the stream of one part, which can bring that to any stamp up to its watermark |
//! | `contents` | the cells of all parts at one stamp, in `pages`, and which of them have changed |
//! | `cache` | the rendered view and its recent past, from which each caller's changes are picked |
//! | `render` | brings the cache in line with the cells that have changed |
//! | `assembly` | finds the parts, and publishes them all at one stamp |
//! | `deferred_drop` | frees what is left of a large view |
//!
//! A view can have millions of entries, and the gateway's lane also runs shards. So taking in, rendering, picking and freeing all go in
//! slices, and each grows only with what has changed, or with what its viewer sees.

mod assembly;
mod cache;
mod contents;
mod deferred_drop;
mod departures;
mod effort;
mod pages;
mod part;
mod render;
mod spec;

pub use self::assembly::{Assembly, Resident};
pub use self::cache::{Picking, SplitChanges, ViewCache, Viewer};
pub use self::deferred_drop::DeferredDrop;
pub use self::spec::{Group, GroupsOfCell, IsDeclared, KindView, Shown, ViewField, ViewShape, Views};
