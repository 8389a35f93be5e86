//! This test has a program to itself. Until its `exec`, a child holds the locks of all logs that are open, so a test beside
//! it could not open its log anew.

#![cfg(target_os = "linux")]

#[expect(dead_code, reason = "this test needs only some of it")]
mod support;

use support::{Machine, append, checkpoint};

#[test]
fn another_program_inherits_no_file() {
    let machine = Machine::new();
    let node = machine.start();
    node.log(append(1..=300, 1, 1));
    node.log(append(301..=400, 1, 2));
    node.pages(checkpoint(1..=2, b"the bytes of a segment", "a record"));
    assert!(machine.path("data/log/0000000000000002.raftlog").exists());
    let listing = std::process::Command::new("ls").args(["-l", "/proc/self/fd/"]).output().unwrap();
    let listing = String::from_utf8(listing.stdout).unwrap();
    assert!(listing.contains("pipe:") && !listing.contains(machine.path("data").to_str().unwrap()), "{listing}");
}
