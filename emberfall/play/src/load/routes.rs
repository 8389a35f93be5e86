//! What `via` and `lane` have taught one thread about where to send calls.

use emberfall_check::{Event, Room, Scope, Time};
use loom_client::{Course, Errand, Roaming};
use loom_units::HashMap;

use super::network::{Network, NodeIndex, PATIENCE, Route, moment_of};
use crate::plan::number_of;
use crate::scenario::Place;

#[derive(Default)]
pub(super) struct Routes {
    known: HashMap<Place, Route>,
    /// The places whose nodes have not served them lately.
    troubled: HashMap<Place, Trouble>,
}

struct Trouble {
    /// The route before the first setback.
    base: Route,
    roaming: Roaming,
    /// When its route last changed.
    moved_at: Time,
}

impl Routes {
    pub(super) fn node_for(&mut self, place: Place, network: &mut Network) -> Option<NodeIndex> {
        Some(self.route_for(place, network)?.node)
    }

    /// The reachable node that most likely serves `place`. A guess is kept, so that a place's calls share frames.
    pub(super) fn route_for(&mut self, place: Place, network: &mut Network) -> Option<Route> {
        let known = |place| self.known.get(&place).copied().filter(|route| network.link_to(route.node).is_some());
        known(place).or_else(|| place.region().map(Place::Region).and_then(known)).or_else(|| {
            let guess = Route { node: network.any_node(None)?, lane: None };
            self.known.insert(place, guess);
            Some(guess)
        })
    }

    pub(super) fn learn(&mut self, place: Place, route: Route) {
        self.known.insert(place, route);
    }

    #[inline]
    pub(super) fn note_service(&mut self, place: Place) {
        if !self.troubled.is_empty() {
            self.troubled.remove(&place);
        }
    }

    /// The call that has been tried since `sent` has been refused by `node`, which has perhaps named another to try.
    pub(super) fn note_refusal(
        &mut self,
        (place, sent): (Place, Time),
        (node, hint): (NodeIndex, Option<NodeIndex>),
        now: Time,
        network: &mut Network,
    ) {
        if now.since(self.troubled.get(&place).map_or(sent, |it| sent.max(it.moved_at))) > PATIENCE {
            self.avoid((place, Errand::Call), (node, hint), now, network);
        }
    }

    /// Moves on from a node that could not serve `place`, or goes back, as a client would. That may have been done already.
    pub(super) fn avoid(
        &mut self,
        (place, errand): (Place, Errand),
        (node, hint): (NodeIndex, Option<NodeIndex>),
        now: Time,
        network: &mut Network,
    ) {
        let Some(base) = self.route_for(place, network).filter(|route| route.node == node) else { return };
        let trouble =
            self.troubled.entry(place).or_insert(Trouble { base, roaming: Roaming::default(), moved_at: now });
        let next = match trouble.roaming.handle_setback(moment_of(now), errand) {
            Course::Leave => {
                let other = hint.filter(|&it| network.link_to(it).is_some()).or_else(|| network.any_node(Some(node)));
                Route { node: other.unwrap_or(node), lane: None }
            }
            Course::Return => trouble.base,
            Course::Stay => return,
        };
        trouble.moved_at = now;
        self.learn(place, next);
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
