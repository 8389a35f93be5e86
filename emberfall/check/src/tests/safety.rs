//! The checks of answers: each history here is wrong in one way, which the right check must name.

use loom_protocol::ErrorCode;

use super::*;

#[test]
fn a_lost_write_breaks_the_replay() {
    let mut story = Story::new();
    story.add(1, (1, 2), walk(1, 1));
    story.add(2, (3, 4), walk(1, 1));
    let report = story.breaks(&["replay"]).to_string();
    assert!(report.contains("should have been Walked { steps: 2 }"), "{report}");
}

#[test]
fn a_failed_handler_is_one_violation() {
    let mut story = Story::new();
    story.add(1, (1, 2), (walk(1, 1).0, Answer::Rejected(Code::Other("handler_failed".into()))));
    story.add(2, (3, 4), walk(1, 1));
    assert_eq!(story.breaks(&["replay"]).checks[0].violations, 1);
}

#[test]
fn half_a_trade_shows_in_the_final_state() {
    let mut story = Story::new();
    story.add(1, (1, 2), trade(1));
    assert!(closing_reads(&mut story.history).contains(&inspect(2, 0).0));
    story.add(2, (3, 4), inspect(2, 0));
    story.breaks(&["replay"]);
}

#[test]
fn only_malformed_events_may_be_refused() {
    for (percent, ending, broken) in [
        (101, Ending::Refused(ErrorCode::BadRequest), &[][..]),
        (100, Ending::Refused(ErrorCode::BadRequest), &["replay"]),
        (101, Ending::Decided(stamp(1), Answer::Taxed { rooms: 2 }), &["replay"]),
    ] {
        let mut story = Story::new();
        story.add(1, (1, 2), (Event::SetTax { region: 0.into(), percent }, Answer::Done)).ending = ending;
        story.breaks(broken);
    }
}

#[test]
fn an_event_that_was_given_up_must_leave_no_trace() {
    for (steps, broken) in [(1, &[][..]), (2, &["replay"])] {
        let mut story = Story::new();
        story.add(1, (1, 2), walk(1, 1)).ending = Ending::GivenUp;
        story.add(2, (3, 4), walk(1, steps));
        story.breaks(broken);
    }
}

#[test]
fn an_unknown_outcome_excuses_only_what_it_may_have_changed() {
    for (player, when, broken) in [(1, (7, 8), &[][..]), (3, (7, 8), &["replay"]), (1, (1, 2), &["replay"])] {
        let mut story = Story::new();
        story.add(1, (5, 6), walk(1, 1)).ending = Ending::Unknown;
        story.add(2, when, walk(player, 2));
        story.breaks(broken);
    }
}

#[test]
fn gold_from_nowhere_breaks_the_audit_even_outside_the_focus() {
    for (gold, broken) in [(2_400, &[][..]), (2_401, &["gold"])] {
        let mut story = Story::new();
        story.history.focus = Focus::Regions(vec![1.into()]);
        story.add(1, (1, 2), (Event::Audit { on: Scope::World }, Answer::Audited { players: 4, gold }));
        story.breaks(broken);
    }
}

#[test]
fn a_shared_stamp() {
    let mut story = Story::new();
    story.add(1, (1, 2), walk(1, 1));
    story.add(1, (1, 2), walk(2, 1));
    story.breaks(&["stamps"]);
}

#[test]
fn a_stale_read_goes_against_real_time() {
    let mut story = Story::new();
    story.add(2, (1, 2), walk(1, 1));
    story.add(1, (3, 4), inspect(1, 0));
    let report = story.breaks(&["order"]).to_string();
    assert!(report.contains("these 2 events") && report.contains("answered before the first was sent"), "{report}");
}

#[test]
fn a_write_follows_every_read_before_it() {
    let mut story = Story::new();
    for (clock, when) in [(1, (1, 9)), (2, (5, 6)), (3, (1, 9))] {
        story.add(clock, when, inspect(1, 0));
    }
    story.add(4, (1, 2), walk(1, 1));
    assert!(story.breaks(&["order"]).to_string().contains("these 2 events"));
}

