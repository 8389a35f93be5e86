//! Takes the lead away from a lane that is starved of processor time, as when its machine's host serves others.
//!
//! Such a spell lasts for seconds, and all the lane's calls are slow meanwhile. Moving contexts would take the time that the lane
//! lacks. But the shard's heir is warm, so it can lead at once. The leader first gives itself the most strikes, and so gets the lead
//! back only after the longest probation.

use std::time::Duration;

use loom_units::{Moment, NodeId};

use super::ReplicaPlacer;
use crate::balancer::SETTINGS;
use crate::{Directory, Load};

/// Gossip has this long to tell the heir of the strikes.
const NOTICE: Duration = Duration::from_millis(450);

#[derive(Clone, Copy, Debug)]
pub(super) struct Respite {
    host: NodeId,
    wanted_since: Moment,
}

impl Respite {
    pub(super) fn host_if_due(self, now: Moment) -> Option<NodeId> {
        (now - self.wanted_since >= NOTICE).then_some(self.host)
    }
}

impl ReplicaPlacer {
    /// Takes the shard's [load while its lane is starved](crate::Balancer::load_while_starved). Call it before [`Self::report`].
    pub fn consider_respite(&mut self, now: Moment, starved: Option<Load>, directory: &Directory) {
        let wanted_since = self.respite.map_or(now, |respite| respite.wanted_since);
        let host = starved.and_then(|load| self.better_host(&load, directory));
        self.respite = host.map(|host| Respite { host, wanted_since });
    }

    /// Whether the lead is to go to the heir, since this lane is starved.
    pub fn wants_respite(&self) -> bool {
        self.respite.is_some()
    }

    /// The heir, if its lane has no guest yet, and would have less load with this shard than this lane has.
    fn better_host(&self, own: &Load, directory: &Directory) -> Option<NodeId> {
        let heir = self.heir.node.filter(|&heir| self.peer_history.vouch(heir).is_some())?;
        let mut led = self.led_by(heir, directory);
        let (Some(theirs), None) = (led.next(), led.next()) else { return None };
        let is_better = theirs.load.capacity > own.capacity * SETTINGS.better_host
            && theirs.load.lane_with(own.work) < own.lane.min(SETTINGS.edge);
        (is_better && self.record.leader == self.record.preferred_leader).then_some(heir)
    }
}
