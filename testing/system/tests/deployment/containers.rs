//! Stands in for a container engine: it runs what a file in `deploy/` describes, as plain processes.
//!
//! Arguments and variables are the file's own. Only places are changed: each host gets a loopback address, and each
//! mount a folder.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use loom_client::Settings;
use loom_keys::TokenArgs;
use loom_local::{Access, Operator};
use loom_protocol::Role;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{Caller, UNRULY, eventually};

pub(crate) fn shipped(file: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy").join(file)
}

pub(crate) fn documents(file: &str) -> Vec<Value> {
    let text = fs::read_to_string(shipped(file)).unwrap();
    let read = |document| {
        let mut document = serde_norway::Value::deserialize(document).unwrap();
        // One round merges one level.
        document.apply_merge().unwrap();
        document.apply_merge().unwrap();
        serde_json::to_value(document).unwrap()
    };
    serde_norway::Deserializer::from_str(&text).map(read).collect()
}

pub(crate) fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

pub(crate) fn text(value: &Value) -> String {
    value.as_str().unwrap_or_else(|| panic!("{value} is not a string")).into()
}

/// What a container is started with, in the file's own terms.
#[derive(Clone, Default)]
pub(crate) struct Spec {
    pub(crate) host: String,
    pub(crate) arguments: Vec<String>,
    pub(crate) environment: BTreeMap<String, String>,
    pub(crate) mounts: Vec<(String, PathBuf)>,
}

pub(crate) struct Engine {
    folder: TempDir,
    hosts: Vec<String>,
    /// The middle of the hosts' addresses, which keeps tests that run at once apart.
    subnet: [u8; 2],
}

impl Engine {
    pub(crate) fn new(hosts: Vec<String>) -> Self {
        Self { folder: tempfile::tempdir().unwrap(), hosts, subnet: [rand::random_range(1..255), rand::random()] }
    }

    /// A folder that is the same for the same name.
    pub(crate) fn volume(&self, name: &str) -> PathBuf {
        let volume = self.folder.path().join(name);
        fs::create_dir_all(&volume).unwrap();
        volume
    }

    pub(crate) fn ip(&self, host: usize) -> String {
        format!("127.{}.{}.{}", self.subnet[0], self.subnet[1], host + 1)
    }

    pub(crate) fn address(&self, host: usize) -> String {
        format!("{}:7700", self.ip(host))
    }

    pub(crate) fn run(&self, spec: &Spec) -> Container {
        let log = tempfile::Builder::new().tempfile_in(self.folder.path()).unwrap().into_temp_path().keep().unwrap();
        let output = File::options().append(true).open(&log).unwrap();
        let mut command = Command::new(UNRULY);
        // A container has shared memory of its own.
        command.env_clear().env("LOOM_WITNESS_DIR", log.with_extension("shm"));
        for (name, value) in image_environment().iter().chain(&spec.environment) {
            let is_label = ["LOOM_NAME", "LOOM_MACHINE"].contains(&name.as_str());
            command.env(name, if is_label { value.clone() } else { self.relocate(spec, value) });
        }
        command.args(spec.arguments.iter().map(|argument| self.relocate(spec, argument)));
        command.stdin(Stdio::null()).stdout(output.try_clone().unwrap()).stderr(output);
        Container { process: command.spawn().unwrap(), log }
    }

    fn relocate(&self, spec: &Spec, value: &str) -> String {
        for (inside, outside) in &spec.mounts {
            if let Some(rest) = value.strip_prefix(inside) {
                return format!("{}{rest}", outside.display());
            }
        }
        let mut value = value.replace("0.0.0.0", &spec.host).replace("localhost", &spec.host);
        for (index, host) in self.hosts.iter().enumerate() {
            value = value.replace(host, &self.ip(index));
        }
        value
    }
}

/// The `ENV` of the Dockerfile.
fn image_environment() -> BTreeMap<String, String> {
    let dockerfile = fs::read_to_string(shipped("Dockerfile")).unwrap();
    let settings = dockerfile.lines().filter_map(|line| line.strip_prefix("ENV ")).flat_map(str::split_whitespace);
    settings.map(|setting| setting.split_once('=').unwrap()).map(|(name, value)| (name.into(), value.into())).collect()
}

pub(crate) struct Container {
    process: Child,
    log: PathBuf,
}

impl Container {
    pub(crate) fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.process), signal).unwrap();
    }

    pub(crate) fn log(&self) -> String {
        fs::read_to_string(&self.log).unwrap_or_default()
    }

    /// Waits for its end.
    pub(crate) fn succeeds(&mut self) -> bool {
        eventually("a container to end", || self.process.try_wait().unwrap().is_some());
        self.process.wait().unwrap().success()
    }
}

impl Drop for Container {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
        if std::thread::panicking() {
            eprintln!("--- a container's log\n{}", self.log());
        }
    }
}

/// Someone outside the cluster, who trusts one authority and has an operator's token.
pub(crate) struct Outsider {
    access: Access,
}

impl Outsider {
    pub(crate) fn new(authority: &Path, keys: &Path) -> Self {
        let valid_for = std::time::Duration::from_secs(3600);
        let token = TokenArgs { keys: keys.into(), subject: "test".into(), role: Role::Operator, valid_for };
        let authority = fs::read_to_string(loom_keys::authority_certificate(authority)).unwrap();
        Self { access: Access { authority, token: token.make().unwrap() } }
    }

    pub(crate) fn status(&self, address: &str) -> Value {
        Operator::new(Some(&self.access)).unwrap().get(address, "/v1/status").unwrap()
    }

    /// Whether a `GET` passes without a valid token.
    pub(crate) fn probe(&self, address: &str, path: &str) -> bool {
        self.ask_without_token(address, path).is_some_and(|(status, _)| status == 200)
    }

    pub(crate) fn ask_without_token(&self, address: &str, path: &str) -> Option<(u16, String)> {
        let stranger = Operator::new(Some(&Access { token: "none".into(), ..self.access.clone() })).unwrap();
        stranger.request(address, path, None).ok()
    }

    pub(crate) fn caller(&self, addresses: Vec<String>) -> Caller {
        Caller::new(Settings::new(addresses).authority(self.access.authority.clone()).token(&self.access.token))
    }
}
