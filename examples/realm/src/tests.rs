//! The rules, on the real engine in memory.

use loom::testing::{Sandbox, json};

use crate::hall::Hall;
use crate::hero::Hero;
use crate::market::Market;
use crate::trade::Trade;
use crate::world::World;

const MARKET: &str = "/market:main";

fn world() -> Sandbox<World> {
    let world = Sandbox::new();
    let monsters = json!({"wolf": {"loot": "pelt", "fame": 100}});
    world.call("/", "tune", json!({"part": 1, "parts": 1, "monsters": monsters})).unwrap();
    for player in ["ada", "bob"] {
        world.call_as(player, "/", "sign_up", json!({})).unwrap();
    }
    world
}

#[test]
fn offers_come_by_price_a_page_at_a_time_and_each_is_sold_once() {
    let world = world();
    for price in (80..105).rev() {
        world.at::<Hero>("/region:meadow/hero:ada").hunt(loom::name!("wolf")).unwrap();
        world.call_as("ada", "/", "sell", json!({"market": MARKET, "item": "pelt", "price": price})).unwrap();
    }
    let first = world.at::<Market>(MARKET).search(loom::name!("pelt"), None);
    let second = world.at::<Market>(MARKET).search(loom::name!("pelt"), Some(first[19].key.clone()));
    assert!(first.iter().chain(&second).map(|offer| offer.key.1).eq(80..105));

    world.call_as("bob", "/", "travel", json!({"to": "/region:forest"})).unwrap();
    let buy = |key| world.call_as("bob", "/", "buy", json!({"market": MARKET, "offer": key})).map_err(|why| why.code);
    assert_eq!(buy(&second[4].key).unwrap_err(), "too_poor");
    assert!(buy(&first[0].key).is_ok());
    assert_eq!(buy(&first[0].key).unwrap_err(), "sold");
    assert_eq!(world.inspect("/region:meadow/hero:ada")["gold"], 180);
    assert_eq!(world.inspect("/region:forest/hero:bob"), json!({"gold": 20, "bag": {"pelt": 1}}));
    assert_eq!(json!(world.facts::<Trade>()), json!([{"item": "pelt", "price": 80, "seller": "ada", "buyer": "bob"}]));
}

#[test]
fn fame_adds_up_until_the_season_ends() {
    let world = world();
    let hall = || world.at::<Hall>("/hall:main");
    world.at::<Hero>("/region:meadow/hero:ada").hunt(loom::name!("wolf")).unwrap();
    let fame: u64 =
        (0..101).map(|_| world.at::<Hero>("/region:meadow/hero:bob").hunt(loom::name!("wolf")).unwrap()).sum();
    let lines = hall().around(loom::name!("ada"));
    assert_eq!((&*lines[0].key, lines[0].score, &*lines[1].key, lines[1].rank), ("bob", fame, "ada", 2));
    assert_eq!(hall().end_season(), lines);
    assert_eq!(hall().page(1), []);
}

#[test]
fn only_a_speakers_table_hears_it_and_a_second_device_replaces_the_first() {
    const TAVERN: &str = "/tavern:main";
    let world = world();
    let sit = |player, table| world.attend_as(player, TAVERN, json!({"table": table})).unwrap();
    let (phone, _bob, _cyd, laptop) = (sit("ada", 1), sit("bob", 1), sit("cyd", 2), sit("ada", 2));
    assert_eq!(phone.ended().as_deref(), Some("replaced"));
    let say = || world.call_as("ada", TAVERN, "say", json!({"text": "hello"})).map_err(|why| why.code);
    say().unwrap();
    let has_heard = |player| world.outputs_as(player, TAVERN).iter().any(|news| news.get("said").is_some());
    assert_eq!(["ada", "bob", "cyd"].map(has_heard), [true, false, true]);
    laptop.leave();
    assert_eq!(say().unwrap_err(), "not_here");
}
