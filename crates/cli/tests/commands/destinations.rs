//! A backup that succeeds is where it was asked for.

use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;

use loom_local::{LocalCluster, Options};

/// Runs a script in a folder of its own, with `loom` talking to a node that has one region. Returns all that it printed.
fn run(script: &str) -> String {
    let cluster = LocalCluster::start(Options { nodes: 1, ..Options::default() }).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let open_region = r#"loom call / open_region '{"region":"7","treasury":5}' >/dev/null"#;
    let script = format!("set -e; exec 2>&1; loom() {{ \"$PROGRAM\" \"$@\"; }}; {open_region}; {script}");
    let mut bash = Command::new("bash");
    bash.args(["-c", &script]).current_dir(&folder).env("LOOM_ADDRESS", cluster.address(0));
    let output = bash.env("PROGRAM", env!("CARGO_BIN_EXE_loom")).output().unwrap();
    let printed = String::from_utf8_lossy(&output.stdout).into_owned();
    assert!(output.status.success(), "{printed}");
    printed
}

pub(crate) fn a_backup_goes_through_a_pipe_and_comes_back_through_one() {
    let printed = run("for to in - /dev/stdout; do
            loom backup $to | cat >piped; cat piped | loom restore - --check
            loom --json backup $to >redirected; loom restore redirected --check
        done
        test ! -e ./-");
    assert_eq!(printed.matches("is whole. It holds / with 1 contexts").count(), 4, "{printed}");
}

pub(crate) fn a_backup_that_its_reader_drops_has_failed() {
    let printed = run("mkfifo pipe; exec 3<>pipe 4>pipe 3<&-
        loom backup - >&4 || echo failed; loom backup /dev/full || echo failed");
    assert_eq!(printed.matches("failed\n").count(), 2, "{printed}");
}

pub(crate) fn a_backup_goes_where_a_link_or_a_named_pipe_leads() {
    let printed = run("mkdir store; ln -s store/latest link
        loom backup link; loom backup link --force; test -L link; loom restore store/latest --check
        mkfifo pipe; cat pipe >received & loom backup pipe; wait; test -p pipe; loom restore received --check
        loom backup store || echo refused");
    assert!(printed.matches("is whole").count() == 2 && printed.contains("is a folder"), "{printed}");
}

pub(crate) fn no_message_goes_into_a_backup() {
    let printed = run("loom backup - >file 2>&1; loom restore file --check
        loom --json backup - 2>&1 | loom restore - --check");
    assert_eq!(printed.matches("is whole").count(), 2, "{printed}");
}

/// A socket can't be opened by its name in `/dev`. Nor can another user's pipe, as under `sudo -u`.
pub(crate) fn a_restore_reads_an_input_that_it_could_not_open() {
    let (mut ours, theirs) = UnixStream::pair().unwrap();
    ours.write_all(include_bytes!("mint-without-regions.backup")).unwrap();
    drop(ours);
    let mut loom = Command::new(env!("CARGO_BIN_EXE_loom"));
    let output = loom.args(["restore", "-", "--check"]).stdin(OwnedFd::from(theirs)).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

/// The command of 0.1.0 would put all that it was sent under a header that denies it, and no restore takes such a file.
pub(crate) fn a_command_that_asks_to_leave_kinds_out_is_refused() {
    let printed = run(r#"loom call / loom.backup.read '{"snapshot":[],"from":null,"without":["region"]}' || true"#);
    assert!(printed.contains("--without"), "{printed}");
}
