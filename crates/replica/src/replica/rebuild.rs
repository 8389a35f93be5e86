//! Giving up a replica's contents: for a snapshot, because they are damaged, or because the replica is no longer
//! wanted.
//!
//! The state is first marked `Partial`, then the log is cleared, then the pages. A crash at any point leaves a replica
//! that starts empty and clears again. Its term, vote and recovery status are kept: it lacks a committed entry, so the
//! three disks that committed that entry hold all that this replica gives up; and it goes on voting as if it held that
//! entry.

use std::sync::Arc;

use loom_pages::Malformed;
use loom_units::{GenerationId, Moment, NodeId, Term};

use super::follower::Following;
use super::writer::{OpenLogJob, OpenPageJob};
use super::{Lifecycle, Replica};
use crate::log::{Log, Position};
use crate::message::{Body, Chunk};
use crate::outbox::Outbox;
use crate::payload::{self, Payload};
use crate::saved::{self, Checkpoint, Contents};
use crate::{Changes, LogJob, Members, PageJob, RecoveryStatus};

/// A snapshot that is being received.
pub(super) struct Incoming {
    /// The leader's term, and its number for the snapshot.
    id: (Term, u64),
    base: Checkpoint,
    /// How many chunks are stored.
    stored: u64,
    /// The first chunk, while the old contents are cleared.
    waiting: Option<Chunk>,
    /// Set while a chunk is being stored: whether it is the last.
    storing: Option<bool>,
}

impl Replica {
    /// Whether this replica has been erased from the disk. The lane then drops it.
    pub fn is_destroyed(&self) -> bool {
        self.lifecycle == Lifecycle::Destroyed
    }

    pub(super) fn destroy_at(&mut self, now: Moment) {
        if self.lifecycle == Lifecycle::Running {
            self.lifecycle = Lifecycle::Destroying;
            self.recovery_status = RecoveryStatus::Stale;
            self.become_follower(now, self.term());
            self.clear(now);
        }
    }

    pub(super) fn note_damage(&mut self, now: Moment, reason: &str) {
        if self.members.voters == [self.host.node] {
            tracing::error!(shard = ?self.shard, reason, "the only replica of this shard is damaged");
        } else if self.contents == Contents::Whole {
            self.set_aside(now, reason);
        }
    }

    /// Begins a new generation as an empty, recovering replica, leaving what is on the disk until a leader lets it
    /// rejoin.
    pub(super) fn set_aside(&mut self, now: Moment, reason: &str) {
        tracing::error!(shard = ?self.shard, reason, "this replica is damaged, and will be rebuilt from the others");
        self.become_follower(now, self.term());
        self.recovery_status = RecoveryStatus::Stale;
        self.following = Following::new(self.term());
        self.outbox = Outbox::new(GenerationId(self.random.next_u64()));
        self.announce(false);
        self.forget_contents(now, Contents::Damaged);
    }

    pub(super) fn clear(&mut self, now: Moment) {
        self.forget_contents(now, Contents::Partial);
        self.submit_log(now, LogJob::Clear, OpenLogJob::Clear);
    }

    fn forget_contents(&mut self, now: Moment, contents: Contents) {
        self.contents = contents;
        self.incoming = None;
        self.restart_from(now, Log::new(self.host.disk.clone(), self.shard, Position::default()), Members::default());
        self.write(now);
    }

    pub(super) fn finish_clearing(&mut self, now: Moment) {
        if self.lifecycle == Lifecycle::Destroying {
            self.submit_log(now, LogJob::Remove, OpenLogJob::Remove);
        } else if let Some(chunk) = self.incoming.as_mut().and_then(|incoming| incoming.waiting.take()) {
            self.store_chunk(now, &chunk);
        } else {
            self.contents = Contents::Whole;
            self.pages.reset(true);
        }
    }

    pub(super) fn handle_chunk(&mut self, now: Moment, from: NodeId, term: Term, chunk: Chunk) {
        self.follow(now, from, term);
        if !self.may_acknowledge() {
            return self.send_status(from, false);
        }
        let (id, base) = ((term, chunk.snapshot), chunk.base.position);
        if base.index <= self.committed() || self.consensus.holds(base) {
            self.following.agreed = self.following.agreed.max(base.index);
            self.following.owes_ack = true;
            return;
        }
        match &self.incoming {
            // A late chunk of an earlier snapshot, or one that was sent again while the disk is busy.
            Some(incoming) if incoming.id > id => {}
            Some(incoming) if incoming.id == id && (incoming.waiting.is_some() || incoming.storing.is_some()) => {}
            Some(incoming) if incoming.id == id && incoming.stored == chunk.number => self.store_chunk(now, &chunk),
            Some(incoming) if incoming.id == id => {
                self.send(from, Body::WantChunk { snapshot: chunk.snapshot, number: incoming.stored });
            }
            _ if chunk.number > 0 => self.send(from, Body::WantChunk { snapshot: chunk.snapshot, number: 0 }),
            _ => {
                self.least_candidate = self.least_candidate.max(base);
                self.clear(now);
                let base = chunk.base.clone();
                self.incoming = Some(Incoming { id, base, stored: 0, waiting: Some(chunk), storing: None });
            }
        }
    }

    fn store_chunk(&mut self, now: Moment, chunk: &Chunk) {
        let Ok(changes) = unpack(chunk, &mut self.scratch) else { return self.clear(now) };
        let incoming = self.incoming.as_mut().expect("a chunk belongs to a snapshot");
        assert!(incoming.storing.is_none(), "chunks are stored one at a time");
        incoming.storing = Some(chunk.is_last);
        let record = chunk.is_last.then(|| saved::encode(&incoming.base));
        self.submit_pages(PageJob::Fold { changes: Arc::new(changes), record, paced: false }, OpenPageJob::Chunk);
    }

    pub(super) fn finish_chunk(&mut self, now: Moment) {
        let mut incoming = self.incoming.take().expect("a chunk's job is forgotten together with its snapshot");
        let was_last = incoming.storing.take().expect("a chunk was being stored");
        let (term, snapshot) = incoming.id;
        let leader = self.leader().filter(|_| term == self.term());
        if !was_last {
            incoming.stored += 1;
            if let Some(leader) = leader {
                self.send(leader, Body::WantChunk { snapshot, number: incoming.stored });
            }
            self.incoming = Some(incoming);
            return;
        }
        let Checkpoint { position, members } = incoming.base;
        self.contents = Contents::Whole;
        self.restart_from(now, Log::new(self.host.disk.clone(), self.shard, position), members);
        self.counters.snapshots_installed += 1;
        if leader.is_some() {
            self.following.agreed = position.index;
        }
    }
}

fn unpack(chunk: &Chunk, scratch: &mut Vec<u8>) -> Result<Changes, Malformed> {
    let Payload::Writes(batch) = payload::decode(&chunk.pages, scratch)? else { return Err(Malformed) };
    let mut changes = Changes::default();
    for run in loom_pages::runs(batch) {
        let (key, run) = run?;
        changes.add(key, run)?;
    }
    Ok(changes)
}
