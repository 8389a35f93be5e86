//! A lane's part of operators' searches for a name. They take turns, in short steps between which the lane serves.

use std::collections::VecDeque;
use std::time::Duration;

use loom_engine::{Search, Sought};
use loom_gateway::network::control_message::{Row, TaskId};
use loom_gateway::network::packet::Peer;
use loom_units::{Moment, ShardId, Term};

use crate::Lane;

/// After this the node that asked has stopped waiting.
pub(super) const SEARCH_LIMIT: Duration = Duration::from_secs(8);
const STEP: Duration = Duration::from_micros(250);
const STEP_INTERVAL: Duration = Duration::from_millis(2);
/// A lane that has so many answers at once, and leaves its shards out.
const MAX_SEARCHES: usize = 16;

#[derive(Default)]
pub(super) struct Searches {
    open: VecDeque<LaneSearch>,
    next_step: Moment,
}

struct LaneSearch {
    asker: (Peer, TaskId),
    deadline: Moment,
    unfinished: Vec<(ShardId, Term, Search)>,
    rows: Vec<(ShardId, Term, Row)>,
}

impl Lane {
    pub(super) fn begin_search(&mut self, now: Moment, asker: (Peer, TaskId), sought: &Sought) {
        let led = self.hosted.iter().filter_map(|(&shard, hosted)| Some((shard, hosted.leading.as_ref()?.term)));
        let unfinished = led.map(|(shard, term)| (shard, term, Search::new(sought.clone()))).collect();
        let search = LaneSearch { asker, deadline: now + SEARCH_LIMIT, unfinished, rows: Vec::new() };
        if self.control.searches.open.len() < MAX_SEARCHES {
            self.control.searches.open.push_back(search);
        } else {
            self.end_search(now, search);
        }
    }

    /// Takes a step if one is due, and returns when the next is.
    pub(super) fn advance_searches(&mut self, now: Moment) -> Moment {
        let Searches { open, next_step } = &mut self.control.searches;
        if let Some(mut search) = open.pop_front_if(|_| now >= *next_step) {
            *next_step = now + STEP_INTERVAL;
            if let Some((shard, term, mut part)) = search.unfinished.pop()
                && let Some(leading) = self.hosted.get_mut(&shard).and_then(|hosted| hosted.leading.as_mut())
                && leading.term == term
            {
                if !leading.engine.search(&mut part, STEP) {
                    search.unfinished.push((shard, term, part));
                } else if !leading.engine.is_damaged() {
                    let contexts = part.found.into_iter().collect();
                    let rows = [Row::Led(shard), Row::Found { contexts, is_doubtful: part.is_doubtful }];
                    search.rows.extend(rows.map(|row| (shard, term, row)));
                }
            }
            if search.unfinished.is_empty() {
                self.end_search(now, search);
            } else if now < search.deadline {
                open.push_back(search);
            }
        }
        let Searches { open, next_step } = &self.control.searches;
        if open.is_empty() { Moment::NEVER } else { *next_step }
    }

    fn end_search(&mut self, now: Moment, mut search: LaneSearch) {
        let term_of = |shard| self.hosted.get(&shard)?.leading.as_ref().map(|leading| leading.term);
        search.rows.retain(|&(shard, term, _)| term_of(shard) == Some(term));
        self.send_once_confirmed(now, search.asker, search.rows.into_iter().map(|(shard, _, row)| (Some(shard), row)));
    }
}
