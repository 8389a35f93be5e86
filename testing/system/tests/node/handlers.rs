//! Handlers that fail, panic, abort or never return, and tasks that abort or block.

use std::time::{Duration, Instant};

use loom_protocol::Role;
use serde_json::{Value, json};

use crate::support::{Fixture, PATIENCE, Socket, code, eventually};

/// No stack has room for so many levels.
const ENDLESS: u64 = 1 << 40;

#[test]
fn a_handler_that_errs_or_panics_changes_nothing_and_the_node_lives() {
    let fixture = Fixture::insecure(1);
    let mut socket = fixture.socket(0, "c");
    assert_eq!(code(&socket.call("refuse", json!({}))), "no");
    let panics: Vec<_> = (0..500).map(|_| socket.prepare("/", "explode", json!({}))).collect();
    for reply in socket.settle_all(panics) {
        assert_eq!(code(&reply), "handler_failed");
    }
    assert_eq!(socket.count(), 1);
    eventually("the log to be written", || fixture.log(0).contains("boom"));
    let log = fixture.log(0);
    assert!(log.contains("explode at /") && log.contains("boom"), "{log}");
    assert!(log.lines().count() < 100, "{log}");
}

#[test]
fn every_handler_failed_is_counted_and_logged_and_a_flood_of_one_hides_no_other() {
    const FLOOD: u64 = 500;
    let fixture = Fixture::insecure(1);
    let mut socket = fixture.socket(0, "c");
    assert_eq!(code(&socket.call("refuse", json!({}))), "no");
    let started = std::time::Instant::now();
    let mut calls: Vec<_> = (0..FLOOD).map(|_| socket.prepare("/", "explode", json!({}))).collect();
    calls.push(socket.prepare("/", "answer", json!({"bytes": 65 << 20})));
    for reply in socket.settle_all(calls) {
        assert_eq!(code(&reply), "handler_failed");
    }

    let counts = |text: &str| -> Vec<u64> {
        let log = fixture.log(0);
        let lines = log.lines().filter(|line| line.contains("rejected with handler_failed") && line.contains(text));
        lines.filter_map(|line| line.split_once(" count=")?.1.split(' ').next()?.parse().ok()).collect()
    };
    eventually("every failure in the log", || counts("boom").iter().sum::<u64>() == FLOOD);
    assert!(counts("boom").len() as u64 <= 1 + started.elapsed().as_secs());
    assert_eq!(counts("EVENT_BYTES"), [1]);
    eventually("the count", || fixture.metric("loom_handler_failures_total") == FLOOD as f64 + 1.0);
}

#[test]
fn an_access_rule_that_panics_forbids() {
    let fixture = Fixture::secure(1, &[]);
    let mut player = fixture.player("alice");
    assert_eq!(code(&player.call("pick", json!({"number": 7}))), "forbidden");
    assert_eq!(player.call("pick", json!({"number": 0}))["ok"], 0);
}

/// Retries a call at one node after another, as a client does, until it has an outcome.
fn retry_everywhere(fixture: &Fixture, call: &Value) -> Value {
    let (mut node, mut reply) = (0, Value::Null);
    eventually("an outcome", || {
        node = (node + 1) % fixture.cluster.all().len();
        let Ok((status, body)) =
            fixture.cluster.operator().request(&fixture.cluster.address(node), "/v1/call", Some(call))
        else {
            return false;
        };
        reply = serde_json::from_str(&body).unwrap();
        !matches!(status, 429 | 503)
    });
    reply
}

#[test]
fn a_handler_that_takes_longer_than_an_election_commits_once() {
    let fixture = Fixture::secure(5, &["--handler-limit-ms", "10000"]);
    let mut socket = fixture.socket(0, "dawdler");
    let slow = socket.prepare("/", "dawdle", json!({"ms": 1500}));
    assert_eq!(retry_everywhere(&fixture, &slow)["ok"], json!({}));
}

fn check_a_hang(fixture: Fixture) {
    check_one_stop(fixture, "hang", json!({}));
}

