//! What a client does about nodes that answer, but do not serve it. [`Roaming`](crate::Roaming) decides when it leaves them.

use std::collections::HashMap;
use std::time::Duration;

use loom_units::Moment;

use super::{Node, Nodes, State};
use crate::link::NodeIndex;
use crate::{Course, Errand};

/// A node that only gives retryable errors may be cut off from the others. It is avoided for a whole roam.
const SUSPICION: Duration = Duration::from_secs(7);
/// A node that has turned a feed away is avoided for this long, in which several more can be tried.
const SHUNNING: Duration = Duration::from_secs(30);
/// An address that has two connections which answer is dialled again only for this long after one has failed the client.
const SEARCH_LASTS: Duration = Duration::from_secs(3);

/// The nodes behind one address that have failed the client.
#[derive(Default)]
pub(super) struct Suspects {
    /// Until when each is avoided, by the name in its `hello`.
    until: HashMap<String, Moment>,
    search_until: Moment,
}

impl Nodes {
    /// A new connection is under the same suspicion as the node that it has led to.
    pub(in crate::hub) fn handle_greeting(&mut self, node: NodeIndex, name: String) {
        let suspects = &self.nodes[self.first_of(self.whole_node(node))].suspects;
        self.nodes[node].suspect_until = suspects.until.get(&name).copied().unwrap_or_default();
        self.nodes[node].name = name;
    }

    pub(super) fn is_search_due(&self, now: Moment, first: NodeIndex) -> bool {
        (self.next_search..self.nodes[first].suspects.search_until).contains(&now)
    }

    /// An address keeps two connections that answer. A third replaces one of them, unless it leads to the node of either.
    /// Returns whether the new one is to be kept.
    pub(super) fn make_way_for(&mut self, now: Moment, new: NodeIndex) -> bool {
        let is_rival =
            |&other: &NodeIndex| self.first_of(other) == self.first_of(new) && self.is_responsive(now, other);
        let others = Vec::from_iter(self.whole_nodes().filter(is_rival));
        let Some(&oldest) =
            others.iter().min_by_key(|&&other| self.nodes[other].suspected_at).filter(|_| others.len() >= 2)
        else {
            return true;
        };
        let is_another_node = others.iter().all(|&other| self.nodes[other].name != self.nodes[new].name);
        if is_another_node {
            self.nodes[oldest].state = State::Changing;
        } else {
            self.roaming.handle_repeat();
            let first = self.first_of(new);
            self.nodes[first].failures = 0;
        }
        is_another_node
    }

    #[inline]
    pub(in crate::hub) fn handle_service(&mut self, node: NodeIndex, errand: Errand) {
        let whole = self.whole_node(node);
        self.base = Some(whole);
        (self.nodes[node].has_failed, self.nodes[whole].has_failed) = (false, false);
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
        let whole = self.whole_node(node);
        (self.nodes[node].has_failed, self.nodes[whole].has_failed) = (true, true);
        match self.roaming.handle_setback(now, errand) {
            Course::Leave => {
                for index in [node, whole] {
                    self.nodes[index].suspect_until = self.nodes[index].suspect_until.max(now + time);
                    self.nodes[index].suspected_at = now;
                }
                let (first, name, until) =
                    (self.first_of(whole), self.nodes[node].name.clone(), self.nodes[node].suspect_until);
                let is_of_address = |(index, twin): &(usize, &mut Node)| twin.twin_of.unwrap_or(*index) == first;
                for (_, twin) in
                    self.nodes.iter_mut().enumerate().filter(is_of_address).filter(|(_, it)| it.name == name)
                {
                    twin.suspect_until = until;
                }
                let suspects = &mut self.nodes[first].suspects;
                suspects.until.retain(|_, until| *until > now);
                suspects.until.insert(name, until);
                suspects.search_until = now + SEARCH_LASTS;
            }
            Course::Return => {
                for node in &mut self.nodes {
                    (node.suspect_until, node.suspects) = (Moment(0), Suspects::default());
                }
            }
            Course::Stay => {}
        }
        self.choose_primary(now);
    }
}
