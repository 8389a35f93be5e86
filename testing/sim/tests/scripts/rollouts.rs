//! Nodes of different builds side by side: which are let in, and what they make of each other's state, calls and views.

use loom_cluster::Record;
use loom_protocol::schema::Kind;
use loom_protocol::{Call, ClientMessage, Encoding, ErrorCode, NodeMessage, Outcome, Payload};
use loom_sim::{Shape, Simulation, Violation};
use loom_units::ShardId;
use serde_json::{Value, json};

use crate::belfry::{BELL, Belfry, NORTH};
use crate::rolling::{call, mirror, reply_on, restart, result, roll, send, three_nodes, view};
use crate::stage::{Verdict, committed, ms, path, stamp};

/// Declares what all builds have: a town of towers, whose root is the `Town` in scope. Given a description, it adds the events that
/// have a bell for their home.
macro_rules! towers {
    ($($ring:literal)?) => {
        #[loom::context(owner = Tower)]
        struct Bell {}

        #[loom::events]
        impl Bell {}

        #[loom::context(owner = Town)]
        struct Tower {
            coins: Counter,
            safe: Value<Purse>,
            bells: Children<Bell>,
        }

        #[loom::events]
        impl Tower {
            #[event]
            fn add(&self, coins: i64) -> i64 {
                self.coins.add(coins);
                self.coins.get()
            }

            #[internal]
            fn swap(&self, purse: Purse) -> Purse {
                self.safe.update(|safe| std::mem::replace(safe, purse))
            }

            #[event]
            fn hang(&self, bell: Name) {
                self.bells.create(&bell);
            }

            $(
                #[doc = $ring]
                #[event(home = bell)]
                fn ring(cx: &Cx<Self>, bell: Address<Bell>) -> bool {
                    cx.owned(&bell).is_some()
                }

                #[event(home = echo.from)]
                fn echo(cx: &Cx<Self>, #[args] echo: Echo) -> bool {
                    cx.owned(&echo.from).is_some()
                }
            )?
        }

        $(
            #[doc = $ring]
            #[loom::data]
            struct Echo {
                #[serde(rename = "to")]
                from: Address<Bell>,
                #[serde(rename = "from")]
                to: Address<Bell>,
            }
        )?
    };
}

mod first {
    use loom::prelude::*;

    towers!();

    #[loom::data]
    #[derive(Default)]
    struct Purse {
        coins: u32,
    }

    #[loom::context]
    pub(super) struct Town {
        #[visible]
        purse: Value<Purse>,
        #[visible]
        plan: Counter,
        towers: Children<Tower>,
    }

    #[loom::events]
    impl Town {
        #[event]
        fn build(&self, tower: Name) {
            self.towers.create(&tower);
            self.plan.add(1);
        }

        #[event]
        fn swap(&self, tower: Name) {
            self.purse.update(|purse| *purse = self.towers.get_or_create(&tower).swap(purse.clone()));
        }

        #[event]
        fn earn(&self) {
            self.purse.update(|purse| purse.coins += 1);
        }

        #[event]
        fn pay(&self, cx: &Cx<Self>, tower: Address<Tower>) -> Option<i64> {
            Some(cx.owned(&tower)?.add(1))
        }
    }
}

/// Purses have gems, the plan is secret, `pay` has a home, `reward` and `ring` are new and `earn` is gone.
mod second {
    use loom::prelude::*;

    towers!("Its home is not its target.");

    #[loom::data]
    #[derive(Default)]
    struct Purse {
        coins: u32,
        #[serde(default)]
        gems: u32,
    }

    #[loom::context]
    #[expect(dead_code, reason = "it only keeps the plan")]
    pub(super) struct Town {
        #[visible]
        purse: Value<Purse>,
        plan: Counter,
        towers: Children<Tower>,
    }

    #[loom::events]
    impl Town {
        #[event]
        fn swap(&self, tower: Name) {
            self.purse.update(|purse| *purse = self.towers.get_or_create(&tower).swap(purse.clone()));
        }

        #[event]
        fn buy(&self, gems: u32) -> Purse {
            self.purse.update(|purse| purse.gems += gems);
            self.purse.get()
        }

        #[event(home = tower)]
        fn pay(cx: &Cx<Self>, tower: Address<Tower>) -> Option<i64> {
            Some(cx.owned(&tower)?.add(1))
        }

        #[event(home = tower)]
        fn reward(cx: &Cx<Self>, tower: Address<Tower>) -> Option<i64> {
            Some(cx.owned(&tower)?.add(100))
        }
    }
}

/// A build that adds a level of this type to the first.
macro_rules! with_level {
    ($name:ident: $level:ty) => {
        #[expect(dead_code, reason = "it is only compared")]
        mod $name {
            use loom::prelude::*;

            towers!();

            #[loom::data]
            #[derive(Default)]
            struct Purse {
                coins: u32,
            }

            #[loom::context(retired = ["purse", "plan"])]
            pub(super) struct Town {
                level: Value<$level>,
                towers: Children<Tower>,
            }

            #[loom::events]
            impl Town {}
        }
    };
}

with_level!(as_number: u32);
with_level!(as_text: String);

type Stage = Simulation<Belfry<first::Town>>;

fn stage(seed: u64) -> Result<Stage, Violation> {
    three_nodes(seed)
}

fn refused(stage: &Stage) -> Vec<usize> {
    (0..3).filter(|&node| stage.cluster.refusal(node).is_some()).collect()
}

#[test]
fn a_node_that_missed_a_deploy_and_starts_first_is_not_let_in_with_a_build_that_contradicts_it() -> Verdict {
    let mut stage = stage(1)?;
    stage.cluster.kill(0);
    roll::<as_number::Town>(&mut stage, &[1, 2])?;
    (1..3).for_each(|node| stage.cluster.kill(node));
    restart::<as_text::Town>(&mut stage, &[0]);
    stage.run_for(ms(5000))?;
    restart::<as_number::Town>(&mut stage, &[1, 2]);
    stage.run_for(ms(5000))?;
    assert_eq!(refused(&stage), [0]);
    // It has left no schema that would keep the right build out.
    roll::<as_number::Town>(&mut stage, &[0])?;
    let remembered = stage.insist("stored-schema", json!({}), |answer| answer.status == 200)?;
    let kinds: Vec<_> = serde_json::from_value(remembered["kinds"].clone()).unwrap();
    assert_eq!(loom::application::<as_number::Town>().stored_schema().differences(&kinds), []);
    Ok(())
}

#[test]
fn of_two_builds_that_contradict_each_other_and_start_at_once_one_is_let_in() -> Verdict {
    for (seed, (one, other)) in (0..).zip([(1, 2), (0, 1), (2, 0)]) {
        let mut stage = stage(seed)?;
        (0..3).for_each(|node| stage.cluster.set_isolated(node, true));
        restart::<as_number::Town>(&mut stage, &[one]);
        restart::<as_text::Town>(&mut stage, &[other]);
        stage.run_for(ms(1000))?;
        (0..3).for_each(|node| stage.cluster.set_isolated(node, false));
        stage.run_for(ms(8000))?;
        assert!([[one], [other]].iter().any(|node| refused(&stage) == node), "{:?} were refused", refused(&stage));
    }
    Ok(())
}

