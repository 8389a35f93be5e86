//! Backups of a standalone world. Its shards have no replicas, so their pages are read before anything else happens.

use loom_protocol::backup::{self, Opened, Part};
use loom_protocol::{Caller, Encoding, Outcome, Path, Payload, Role, Stamp};
use loom_units::ShardId;

use super::Standalone;
use crate::backup::{Export, ExportError};

impl Standalone {
    /// The stamp and the chunks of a backup of the subtree at `root`.
    pub fn back_up(&mut self, root: &Path) -> Result<(Stamp, Vec<Vec<Part>>), ExportError> {
        let (operator, args) = (Caller::new("", Role::Operator), Payload::empty_object(Encoding::Binary));
        let outcome = self.call(&operator, root, backup::OPEN, args);
        let Outcome::Ok(_, opened) = outcome else { panic!("a backup was not cut: {outcome:?}") };
        let Opened { stamp, shards, .. } = opened.to_value().expect("the engine wrote it");
        let mut chunks = Vec::new();
        for shard in shards.into_iter().map(ShardId) {
            let pages = &self.shards[self.places[&shard]].pages;
            chunks.extend(Export::new(shard, root.clone()).read(pages, None, usize::MAX)?.chunks);
        }
        Ok((stamp, chunks))
    }
}
