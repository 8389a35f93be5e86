//! Takes a backup as an operator does, with the `loom` program.

use std::process::Command;

use anyhow::{Context, Result, ensure};

use super::Stage;

/// The backup is only there to load the cluster, and is deleted when it is whole.
pub(super) fn take(stage: &Stage) -> Result<()> {
    let program = std::env::current_exe()?.with_file_name("loom");
    let folder = tempfile::tempdir()?;
    let mut command = Command::new(&program);
    command.arg("backup").arg(folder.path().join("world")).env("LOOM_ADDRESS", stage.addresses().join(","));
    command.env_remove("LOOM_CA").env_remove("LOOM_TOKEN");
    if let Some(access) = &stage.access {
        let authority = folder.path().join("ca.pem");
        std::fs::write(&authority, &access.authority)?;
        command.env("LOOM_CA", authority).env("LOOM_TOKEN", &access.token);
    }
    let output = command.output().with_context(|| format!("starting {}", program.display()))?;
    ensure!(output.status.success(), "`loom backup` failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}
