//! An operator who takes one backup of the world after another, and starts over whenever anything goes wrong.

use std::time::Duration;

use loom_lane::ConnectionId;
use loom_protocol::backup::{self, Chunk, Opened, Part, Read};
use loom_protocol::{Call, ClientMessage, Encoding, Outcome, Path, Payload, Reply};
use loom_units::{Moment, Random};
use serde::Serialize;

use super::Uplink;
use crate::cluster::{Cluster, EPOCH_MS};
use crate::dice::{Dice, ms};

const PATIENCE: Duration = ms(2000);

pub(crate) struct Backup {
    pub(crate) opened: Opened,
    pub(crate) chunks: Vec<Vec<Part>>,
}

pub(crate) struct BackupTaker {
    pub(crate) finished: Vec<Backup>,
    /// It begins no further backup.
    pub(crate) is_retired: bool,
    /// The backup under way, and its subtrees that are not read to their end. The last is being read.
    current: Option<(Backup, Vec<Path>)>,
    uplink: Uplink,
    /// Counts requests, each of which comes from a client of its own. Only the latest one's answer matters.
    requests: u64,
    start_over_at: Moment,
    random: Random,
}

impl BackupTaker {
    pub(crate) fn new(random: Random) -> Self {
        let uplink = Uplink::default();
        Self {
            finished: Vec::new(),
            is_retired: false,
            current: None,
            uplink,
            requests: 0,
            start_over_at: Moment(0),
            random,
        }
    }

    pub(crate) fn uses(&self, connection: ConnectionId) -> bool {
        self.uplink.connection == Some(connection)
    }

    pub(crate) fn poll(&mut self, cluster: &mut Cluster) {
        if cluster.time() >= self.start_over_at && !self.is_retired {
            self.uplink.maintain(cluster, &mut self.random);
            self.close(cluster);
            self.ask(cluster, Path::root(), backup::OPEN, &());
        }
    }

    pub(crate) fn handle_reply(&mut self, cluster: &mut Cluster, Reply { seq, outcome, .. }: Reply) {
        if seq != self.requests {
            return;
        }
        let Outcome::Ok(_, result) = outcome else { return self.rest(cluster) };
        let (mut from, expect) = (None, "a node's answer can be read");
        if let Some((backup, subtrees)) = &mut self.current {
            let Chunk { parts, next, beyond, .. } = result.to_value().expect(expect);
            backup.chunks.push(parts);
            let reading = subtrees.pop().filter(|_| next.is_some());
            subtrees.extend(beyond.into_iter().chain(reading));
            from = next;
        }
        let begin = || (Backup { opened: result.to_value().expect(expect), chunks: Vec::new() }, vec![Path::root()]);
        let (backup, subtrees) = self.current.get_or_insert_with(begin);
        match subtrees.last().cloned() {
            Some(subtree) => {
                let read = Read { snapshot: backup.opened.snapshot.clone(), from };
                self.ask(cluster, subtree, backup::READ, &read);
            }
            None => self.rest(cluster),
        }
    }

    /// Moves wait while a snapshot is open, so they are given their turn.
    fn rest(&mut self, cluster: &mut Cluster) {
        self.close(cluster);
        self.start_over_at = cluster.time() + self.random.between(ms(1), ms(400));
    }

    fn close(&mut self, cluster: &mut Cluster) {
        if let Some((backup, subtrees)) = self.current.take() {
            self.ask(cluster, Path::root(), backup::CLOSE, &backup.opened.snapshot);
            self.finished.extend(subtrees.is_empty().then_some(backup));
        }
        self.requests += 1;
    }

    fn ask(&mut self, cluster: &mut Cluster, to: Path, event: &str, args: &impl Serialize) {
        self.requests += 1;
        self.start_over_at = cluster.time() + PATIENCE;
        let (seq, at) = (self.requests, EPOCH_MS + cluster.time().0 / 1_000_000);
        let args = Payload::from_value(Encoding::Binary, args).expect("the types of backups always encode");
        let call = Call { client: format!("archivist{seq}").into(), seq, at, ack: 0, to, event: event.into(), args };
        if let Some(connection) = self.uplink.connection {
            cluster.send(connection, ClientMessage::Call(call));
        }
    }
}
