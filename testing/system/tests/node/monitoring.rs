//! The files in `deploy/` against a real Prometheus, which scrapes real nodes under load.
//!
//! This needs `prometheus` and `promtool` on the path, and so runs only with the feature `prometheus`.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use loom_local::Port;
use loom_protocol::Role;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::{Fixture, eventually, exchange};

const NODES: usize = 3;

/// Some series, by a selector, with their values while all is well and while it is not, in `promtool`'s notation.
type Course = (&'static str, &'static str, &'static str);

const STILL: &str = "0x40";
const RISING: &str = "0+30x40";
const RISING_FAST: &str = "0+3000x40";

/// What must set each alert off. The first selector that matches a series decides, and all others keep their real values.
const CAUSES: &[(&str, &[Course])] = &[
    ("LoomNodeDown", &[("up", "1x40", "0x40")]),
    ("LoomNodeNotServing", &[("loom_serving", "1x40", "0x40")]),
    (
        "LoomRedundancyLow",
        &[("loom_cluster_tolerates", "1x40", "1x40"), ("loom_cluster_should_tolerate", "1x40", "2x40")],
    ),
    (
        "LoomCallsRefused",
        &[
            (r#"loom_replies_total{outcome="retryable"}"#, RISING, RISING_FAST),
            ("loom_replies_total", RISING_FAST, RISING),
        ],
    ),
    (
        "LoomSlowCalls",
        &[
            (r#"loom_call_duration_seconds_bucket{le=~"0\\.0.*|.*e-.*"}"#, RISING, STILL),
            ("loom_call_duration_seconds_bucket", RISING, RISING),
        ],
    ),
    ("LoomOverloaded", &[("loom_overloaded_total", STILL, RISING)]),
    ("LoomNeedsMachines", &[("loom_cluster_cores", "8x40", "8x40"), ("loom_cluster_cores_wanted", "8x40", "9x40")]),
    ("LoomElectionStorm", &[("loom_elections_total", STILL, RISING)]),
    ("LoomDiskFailing", &[("loom_disk_failures_total", STILL, RISING)]),
    ("LoomDiskFilling", &[("loom_disk_size_bytes", "100x40", "100x40"), ("loom_disk_free_bytes", "21x40", "19x40")]),
    (
        "LoomDiskBudgetFilling",
        &[("loom_disk_budget_bytes", "100x40", "100x40"), ("loom_disk_budget_left_bytes", "21x40", "19x40")],
    ),
    (
        "LoomDiskSlow",
        &[("loom_log_flushes_total", RISING_FAST, RISING), ("loom_log_flush_seconds_total", "0+1x40", "0+1x40")],
    ),
    ("LoomHandlerFailing", &[("loom_handler_failures_total", STILL, RISING)]),
    ("LoomHandlerFailing", &[("loom_handler_panics_total", STILL, RISING)]),
    ("LoomHandlerFailing", &[("loom_hung_calls", "0x40", "1x40")]),
    ("LoomContextFilling", &[("loom_context_limit_ratio", "_x40", "0.8x40")]),
    ("LoomShardsUnavailable", &[("loom_cluster_unavailable_shards", "0x40", "1x40")]),
    ("LoomShardsFull", &[("loom_cluster_full_shards", "0x40", "1x40")]),
    (
        "LoomSlowHandler",
        &[("loom_event_runs_total", RISING_FAST, RISING), ("loom_event_seconds_total", "0+1x40", "0+1x40")],
    ),
    ("LoomDeadLetters", &[("loom_dead_letters", "0x40", "1x40")]),
    ("LoomTasksParked", &[("loom_parked_tasks", "0x40", "1x40")]),
    ("LoomTimersRejected", &[("loom_timers_rejected_total", STILL, RISING)]),
    ("LoomWorkPostponed", &[("loom_postponed", "0x40", "1x40")]),
    ("LoomLogDropped", &[("loom_output_lines_dropped_total", STILL, RISING)]),
    ("LoomCertificateExpiring", &[("loom_certificates_overdue", "0x40", "1x40")]),
    ("LoomKeysStale", &[("loom_key_faults", "0x40", "1x40")]),
    ("LoomTokensRefused", &[("loom_tokens_refused_total", STILL, RISING)]),
    ("LoomSocketsRunningOut", &[("loom_connection_limit", "100x40", "100x40"), ("loom_websockets", "79x40", "81x40")]),
];

#[test]
fn the_board_shows_data_and_every_alert_can_fire() {
    let fixture = Fixture::secure(NODES, &[]);
    let prometheus = Prometheus::start(&fixture);
    fixture.socket(0, "planner").call("plan_visits", json!({"count": 76_000}));
    eventually("`LoomContextFilling` to name a real context", || {
        !prometheus.query(r#"ALERTS{alertname="LoomContextFilling",context="/",limit="TIMERS"}"#).is_empty()
    });
    // A server may call any name at a kind that does not exist, and that name becomes a label.
    let mut socket = fixture.socket(0, "stranger");
    let odd = socket.prepare("/shed:1", "say \"hi\"\\\n", json!({}));
    socket.settle(&odd);
    under_load(&fixture, || {
        eventually("a rate of counts", || {
            !prometheus.query(r#"rate(loom_event_calls_total{event="count"}[1m]) > 0"#).is_empty()
        });
        eventually("a rate of calls at every node", || {
            prometheus.query("rate(loom_call_duration_seconds_count[1m]) > 0").len() == NODES
        });
        eventually("a rate of flushes at every node", || {
            prometheus.query("rate(loom_log_flushes_total[1m]) > 0").len() == NODES
        });
    });
    check_page(&fixture);
    check_board(&prometheus);

    let alerts = prometheus.get("rules", "")["groups"][0]["rules"].take();
    let alerts = alerts.as_array().unwrap();
    check_metrics_exist(&prometheus, alerts);
    check_alerts_fire(&prometheus, alerts);

    let mut socket = fixture.socket(0, "slow");
    eventually("`LoomSlowCalls` to notice real slow calls", || {
        socket.call("dawdle", json!({"ms": 70}));
        !prometheus.query(r#"ALERTS{alertname="LoomSlowCalls"}"#).is_empty()
    });
    eventually("`LoomSlowHandler` to name their handler", || {
        socket.call("dawdle", json!({"ms": 70}));
        !prometheus.query(r#"ALERTS{alertname="LoomSlowHandler",event="dawdle"}"#).is_empty()
    });
}

/// Keeps a client calling at each node while `meanwhile` runs.
fn under_load(fixture: &Fixture, meanwhile: impl FnOnce()) {
    struct Stop<'a>(&'a AtomicBool);

    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }

    let stopped = &AtomicBool::new(false);
    std::thread::scope(|threads| {
        let _stop = Stop(stopped);
        for node in 0..NODES {
            let mut socket = fixture.socket(node, &format!("load{node}"));
            threads.spawn(move || {
                while !stopped.load(Relaxed) {
                    socket.count();
                    std::thread::sleep(std::time::Duration::from_millis(5));
                }
            });
        }
        meanwhile();
    });
}

fn check_page(fixture: &Fixture) {
    let page = fixture.http("GET /metrics", Some(&fixture.keys().token("scraper", Role::Operator)), "").body;
    promtool(&["check", "metrics"], &page);
}

fn check_board(prometheus: &Prometheus) {
    let board: Value = serde_json::from_str(&fs::read_to_string(shipped("grafana.json")).unwrap()).unwrap();
    let mut queries = Vec::new();
    collect_queries(&board, &mut queries);
    assert!(!queries.is_empty());
    for query in queries {
        let series = prometheus.query(&query.replace("$node", ".+").replace("$__rate_interval", "1m"));
        let is_number = |series: &Value| series["value"][1].as_str().unwrap().parse().is_ok_and(f64::is_finite);
        assert!(!series.is_empty() && series.iter().all(is_number), "{query} gave {series:?}");
    }
}

fn collect_queries<'a>(part: &'a Value, queries: &mut Vec<&'a str>) {
    queries.extend(part["expr"].as_str());
    for inner in ["panels", "targets"].iter().filter_map(|list| part[list].as_array()).flatten() {
        collect_queries(inner, queries);
    }
}

fn check_metrics_exist(prometheus: &Prometheus, alerts: &[Value]) {
    for alert in alerts {
        let words = alert["query"].as_str().unwrap().split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
        for name in words.filter(|word| word.starts_with("loom_") || word.starts_with("process_")) {
            assert!(!prometheus.query(name).is_empty(), "{} uses {name}, which no node has", alert["name"]);
        }
    }
}

/// Has `promtool` play each cause for twenty minutes, on series with the names and labels that were really scraped.
fn check_alerts_fire(prometheus: &Prometheus, alerts: &[Value]) {
    for alert in alerts {
        assert!(CAUSES.iter().any(|(name, _)| alert["name"] == *name), "add {} to `CAUSES`", alert["name"]);
    }
    let scraped = prometheus.query(r#"{job="loom",__name__!~"ALERTS.*"}"#);
    let mut tests = Vec::new();
    for (alert, courses) in CAUSES {
        let selected: Vec<Vec<Value>> = courses.iter().map(|(selector, ..)| prometheus.query(selector)).collect();
        assert!(selected.iter().all(|series| !series.is_empty()), "a selector of {alert} matches nothing");
        for fires in [false, true] {
            let mut inputs = Vec::new();
            for series in &scraped {
                let course = selected.iter().position(|list| list.iter().any(|it| it["metric"] == series["metric"]));
                let values = match course.map(|index| courses[index]) {
                    Some((_, well, unwell)) => if fires { unwell } else { well }.to_owned(),
                    None => format!("{}x40", series["value"][1].as_str().unwrap()),
                };
                inputs.push(json!({"series": selector_of(series), "values": values}));
            }
            let firing = format!(r#"group(ALERTS{{alertname="{alert}",alertstate="firing"}})"#);
            let expected = if fires { json!([{"labels": "{}", "value": 1}]) } else { json!([]) };
            let check = json!({"expr": firing, "eval_time": "20m", "exp_samples": expected});
            tests.push(json!({"interval": "30s", "input_series": inputs, "promql_expr_test": [check]}));
        }
    }
    // JSON is YAML too.
    let file = prometheus.folder.path().join("alerts-test.yml");
    fs::write(&file, json!({"rule_files": ["alerts.yml"], "tests": tests}).to_string()).unwrap();
    promtool(&["test", "rules", file.to_str().unwrap()], "");
}

fn selector_of(series: &Value) -> String {
    let labels = series["metric"].as_object().unwrap().iter().map(|(name, value)| format!("{name}={value}"));
    format!("{{{}}}", Vec::from_iter(labels).join(","))
}

fn shipped(file: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy").join(file)
}

fn promtool(arguments: &[&str], input: &str) {
    let mut command = Command::new("promtool");
    command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut process = command.spawn().expect("`promtool` is installed");
    process.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
    let output = process.wait_with_output().unwrap();
    let said = [output.stdout, output.stderr].concat();
    assert!(output.status.success(), "promtool {arguments:?}: {}", String::from_utf8_lossy(&said));
}

struct Prometheus {
    process: Child,
    port: Port,
    folder: TempDir,
}

impl Prometheus {
    /// Uses the shipped configuration, but with this cluster's addresses and keys, and a shorter interval.
    fn start(fixture: &Fixture) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let file = |name: &str| folder.path().join(name);
        fs::copy(shipped("alerts.yml"), file("alerts.yml")).unwrap();
        fs::copy(loom_keys::authority_certificate(fixture.keys().folder.path()), file("loom-ca.pem")).unwrap();
        fs::write(file("loom-token"), fixture.keys().token("prometheus", Role::Operator)).unwrap();

        let config = fs::read_to_string(shipped("prometheus.yml")).unwrap();
        let config = config.replace("/etc/prometheus/", "").replace("scrape_interval: 10s", "scrape_interval: 1s");
        let (config, _) = config.split_once("targets:").unwrap();
        let targets = json!(Vec::from_iter((0..NODES).map(|node| fixture.cluster.address(node))));
        let config = format!("global:\n  evaluation_interval: 1s\n{config}targets: {targets}\n");
        fs::write(file("prometheus.yml"), config).unwrap();

        let port = Port::any().unwrap();
        let mut command = Command::new("prometheus");
        command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=data", "--log.level=warn"]);
        command.arg(format!("--web.listen-address={}", port.address())).current_dir(&folder);
        let prometheus = Self { process: command.spawn().expect("`prometheus` is installed"), port, folder };
        eventually("Prometheus to start", || {
            prometheus.fetch("/-/ready").is_some_and(|response| response.starts_with("HTTP/1.0 200"))
        });
        prometheus
    }

    /// The series that an expression gives now.
    fn query(&self, expression: &str) -> Vec<Value> {
        let parameters = form_urlencoded::Serializer::new(String::new()).append_pair("query", expression).finish();
        serde_json::from_value(self.get("query", &parameters)["result"].take()).unwrap()
    }

    fn get(&self, call: &str, parameters: &str) -> Value {
        let response = self.fetch(&format!("/api/v1/{call}?{parameters}")).expect("Prometheus runs");
        let mut answer: Value = serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
        assert_eq!(answer["status"], "success", "{parameters}: {answer}");
        answer["data"].take()
    }

    fn fetch(&self, target: &str) -> Option<String> {
        let stream = Box::new(TcpStream::connect(self.port.address()).ok()?);
        String::from_utf8(exchange(stream, format!("GET {target} HTTP/1.0\r\n\r\n").as_bytes())).ok()
    }
}

impl Drop for Prometheus {
    fn drop(&mut self) {
        let _ended = self.process.kill().and_then(|()| self.process.wait());
    }
}
