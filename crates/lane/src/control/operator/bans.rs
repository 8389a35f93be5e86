//! The operator's calls about bans. A ban is logged and spread like a placement rule, and each node's driver enforces it.

use loom_cluster::{BanRecord, Directory, MAX_BANS};
use loom_protocol::operator::Ban;
use serde_json::{Value, json};

use super::LOOKUP_LIMIT;
use super::error::ApiError;

/// An issuer's prefix, and a token's `sub`.
const MAX_SUBJECT_BYTES: usize = 160;
/// A ban that follows a like one after longer is a new decision, which the earlier end would not satisfy.
const REPEATED_WITHIN_MS: u64 = 60_000;
/// The version of a backup's ban. Whatever is decided about its subject in this cluster outranks it, whether earlier or later.
pub(super) const RESTORED_VERSION: u64 = 1;

pub(super) fn subject(text: &str) -> Result<String, ApiError> {
    let is_subject = (1..=MAX_SUBJECT_BYTES).contains(&text.len()) && !text.starts_with('/');
    is_subject.then(|| text.into()).ok_or_else(|| {
        ApiError::bad_request(format!(
            "`subject` must be a token's subject, of 1 to {MAX_SUBJECT_BYTES} bytes, and no path"
        ))
    })
}

/// The driver has checked the request's token, but perhaps before the node had heard of a ban.
pub(super) fn check(asker: &str, now_ms: u64, directory: &Directory) -> Result<(), ApiError> {
    match directory.ban(asker) {
        Some(ban) if ban.until_ms > now_ms => Err(ApiError::new(401, "unauthorized", "the token's subject is banned")),
        _ => Ok(()),
    }
}

/// When a ban for so many seconds from now ends. Zero lifts it.
pub(super) fn end(seconds: u64, now_ms: u64) -> u64 {
    if seconds == 0 { 0 } else { now_ms.saturating_add(seconds.saturating_mul(1000)) }
}

pub(super) fn check_room_for(subject: &str, directory: &Directory) -> Result<(), ApiError> {
    if directory.ban(subject).is_none() && directory.bans().len() >= MAX_BANS {
        let why = format!(
            "the cluster knows of {MAX_BANS} bans, counting those changed in the last week. Ban at the login service"
        );
        return Err(ApiError::new(409, "too_many_bans", why));
    }
    Ok(())
}

/// Whether a request for a ban until `until_ms` repeats that which made `ban`. Each copy dates its end anew, so their lengths tell.
///
/// A record's version is the time when it was made, and its end was dated.
pub(super) fn repeats(ban: &BanRecord, until_ms: u64, now_ms: u64) -> bool {
    let (length_ms, asked_ms) = (ban.until_ms.saturating_sub(ban.version), until_ms.saturating_sub(now_ms));
    ban.until_ms == until_ms
        || [ban.until_ms, until_ms].iter().all(|end| (now_ms + 1..u64::MAX).contains(end))
            && now_ms.abs_diff(ban.version) <= REPEATED_WITHIN_MS
            && length_ms.abs_diff(asked_ms) <= LOOKUP_LIMIT.as_millis() as u64
}

/// A backup's ban.
pub(super) fn restored(Ban { subject: text, until }: Ban) -> Result<BanRecord, ApiError> {
    Ok(BanRecord { subject: subject(&text)?.into(), version: RESTORED_VERSION, until_ms: until.unwrap_or(u64::MAX) })
}

/// Refuses bans that would stop their own restore halfway.
pub(super) fn check_restorer(asker: &str, now_ms: u64, restored: &[BanRecord]) -> Result<(), ApiError> {
    if restored.iter().any(|ban| *ban.subject == *asker && ban.until_ms > now_ms) {
        let why = format!("the backup bans {asker}. Restore it with the token of another subject");
        return Err(ApiError::new(409, "banned_in_backup", why));
    }
    Ok(())
}

pub(super) fn check_room(restored: &[BanRecord], directory: &Directory) -> Result<(), ApiError> {
    let fresh = restored.iter().filter(|ban| directory.ban(&ban.subject).is_none()).count();
    // Bans that were made at once may have taken the backup's cluster a little beyond the limit.
    if fresh > 0 && directory.bans().len() + fresh > restored.len().clamp(MAX_BANS, 2 * MAX_BANS) {
        let why =
            format!("with the backup's bans, the cluster would know of over {MAX_BANS}. Restore it into a new cluster");
        return Err(ApiError::new(409, "too_many_bans", why));
    }
    Ok(())
}

/// The answer to a change. A ban for good has no `until`.
pub(super) fn describe(subject: &str, until_ms: u64) -> Value {
    json!({ "subject": subject, "banned": until_ms > 0, "until": (1..u64::MAX).contains(&until_ms).then_some(until_ms) })
}

pub(super) fn list<'a>(bans: impl IntoIterator<Item = &'a BanRecord>, now_ms: u64) -> Value {
    let lasting = bans.into_iter().filter(|ban| ban.until_ms > now_ms);
    json!({ "bans": lasting.map(|ban| describe(&ban.subject, ban.until_ms)).collect::<Vec<_>>() })
}

#[test]
fn only_a_recent_ban_of_the_same_length_that_still_holds_is_repeated() {
    const MADE: u64 = 1_800_000_000_000;
    let ban = |until_ms| BanRecord { subject: "eve".into(), version: MADE, until_ms };
    let (lasting, now) = (ban(MADE + 599_000), MADE + 30_000);
    assert!(repeats(&lasting, now + 600_000, now));
    for other in [0, now + 60_000, now + 700_000, u64::MAX] {
        assert!(!repeats(&lasting, other, now));
    }
    for other in [0, MADE + 60_000, u64::MAX] {
        assert!(!repeats(&ban(other), now + 600_000, now));
    }
    assert!(!repeats(&ban(MADE + 10_000), now + 10_000, now), "it has ended");
    assert!(!repeats(&lasting, MADE + 661_000, MADE + 61_000), "it is old");
}
