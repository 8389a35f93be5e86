//! Makes one world of what is left of a stopped cluster's shards, as the parts of a backup.
//!
//! A shard is *intact* if it is proven to have every commit. Any other is as it was at some earlier time, or is gone. If all are
//! intact, the result is what the cluster would have served. Otherwise one rule settles each disagreement: an intact shard's word
//! wins. A shard that has retired had no intent or decision left, and an old disk of it counts only where nothing else has a path. Whatever is known to be lost, half done or mended is a [`Finding`].
//!
//! | step | in |
//! | --- | --- |
//! | each path gets one shard | `owners` |
//! | decided moves get their last writes | `moves` |
//! | events across shards are finished or dropped | `intents` |
//! | each context is listed by its owner, and is in one place | `tree` |
//! | the pages are cut into chunks | `chunks` |
//!
//! The directory of names is left out, so that the restore lists each name as the tree has it. The pages of one shard are read at
//! a time, and only the contexts' paths are kept in memory.

mod chunks;
mod finding;
mod intents;
mod moves;
mod owners;
mod tables;
mod tree;
mod world;

use std::collections::{BTreeMap, BTreeSet};

use loom_engine::stored::{Damaged, Kind as Effect};
use loom_engine::stored::{LAYOUT, expiry_part, read_retired};
use loom_layout::layout::{CHILD, STATE, join};
use loom_pages::{Cells, Write};
use loom_protocol::backup::{DIRECTORY_KIND, Extent, NO_CUT, Part};
use loom_protocol::schema::Kind;
use loom_protocol::{Path, Stamp};
use loom_units::{Commit, ShardId};

use self::chunks::Chunks;
pub use self::finding::{Finding, Sort};
use self::owners::Owners;
use self::tables::Tables;
pub use self::world::OpenShard;
use self::world::World;

/// A world that is ready to be written.
pub struct Rescue<'a> {
    /// Above the stamp of every event in it.
    pub stamp: Stamp,
    /// All that the shards remember of the builds that have written to them.
    pub kinds: Vec<Kind>,
    /// All that is known to be amiss.
    pub findings: Vec<Finding>,
    /// The shards that had retired.
    retired: BTreeSet<ShardId>,
    world: World<'a>,
    /// The contexts that the world is not to have.
    left_out: BTreeSet<Path>,
    expiries: Vec<Part>,
}

/// Where a chunk of a [`Rescue`] belongs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// In the backup of the world.
    World,
    /// Beside it, with the other contexts that were [left out](Sort::LeftOut).
    LeftOut,
}

impl<'a> Rescue<'a> {
    /// The version of the format of the parts' cells.
    pub const LAYOUT: u32 = LAYOUT;

    /// The paths that the parts cover.
    pub fn extent() -> Extent {
        Extent { root: Path::root(), without: vec![DIRECTORY_KIND.into()] }
    }

    /// `shards` has those of which something is left, each with whether it is intact. `open` gives the pages of one, and
    /// `lacks` says whether those are without a commit.
    pub fn new(
        shards: &BTreeMap<ShardId, bool>,
        open: OpenShard<'a>,
        lacks: impl Fn(ShardId, Commit) -> bool,
    ) -> Result<Self, Damaged> {
        let (mut tables, mut kinds, mut retired) = (BTreeMap::new(), BTreeMap::new(), BTreeSet::new());
        for (&shard, &is_intact) in shards {
            let pages = open(shard)?;
            retired.append(&mut read_retired(&*pages)?);
            tables.insert(shard, Tables::load(shard, is_intact, &*pages)?);
            kinds
                .extend(loom_engine::read_kinds(&*pages, &Default::default())?.into_iter().map(|it| (it.digest(), it)));
        }
        for (_, tables) in tables.iter_mut().filter(|(shard, _)| retired.contains(shard)) {
            tables.is_intact = false;
        }
        let kinds: Vec<Kind> = kinds.into_values().collect();
        let mut findings = Vec::new();
        let mut world = World::new(open, Owners::settle(&tables, &mut findings));
        let relied_on = tables.values().flat_map(|tables| tables.reliances.all());
        let missed = relied_on
            .filter(|&(_, shard, commit)| tables.get(&shard).is_some_and(|it| it.is_intact) && lacks(shard, commit));
        for shard in BTreeSet::from_iter(missed.map(|(_, shard, _)| shard)) {
            findings.push(Finding::of_missing_commits(shard, world.owners.subtrees(shard)));
        }
        moves::finish(&tables, &mut world)?;
        world.edit(&Path::root(), Effect::Clear, &join(&[CHILD, DIRECTORY_KIND.as_bytes(), b":"]), &[]);
        let mut clock = tables.values().map(|tables| tables.clock).max().unwrap_or(0);
        intents::resolve(&tables, &retired, &mut world, &mut clock, &mut findings);
        let left_out = tree::mend(&mut world, &kinds, &mut findings)?;
        let expiries = tables.values().filter_map(|it| expiry_part(&it.expiry, &it.floors, &Path::root())).collect();
        Ok(Self {
            stamp: Stamp { clock: clock + 1, shard: NO_CUT },
            kinds,
            findings,
            retired,
            world,
            left_out,
            expiries,
        })
    }

    /// The outermost subtrees that are taken from this shard.
    pub fn subtrees(&self, shard: ShardId) -> Vec<Path> {
        self.world.owners.subtrees(shard)
    }

    /// Whether the shard had retired, and nothing is taken from what is left of it.
    pub fn does_without(&self, shard: ShardId) -> bool {
        self.retired.contains(&shard) && self.subtrees(shard).is_empty()
    }

    /// Hands every part to `take`, in chunks that each fit one import.
    pub fn write<E: From<Damaged>>(&self, mut take: impl FnMut(Side, Vec<Part>) -> Result<(), E>) -> Result<(), E> {
        for part in &self.expiries {
            take(Side::World, vec![part.clone()])?;
        }
        let (mut world, mut left_out) = (Chunks::new(Self::extent()), Chunks::new(Self::extent()));
        self.world.visit(true, |path, mut cells| {
            if self.left_out.contains(path) {
                // The retry records and the follow-ups belong to the address, and stay.
                let mut state = Cells::default();
                cells.scan(STATE).for_each(|(key, value)| state.apply(Write::Put(key, value)));
                cells.apply(Write::Clear(STATE));
                left_out.add(path, &state, |parts| take(Side::LeftOut, parts))?;
            }
            world.add(path, &cells, |parts| take(Side::World, parts))
        })?;
        world.flush(|parts| take(Side::World, parts))?;
        left_out.flush(|parts| take(Side::LeftOut, parts))
    }
}
