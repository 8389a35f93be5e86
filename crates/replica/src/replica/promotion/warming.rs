//! Which followers keep warm, and when such a follower takes its steps (`docs/internals/storage.md`).
//!
//! Following the log costs little, but reading a tail and building its pages takes seconds of a core. Several heirs often begin
//! with that just after a failure, when their machine has least time. So a lane's replicas take turns at it, with rests between.

use std::time::Duration;

use loom_units::{Moment, NodeId, Silence};

use crate::Budget;
use crate::message::Warmth;
use crate::replica::peer::Peer;

/// How often a warm follower applies what has been committed. A takeover has at most this much left to do.
const STEP_INTERVAL: Duration = Duration::from_millis(20);
/// On a lane that has events to run, an heir's turn is followed by a rest of so many times its length. A transferee's rest is as
/// long as its turn.
const HEIR_RESTS: u32 = 5;
/// No rest is longer, since a turn may have waited for the disk.
const MAX_REST: Duration = Duration::from_millis(250);
/// A lane keeps warm for at most so many shards whose heir it is.
const MAX_STANDBYS: usize = 2;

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
    asked: Warmth,
    /// A request outlasts an election, and a leader's change of mind.
    until: Moment,
    step_began: Moment,
    /// Whether the step that is under way is a turn of a busy lane's.
    owes_rest: bool,
}

impl Warming {
    /// An overloaded lane has no time for a guest anyway, and its own calls need what an heir would spend.
    #[inline]
    pub(in crate::replica) fn note_request(&mut self, now: Moment, asked: Warmth, budget: &Budget) {
        let has_time = || !budget.is_overloaded() && (now < self.until || budget.standbys() < MAX_STANDBYS);
        if asked == Warmth::Transferee || asked == Warmth::Heir && has_time() {
            (self.asked, self.until) = (asked, now + Silence::Stuck.after());
        }
    }

    /// When the follower is to go cold, if that has yet to come.
    #[inline]
    pub(in crate::replica) fn ends(&self, now: Moment) -> Option<Moment> {
        (now < self.until).then_some(self.until)
    }

    /// When a step is due that only follows the log.
    pub(in crate::replica) fn step_due(&self) -> Moment {
        self.step_began + STEP_INTERVAL
    }

    pub(in crate::replica) fn begin_step(&mut self, now: Moment, owes_rest: bool, budget: &Budget) {
        (self.step_began, self.owes_rest) = (now, owes_rest);
        if owes_rest {
            budget.put_off_warming(now + STEP_INTERVAL);
        }
    }

    pub(in crate::replica) fn end_step(&mut self, now: Moment, budget: &Budget) {
        if std::mem::take(&mut self.owes_rest) {
            let rests = if self.asked == Warmth::Heir { HEIR_RESTS } else { 1 };
            budget.put_off_warming(now + ((now - self.step_began) * rests).min(MAX_REST));
        }
    }
}

#[test]
fn the_heirs_of_one_lane_share_its_time_for_warming_up() {
    let (budget, turn, mut heirs) = (Budget::default(), Duration::from_millis(5), <[Warming; 3]>::default());
    for (others, heir) in heirs.iter_mut().enumerate() {
        budget.set_standbys(others, false);
        heir.note_request(Moment(0), Warmth::Heir, &budget);
    }
    assert_eq!(heirs.each_ref().map(|heir| heir.ends(Moment(0)).is_some()), [true, true, false]);
    for nth in 0..10 {
        let (heir, now) = (&mut heirs[nth % 2], budget.warming_due());
        heir.begin_step(now, true, &budget);
        assert!(budget.warming_due() > now + turn, "another turn could begin beside this one");
        heir.end_step(now + turn, &budget);
    }
    assert_eq!(budget.warming_due(), Moment(0) + 60 * turn);
}
