//! Follow-ups, visits and mirrors whose contexts give their addresses up to namesakes.

use std::time::Duration;

use loom_lane::Start;
use loom_protocol::{Call, ClientMessage, Encoding, ErrorCode, NodeMessage, Outcome, Payload, visit};
use loom_sim::workloads::{Inn, InnEvent};
use loom_sim::{AS_VISITOR, Packet, Shape, Simulation, Violation};
use loom_test_apps::inn::Diary;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::stage::{GATEWAY, Script, Verdict, carries, ms, path};

type Stage = Simulation<Inn>;

/// Each chamber is on the node with its number, and its first lodger has that serial number.
fn stage_in(shape: &Shape) -> Result<Stage, Violation> {
    let mut inn = Stage::found(shape, 1)?;
    inn.run_for(ms(1500))?;
    inn.place(&path("/"), 6)?;
    for number in 0..5 {
        inn.place(&path(&format!("/chamber:{number}")), number)?;
    }
    Ok(inn)
}

fn ask<R: DeserializeOwned>(inn: &mut Stage, event: InnEvent) -> Result<R, Violation> {
    let handle = inn.send(event);
    let Outcome::Ok(_, result) = inn.reply(handle)? else { panic!("{event:?} has failed") };
    Ok(result.to_value().unwrap())
}

fn post(inn: &mut Stage, id: u64, from: u64, to: u64) -> Verdict {
    ask::<Value>(inn, InnEvent::Act { id, post: Some((from, to)), turn: None }).map(drop)
}

fn turn(inn: &mut Stage, id: u64, from: u64, to: u64) -> Verdict {
    ask::<Value>(inn, InnEvent::Act { id, post: None, turn: Some((from, to)) }).map(drop)
}

/// The ids of the letters that the lodger with this serial number has got, and of those that it has taken back.
fn letters_of(inn: &mut Stage, serial: u64) -> Result<[Vec<u64>; 2], Violation> {
    let (living, _): (Vec<Diary>, Vec<Diary>) = ask(inn, InnEvent::Diaries)?;
    let diary = living.into_iter().find(|diary| diary.serial == serial).unwrap();
    Ok([diary.received, diary.returned].map(|letters| letters.iter().map(|letter| letter.id).collect()))
}

fn is_follow_up(packet: &Packet, from: usize, to: usize) -> bool {
    (packet.from, packet.to) == (from, to) && carries!(packet, BetweenShards::FollowUp(_))
}

#[test]
fn letters_under_way_each_reach_the_lodger_who_had_the_address_when_they_were_sent() -> Verdict {
    for victim in [None, Some(0), Some(1)] {
        let mut inn = stage_in(&Shape::of(7))?;
        inn.cluster.hold(|packet| is_follow_up(packet, 0, 1));
        for (letter, newcomer, next) in [(10, 20, 2), (11, 21, 3)] {
            post(&mut inn, letter, 0, 1)?;
            turn(&mut inn, newcomer, 1, next)?;
        }
        post(&mut inn, 13, 0, 1)?;
        victim.inspect(|&node| inn.cluster.kill(node));
        inn.release_all();
        inn.finish()?;
        for (serial, letter) in [(1, 10), (20, 11), (21, 13)] {
            assert_eq!(letters_of(&mut inn, serial)?[0], [letter]);
        }
    }
    Ok(())
}

