//! Each attack of the `hostile` program, by a player and by a stranger at once; and what an offender is told.

use std::io::{Read, Write};
use std::net::SocketAddr;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use loom_local::Options;
use loom_protocol::Role;
use serde_json::{Value, json};

use crate::support::{Fixture, PATIENCE, PROGRAM, Socket, Stream, code, connect, eventually, exchange, wrap};

const PLAYER_RATE: f64 = 50.0;
const ADDRESS_RATE: f64 = 100.0;
/// A caller may be this far ahead of its rate, with its burst and its debt.
const SECONDS_AHEAD: f64 = 15.0;
/// No answer to any of these attacks is longer.
const ANSWER_BYTES: f64 = 512.0;
/// As how many messages a new connection counts.
const HANDSHAKE: f64 = 10.0;
const MEMORY: &str = "process_resident_memory_bytes";

fn launch(fixture: &Fixture, attack: &str, source: &str, token: Option<&str>) -> Child {
    let mut command = Command::new(env!("CARGO_BIN_EXE_hostile"));
    command.args(["--nodes", &fixture.cluster.address(0), "--source", source, "--attacks", attack]);
    command.args(["--event", "whoami", "--sockets", "8", "--seconds", "2"]);
    command.arg("--ca").arg(loom_keys::authority_certificate(fixture.keys().folder.path()));
    command.args(token.iter().flat_map(|token| ["--token", token]));
    command.stdout(Stdio::piped()).spawn().unwrap()
}

/// The attackers get no more than their rates and take little memory, and a server that shares the stranger's address
/// is never refused.
fn withstands(attack: &str) {
    let fixture =
        Fixture::secure(1, &[&format!("--player-rate={PLAYER_RATE}"), &format!("--address-rate={ADDRESS_RATE}")]);
    let mut bystander = fixture.socket(0, "bystander");
    for _ in 0..20 {
        bystander.call("shout", json!({"bytes": 10}));
    }
    let (memory, start) = (fixture.metric(MEMORY), Instant::now());
    let token = fixture.keys().token("mallory", Role::Player);
    let mut attackers =
        [launch(&fixture, attack, "127.0.0.2", Some(&token)), launch(&fixture, attack, "127.0.0.1", None)];
    for total in 1.. {
        let call = bystander.prepare("/", "count", json!({}));
        bystander.send(&call);
        assert_eq!(bystander.next().unwrap()["ok"], total);
        if attackers.iter_mut().all(|attacker| attacker.try_wait().unwrap().is_some()) {
            break;
        }
        std::thread::sleep(Duration::from_millis(20));
    }

    let seconds = SECONDS_AHEAD + start.elapsed().as_secs_f64();
    // What a player is refused counts against its address.
    for (attacker, rate) in attackers.into_iter().zip([PLAYER_RATE + ADDRESS_RATE, ADDRESS_RATE]) {
        let tally: Value = serde_json::from_slice(&attacker.wait_with_output().unwrap().stdout).unwrap();
        let figure = |name: &str| tally[name].as_f64().unwrap();
        assert!(figure("opened") > 0.0, "{tally}");
        assert!(figure("opened") * HANDSHAKE + figure("bytes_received") / ANSWER_BYTES < rate * seconds, "{tally}");
        // Each socket's share of the kernel's buffers is sent, though the node has not read it.
        let buffered = figure("opened") * f64::from(8 << 20);
        assert!(figure("bytes_sent") < rate * seconds * 4096.0 + buffered, "{tally}");
    }
    assert!(fixture.metric(MEMORY) - memory < 150e6);
    let was_stopped =
        fixture.metric("loom_clients_throttled_total") + fixture.metric("loom_clients_evicted_total") > 0.0;
    assert!(was_stopped || ["http-calls", "handshakes"].contains(&attack), "the attack reached no limit");
}

macro_rules! attacks {
    ($($test:ident: $attack:literal,)*) => {
        $(#[test]
        fn $test() {
            withstands($attack);
        })*
    };
}