#[test]
fn an_old_leader_keeps_a_new_member_though_gossip_has_not_told_it_of_the_new_build() -> Verdict {
    let mut stage = stage(1)?;
    stage.cluster.kill(1);
    roll::<second::Town>(&mut stage, &[0])?;
    let buy = call(&stage, "a", ("/", "buy", json!({"gems": 500})));
    assert_eq!(result(&send(&mut stage, 0, &buy)?), json!({"coins": 0, "gems": 500}));

    stage.cluster.hold(|packet| {
        let tells_of_gems = |record: &Record| format!("{record:?}").contains("gems");
        packet.to == 1 && packet.messages().any(|it| it.gossip().is_some_and(|all| all.iter().any(tells_of_gems)))
    });
    roll::<first::Town>(&mut stage, &[1])?;
    // Node 2 misses an entry, so that node 1 must be the next to lead.
    stage.cluster.set_isolated(2, true);
    let look = call(&stage, "lag", ("/", "buy", json!({"gems": 0})));
    assert!(committed(&send(&mut stage, 0, &look)?));
    stage.cluster.kill(0);
    stage.cluster.set_isolated(2, false);
    stage.run_for(ms(3000))?;
    let earn = call(&stage, "b", ("/", "earn", json!({})));
    assert!(committed(&send(&mut stage, 1, &earn)?));
    stage.cluster.stop_holding();
    roll::<second::Town>(&mut stage, &[0, 1, 2])?;
    let look = call(&stage, "c", ("/", "buy", json!({"gems": 0})));
    assert_eq!(result(&send(&mut stage, 0, &look)?), json!({"coins": 1, "gems": 500}));
    Ok(())
}

#[test]
fn a_new_member_is_not_dropped_on_its_way_to_or_from_an_old_node() -> Verdict {
    let swap = |stage: &mut Stage, client| {
        let swap = call(stage, client, ("/", "swap", json!({"tower": "north"})));
        send(stage, 0, &swap)
    };
    let is_refused =
        |outcome| matches!(outcome, Outcome::Error(why) if why.code.is_retryable() && why.message.contains("`gems`"));
    let mut stage = stage(1)?;
    roll::<second::Town>(&mut stage, &[0])?;
    stage.place(&path(NORTH), 1)?;
    assert!(committed(&swap(&mut stage, "no gems")?));
    let buy = call(&stage, "a", ("/", "buy", json!({"gems": 500})));
    assert!(committed(&send(&mut stage, 0, &buy)?));
    assert!(is_refused(swap(&mut stage, "to the old node")?));

    stage.place(&path(NORTH), 0)?;
    assert!(committed(&swap(&mut stage, "within the new node")?));
    stage.place(&path("/"), 1)?;
    stage.place(&path(NORTH), 0)?;
    assert!(is_refused(swap(&mut stage, "from the new node")?));

    // Unlike a rejection, a retryable error does not say that nothing has changed.
    stage.place(&path("/"), 0)?;
    assert!(committed(&swap(&mut stage, "back")?));
    let look = call(&stage, "b", ("/", "buy", json!({"gems": 0})));
    assert_eq!(result(&send(&mut stage, 0, &look)?)["gems"], 500);
    Ok(())
}

/// Node 0 has the second build and the root, with 500 gems. The call would hand those to the first build, on node 1.
fn with_a_call_that_needs_the_new_build() -> Result<(Stage, Call), Violation> {
    let mut stage = stage(1)?;
    roll::<second::Town>(&mut stage, &[0])?;
    stage.place(&path(NORTH), 1)?;
    let buy = call(&stage, "a", ("/", "buy", json!({"gems": 500})));
    assert!(committed(&send(&mut stage, 0, &buy)?));
    let swap = call(&stage, "there", ("/", "swap", json!({"tower": "north"})));
    Ok((stage, swap))
}

#[test]
fn no_event_fails_in_a_rollout_because_the_new_build_has_added_a_member() -> Verdict {
    let (mut stage, swap) = with_a_call_that_needs_the_new_build()?;
    for node in [2, 1] {
        let outcome = send(&mut stage, 0, &swap)?;
        assert!(matches!(&outcome, Outcome::Error(error) if error.code.is_retryable()), "{outcome:?}");
        roll::<second::Town>(&mut stage, &[node])?;
    }
    assert!(committed(&send(&mut stage, 0, &swap)?));
    for (client, event, gems) in [("look", "buy", Some(0)), ("back", "swap", None), ("again", "buy", Some(500))] {
        let call = call(&stage, client, ("/", event, json!({"tower": "north", "gems": 0})));
        assert_eq!(result(&send(&mut stage, 0, &call)?)["gems"].as_u64(), gems);
    }
    Ok(())
}

#[test]
fn a_call_does_not_wait_for_the_new_build_until_it_expires_nor_once_that_has_been_turned_back() -> Verdict {
    let is_rejected = |outcome| matches!(outcome, Outcome::Rejected(_, why) if why.message.contains("`gems`"));
    let (mut stage, swap) = with_a_call_that_needs_the_new_build()?;
    let window_ms = Shape::of(3).tuning.retry_window.as_millis() as u64;
    let old = Call { client: "old".into(), at: swap.at - window_ms * 2 / 3, ..swap.clone() };
    assert!(is_rejected(send(&mut stage, 0, &old)?));
    roll::<first::Town>(&mut stage, &[0])?;
    let swap = Call { at: stage.cluster.unix_ms(), ..swap };
    assert!(is_rejected(send(&mut stage, 0, &swap)?));
    Ok(())
}

/// Any player can send these. No shard is to route by such a path, or keep a page for it, so none is needed for the answer.
#[test]
fn an_unknown_event_with_a_huge_path_is_refused_by_its_gateway() -> Verdict {
    let mut stage = stage(1)?;
    let far = format!("/loom.names:1{}", "/a:a".repeat(200_000));
    for is_isolated in [false, true] {
        stage.cluster.set_isolated(1, is_isolated);
        let call = call(&stage, "stranger", (&far, "nothing", json!({})));
        assert!(matches!(send(&mut stage, 1, &call)?, Outcome::Error(error) if error.code == ErrorCode::UnknownEvent));
    }
    Ok(())
}

/// No access rule has been asked about it.
#[test]
fn the_refusal_of_an_unknown_event_does_not_tell_where_its_target_is() -> Verdict {
    let mut stage = stage(1)?;
    stage.place(&path(NORTH), 1)?;
    for node in [0, 1] {
        let call = call(&stage, "stranger", (NORTH, "nothing", json!({})));
        let connection = stage.send_once(node, ClientMessage::Call(call));
        assert!(matches!(reply_on(&mut stage, connection)?, Outcome::Error(error) if !error.code.is_retryable()));
        for message in stage.received(connection) {
            let NodeMessage::Reply(reply) = message else { continue };
            assert_eq!((&reply.via, reply.lane), (&None, None), "at n{node}");
        }
    }
    Ok(())
}

