//! `dev`, as a person uses it: through its command line, its output and its ports.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;

use loom_client::Settings;
use loom_keys::{KeysArgs, TokenArgs};
use loom_local::{LocalCluster, Options};
use loom_protocol::Role;
use serde_json::{Value, json};
use tungstenite::{Message, WebSocket};

use crate::support::{Caller, PATIENCE, UNRULY, during, eventually};

const TEST_APP: &str = env!("CARGO_BIN_EXE_test-app");

struct Dev {
    process: Child,
    lines: mpsc::Receiver<String>,
    addresses: Vec<String>,
    pids: Vec<String>,
}

impl Dev {
    fn start(command: &mut Command) -> Self {
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let (output, (sender, lines)) = (BufReader::new(process.stdout.take().unwrap()), mpsc::channel());
        std::thread::spawn(move || {
            for line in output.lines().map_while(Result::ok) {
                println!("{line}");
                let _test_has_ended = sender.send(line);
            }
        });
        let mut dev = Self { process, lines, addresses: Vec::new(), pids: Vec::new() };
        for line in dev.until("is ready").lines() {
            if let [_, address, "pid", pid, ..] = line.split_whitespace().collect::<Vec<_>>()[..] {
                dev.addresses.push(address.into());
                dev.pids.push(pid.into());
            }
        }
        dev
    }

    /// All that it prints up to a line with these words.
    #[track_caller]
    fn until(&self, words: &str) -> String {
        let mut said = String::new();
        while !said.contains(words) {
            said += &self.lines.recv_timeout(PATIENCE).expect(words);
            said.push('\n');
        }
        said
    }

    fn caller(&self, token: Option<&str>) -> Caller {
        let settings = Settings::new(&self.addresses);
        Caller::new(if let Some(token) = token { settings.token(token).without_tls() } else { settings })
    }
}

