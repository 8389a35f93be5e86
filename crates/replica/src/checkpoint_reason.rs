//! The reasons by which metrics count checkpoints.

/// Why a checkpoint was begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CheckpointReason {
    /// A period's worth has been written.
    Writes,
    /// The oldest of those writes has waited long enough.
    Age,
    /// The disks have no room for a longer period, or are full.
    Disk,
    /// The engine's pages or the log's tail need the memory.
    Memory,
    /// A step of a renewal is due.
    Renewal,
}

impl CheckpointReason {
    /// Their names in metrics, in order.
    pub const NAMES: [&str; 5] = ["writes", "age", "disk", "memory", "renewal"];
}
