//! A player's own link, which goes where Loom's clients would take their feeds.
//!
//! It begins at any node, and moves when a node advises that, or when it is in trouble. It keeps its connection until the next has
//! been greeted, and dials further nodes while a dial hangs. It roams and returns as a client does. A traveller takes it along.

use std::time::Duration;

use emberfall_check::Time;
use loom_client::{Course, Errand, Roaming};
use loom_protocol::ClientMessage;
use loom_protocol::timing::Cause;
use rand::RngExt;

use super::{Link, LinkId, Network, NodeIndex, PATIENCE, SILENCE, moment_of};
use crate::clock;
use crate::load::socket::Socket;

/// While a link is in trouble, the wait between its dials doubles from the first to the last of these.
const FIRST_HEDGE: Duration = Duration::from_millis(200);
const MAX_HEDGE: Duration = Duration::from_secs(2);
const MAX_DIAL: Duration = Duration::from_secs(5);
/// By default, a client has room for so many connections beside its first.
const MAX_HINTS: usize = 7;

/// How an own link seeks its next connection.
#[derive(Default)]
pub(super) struct Search {
    dials: Vec<Dial>,
    /// The dials since it was last greeted.
    count: u32,
    next_dial: Time,
    /// Its node answers, but does not serve it.
    is_suspect: bool,
    /// Its node has been called silent, and has not been heard since.
    pub(super) is_silent: bool,
    /// It has had a connection, on which something may have been lost.
    has_opened: bool,
    /// When it got its present connection.
    opened_at: Time,
    /// The node that its own has advised, until that is dialled.
    advised: Option<NodeIndex>,
}

/// What a player remembers from one connection to the next.
#[derive(Default)]
pub(super) struct Bearings {
    /// The node that has served it last, or has since been named as the one that would.
    base: Option<NodeIndex>,
    roaming: Roaming,
    /// The nodes that errors have named since it was last served, and how many of them it has tried. A client dials each at once, and
    /// takes them in this order.
    hints: Vec<NodeIndex>,
    hints_tried: usize,
    /// It has had a setback, and no outcome since.
    is_astray: bool,
}

struct Dial {
    node: NodeIndex,
    socket: Socket,
    since: Time,
    /// It is to replace even a sound connection.
    is_advised: bool,
}

/// An own link on its way to another thread.
pub(in crate::load) struct Carried {
    address: String,
    link: Box<Link>,
}

impl Link {
    fn is_in_trouble(&self) -> bool {
        !self.greeted || self.search.is_suspect || self.search.is_silent
    }

    /// Finds out whether the node is silent. A player is hasty only if it `has_choice` of nodes.
    pub(super) fn keep_own_vigil(&mut self, now: Time, has_choice: bool) {
        if self.greeted && self.keep_vigil(now, has_choice && self.haste.is_on(moment_of(now), SILENCE)) {
            self.haste.note_silence(moment_of(now));
            self.search.is_silent = true;
        }
    }

    /// Ends the dials that have taken too long, and returns whether another is due.
    pub(super) fn review_dials(&mut self, now: Time) -> bool {
        self.search.dials.retain(|dial| now.since(dial.since) < MAX_DIAL);
        (self.is_in_trouble() || self.destination(now).is_some()) && now >= self.search.next_dial
    }

    /// The node to dial next even if its connection is sound: one that has been advised, or its base during a stay.
    fn destination(&self, now: Time) -> Option<NodeIndex> {
        let base = self.bearings.base.filter(|_| self.bearings.roaming.is_staying(moment_of(now)));
        let is_untried = |&node: &NodeIndex| self.search.dials.iter().all(|dial| dial.node != node);
        self.search.advised.or(base).filter(|&node| node != self.node).filter(is_untried)
    }
}

impl Search {
    fn hedge(&self) -> Duration {
        (FIRST_HEDGE * (1 << self.count.saturating_sub(1).min(8))).min(MAX_HEDGE)
    }
}

