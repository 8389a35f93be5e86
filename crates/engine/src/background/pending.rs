//! A follow-up as it is stored at its sender, until its outcome is known.

use loom_protocol::{Encoding, Path, Payload, Rejection};
use loom_units::stable_hash;
use serde::{Deserialize, Serialize};

use super::forwarding::Redirect;
use crate::state::Damaged;
use crate::state::layout::{FOLLOW_UP, Key, decode, encode, join};

/// The follow-up that carries an [`Undelivered`], as MessagePack, to a sender that has changed owner since it sent that.
pub const RETURNED: &str = "loom.returned";

#[derive(Serialize, Deserialize)]
pub(crate) struct FollowUp {
    pub(crate) to: Path,
    pub(crate) method: String,
    pub(crate) args: Payload,
}

/// What a [`FOLLOW_UP`] cell holds.
#[derive(Serialize, Deserialize)]
pub(crate) struct Pending {
    pub(super) follow_up: FollowUp,
    /// See [`Undelivered::has_handler`].
    pub(super) has_handler: bool,
    pub(super) redirect: Option<Redirect>,
    /// The `at` of its calls. It follows the other fields in the cell, and a dead letter has none.
    #[serde(skip)]
    pub(super) at: u64,
}

impl Pending {
    pub(crate) fn new(follow_up: FollowUp, has_handler: bool) -> Self {
        Self { follow_up, has_handler, redirect: None, at: 0 }
    }

    pub(crate) fn dated(self, at: u64) -> Self {
        Self { at, ..self }
    }

    /// A cell from an older backup ends after the follow-up, or before the date.
    pub(super) fn decode(cell: &[u8]) -> Result<Self, Damaged> {
        let (follow_up, rest) = postcard::take_from_bytes(cell).map_err(|_| Damaged)?;
        if rest.is_empty() {
            return Ok(Self::new(follow_up, false));
        }
        let ((has_handler, redirect), rest) = postcard::take_from_bytes(rest).map_err(|_| Damaged)?;
        let at = if rest.is_empty() { 0 } else { decode(rest)? };
        Ok(Self { follow_up, has_handler, redirect, at })
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        encode(&(self, self.at)).into_vec()
    }
}

/// A follow-up event that its receiver rejected.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Undelivered {
    /// The address to which it was sent.
    pub to: Path,
    /// The event's name.
    pub event: String,
    /// Its arguments.
    pub args: Payload,
    /// The receiver's answer.
    pub rejection: Rejection,
    /// Whether the build that sent it had a method to take it back. One that has none is then to wait for that build.
    pub has_handler: bool,
}

impl Undelivered {
    /// What stands for a cell that can't be decoded, which only a forged backup can bring.
    pub(super) fn unreadable(sender: &Path, cell: &[u8]) -> Self {
        Self {
            to: sender.clone(),
            event: String::new(),
            args: Payload { encoding: Encoding::Binary, bytes: cell.to_vec() },
            rejection: Rejection::new("handler_failed", "the stored follow-up can't be decoded"),
            has_handler: false,
        }
    }
}

/// What the keys of one queue's cells start with. Their `seq` follows.
///
/// Clients choose paths, so two receivers may share a key. They then only wait for each other, since each cell names
/// its own receiver.
pub(crate) fn queue_key(receiver: &Path) -> Key {
    join(&[FOLLOW_UP, &stable_hash(receiver.as_str().as_bytes()).to_be_bytes()])
}

/// A cell's queue, and its `seq`.
pub(super) fn split_key(cell: &[u8]) -> (&[u8], u64) {
    cell.split_last_chunk().map_or((cell, 0), |(queue, seq)| (queue, u64::from_be_bytes(*seq)))
}
