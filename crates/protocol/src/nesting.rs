//! Measures how deeply a value nests, in one pass and without recursion, before any recursive decoder sees it.
//!
//! Each array and each map is a level, and so is an enum's variant with contents, which is a map of one entry.

use smallvec::SmallVec;

use crate::message_pack::{Token, Tokens};
use crate::{Encoding, Payload};

/// How many levels a client's arguments may have, with the object that holds them.
pub const ARGUMENT_DEPTH: u16 = 128;
/// How many levels any value may have that a context passes, returns or emits.
pub const VALUE_DEPTH: u16 = 600;

impl Payload {
    /// Whether the value has more than `levels` levels. Of a malformed one, the part that a decoder would reach counts.
    #[inline]
    pub fn is_deeper_than(&self, levels: u16) -> bool {
        let levels = usize::from(levels);
        // Each level takes at least a byte.
        self.bytes.len() > levels
            && match self.encoding {
                Encoding::Json => json_is_deeper(&self.bytes, levels),
                Encoding::Binary => binary_is_deeper(&self.bytes, levels),
            }
    }
}

fn json_is_deeper(text: &[u8], levels: usize) -> bool {
    let mut depth: usize = 0;
    let mut in_string = false;
    let mut bytes = text.iter();
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => in_string = !in_string,
            b'\\' => drop(bytes.next()),
            _ if in_string => {}
            b'[' | b'{' if depth == levels => return true,
            b'[' | b'{' => depth += 1,
            b']' | b'}' => depth = depth.saturating_sub(1),
            _ => {}
        }
    }
    false
}

fn binary_is_deeper(bytes: &[u8], levels: usize) -> bool {
    let mut tokens = Tokens::new(bytes);
    // How many values are still to come at the present level, and at each of those around it.
    let mut values_left: u64 = 1;
    let mut around = SmallVec::<[u64; 16]>::new();
    while let Some(token) = tokens.read() {
        match token {
            Token::Some => continue,
            Token::Array(_) | Token::Map(_) if around.len() == levels => return true,
            Token::Array(_) | Token::Map(_) => {
                around.push(values_left - 1);
                values_left = token.items();
            }
            _ => values_left -= 1,
        }
        while values_left == 0 {
            let Some(outer) = around.pop() else { return false };
            values_left = outer;
        }
    }
    false
}
