//! The part of the tree that a move takes, or that a barrier stands around.

use loom_protocol::Path;
use serde::{Deserialize, Serialize};

use crate::routes::Route;

/// A context with all that it owns, less the `holes`, which other shards own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Subtree {
    pub(crate) prefix: Path,
    pub(crate) holes: Vec<Route>,
}

impl Subtree {
    pub(crate) fn whole(prefix: Path) -> Self {
        Self { prefix, holes: Vec::new() }
    }

    pub(crate) fn covers(&self, path: &str) -> bool {
        self.prefix.contains(path) && !self.holes.iter().any(|hole| hole.prefix.contains(path))
    }

    /// Ignores the holes: a move of either may change them.
    pub(crate) fn overlaps(&self, prefix: &Path) -> bool {
        self.prefix.contains(prefix) || prefix.contains(&self.prefix)
    }
}
