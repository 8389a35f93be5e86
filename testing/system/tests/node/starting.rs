//! What a node says when it can't or shouldn't start, and where its settings come from.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use crate::support::{Fixture, PROGRAM};

fn node(data: &Path, flags: &[&str]) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(["node", "--cores=1", "--peer-listen=127.0.0.1:0", "--data"]).arg(data).args(flags);
    command.env("LOOM_WITNESS_DIR", data.join("guard")).stderr(Stdio::piped());
    command
}

/// What the node logs up to its start.
fn first_words(command: &mut Command) -> String {
    let mut child = command.spawn().unwrap();
    let mut log = String::new();
    let mut lines = BufReader::new(child.stderr.take().unwrap());
    while !log.contains("started") && lines.read_line(&mut log).unwrap() > 0 {}
    child.kill().unwrap();
    child.wait().unwrap();
    log
}

#[test]
fn a_node_that_cannot_start_says_what_to_do() {
    let fixture = Fixture::insecure(1);
    let (empty, used) = (fixture.cluster.folder().join("empty"), fixture.cluster.data_directory(0));
    let (free, taken) = ("--listen=127.0.0.1:0", format!("--listen={}", fixture.cluster.address(0)));
    for (data, flags, advice) in [
        (&empty, vec!["--name=a", free], "pass --keys DIR, or pass --insecure"),
        (&empty, vec!["--name=a", free, "--keys=nowhere"], "the `keys` command makes it"),
        (&empty, vec![free, "--insecure"], "--name is required"),
        (&empty, vec!["--name=a", free, "--insecure", "--seeds=host"], "HOST:PORT"),
        (&empty, vec!["--name=a", free, "--insecure", "--retry-window=18446744073709551615"], "too large"),
        (&empty, vec!["--name=a", free, "--insecure", "--log=warning"], "`warning`, but the levels are"),
        (&empty, vec!["--name=a", &taken, "--insecure"], "is another node using it?"),
        (&used, vec!["--name=n0", free, "--insecure"], "give this one its own --data directory"),
    ] {
        let output = node(data, &flags).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(advice), "{flags:?}: {said}");
    }
}

#[test]
fn flags_beat_the_environment_which_beats_the_file() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("node.toml");
    std::fs::write(&file, "name = 'from-file'\nlisten = '127.0.0.1:0'\ninsecure = true\nlog-json = true\n").unwrap();
    let start = |data: &str, flags: &[&str], environment: Option<&str>| {
        let mut command = node(&folder.path().join(data), flags);
        first_words(command.arg("--config").arg(&file).envs(environment.map(|name| ("LOOM_NAME", name))))
    };
    assert!(start("a", &[], None).contains(r#""node":"from-file""#));
    assert!(start("b", &[], Some("from-env")).contains(r#""node":"from-env""#));
    assert!(start("c", &["--name=from-flag"], Some("from-env")).contains(r#""node":"from-flag""#));
    std::fs::write(&file, "nmae = 'typo'\n").unwrap();
    assert!(start("d", &[], None).contains("unknown field `nmae`"));
}

#[test]
fn an_insecure_node_warns_only_off_loopback() {
    let folder = tempfile::tempdir().unwrap();
    for (listen, warns) in [("--listen=127.0.0.1:0", false), ("--listen=0.0.0.0:0", true)] {
        let log = first_words(&mut node(folder.path(), &["--name=a", "--insecure", listen]));
        assert!(log.contains("started") && log.contains("INSECURE") == warns, "{log}");
    }
}

#[test]
fn a_node_carries_on_when_its_log_cannot_be_written() {
    let folder = tempfile::tempdir().unwrap();
    let mut child = node(folder.path(), &["--name=a", "--insecure", "--listen=127.0.0.1:0"]).spawn().unwrap();
    // The pipe is closed here, so writes to it fail as they do on a full disk.
    assert!(BufReader::new(child.stderr.take().unwrap()).lines().any(|line| line.unwrap().contains("started")));
    assert!(Command::new("kill").arg(child.id().to_string()).status().unwrap().success());
    assert!(child.wait().unwrap().success());
}