#[test]
fn a_retry_gets_its_first_result_at_a_node_of_any_build() -> Verdict {
    let mut stage = stage(1)?;
    stage.place(&path(NORTH), 1)?;
    let mut answered = Vec::new();
    for (node, event) in [(2, "earn"), (2, "pay"), (0, "reward")] {
        if event == "reward" {
            roll::<second::Town>(&mut stage, &[0, 1])?;
        }
        let call = call(&stage, event, ("/", event, json!({ "tower": NORTH })));
        let outcome = send(&mut stage, node, &call)?;
        assert!(committed(&outcome), "{outcome:?}");
        answered.push((call, stamp(&outcome)));
    }
    for is_finished in [false, true] {
        if is_finished {
            roll::<second::Town>(&mut stage, &[2])?;
        }
        for ((call, first), node) in answered.iter().flat_map(|it| (0..3).map(move |node| (it, node))) {
            assert_eq!(stamp(&send(&mut stage, node, call)?), *first, "`{}` at n{node}", call.event);
        }
    }
    let count = call(&stage, "count", (NORTH, "add", json!({"coins": 0})));
    assert_eq!(result(&send(&mut stage, 0, &count)?), 101);
    // A call that has no earlier copy is refused as ever.
    let late = call(&stage, "late", ("/", "earn", json!({})));
    assert!(matches!(send(&mut stage, 2, &late)?, Outcome::Error(error) if error.code == ErrorCode::UnknownEvent));
    Ok(())
}

/// The replies on the first connection are lost with its node, which comes back with a build that has the refused event.
#[test]
fn a_call_does_not_overtake_one_whose_refusal_is_lost_in_a_deploy() -> Verdict {
    for (node, pause) in [(0, 0), (0, 100), (1, 0), (1, 100)] {
        let mut stage = stage(1)?;
        let first = call(&stage, "a", ("/", "buy", json!({"gems": 1})));
        let second = Call { seq: 2, ..call(&stage, "a", ("/", "swap", json!({"tower": "north"}))) };
        let connection = stage.send_once(node, ClientMessage::Call(first.clone()));
        stage.run_for(ms(pause))?;
        stage.cluster.send(connection, ClientMessage::Call(second.clone()));
        stage.run_for(ms(500))?;
        restart::<second::Town>(&mut stage, &[0, 1, 2]);
        stage.run_for(ms(8000))?;
        let stamps = (stamp(&send(&mut stage, node, &first)?), stamp(&send(&mut stage, node, &second)?));
        assert!(stamps.0 < stamps.1, "at n{node}, after {pause} ms, the second call has taken effect first");
    }
    Ok(())
}

/// This client reads no reply, and sends its overdue calls again. A node can't tell it from one that has read the refusal and repeats it.
#[test]
fn a_call_does_not_overtake_one_whose_refusal_is_lost_if_both_are_sent_again_and_again() -> Verdict {
    for node in [0, 1] {
        let mut stage = stage(1)?;
        let first = call(&stage, "a", ("/", "buy", json!({"gems": 1})));
        let second = Call { seq: 2, ..call(&stage, "a", ("/", "swap", json!({"tower": "north"}))) };
        let connection = stage.send_once(node, ClientMessage::Unsubscribe(path("/")));
        for _ in 0..10 {
            for call in [&first, &second] {
                stage.cluster.send(connection, ClientMessage::Call(call.clone()));
            }
            stage.run_for(ms(500))?;
        }
        restart::<second::Town>(&mut stage, &[0, 1, 2]);
        stage.run_for(ms(8000))?;
        let stamps = (stamp(&send(&mut stage, node, &first)?), stamp(&send(&mut stage, node, &second)?));
        assert!(stamps.0 < stamps.1, "at n{node}, the second call has taken effect first");
    }
    Ok(())
}

/// The client calls so often that some call is always at the shard. Its `ack`, if it sends one, takes 20 ms.
#[test]
fn one_refusal_does_not_stall_a_stream_of_calls() -> Verdict {
    for acks in [true, false] {
        let mut stage = Stage::found(&Shape { tolerate: 1, latency: ms(2), ..Shape::of(3) }, 1)?;
        stage.run_for(ms(1500))?;
        stage.place(&path("/"), 0)?;
        let bad = call(&stage, "a", ("/", "build", json!({"tower": []})));
        let connection = stage.send_once(1, ClientMessage::Call(bad));
        let is_answered = |stage: &Stage, seq| {
            stage.received(connection).iter().any(|it| matches!(it, NodeMessage::Reply(reply) if reply.seq == seq))
        };
        let (mut seq, mut since_refusal_ms) = (1, 0);
        while !is_answered(&stage, 2) {
            seq += 1;
            let ack = u64::from(acks && since_refusal_ms >= 20);
            let good = Call { seq, ack, ..call(&stage, "a", ("/", "earn", json!({}))) };
            stage.cluster.send(connection, ClientMessage::Call(good));
            stage.run_for(ms(1))?;
            since_refusal_ms += u64::from(is_answered(&stage, 1));
        }
        assert!(since_refusal_ms < 50, "the next reply took {since_refusal_ms} ms, with acks: {acks}");
    }
    Ok(())
}

/// The client sends all its unanswered calls again, with no `ack`, after a second. Where good and bad ones are mixed, a round deals
/// with a window of them.
#[test]
fn good_calls_behind_a_thousand_with_bad_arguments_need_only_a_few_retries() -> Verdict {
    for (node, good_one_in, seconds) in [(0, 1001, 2), (1, 1001, 2), (0, 7, 10), (1, 7, 10)] {
        let mut stage = stage(1)?;
        let build = |seq: u64| {
            let tower = if seq.is_multiple_of(good_one_in) { json!(format!("t{seq}")) } else { json!([]) };
            Call { seq, ..call(&stage, "a", ("/", "build", json!({"tower": tower}))) }
        };
        let mut open = Vec::from_iter((1..=1001).map(build));
        let (connection, mut stamps) = (stage.send_once(node, ClientMessage::Unsubscribe(path("/"))), Vec::new());
        let replies = |stage: &Stage| {
            Vec::from_iter(stage.received(connection).iter().filter_map(|message| match message {
                NodeMessage::Reply(reply) => Some((reply.seq, reply.outcome.clone())),
                _ => None,
            }))
        };
        for _ in 0..seconds {
            let earlier = replies(&stage).len();
            open.iter().for_each(|call| stage.cluster.send(connection, ClientMessage::Call(call.clone())));
            stage.run_for(ms(1000))?;
            for (seq, outcome) in replies(&stage).split_off(earlier) {
                match outcome {
                    Outcome::Error(error) if error.code.is_retryable() => continue,
                    Outcome::Error(error) => assert_eq!(error.code, ErrorCode::BadRequest),
                    outcome => stamps.push((seq, stamp(&outcome))),
                }
                open.retain(|call| call.seq != seq);
            }
        }
        assert_eq!((open.len(), stamps.len() as u64), (0, 1001 / good_one_in), "at n{node}, one in {good_one_in}");
        stamps.sort();
        assert!(stamps.is_sorted_by_key(|(_, stamp)| stamp));
    }
    Ok(())
}

