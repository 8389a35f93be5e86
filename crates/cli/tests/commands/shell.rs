//! Runs the command as a person or a script would.

use std::process::Command;
use std::time::{Duration, Instant};

use loom_local::LocalCluster;
use serde_json::Value;

/// Knows the cluster from the environment. Arguments are parted by spaces.
pub(crate) struct Shell(pub(crate) String);

impl Shell {
    pub(crate) fn of(cluster: &LocalCluster) -> Self {
        Self(cluster.addresses().join(","))
    }

    /// The exit code, and standard output followed by standard error.
    pub(crate) fn run(&self, arguments: &str) -> (i32, String) {
        self.run_with(arguments, &[("LOOM_RESTORE_IN_PLACE", "true")])
    }

    pub(crate) fn run_with(&self, arguments: &str, variables: &[(&str, &str)]) -> (i32, String) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_loom"));
        // Many tests keep a backup's own cluster running, to compare the two.
        command.env_clear().env("LOOM_RESTORE_AS_COPY", "true").envs(variables.iter().copied());
        let output = command.args(arguments.split(' ')).env("LOOM_ADDRESS", &self.0).output().unwrap();
        (output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    }

    #[track_caller]
    pub(crate) fn says(&self, arguments: &str, expected: &str) {
        self.ends_with(0, arguments, expected);
    }

    #[track_caller]
    pub(crate) fn ends_with(&self, code: i32, arguments: &str, expected: &str) {
        let ending = self.run(arguments);
        assert!(
            ending.0 == code && ending.1.contains(expected),
            "`loom {arguments}` ended with {}:\n{}",
            ending.0,
            ending.1
        );
    }

    /// For what spreads by gossip.
    #[track_caller]
    pub(crate) fn soon_says(&self, arguments: &str, expected: &str) {
        let start = Instant::now();
        while start.elapsed() < Duration::from_secs(60) {
            if self.run(arguments).1.contains(expected) {
                return;
            }
            std::thread::sleep(Duration::from_millis(100));
        }
        self.says(arguments, expected);
    }

    #[track_caller]
    pub(crate) fn json(&self, arguments: &str) -> Value {
        let (_, output) = self.run(&format!("--json {arguments}"));
        serde_json::from_str(&output).unwrap_or_else(|_| panic!("`loom --json {arguments}` printed:\n{output}"))
    }

    /// Opens `/region:7/room:12`, with the player 99 in it.
    pub(crate) fn open_room(&self) {
        self.says(r#"call / open_region {"region":"7","treasury":500}"#, "{}");
        self.says(r#"call /region:7 open_room {"room":"12"}"#, "{}");
        self.says(r#"call /region:7/room:12 spawn {"player":"99","gold":25,"items":{"axe":1}}"#, "{}");
    }
}
