//! `cargo xtask check`: what is worth running after each edit, in under two minutes on four cores.
//!
//! Clippy sees the whole workspace. The tests are the quick ones of the packages that differ from `main`, and the
//! simulator's, since it runs nearly all of Loom's logic.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use crate::{cargo, check_cycles, docs, output_of, run};

/// The test programs that start no node and take seconds, each with the folders whose changes call for it.
const QUICK_PROGRAMS: &[(&str, &[&str])] = &[
    ("api", &["crates/macros", "crates/runtime", "testing/api"]),
    ("cluster", &["crates/cluster"]),
    ("golden", &["crates/protocol"]),
    ("group", &["crates/replica", "crates/store"]),
    ("model", &["crates/pages"]),
    ("properties", &["crates/protocol"]),
    ("rules", &["emberfall/game"]),
    ("secret", &["crates/units"]),
    ("tokens", &["crates/keys"]),
];

/// Parts of the names of the simulator's scripts that take more than a few seconds each.
const SLOW_SCRIPTS: &[&str] = &[
    "budgets::",
    "bursts::a_long_page_",
    "clocks::a_clock_that_jumps_",
    "every_step::",
    "follow_ups::one_whose_receiver_never_rests_",
    "found::a_snapshot_that_takes_longer_",
    "found::follow_ups_to_a_slow_receiver_",
    "hot_cells::",
    "many_nodes::",
    "operations::tolerates_falls_",
    "full_disks::disks_that_",
    "vacancies::a_context_that_was_deleted_while_",
    "vacancies::a_deleted_context_that_had_moved_several_",
    "vacancies::a_deleted_context_whose_",
];
const SEEDS: &str = "0..20";

pub(crate) fn check() -> Result<()> {
    let start = Instant::now();
    let mut verdicts = vec![run(&mut cargo("fmt --all --check")), check_cycles(), docs::check()];

    // Cargo locks its target folder, so Clippy needs another to run meanwhile.
    let target = std::env::current_exe()?.ancestors().nth(2).context("xtask is in no target folder")?.to_owned();
    let mut clippy = cargo("clippy --quiet --workspace --all-targets --all-features --target-dir");
    clippy.arg(target.join("for-clippy")).args(["--", "-D", "warnings"]);
    let changed = changed_files()?;
    std::thread::scope(|threads| {
        let linted = threads.spawn(|| run(&mut clippy));
        verdicts.push(run_tests(&changed, &target));
        verdicts.push(linted.join().expect("running a command does not panic"));
    });

    let faults = Vec::from_iter(verdicts.into_iter().filter_map(Result::err).map(|fault| format!("{fault:#}")));
    ensure!(faults.is_empty(), "{}", faults.join("\n"));
    println!("All passed in {} s.", start.elapsed().as_secs());
    Ok(())
}

/// The files that are not as they were when this branch left `main`.
fn changed_files() -> Result<BTreeSet<PathBuf>> {
    let git = |arguments: &str| output_of(Command::new("git").args(arguments.split(' ')));
    let has_main = !git("branch --list main")?.is_empty();
    let edited = git(if has_main { "diff -z --name-only --merge-base main" } else { "diff -z --name-only HEAD" })?;
    let added = git("ls-files -z --others --exclude-standard")?;
    Ok(edited.split_terminator('\0').chain(added.split_terminator('\0')).map(PathBuf::from).collect())
}

fn run_tests(changed: &BTreeSet<PathBuf>, target: &Path) -> Result<()> {
    let has_changed = |folder: &Path| changed.iter().any(|file| file.starts_with(folder));

    // With `--package` in place of `--workspace`, libraries would get other features, and be compiled once more.
    let mut build = cargo("test --workspace --no-run --message-format json-render-diagnostics --lib --test scripts");
    for (program, folders) in QUICK_PROGRAMS {
        if folders.iter().map(Path::new).any(has_changed) {
            build.args(["--test", program]);
        }
    }
    let top = std::env::current_dir()?;
    for line in output_of(&mut build)?.lines() {
        let message: Value = serde_json::from_str(line)?;
        let Some(program) = message["executable"].as_str().filter(|_| message["profile"]["test"] == true) else {
            continue;
        };
        let manifest = Path::new(message["manifest_path"].as_str().context("Cargo named no manifest")?);
        let package = manifest.parent().unwrap_or(&top);
        if message["target"]["kind"][0] == "test" || has_changed(package.strip_prefix(&top)?) {
            let mut tests = Command::new(program);
            if message["target"]["name"] == "scripts" {
                tests.args(SLOW_SCRIPTS.iter().flat_map(|name| ["--skip", name]));
            }
            run(tests.arg("--quiet").current_dir(package))?;
        }
    }
    run(&mut cargo("build --quiet --workspace --test scripts --bin loom-sim"))?;
    run(Command::new(target.join("debug/loom-sim")).arg(SEEDS))
}
