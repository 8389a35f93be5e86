//! Visits, feeds, guards and shared tables, at the moments that seeds seldom reach.

use loom_engine::{Sharing, SharingAnswer, Standalone};
use loom_lane::{ConnectionId, Start};
use loom_protocol::backup::{self, Import, Restore};
use loom_protocol::{
    Call, Caller, ClientMessage, Encoding, ErrorCode, NodeMessage, Outcome, Path, Payload, Role, visit,
};
use loom_rescue::Rescue;
use loom_sim::workloads::{Fair, FairEvent, Workload};
use loom_sim::{AS_VISITOR, Shape, Simulation, Violation};
use serde_json::{Value, json};

use crate::belfry::Belfry;
use crate::stage::*;

type Ground = Simulation<Fair>;

/// The root is at `WORLD`, and the first two tents at `FIRST` and `SECOND`. Edition 1 is in effect.
fn ground() -> Result<Ground, Violation> {
    let mut fair = Ground::found(&Shape::of(7), 1)?;
    fair.call(FairEvent::Reprice(0))?;
    fair.run_for(ms(3000))?;
    for (context, node) in [("/", WORLD), ("/tent:0", FIRST), ("/tent:1", SECOND)] {
        fair.place(&path(context), node)?;
    }
    Ok(fair)
}

fn result(outcome: &Outcome) -> Value {
    let Outcome::Ok(_, result) = outcome else { panic!("{outcome:?}") };
    result.to_json().unwrap()
}

/// Begins a visit to the first tent, and returns its address.
fn attend(fair: &mut Ground) -> Result<Path, Violation> {
    let (at, to, args) = (fair.cluster.unix_ms(), path("/tent:0"), Payload::empty_object(Encoding::Json));
    let call = Call { client: "visitor9".into(), seq: 1, at, ack: 0, to, event: visit::ATTEND.into(), args };
    let connection = fair.send_once(GATEWAY, ClientMessage::Call(call));
    fair.run_for(ms(200))?;
    let [NodeMessage::Reply(reply)] = fair.received(connection) else { panic!("{:?}", fair.received(connection)) };
    Ok(path("/tent:0").child(visit::KIND, result(&reply.outcome)["visit"].as_str().unwrap()).unwrap())
}

fn keep(fair: &mut Ground, node: usize, address: &Path, player: u64) -> ConnectionId {
    fair.subscribe(node, address, Start { cluster: Some(AS_VISITOR + player), ..Start::default() })
}

fn leaves(fair: &mut Ground) -> Result<Value, Violation> {
    Ok(result(&fair.call(FairEvent::Books(0))?)[1][0][1]["leaves"].take())
}

#[test]
fn a_visit_outlasts_a_move_and_failovers_and_lapses_once_its_node_is_dead() -> Verdict {
    let mut fair = ground()?;
    // Its death must leave no shard to the tent's lane, which would pass one on. A new leader counts the time afresh.
    fair.insist("drain", json!({"node": loom_sim::node_name(GATEWAY)}), |answer| answer.status == 200)?;
    let address = attend(&mut fair)?;
    keep(&mut fair, GATEWAY, &address, 9);
    fair.place(&path("/tent:0"), SPARE)?;
    fair.run_for(ms(9000))?;
    fair.cluster.power_off(SPARE);
    fair.run_for(ms(9000))?;
    fair.cluster.power_off(GATEWAY);
    fair.run_for(ms(5500))?;
    assert_eq!(leaves(&mut fair)?, json!([]));
    fair.run_for(ms(2000))?;
    assert_eq!(leaves(&mut fair)?, json!(["lapsed"]));

    let late = keep(&mut fair, REGION, &address, 9);
    fair.run_for(ms(1000))?;
    assert!(matches!(fair.received(late), [NodeMessage::Subscribed { .. }, NodeMessage::Ended { .. }]));
    fair.finish()
}

