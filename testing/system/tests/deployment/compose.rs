//! The services of `deploy/compose.yaml`.

use rustix::process::Signal;
use serde_json::Value;

use crate::containers::{Container, Engine, Outsider, Spec, documents, list, text};
use crate::support::eventually;

fn service(engine: &Engine, file: &Value, name: &str) -> Spec {
    let service = &file["services"][name];
    let mount = |volume: &Value| {
        let volume = text(volume);
        let parts: Vec<_> = volume.split(':').collect();
        (parts[1].to_owned(), engine.volume(parts[0]))
    };
    Spec {
        host: name.into(),
        arguments: list(&service["command"]).iter().map(text).collect(),
        environment: serde_json::from_value(service["environment"].clone()).unwrap(),
        mounts: list(&service["volumes"]).iter().map(mount).collect(),
    }
}

#[test]
fn the_cluster_comes_up_goes_down_and_comes_up_with_its_data() {
    let file = &documents("compose.yaml")[0];
    let names: Vec<_> = list(&file["services"]["init"]["depends_on"]).iter().map(text).collect();
    let engine = Engine::new(names.clone());
    let start = |name: &str| engine.run(&service(&engine, file, name));
    let is_healthy = |name: &str| {
        let check = list(&file["services"][name]["healthcheck"]["test"]);
        let spec = Spec { arguments: check[2..].iter().map(text).collect(), ..service(&engine, file, name) };
        engine.run(&spec).succeeds()
    };
    assert!(start("keys").succeeds());
    let outsider = Outsider::new(&engine.volume("keys"), &engine.volume("keys"));

    for round in 1..=2 {
        let mut nodes: Vec<Container> = names.iter().map(|name| start(name)).collect();
        if round == 1 {
            eventually("a node to listen", || outsider.probe(&engine.address(0), "/livez"));
            assert!(!is_healthy("n0"));
        }
        let mut init = start("init");
        assert!(init.succeeds());
        assert_eq!(init.log().contains("was founded"), round == 1);
        let id = std::fs::read_to_string(engine.volume("keys").join("cluster.id")).unwrap();
        assert_eq!(outsider.status(&engine.address(0))["cluster"], id.trim());
        eventually("all to be healthy", || names.iter().all(|name| is_healthy(name)));
        assert_eq!(outsider.caller(vec![engine.address(0)]).count(), round);

        for node in &nodes {
            node.signal(Signal::TERM);
        }
        for node in &mut nodes {
            assert!(node.succeeds() && !node.log().contains("time of --drain-on-stop is up"));
        }
    }
}
