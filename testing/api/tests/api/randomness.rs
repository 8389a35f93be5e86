//! A player who has seen some of `cx.random()` learns nothing about the rest.

use loom::prelude::*;
use loom::testing::Sandbox;

#[loom::context]
struct Table {}

#[loom::events]
impl Table {
    #[event]
    fn roll_twice(&self, cx: &Cx) -> (u64, u64) {
        (cx.random(), cx.random())
    }
}

/// The state from which SplitMix64, the generator of Loom's own choices, gives this number.
fn state_before(mut number: u64) -> u64 {
    let unshift = |number: u64, by: u32| number ^ (number >> by) ^ (number >> (2 * by));
    number = unshift(number, 31).wrapping_mul(0x3196_42b2_d24d_8ec3);
    number = unshift(number, 27).wrapping_mul(0x96de_1b17_3f11_9089);
    unshift(number, 30).wrapping_sub(0x9e37_79b9_7f4a_7c15)
}

#[test]
fn a_number_does_not_give_away_the_next() {
    assert_eq!(state_before(loom_units::Random(7).next_u64()), 7);
    let (shown, hidden) = Sandbox::<Table>::new().root().roll_twice();
    assert_ne!(hidden, loom_units::Random(state_before(shown).wrapping_add(1)).next_u64());
}
