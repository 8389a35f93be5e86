//! A shard's count of dead letters, as an earlier release may have left it.

use super::*;
use crate::background::DeadLetters;
use crate::records::{DeadLetterTally, LetterCount, Record};
use crate::state::layout::{DEAD_LETTER_PAGES, DEAD_LETTER_TALLY};

const SENDERS: u64 = 1000;

fn set_tally(world: &mut Standalone, sender: u64, count: u64) {
    let parts = &mut world.shards[0].engine.parts;
    let (state, sender) = (&mut *parts.core.state, format!("/kind:{sender:04}").parse().unwrap());
    let slot = state.open(&sender).unwrap();
    let old = state.pages[slot].cells.get(DEAD_LETTER_TALLY).map(<[u8]>::to_vec);
    let new = (count > 0).then(|| DeadLetterTally { count, bytes: 1 }.to_cell());
    state.write(slot, new.as_deref().map_or(Write::Remove(DEAD_LETTER_TALLY), |it| Write::Put(DEAD_LETTER_TALLY, it)));
    parts.background.dead_letters.note_tally(&sender, old.as_deref(), new.as_deref(), &mut state.log);
}

fn fail_over(world: &mut Standalone) {
    let parts = &mut world.shards[0].engine.parts;
    parts.background.dead_letters = DeadLetters::load(&parts.core.state).unwrap();
}

/// Each sender has two letters.
fn with_old_count(count: u64) -> Standalone {
    let mut world = world();
    (0..SENDERS).for_each(|sender| set_tally(&mut world, sender, 2));
    let log = &mut world.shards[0].engine.parts.core.state.log;
    log.write_table(DEAD_LETTER_PAGES, Write::Put(&[], &LetterCount { count, is_exact: false }.to_cell()));
    settle(&mut world);
    fail_over(&mut world);
    assert_eq!(world.shards[0].engine.dead_letters(), count);
    world
}

#[test]
fn a_wrong_count_heals_though_letters_come_and_go_and_leaders_change() {
    for (wrong, fails_over) in [(0, false), (2 * SENDERS + 26, false), (26, true)] {
        let world = &mut with_old_count(wrong);
        world.shards[0].turn(world.now);
        for (sender, count) in [(0, 0), (1, 7), (SENDERS - 1, 0), (SENDERS, 10)] {
            set_tally(world, sender, count);
        }
        world.shards[0].turn(world.now);
        assert_ne!(world.shards[0].engine.dead_letters(), 2 * SENDERS + 11, "the recount was over too soon");
        if fails_over {
            fail_over(world);
        }
        settle(world);
        assert_eq!(world.shards[0].engine.dead_letters(), 2 * SENDERS + 11);
        fail_over(world);
        assert_eq!(world.shards[0].engine.dead_letters(), 2 * SENDERS + 11);
    }
}

#[test]
fn letters_that_move_away_during_a_recount_are_not_counted() {
    let world = &mut with_old_count(26);
    world.shards[0].turn(world.now);
    let parts = &mut world.shards[0].engine.parts;
    let (state, prefix) = (&mut *parts.core.state, "/kind:0000".parse().unwrap());
    state.map.give(crate::routes::Route { prefix, shard: ShardId(77), epoch: 1 }, &mut state.log);
    parts.background.dead_letters.note_move(2, 0, &mut state.log);
    settle(world);
    assert_eq!(world.shards[0].engine.dead_letters(), 2 * SENDERS - 2);
}
