//! A page in memory.

/// A page in memory.
pub struct Cells;
