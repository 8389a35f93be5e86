//! Tasks on real nodes, against a provider that speaks HTTP and whose every answer the test chooses.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use loom_local::{LocalCluster, Options};

use crate::paused::Paused;
use crate::shell::Shell;
use crate::till::{Clock, PERIOD_MS, PROVIDER};

const ADA: &str = "/player:ada";

struct Provider {
    address: String,
    requests: Receiver<Request>,
}

struct Request {
    key: String,
    gems: String,
    stream: TcpStream,
}

impl Provider {
    fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, (sender, requests)) = (listener.local_addr().unwrap().to_string(), channel());
        std::thread::spawn(move || {
            for request in listener.incoming().filter_map(|stream| Request::read(stream.ok()?)) {
                let _test_has_ended = sender.send(request);
            }
        });
        Self { address, requests }
    }

    #[track_caller]
    fn next(&self) -> Request {
        self.requests.recv_timeout(Duration::from_secs(60)).unwrap()
    }

    /// Passes over any others.
    fn next_for(&self, gems: &str) -> Request {
        std::iter::repeat_with(|| self.next()).find(|request| request.gems == gems).unwrap()
    }

    fn cluster(&self, options: Options) -> (LocalCluster, Shell) {
        let environment = vec![(crate::APPLICATION.into(), "till".into()), (PROVIDER.into(), self.address.clone())];
        let cluster = LocalCluster::start(Options { environment, ..options }).unwrap();
        let loom = Shell::of(&cluster);
        (cluster, loom)
    }

    /// Pays all that is asked, until the player has so many gems. Returns the keys.
    fn pay_until(&self, loom: &Shell, player: &str, gems: u32) -> Vec<String> {
        let mut keys = Vec::new();
        for _ in 0..600 {
            while let Ok(request) = self.requests.recv_timeout(Duration::from_millis(100)) {
                keys.push(request.key.clone());
                request.answer(200);
            }
            if loom.run(&format!("call {player} gems")).1.contains(&format!("<{gems}>")) {
                return keys;
            }
        }
        panic!("{player} never had {gems} gems: {}", loom.run(&format!("call {player} gems")).1);
    }
}

