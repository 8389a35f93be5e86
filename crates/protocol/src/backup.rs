//! The events behind `loom backup` and `loom restore`. Every context has them, and only an operator may send them.
//!
//! A backup [`OPEN`]s a snapshot at a subtree's root, and [`Read`]s each shard's share from any of its replicas. A restore
//! [`CHECK`]s the cluster and [`VET`]s every part before it changes anything. It then [`IMPORT`]s every part, has each
//! owner [`ADOPT`] the subtree, and only then [`WAKE`]s the timers and follow-ups, so that none runs in half a world.
//!
//! A node takes only parts of its own layout. `loom_upgrade::BackupUpgrade` converts those of earlier ones.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::{Path, Stamp};

/// Starts the names of the events that read. They leave no retry record, so a repeat of one is a new request.
pub const BACKUP: &str = "loom.backup.";
/// Cuts a snapshot of the target's subtree, and gives [`Opened`]. Replicas keep it for [`LEASE_MS`] after each [`Keep`].
pub const OPEN: &str = "loom.backup.open";

/// Starts the names of the events that write. They take effect once, like any event.
pub const RESTORE: &str = "loom.restore.";
/// Sent to the backup's root with a [`Check`]. Rejects with `not_empty`, `unknown_layout` or [`UNSETTLED`].
pub const CHECK: &str = "loom.restore.check";
/// Like [`IMPORT`], but takes a [`Vet`], loads nothing, and gives [`Vetted`]. Rejects a part that is malformed, or whose address would
/// not pass [`CHECK`].
pub const VET: &str = "loom.restore.vet";
/// Sent to the backup's root, gives the [`Progress`] of a restore there that has not ended, if there is one.
pub const PROGRESS: &str = "loom.restore.progress";
/// Sent there with a [`Progress`], notes it. Without one, notes that the restore has ended. The first note keeps other
/// restores out, and rejects with `not_empty` if the root has been put to use since the vetting.
pub const NOTE: &str = "loom.restore.note";
/// Sent there, takes that restore over from all its earlier runs. Gives its [`Progress`], which has the next [`Restore::run`].
pub const RESUME: &str = "loom.restore.resume";
/// Sent with a [`Restore`] to each owner of its root, has that reject the earlier runs, as [`Vet::resumes`] does within.
pub const SUPERSEDE: &str = "loom.restore.supersede";
/// Sent to `/` with a [`Claim`], notes which backup a subtree is restored from. Gives the [`Source`]s of all others.
pub const CLAIM: &str = "loom.restore.claim";
/// Sent to `/`, gives the [`Source`]s of all subtrees.
pub const SOURCES: &str = "loom.restore.sources";
/// Sent to `/`, gives the cluster's [`Lineage`], which need not name the cluster itself.
pub const LINEAGE: &str = "loom.restore.lineage";
/// Sent to `/` with a backup's [`Lineage`], adds that to the cluster's.
pub const INHERIT: &str = "loom.restore.inherit";
/// Gives the version of its target's state as it is stored, or 0 if there is no such context.
pub const VERSION: &str = "loom.restore.version";
/// Sent to `/`, gives whether an event there has published shared tables. The upgrade of an empty root does not count.
pub const HAS_TABLES: &str = "loom.restore.has_tables";
/// Gives whether its target exists.
pub const PROBE: &str = "loom.restore.probe";
/// Sent to the first part's context with an [`Import`]. Gives the positions of the parts that live on other shards,
/// which must be sent again. A part that [exists](Part::exists) and has no cells closes its address until the context has come.
pub const IMPORT: &str = "loom.restore.import";
/// The same for a restore [in place](Progress::is_in_place).
pub const IMPORT_IN_PLACE: &str = "loom.restore.import_in_place";
/// The same with another cluster's backup. That cluster has gone on, whenever the subtree was deleted in this one.
pub const IMPORT_COPY_IN_PLACE: &str = "loom.restore.import_in_place.copy";
/// Like that, but loads nothing. It marks what a run that did not know of being in place has loaded at the parts' addresses.
pub const MARK_IN_PLACE: &str = "loom.restore.mark_in_place";
/// Sent with a [`Sweep`] to any path of an extent, visits some of the addresses that its shard has there, and gives [`Swept`].
/// Rejects with [`UNSETTLED`] while a deleted context's address has follow-ups to deliver.
pub const SWEEP: &str = "loom.restore.sweep";
/// Sent to a context with the path of a child, lists that child. A missing owner is created empty. A deeper path is not listed.
pub const ADOPT: &str = "loom.restore.adopt";
/// Like [`ADOPT`], for an owner with a unique name, which only [`EnlistStep::Create`] creates. Rejects with `no_such_context` if it is missing.
pub const REJOIN: &str = "loom.restore.rejoin";
/// Gives its target as an [`Owner`].
pub const OWNER: &str = "loom.restore.owner";
/// Sent with a context's id, gives the path for which that has left the target's address, if it has done so lately.
pub const DEPARTURE: &str = "loom.restore.departure";
/// Sent with a context's id, gives whether that is known to have been deleted at the target's address.
pub const WAS_DELETED: &str = "loom.restore.was_deleted";
/// Sent to `/` with a [`Link`], runs [`ADOPT`] or [`REJOIN`] in one event with a look at all the owners. Gives false, and
/// changes nothing, unless each still [fits](Owner::fits).
pub const LINK: &str = "loom.restore.link";
/// Like [`IMPORT`], with the paths of the parts that [`Part::sleeps`] marks. It wakes only so much at once, and
/// gives the positions of the rest too.
pub const WAKE: &str = "loom.restore.wake";

