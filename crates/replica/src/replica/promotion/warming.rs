//! Which followers keep warm, and when such a follower takes its steps (`docs/internals/storage.md`).
//!
//! Following the log costs little, but reading a tail and building its pages takes seconds of a core. Several heirs often begin
//! with that just after a failure, when their machine has least time. So they do it in *turns*, on their lane's [slack](crate::Slack).

use std::time::Duration;

use loom_units::{Moment, NodeId, Silence};

use crate::message::Warmth;
use crate::replica::peer::Peer;
use crate::{Budget, Host};

/// How often a warm follower applies what has been committed. A takeover has at most this much left to do.
const STEP_INTERVAL: Duration = Duration::from_millis(20);
/// The same on a lane without time to spare, where each step costs it a wakeup.
const PRESSED_STEP_INTERVAL: Duration = Duration::from_millis(100);

/// A leader's heir. A sound one stays in office until the `next` is warm.
#[derive(Default)]
pub(in crate::replica) struct Heirs {
    pub(in crate::replica) present: Option<NodeId>,
    next: Option<NodeId>,
}

impl Heirs {
    pub(in crate::replica) fn name(&mut self, heir: Option<NodeId>, peers: &mut [Peer]) {
        let is_sound = peers.iter().any(|it| Some(it.node) == self.present && it.is_successor && it.has_warmed_up);
        match peers.iter_mut().find(|peer| Some(peer.node) == heir && heir != self.present && is_sound) {
            Some(peer) if heir != self.next => (self.next, peer.has_warmed_up) = (heir, false),
            Some(peer) if !peer.has_warmed_up => {}
            _ => *self = Self { present: heir, next: None },
        }
    }

    #[inline]
    pub(in crate::replica) fn include(&self, node: NodeId) -> bool {
        self.present == Some(node) || self.next == Some(node)
    }
}

/// The default is that of a follower which has not been asked to keep warm.
#[derive(Default)]
pub(in crate::replica) struct Warming {
    /// A request outlasts an election, and a leader's change of mind.
    until: Moment,
    step_began: Moment,
    /// Whether the step that is under way is a turn.
    has_turn: bool,
    rests_until: Moment,
}

impl Warming {
    /// An overloaded lane has no time for a guest anyway, and its own calls need what an heir would spend.
    #[inline]
    pub(in crate::replica) fn note_request(&mut self, now: Moment, asked: Warmth, budget: &Budget) {
        if asked == Warmth::Transferee || asked == Warmth::Heir && !budget.is_overloaded() {
            self.until = now + Silence::Stuck.after();
        }
    }

    /// When the follower is to go cold, if that has yet to come.
    #[inline]
    pub(in crate::replica) fn ends(&self, now: Moment) -> Option<Moment> {
        (now < self.until).then_some(self.until)
    }

    /// When a step is due that only follows the log. Those fall on a grid, so that a lane wakes once for all of its heirs.
    pub(in crate::replica) fn step_due(&self, budget: &Budget) -> Moment {
        let interval = if budget.slack().is_pressed() { PRESSED_STEP_INTERVAL } else { STEP_INTERVAL };
        let interval = interval.as_nanos() as u64;
        Moment((self.step_began.0 / interval + 1) * interval)
    }

    pub(in crate::replica) fn turn_due(&self) -> Moment {
        self.rests_until
    }

    pub(in crate::replica) fn begin_step(&mut self, now: Moment, has_turn: bool) {
        (self.step_began, self.has_turn) = (now, has_turn);
    }

    /// The step has taken so much `cpu`.
    pub(in crate::replica) fn end_step(&mut self, now: Moment, cpu: Duration, host: &Host) {
        if std::mem::take(&mut self.has_turn) {
            self.rests_until = host.budget.rest_after(now, &host.settings, cpu);
        }
    }
}
