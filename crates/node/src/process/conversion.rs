//! Judges a build before it converts an earlier release's data directory, on which the previous build could then not start.

use std::fs;

use anyhow::bail;
use loom_lane::DIRECTORY_METADATA;
use loom_storage::{StoppedDirectory, Unusable};

use crate::config::Config;
use crate::unfit::Unfit;

/// Returns the peer address that the node had, if this has read the directory.
pub(super) fn check_build(config: &Config) -> anyhow::Result<Option<String>> {
    if !StoppedDirectory::has_earlier_format(&config.data) {
        return Ok(None);
    }
    // The node may have no other place to write to.
    let scratch = config.data.join(".loom-scratch");
    let saved = fs::create_dir_all(&scratch).map_err(Unusable::Scratch).and_then(|()| {
        Ok(StoppedDirectory::open(&config.data, &scratch, &[DIRECTORY_METADATA.into()])?
            .metadata
            .remove(DIRECTORY_METADATA))
    });
    let _ = fs::remove_dir_all(&scratch);
    let identity = &config.settings.identity;
    match saved {
        Ok(Some(saved)) => match identity.refusal_by(&saved) {
            Some(why) => bail!(Unfit(why)),
            None => return Ok(identity.peer_address_in(&saved)),
        },
        Ok(None) => {}
        Err(Unusable::Scratch(error)) => bail!(
            "can't copy the log to {}, to judge this build before it converts the data directory: {error}. Nothing was changed. \
             Make room for twice the folder `log`, or start the previous build",
            scratch.display()
        ),
        Err(error) => tracing::warn!(%error, "the build can be judged only once the data directory has been converted"),
    }
    Ok(None)
}
