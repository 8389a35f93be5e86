//! The few connections whose unsent bytes don't count towards their lane's bound, until they have read them.
//!
//! One reply can be larger than that bound by itself, and its retry would fare the same for ever. If there are too many such
//! replies at once, those that will be read much sooner go first, so a slow reader can't keep another's from being delivered.

use loom_lane::ConnectionId;

const MAX_CONNECTIONS: usize = 4;
/// What they may have unsent together. A single one may have more.
const MAX_BYTES: usize = 128 << 20;

#[derive(Default)]
pub(super) struct Spared(Vec<Backlog>);

/// A connection as of its last review.
pub(super) struct Backlog {
    pub(super) id: ConnectionId,
    pub(super) unsent: usize,
    /// How many bytes it had taken since the review before.
    pub(super) taken: usize,
}

impl Backlog {
    fn reviews_left(&self) -> usize {
        self.unsent.checked_div(self.taken).map_or(usize::MAX, |reviews| reviews + 1)
    }
}

impl Spared {
    pub(super) fn retain(&mut self, is_unread: impl Fn(ConnectionId) -> bool) {
        self.0.retain(|backlog| is_unread(backlog.id));
    }

    /// Whether a connection is spared from this review on. It gets a place only if it `is_in_need`.
    pub(super) fn review(&mut self, backlog: Backlog, is_in_need: bool) -> bool {
        if let Some(known) = self.0.iter_mut().find(|known| known.id == backlog.id) {
            // A second in which a sound reader takes nothing must not cost it its place.
            *known = Backlog { taken: backlog.taken.max(known.taken / 2), ..backlog };
            return true;
        }
        let fits_beside = |others: &[Backlog]| {
            let bytes = others.iter().map(|other| other.unsent).sum::<usize>() + backlog.unsent;
            others.is_empty() || others.len() < MAX_CONNECTIONS && bytes <= MAX_BYTES
        };
        self.0.sort_by_key(Backlog::reviews_left);
        let slow_beyond = backlog.reviews_left().saturating_mul(2);
        if !is_in_need || !fits_beside(&self.0[..self.0.partition_point(|it| it.reviews_left() <= slow_beyond)]) {
            return false;
        }
        while !fits_beside(&self.0) {
            self.0.pop();
        }
        self.0.push(backlog);
        true
    }
}

#[test]
fn a_slow_reader_gives_way_only_to_a_much_quicker_one() {
    let mut spared = Spared::default();
    let mut review = |id, mebibytes: usize, taken: usize| {
        spared.review(Backlog { id: ConnectionId(id), unsent: mebibytes << 20, taken }, true)
    };
    assert!(review(1, 150, 1000));
    assert!(!review(2, 100, 1000) && !review(3, 1, 0));
    assert!(review(4, 100, 1 << 20) && !review(1, 150, 1000));
    assert!((5..8).all(|id| review(id, 1, 0)) && !review(8, 1, 0));
    assert!(review(4, 100, 0) && !review(9, 100, 1 << 19));
}
