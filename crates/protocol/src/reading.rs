//! What reading a frame can find, in either encoding.

use crate::{ClientMessage, Refusal};

/// What one step through a frame found.
///
/// ```
/// use loom_protocol::{ClientMessage, Encoding, FrameCursor};
///
/// let step = FrameCursor::new(Encoding::Json).step(br#"{"op": "ping"}"#);
/// assert_eq!(step.message, Some(Ok(ClientMessage::Ping)));
/// ```
#[derive(Debug)]
pub struct FrameStep {
    /// How many of the frame's bytes it went over. That is one message, or a bounded part of the work on a checksum.
    pub bytes: usize,
    /// The next message, or the reason to refuse it, if the step came to one.
    pub message: Option<Result<ClientMessage, Refusal>>,
}

/// A frame from a node that can't be read.
///
/// ```
/// use loom_protocol::{BadFrame, Encoding};
///
/// let error: BadFrame = Encoding::Binary.decode_node_frame(b"noise", drop).unwrap_err();
/// println!("{error}");
/// ```
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("unreadable frame: {0}")]
pub struct BadFrame(pub String);
