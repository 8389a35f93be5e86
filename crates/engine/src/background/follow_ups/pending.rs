//! A follow-up as it is stored at its sender, until its outcome is known.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_protocol::backup::{DIRECTORY_PREFIX, Extent, RELIST, Restore};
use loom_protocol::{Caller, Encoding, Path, Payload, Rejection, facts};
use loom_units::{stable_digest, stable_hash};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

use super::forwarding::Redirect;
use crate::addressee::{Addressee, Commit, Journey};
use crate::background::outputs::incarnations::KEPT_FOR;
use crate::replay::Replay;
use crate::state::Damaged;
use crate::state::layout::{FOLLOW_UP, Key, encode, join};

/// The follow-up that carries an [`Undelivered`], as MessagePack, to a sender that has changed owner since it sent that.
pub const RETURNED: &str = "loom.returned";
/// The code of a follow-up that no build of the cluster can run. It is kept for a later one, and its sender is not told.
pub(crate) const METHOD_REMOVED: &str = "loom.method_removed";
/// The method of a marker, behind which a context's follow-ups wait for those that it sent from an earlier address.
pub(crate) const AWAIT_BACKLOG: &str = "$await";

#[derive(Serialize, Deserialize)]
pub(crate) struct FollowUp {
    pub(crate) to: Path,
    pub(crate) method: String,
    pub(crate) args: Payload,
}

/// What a [`FOLLOW_UP`] cell holds.
#[derive(Serialize, Deserialize)]
pub struct Pending {
    pub(crate) follow_up: FollowUp,
    /// See [`Undelivered::has_handler`].
    pub(in crate::background) has_handler: bool,
    pub(in crate::background) redirect: Option<Redirect>,
    /// The `at` of its calls. It follows the other fields in the cell, and a dead letter has none.
    #[serde(skip)]
    pub(in crate::background) at: u64,
    /// The [digest](caller_digest) of the caller of the event that sent it, or zero if that is not known. This and the
    /// rest follow the date in the cell.
    #[serde(skip)]
    pub(in crate::background) caller: u64,
    #[serde(skip)]
    pub(in crate::background) chase: Chase,
    #[serde(skip)]
    pub(in crate::background) restored: Option<Restored>,
    #[serde(skip)]
    pub(in crate::background) ties: Ties,
}

/// The contexts that a follow-up is from and for. One that an earlier release stored knows only their addresses.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ties {
    /// The id of the context that is to hear of a rejection.
    pub(crate) sender: Option<u64>,
    /// The leg of its journey on which that sent it. A retried dead letter has none, since nothing is to wait for it.
    pub(crate) leg: Option<u64>,
    pub(crate) addressee: Addressee,
    /// Set if it may have been delivered before its sender was restored.
    #[serde(default)]
    pub(crate) replay: Option<Box<Replay>>,
}

impl Ties {
    /// Those that end a cell. An earlier release kept the mark of a retried letter apart, behind the rest.
    pub(super) fn decode(end: &[u8]) -> Result<Self, Damaged> {
        let (ties, rest) = postcard::take_from_bytes::<Self>(end).map_err(|_| Damaged)?;
        Ok(Self { replay: Replay::join(postcard::from_bytes(rest).ok(), ties.replay), ..ties })
    }

    /// Those of a follow-up that an earlier release stored. `leg` only says whether later ones are to wait for it.
    pub(super) fn of_earlier_release(leg: Option<u64>) -> Self {
        Self { leg, addressee: Addressee::of(None), ..Self::default() }
    }

    /// Whether it was sent on this leg of this journey. One that an earlier release stored may have been sent on any.
    pub(super) fn may_be_from(&self, journey: Journey) -> bool {
        self.leg.is_some_and(|leg| self.sender.is_none_or(|id| journey == Journey { id, leg }))
    }

    pub(crate) fn from_sender(journey: Option<Journey>) -> Self {
        Self { sender: journey.map(|it| it.id), leg: journey.map(|it| it.leg), ..Self::default() }
    }
}

/// How long a follow-up has been after its receiver. One that moves on before each sending arrives can't be caught.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(in crate::background) struct Chase {
    redirects: u32,
    /// When it had the first, in Unix ms.
    since_ms: u64,
}

impl Chase {
    /// With fewer, it was an outage that took the time.
    const MIN_REDIRECTS: u32 = 16;

    pub(in crate::background) fn note_redirect(&mut self, now_ms: u64) {
        if self.redirects == 0 {
            self.since_ms = now_ms;
        }
        self.redirects = self.redirects.saturating_add(1);
    }