#[test]
fn an_old_node_shows_no_value_without_its_new_member_while_a_new_node_is_up() -> Verdict {
    let mut stage = stage(1)?;
    roll::<second::Town>(&mut stage, &[0, 1])?;
    let early = mirror(&mut stage, 2);
    stage.run_for(ms(500))?;
    assert_eq!(view(&stage, early), Ok(json!({"purse": {"coins": 0}})), "a member at its default may be left out");

    roll::<first::Town>(&mut stage, &[2])?;
    let before = mirror(&mut stage, 2);
    stage.run_for(ms(500))?;
    serve_gems(&mut stage, &[0], "in the rollout")?;
    let (at_old, at_new) = (mirror(&mut stage, 2), mirror(&mut stage, 1));
    stage.run_for(ms(500))?;
    assert_eq!(view(&stage, at_new), Ok(json!({"purse": {"coins": 0, "gems": 1}})));
    assert_eq!([before, at_old].map(|it| view(&stage, it)), [Err(ErrorCode::Unavailable), Err(ErrorCode::Unavailable)]);

    roll::<first::Town>(&mut stage, &[0, 1])?;
    let turned_back = mirror(&mut stage, 2);
    stage.run_for(ms(500))?;
    assert_eq!(view(&stage, turned_back), Ok(json!({"purse": {"coins": 0}, "plan": 2})));
    Ok(())
}

#[test]
fn an_old_node_shows_no_value_without_its_new_member_until_the_new_node_that_is_down_is_declared_lost() -> Verdict {
    let mut stage = stage(1)?;
    roll::<second::Town>(&mut stage, &[0])?;
    serve_gems(&mut stage, &[0], "in the rollout")?;
    stage.cluster.kill(0);
    stage.run_for(ms(3000))?;
    let while_down = mirror(&mut stage, 2);
    stage.run_for(ms(500))?;
    assert_eq!(view(&stage, while_down), Err(ErrorCode::Unavailable));

    stage.insist("lost", json!({"node": "n0"}), |answer| answer.status == 200)?;
    stage.run_for(ms(500))?;
    let turned_back = mirror(&mut stage, 2);
    stage.run_for(ms(500))?;
    assert_eq!(view(&stage, turned_back), Ok(json!({"purse": {"coins": 0}, "plan": 2})));
    Ok(())
}

#[test]
fn an_old_node_stops_showing_a_field_that_has_lost_its_mark() -> Verdict {
    let mut stage = stage(1)?;
    let before = mirror(&mut stage, 2);
    stage.run_for(ms(500))?;
    assert_eq!(view(&stage, before), Ok(json!({"purse": {"coins": 0}, "plan": 2})));

    roll::<second::Town>(&mut stage, &[1])?;
    let after = mirror(&mut stage, 2);
    stage.run_for(ms(500))?;
    assert_eq!(view(&stage, before), Err(ErrorCode::Unavailable));
    assert_eq!(view(&stage, after), Ok(json!({"purse": {"coins": 0}})));
    Ok(())
}

/// Checks that each of these nodes has been let in with the second build, and serves.
fn serve_gems(stage: &mut Stage, nodes: &[usize], when: &str) -> Verdict {
    for &node in nodes {
        let buy = call(stage, &format!("at {node}"), ("/", "buy", json!({"gems": 1})));
        let outcome = send(stage, node, &buy)?;
        assert!(committed(&outcome), "{when}, n{node} says {outcome:?}");
    }
    Ok(())
}

#[test]
fn a_build_is_let_in_though_the_leader_that_logged_it_stops_before_it_has_told_anybody() -> Verdict {
    let mut stage = stage(1)?;
    let tells_of_gems = |record: &Record| format!("{record:?}").contains("gems");
    stage
        .cluster
        .hold(move |packet| packet.messages().any(|it| it.gossip().is_some_and(|all| all.iter().any(tells_of_gems))));
    restart::<second::Town>(&mut stage, &[0, 1, 2]);
    stage.run_until("the build is logged", |stage| !stage.cluster.held().is_empty())?;
    let leader = stage.cluster.held()[0].from;
    stage.cluster.kill(leader);
    stage.cluster.stop_holding();
    stage.run_for(ms(8000))?;
    serve_gems(&mut stage, &Vec::from_iter((0..3).filter(|&node| node != leader)), "without that leader")
}

#[test]
fn a_cluster_that_restarts_at_once_on_a_new_build_serves_with_two_nodes_down() -> Verdict {
    for down in [[0, 1], [3, 4]] {
        let mut stage = Stage::found(&Shape::of(5), 1)?;
        stage.run_for(ms(1500))?;
        stage.place(&path("/"), 0)?;
        let earn = call(&stage, "earn", ("/", "earn", json!({})));
        let root = ShardId(stamp(&send(&mut stage, 0, &earn)?).shard);
        assert_eq!(stage.cluster.voters(root).len(), 5);
        (0..5).for_each(|node| stage.cluster.kill(node));
        let up = Vec::from_iter((0..5).filter(|node| !down.contains(node)));
        restart::<second::Town>(&mut stage, &up);
        stage.run_for(ms(8000))?;
        serve_gems(&mut stage, &up, &format!("without {down:?}"))?;
    }
    Ok(())
}

/// Node 0 gets the second build. Node 1, which has the first and leads the north tower, is told of that only if it `hears`.
fn with_one_new_node(hears: bool) -> Result<Stage, Violation> {
    let mut stage = stage(1)?;
    stage.place(&path(NORTH), 1)?;
    let tells_of_gems = |record: &Record| format!("{record:?}").contains("gems");
    stage.cluster.hold(move |packet| {
        let tells = packet.messages().any(|it| it.gossip().is_some_and(|all| all.iter().any(tells_of_gems)));
        !hears && packet.to == 1 && tells
    });
    // Node 1 must not lead the root shard meanwhile, whose log would tell it.
    stage.cluster.set_isolated(1, true);
    let earn = call(&stage, "lag", ("/", "earn", json!({})));
    assert!(committed(&send(&mut stage, 0, &earn)?));
    restart::<second::Town>(&mut stage, &[0]);
    stage.cluster.set_isolated(1, false);
    stage.run_for(ms(12_000))?;
    Ok(stage)
}

/// Whether the gems outlast an event that hands them to the old node and takes them back. If that is `late` to hear of the new
/// build, it does so once the first call has had 3 s.
fn gems_outlast_a_call(hears: bool, late: bool) -> Result<bool, Violation> {
    let mut stage = with_one_new_node(hears)?;
    let buy = call(&stage, "a", ("/", "buy", json!({"gems": 500})));
    assert!(committed(&send(&mut stage, 0, &buy)?));
    for client in ["there", "back"] {
        let swap = call(&stage, client, ("/", "swap", json!({"tower": "north"})));
        let connection = stage.send_once(0, ClientMessage::Call(swap));
        if late {
            stage.run_for(ms(3000))?;
            stage.cluster.stop_holding();
        }
        reply_on(&mut stage, connection)?;
    }
    // A call that has had no outcome yet may still get one.
    stage.cluster.stop_holding();
    stage.run_for(ms(3000))?;
    let look = call(&stage, "b", ("/", "buy", json!({"gems": 0})));
    Ok(result(&send(&mut stage, 0, &look)?)["gems"] == 500)
}