/// Sent to `/` with an [`Enlist`], takes the unique name of a context, or lists another, that is restored without the directory of names.
/// Rejects with `name_taken` if another path has it, or with [`UNSETTLED`].
pub const ENLIST: &str = "loom.enlist";
/// The rejection while something that a deleted context has sent is still on its way. It passes by itself.
pub const UNSETTLED: &str = "unsettled";

/// The kind of the root's children that make up the directory of names.
pub const DIRECTORY_KIND: &str = "loom.names";
/// Starts the path of each of those, and of each alias beneath them.
pub const DIRECTORY_PREFIX: &str = "/loom.names:";
/// The kind of the addresses from which shards send facts to their feeds.
pub const SPOOL_KIND: &str = "loom.spool";
/// The follow-up that changes an entry of the directory.
pub const RELIST: &str = "loom.relist";

/// How long a snapshot lasts unless it is kept.
pub const LEASE_MS: u64 = 20_000;
/// The error of a [`Read`] at a replica that does not have the snapshot.
pub const SNAPSHOT_LOST: &str = "snapshot_lost";

/// The [`Stamp::shard`] of a rescue, which no shard has cut.
pub const NO_CUT: u64 = 0;

/// Whether all that has happened since a backup, in its cluster and its extent, has a higher clock than its stamp.
///
/// A cut raises its shards' clocks. A rescue has the highest clock of any shard, and the others go on from their own.
pub fn precedes_all_since(stamp: Stamp) -> bool {
    stamp.shard != NO_CUT
}

/// A snapshot that has been cut.
///
/// ```
/// # fn example(result_of_open: loom_protocol::Payload) -> Result<(), loom_protocol::BadPayload> {
/// let opened: loom_protocol::backup::Opened = result_of_open.to_value()?;
/// println!("The backup is as of {}.", opened.stamp);
/// # Ok(()) }
/// ```
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Opened {
    /// Its name.
    pub snapshot: String,
    /// It holds the effects of exactly the events before this.
    pub stamp: Stamp,
    /// The version of the format of [`Part::cells`].
    pub layout: u32,
    /// The shards that have a share of it. The first has its root.
    pub shards: Vec<u64>,
    /// The time of the cut in Unix ms, by the clock of the root's events. A node of an earlier release does not say.
    #[serde(default)]
    pub at: Option<u64>,
    /// Whether shared tables had been published.
    #[serde(default)]
    pub has_tables: bool,
}