/// Whether a letter reaches the lodger that it is for, if that one is replaced `gap_ms` after the sending has been answered. If the
/// gap is negative, the replacement comes first. The clock of the sender's node is ahead by `skew_ms`, and that of the receiver's is
/// behind by as much.
fn reaches_its_lodger(skew_ms: i64, gap_ms: i64) -> Result<bool, Violation> {
    let mut inn = stage_in(&Shape::of(7))?;
    inn.cluster.skew_clock(0, skew_ms);
    inn.cluster.skew_clock(1, -skew_ms);
    inn.run_for(ms(3000))?;
    inn.cluster.hold(|packet| is_follow_up(packet, 0, 1));
    let steps: [fn(&mut Stage) -> Verdict; 2] = [|inn| post(inn, 10, 0, 1), |inn| turn(inn, 20, 1, 2)];
    let is_for_newcomer = gap_ms < 0;
    steps[usize::from(is_for_newcomer)](&mut inn)?;
    if gap_ms != 0 {
        inn.run_for(ms(gap_ms.unsigned_abs()))?;
    }
    steps[usize::from(!is_for_newcomer)](&mut inn)?;
    inn.release_all();
    inn.run_for(ms(3000))?;
    let ([former, _], [newcomer, _]) = (letters_of(&mut inn, 1)?, letters_of(&mut inn, 20)?);
    assert_eq!([former, newcomer.clone()].concat(), [10], "exactly one of the two gets it");
    Ok(newcomer.is_empty() != is_for_newcomer)
}

#[test]
fn a_letter_from_another_shard_passes_a_namesake_while_the_clocks_agree() {
    assert_eq!([0, -1].map(|gap_ms| reaches_its_lodger(0, gap_ms).unwrap()), [true; 2]);
}

#[test]
fn a_letter_passes_a_namesake_though_all_clocks_are_set_back_while_it_is_under_way() -> Verdict {
    let mut inn = stage_in(&Shape::of(7))?;
    (0..7).for_each(|node| inn.cluster.skew_clock(node, 120_000));
    inn.run_for(ms(3000))?;
    inn.cluster.hold(|packet| is_follow_up(packet, 0, 1));
    post(&mut inn, 10, 0, 1)?;
    inn.run_for(ms(1000))?;
    turn(&mut inn, 20, 1, 2)?;
    (0..7).for_each(|node| inn.cluster.skew_clock(node, 0));
    inn.run_for(ms(8000))?;
    inn.release_all();
    inn.run_for(ms(3000))?;
    let ([former, _], [newcomer, _]) = (letters_of(&mut inn, 1)?, letters_of(&mut inn, 20)?);
    assert_eq!((former, newcomer), (vec![10], vec![]));
    Ok(())
}

#[test]
fn a_letter_reaches_its_lodger_however_the_clocks_differ() -> Verdict {
    for skew_ms in [5_i64, 20, 100, -5, -20, -100] {
        let beyond_ms = 2 * skew_ms.abs() + 2;
        for gap_ms in [beyond_ms, -beyond_ms, 0, -1] {
            assert!(reaches_its_lodger(skew_ms, gap_ms)?, "with clocks off by {skew_ms} ms, and a gap of {gap_ms} ms");
        }
    }
    Ok(())
}

#[test]
fn a_letter_passes_a_namesake_though_all_clocks_are_set_back_before_that_comes() -> Verdict {
    let mut inn = stage_in(&Shape::of(7))?;
    (0..7).for_each(|node| inn.cluster.skew_clock(node, 9000));
    inn.run_for(ms(3000))?;
    inn.cluster.hold(|packet| is_follow_up(packet, 0, 1));
    post(&mut inn, 10, 0, 1)?;
    (0..7).for_each(|node| inn.cluster.skew_clock(node, 0));
    inn.run_for(ms(7000))?;
    turn(&mut inn, 20, 1, 2)?;
    inn.release_all();
    inn.run_for(ms(5000))?;
    assert_eq!([letters_of(&mut inn, 1)?, letters_of(&mut inn, 20)?].map(|[got, _]| got), [vec![10], vec![]]);
    Ok(())
}

/// Has the first chamber's shard hear nothing of who lives in the second, and deliver nothing there.
fn cut_off_letters(inn: &mut Stage) {
    inn.cluster.hold(|packet| {
        is_follow_up(packet, 0, 1) || (packet.from, packet.to) == (0, 1) && carries!(packet, BetweenShards::Binding(_))
    });
}