/// Whether the old node's answer to the retry of a new event is anything but that there is no such event.
fn retry_is_not_denied(hears: bool) -> Result<bool, Violation> {
    let mut stage = with_one_new_node(hears)?;
    let buy = call(&stage, "a", ("/", "buy", json!({"gems": 500})));
    assert!(committed(&send(&mut stage, 0, &buy)?));
    Ok(!matches!(send(&mut stage, 1, &buy)?, Outcome::Error(error) if error.code == ErrorCode::UnknownEvent))
}

#[test]
fn an_old_node_that_has_heard_of_the_new_build_loses_no_member_and_denies_no_event() {
    assert!(gems_outlast_a_call(true, false).unwrap() && retry_is_not_denied(true).unwrap());
}

#[test]
fn a_call_that_outruns_the_gossip_about_its_build_loses_no_member() {
    for late in [true, false] {
        assert!(gems_outlast_a_call(false, late).unwrap(), "the old node has dropped the gems");
    }
}

#[test]
fn a_gateway_that_has_not_heard_of_the_new_build_does_not_deny_its_events() {
    assert!(retry_is_not_denied(false).unwrap(), "the retry of an applied call got `unknown_event`");
}

/// Node 1 is the gateway and leads the target. The retry record is at the event's home, on node 0.
fn is_not_denied_away_from_its_home(
    hears: bool,
    event: &str,
    args: Value,
) -> Result<(Stage, Call, Outcome), Violation> {
    let mut stage = with_one_new_node(hears)?;
    let hang = call(&stage, "hang", (NORTH, "hang", json!({"bell": "great"})));
    assert!(committed(&send(&mut stage, 1, &hang)?));
    stage.place(&path(BELL), 0)?;
    let ring = call(&stage, "a", (NORTH, event, args));
    let first = send(&mut stage, 0, &ring)?;
    assert!(committed(&first), "{first:?}");
    let retry = send(&mut stage, 1, &ring)?;
    assert!(retry == first || matches!(&retry, Outcome::Error(error) if error.code.is_retryable()), "{retry:?}");

    let unknown = call(&stage, "b", (NORTH, "melt", json!({ "bell": BELL })));
    let denial = send(&mut stage, 1, &unknown)?;
    assert!(matches!(&denial, Outcome::Error(error) if error.code == ErrorCode::UnknownEvent), "{denial:?}");
    Ok((stage, ring, first))
}

#[test]
fn a_leader_that_has_not_heard_of_the_new_build_does_not_deny_an_event_whose_home_is_elsewhere() -> Verdict {
    let (mut stage, ring, first) = is_not_denied_away_from_its_home(false, "ring", json!({ "bell": BELL }))?;
    stage.cluster.stop_holding();
    stage.run_for(ms(3000))?;
    assert_eq!(stamp(&send(&mut stage, 1, &ring)?), stamp(&first));
    Ok(())
}

#[test]
fn a_leader_that_has_heard_of_the_new_build_does_not_deny_an_event_whose_home_is_elsewhere() -> Verdict {
    is_not_denied_away_from_its_home(true, "echo", json!({ "to": BELL, "from": BELL })).map(drop)
}

/// What a call gets once a deploy has been turned back, so that only the cluster's memory has its event.
fn after_turning_back(event: &str, all_args: &[Value]) -> Result<Vec<ErrorCode>, Violation> {
    let mut stage = stage(1)?;
    roll::<second::Town>(&mut stage, &[2])?;
    roll::<first::Town>(&mut stage, &[2])?;
    let mut codes = Vec::new();
    for (client, args) in all_args.iter().enumerate() {
        let call = call(&stage, &format!("c{client}"), (NORTH, event, args.clone()));
        let Outcome::Error(error) = send(&mut stage, 1, &call)? else { panic!("no build has `{event}`") };
        codes.push(error.code);
    }
    Ok(codes)
}

#[test]
fn a_call_that_lacks_its_home_is_denied_though_a_former_build_had_its_event() -> Verdict {
    let all_args =
        [json!({ "bell": BELL }), json!({}), json!({"bell": 5}), json!({"bell": "great"}), json!([BELL]), Value::Null];
    assert_eq!(after_turning_back("ring", &all_args)?, [ErrorCode::UnknownEvent; 6]);
    let all_args = [json!({"to": BELL, "from": format!("{NORTH}/bell:small")}), json!({ "from": BELL })];
    assert_eq!(after_turning_back("echo", &all_args)?, [ErrorCode::UnknownEvent; 2]);
    Ok(())
}

/// The first outcome of a call whose home is on a shard of its own, and that of its retry once the deploy has been turned back.
fn retried_after_turning_back(event: &str, args: Value) -> Result<[Outcome; 2], Violation> {
    let mut stage = stage(1)?;
    roll::<second::Town>(&mut stage, &[2])?;
    let hang = call(&stage, "hang", (NORTH, "hang", json!({"bell": "great"})));
    assert!(committed(&send(&mut stage, 1, &hang)?));
    stage.place(&path(BELL), 2)?;
    let call = call(&stage, "a", (NORTH, event, args));
    let first = send(&mut stage, 2, &call)?;
    assert!(committed(&first), "{first:?}");
    roll::<first::Town>(&mut stage, &[2])?;
    Ok([first, send(&mut stage, 1, &call)?])
}

#[test]
fn the_retry_of_such_a_call_gets_its_first_result() -> Verdict {
    let small = format!("{NORTH}/bell:small");
    // The home of `echo` is stored under the name of its other member.
    for (event, args) in
        [("ring", json!({ "bell": BELL, "other": small })), ("echo", json!({"to": BELL, "from": small}))]
    {
        let [first, retry] = retried_after_turning_back(event, args)?;
        assert_eq!(retry, first);
    }
    Ok(())
}

/// What a call of this date gets, which no running build can take.
fn denial(stage: &mut Stage, at: u64, event: &str) -> Result<ErrorCode, Violation> {
    let client = format!("{event}{}", stage.cluster.unix_ms());
    let call = Call { at, ..call(stage, &client, (NORTH, event, json!({ "bells": [BELL] }))) };
    let Outcome::Error(error) = send(stage, 1, &call)? else { panic!("no build has `{event}`") };
    Ok(error.code)
}

/// The cluster comes to remember the towers of an earlier release, as `change` makes them of the second build's.
fn after_an_earlier_release(change: fn(&mut Kind)) -> Result<Stage, Violation> {
    let mut stage = stage(1)?;
    stage.place(&path(NORTH), 2)?;
    let mut tower = loom::application::<second::Town>().stored_schema().kind("tower").unwrap().clone();
    change(&mut tower);
    stage.insist("stored-schema", json!({ "kinds": [tower] }), |answer| answer.status == 200)?;
    stage.run_for(ms(1000))?;
    Ok(stage)
}

