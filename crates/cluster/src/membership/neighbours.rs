//! The few other nodes that a node gossips with, and the watch that it keeps on them.
//!
//! Only a node's neighbours can miss it, and it refutes them by publishing a newer record. A node that hears nobody
//! accuses nobody, since the fault is then most likely its own.
//!
//! When many nodes die, those left may have no living neighbour or seed in common. So each also searches, one node at a
//! time, among those that it passes over as down; and among all, if it hears nobody.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use loom_units::{GenerationId, LaneKey, Moment, NodeId, Silence};

use super::link::{Link, Pace};
use super::message::{Body, Delta};
use super::state::State;
use crate::{Cursor, Health, ring};

/// A full network makes news, of replicas that come and go. Without a price, that news would keep it full.
const PACE: Pace =
    Pace { heartbeat: Duration::from_millis(500), price: Duration::from_millis(250), gap: Duration::ZERO };
/// It also makes visits and new neighbours, each with a burst of its own. So the node as a whole has the burst and the price of
/// four links. Once that is spent, its links speak little more often than their heartbeats.
const NODE_PRICE: Duration = Duration::from_micros(62_500);
const NODE_BURST: Duration = Duration::from_secs(4);
const SPARING_PACE: Pace = Pace { gap: Duration::from_millis(400), ..PACE };
/// A neighbour that is silent this long is reported down.
const PATIENCE: Duration = Silence::Down.after();
/// In a large cluster it is this for each node instead, since a false report costs every one of them two records.
/// Nothing urgent waits for it: elections and `tolerates` go by Raft's own watch.
const PATIENCE_PER_NODE: Duration = Duration::from_millis(10);
/// Patience doubles up to this for a neighbour that keeps refuting us, which means that only our link to it is bad.
const MAX_PATIENCE: Duration = Duration::from_secs(60);
/// How long we keep talking to a node that isn't our neighbour, after it last asked or we greeted it.
const VISIT: Duration = Duration::from_secs(2);
/// How often a node that has others to search among visits the next of them.
const SEARCH_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds how often the rings are worked out while many nodes come or go.
const CHOICE_INTERVAL: Duration = Duration::from_millis(100);
/// A new neighbour is told the whole directory, so a large cluster takes longer over its choice.
const CHOICE_INTERVAL_PER_NODE: Duration = Duration::from_millis(2);

#[derive(Debug, Default)]
pub(super) struct Neighbours {
    peers: BTreeMap<NodeId, Peer>,
    chosen_for_roster: u64,
    next_choice: Moment,
    last_turn: Moment,
    passed_over: BTreeSet<NodeId>,
    last_searched: Option<NodeId>,
    next_search: Option<Moment>,
    /// When the news on all links will have been paid for.
    paid_at: Moment,
}

#[derive(Debug, Default)]
struct Peer {
    link: Link,
    on_ring: bool,
    visiting_until: Moment,
    listening_until: Moment,
    accusations: u32,
}

pub(super) fn patience(state: &State) -> Duration {
    PATIENCE.max(PATIENCE_PER_NODE * state.directory.nodes().len() as u32)
}

impl Peer {
    fn heard_within(&self, now: Moment, span: Duration) -> bool {
        self.link.liveness.heard().is_some_and(|heard| now - heard < span)
    }
}

impl Neighbours {
    /// Gossips with a node for a short while, which is enough to find our place on the rings.
    pub(super) fn visit(&mut self, now: Moment, node: NodeId) {
        self.peers.entry(node).or_default().visiting_until = now + VISIT;
    }

    /// See [`Link::receive`].
    pub(super) fn receive(
        &mut self,
        now: Moment,
        from: NodeId,
        generation: GenerationId,
        delta: &Delta,
        merged: (Cursor, Cursor),
    ) -> bool {
        let peer = self.peers.entry(from).or_default();
        if delta.listening {
            peer.listening_until = now + VISIT;
        }
        peer.accusations = 0;
        peer.link.receive(now, generation, delta, merged)
    }

    /// Whether there are nodes that we should be hearing from, and we hear none.
    pub(super) fn is_isolated(&self, now: Moment, state: &State) -> bool {
        self.peers.iter().any(|(&id, peer)| peer.on_ring && state.directory.is_up(id))
            && !self.peers.values().any(|peer| peer.heard_within(now, patience(state)))
    }

