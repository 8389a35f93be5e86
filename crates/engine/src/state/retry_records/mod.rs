//! How retry records are stored and counted.

pub(super) mod accounts;
pub(super) mod floors;
pub(super) mod hints;
pub(super) mod tree;
