//! Stored records that can't be read.

use super::backlogs::next_settings;
use super::*;
use crate::records::{Record, Timer};

#[test]
fn a_garbled_timer_stops_the_engine_and_is_not_taken_for_a_cancelled_one() {
    let mut world = world();
    let (parts, key) = (&mut world.shards[0].engine.parts, layout::join(&[layout::TIMER, b"t"]));
    let (state, timer) = (&mut *parts.core.state, Timer::once(1, "tick", Vec::new()).to_cell());
    let root = state.open(&Path::root()).unwrap();
    parts.background.note_moved_in(&Path::root(), &key, &timer, &mut state.log);
    state.write(root, Write::Put(&key, &timer[..timer.len() - 1]));
    parts.background.timers.allow_next(&parts.background.timers.earliest().unwrap());
    let (now, engine) = (world.now, &mut world.shards[0].engine);
    engine.work(now, true);
    assert!(engine.is_damaged() && engine.unsealed().is_none());
}

#[test]
fn an_engine_opens_no_shard_of_another_form() {
    let mut world = world();
    settle(&mut world);
    let pages = world.shards[0].pages.clone();
    for (write, opens) in [
        (Write::Remove(layout::FORM), false),
        (Write::Put(layout::FORM, &[layout::PRESENT_FORM + 1]), false),
        (Write::Put(layout::FORM, &[layout::PRESENT_FORM]), true),
    ] {
        write.encode(pages.0.borrow_mut().get_mut(layout::SHARD_PAGE).unwrap());
        assert_eq!(Engine::open(world.now, next_settings(&world), Box::new(pages.clone())).is_ok(), opens);
    }
}