attacks! {
    repeats_of_an_open_call_hurt_nobody_else: "repeats",
    pings_hurt_nobody_else: "pings",
    websocket_pings_hurt_nobody_else: "websocket-pings",
    empty_frames_hurt_nobody_else: "empty-frames",
    fresh_client_names_hurt_nobody_else: "fresh-names",
    refused_calls_hurt_nobody_else: "refused-calls",
    bad_frames_hurt_nobody_else: "bad-frames",
    large_messages_hurt_nobody_else: "large-messages",
    auth_messages_hurt_nobody_else: "auth",
    subscribing_over_and_over_hurts_nobody_else: "subscriptions",
    unread_replies_hurt_nobody_else: "unread-replies",
    http_calls_hurt_nobody_else: "http-calls",
    handshakes_hurt_nobody_else: "handshakes",
}

fn pings(count: usize) -> Value {
    vec![json!({"op": "ping"}); count].into()
}

/// Reads until the node closes the connection. Returns how many messages came, and the last.
fn read_to_end(socket: &mut Socket) -> (usize, Value) {
    let messages: Vec<_> = std::iter::from_fn(|| socket.next()).collect();
    (messages.len(), messages.last().cloned().unwrap_or_default())
}

#[test]
fn a_player_that_stays_over_its_rate_is_told_so_and_gains_nothing_by_connecting_again() {
    let fixture = Fixture::secure_with_cores(1, 2, &["--player-rate=20"]);
    let start = Instant::now();
    let mut sockets = [fixture.player("greedy"), fixture.player("greedy")];
    for socket in &mut sockets {
        socket.send(&pings(2000));
    }
    let mut answered = 0;
    for socket in &mut sockets {
        let (count, last) = read_to_end(socket);
        assert_eq!(code(&last), "overloaded");
        assert!(last["error"]["message"].as_str().unwrap().contains("20 messages a second"), "{last}");
        answered += count;
    }
    assert!(answered > 150, "it has its burst");
    assert!((answered as f64) < 20.0 * (11.0 + start.elapsed().as_secs_f64()), "both lanes share one rate");

    drop(sockets);
    let (token, mut again) = (fixture.keys().token("greedy", Role::Player), None);
    eventually("a new connection", || {
        again = fixture.try_socket(0, Some(&token)).ok();
        again.is_some()
    });
    let mut again = again.unwrap();
    again.send(&pings(100));
    for _ in 0..100 {
        if again.next().is_none() {
            break;
        }
        answered += 1;
    }
    assert!((answered as f64) < 20.0 * (11.0 + start.elapsed().as_secs_f64()), "it has no second burst");
}

#[test]
fn honest_players_behind_one_address_and_servers_never_wait_for_a_rate() {
    let fixture = Fixture::secure(1, &["--address-rate=20"]);
    // Together they open far more connections than their address could, and each has a failover's burst.
    for name in 0..60 {
        let token = fixture.keys().token(&format!("player{name}"), Role::Player);
        let mut player = fixture.try_socket(0, (name % 2 == 0).then_some(&token)).unwrap();
        player.send(&json!({"op": "auth", "token": token}));
        player.call("whoami", json!({}));
        let calls: Vec<_> = (0..200).map(|_| player.prepare("/", "whoami", json!({}))).collect();
        player.send(&calls.into());
        for _ in 0..200 {
            assert_eq!(code(&player.next().unwrap()), "no error");
        }
    }
    let mut server = fixture.socket(0, "server");
    server.send(&pings(20_000));
    for _ in 0..20_000 {
        assert_eq!(server.next().unwrap()["op"], "hello");
    }
    eventually("new metrics", || fixture.metric("loom_websockets") == 1.0);
    assert_eq!(fixture.metric("loom_clients_throttled_total"), 0.0);
}

#[test]
fn a_token_is_read_at_once_though_a_stranger_has_used_up_the_rate_of_its_address() {
    let fixture = Fixture::secure(1, &["--address-rate=5"]);
    let (mut honest, mut stranger) = (fixture.try_socket(0, None).unwrap(), fixture.try_socket(0, None).unwrap());
    stranger.send(&pings(3000));
    for _ in 0..20 {
        stranger.next();
    }
    honest.send(&json!({"op": "auth", "token": fixture.keys().token("honest", Role::Player)}));
    honest.send(&pings(1000));
    for _ in 0..1000 {
        assert_eq!(honest.next().unwrap()["op"], "hello");
    }
}