/// A visit begins while these clocks are so far ahead, and they are then set right.
fn ground_with_a_misdated_visit(nodes: &[usize], ahead_ms: i64) -> Result<(Ground, Path), Violation> {
    let mut fair = ground()?;
    nodes.iter().for_each(|&node| fair.cluster.skew_clock(node, ahead_ms));
    fair.run_for(ms(2000))?;
    let address = attend(&mut fair)?;
    nodes.iter().for_each(|&node| fair.cluster.skew_clock(node, 0));
    Ok((fair, address))
}

#[test]
fn a_visit_that_began_while_its_leaders_clock_was_ahead_lapses_on_time() -> Verdict {
    let (mut fair, _) = ground_with_a_misdated_visit(&[FIRST], 3000)?;
    fair.run_for(ms(6000))?;
    assert_eq!(leaves(&mut fair)?, json!([]));
    fair.run_for(ms(1500))?;
    assert_eq!(leaves(&mut fair)?, json!(["lapsed"]));
    Ok(())
}

#[test]
fn a_visit_that_began_while_all_clocks_were_ahead_lapses_on_time_at_a_new_leader() -> Verdict {
    let (mut fair, address) = ground_with_a_misdated_visit(&Vec::from_iter(0..7), 3_600_000)?;
    let connection = keep(&mut fair, GATEWAY, &address, 9);
    fair.run_for(ms(12_000))?;
    assert!(matches!(fair.received(connection), [NodeMessage::Subscribed { .. }]));
    fair.cluster.kill(FIRST);
    fair.cluster.kill(GATEWAY);
    fair.run_for(ms(6000))?;
    assert_eq!(leaves(&mut fair)?, json!([]));
    fair.run_for(ms(9000))?;
    assert_eq!(leaves(&mut fair)?, json!(["lapsed"]));
    Ok(())
}

#[test]
fn a_visit_that_began_while_clocks_were_ahead_lapses_on_time_after_a_restore() -> Verdict {
    let (mut fair, _) = ground_with_a_misdated_visit(&Vec::from_iter(0..7), 3_600_000)?;
    let mut world = restored(&mut fair);
    world.advance(ms(5000));
    let books = Fair::request(&FairEvent::Books(0));
    let books = world.call(&Caller::new("restorer", Role::Operator), &books.to, books.event, books.args);
    assert_eq!(result(&books)[1][0][1]["leaves"], json!(["lapsed"]));
    Ok(())
}

#[test]
fn no_other_player_can_keep_a_visit() -> Verdict {
    let mut fair = ground()?;
    let address = attend(&mut fair)?;
    let stranger = keep(&mut fair, GATEWAY, &address, 8);
    fair.run_for(ms(7500))?;
    assert!(
        matches!(fair.received(stranger), [NodeMessage::Error { error, .. }] if error.code == ErrorCode::Forbidden)
    );
    assert_eq!(leaves(&mut fair)?, json!(["lapsed"]));
    fair.finish()
}

#[test]
fn a_visit_that_goes_on_is_not_named_again() -> Verdict {
    let mut fair = ground()?;
    let address = attend(&mut fair)?;
    keep(&mut fair, GATEWAY, &address, 9);
    fair.run_for(ms(1000))?;
    fair.cluster.record(|packet| carries!(packet, FromGateway::Roll(_)));
    fair.run_for(ms(20_000))?;
    let packets = fair.cluster.take_recorded();
    assert_eq!(packets.len(), 20);
    assert!(packets.iter().all(|packet| carries!(packet, FromGateway::Roll(call) if call.changes.is_empty())));
    assert_eq!(leaves(&mut fair)?, json!([]));
    fair.cluster.kill(GATEWAY);
    fair.finish()
}

