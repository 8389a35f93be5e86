//! Where the directory of names keeps each name. This is a disk format.

use loom_protocol::Path;
use loom_protocol::backup::DIRECTORY_KIND;

/// A bucket takes some 4,000 names for each million findable contexts.
pub const BUCKETS: u64 = 256;

/// The bucket that lists the contexts with the kind and the name at the end of `path`.
pub fn bucket_of(path: &Path) -> Path {
    bucket(path.as_str().rsplit('/').next().unwrap_or_default())
}

/// The same for a `kind:name`.
pub fn bucket(key: &str) -> Path {
    numbered_bucket(loom_units::stable_hash(key.as_bytes()) % BUCKETS)
}

/// The bucket with this number.
pub fn numbered_bucket(number: u64) -> Path {
    Path::root().child(DIRECTORY_KIND, &number.to_string()).expect("a number is a name")
}
