//! A script's choice of packets. A filter that never matches has staged nothing, so each one's use is noted.

use std::collections::BTreeMap;
use std::panic::Location;

use super::Packet;

#[derive(Default)]
pub(crate) struct Filters {
    active: Vec<Filter>,
    /// For each place in a script that has set a filter which must match: whether one has. A loop sets many.
    has_matched: BTreeMap<&'static Location<'static>, bool>,
}

struct Filter {
    picks: Box<dyn FnMut(&Packet) -> bool>,
    purpose: Purpose,
    set_at: &'static Location<'static>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    /// Keeps packets back, and must match.
    Delay,
    /// Keeps packets back, if there are any.
    Guard,
    /// Lets packets pass and keeps a duplicate of each. It must match.
    Record,
}

impl Filters {
    #[track_caller]
    pub(crate) fn add(&mut self, purpose: Purpose, picks: impl FnMut(&Packet) -> bool + 'static) {
        let set_at = Location::caller();
        if purpose != Purpose::Guard {
            self.has_matched.entry(set_at).or_default();
        }
        self.active.push(Filter { picks: Box::new(picks), purpose, set_at });
    }

    pub(crate) fn clear(&mut self) {
        self.active.clear();
    }

    /// Shows the packet to every filter, and returns whether it is to be kept back.
    pub(crate) fn apply(&mut self, packet: &Packet, recorded: &mut Vec<Packet>) -> bool {
        let mut is_kept = false;
        for filter in &mut self.active {
            if !(filter.picks)(packet) {
                continue;
            }
            self.has_matched.insert(filter.set_at, true);
            if filter.purpose == Purpose::Record {
                recorded.push(packet.clone());
            } else {
                is_kept = true;
            }
        }
        is_kept
    }

    /// Where the filters were set that have never matched.
    pub(crate) fn unmatched(&self) -> Vec<String> {
        self.has_matched.iter().filter(|(_, has_matched)| !**has_matched).map(|(place, _)| place.to_string()).collect()
    }
}
