//! What a leader does about the tail that it inherits, so that no run of short terms can fill the disks or the memory.
//!
//! The images of a checkpoint that is cut short stay in the log, and only a checkpoint that ends takes them out. So once that has
//! happened twice, or on disks that can't afford it twice, the checkpoint is made in [instalments](Instalments), which later leaders
//! keep. Until it ends, the inherited tail counts as if this leader had written it.

use loom_store::{Instalments, SegmentFile};
use loom_units::LogIndex;

use super::{PARTS_PER_SIDE_JOB, Running, Stage};
use crate::consensus::Consensus;
use crate::log::Position;
use crate::replica::Replica;
use crate::saved::Manifest;
use crate::{Fullness, Host, payload};

/// The first instalment takes at most this share of the headroom, since a term may end within it.
const FIRST_INSTALMENT_SHARE: usize = 64;
/// But it is at least so many times as large as the manifest that lists it.
const IMAGES_PER_MANIFEST_BYTE: usize = 4;

/// What a term's first checkpoint takes on. The default is that of a later one.
#[derive(Clone, Copy, Default)]
pub(super) struct Inherited {
    /// The size of the batches that earlier terms have left.
    pub(super) bytes: usize,
    pub(super) needs_instalments: bool,
}

impl Replica {
    /// Whether the log has images of an earlier term that no checkpoint has ended with.
    pub(in crate::replica) fn has_unfinished_checkpoint(&self) -> bool {
        self.store.latest().is_interim() || self.store.cut_checkpoints() > 0
    }

    /// For a leader that has begun to serve, with a tail of this size that owes so much.
    pub(super) fn inherit(&self, bytes: usize, owed_bytes: usize) -> Inherited {
        let is_cramped = self.fullness() > Fullness::Ample || owed_bytes > self.max_owed();
        let affordable_cuts = usize::from(!is_cramped);
        // Terms may also end before their first image.
        let is_piling_up =
            self.store.new_terms() > 1 && bytes / 2 > self.host.budget.max_period(&self.host.settings, self.leverage());
        let needs_instalments =
            self.store.latest().is_interim() || self.store.cut_checkpoints() > affordable_cuts || is_piling_up;
        Inherited { bytes, needs_instalments }
    }

    /// Whether the running checkpoint is made in instalments.
    pub(super) fn has_instalments(&self) -> bool {
        self.running().is_some_and(|running| running.inherited.needs_instalments)
    }

    /// If that is so and it `covers` this entry: how it is divided, and what its interim manifests go on from.
    pub(super) fn plan_instalments(&self, covers: LogIndex) -> Option<(Instalments, Manifest)> {
        self.running().filter(|running| running.inherited.needs_instalments && running.covers.index == covers)?;
        let (latest, piece) = (self.store.latest(), self.host.settings.sizes().piece);
        let first_bytes = (self.headroom().share / FIRST_INSTALMENT_SHARE)
            .clamp(piece, PARTS_PER_SIDE_JOB * piece)
            .max(IMAGES_PER_MANIFEST_BYTE * payload::encode_manifest(latest).len());
        let base = Manifest { garbage: Vec::new(), renewal: self.renewal(), ..latest.clone() };
        Some((Instalments { carried: latest.instalments(), first_bytes: first_bytes as u64 }, base))
    }

    /// Whether the manifest at this position is an interim one of the running checkpoint.
    pub(in crate::replica) fn is_own_instalment(&self, manifest: Position) -> bool {
        self.running().is_some_and(|running| {
            running.inherited.needs_instalments && !matches!(running.stage, Stage::Proposed(last) if last == manifest)
        })
    }

    /// How much of the inherited tail counts towards a full one. An ordinary checkpoint covers a period anyway.
    pub(super) fn inherited_excess(&self) -> usize {
        let Host { budget, settings, .. } = &self.host;
        let longest_period = || settings.checkpoint_log_bytes.min(budget.max_logged_period(settings));
        match self.running().map(|running| running.inherited) {
            None => 0,
            Some(Inherited { bytes, needs_instalments }) if needs_instalments || bytes == 0 => bytes,
            Some(Inherited { bytes, .. }) => bytes.saturating_sub(longest_period()),
        }
    }

    /// What the next checkpoint owes, and what one in instalments has yet to write beyond as much as the next may.
    pub(super) fn debt(&self) -> usize {
        let Some(checkpoints) = self.checkpoints() else { return 0 };
        let running = checkpoints.running.as_ref().filter(|running| running.inherited.needs_instalments);
        let left = |running: &Running| match &running.stage {
            Stage::Begun => running.inherited.bytes,
            Stage::Imaging(imaging) => running.inherited.bytes.saturating_sub(imaging.bytes),
            Stage::Proposed(_) => 0,
        };
        checkpoints.owed_bytes() + running.map_or(0, |running| left(running).saturating_sub(self.max_owed()))
    }

    fn running(&self) -> Option<&Running> {
        self.checkpoints()?.running.as_ref()
    }
}

/// Lists the `instalments` whose images have just been proposed, after the segments of `base`.
pub(super) fn propose_interim_manifest(consensus: &mut Consensus, base: &Manifest, instalments: &[SegmentFile]) {
    let entry = Position { term: consensus.term(), index: consensus.log().last().index.next() };
    let manifest = Manifest { entry, segments: [&base.segments, instalments].concat(), ..base.clone() };
    assert!(manifest.is_interim(), "only a term's first checkpoint is made in instalments");
    consensus.append_own(payload::encode_manifest(&manifest));
}
