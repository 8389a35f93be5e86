//! The readers of a shard's own tables and the writers of backups, for `loom-rescue` and `loom-upgrade`, which read pages without an engine.

pub use crate::background::follow_up_of_fact;
pub use crate::backup::{CHUNK_BYTES, LAYOUT, PAGES_PER_CHUNK, copy_cells, expiry_part};
pub use crate::retirement::read_retired;
pub use crate::retry_records::BareRecord;
pub use crate::state::{Committed, Damaged, Kind, Map, Reliances, ShardFloors, Subtree, Totals, read_map, read_table};
pub use crate::txn::{Decision, Intent};
