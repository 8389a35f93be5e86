//! `new`: a project that builds, passes its test and starts a local cluster, for its author to change.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;

use crate::screen::Screen;

#[derive(Args)]
pub(crate) struct NewArgs {
    /// The folder to create. Its last part names the package and the binary
    folder: PathBuf,
    /// The checkout of Loom to depend on; by default, the one that this command was built from
    #[arg(long, env = "LOOM_SOURCE", value_name = "FOLDER")]
    source: Option<PathBuf>,
}

const FILES: [(&str, &str); 4] = [
    ("Cargo.toml", include_str!("../template/manifest.toml")),
    ("README.md", include_str!("../template/README.md")),
    ("src/main.rs", include_str!("../template/main.rs")),
    (".gitignore", "/target\n"),
];

/// Names that Cargo or the compiler refuses for a binary which uses the `loom` library.
const TAKEN: [&str; 8] = ["loom", "loom-runtime", "build", "deps", "examples", "incremental", "std", "test"];

pub(crate) fn create(args: &NewArgs, screen: Screen) -> Result<()> {
    let folder = &args.folder;
    let name = folder.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    let well_formed = name.starts_with(|first: char| first.is_ascii_alphabetic())
        && name.chars().all(|letter| letter.is_ascii_alphanumeric() || "-_".contains(letter));
    ensure!(well_formed, "`{name}` can't name a package: start with a letter, then use letters, digits, `-` and `_`");
    ensure!(!TAKEN.contains(&name), "the name `{name}` is taken by Rust or Loom: choose another");
    ensure!(!folder.exists(), "{} exists already: choose another name, or remove it", folder.display());

    let source = args.source.clone().unwrap_or_else(|| Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."));
    let runtime = source.join("crates/runtime").canonicalize().with_context(|| {
        format!("Loom's source is not at {}: name a checkout of it with --source", source.display())
    })?;
    // A JSON string is also a TOML string.
    let runtime = serde_json::to_string(&runtime)?;

    fs::create_dir_all(folder.join("src")).with_context(|| format!("{} can't be created", folder.display()))?;
    for (file, template) in FILES {
        fs::write(folder.join(file), template.replace("{{name}}", name).replace("\"{{runtime}}\"", &runtime))?;
    }
    // The project then starts from the versions that Loom was tested with. Cargo drops what it does not need.
    if source.join("Cargo.lock").exists() {
        fs::copy(source.join("Cargo.lock"), folder.join("Cargo.lock"))?;
    }
    screen.show(&json!({"name": name, "folder": folder}), |_| {
        let test = "cargo test            # its events, without a cluster";
        let run = "cargo run -- dev      # five nodes on this machine";
        format!("Created {name}. Next:\n\n  cd {}\n  {test}\n  {run}", folder.display())
    })
}