/// Has the first chamber alone send a letter to the second, and returns how long that took.
fn post_alone(inn: &mut Stage, id: u64, meant_for: u64) -> Result<Duration, Violation> {
    let began = inn.cluster.time();
    ask::<Value>(inn, InnEvent::Post(id, 0, 1, meant_for))?;
    Ok(inn.cluster.time() - began)
}

#[test]
fn a_letter_whose_receiver_was_not_told_in_time_comes_back_from_a_namesake_whatever_the_clocks_say() -> Verdict {
    for (skew_ms, victim) in [(0, None), (9000, None), (3_600_000, None), (0, Some(0)), (0, Some(1)), (0, Some(6))] {
        let mut inn = stage_in(&Shape::of(7))?;
        (0..7).for_each(|node| inn.cluster.skew_clock(node, skew_ms));
        inn.run_for(ms(12_000))?;
        cut_off_letters(&mut inn);
        post_alone(&mut inn, 10, 1)?;
        (0..7).for_each(|node| inn.cluster.skew_clock(node, 0));
        inn.run_for(ms(12_000))?;
        turn(&mut inn, 20, 1, 2)?;
        // The change is witnessed, and the sender's shard hears of that.
        inn.run_for(ms(35_000))?;
        victim.inspect(|&node| inn.cluster.kill(node));
        inn.release_all();
        inn.run_for(ms(5000))?;
        assert_eq!((&letters_of(&mut inn, 20)?[0], &letters_of(&mut inn, 0)?[1]), (&vec![], &vec![10]));
    }
    Ok(())
}

#[test]
fn such_a_letter_reaches_a_lodger_who_is_known_to_have_come_before_it() -> Verdict {
    for serial in [1, 20] {
        let mut inn = stage_in(&Shape::of(7))?;
        if serial == 20 {
            turn(&mut inn, 20, 1, 2)?;
            inn.run_for(ms(35_000))?;
        }
        cut_off_letters(&mut inn);
        post_alone(&mut inn, 10, serial)?;
        inn.release_all();
        inn.finish()?;
        assert_eq!(letters_of(&mut inn, serial)?[0], [10]);
    }
    Ok(())
}

#[test]
fn a_letter_reaches_a_lodger_whose_shard_has_yet_to_hear_of_the_senders_decision_to_bring_it() -> Verdict {
    let mut inn = stage_in(&Shape::of(7))?;
    inn.place(&path("/chamber:0"), 6)?;
    post_alone(&mut inn, 10, 1)?;
    inn.run_for(ms(1000))?;
    inn.cluster.hold(|packet| (packet.from, packet.to) == (6, 1) && carries!(packet, BetweenShards::Resolve(_)));
    turn(&mut inn, 20, 1, 2)?;
    post_alone(&mut inn, 11, 20)?;
    inn.release_all();
    inn.finish()?;
    assert_eq!([letters_of(&mut inn, 1)?, letters_of(&mut inn, 20)?].map(|[got, _]| got), [[10], [11]]);
    Ok(())
}

#[test]
fn a_silent_shard_holds_up_only_the_first_reply_and_is_asked_again_once_it_answers() -> Verdict {
    let mut inn = stage_in(&Shape::of(7))?;
    assert!(post_alone(&mut inn, 10, 1)? < ms(30));
    inn.run_for(ms(100))?;
    cut_off_letters(&mut inn);
    assert!((ms(100)..ms(150)).contains(&post_alone(&mut inn, 11, 1)?));
    for id in [13, 14, 16] {
        inn.run_for(ms(900))?;
        assert!(post_alone(&mut inn, id, 1)? < ms(30));
    }
    inn.release_all();
    inn.run_for(ms(3000))?;
    turn(&mut inn, 20, 1, 2)?;
    post_alone(&mut inn, 17, 20)?;
    inn.finish()?;
    assert_eq!(
        [letters_of(&mut inn, 1)?, letters_of(&mut inn, 20)?].map(|[got, _]| got),
        [vec![10, 11, 13, 14, 16], vec![17]]
    );
    Ok(())
}

