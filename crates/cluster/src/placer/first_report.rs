//! Holds a term's first record back until the leader has heard from its followers.
//!
//! A record vouches only for the replicas that have answered. One that was published at once would make every founding and every
//! handover look like an outage, and its correction would wait for its turn. Calls find a new leader without gossip.

use std::time::Duration;

use loom_units::{Moment, NodeId};

use crate::{Directory, ShardRecord};

const WAIT_FOR_FOUNDERS: Duration = Duration::from_secs(2);
const WAIT_FOR_FOLLOWERS: Duration = Duration::from_millis(400);
/// The last leader answers at once if it has handed the lead over, and otherwise most likely never.
const WAIT_FOR_PREDECESSOR: Duration = Duration::from_millis(50);

/// The replicas that were well in the last term, each with the time until which it is awaited.
#[derive(Debug)]
pub(super) struct FirstReport(Vec<(NodeId, Moment)>);

impl FirstReport {
    pub(super) fn after(now: Moment, last: &ShardRecord) -> Self {
        if !last.is_founded() {
            return Self(last.members.iter().map(|&node| (node, now + WAIT_FOR_FOUNDERS)).collect());
        }
        let wait = |node| if node == last.leader { WAIT_FOR_PREDECESSOR } else { WAIT_FOR_FOLLOWERS };
        Self(last.healthy.iter().map(|&(node, _)| (node, now + wait(node))).collect())
    }

    pub(super) fn is_due(&self, now: Moment, record: &ShardRecord, directory: &Directory) -> bool {
        let is_unheard = |node| record.members.contains(&node) && record.healthy.iter().all(|&(well, _)| well != node);
        !self.0.iter().any(|&(node, until)| now < until && directory.is_up(node) && is_unheard(node))
    }
}