/// The body of `POST /v1/backup/keep`, which gives [`Kept`].
///
/// ```
/// use loom_protocol::backup::{Keep, Opened};
///
/// fn closing(opened: Opened) -> Keep {
///     Keep { snapshot: opened.snapshot, shards: Vec::new(), layout: opened.layout }
/// }
/// ```
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Keep {
    /// Which snapshot.
    pub snapshot: String,
    /// The shards whose replicas are to go on keeping it. All others let go of it.
    pub shards: Vec<u64>,
    /// The layout of the backups that the command writes. A node keeps a snapshot only for its own, since the command of
    /// another release would leave out what that release's backups lack.
    #[serde(default)]
    pub layout: u32,
}

/// Where a snapshot can be read.
///
/// ```
/// # fn example(kept: loom_protocol::backup::Kept) {
/// for (shard, node) in &kept.replicas {
///     println!("{node} has the share of {shard:016x}.");
/// }
/// # }
/// ```
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Kept {
    /// The replicas that have it, each as its shard and the name of its node.
    pub replicas: Vec<(u64, String)>,
}

/// The body of `POST /v1/backup/read`, whose answer has a packed [`Stretch`] in `stretch`.
///
/// ```
/// use loom_protocol::backup::{Read, Stretch};
///
/// // Nothing if the shard's share has ended.
/// fn next_read(last: Read, stretch: Stretch) -> Option<Read> {
///     Some(Read { from: Some(stretch.next?), ..last })
/// }
/// ```
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Read {
    /// Which snapshot.
    pub snapshot: String,
    /// The root that it was opened at.
    pub root: Path,
    /// Whose share.
    pub shard: u64,
    /// The node whose replica is to be read. Any replica can go on where another has left off.
    pub node: String,
    /// The previous [`Stretch::next`], or nothing at first.
    pub from: Option<ByteBuf>,
}

/// Some of a shard's share of a snapshot.
///
/// ```
/// # fn example(stretch: loom_protocol::backup::Stretch) {
/// println!("It has {} parts.", stretch.chunks.iter().flatten().count());
/// # }
/// ```
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stretch {
    /// Each is small enough for one [`Import`]. There may be none, even though there is more.
    pub chunks: Vec<Vec<Part>>,
    /// Where to go on, unless this is the share's end.
    pub next: Option<ByteBuf>,
    /// For each kind of which a context [exists](Part::exists) in these parts, the lowest version of their state.
    pub least_versions: BTreeMap<String, u32>,
}

/// Some of what is stored at one path. A path's parts must be imported in the order that they were read.
///
/// ```
/// # fn example(chunk: Vec<loom_protocol::backup::Part>) {
/// for part in &chunk {
///     println!("{} bytes of {}", part.cells.len(), part.context);
/// }
/// # }
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The path.
    pub context: Path,
    /// True for one part of each context that exists. A path where none does may still have follow-ups to deliver.
    pub exists: bool,
    /// Whether it has timers or follow-ups, which wait for [`WAKE`]. A restore also sets it for [`Vetted::forwarding`],
    /// and for each context of a backup that is not whole, where it makes calls and follow-ups to that context wait too.
    pub sleeps: bool,
    /// Only a node can read these.
    pub cells: ByteBuf,
}

impl Part {
    /// Starts the key of each cell that [`Self::is_expiry`] means.
    pub const EXPIRY_KEY: u8 = 0x0e;

    /// Whether it only says which calls have expired, which holds for all that its context owns too.
    pub fn is_expiry(&self) -> bool {
        matches!(self.cells[..], [1 | 2, Self::EXPIRY_KEY, ..])
    }
}

/// The backup that a subtree was restored from.
///
/// ```
/// use loom_protocol::backup::Source;
///
/// fn are_of_one_moment(a: &Source, b: &Source) -> bool {
///     a.stamp == b.stamp
/// }
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// What was restored.
    pub extent: Extent,
    /// The cluster that the backup was taken of. A backup from 0.1.0 names none.
    pub cluster: Option<String>,
    /// The backup's.
    pub stamp: Stamp,
}

/// The ids of the root shards of all clusters in which any of some contexts may have lived. Nothing if those are not all known.
///
/// It also names the moments at which whole worlds were handed on, and a cluster's own each backup that it has restored.
pub type Lineage = Option<BTreeSet<String>>;