fn check_one_stop(mut fixture: Fixture, event: &str, args: Value) {
    let hang = fixture.socket(0, "hanger").prepare("/", event, args);
    assert_eq!(code(&retry_everywhere(&fixture, &hang)), "handler_failed");
    let count = json!({"client": "counter", "seq": 1, "at": hang["at"], "to": "/", "event": "count"});
    assert_eq!(retry_everywhere(&fixture, &count)["ok"], 1, "it changed nothing");

    let stuck = |fixture: &Fixture| {
        fixture.cluster.all().filter(|&node| fixture.log(node).contains(&format!("{event} at /"))).collect::<Vec<_>>()
    };
    let [node] = stuck(&fixture)[..] else { panic!("the handler ran at {:?}", stuck(&fixture)) };
    eventually("the node to restart itself", || fixture.log(node).matches(" started ").count() == 2);
    fixture.cluster.await_health().unwrap();
    assert_eq!(stuck(&fixture), [node]);
}

#[test]
fn a_handler_that_never_returns_is_named_and_stops_only_one_node() {
    check_a_hang(Fixture::secure(5, &[]));
}

#[test]
fn a_lone_node_remembers_a_handler_that_never_returned() {
    check_a_hang(Fixture::insecure(1));
}

#[test]
fn a_handler_that_computes_for_ever_is_quarantined_like_one_that_sleeps() {
    let fixture = Fixture::insecure(1);
    let spin = fixture.socket(0, "spinner").prepare("/", "spin", json!({}));
    assert_eq!(code(&retry_everywhere(&fixture, &spin)), "handler_failed");
}

#[test]
fn a_handler_that_overflows_its_stack_is_named_and_stops_only_one_node() {
    check_one_stop(Fixture::secure(5, &[]), "descend", json!({"levels": ENDLESS}));
}

#[test]
fn a_player_stops_no_more_than_two_nodes_with_different_calls() {
    let mut fixture = Fixture::secure(1, &[]);
    let token = fixture.keys().token("eve", Role::Player);
    let starts = |fixture: &Fixture| fixture.log(0).matches(" started ").count();
    for stops in 1..=2 {
        let mut socket = fixture.try_socket(0, Some(&token)).unwrap();
        let call = socket.prepare("/", ["plunge", "petition"][stops - 1], json!({"levels": ENDLESS + 1}));
        socket.send(&call);
        eventually("the node to restart itself", || starts(&fixture) == 1 + stops);
        fixture.cluster.await_health().unwrap();
    }
    let third = json!({"to": "/", "event": "plunge", "args": {"levels": ENDLESS}});
    assert_eq!(fixture.http("POST /v1/call", Some(&token), &third.to_string()).status, 503);
    let mut socket = fixture.try_socket(0, Some(&token)).unwrap();
    for message in [json!({"op": "subscribe", "context": "/"}), json!({"op": "mirror", "id": 1, "context": "/"})] {
        socket.send(&message);
        let answer = std::iter::from_fn(|| socket.next()).find(|answer| answer["op"] != "window").unwrap();
        assert_eq!(code(&answer), "unavailable", "{message}");
    }
    assert_eq!(fixture.player("ada").call("pick", json!({"number": 0}))["ok"], 0);
    assert_eq!(starts(&fixture), 3);
}

#[test]
fn a_players_text_begins_no_line_of_the_log() {
    let fixture = Fixture::secure(1, &[]);
    let mut player = fixture.player("eve");
    assert_eq!(code(&player.call("abbreviate", json!({"text": "é\nforged by a rule\n"}))), "forbidden");
    assert_eq!(code(&player.call("abbreviate", json!({"text": "aé\nforged by a handler\n"}))), "handler_failed");
    eventually("both panics in the log", || ["by a rule", "by a handler"].iter().all(|it| fixture.log(0).contains(it)));
    assert!(!fixture.log(0).contains("\nforged"), "{}", fixture.log(0));
}

#[test]
fn a_lone_node_remembers_a_handler_whose_allocation_failed() {
    check_one_stop(Fixture::insecure(1), "allocate", json!({"bytes": 1_u64 << 60}));
}

/// To look up a name takes a thread, and none can be started after an overflow.
#[test]
fn an_overflow_stops_only_one_node_where_peers_have_host_names() {
    let fixture = Fixture::secure(3, &["--advertise", "localhost"]);
    // The threads that looked up the names for the links end when they have been idle for 10 s.
    std::thread::sleep(Duration::from_secs(15));
    check_one_stop(fixture, "descend", json!({"levels": ENDLESS}));
}

#[test]
fn a_node_restarts_itself_though_its_handler_overflowed_or_hung_while_writing_to_the_log() {
    for (event, args) in [("descend_aloud", json!({"levels": ENDLESS})), ("hang_aloud", json!({}))] {
        let fixture = Fixture::insecure(1);
        let call = fixture.socket(0, "c").prepare("/", event, args);
        assert_eq!(code(&retry_everywhere(&fixture, &call)), "handler_failed", "{event}");
    }
}

