//! Sending the page store to a follower that is empty, or that needs entries which have been trimmed.
//!
//! A snapshot is the saved manifest and its segments, copied as they are. The leader keeps those, and the log that follows,
//! until it ends. One chunk is in flight at a time.

use std::time::Duration;

use loom_units::{LogIndex, Moment, NodeId};

use super::Replica;
use super::peer::{Outgoing, Peer};
use crate::message::{Body, Chunk};
use crate::store::read_checked;
use crate::{DiskError, SegmentPart};

impl Replica {
    pub(super) fn begin_snapshot(&mut self, now: Moment, to: NodeId) {
        let base = self.store.saved().clone();
        let lead = self.lead.as_mut().expect("only a leader sends snapshots");
        lead.snapshots_begun += 1;
        let id = lead.snapshots_begun;
        let peer = lead.peer_mut(to).expect("snapshots are sent to members");
        tracing::info!(shard = ?self.shard, ?to, index = base.covers.index.0, "sending a snapshot");
        // Heartbeats now ask for the base, so an ordinary acknowledgement tells when the snapshot is installed.
        peer.probe(base.covers.index);
        peer.matched = LogIndex::NONE;
        peer.snapshot_bytes = Some(0);
        peer.snapshot = Some(Outgoing {
            id,
            base,
            number: 0,
            in_flight: None,
            cursor: (0, 0),
            next_at: now,
            is_urgent: false,
            resend_at: now,
        });
    }

    /// Finds the snapshots that commits wait for: a recovery election's, and voters' while too few others take entries.
    pub(super) fn review_snapshots(&mut self, now: Moment) {
        let lead = self.lead.as_mut().expect("only a leader sends snapshots");
        let voters = &self.members.voters;
        let timeout = self.host.settings.election_timeout;
        let follows = |peer: &Peer| peer.snapshot.is_none() && !peer.is_fenced() && now - peer.answered < timeout;
        let following = voters.iter().filter(|&&node| lead.peer(node).is_none_or(follows)).count();
        let lacks_quorum = following < self.members.quorum();
        for peer in &mut lead.peers {
            if let Some(snapshot) = &mut peer.snapshot {
                snapshot.is_urgent = lead.named.contains(&peer.node) || lacks_quorum && voters.contains(&peer.node);
            }
        }
    }

    pub(super) fn handle_want_chunk(&mut self, now: Moment, from: NodeId, id: u64, number: u64) {
        // It may come after this replica has resigned, or after that snapshot has ended.
        let Some(peer) = self.lead.as_mut().and_then(|lead| lead.peer_mut(from)) else { return };
        let Some(snapshot) = peer.snapshot.as_mut().filter(|snapshot| snapshot.id == id) else { return };
        peer.answered = now;
        if number == 0 {
            self.begin_snapshot(now, from);
        } else if number == snapshot.number + 1 && snapshot.in_flight.take_if(|chunk| !chunk.is_last).is_some() {
            snapshot.number = number;
        }
    }

    /// Sends this follower a chunk if one is due, and returns when the next will be.
    pub(super) fn send_chunk(&mut self, now: Moment, peer: &mut Peer) -> Result<Moment, DiskError> {
        let Some(snapshot) = &mut peer.snapshot else { return Ok(Moment::NEVER) };
        let settings = &self.host.settings;
        let chunk = match &snapshot.in_flight {
            Some(_) if now < snapshot.resend_at => return Ok(snapshot.resend_at),
            Some(_) if now - peer.answered > settings.election_timeout => return Ok(Moment::NEVER),
            Some(chunk) => chunk.clone(),
            None if now < snapshot.next_at && !snapshot.is_urgent => return Ok(snapshot.next_at),
            None => {
                let (place, offset) = snapshot.cursor;
                let mut part = None;
                if let Some(file) = snapshot.base.segments.get(place) {
                    // Damage here must not be copied.
                    let data = read_checked(&*self.host.disk, self.shard, file, offset, settings.message_bytes)?;
                    let bytes = data.len() as u64;
                    snapshot.cursor =
                        if offset + bytes < file.bytes { (place, offset + bytes) } else { (place + 1, 0) };
                    let seconds = bytes as f64 / settings.snapshot_bytes_per_second.max(1) as f64;
                    snapshot.next_at = now + Duration::from_secs_f64(seconds);
                    self.counters.repair_bytes_read += bytes;
                    *peer.snapshot_bytes.get_or_insert(0) += bytes;
                    part = Some(SegmentPart { segment: file.id, offset, pages: 0, data: data.into() });
                }
                let chunk = Chunk {
                    snapshot: snapshot.id,
                    number: snapshot.number,
                    base: snapshot.base.clone(),
                    part,
                    is_last: snapshot.cursor.0 == snapshot.base.segments.len(),
                };
                snapshot.in_flight.insert(chunk).clone()
            }
        };
        snapshot.resend_at = now + settings.election_timeout;
        self.counters.repair_bytes_sent += chunk.part.as_ref().map_or(0, |part| part.data.len() as u64);
        self.send(peer.node, Body::Chunk(Box::new(chunk)));
        Ok(snapshot.resend_at)
    }
}
