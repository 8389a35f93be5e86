//! Writes many small pieces without a check or a call for each.

/// What a [`Pen`] can write is shorter than this.
const PAD_BYTES: usize = 8192;
/// The longest piece.
const SLACK: usize = 32;

/// Memory for a [`Pen`].
pub struct Pad([u8; PAD_BYTES + SLACK]);

impl Default for Pad {
    fn default() -> Self {
        Self([0; _])
    }
}

/// Writes on a [`Pad`]. What does not fit wraps round, and [`Self::finish`] then gives nothing.
pub struct Pen<'a> {
    pad: &'a mut Pad,
    at: usize,
}

impl Pad {
    /// Begins at this place.
    #[inline(always)]
    pub fn pen(&mut self, at: usize) -> Pen<'_> {
        Pen { pad: self, at }
    }
}

impl<'a> Pen<'a> {
    /// Where the next byte goes.
    #[inline(always)]
    pub fn at(&self) -> usize {
        self.at
    }

    /// Writes the first `length` bytes of a piece.
    #[inline(always)]
    pub fn piece<const N: usize>(&mut self, piece: [u8; N], length: usize) {
        const { assert!(N <= SLACK) };
        self.pad.0[self.at % PAD_BYTES..][..N].copy_from_slice(&piece);
        self.at = self.at.wrapping_add(length);
    }

    /// Writes any bytes.
    #[inline(always)]
    pub fn bytes(&mut self, bytes: &[u8]) {
        if let Some(space) = self.pad.0[self.at % PAD_BYTES..].get_mut(..bytes.len()) {
            copy_short(space, bytes);
        }
        self.at = self.at.wrapping_add(bytes.len());
    }

    /// Whether so many more bytes would fit. If not, they count as written.
    #[inline(always)]
    pub fn has_room_for(&mut self, bytes: usize) -> bool {
        let has_room = self.at.saturating_add(bytes) < PAD_BYTES;
        if !has_room {
            self.at = PAD_BYTES;
        }
        has_room
    }

    /// The pad up to the last byte written, if all has fitted.
    #[inline(always)]
    pub fn finish(self) -> Option<&'a mut [u8]> {
        (self.at < PAD_BYTES).then(|| &mut self.pad.0[..self.at])
    }
}

/// What `copy_from_slice` does, without a call for up to 32 bytes.
#[inline(always)]
pub fn copy_short(to: &mut [u8], from: &[u8]) {
    #[inline(always)]
    fn ends<const N: usize>(to: &mut [u8], from: &[u8]) {
        let rest = from.len() - N;
        let (first, last): ([u8; N], [u8; N]) = (from[..N].try_into().unwrap(), from[rest..].try_into().unwrap());
        to[..N].copy_from_slice(&first);
        to[rest..].copy_from_slice(&last);
    }
    let (length, to) = (from.len(), &mut to[..from.len()]);
    if length < 8 {
        if length >= 4 {
            ends::<4>(to, from);
        } else if length > 0 {
            (to[0], to[length / 2], to[length - 1]) = (from[0], from[length / 2], from[length - 1]);
        }
    } else if length <= 16 {
        ends::<8>(to, from);
    } else if length <= 32 {
        ends::<16>(to, from);
    } else {
        to.copy_from_slice(from);
    }
}

/// Up to eight of the first bytes, as the low bytes of a number.
#[inline(always)]
pub fn first_word(bytes: &[u8]) -> u64 {
    let length = bytes.len();
    if let Some(&first) = bytes.first_chunk() {
        u64::from_le_bytes(first)
    } else if let (Some(&first), Some(&last)) = (bytes.first_chunk(), bytes.last_chunk()) {
        u64::from(u32::from_le_bytes(first)) | u64::from(u32::from_le_bytes(last)).wrapping_shl(8 * (length as u32 - 4))
    } else if length > 0 {
        let byte = |at: usize| u64::from(bytes[at]) << (8 * at);
        byte(0) | byte(length / 2) | byte(length - 1)
    } else {
        0
    }
}
