//! A packet on its way out, whose log entries have not been copied into it.

use std::ops::Range;

use bytes::Bytes;

/// The bytes of a packet. The largest of them are shared with the log's cache, and with the packets for other followers.
#[derive(Debug, Default)]
pub struct Parcel {
    own: Vec<u8>,
    /// In order, each with the place in `own` before which it goes.
    shared: Vec<(usize, Bytes)>,
    shared_bytes: usize,
}

impl Parcel {
    /// Its length as a packet.
    #[inline]
    pub fn len(&self) -> usize {
        self.own.len() + self.shared_bytes
    }

    /// Whether it has no bytes.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// These bytes of the packet, in the pieces in which they lie.
    pub fn slices(&self, range: Range<usize>) -> impl Iterator<Item = &[u8]> {
        let (mut own_start, mut start) = (0, 0);
        let pairs = self.shared.iter().map(|(place, bytes)| (*place, &bytes[..])).chain([(self.own.len(), &[][..])]);
        let all =
            pairs.flat_map(move |(place, bytes)| [&self.own[std::mem::replace(&mut own_start, place)..place], bytes]);
        all.map(move |slice| {
            let within = |at: usize| at.saturating_sub(start).min(slice.len());
            let wanted = &slice[within(range.start)..within(range.end)];
            start += slice.len();
            wanted
        })
    }

    /// The packet in one piece.
    pub fn into_vec(self) -> Vec<u8> {
        if self.shared.is_empty() {
            return self.own;
        }
        let mut packet = Vec::with_capacity(self.len());
        self.slices(0..self.len()).for_each(|slice| packet.extend_from_slice(slice));
        packet
    }

    /// Where bytes are copied to its end.
    #[inline]
    pub(crate) fn end(&mut self) -> &mut Vec<u8> {
        &mut self.own
    }

    pub(crate) fn append(&mut self, bytes: Bytes) {
        self.shared_bytes += bytes.len();
        self.shared.push((self.own.len(), bytes));
    }

    pub(crate) fn prepend(&mut self, bytes: Bytes) {
        self.shared_bytes += bytes.len();
        self.shared.insert(0, (0, bytes));
    }
}

impl From<Vec<u8>> for Parcel {
    fn from(own: Vec<u8>) -> Self {
        Self { own, ..Self::default() }
    }
}

#[test]
fn any_range_is_that_of_the_whole_packet() {
    let mut parcel = Parcel::from(b"cd".to_vec());
    parcel.append("efg".into());
    parcel.append("h".into());
    parcel.end().push(b'i');
    parcel.prepend("ab".into());
    for (start, end) in (0..=9).flat_map(|end| (0..=end).map(move |start| (start, end))) {
        assert_eq!(Vec::from_iter(parcel.slices(start..end)).concat(), &b"abcdefghi"[start..end]);
    }
    assert_eq!(parcel.into_vec(), b"abcdefghi");
}
