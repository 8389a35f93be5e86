//! A backup taken while events run restores to a world in which every invariant holds.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use loom_client::{Client, Session, Settings};
use loom_local::{LocalCluster, Options};
use loom_test_apps::harbor::UNLUCKY;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::shell::Shell;

const REGIONS: u64 = 2;
const ROOMS: u64 = 3;
const PLAYERS: u64 = 600;
const DOCKS: u64 = 4;

struct World {
    cluster: LocalCluster,
    loom: Shell,
    client: Client,
    runtime: Runtime,
}

impl World {
    fn start(application: &str, nodes: usize) -> Self {
        let environment = vec![(crate::APPLICATION.into(), application.into())];
        let cluster = LocalCluster::start(Options { nodes, environment, ..Options::default() }).unwrap();
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let client = runtime.block_on(Client::connect(Settings::new(cluster.addresses()))).unwrap();
        Self { loom: Shell::of(&cluster), cluster, client, runtime }
    }

    /// Sends the events all at once, and returns their results. A rejected one gives null.
    fn call_all(&self, events: impl IntoIterator<Item = (String, &'static str, Value)>) -> Vec<Value> {
        let send =
            |session: &Session, (to, event, args): (String, _, _)| session.call(&to.parse().unwrap(), event, &args);
        let session = self.client.session();
        let answers: Vec<_> = events.into_iter().map(|event| send(&session, event)).collect();
        let wait =
            |answer| self.runtime.block_on(async { tokio::time::timeout(Duration::from_secs(60), answer).await });
        answers.into_iter().map(|answer| wait(answer).unwrap().map_or(Value::Null, |done| done.value)).collect()
    }

    fn call(&self, to: &str, event: &'static str, args: Value) -> Value {
        self.call_all([(to.into(), event, args)]).remove(0)
    }

    /// Runs `work` while eight threads each keep taking `step`.
    fn under_load(&self, step: impl Fn(u64) + Sync, work: impl FnOnce() + Send) {
        let (is_done, turns) = (AtomicBool::new(false), AtomicU64::new(0));
        std::thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| {
                    while !is_done.load(Ordering::Relaxed) {
                        step(turns.fetch_add(1, Ordering::Relaxed));
                    }
                });
            }
            let worked = scope.spawn(work).join();
            is_done.store(true, Ordering::Relaxed);
            worked.unwrap();
        });
    }

    fn file(&self, name: impl std::fmt::Display) -> String {
        self.cluster.folder().join(name.to_string()).display().to_string()
    }
}

fn room(number: u64) -> String {
    format!("/region:{}/room:{}", number / ROOMS % REGIONS, number % ROOMS)
}

/// Its rooms are on all five nodes. It has 2,000 gold in treasuries, and 100 for each player.
fn emberfall() -> World {
    let world = World::start("emberfall", 5);
    let regions = (0..REGIONS).map(|r| ("/".into(), "open_region", json!({"region": r.to_string(), "treasury": 1000})));
    let rooms = (0..REGIONS * ROOMS)
        .map(|n| (format!("/region:{}", n / ROOMS), "open_room", json!({"room": (n % ROOMS).to_string()})));
    let items: serde_json::Map<_, _> = (0..80).map(|kind| (format!("item{kind}"), json!(1000))).collect();
    let players =
        (0..PLAYERS).map(|n| (room(n), "spawn", json!({"player": n.to_string(), "gold": 100, "items": items})));
    world.call_all(regions.chain(rooms).chain(players));
    (0..REGIONS * ROOMS).for_each(|n| world.loom.soon_says(&format!("move {} n{}", room(n), n % 5), " is on "));
    world
}

fn audit(world: &World, context: &str) -> Value {
    world.call(context, "audit", json!({}))
}