/// As [`reaches_its_lodger`], but all clocks are right, and the letter may come back instead. Packets to the node `late` take the first of the `lags_ms`, and those from it the
/// second, from before that node starts or only later. Each shard has one replica, so that no commit waits for a packet.
fn misses_the_other_lodger_with_lag(
    late: usize,
    lags_ms: [u64; 2],
    is_from_the_start: bool,
    gap_ms: i64,
) -> Result<bool, Violation> {
    let mut inn = Stage::found(&Shape { tolerate: 0, ..Shape::of(7) }, 1)?;
    inn.run_for(ms(1500))?;
    for (context, node) in [("/", 1), ("/chamber:0", 0), ("/chamber:1", 1), ("/chamber:2", 1)] {
        inn.place(&path(context), node)?;
    }
    let clients = [0, 1].map(|node| inn.add_client(Some(node)));
    let act = |inn: &mut Stage, node: usize, event: InnEvent| {
        let handle = inn.submit(clients[node], event);
        inn.reply(handle).map(drop)
    };
    if is_from_the_start {
        inn.cluster.kill(late);
    }
    for other in (0..7).filter(|&other| other != late) {
        inn.cluster.set_lag(other, late, ms(lags_ms[0]));
        inn.cluster.set_lag(late, other, ms(lags_ms[1]));
    }
    if is_from_the_start {
        inn.cluster.start(late);
    }
    inn.run_for(ms(4000))?;
    // Each node learns that it leads what its client calls.
    act(&mut inn, 0, InnEvent::Post(8, 0, 0, 0))?;
    act(&mut inn, 1, InnEvent::Act { id: 9, post: Some((2, 2)), turn: None })?;
    inn.cluster.hold(|packet| is_follow_up(packet, 0, 1));
    let steps = [
        InnEvent::Post(10, 0, 1, if gap_ms < 0 { 20 } else { 1 }),
        InnEvent::Act { id: 20, post: None, turn: Some((1, 2)) },
    ];
    let first = usize::from(gap_ms < 0);
    act(&mut inn, first, steps[first])?;
    inn.run_for(ms(gap_ms.unsigned_abs()))?;
    let began = inn.cluster.time();
    act(&mut inn, 1 - first, steps[1 - first])?;
    let patience = ms(if gap_ms < 0 { 150 } else { 50 });
    assert!(inn.cluster.time() - began < patience, "the second step has waited for a late packet");
    inn.release_all();
    inn.run_for(ms(3000))?;
    (0..7).for_each(|from| (0..7).for_each(|to| inn.cluster.set_lag(from, to, ms(0))));
    let ([former, _], [newcomer, _]) = (letters_of(&mut inn, 1)?, letters_of(&mut inn, 20)?);
    let [_, returned] = letters_of(&mut inn, 0)?;
    assert_eq!([&former[..], &newcomer, &returned].concat(), [10], "it ends once");
    Ok(if gap_ms > 0 { newcomer } else { former }.is_empty())
}

#[test]
fn late_packets_lead_no_letter_to_the_other_lodger() -> Verdict {
    for late in [1, 0] {
        for lags_ms in [[250, 0], [0, 250], [250, 250]] {
            for (is_from_the_start, gap_ms) in [(false, 3), (false, -3), (true, 3), (true, -3)] {
                let case = format!("n{late}, {lags_ms:?}, from the start: {is_from_the_start}, a gap of {gap_ms} ms");
                assert!(misses_the_other_lodger_with_lag(late, lags_ms, is_from_the_start, gap_ms)?, "{case}");
            }
        }
    }
    Ok(())
}

#[test]
fn a_letter_reaches_the_lodger_who_has_just_come_to_a_node_whose_clock_is_ahead() -> Verdict {
    for skew_ms in [300, 86_400_000] {
        let mut inn = stage_in(&Shape::of(7))?;
        inn.cluster.skew_clock(1, skew_ms);
        inn.run_for(ms(12_000))?;
        turn(&mut inn, 20, 1, 2)?;
        post(&mut inn, 10, 0, 1)?;
        inn.run_for(ms(1000))?;
        assert_eq!(letters_of(&mut inn, 20)?[0], [10]);
    }
    Ok(())
}

