//! The text form of stamps. Every JSON reply has one, so it avoids the formatting machinery.

use std::str::FromStr;

use crate::Stamp;

/// Text that is not a [`Stamp`].
///
/// ```
/// use loom_protocol::{BadStamp, Stamp};
///
/// assert_eq!("yesterday".parse::<Stamp>(), Err(BadStamp));
/// ```
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("a stamp is 32 hexadecimal digits")]
pub struct BadStamp;

impl Stamp {
    /// The 32 digits that clients see.
    pub fn to_hex(self) -> [u8; 32] {
        let mut digits = [0; 32];
        let words = [self.clock >> 32, self.clock, self.shard >> 32, self.shard];
        for (chunk, word) in digits.chunks_exact_mut(8).zip(words) {
            chunk.copy_from_slice(&eight_digits(word as u32));
        }
        digits
    }
}

/// Spreads the nibbles over eight bytes, then turns them all into digits at once.
fn eight_digits(word: u32) -> [u8; 8] {
    const EACH_BYTE: u64 = 0x0101_0101_0101_0101;
    let mut nibbles = u64::from(word);
    nibbles = (nibbles | nibbles << 16) & 0x0000_ffff_0000_ffff;
    nibbles = (nibbles | nibbles << 8) & 0x00ff_00ff_00ff_00ff;
    nibbles = (nibbles | nibbles << 4) & (EACH_BYTE * 0x0f);
    let is_letter = ((nibbles + EACH_BYTE * 6) >> 4) & EACH_BYTE;
    (nibbles + EACH_BYTE * u64::from(b'0') + is_letter * u64::from(b'a' - b'0' - 10)).to_be_bytes()
}

impl FromStr for Stamp {
    type Err = BadStamp;

    fn from_str(text: &str) -> Result<Self, BadStamp> {
        let half = |digits: &[u8]| {
            let push = |sum: u64, &digit| Some(sum << 4 | u64::from(char::from(digit).to_digit(16)?));
            digits.iter().try_fold(0, push).ok_or(BadStamp)
        };
        match text.as_bytes() {
            digits if digits.len() == 32 => Ok(Self { clock: half(&digits[..16])?, shard: half(&digits[16..])? }),
            _ => Err(BadStamp),
        }
    }
}