#[test]
fn a_call_whose_home_an_earlier_release_worked_out_expires_and_a_later_one_is_denied() -> Verdict {
    let mut stage =
        after_an_earlier_release(|tower| tower.methods.get_mut("ring").unwrap().home = Some("bells[0]".into()))?;
    let (window, start) = (Shape::of(3).tuning.retry_window, stage.cluster.unix_ms());
    assert_eq!(denial(&mut stage, start, "ring")?, ErrorCode::Expired);
    assert_eq!(denial(&mut stage, start, "melt")?, ErrorCode::UnknownEvent);

    // The old release may have taken a call from a client whose clock was ahead. The root shard's next leader knows that too.
    let ahead = start + window.as_millis() as u64 - 2000;
    stage.run_for(window)?;
    roll::<first::Town>(&mut stage, &[0])?;
    assert_eq!(denial(&mut stage, ahead, "ring")?, ErrorCode::Expired);
    let now = stage.cluster.unix_ms();
    assert_eq!(denial(&mut stage, now, "ring")?, ErrorCode::UnknownEvent);
    Ok(())
}

#[test]
fn a_retry_that_a_restore_may_have_brought_expires_also_after_its_target_has_moved() -> Verdict {
    let mut stage =
        after_an_earlier_release(|tower| tower.methods.get_mut("ring").unwrap().home = Some("bells[0]".into()))?;
    stage.run_for(Shape::of(3).tuning.retry_window + ms(8000))?;
    let at = stage.cluster.unix_ms();
    assert_eq!(denial(&mut stage, at, "ring")?, ErrorCode::UnknownEvent);

    let probe = call(&stage, "restore", (NORTH, loom_protocol::backup::PROBE, json!({})));
    let outcome = send(&mut stage, 1, &probe)?;
    assert!(matches!(outcome, Outcome::Ok(..)), "{outcome:?}");
    assert_eq!(denial(&mut stage, at, "ring")?, ErrorCode::Expired);
    for node in [1, 0] {
        stage.place(&path(NORTH), node)?;
        assert_eq!(denial(&mut stage, at, "ring")?, ErrorCode::Expired);
    }
    Ok(())
}

#[test]
fn a_retry_expires_if_only_the_first_release_may_have_had_its_event() -> Verdict {
    let mut stage = after_an_earlier_release(|tower| (tower.methods, tower.audiences) = Default::default())?;
    let start = stage.cluster.unix_ms();
    assert_eq!(denial(&mut stage, start, "ring")?, ErrorCode::Expired);
    stage.run_for(Shape::of(3).tuning.retry_window + ms(8000))?;
    let now = stage.cluster.unix_ms();
    assert_eq!(denial(&mut stage, now, "ring")?, ErrorCode::UnknownEvent);
    Ok(())
}

/// As when a later build's `try_from` takes more, which no schema shows.
#[test]
fn a_retry_is_looked_for_at_its_home_by_a_build_of_the_same_schema_that_cannot_read_its_arguments() {
    let build = loom::application::<second::Town>().stored_schema();
    let ring = call(&stage(1).unwrap(), "a", (NORTH, "ring", json!({ "bell": BELL })));
    let unread = || Err(loom_protocol::CallError::new(ErrorCode::BadRequest, "unreadable"));
    let (_, home) = loom_engine::Builds::new(&build, &build.kinds).admit(&ring, unread).unwrap();
    assert!(home == Some(path(BELL)), "the record is looked for at the target, and the retry is denied");
}

/// A retryable error would hold up the session's later calls until this one expires.
#[test]
fn a_malformed_call_is_denied_wherever_its_home_is() -> Verdict {
    let (mut stage, small) = (stage(1)?, format!("{NORTH}/bell:small"));
    roll::<second::Town>(&mut stage, &[0, 1, 2])?;
    let malformed = [
        ("echo", json!({})),
        ("echo", json!({ "to": 5, "from": BELL })),
        ("echo", json!({ "to": BELL, "from": NORTH })),
        ("echo", json!({ "to": BELL, "from": 5, "other": small })),
        ("echo", json!([BELL, small])),
        ("ring", json!({ "bell": [BELL] })),
        ("ring", json!({"bell": 5, "other": small})),
    ];
    for (client, (event, args)) in malformed.into_iter().enumerate() {
        let call = call(&stage, &format!("c{client}"), (NORTH, event, args.clone()));
        let outcome = send(&mut stage, client % 3, &call)?;
        let is_denied = matches!(&outcome, Outcome::Error(error) if error.code == ErrorCode::BadRequest);
        assert!(is_denied, "`{event}` with {args} got {outcome:?}");
    }
    Ok(())
}

