//! Live moves. The source coordinates:
//!
//! 1. It *offers* the subtree. The destination erases what an earlier stay may have left, and *welcomes* it.
//! 2. It copies the pages while events run on, and with them every write that those events make.
//! 3. Once the destination is quick to commit, it keeps new intents out, lets the open ones finish, and *freezes* the subtree.
//! 4. The last chunk *seals* the copy. Once committed, that is the destination's intent.
//! 5. One decision, with the change to the map, commits the move. It is resolved like any event across shards.
//!
//! The pause is steps 4 and 5: two commits, whatever the size. Calls that waited are then sent on by their gateways,
//! which keep their order.

mod arrival;
mod departure;

use std::collections::BTreeMap;
use std::time::Duration;

use loom_pages::Write;
use loom_protocol::Path;
use loom_units::{Moment, ShardId};
use serde::{Deserialize, Serialize};

use crate::state::State;
use crate::state::layout::{Key, parse_page_key};
use crate::{AttemptId, Damaged, Engine};

/// Pages erased in one turn.
const ERASE_BUDGET: usize = 512;
/// A longer gap between turns is a stall, and says nothing of the next.
const LONGEST_TURN: Duration = Duration::from_millis(60);

pub(crate) struct Moves {
    departures: BTreeMap<AttemptId, departure::Departure>,
    arrivals: BTreeMap<AttemptId, arrival::Arrival>,
    /// Pages that have moved away. If this list is lost with its leader, the sweep finds them.
    litter: Vec<Key>,
    ended: Vec<Moved>,
    /// How far apart the lane's turns have lately been while moves were under way, and when the last one was.
    turn_length: Duration,
    last_turn: Option<Moment>,
}

/// A move from this shard that has ended.
#[derive(Clone, Debug)]
pub struct Moved {
    /// What was to move.
    pub context: Path,
    /// Where to.
    pub to: ShardId,
    /// Why.
    pub why: String,
    /// From the freeze until the destination had committed its takeover; or why nothing moved.
    pub pause: Result<Duration, Refusal>,
}

/// Why a move changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// It may well work a moment later.
    #[error("the move did not get through: a shard was busy with another, or did not answer")]
    Busy,
    /// The destination has no room.
    #[error("{0}")]
    Full(String),
}

impl Moves {
    pub(crate) fn load(state: &mut State, now: Moment) -> Result<Self, Damaged> {
        let arrivals = arrival::load(state, now)?;
        Ok(Self {
            departures: BTreeMap::new(),
            arrivals,
            litter: Vec::new(),
            ended: Vec::new(),
            turn_length: Duration::ZERO,
            last_turn: None,
        })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.departures.is_empty() && self.arrivals.is_empty() && self.litter.is_empty()
    }

    pub(crate) fn is_departing(&self, attempt: AttemptId) -> bool {
        self.departures.contains_key(&attempt)
    }

    /// The move that is bringing `path` here, if any.
    pub(crate) fn arriving(&self, path: &Path) -> Option<AttemptId> {
        self.arrivals.iter().find(|(_, arrival)| arrival.piece.covers(path.as_str())).map(|(&attempt, _)| attempt)
    }

    /// Moves that overlap would change each other's holes, so a shard takes part in only one of them at a time.
    fn overlap(&self, prefix: &Path) -> bool {
        self.departures.values().any(|departure| !departure.is_handed_over() && departure.piece.overlaps(prefix))
            || self.arrivals.values().any(|arrival| arrival.piece.overlaps(prefix))
    }
}

impl Engine {
    /// The moves from this shard that have ended since the last call.
    pub fn take_moves(&mut self) -> Vec<Moved> {
        std::mem::take(&mut self.moves.ended)
    }

    /// Whether a subtree is on its way here.
    pub fn is_receiving(&self) -> bool {
        !self.moves.arrivals.is_empty()
    }

    /// Returns whether there is more to do at once.
    pub(crate) fn advance_moves(&mut self) -> bool {
        if self.moves.is_empty() {
            (self.moves.turn_length, self.moves.last_turn) = (Duration::ZERO, None);
            return false;
        }
        let since = self.moves.last_turn.replace(self.now.moment).map_or(Duration::ZERO, |last| self.now.moment - last);
        self.moves.turn_length = (self.moves.turn_length + since.min(LONGEST_TURN)) / 2;
        let kept = self.moves.litter.len().saturating_sub(ERASE_BUDGET);
        for key in self.moves.litter.split_off(kept) {
            if let Some((path, _)) = parse_page_key(&key) {
                self.erase_if_stray(&path, &key);
            }
        }
        self.advance_departures() | self.advance_arrivals() | !self.moves.litter.is_empty()
    }

    pub(crate) fn time_out_moves(&mut self) {
        self.time_out_departures();
        self.ask_about_arrivals();
    }

    /// Erases a page of `path`, unless this shard owns that or is about to.
    pub(crate) fn erase_if_stray(&mut self, path: &Path, page: &[u8]) {
        if !self.state.map.owns(path) && self.moves.arriving(path).is_none() {
            erase(&mut self.state, path, page);
        }
    }
}

fn erase(state: &mut State, path: &Path, page: &[u8]) {
    let mut run = Vec::new();
    Write::ERASE.encode(&mut run);
    state.write_unowned(path, page, &run);
}
