//! What one of several load machines can judge by itself.

use loom_units::{HashMap, HashSet};

use crate::parts::Part;
use crate::{Event, History, Name, Room, Scope};

/// The rooms that one load machine plays.
///
/// The machine can check them once it has the other machines' events that touch them: see [`History::extracts`]. It
/// takes on trust what depends on the other rooms, which is the world's totals, the treasury and the totals of a region
/// that it shares, and what a player has who arrives from elsewhere.
#[derive(Clone, Debug)]
pub struct Share {
    machine: u16,
    rooms: HashSet<Room>,
    /// Each region that has some of these rooms, and whether all of its rooms are among them.
    regions: HashMap<Name, bool>,
}

impl Share {
    /// `rooms` are all of the world's, each with whether this machine plays it.
    pub fn new(machine: u16, rooms: impl IntoIterator<Item = (Room, bool)>) -> Self {
        let mut share = Self { machine, rooms: HashSet::default(), regions: HashMap::default() };
        let mut shared = HashSet::default();
        for (room, is_own) in rooms {
            if is_own {
                share.rooms.insert(room);
            } else {
                shared.insert(room.region);
            }
        }
        share.regions.extend(share.rooms.iter().map(|room| (room.region, !shared.contains(&room.region))));
        share
    }

    /// Whether another machine plays some rooms of one of this one's regions.
    pub fn splits_a_region(&self) -> bool {
        self.regions.values().any(|&is_whole| !is_whole)
    }

    pub(crate) fn machine(&self) -> u16 {
        self.machine
    }

    pub(crate) fn has_room(&self, room: Room) -> bool {
        self.rooms.contains(&room)
    }

    pub(crate) fn has_whole(&self, region: Name) -> bool {
        self.regions.get(&region) == Some(&true)
    }

    /// Whether the event needs nothing that another machine plays.
    pub(crate) fn encloses(&self, event: &Event) -> bool {
        event.parts().all(|part| match part {
            Part::World | Part::Minted => false,
            Part::Region(region) | Part::Treasury(region) => self.has_whole(region),
            Part::Room(room) => self.has_room(room),
        })
    }

    /// Whether the event may change or hold up these rooms. Those that open a place count, since travel depends on them.
    fn is_touched_by(&self, event: &Event) -> bool {
        let touches = |part| match part {
            Part::World => true,
            Part::Minted => false,
            Part::Region(region) | Part::Treasury(region) => self.regions.contains_key(&region),
            Part::Room(room) => self.has_room(room),
        };
        !self.rooms.is_empty() && (opens_a_place(event) || event.parts().any(touches))
    }

    /// Whether the model is to run the event.
    pub(crate) fn follows(&self, event: &Event) -> bool {
        match *event {
            Event::Audit { on: Scope::World } => false,
            Event::Audit { on: Scope::Region(region) } | Event::Fund { region, .. } => self.has_whole(region),
            Event::Grant { room, .. } => self.has_room(room),
            _ => self.is_touched_by(event),
        }
    }
}

fn opens_a_place(event: &Event) -> bool {
    matches!(event, Event::OpenRoom { .. } | Event::OpenRegion { .. })
}

impl History {
    /// For each of the `others`, what it needs of this history, which is that of `own`: the events that touch its rooms,
    /// what their subscribers saw, and all faults and moves.
    pub fn extracts(&self, own: &Share, others: &[Share]) -> Vec<Self> {
        let crossing = self
            .records
            .select(|record| Some(record).filter(|it| opens_a_place(&it.event) || !own.encloses(&it.event)));
        let mut extracts = Vec::new();
        for other in others {
            let mut extract =
                Self { faults: self.faults.clone(), moves: self.moves.clone(), ..Self::new(self.focus.clone()) };
            for record in crossing.iter().filter(|record| other.is_touched_by(&record.event)) {
                extract.records.push(record.clone());
            }
            extract.sightings.extend(self.sightings.iter().filter(|sighting| other.has_room(sighting.room)).cloned());
            extracts.push(extract);
        }
        extracts
    }
}