#[test]
fn a_home_is_found_however_its_key_is_spelled_and_one_that_is_given_by_position_is_not_denied() -> Verdict {
    let [own, former] = [loom::application::<first::Town>(), loom::application::<second::Town>()];
    let builds = loom_engine::Builds::new(&own.stored_schema(), &former.stored_schema().kinds);
    let (stage, bell) = (stage(1)?, Payload::from_value(Encoding::Binary, &BELL).unwrap().bytes);
    let binary = |start: &[u8]| Payload { encoding: Encoding::Binary, bytes: [start, &bell].concat() };
    let escaped = format!(r#"{{"x": {{"bell": "/"}}, "b\u0065ll": "{BELL}"}}"#).into_bytes();
    for (args, expected) in [
        (binary(b"\x82\xa1x\x81\xa4bell\xa1/\xa4bell"), (Some(path(BELL)), ErrorCode::UnknownEvent)),
        (binary(b"\x81\xc4\x04bell"), (Some(path(BELL)), ErrorCode::UnknownEvent)),
        (Payload { encoding: Encoding::Json, bytes: escaped }, (Some(path(BELL)), ErrorCode::UnknownEvent)),
        (binary(b"\x81\x00"), (None, ErrorCode::Expired)),
    ] {
        let ring = Call { args, ..call(&stage, "a", (NORTH, "ring", json!({}))) };
        let verdict = || Err(loom_protocol::CallError::new(ErrorCode::UnknownEvent, "not in this build"));
        let (_, home) = builds.admit(&ring, verdict).unwrap();
        let refusal = builds.refusal(&ring, home.as_ref(), verdict).unwrap();
        assert_eq!((home, builds.last_word(&ring, refusal, false).code), expected);
    }
    Ok(())
}

#[test]
fn an_event_with_a_home_takes_no_argument_by_position_but_still_gives_a_recorded_outcome() -> Verdict {
    let mut stage = stage(1)?;
    roll::<second::Town>(&mut stage, &[0, 1, 2])?;
    let by_name = call(&stage, "a", (NORTH, "ring", json!({"bell": BELL})));
    let bell = Payload::from_value(Encoding::Binary, &BELL).unwrap().bytes;
    let args = Payload { encoding: Encoding::Binary, bytes: [&b"\x81\x00"[..], &bell].concat() };
    let by_position = Call { args, ..by_name.clone() };
    let outcome = send(&mut stage, 1, &by_position)?;
    assert!(matches!(&outcome, Outcome::Error(error) if error.code == ErrorCode::BadRequest), "{outcome:?}");
    // Once the id has a record, that is found before the arguments are judged.
    result(&send(&mut stage, 1, &by_name)?);
    let outcome = send(&mut stage, 1, &by_position)?;
    assert!(matches!(&outcome, Outcome::Error(error) if error.message.contains("another call")), "{outcome:?}");
    Ok(())
}

#[test]
fn a_call_to_an_upgraded_context_at_an_old_node_waits_for_the_rollout() -> Verdict {
    macro_rules! build {
        ($name:ident, $version:literal, $($upgrade:tt)*) => {
            #[allow(dead_code)]
            mod $name {
                use loom::prelude::*;

                towers!();

                #[loom::data]
                #[derive(Default)]
                struct Purse {
                    coins: u32,
                }

                #[loom::context(version = $version, retired = ["purse", "plan"])]
                pub(super) struct Town {
                    taxes: Counter,
                    towers: Children<Tower>,
                }

                #[loom::events]
                impl Town {
                    #[event]
                    fn tax(&self) -> i64 {
                        self.taxes.add(1);
                        self.taxes.get()
                    }

                    $($upgrade)*
                }
            }
        };
    }
    build!(old, 1,);
    build!(
        new,
        2,
        #[upgrade]
        fn upgrade(&self, _from: u32) {}
    );

    let mut stage = stage(1)?;
    roll::<old::Town>(&mut stage, &[0, 1, 2])?;
    roll::<new::Town>(&mut stage, &[0])?;
    stage.place(&path("/"), 0)?;
    let [first, second] = ["a", "b"].map(|client| call(&stage, client, ("/", "tax", json!({}))));
    assert_eq!(result(&send(&mut stage, 0, &first)?), 1);
    stage.place(&path("/"), 1)?;
    let outcome = send(&mut stage, 0, &second)?;
    let waits =
        |error: &loom_protocol::CallError| error.code == ErrorCode::Unavailable && error.message.contains("version 2");
    assert!(matches!(&outcome, Outcome::Error(error) if waits(error)), "{outcome:?}");
    roll::<new::Town>(&mut stage, &[1, 2])?;
    assert_eq!(result(&send(&mut stage, 0, &second)?), 2);
    Ok(())
}

#[test]
fn a_retry_is_not_denied_because_it_uses_an_alias_that_this_build_lacks() -> Verdict {
    macro_rules! build {
        ($name:ident, $($alias:tt)*) => {
            #[allow(dead_code)]
            mod $name {
                use loom::prelude::*;

                #[loom::data]
                enum Pace {
                    #[serde($($alias)*)]
                    Slow,
                }

                #[loom::context(owner = Town)]
                struct Tower {}

                #[loom::events]
                impl Tower {}

                #[loom::context]
                pub(super) struct Town {
                    towers: Children<Tower>,
                }

                #[loom::events]
                impl Town {
                    #[event(home = tower)]
                    fn climb(cx: &Cx<Self>, tower: Address<Tower>, pace: Pace) -> bool {
                        cx.owned(&tower).is_some() && pace == Pace::Slow
                    }
                }
            }
        };
    }
    build!(old,);
    build!(new, alias = "slow");

    let [old, new] = [loom::application::<old::Town>(), loom::application::<new::Town>()].map(|it| it.stored_schema());
    let climb = call(&stage(1)?, "a", ("/", "climb", json!({"tower": NORTH, "pace": "slow"})));
    let unread = || Err(loom_protocol::CallError::new(ErrorCode::BadRequest, "unknown variant"));
    let (_, home) = loom_engine::Builds::new(&old, &new.kinds).admit(&climb, unread).unwrap();
    assert_eq!(home, Some(path(NORTH)));
    Ok(())
}

/// A build with these attributes on the gems of its purses, and these further fields.
macro_rules! with_gems {
    ($name:ident, [$($gems:tt)*], { $($fields:tt)* }) => {
        #[allow(dead_code)]
        mod $name {
            use loom::prelude::*;

            towers!();

            #[loom::data]
            #[derive(Default)]
            struct Purse {
                coins: u32,
                #[serde(default, $($gems)*)]
                gems: u32,
            }

            #[loom::context(retired = ["purse", "plan"])]
            pub(super) struct Town {
                towers: Children<Tower>,
                $($fields)*
            }

            #[loom::events]
            impl Town {
                #[event]
                fn count(&self, purse: Purse) -> u32 {
                    purse.gems
                }
            }
        }
    };
}

with_gems!(plain, [], {});
with_gems!(aliased, [alias = "jewels"], {});
with_gems!(extended, [], { level: Counter });

#[test]
fn an_old_node_does_not_ignore_an_alias_that_a_running_build_has_given_to_one_of_its_members() -> Verdict {
    let count =
        |stage: &Stage, client, key: &str| call(stage, client, ("/", "count", json!({"purse": {"coins": 0, key: 5}})));
    let mut stage = stage(1)?;
    roll::<plain::Town>(&mut stage, &[0, 1, 2])?;
    roll::<aliased::Town>(&mut stage, &[2])?;
    stage.place(&path("/"), 0)?;
    let (by_name, by_alias) = (count(&stage, "a", "gems"), count(&stage, "b", "jewels"));
    assert_eq!(result(&send(&mut stage, 2, &by_name)?), 5);
    let early = send(&mut stage, 2, &by_alias)?;
    assert!(matches!(&early, Outcome::Error(why) if why.code.is_retryable()), "{early:?}");
    stage.place(&path("/"), 2)?;
    assert_eq!(result(&send(&mut stage, 2, &by_alias)?), 5);

    // Once it has been given up, it is a name of no build.
    roll::<plain::Town>(&mut stage, &[2])?;
    let late = count(&stage, "c", "jewels");
    assert_eq!(result(&send(&mut stage, 2, &late)?), 0);
    Ok(())
}

/// An earlier release recorded the schema of `plain` for `aliased`.
#[test]
fn a_build_that_has_only_gained_names_is_let_in_though_a_deploy_was_turned_back() -> Verdict {
    let mut stage = stage(1)?;
    roll::<plain::Town>(&mut stage, &[0, 1, 2])?;
    roll::<extended::Town>(&mut stage, &[2])?;
    roll::<plain::Town>(&mut stage, &[2])?;
    restart::<aliased::Town>(&mut stage, &[0, 1, 2]);
    stage.run_for(ms(8000))?;
    assert!(refused(&stage).is_empty());
    let count = call(&stage, "a", ("/", "count", json!({"purse": {"coins": 0, "jewels": 5}})));
    assert_eq!(result(&send(&mut stage, 2, &count)?), 5);
    Ok(())
}

#[test]
fn a_build_that_has_only_changed_an_alias_is_let_in_though_a_deploy_was_turned_back() -> Verdict {
    with_gems!(respelled, [alias = "stones"], {});

    let mut stage = stage(1)?;
    roll::<aliased::Town>(&mut stage, &[0, 1, 2])?;
    roll::<extended::Town>(&mut stage, &[2])?;
    roll::<aliased::Town>(&mut stage, &[2])?;
    restart::<respelled::Town>(&mut stage, &[0, 1, 2]);
    stage.run_for(ms(8000))?;
    assert!(refused(&stage).is_empty());
    let count = call(&stage, "a", ("/", "count", json!({"purse": {"coins": 0, "stones": 5}})));
    assert_eq!(result(&send(&mut stage, 2, &count)?), 5);
    Ok(())
}

#[test]
fn an_old_nodes_mirror_does_not_show_a_member_as_missing_that_is_written_under_an_alias() -> Verdict {
    macro_rules! build {
        ($name:ident, $($gems:tt)*) => {
            #[allow(dead_code)]
            mod $name {
                use loom::prelude::*;

                towers!();

                #[loom::data]
                #[derive(Default)]
                struct Purse {
                    coins: u32,
                    #[serde(default, $($gems)*)]
                    gems: u32,
                }

                #[loom::context(retired = ["plan"])]
                pub(super) struct Town {
                    #[visible]
                    purse: Value<Purse>,
                    towers: Children<Tower>,
                }

                #[loom::events]
                impl Town {
                    #[event]
                    fn buy(&self) {
                        self.purse.update(|purse| purse.gems += 5);
                    }
                }
            }
        };
    }
    build!(old,);
    build!(new, rename(serialize = "jewels"), alias = "jewels");

    let mut stage = stage(1)?;
    roll::<old::Town>(&mut stage, &[0, 1, 2])?;
    roll::<new::Town>(&mut stage, &[2])?;
    stage.place(&path("/"), 2)?;
    let buy = call(&stage, "a", ("/", "buy", json!({})));
    assert!(committed(&send(&mut stage, 2, &buy)?));
    let mirror = stage.send_once(1, ClientMessage::Mirror { id: 0, context: "/".into(), from: None, identity: None });
    stage.run_for(ms(500))?;
    let codes = stage.received(mirror).iter().filter_map(|message| match message {
        NodeMessage::Update(_) => Some(None),
        NodeMessage::MirrorError { error, .. } => Some(Some(error.code)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(codes), [Some(ErrorCode::Unavailable)]);
    Ok(())
}

#[test]
fn an_event_that_only_reads_does_not_get_an_aliased_member_as_missing_from_another_shard() -> Verdict {
    macro_rules! build {
        ($name:ident, $($gems:tt)*) => {
            #[allow(dead_code)]
            mod $name {
                use loom::prelude::*;

                towers!();

                #[loom::data]
                #[derive(Default)]
                struct Purse {
                    coins: u32,
                    #[serde(default, $($gems)*)]
                    gems: u32,
                }

                #[loom::context(owner = Town)]
                struct Mine {}

                #[loom::events]
                impl Mine {
                    #[internal]
                    fn dig(&self) -> Purse {
                        Purse { coins: 0, gems: 5 }
                    }

                    #[internal]
                    fn weigh(&self, purse: Purse) -> u32 {
                        purse.gems
                    }
                }

                #[loom::context(retired = ["plan"])]
                pub(super) struct Town {
                    purse: Value<Purse>,
                    towers: Children<Tower>,
                    mines: Children<Mine>,
                }

                #[loom::events]
                impl Town {
                    #[event]
                    fn open(&self, mine: Name) {
                        self.mines.create(&mine);
                    }

                    #[event(read_only)]
                    fn dig(&self, mine: Name) -> Option<u32> {
                        Some(self.mines.get(&mine)?.dig().gems)
                    }

                    #[event(read_only)]
                    fn weigh(&self, mine: Name) -> Option<u32> {
                        Some(self.mines.get(&mine)?.weigh(Purse { coins: 0, gems: 5 }))
                    }
                }
            }
        };
    }
    build!(old,);
    build!(new, rename(serialize = "jewels"), alias = "jewels");

    for (event, town, mine) in [("dig", 0, 2), ("weigh", 2, 0)] {
        let mut stage = stage(1)?;
        roll::<old::Town>(&mut stage, &[0, 1, 2])?;
        roll::<new::Town>(&mut stage, &[2])?;
        let open = call(&stage, "open", ("/", "open", json!({"mine": "a"})));
        assert!(committed(&send(&mut stage, 1, &open)?));
        stage.place(&path("/"), town)?;
        stage.place(&path("/mine:a"), mine)?;
        let count = call(&stage, "a", ("/", event, json!({"mine": "a"})));
        let first = send(&mut stage, 1, &count)?;
        assert!(
            matches!(&first, Outcome::Error(error) if error.code.is_retryable()) || result(&first) == 5,
            "{first:?}"
        );
        roll::<new::Town>(&mut stage, &[0, 1])?;
        assert_eq!(result(&send(&mut stage, 1, &count)?), 5, "{event}");
    }
    Ok(())
}

/// Its `try_from` takes less in the first build, which no schema shows.
#[test]
fn a_retry_is_not_denied_by_a_build_of_the_same_schema_that_is_stricter() -> Verdict {
    macro_rules! build {
        ($name:ident, $most:literal) => {
            #[allow(dead_code)]
            mod $name {
                use loom::prelude::*;

                towers!();

                #[loom::data]
                #[derive(Default)]
                struct Purse {
                    coins: u32,
                }

                #[loom::data(check = |floor: &Floor| floor.0 <= $most)]
                struct Floor(u8);

                #[loom::context(retired = ["plan"])]
                pub(super) struct Town {
                    purse: Value<Purse>,
                    towers: Children<Tower>,
                }

                #[loom::events]
                impl Town {
                    #[event(home = tower)]
                    fn climb(cx: &Cx<Self>, tower: Address<Tower>, floor: Floor) -> Option<i64> {
                        Some(cx.owned(&tower)?.add(floor.0.into()))
                    }
                }
            }
        };
    }
    build!(strict, 3);
    build!(lenient, 9);

    let mut stage = stage(1)?;
    let build = call(&stage, "build", ("/", "build", json!({"tower": "north"})));
    assert!(committed(&send(&mut stage, 1, &build)?));
    roll::<lenient::Town>(&mut stage, &[0, 1, 2])?;
    stage.place(&path(NORTH), 2)?;
    let climb = call(&stage, "a", ("/", "climb", json!({"tower": NORTH, "floor": 5})));
    let first = send(&mut stage, 2, &climb)?;
    assert!(committed(&first), "{first:?}");
    roll::<strict::Town>(&mut stage, &[0, 1, 2])?;
    assert_eq!(send(&mut stage, 1, &climb)?, first);

    // What no build has applied is still denied at once.
    let denials = [
        ("climb", json!({"tower": NORTH, "floor": 5}), ErrorCode::BadRequest),
        ("climb", json!({"tower": "/tower:none", "floor": 5}), ErrorCode::BadRequest),
        ("climb", json!({"tower": "/no:such/kind:here", "floor": 1}), ErrorCode::BadRequest),
        ("climb", json!({"tower": 7, "floor": 1}), ErrorCode::BadRequest),
        ("climb", json!([NORTH, 5]), ErrorCode::BadRequest),
        ("fly", json!({"tower": NORTH, "to": BELL}), ErrorCode::UnknownEvent),
    ];
    for (client, (event, args, code)) in denials.into_iter().enumerate() {
        let call = call(&stage, &client.to_string(), ("/", event, args));
        let outcome = send(&mut stage, 1, &call)?;
        assert!(matches!(&outcome, Outcome::Error(error) if error.code == code), "{client}: {outcome:?}");
    }
    Ok(())
}
