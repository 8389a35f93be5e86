//! `cargo xtask packages`: makes the packages of a release, and uses them as someone would who has no checkout.
//!
//! The guide's application and the `loom` command are built from the `.crate` files, which between them takes every
//! crate that ships. The application's nodes are then called by that command and by the packed TypeScript client.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use crate::{cargo, output_of, run};

/// How many packages an application's rules may need. It is here so that someone notices when the number grows.
const MAX_PACKAGES_FOR_RULES: usize = 70;

const TYPESCRIPT_CALL: &str = r#"
import { Client } from "loom-client";
const client = await Client.connect({ addresses: [process.argv[2]] });
const { value } = await client.session().call("/", "order", { guest: "ada", price: 7 });
console.log(value);
process.exit();
"#;

pub(crate) fn check() -> Result<()> {
    let start = Instant::now();
    let workspace: Value = serde_json::from_str(&output_of(&mut cargo("metadata --no-deps --format-version 1"))?)?;
    let target = PathBuf::from(workspace["target_directory"].as_str().context("Cargo named no target folder")?);
    let packages = target.join("package");
    make_packages(&workspace, &packages)?;

    let outside = tempfile::tempdir()?;
    let project = outside.path().join("chat");
    output_of(Command::new(loom_command(&target)?).arg("new").arg(&project).arg("--source").arg(&packages))?;

    let built = target.join("tmp/packages");
    build(&project, &built)?;
    let tarball = install_typescript_client(&packages, outside.path())?;

    let cluster = Cluster::start(&built.join("debug/tavern"))?;
    let mut enter = Command::new(built.join("debug/loom"));
    enter.args(["call", "/", "enter", r#"{"guest": "ada", "coins": 10}"#]).env("LOOM_ADDRESS", &cluster.address);
    output_of(&mut enter)?;
    fs::write(outside.path().join("order.mjs"), TYPESCRIPT_CALL)?;
    let coins = output_of(Command::new("node").args(["order.mjs", &cluster.address]).current_dir(&outside))?;
    ensure!(coins.trim() == "3", "the client in {} was answered {coins}", tarball.display());
    for file in ["/", "/assets/app.js"] {
        ensure!(cluster.serves(file)?, "the packaged node lacks the dashboard's {file}");
    }

    println!("The packages in {} passed in {} s.", packages.display(), start.elapsed().as_secs());
    Ok(())
}

/// The checkout's `loom`. `LOOM_BINS` may name a folder in which it has been built already.
fn loom_command(target: &Path) -> Result<PathBuf> {
    if let Some(folder) = std::env::var_os("LOOM_BINS") {
        return Ok(Path::new(&folder).join("loom"));
    }
    run(&mut cargo("build --quiet --locked --workspace --bin loom"))?;
    Ok(target.join("debug/loom"))
}

fn make_packages(workspace: &Value, packages: &Path) -> Result<()> {
    if packages.exists() {
        fs::remove_dir_all(packages)?;
    }
    // Cargo would verify each package by a build of its own. `build` does that for all of them in two builds.
    let mut package = cargo("package --quiet --offline --locked --no-verify --allow-dirty");
    for member in workspace["packages"].as_array().context("Cargo named no packages")? {
        if member["publish"].is_null() {
            package.args(["--package", member["name"].as_str().unwrap_or_default()]);
        }
    }
    run(&mut package)?;

    let npm = || {
        let mut npm = Command::new("npm");
        npm.arg("--silent").current_dir("clients/typescript");
        npm
    };
    if !Path::new("clients/typescript/node_modules").exists() {
        run(npm().arg("ci"))?;
    }
    run(npm().args(["pack", "--pack-destination"]).arg(packages))
}

/// Runs the new project's own test without a node, and builds the guide's application and the command into `built`.
fn build(project: &Path, built: &Path) -> Result<()> {
    let in_project = |arguments| {
        let mut cargo = cargo(arguments);
        cargo.args(["--offline", "--quiet"]).current_dir(project).env("CARGO_TARGET_DIR", built);
        // This checks what the packages contain. The test of `loom new` builds with the project's own profile.
        cargo.args(["--config", "profile.dev.debug=0", "--config", "profile.dev.opt-level=0"]);
        cargo
    };
    let tree = output_of(&mut in_project("tree --no-default-features --prefix none --no-dedupe"))?;
    let needed = BTreeSet::from_iter(tree.lines()).len();
    println!("An application's rules need {needed} packages.");
    ensure!(needed <= MAX_PACKAGES_FOR_RULES, "that is over {MAX_PACKAGES_FOR_RULES}");

    let guide = fs::read_to_string(project.join("vendor/loom/loom-runtime/guide.md"))?;
    let application = guide.split("```rust,no_run\n").nth(1).and_then(|rest| rest.split("```").next());
    fs::create_dir(project.join("src/bin"))?;
    fs::write(project.join("src/bin/tavern.rs"), application.context("the guide has no application")?)?;

    // The copy starts from the lock file of `loom-runtime`, which leaves the command's own dependencies open.
    fs::copy("Cargo.lock", project.join("vendor/loom/Cargo.lock"))?;

    // Without the node, crates have other features, so there is little to share, and this can run meanwhile.
    let mut rules = in_project("test --no-default-features --bin chat");
    rules.env("CARGO_TARGET_DIR", project.join("target"));
    std::thread::scope(|threads| {
        let tested = threads.spawn(|| run(&mut rules));
        run(&mut in_project("build --bin tavern"))?;
        run(&mut in_project("build --manifest-path vendor/loom/loom-cli/Cargo.toml"))?;
        tested.join().expect("running a command does not panic")
    })
}

fn install_typescript_client(packages: &Path, folder: &Path) -> Result<PathBuf> {
    let tarball = packages.join(concat!("loom-client-", env!("CARGO_PKG_VERSION"), ".tgz"));
    ensure!(tarball.exists(), "the TypeScript client's version must be that of the crates");
    fs::write(folder.join("package.json"), "{}")?;
    run(Command::new("npm").args(["install", "--silent", "--prefer-offline"]).arg(&tarball).current_dir(folder))?;
    Ok(tarball)
}

/// An application's `dev` command, whose nodes end with it.
struct Cluster {
    dev: Child,
    address: String,
}

impl Cluster {
    fn start(application: &Path) -> Result<Self> {
        let dev = Command::new(application).args(["dev", "--port", "0"]).stdout(Stdio::piped()).spawn()?;
        let mut cluster = Self { dev, address: String::new() };
        let mut lines = BufReader::new(cluster.dev.stdout.as_mut().context("`dev` has no output")?).lines();
        while cluster.address.is_empty() {
            let line = lines.next().context("`dev` ended before it named an address")??;
            if let Some((address, _path)) = line.split_once("ws://").and_then(|(_, url)| url.split_once('/')) {
                cluster.address = address.to_owned();
            }
        }
        Ok(cluster)
    }

    fn serves(&self, path: &str) -> Result<bool> {
        let mut stream = TcpStream::connect(&self.address)?;
        write!(stream, "GET {path} HTTP/1.1\r\nHost: {}\r\nConnection: close\r\n\r\n", self.address)?;
        let mut response = Vec::new();
        stream.read_to_end(&mut response)?;
        Ok(response.starts_with(b"HTTP/1.1 200"))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let _ = self.dev.kill();
        let _ = self.dev.wait();
    }
}

#[test]
#[should_panic(expected = "K47")]
fn no_dependency_has_an_advisory() {
    assert!(!include_str!("../../deny.toml").contains("RUSTSEC"), "K47: `cargo deny` passes only by exceptions");
}
