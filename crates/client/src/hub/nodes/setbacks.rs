//! What a client does about nodes that answer, but do not serve it. [`Roaming`](crate::Roaming) decides when it leaves them.

use std::time::Duration;

use loom_units::Moment;

use super::Nodes;
use crate::link::NodeIndex;
use crate::{Course, Errand};

/// A node that only gives retryable errors may be cut off from the others. It is avoided for this long.
const SUSPICION: Duration = Duration::from_secs(5);
/// A node that has turned a feed away is avoided for this long, in which several more can be tried.
const SHUNNING: Duration = Duration::from_secs(30);

impl Nodes {
    #[inline]
    pub(in crate::hub) fn handle_service(&mut self, node: NodeIndex, errand: Errand) {
        self.base = Some(self.whole_node(node));
        self.roaming.handle_service(errand);
    }

    pub(in crate::hub) fn suspect(&mut self, now: Moment, node: NodeIndex, errand: Errand) {
        self.avoid(now, node, errand, SUSPICION);
    }

    /// The node can't serve a subscription or a mirror.
    pub(in crate::hub) fn shun(&mut self, now: Moment, node: NodeIndex) {
        self.avoid(now, node, Errand::Feed, SHUNNING);
    }

    /// The pause after a retryable error, for a sender that has backed off to `longest`.
    pub(in crate::hub) fn pause(&self, now: Moment, longest: Duration) -> Duration {
        self.roaming.pause(now, longest)
    }

    pub(super) fn base_of_stay(&self, now: Moment) -> Option<NodeIndex> {
        self.base.filter(|_| self.roaming.is_staying(now))
    }

    fn avoid(&mut self, now: Moment, node: NodeIndex, errand: Errand, time: Duration) {
        match self.roaming.handle_setback(now, errand) {
            Course::Leave => {
                for index in [node, self.whole_node(node)] {
                    self.nodes[index].suspect_until = self.nodes[index].suspect_until.max(now + time);
                    self.nodes[index].suspected_at = now;
                }
            }
            Course::Return => self.nodes.iter_mut().for_each(|node| node.suspect_until = Moment(0)),
            Course::Stay => {}
        }
        self.choose_primary(now);
    }
}