pub(crate) fn gold_and_players_are_conserved() {
    let world = emberfall();
    let wander = |turn: u64| {
        // Each player walks the ring of rooms, one step at each of its turns.
        let (player, from) = ((turn % PLAYERS).to_string(), turn % PLAYERS + turn / PLAYERS);
        world.call("/", "travel", json!({"player": player, "from": room(from), "to": room(from + 1)}));
        let grant = json!({"room": ((from + 1) % ROOMS).to_string(), "player": player, "gold": 1});
        world.call(&format!("/region:{}", (from + 1) / ROOMS % REGIONS), "grant", grant);
    };
    let take = |n| world.loom.says(&format!("backup {}", world.file(n)), "608 contexts");
    world.under_load(wander, || (0..3).for_each(take));

    for (n, nodes) in [1, 3, 5].into_iter().enumerate() {
        let restored = World::start("emberfall", nodes);
        restored.loom.says(&format!("restore {}", world.file(n)), "Restored / with 608 contexts");
        assert_eq!(audit(&restored, "/"), json!({"players": PLAYERS, "gold": 2000 + 100 * PLAYERS}));
        restored.loom.ends_with(3, &format!("restore {}", world.file(n)), "not_empty");
    }
}

pub(crate) fn a_subtree_comes_back_as_it_was_with_later_stamps() {
    let mut world = emberfall();
    let file = world.file("room");
    world.cluster.kill(4);
    let stamp = world.loom.json(&format!("backup {file} --context {}", room(4)))["stamp"].take();
    world.loom.ends_with(1, &format!("backup {file}"), "--force");
    world.loom.ends_with(3, &format!("backup {file} --force --context /region:9"), "no_such_context");

    let restored = World::start("emberfall", 1);
    restored.loom.says(&format!("restore {file}"), "101 contexts");
    assert_eq!(audit(&restored, "/"), json!({"players": 100, "gold": 10_000}));
    for context in [room(4), format!("{}/player:4", room(4))] {
        let [before, after] =
            [&world, &restored].map(|world| world.loom.json(&format!("inspect {context}"))["fields"].take());
        assert!(before.is_object() && before == after, "{before}\n{after}");
    }
    assert!(restored.loom.json(&format!("call {} look", room(4)))["stamp"].as_str() > stamp.as_str());
}

pub(crate) fn a_damaged_partial_or_foreign_file_changes_nothing() {
    let world = emberfall();
    let (good, bad) = (world.file("good"), world.file("bad"));
    world.loom.says(&format!("backup {good}"), "holds /");
    let whole = std::fs::read(&good).unwrap();
    let mut flipped = whole.clone();
    flipped[whole.len() - 500] ^= 1;

    let restored = World::start("emberfall", 1);
    for (bytes, why) in
        [(&whole[..whole.len() - 500], "partial"), (&flipped, "damaged"), (b"some other file", "not a backup")]
    {
        std::fs::write(&bad, bytes).unwrap();
        restored.loom.ends_with(1, &format!("restore {bad}"), why);
    }
    restored.loom.says(&format!("restore {good} --check"), "is whole");
    assert_eq!(audit(&restored, "/"), json!({"players": 0, "gold": 0}));
    World::start("harbor", 1).loom.ends_with(1, &format!("restore {good}"), "the backup is of `emberfall`");
}

pub(crate) fn long_values_and_long_listings_survive() {
    let world = World::start("vault", 1);
    world.call("/", "fill", json!({"numbers": 500_000, "drawers": 20_000}));
    let file = world.file("vault");
    world.loom.says(&format!("backup {file}"), "20,000 contexts");
    let restored = World::start("vault", 1);
    restored.loom.says(&format!("restore {file}"), "20,000 contexts");
    assert_eq!(restored.call("/", "count", json!({})), json!([500_000, 20_000]));
}