#[test]
fn a_letter_is_for_the_newcomer_whom_its_event_goes_on_to_see() -> Verdict {
    let mut inn = stage_in(&Shape::of(7))?;
    inn.cluster.hold(|packet| packet.to == 1 && carries!(packet, BetweenShards::Prepare(_)));
    let look = inn.send(InnEvent::PostAndLook(20, 0, 1));
    inn.await_held()?;
    inn.run_for(ms(10))?;
    let held = inn.cluster.stop_holding();
    turn(&mut inn, 20, 1, 2)?;
    inn.cluster.release(held);
    assert!(matches!(inn.reply(look)?, Outcome::Ok(_, seen) if seen.to_json().unwrap() == 20));
    inn.run_for(ms(1000))?;
    assert_eq!(letters_of(&mut inn, 20)?[0], [20]);
    inn.finish()
}

#[test]
fn a_letter_that_outlasts_the_forwarding_address_comes_back_from_a_namesake() -> Verdict {
    let mut shape = Shape::of(7);
    shape.tuning.retry_window = ms(4000);
    let mut inn = stage_in(&shape)?;
    inn.cluster.hold(|packet| is_follow_up(packet, 0, 1));
    post(&mut inn, 10, 0, 1)?;
    turn(&mut inn, 20, 1, 2)?;
    turn(&mut inn, 21, 1, 3)?;
    inn.run_for(ms(15_000))?;
    inn.release_all();
    inn.finish()?;
    assert_eq!(letters_of(&mut inn, 0)?[1], [10]);
    Ok(())
}

#[test]
fn a_senders_letters_keep_their_order_through_its_changes_of_owner_and_hold_up_no_others() -> Verdict {
    for victim in [None, Some(0), Some(1), Some(2)] {
        let mut inn = stage_in(&Shape::of(7))?;
        inn.cluster.hold(|packet| is_follow_up(packet, 0, 4));
        post(&mut inn, 10, 0, 4)?;
        for (newcomer, letter, from) in [(20, 11, 0), (21, 13, 1)] {
            turn(&mut inn, newcomer, from, from + 1)?;
            post(&mut inn, letter, from + 1, 4)?;
        }
        post(&mut inn, 14, 2, 3)?;
        inn.run_for(ms(3000))?;
        assert_eq!(letters_of(&mut inn, 3)?[0], [14]);
        victim.inspect(|&node| inn.cluster.kill(node));
        inn.release_all();
        inn.finish()?;
        assert_eq!(letters_of(&mut inn, 4)?[0], [10, 11, 13]);
    }
    Ok(())
}

#[test]
fn a_newcomers_letters_do_not_overtake_those_that_were_sent_from_its_address() -> Verdict {
    for victim in [None, Some(0), Some(1)] {
        let mut inn = stage_in(&Shape::of(7))?;
        let mut held = 0;
        // Only the first few are held, so the later ones would get through if they were let.
        inn.cluster.hold(move |packet| {
            held += u32::from(is_follow_up(packet, 0, 4));
            is_follow_up(packet, 0, 4) && held <= 2
        });
        post(&mut inn, 10, 0, 4)?;
        turn(&mut inn, 20, 0, 1)?;
        post(&mut inn, 11, 1, 4)?;
        post(&mut inn, 13, 0, 4)?;
        turn(&mut inn, 21, 1, 2)?;
        post(&mut inn, 14, 1, 4)?;
        victim.inspect(|&node| inn.cluster.kill(node));
        inn.run_for(ms(3000))?;
        inn.release_all();
        inn.finish()?;
        let [got, _] = letters_of(&mut inn, 4)?;
        let among = |letters: &[u64]| Vec::from_iter(got.iter().copied().filter(|it| letters.contains(it)));
        assert_eq!((among(&[10, 13]), among(&[10, 11, 14])), (vec![10, 13], vec![10, 11, 14]));
    }
    Ok(())
}

