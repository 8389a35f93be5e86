//! A follow-up as it is stored at its sender, until its outcome is known.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_protocol::backup::{DIRECTORY_PREFIX, Extent, RELIST, Restore};
use loom_protocol::{Caller, Path, Payload, Rejection, facts};
use loom_units::{stable_digest, stable_hash};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::{Record, Redirect};
use crate::addressee::{Addressee, Journey};
use crate::layout::{FOLLOW_UP, Key, join};
use crate::replay::Replay;

/// The follow-up that carries an [`Undelivered`], as MessagePack, to a sender that has changed owner since it sent that.
pub const RETURNED: &str = "loom.returned";
/// The follow-up by which a context asks its owner to delete it.
pub const RETIRE: &str = "loom.retire";
/// The code of a follow-up that no build of the cluster can run. It is kept for a later one, and its sender is not told.
pub const METHOD_REMOVED: &str = "loom.method_removed";
/// The method of a marker, behind which a context's follow-ups wait for those that it sent from an earlier address.
pub const AWAIT_BACKLOG: &str = "$await";

#[derive(Serialize, Deserialize)]
pub struct FollowUp {
    pub to: Path,
    pub method: String,
    pub args: Payload,
}

/// What a [`FOLLOW_UP`] cell holds.
#[derive(Serialize, Deserialize)]
pub struct Pending {
    pub follow_up: FollowUp,
    /// See [`Undelivered::has_handler`].
    pub has_handler: bool,
    pub redirect: Option<Redirect>,
    /// The `at` of its calls.
    pub at: u64,
    /// The [digest](caller_digest) of the caller of the event that sent it, or zero if that is not known.
    pub caller: u64,
    pub chase: Chase,
    pub restored: Option<Restored>,
    pub ties: Ties,
}

impl Record<'_> for Pending {}

/// The contexts that a follow-up is from and for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ties {
    /// The id of the context that is to hear of a rejection, if that is known.
    pub sender: Option<u64>,
    /// The leg of its journey on which that sent it. A retried dead letter has none, since nothing is to wait for it.
    pub leg: Option<u64>,
    pub addressee: Addressee,
    /// Set if it may have been delivered before its sender was restored.
    pub replay: Option<Box<Replay>>,
}

impl Ties {
    /// Whether it was sent on this leg of this journey. One whose sender is not known may have been sent on any.
    pub fn may_be_from(&self, journey: Journey) -> bool {
        self.leg.is_some_and(|leg| self.sender.is_none_or(|id| journey == Journey { id, leg }))
    }

    pub fn from_sender(journey: Option<Journey>) -> Self {
        Self { sender: journey.map(|it| it.id), leg: journey.map(|it| it.leg), ..Self::default() }
    }
}

/// How long a follow-up has been after its receiver. One that moves on before each sending arrives can't be caught.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Chase {
    redirects: u32,
    /// When it had the first, in Unix ms.
    since_ms: u64,
}

impl Chase {
    /// With fewer, it was an outage that took the time.
    const MIN_REDIRECTS: u32 = 16;

    pub fn note_redirect(&mut self, now_ms: u64) {
        if self.redirects == 0 {
            self.since_ms = now_ms;
        }
        self.redirects = self.redirects.saturating_add(1);
    }

    pub fn is_hopeless(self, now_ms: u64, retry_window: Duration) -> bool {
        let lasted = Duration::from_millis(now_ms.saturating_sub(self.since_ms));
        self.redirects >= Self::MIN_REDIRECTS && lasted > retry_window
    }
}

/// What a follow-up knows of the restores that it has come through.
///
/// Whether it was applied before its backup is told by the records in that backup, and by no others: those that the cluster
/// has are of a history that the restore undoes. So both it and the backup's records get a client's name of their own.
/// Outside the backup nothing tells, and it must not go there.
#[derive(Serialize, Deserialize)]
pub struct Restored {
    /// The wrapping sum of the restores' ids.
    pub id: u64,
    /// What all of their backups covered.
    extent: Extent,
    /// It has asked an alias outside for the way, and was rejected.
    pub is_lost: bool,
}

