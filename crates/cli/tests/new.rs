//! A newcomer's first minutes: `loom new`, `cargo test`, `dev`, and a first call.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

/// Ends `dev`, whose nodes follow it.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn loom() -> Command {
    Command::new(env!("CARGO_BIN_EXE_loom"))
}

#[track_caller]
fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn a_new_project_builds_passes_its_test_and_serves_from_five_nodes() {
    let parent = tempfile::tempdir().unwrap();
    let project = parent.path().join("my-chat");
    succeed(loom().arg("new").arg(&project));

    // Kept between runs, so that only the first one compiles the dependencies.
    let target = Path::new(env!("CARGO_TARGET_TMPDIR")).join("new-project");
    let cargo = |verb| {
        let mut cargo = Command::new(env!("CARGO"));
        succeed(cargo.args([verb, "--offline"]).current_dir(&project).env("CARGO_TARGET_DIR", &target))
    };
    assert!(cargo("test").contains("1 passed"));
    cargo("build");

    let mut dev = Command::new(target.join("debug/my-chat"));
    let mut dev = Running(dev.args(["dev", "--port", "0"]).stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(dev.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    let address = lines.find_map(|line| Some(line.split_once("ws://")?.1.split_once('/')?.0.to_owned())).unwrap();
    let call = |arguments: &[&str]| succeed(loom().env("LOOM_ADDRESS", &address).arg("call").args(arguments));
    call(&["/", "open", r#"{"room": "lobby"}"#]);
    assert_eq!(call(&["/room:lobby", "say", r#"{"name": "ada", "text": "hello"}"#]).trim(), "1");
}

#[test]
fn a_bad_or_taken_name_is_refused_and_nothing_is_written() {
    let parent = tempfile::tempdir().unwrap();
    std::fs::create_dir(parent.path().join("taken")).unwrap();
    for (name, says) in [("9lives", "can't name"), ("loom", "is taken"), ("taken", "exists already")] {
        let output = loom().args(["new", name]).current_dir(&parent).output().unwrap();
        assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains(says), "{output:?}");
        assert!(!parent.path().join(name).join("src").exists());
    }
}
