//! What the command and the metrics say of cost, of limits and of the past.

use loom_local::{LocalCluster, Options};
use serde_json::json;

use crate::shell::Shell;

fn arcade(nodes: usize) -> (LocalCluster, Shell) {
    let environment = vec![(crate::APPLICATION.into(), "arcade".into())];
    let cluster = LocalCluster::start(Options { nodes, environment, ..Options::default() }).unwrap();
    let loom = Shell::of(&cluster);
    for booth in ["quick", "slow"] {
        loom.says(&format!(r#"call / open {{"booth":"{booth}"}}"#), "");
    }
    (cluster, loom)
}

#[track_caller]
fn await_metrics(cluster: &LocalCluster, lines: &[&str]) {
    let page = || cluster.operator().request(&cluster.addresses()[0], "/metrics", None).unwrap().1;
    for _ in 0..600 {
        let page = page();
        if lines.iter().all(|wanted| page.lines().any(|line| line.trim_end_matches(".0") == *wanted)) {
            return;
        }
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    panic!("some of {lines:#?} are not in\n{}", page());
}

pub(crate) fn a_follow_up_by_name_counts_as_one_call_and_as_rejected_only_if_it_is() {
    let environment = vec![(crate::APPLICATION.into(), "mint".into())];
    let cluster = LocalCluster::start(Options { nodes: 1, environment, ..Options::default() }).unwrap();
    let loom = Shell::of(&cluster);
    for name in ["ada", "bob"] {
        loom.says(&format!(r#"call / sign_up {{"region":"a","name":"{name}"}}"#), "");
    }
    loom.says("call /region:a/account:bob be_proud", "");
    for to in ["ada", "ada", "ada", "bob"] {
        loom.says(&format!(r#"call /region:a/account:ada pay_named {{"to":"{to}"}}"#), "");
    }
    let sum = |metric: &str| {
        let page = cluster.operator().request(&cluster.addresses()[0], "/metrics", None).unwrap().1;
        let lines = page.lines().filter(|line| line.starts_with(metric) && line.contains(r#"event="receive""#));
        lines.map(|line| line.rsplit_once(' ').unwrap().1.parse::<f64>().unwrap()).sum::<f64>()
    };
    await_metrics(&cluster, &[r#"loom_event_calls_total{kind="account",event="receive",origin="follow_up"} 4"#]);
    assert_eq!(["loom_event_calls_total", "loom_event_rejections_total"].map(sum), [4.0, 1.0]);
}

pub(crate) fn the_context_with_a_few_slow_events_comes_first_and_each_event_is_counted() {
    let (cluster, loom) = arcade(1);
    for coins in [1, 2, 0] {
        loom.ends_with(if coins == 0 { 3 } else { 0 }, &format!(r#"call /booth:quick pay {{"coins":{coins}}}"#), "");
    }
    loom.says("call /booth:quick takings", "3");
    let counted = [
        r#"loom_event_calls_total{kind="/",event="open",origin="call"} 2"#,
        r#"loom_event_calls_total{kind="booth",event="pay",origin="call"} 3"#,
        r#"loom_event_runs_total{kind="booth",event="pay",origin="call"} 3"#,
        r#"loom_event_rejections_total{kind="booth",event="pay",origin="call"} 1"#,
        r#"loom_event_calls_total{kind="booth",event="takings",origin="query"} 1"#,
        r#"loom_event_logged_bytes_total{kind="booth",event="takings",origin="query"} 0"#,
    ];
    await_metrics(&cluster, &counted);

    // The command would call a node silent after about as long, and send a second copy, which is on record too.
    let slow = json!({"to": "/booth:slow", "event": "spin", "args": {"ms": 300}});
    cluster.operator().post(&cluster.address(0), "/v1/call", &slow).unwrap();
    loom.says("why --context /booth:slow", "The 1 slow calls on record at /booth:slow");
    assert!(loom.json("why --context /booth:slow")["slowest"]["mean_ms"].as_f64() >= Some(300.0));
    loom.says("why --context /booth:other", "No slow call at /booth:other");

    loom.says(r#"call /booth:quick switch_on {"every_ms":10,"for_ms":0}"#, "");
    loom.says(r#"call /booth:slow switch_on {"every_ms":125,"for_ms":40}"#, "");
    loom.soon_says("top --sort calls --by context --limit 1", "/booth:quick");
    loom.soon_says("top --by event --limit 1", "booth  spin   timer");
    // So far, that may be the quick booth's timer alone.
    loom.soon_says("top --limit 1", "/booth:slow");
    let top = loom.json("top");
    assert!(top["top"][0]["context"] == "/booth:slow" && top["top"][0]["event"] == "spin", "{top}");
    assert_eq!(loom.json("top /booth:quick")["top"][0]["context"], "/booth:quick");
    loom.says("top --sort bytes", "LOGGED/S");
}

pub(crate) fn a_context_near_a_limit_is_named_and_a_short_inspection_says_so() {
    let (mut cluster, loom) = arcade(1);
    loom.says(r#"call /booth:slow stock {"prizes":1000}"#, "");
    assert_eq!(loom.json("inspect booth:slow")["truncated"], json!({}));
    loom.says(r#"call /booth:slow stock {"prizes":2000}"#, "");
    assert_eq!(loom.json("inspect booth:slow")["truncated"], json!({"prizes": 1000, "winners": 200}));
    loom.says("inspect /booth:slow", "This leaves out 1000 entries of `prizes`.");

    loom.says(r#"call /booth:slow book {"from":0,"to":75000}"#, "");
    loom.says("limits", "No context is near a limit.");
    loom.says(r#"call /booth:slow book {"from":75000,"to":75001}"#, "");
    for is_restarted in [false, true] {
        if is_restarted {
            cluster.kill(0);
            cluster.restart(0).unwrap();
            loom.soon_says("call /booth:slow takings", "0\n");
        }
        loom.soon_says("status", "/booth:slow is near the limit TIMERS");
        loom.says("limits", "TIMERS  75,001  100,000");
        let named = r#"loom_context_limit_ratio{context="/booth:slow",limit="TIMERS"} 0.75001"#;
        await_metrics(&cluster, &[named, "loom_nearly_full_contexts 1"]);
    }
    loom.says(r#"call /booth:slow cancel {"ticket":"7"}"#, "");
    loom.soon_says("limits", "No context is near a limit.");
    assert_eq!(loom.json("status")["nearly_full"], json!([]));
}

pub(crate) fn a_failure_is_told_with_its_contexts_and_leaves_a_gap_in_the_history() {
    let (mut cluster, loom) = arcade(3);
    for name in ["slow", "booth:slow", "booth slow"] {
        loom.says(&format!("find {name}"), "/booth:slow");
    }
    loom.ends_with(1, "find nobody", "no context is called nobody");
    loom.ends_with(1, "find a/b", "NAME or KIND:NAME");
    loom.soon_says("--json history --seconds 1", r#""nodes":3"#);
    let before =
        loom.json("history")["history"].as_array().unwrap().iter().rfind(|it| it["nodes"] == 3).unwrap().clone();
    assert!(before["events_per_s"].is_number() && before["unknown_nodes"] == 0, "{before}");

    let host = cluster.host_of("/booth:slow").unwrap();
    cluster.kill(host);
    loom.says("call /booth:slow takings", "0");
    loom.soon_says("--json failovers", r#""subtrees":["/"]"#);
    loom.says("failovers", " ms         3  /");
    cluster.restart(host).unwrap();
    loom.soon_says("status", "3 of 3 nodes up");
    let history = loom.json("history --seconds 300");
    let after = history["history"].as_array().unwrap().iter().find(|second| second["at"] == before["at"]).unwrap();
    assert!(after["events_per_s"].is_null() && after["unknown_nodes"].as_u64() >= Some(1), "{after}");
}
