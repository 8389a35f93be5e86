//! A reader of the node's output that has stopped reading costs lines, and nothing else.

use std::io::{BufRead, BufReader, PipeReader};
use std::process::{Child, Command};

use loom_local::Operator;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::{PROGRAM, eventually};

/// A lone node, whose standard output and error go to one pipe that is read only on demand.
struct Unheard {
    child: Child,
    output: BufReader<PipeReader>,
    address: String,
    operator: Operator,
    _folder: TempDir,
}

impl Unheard {
    fn start(is_blocking: bool) -> Self {
        let (folder, (output, pipe)) = (tempfile::tempdir().unwrap(), std::io::pipe().unwrap());
        rustix::io::ioctl_fionbio(&pipe, !is_blocking).unwrap();
        // No other test has this address, so the port is still free when the node restarts itself.
        let address = format!("127.{}.{}.1:17701", rand::random_range(1..255), rand::random_range(0..255));
        let mut command = Command::new(PROGRAM);
        command.args([
            "node",
            "--name=a",
            "--insecure",
            "--cores=1",
            "--peer-listen=127.0.0.1:0",
            "--listen",
            &address,
        ]);
        command.arg("--data").arg(folder.path().join("data")).env("LOOM_WITNESS_DIR", folder.path().join("guard"));
        let child = command.stdout(pipe.try_clone().unwrap()).stderr(pipe).spawn().unwrap();
        let (output, operator) = (BufReader::new(output), Operator::new(None).unwrap());
        let node = Self { child, output, address, operator, _folder: folder };
        eventually("the founding", || matches!(node.ask("/v1/init", Some(&json!({"tolerate": 0}))).0, 200 | 409));
        node
    }

    fn ask(&self, path: &str, body: Option<&Value>) -> (u16, String) {
        self.operator.request(&self.address, path, body).unwrap_or_default()
    }

    fn call(&self, event: &str, args: Value) -> (u16, String) {
        self.ask("/v1/call", Some(&json!({"to": "/", "event": event, "args": args})))
    }

    fn dropped_lines(&self) -> f64 {
        let page = self.ask("/metrics", None).1;
        page.lines().find_map(|line| line.strip_prefix("loom_output_lines_dropped_total ")?.parse().ok()).unwrap_or(0.0)
    }

    fn print_until_lines_are_dropped(&self) {
        eventually("lines to be dropped", || {
            self.call("chatter", json!({"lines": 500}));
            self.dropped_lines() > 0.0
        });
    }

    fn read_until(&mut self, words: &str) {
        assert!((&mut self.output).lines().any(|line| line.unwrap().contains(words)));
    }
}

impl Drop for Unheard {
    fn drop(&mut self) {
        let _may_have_ended = self.child.kill().and_then(|()| self.child.wait());
    }
}

#[test]
fn a_node_serves_through_prints_and_panics_that_nobody_reads_and_tells_of_the_loss_later() {
    for is_blocking in [true, false] {
        let mut node = Unheard::start(is_blocking);
        node.print_until_lines_are_dropped();
        eventually("a panic", || node.call("explode", json!({})).1.contains("handler_failed"));
        eventually("a count", || node.call("count", json!({})).0 == 200);
        assert_eq!(node.ask("/livez", None).0, 200);
        node.read_until("dropped lines of output");
    }
}

#[test]
fn a_node_restarts_itself_and_stops_though_nobody_reads_its_output() {
    let mut node = Unheard::start(true);
    node.print_until_lines_are_dropped();
    node.call("hang", json!({}));
    eventually("the restart", || node.ask("/healthz", None).0 == 200 && node.dropped_lines() == 0.0);
    node.read_until("started");
    node.read_until("started");
    node.print_until_lines_are_dropped();
    kill_process(Pid::from_child(&node.child), Signal::TERM).unwrap();
    eventually("the end", || node.child.try_wait().unwrap().is_some());
    assert!(node.child.wait().unwrap().success());
}
