//! The record of a run: what clients sent and got back, and what was done to the cluster meanwhile.

mod answer;
mod event;
mod file;
mod glimpse;
mod name;
mod numbers;
mod records;
mod view;

use std::fmt;
use std::time::Duration;

pub use answer::{Answer, Code, Digest, Emitted, Ending, Entry};
pub use event::{Event, Items, Scope};
pub use file::FileError;
pub use glimpse::Glimpse;
use loom_protocol::{Output, Path, Stamp};
pub use name::{Name, Room};
pub(crate) use records::{Header, Location, Records};
use serde::{Deserialize, Serialize};
pub use view::{RoomView, ViewChanges};

/// Everything that one thread, one load machine or a whole run saw.
///
/// Give each thread its own, and [`merge`](Self::merge) them afterwards. The order of recording does not matter, except
/// among one subscriber's sightings. A history must begin with an empty world, so record the set-up too; and the final
/// state is checked by reading it with ordinary events.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct History {
    pub(crate) focus: Focus,
    pub(crate) records: Records,
    pub(crate) repeats: Vec<Repeat>,
    pub(crate) sightings: Vec<Sighting>,
    pub(crate) glimpses: Vec<Glimpse>,
    pub(crate) faults: Vec<Fault>,
    pub(crate) moves: Vec<Move>,
}

/// The regions that are checked exactly. Of the others, only what bears on the world's gold is kept.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Focus {
    /// All of them.
    #[default]
    Everything,
    /// These few, for a run too large to hold.
    Regions(Vec<Name>),
}

/// Nanoseconds on a load machine's clock, which must never step back. Where there are several machines, count from
/// the Unix epoch, so that their clocks roughly agree.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time(pub u64);

/// A client or a subscriber.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Client {
    /// The load machine that it ran on. Times from the same machine are compared exactly, others with a margin.
    pub machine: u16,
    /// Unique on that machine.
    pub number: u32,
}

/// One event, from its first sending to its final reply. Retries in between are not recorded.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// Who sent it.
    pub client: Client,
    /// As in the call.
    pub seq: u64,
    /// What was asked for.
    pub event: Event,
    /// The name of the node that it was first sent to. Without it, any failure may excuse a wait of a second or so.
    pub node: Option<Name>,
    /// Read before it was first sent. A client under overload may leave out the copies that were declined.
    pub sent: Time,
    /// Read just after the final reply came, or when the client gave up.
    pub ended: Time,
    /// See [`Ending::of`].
    pub ending: Ending,
}

/// The final reply to an answered call that was sent once more.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Repeat {
    /// As in the original.
    pub client: Client,
    /// As in the original.
    pub seq: u64,
    /// Whether `expired` is a fair reply: an `ack` that covers it was sent before this reply came, or it is older
    /// than the retry window.
    pub may_expire: bool,
    /// What came back this time.
    pub ending: Ending,
}

/// Something that happened to a subscription.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    /// Whose subscription. Subscribers are numbered apart from clients.
    pub subscriber: Client,
    /// To which room.
    pub room: Room,
    /// When.
    pub at: Time,
    /// What.
    pub seen: Seen,
}

/// What a subscriber saw. Subscribers are taken to keep reading, and to resume where they left off.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names are those of the protocol's messages")]
pub enum Seen {
    /// Optional, and may recur after a reconnection.
    Subscribed {
        next: u64,
    },
    Output {
        n: u64,
        stamp: Stamp,
        data: Emitted,
    },
    /// The outputs from `first` to before `end`, in order, with the sum of their [digests](Digest::of_output).
    Run {
        first: u64,
        end: u64,
        digest: Digest,
    },
    /// What a number stands for in the runs of all subscribers. The sighting's own subscriber means nothing.
    Decoded {
        n: u64,
        stamp: Stamp,
        data: Emitted,
    },
    Gap {
        next: u64,
    },
    /// The subscriber stopped, after waiting long enough for the outputs of all events answered before this time.
    Finished {
        complete_to: Time,
    },
    /// The subscriber stopped without a feed, in a cluster that had left calls unanswered. Its last outputs may be only late.
    CutOff,
}

impl Seen {
    /// Reads an output.
    pub fn output(output: &Output) -> Self {
        Self::Output { n: output.n, stamp: output.stamp, data: Emitted::of(&output.data) }
    }
}

