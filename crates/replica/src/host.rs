//! What a replica is given by its lane.

use std::rc::Rc;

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
}
