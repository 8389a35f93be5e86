//! What `via` and `lane` have taught one thread about where to send calls.

use emberfall_check::{Event, Room, Scope};
use loom_units::HashMap;

use super::network::{Network, NodeIndex, Route};
use crate::plan::number_of;
use crate::scenario::Place;

#[derive(Default)]
pub(super) struct Routes(HashMap<Place, Route>);

impl Routes {
    pub(super) fn node_for(&mut self, place: Place, network: &mut Network) -> Option<NodeIndex> {
        Some(self.route_for(place, network)?.node)
    }

    /// The reachable node that most likely serves `place`. A guess is kept, so that a place's calls share frames.
    pub(super) fn route_for(&mut self, place: Place, network: &mut Network) -> Option<Route> {
        let known = |place| self.0.get(&place).copied().filter(|route| network.link_to(route.node).is_some());
        known(place).or_else(|| place.region().map(Place::Region).and_then(known)).or_else(|| {
            let guess = Route { node: network.any_node(None)?, lane: None };
            self.0.insert(place, guess);
            Some(guess)
        })
    }

    pub(super) fn learn(&mut self, place: Place, route: Route) {
        self.0.insert(place, route);
    }

    /// Moves on from a node that could not serve `place`, unless that has been done already.
    pub(super) fn avoid(&mut self, place: Place, node: NodeIndex, network: &mut Network) {
        if self.node_for(place, network) == Some(node)
            && let Some(other) = network.any_node(Some(node))
        {
            self.learn(place, Route { node: other, lane: None });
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
