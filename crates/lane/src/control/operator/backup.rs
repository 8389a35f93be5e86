//! Fetches a stretch of a backup from the replica that the operator has named.

use std::time::Duration;

use loom_cluster::Directory;
use loom_engine::{ExportError, PackedStretch};
use loom_gateway::network::control_message::{Message, TaskId};
use loom_protocol::backup::{Read, SNAPSHOT_LOST};
use loom_units::{Moment, ShardId};
use serde_json::json;

use super::{Progress, running_node};
use crate::control::Effect;
use crate::{OperatorRequestId, OperatorResponse};

/// It doubles each time, since a slow link may still be carrying the answer.
const FIRST_PAUSE: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub(super) struct BackupRead {
    read: Read,
    ask_at: Moment,
    pause: Duration,
}

impl BackupRead {
    pub(super) fn new(read: Read) -> Self {
        Self { read, ask_at: Moment(0), pause: FIRST_PAUSE }
    }

    pub(super) fn advance(
        &mut self,
        now: Moment,
        task_id: TaskId,
        directory: &Directory,
        effects: &mut Vec<Effect>,
    ) -> Progress {
        let node = running_node(directory, &self.read.node)?.id();
        if now >= self.ask_at {
            (self.ask_at, self.pause) = (now + self.pause, 2 * self.pause);
            let message = Message::ReadBackup { task_id, read: self.read.clone() };
            effects.push(Effect::Send(node, ShardId(self.read.shard).lane(), message));
        }
        Ok(None)
    }
}

pub(super) fn answer(request: OperatorRequestId, stretch: Result<PackedStretch, ExportError>) -> Effect {
    let (status, code, message) = match stretch {
        Ok(stretch) => return Effect::Report(request, Box::new(move || json!({ "stretch": stretch.to_text() }))),
        Err(ExportError::Unreadable) => (410, SNAPSHOT_LOST.into(), "that replica can't read the snapshot".into()),
        Err(ExportError::Busy) => (429, "overloaded".into(), "other backups are being read from that replica".into()),
        Err(ExportError::Refused(code, message)) => (422, code, message),
    };
    Effect::Answer(request, OperatorResponse { status, body: json!({ "error": { "code": code, "message": message } }) })
}
