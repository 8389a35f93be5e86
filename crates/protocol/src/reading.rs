//! What reading a frame can find, in either encoding.

use crate::{BadPath, Call, ClientMessage, Encoding, Path, Payload, Refusal};

/// A call that is read into another keeps that one's room for arguments, unless it is larger than this.
const KEPT_ARGUMENT_BYTES: usize = 256;

/// What one step through a frame found.
///
/// ```
/// use loom_protocol::{ClientMessage, Encoding, FrameCursor};
///
/// let step = FrameCursor::new(Encoding::Json).step(br#"{"op": "ping"}"#);
/// assert_eq!(step.message, Some(Ok(ClientMessage::Ping)));
/// ```
#[derive(Debug)]
pub struct FrameStep<Message = Result<ClientMessage, Refusal>> {
    /// How many of the frame's bytes it went over. That is one message, or a bounded part of the work on a checksum.
    pub bytes: usize,
    /// The next message, or the reason to refuse it, if the step came to one.
    pub message: Option<Message>,
}

/// The message that [`FrameCursor::step_into`](crate::FrameCursor::step_into) has come to.
///
/// ```
/// use loom_protocol::{Call, Encoding, Found, FrameCursor};
///
/// let frame = br#"{"op": "call", "client": "c1", "seq": 1, "at": 0, "to": "/", "event": "look"}"#;
/// let mut call = Call::default();
/// let step = FrameCursor::new(Encoding::Json).step_into(frame, &mut call);
/// assert!(matches!(step.message, Some(Found::Call)) && call.event == "look");
/// ```
#[derive(Debug)]
pub enum Found {
    /// A call, which has been read into the one that was given.
    Call,
    /// Any other message, or the reason to refuse one.
    Other(Box<Result<ClientMessage, Refusal>>),
}

impl Found {
    #[inline]
    pub(crate) fn of_call(read: Result<(), Refusal>) -> Self {
        read.map_or_else(|refusal| Self::Other(Box::new(Err(refusal))), |()| Self::Call)
    }
}

/// A call to read others into.
impl Default for Call {
    fn default() -> Self {
        let args = Payload { encoding: Encoding::Binary, bytes: Vec::new() };
        Self { client: "".into(), seq: 0, at: 0, ack: 0, to: Path::root(), event: "".into(), args }
    }
}

/// A call whose text still lies in its frame.
pub(crate) struct BorrowedCall<'a> {
    pub(crate) client: &'a str,
    pub(crate) seq: u64,
    pub(crate) at: u64,
    pub(crate) ack: u64,
    pub(crate) to: &'a str,
    pub(crate) event: &'a str,
    pub(crate) args: (Encoding, &'a [u8]),
}

impl BorrowedCall<'_> {
    #[inline]
    pub(crate) fn copy_into(self, call: &mut Call) -> Result<(), BadPath> {
        let Call { client, seq, at, ack, to, event, args: Payload { encoding, bytes } } = call;
        to.assign(self.to)?;
        (*client, *seq, *at, *ack) = (self.client.into(), self.seq, self.at, self.ack);
        (*event, *encoding) = (self.event.into(), self.args.0);
        if (self.args.1.len()..=KEPT_ARGUMENT_BYTES).contains(&bytes.capacity()) {
            bytes.clear();
        } else {
            *bytes = Vec::with_capacity(self.args.1.len().next_multiple_of(64));
        }
        bytes.extend_from_slice(self.args.1);
        Ok(())
    }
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
