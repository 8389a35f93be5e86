//! Why an operator's request was not carried out, in the terms of `docs/operator-api.md`.

use loom_cluster::InitError;
use serde_json::{Value, json};

use crate::OperatorResponse;

#[derive(Debug)]
pub(super) struct ApiError {
    status: u16,
    code: &'static str,
    message: String,
    is_out_of_touch: bool,
}

impl ApiError {
    pub(super) fn new(status: u16, code: &'static str, message: impl Into<String>) -> Self {
        Self { status, code, message: message.into(), is_out_of_touch: false }
    }

    /// Another node may do better, and may be sent the same request.
    pub(super) fn out_of_touch(self) -> Self {
        Self { is_out_of_touch: true, ..self }
    }

    /// The same for those of an isolated node's errors that may come from its isolation.
    pub(super) fn at_node(self, is_isolated: bool) -> Self {
        let is_doubtful = matches!(self.code, "unavailable" | "no_such_node" | "node_down" | "node_up" | "last_node");
        if is_isolated && is_doubtful { self.out_of_touch() } else { self }
    }

    pub(super) fn bad_request(message: impl Into<String>) -> Self {
        Self::new(400, "bad_request", message)
    }

    pub(super) fn unavailable(message: impl Into<String>) -> Self {
        Self::new(503, "unavailable", message)
    }
}

impl From<InitError> for ApiError {
    fn from(error: InitError) -> Self {
        let (status, code) = match error {
            InitError::AlreadyFounded | InitError::LogLost | InitError::HasId(_) => (409, "already_founded"),
            InitError::TooFewMachines { .. } => (412, "too_few_machines"),
            InitError::SeedsSilent(_) => (412, "seeds_silent"),
            InitError::Contested => (503, "unavailable"),
        };
        Self::new(status, code, error.to_string())
    }
}

impl From<ApiError> for OperatorResponse {
    fn from(ApiError { status, code, message, is_out_of_touch }: ApiError) -> Self {
        Self { status, body: marked(json!({ "error": { "code": code, "message": message } }), is_out_of_touch) }
    }
}

/// Lets an answer say that another node may give a better one.
pub(super) fn marked(mut body: Value, is_out_of_touch: bool) -> Value {
    if is_out_of_touch {
        body["out_of_touch"] = true.into();
    }
    body
}
