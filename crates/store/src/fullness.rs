//! The levels of a filling disk.

use serde::{Deserialize, Serialize};

/// How far a disk has filled, and so what is still admitted. Each level keeps room for the work that can end it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fullness {
    /// Everything is admitted.
    #[default]
    Ample,
    /// Less than twice the reserve is free. No subtree moves here.
    Tight,
    /// Less than the reserve is free. No event may make the pages larger, but for its retry record.
    Full,
    /// Less than half of it is. A call must make them smaller.
    Overfull,
    /// The log has taken its share, or there is no credit. Only checkpoints and elections go on.
    Stopped,
}
