//! Leaves nothing behind, however the owning process ends.
//!
//! A process killed with `kill -9` runs no code, so the cleaning is left to a small shell that waits for the end of a
//! pipe which only the owner holds. It is in a process group of its own, where Ctrl-C does not reach it.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};

/// A dying node may still create a file, so the folders are removed until that succeeds.
const SCRIPT: &str = r#"trap '' HUP INT TERM; group=$1; shift; read -r _
kill -s KILL -- "-$group"
for _ in 1 2 3 4 5; do sleep 0.1; rm -rf -- "$@" && break; done"#;

/// On drop or at the owner's death, kills a process group and removes some folders.
pub(crate) struct Janitor {
    /// Founds the nodes' process group, and keeps it alive while every node is down.
    anchor: Child,
    shell: Child,
}

impl Janitor {
    pub(crate) fn hire(folders: &[&Path]) -> Result<Self> {
        let spawn = |command: &mut Command| {
            let command = command.process_group(0).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
            command.spawn().context("starting the process that cleans up after the cluster")
        };
        let anchor = spawn(&mut Command::new("cat"))?;
        let shell =
            spawn(Command::new("sh").args(["-c", SCRIPT, "loom-janitor", &anchor.id().to_string()]).args(folders))?;
        Ok(Self { anchor, shell })
    }

    /// The process group that will be killed.
    pub(crate) fn group(&self) -> i32 {
        self.anchor.id() as i32
    }
}

impl Drop for Janitor {
    fn drop(&mut self) {
        // Waiting closes the child's input first.
        let _ = self.shell.wait();
        let _ = self.anchor.wait();
    }
}

#[test]
fn the_end_of_the_pipe_kills_the_group_and_removes_the_folders() {
    let folder = tempfile::tempdir().unwrap();
    let janitor = Janitor::hire(&[folder.path()]).unwrap();
    let mut node = Command::new("sleep").arg("600").process_group(janitor.group()).spawn().unwrap();
    drop(janitor);
    assert!(!node.wait().unwrap().success());
    assert!(!folder.path().exists());
}