#[test]
fn each_repeat_in_a_large_frame_is_answered() {
    const REPEATS: usize = 30_000;
    let fixture = Fixture::insecure(1);
    let mut socket = fixture.socket(0, "c");
    socket.count();
    let call = socket.prepare("/", "count", json!({}));
    socket.send(&vec![call; REPEATS].into());
    for _ in 0..REPEATS {
        assert_eq!(socket.next().unwrap()["ok"], 2);
    }
}

/// A turn ends with a write, so if the frame were served in one, no reply could come among its pings' answers. Its calls are
/// refused by the gateway itself, so their replies wait for no disk.
#[test]
fn a_large_frame_is_served_over_many_turns_even_if_those_are_slow() {
    const PINGS_BETWEEN: usize = 10_000;
    let fixture = Fixture::secure(1, &[]);
    let (mut socket, mut dawdler) = (fixture.socket(0, "c"), fixture.socket(0, "dawdler"));
    socket.count();
    for dawdles in [0, 200] {
        for _ in 0..dawdles {
            let call = dawdler.prepare("/", "dawdle", json!({"ms": 15}));
            dawdler.send(&call);
        }
        let Value::Array(mut messages) = pings(200_000) else { unreachable!() };
        let places: Vec<_> = (0..messages.len()).step_by(PINGS_BETWEEN + 1).collect();
        for &place in &places {
            messages.insert(place, socket.prepare("/", loom_protocol::backup::OPEN, json!({})));
        }
        let count = messages.len();
        socket.send(&messages.into());
        let replies = (0..count).filter(|_| socket.next().unwrap()["op"] == "reply");
        let delays: Vec<_> = replies.zip(&places).map(|(answered, sent)| answered - sent).collect();
        assert!(delays.len() == places.len() && delays.iter().all(|&delay| delay < 5000), "{delays:?}");
    }
}

#[test]
fn repeats_of_a_call_with_a_large_result_take_no_more_than_their_callers_memory() {
    let fixture = Fixture::secure(1, &["--player-mib=8", "--server-mib=8"]);
    let memory = fixture.metric(MEMORY);
    for mut socket in [fixture.player("greedy"), fixture.socket(0, "greedy")] {
        let call = socket.prepare("/", "answer", json!({"bytes": 1_000_000}));
        socket.send(&vec![call; 500].into());
        let (count, _) = read_to_end(&mut socket);
        assert!(count < 300, "{count}");
    }
    assert!(fixture.metric(MEMORY) - memory < 150e6);
    assert_eq!(fixture.player("bystander").count(), 1);
}

#[test]
fn what_the_gateway_keeps_for_client_names_counts_against_their_subject() {
    let fixture = Fixture::secure(1, &["--player-mib=1", "--player-calls=1", "--player-rate=0"]);
    let mut socket = fixture.player("many");
    let call = socket.prepare("/", "whoami", json!({}));
    let named = |name: usize| {
        let mut call = call.clone();
        call["client"] = name.to_string().into();
        call
    };
    socket.send(&(0..5000).map(named).collect());
    let (_, last) = read_to_end(&mut socket);
    assert!(last["error"]["message"].as_str().unwrap().contains("1 MiB"), "{last}");
}

#[test]
fn unfinished_messages_count_against_their_address_over_all_lanes() {
    let fixture = Fixture::secure_with_cores(1, 2, &["--address-mib=1"]);
    let mut modest = fixture.try_socket(0, None).unwrap();
    let mut strangers: Vec<_> = (0..24).map(|_| fixture.try_socket(0, None).unwrap()).collect();
    for stranger in &mut strangers {
        let start_of_frame = [&[0x81, 0xfe, 0xff, 0xff, 0, 0, 0, 0][..], &[b' '; 60_000]].concat();
        stranger.raw.get_mut().write_all(&start_of_frame).unwrap();
    }
    modest.send(&json!({"op": "auth", "token": fixture.keys().token("modest", Role::Player)}));
    assert_eq!(modest.count(), 1);
    // The others are closed later, for want of a token.
    assert!(strangers.iter_mut().rev().any(|stranger| code(&stranger.next().unwrap()) == "overloaded"));
}

