//! Tells a writer that this [keeper](super::keepers) has saved its records.
//!
//! The rollback guard knows only of replicas' flushes, and the root shard may be idle. So its replica writes a new flush mark
//! after the directory is saved, and the receipt waits for that. A disk that lacks the records is then not trusted.

use std::collections::BTreeSet;

use loom_replica::{FlushMark, Members};
use loom_units::Moment;

use super::Effect;
use crate::hosted_shard::PolledReplica;
use crate::network::control_message::{Message, TaskId};
use crate::network::packet::Peer;

/// Bounds those who wait for a disk that saves nothing. Any that still care ask again.
const MAX_WAITERS: usize = 4096;

type Waiters = BTreeSet<(Peer, TaskId)>;

#[derive(Default)]
pub(super) struct Receipts {
    /// These wait for the directory to be saved.
    saving: Waiters,
    /// These wait for the flush of that mark.
    marking: Option<(FlushMark, Waiters)>,
}

impl Receipts {
    pub(super) fn owe(&mut self, writer: Peer, task_id: TaskId) {
        self.saving.extend((self.saving.len() < MAX_WAITERS).then_some((writer, task_id)));
    }

    pub(super) fn await_flush(&self) -> bool {
        self.marking.is_some()
    }

    /// Sends those that are due. The directory `is_saved` if the disk has all the records that have come.
    pub(super) fn give(
        &mut self,
        now: Moment,
        is_saved: bool,
        root: Option<&mut PolledReplica>,
        effects: &mut Vec<Effect>,
    ) {
        let has_flushed = |mark| root.as_deref()?.has_flushed(mark);
        if let Some((mark, waiters)) = self.marking.take_if(|(mark, _)| has_flushed(*mark) != Some(false)) {
            send(waiters, has_flushed(mark).and(root.as_deref()).map(|root| root.members()), effects);
        }
        if is_saved && !self.saving.is_empty() && self.marking.is_none() {
            let waiters = std::mem::take(&mut self.saving);
            match root.and_then(|root| root.raise_mark(now)) {
                Some(mark) => self.marking = Some((mark, waiters)),
                None => send(waiters, None, effects),
            }
        }
    }
}

fn send(waiters: Waiters, keepers: Option<&Members>, effects: &mut Vec<Effect>) {
    for (Peer(node, lane), task_id) in waiters {
        effects.push(Effect::Send(node, lane, Message::Saved { task_id, keepers: keepers.cloned() }));
    }
}
