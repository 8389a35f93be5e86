//! What a backup remembers of a snapshot's keys from one chunk to the next.

/// The keys of all the snapshot's pages in one stretch, and perhaps of others.
pub(crate) struct Listing {
    pub(crate) after: Vec<u8>,
    pub(crate) keys: Vec<Vec<u8>>,
    pub(crate) reaches_end: bool,
}

impl Listing {
    /// `None` if this listing can't tell which page follows.
    pub(crate) fn following(&self, after: &[u8]) -> Option<Option<&Vec<u8>>> {
        let next = self.keys.get(self.keys.partition_point(|key| key.as_slice() <= after));
        (self.after.as_slice() <= after && (next.is_some() || self.reaches_end)).then_some(next)
    }
}
