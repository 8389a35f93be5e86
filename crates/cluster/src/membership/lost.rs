//! Upholds an operator's declaration that a node is lost, until it has reached that node's last record or proved wrong.
//!
//! The declaration marks the record that this node has, which may be of an earlier generation of the lost one. So for a
//! while it marks newer records too, as gossip brings them and finds their processes down. That must end if the node
//! really comes back: it may then have writes that only it can vouch for.
//!
//! That a record or a message arrives does not show it, since both may come late from a dead process. Two things do. One
//! is a record that is younger than the declaration, by whatever way it comes. The other is the answer to a
//! *challenge*: a record that says the node is down, with a version far above any that it has used. If it lives, it
//! refutes that. Neither rests on a wall clock.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_units::{LaneKey, Moment, NodeId};

use super::message::{Body, Delta};
use super::state::State;
use crate::{Date, Health, NodeRecord, Record};

const DECLARATION_LASTS: Duration = Duration::from_secs(30);
const CHALLENGE_INTERVAL: Duration = Duration::from_millis(50);
/// More versions than a node publishes while a packet is on its way.
const LEAP: u64 = 1 << 20;

/// The nodes that an operator has lately declared lost here.
#[derive(Debug, Default)]
pub(super) struct Declarations(BTreeMap<NodeId, Declaration>);

#[derive(Debug)]
struct Declaration {
    made: Moment,
    /// The challenge's version. It stays out of the directory, where, marked lost, it would outrank a later generation.
    challenge: Option<u64>,
    next_challenge: Moment,
}

impl Declarations {
    pub(super) fn add(&mut self, now: Moment, node: NodeId, state: &mut State) {
        state.accuse(now, node, Health::Lost);
        self.0.insert(node, Declaration { made: now, challenge: None, next_challenge: now });
    }

    pub(super) fn turn(&mut self, now: Moment, state: &mut State) -> Moment {
        let mut deadline = Moment::NEVER;
        self.0.retain(|&node, declaration| {
            // Nothing can be declared of a node that was never heard of.
            let Some(record) = state.directory.node(node) else { return false };
            let has_answered = declaration.challenge.is_some_and(|challenge| record.version > challenge);
            let has_returned = record.life().is_some_and(|(_, date)| date > Date::of(declaration.made));
            if has_answered || has_returned || now >= declaration.made + DECLARATION_LASTS {
                return false;
            }
            if record.is_up() {
                deadline = deadline.min(declaration.challenge(now, record.clone(), state));
            } else {
                state.accuse(now, node, Health::Lost);
            }
            true
        });
        deadline
    }
}

impl Declaration {
    /// Asks a node that seems to be up to prove it, and returns when to ask again.
    fn challenge(&mut self, now: Moment, record: NodeRecord, state: &mut State) -> Moment {
        if now >= self.next_challenge {
            self.next_challenge = now + CHALLENGE_INTERVAL;
            let (node, version) = (record.id(), *self.challenge.get_or_insert(record.version.saturating_add(LEAP)));
            let records = vec![Record::Node(NodeRecord { version, health: Health::Down, ..record })];
            state.send(node, LaneKey::FIRST, Body::Gossip(Delta { records, listening: true, ..Delta::default() }));
        }
        self.next_challenge
    }
}
