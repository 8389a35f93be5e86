//! Who the other copies are in their present lives, and the messages on their way to them.
//!
//! Each start of a copy draws a nonce. A message is addressed to the nonce last heard from its receiver, so nothing
//! that was meant for a copy before it restarted can reach it afterwards.

use std::collections::VecDeque;

use loom_units::{Moment, NodeId};

use crate::log::Position;
use crate::message::{Body, Message};
use crate::{Members, Standing};

/// Beyond this many contacts, the longest silent one that is not a member is forgotten.
const MOST_CONTACTS: usize = 16;
/// Beyond this many votes waiting for a slow disk, the oldest is dropped.
const MOST_HELD: usize = 32;

pub(crate) struct Post {
    pub(crate) nonce: u64,
    contacts: Vec<Contact>,
    ready: Vec<Letter>,
    /// Each waits for the append with this serial, or for the next to be submitted.
    held: VecDeque<(Option<u64>, Letter)>,
}

/// What is known of another copy's present life.
pub(crate) struct Contact {
    pub(crate) node: NodeId,
    pub(crate) nonce: u64,
    pub(crate) standing: Option<Standing>,
    pub(crate) heard: Option<Moment>,
    pub(crate) report: Option<Report>,
}

/// From a copy's last presence.
#[derive(Clone, Copy)]
pub(crate) struct Report {
    pub(crate) at: Moment,
    pub(crate) last: Position,
    pub(crate) has_leader: bool,
}

struct Letter {
    to: NodeId,
    to_nonce: u64,
    term: u64,
    body: Body,
}

impl Post {
    pub(crate) fn new(nonce: u64) -> Self {
        Self { nonce: nonce.max(1), contacts: Vec::new(), ready: Vec::new(), held: VecDeque::new() }
    }

    pub(crate) fn contact(&self, node: NodeId) -> Option<&Contact> {
        self.contacts.iter().find(|contact| contact.node == node)
    }

    pub(crate) fn contact_mut(&mut self, node: NodeId) -> Option<&mut Contact> {
        self.contacts.iter_mut().find(|contact| contact.node == node)
    }

    pub(crate) fn nonce_of(&self, node: NodeId) -> u64 {
        self.contact(node).map_or(0, |contact| contact.nonce)
    }

    pub(crate) fn standing_of(&self, node: NodeId) -> Option<Standing> {
        self.contact(node)?.standing
    }

    /// Notes a copy's nonce, and says whether it is new. Nonces have no order, so a late message may bring back an
    /// old one; the next from the living copy puts that right.
    pub(crate) fn learn_nonce(&mut self, node: NodeId, nonce: u64, members: &Members) -> bool {
        if self.contact(node).is_some_and(|contact| contact.nonce == nonce) {
            return false;
        }
        let strangers = self.contacts.iter().filter(|contact| !members.contains(contact.node));
        let evicted = strangers.min_by_key(|contact| contact.heard).filter(|_| self.contacts.len() >= MOST_CONTACTS);
        let evicted = evicted.map(|contact| contact.node);
        self.contacts.retain(|contact| contact.node != node && Some(contact.node) != evicted);
        self.contacts.push(Contact { node, nonce, standing: None, heard: None, report: None });
        true
    }

    /// Notes a message's sender, and says whether its nonce is new.
    pub(crate) fn hear(&mut self, now: Moment, from: NodeId, message: &Message, members: &Members) -> bool {
        let is_new = self.learn_nonce(from, message.from_nonce, members);
        let contact = self.contact_mut(from).expect("it was just noted");
        contact.heard = Some(now);
        // Within one life a standing only improves, so a worse one comes from a late message.
        contact.standing = Some(contact.standing.map_or(message.standing, |known| known.min(message.standing)));
        is_new
    }

    pub(crate) fn send(&mut self, to: NodeId, term: u64, body: Body) {
        self.ready.push(Letter { to, to_nonce: self.nonce_of(to), term, body });
    }

    /// Sends once everything that this copy has decided so far is durable.
    pub(crate) fn send_after_flush(&mut self, to: NodeId, term: u64, body: Body) {
        if self.held.len() == MOST_HELD {
            self.held.pop_front();
        }
        self.held.push_back((None, Letter { to, to_nonce: self.nonce_of(to), term, body }));
    }

    /// Told after each flush, and after each round of writes with the last serial submitted. Says whether any held
    /// message was let go.
    pub(crate) fn release(&mut self, submitted_serial: Option<u64>, flushed_serial: u64) -> bool {
        let before = self.ready.len();
        for (awaited, _) in &mut self.held {
            *awaited = awaited.or(submitted_serial);
        }
        let is_due = |(awaited, _): &mut (Option<u64>, Letter)| awaited.is_some_and(|serial| serial <= flushed_serial);
        while let Some((_, letter)) = self.held.pop_front_if(is_due) {
            self.ready.push(letter);
        }
        self.ready.len() > before
    }

    pub(crate) fn deliver(&mut self, standing: Standing, out: &mut Vec<(NodeId, Message)>) {
        out.extend(self.ready.drain(..).map(|Letter { to, to_nonce, term, body }| {
            (to, Message { from_nonce: self.nonce, to_nonce, term, standing, body })
        }));
    }
}
