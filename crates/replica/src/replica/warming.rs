//! Which followers keep warm, and when such a follower takes its steps (`docs/internals/storage.md`).
//!
//! Following the log costs little, but building a shard's pages for the first time takes seconds of a core. An heir often begins
//! with that just after a failure, when its machine has least time. So a step that leaves pages to build is followed by a rest.

use std::time::Duration;

use loom_units::{Moment, NodeId, Silence};

use super::peer::Peer;
use crate::message::Warmth;

/// How often a warm follower applies what has been committed. A takeover has at most this much left to do.
const STEP_INTERVAL: Duration = Duration::from_millis(20);
/// On a lane that has events to run, an heir rests so many times as long as its step took. A transferee rests as long as it took.
const HEIR_RESTS: u32 = 4;
/// No rest is longer, since the entries wait meanwhile.
const LONGEST_REST: Duration = Duration::from_millis(100);

/// A leader's heir. A sound one stays in office until the `next` is warm.
#[derive(Default)]
pub(super) struct Heirs {
    pub(super) present: Option<NodeId>,
    next: Option<NodeId>,
}

impl Heirs {
    pub(super) fn name(&mut self, heir: Option<NodeId>, peers: &mut [Peer]) {
        let is_sound = peers.iter().any(|it| Some(it.node) == self.present && it.is_successor && it.has_warmed_up);
        match peers.iter_mut().find(|peer| Some(peer.node) == heir && heir != self.present && is_sound) {
            Some(peer) if heir != self.next => (self.next, peer.has_warmed_up) = (heir, false),
            Some(peer) if !peer.has_warmed_up => {}
            _ => *self = Self { present: heir, next: None },
        }
    }

    #[inline]
    pub(super) fn include(&self, node: NodeId) -> bool {
        self.present == Some(node) || self.next == Some(node)
    }
}

/// The default is that of a follower which has not been asked to keep warm.
#[derive(Default)]
pub(super) struct Warming {
    asked: Warmth,
    /// A request outlasts an election, and a leader's change of mind.
    until: Moment,
    step_began: Moment,
    step_due: Moment,
}

impl Warming {
    /// An overloaded lane has no time for a guest anyway, and its own calls need what an heir would spend.
    #[inline]
    pub(super) fn note_request(&mut self, now: Moment, asked: Warmth, is_lane_overloaded: bool) {
        if asked == Warmth::Transferee || asked == Warmth::Heir && !is_lane_overloaded {
            (self.asked, self.until) = (asked, now + Silence::Stuck.after());
        }
    }

    /// When the follower is to go cold, if that has yet to come.
    #[inline]
    pub(super) fn ends(&self, now: Moment) -> Option<Moment> {
        (now < self.until).then_some(self.until)
    }

    pub(super) fn step_due(&self) -> Moment {
        self.step_due
    }

    pub(super) fn begin_step(&mut self, now: Moment) {
        self.step_began = now;
    }

    pub(super) fn end_step(&mut self, now: Moment, has_pages_to_build: bool, is_lane_idle: bool) {
        let rests = if self.asked == Warmth::Heir { HEIR_RESTS } else { 1 };
        self.step_due = match (has_pages_to_build, is_lane_idle) {
            (false, _) => self.step_began + STEP_INTERVAL,
            (true, true) => now,
            (true, false) => now + ((now - self.step_began) * rests).min(LONGEST_REST),
        };
    }
}
