//! Copies one standalone world into another by the events of backups, whatever their layouts.

use loom_engine::Standalone;
use loom_protocol::Path;
use loom_protocol::backup;
use serde::Serialize;
use serde::de::{DeserializeOwned, IgnoredAny};

use crate::restoration::{import_of, send_to};

/// Panics if any step fails.
pub(super) fn copy(source: &mut Standalone, destination: &mut Standalone) {
    let (stamp, chunks) = source.back_up(&Path::root()).expect("a standalone world can be read");
    let parts = chunks.concat();

    for part in &parts {
        send::<IgnoredAny>(destination, &part.context, backup::IMPORT, &import_of(stamp, vec![part.clone()]));
    }
    for part in parts.iter().filter(|part| part.sleeps) {
        send::<IgnoredAny>(destination, &part.context, backup::WAKE, &[&part.context]);
    }
}

fn send<R: DeserializeOwned>(world: &mut Standalone, to: &Path, event: &str, args: &impl Serialize) -> R {
    send_to(world, to, event, args).unwrap_or_else(|violation| panic!("{}", violation.evidence))
}