impl Pending {
    pub fn new(follow_up: FollowUp, has_handler: bool) -> Self {
        Self {
            follow_up,
            has_handler,
            redirect: None,
            at: 0,
            caller: 0,
            chase: Chase::default(),
            restored: None,
            ties: Ties::default(),
        }
    }

    pub fn tied(self, ties: Ties) -> Self {
        Self { ties, ..self }
    }

    pub fn sent_for(self, caller: u64) -> Self {
        Self { caller, ..self }
    }

    pub fn dated(self, at: u64) -> Self {
        Self { at, ..self }
    }

    pub fn restored_by(self, Restore { id, extent, .. }: &Restore) -> Self {
        let (mut id, mut extent) = (*id, extent.clone());
        if let Some(earlier) = &self.restored {
            id = id.wrapping_add(earlier.id);
            // Both roots own the sender, so one of them owns the other.
            if extent.root.contains(&earlier.extent.root) {
                extent.root = earlier.extent.root.clone();
            }
            extent.without.extend_from_slice(&earlier.extent.without);
            extent.without.sort();
            extent.without.dedup();
        }
        Self { restored: Some(Restored { id, extent, is_lost: false }), chase: Chase::default(), ..self }
    }

    /// It may have been applied by `now_ms`, in a history that a restore has undone within the `border`.
    pub fn undone(mut self, border: &Path, now_ms: u64) -> Self {
        self.ties.replay = Replay::join(self.ties.replay.take(), Replay::new(border, self.at.min(now_ms), now_ms));
        self
    }

    /// Its event may have run before, so it stays within the border. Loom's own follow-ups keep the tree true, and only pass the mark on.
    #[cold]
    pub fn sent_again(mut self, replay: &Replay) -> Self {
        self.ties.replay = Some(Box::new(replay.clone()));
        let method = &self.follow_up.method;
        if !replay.is_in_place() || (method.starts_with("loom.") && method != facts::APPEND) {
            return self;
        }
        self.restored_by(&Restore { extent: Extent::subtree(replay.root.clone()), ..Restore::default() })
    }

    /// A restore is loading it at `unix_ms`.
    pub fn loaded_at(mut self, unix_ms: u64) -> Self {
        self.ties.addressee = self.ties.addressee.restored_at(unix_ms);
        self
    }

    pub fn without_arguments(mut self) -> Self {
        self.follow_up.args.bytes = Vec::new();
        self
    }

    /// Takes a redirect, unless that leads no further.
    pub fn follow(&mut self, redirect: Redirect) -> bool {
        let leads_further = self.redirect.as_ref().is_none_or(|known| redirect.is_later_than(known));
        if leads_further {
            self.redirect = Some(redirect);
        }
        leads_further
    }

    /// Whether it was sent by name, or tells the directory of names of a change.
    pub fn is_to_directory(&self) -> bool {
        self.follow_up.to.as_str().starts_with(DIRECTORY_PREFIX)
    }

    pub fn receiver(&self) -> &Path {
        &self.follow_up.to
    }

    pub fn next_stop(&self) -> &Path {
        self.redirect.as_ref().map_or(&self.follow_up.to, |redirect| &redirect.to)
    }

    pub fn is_marker(&self) -> bool {
        self.follow_up.method == AWAIT_BACKLOG
    }

    /// The context that is sought at its next stop.
    pub fn addressee(&self) -> Addressee {
        match &self.redirect {
            // An alias that knows no id leaves it to the sender to bind the follow-up.
            Some(Redirect { journey: Journey::ANY, .. }) if self.ties.addressee.postmark().is_none() => {
                self.ties.addressee.clone()
            }
            Some(redirect) => redirect.journey.into(),
            None if self.ties.addressee.postmark().is_some() && self.is_for_address() => Addressee::Whoever,
            None => self.ties.addressee.clone(),
        }
    }

