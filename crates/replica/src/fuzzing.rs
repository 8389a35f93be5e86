//! This crate's private decoders, for the fuzz targets. Each takes any bytes, and must not panic.

use crate::payload::{self, Payload};
use crate::saved::{self, Checkpoint, State};

/// A log entry's data. Returns the batch of writes that it holds, if it holds one.
pub fn entry(data: &[u8]) -> Option<Vec<u8>> {
    match payload::decode(data, &mut Vec::new()) {
        Ok(Payload::Writes(batch)) => Some(batch.to_vec()),
        _ => None,
    }
}

/// The data of the entry that holds this batch.
pub fn entry_of(batch: &[u8]) -> Vec<u8> {
    payload::encode_writes(batch, &mut Vec::new()).into()
}

/// A replica's saved state, or its checkpoint's record.
pub fn saved(bytes: &[u8]) {
    saved::decode::<State>(bytes);
    saved::decode::<Checkpoint>(bytes);
}
