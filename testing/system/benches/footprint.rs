//! What a node costs while nothing happens, and what each WebSocket adds: `cargo bench -p loom-system-tests --bench footprint`.

#[allow(dead_code, reason = "shared with the tests, which use all of it")]
#[path = "../tests/node/support.rs"]
mod support;

use std::thread::sleep;
use std::time::{Duration, Instant};

use loom_protocol::Role;
use serde_json::json;
use support::Fixture;
use tungstenite::Message;

const SETTLING: Duration = Duration::from_secs(3);
const IDLING: Duration = Duration::from_secs(20);
/// One pair of addresses has fewer than 30,000 ports. The limit on open files may allow fewer still.
const MAX_SOCKETS: usize = 25_000;

fn main() {
    for (name, start) in
        [("insecure", Fixture::insecure as fn(usize) -> Fixture), ("secure", |nodes| Fixture::secure(nodes, &[]))]
    {
        idle(name, &start(5));
        sockets(name, &start(1));
    }
}

fn idle(name: &str, fixture: &Fixture) {
    sleep(SETTLING);
    let before: Vec<_> = fixture.cluster.all().map(|node| fixture.cluster.usage(node).cpu).collect();
    sleep(IDLING);
    for (node, before) in before.into_iter().enumerate() {
        let usage = fixture.cluster.usage(node);
        let (percent, megabytes) =
            (100.0 * (usage.cpu - before).div_duration_f64(IDLING), usage.memory_bytes as f64 / 1e6);
        println!("{name}, idle node {node} of 5: {percent:.2}% of a core, {megabytes:.1} MB");
    }
}

fn sockets(name: &str, fixture: &Fixture) {
    let count = (fixture.metric("loom_connection_limit") as usize - 16).min(MAX_SOCKETS);
    let (before, start) = (fixture.cluster.usage(0), Instant::now());
    let open = |number| {
        let token = fixture.keys.as_ref().map(|keys| keys.token(&format!("p{number}"), Role::Player));
        let mut socket = fixture.try_socket(0, token.as_deref()).expect("the node has room");
        socket.send(&json!({"op": "subscribe", "context": "/"}));
        socket
    };
    let mut sockets: Vec<_> = (0..count).map(open).collect();
    sockets.iter_mut().for_each(|socket| assert_eq!(socket.next().expect("it stays open")["op"], "subscribed"));
    let opening = start.elapsed();

    let (mut shouter, mut bystander) = (fixture.socket(0, "shouter"), fixture.socket(0, "bystander"));
    let (shout, start) = (shouter.prepare("/", "shout", json!({"bytes": 100})), Instant::now());
    shouter.send(&shout);
    let ping = |_| {
        let sent = Instant::now();
        bystander.raw.send(Message::Ping(Default::default())).and_then(|()| bystander.raw.read()).expect("a pong");
        sent.elapsed()
    };
    let slowest_ping = (0..200).map(ping).max().unwrap_or_default();
    sockets.iter_mut().for_each(|socket| assert_eq!(socket.next().expect("it stays open")["op"], "output"));
    let fan_out = start.elapsed();
    sleep(SETTLING);
    let settled = fixture.cluster.usage(0);
    sleep(IDLING / 2);
    let percent = 100.0 * (fixture.cluster.usage(0).cpu - settled.cpu).div_duration_f64(IDLING / 2);
    let each = settled.memory_bytes.saturating_sub(before.memory_bytes) as usize / count;
    println!(
        "{name}, {count} subscribed sockets: {each} bytes each, {percent:.2}% of a core when idle, \
         opened one by one in {opening:.1?}, one output read from all in {fan_out:.0?}, \
         during which the slowest ping took {slowest_ping:.0?}"
    );
}