/// Makes the call with this `seq` for the player who visits.
fn call_as_visitor(inn: &mut Stage, seq: u64, at: u64, event: &str, args: &Value) -> Result<Value, Violation> {
    let (to, at, args) = (Inn::lodger(at), inn.cluster.unix_ms(), Payload::from_value(Encoding::Json, args).unwrap());
    let call = Call { client: "visitor9".into(), seq, at, ack: 0, to, event: event.into(), args };
    let connection = inn.send_once(GATEWAY, ClientMessage::Call(call));
    inn.run_until("a reply", |this| !this.received(connection).is_empty())?;
    let NodeMessage::Reply(reply) = &inn.received(connection)[0] else { panic!("{:?}", inn.received(connection)) };
    let Outcome::Ok(_, result) = &reply.outcome else { panic!("{reply:?}") };
    Ok(result.to_json().unwrap())
}

#[test]
fn a_visit_to_a_restless_context_lapses_unless_its_client_keeps_asking_for_it() -> Verdict {
    for (is_followed, pause) in [(false, 1500), (false, 20), (true, 20)] {
        let mut inn = stage_in(&Shape::of(7))?;
        let ticket = call_as_visitor(&mut inn, 1, 0, visit::ATTEND, &json!({}))?;
        let address = Inn::lodger(0).child(visit::KIND, ticket["visit"].as_str().unwrap()).unwrap();
        inn.subscribe(GATEWAY, &address, Start { cluster: Some(AS_VISITOR + 9), ..Start::default() });
        inn.run_for(ms(6000))?;
        let (left_at, mut hops) = (inn.cluster.time(), 0);
        for (until, visitors) in [(3000, 1), (9000, u64::from(is_followed))] {
            while inn.cluster.time() < left_at + ms(until) {
                turn(&mut inn, 100 + hops, hops % 5, (hops + 1) % 5)?;
                hops += 1;
                inn.run_for(ms(pause))?;
                if is_followed {
                    assert_eq!(
                        call_as_visitor(&mut inn, 1 + hops, hops % 5, visit::STATE, &ticket)?["ended"],
                        Value::Null
                    );
                }
            }
            assert_eq!(ask::<u64>(&mut inn, InnEvent::Visitors(hops % 5))?, visitors, "after {until} ms of {pause}");
        }
    }
    Ok(())
}

#[test]
fn a_mirror_is_led_to_its_context_only_if_its_player_still_has_a_seat_there() -> Verdict {
    let mut inn = stage_in(&Shape::of(7))?;
    // The mirror with this id is that of the player `p1`.
    let mirror = |inn: &mut Stage, identity| {
        let message = ClientMessage::Mirror { id: 1, context: Inn::lodger(0).to_string(), from: None, identity };
        let connection = inn.send_once(GATEWAY, message);
        inn.run_for(ms(1000)).map(|()| inn.received(connection)[0].clone())
    };
    ask::<Value>(&mut inn, InnEvent::Befriend(0, true))?;
    let NodeMessage::Update(first) = mirror(&mut inn, None)? else { panic!("a friend was refused") };
    turn(&mut inn, 20, 0, 1)?;
    turn(&mut inn, 21, 1, 2)?;
    for (is_friend, told) in
        [(true, (ErrorCode::NoSuchContext, Some(Inn::lodger(2)))), (false, (ErrorCode::Forbidden, None))]
    {
        ask::<Value>(&mut inn, InnEvent::Befriend(2, is_friend))?;
        let NodeMessage::MirrorError { error, .. } = mirror(&mut inn, first.identity)? else {
            panic!("it shows a namesake")
        };
        assert_eq!((error.code, error.moved_to.map(|to| *to)), told);
    }
    Ok(())
}
