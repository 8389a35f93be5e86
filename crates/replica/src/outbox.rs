//! Who the other replicas are in their present generations, and the messages on their way to them.
//!
//! Each start of a replica draws a generation id. A message is addressed to the id last heard from its receiver, so
//! nothing that was meant for a replica before it restarted can reach it afterwards.

use std::collections::VecDeque;

use loom_units::{GenerationId, Liveness, Moment, NodeId, Silence, Term};

use crate::history::Tip;
use crate::log::Position;
use crate::message::{Body, Message, NO_GENERATION, Voice};
use crate::{FlushMark, Members, RecoveryStatus};

/// Beyond this many contacts, the longest silent one that is not a member is forgotten.
const MAX_CONTACTS: usize = 16;
/// Beyond this many votes waiting for a slow disk, the oldest is dropped.
const MAX_AWAITING_FLUSH: usize = 32;

pub(crate) struct Outbox {
    pub(crate) generation: GenerationId,
    contacts: Vec<Contact>,
    ready: Vec<Envelope>,
    /// Each waits for the append with this serial, or for the next to be submitted.
    awaiting_flush: VecDeque<(Option<u64>, Envelope)>,
}

/// What is known of another replica's present generation.
pub(crate) struct Contact {
    pub(crate) node: NodeId,
    pub(crate) generation: GenerationId,
    pub(crate) recovery_status: Option<RecoveryStatus>,
    /// Known together with its recovery status.
    pub(crate) lineage: u64,
    /// Whether the written [sighting](crate::Sightings) of its lineage is from an earlier generation.
    pub(crate) is_sighting_old: bool,
    pub(crate) liveness: Liveness,
    pub(crate) last_status: Option<LastStatus>,
    /// Its messages are dropped until then. That is not for ever, since the news of its end may be about an earlier one.
    pub(crate) dead_until: Moment,
}

/// From a replica's last status.
#[derive(Clone, Copy)]
pub(crate) struct LastStatus {
    pub(crate) warm_bytes: usize,
    pub(crate) at: Moment,
    pub(crate) floor: Position,
    pub(crate) has_leader: bool,
    pub(crate) probed: Position,
    pub(crate) voice: Voice,
}

struct Envelope {
    to: NodeId,
    to_generation: GenerationId,
    term: Term,
    body: Body,
}

impl Outbox {
    pub(crate) fn new(generation: GenerationId) -> Self {
        Self {
            generation: generation.max(GenerationId(1)),
            contacts: Vec::new(),
            ready: Vec::new(),
            awaiting_flush: VecDeque::new(),
        }
    }

    pub(crate) fn contact(&self, node: NodeId) -> Option<&Contact> {
        self.contacts.iter().find(|contact| contact.node == node)
    }

    pub(crate) fn contact_mut(&mut self, node: NodeId) -> Option<&mut Contact> {
        self.contacts.iter_mut().find(|contact| contact.node == node)
    }

    pub(crate) fn has_heard_within(&self, now: Moment, node: NodeId, degree: Silence) -> bool {
        self.contact(node).is_some_and(|contact| contact.liveness.was_heard_within(now, degree))
    }

    pub(crate) fn generation_of(&self, node: NodeId) -> GenerationId {
        self.contact(node).map_or(NO_GENERATION, |contact| contact.generation)
    }

    pub(crate) fn recovery_status_of(&self, node: NodeId) -> Option<RecoveryStatus> {
        self.contact(node)?.recovery_status
    }

    /// Notes a replica's generation id, and says whether it is new. Ids have no order, so a late message may bring back
    /// an old one; the next from the living replica puts that right.
    pub(crate) fn learn_generation(&mut self, node: NodeId, generation: GenerationId, members: &Members) -> bool {
        if self.contact(node).is_some_and(|contact| contact.generation == generation) {
            return false;
        }
        let strangers = self.contacts.iter().filter(|contact| !members.contains(contact.node));
        let evicted =
            strangers.min_by_key(|contact| contact.liveness.heard()).filter(|_| self.contacts.len() >= MAX_CONTACTS);
        let evicted = evicted.map(|contact| contact.node);
        self.contacts.retain(|contact| contact.node != node && Some(contact.node) != evicted);
        self.contacts.push(Contact {
            node,
            generation,
            recovery_status: None,
            lineage: 0,
            is_sighting_old: false,
            liveness: Liveness::default(),
            last_status: None,
            dead_until: Moment(0),
        });
        true
    }

    /// Whether a message is from a generation that has just been reported to have ended.
    pub(crate) fn is_from_the_dead(&self, now: Moment, from: NodeId, message: &Message) -> bool {
        self.contact(from)
            .is_some_and(|contact| now < contact.dead_until && contact.generation == message.from_generation)
    }

    /// Notes a message's sender, and says whether its generation id is new.
    pub(crate) fn hear(&mut self, now: Moment, from: NodeId, message: &Message, members: &Members) -> bool {
        let is_new = self.learn_generation(from, message.from_generation, members);
        let contact = self.contact_mut(from).expect("it was just noted");
        contact.liveness.hear(now);
        contact.lineage = message.lineage;
        // Within one generation a recovery status only improves, so a worse one comes from a late message.
        contact.recovery_status =
            Some(contact.recovery_status.map_or(message.recovery_status, |known| known.min(message.recovery_status)));
        is_new
    }

    pub(crate) fn send(&mut self, to: NodeId, term: Term, body: Body) {
        assert!(!body.needs_flush(), "{body:?} would leave before the vote is flushed");
        self.ready.push(Envelope { to, to_generation: self.generation_of(to), term, body });
    }

    /// Sends once everything that this replica has decided so far is durable.
    pub(crate) fn send_after_flush(&mut self, to: NodeId, term: Term, body: Body) {
        if self.awaiting_flush.len() == MAX_AWAITING_FLUSH {
            self.awaiting_flush.pop_front();
        }
        self.awaiting_flush.push_back((None, Envelope { to, to_generation: self.generation_of(to), term, body }));
    }

    pub(crate) fn awaits_flush(&self) -> bool {
        !self.awaiting_flush.is_empty()
    }

    /// Told after each flush, and after each round of writes with the last serial submitted. Says whether any waiting
    /// message was let go.
    pub(crate) fn release(&mut self, submitted_serial: Option<u64>, flushed_serial: u64) -> bool {
        let before = self.ready.len();
        for (awaited, _) in &mut self.awaiting_flush {
            *awaited = awaited.or(submitted_serial);
        }
        let is_due =
            |(awaited, _): &mut (Option<u64>, Envelope)| awaited.is_some_and(|serial| serial <= flushed_serial);
        while let Some((_, envelope)) = self.awaiting_flush.pop_front_if(is_due) {
            self.ready.push(envelope);
        }
        self.ready.len() > before
    }

    pub(crate) fn deliver(
        &mut self,
        recovery_status: RecoveryStatus,
        FlushMark { lineage, serial }: FlushMark,
        tip: Tip,
        out: &mut Vec<(NodeId, Message)>,
    ) {
        out.extend(self.ready.drain(..).map(|Envelope { to, to_generation, term, body }| {
            let from_generation = self.generation;
            (to, Message { from_generation, to_generation, term, recovery_status, lineage, serial, tip, body })
        }));
    }
}
