//! The rules, on the real engine in memory.

use loom::testing::{Sandbox, json};

use crate::hall::Hall;
use crate::hero::Hero;
use crate::market::Market;
use crate::world::World;

const MARKET: &str = "/market:main";

fn world() -> Sandbox<World> {
    let world = Sandbox::new();
    for player in ["ada", "bob"] {
        world.call_as(player, "/", "sign_up", json!({})).unwrap();
    }
    world
}

#[test]
fn offers_come_by_price_a_page_at_a_time_and_each_is_sold_once() {
    let world = world();
    for price in (80..105).rev() {
        world.at::<Hero>("/hero:ada").hunt();
        world.call_as("ada", "/", "sell", json!({"market": MARKET, "item": "pelt", "price": price})).unwrap();
    }
    let first = world.at::<Market>(MARKET).search(loom::name!("pelt"), None);
    let second = world.at::<Market>(MARKET).search(loom::name!("pelt"), Some(first[19].key.clone()));
    assert!(first.iter().chain(&second).map(|offer| offer.key.1).eq(80..105));

    let buy = |key| world.call_as("bob", "/", "buy", json!({"market": MARKET, "offer": key})).map_err(|why| why.code);
    assert_eq!(buy(&second[4].key).unwrap_err(), "too_poor");
    assert!(buy(&first[0].key).is_ok());
    assert_eq!(buy(&first[0].key).unwrap_err(), "sold");
    assert_eq!(world.inspect("/hero:ada")["gold"], 180);
    assert_eq!(world.inspect("/hero:bob"), json!({"gold": 20, "bag": {"pelt": 1}}));
}

#[test]
fn fame_adds_up_until_the_season_ends() {
    let world = world();
    let hall = || world.at::<Hall>("/hall:main");
    world.at::<Hero>("/hero:ada").hunt();
    let fame: u64 = (0..101).map(|_| world.at::<Hero>("/hero:bob").hunt()).sum();
    let lines = hall().around(loom::name!("ada"));
    assert_eq!((&*lines[0].key, lines[0].score, &*lines[1].key, lines[1].rank), ("bob", fame, "ada", 2));
    assert_eq!(hall().end_season(), lines);
    assert_eq!(hall().page(1), []);
}
