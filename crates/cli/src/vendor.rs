//! `vendor`: a copy of Loom's packages inside a project, so that the project builds on any machine that has Rust.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::path::{Component, Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::{Value, json};

use crate::screen::{Screen, rows};

/// Where a project keeps its copy.
const FOLDER: &str = "vendor/loom";
/// The package that applications depend on.
const RUNTIME: &str = "loom-runtime";

/// Makes the copy a workspace, so that it can be the source of further copies, and of the `loom` command.
const WORKSPACE: &str = "\
# Loom's packages. `loom vendor` replaces this whole folder, so do not edit it.
[workspace]
resolver = \"3\"
members = [\"loom-*\"]
";

#[derive(Args)]
pub(crate) struct Source {
    /// Where to copy Loom from: a checkout, or a folder of its `.crate` files. By default, the checkout that this
    /// command was built from
    #[arg(long, env = "LOOM_SOURCE", value_name = "FOLDER")]
    source: Option<PathBuf>,
}

impl Source {
    fn folder(&self) -> Result<&Path> {
        let source = self.source.as_deref().unwrap_or(Path::new(env!("CARGO_MANIFEST_DIR")));
        ensure!(source.is_dir(), "Loom is not at {}: say where it is with --source", source.display());
        Ok(source)
    }
}

/// Replaces the copy of the project in the current folder.
pub(crate) fn update(source: &Source, screen: Screen) -> Result<()> {
    ensure!(
        Path::new("Cargo.toml").exists() && Path::new(FOLDER).join(RUNTIME).exists(),
        "there is no copy of Loom in {FOLDER}: run this in the top folder of a project that `loom new` made"
    );
    copy(source, Path::new("."))?;
    screen
        .show(&json!({"folder": FOLDER}), |_| format!("Replaced {FOLDER}. Next: `cargo test`, and commit the change."))
}

/// The entry in a project's manifest that says where `loom-runtime` is.
pub(crate) fn dependency() -> String {
    format!("path = \"{FOLDER}/{RUNTIME}\"")
}

/// The same for a project without a copy. It is never a version, since a registry's package of that name would not be Loom.
pub(crate) fn dependency_in_place(source: &Source) -> Result<String> {
    let source = source.folder()?;
    ensure!(source.join("Cargo.toml").exists(), "--no-vendor needs a checkout of Loom: say where one is with --source");
    let workspace = describe(source)?;
    let runtime = rows(&workspace["packages"]).iter().find(|package| package["name"] == RUNTIME);
    let folder = runtime.and_then(|package| Path::new(package["manifest_path"].as_str()?).parent()?.to_str());
    let folder = folder.with_context(|| format!("{} is no checkout of Loom", source.display()))?;
    Ok(format!("path = {}", toml::Value::from(folder)))
}

/// Puts a copy of Loom into a project. An earlier copy is replaced only once the new one is complete.
pub(crate) fn copy(source: &Source, project: &Path) -> Result<()> {
    let source = source.folder()?;
    let scratch = tempfile::tempdir_in(project)?;
    let fresh = scratch.path().join("fresh");

    let mut lock_file = fresh.join(RUNTIME).join("Cargo.lock");
    let mut archives = source.to_owned();
    if source.join("Cargo.toml").exists() {
        let target = std::path::absolute(scratch.path())?;
        lock_file = package(source, &target)?.join("Cargo.lock");
        archives = target.join("package");
    }
    let names = unpack_all(&archives, &fresh)?;
    ensure!(names.contains(RUNTIME), "{} is neither a checkout of Loom nor a folder of its packages", source.display());

    fs::write(fresh.join("Cargo.toml"), WORKSPACE)?;
    if lock_file.exists() {
        fs::copy(&lock_file, fresh.join("Cargo.lock"))?;
        // A new project starts from the versions that Loom was tested with.
        if !project.join("Cargo.lock").exists() {
            fs::copy(&lock_file, project.join("Cargo.lock"))?;
        }
    }
    for name in &names {
        link_to_siblings(&fresh.join(name), &names).with_context(|| format!("the package {name} can't be used"))?;
    }

    let folder = project.join(FOLDER);
    fs::create_dir_all(&folder)?;
    fs::rename(&folder, scratch.path().join("stale"))?;
    Ok(fs::rename(&fresh, &folder)?)
}

/// Drops from a new project's lock file what only Loom's checkout needs, so that `--locked` accepts it.
pub(crate) fn trim_lock_file(project: &Path) {
    // This fails on a machine that has never built Loom. The project's first build then does the same.
    let _ = cargo(project).args(["update", "--workspace", "--offline"]).output();
}

/// Packages every crate that a checkout ships into `target/package`, and returns the checkout's top folder.
fn package(checkout: &Path, target: &Path) -> Result<PathBuf> {
    let workspace = describe(checkout)?;
    let mut package = cargo(checkout);
    package.args(["package", "--no-verify", "--allow-dirty", "--exclude-lockfile", "--target-dir"]).arg(target);
    for member in rows(&workspace["packages"]) {
        if member["publish"].is_null() {
            package.args(["--package", member["name"].as_str().unwrap_or_default()]);
        }
    }
    output_of(package)?;
    Ok(workspace["workspace_root"].as_str().context("Cargo named no workspace")?.into())
}

/// What Cargo says of a checkout's workspace.
fn describe(checkout: &Path) -> Result<Value> {
    let mut describe = cargo(checkout);
    describe.args(["metadata", "--no-deps", "--format-version=1"]);
    Ok(serde_json::from_slice(&output_of(describe)?)?)
}

fn cargo(folder: &Path) -> Command {
    let mut cargo = Command::new(std::env::var_os("CARGO").unwrap_or(OsString::from("cargo")));
    cargo.current_dir(folder);
    cargo
}

fn output_of(mut cargo: Command) -> Result<Vec<u8>> {
    let output = cargo.output().context("`cargo` can't be started: install Rust")?;
    ensure!(output.status.success(), "Loom can't be packaged: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(output.stdout)
}

/// Unpacks each of Loom's packages into a folder of its name, and returns the names.
fn unpack_all(archives: &Path, destination: &Path) -> Result<BTreeSet<String>> {
    let mut names = BTreeSet::new();
    for entry in fs::read_dir(archives)? {
        let archive = entry?.path();
        let Some(name) = package_name(&archive) else { continue };
        ensure!(names.insert(name.to_owned()), "{} has several versions of {name}: keep one", archives.display());
        unpack(&archive, &destination.join(name)).with_context(|| format!("{} can't be read", archive.display()))?;
    }
    Ok(names)
}

/// `loom-engine` for `loom-engine-0.1.0.crate`, and nothing for a file that is not one of Loom's packages.
fn package_name(archive: &Path) -> Option<&str> {
    let stem = archive.file_name()?.to_str()?.strip_suffix(".crate")?;
    let (name, _major_version) = stem.split('.').next()?.rsplit_once('-')?;
    if name.starts_with("loom-") { Some(name) } else { None }
}

/// Files are written anew, without the archive's dates. Those are the same in every package, so Cargo would take a
/// changed file for one that it had built already.
fn unpack(archive: &Path, destination: &Path) -> Result<()> {
    let mut archive = tar::Archive::new(flate2::read::GzDecoder::new(File::open(archive)?));
    for entry in archive.entries()? {
        let mut entry = entry?;
        let path = entry.path()?.into_owned();
        let stays_inside = path.components().all(|part| matches!(part, Component::Normal(_)));
        ensure!(stays_inside, "it has a file outside its folder: {}", path.display());
        if entry.header().entry_type().is_file() {
            let file = destination.join(PathBuf::from_iter(path.components().skip(1)));
            fs::create_dir_all(file.parent().unwrap_or(destination))?;
            io::copy(&mut entry, &mut File::create(file)?)?;
        }
    }
    Ok(())
}

/// Turns an unpacked package into a member of the copy's workspace, which finds Loom's other packages beside it and
/// never asks a registry for them.
fn link_to_siblings(package: &Path, siblings: &BTreeSet<String>) -> Result<()> {
    let mut manifest: toml::Table = fs::read_to_string(package.join("Cargo.toml"))?.parse()?;
    link_dependencies(&mut manifest, siblings)?;
    fs::write(package.join("Cargo.toml"), toml::to_string(&manifest)?)?;

    // Cargo adds these when it packages a crate, and refuses to package one that has them.
    for file in ["Cargo.toml.orig", "Cargo.lock", ".cargo_vcs_info.json"] {
        if package.join(file).exists() {
            fs::remove_file(package.join(file))?;
        }
    }
    Ok(())
}

/// Visits every table of dependencies: for the library, its tests and its build, on any platform.
fn link_dependencies(table: &mut toml::Table, siblings: &BTreeSet<String>) -> Result<()> {
    for (key, value) in table {
        let Some(inner) = value.as_table_mut() else { continue };
        if key.starts_with("loom-") {
            ensure!(siblings.contains(key), "it needs {key}, which is missing");
            inner.insert("path".into(), format!("../{key}").into());
        } else {
            link_dependencies(inner, siblings)?;
        }
    }
    Ok(())
}
