//! Who is in the cluster, and where copies and contexts should live.
//!
//! There is no registry and no master. Every node holds a [`Directory`] of what the others have said about
//! themselves, and decides from that alone. The directory is only ever a hint: a wrong one costs time, never data.

mod directory;
mod record;

pub use directory::{Cursor, Directory};
pub use record::*;
