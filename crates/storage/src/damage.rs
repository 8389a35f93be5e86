//! Tells damage from passing trouble: turns the log's panics into errors, sorts the system's errors, and seals small
//! values with a checksum.
//!
//! `raft-engine` may panic on a damaged file. It also does on a failed flush, and when it gets
//! no thread. So a panic is no proof of damage, and each caller says what it means.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};

use loom_replica::{DiskError, Place};
use rustix::io::Errno;

/// Runs `body`, and returns the message of its panic as an error.
pub(crate) fn contain<T>(body: impl FnOnce() -> T) -> Result<T, String> {
    catch_unwind(AssertUnwindSafe(body)).map_err(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        format!("the storage library panicked: {}", text.unwrap_or_default())
    })
}

/// Drops a library's handle, which may write to a file that is damaged or full.
pub(crate) fn close<T>(handle: T) {
    if catch_unwind(AssertUnwindSafe(|| drop(handle))).is_err() {
        tracing::warn!("a file could not be closed cleanly");
    }
}

/// A file that is too short or makes no sense is damaged. Any other trouble may pass.
pub(crate) fn classify(error: &io::Error) -> DiskError {
    match error.kind() {
        io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof => DiskError::Damaged(error.to_string()),
        _ => DiskError::Unavailable(error.to_string()),
    }
}

/// The same for a read of this place. `raft-engine` keeps only the kind of an error, so that is what is compared.
pub(crate) fn classify_read(error: &io::Error, place: Place) -> DiskError {
    if error.kind() == Errno::IO.kind() { DiskError::Unreadable(place) } else { classify(error) }
}

/// Appends a checksum to `value`. It covers `key` too, so that a value found under the wrong key is noticed.
pub(crate) fn seal(key: &[u8], mut value: Vec<u8>) -> Vec<u8> {
    let sum = checksum(key, &value);
    value.extend_from_slice(&sum);
    value
}

/// The value that was sealed under `key`.
pub(crate) fn unseal<'a>(key: &[u8], sealed: &'a [u8]) -> Result<&'a [u8], DiskError> {
    match sealed.split_last_chunk() {
        Some((value, sum)) if *sum == checksum(key, value) => Ok(value),
        _ => Err(DiskError::Damaged(format!("wrong checksum at {}", key.escape_ascii()))),
    }
}

fn checksum(key: &[u8], value: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(key.len() as u32);
    hasher.update(key);
    hasher.update(value);
    hasher.finalize().to_le_bytes()
}

#[test]
fn only_a_failure_of_the_device_is_a_sign_of_a_bad_sector() {
    let place = Place::Entry(loom_units::LogIndex(1));
    assert_eq!(classify_read(&Errno::IO.into(), place.clone()), DiskError::Unreadable(place.clone()));
    assert!(matches!(classify_read(&Errno::NOMEM.into(), place), DiskError::Unavailable(_)));
}

/// With another checksum, every disk would seem damaged at once.
#[test]
fn the_seal_is_pinned() {
    assert_eq!(seal(b"k", b"v".to_vec()), [b'v', 219, 69, 173, 103]);
}