#[test]
fn old_outputs_count_against_the_rate_and_live_ones_do_not() {
    let fixture = Fixture::secure(1, &["--player-rate=10"]);
    let (mut live, mut shouter) = (fixture.player("live"), fixture.socket(0, "shouter"));
    live.subscribe("/");
    for n in 1..=60 {
        shouter.call("shout", json!({"bytes": 16_000}));
        assert_eq!(live.next().unwrap()["n"], n);
    }
    let call = json!({"to": "/", "event": "whoami"}).to_string();
    let status = |name| fixture.http("POST /v1/call", Some(&fixture.keys().token(name, Role::Player)), &call).status;
    assert_eq!(status("live"), 200);

    let mut late = fixture.player("late");
    late.send(&json!({"op": "subscribe", "context": "/", "from": 1}));
    assert_eq!(std::iter::from_fn(|| late.next()).nth(60).unwrap()["n"], 60);
    assert_eq!(status("late"), 429);
}

#[test]
fn results_count_against_the_rate_of_a_player_who_leaves_before_they_come() {
    let fixture = Fixture::secure(1, &["--player-rate=10"]);
    let mut player = fixture.player("eve");
    player.call("whoami", json!({}));
    let calls = [("drone", json!({"ms": 200})), ("answer", json!({"bytes": 900_000}))];
    let calls = calls.map(|(event, args)| player.prepare("/", event, args));
    player.send(&json!(calls));
    drop(player);
    std::thread::sleep(Duration::from_millis(500));
    let token = fixture.keys().token("eve", Role::Player);
    let status = || fixture.http("GET /v1/schema", Some(&token), "").status;
    // These requests alone stay within its burst.
    let is_refused = |_| {
        std::thread::sleep(Duration::from_millis(1000));
        status() == 429
    };
    assert!((0..3).any(is_refused));
}

#[test]
fn a_player_who_waits_for_its_rate_still_hears_from_the_node() {
    let fixture = Fixture::secure(1, &["--player-rate=10"]);
    let mut player = fixture.player("ada");
    // These get no answer, and take minutes at that rate.
    player.send(&json!(vec![json!({"op": "unmirror", "id": 1}); 2000]));
    assert!(std::iter::from_fn(|| player.raw.read().ok()).any(|frame| frame.into_data() == "[]"));
}

#[test]
fn strangers_get_no_more_handshakes_at_the_peer_port_than_their_rate() {
    const HANDSHAKES: u32 = 120;
    let fixture = Fixture::secure(1, &["--address-rate=100"]);
    let start = Instant::now();
    for _ in 0..HANDSHAKES {
        exchange(connect(&fixture.cluster.peer_address(0), None), b"this is not TLS");
    }
    assert!(f64::from(HANDSHAKES) * HANDSHAKE < 100.0 * (11.0 + start.elapsed().as_secs_f64()));
    assert_eq!(fixture.player("bystander").count(), 1);
}

#[test]
fn bytes_that_belong_to_no_request_count_against_their_address() {
    const RATE: f64 = 100.0;
    let fixture = Fixture::secure(1, &[&format!("--address-rate={RATE}")]);
    let (mut stream, start) = (fixture.connect(0), Instant::now());
    // Empty lines before a head are skipped, so that they would be in no request's size.
    let padding = "\r\n".repeat(25_000);
    for _ in 0..6 {
        stream.write_all(format!("{padding}GET /livez HTTP/1.1\r\nHost: node\r\n\r\n").as_bytes()).unwrap();
    }
    let answers = exchange(stream, b"GET /livez HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n");
    assert_eq!(String::from_utf8(answers).unwrap().matches("HTTP/1.1 200").count(), 7);
    // Each such byte counts sixteenfold, but for a few thousand in each request.
    assert!(6.0 * 45_000.0 * 16.0 / 4096.0 < RATE * (10.0 + start.elapsed().as_secs_f64()));
}

