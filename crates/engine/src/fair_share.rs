//! How much one user may have of a room that all share, when nothing can be taken back from anyone.
//!
//! While half of the room is free, only each user's own bound counts. From there on that bound shrinks, the faster the
//! fuller the room is. So the largest users are stopped first, and the rest of the room is kept for ever smaller ones.

/// What one user may have, if all have `used` so much of `capacity`. It halves in even steps from `own_bound` down to `least`,
/// and is nothing once the room is full.
#[inline]
pub(crate) fn fair_share(own_bound: u64, least: u64, used: u64, capacity: u64) -> u64 {
    let half = capacity / 2;
    if used <= half {
        return own_bound;
    } else if used >= capacity {
        return 0;
    }
    let most = own_bound.min(half / 4).max(least);
    let steps = u128::from((most / least).ilog2() + 1);
    let halvings = u128::from(used - half) * steps / u128::from(capacity - half);
    (most >> halvings).min(own_bound)
}

#[test]
fn a_share_only_shrinks_as_the_room_fills_and_a_newcomer_fits_until_it_is_full() {
    for (own_bound, capacity) in [(1000, 3), (1, 5000), (1000, 5000), (u64::MAX, 5000)] {
        let shares: Vec<_> = (0..=capacity).map(|used| fair_share(own_bound, 4, used, capacity)).collect();
        assert!(shares.is_sorted_by(|a, b| a >= b) && shares[0] == own_bound);
        assert_eq!(shares.iter().position(|&share| share == 0), Some(capacity as usize));
    }
}
