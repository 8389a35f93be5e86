//! A backup's floors and expired dates are for all addresses of one of its shards. In another cluster, those can be on several.

use loom_protocol::ErrorCode;
use loom_protocol::backup::{IMPORT, Import, Part, Restore};
use serde_bytes::ByteBuf;

use super::*;
use crate::backup::Fragment;
use crate::expiry::Floor;
use crate::retry_records::client_key;

#[test]
fn a_restored_floor_holds_at_addresses_that_were_on_other_shards_already() {
    let floors = vec![(ByteBuf::from(&client_key(&player(), "test")[..]), Floor { seq: 100, at: 0 })];
    check_that_it_expires_calls_everywhere(&[(layout::SHARD_FLOORS, &layout::encode(&floors))]);
}

#[test]
fn restored_dates_hold_at_addresses_that_were_on_other_shards_already() {
    check_that_it_expires_calls_everywhere(&[(
        layout::EXPIRED_STRETCHES,
        &layout::encode(&vec![0..1000_u64, 2000..3000]),
    )]);
}

#[test]
fn the_bound_of_a_backup_that_is_older_than_stretches_holds_on_other_shards() {
    check_that_it_expires_calls_everywhere(&[(layout::EXPIRED_BEFORE, &layout::encode(&1000_u64))]);
}

#[test]
fn floors_dates_and_a_bound_that_are_restored_in_one_part_hold_on_other_shards() {
    let floors = vec![(ByteBuf::from(&client_key(&player(), "test")[..]), Floor { seq: 100, at: 0 })];
    check_that_it_expires_calls_everywhere(&[
        (layout::EXPIRED_BEFORE, &layout::encode(&0_u64)),
        (layout::EXPIRED_STRETCHES, &layout::encode(&vec![5000..6000_u64, 7000..8000])),
        (layout::SHARD_FLOORS, &layout::encode(&floors)),
    ]);
}

#[test]
fn no_client_can_send_what_shards_tell_each_other_of_that() {
    let mut world = Standalone::with_layout(Arc::new(Obliging), 0, Layout::Apart);
    let value = layout::encode(&vec![0..1000_u64, 2000..3000]);
    let bytes = layout::encode(&Fragment { key: layout::EXPIRED_STRETCHES, value: &value, is_last: true }).into_vec();
    for to in ["/", "/kind:a"].map(|path| path.parse::<Path>().unwrap()) {
        for role in [Role::Player, Role::Server, Role::Operator] {
            let args = Payload { encoding: Encoding::Binary, bytes: bytes.clone() };
            world.call(&Caller::new("mallory", role), &to, "$expire", args);
        }
    }
    assert!(world.shards.iter().all(|shard| !shard.engine.parts.core.state.expiry.covers(2500)));
}

fn check_that_it_expires_calls_everywhere(cells: &[(&[u8], &[u8])]) {
    let mut world = Standalone::with_layout(Arc::new(Obliging), 0, Layout::Apart);
    let addresses = ["/", "/kind:a", "/kind:a/kind:b", "/kind:c"].map(|path| path.parse::<Path>().unwrap());
    let is_expired = |world: &mut Standalone, to: &Path| {
        let outcome = world.call(&player(), to, "reply", args(&0));
        matches!(outcome, Outcome::Error(error) if error.code == ErrorCode::Expired)
    };
    assert!(!addresses.iter().any(|to| is_expired(&mut world, to)));

    let cells = cells.iter().flat_map(|&(key, value)| layout::encode(&Fragment { key, value, is_last: true }));
    let part = Part { context: Path::root(), exists: false, sleeps: false, cells: Vec::from_iter(cells).into() };
    let import =
        Import { stamp: Stamp::default(), at: None, stopped_at: None, parts: vec![part], restore: Restore::default() };
    let operator = Caller::new("admin", Role::Operator);
    // A bound expires only what is older than the restore.
    world.now.unix_ms = 1;
    let imported =
        world.call(&operator, &Path::root(), IMPORT, Payload::from_value(Encoding::Binary, &import).unwrap());
    assert!(matches!(imported, Outcome::Ok(..)), "{imported:?}");

    world.now.unix_ms = 0;
    for to in &addresses {
        assert!(is_expired(&mut world, to), "a call to {to} that the backup refuses has run again");
    }
}