#[test]
fn unfinished_heads_count_against_their_address() {
    let fixture = Fixture::secure(1, &["--address-mib=1"]);
    let mut strangers: Vec<_> = (0..60).map(|_| fixture.connect(0)).collect();
    let head = format!("GET /livez HTTP/1.1\r\nConnection: close\r\nX: {}", "a".repeat(60_000));
    for stranger in &mut strangers {
        let _closed_already = stranger.write_all(head.as_bytes()).and_then(|()| stranger.flush());
    }
    assert_eq!(fixture.player("bystander").count(), 1);
    let answered = strangers.into_iter().filter_map(|stranger| exchange(stranger, b"\r\n\r\n").pop()).count();
    assert!(answered * head.len() < 2 << 20, "{answered} heads were kept");
}

#[test]
fn silent_strangers_at_the_peer_port_make_way_for_a_newcomer() {
    let fixture = Fixture::secure(1, &[]);
    loom_local::allow_many_sockets();
    let port: SocketAddr = fixture.cluster.peer_address(0).parse().unwrap();
    let connect_from = |host| {
        let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from(([127, 0, 0, host], 0)).into()).unwrap();
        socket.connect(&port.into()).unwrap();
        socket
    };
    let _strangers: Vec<_> = [2, 3].into_iter().cycle().take(1024).map(connect_from).collect();
    let alert = exchange(connect(&port.to_string(), None), b"this is not TLS");
    assert!(!alert.is_empty(), "the newcomer was not even read");
}

#[test]
fn the_oldest_connections_without_a_token_make_way_whatever_their_addresses_may_take() {
    let fixture = Fixture::secure(1, &["--memory-mib=64", "--address-mib=1000", "--address-rate=0"]);
    let mut strangers: Vec<_> = (0..200).map(|_| fixture.connect(0)).collect();
    let head = format!("GET /livez HTTP/1.1\r\nConnection: close\r\nX: {}", "a".repeat(60_000));
    for stranger in &mut strangers {
        let _closed_already = stranger.write_all(head.as_bytes()).and_then(|()| stranger.flush());
    }
    assert_eq!(fixture.player("bystander").count(), 1);
    assert!(exchange(strangers.remove(0), b"\r\n\r\n").is_empty(), "the oldest is closed");
    assert!(!exchange(strangers.pop().unwrap(), b"\r\n\r\n").is_empty(), "the newest is served");
}

/// A node that has room for 256 connections.
fn with_few_files() -> Fixture {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/node/few-files.sh");
    let environment = vec![("LOOM_TEST_PROGRAM".into(), PROGRAM.into())];
    Fixture::secure_with(Options { nodes: 1, cores: 1, environment, ..Options::new(script) }, &[])
}

fn connect_from(fixture: &Fixture, host: u8) -> Box<dyn Stream> {
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from(([127, 0, 0, host], 0)).into()).unwrap();
    socket.connect(&fixture.cluster.address(0).parse::<SocketAddr>().unwrap().into()).unwrap();
    wrap(socket.into(), Some(&fixture.keys().client))
}

/// A connection from this host that has sent `request` and had the start of an answer, unless it was refused.
fn answered_from(fixture: &Fixture, host: u8, request: &str) -> Option<Box<dyn Stream>> {
    let mut stream = connect_from(fixture, host);
    stream.write_all(request.as_bytes()).and_then(|()| stream.read_exact(&mut [0])).ok().map(|()| stream)
}

const PROBE: &str = "GET /livez HTTP/1.1\r\nHost: node\r\n\r\n";
const UPGRADE: &str = "GET /v1/ws HTTP/1.1\r\nHost: node\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
                       Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n";