#[test]
fn a_context_that_moves_to_a_shard_without_its_revision_waits_for_that() -> Verdict {
    let mut fair = ground()?;
    let is_piece = |sharing: &Sharing| matches!(sharing, Sharing::Answer(_, SharingAnswer::Piece { .. }));
    fair.cluster.hold(move |packet| packet.to == SPARE && carries!(packet, BetweenShards::Sharing(it) if is_piece(it)));
    fair.call(FairEvent::Reprice(20_000))?;
    fair.run_for(ms(5000))?;
    assert_eq!(result(&fair.call(FairEvent::Sell(1, [0, 1]))?), json!([1, 1]), "a shard that asks is waited for");

    fair.cluster.hold(|packet| packet.from == SPARE && carries!(packet, BetweenShards::Sharing(_)));
    fair.run_for(ms(5000))?;
    assert_eq!(result(&fair.call(FairEvent::Sell(2, [0, 1]))?), json!([2, 2]), "a silent one is not");
    fair.place(&path("/tent:0"), SPARE)?;
    let sale = fair.send(FairEvent::Sell(3, [0, 0]));
    fair.run_for(ms(500))?;
    assert!(fair.outcome(sale).is_none());
    fair.release_all();
    assert_eq!(result(&fair.reply(sale)?), json!([2, 2]));
    fair.finish()
}

#[test]
fn a_new_leader_reads_and_records_without_any_other_shard() -> Verdict {
    let mut fair = ground()?;
    fair.cluster.hold(is_between_shards);
    fair.call(FairEvent::Sell(1, [0, 0]))?;
    fair.cluster.kill(FIRST);
    assert_eq!(result(&fair.call(FairEvent::Sell(2, [0, 0]))?), json!([1, 1]));
    fair.cluster.stop_holding();
    fair.finish()
}

fn send(world: &mut Standalone, to: &Path, event: &str, args: &impl serde::Serialize) -> Outcome {
    let args = Payload::from_value(Encoding::Binary, args).unwrap();
    world.call(&Caller::new("restorer", Role::Operator), to, event, args)
}

/// A lone engine with the world that a rescue finds on the disks.
fn restored(fair: &mut Ground) -> Standalone {
    let rescued = fair.cluster.rescue();
    let mut world = Standalone::new(Fair::application(), fair.cluster.unix_ms());
    world.let_visits_lapse();
    for parts in rescued.chunks.clone() {
        let import = Import {
            stamp: rescued.stamp,
            at: None,
            stopped_at: None,
            parts,
            restore: Restore { id: 1, run: 0, extent: Rescue::extent() },
        };
        assert!(committed(&send(&mut world, &Path::root(), backup::IMPORT, &import)));
    }
    for sleeper in rescued.chunks.iter().flatten().filter(|part| part.sleeps) {
        assert!(committed(&send(&mut world, &Path::root(), backup::WAKE, &[&sleeper.context])));
    }
    world
}

#[test]
fn a_rescue_keeps_the_facts_of_an_event_that_it_finishes() -> Verdict {
    let mut fair = ground()?;
    hold_all!(fair, BetweenShards::Resolve(_));
    let sold = stamp(&fair.call(FairEvent::Sell(1, [0, 1]))?).to_string();
    fair.await_held()?;
    let mut world = restored(&mut fair);
    world.advance(ms(5000));
    let read = Fair::request(&FairEvent::Read);
    let batch = result(&send(&mut world, &read.to, read.event, &json!({"consumer": "auditor"})));
    let records = batch["records"].as_array().unwrap().iter();
    let mut records = Vec::from_iter(records.map(|it| ["context", "stamp"].map(|name| it[name].as_str().unwrap())));
    records.sort_unstable();
    assert_eq!(records, [["/tent:0", sold.as_str()], ["/tent:1", sold.as_str()]]);
    Ok(())
}

/// Declares a build in which an `allow` or a `guard` opens `mint` to one player.
macro_rules! town {
    ($build:ident, $rule:ident, $player:literal) => {
        mod $build {
            use loom::prelude::*;

            #[loom::data]
            struct Rate(u32);

            impl loom::Row for Rate {
                type Key = u32;
                const TABLE: &str = "rates";
            }

            #[loom::context]
            pub(super) struct Town {
                coins: Counter,
            }

            #[loom::events]
            impl Town {
                #[event]
                fn build(&self) {}

                #[event($rule = caller.is($player))]
                fn mint(&self) -> i64 {
                    self.coins.add(1);
                    self.coins.get()
                }

                #[query]
                fn rates(&self, cx: &Cx) -> usize {
                    cx.shared::<Rate>().entries().len()
                }
            }
        }
    };
}

