//! Copies one standalone world into another by the events of backups, whatever their layouts.

use loom_engine::Standalone;
use loom_protocol::Path;
use loom_protocol::backup::{self, Chunk, Opened, Part, Read};
use serde::Serialize;
use serde::de::{DeserializeOwned, IgnoredAny};

use crate::restoration::{import_of, send_to};

/// Panics if any step fails.
pub(super) fn copy(source: &mut Standalone, destination: &mut Standalone) {
    let Opened { snapshot, stamp, .. } = send(source, &Path::root(), backup::OPEN, &());
    let mut parts: Vec<Part> = Vec::new();
    let mut reads = vec![(Path::root(), None)];
    while let Some((subtree, from)) = reads.pop() {
        let read = Read { snapshot: snapshot.clone(), from };
        let chunk: Chunk = send(source, &subtree, backup::READ, &read);
        parts.extend(chunk.parts);
        reads.extend(chunk.beyond.into_iter().map(|beyond| (beyond, None)));
        reads.extend(chunk.next.map(|next| (subtree, Some(next))));
    }
    send::<IgnoredAny>(source, &Path::root(), backup::CLOSE, &snapshot);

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