    pub(super) fn turn(&mut self, now: Moment, state: &mut State) -> Moment {
        if now - std::mem::replace(&mut self.last_turn, now) > PATIENCE / 2 {
            // We were paused, so the silence was ours.
            self.peers.values_mut().for_each(|peer| peer.link.liveness.excuse(now));
        }
        self.accuse_the_silent(now, state);
        let mut deadline = self.choose(now, state).min(self.search(now, state));
        self.peers.retain(|_, peer| peer.on_ring || now < peer.visiting_until.max(peer.listening_until));
        let pace = if self.paid_at - now > NODE_BURST { SPARING_PACE } else { PACE };
        for (&id, peer) in &mut self.peers {
            let owed = peer.link.paid_at();
            if let Some(delta) = peer.link.poll(now, &state.directory, state.settled, pace) {
                if peer.link.paid_at() > owed {
                    self.paid_at = (self.paid_at.max(now) + NODE_PRICE).min(now + NODE_BURST + PACE.heartbeat);
                }
                let listening = peer.on_ring || now < peer.visiting_until;
                state.send(id, LaneKey::FIRST, Body::Gossip(Delta { listening, ..delta }));
            }
            deadline = deadline.min(peer.link.due(&state.directory, state.settled, pace));
        }
        deadline
    }

    fn choose(&mut self, now: Moment, state: &State) -> Moment {
        if self.chosen_for_roster == state.directory.roster() {
            return Moment::NEVER;
        } else if now < self.next_choice {
            return self.next_choice;
        }
        let interval = CHOICE_INTERVAL.max(CHOICE_INTERVAL_PER_NODE * state.directory.nodes().len() as u32);
        (self.chosen_for_roster, self.next_choice) = (state.directory.roster(), now + interval);
        let ring::Surroundings { neighbours: chosen, passed_over } = ring::surroundings(&state.directory, state.id);
        self.passed_over = passed_over;
        self.peers.iter_mut().for_each(|(id, peer)| peer.on_ring &= chosen.contains(id));
        for id in chosen {
            let peer = self.peers.entry(id).or_default();
            if !peer.on_ring {
                peer.on_ring = true;
                peer.link.liveness.excuse(now);
            }
        }
        Moment::NEVER
    }

    fn search(&mut self, now: Moment, state: &State) -> Moment {
        let is_isolated = self.is_isolated(now, state);
        if !is_isolated && self.passed_over.is_empty() {
            self.next_search = None;
            return Moment::NEVER;
        }
        // The first visit waits too, since a node that has just started thinks that all are down.
        let due = *self.next_search.get_or_insert(now + SEARCH_INTERVAL);
        if now < due {
            return due;
        }
        let last = self.last_searched.unwrap_or(state.id);
        let is_worth_a_visit = |id: &NodeId| {
            *id != state.id && !self.peers.contains_key(id) && (is_isolated || self.passed_over.contains(id))
        };
        let onwards = state.directory.nodes_from(NodeId(last.0.wrapping_add(1)));
        if let Some(next) = onwards.map(|(id, _)| id).find(is_worth_a_visit) {
            self.visit(now, next);
            self.last_searched = Some(next);
        }
        *self.next_search.insert(now + SEARCH_INTERVAL)
    }

    fn accuse_the_silent(&mut self, now: Moment, state: &mut State) {
        let hears_someone = self.peers.values().any(|peer| peer.heard_within(now, PATIENCE / 2));
        if !hears_someone && state.directory.nodes().len() > 2 {
            self.peers.values_mut().for_each(|peer| peer.link.liveness.excuse(now));
            return;
        }
        for (&id, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.on_ring) {
            let steady_for = now - state.directory.steady_since(id).unwrap_or(now);
            let patience = patience(state).saturating_mul(2u32.saturating_pow(peer.accusations)).min(MAX_PATIENCE);
            if peer.link.liveness.silence(now).min(steady_for) > patience && state.directory.is_up(id) {
                peer.accusations += 1;
                state.accuse(now, id, Health::Down);
            }
        }
    }
}