impl Network {
    /// Opens a link for one player, to `node` or else to any.
    pub(in crate::load) fn open_own(&mut self, node: Option<NodeIndex>) -> LinkId {
        let node = node.or_else(|| self.any_node(None)).unwrap_or_default();
        let id = self.add_link(Link::new(node, None, false));
        self.dial_own(id, node, false);
        id
    }

    /// Removes a traveller's link. It keeps its connection if another thread [takes it in](Self::take_in).
    pub(in crate::load) fn carry_off(&mut self, id: LinkId) -> Option<Carried> {
        let mut link = Box::new(self.links.remove(&id).filter(|link| link.greeted)?);
        self.poll.registry().deregister(link.socket.tcp()?).ok()?;
        link.is_broken = false;
        link.search.dials.clear();
        // Each thread numbers the nodes by itself.
        (link.search.advised, link.bearings) = Default::default();
        Some(Carried { address: self.nodes[usize::from(link.node)].address.clone(), link })
    }

    pub(in crate::load) fn take_in(&mut self, Carried { address, mut link }: Carried) -> Option<LinkId> {
        link.node = self.node_at(&address);
        link.bearings.base = Some(link.node);
        let token = LinkId(self.last_id + 1).token();
        self.poll.registry().register(link.socket.tcp()?, token, Socket::INTEREST).ok()?;
        let id = self.add_link(*link);
        self.unflushed.push(id);
        Some(id)
    }

    /// A feed is about to be asked for on this link.
    pub(in crate::load) fn guide(&mut self, id: LinkId) {
        if let Some(link) = self.links.get_mut(&id).filter(|link| !link.is_shared && !link.is_broken)
            && !std::mem::replace(&mut link.is_guided, true)
        {
            self.tell(id, &ClientMessage::Guide);
        }
    }

    fn own_link(&mut self, id: LinkId) -> Option<&mut Link> {
        self.links.get_mut(&id).filter(|link| !link.is_shared)
    }

    /// Takes an own link to another node, if that can be reached. It is then reported by [`Self::take_broken`].
    pub(in crate::load) fn move_own(&mut self, id: LinkId, node: NodeIndex) {
        let now = clock::now();
        let Some(link) = self.own_link(id).filter(|link| link.node != node) else { return };
        (link.search.advised, link.bearings.base) = (Some(node), Some(node));
        if link.review_dials(now) {
            self.dial_next(id);
        }
    }

    /// A call has had its outcome on an own link, perhaps with a `via`, or a feed has begun there.
    pub(in crate::load) fn note_service(&mut self, id: LinkId, errand: Errand, via: Option<NodeIndex>) {
        let Some(link) = self.own_link(id) else { return };
        link.bearings.base = via.or(Some(link.node));
        link.bearings.roaming.handle_service(errand);
        link.bearings.hints.clear();
        link.bearings.hints_tried = 0;
        // A client's calls follow every `via`, but its feeds wait for advice. One link can't do both, so it follows only after trouble.
        if errand == Errand::Call
            && std::mem::take(&mut link.bearings.is_astray)
            && let Some(node) = via
        {
            self.move_own(id, node);
        }
    }

    /// The call that an own link has been trying since `sent` has been refused, and perhaps another node has been named.
    pub(in crate::load) fn note_refusal(&mut self, id: LinkId, sent: Time, hint: Option<NodeIndex>, now: Time) {
        let Some(link) = self.own_link(id) else { return };
        let hints = &mut link.bearings.hints;
        if let Some(hint) = hint.filter(|hint| hints.len() < MAX_HINTS && !hints.contains(hint)) {
            hints.push(hint);
        }
        if now.since(sent.max(link.search.opened_at)) > PATIENCE {
            self.suspect(id, Errand::Call, now);
        }
    }