    /// Whether it is for whatever its address stands for: the root, a name, a feed, or an owner's part of the directory.
    pub fn is_for_address(&self) -> bool {
        let to = &self.follow_up.to;
        to.is_root() || self.is_to_directory() || self.is_relisting() || self.follow_up.method == facts::APPEND
    }

    /// Whether nothing that it has stored names the context that it is for.
    pub fn is_receiver_unknown(&self) -> bool {
        !self.is_for_address() && self.addressee().id().is_none()
    }

    pub fn is_relisting(&self) -> bool {
        self.follow_up.method == RELIST
    }

    /// Whether it was restored, and its next stop is outside what was restored with it.
    pub fn leaves_backup(&self) -> bool {
        let next = self.next_stop();
        self.restored
            .as_ref()
            .is_some_and(|Restored { extent, .. }| !extent.contains(next) && !extent.has_every_context())
    }

    /// Whether it must not be sent, since it may have been applied where it would go. An alias only shows the way.
    pub fn is_held_back(&self) -> bool {
        let asks_alias = self.is_to_directory() && self.redirect.is_none();
        self.leaves_backup() && (!asks_alias || self.restored.as_ref().is_some_and(|restored| restored.is_lost))
    }

    pub fn into_undelivered(self, rejection: Rejection) -> Undelivered {
        let FollowUp { to, method, args } = self.follow_up;
        Undelivered { to, event: method, args, rejection, has_handler: self.has_handler, ties: self.ties }
    }

    /// Whether it takes a rejection to its sender. If that is not known, the return is queued at the former address instead.
    pub fn is_return_in_place(&self) -> bool {
        self.follow_up.method == RETURNED && self.ties.sender.is_some()
    }

    /// Makes a return to the former address of the sender with this `id` fit the cell of the follow-up that was `rejected`.
    pub fn in_place_of(mut self, rejected: &Undelivered, id: u64) -> Self {
        let to = std::mem::replace(&mut self.follow_up.to, rejected.to.clone());
        self.redirect = Some(Redirect { to, journey: Journey { id, leg: 0 } });
        (self.ties.sender, self.ties.leg) = (Some(id), rejected.ties.leg);
        self
    }

    /// Whether it stands for a cell that could not be converted. It is kept as a dead letter, and never sent.
    pub fn is_unreadable(&self) -> bool {
        self.follow_up.method.is_empty()
    }

    /// Whether the follow-up in this cell is a marker. That is quicker than to read all of it.
    #[inline]
    pub fn is_marker_in(cell: &[u8]) -> bool {
        postcard::from_bytes::<(u8, &str, &str)>(cell).is_ok_and(|(_, _, method)| method == AWAIT_BACKLOG)
    }
}

/// The names of the stored arguments that have values, or an empty one if they have no names.
pub fn names_in(args: &Payload) -> Vec<String> {
    match args.to_value::<BTreeMap<String, Option<IgnoredAny>>>() {
        Ok(args) => args.into_iter().filter_map(|(name, value)| value.map(|_| name)).collect(),
        Err(_) => vec![String::new()],
    }
}

/// Stands for a caller among those of one address. Nobody can choose a subject that has another's.
pub fn caller_digest(caller: &Caller) -> u64 {
    stable_digest(caller.subject.as_bytes()).wrapping_add(caller.role as u64)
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
    pub ties: Ties,
}

impl Undelivered {
    /// The id of the context that sent it, if that is known.
    pub fn sender(&self) -> Option<u64> {
        self.ties.sender
    }
}

/// What the keys of one queue's cells start with. Their `seq` follows.
///
/// Clients choose paths, so two receivers may share a key. They then only wait for each other, since each cell names
/// its own receiver.
pub fn queue_key(receiver: &Path) -> Key {
    join(&[FOLLOW_UP, &stable_hash(receiver.as_str().as_bytes()).to_be_bytes()])
}

/// A cell's queue, and its `seq`.
pub fn split_key(cell: &[u8]) -> (&[u8], u64) {
    cell.split_last_chunk().map_or((cell, 0), |(queue, seq)| (queue, u64::from_be_bytes(*seq)))
}
