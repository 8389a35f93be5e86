//! Retry records in backups of layouts 1 and 2. No data directory that opens has those.

use loom_engine::stored::BareRecord;
use loom_layout::layout::{CLIENT, Damaged, Key, SENDER};
use loom_protocol::{Caller, Role, Stamp};

use crate::cells::NewCells;
use crate::tails::Tails;

pub(crate) const LAST_LAYOUT: u32 = 2;
/// Began the key of a record that had a cell of its own.
const SPILLED_IN_LAYOUT_1: &[u8] = &[0x12];
/// The bytes that ended a subject in layout 2.
const ROLES: [(u8, Role); 3] = [(0xf8, Role::Player), (0xf9, Role::Server), (0xfa, Role::Operator)];
const END: u8 = 0xff;

type OldRecord<'a> = (u64, u64, Stamp, bool, &'a [u8]);

pub(crate) fn is_cell(key: &[u8]) -> bool {
    [CLIENT, SENDER, SPILLED_IN_LAYOUT_1].iter().any(|prefix| key.starts_with(prefix))
}

pub(crate) fn convert(key: &[u8], old: &[u8]) -> Result<NewCells, Damaged> {
    let bare = |(seq, at, stamp, rejected, bytes)| BareRecord { seq, at, stamp, rejected, bytes };
    let (heads, is_head) = heads_of(key).ok_or(Damaged)?;
    let cell = |head: Key| {
        let (key, value) = if is_head {
            let (floor, at, has_spilled, last) = Tails(old).next::<(_, _, _, Option<OldRecord<'_>>)>()?;
            (head, BareRecord::head_cell(last.map(bare), floor, at, has_spilled)?)
        } else {
            bare(Tails(old).next()?).spilled_cell(&head)
        };
        Ok((key, value.into()))
    };
    heads.into_iter().map(cell).collect()
}

/// The heads that an old key belongs to, and whether it is a head's.
///
/// In layout 1 a key had no role, and one record served every role of its subject. Nothing tells which of them made
/// the call, so each gets the record, and none can have the call applied again.
fn heads_of(key: &[u8]) -> Option<(Vec<Key>, bool)> {
    let spilled_in_layout_1 = key.strip_prefix(SPILLED_IN_LAYOUT_1);
    let key = spilled_in_layout_1.unwrap_or(key);
    let is_follow_up = key.starts_with(SENDER);
    // The kind and two bytes of a hash come first.
    let names = key.get(3..).filter(|_| is_follow_up || key.starts_with(CLIENT))?;
    let (subject, rest) = names.split_at(names.iter().position(|&byte| byte >= ROLES[0].0)?);
    let mut parts = rest[1..].splitn(2, |&byte| byte == END);
    let (subject, client) = (str::from_utf8(subject).ok()?, str::from_utf8(parts.next()?).ok()?);
    let (roles, is_head) = match ROLES.iter().position(|&(byte, _)| byte == rest[0]) {
        Some(role) => (&ROLES[role..=role], parts.next()?.is_empty()),
        None => (&ROLES[..], spilled_in_layout_1.is_none()),
    };
    let heads = roles.iter().map(|&(_, role)| BareRecord::head_key(&Caller::new(subject, role), client, is_follow_up));
    Some((heads.take(if is_follow_up { 1 } else { ROLES.len() }).collect(), is_head))
}