town!(closed, allow, "nobody");
town!(guarded, guard, "as-player.ada");

type Town = Simulation<Belfry<closed::Town>>;

/// Three nodes, with the root on node 0.
fn town() -> Result<Town, Violation> {
    let mut town = Town::found(&Shape { tolerate: 1, ..Shape::of(3) }, 1)?;
    town.run_for(ms(1500))?;
    town.place(&path("/"), 0)?;
    Ok(town)
}

fn ask(town: &mut Town, node: usize, client: &str, event: &str) -> Result<Outcome, Violation> {
    let (at, args) = (town.cluster.unix_ms(), Payload::empty_object(Encoding::Json));
    let call = Call { client: client.into(), seq: 1, at, ack: 0, to: path("/"), event: event.into(), args };
    let connection = town.send_once(node, ClientMessage::Call(call));
    town.run_for(ms(5000))?;
    let [NodeMessage::Reply(reply)] = town.received(connection) else { panic!("{:?}", town.received(connection)) };
    Ok(reply.outcome.clone())
}

#[test]
fn a_guard_lets_nobody_in_at_a_leader_whose_build_lacks_it() -> Verdict {
    let mut town = town()?;
    town.cluster.deploy_checked(loom::application::<guarded::Town>());
    town.cluster.kill(1);
    town.cluster.start(1);
    town.run_for(ms(8000))?;
    town.place(&path("/"), 0)?;
    let early = ask(&mut town, 1, "as-player.eve", "mint")?;
    assert!(matches!(&early, Outcome::Error(error) if error.code == ErrorCode::Forbidden), "{early:?}");

    town.place(&path("/"), 1)?;
    let late = ask(&mut town, 1, "as-player.mal", "mint")?;
    assert!(matches!(&late, Outcome::Rejected(_, why) if why.code == "forbidden"), "{late:?}");
    assert_eq!(result(&ask(&mut town, 1, "as-player.ada", "mint")?), 1);
    Ok(())
}

#[test]
fn a_table_that_the_root_lacks_is_empty() -> Verdict {
    assert_eq!(result(&ask(&mut town()?, 1, "reader", "rates")?), 0);
    Ok(())
}

#[test]
fn a_node_that_knows_no_cluster_puts_visits_and_subscriptions_off_at_once() -> Verdict {
    let mut fair = ground()?;
    let address = attend(&mut fair)?;
    let new = fair.cluster.add_node(1);
    fair.cluster.set_isolated(new, true);
    fair.run_for(ms(3000))?;
    let connections = [keep(&mut fair, new, &address, 9), fair.subscribe(new, &path("/tent:0"), Start::default())];
    fair.run_for(ms(100))?;
    for heard in connections.map(|connection| fair.received(connection)) {
        assert!(matches!(heard, [NodeMessage::Error { error, .. }] if error.code.is_retryable()), "{heard:?}");
    }
    Ok(())
}

#[test]
fn a_node_that_is_cut_off_sends_visitors_and_mirrors_away_within_the_lease() -> Verdict {
    let mut fair = ground()?;
    let address = attend(&mut fair)?;
    let visitor = keep(&mut fair, GATEWAY, &address, 9);
    // The mirror with this id is no player's.
    let mirror = ClientMessage::Mirror { id: 8, context: "/tent:0".into(), from: None, identity: None };
    let viewer = fair.send_once(GATEWAY, mirror);
    fair.run_for(ms(2000))?;
    assert!(matches!(fair.received(viewer).last(), Some(NodeMessage::Update(_))), "{:?}", fair.received(viewer));
    fair.cluster.set_isolated(GATEWAY, true);
    fair.run_for(ms(2300))?;
    assert_eq!(fair.cluster.node_of(visitor), None, "the visitor is still connected");
    fair.run_for(ms(1200))?;
    assert!(matches!(fair.received(viewer).last(), Some(NodeMessage::MirrorError { .. })));
    Ok(())
}
