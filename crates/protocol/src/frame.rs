//! Turns messages into the contents of WebSocket frames and back, in either [`Encoding`].
//!
//! A sender opens a frame in its own buffer, appends any number of messages, and closes it:
//!
//! ```
//! use loom_protocol::{Encoding, NodeMessage};
//!
//! let (encoding, mut out) = (Encoding::Json, Vec::new());
//! let start = encoding.open_frame(&mut out);
//! encoding.append_node_message(&NodeMessage::Hello { node: "n3".into(), time: 7 }, &mut out);
//! encoding.close_frame(start, &mut out);
//! assert_eq!(out, br#"[{"op":"hello","node":"n3","time":7}]"#);
//! ```

use crate::{BadFrame, Call, ClientMessage, Encoding, FrameCursor, NodeMessage, Refusal, binary, json};

/// Where an open frame begins in its buffer.
///
/// ```
/// use loom_protocol::{ClientMessage, Encoding};
///
/// let mut frame = Vec::new();
/// let start = Encoding::Binary.open_frame(&mut frame);
/// Encoding::Binary.append_client_message(&ClientMessage::Ping, &mut frame);
/// Encoding::Binary.close_frame(start, &mut frame);
/// ```
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[must_use = "the frame must be closed"]
pub struct FrameStart(pub usize);

impl Encoding {
    /// The WebSocket subprotocol that selects this encoding. JSON goes in text frames, the other in binary ones.
    pub fn subprotocol(self) -> &'static str {
        match self {
            Self::Json => "loom.json",
            Self::Binary => "loom.binary",
        }
    }

    /// The encoding that a WebSocket subprotocol selects.
    pub fn from_subprotocol(name: &str) -> Option<Self> {
        [Self::Json, Self::Binary].into_iter().find(|encoding| encoding.subprotocol() == name)
    }

    /// Begins a frame at the end of `out`.
    pub fn open_frame(self, out: &mut Vec<u8>) -> FrameStart {
        let start = FrameStart(out.len());
        out.push(match self {
            Self::Json => b'[',
            Self::Binary => binary::VERSION,
        });
        start
    }

    /// Ends the frame that began at `start`. In JSON, it is valid UTF-8.
    pub fn close_frame(self, start: FrameStart, out: &mut Vec<u8>) {
        match self {
            Self::Json => {
                out.pop_if(|last| *last == b',');
                out.push(b']');
            }
            Self::Binary => binary::seal(start.0, out),
        }
    }

    /// Adds a node's message to the open frame.
    #[inline]
    pub fn append_node_message(self, message: &NodeMessage, out: &mut Vec<u8>) {
        match self {
            Self::Json => {
                json::write_node_message(message, out);
                out.push(b',');
            }
            Self::Binary => binary::write_node_message(message, out),
        }
    }

    /// Adds a client's message to the open frame.
    pub fn append_client_message(self, message: &ClientMessage, out: &mut Vec<u8>) {
        match self {
            Self::Json => {
                json::write_client_message(message, out);
                out.push(b',');
            }
            Self::Binary => binary::write_client_message(message, out),
        }
    }

    /// Adds a call to the open frame, for a sender that keeps the call to send it again.
    pub fn append_call(self, call: &Call, out: &mut Vec<u8>) {
        match self {
            Self::Json => {
                json::write_call(call, out);
                out.push(b',');
            }
            Self::Binary => binary::write_call(call, out),
        }
    }

    /// Appends a whole frame that holds only this message, such as `hello`. In JSON it is not wrapped in an array.
    pub fn write_node_frame(self, message: &NodeMessage, out: &mut Vec<u8>) {
        match self {
            Self::Json => json::write_node_message(message, out),
            Self::Binary => {
                let start = self.open_frame(out);
                binary::write_node_message(message, out);
                self.close_frame(start, out);
            }
        }
    }

    /// Reads a client's frame, and passes each message, or the reason to refuse it, to `each` in order. A bad
    /// message does not spoil its neighbours. If the frame itself is broken, the last thing passed says so.
    pub fn decode_client_frame(self, frame: &[u8], mut each: impl FnMut(Result<ClientMessage, Refusal>)) {
        let mut cursor = FrameCursor::new(self);
        while !cursor.is_finished() {
            if let Some(message) = cursor.step(frame).message {
                each(message);
            }
        }
    }

    /// Reads a node's frame, and passes each message to `each` in order. Kinds of message that this version does
    /// not know are skipped. So are malformed ones, the first of which is then reported.
    pub fn decode_node_frame(self, frame: &[u8], mut each: impl FnMut(NodeMessage)) -> Result<(), BadFrame> {
        let mut first_fault = None;
        let mut take = |decoded| match decoded {
            Ok(Some(message)) => each(message),
            Ok(None) => {}
            Err(fault) => drop(first_fault.get_or_insert(fault)),
        };
        match self {
            Self::Json => json::read_frame(frame, |fields| take(fields.into_node_message())),
            Self::Binary => binary::read_frame(frame, |tag, body| take(binary::read_node_message(tag, body))),
        }?;
        first_fault.map_or(Ok(()), Err)
    }
}