#[test]
fn one_address_does_not_take_all_connections_of_a_node_with_few_files() {
    let fixture = with_few_files();
    let strangers = Vec::from_iter((0..300).map_while(|_| answered_from(&fixture, 2, UPGRADE)));
    assert!(answered_from(&fixture, 3, PROBE).is_some(), "it is refused beside {} strangers", strangers.len());
}

#[test]
fn idle_strangers_of_many_addresses_make_way_on_a_node_with_few_files() {
    let fixture = with_few_files();
    let strangers = Vec::from_iter((0..300).filter_map(|n| answered_from(&fixture, (2 + n % 100) as u8, PROBE)));
    assert!(answered_from(&fixture, 200, PROBE).is_some(), "it is refused beside {} strangers", strangers.len());
}

#[test]
fn websockets_without_a_token_of_many_addresses_keep_no_health_check_out() {
    let (fixture, start, mut strangers) = (with_few_files(), Instant::now(), std::collections::VecDeque::new());
    for host in (2..100).cycle().take_while(|_| start.elapsed() < PATIENCE) {
        match answered_from(&fixture, host, UPGRADE) {
            Some(stranger) => strangers.push_front(stranger),
            None => assert!(answered_from(&fixture, 200, PROBE).is_some(), "known-3: a health check is refused"),
        }
        strangers.truncate(300);
    }
}

#[test]
fn websockets_without_a_token_keep_no_health_check_out_while_their_lane_is_busy() {
    let fixture = with_few_files();
    let mut player = fixture.player("player");
    player.count();
    let call = player.prepare("/", "drone", json!({"ms": 900}));
    player.send(&call);
    let _strangers = Vec::from_iter((0..300).map_while(|n| answered_from(&fixture, (2 + n % 100) as u8, UPGRADE)));
    assert!(answered_from(&fixture, 200, PROBE).is_some());
}

#[test]
fn websockets_without_a_token_make_way_for_a_player_and_take_the_place_of_none() {
    let fixture = with_few_files();
    let mut earlier = fixture.try_socket(0, None).unwrap();
    earlier.send(&json!({"op": "auth", "token": fixture.keys().token("earlier", Role::Player)}));
    assert_eq!(earlier.count(), 1);
    let _strangers = Vec::from_iter((0..300).filter_map(|n| answered_from(&fixture, (2 + n % 100) as u8, UPGRADE)));
    assert_eq!((fixture.player("later").count(), earlier.count()), (2, 3));
}

/// The head of a player's call over HTTP, with more `headers`.
fn head_of_call(fixture: &Fixture, player: &str, headers: &str) -> String {
    let token = fixture.keys().token(player, Role::Player);
    format!("POST /v1/call HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n{headers}\r\n\r\n")
}

/// A call that is filled up with spaces.
fn body_of_call(bytes: usize) -> String {
    let call = json!({"to": "/", "event": "whoami", "args": {}}).to_string();
    " ".repeat(bytes - call.len()) + &call
}

fn count_of(status: u16, answers: &[u8]) -> usize {
    String::from_utf8_lossy(answers).matches(&format!("HTTP/1.1 {status}")).count()
}

#[test]
fn a_body_in_small_chunks_is_not_taken_for_padding() {
    let fixture = Fixture::secure(1, &[]);
    let mut stream = fixture.connect(0);
    let head = head_of_call(&fixture, "ann", "Connection: close\r\nTransfer-Encoding: chunked");
    stream.write_all(head.as_bytes()).unwrap();
    // Each is a TLS record of its own, as when a client sends JSON while it writes it.
    for byte in body_of_call(20_000).chars() {
        let _closed_already = stream.write_all(format!("1\r\n{byte}\r\n").as_bytes());
    }
    assert_eq!(count_of(200, &exchange(stream, b"0\r\n\r\n")), 1);
}

#[test]
fn pipelined_calls_cost_what_they_would_one_by_one() {
    const CALLS: usize = 100;
    const BYTES: usize = 30_000;
    // The calls take less than half of its burst.
    let fixture = Fixture::secure(1, &["--player-rate=300"]);
    let call = head_of_call(&fixture, "ann", &format!("Content-Length: {BYTES}")) + &body_of_call(BYTES);
    let calls = call.repeat(CALLS) + "GET /no-such-page HTTP/1.1\r\nConnection: close\r\n\r\n";
    assert_eq!(count_of(200, &exchange(fixture.connect(0), calls.as_bytes())), CALLS);
}