/// Each client has one call open, and no connection has more than the narrowest window. Together they take 15 s to read.
#[test]
fn calls_that_are_slow_to_read_are_answered_or_declined_within_10_s() {
    let fixture = Fixture::secure(1, &[]);
    let mut sockets = Vec::from_iter((0..10).map(|player| fixture.player(&format!("player{player}"))));
    let began = Instant::now();
    for socket in &mut sockets {
        let mut call = socket.prepare("/", "drone", json!({"ms": 50}));
        let calls = (0..30).map(|client| {
            call["client"] = client.to_string().into();
            call.clone()
        });
        socket.send(&calls.collect());
    }
    let replies = sockets.iter_mut().flat_map(|socket| replies(socket).take(30));
    let (count, took) = (replies.count(), began.elapsed());
    assert!(count == 300 && took < Duration::from_secs(10), "known-11: {count} replies after {took:?}");
}

/// The same calls, but so long that the node reads a few at a time. The others age in the socket.
#[test]
fn long_calls_that_are_slow_to_read_are_answered_or_declined_within_10_s() {
    let fixture = Fixture::secure(1, &[]);
    let mut sockets = Vec::from_iter((0..10).map(|player| fixture.player(&format!("player{player}"))));
    let began = Instant::now();
    for client in 0..30 {
        for socket in &mut sockets {
            let mut call = socket.prepare("/", "drone", json!({"ms": 50}));
            (call["client"], call["seq"]) = (client.to_string().into(), 1.into());
            call["padding"] = "x".repeat(20_000).into();
            socket.send(&call);
        }
    }
    assert_eq!(sockets.iter_mut().flat_map(|socket| replies(socket).take(30)).count(), 300);
    let took = began.elapsed();
    assert!(took < Duration::from_secs(10), "known-11: the last reply came after {took:?}");
}

/// The socket is never empty, but no call waits in it for much over half a second.
#[test]
fn a_steady_stream_of_calls_that_are_slow_to_read_is_not_declined() {
    let fixture = Fixture::secure(1, &[]);
    let mut socket = fixture.player("player");
    let (began, first_at) = (Instant::now(), socket.hello["time"].as_u64().unwrap());
    for client in 0..130 {
        let mut call = socket.prepare("/", "drone", json!({"ms": 60}));
        (call["client"], call["seq"]) = (client.to_string().into(), 1.into());
        call["at"] = (first_at + began.elapsed().as_millis() as u64).into();
        call["padding"] = "x".repeat(40_000).into();
        socket.send(&call);
        if client >= 10 {
            let reply = replies(&mut socket).next().unwrap();
            assert_eq!(reply["ok"], 60, "after {:?}: {reply}", began.elapsed());
        }
    }
}

#[test]
fn a_call_that_is_declined_for_its_wait_to_be_read_is_neither_applied_nor_overtaken() {
    let fixture = Fixture::secure(1, &[]);
    let mut sockets = Vec::from_iter((0..10).map(|player| fixture.player(&format!("player{player}"))));
    let before = sockets[0].count();
    let call = |socket: &Socket, client: &Value, seq: u64| {
        let (at, (event, args)) =
            (&socket.hello["time"], if seq == 1 { ("drone", json!({"ms": 50})) } else { ("count", json!({})) });
        json!({"op": "call", "client": client, "seq": seq, "at": at, "to": "/", "event": event, "args": args})
    };
    for socket in &mut sockets {
        let calls = (0..30).flat_map(|client| [1, 2].map(|seq| call(socket, &client.to_string().into(), seq)));
        socket.send(&calls.collect());
    }
    let is_declined = |reply: &Value| reply["error"]["taken"] == false;
    let answers = Vec::from_iter(sockets.iter_mut().map(|socket| Vec::from_iter(replies(socket).take(60))));
    let counts = || answers.iter().flatten().filter(|reply| reply["seq"] == 2);
    assert_eq!(counts().count(), 300);
    assert!(counts().any(is_declined));
    // The lane has time again, and only the gap holds these back.
    for (socket, answers) in sockets.iter_mut().zip(&answers) {
        for first in answers.iter().filter(|reply| reply["seq"] == 1 && is_declined(reply)) {
            socket.send(&call(socket, &first["client"], 3));
            assert_eq!(replies(socket).next().unwrap()["error"]["retry"], true);
        }
    }
    let applied = (fixture.player("witness").count() - before - 1) as usize;
    let (least, most) =
        (counts().filter(|it| it["ok"].is_i64()).count(), counts().filter(|it| !is_declined(it)).count());
    assert!((least..=most).contains(&applied), "{applied} were applied, and not {least} to {most}");
}

