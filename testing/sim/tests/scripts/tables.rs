//! Shared tables amid upgrades, restores, new nodes and fast publishing.
//!
//! One build keeps its prices in silver and the other in copper. Both answer in copper, so a sword must always cost the same.

use loom_engine::{Sharing, SharingAnswer};
use loom_protocol::{ClientMessage, Outcome};
use loom_sim::{Simulation, Violation};
use loom_units::Random;
use serde_json::{Value, json};

use crate::belfry::{Belfry, NORTH, SOUTH};
use crate::rolling::{call, reply_on, restart, restore, result, roll, send, three_nodes};
use crate::stage::{Script, Verdict, carries, committed, ms, path, stamp};

macro_rules! build {
    ($name:ident, version: $version:literal, copper: $copper:literal, $($upgrade:tt)*) => {
        mod $name {
            use loom::prelude::*;

            #[loom::data]
            struct Price(u32);

            impl loom::Row for Price {
                type Key = u32;
                const TABLE: &str = "prices";
            }

            #[loom::data]
            struct Tale(u32, String);

            impl loom::Row for Tale {
                type Key = u32;
                const TABLE: &str = "tales";
            }

            #[loom::context(version = $version)]
            pub(super) struct Town {
                towers: Children<Tower>,
                prices: Shared<Price>,
                tales: Shared<Tale>,
            }

            #[loom::context(owner = Town)]
            struct Tower {}

            #[loom::events]
            impl Town {
                #[event]
                fn build(&self, tower: Name) {
                    self.towers.create(&tower);
                }

                #[event]
                fn raze(&self, tower: Name) {
                    self.towers.delete(&tower);
                }

                #[event]
                fn set_price(&self, copper: u32) {
                    self.prices.stage(&0, Price(copper / $copper));
                    self.prices.publish();
                }

                #[event]
                fn raise_price(&self, cx: &Cx) {
                    self.set_price(cx.shared::<Price>().get(&0).unwrap().0 * $copper + 100);
                }

                #[event]
                fn outbid_north(&self) {
                    self.set_price(self.ask_north().unwrap() + 100);
                }

                #[event]
                fn tell(&self, edition: u32, rows: u32) {
                    (0..rows).for_each(|row| self.tales.stage(&row, Tale(edition, "x".repeat(33_000))));
                    self.tales.publish();
                }

                #[event]
                fn ask_north(&self) -> Option<u32> {
                    self.towers.get("north")?.price()
                }

                #[event(home = at)]
                fn ask_from(cx: &Cx<Self>, at: Address<Tower>, other: Address<Tower>) -> Option<u32> {
                    cx.owned(&at).and(cx.owned(&other))?.price()
                }

                $($upgrade)*
            }

            #[loom::events]
            impl Tower {
                #[query]
                fn price(&self, cx: &Cx) -> Option<u32> {
                    Some(cx.shared::<Price>().get(&0)?.0 * $copper)
                }

                #[query]
                fn edition(&self, cx: &Cx) -> u32 {
                    let tales = cx.shared::<Tale>().entries();
                    assert!(tales.iter().all(|(_, tale)| tale.0 == tales[0].1.0));
                    tales.first().map_or(0, |(_, tale)| tale.0)
                }
            }
        }
    };
}

build!(silver, version: 1, copper: 100,);
build!(unrelated, version: 2, copper: 100,
    #[upgrade]
    fn upgrade(&self, _from: u32) {
        assert_eq!(self.ask_north(), Some(300));
    }
);
build!(copper, version: 2, copper: 1,
    #[upgrade(converts = ["prices"])]
    fn upgrade(&self, cx: &Cx<Self>, _from: u32) {
        self.set_price(cx.shared::<Price>().get(&0).map_or(1, |silver| 100 * silver.0));
    }
);

type Town<R = silver::Town> = Simulation<Belfry<R>>;

/// The root is on node 0, and the towers on nodes 1 and 2. A sword costs 300.
fn town(seed: u64) -> Result<Town, Violation> {
    let mut town: Town = three_nodes(seed)?;
    town.call(("/", "set_price", json!({"copper": 300})))?;
    town.run_for(ms(3000))?;
    spread(&mut town)?;
    Ok(town)
}