impl Drop for Dev {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

fn dev(program: impl AsRef<Path>, flags: &[&str]) -> Command {
    let mut command = Command::new(program.as_ref());
    command.args(["dev", "--port", "0"]).args(flags);
    command
}

/// Replaces the program as a linker does, with a new file.
fn rebuild(program: &Path, script: &str) {
    let _may_be_missing = fs::remove_file(program);
    fs::write(program, format!("#!/bin/sh\n{script}\n")).unwrap();
    fs::set_permissions(program, fs::Permissions::from_mode(0o755)).unwrap();
}

#[test]
fn a_dev_clusters_data_outlives_it_if_asked() {
    let folder = tempfile::tempdir().unwrap();
    let data = folder.path().join("world");
    let data = data.to_str().unwrap();
    let first = Dev::start(&mut dev(UNRULY, &["--data", data, "--nodes", "3"]));
    assert_eq!(first.caller(None).count(), 1);
    drop(first);

    let second = Dev::start(&mut dev(UNRULY, &["--data", data]));
    assert_eq!((second.addresses.len(), second.caller(None).count()), (3, 2));
    let resized = dev(UNRULY, &["--data", data, "--nodes", "5"]).output().unwrap();
    assert!(String::from_utf8_lossy(&resized.stderr).contains("a cluster of 3 nodes"), "{resized:?}");
}

/// Three nodes of the guild's first build, and their program, which can be rebuilt.
fn guild() -> (tempfile::TempDir, PathBuf, Dev) {
    let folder = tempfile::tempdir().unwrap();
    let program = folder.path().join("guild");
    // A file that this process had open for writing could be inherited by another test's child, and then not be run.
    assert!(Command::new("cp").arg(TEST_APP).arg(&program).status().unwrap().success());
    let dev = Dev::start(dev(&program, &["--nodes", "3"]).env("LOOM_TEST_APP", "guild-first"));
    (folder, program, dev)
}

#[test]
fn a_dev_cluster_outlives_builds_that_fail_amid_a_roll() {
    let (folder, program, dev) = guild();
    let (caller, stop) = (dev.caller(None), folder.path().join("stop"));
    caller.call("/", "enlist", json!({"hero": "ada"})).unwrap();
    let added = format!("LOOM_TEST_APP=guild-added exec '{TEST_APP}' \"$@\"");

    // This build can't finish its roll before the broken one comes, and later it no longer starts.
    fs::write(&stop, "sleep").unwrap();
    let stop_file = format!("'{}'", stop.display());
    rebuild(
        &program,
        &format!("while grep -qs sleep {stop_file}; do sleep 0.1; done; [ -e {stop_file} ] && exit 1; {added}"),
    );
    dev.until("n0 runs again");
    rebuild(&program, "exit 1");
    dev.until("Going back");
    fs::remove_file(&stop).unwrap();
    dev.until("All nodes run the earlier build");
    assert_eq!(caller.call("/hero:ada", "fame", json!({})).unwrap(), 0);

    fs::write(&stop, "").unwrap();
    rebuild(&program, "exit 2");
    dev.until("The data stays");
    rebuild(&program, &added);
    dev.until("All nodes run the new build");
    assert_eq!(caller.call("/hero:ada", "fame", json!({})).unwrap(), 0);
}

#[test]
fn a_dev_cluster_outlives_its_program_refuses_a_broken_build_and_rolls_a_good_one_in() {
    let (_folder, program, dev) = guild();
    let caller = dev.caller(None);
    caller.call("/", "enlist", json!({"hero": "ada"})).unwrap();
    assert_eq!(caller.call("/hero:ada", "fame", json!({})).unwrap_err().code(), Some("unknown_event"));

    let work = || {
        fs::remove_file(&program).unwrap();
        assert!(Command::new("kill").args(["-9", &dev.pids[1]]).status().unwrap().success());
        dev.until("n1 runs again");

        rebuild(&program, "echo this build is broken; exit 1");
        assert!(dev.until("All nodes run the earlier build").contains("this build is broken"));

        rebuild(&program, &format!("LOOM_TEST_APP=guild-added exec '{TEST_APP}' \"$@\""));
        assert_eq!(dev.until("All nodes run the new build").matches("runs again").count(), 3);
    };
    let mut copper = 0;
    during(work, || {
        caller.call("/hero:ada", "earn", json!({"silver": 1})).unwrap();
        copper += 100;
        assert_eq!(caller.call("/", "worth", json!({})).unwrap(), copper);
    });
    assert_eq!(caller.call("/hero:ada", "fame", json!({})).unwrap(), 0);
}

#[test]
fn a_caller_is_whoever_its_token_names() {
    let dev = Dev::start(&mut dev(UNRULY, &["--nodes", "1"]));
    let keys = tempfile::tempdir().unwrap();
    KeysArgs { keys: keys.path().into(), hosts: Vec::new(), renew: false }.make().unwrap();
    let signed = TokenArgs { keys: keys.path().into(), subject: "bob".into(), role: Role::Player, valid_for: PATIENCE };
    let signed = signed.make().unwrap();
    for (token, subject, is_trusted) in [
        (None, "", true),
        (Some("player:steam:7"), "steam:7", false),
        (Some("server:shop"), "shop", true),
        (Some(&*signed), "bob", false),
    ] {
        let caller = dev.caller(token);
        assert_eq!(caller.call("/", "whoami", json!({})).unwrap(), subject);
        let refusal = caller.call("/", "shout", json!({"bytes": 1})).err();
        assert_eq!(refusal.as_ref().and_then(|error| error.code()), (!is_trusted).then_some("forbidden"));
    }

    // A browser can't set a header, and sends `auth`. It may do so only before it has asked for anything.
    let auth = |token: &str| json!({"op": "auth", "token": token});
    let mut browser = Browser::open(&dev.addresses[0]);
    browser.send(&auth("player:ada"));
    assert_eq!(browser.whoami()["ok"], "ada");
    let mut late = Browser::open(&dev.addresses[0]);
    assert_eq!(late.whoami()["ok"], "");
    for (mut browser, token) in
        [(browser, "player:eve"), (late, "player:ada"), (Browser::open(&dev.addresses[0]), "ada")]
    {
        browser.send(&auth(token));
        assert_eq!(browser.next()["error"]["code"], "unauthorized", "{token}");
    }
}

#[test]
fn only_an_insecure_node_that_is_told_to_believes_tokens() {
    let cluster = LocalCluster::start(Options { nodes: 1, ..Options::new(UNRULY) }).unwrap();
    let caller = Caller::new(Settings::new(cluster.addresses()).token("player:ada").without_tls());
    assert_eq!(caller.call("/", "whoami", json!({})).unwrap(), "");

    let keys = tempfile::tempdir().unwrap();
    KeysArgs { keys: keys.path().into(), hosts: Vec::new(), renew: false }.make().unwrap();
    let secure = Command::new(UNRULY).args(["node", "--believe-tokens", "--keys"]).arg(keys.path()).output().unwrap();
    assert!(String::from_utf8_lossy(&secure.stderr).contains("needs --insecure"), "{secure:?}");
}

#[test]
fn a_local_cluster_keeps_its_data_and_restarts_node_by_node() {
    let folder = tempfile::tempdir().unwrap();
    let options = Options { nodes: 3, data_folder: Some(folder.path().into()), ..Options::new(UNRULY) };
    let mut cluster = LocalCluster::start(options.clone()).unwrap();
    let pids: Vec<_> = cluster.all().map(|node| cluster.pid(node)).collect();
    let total = Caller::new(Settings::new(cluster.addresses())).count_during(|| cluster.rolling_restart().unwrap());
    assert!(cluster.all().all(|node| cluster.pid(node) != pids[node]));
    drop(cluster);

    let cluster = LocalCluster::start(options).unwrap();
    assert_eq!(Caller::new(Settings::new(cluster.addresses())).count(), total + 1);
}

struct Browser {
    socket: WebSocket<TcpStream>,
    time: Value,
}

impl Browser {
    fn open(address: &str) -> Self {
        let stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        let (socket, _) = tungstenite::client(format!("ws://{address}/v1/ws"), stream).unwrap();
        let mut browser = Self { socket, time: Value::Null };
        browser.time = browser.next()["time"].take();
        browser
    }

    fn send(&mut self, message: &Value) {
        self.socket.send(Message::text(message.to_string())).unwrap();
    }

    fn next(&mut self) -> Value {
        loop {
            if let Message::Text(text) = self.socket.read().unwrap() {
                let mut message: Value = serde_json::from_str(&text).unwrap();
                return if message.is_array() { message[0].take() } else { message };
            }
        }
    }

    fn whoami(&mut self) -> Value {
        let call =
            json!({"op": "call", "client": "c", "seq": 1, "at": self.time, "to": "/", "event": "whoami", "args": {}});
        let mut reply = Value::Null;
        eventually("a final answer", || {
            self.send(&call);
            reply = self.next();
            reply["error"]["retry"] != true
        });
        reply
    }
}
