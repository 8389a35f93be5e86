//! Reads a node's frame one message at a time, for a reader that knows some messages by their bytes and passes over those.

use crate::{BadFrame, Encoding, NodeMessage, binary, json};

/// What is left to read of a node's frame.
pub struct NodeFrame<'a> {
    encoding: Encoding,
    rest: &'a [u8],
}

impl<'a> NodeFrame<'a> {
    /// Checks the frame's checksum, if it has one.
    pub fn open(encoding: Encoding, frame: &'a [u8]) -> Result<Self, BadFrame> {
        let rest = match (encoding, frame.trim_ascii()) {
            (Encoding::Binary, _) => binary::checked_messages(frame)?,
            (Encoding::Json, [b'[', messages @ .., b']'] | messages) => messages.trim_ascii(),
        };
        Ok(Self { encoding, rest })
    }

    /// The bytes from the start of the next message to the end of the last.
    pub fn rest(&self) -> &'a [u8] {
        self.rest
    }

    /// The next message, unless it is of an unknown kind, and its length.
    #[inline]
    pub fn peek(&self) -> Result<(Option<NodeMessage>, usize), BadFrame> {
        match self.encoding {
            Encoding::Binary => binary::first_node_message(self.rest),
            Encoding::Json => json::first_node_message(self.rest),
        }
    }

    /// Passes over so many bytes, with which a message must end.
    #[inline]
    pub fn skip(&mut self, length: usize) -> Result<(), BadFrame> {
        self.rest = &self.rest[length..];
        if self.encoding == Encoding::Json {
            self.rest = match self.rest.trim_ascii_start() {
                [] => &[],
                [b',', rest @ ..] if !rest.is_empty() => rest.trim_ascii_start(),
                _ => return Err(BadFrame("not JSON: expected `,` and a message".into())),
            };
        }
        Ok(())
    }
}
