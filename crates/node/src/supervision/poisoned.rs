//! The poisoned calls, whose handlers never returned or aborted. They are kept in the data directory, so that a restarted node does
//! not run them again.
//!
//! The file is a version byte, the CRC-32 of the rest, and then a fingerprint and a time in Unix ms for each, all
//! little-endian. Losing it costs one more restart, so a damaged file counts as empty.

use std::fs::{self, File};
use std::io::{self, Write};

use crate::config::Config;
use crate::os::clock;

const FILE: &str = "convictions";
const VERSION: u8 = 1;
/// The oldest are forgotten first.
const MAX_CALLS: usize = 1024;

/// The fingerprints that a client may still retry.
pub(crate) fn load(config: &Config) -> Vec<u64> {
    current(config).into_iter().map(|(fingerprint, _)| fingerprint).collect()
}

pub(crate) fn add(config: &Config, fingerprint: u64) -> io::Result<()> {
    let mut all = current(config);
    all.push((fingerprint, clock::unix_ms()));
    let (path, temporary) = (config.data.join(FILE), config.data.join(FILE).with_extension("new"));
    let mut file = File::create(&temporary)?;
    file.write_all(&encode(&all[all.len().saturating_sub(MAX_CALLS)..]))?;
    file.sync_all()?;
    fs::rename(temporary, path)
}

fn current(config: &Config) -> Vec<(u64, u64)> {
    let mut all = fs::read(config.data.join(FILE)).ok().and_then(|bytes| decode(&bytes)).unwrap_or_default();
    let window = config.settings.tuning.retry_window.as_millis();
    all.retain(|(_, at)| u128::from(clock::unix_ms().abs_diff(*at)) < window);
    all
}

fn encode(all: &[(u64, u64)]) -> Vec<u8> {
    let body: Vec<_> = all.iter().flat_map(|&(fingerprint, at)| [fingerprint, at]).flat_map(u64::to_le_bytes).collect();
    [&[VERSION][..], &crc32fast::hash(&body).to_le_bytes(), &body].concat()
}

pub(crate) fn decode(bytes: &[u8]) -> Option<Vec<(u64, u64)>> {
    let (checksum, body) = bytes.strip_prefix(&[VERSION])?.split_first_chunk()?;
    let pairs = body.as_chunks().0.as_chunks().0.iter();
    (crc32fast::hash(body).to_le_bytes() == *checksum)
        .then(|| pairs.map(|&[fingerprint, at]| (u64::from_le_bytes(fingerprint), u64::from_le_bytes(at))).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn poisoned_calls_are_read_back_unless_damaged() {
        let all = vec![(1, 2), (u64::MAX, 4)];
        let bytes = encode(&all);
        assert_eq!(decode(&bytes), Some(all));
        assert_eq!(decode(&bytes[..bytes.len() - 1]), None);
    }
}