/// A node that was killed, paused or cut off. A drain or a join is no fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// The node's name.
    pub node: Name,
    /// What was done, for people: `kill`, `wipe`, ….
    pub what: String,
    /// Read just before it was hit.
    pub from: Time,
    /// When it was restarted, woken or reconnected, if ever.
    pub until: Option<Time>,
    /// Each of the world, the regions and the rooms that it served just before; players are taken to be with their
    /// rooms unless listed. `None` if that is unknown, and then there are no bystanders.
    pub hosted: Option<Vec<Path>>,
}

/// A move, asked for or automatic.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Move {
    /// What moved.
    pub context: Path,
    /// No later than the start of its pause.
    pub began: Time,
    /// No earlier than the end of its pause.
    pub ended: Time,
    /// The pause as the cluster reported it.
    pub pause: Duration,
}

/// "No wait passes 10 s."
pub const MAX_WAIT: Duration = Duration::from_secs(10);

impl History {
    /// An empty history. All that will be merged need the same focus.
    pub fn new(focus: Focus) -> Self {
        Self { focus, ..Self::default() }
    }

    /// Whether the outcome of `event` matters to the checks. If not, its result need not be read: record it only if
    /// it took long.
    pub fn follows(&self, event: &Event) -> bool {
        match *event {
            Event::Walk { room, .. }
            | Event::Inspect { room, .. }
            | Event::Trade { room, .. }
            | Event::Say { room, .. }
            | Event::Look { room }
            | Event::Ledger { room }
            | Event::Grant { room, .. } => self.focus.covers(room.region),
            Event::SetTax { region, .. } | Event::Collect { region } | Event::Audit { on: Scope::Region(region) } => {
                self.focus.covers(region)
            }
            Event::Travel { from, to, .. } => self.focus.covers(from.region) || self.focus.covers(to.region),
            Event::Spawn { .. }
            | Event::Despawn { .. }
            | Event::OpenRoom { .. }
            | Event::OpenRegion { .. }
            | Event::Fund { .. }
            | Event::Audit { on: Scope::World } => true,
        }
    }

    /// Records an event once it has ended. Outside the focus, it is dropped unless it waited too long.
    pub fn record(&mut self, record: Record) {
        if self.follows(&record.event) || record.ended.since(record.sent) > MAX_WAIT {
            self.records.push(record);
        }
    }

    /// Records the reply to a duplicate.
    pub fn repeat(&mut self, repeat: Repeat) {
        self.repeats.push(repeat);
    }

    /// Records what a subscriber saw.
    pub fn sight(&mut self, sighting: Sighting) {
        self.sightings.push(sighting);
    }

    /// Records what a mirror showed.
    pub fn glimpse(&mut self, glimpse: Glimpse) {
        self.glimpses.push(glimpse);
    }

    /// Records a fault.
    pub fn fault(&mut self, fault: Fault) {
        self.faults.push(fault);
    }

    /// Records a move.
    pub fn moved(&mut self, moved: Move) {
        self.moves.push(moved);
    }

    /// Takes in another thread's or machine's history. Only regions that both follow stay in focus.
    pub fn merge(&mut self, mut other: Self) {
        if let Focus::Regions(regions) = other.focus {
            self.focus = Focus::Regions(regions.into_iter().filter(|&region| self.focus.covers(region)).collect());
        }
        self.records.append(other.records);
        self.repeats.append(&mut other.repeats);
        self.sightings.append(&mut other.sightings);
        self.glimpses.append(&mut other.glimpses);
        self.faults.append(&mut other.faults);
        self.moves.append(&mut other.moves);
    }

    /// How many events were kept.
    pub fn event_count(&self) -> usize {
        self.records.len()
    }
}

impl Record {
    pub(crate) fn stamp(&self) -> Option<Stamp> {
        if let Ending::Decided(stamp, _) = self.ending { Some(stamp) } else { None }
    }
}

impl Focus {
    /// Whether this region is checked exactly.
    pub fn covers(&self, region: Name) -> bool {
        match self {
            Self::Everything => true,
            Self::Regions(regions) => regions.contains(&region),
        }
    }
}

impl Time {
    /// Zero if `earlier` is in fact later.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

impl fmt::Debug for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{:06} s", self.0 / 1_000_000_000, self.0 % 1_000_000_000 / 1_000)
    }
}

impl From<u32> for Client {
    /// A client of the only load machine.
    fn from(number: u32) -> Self {
        Self { machine: 0, number }
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.machine, self.number)
    }
}