    pub(in crate::background) fn is_hopeless(self, now_ms: u64, retry_window: Duration) -> bool {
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
pub(in crate::background) struct Restored {
    /// The wrapping sum of the restores' ids.
    pub(in crate::background) id: u64,
    /// What all of their backups covered.
    extent: Extent,
    /// It has asked an alias outside for the way, and was rejected.
    pub(in crate::background) is_lost: bool,
}

impl Pending {
    pub(crate) fn new(follow_up: FollowUp, has_handler: bool) -> Self {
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

    pub(crate) fn tied(self, ties: Ties) -> Self {
        Self { ties, ..self }
    }

    pub(crate) fn sent_for(self, caller: u64) -> Self {
        Self { caller, ..self }
    }

    pub(crate) fn dated(self, at: u64) -> Self {
        Self { at, ..self }
    }

    pub(crate) fn restored_by(self, Restore { id, extent, .. }: &Restore) -> Self {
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
    pub(crate) fn undone(mut self, border: &Path, now_ms: u64) -> Self {
        self.ties.replay = Replay::join(self.ties.replay.take(), Replay::new(border, self.at.min(now_ms), now_ms));
        self
    }

    /// Its event may have run before, so it stays within the border. Loom's own follow-ups keep the tree true, and only pass the mark on.
    #[cold]
    pub(crate) fn sent_again(mut self, replay: &Replay) -> Self {
        self.ties.replay = Some(Box::new(replay.clone()));
        let method = &self.follow_up.method;
        if !replay.is_in_place() || (method.starts_with("loom.") && method != facts::APPEND) {
            return self;
        }
        self.restored_by(&Restore { extent: Extent::subtree(replay.root.clone()), ..Restore::default() })
    }

    /// It is from a backup of this time, whose addresses don't say whether they have forgotten a context. Its receiver's may have, if
    /// there was time for that, or an earlier restore. One without a postmark was only ever for an address.
    pub(crate) fn without_arrivals(mut self, backup_ms: u64) -> Self {
        if let Some(sent) = self.ties.addressee.postmark().filter(|sent| !sent.is_blank())
            && (self.restored.is_some() || sent.latest_ms().saturating_add(KEPT_FOR.as_millis() as u64) < backup_ms)
        {
            self.ties.addressee = Addressee::Forgotten(Box::new(sent.clone()));
        }
        self
    }

    /// A restore is loading it at `unix_ms`.
    pub(crate) fn loaded_at(mut self, unix_ms: u64) -> Self {
        self.ties.addressee = self.ties.addressee.restored_at(unix_ms);
        self
    }

    pub(crate) fn without_arguments(mut self) -> Self {
        self.follow_up.args.bytes = Vec::new();
        self
    }

    /// Takes a redirect, unless that leads no further.
    pub(crate) fn follow(&mut self, redirect: Redirect) -> bool {
        let leads_further = self.redirect.as_ref().is_none_or(|known| redirect.is_later_than(known));
        if leads_further {
            self.redirect = Some(redirect);
        }
        leads_further
    }

    /// Whether it was sent by name, or tells the directory of names of a change.
    pub(in crate::background) fn is_to_directory(&self) -> bool {
        self.follow_up.to.as_str().starts_with(DIRECTORY_PREFIX)
    }

    pub fn receiver(&self) -> &Path {
        &self.follow_up.to
    }

    pub(crate) fn is_marker(&self) -> bool {
        self.follow_up.method == AWAIT_BACKLOG
    }

    /// The context that is sought at its next stop.
    pub(in crate::background) fn addressee(&self) -> Addressee {
        match &self.redirect {
            Some(redirect) => redirect.journey.into(),
            None if self.ties.addressee.postmark().is_some() && self.is_for_address() => Addressee::Whoever,
            None => self.ties.addressee.clone(),
        }
    }

    /// Whether it is for whatever its address stands for: the root, a name, a feed, or an owner's part of the directory.
    fn is_for_address(&self) -> bool {
        let to = &self.follow_up.to;
        to.is_root() || self.is_to_directory() || self.is_relisting() || self.follow_up.method == facts::APPEND
    }

    /// Whether nothing that it has stored names the context that it is for.
    pub(in crate::background) fn is_receiver_unknown(&self) -> bool {
        !self.is_for_address() && self.addressee().id().is_none()
    }

    pub(crate) fn is_relisting(&self) -> bool {
        self.follow_up.method == RELIST
    }

    /// Whether it was restored, and its next stop is outside what was restored with it.
    pub(crate) fn leaves_backup(&self) -> bool {
        let next = self.redirect.as_ref().map_or(&self.follow_up.to, |redirect| &redirect.to);
        self.restored
            .as_ref()
            .is_some_and(|Restored { extent, .. }| !extent.contains(next) && !extent.has_every_context())
    }

    /// Whether it must not be sent, since it may have been applied where it would go. An alias only shows the way.
    pub(in crate::background) fn is_held_back(&self) -> bool {
        let asks_alias = self.is_to_directory() && self.redirect.is_none();
        self.leaves_backup() && (!asks_alias || self.restored.as_ref().is_some_and(|restored| restored.is_lost))
    }

    pub(in crate::background) fn into_undelivered(self, rejection: Rejection) -> Undelivered {
        let FollowUp { to, method, args } = self.follow_up;
        Undelivered { to, event: method, args, rejection, has_handler: self.has_handler, ties: self.ties }
    }

    /// A cell of an earlier release ends after any of its parts.
    pub(crate) fn decode(cell: &[u8]) -> Result<Self, Damaged> {
        let (follow_up, rest) = postcard::take_from_bytes(cell).map_err(|_| Damaged)?;
        let ((has_handler, redirect), rest) = take_or_default(rest)?;
        let (at, rest) = take_or_default(rest)?;
        let ((caller, chase, restored), rest) = take_or_default(rest)?;
        let ties = if rest.is_empty() { Ties::of_earlier_release(Some(0)) } else { Ties::decode(rest)? };
        let mut pending = Self { follow_up, has_handler, redirect, at, caller, chase, restored, ties };
        if pending.restored.as_ref().is_some_and(|restored| restored.id != 0) {
            pending.ties.addressee = pending.ties.addressee.out_of_a_backup();
        }
        Ok(pending)
    }

    pub fn encode(&self) -> Vec<u8> {
        encode(&(self, self.at, self.caller, self.chase, &self.restored, &self.ties)).into_vec()
    }
}

/// The digest of the caller for whom the follow-up in this cell was sent, or zero.
pub(super) fn caller_of(cell: &[u8]) -> u64 {
    Pending::decode(cell).map_or(0, |pending| pending.caller)
}

/// The cell of a follow-up once its event has committed across shards, if that changes it.
pub(in crate::background) fn with_commit(cell: &[u8], commit: Commit) -> Option<Vec<u8>> {
    let mut pending = Pending::decode(cell).ok()?;
    let Addressee::AsOf(postmark) = &mut pending.ties.addressee else { return None };
    postmark.commit = Some(commit);
    Some(pending.encode())
}

/// The names of the stored arguments that have values, or an empty one if they have no names.
pub(crate) fn names_in(args: &Payload) -> Vec<String> {
    match args.to_value::<BTreeMap<String, Option<IgnoredAny>>>() {
        Ok(args) => args.into_iter().filter_map(|(name, value)| value.map(|_| name)).collect(),
        Err(_) => vec![String::new()],
    }
}

/// The next part of a cell, and the rest.
pub(super) fn take_or_default<T: DeserializeOwned + Default>(cell: &[u8]) -> Result<(T, &[u8]), Damaged> {
    if cell.is_empty() { Ok((T::default(), cell)) } else { postcard::take_from_bytes(cell).map_err(|_| Damaged) }
}

/// Stands for a caller among those of one address. Nobody can choose a subject that has another's.
pub(crate) fn caller_digest(caller: &Caller) -> u64 {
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
    #[serde(default)]
    pub(crate) ties: Ties,
}

impl Undelivered {
    /// The [id](crate::Scope::id) of the context that sent it, unless an earlier release has stored it.
    pub fn sender(&self) -> Option<u64> {
        self.ties.sender
    }

    /// What stands for a cell that can't be decoded, which only a forged backup can bring.
    pub(in crate::background) fn unreadable(sender: &Path, cell: &[u8]) -> Self {
        Self {
            to: sender.clone(),
            event: String::new(),
            args: Payload { encoding: Encoding::Binary, bytes: cell.to_vec() },
            rejection: Rejection::new("handler_failed", "the stored follow-up can't be decoded"),
            has_handler: false,
            ties: Ties::default(),
        }
    }
}

/// What the keys of one queue's cells start with. Their `seq` follows.
///
/// Clients choose paths, so two receivers may share a key. They then only wait for each other, since each cell names
/// its own receiver.
pub fn queue_key(receiver: &Path) -> Key {
    join(&[FOLLOW_UP, &stable_hash(receiver.as_str().as_bytes()).to_be_bytes()])
}

/// Whether a sender's page has a change of the directory of names that was sent no later than `clock`.
pub(crate) fn has_relisting_by(cells: &loom_pages::Cells, clock: u64) -> bool {
    let mut older = cells.scan(FOLLOW_UP).filter(|(key, _)| split_key(key).1 <= clock);
    older.any(|(_, cell)| Pending::decode(cell).is_ok_and(|pending| pending.is_relisting()))
}

/// A cell's queue, and its `seq`.
pub(in crate::background) fn split_key(cell: &[u8]) -> (&[u8], u64) {
    cell.split_last_chunk().map_or((cell, 0), |(queue, seq)| (queue, u64::from_be_bytes(*seq)))
}