impl Request {
    fn read(stream: TcpStream) -> Option<Self> {
        let head =
            Vec::from_iter(BufReader::new(&stream).lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
        let gems = head.first()?.strip_prefix("POST /charges/")?.strip_suffix(" HTTP/1.1")?.into();
        let key = head.iter().find_map(|line| line.strip_prefix("Idempotency-Key: "))?.into();
        Some(Self { key, gems, stream })
    }

    fn answer(mut self, status: u16) {
        let response = format!("HTTP/1.1 {status} \r\nContent-Length: {}\r\n\r\n{}", self.gems.len(), self.gems);
        let _caller_may_be_dead = self.stream.write_all(response.as_bytes());
    }
}

fn join(loom: &Shell, player: &str) {
    loom.says(&format!(r#"call / join {{"player":"{player}"}}"#), "");
}

fn buy(loom: &Shell, player: &str, gems: u32) {
    loom.says(&format!(r#"call {player} buy {{"gems":{gems}}}"#), "");
}

pub(crate) fn a_payment_whose_node_is_killed_is_credited_once_and_the_clock_loses_no_period() {
    let provider = Provider::start();
    let (mut cluster, loom) = provider.cluster(Options { nodes: 5, ..Options::default() });
    join(&loom, "ada");
    loom.soon_says(&format!("move {ADA} {}", cluster.name(1)), " is on ");
    loom.says(&format!("call {ADA} wind"), "");
    buy(&loom, ADA, 100);

    // The provider has taken the money each time, and the answer finds the node dead, or the player gone.
    let first = provider.next();
    let host = cluster.host_of(ADA).unwrap();
    cluster.kill(host);
    let second = provider.next();
    let elsewhere = (0..5).find(|&node| node != host && node != cluster.host_of(ADA).unwrap()).unwrap();
    loom.soon_says(&format!("move {ADA} {}", cluster.name(elsewhere)), " is on ");
    // The second's result goes after the player, and would spare him a third try if it came first.
    let third = provider.next();
    let mut keys = vec![first.key.clone(), second.key.clone(), third.key.clone()];
    first.answer(200);
    second.answer(200);
    third.answer(200);
    keys.extend(provider.pay_until(&loom, ADA, 100));
    assert!(keys.len() >= 3 && keys.iter().all(|key| *key == keys[0]), "{keys:?}");

    // A failover can be over within a period, and the clock is to miss some.
    let host = cluster.host_of(ADA).unwrap();
    cluster.pause(host);
    std::thread::sleep(Duration::from_millis(5 * PERIOD_MS));
    cluster.kill(host);
    buy(&loom, ADA, 1);
    assert!(!provider.pay_until(&loom, ADA, 101).contains(&keys[0]));
    let clock: Clock = serde_json::from_value(loom.json(&format!("call {ADA} clock"))["ok"].take()).unwrap();
    let (told, ended) = (clock.fired + clock.missed, (clock.last_ms - clock.start_ms) / PERIOD_MS);
    assert!(clock.missed > 0 && told.abs_diff(ended) <= 1, "{clock:?}");
}

pub(crate) fn tries_are_limited_for_the_node_and_those_that_fail_are_parked_and_retried() {
    let provider = Provider::start();
    let (mut cluster, loom) = provider.cluster(Options { nodes: 1, cores: 2, ..Options::default() });
    let players = ["a", "b", "c", "d", "e", "f"];
    for player in players {
        join(&loom, player);
    }
    let shard_of = |player: &str| loom.json(&format!("where /player:{player}"))["shard"].take();
    let is_spread = || players.iter().any(|player| shard_of(player) != shard_of("a"));
    assert!((0..1000).any(|_| is_spread()), "the players stay on one shard");
    for player in players {
        buy(&loom, &format!("/player:{player}"), 1);
    }
    let running = [provider.next(), provider.next(), provider.next()];
    assert!(provider.requests.recv_timeout(Duration::from_millis(300)).is_err(), "a fourth try ran at once");
    for (request, status) in running.into_iter().zip([500, 418, 200]) {
        request.answer(status);
    }
    for player in players {
        provider.pay_until(&loom, &format!("/player:{player}"), 1);
    }
    loom.says("tasks", "No task is parked.");

    join(&loom, "ada");
    loom.soon_says(&format!("move {ADA} {}", cluster.name(0)), " is on ");
    loom.says(&format!(r#"call {ADA} buy {{"gems":10,"in_haste":true}}"#), "");
    assert_eq!(provider.next().stream.read(&mut [0]).unwrap(), 0, "a try that times out hangs up");
    loom.soon_says("tasks", "deadline");
    buy(&loom, ADA, 20);
    provider.next_for("20").answer(401);
    loom.soon_says("status", "Tasks that are parked: 2");
    loom.says("tasks", "the provider said 401");
    buy(&loom, ADA, 40);
    let unanswered = provider.next_for("40");
    let file = cluster.folder().join("backup").display().to_string();
    loom.soon_says(&format!("backup {file} --force"), "contexts");
    cluster.kill(0);

    let (_restored, loom) = provider.cluster(Options { nodes: 1, ..Options::default() });
    loom.says(&format!("restore {file}"), "Restored");
    loom.soon_says("status", "Tasks that are parked: 3");
    let tasks = loom.json("tasks")["tasks"].take();
    assert!(tasks[2]["key"] == unanswered.key && tasks[2]["why"] == "it was restored from a backup", "{tasks}");
    assert!(provider.requests.try_recv().is_err(), "a restored task was tried");
    loom.says("tasks retry --from / --task charge", "Retried: 2.");
    provider.pay_until(&loom, ADA, 60);
    let id = |place: usize| tasks[place]["id"].as_str().unwrap();
    loom.says(&format!("tasks retry {}", id(1)), "Retried: 0. Unknown");
    loom.ends_with(1, &format!("tasks discard {}", id(0)), "--yes");
    loom.says(&format!("tasks discard --yes {}", id(0)), "Discarded: 1.");
    loom.says("tasks", "No task is parked.");
}

pub(crate) fn a_parked_task_is_retried_by_the_id_that_it_had_before_its_context_changed_owner() {
    let provider = Provider::start();
    let (_cluster, loom) = provider.cluster(Options { nodes: 1, ..Options::default() });
    join(&loom, "ada");
    buy(&loom, ADA, 20);
    provider.next().answer(401);
    loom.soon_says("tasks", "the provider said 401");
    let id = loom.json("tasks")["tasks"][0]["id"].take();
    loom.says(r#"call / foster {"ward":"ada","guardian":"bob"}"#, "");
    join(&loom, "ada");
    loom.soon_says("tasks", "/player:bob/player:ada@");
    loom.says(&format!("tasks retry {}", id.as_str().unwrap()), "Retried: 1.");
    provider.pay_until(&loom, "/player:bob/player:ada", 20);
}

pub(crate) fn parked_tasks_that_are_too_large_for_one_event_are_all_retried() {
    let (_cluster, loom) = Provider::start().cluster(Options { nodes: 1, ..Options::default() });
    join(&loom, "ada");
    for _ in 0..10 {
        loom.says(&format!(r#"call {ADA} order {{"loads":7,"bytes":1000000}}"#), "");
    }
    loom.soon_says("status", "Tasks that are parked: 70");
    let parked_at = || {
        let listing = loom.json("tasks --limit 70");
        Vec::from_iter(listing["tasks"].as_array().into_iter().flatten().map(|task| task["at"].as_u64()))
    };
    let last = parked_at().into_iter().max().unwrap();
    loom.says("tasks retry --from /", "Retried");
    assert!(parked_at().iter().all(|at| *at > last), "each is under way, or has been parked anew");
}

pub(crate) fn a_retry_of_all_misses_no_task_that_goes_to_where_the_listing_has_been() {
    let provider = Provider::start();
    let (_cluster, loom) = provider.cluster(Options { nodes: 1, ..Options::default() });
    ["mia", "zoe"].into_iter().for_each(|player| join(&loom, player));
    loom.says(r#"call /player:mia order {"loads":1001,"bytes":1}"#, "");
    buy(&loom, "/player:zoe", 20);
    provider.next().answer(401);
    loom.soon_says("status", "Tasks that are parked: 1002");
    let retry = Paused::start(&loom, "tasks retry --from / --task charge", |request| request.contains("after="));
    loom.says(r#"call / foster {"ward":"zoe","guardian":"ada"}"#, "");
    let (code, said) = retry.finish();
    assert!(code == 0 && said.contains("Retried: 1."), "{said}");
}

pub(crate) fn the_node_goes_after_a_traveller_and_gives_no_orphan_to_a_namesake_unasked() {
    let provider = Provider::start();
    let (cluster, loom) = provider.cluster(Options { nodes: 1, ..Options::default() });
    let listed = || loom.json("tasks")["tasks"][0]["id"].as_str().unwrap().to_owned();
    let retry = |id: &str| {
        let body = serde_json::json!({ "ids": [id] });
        cluster.operator().post(&cluster.address(0), "/v1/tasks/retry", &body).unwrap()["found"].take()
    };
    let park = |gems: u32| {
        join(&loom, "ada");
        buy(&loom, ADA, gems);
        provider.next_for(&gems.to_string()).answer(401);
        loom.soon_says("tasks", "the provider said 401");
        listed()
    };
    let id = park(20);
    loom.says(r#"call / foster {"ward":"ada","guardian":"bob"}"#, "");
    assert_eq!(retry(&id), 1);
    provider.pay_until(&loom, "/player:bob/player:ada", 20);

    park(30);
    loom.says(r#"call / expel {"player":"ada"}"#, "");
    join(&loom, "ada");
    loom.soon_says("tasks", ".orphaned");
    assert_eq!(retry(&listed()), 0);
    loom.says(&format!("tasks retry {}", listed()), "Retried: 1.");
}
