//! Which nodes' disks take no writes. Each such node tells all the others, so that `status` can name it wherever it is asked.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_cluster::Directory;
use loom_gateway::network::control_message::Message;
use loom_units::{LaneKey, Moment, NodeId};

use super::Effect;

const INTERVAL: Duration = Duration::from_secs(1);
/// A lane tells of it less often in a large cluster, since many disks may fail at once.
const INTERVAL_PER_NODE: Duration = Duration::from_millis(10);
/// A disk is taken to work again after so many intervals without word.
const INTERVALS_MISSED: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct FailingDisks {
    heard: BTreeMap<NodeId, Moment>,
    tell_at: Moment,
}

impl FailingDisks {
    /// This lane's disk fails.
    pub(super) fn tell(&mut self, now: Moment, directory: &Directory, effects: &mut Vec<Effect>) {
        if now >= self.tell_at {
            self.tell_at = now + interval(directory);
            let running = directory.nodes().filter(|(_, node)| node.is_up());
            effects.extend(running.map(|(node, _)| Effect::Send(node, LaneKey::FIRST, Message::DiskFails)));
        }
    }

    pub(super) fn note(&mut self, now: Moment, node: NodeId) {
        self.heard.insert(node, now);
    }

    pub(super) fn nodes(&self, now: Moment, directory: &Directory) -> Vec<NodeId> {
        let limit = interval(directory) * INTERVALS_MISSED;
        let recent = self.heard.iter().filter(|(node, then)| now - **then < limit && directory.is_up(**node));
        recent.map(|(node, _)| *node).collect()
    }
}

fn interval(directory: &Directory) -> Duration {
    INTERVAL + INTERVAL_PER_NODE * directory.nodes().len() as u32
}