pub(crate) fn follow_ups_and_timers_in_flight_happen_once() {
    const BELLS: u64 = 3000;
    let world = World::start("harbor", 5);
    let dock = |number: u64| format!("/dock:{}", number % DOCKS);
    world.call_all((0..DOCKS).map(|n| ("/".into(), "open", json!({"dock": n.to_string()}))));
    (0..DOCKS).for_each(|n| world.loom.soon_says(&format!("move {} n{n}", dock(n)), " is on "));
    world.call("/dock:1", "launch", json!({"ship": "s"}));
    // The sixth context, after the docks and the ship, is the one in the directory that lists the ship.
    world.loom.soon_says(r#"call / loom.find {"kind":"ship","name":"s"}"#, "/dock:1/ship:s");
    let bells = json!({"first": 0, "count": BELLS, "from_ms": world.client.time(), "apart_ms": 1});
    world.call("/dock:1/ship:s", "wind", bells);
    let write = |turn: u64| {
        let to = (turn + 1 + turn / DOCKS % (DOCKS - 1)) % DOCKS;
        world.call(&dock(turn), "write", json!({"to": to.to_string(), "letters": 3}));
    };
    world.under_load(write, || {
        (0..6).for_each(|n| world.loom.says(&format!("backup {}", world.file(n)), ": 6 contexts"))
    });

    for n in 0..6 {
        // Docks are placed apart, so with three nodes they move while they are being restored.
        let restored = World::start("harbor", if n % 2 == 0 { 1 } else { 3 });
        restored.loom.says(&format!("restore {}", world.file(n)), "Restored");
        (0..DOCKS * (DOCKS - 1)).for_each(|turn| {
            let to = (turn + 1 + turn / DOCKS) % DOCKS;
            restored.call(&dock(turn), "write", json!({"to": to.to_string(), "letters": 1}));
        });
        let start = Instant::now();
        loop {
            let mail = restored.call_all((0..DOCKS).map(|n| (dock(n), "mail", json!({}))));
            let rings = restored.call("/dock:1/ship:s", "logbook", json!({}))["rings"].take();
            assert!(mail.iter().all(|mail| mail["disorder"] == 0), "{mail:?}");
            if is_all_delivered(&mail) && rings == (0..BELLS).map(|bell| json!([bell, 1])).collect::<Value>() {
                break;
            }
            assert!(start.elapsed() < Duration::from_secs(60), "{mail:?}");
            std::thread::sleep(Duration::from_millis(100));
        }
    }
}

fn is_all_delivered(mail: &[Value]) -> bool {
    let pairs = (0..mail.len()).flat_map(|from| (0..mail.len()).map(move |to| (from, to)));
    pairs.into_iter().all(|(from, to)| {
        let last = |dock: usize, what: &str, other: usize| mail[dock][what][other.to_string()].as_u64().unwrap_or(0);
        let sent = last(from, "sent", to);
        last(to, "received", from) == sent.saturating_sub(sent.is_multiple_of(UNLUCKY).into())
            && last(from, "returned", to) == sent - sent % UNLUCKY
    })
}

/// Three backups, between which a few players change. Each must be found by its time, and be what it was.
fn check_series(world: &World, place: &str, variables: &[(&str, &str)]) -> Vec<Value> {
    let json = |world: &World, arguments: String| -> Value {
        let (code, output) = world.loom.run_with(&format!("--json {arguments}"), variables);
        assert_eq!(code, 0, "`loom {arguments}` printed {output}");
        serde_json::from_str(&output).unwrap()
    };
    let player = format!("{}/player:0", room(0));
    let mut moments = Vec::new();
    for round in 1..=3 {
        let backup = json(world, format!("backup --to {place}"));
        moments.push((backup, world.loom.json(&format!("inspect {player}"))["fields"].take(), audit(world, "/")));
        assert!(world.call("/region:0", "grant", json!({"room": "0", "player": "0", "gold": 7})).is_object());
        assert!(world.call(&room(round), "despawn", json!({"player": round.to_string()})).is_object());
    }
    let written = |round: usize| moments[round].0["written_bytes"].as_u64().unwrap();
    assert!(written(1).max(written(2)) < written(0) / 10, "{:?}", [0, 1, 2].map(written));

    let time = |ms: u64| crate::date_of(std::time::UNIX_EPOCH + Duration::from_millis(ms));
    for (backup, fields, totals) in &moments {
        let at = time(backup["at"].as_u64().unwrap() + 1);
        let shown = json(world, format!("inspect {player} --from {place} --at {at}"))["fields"].take();
        assert!(shown["gold"].is_u64() && shown["items"].is_object(), "{shown}");
        assert!(shown.as_object().unwrap().iter().all(|(name, value)| fields[name] == *value), "{shown}\n{fields}");
        let restored = World::start("emberfall", 1);
        json(&restored, format!("restore {place} --at {at}"));
        assert_eq!(audit(&restored, "/"), *totals);
        assert_eq!(restored.loom.json(&format!("inspect {player}"))["fields"], *fields);
    }
    assert_eq!(json(world, format!("restore {place} --check"))["stamp"], moments[2].0["stamp"]);
    let too_early = time(moments[0].0["at"].as_u64().unwrap() - 1);
    let (code, output) = world.loom.run_with(&format!("restore {place} --check --at {too_early}"), variables);
    assert!(code == 1 && output.contains("no backup that early"), "{output}");
    moments.into_iter().map(|(backup, ..)| backup).collect()
}

pub(crate) fn a_directory_takes_only_what_is_new_and_gives_each_moment_back() {
    let world = emberfall();
    let (loom, place) = (&world.loom, world.file("backups"));
    let backups = check_series(&world, &place, &[]);
    let [first, _, last] = [0, 1, 2].map(|round| backups[round]["file"].as_str().unwrap());

    loom.says(&format!("inspect {}/player:0 items item7 --from {place}", room(0)), r#""item7": 1000"#);
    // Support brings back one player that has been deleted.
    let player = format!("{}/player:2", room(2));
    loom.ends_with(1, &format!("inspect {player} --from {place}"), "has no context");
    let at = std::time::UNIX_EPOCH + Duration::from_millis(backups[1]["at"].as_u64().unwrap());
    loom.says(&format!("restore {place} --context {player} --at {}", crate::date_of(at)), "Restored");
    assert_eq!(loom.json(&format!("inspect {player}"))["fields"]["gold"], 100);

    loom.says(&format!("restore {first} --check"), "is whole");
    loom.ends_with(1, &format!("restore {last} --check"), "only changes");
    loom.ends_with(2, &format!("restore {place} --at yesterday"), "in UTC");
    loom.ends_with(1, "backup --to gs://bucket", "s3://BUCKET/PREFIX");
    let mut damaged = std::fs::read(first).unwrap();
    damaged[20_000] ^= 1;
    std::fs::write(first, damaged).unwrap();
    loom.ends_with(1, &format!("restore {place} --check"), "damaged");
    std::fs::remove_file(first).unwrap();
    loom.ends_with(1, &format!("restore {place} --check"), "earlier");
    loom.says(&format!("backup --to {place}"), "holds /");
    loom.says(&format!("restore {place} --check"), "is whole");
}

pub(crate) fn so_does_a_bucket_of_a_real_s3_server() {
    let Some(server) = crate::s3::Server::start() else { return };
    let variables = server.variables();
    check_series(&emberfall(), "s3://backups/emberfall", &variables);

    // This one is uploaded in several parts.
    let (world, restored) = (World::start("vault", 1), World::start("vault", 1));
    world.call("/", "fill", json!({"numbers": 2_000_000, "drawers": 10}));
    let (code, output) = world.loom.run_with("--json backup --to s3://backups/vault/", &variables);
    assert!(code == 0 && serde_json::from_str::<Value>(&output).unwrap()["bytes"].as_u64() > Some(8 << 20), "{output}");
    assert_eq!(restored.loom.run_with("restore s3://backups/vault", &variables).0, 0);
    assert_eq!(restored.call("/", "count", json!({})), json!([2_000_000, 10]));

    let wrong = [&variables[..], &[("AWS_SECRET_ACCESS_KEY", "wrong")]].concat();
    let (code, output) = world.loom.run_with("backup --to s3://backups/vault", &wrong);
    assert!(code == 1 && output.contains("SignatureDoesNotMatch"), "{output}");
}