fn spread(town: &mut Town) -> Verdict {
    ["/", NORTH, SOUTH].iter().zip(0..).try_for_each(|(context, node)| town.place(&path(context), node))
}

/// What a client gets in the end.
fn ask<R: loom::Root>(town: &mut Town<R>, context: &'static str, event: &'static str) -> Result<Value, Violation> {
    Ok(result(&town.call((context, event, json!({})))?))
}

/// What one copy of a query gets. None if it is to be sent again.
fn price_now(town: &mut Town, tower: &str) -> Result<Option<Value>, Violation> {
    let call = call(town, "buyer", (tower, "price", json!({})));
    Ok(match send(town, 0, &call)? {
        Outcome::Error(error) if error.code.is_retryable() => None,
        outcome => Some(result(&outcome)),
    })
}

#[test]
fn no_build_reads_a_table_in_the_form_of_another_version() -> Verdict {
    let mut town = town(1)?;
    roll::<copper::Town>(&mut town, &[1])?;
    spread(&mut town)?;
    assert_eq!([price_now(&mut town, NORTH)?, price_now(&mut town, SOUTH)?], [None, Some(json!(300))]);

    roll::<copper::Town>(&mut town, &[0])?;
    spread(&mut town)?;
    assert_eq!(ask(&mut town, NORTH, "price")?, 300, "a reader has the root upgraded");
    town.run_for(ms(1000))?;
    assert_eq!(price_now(&mut town, SOUTH)?, None);

    roll::<copper::Town>(&mut town, &[2])?;
    assert_eq!(ask(&mut town, SOUTH, "price")?, 300);
    Ok(())
}

#[test]
fn a_table_that_an_upgrade_leaves_alone_is_read_by_its_callees_and_by_old_nodes() -> Verdict {
    let mut town = town(1)?;
    roll::<unrelated::Town>(&mut town, &[0, 1])?;
    spread(&mut town)?;
    assert_eq!(ask(&mut town, "/", "ask_north")?, 300);
    town.run_for(ms(2000))?;
    assert_eq!(price_now(&mut town, SOUTH)?, Some(json!(300)));
    Ok(())
}

#[test]
fn an_upgrade_converts_what_was_published_just_before_the_nodes_ended() -> Verdict {
    let mut town = town(1)?;
    assert!(committed(&town.call(("/", "set_price", json!({"copper": 500})))?));
    restart::<copper::Town>(&mut town, &[0, 1, 2]);
    town.cluster.hold(crate::stage::is_between_shards);
    assert!(committed(&town.call(("/", "loom.upgrade", json!({})))?));
    town.cluster.stop_holding();
    town.run_for(ms(5000))?;
    assert_eq!(ask(&mut town, NORTH, "price")?, 500);
    Ok(())
}

#[test]
fn the_event_that_upgrades_the_root_reads_the_converted_table() -> Verdict {
    let mut town = town(1)?;
    restart::<copper::Town>(&mut town, &[0, 1, 2]);
    assert_eq!(ask(&mut town, "/", "ask_north")?, 300);
    Ok(())
}

#[test]
fn events_that_publish_what_they_make_of_a_table_do_not_undo_each_other() -> Verdict {
    for event in ["raise_price", "outbid_north"] {
        let mut town = town(1)?;
        (0..3).try_for_each(|_| ask(&mut town, "/", event).map(drop))?;
        town.run_for(ms(3000))?;
        assert_eq!(ask(&mut town, NORTH, "price")?, 600, "{event}");
    }
    Ok(())
}

