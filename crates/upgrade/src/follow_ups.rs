//! Follow-ups and dead letters.

use std::time::Duration;

use loom_layout::addressee::{Addressee, Journey, Postmark};
use loom_layout::layout::Damaged;
use loom_layout::records::{FollowUp, Pending, RETURNED, StoredLetter, Ties, Undelivered};
use loom_layout::replay::Replay;
use loom_protocol::{Encoding, Path, Payload, Rejection};
use serde::Deserialize;

use crate::tails::Tails;

/// Every release has remembered a deleted context for so long, whatever its retry window.
const DELETIONS_WERE_KEPT_FOR: Duration = Duration::from_secs(120);

#[derive(Default, Deserialize)]
enum OldAddressee {
    #[default]
    Whoever,
    AsOf(Box<Postmark>),
    Context(Journey),
    Remembered(Box<Postmark>),
}

#[derive(Default, Deserialize)]
struct OldTies {
    sender: Option<u64>,
    leg: Option<u64>,
    addressee: OldAddressee,
    #[serde(default)]
    replay: Option<Box<Replay>>,
}

impl From<OldTies> for Ties {
    fn from(OldTies { sender, leg, addressee, replay }: OldTies) -> Self {
        let addressee = match addressee {
            OldAddressee::Whoever => Addressee::Whoever,
            OldAddressee::AsOf(sent) | OldAddressee::Remembered(sent) => Addressee::AsOf(sent),
            OldAddressee::Context(journey) => Addressee::Context(journey),
        };
        Self { sender, leg, addressee, replay }
    }
}

/// The arguments of a return, which are MessagePack.
#[derive(Deserialize)]
struct OldUndelivered {
    to: Path,
    event: String,
    args: Payload,
    rejection: Rejection,
    has_handler: bool,
    #[serde(default)]
    ties: OldTies,
}

/// The ties that end a cell. Without any, only the addresses are known, and `leg` says whether later follow-ups wait for this one.
fn ties(cell: &mut Tails<'_>, leg: Option<u64>) -> Result<Ties, Damaged> {
    let Some(ties) = cell.optional::<OldTies>()?.map(Ties::from) else {
        return Ok(Ties { leg, addressee: Addressee::of(None), ..Ties::default() });
    };
    // A retried letter kept the mark that it had left at a restore's border apart.
    Ok(Ties { replay: Replay::join(cell.optional()?, ties.replay), ..ties })
}

/// What both kinds of cell begin with.
fn start(cell: &mut Tails<'_>) -> Result<Pending, Damaged> {
    let mut follow_up: FollowUp = cell.next()?;
    if follow_up.method == RETURNED
        && let Ok(OldUndelivered { to, event, args, rejection, has_handler, ties }) = follow_up.args.to_value()
    {
        let undelivered = Undelivered { to, event, args, rejection, has_handler, ties: ties.into() };
        follow_up.args = Payload::from_value(follow_up.args.encoding, &undelivered).map_err(|_| Damaged)?;
    }
    let (has_handler, redirect) = cell.or_default()?;
    Ok(Pending { redirect, ..Pending::new(follow_up, has_handler) })
}

/// `backup_ms` is the date of the backup that it is in, if any.
pub(crate) fn follow_up(cell: &[u8], backup_ms: Option<u64>) -> Result<Pending, Damaged> {
    let cell = &mut Tails(cell);
    let (start, at) = (start(cell)?, cell.or_default()?);
    let (caller, chase, restored) = cell.or_default()?;
    let mut pending = Pending { at, caller, chase, restored, ties: ties(cell, Some(0))?, ..start };
    if let Some(sent) = pending.ties.addressee.postmark().filter(|sent| may_meet_namesake(&pending, sent, backup_ms)) {
        pending.ties.addressee = Addressee::Forgotten(Box::new(sent.clone()));
    }
    Ok(pending)
}

/// Whether its receiver may be gone without a trace at its address.
fn may_meet_namesake(pending: &Pending, sent: &Postmark, backup_ms: Option<u64>) -> bool {
    // A backup has no trace of deleted contexts, and its restore noted neither its own date nor who came afterwards.
    let was_loaded = pending.restored.as_ref().is_some_and(|restored| restored.id != 0);
    // Nor did a backup say whether an address had forgotten one. Work without a date was only ever for an address.
    let forgotten_ms = sent.latest_ms().saturating_add(DELETIONS_WERE_KEPT_FOR.as_millis() as u64);
    was_loaded || backup_ms.is_some_and(|at| !sent.is_blank() && (pending.restored.is_some() || forgotten_ms < at))
}

pub(crate) fn letter(cell: &[u8]) -> Result<StoredLetter, Damaged> {
    let cell = &mut Tails(cell);
    let (start, (rejection, why, at_ms), caller) = (start(cell)?, cell.next()?, cell.or_default()?);
    Ok(StoredLetter { pending: Pending { caller, ties: ties(cell, None)?, ..start }, rejection, why, at_ms })
}

/// Keeps the bytes of a cell that can't be read. It is never sent, and can only be discarded.
pub(crate) fn unreadable(sender: &Path, cell: &[u8]) -> StoredLetter {
    let args = Payload { encoding: Encoding::Binary, bytes: cell.to_vec() };
    StoredLetter {
        pending: Pending::new(FollowUp { to: sender.clone(), method: String::new(), args }, false),
        rejection: Rejection::new("handler_failed", "the stored follow-up can't be decoded"),
        why: String::new(),
        at_ms: 0,
    }
}
