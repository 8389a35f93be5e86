//! When each of one player's WebSockets was last heard, so that at the limit the longest silent makes way.
//!
//! A phone that changes its network leaves a connection behind, of whose end the node hears nothing.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use loom_units::Moment;
use parking_lot::Mutex;

/// Loom's clients speak at least once a second on a quiet connection.
const MIN_SILENCE: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct Seats(Mutex<Vec<Weak<Seat>>>);

pub(super) struct Seat {
    heard_at: AtomicU64,
    is_lost: AtomicBool,
}

impl Seats {
    pub(super) fn add(&self, now: Moment) -> Arc<Seat> {
        let seat = Arc::new(Seat { heard_at: now.0.into(), is_lost: false.into() });
        let mut seats = self.0.lock();
        seats.retain(|seat| seat.strong_count() > 0);
        seats.push(Arc::downgrade(&seat));
        seat
    }

    /// Takes the seat of the longest silent connection, which ends at its next review. False if all have lately spoken.
    pub(super) fn make_way(&self, now: Moment) -> bool {
        let seats = self.0.lock();
        let heard_at = |seat: &Arc<Seat>| Moment(seat.heard_at.load(Relaxed));
        let kept = seats.iter().filter_map(Weak::upgrade).filter(|seat| !seat.is_lost());
        let silent = kept.min_by_key(heard_at).filter(|seat| now - heard_at(seat) >= MIN_SILENCE);
        silent.inspect(|seat| seat.is_lost.store(true, Relaxed)).is_some()
    }
}

impl Seat {
    #[inline]
    pub(super) fn note_heard(&self, now: Moment) {
        self.heard_at.store(now.0, Relaxed);
    }

    pub(super) fn is_lost(&self) -> bool {
        self.is_lost.load(Relaxed)
    }
}
