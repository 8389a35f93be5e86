//! What `docs/protocol.md` says of HTTP and WebSockets, for callers that behave.

use loom_local::{LocalCluster, Options};
use serde_json::json;
use tungstenite::Message;

use crate::support::{Fixture, PROGRAM, code, eventually, exchange};

#[test]
fn http_calls_get_the_statuses_of_the_protocol() {
    let fixture = Fixture::insecure(1);
    let post = |body: &str| fixture.http("POST /v1/call", None, body);
    for expected in 1..=3 {
        let response = post(r#"{"to":"/","event":"count","args":{}}"#);
        assert_eq!((response.status, &response.json()["ok"]), (200, &json!(expected)));
    }

    let head = fixture.http("GET /healthz", None, "").head;
    let date = httpdate::parse_http_date(head.lines().find_map(|line| line.strip_prefix("date: ")).unwrap()).unwrap();
    let at = date.duration_since(std::time::UNIX_EPOCH).unwrap().as_millis() as u64;
    let call = json!({"client": "h", "seq": 1, "at": at, "to": "/", "event": "count", "args": {}}).to_string();
    assert_eq!(post(&call).body, post(&call).body, "a retry gets the first reply");

    let huge = json!({"to": "/", "event": "count", "args": {"x": "a".repeat(1 << 20)}}).to_string();
    for (body, status, expected) in [
        (r#"{"to":"/","event":"refuse"}"#, 422, "no"),
        (r#"{"to":"/vault:none","event":"tell","args":{"secret":""}}"#, 422, "no_such_context"),
        (r#"{"to":"/","event":"dance"}"#, 404, "unknown_event"),
        (r#"{"to":"/","event":"shout","args":{"bytes":"many"}}"#, 400, "bad_request"),
        (r#"{"to":"nowhere","event":"count"}"#, 400, "bad_request"),
        (r#"{"client":"h","to":"/","event":"count"}"#, 400, "bad_request"),
        (r#"{"client":"h2","seq":1,"at":5,"to":"/","event":"count"}"#, 410, "expired"),
        ("{", 400, "bad_request"),
        (&huge, 413, "too_large"),
        (&" ".repeat(9 << 20), 413, "too_large"),
    ] {
        let response = post(body);
        assert_eq!((response.status, code(&response.json())), (status, expected), "{body:.80}");
    }
    assert_eq!(fixture.socket(0, "c").count(), 5, "none of those counted");
}

#[test]
fn a_path_of_any_length_is_a_name_though_no_context_lives_at_a_very_long_one() {
    let fixture = Fixture::insecure(1);
    let mut socket = fixture.socket(0, "c");
    for segments in [2, 100, 100_000] {
        let call = socket.prepare(&"/vault:a".repeat(segments), "tell", json!({"secret": ""}));
        let reply = socket.settle(&call).unwrap();
        assert_eq!(reply["rejected"]["code"], "no_such_context", "with {segments} segments");
        assert_eq!(socket.settle(&call).unwrap()["stamp"], reply["stamp"], "a retry gets the first reply");
    }
    assert_eq!(socket.count(), 1);
}

#[test]
fn a_node_shows_its_schema_metrics_and_dashboard() {
    let fixture = Fixture::insecure(1);
    fixture.socket(0, "c").count();
    assert!(fixture.http("GET /v1/schema", None, "").body.contains("whoami"));
    eventually("the call to be counted", || fixture.metric("loom_call_duration_seconds_count") >= 1.0);
    assert_eq!(fixture.metric(r#"loom_replies_total{outcome="ok"}"#), 1.0);
    eventually("a history", || fixture.http("GET /v1/history", None, "").json()["history"][0]["p99_ms"].is_number());
    for query in ["since=yesterday", "since=-1", "since=1.5", "since=yesterday&all=true"] {
        assert_eq!(fixture.http(&format!("GET /v1/history?{query}"), None, "").status, 400, "{query}");
    }
    assert!(fixture.http("GET /", None, "").head.contains("text/html"));
    for (request, status) in
        [("GET /v1/nothing", 404), ("GET /../Cargo.toml", 404), ("GET /v1/call", 405), ("GET /v1/ws", 400)]
    {
        assert_eq!(fixture.http(request, None, "").status, status, "{request}");
    }
}

#[test]
fn an_insecure_node_answers_no_page_of_another_site() {
    let flags = vec!["--allow-sites=game.example".into()];
    let cluster = LocalCluster::start(Options { nodes: 1, flags, ..Options::new(PROGRAM) }).unwrap();
    let fixture = Fixture { cluster, keys: None };
    let upgrade = "Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==";
    for (request, headers, status) in [
        ("GET /v1/status", "Host: localhost\r\nOrigin: http://localhost:5173", "200"),
        ("GET /v1/status", "Host: localhost\r\nOrigin: https://game.example", "200"),
        ("GET /v1/status", "Host: localhost\r\nOrigin: https://other.example", "403"),
        ("GET /v1/status", "Host: other.example", "403"),
        ("POST /v1/call", "Host: localhost\r\nOrigin: null", "403"),
        ("GET /v1/ws", &format!("Host: localhost\r\nOrigin: https://other.example\r\n{upgrade}"), "403"),
    ] {
        let head = format!("{request} HTTP/1.1\r\n{headers}\r\nConnection: Upgrade, close\r\n\r\n");
        let answer = String::from_utf8(exchange(fixture.connect(0), head.as_bytes())).unwrap();
        assert_eq!(&answer[9..12], status, "{head}");
    }
}

#[test]
fn a_node_answers_pings_and_calls_before_its_cluster_is_founded() {
    let cluster = LocalCluster::start_unfounded(Options { nodes: 1, ..Options::new(PROGRAM) }).unwrap();
    let fixture = Fixture { cluster, keys: None };
    assert_eq!(fixture.http("GET /healthz", None, "").status, 503);
    let mut socket = fixture.socket(0, "c");
    assert_eq!((&socket.hello["op"], &socket.hello["node"]), (&json!("hello"), &json!("n0")));
    socket.raw.send(Message::Ping("still there?".into())).unwrap();
    assert_eq!(socket.raw.read().unwrap(), Message::Pong("still there?".into()));
    assert_eq!(fixture.http("POST /v1/call", None, r#"{"to":"/","event":"count"}"#).status, 503);
}

#[test]
fn nodes_of_several_lanes_serve_through_cuts_and_restarts() {
    let cluster = LocalCluster::start(Options { nodes: 3, cores: 3, ..Options::new(PROGRAM) }).unwrap();
    let mut fixture = Fixture { cluster, keys: None };
    let mut total = 0;
    let mut count_at = |fixture: &Fixture, node: usize| {
        // One socket for each lane.
        for _ in 0..3 {
            total += 1;
            assert_eq!(fixture.socket(node, &format!("c{total}")).count(), total);
        }
    };
    fixture.cluster.all().for_each(|node| count_at(&fixture, node));

    let host = fixture.cluster.host_of("/").unwrap();
    fixture.cluster.cut(&[host]).unwrap();
    count_at(&fixture, (host + 1) % 3);
    fixture.cluster.reconnect(&[host]).unwrap();
    count_at(&fixture, host);

    for node in fixture.cluster.all() {
        fixture.cluster.await_health().unwrap();
        assert!(fixture.cluster.terminate(node).unwrap().success());
        count_at(&fixture, (node + 1) % 3);
        fixture.cluster.restart(node).unwrap();
    }
}

#[test]
fn every_metric_has_help_under_its_own_name_and_histograms_end_at_infinity() {
    let fixture = Fixture::insecure(1);
    fixture.socket(0, "c").count();
    let page = fixture.http("GET /metrics", None, "").body;
    for sample in page.lines().filter(|line| !line.starts_with('#')) {
        let (name, rest) = sample.split_at(sample.find([' ', '{']).unwrap());
        let histogram = ["_bucket", "_sum", "_count"].iter().find_map(|part| name.strip_suffix(part));
        assert!(page.contains(&format!("# HELP {} ", histogram.unwrap_or(name))), "{name}");
        if let Some(histogram) = name.strip_suffix("_count") {
            assert!(page.contains(&format!("{histogram}_bucket{{le=\"+Inf\"}}{rest}\n")), "{histogram}");
        }
    }
}

#[test]
fn the_board_and_the_alerts_use_only_metrics_that_exist() {
    let fixture = Fixture::insecure(1);
    // Some metrics have no series until an event has run, or a context is near a limit.
    fixture.socket(0, "planner").call("plan_visits", json!({"count": 76_000}));
    eventually("a context near a limit", || fixture.metric("loom_nearly_full_contexts") > 0.0);
    let page = fixture.http("GET /metrics", None, "").body;
    let users =
        [include_str!("../../../../deploy/alerts.yml"), include_str!("../../../../deploy/grafana.json")].concat();
    let words = users.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    for name in words.filter(|word| word.starts_with("loom_") || word.starts_with("process_")) {
        assert!(page.lines().any(|line| line.split([' ', '{']).next() == Some(name)), "{name}");
    }
}

#[test]
fn a_call_without_an_id_is_told_to_retry_only_if_it_had_no_effect() {
    const COUNT: &str = r#"{"to":"/","event":"count","args":{}}"#;
    let unfounded = LocalCluster::start_unfounded(Options { nodes: 1, ..Options::new(PROGRAM) }).unwrap();
    let count = serde_json::from_str(COUNT).unwrap();
    let (status, body) = unfounded.operator().request(&unfounded.address(0), "/v1/call", Some(&count)).unwrap();
    assert!(status == 503 && body.contains(r#""retry":true"#), "{body}");

    let mut fixture = Fixture::insecure(3);
    assert_eq!(fixture.socket(0, "c").count(), 1);
    let mut answer = (503, String::new());
    // A leader that has stepped down before the call comes does not take it.
    for _ in 0..5 {
        if answer.0 == 503 {
            answer = call_during_an_outage(&mut fixture, &count);
        }
    }
    assert!(answer.0 == 200 && answer.1.contains(r#""ok":2"#), "{answer:?}");
    assert_eq!(fixture.socket(0, "d").count(), 3);
}

/// With its followers paused, the leader logs the call, and can neither commit it nor take it back until its gateway has given up.
fn call_during_an_outage(fixture: &mut Fixture, call: &serde_json::Value) -> (u16, String) {
    let mut leader = None;
    eventually("a leader", || {
        leader = fixture.cluster.host_of("/").ok();
        leader.is_some()
    });
    let followers = Vec::from_iter(fixture.cluster.all().filter(|&node| Some(node) != leader));
    let (operator, address) = (fixture.cluster.operator().clone(), fixture.cluster.address(leader.unwrap()));
    let retryable_replies = || {
        let page = operator.request(&address, "/metrics", None).unwrap().1;
        page.lines().find(|line| line.starts_with(r#"loom_replies_total{outcome="retryable"}"#)).unwrap().to_owned()
    };
    let before = retryable_replies();
    followers.iter().for_each(|&node| fixture.cluster.pause(node));
    std::thread::scope(|scope| {
        let answer = scope.spawn(|| operator.request(&address, "/v1/call", Some(call)).unwrap());
        eventually("the first copy to end without an outcome", || retryable_replies() != before);
        followers.iter().for_each(|&node| fixture.cluster.resume(node));
        answer.join().unwrap()
    })
}

#[test]
fn a_call_whose_body_does_not_arrive_whole_may_be_retried() {
    let fixture = Fixture::insecure(1);
    let mut socket = std::net::TcpStream::connect(fixture.cluster.address(0)).unwrap();
    std::io::Write::write_all(&mut socket, b"POST /v1/call HTTP/1.1\r\nHost: node\r\nContent-Length: 9\r\n\r\n{")
        .unwrap();
    socket.shutdown(std::net::Shutdown::Write).unwrap();
    let answer = String::from_utf8(exchange(crate::support::wrap(socket, None), b"")).unwrap();
    assert!(answer.starts_with("HTTP/1.1 503") && answer.contains(r#""retry":true"#), "{answer}");
}
