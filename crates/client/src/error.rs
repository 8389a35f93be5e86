//! Everything that the client can't put right by itself.

use loom_protocol::{BadPayload, CallError, Path, Rejection, Stamp};

/// Why a call, a subscription or an operator's request failed.
///
/// ```
/// # use serde_json::json;
/// # async fn example(session: loom_client::Session, tavern: loom_client::Path) -> Result<(), loom_client::Error> {
/// match session.call::<u32>(&tavern, "order", &json!({"guest": "ada", "price": 7})).await {
///     Ok(committed) => println!("{} coins are left.", committed.value),
///     Err(error) if error.code() == Some("too_poor") => println!("Nothing has changed."),
///     Err(error) => return Err(error),
/// }
/// # Ok(()) }
/// ```
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The event took its place in the order and changed nothing.
    #[error("rejected ({}): {}", .rejection.code, .rejection.message)]
    Rejected {
        /// Its place in the order.
        stamp: Stamp,
        /// The reason.
        rejection: Box<Rejection>,
    },
    /// A final error. After `unauthorized`, `forbidden` or `expired`, an earlier sending of the call may have taken effect.
    #[error("refused ({}): {}", .0.code.as_str(), .0.message)]
    Refused(CallError),
    /// A subscription or a mirror is over: its context was deleted or changed owner, or the caller lost the right to it.
    #[error("the subscription or mirror has ended ({}): {}", .0.code.as_str(), .0.message)]
    Ended(CallError),
    /// The arguments could not be encoded, so nothing was sent.
    #[error("the arguments can't be encoded: {0}")]
    BadArguments(BadPayload),
    /// The event committed, but its result is not of the type asked for.
    #[error("the event committed at {stamp}, but its result can't be read: {fault}")]
    UnexpectedResult {
        /// Its place in the order.
        stamp: Stamp,
        /// How the result differs.
        fault: BadPayload,
    },
    /// A member of a mirror's view is not of the type asked for, or an update does not fit the copy.
    #[error("the view can't be read: {0}")]
    UnexpectedView(BadPayload),
    /// The session has [`MAX_OPEN_CALLS`](crate::MAX_OPEN_CALLS) unanswered calls, so this one was not sent.
    #[error("the session has too many unanswered calls; await some before sending more")]
    Backlog,
    /// The cluster was overloaded or out of reach until the call's [deadline](crate::Session::with_deadline). The event
    /// was not applied, and never will be.
    #[error("the call could not be sent before its deadline, and was given up")]
    GivenUp,
    /// One client has one subscription to a context at a time.
    #[error("this client is already subscribed to {0}")]
    AlreadySubscribed(Path),
    /// No node answered. Has each address tried, with what went wrong.
    #[error("no node answers: {0}")]
    Unreachable(String),
    /// A node refused an operator's request.
    #[error("{message} ({code})")]
    Operator {
        /// The HTTP status.
        status: u16,
        /// For programs.
        code: String,
        /// For people.
        message: String,
    },
    /// A node's answer to an operator's request was lost or can't be read. The request may have taken effect.
    #[error("no readable answer came: {0}")]
    NoAnswer(String),
    /// The [`Settings`](crate::Settings) can't work.
    #[error("bad settings: {0}")]
    BadSettings(String),
    /// The runtime that the client ran on has shut down.
    #[error("the client has stopped")]
    Stopped,
}

impl Error {
    /// The code of a rejection, a refusal or the end of a subscription.
    pub fn code(&self) -> Option<&str> {
        match self {
            Self::Rejected { rejection, .. } => Some(&rejection.code),
            Self::Refused(error) | Self::Ended(error) => Some(error.code.as_str()),
            Self::Operator { code, .. } => Some(code),
            _ => None,
        }
    }

    /// With the code `no_such_context`: where the context went, if it changed owner lately.
    pub fn moved_to(&self) -> Option<&Path> {
        match self {
            Self::Rejected { rejection, .. } => rejection.moved_to.as_ref(),
            Self::Refused(error) | Self::Ended(error) => error.moved_to.as_deref(),
            _ => None,
        }
    }
}