fn replies(socket: &mut Socket) -> impl Iterator<Item = Value> {
    std::iter::from_fn(|| socket.next()).filter(|message| message["op"] == "reply")
}

/// Sends a call to a lone node, and again each time that it has ended and been started anew. False if it is answered.
fn ends_its_node_twice(mut fixture: Fixture, connect: impl Fn(&Fixture) -> Socket, event: &str, args: Value) -> bool {
    let call = connect(&fixture).prepare("/", event, args);
    (0..2).all(|_| {
        let has_ended = connect(&fixture).settle(&call).is_none();
        if has_ended {
            eventually("the node to end", || !fixture.cluster.take_exits().is_empty());
            fixture.cluster.restart(0).unwrap();
        }
        has_ended
    })
}

#[test]
#[should_panic(expected = "features-7")]
fn a_handler_that_gets_its_node_killed_at_once_does_so_only_once() {
    let connect = |fixture: &Fixture| fixture.socket(0, "c");
    assert!(!ends_its_node_twice(Fixture::insecure(1), connect, "perish", json!({})), "features-7: it was run again");
}

#[test]
#[should_panic(expected = "features-7")]
fn a_handler_whose_own_thread_aborts_ends_its_node_only_once() {
    let connect = |fixture: &Fixture| fixture.socket(0, "c");
    let is_run_again = ends_its_node_twice(Fixture::insecure(1), connect, "abort_elsewhere", json!({}));
    assert!(!is_run_again, "features-7: it was run again");
}

#[cfg(target_os = "linux")]
#[test]
fn a_handler_that_is_using_up_the_memory_is_named_and_stops_only_one_node() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};

    let fixture = Fixture::secure(3, &["--handler-limit-ms", "600000"]);
    for node in fixture.cluster.all() {
        let pid = Pid::from_raw(fixture.cluster.pid(node).unwrap() as i32);
        prlimit(pid, Resource::Rss, Rlimit { current: Some(400 << 20), maximum: None }).unwrap();
    }
    check_one_stop(fixture, "gorge", json!({"mib": 1000}));
}

#[cfg(target_os = "linux")]
#[test]
fn a_modest_handler_is_not_blamed_on_a_node_that_was_short_of_memory_before() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};

    let fixture = Fixture::secure(1, &["--handler-limit-ms", "600000"]);
    let pid = Pid::from_raw(fixture.cluster.pid(0).unwrap() as i32);
    prlimit(pid, Resource::Rss, Rlimit { current: Some(1 << 20), maximum: None }).unwrap();
    let call = fixture.socket(0, "c").prepare("/", "graze", json!({"mib": 40}));
    assert_eq!(retry_everywhere(&fixture, &call)["ok"], json!({}));
}

fn lines_with(fixture: &Fixture, text: &str) -> usize {
    fixture.cluster.all().map(|node| fixture.log(node).matches(text).count()).sum()
}

const OVERFLOW: &str = "overflowed its stack";

/// What a node answers to a message on a new connection, if it is up and stays so.
fn answer_of(fixture: &Fixture, node: usize, token: &str, message: &Value) -> Option<Value> {
    let ask = || {
        let mut socket = fixture.try_socket(node, Some(token)).ok()?;
        socket.send(message);
        socket.next()
    };
    // A node that is restarting refuses connections, at which those panic.
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(ask)).ok()?
}

#[test]
fn an_access_rule_that_overflows_its_stack_ends_its_node_only_once() {
    for nodes in [1, 3] {
        let fixture = Fixture::secure(nodes, &[]);
        let token = fixture.keys().token("mallory", Role::Player);
        let call = fixture.player("mallory").prepare("/", "petition", json!({"levels": ENDLESS}));
        for node in fixture.cluster.all() {
            eventually("a refusal", || {
                answer_of(&fixture, node, &token, &call).is_some_and(|it| code(&it) == "forbidden")
            });
        }
        assert_eq!(lines_with(&fixture, OVERFLOW), 1);
        assert_eq!(fixture.player("mallory").call("petition", json!({"levels": 0}))["ok"], 0);
    }
}

