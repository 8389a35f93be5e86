//! What each event costs one core, from its JSON arguments to its log writes and its reply, with no disk and no
//! network: `cargo bench -p emberfall --bench events [-- EVENT]`.

use std::time::Instant;

use loom::testing::{START_MS, Value, json};
use loom_engine::Standalone;
use loom_protocol::{Caller, Encoding, Outcome, Path, Payload, Role};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROOMS: usize = 64;
const PLAYERS_PER_ROOM: usize = 32;
const PLAYERS: usize = ROOMS * PLAYERS_PER_ROOM;
const ITEM_KINDS: usize = 80;
const ROUNDS: usize = 51;

/// A target and arguments.
type Call = (String, Value);
/// Makes a player's call, or the one that undoes it.
type Maker<'a> = &'a dyn Fn(usize, bool) -> Call;

fn room(player: usize) -> String {
    format!("/region:0/room:{}", player % ROOMS)
}

fn main() {
    let mut world = Standalone::new(loom::application::<emberfall::World>(), START_MS);
    let items = Value::from_iter((0..ITEM_KINDS).map(|kind| (format!("item{kind}"), 10)));
    run(&mut world, "open_region", &[("/".into(), json!({"region": "0", "treasury": 0}))]);
    let open = |room: usize| ("/region:0".into(), json!({"room": room.to_string()}));
    run(&mut world, "open_room", &Vec::from_iter((0..ROOMS).map(open)));
    let spawn = |player| (room(player), json!({"player": player.to_string(), "gold": 1_000_000, "items": items}));
    run(&mut world, "spawn", &Vec::from_iter((0..PLAYERS).map(spawn)));

    let at_player = |player| format!("{}/player:{player}", room(player));
    let events: [(&str, Maker<'_>); 6] = [
        ("walk", &|player, _| (at_player(player), json!({"x": player, "y": 7}))),
        ("trade", &|player, back| {
            let pair = [player, (player + ROOMS) % PLAYERS].map(|player| player.to_string());
            let (seller, buyer, item) = (&pair[usize::from(back)], &pair[usize::from(!back)], player % ITEM_KINDS);
            let item = format!("item{item}");
            (room(player), json!({"seller": seller, "buyer": buyer, "item": item, "count": 1, "price": 40}))
        }),
        ("say", &|player, _| (room(player), json!({"player": player.to_string(), "text": "x".repeat(40)}))),
        ("inspect", &|player, _| (at_player(player), json!({}))),
        ("look", &|player, _| (room(player), json!({}))),
        ("travel", &|player, back| {
            let (from, to) = (room(player + usize::from(back)), room(player + usize::from(!back)));
            ("/region:0".into(), json!({"player": player.to_string(), "from": from, "to": to}))
        }),
    ];
    let wanted = std::env::args().skip(1).find(|argument| !argument.starts_with('-'));
    for (event, make) in events.into_iter().filter(|(event, _)| wanted.as_ref().is_none_or(|wanted| wanted == event)) {
        let calls = Vec::from_iter((0..2 * PLAYERS).map(|nth| make(nth % PLAYERS, nth >= PLAYERS)));
        let mut rounds = Vec::from_iter((0..ROUNDS).map(|_| run(&mut world, event, &calls)));
        rounds.sort_by(f64::total_cmp);
        println!("{event:8} {:6.2} µs in the median round, {:6.2} in the best", rounds[ROUNDS / 2], rounds[0]);
    }
}

/// Returns the mean µs of a call.
fn run(world: &mut Standalone, event: &str, calls: &[Call]) -> f64 {
    let caller = Caller { subject: "bench".into(), role: Role::Server };
    let encode = |args: &Value| Payload { encoding: Encoding::Json, bytes: args.to_string().into_bytes() };
    let encoded: Vec<(Path, Payload)> = calls.iter().map(|(to, args)| (to.parse().unwrap(), encode(args))).collect();
    let start = Instant::now();
    for (to, args) in encoded {
        let outcome = world.call(&caller, &to, event, args);
        assert!(matches!(outcome, Outcome::Ok(..)), "{event} at {to}: {outcome:?}");
    }
    start.elapsed().as_secs_f64() * 1e6 / calls.len() as f64
}