#[test]
fn long_heads_with_a_token_leave_nothing_on_their_address() {
    let fixture = Fixture::secure(1, &["--address-mib=1"]);
    let headers = format!("Cookie: {}\r\nContent-Length: 100", "a".repeat(12_000));
    let mut kept_open = Vec::new();
    for player in 0..60 {
        let (mut stream, mut status) = (fixture.connect(0), [0; 12]);
        let call = head_of_call(&fixture, &format!("p{player}"), &headers) + &body_of_call(100);
        let answer = stream.write_all(call.as_bytes()).and_then(|()| stream.read_exact(&mut status));
        assert!(answer.is_ok(), "player {player} was cut off");
        kept_open.push(stream);
    }
}

#[test]
fn a_players_bodies_count_against_its_memory() {
    let fixture = Fixture::secure(1, &["--player-mib=1"]);
    let token = fixture.keys().token("ann", Role::Player);
    let status = |bytes| fixture.http("POST /v1/call", Some(&token), &body_of_call(bytes)).status;
    assert_eq!([2 << 20, 600_000, 600_000].map(status), [429, 200, 200]);
}

/// Sends a player's call over HTTP, and reads nothing.
fn begin_call(fixture: &Fixture, player: &str, body: &str) -> Box<dyn Stream> {
    let mut stream = fixture.connect(0);
    let head = head_of_call(fixture, player, &format!("Connection: close\r\nContent-Length: {}", body.len()));
    stream.write_all((head + body).as_bytes()).and_then(|()| stream.flush()).unwrap();
    stream
}

#[test]
fn a_players_unread_replies_count_against_its_memory() {
    let fixture = Fixture::secure(1, &["--player-mib=4", "--player-rate=0", "--handler-limit-ms=20000"]);
    let at = fixture.player("ann").hello["time"].clone();
    let call = |seq: u64| {
        json!({"client": "c", "seq": seq, "at": at, "to": "/", "event": "answer", "args": {"bytes": 20 << 20}})
            .to_string()
    };
    // Returns with the rest of the reply unread, which is more than the sockets hold.
    let begin_reply = |player, seq| {
        let (mut stream, mut start) = (begin_call(&fixture, player, &call(seq)), [0; 12]);
        stream.read_exact(&mut start).unwrap();
        (count_of(200, &start) == 1).then_some(stream)
    };
    let mut unread = None;
    eventually("a reply that is larger than the limit", || {
        unread = begin_reply("ann", 1);
        unread.is_some()
    });
    assert!(begin_reply("ann", 2).is_none(), "a second one waits in the node's memory");
    eventually("another player's reply", || begin_reply("bob", 1).is_some());
    assert!(exchange(unread.unwrap(), b"").len() > 20 << 20);
    eventually("the second, once the first is read", || begin_reply("ann", 2).is_some());
}

