//! Finds out that a disk is damaged, stuck, or older than it should be.

pub(super) mod bad_sector;
mod old_disk;
mod rewinding;
pub(super) mod scrub;
pub(super) mod stuck_disk;
