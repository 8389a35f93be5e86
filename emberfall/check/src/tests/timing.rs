//! The checks of waiting: what they must flag, and what they must excuse.

use std::time::Duration;

use super::*;

/// Kills a node that hosts room 0, from second 1 to second 20.
fn kill(story: &mut Story, node: &str) {
    let hosted = Some(vec!["/region:0/room:0".parse().unwrap()]);
    story.history.fault(Fault {
        node: node.into(),
        what: "kill".into(),
        from: ms(1_000),
        until: Some(ms(20_000)),
        hosted,
    });
}

/// Moves room 0 during this second.
fn move_room(story: &mut Story, second: u64, pause_ms: u64) {
    let (context, pause) = ("/region:0/room:0".parse().unwrap(), Duration::from_millis(pause_ms));
    story.history.moved(Move { context, began: ms(second * 1_000), ended: ms(second * 1_000 + 900), pause });
}

#[test]
fn a_wait_over_ten_seconds_is_fair_only_while_too_many_nodes_are_out() {
    for (killed, ended, broken) in
        [(2, 12_000, &[][..]), (2, 12_001, &["waits"]), (3, 30_000, &[]), (3, 30_001, &["waits"])]
    {
        let mut story = Story::new();
        (1..=killed).for_each(|node| kill(&mut story, &format!("n{node}")));
        story.add(1, (2_000, ended), walk(1, 1));
        story.breaks(broken);
    }
}

#[test]
fn a_bystander_waits() {
    let mut story = Story::new();
    kill(&mut story, "n1");
    story.add(1, (1_100, 2_500), walk(1, 1));
    story.add(2, (1_100, 2_500), walk(3, 1));
    story.breaks(&["bystanders"]);
}

#[test]
fn a_held_room_is_an_excuse_only_while_it_is_held() {
    let mut story = Story::new();
    kill(&mut story, "n1");
    let audit = || (Event::Audit { on: Scope::World }, Answer::Audited { players: 4, gold: 2_400 });
    story.add(1, (1_100, 2_000), audit());
    story.add(2, (2_100, 3_000), walk(3, 1));
    story.add(3, (3_100, 4_000), audit());
    story.breaks(&["bystanders"]);
}

#[test]
fn each_excuse_of_the_protocol_counts() {
    let excuses: [fn(&mut Story); 3] = [
        |story| story.history.records.last_mut().unwrap().node = Some("n1".into()),
        |story| story.add(2, (1_050, 2_400), walk(1, 1)).by(7, 1),
        |story| {
            let travel = Event::Travel { on: Scope::Region(0.into()), player: 4.into(), from: room(1), to: room(0) };
            story.add(2, (1_050, 2_400), (travel, Answer::Carried { gold: 100 }));
        },
    ];
    for excuse in excuses {
        let mut story = Story::new();
        kill(&mut story, "n1");
        story.add(1, (1_100, 2_500), walk(3, 1)).by(7, 2);
        excuse(&mut story);
        story.breaks(&[]);
    }
}

#[test]
fn a_move_is_judged_by_what_is_reported_and_by_what_is_seen() {
    for (pause_ms, player, wait, broken) in [
        (299, 1, 299, &[][..]),
        (300, 1, 5, &["moves"]),
        (5, 1, 300, &["moves"]),
        (5, 3, 250, &["moves"]),
        (5, 3, 50, &[]),
    ] {
        let mut story = Story::new();
        move_room(&mut story, 1, pause_ms);
        story.add(1, (1_100, 1_100 + wait), walk(player, 1));
        story.breaks(broken);
    }
}

#[test]
fn a_slow_spawn_is_held_against_a_move_only_once_play_has_begun() {
    for (walked_at, broken) in [(2_000, &[][..]), (500, &["moves"])] {
        let mut story = Story::new();
        move_room(&mut story, 1, 5);
        let spawn = Event::Spawn { room: room(1), player: 9.into(), gold: 0, items: Items::default() };
        story.add(1, (1_100, 1_500), (spawn, Answer::Done));
        story.add(2, (walked_at, walked_at + 1), walk(1, 1));
        story.breaks(broken);
    }
}

#[test]
fn a_slow_spawn_before_a_fault_excuses_no_stall() {
    let mut story = Story::new();
    kill(&mut story, "n1");
    story.add(1, (10, 11), walk(4, 1));
    let spawn = Event::Spawn { room: room(1), player: 9.into(), gold: 0, items: Items::default() };
    story.add(2, (20, 900), (spawn, Answer::Done));
    story.add(3, (1_100, 2_500), walk(3, 1));
    story.breaks(&["bystanders"]);
}

#[test]
fn one_move_in_a_hundred_may_be_slow() {
    for (slow, broken) in [(1, &[][..]), (2, &["moves"])] {
        let mut story = Story::new();
        (1..=100).for_each(|second| move_room(&mut story, second, if second <= slow { 500 } else { 10 }));
        story.breaks(broken);
    }
}

#[test]
fn a_subscriber_may_end_cut_off_only_while_too_many_nodes_are_out() {
    for (nodes, at, is_excused) in [(2, 19_000, false), (3, 19_000, true), (3, 29_000, true), (3, 31_000, false)] {
        let mut story = Story::new();
        ["n1", "n2", "n3"][..nodes].iter().for_each(|node| kill(&mut story, node));
        story.history.sight(Sighting { subscriber: 0.into(), room: room(0), at: ms(at), seen: Seen::CutOff });
        story.breaks(if is_excused { &[] } else { &["outputs"] });
    }
}
