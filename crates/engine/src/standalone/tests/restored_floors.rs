//! A backup's floors and expired dates are for all addresses of one of its shards. In another cluster, those can be on several.

use loom_protocol::ErrorCode;
use loom_protocol::backup::{IMPORT, Import, Part, Restore};
use serde_bytes::ByteBuf;

use super::*;
use crate::backup::Fragment;
use crate::expiry::Floor;
use crate::records::client_key;

#[test]
fn a_restored_floor_holds_at_addresses_that_were_on_other_shards_already() {
    let floors = vec![(ByteBuf::from(&client_key(&player(), "test")[..]), Floor { seq: 100, at: 0 })];
    check_that_it_expires_calls_everywhere(layout::SHARD_FLOORS, &layout::encode(&floors));
}

#[test]
fn so_do_restored_dates() {
    check_that_it_expires_calls_everywhere(layout::EXPIRED_STRETCHES, &layout::encode(&vec![0..1000_u64, 2000..3000]));
}

fn check_that_it_expires_calls_everywhere(key: &[u8], value: &[u8]) {
    let mut world = Standalone::with_layout(Arc::new(Obliging), 0, Layout::Apart);
    let addresses = ["/", "/kind:a", "/kind:a/kind:b", "/kind:c"].map(|path| path.parse::<Path>().unwrap());
    let is_expired = |world: &mut Standalone, to: &Path| {
        let outcome = world.call(&player(), to, "reply", args(&0));
        matches!(outcome, Outcome::Error(error) if error.code == ErrorCode::Expired)
    };
    assert!(!addresses.iter().any(|to| is_expired(&mut world, to)));

    let cells = layout::encode(&Fragment { key, value, is_last: true });
    let part = Part { context: Path::root(), exists: false, sleeps: false, cells: cells.to_vec().into() };
    let import = Import { stamp: Stamp::default(), parts: vec![part], restore: Restore::default() };
    let operator = Caller { subject: "admin".into(), role: Role::Operator };
    let imported =
        world.call(&operator, &Path::root(), IMPORT, Payload::from_value(Encoding::Binary, &import).unwrap());
    assert!(matches!(imported, Outcome::Ok(..)), "{imported:?}");

    for to in &addresses {
        assert!(is_expired(&mut world, to), "a call to {to} that the backup refuses has run again");
    }
}
