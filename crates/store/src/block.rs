//! A segment's file is a sequence of blocks, so it can be checked and copied without knowing what they hold.
//!
//! ```text
//! block = checksum, the length of the data, the length before compression, data     (four bytes each, little-endian)
//! ```
//!
//! The data is a Zstandard frame if the top bit of the last length is set, and otherwise an LZ4 block.
//! The checksum covers the rest of the block, and its segment and offset: a block in the wrong place is damage too.

use std::cell::RefCell;
use std::ops::Range;

use loom_units::ShardId;
use zstd::bulk::{Compressor, Decompressor};

use crate::segment_file::SegmentFile;
use crate::{DiskError, Reader, SegmentId};

/// Reading one image unpacks about this much.
pub(super) const BLOCK_BYTES: usize = 4 << 10;
/// Images that are read in bulk, if at all, have blocks of so many times that, which compress at twice the speed.
pub(super) const BULK_BLOCKS: usize = 4;
const HEAD_BYTES: usize = 12;
const IS_ZSTANDARD: u32 = 1 << 31;
/// For [`Codec::Zstandard`], and for the quick one.
const ZSTANDARD_LEVELS: [i32; 2] = [1, -1];

thread_local! {
    static COMPRESSORS: RefCell<[Compressor<'static>; 2]> = ZSTANDARD_LEVELS.map(|level| Compressor::new(level).expect("the level exists")).into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

#[derive(Clone, Copy)]
pub(super) enum Codec {
    /// For what is read often.
    Lz4,
    Zstandard,
    /// For what is soon written again.
    QuickZstandard,
}

/// Appends the block that holds `content` to `out`, which starts at the offset `start` of the segment.
pub(super) fn append(segment: SegmentId, start: u64, codec: Codec, content: &[u8], out: &mut Vec<u8>) {
    let (data, flag) = match codec {
        Codec::Lz4 => (lz4_flex::block::compress(content), 0),
        Codec::Zstandard | Codec::QuickZstandard => {
            let level = usize::from(matches!(codec, Codec::QuickZstandard));
            (
                COMPRESSORS.with_borrow_mut(|it| it[level].compress(content)).expect("a vector takes any frame"),
                IS_ZSTANDARD,
            )
        }
    };
    let at = out.len();
    out.extend_from_slice([0, data.len() as u32, content.len() as u32 | flag].map(u32::to_le_bytes).as_flattened());
    out.extend_from_slice(&data);
    let sum = checksum(segment, start + at as u64, &out[at + 4..]);
    out[at..at + 4].copy_from_slice(&sum);
}

/// The content of the block that takes up `range`.
pub(super) fn read(
    reader: &dyn Reader,
    shard: ShardId,
    segment: SegmentId,
    range: Range<u64>,
) -> Result<Vec<u8>, DiskError> {
    let block = reader.read_segment(shard, segment, range.clone())?;
    check(segment, range.start, &block)?;
    unpack(&block[8..]).ok_or_else(|| damaged(segment, range.start))
}

fn unpack(packed: &[u8]) -> Option<Vec<u8>> {
    let (length, data) = packed.split_first_chunk()?;
    let length = u32::from_le_bytes(*length);
    match length.checked_sub(IS_ZSTANDARD) {
        Some(length) => DECOMPRESSOR.with_borrow_mut(|it| it.decompress(data, length as usize)).ok(),
        None => lz4_flex::block::decompress(data, length as usize).ok(),
    }
}

/// Whole blocks from `offset` on, as they are stored, and each checked: as many as fit in `max_bytes`, but at least one.
pub fn read_checked(
    reader: &dyn Reader,
    shard: ShardId,
    file: &SegmentFile,
    offset: u64,
    max_bytes: usize,
) -> Result<Vec<u8>, DiskError> {
    let read = |length: usize| reader.read_segment(shard, file.id, offset..file.bytes.min(offset + length as u64));
    let mut bytes = read(max_bytes.max(HEAD_BYTES))?;
    if let Some(first) = length_of(&bytes).filter(|&first| first > bytes.len()) {
        bytes = read(first)?;
    }
    let mut checked = 0;
    while let Some(block) = length_of(&bytes[checked..]).and_then(|length| bytes[checked..].get(..length)) {
        check(file.id, offset + checked as u64, block)?;
        checked += block.len();
    }
    if checked == 0 {
        return Err(damaged(file.id, offset));
    }
    bytes.truncate(checked);
    Ok(bytes)
}

fn length_of(block: &[u8]) -> Option<usize> {
    Some(HEAD_BYTES + u32::from_le_bytes(*block.get(4..)?.first_chunk()?) as usize)
}

fn check(segment: SegmentId, offset: u64, block: &[u8]) -> Result<(), DiskError> {
    let is_whole = length_of(block) == Some(block.len()) && block[..4] == checksum(segment, offset, &block[4..]);
    if is_whole { Ok(()) } else { Err(damaged(segment, offset)) }
}

fn checksum(segment: SegmentId, offset: u64, bytes: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update([segment.term.0, segment.number, offset].map(u64::to_le_bytes).as_flattened());
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}

pub(super) fn damaged(segment: SegmentId, offset: u64) -> DiskError {
    DiskError::Damaged(format!("the block at {offset} of segment {segment} is not as it was written"))
}
