//! What `via` has taught one thread about where to send calls.

use emberfall_check::{Event, Room, Scope};
use loom_units::HashMap;

use super::network::{Network, NodeIndex};
use crate::plan::number_of;
use crate::scenario::Place;

#[derive(Default)]
pub(super) struct Routes(HashMap<Place, NodeIndex>);

impl Routes {
    /// The reachable node that most likely serves `place`. A guess is kept, so that a place's calls share frames.
    pub(super) fn node_for(&mut self, place: Place, network: &mut Network) -> Option<NodeIndex> {
        let known = |place| self.0.get(&place).copied().filter(|&node| network.link_to(node).is_some());
        known(place).or_else(|| place.region().map(Place::Region).and_then(known)).or_else(|| {
            let guess = network.any_node(None)?;
            self.0.insert(place, guess);
            Some(guess)
        })
    }

    pub(super) fn learn(&mut self, place: Place, node: NodeIndex) {
        self.0.insert(place, node);
    }

    /// Moves on from a node that could not serve `place`, unless that has been done already.
    pub(super) fn avoid(&mut self, place: Place, node: NodeIndex, network: &mut Network) {
        if self.node_for(place, network) == Some(node)
            && let Some(other) = network.any_node(Some(node))
        {
            self.learn(place, other);
        }
    }
}

pub(super) fn place_of(room: Room) -> Place {
    Place::Room(number_of(room.region), number_of(room.name))
}

/// Where an event runs. Players are taken to be with their rooms.
pub(super) fn home_of(event: &Event) -> Place {
    match *event {
        Event::Walk { room, .. }
        | Event::Inspect { room, .. }
        | Event::Spawn { room, .. }
        | Event::Despawn { room, .. }
        | Event::Trade { room, .. }
        | Event::Say { room, .. }
        | Event::Look { room }
        | Event::Ledger { room }
        | Event::Travel { from: room, .. } => place_of(room),
        Event::OpenRoom { room: Room { region, .. } }
        | Event::Grant { room: Room { region, .. }, .. }
        | Event::SetTax { region, .. }
        | Event::Collect { region }
        | Event::Audit { on: Scope::Region(region) } => Place::Region(number_of(region)),
        Event::Audit { on: Scope::World } | Event::OpenRegion { .. } | Event::Fund { .. } => Place::World,
    }
}
