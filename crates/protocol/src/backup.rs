//! The events behind `loom backup` and `loom restore`. Every context has them, and only an operator may send them.
//!
//! A backup [`OPEN`]s a snapshot at a subtree's root, and [`READ`]s it piece by piece, starting there. A restore
//! [`CHECK`]s the new cluster, [`IMPORT`]s every part, has each owner [`ADOPT`] the subtree, and only then [`WAKE`]s
//! the timers and follow-ups, so that none runs in half a world.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::{Path, Stamp};

/// Starts the names of the events that read. They leave no retry record, so a repeat of one is a new request.
pub const BACKUP: &str = "loom.backup.";
/// Cuts a snapshot of the target's subtree, and gives [`Opened`]. It lasts [`LEASE_MS`], and holds moves off meanwhile.
pub const OPEN: &str = "loom.backup.open";
/// Sent to the snapshot's root with its [`SnapshotId`], renews the lease.
pub const KEEP: &str = "loom.backup.keep";
/// Sent to the snapshot's root with its [`SnapshotId`], drops it.
pub const CLOSE: &str = "loom.backup.close";
/// Sent to the root of a piece with a [`Read`], gives a [`Chunk`].
pub const READ: &str = "loom.backup.read";

/// Starts the names of the events that write. They take effect once, like any event.
pub const RESTORE: &str = "loom.restore.";
/// Sent to the backup's root with its [`Opened::layout`]. Rejects with `not_empty` or `unknown_layout`.
pub const CHECK: &str = "loom.restore.check";
/// Sent to the first part's context with an [`Import`]. Gives the positions of the parts that live on other shards,
/// which must be sent again.
pub const IMPORT: &str = "loom.restore.import";
/// Sent to a context with the path of a child, lists that child. A missing owner is created empty.
pub const ADOPT: &str = "loom.restore.adopt";
/// Like [`IMPORT`], with the paths of the parts that [`Part::sleeps`] marks.
pub const WAKE: &str = "loom.restore.wake";

/// Sent to `/` with `{"path":…}`, takes the unique name of a context that is restored without the directory of names.
/// Rejects with `name_taken` if another path has it.
pub const ENLIST: &str = "loom.enlist";

/// How long a snapshot lasts unless it is kept.
pub const LEASE_MS: u64 = 10_000;
/// The rejection for a snapshot that no longer exists: its lease ran out, or one of its shards changed leader.
pub const SNAPSHOT_LOST: &str = "snapshot_lost";

/// Names a snapshot.
///
/// ```
/// use loom_protocol::backup::{Opened, SnapshotId};
/// use loom_protocol::{BadPayload, Encoding, Payload};
///
/// // The arguments of `KEEP` and of `CLOSE`.
/// fn naming(opened: &Opened) -> Result<Payload, BadPayload> {
///     Payload::from_value::<SnapshotId>(Encoding::Binary, &opened.snapshot)
/// }
/// ```
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotId(pub ByteBuf);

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
    /// For the other events.
    pub snapshot: SnapshotId,
    /// It holds the effects of exactly the events before this.
    pub stamp: Stamp,
    /// The version of the format of [`Part::cells`].
    pub layout: u32,
}

/// Asks for the next stretch of a *piece*: what one shard holds of a subtree.
///
/// ```
/// use loom_protocol::backup::{Opened, Read};
///
/// fn first_read(opened: &Opened) -> Read {
///     Read { snapshot: opened.snapshot.clone(), from: None }
/// }
/// ```
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    /// Which snapshot.
    pub snapshot: SnapshotId,
    /// The previous chunk's [`Chunk::next`], or nothing at first.
    pub from: Option<ByteBuf>,
}

/// A stretch of a piece, small enough for one [`Import`].
///
/// ```
/// use loom_protocol::backup::{Chunk, Read};
///
/// // Nothing if the piece has ended. The pieces in `chunk.beyond` are still to be read.
/// fn next_read(last: Read, chunk: &Chunk) -> Option<Read> {
///     Some(Read { from: Some(chunk.next.clone()?), ..last })
/// }
/// ```
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Chunk {
    /// Perhaps none, even though there is more.
    pub parts: Vec<Part>,
    /// Where to go on, unless this is the piece's end.
    pub next: Option<ByteBuf>,
    /// At the end: the roots of the pieces that hang from this one.
    pub beyond: Vec<Path>,
}

/// Some of what is stored at one path. A path's parts must be imported in the order that they were read.
///
/// ```
/// # fn example(chunk: loom_protocol::backup::Chunk) {
/// for part in &chunk.parts {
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
    /// Whether it has timers or follow-ups, which wait for [`WAKE`].
    pub sleeps: bool,
    /// Only a node can read these.
    pub cells: ByteBuf,
}

/// Asks for parts to be stored.
///
/// ```
/// use loom_protocol::backup::{Chunk, Import, Opened};
///
/// fn import_of(chunk: Chunk, opened: &Opened) -> Import {
///     Import { stamp: opened.stamp, parts: chunk.parts }
/// }
/// ```
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Import {
    /// The backup's. Later events get later stamps.
    pub stamp: Stamp,
    /// What to store.
    pub parts: Vec<Part>,
}