/// Asks for a subtree's [`Source`] to be noted, in place of any earlier one.
///
/// ```
/// use loom_protocol::backup::Claim;
///
/// let given_up = Claim { root: "/region:7".parse().unwrap(), source: None };
/// ```
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Claim {
    /// The subtree's root.
    pub root: Path,
    /// Nothing, if its restore was refused after all.
    pub source: Option<Source>,
}

/// Asks for parts to be stored.
///
/// ```
/// use loom_protocol::backup::{Import, Opened, Part, Restore};
///
/// fn import_of(parts: Vec<Part>, opened: &Opened, restore: Restore) -> Import {
///     Import { stamp: opened.stamp, at: opened.at, stopped_at: None, parts, restore }
/// }
/// ```
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Import {
    /// The backup's. Later events get later stamps.
    pub stamp: Stamp,
    /// When the backup was taken, in Unix ms.
    #[serde(default)]
    pub at: Option<u64>,
    /// The time from which nothing that the backup holds has run anywhere, if the operator knows one. Otherwise it may have run until now,
    /// and a command gives that time if some clock is ahead of the nodes'.
    #[serde(default)]
    pub stopped_at: Option<u64>,
    /// What to store.
    pub parts: Vec<Part>,
    /// The same for all parts of a restore.
    #[serde(default)]
    pub restore: Restore,
}

/// Asks for a visit to the addresses that a deletion has left, whether or not the backup has them.
///
/// ```
/// use loom_protocol::backup::{Import, Sweep};
///
/// fn first_check(import: Import) -> Sweep {
///     Sweep { import, marks_as: None, after: None }
/// }
/// ```
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sweep {
    /// That of the restore, without parts.
    pub import: Import,
    /// [`IMPORT_IN_PLACE`] or [`IMPORT_COPY_IN_PLACE`], to mark the dead letters and tasks whose making that undoes. Otherwise
    /// nothing is changed.
    pub marks_as: Option<String>,
    /// The previous [`Swept::next`], or nothing at first.
    pub after: Option<ByteBuf>,
}

/// What a [`SWEEP`] has left to do.
///
/// ```
/// # fn example(swept: loom_protocol::backup::Swept) {
/// println!("{} subtrees are on other shards.", swept.elsewhere.len());
/// # }
/// ```
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Swept {
    /// Where to go on at the same path, unless this was the end.
    pub next: Option<ByteBuf>,
    /// The subtrees beneath it that live on other shards now. Each needs a sweep of its own.
    pub elsewhere: Vec<Path>,
}

/// The paths that a backup covers.
///
/// ```
/// use loom_protocol::backup::Extent;
///
/// let rest = Extent { without: vec!["region".into()], ..Extent::default() };
/// assert!(rest.contains("/") && rest.contains("/shop:1") && !rest.contains("/region:7/room:1"));
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The root of the subtree.
    pub root: Path,
    /// The kinds of the children of `/` that are left out, with all that they own. Only backups from 0.1.0 have any.
    pub without: Vec<String>,
}

impl Default for Extent {
    fn default() -> Self {
        Self::subtree(Path::root())
    }
}

impl Extent {
    /// All of a subtree.
    pub fn subtree(root: Path) -> Self {
        Self { root, without: Vec::new() }
    }

    /// Whether it covers every path, and so has the directory of names.
    pub fn is_whole(&self) -> bool {
        self.root.is_root() && self.without.is_empty()
    }

    /// Whether it lacks at most Loom's own directory of names, as a rescued world does. A restore rebuilds that.
    pub fn has_every_context(&self) -> bool {
        self.root.is_root() && self.without.iter().all(|kind| kind.starts_with("loom."))
    }

    /// Whether it covers this path.
    pub fn contains(&self, path: impl AsRef<str>) -> bool {
        let top = path.as_ref().strip_prefix('/').and_then(|rest| rest.split_once(':'));
        self.root.contains(&path) && top.is_none_or(|(top, _)| self.without.iter().all(|kind| kind != top))
    }
}

