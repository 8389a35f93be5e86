//! What is wrong with a client's message, and whom to tell. The checks that both encodings share are here too.

use compact_str::CompactString;

use crate::{CallError, ErrorCode, MAX_CALL_BYTES, NodeMessage, Reply};

/// The longest name that a client may pick.
pub const MAX_CLIENT_BYTES: usize = 64;

/// A name that is too long is still echoed up to this length, so that its sender learns which call was wrong.
const MAX_ECHOED_CLIENT_BYTES: usize = 1024;

/// A client's message that can't be served as it is. The error is never retryable.
///
/// ```
/// use loom_protocol::{Encoding, ErrorCode};
///
/// let mut messages = Vec::new();
/// Encoding::Json.decode_client_frame(b"noise", |message| messages.push(message));
/// let refusal = messages.remove(0).unwrap_err();
/// assert_eq!(refusal.error.code, ErrorCode::BadRequest);
/// let answer = refusal.into_message();
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    /// The `client` and `seq` of the event that it can be tied to.
    pub event: Option<(CompactString, u64)>,
    /// What is wrong.
    pub error: CallError,
}

impl Refusal {
    pub(crate) fn of_frame(why: impl Into<String>) -> Self {
        Self { event: None, error: malformed(why) }
    }

    /// The answer to send: a reply if there is an event, or else `error`.
    pub fn into_message(self) -> NodeMessage {
        match self.event {
            Some((client, seq)) => NodeMessage::Reply(Reply {
                client,
                seq,
                outcome: self.error.into(),
                via: None,
                lane: None,
                stages: None,
                window: None,
            }),
            None => NodeMessage::Error { context: None, error: self.error },
        }
    }
}

pub(crate) fn malformed(why: impl Into<String>) -> CallError {
    CallError::new(ErrorCode::BadRequest, why)
}

pub(crate) fn too_large(bytes: usize) -> CallError {
    CallError::new(ErrorCode::TooLarge, format!("the call has {bytes} bytes, and the limit is {MAX_CALL_BYTES}"))
}

/// Checks a call's id and encoded size, lets `read` make the rest, and ties any fault to the event.
#[inline]
pub(crate) fn checked_call(
    client: &str,
    seq: u64,
    bytes: usize,
    read: impl FnOnce() -> Result<(), CallError>,
) -> Result<(), Refusal> {
    let call = if bytes > MAX_CALL_BYTES {
        Err(too_large(bytes))
    } else if !(1..=MAX_CLIENT_BYTES).contains(&client.len()) {
        Err(malformed("`client` must be 1 to 64 bytes"))
    } else if seq == 0 {
        Err(malformed("`seq` counts from 1"))
    } else {
        read()
    };
    let event = || (client.len() <= MAX_ECHOED_CLIENT_BYTES).then(|| (client.into(), seq));
    call.map_err(|error| Refusal { event: event(), error })
}

impl ErrorCode {
    /// Every code. A code's position is its number in the binary encoding, so new ones go at the end.
    pub(crate) const ALL: [Self; 10] = [
        Self::Unavailable,
        Self::Overloaded,
        Self::BadRequest,
        Self::UnknownEvent,
        Self::TooLarge,
        Self::Unauthorized,
        Self::Forbidden,
        Self::Expired,
        Self::NoSuchContext,
        Self::OutcomeUnknown,
    ];

    /// The code as clients see it.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Unavailable => "unavailable",
            Self::Overloaded => "overloaded",
            Self::BadRequest => "bad_request",
            Self::UnknownEvent => "unknown_event",
            Self::TooLarge => "too_large",
            Self::Unauthorized => "unauthorized",
            Self::Forbidden => "forbidden",
            Self::Expired => "expired",
            Self::NoSuchContext => "no_such_context",
            Self::OutcomeUnknown => "outcome_unknown",
        }
    }

    /// Stands in for a code of a later version, keeping what matters most: whether to retry.
    pub(crate) fn unknown(retry: bool) -> Self {
        if retry { Self::Unavailable } else { Self::BadRequest }
    }
}
