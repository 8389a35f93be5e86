//! An operator who takes one backup of the world after another. It reads each stretch from a replica that it draws anew, and
//! sometimes dawdles, so that checkpoints, moves and failovers come between a cut and its reads.

use std::time::Duration;

use loom_engine::PackedStretch;
use loom_lane::{ConnectionId, OperatorRequestId, OperatorResponse};
use loom_protocol::backup::{self, Keep, Kept, Opened, Part, Read};
use loom_protocol::{Call, ClientMessage, Encoding, Outcome, Path, Payload, Reply, Stamp};
use loom_units::{HashSet, Moment, Random};
use serde_json::{Value, json};

use super::Uplink;
use crate::cluster::{Cluster, EPOCH_MS};
use crate::dice::{Dice, ms};
use crate::trace::trace;
use crate::violation::{Violation, demand};

const PATIENCE: Duration = ms(2000);
/// A snapshot is given up once no replica has had a share for so long.
const LOST_AFTER: Duration = ms(1000);

pub(crate) struct Backup {
    pub(crate) stamp: Stamp,
    pub(crate) chunks: Vec<Vec<Part>>,
}

pub(crate) struct BackupTaker {
    pub(crate) finished: Vec<Backup>,
    /// It begins no further backup.
    pub(crate) is_retired: bool,
    /// It keeps its snapshot, and reads nothing.
    pub(crate) is_held: bool,
    current: Option<Reading>,
    uplink: Uplink,
    /// Counts the cuts that it has asked for, each from a client of its own.
    cuts: u64,
    /// Its unanswered requests, and the only one whose answer matters.
    requests: HashSet<OperatorRequestId>,
    awaited: Option<OperatorRequestId>,
    ask_again_at: Moment,
    random: Random,
}

struct Reading {
    backup: Backup,
    /// It names the shards that are not read to their ends. The last is being read.
    keep: Keep,
    from: Option<Vec<u8>>,
    kept: Kept,
    found_at: Moment,
    dawdles_until: Moment,
}

impl BackupTaker {
    pub(crate) fn new(random: Random) -> Self {
        Self {
            finished: Vec::new(),
            is_retired: false,
            is_held: false,
            current: None,
            uplink: Uplink::default(),
            cuts: 0,
            requests: HashSet::default(),
            awaited: None,
            ask_again_at: Moment(0),
            random,
        }
    }

    pub(crate) fn uses(&self, connection: ConnectionId) -> bool {
        self.uplink.connection == Some(connection)
    }

    pub(crate) fn has_asked(&self, id: OperatorRequestId) -> bool {
        self.requests.contains(&id)
    }

    pub(crate) fn is_reading(&self) -> bool {
        self.current.is_some()
    }

    pub(crate) fn poll(&mut self, cluster: &mut Cluster) {
        if cluster.time() < self.ask_again_at {
            return;
        }
        if let Some(reading) = &self.current {
            self.ask(cluster, "backup/keep", json!(reading.keep));
        } else if !self.is_retired {
            self.uplink.maintain(cluster, &mut self.random);
            self.cuts += 1;
            self.ask_again_at = cluster.time() + PATIENCE;
            let (seq, at) = (self.cuts, EPOCH_MS + cluster.time().0 / 1_000_000);
            let (client, args) = (format!("archivist{seq}").into(), Payload::empty_object(Encoding::Binary));
            let call = Call { client, seq, at, ack: 0, to: Path::root(), event: backup::OPEN.into(), args };
            if let Some(connection) = self.uplink.connection {
                cluster.send(connection, ClientMessage::Call(call));
            }
        }
    }