/// One run of a restore. The default is that of a whole backup into a cluster that has never been used.
///
/// ```
/// use loom_protocol::backup::{Extent, Restore};
///
/// fn of_region(random: u64) -> Restore {
///     Restore { id: random, run: 0, extent: Extent::subtree("/region:7".parse().unwrap()) }
/// }
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    /// A random number. It keeps the retry records of the restored follow-ups apart from all that the cluster has.
    pub id: u64,
    /// The backup's. A follow-up that would leave it may have been applied there, and is kept as a dead letter.
    pub extent: Extent,
    /// How often it has been resumed. An address that a run has vetted rejects the earlier runs with `superseded`.
    #[serde(default)]
    pub run: u32,
}

/// The arguments of [`NOTE`], [`ADOPT`], [`REJOIN`] or [`WAKE`]. If they name their run, they are rejected with
/// `superseded` once a later one has taken over.
///
/// ```
/// use loom_protocol::backup::{Progress, Restore, Step};
///
/// fn last_note(by: Restore) -> Step<Option<Progress>> {
///     Step::Of { by, args: None }
/// }
/// ```
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Step<T> {
    /// A step of one run.
    Of {
        /// That run.
        by: Restore,
        /// What the event takes.
        args: T,
    },
    /// Only what the event takes.
    Bare(T),
}

/// Asks whether a backup can be restored.
///
/// ```
/// use loom_protocol::backup::{Check, Opened};
///
/// fn check_of(opened: &Opened) -> Check {
///     Check::Subtree(opened.layout)
/// }
/// ```
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Check {
    /// The [`Opened::layout`] of a backup of the target's whole subtree.
    Subtree(u32),
    /// Any backup.
    Extent {
        /// The [`Opened::layout`] of the parts that will be sent. A node takes only its own.
        layout: u32,
        /// What it covers.
        extent: Extent,
    },
}

/// What [`VET`] has found.
///
/// ```
/// # fn example(vetted: loom_protocol::backup::Vetted) {
/// println!("{} parts must be sent again.", vetted.elsewhere.len());
/// # }
/// ```
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vetted {
    /// The positions of the parts that live on other shards.
    pub elsewhere: Vec<usize>,
    /// The paths that have forwarding addresses. They should sleep and be woken last, since those age only from then on.
    pub forwarding: Vec<Path>,
    /// The long values within which parts end. See [`Vet::continued`].
    pub unfinished: Vec<Unfinished>,
}

/// What [`VET`] needs to know of a long value's earlier stretches when it meets the last.
///
/// ```
/// # fn example(value: loom_protocol::backup::Unfinished) {
/// println!("{} bytes of a value of {} have been vetted.", value.length, value.context);
/// # }
/// ```
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unfinished {
    /// Whose value it is.
    pub context: Path,
    /// Its cell's key.
    pub key: ByteBuf,
    /// Its first bytes.
    pub start: ByteBuf,
    /// How many bytes it has had so far.
    pub length: usize,
}

/// Asks whether parts can be stored.
///
/// ```
/// use loom_protocol::backup::{Import, Vet};
///
/// fn first_vet(Import { stamp, parts, restore, .. }: Import) -> Vet {
///     Vet { stamp, parts, restore, continued: Vec::new(), resumes: false }
/// }
/// ```
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vet {
    /// See [`Import::stamp`].
    pub stamp: Stamp,
    /// What is to be stored.
    pub parts: Vec<Part>,
    /// The same for all parts of a restore.
    #[serde(default)]
    pub restore: Restore,
    /// The values that previous parts have left [`Vetted::unfinished`].
    #[serde(default)]
    pub continued: Vec<Unfinished>,
    /// An interrupted run of this restore may have stored some of them. What it has left of a long value is dropped.
    #[serde(default)]
    pub resumes: bool,
}

/// How far a restore has come. It is noted at the backup's root, so that no other begins there, and so that it can be
/// resumed unless the backup is whole.
///
/// ```
/// use loom_protocol::backup::{Progress, Stage};
///
/// fn must_import(progress: &Progress) -> bool {
///     progress.stage <= Stage::Loading
/// }
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The backup's stamp, as text.
    pub backup: String,
    /// What the restore was begun with.
    pub restore: Restore,
    /// What it is doing.
    pub stage: Stage,
    /// Whether the subtree has been in this world before, which may so have seen what it did after the backup.
    #[serde(default)]
    pub is_in_place: bool,
    /// What it has found at its start. The note of an earlier release does not say.
    #[serde(default)]
    pub premises: Option<Premises>,
}

