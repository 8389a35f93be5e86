//! Why an operator's request was not carried out, in the terms of `docs/operator-api.md`.

use loom_cluster::InitError;
use serde_json::json;

use crate::OperatorResponse;

#[derive(Debug)]
pub(super) struct ApiError {
    status: u16,
    code: &'static str,
    message: String,
}

impl ApiError {
    pub(super) fn new(status: u16, code: &'static str, message: impl Into<String>) -> Self {
        Self { status, code, message: message.into() }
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
    fn from(ApiError { status, code, message }: ApiError) -> Self {
        Self { status, body: json!({ "error": { "code": code, "message": message } }) }
    }
}
