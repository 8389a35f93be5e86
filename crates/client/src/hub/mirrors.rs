//! Keeps each mirror's stamp, so that it can be asked for again from there: on another node, or once a slow reader has
//! caught up. Every request has an id of its own, so nothing that belongs to an earlier one can be mistaken for it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use loom_protocol::{CallError, Change, ClientMessage, MAX_MIRROR_ID, MirrorUpdate, Path, Stamp};
use loom_units::Moment;
use tokio::sync::mpsc;

use super::nodes::Nodes;
use crate::Errand;
use crate::Error;
use crate::link::NodeIndex;

/// A node says something about a new mirror within this time.
const OVERDUE: Duration = Duration::from_secs(10);
/// A mirror ends after so many `moved_to` without an update. They may be the tracks of a namesake, and lead in a circle.
const MAX_HOPS: u32 = 32;

/// The hub's end of a [`Mirror`](crate::Mirror).
pub(crate) struct MirrorEnd {
    pub(crate) context: Path,
    /// Its last place is kept for an error.
    pub(crate) updates: mpsc::Sender<Result<WholeUpdate, Error>>,
}

/// All the messages of one update.
pub(crate) struct WholeUpdate {
    pub(crate) context: Path,
    pub(crate) changes: Vec<Arc<Change>>,
    pub(crate) stamp: Stamp,
    pub(crate) synced: u64,
}

#[derive(Default)]
pub(super) struct Mirrors {
    /// By the names that their handles know them by.
    mirrors: HashMap<u64, Mirror>,
    names: HashMap<(NodeIndex, u32), u64>,
    last_id: u32,
}

struct Mirror {
    end: MirrorEnd,
    /// That of the last update that the reader was given at this path.
    stamp: Option<Stamp>,
    /// Who asked last. Another caller can't resume from that one's copy.
    caller: Option<Arc<str>>,
    /// Known from the first update. It keeps the mirror from passing to another context that has come to the path.
    identity: Option<u64>,
    hops: u32,
    has_begun: bool,
    /// The reader's latest `sync`, until it has been answered.
    sync: Option<u64>,
    request: Option<Request>,
    not_before: Moment,
}

struct Request {
    node: NodeIndex,
    id: u32,
    unanswered_since: Option<Moment>,
    unfinished: Vec<Arc<Change>>,
}

impl Mirrors {
    pub(super) fn add(&mut self, now: Moment, name: u64, end: MirrorEnd, nodes: &mut Nodes) {
        let mirror = Mirror {
            end,
            stamp: None,
            caller: None,
            identity: None,
            hops: 0,
            has_begun: false,
            sync: None,
            request: None,
            not_before: Moment(0),
        };
        self.mirrors.insert(name, mirror);
        self.ask_if_due(now, name, nodes);
    }

    pub(super) fn remove(&mut self, name: u64, nodes: &mut Nodes) {
        self.withdraw(name, nodes);
        self.mirrors.remove(&name);
    }

    pub(super) fn sync(&mut self, name: u64, n: u64, nodes: &mut Nodes) {
        let Some(mirror) = self.mirrors.get_mut(&name) else { return };
        mirror.sync = Some(n);
        if let Some(request) = &mirror.request {
            nodes.send(request.node, &ClientMessage::Sync { id: request.id, n });
        }
    }

    pub(super) fn handle_update(&mut self, node: NodeIndex, message: MirrorUpdate, nodes: &mut Nodes) {
        let Some(&name) = self.names.get(&(node, message.id)) else { return };
        let mirror = self.mirrors.get_mut(&name).expect("a request has its mirror");
        let request = mirror.request.as_mut().expect("a mirror has the request that names it");
        if request.unanswered_since.take().is_some() {
            nodes.handle_service(node, Errand::Feed);
        }
        request.unfinished.extend(message.changes);
        let Some(stamp) = message.stamp else { return };
        let (changes, synced) = (std::mem::take(&mut request.unfinished), message.synced.unwrap_or(0));
        let update = WholeUpdate { context: mirror.end.context.clone(), changes, stamp, synced };
        if mirror.end.updates.capacity() > 1 && mirror.end.updates.try_send(Ok(update)).is_ok() {
            mirror.stamp = Some(stamp).filter(|_| mirror.caller.as_ref() == nodes.caller(node));
            mirror.identity = mirror.identity.or(message.identity);
            mirror.hops = 0;
            mirror.has_begun = true;
            mirror.sync.take_if(|n| *n <= synced);
        } else {
            self.withdraw(name, nodes);
        }
    }

