//! A coarse view of what an event may touch, known from the call alone.
//!
//! It errs on the wide side, so it serves only to excuse: an unanswered event casts doubt on what it may have changed,
//! and a stuck one may hold up whatever it overlaps.

use std::ops::{Range, RangeInclusive};

use loom_protocol::Path;
use loom_units::HashMap;

use crate::{Event, Name, Room, Scope, Time};

/// A subtree of the world's state. Players count as part of their rooms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Part {
    World,
    Minted,
    Region(Name),
    Treasury(Name),
    Room(Room),
}

impl Part {
    /// The world, region or room that is at `path` or most nearly above it.
    pub(crate) fn at(path: &Path) -> Self {
        let mut names = path.segments().map(|(_, name)| Name::new(name));
        match (names.next(), names.next()) {
            (Some(region), Some(name)) => Self::Room(Room { region, name }),
            (Some(region), None) => Self::Region(region),
            (None, _) => Self::World,
        }
    }

    /// This part, then each that contains it.
    pub(crate) fn lineage(self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(self), |part| match *part {
            Self::World => None,
            Self::Minted | Self::Region(_) => Some(Self::World),
            Self::Treasury(region) | Self::Room(Room { region, .. }) => Some(Self::Region(region)),
        })
    }
}

impl From<Scope> for Part {
    fn from(scope: Scope) -> Self {
        match scope {
            Scope::World => Self::World,
            Scope::Region(region) => Self::Region(region),
        }
    }
}

impl Event {
    /// All that the event may read or write, but for the tax, which only an event on the whole region changes.
    pub(crate) fn parts(&self) -> impl Iterator<Item = Part> + use<> {
        let (first, second) = match *self {
            Self::Walk { room, .. }
            | Self::Inspect { room, .. }
            | Self::Spawn { room, .. }
            | Self::Despawn { room, .. }
            | Self::Trade { room, .. }
            | Self::Say { room, .. }
            | Self::Look { room }
            | Self::Ledger { room }
            | Self::OpenRoom { room } => (Part::Room(room), None),
            Self::Grant { room, .. } => (Part::Room(room), Some(Part::Treasury(room.region))),
            Self::Travel { from, to, .. } => (Part::Room(from), Some(Part::Room(to))),
            Self::SetTax { region, .. } | Self::Collect { region } | Self::OpenRegion { region, .. } => {
                (Part::Region(region), None)
            }
            Self::Audit { on } => (on.into(), None),
            Self::Fund { region, .. } => (Part::Treasury(region), Some(Part::Minted)),
        };
        std::iter::once(first).chain(second)
    }

    /// The contexts that the event passes through on the way to its parts, its target among them.
    pub(crate) fn passes(&self) -> impl Iterator<Item = Part> + use<> {
        let world = Some(Part::World);
        let region = |region| Some(Part::Region(region));
        let contexts = match *self {
            Self::OpenRoom { room } | Self::Grant { room, .. } => [region(room.region), None, None],
            Self::Travel { on, from, to, .. } => [Some(on.into()), region(from.region), region(to.region)],
            Self::Fund { region: name, .. } | Self::OpenRegion { region: name, .. } => [world, region(name), None],
            _ => [None; 3],
        };
        contexts.into_iter().flatten()
    }

    /// Whether it can change the state. `say` only emits.
    pub(crate) fn writes(&self) -> bool {
        use Event::{Audit, Inspect, Ledger, Look, Say};
        !matches!(self, Inspect { .. } | Look { .. } | Ledger { .. } | Audit { .. } | Say { .. })
    }
}

/// Parts that are marked for spans of time.
#[derive(Default)]
pub(crate) struct Marks {
    whole: HashMap<Part, Spans>,
    somewhere_within: HashMap<Part, Spans>,
}

/// In order, and apart from each other.
#[derive(Default)]
struct Spans(Vec<(Time, Time)>);

impl Marks {
    pub(crate) fn mark(&mut self, part: Part, during: RangeInclusive<Time>) {
        self.whole.entry(part).or_default().add(&during);
        part.lineage().for_each(|outer| self.somewhere_within.entry(outer).or_default().add(&during));
    }

    /// Whether `event` may touch anything that is marked at some time in `during`.
    pub(crate) fn touch(&self, event: &Event, during: RangeInclusive<Time>) -> bool {
        let meets = |spans: Option<&Spans>| spans.is_some_and(|spans| !spans.meeting(&during).is_empty());
        !self.whole.is_empty()
            && event.parts().any(|part| {
                meets(self.somewhere_within.get(&part)) || part.lineage().any(|outer| meets(self.whole.get(&outer)))
            })
    }
}

impl Spans {
    fn add(&mut self, during: &RangeInclusive<Time>) {
        let met = self.meeting(during);
        let joined =
            self.0[met.clone()].iter().fold((*during.start(), *during.end()), |a, b| (a.0.min(b.0), a.1.max(b.1)));
        self.0.splice(met, [joined]);
    }

    fn meeting(&self, during: &RangeInclusive<Time>) -> Range<usize> {
        let first = self.0.partition_point(|(_, to)| to < during.start());
        first..first + self.0[first..].partition_point(|(from, _)| from <= during.end())
    }
}
