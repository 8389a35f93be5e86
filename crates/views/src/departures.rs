//! What a view knows of the contexts that have left its path.

use std::collections::VecDeque;

use loom_layout::departure::{Departure, MAX_IN_VIEW};
use loom_layout::message::view_stream::Step;
use loom_protocol::Path;

#[derive(Clone, Default)]
pub(super) struct Departures {
    /// The number of the incarnation that lives at the path, or else of the next to come.
    current: u64,
    /// Those of the incarnations just before it, oldest first.
    latest: VecDeque<Departure>,
}

impl Departures {
    /// Takes a step at the path. Most say nothing about this.
    pub(super) fn apply(&mut self, step: &Step<'_>) {
        match *step {
            Step::Incarnation(current) => *self = Self { current, latest: VecDeque::new() },
            Step::End(departure) => self.push(Departure::decode(departure)),
            _ => {}
        }
    }

    pub(super) fn current(&self) -> u64 {
        self.current
    }

    fn push(&mut self, departure: Departure) {
        if self.latest.len() == MAX_IN_VIEW {
            self.latest.pop_front();
        }
        self.latest.push_back(departure);
        self.current += 1;
    }

    /// Where a mirror's context went, if that is known. A mirror that names none is told of the last one to leave.
    pub(super) fn destination(&self, incarnation: Option<u64>, identity: Option<u64>) -> Option<&Path> {
        let mut newest_first = self.latest.iter().rev();
        let departure = match (incarnation, identity) {
            (Some(number), _) => newest_first.nth(self.current.checked_sub(number + 1)? as usize),
            (None, Some(identity)) => newest_first.find(|departure| departure.identity == identity),
            (None, None) => newest_first.next(),
        };
        departure?.moved_to.as_ref()
    }
}
