//! The bodies and status codes of `POST /v1/call`.

use crate::refusal::too_large;
use crate::{BadFrame, Call, ErrorCode, EventId, MAX_CALL_BYTES, Outcome, Refusal, Reply, json};

/// A request for `/livez` may name a cluster in this header. A node of that cluster repeats it.
pub const CLUSTER_HEADER: &str = "loom-cluster";

/// Reads a request's body. `mint` is asked for an id if the body has none of `client`, `seq` and `at`.
pub fn decode_http_call(body: &[u8], mint: impl FnOnce() -> EventId) -> Result<Call, Refusal> {
    match json::read_message(body) {
        Ok(fields) => fields.into_http_call(mint),
        Err(_) if body.len() > MAX_CALL_BYTES => Err(Refusal { event: None, error: too_large(body.len()) }),
        Err(BadFrame(why)) => Err(Refusal::of_frame(why)),
    }
}

/// Appends a response's body. Its status is [`Outcome::http_status`].
pub fn encode_http_reply(reply: &Reply, out: &mut Vec<u8>) {
    json::write_reply(reply, out);
}

impl Outcome {
    /// The status of an HTTP response with this outcome.
    pub fn http_status(&self) -> u16 {
        match self {
            Self::Ok(..) => 200,
            Self::Rejected(..) => 422,
            Self::Error(error) => error.code.http_status(),
        }
    }
}

impl ErrorCode {
    /// The status of an HTTP response with this error.
    pub fn http_status(self) -> u16 {
        match self {
            Self::Unavailable => 503,
            Self::Overloaded => 429,
            Self::BadRequest => 400,
            Self::Unauthorized => 401,
            Self::Forbidden => 403,
            Self::UnknownEvent | Self::NoSuchContext => 404,
            Self::OutcomeUnknown => 409,
            Self::Expired => 410,
            Self::TooLarge => 413,
        }
    }
}
