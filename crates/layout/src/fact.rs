//! The records of feeds, on their way from an event to their feed's context. These are disk formats.

use loom_protocol::Stamp;
use serde::{Deserialize, Serialize};

use crate::layout::encode;

/// Starts an emission that is a fact. No output does: MessagePack has no `0xc1`, and no receiver's name has a zero.
pub const MARK: &[u8] = &[0xc1, 0];

/// What an event has recorded.
#[derive(Serialize, Deserialize)]
pub struct FactRecord<'a> {
    /// The event's time, in Unix ms.
    pub time_ms: u64,
    /// The context that recorded it.
    pub context: &'a str,
    /// The subject of the event's caller.
    pub caller: &'a str,
    /// MessagePack.
    #[serde(with = "serde_bytes")]
    pub data: &'a [u8],
}

/// The records for one feed that one shard has committed together.
#[derive(Default, Serialize, Deserialize)]
pub struct FactChunk {
    /// Tells it from every other chunk.
    pub id: Stamp,
    /// How many records it stands for.
    pub count: u64,
    /// Each record behind its stamp. It lacks those that were dropped, as their feed allows.
    #[serde(with = "serde_bytes")]
    pub records: Vec<u8>,
}

impl FactChunk {
    /// An empty `record` stands for one that was dropped.
    pub fn push(&mut self, stamp: Stamp, record: &[u8]) {
        self.count += 1;
        if !record.is_empty() {
            self.records.extend_from_slice(&encode(&stamp));
            self.records.extend_from_slice(record);
        }
    }

    /// Its records, each with the stamp of its event.
    pub fn records(&self) -> impl Iterator<Item = (Stamp, FactRecord<'_>)> {
        let mut rest = &self.records[..];
        std::iter::from_fn(move || {
            let record;
            (record, rest) = postcard::take_from_bytes(rest).ok()?;
            Some(record)
        })
    }
}
