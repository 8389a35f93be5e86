//! A secure node serves players only once its settings name its cluster, and then founds no other.

use std::fs;

use loom_local::{Access, LocalCluster, Options};
use loom_protocol::Role;
use serde_json::{Value, json};

use crate::support::{Fixture, Keys, PROGRAM, code, eventually};

/// One founded node.
fn without_an_id() -> Fixture {
    let keys = Keys::new();
    let authority = fs::read_to_string(loom_keys::authority_certificate(keys.folder.path())).unwrap();
    let access = Some(Access { authority, token: keys.token("admin", Role::Operator) });
    let flags = vec![format!("--keys={}", keys.folder.path().display())];
    let options = Options { nodes: 1, cores: 2, flags, access, allow_faults: false, ..Options::new(PROGRAM) };
    let fixture = Fixture { cluster: LocalCluster::start_unfounded(options).unwrap(), keys: Some(keys) };
    found(&fixture);
    fixture
}

fn found(fixture: &Fixture) {
    let cluster = &fixture.cluster;
    let init = || cluster.operator().request(&cluster.address(0), "/v1/init", Some(&json!({"tolerate": 0})));
    eventually("the founding", || init().is_ok_and(|(status, _)| matches!(status, 200 | 409)));
    eventually("it to catch up", || passes(fixture, "/caughtupz"));
}

fn assert_that_it_serves_only_operators(fixture: &Fixture) {
    let mut server = fixture.socket(0, "server");
    let call = server.prepare("/", "count", json!({}));
    server.send(&call);
    assert_eq!(code(&server.next().unwrap()), "unavailable");
    assert!(status(fixture)["operators_only"] == true && !passes(fixture, "/healthz"));
}

fn passes(fixture: &Fixture, check: &str) -> bool {
    fixture.cluster.operator().request(&fixture.cluster.address(0), check, None).unwrap().0 == 200
}

fn status(fixture: &Fixture) -> Value {
    fixture.cluster.operator().get(&fixture.cluster.address(0), "/v1/status").unwrap()
}

fn assert_that_it_founds_nothing_once_wiped(fixture: &mut Fixture, id: &str) {
    fixture.cluster.wipe(0).unwrap();
    fixture.cluster.power_off(0).unwrap();
    fixture.cluster.restart(0).unwrap();
    assert_that_it_founds_nothing(fixture, id);
}

fn assert_that_it_founds_nothing(fixture: &Fixture, id: &str) {
    let init =
        fixture.cluster.operator().request(&fixture.cluster.address(0), "/v1/init", Some(&json!({"tolerate": 0})));
    let (status, why) = init.unwrap();
    assert!(status == 409 && why.contains(id), "{status}: {why}");
}

#[test]
fn a_node_without_an_id_serves_only_operators_until_it_is_given_one() {
    let mut fixture = without_an_id();
    eventually("the advice", || status(&fixture)["advice"].to_string().contains("--cluster"));
    assert_eq!(status(&fixture)["operators_only"], true);
    let id = status(&fixture)["cluster"].as_str().unwrap().to_owned();
    let remedy = format!("--cluster {id}");
    assert!(status(&fixture)["advice"].to_string().contains(&remedy) && fixture.log(0).contains(&remedy));
    let mut server = fixture.socket(0, "server");
    let call = server.prepare("/", "count", json!({}));
    server.send(&call);
    assert_eq!(code(&server.next().unwrap()), "unavailable");
    let operator = fixture.keys().token("admin", Role::Operator);
    assert_eq!(fixture.try_socket(0, Some(&operator)).unwrap().count(), 1);
    assert!(!passes(&fixture, "/healthz"));

    fs::write(fixture.keys().folder.path().join("cluster.id"), format!("\u{feff}{id}\r\n")).unwrap();
    assert_eq!(server.settle(&call).unwrap()["ok"], 2);
    eventually("the advice to end", || status(&fixture)["operators_only"] == false);
    eventually("it to be healthy", || passes(&fixture, "/healthz"));
    assert_that_it_founds_nothing_once_wiped(&mut fixture, &id);
}