    pub(crate) fn handle_reply(&mut self, cluster: &mut Cluster, Reply { seq, outcome, .. }: Reply) {
        if seq != self.cuts || self.current.is_some() {
            return;
        }
        let Outcome::Ok(_, result) = outcome else { return self.rest(cluster, ms(400)) };
        let Opened { snapshot, stamp, mut shards, .. } = result.to_value().expect("a node's answer can be read");
        trace!("the backup {snapshot} is cut at {stamp}, on {shards:x?}");
        shards.reverse();
        let dawdling = if self.random.below(8) == 0 { self.random.between(ms(1), ms(3000)) } else { Duration::ZERO };
        self.current = Some(Reading {
            backup: Backup { stamp, chunks: Vec::new() },
            keep: Keep { snapshot, shards, layout: loom_engine::BACKUP_LAYOUT },
            from: None,
            kept: Kept::default(),
            found_at: cluster.time(),
            dawdles_until: cluster.time() + dawdling,
        });
        self.ask_again_at = cluster.time();
        self.poll(cluster);
    }

    pub(crate) fn handle_answer(
        &mut self,
        cluster: &mut Cluster,
        id: OperatorRequestId,
        OperatorResponse { status, body }: OperatorResponse,
    ) -> Result<(), Violation> {
        self.requests.remove(&id);
        let is_sensible = matches!(status, 200 | 404 | 409 | 410 | 412 | 429 | 503);
        demand("backups", is_sensible, || format!("a backup was answered {status} {body}"))?;
        let Some(reading) = self.current.as_mut().filter(|_| self.awaited == Some(id)) else { return Ok(()) };
        if status != 200 {
            trace!("the backup gets {status} {body}");
            self.rest(cluster, ms(50));
            return Ok(());
        }
        if let Some(packed) = body["stretch"].as_str() {
            let stretch = PackedStretch::unpack(packed).expect("a node's answer can be read");
            reading.backup.chunks.extend(stretch.chunks);
            reading.from = stretch.next.map(|next| next.into_vec());
            reading.keep.shards.pop_if(|_| reading.from.is_none());
        } else {
            reading.kept = serde_json::from_value(body).expect("a node's answer can be read");
        }
        self.read_on(cluster);
        Ok(())
    }

    fn read_on(&mut self, cluster: &mut Cluster) {
        let reading = self.current.as_mut().expect("a backup is under way");
        let Some(&shard) = reading.keep.shards.last() else { return self.close(cluster) };
        let holders = Vec::from_iter(reading.kept.replicas.iter().filter(|(it, _)| *it == shard));
        if !holders.is_empty() {
            reading.found_at = cluster.time();
        }
        if cluster.time() - reading.found_at > LOST_AFTER && !self.is_held {
            self.close(cluster);
        } else if holders.is_empty() || self.is_held || cluster.time() < reading.dawdles_until {
            self.rest(cluster, ms(100));
        } else {
            let (snapshot, from) = (reading.keep.snapshot.clone(), reading.from.clone().map(Into::into));
            let read = Read { snapshot, root: Path::root(), shard, node: self.random.pick(&holders).1.clone(), from };
            self.ask(cluster, "backup/read", json!(read));
        }
    }

    fn close(&mut self, cluster: &mut Cluster) {
        let Reading { backup, keep, .. } = self.current.take().expect("a backup is under way");
        trace!("the backup ends, with {:x?} unread", keep.shards);
        self.finished.extend(keep.shards.is_empty().then_some(backup));
        self.ask(cluster, "backup/keep", json!(Keep { shards: Vec::new(), ..keep }));
        self.rest(cluster, ms(400));
    }

    fn rest(&mut self, cluster: &Cluster, longest: Duration) {
        self.awaited = None;
        self.ask_again_at = cluster.time() + self.random.between(ms(1), longest);
    }

    fn ask(&mut self, cluster: &mut Cluster, endpoint: &str, body: Value) {
        let node = self.random.below(cluster.size() as u64) as usize;
        if !cluster.is_up(node) {
            return self.rest(cluster, ms(10));
        }
        let id = cluster.request(node, true, endpoint, body);
        self.requests.insert(id);
        (self.awaited, self.ask_again_at) = (Some(id), cluster.time() + PATIENCE);
    }
}
