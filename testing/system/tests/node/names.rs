//! Trouble with names costs nodes a little time, and is told to the operator. `names.c` stands in for the name server.
#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::fs::{self, File};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::{Child, Command};

use loom_local::Operator;
use serde_json::{Value, json};
use socket2::{Domain, Socket, Type};
use tempfile::TempDir;

use crate::support::{PROGRAM, eventually};

/// Three nodes, each at a loopback address of its own, which know each other only by name.
struct Named {
    folder: TempDir,
    /// The first three bytes of their addresses, which no other test has.
    network: String,
    nodes: [Option<Child>; 3],
    operator: Operator,
}

const CLIENT_PORT: u16 = 17700;
const PEER_PORT: u16 = 17800;
const ALL_SEEDS: &str = "n0.test:17800, n1.test:17800, n2.test:17800";

impl Named {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/node/names.c");
        let library = folder.path().join("names.so");
        assert!(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(library).status().unwrap().success());
        let network = format!("127.{}.{}", rand::random_range(1..255), rand::random_range(0..255));
        let named = Self { folder, network, nodes: Default::default(), operator: Operator::new(None).unwrap() };
        (0..3).for_each(|node| named.publish(&format!("n{node}.test"), &[node]));
        named
    }

    fn host(&self, number: usize) -> String {
        format!("{}.{}", self.network, number + 1)
    }

    fn publish(&self, name: &str, hosts: &[usize]) {
        let addresses: Vec<_> = hosts.iter().map(|&host| self.host(host)).collect();
        fs::write(self.folder.path().join(name), addresses.join("\n")).unwrap();
    }

    fn start(&mut self, node: usize, seeds: &str) {
        self.stop(node);
        let (name, folder) = (format!("n{node}"), self.folder.path());
        let mut command = Command::new(PROGRAM);
        command.args(["node", "--insecure", "--cores=1", "--name", &name, "--machine", &name, "--seeds", seeds]);
        command.arg(format!("--listen={}:{CLIENT_PORT}", self.host(node)));
        command.arg(format!("--peer-listen={}:{PEER_PORT}", self.host(node)));
        command.arg(format!("--advertise={name}.test")).arg("--data").arg(folder.join(&name));
        command.env("LOOM_WITNESS_DIR", folder.join(format!("{name}.guard")));
        command.env("LD_PRELOAD", folder.join("names.so")).env("NAMES", folder);
        let log = File::options().create(true).append(true).open(folder.join(format!("{name}.log"))).unwrap();
        self.nodes[node] = Some(command.stderr(log).spawn().unwrap());
    }

    fn stop(&mut self, node: usize) {
        if let Some(mut child) = self.nodes[node].take() {
            child.kill().unwrap();
            child.wait().unwrap();
        }
    }

    fn ask(&self, node: usize, path: &str, body: Option<&Value>) -> Option<(u16, String)> {
        self.operator.request(&format!("{}:{CLIENT_PORT}", self.host(node)), path, body).ok()
    }

    fn status(&self, node: usize) -> Value {
        self.ask(node, "/v1/status", None).and_then(|(_, text)| serde_json::from_str(&text).ok()).unwrap_or_default()
    }

    fn found(&mut self, seeds: &str) {
        (0..3).for_each(|node| self.start(node, seeds));
        self.found_as_started();
    }

    fn found_as_started(&self) {
        eventually("the nodes to meet", || self.status(0)["nodes"].as_array().is_some_and(|nodes| nodes.len() == 3));
        let init = || self.ask(0, "/v1/init", Some(&json!({"tolerate": 1})));
        eventually("the founding", || init().is_some_and(|(status, _)| matches!(status, 200 | 409)));
        self.await_health();
    }

    fn await_health(&self) {
        for node in 0..3 {
            eventually("every replica", || self.ask(node, "/readyz", None).is_some_and(|(status, _)| status == 200));
        }
    }

    fn log(&self, node: usize) -> String {
        fs::read_to_string(self.folder.path().join(format!("n{node}.log"))).unwrap()
    }
}

impl Drop for Named {
    fn drop(&mut self) {
        (0..3).for_each(|node| self.stop(node));
    }
}

#[test]
fn nodes_meet_though_each_look_up_is_slow_and_each_first_address_is_dead() {
    let mut named = Named::new();
    let dead: SocketAddr = format!("{}:{PEER_PORT}", named.host(9)).parse().unwrap();
    // A listener whose queue is full drops further attempts without a word.
    let hole = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    hole.bind(&dead.into()).and_then(|()| hole.listen(0)).unwrap();
    let _filler = TcpStream::connect(dead).unwrap();
    (0..3).for_each(|node| named.publish(&format!("n{node}.test"), &[9, node]));
    fs::write(named.folder.path().join("slow"), "3").unwrap();
    named.found(&ALL_SEEDS.replace(' ', ""));
}

#[test]
fn one_name_is_the_seed_for_all_though_at_first_it_leads_each_node_only_to_itself() {
    let mut named = Named::new();
    for node in 0..3 {
        named.publish(&format!("all{node}.test"), &[node]);
        named.start(node, &format!("all{node}.test:{PEER_PORT}"));
        eventually("the node to answer", || !named.status(node).is_null());
    }
    (0..3).for_each(|node| named.publish(&format!("all{node}.test"), &[node, 0, 1, 2]));
    named.found_as_started();
}

#[test]
fn all_nodes_restart_while_the_name_server_is_down() {
    let mut named = Named::new();
    named.found(ALL_SEEDS);
    for node in 0..3 {
        let saved = || fs::read_to_string(named.folder.path().join(format!("n{node}/addresses.json")));
        eventually("the addresses to be saved", || {
            (0..3).all(|to| saved().is_ok_and(|it| it.contains(&named.host(to))))
        });
    }
    named.publish("down", &[]);
    (0..3).for_each(|node| named.stop(node));
    (0..3).for_each(|node| named.start(node, ALL_SEEDS));
    named.await_health();
}

#[test]
fn the_log_and_status_name_each_address_that_can_not_be_reached_and_say_why() {
    let mut named = Named::new();
    let _mute = TcpListener::bind((named.host(2), PEER_PORT)).unwrap();
    named.start(0, "typo.test:17800,n1.test:17800,n2.test:17800");
    let expected = [("typo.test", "does not resolve"), ("n1.test", "refused"), ("n2.test", "does not shake hands")];
    for (name, why) in expected {
        let names_it = |line: &str| line.contains(name) && line.contains(why);
        eventually(why, || {
            let status = named.status(0);
            status["unreachable"].as_array().is_some_and(|all| all.iter().any(|entry| names_it(&entry.to_string())))
        });
        eventually("the warning", || named.log(0).lines().any(|line| line.contains("WARN") && names_it(line)));
    }
    assert!(named.status(0)["advice"][0].as_str().unwrap().contains("--seeds"));
    named.start(1, "");
    eventually("n1 to be reached", || !named.status(0)["unreachable"].to_string().contains("n1.test"));
}
