//! Floors that hold at all of a shard's addresses.
//!
//! An `ack` leaves a floor at each home where its client had records, and enough of those would fill its subject's bound.
//! But an `ack` is true of every home. So at the bound, one floor for the whole shard takes their place.
//!
//! Like the [expired dates](crate::expiry), these go along with every move and into every backup. To know one in more
//! places than it is needed does no harm.

use std::collections::BTreeMap;

use loom_pages::Write;
use serde_bytes::ByteBuf;

use crate::expiry::{Expiry, Floor};
use crate::state::layout::{FLOORS_PAGE, Key, decode, encode};
use crate::state::record_key::account_of;
use crate::state::{Committed, Damaged, Log, read_table};

/// They count against no bound and all go with each move, so a shard begins no more than this many, nor than this many for
/// one subject. Further clients keep their floors at their homes.
const MAX_FLOORS: usize = 1024;
const MAX_OF_A_SUBJECT: usize = 64;

/// By the key of the client's heads.
pub struct ShardFloors(BTreeMap<Key, Floor>);

impl ShardFloors {
    /// Reads their table.
    pub fn load(committed: &dyn Committed) -> Result<Self, Damaged> {
        let cells = read_table(committed, FLOORS_PAGE)?;
        let floors = cells.scan(&[]).map(|(client, floor)| Ok((client.into(), decode(floor)?)));
        Ok(Self(floors.collect::<Result<_, Damaged>>()?))
    }

    #[inline]
    pub(crate) fn covers(&self, client: &[u8], seq: u64) -> bool {
        self.0.get(client).is_some_and(|floor| seq <= floor.seq)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn has(&self, client: &[u8]) -> bool {
        self.0.contains_key(client)
    }

    pub(crate) fn has_capacity_for(&self, client: &[u8]) -> bool {
        let of_subject = || self.0.keys().filter(|other| account_of(other) == account_of(client)).count();
        self.has(client) || (self.0.len() < MAX_FLOORS && of_subject() < MAX_OF_A_SUBJECT)
    }

    pub(crate) fn raise(&mut self, client: &[u8], to: Floor, log: &mut Log) {
        let old = self.0.get(client).copied();
        let new = old.map_or(to, |old| Floor { seq: old.seq.max(to.seq), at: old.at.max(to.at) });
        if old != Some(new) {
            log.write_table(FLOORS_PAGE, Write::Put(client, &encode(&new)));
            self.0.insert(client.into(), new);
        }
    }

    /// For a move or a backup.
    pub(crate) fn list(&self) -> Vec<(ByteBuf, Floor)> {
        self.0.iter().map(|(client, &floor)| (client.to_vec().into(), floor)).collect()
    }

    /// Drops those whose calls were all first sent before `cutoff`, and makes such calls `expired` in the same batch.
    pub(crate) fn forget(&mut self, cutoff: u64, expiry: &mut Expiry, log: &mut Log) {
        for (client, floor) in self.0.extract_if(.., |_, floor| floor.at < cutoff) {
            expiry.expire_up_to(floor.at);
            log.write_table(FLOORS_PAGE, Write::Remove(&client));
        }
    }
}
