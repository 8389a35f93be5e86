//! A backup's floors are for all addresses of one of its shards. In another cluster, those can be on several.

use loom_protocol::ErrorCode;
use loom_protocol::backup::{IMPORT, Import, Part, Restore};
use serde_bytes::ByteBuf;

use super::*;
use crate::backup::Fragment;
use crate::expiry::Floor;
use crate::records::client_key;

#[test]
fn a_restored_floor_holds_at_addresses_that_were_on_other_shards_already() {
    let mut world = Standalone::with_layout(Arc::new(Obliging), 0, Layout::Apart);
    let addresses = ["/", "/kind:a", "/kind:a/kind:b", "/kind:c"].map(|path| path.parse::<Path>().unwrap());
    let is_expired = |world: &mut Standalone, to: &Path| {
        let outcome = world.call(&player(), to, "reply", args(&0));
        matches!(outcome, Outcome::Error(error) if error.code == ErrorCode::Expired)
    };
    assert!(!addresses.iter().any(|to| is_expired(&mut world, to)));

    let floors = layout::encode(&vec![(ByteBuf::from(&client_key(&player(), "test")[..]), Floor { seq: 100, at: 0 })]);
    let cells = layout::encode(&Fragment { key: layout::SHARD_FLOORS, value: &floors, is_last: true });
    let part = Part { context: Path::root(), exists: false, sleeps: false, cells: cells.to_vec().into() };
    let import = Import { stamp: Stamp::default(), parts: vec![part], restore: Restore::default() };
    let operator = Caller { subject: "admin".into(), role: Role::Operator };
    let imported =
        world.call(&operator, &Path::root(), IMPORT, Payload::from_value(Encoding::Binary, &import).unwrap());
    assert!(matches!(imported, Outcome::Ok(..)), "{imported:?}");

    for to in &addresses {
        assert!(is_expired(&mut world, to), "a call to {to} that was acknowledged has run again");
    }
}
