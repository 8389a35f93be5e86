//! Judges a build before it converts an earlier release's data directory, on which the previous build could then not start.

use std::fs;

use anyhow::bail;
use loom_lane::DIRECTORY_METADATA;
use loom_storage::{StoppedDirectory, Unusable};

use super::Unfit;
use crate::config::Config;

pub(super) fn check_build(config: &Config) -> anyhow::Result<()> {
    if !StoppedDirectory::has_earlier_format(&config.data) {
        return Ok(());
    }
    // The node may have no other place to write to.
    let scratch = config.data.join(".loom-scratch");
    let saved = fs::create_dir_all(&scratch)
        .map_err(Unusable::Scratch)
        .and_then(|()| Ok(StoppedDirectory::open(&config.data, &scratch, DIRECTORY_METADATA)?.metadata));
    let _ = fs::remove_dir_all(&scratch);
    match saved.map(|saved| config.settings.identity.refusal_by(&saved?)) {
        Ok(Some(why)) => bail!(Unfit(why)),
        Ok(None) => {}
        Err(Unusable::Scratch(error)) => bail!(
            "can't copy the log to {}, to judge this build before it converts the data directory: {error}. Nothing was changed. \
             Make room for twice the folder `log`, or start the previous build",
            scratch.display()
        ),
        Err(error) => tracing::warn!(%error, "the build can be judged only once the data directory has been converted"),
    }
    Ok(())
}