#[test]
fn a_wiped_node_that_has_lost_its_id_too_shows_no_player_a_second_world() {
    let mut fixture = without_an_id();
    let (first, file) = (status(&fixture)["cluster"].take(), fixture.keys().folder.path().join("cluster.id"));
    fs::write(&file, first.as_str().unwrap()).unwrap();
    eventually("it to be healthy", || passes(&fixture, "/healthz"));
    assert_eq!(fixture.socket(0, "server").count(), 1);

    fixture.cluster.wipe(0).unwrap();
    fs::remove_file(file).unwrap();
    fixture.cluster.restart(0).unwrap();
    found(&fixture);
    assert_ne!(status(&fixture)["cluster"], first);
    assert_that_it_serves_only_operators(&fixture);
    fixture.cluster.restart(0).unwrap();
    eventually("it to catch up", || passes(&fixture, "/caughtupz"));
    assert_that_it_serves_only_operators(&fixture);
}

#[test]
fn a_node_refuses_a_malformed_id_and_the_directory_of_another_cluster() {
    let mut fixture = without_an_id();
    let (id, flags) =
        (status(&fixture)["cluster"].as_str().unwrap().to_owned(), fixture.cluster.options_mut().flags.clone());
    let mut start_with = |id: &str| {
        fixture.cluster.options_mut().flags = [&flags[..], &[format!("--cluster={id}")]].concat();
        fixture.cluster.restart(0).map_err(|error| format!("{error:#}"))
    };
    assert!(start_with("production").unwrap_err().contains("16 hexadecimal digits"));
    assert!(start_with("00000000000000ff").unwrap_err().contains(&format!("belongs to the cluster {id}")));
    start_with(&id).unwrap();
    assert_eq!(fixture.socket(0, "server").count(), 1);
}

#[test]
fn a_node_that_was_refused_the_directory_of_another_cluster_still_founds_none() {
    let (mut fixture, mut other) = (Fixture::secure(1, &[]), Fixture::insecure(1));
    assert_eq!((fixture.socket(0, "server").count(), other.socket(0, "server").count()), (1, 1));
    let id = status(&fixture)["cluster"].as_str().unwrap().to_owned();
    other.cluster.terminate(0).unwrap();
    let foreign = other.cluster.copy_disk(0).unwrap();
    fixture.cluster.rewind(0, foreign).unwrap();
    let refusal = format!("{:#}", fixture.cluster.restart(0).unwrap_err());
    assert!(refusal.contains("belongs to the cluster"), "{refusal}");
    assert_that_it_founds_nothing_once_wiped(&mut fixture, &id);
}

#[test]
fn an_id_that_is_given_to_a_running_node_keeps_it_from_founding() {
    let mut fixture = without_an_id();
    let id = status(&fixture)["cluster"].as_str().unwrap().to_owned();
    fixture.cluster.wipe(0).unwrap();
    fixture.cluster.restart(0).unwrap();
    fs::write(fixture.keys().folder.path().join("cluster.id"), &id).unwrap();
    eventually("the id in the advice", || status(&fixture)["advice"].to_string().contains(&id));
    assert_that_it_founds_nothing(&fixture, &id);
}

#[test]
fn a_running_node_tells_of_an_id_that_is_not_its_clusters() {
    let fixture = Fixture::secure(1, &[]);
    fs::write(fixture.keys().folder.path().join("cluster.id"), "00000000000000ff").unwrap();
    eventually("the id in the advice", || status(&fixture)["advice"].to_string().contains("00000000000000ff"));
}

#[test]
fn a_running_node_tells_of_an_id_that_it_can_not_read() {
    let fixture = Fixture::secure(1, &[]);
    fs::write(fixture.keys().folder.path().join("cluster.id"), status(&fixture)["cluster"].to_string()).unwrap();
    eventually("advice", || status(&fixture)["advice"].to_string().contains("cluster.id is malformed"));
}

#[test]
fn a_node_that_can_not_read_its_id_founds_nothing() {
    let mut fixture = without_an_id();
    let quoted = status(&fixture)["cluster"].to_string();
    fixture.cluster.wipe(0).unwrap();
    fixture.cluster.restart(0).unwrap();
    fs::write(fixture.keys().folder.path().join("cluster.id"), quoted).unwrap();
    let init = Some(&json!({"tolerate": 0}));
    let (code, body) = fixture.cluster.operator().request(&fixture.cluster.address(0), "/v1/init", init).unwrap();
    assert!(code == 400 && body.contains("cluster.id is malformed"), "{code} {body}");
}