#[test]
fn another_machines_clock_is_trusted_only_beyond_the_margin() {
    for (sent, broken) in [(200, &[][..]), (300, &["order"])] {
        let mut story = Story::new();
        story.add(2, (1, 2), walk(1, 1));
        story.add(1, (sent, sent + 1), inspect(1, 0)).client.machine = 1;
        story.breaks(broken);
    }
}

#[test]
fn a_pipelined_event_overtakes_its_clients_earlier_one() {
    let mut story = Story::new();
    story.add(2, (1, 9), walk(1, 2)).by(7, 1);
    story.add(1, (2, 9), walk(1, 1)).by(7, 2);
    story.breaks(&["order"]);
}

#[test]
fn two_clients_each_miss_the_others_write() {
    let mut story = Story::new();
    story.add(3, (1, 9), walk(1, 1)).by(7, 1);
    story.add(1, (1, 9), inspect(3, 0)).by(7, 2);
    story.add(4, (1, 9), walk(3, 1)).by(8, 1);
    story.add(2, (1, 9), inspect(1, 0)).by(8, 2);
    assert!(story.breaks(&["order"]).to_string().contains("these 4 events"));
}

#[test]
fn stamps_may_go_against_time_and_client_order_exactly_where_events_commute() {
    let region = Name::number(0);
    let spawn = |player: u32| {
        (Event::Spawn { room: room(0), player: player.into(), gold: 5, items: Items::default() }, Answer::Done)
    };
    let audit = || (Event::Audit { on: Scope::Region(region) }, Answer::Audited { players: 4, gold: 1_400 });
    let tax = |percent| (Event::SetTax { region, percent }, Answer::Taxed { rooms: 2 });
    let look = || (Event::Look { room: room(0) }, Answer::Looked { players: 2, gold: 200, till: 0, tax: 5, trades: 0 });
    let collect = (Event::Collect { region }, Answer::Collected { collected: 0, treasury: 1_000 });
    let lacking =
        Event::Trade { room: room(0), seller: 1.into(), buyer: 2.into(), item: Name::item(1), count: 1, price: 1 };
    for (lower, higher, conflict) in [
        (walk(1, 1), walk(2, 1), false),
        (walk(1, 1), trade(1), false),
        (trade(1), trade(3), false),
        (say(1), say(1), false),
        (spawn(8), spawn(9), false),
        (audit(), trade(1), false),
        (look(), walk(1, 1), false),
        (trade(1), tax(5), false),
        ((lacking, Answer::Rejected(Code::NotEnoughItems)), trade(1), false),
        (trade(1), tax(6), true),
        (audit(), spawn(9), true),
        (look(), spawn(9), true),
        (look(), trade(1), true),
        (collect, trade(1), true),
        (inspect(2, 0), trade(1), true),
    ] {
        let mut story = Story::new();
        story.add(2, (1, 2), higher).by(7, 1);
        story.add(1, (3, 4), lower).by(7, 2);
        story.breaks(if conflict { &["order"] } else { &[] });
    }
}

#[test]
fn a_duplicate_gets_the_original_or_fairly_expires() {
    let expired = Ending::Refused(ErrorCode::Expired);
    for (ending, may_expire, broken) in [
        (Ending::Decided(stamp(1), Answer::Walked { steps: 1 }), false, &[][..]),
        (Ending::Decided(stamp(2), Answer::Walked { steps: 1 }), true, &["retries"]),
        (Ending::Decided(stamp(1), Answer::Walked { steps: 2 }), true, &["retries"]),
        (expired, true, &[]),
        (expired, false, &["retries"]),
    ] {
        let mut story = Story::new();
        story.add(1, (1, 2), walk(1, 1)).by(7, 1);
        story.history.repeat(Repeat { client: 7.into(), seq: 1, may_expire, ending });
        story.breaks(broken);
    }
}

