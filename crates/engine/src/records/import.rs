//! Takes in the retry records of a backup.

use loom_pages::Cells;
use loom_protocol::{Caller, Role};

use super::{Head, Record, client_key, head, is_follow_up, parse, sender_key};
use crate::state::layout::{self, Key, SPILLED_IN_LAYOUT_1};
use crate::state::record_key::{END, head_of, is_record, own_key};
use crate::state::{Damaged, Slot, State};

/// Whether a backup's cell is one for [`import`].
pub(crate) fn is_imported(key: &[u8]) -> bool {
    is_record(key) || key.starts_with(SPILLED_IN_LAYOUT_1)
}

/// Stores a backup's cell at the address whose page is `home`. Doing so again changes nothing.
pub(crate) fn import(state: &mut State, home: Slot, key: &[u8], value: &[u8]) -> Result<(), Damaged> {
    if let Some(client) = head_of(key) {
        return store(state, home, client, key, value);
    }
    let is_spilled = key.starts_with(SPILLED_IN_LAYOUT_1);
    for client in heads_for_layout_1(key.strip_prefix(SPILLED_IN_LAYOUT_1).unwrap_or(key)).ok_or(Damaged)? {
        let key = if is_spilled { own_key(&client, parse::<Record<'_>>(value)?.seq) } else { client.clone() };
        store(state, home, &client, &key, value)?;
    }
    Ok(())
}

/// In layout 1 a key had no role, and one record served every role of its subject. Nothing tells which of them made
/// the call, so each gets the record, and none can have the call applied again.
fn heads_for_layout_1(key: &[u8]) -> Option<Vec<Key>> {
    // The kind and two bytes of a hash come first.
    let mut names = key.get(3..).filter(|_| is_record(key))?.split(|&byte| byte == END).map(str::from_utf8);
    let (subject, client) = (names.next()?.ok()?, names.next()?.ok()?);
    if is_follow_up(key) {
        return Some(vec![sender_key(subject, client)]);
    }
    let roles = [Role::Player, Role::Server, Role::Operator];
    Some(roles.map(|role| client_key(&Caller { subject: subject.into(), role }, client)).into())
}

fn store(state: &mut State, home: Slot, client: &[u8], key: &[u8], value: &[u8]) -> Result<(), Damaged> {
    // A pointer in the tree takes one byte more than a record's key.
    if key.len().max(own_key(client, 0).len()) >= Cells::MAX_KEY {
        return Err(Damaged);
    }
    let at = if key == client { parse::<Head<'_>>(value)?.at } else { parse::<Record<'_>>(value)?.at };
    state.expiry.note_calls_up_to(at);
    if key != client {
        // The head may come later, or may have come and been forgotten since, as it had nothing to lead to.
        let old = head(state, home, client)?.unwrap_or_default();
        if !old.spilled {
            let marked = layout::encode(&Head { spilled: true, ..old });
            state.put_record(home, client, &marked);
        }
    }
    state.put_record(home, key, value);
    Ok(())
}
