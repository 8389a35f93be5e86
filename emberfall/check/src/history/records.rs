//! Events packed into about forty bytes each, so that hundreds of millions fit in memory.
//!
//! A block holds some thousands of rows of postcard bytes. Times and clocks are kept as differences from the block's own,
//! which makes them short. A row begins with its [`Header`], so that sorting and timing need not read the rest.

use loom_protocol::{ErrorCode, Stamp};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{Answer, Client, Ending, Event, Name, Record, Time};

/// Small enough that packing a block does not make a load thread late.
const RECORDS_PER_BLOCK: usize = 2_048;

/// Events, in no particular order.
#[derive(Clone, Debug, Default)]
pub(crate) struct Records {
    blocks: Vec<Block>,
    /// The latest, which do not fill a block yet.
    loose: Vec<Record>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Block {
    first_sent: Time,
    first_clock: u64,
    nodes: Vec<Option<Name>>,
    count: usize,
    #[serde(with = "serde_bytes")]
    rows: Vec<u8>,
}

/// Where a packed record is.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Location {
    block: u32,
    offset: u32,
}

/// The part of a [`Record`] that places it among the others.
#[derive(Clone, Copy)]
pub(crate) struct Header {
    pub(crate) client: Client,
    pub(crate) seq: u64,
    pub(crate) sent: Time,
    pub(crate) ended: Time,
    pub(crate) stamp: Option<Stamp>,
}

/// Differences wrap, so that any record comes back as it was.
#[derive(Serialize, Deserialize)]
struct PackedHeader {
    client: Client,
    seq: u64,
    sent: i64,
    wait: u64,
    stamp: Option<(i64, u64)>,
}

/// An [`Ending`] without its stamp.
#[derive(Serialize, Deserialize)]
enum PackedEnding {
    Decided(Answer),
    Refused(ErrorCode),
    Unknown,
    GivenUp,
}

impl Records {
    pub(crate) fn push(&mut self, record: Record) {
        if self.loose.len() == RECORDS_PER_BLOCK {
            self.pack();
        }
        self.loose.push(record);
    }

    pub(crate) fn len(&self) -> usize {
        self.loose.len() + self.blocks.iter().map(|block| block.count).sum::<usize>()
    }

    pub(super) fn append(&mut self, mut other: Self) {
        other.pack();
        self.blocks.append(&mut other.blocks);
    }

    /// Packs the loose records, which gives each a [`Location`].
    pub(crate) fn pack(&mut self) {
        self.blocks.extend(Block::of(&self.loose));
        self.loose.clear();
    }

    /// What `pick` makes of the records that it wants.
    pub(crate) fn select<T: Send>(&self, pick: impl Fn(Record) -> Option<T> + Sync) -> Vec<T> {
        let packed = self.blocks.par_iter().flat_map_iter(|block| block.iter().map(|(_, record)| record));
        packed.chain(self.loose.par_iter().cloned()).filter_map(&pick).collect()
    }

    /// A key for every record, in a list that is allocated once. All must be packed.
    pub(crate) fn keys<K: Copy + Default + Send + Sync>(&self, key: impl Fn(&Record, Location) -> K + Sync) -> Vec<K> {
        assert!(self.loose.is_empty());
        let mut keys = Vec::from_par_iter(rayon::iter::repeat_n(K::default(), self.len()));
        let mut rest = keys.as_mut_slice();
        let runs = Vec::from_iter(self.blocks.iter().map(|block| rest.split_off_mut(..block.count)));
        self.blocks.par_iter().zip(runs).enumerate().for_each(|(number, (block, run))| {
            for (slot, (offset, record)) in run.into_iter().flatten().zip(block.iter()) {
                *slot = key(&record, Location { block: number as u32, offset });
            }
        });
        keys
    }

    pub(crate) fn get(&self, at: Location) -> Record {
        let block = &self.blocks[at.block as usize];
        block.read(&block.rows[at.offset as usize..]).expect("a row is there").0
    }

    pub(crate) fn header(&self, at: Location) -> Header {
        let block = &self.blocks[at.block as usize];
        block.read_header(&block.rows[at.offset as usize..]).expect("a row is there").0
    }