#[test]
fn a_call_without_an_id_waits_until_its_caller_has_memory_for_the_reply() {
    let fixture = Fixture::secure(1, &["--player-mib=4", "--player-rate=0", "--handler-limit-ms=20000"]);
    let call = |bytes: u64| json!({"to": "/", "event": "answer", "args": {"bytes": bytes}}).to_string();
    let mut unread = None;
    eventually("a reply that is larger than the limit", || {
        let (mut stream, mut start) = (begin_call(&fixture, "ann", &call(20 << 20)), [0; 12]);
        unread = (stream.read_exact(&mut start).is_ok() && count_of(200, &start) == 1).then_some(stream);
        unread.is_some()
    });
    let results = || fixture.metric(r#"loom_replies_total{outcome="ok"}"#);
    eventually("the first result to be counted", || results() > 0.0);
    let (before, second) = (results(), begin_call(&fixture, "ann", &call(100_000)));
    eventually("the second to be applied", || results() > before);
    exchange(unread.unwrap(), b"");
    assert_eq!(count_of(200, &exchange(second, b"")), 1);
}

/// With two of three nodes paused, no call has an outcome.
#[test]
fn a_players_open_calls_count_against_its_limits_until_they_end() {
    let mut fixture = Fixture::secure(3, &["--player-mib=1", "--player-connections=4", "--player-rate=0"]);
    let at = fixture.player("cyd").hello["time"].clone();
    [1, 2].into_iter().for_each(|node| fixture.cluster.pause(node));
    // Without an id, it would be answered only once the nodes were back.
    let call = |client: u8| json!({"client": client.to_string(), "seq": 1, "at": at, "to": "/", "event": "whoami"});
    let begin = |client| begin_call(&fixture, "ann", &(" ".repeat(600_000) + &call(client).to_string()));
    let open: Vec<_> = (0..3).map(begin).collect();
    assert!(open.into_iter().map(|stream| count_of(429, &exchange(stream, b""))).sum::<usize>() > 0);

    let (token, mut retried) = (fixture.keys().token("bob", Role::Player), Vec::new());
    eventually("calls that the node retries to use up the player's connections", || {
        retried.push(begin_call(&fixture, "bob", &body_of_call(100)));
        fixture.http("GET /v1/schema", Some(&token), "").status == 429
    });
    drop(retried);
    eventually("the node to stop retrying them", || {
        Vec::from_iter((0..4).map(|_| fixture.try_socket(0, Some(&token)))).iter().all(Result::is_ok)
    });
}

/// With the lane stuck in a handler, each call stays open for seconds.
#[test]
fn a_players_open_calls_count_against_its_connections_even_if_it_hangs_up() {
    let fixture = Fixture::secure(1, &["--player-connections=4", "--player-rate=0", "--handler-limit-ms=600000"]);
    let mut socket = fixture.socket(0, "hanging");
    assert_eq!(socket.count(), 1);
    let call = socket.prepare("/", "dawdle", json!({"ms": 300_000}));
    socket.send(&call);

    let token = fixture.keys().token("bob", Role::Player);
    eventually("calls that were abandoned to use up the player's connections", || {
        let _closed_after_the_next_request = begin_call(&fixture, "bob", &body_of_call(100));
        fixture.http("GET /v1/schema", Some(&token), "").status == 429
    });
}

#[test]
fn the_body_of_a_call_without_an_id_does_not_keep_its_reply_out() {
    let fixture = Fixture::secure(1, &["--player-mib=1", "--player-rate=0"]);
    let call = json!({"to": "/", "event": "answer", "args": {"bytes": 100_000}}).to_string();
    let body = " ".repeat((1 << 20) - call.len()) + &call;
    assert_eq!(count_of(200, &exchange(begin_call(&fixture, "ann", &body), b"")), 1);
}

#[test]
#[should_panic(expected = "K44")]
fn the_time_that_a_players_calls_take_counts_against_its_rate() {
    let fixture = Fixture::secure(1, &["--handler-limit-ms=20000"]);
    let mut player = fixture.player("ann");
    (0..10).for_each(|_| _ = player.call("drone", json!({"ms": 200})));
    assert!(fixture.metric("loom_clients_throttled_total") > 0.0, "K44: it has had a whole core for 2 s");
}

#[test]
#[should_panic(expected = "K43")]
fn a_node_holds_no_reply_that_is_beyond_its_callers_memory() {
    let fixture = Fixture::secure(1, &["--player-mib=1", "--player-rate=0", "--handler-limit-ms=20000"]);
    let call = json!({"to": "/", "event": "answer", "args": {"bytes": 3 << 20}}).to_string();
    let (token, mut head) = (fixture.keys().token("ann", Role::Player), None);
    eventually("an answer", || {
        head = Some(fixture.http("POST /v1/call", Some(&token), &call)).filter(|it| it.status == 200).map(|it| it.head);
        head.is_some()
    });
    // A body that is made while it is sent has no length.
    assert!(!head.unwrap().contains("content-length"), "K43: the node has held all 3 MiB at once");
}