/// The rule may only have been slow, and have admitted an earlier copy of the call. So that is not `forbidden`.
#[test]
fn an_access_rule_that_never_returns_stops_only_one_node() {
    const STOP: &str = "an access rule never returned";
    for nodes in [1, 3] {
        let mut fixture = Fixture::secure(nodes, &[]);
        let token = fixture.keys().token("mallory", Role::Player);
        let mut socket = fixture.player("mallory");
        let call = socket.prepare("/", "drone", json!({"ms": 3_600_000}));
        socket.send(&call);
        eventually("the node to restart itself", || fixture.log(0).matches(" started ").count() == 2);
        fixture.cluster.await_health().unwrap();
        for node in fixture.cluster.all() {
            eventually("a refusal", || {
                let answer = answer_of(&fixture, node, &token, &call);
                answer.is_some_and(|it| code(&it) == "unavailable" && it.to_string().contains("access rule"))
            });
        }
        assert_eq!(lines_with(&fixture, STOP), 1);
        assert_eq!(fixture.player("mallory").call("drone", json!({"ms": 0}))["ok"], 0);
    }
}

const WINDOW: Duration = Duration::from_secs(10);

/// Starts a cluster with that retry window, and has it apply an event.
fn after_event(nodes: usize, event: &str, args: Value) -> Fixture {
    let fixture = Fixture::secure(nodes, &["--retry-window", &WINDOW.as_secs().to_string()]);
    apply(&fixture, event, args);
    fixture
}

/// A timer may stop the node before the answer has left, and keep it away for longer than the window. So only its effect is sure.
fn apply(fixture: &Fixture, event: &str, args: Value) {
    let began = Instant::now();
    let call = fixture.socket(0, event).prepare("/", event, args);
    let reply = retry_everywhere(fixture, &call);
    let may_expire = event.ends_with("_later") && began.elapsed() > WINDOW;
    assert!(reply["ok"] == json!({}) || may_expire && code(&reply) == "expired", "{reply}");
}

/// Waits for so many stops, and sees that none follows for so long.
fn check_stops(fixture: &Fixture, sign: &str, stops: usize, time: Duration, mut meanwhile: impl FnMut()) {
    for stop in 1..=stops {
        eventually("a stop", || lines_with(fixture, sign) >= stop);
    }
    let began = Instant::now();
    while began.elapsed() < time {
        meanwhile();
        assert_eq!(lines_with(fixture, sign), stops);
        std::thread::sleep(Duration::from_millis(500));
    }
}

#[test]
fn a_timer_that_overflows_its_stack_stops_its_node_only_once() {
    let mut fixture = after_event(1, "descend_later", json!({"levels": ENDLESS}));
    check_stops(&fixture, OVERFLOW, 1, 2 * PATIENCE, || ());
    // The timer is not lost, and a start from outside gives it another try.
    fixture.cluster.kill(0);
    let _may_have_stopped_again = fixture.cluster.restart(0);
    eventually("another try", || lines_with(&fixture, OVERFLOW) == 2);
}

#[test]
fn a_timer_that_overflows_its_stack_stops_no_other_node() {
    check_stops(&after_event(3, "descend_later", json!({"levels": ENDLESS})), OVERFLOW, 1, 3 * WINDOW, || ());
}

#[test]
fn a_timer_that_never_returns_gets_only_one_more_try() {
    check_stops(&after_event(1, "hang_later", json!({})), "a handler never returned", 2, 3 * WINDOW, || ());
}

#[cfg(target_os = "linux")]
#[test]
fn a_timer_whose_allocation_failed_runs_once_there_is_memory_again() {
    use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

    let fixture = Fixture::secure(1, &["--retry-window", &WINDOW.as_secs().to_string()]);
    let pid = fixture.cluster.pid(0).unwrap();
    let set_limit = |limit| prlimit(Pid::from_raw(pid as i32), Resource::As, limit).unwrap();
    let sizes = std::fs::read_to_string(format!("/proc/{pid}/statm")).unwrap();
    let size = sizes.split(' ').next().unwrap().parse::<u64>().unwrap() * rustix::param::page_size() as u64;
    let usual = getrlimit(Resource::As);
    set_limit(Rlimit { current: Some(size + (1 << 30)), ..usual });
    apply(&fixture, "allocate_later", json!({"bytes": 2_u64 << 30}));
    eventually("a stop", || lines_with(&fixture, "memory allocation of") > 0);
    set_limit(usual);
    let question = json!({"to": "/", "event": "visits"});
    eventually("the timer's visit", || {
        let visits = fixture.cluster.operator().request(&fixture.cluster.address(0), "/v1/call", Some(&question));
        visits.is_ok_and(|(_, body)| serde_json::from_str::<Value>(&body).unwrap()["ok"] == 1)
    });
}