#[test]
fn prices_hold_while_nodes_are_killed_and_replaced_amid_publishing() -> Verdict {
    for seed in 0..12 {
        let (mut town, mut dice, mut price) = (town(seed)?, Random(seed), 300);
        let first = dice.below(3) as usize;
        for step in 0..6 {
            town.call(("/", "tell", json!({"edition": step, "rows": 8})))?;
            // In the middle of a rollout the root may be at a node that can't run it.
            if step <= 3 {
                ask(&mut town, "/", "raise_price")?;
                price += 100;
            }
            town.run_for(ms(dice.below(700)))?;
            let node = [(first + step) % 3];
            if step < 3 {
                restart::<silver::Town>(&mut town, &node);
            } else {
                roll::<copper::Town>(&mut town, &node)?;
                town.place(&path("/"), first)?;
                for tower in [NORTH, SOUTH] {
                    let seen = price_now(&mut town, tower)?;
                    assert!(seen.as_ref().is_none_or(|seen| *seen == price), "seed {seed}: {seen:?}, not {price}");
                }
            }
        }
        town.run_for(ms(3000))?;
        for tower in [NORTH, SOUTH] {
            assert_eq!([ask(&mut town, tower, "price")?, ask(&mut town, tower, "edition")?], [price, 5], "seed {seed}");
        }
    }
    Ok(())
}

#[test]
fn a_restored_context_never_reads_what_the_empty_root_had_published() -> Verdict {
    let mut old: Town<copper::Town> = three_nodes(1)?;
    old.call(("/", "set_price", json!({"copper": 500})))?;
    old.run_for(ms(1000))?;

    let mut new: Town<copper::Town> = three_nodes(2)?;
    assert_eq!(ask(&mut new, NORTH, "price")?, 1);
    for tower in ["north", "south"] {
        new.call(("/", "raze", json!({"tower": tower})))?;
    }
    new.run_for(ms(3000))?;
    restore(&mut new, &old.cluster.rescue())?;
    assert_eq!(ask(&mut new, NORTH, "price")?, 500);
    Ok(())
}

/// Each row of the tales is a piece, and each piece waits for a commit.
fn slow_down(town: &mut Town) {
    (0..3).for_each(|node| town.cluster.slow_disk(node, Some(ms(20))));
}

#[test]
fn a_small_table_arrives_without_the_large_one_beside_it() -> Verdict {
    let mut town = town(1)?;
    town.call(("/", "tell", json!({"edition": 1, "rows": 200})))?;
    town.run_for(ms(5000))?;
    slow_down(&mut town);
    for silver in 4..30 {
        town.call(("/", "set_price", json!({"copper": 100 * silver})))?;
        town.run_for(ms(200))?;
        let seen = ask(&mut town, NORTH, "price")?.as_u64().unwrap() / 100;
        assert!(seen + 6 >= silver, "{silver} is published, and {seen} read");
    }
    Ok(())
}

#[test]
fn a_table_arrives_though_it_is_published_faster_than_it_is_fetched() -> Verdict {
    let mut town = town(1)?;
    slow_down(&mut town);
    for edition in 1..40 {
        town.call(("/", "tell", json!({"edition": edition, "rows": 30})))?;
        town.run_for(ms(300))?;
        let seen = ask(&mut town, NORTH, "edition")?.as_u64().unwrap();
        assert!(seen + 20 >= edition, "{edition} is published, and {seen} read");
    }
    town.run_for(ms(8000))?;
    assert_eq!(ask(&mut town, SOUTH, "edition")?, 39);
    Ok(())
}

#[test]
fn a_context_moves_to_a_new_node_only_once_that_has_the_tables() -> Verdict {
    let mut town = town(1)?;
    town.call(("/", "tell", json!({"edition": 1, "rows": 200})))?;
    town.run_for(ms(5000))?;
    slow_down(&mut town);
    let node = town.cluster.add_node(1);
    town.place(&path(NORTH), node)?;
    let moved = town.cluster.time();
    assert_eq!(ask(&mut town, NORTH, "price")?, 300);
    assert!(town.cluster.time() - moved < ms(500), "it has waited {:?}", town.cluster.time() - moved);
    Ok(())
}

