//! Emberfall's events, in a world that is far larger than the processor's caches.
//!
//! It is one lane's share of the trade benchmark, or of the game at full size for the other events and for their `mix`. `one_room`
//! has trades in a single room. Each player is a client. All are of one subject, except in `subjects`, which is the mix with a
//! subject for each.

use std::time::Instant;

use loom::testing::{Value, json};
use loom_protocol::{Caller, Role};
use loom_units::Random;

use crate::shard::{Made, Shard};

pub(crate) const LOADS: [&str; 9] =
    ["mix", "subjects", "trade", "one_room", "walk", "say", "inspect", "look", "travel"];
const CALLS_IN_ROUND: usize = 50_000;

fn room(number: usize) -> String {
    format!("/region:0/room:{number}")
}

pub(crate) fn measure(load: &str, open_calls: u64, rounds: usize) {
    let (room_count, players, item_kinds) = match load {
        "trade" => (250, 8250, 8),
        "one_room" => (1, 2000, 8),
        _ => (2500, 83_000, 80),
    };
    let mut shard = Shard::new(loom::application::<emberfall::World>(), players, open_calls);
    let mut world =
        World { rooms: vec![Vec::new(); room_count], item_kinds, has_subjects: load == "subjects", random: Random(1) };
    let items = Value::from_iter((0..item_kinds).map(|kind| (format!("item{kind}"), 1_000_000)));
    shard.run(&[world.call(0, "/", "open_region", &json!({"region": "0", "treasury": 0}))]);
    let open = |room: usize| world.call(0, "/region:0", "open_room", &json!({"room": room.to_string()}));
    shard.run(&Vec::from_iter((0..room_count).map(open)));
    shard.run(&Vec::from_iter((0..players).map(|player| {
        world.rooms[player % room_count].push(player);
        let args = json!({"player": player.to_string(), "gold": 1_000_000, "items": items});
        world.call(player, &room(player % room_count), "spawn", &args)
    })));

    let calls = if matches!(load, "travel" | "inspect") { CALLS_IN_ROUND / 10 } else { CALLS_IN_ROUND };
    crate::run_rounds(load, &mut shard, (rounds, calls), || world.draw(load));
    if load == "mix" {
        println!("          {:6.2} µs for the image of a player", world.image_players(&shard));
    }
}

/// What the clients know.
struct World {
    /// The players in each room.
    rooms: Vec<Vec<usize>>,
    item_kinds: usize,
    has_subjects: bool,
    random: Random,
}

impl World {
    fn call(&self, player: usize, to: &str, event: &'static str, args: &Value) -> Made {
        let call = Made::new(player, to, event, args);
        if self.has_subjects { Made { caller: Caller::new(call.name.as_str(), Role::Operator), ..call } } else { call }
    }

    fn below(&mut self, limit: usize) -> usize {
        self.random.below(limit as u64) as usize
    }

    fn draw(&mut self, load: &str) -> Made {
        let number = self.below(self.rooms.len());
        let crowd = self.rooms[number].len();
        let (nth, other) = (self.below(crowd), 1 + self.below(crowd - 1));
        let (player, here) = (self.rooms[number][nth], room(number));
        let name = player.to_string();
        let (to, event, args) = match (if load == "subjects" { "mix" } else { load }, self.below(100)) {
            ("walk", _) | ("mix", 0..55) => {
                (format!("{here}/player:{name}"), "walk", json!({"x": self.below(1000), "y": self.below(1000)}))
            }
            ("trade" | "one_room", _) | ("mix", 55..80) => {
                let seller = self.rooms[number][(nth + other) % crowd].to_string();
                let (item, price) = (format!("item{}", self.below(self.item_kinds)), 1 + self.below(100));
                (here, "trade", json!({"seller": seller, "buyer": name, "item": item, "count": 1, "price": price}))
            }
            ("say", _) | ("mix", 80..88) => (here, "say", json!({"player": name, "text": "x".repeat(40)})),
            ("inspect", _) | ("mix", 88..97) => (format!("{here}/player:{name}"), "inspect", json!({})),
            ("travel", _) | ("mix", 97..99) if crowd > 2 => {
                let goal = (number + 1 + self.below(self.rooms.len() - 1)) % self.rooms.len();
                self.rooms[number].swap_remove(nth);
                self.rooms[goal].push(player);
                ("/region:0".into(), "travel", json!({"player": name, "from": here, "to": room(goal)}))
            }
            _ => (here, "look", json!({})),
        };
        self.call(player, &to, event, &args)
    }

    /// Returns the mean µs of what a checkpoint asks of the engine for a player.
    fn image_players(&self, shard: &Shard) -> f64 {
        let keys_in = |number: usize| self.rooms[number].iter().map(move |it| format!("{}/player:{it}/", room(number)));
        let keys = Vec::from_iter((0..self.rooms.len()).flat_map(keys_in));
        let (start, mut run) = (Instant::now(), Vec::new());
        for key in &keys {
            run.clear();
            assert_eq!(shard.engine.image(key.as_bytes(), &[], usize::MAX, &mut run), loom_engine::Image::Complete);
        }
        start.elapsed().as_secs_f64() * 1e6 / keys.len() as f64
    }
}
