//! A lane's answers to the requests of a backup.

use loom_engine::ExportError;
use loom_gateway::network::control_message::{Row, TaskId};
use loom_gateway::network::packet::Peer;
use loom_protocol::backup::{Keep, Read};
use loom_units::{Moment, ShardId};

use crate::Lane;
use crate::hosted_shard::exports;

impl Lane {
    pub(super) fn keep_backup(&mut self, now: Moment, Keep { snapshot, shards, .. }: &Keep) -> Vec<Row> {
        let mut rows = Vec::new();
        for (&shard, hosted) in &mut self.hosted {
            if !shards.contains(&shard.0) {
                hosted.replica.release_cut(snapshot);
            } else if hosted.replica.keep_cut(now, snapshot) {
                rows.push(Row::Cut(shard));
            }
        }
        rows
    }

    pub(super) fn read_backup(&mut self, now: Moment, asker: (Peer, TaskId), read: Read) {
        match self.hosted.get_mut(&ShardId(read.shard)).filter(|hosted| hosted.replica.has_cut(&read.snapshot)) {
            Some(hosted) => hosted.exports.handle_read(now, asker, read),
            None => exports::answer(&mut self.outbox, asker, Err(ExportError::Unreadable)),
        }
    }
}
