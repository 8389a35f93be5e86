//! The parts of an engine that the executor works through. Each has private state, and knows only of those above it.

mod binding;

use std::sync::Arc;

use loom_units::Moment;

use crate::background::Background;
use crate::binder::Binder;
use crate::core::Core;
use crate::heat::Heat;
use crate::migration::{IncomingMoves, OutgoingMoves};
use crate::run::Application;
use crate::state::Damaged;
use crate::txn::{Coordinator, Participant, SnapshotReads};

pub(crate) struct Parts {
    pub(crate) core: Core,
    pub(crate) background: Background,
    pub(crate) coordinator: Coordinator,
    pub(crate) participant: Participant,
    pub(crate) snapshot_reads: SnapshotReads,
    pub(crate) incoming_moves: IncomingMoves,
    pub(crate) outgoing_moves: OutgoingMoves,
    pub(crate) binder: Binder,
    pub(crate) heat: Heat,
}

impl Parts {
    /// Restores locks, unfinished commits and moves from the committed pages.
    pub(crate) fn load(mut core: Core, application: Arc<dyn Application>) -> Result<Self, Damaged> {
        Ok(Self {
            participant: Participant::load(&mut core)?,
            coordinator: Coordinator::load(&core)?,
            incoming_moves: IncomingMoves::load(&mut core)?,
            background: Background::load(&mut core)?,
            snapshot_reads: SnapshotReads::default(),
            outgoing_moves: OutgoingMoves::default(),
            binder: Binder::default(),
            heat: Heat::new(application),
            core,
        })
    }

    /// Logs the facts that have gathered, if a move or a snapshot may be about to cut the shard's history.
    #[inline]
    pub(crate) fn prepare_for_cuts(&mut self) {
        if !self.outgoing_moves.is_empty() || !self.snapshot_reads.is_empty() {
            self.background.flush_facts(&mut self.core);
        }
    }

    /// Sends the feeds of views that are due, and returns when the next is.
    #[inline]
    pub(crate) fn feed_views(&mut self) -> Moment {
        if self.background.view_feeds.is_empty() {
            return Moment::NEVER;
        }
        self.background.view_feeds.feed(&mut self.core, |subtree| self.participant.oldest_in(subtree))
    }

    /// Whether no cross-shard event or move is under way here.
    pub(crate) fn is_settled(&self) -> bool {
        self.participant.is_empty()
            && self.coordinator.is_empty()
            && self.binder.is_empty()
            && self.snapshot_reads.is_empty()
            && self.incoming_moves.is_empty()
            && self.outgoing_moves.is_empty()
            && self.background.strays.is_empty()
            && !self.core.state.log.has_backlog
    }
}