    pub(super) fn blocks(&self) -> (&[Block], Option<Block>) {
        (&self.blocks, Block::of(&self.loose))
    }

    /// Takes in a block from a file. False if its rows are not what it says.
    pub(super) fn add_block(&mut self, block: Block) -> bool {
        let is_whole = block.iter().count() == block.count;
        if is_whole {
            self.blocks.push(block);
        }
        is_whole
    }

    #[cfg(test)]
    pub(crate) fn last_mut(&mut self) -> Option<&mut Record> {
        self.loose.last_mut()
    }
}

/// However they are packed.
impl PartialEq for Records {
    fn eq(&self, other: &Self) -> bool {
        self.select(Some) == other.select(Some)
    }
}

impl Block {
    fn of(records: &[Record]) -> Option<Self> {
        let first_sent = records.first()?.sent;
        let first_clock = records.iter().find_map(Record::stamp).map_or(0, |stamp| stamp.clock);
        let mut nodes = Vec::new();
        let mut rows = Vec::with_capacity(64 * records.len());
        for record in records {
            let header = PackedHeader {
                client: record.client,
                seq: record.seq,
                sent: record.sent.0.wrapping_sub(first_sent.0).cast_signed(),
                wait: record.ended.0.wrapping_sub(record.sent.0),
                stamp: record.stamp().map(|stamp| (stamp.clock.wrapping_sub(first_clock).cast_signed(), stamp.shard)),
            };
            let node = nodes.iter().position(|&known| known == record.node).unwrap_or_else(|| {
                nodes.push(record.node);
                nodes.len() - 1
            });
            let ending = match record.ending {
                Ending::Decided(_, answer) => PackedEnding::Decided(answer),
                Ending::Refused(code) => PackedEnding::Refused(code),
                Ending::Unknown => PackedEnding::Unknown,
                Ending::GivenUp => PackedEnding::GivenUp,
            };
            postcard::serialize_with_flavor(&(header, node, &record.event, ending), Appender(&mut rows))
                .expect("lengths are known");
        }
        // Shrinking in place may keep the spare bytes.
        Some(Self { first_sent, first_clock, nodes, count: records.len(), rows: rows.as_slice().to_vec() })
    }

    /// Each record, with the offset of its row.
    fn iter(&self) -> impl Iterator<Item = (u32, Record)> {
        let mut rest = self.rows.as_slice();
        std::iter::from_fn(move || {
            let offset = (self.rows.len() - rest.len()) as u32;
            let (record, after) = self.read(rest)?;
            rest = after;
            Some((offset, record))
        })
    }

    fn read_header<'a>(&self, row: &'a [u8]) -> Option<(Header, &'a [u8])> {
        let (PackedHeader { client, seq, sent, wait, stamp }, rest) = postcard::take_from_bytes(row).ok()?;
        let sent = self.first_sent.0.wrapping_add_signed(sent);
        let stamp = stamp.map(|(clock, shard)| Stamp { clock: self.first_clock.wrapping_add_signed(clock), shard });
        Some((Header { client, seq, sent: Time(sent), ended: Time(sent.wrapping_add(wait)), stamp }, rest))
    }

    fn read<'a>(&self, row: &'a [u8]) -> Option<(Record, &'a [u8])> {
        let (Header { client, seq, sent, ended, stamp }, rest) = self.read_header(row)?;
        let ((node, event, ending), rest) = postcard::take_from_bytes::<(usize, Event, PackedEnding)>(rest).ok()?;
        let ending = match (ending, stamp) {
            (PackedEnding::Decided(answer), Some(stamp)) => Ending::Decided(stamp, answer),
            (PackedEnding::Refused(code), None) => Ending::Refused(code),
            (PackedEnding::Unknown, None) => Ending::Unknown,
            (PackedEnding::GivenUp, None) => Ending::GivenUp,
            _ => return None,
        };
        Some((Record { client, seq, event, node: *self.nodes.get(node)?, sent, ended, ending }, rest))
    }
}

/// Lets postcard write at the end of a list that it does not own.
struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
