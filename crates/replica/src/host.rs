//! What a replica is given by its lane.

use std::rc::Rc;

use loom_pages::Cells;
use loom_units::NodeId;

use crate::{Budget, Disk, Settings};

/// What all the replicas on one lane share.
#[derive(Clone)]
pub struct Host {
    /// The node that they are on.
    pub node: NodeId,
    /// The lane's disk.
    pub disk: Rc<dyn Disk>,
    /// What they draw on together.
    pub budget: Rc<Budget>,
    /// Intervals and bounds.
    pub settings: Settings,
    /// Whether an engine holds the page with this key in memory once it has used it. A standby builds no others.
    pub is_resident_page: fn(&[u8]) -> bool,
    /// Whether an engine would let this page go, since what it held has left. A standby does too.
    pub is_vacant_page: fn(&[u8], &Cells) -> bool,
}
