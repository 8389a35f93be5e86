//! One small event, in each of the forms that the calls of real games take. What a form costs beyond `plain` is its own cost.
//!
//! In `follow_up` and `timer` each call causes a second event, which moves the hero. That counts as part of the call.

use std::time::Duration;

use loom::prelude::*;
use loom::testing::json;
use loom_protocol::{Caller, Encoding, Payload, Role};
use loom_units::Random;

use crate::shard::{Made, Shard};

pub(crate) const LOADS: [&str; 12] = [
    "plain",
    "query",
    "player",
    "rule",
    "guard",
    "home",
    "rejection",
    "json",
    "nested",
    "follow_up",
    "timer",
    "few_clients",
];
const CALLS_IN_ROUND: usize = 20_000;
const TOWNS: usize = 500;
const HEROES: usize = 20_000;
/// In `few_clients`, whose records are many if their calls stay open.
const FEW: usize = 200;

#[loom::context]
struct Realm {
    towns: Children<Town>,
}

#[loom::context(owner = Realm)]
struct Town {
    heroes: Children<Hero>,
}

#[loom::context(owner = Town, placement = WithOwner)]
struct Hero {
    position: Value<(i32, i32, u64)>,
    is_banned: Value<bool>,
}

#[loom::data]
struct Point {
    x: i32,
    y: i32,
}

#[loom::data]
struct Moved {
    steps: u64,
}

#[loom::refusal]
enum Refusal {
    /// A wall stands at {x}.
    Wall { x: i32 },
}

#[loom::events]
impl Realm {
    #[event]
    fn settle(&self, town: Name, hero: Name) {
        let town = self.towns.get(&town).or_else(|| self.towns.create(&town));
        town.expect("it is there by now").welcome(hero);
    }
}

#[loom::events]
impl Town {
    #[internal]
    fn welcome(&self, hero: Name) {
        self.heroes.create(&hero).expect("each hero comes once").place(0, 0);
    }

    #[event(home = hero)]
    fn order(cx: &Cx<Self>, hero: Address<Hero>, x: i32, y: i32) -> Moved {
        cx.owned(&hero).expect("every hero exists").place(x, y)
    }
}

#[loom::events]
impl Hero {
    #[event(allow = caller.is_target())]
    fn step(&self, x: i32, y: i32) -> Moved {
        self.place(x, y)
    }

    #[query]
    fn steps(&self) -> Moved {
        Moved { steps: self.position.get().2 }
    }

    #[event(allow = caller.is(&hero))]
    fn step_as(&self, hero: Name, x: i32, y: i32) -> Moved {
        self.place(x + hero.len() as i32, y)
    }

    #[event(guard = !self.is_banned.get())]
    fn sneak(&self, x: i32, y: i32) -> Moved {
        self.place(x, y)
    }

    #[event]
    fn bump(&self, x: i32, y: i32) -> Result<Moved, Refusal> {
        if self.position.get().1 <= y { Err(Refusal::Wall { x }) } else { Ok(self.place(x, y)) }
    }

    #[event]
    fn wander(&self, to: Point, by: Vec<Point>, pace: Option<u32>) -> Moved {
        self.place(to.x + by.len() as i32, to.y + pace.unwrap_or(0) as i32)
    }

    #[event]
    fn shove(&self, cx: &Cx<Self>, other: Address<Hero>, x: i32, y: i32) {
        cx.send(&other).place(x, y);
    }

    #[event]
    fn leap(&self, cx: &Cx<Self>, x: i32, y: i32) {
        cx.timer("landing").after(Duration::from_millis(1)).place(x, y);
    }

    #[internal]
    fn place(&self, x: i32, y: i32) -> Moved {
        self.position.update(|position| {
            *position = (x, y, position.2 + 1);
            Moved { steps: position.2 }
        })
    }
}

fn address(hero: usize) -> String {
    format!("/town:{}/hero:{hero}", hero % TOWNS)
}

pub(crate) fn measure(load: &str, open_calls: u64, rounds: usize) {
    let (mut shard, mut random) = (Shard::new(loom::application::<Realm>(), HEROES, open_calls), Random(1));
    let settle = |hero: usize| json!({"town": (hero % TOWNS).to_string(), "hero": hero.to_string()});
    shard.run(&Vec::from_iter((0..HEROES).map(|hero| Made::new(0, "/", "settle", &settle(hero)))));
    let heroes = if load == "few_clients" { FEW } else { HEROES };
    crate::run_rounds(load, &mut shard, (rounds, CALLS_IN_ROUND), || {
        let [hero, x, y] = [heroes, 1000, 1000].map(|limit| random.below(limit as u64) as usize);
        let (point, own) = (json!({"x": x, "y": y}), address(hero));
        let call = |event, args: &loom::testing::Value| Made::new(hero, &own, event, args);
        let as_player = |call| Made { caller: Caller::new(hero.to_string(), Role::Player), ..call };
        match load {
            "query" => call("steps", &json!({})),
            "player" => as_player(call("step", &point)),
            "rule" => as_player(call("step_as", &json!({"hero": hero.to_string(), "x": x, "y": y}))),
            "guard" => as_player(call("sneak", &point)),
            "home" => {
                Made::new(hero, &format!("/town:{}", hero % TOWNS), "order", &json!({"hero": own, "x": x, "y": y}))
            }
            "rejection" => Made { is_rejected: true, ..call("bump", &point) },
            "json" => {
                Made { args: Payload::from_value(Encoding::Json, &point).expect("it is JSON"), ..call("step", &point) }
            }
            "nested" => call("wander", &json!({"to": point, "by": [point, point], "pace": 3})),
            "follow_up" => call("shove", &json!({"other": address((hero + 1) % HEROES), "x": x, "y": y})),
            "timer" => call("leap", &point),
            _ => call("step", &point),
        }
    });
}
