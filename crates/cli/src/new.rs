//! `new`: a project that builds, passes its test and starts a local cluster, for its author to change.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;

use crate::screen::Screen;
use crate::vendor;

#[derive(Args)]
pub(crate) struct NewArgs {
    /// The folder to create. Its last part names the package and the binary
    folder: PathBuf,
    #[command(flatten)]
    source: vendor::Source,
    /// Copy nothing of Loom into the project, and depend on the checkout that --source names, where it lies
    #[arg(long)]
    no_vendor: bool,
}

const FILES: [(&str, &str); 4] = [
    ("Cargo.toml", include_str!("../template/manifest.toml")),
    ("README.md", include_str!("../template/README.md")),
    ("src/main.rs", include_str!("../template/main.rs")),
    (".gitignore", "/target\n/.loom\n/keys\n"),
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

    fs::create_dir_all(folder.join("src")).with_context(|| format!("{} can't be created", folder.display()))?;
    if let Err(error) = fill(args, name) {
        fs::remove_dir_all(folder)?;
        return Err(error);
    }
    screen.show(&json!({"name": name, "folder": folder}), |_| {
        let test = "cargo test --no-default-features    # its events, without building a node";
        let run = "cargo run -- dev                    # five nodes on this machine";
        format!("Created {name}. Next:\n\n  cd {}\n  {test}\n  {run}", folder.display())
    })
}

fn fill(args: &NewArgs, name: &str) -> Result<()> {
    let runtime = if args.no_vendor {
        vendor::dependency_in_place(&args.source)?
    } else {
        vendor::copy(&args.source, &args.folder)?;
        vendor::dependency()
    };
    for (file, template) in FILES {
        fs::write(args.folder.join(file), template.replace("{{name}}", name).replace("{{runtime}}", &runtime))?;
    }
    if !args.no_vendor {
        vendor::trim_lock_file(&args.folder);
    }
    Ok(())
}