#[test]
fn the_later_of_two_overlapping_events_at_a_context_sees_no_older_revision() -> Verdict {
    let mut town = town(1)?;
    let has_floor = |sharing: &Sharing| matches!(sharing, Sharing::Answer(_, SharingAnswer::UpToDate { .. }));
    let tells_floor = move |packet: &loom_sim::Packet| carries!(packet, BetweenShards::Sharing(it) if has_floor(it));
    town.cluster.hold(move |packet| tells_floor(packet));
    town.call(("/", "set_price", json!({"copper": 400})))?;
    town.run_for(ms(2000))?;
    let floors = town.cluster.stop_holding();
    town.cluster.hold(|packet| packet.to == 2 && crate::stage::is_between_shards(packet));

    let across = call(&town, "south", ("/", "ask_from", json!({"at": SOUTH, "other": NORTH})));
    let across = town.send_once(2, ClientMessage::Call(across));
    town.run_for(ms(10))?;
    town.cluster.release(Vec::from_iter(floors.into_iter().rfind(|packet| packet.to == 1)));
    town.run_for(ms(5))?;
    let local = call(&town, "north", (NORTH, "price", json!({})));
    let local = town.send_once(1, ClientMessage::Call(local));
    town.run_for(ms(10))?;
    // Whatever was sent after the answer tells of the later revision, and would have the event start over.
    let held = town.cluster.stop_holding();
    town.cluster.hold_if_any(|packet| packet.to == 2 && crate::stage::is_between_shards(packet));
    town.cluster.release(Vec::from_iter(held.into_iter().find(|packet| carries!(packet, BetweenShards::Answer(_)))));
    town.run_for(ms(10))?;
    town.release_all();

    let mut outcomes = [reply_on(&mut town, across)?, reply_on(&mut town, local)?];
    outcomes.sort_by_key(stamp);
    assert_eq!(outcomes.each_ref().map(result), [300, 400]);
    Ok(())
}

#[test]
fn a_shard_that_has_lost_its_idle_time_reads_a_table_at_a_later_stamp_than_its_publishing() -> Verdict {
    let mut town = town(1)?;
    town.run_for(ms(20_000))?;
    town.cluster.kill(1);
    town.run_for(ms(1000))?;
    let published = town.call(("/", "set_price", json!({"copper": 400})))?;
    town.run_for(ms(4000))?;
    let read = town.call((NORTH, "price", json!({})))?;
    assert!(result(&read) == 400 && stamp(&read) > stamp(&published), "{published:?}, and then {read:?}");
    Ok(())
}

/// The root publishes a price of 400, and gives up on the north tower's shard.
fn publish_without_north(town: &mut Town) -> Verdict {
    town.call(("/", "set_price", json!({"copper": 400})))?;
    town.run_for(ms(6000))?;
    assert_eq!(ask(town, SOUTH, "price")?, 400);
    Ok(())
}

#[test]
fn a_shard_that_comes_back_reads_no_table_that_was_replaced_meanwhile() -> Verdict {
    for is_paused in [false, true] {
        // Each shard has one replica.
        let mut town = Town::found(&loom_sim::Shape { tolerate: 0, ..loom_sim::Shape::of(3) }, 1)?;
        town.call(("/", "set_price", json!({"copper": 300})))?;
        town.run_for(ms(4000))?;
        spread(&mut town)?;
        if is_paused {
            town.cluster.set_paused(1, true)
        } else {
            town.cluster.kill(1)
        }
        publish_without_north(&mut town)?;
        town.cluster.hold(|packet| packet.to == 1 && crate::stage::is_between_shards(packet));
        let client = town.add_client(Some(2));
        let read = town.submit(client, (NORTH, "price", json!({})));
        if is_paused {
            town.cluster.set_paused(1, false)
        } else {
            town.cluster.start(1)
        }
        town.run_for(ms(1500))?;
        town.release_all();
        assert_eq!(result(&town.reply(read)?), 400, "paused: {is_paused}");
    }
    Ok(())
}

#[test]
fn readers_do_not_wait_while_the_root_is_silent_and_those_of_a_new_leader_only_for_a_while() -> Verdict {
    let mut town = town(1)?;
    town.cluster.hold(crate::stage::is_between_shards);
    let time_to_read = |town: &mut Town| {
        let began = town.cluster.time();
        assert_eq!(ask(town, NORTH, "price")?, 300);
        Ok::<_, Violation>(town.cluster.time() - began)
    };
    for _ in 0..100 {
        assert!(time_to_read(&mut town)? < ms(50));
        town.run_for(ms(70))?;
    }
    town.cluster.kill(1);
    assert!(time_to_read(&mut town)? < ms(3000));
    Ok(())
}
