//! A page that has been built away from the lane.

use loom_pages::Cells;

/// A committed page, built ahead of its first use.
#[derive(Clone)]
pub struct WarmPage {
    /// Its cells.
    pub cells: Cells,
    /// About how large its images in the segments are.
    pub image_bytes: usize,
    /// About how many of those are deltas.
    pub deltas: usize,
}