#[test]
fn a_view_whose_code_overflows_its_stack_stops_only_one_node_and_is_shown_once_the_value_is_gone() {
    let fixture = after_event(3, "put_up_sign", json!({"levels": ENDLESS}));
    let token = fixture.keys().token("watcher", Role::Server);
    let mirror = |node| answer_of(&fixture, node, &token, &json!({"op": "mirror", "id": 1, "context": "/"}));
    // A busy node may give up before it has the view. The first mirror that gets as far as the value must stop it.
    let came_before = |it: &Value| code(it) == "unavailable" && !it.to_string().contains("can't read a value");
    eventually("the node to stop", || mirror(0).inspect(|it| assert!(came_before(it), "{it}")).is_none());
    let check_all = || fixture.cluster.all().filter_map(mirror).for_each(|it| assert_eq!(code(&it), "unavailable"));
    check_stops(&fixture, OVERFLOW, 1, 3 * WINDOW, check_all);

    let call = fixture.socket(0, "d").prepare("/", "put_up_sign", json!({"levels": 0}));
    assert_eq!(retry_everywhere(&fixture, &call)["ok"], json!({}));
    eventually("the view", || mirror(0).is_some_and(|answer| answer["stamp"].is_string()));
}

#[test]
fn a_view_whose_code_never_returns_stops_only_one_node_and_is_shown_once_the_value_is_gone() {
    let fixture = Fixture::secure(3, &[]);
    apply(&fixture, "put_up_sign", json!({"levels": u64::MAX}));
    let token = fixture.keys().token("watcher", Role::Server);
    let request = json!({"op": "mirror", "id": 1, "context": "/"});
    let mirror = |node| answer_of(&fixture, node, &token, &request);
    let check_all = || fixture.cluster.all().filter_map(mirror).for_each(|it| assert_eq!(code(&it), "unavailable"));
    eventually("a stop", || {
        check_all();
        lines_with(&fixture, "a view's code never returned") > 0
    });
    check_stops(&fixture, "a view's code never returned", 1, WINDOW, check_all);

    let call = fixture.socket(0, "d").prepare("/", "put_up_sign", json!({"levels": 0}));
    assert_eq!(retry_everywhere(&fixture, &call)["ok"], json!({}));
    eventually("the view", || mirror(0).is_some_and(|answer| answer["stamp"].is_string()));
}

fn parked_tasks(fixture: &Fixture) -> Vec<Value> {
    let answer = fixture.cluster.operator().request(&fixture.cluster.address(0), "/v1/tasks", None);
    let answer = answer.ok().and_then(|(_, body)| serde_json::from_str::<Value>(&body).ok());
    answer.and_then(|answer| answer["tasks"].as_array().cloned()).unwrap_or_default()
}

#[test]
fn a_task_that_overflows_its_stack_stops_only_one_node_and_is_parked() {
    let mut fixture = Fixture::secure(5, &[]);
    let start = fixture.socket(0, "digger").prepare("/", "start_digging", json!({"levels": ENDLESS}));
    assert_eq!(retry_everywhere(&fixture, &start)["ok"], json!({}));
    eventually("the task to be parked", || parked_tasks(&fixture).len() == 1);
    fixture.cluster.await_health().unwrap();
    let logs: String = fixture.cluster.all().map(|node| fixture.log(node)).collect();
    assert_eq!(logs.matches("a try of a task aborted").count(), 1);
}

#[test]
fn tries_that_block_their_threads_hold_up_no_other_kind_and_are_parked_at_their_deadline() {
    let fixture = Fixture::insecure(1);
    let mut socket = fixture.socket(0, "c");
    for _ in 0..6 {
        assert_eq!(socket.call("start_blocking", json!({"ms": 3_600_000}))["ok"], json!({}));
    }
    assert_eq!(socket.call("start_digging", json!({"levels": 1}))["ok"], json!({}));
    eventually("the other task's result", || socket.call("visits", json!({}))["ok"] == 1);
    eventually("all to be parked", || parked_tasks(&fixture).len() == 6);
}
