//! Which context has left a path, and where it went. That is what leads a mirror to its context.

use loom_protocol::Path;

use crate::addressee::Place;

/// A view knows of so many of the latest departures from its path.
pub const MAX_IN_VIEW: usize = 256;

#[derive(Clone)]
pub struct Departure {
    pub identity: u64,
    /// None if it was deleted.
    pub moved_to: Option<Path>,
}

impl Departure {
    /// The path, if any, then a zero and the identity.
    pub fn encode(&self) -> Vec<u8> {
        [self.moved_to.as_ref().map_or("", Path::as_str).as_bytes(), &[0], &self.identity.to_le_bytes()].concat()
    }

    /// A deletion, followed by its place in its event.
    pub fn encode_deletion(identity: u64, place: &Place) -> Vec<u8> {
        postcard::to_extend(place, Self { identity, moved_to: None }.encode()).expect("a place can be encoded")
    }

    /// The place that [`Self::encode_deletion`] was given. None for any other departure.
    pub fn place_of_deletion(bytes: &[u8]) -> Option<Place> {
        postcard::from_bytes(bytes.strip_prefix(&[0])?.get(size_of::<u64>()..)?).ok()
    }

    pub fn decode(bytes: &[u8]) -> Self {
        let mut parts = bytes.splitn(2, |&byte| byte == 0);
        let moved_to = parts.next().and_then(|path| str::from_utf8(path).ok()?.parse().ok());
        let identity = parts.next().and_then(|identity| identity.first_chunk().copied()).map_or(0, u64::from_le_bytes);
        Self { identity, moved_to }
    }
}
