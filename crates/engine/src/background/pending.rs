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
pub(super) struct Pending {
    pub(super) follow_up: FollowUp,
    pub(super) redirect: Option<Redirect>,
}

impl Pending {
    /// A cell ends after the follow-up until that is redirected.
    pub(super) fn decode(cell: &[u8]) -> Result<Self, Damaged> {
        let (follow_up, rest) = postcard::take_from_bytes(cell).map_err(|_| Damaged)?;
        Ok(Self { follow_up, redirect: if rest.is_empty() { None } else { Some(decode(rest)?) } })
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        match &self.redirect {
            Some(redirect) => encode(&(&self.follow_up, redirect)).into_vec(),
            None => encode(&self.follow_up).into_vec(),
        }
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
}

impl Undelivered {
    /// What stands for a cell that can't be decoded, which only a forged backup can bring.
    pub(super) fn unreadable(sender: &Path, cell: &[u8]) -> Self {
        Self {
            to: sender.clone(),
            event: String::new(),
            args: Payload { encoding: Encoding::Binary, bytes: cell.to_vec() },
            rejection: Rejection::new("handler_failed", "the stored follow-up can't be decoded"),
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