    /// An own link has run out of patience with its node. Returns whether it is an own link.
    pub(in crate::load) fn suspect(&mut self, id: LinkId, errand: Errand, now: Time) -> bool {
        let Some(link) = self.own_link(id) else { return false };
        link.bearings.is_astray = true;
        link.search.is_suspect = link.bearings.roaming.handle_setback(moment_of(now), errand) == Course::Leave;
        true
    }

    /// The pause after a retryable error on this link, for a client that has backed off to `longest`.
    pub(in crate::load) fn pause(&self, id: LinkId, longest: Duration, now: Time) -> Duration {
        self.links.get(&id).map(|link| link.bearings.roaming).unwrap_or_default().pause(moment_of(now), longest)
    }

    /// Dials the link's destination, or else some other node. A player does not know which of them are up.
    pub(super) fn dial_next(&mut self, id: LinkId) {
        let link = self.links.get_mut(&id).expect("only a link is dialled");
        let destination = link.destination(clock::now());
        link.search.advised = None;
        // A destination that is down must not use up all the dials of a link in trouble.
        if let Some(node) = destination.filter(|_| !link.is_in_trouble() || link.search.count == 0) {
            return self.dial_own(id, node, true);
        }
        while let Some(&node) = link.bearings.hints.get(link.bearings.hints_tried) {
            link.bearings.hints_tried += 1;
            if node != link.node {
                self.redials += 1;
                return self.dial_own(id, node, false);
            }
        }
        let (link, count) = (&self.links[&id], self.nodes.len());
        let start = self.random.random_range(0..count);
        let is_untried = |&node: &NodeIndex| {
            (node != link.node || link.search.count > 1) && link.search.dials.iter().all(|dial| dial.node != node)
        };
        let untried = (start..start + count).map(|index| (index % count) as NodeIndex).find(is_untried);
        self.redials += u64::from(link.search.has_opened);
        self.dial_own(id, untried.unwrap_or(start as NodeIndex), false);
    }

    fn dial_own(&mut self, id: LinkId, node: NodeIndex, is_advised: bool) {
        let (socket, since) = (self.dial(id, node, None, false), clock::now());
        let search = &mut self.links.get_mut(&id).expect("only a link is dialled").search;
        search.dials.extend(socket.map(|socket| Dial { node, socket, since, is_advised }));
        search.count += 1;
        search.next_dial = clock::after(since, search.hedge());
    }

    /// Goes on with a link's dials. If one has been greeted and has become its connection, returns what came on that.
    pub(super) fn advance_dials(&mut self, id: LinkId) -> Option<Vec<Vec<u8>>> {
        let link = self.links.get_mut(&id).filter(|link| !link.search.dials.is_empty())?;
        let now = clock::now();
        for mut dial in std::mem::take(&mut link.search.dials) {
            let mut frames = Vec::new();
            let advanced = dial.socket.advance(|frame| {
                frames.push(frame.to_vec());
                Ok(())
            });
            if let Err(error) = advanced {
                self.last_failure = Some(format!("{}: {error:#}", self.nodes[usize::from(dial.node)].address));
                // A client backs off from each address by itself, so after a refusal it soon tries the next.
                link.search.next_dial = clock::after(now, link.search.hedge() / self.nodes.len().min(8) as u32);
            } else if frames.is_empty() {
                link.search.dials.push(dial);
            } else if dial.is_advised || link.is_in_trouble() {
                if link.greeted && link.search.is_silent {
                    self.connections_lost += 1;
                    self.nodes[usize::from(link.node)].cause_of_loss = Cause::SilentNode;
                }
                if link.search.has_opened {
                    *link = Link {
                        is_broken: true,
                        bearings: std::mem::take(&mut link.bearings),
                        ..Link::new(dial.node, None, false)
                    };
                    self.broken.push(id);
                }
                (link.node, link.socket) = (dial.node, dial.socket);
                link.search = Search { has_opened: true, opened_at: now, ..Search::default() };
                return Some(frames);
            }
        }
        None
    }
}