    pub(super) fn handle_error(&mut self, now: Moment, node: NodeIndex, id: u32, error: CallError, nodes: &mut Nodes) {
        let Some(name) = self.names.remove(&(node, id)) else { return };
        let mirror = self.mirrors.get_mut(&name).expect("a request has its mirror");
        mirror.request = None;
        if error.code.is_retryable() {
            // One error alone is not worth a second connection to the only address.
            if nodes.knows_several() || (mirror.not_before > Moment(0) && now - mirror.not_before < OVERDUE) {
                nodes.shun(now, node);
            }
            let asked = Duration::from_millis(error.after_ms.unwrap_or(0).into());
            mirror.not_before = now + asked.max(nodes.pause(now, Duration::ZERO));
        } else if let Some(moved_to) = error.moved_to.as_deref().filter(|_| mirror.has_begun && mirror.hops < MAX_HOPS)
        {
            mirror.hops += 1;
            mirror.end.context = moved_to.clone();
            mirror.stamp = None;
            self.ask_if_due(now, name, nodes);
        } else {
            let error = if mirror.has_begun { Error::Ended(error) } else { Error::Refused(error) };
            let _ = mirror.end.updates.try_send(Err(error));
            self.mirrors.remove(&name);
        }
    }

    pub(super) fn handle_closed(&mut self, node: NodeIndex) {
        for (_, name) in self.names.extract_if(|(its, _), _| *its == node) {
            self.mirrors.get_mut(&name).expect("a request has its mirror").request = None;
        }
    }

    pub(super) fn refuse_all(&mut self, error: &CallError) {
        self.names.clear();
        for (_, mirror) in self.mirrors.drain() {
            let failure = if mirror.has_begun { Error::Ended } else { Error::Refused };
            let _ = mirror.end.updates.try_send(Err(failure(error.clone())));
        }
    }

    /// Drops the mirrors that nobody reads, and brings the others to their best nodes.
    pub(super) fn tick(&mut self, now: Moment, nodes: &mut Nodes) {
        for name in self.mirrors.keys().copied().collect::<Vec<_>>() {
            let mirror = &self.mirrors[&name];
            let is_wanted = !mirror.end.updates.is_closed();
            if let Some(request) = &mirror.request {
                if request.unanswered_since.is_some_and(|since| nodes.waited_since(now, since) > OVERDUE) {
                    nodes.suspect(now, request.node, Errand::Feed);
                    self.withdraw(name, nodes);
                } else if !is_wanted || Some(request.node) != nodes.node_for_feed(now, &mirror.end.context) {
                    self.withdraw(name, nodes);
                }
            }
            if is_wanted {
                self.ask_if_due(now, name, nodes);
            } else {
                self.mirrors.remove(&name);
            }
        }
    }

    fn ask_if_due(&mut self, now: Moment, name: u64, nodes: &mut Nodes) {
        let mirror = self.mirrors.get_mut(&name).expect("only a mirror is asked for");
        let has_capacity = mirror.end.updates.capacity() > mirror.end.updates.max_capacity() / 2;
        let is_due = mirror.request.is_none() && has_capacity && now >= mirror.not_before;
        let Some(node) = nodes.node_for_feed(now, &mirror.end.context).filter(|_| is_due) else { return };
        if mirror.caller.as_ref() != nodes.caller(node) {
            mirror.caller = nodes.caller(node).cloned();
            mirror.stamp = None;
        }
        self.last_id = self.last_id % MAX_MIRROR_ID + 1;
        let (id, context) = (self.last_id, mirror.end.context.to_string());
        nodes.send(node, &ClientMessage::Mirror { id, context, from: mirror.stamp, identity: mirror.identity });
        if let Some(n) = mirror.sync {
            nodes.send(node, &ClientMessage::Sync { id, n });
        }
        mirror.request = Some(Request { node, id, unanswered_since: Some(now), unfinished: Vec::new() });
        self.names.insert((node, id), name);
    }

    fn withdraw(&mut self, name: u64, nodes: &mut Nodes) {
        if let Some(Request { node, id, .. }) = self.mirrors.get_mut(&name).and_then(|mirror| mirror.request.take()) {
            self.names.remove(&(node, id));
            nodes.send(node, &ClientMessage::Unmirror(id));
        }
    }
}