/// The world to which an operator has agreed to restore a subtree.
///
/// ```
/// let of_an_empty_world = loom_protocol::backup::Premises::default();
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Premises {
    /// The owners of the subtree's root.
    pub owners: BTreeMap<Path, Owner>,
    /// Whether the cluster has come through the backup's moment, and so has its bans already, or has lifted them.
    pub has_had_bans: bool,
    /// Whether the subtree is known to have been in this world, and does not just count as [in place](Progress::is_in_place).
    /// The note of an earlier release does not say.
    #[serde(default)]
    pub has_been_here: Option<bool>,
}

/// What a restore relies on in an owner of its root.
///
/// ```
/// use loom_protocol::backup::Owner;
///
/// let (first, namesake) = (Owner { id: Some(1), version: 1 }, Owner { id: Some(2), version: 1 });
/// assert!(first.fits(first) && !namesake.fits(first));
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    /// Its id, if it exists.
    pub id: Option<u64>,
    /// The version of its state, once it exists.
    pub version: u32,
}

impl Owner {
    /// Whether it is the context that is `expected`, if any is, and has been through no other upgrade.
    pub fn fits(self, expected: Self) -> bool {
        (expected.id.is_none() || self.id == expected.id) && (self.id.is_none() || self.version == expected.version)
    }
}

/// The arguments of [`LINK`].
///
/// ```
/// # fn example(link: loom_protocol::backup::Link) {
/// println!("{} is to run {}.", link.to, link.event);
/// # }
/// ```
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Link {
    /// See [`Premises::owners`].
    pub owners: BTreeMap<Path, Owner>,
    /// The one that is to run the event.
    pub to: Path,
    /// [`ADOPT`] or [`REJOIN`].
    pub event: String,
    /// What that takes.
    pub step: Step<Path>,
}

/// See [`Progress`]. Each can be done again from its start, but not once the next has begun.
///
/// ```
/// use loom_protocol::backup::Stage;
///
/// assert!(Stage::Loading < Stage::Waking);
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// It looks for restores that overlap it. Its note is all that it has written.
    Checking,
    /// The unique names are taken.
    Naming,
    /// The parts are imported.
    Loading,
    /// The owners list the subtree.
    Listing,
    /// Its contexts are opened, and its timers and follow-ups woken.
    Waking,
}

/// Asks for one step in taking a unique name.
///
/// ```
/// use loom_protocol::backup::{Enlist, EnlistStep};
///
/// let is_free = Enlist { path: "/region:7/player:ada".parse().unwrap(), step: EnlistStep::Check, by: None };
/// ```
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Enlist {
    /// Where the context will be.
    pub path: Path,
    /// What to do.
    #[serde(default)]
    pub step: EnlistStep,
    /// The run that asks. It is rejected with `superseded` once a later one has asked about that name.
    #[serde(default)]
    pub by: Option<Restore>,
}

/// See [`Enlist`].
///
/// ```
/// use loom_protocol::backup::EnlistStep;
///
/// assert_eq!(EnlistStep::default(), EnlistStep::Reserve);
/// ```
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EnlistStep {
    /// Only rejects what `Reserve` would.
    Check,
    /// Takes a name that is free. A later restore of the same path may take over, until it is confirmed.
    #[default]
    Reserve,
    /// Takes the name for good and creates the context, empty and unlisted, as an owner of the root of [`Enlist::by`].
    /// It does both or neither, and neither if the context exists. It also rejects what [`ADOPT`] would.
    Create,
    /// The context exists now, and the name is its own. It leaves alone a name that only other restores have reserved.
    Confirm,
    /// Frees a name that is only reserved.
    Release,
    /// Lists a findable context whose name is not unique. It is never rejected for its name, and may be repeated.
    List,
}
