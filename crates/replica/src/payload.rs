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

pub(crate) enum Payload<'a> {
    /// An encoded `loom_pages::Batch`.
    Writes(&'a [u8]),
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

pub(crate) fn decode<'a>(data: &'a [u8], scratch: &'a mut Vec<u8>) -> Result<Payload<'a>, Malformed> {
    match data.split_first() {
        None => Ok(Payload::Writes(&[])),
        Some((&PLAIN_WRITES, batch)) => Ok(Payload::Writes(batch)),
        Some((&LZ4_WRITES, rest)) => {
            let (length, block) = rest.split_first_chunk().ok_or(Malformed)?;
            let length = u32::from_le_bytes(*length) as usize;
            if length > block.len() * GREATEST_LZ4_RATIO {
                return Err(Malformed);
            }
            let batch = grown(scratch, length);
            match lz4_flex::block::decompress_into(block, batch) {
                Ok(size) if size == length => Ok(Payload::Writes(batch)),
                _ => Err(Malformed),
            }
        }
        Some((&MEMBERS, members)) => {
            let members = postcard::from_bytes(members).ok().filter(|members: &Members| !members.voters.is_empty());
            members.map(Payload::Members).ok_or(Malformed)
        }
        Some(_) => Err(Malformed),
    }
}

fn grown(scratch: &mut Vec<u8>, length: usize) -> &mut [u8] {
    if scratch.len() < length {
        scratch.resize(length, 0);
    }
    &mut scratch[..length]
}
