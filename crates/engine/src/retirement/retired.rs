//! The root shard's table of the shards that have retired. Directories forget those in time, and it never does.

use std::collections::{BTreeMap, BTreeSet};

use loom_pages::Write;
use loom_units::{ShardId, stable_hash};

use crate::core::Core;
use crate::state::layout::{Key, LATELY_RETIRED_PAGE, RETIRED_PAGES, decode, encode, join};
use crate::state::{Committed, Damaged, Log, read_table};

/// Each leader tells of so many again, since a fork or a loss of power may have left the directories without them.
const LATEST: usize = 4096;

pub(crate) struct RetiredTable {
    /// With their dates, in Unix ms.
    latest: BTreeMap<ShardId, u64>,
    /// Those that are to be told of, each with the batch that must commit first.
    untold: BTreeMap<ShardId, u64>,
}

fn page_of(shard: ShardId) -> Key {
    join(&[RETIRED_PAGES, &[stable_hash(&encode(&shard)) as u8]])
}

/// All the shards whose retirement a root shard has committed. Any other shard has none.
pub fn read_retired(committed: &dyn Committed) -> Result<BTreeSet<ShardId>, Damaged> {
    let mut retired = BTreeSet::new();
    for page in committed.keys(RETIRED_PAGES, None, 256)? {
        for (shard, _) in read_table(committed, &page)?.scan(&[]) {
            retired.insert(decode(shard)?);
        }
    }
    Ok(retired)
}

impl RetiredTable {
    pub(crate) fn load(committed: &dyn Committed) -> Result<Self, Damaged> {
        let cells = read_table(committed, LATELY_RETIRED_PAGE)?;
        let latest = cells.scan(&[]).map(|(shard, date)| Ok((decode(shard)?, decode(date)?)));
        let latest: BTreeMap<_, _> = latest.collect::<Result<_, Damaged>>()?;
        Ok(Self { untold: latest.keys().map(|&shard| (shard, 0)).collect(), latest })
    }

    pub(crate) fn add(&mut self, core: &mut Core, shard: ShardId) {
        let (log, key, now_ms) = (&mut core.state.log, encode(&shard), core.now.unix_ms);
        if self.latest.len() >= LATEST
            && let Some((&oldest, _)) = self.latest.iter().min_by_key(|&(_, date)| date)
        {
            self.latest.remove(&oldest);
            log.write_table(LATELY_RETIRED_PAGE, Write::Remove(&encode(&oldest)));
        }
        log.write_table(&page_of(shard), Write::Put(&key, &[]));
        log.write_table(LATELY_RETIRED_PAGE, Write::Put(&key, &encode(&now_ms)));
        self.latest.insert(shard, now_ms);
        self.untold.entry(shard).or_insert(log.open());
    }

    pub(crate) fn recall(&mut self, core: &mut Core, shard: ShardId) {
        let cells = read_table(&*core.state.committed, &page_of(shard));
        if core.state.checked(cells).get(&encode(&shard)).is_some() {
            self.add(core, shard);
        }
    }

    pub(crate) fn take_committed(&mut self, log: &Log) -> Vec<(ShardId, u64)> {
        let committed = self.untold.extract_if(.., |_, batch| *batch <= log.committed);
        committed.filter_map(|(shard, _)| Some((shard, *self.latest.get(&shard)?))).collect()
    }
}