#[test]
fn outputs() {
    let said = |player: u32| Emitted::Said { player: player.into(), text: Digest::of_text("hello") };
    // Player 1 speaks and leaves; player 2 speaks twice, on one client.
    let emitted = [said(1), Emitted::Left { player: 1.into() }, said(2), said(2), said(9)];
    let output = |n, clock| Seen::Output { n, stamp: stamp(clock), data: emitted[clock as usize - 1] };
    let numbered = |clocks: &[u64]| (1..).zip(clocks).map(|(n, &clock)| output(n, clock)).collect::<Vec<_>>();
    let all = numbered(&[1, 2, 3, 4]);
    let garbled = Seen::Output { n: 4, stamp: stamp(4), data: Emitted::Garbled };
    let run = |first: u64, clocks: &[u64]| {
        let digests = (first..).zip(clocks).map(|(n, &at)| Digest::of_output(n, stamp(at), emitted[at as usize - 1]).0);
        Seen::Run { first, end: first + clocks.len() as u64, digest: Digest(digests.fold(0, u64::wrapping_add)) }
    };
    let decoded = Vec::from_iter((1..5).map(|n| Seen::Decoded { n, stamp: stamp(n), data: emitted[n as usize - 1] }));
    for (subscribers, complaint) in [
        (vec![decoded.clone(), vec![run(1, &[1, 2, 3, 4])], vec![run(2, &[2]), run(3, &[3, 4])]], None),
        (vec![decoded.clone(), vec![run(1, &[1, 2, 4, 3])]], Some("other outputs")),
        (vec![decoded.clone(), vec![run(1, &[1, 2, 3, 4, 5])]], Some("other outputs")),
        (vec![decoded.clone(), vec![run(1, &[1, 2, 3])]], Some("never got")),
        (vec![decoded.clone(), vec![run(1, &[1]), run(3, &[3, 4])]], Some("awaited output 2")),
        (vec![decoded.clone(), vec![run(1, &[1, 2, 3]), run(3, &[3, 4])]], Some("awaited output 4")),
        (vec![all.clone(), all[2..].to_vec()], None),
        (vec![numbered(&[3, 1, 4, 2])], None),
        (vec![[&all[..3], &[Seen::Subscribed { next: 3 }], &all[2..]].concat()], None),
        (vec![numbered(&[1, 2, 3, 4, 5])], Some("no event with stamp")),
        (vec![numbered(&[1, 2, 3, 4, 4])], Some("are both of")),
        (vec![[&all[..3], &[garbled]].concat()], Some("but its event is")),
        (vec![numbered(&[1, 2, 3])], Some("never got")),
        (vec![vec![all[0], all[2], all[3]]], Some("awaited output 2")),
        (vec![vec![all[0], Seen::Gap { next: 3 }, all[2], all[3]]], Some("Gap")),
        (vec![vec![output(5, 4)]], Some("only 4 were ever emitted")),
        (vec![all.clone(), numbered(&[1, 3, 2, 4])], Some("was both")),
        (vec![numbered(&[2, 1, 3, 4])], Some("comes before")),
        (vec![numbered(&[1, 2, 4, 3])], Some("comes before")),
    ] {
        let mut story = Story::new();
        let travel = Event::Travel { on: Scope::World, player: 1.into(), from: room(0), to: room(1) };
        story.add(1, (1, 9), say(1));
        story.add(2, (1, 9), (travel, Answer::Carried { gold: 100 }));
        story.add(3, (1, 9), say(2)).by(7, 1);
        story.add(4, (1, 9), say(2)).by(7, 2);
        for (subscriber, mut seen) in (0..).zip(subscribers) {
            seen.push(Seen::Finished { complete_to: ms(10) });
            for seen in seen {
                story.history.sight(Sighting { subscriber: subscriber.into(), room: room(0), at: ms(9), seen });
            }
        }
        let report = story.breaks(if complaint.is_some() { &["outputs"] } else { &[] }).to_string();
        assert!(report.contains(complaint.unwrap_or_default()), "{report}");
    }
}
