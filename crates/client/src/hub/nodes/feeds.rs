//! Which connection carries each subscription and mirror. Nodes say where a context is best watched, and the primary follows
//! the feeds, so a player is left with one connection.

use std::time::Duration;

use loom_protocol::{ClientMessage, Path, Timeouts, visit};
use loom_units::Moment;

use super::{MAX_ROUTES, Nodes, State, UNUSED_LIFETIME};
use crate::link::NodeIndex;

/// A connection carries a feed if one has been found there this lately. Every tick looks at them all.
const FEED_LASTS: Duration = Duration::from_secs(1);
/// A connection whose feeds have left is closed once it has been unused for this long, by when its calls have been answered.
const LEFT_LIFETIME: Duration = Timeouts::STANDARD.overdue();
/// With more routes than this, they don't follow feeds. A server would stall, looking through all for each feed.
const MAX_ROUTES_TO_FOLLOW: usize = 1024;

impl Nodes {
    /// The connection on which to watch `context`, which is kept open for that.
    pub(in crate::hub) fn node_for_feed(&mut self, now: Moment, context: &Path) -> Option<NodeIndex> {
        // A visit is kept as well at any node, so it holds no connection open.
        if visit::ticket_at(context).is_some() {
            return self.primary;
        }
        let node = self.feed_routes.get(context).copied().filter(|&node| self.is_sound(now, node)).or(self.primary)?;
        self.nodes[node].used_at = now;
        if self.nodes[node].fed_at.replace(now).is_none() && self.transport.settings.max_connections > 1 {
            self.send(node, &ClientMessage::Guide);
        }
        Some(node)
    }

    /// The node `from` has said where to watch `context`. Calls within it go there too, until a reply says otherwise.
    pub(in crate::hub) fn handle_feed_via(
        &mut self,
        now: Moment,
        from: NodeIndex,
        context: Path,
        address: Option<&str>,
    ) {
        let Some(node) = address.map_or(Some(from), |address| self.learn(address)) else { return };
        if now >= self.strained_until {
            self.dial_if_allowed(now, node);
        }
        self.learn_route(context.clone(), node, None);
        if self.routes.len() <= MAX_ROUTES_TO_FOLLOW {
            self.routes.iter_mut().filter(|(target, _)| context.contains(target)).for_each(|(_, route)| *route = node);
        }
        if self.feed_routes.len() == MAX_ROUTES {
            self.feed_routes.clear();
        }
        self.feed_routes.insert(context, node);
    }

    /// Has the primary follow the feeds, and closes the other connections that are not needed.
    pub(super) fn leave_unused_nodes(&mut self, now: Moment) {
        let has_feeds = |node: NodeIndex| self.nodes[node].fed_at.is_some_and(|at| now - at < FEED_LASTS);
        if !self.primary.is_some_and(has_feeds)
            && !self.roaming.is_staying(now)
            && let Some(node) = (0..self.nodes.len()).find(|&node| has_feeds(node) && self.is_sound(now, node))
        {
            self.primary = Some(node);
            self.nodes[node].has_been_primary = true;
        }
        let is_staying = self.roaming.is_staying(now);
        for (index, node) in self.nodes.iter_mut().enumerate() {
            let lifetime = if node.fed_at.is_some() { LEFT_LIFETIME } else { UNUSED_LIFETIME };
            // One that is kept through a stay would be tried after it, in place of a node that has not failed yet.
            let is_spent = (node.has_failed && is_staying) || now - node.used_at > lifetime;
            if node.is_open() && Some(index) != self.primary && is_spent {
                node.state = State::Changing;
            }
        }
    }
}
