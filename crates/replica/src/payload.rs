//! The data of a log entry. Its first byte names its format; an entry with no data changes nothing.

use bytes::Bytes;
use loom_pages::Malformed;

use crate::Members;

const PLAIN_WRITES: u8 = 1;
/// The length before compression (four bytes, little-endian), then an LZ4 block.
const LZ4_WRITES: u8 = 2;
const MEMBERS: u8 = 3;

/// Smaller batches hardly shrink.
const LEAST_COMPRESSED_BYTES: usize = 256;
/// No LZ4 block expands by more, so a longer claim is not worth allocating for.
const GREATEST_LZ4_RATIO: usize = 255;

pub(crate) enum Payload {
    /// An encoded `loom_pages::Batch` of this size, for [`unpack_at`].
    Writes(usize),
    Members(Members),
}

pub(crate) fn encode_writes(batch: &[u8], scratch: &mut Vec<u8>) -> Bytes {
    if batch.len() >= LEAST_COMPRESSED_BYTES
        && let Ok(length) = u32::try_from(batch.len())
    {
        let room = grown(scratch, lz4_flex::block::get_maximum_output_size(batch.len()));
        if let Ok(size) = lz4_flex::block::compress_into(batch, room)
            && size < batch.len()
        {
            return [&[LZ4_WRITES][..], &length.to_le_bytes(), &room[..size]].concat().into();
        }
    }
    [&[PLAIN_WRITES], batch].concat().into()
}

pub(crate) fn encode_members(members: &Members) -> Bytes {
    postcard::to_extend(members, vec![MEMBERS]).expect("a vector takes any value").into()
}

pub(crate) fn decode(data: &[u8]) -> Result<Payload, Malformed> {
    match data {
        [] => Ok(Payload::Writes(0)),
        [PLAIN_WRITES, batch @ ..] => Ok(Payload::Writes(batch.len())),
        [LZ4_WRITES, rest @ ..] => {
            let (length, block) = rest.split_first_chunk().ok_or(Malformed)?;
            let length = u32::from_le_bytes(*length) as usize;
            (length <= block.len() * GREATEST_LZ4_RATIO).then_some(Payload::Writes(length)).ok_or(Malformed)
        }
        [MEMBERS, members @ ..] => {
            let members = postcard::from_bytes(members).ok().filter(|members: &Members| !members.voters.is_empty());
            members.map(Payload::Members).ok_or(Malformed)
        }
        _ => Err(Malformed),
    }
}

/// Writes an entry's batch into `text` from `at` on, and returns its length.
pub(crate) fn unpack_at(data: &[u8], text: &mut Vec<u8>, at: usize) -> Result<usize, Malformed> {
    let Payload::Writes(length) = decode(data)? else { return Err(Malformed) };
    let batch = &mut grown(text, at + length)[at..];
    match data {
        [LZ4_WRITES, _, _, _, _, block @ ..] => {
            lz4_flex::block::decompress_into(block, batch).ok().filter(|&size| size == length).ok_or(Malformed)?;
        }
        _ => batch.copy_from_slice(&data[data.len() - length..]),
    }
    Ok(length)
}

fn grown(scratch: &mut Vec<u8>, length: usize) -> &mut [u8] {
    if scratch.len() < length {
        scratch.resize(length, 0);
    }
    &mut scratch[..length]
}
