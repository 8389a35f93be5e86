//! Keeps back what a leader has read for an operator until its shard has committed once more. Without that, it may have been
//! deposed, or have read writes that never commit.

use std::time::Duration;

use loom_gateway::network::control_message::{Message, Row, TaskId};
use loom_gateway::network::packet::Peer;
use loom_units::{Moment, ShardId, Term};

use super::Effect;
use crate::Lane;

/// The node that asked waits for a second, and is to get the rows of the lane's other shards within that.
const LIMIT: Duration = Duration::from_millis(800);
const LOOK_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct Confirmations(Vec<HeldAnswer>);

struct HeldAnswer {
    asker: (Peer, TaskId),
    deadline: Moment,
    confirmed: Vec<Row>,
    /// Each with the batch that its shard has to commit in that term.
    unconfirmed: Vec<(ShardId, Term, u64, Row)>,
}

impl Lane {
    /// Answers a query. A row that comes with a shard is left out unless that confirms it.
    pub(super) fn send_once_confirmed(
        &mut self,
        now: Moment,
        asker: (Peer, TaskId),
        rows: impl IntoIterator<Item = (Option<ShardId>, Row)>,
    ) {
        self.send_once_confirmed_by(now + LIMIT, asker, rows);
    }

    /// The same for an asker that waits for longer.
    pub(super) fn send_once_confirmed_by(
        &mut self,
        deadline: Moment,
        asker: (Peer, TaskId),
        rows: impl IntoIterator<Item = (Option<ShardId>, Row)>,
    ) {
        let mut held = HeldAnswer { asker, deadline, confirmed: Vec::new(), unconfirmed: Vec::new() };
        for (shard, row) in rows {
            match shard {
                None => held.confirmed.push(row),
                Some(shard) => {
                    let leading = self.hosted.get_mut(&shard).and_then(|hosted| hosted.leading.as_mut());
                    held.unconfirmed.extend(leading.map(|it| (shard, it.term, it.ask_for_commit(), row)));
                }
            }
        }
        self.control.confirmations.0.push(held);
    }

    /// Returns when to call again.
    pub(super) fn send_confirmed_rows(&mut self, now: Moment) -> Moment {
        let held = &mut self.control.confirmations.0;
        for answer in held.iter_mut() {
            let confirmed = answer.unconfirmed.extract_if(.., |(shard, term, batch, _)| {
                let leading = self.hosted.get(shard).and_then(|hosted| hosted.leading.as_ref());
                leading.is_some_and(|leading| leading.term == *term && leading.committed >= *batch)
            });
            answer.confirmed.extend(confirmed.map(|(.., row)| row));
        }
        for answer in held.extract_if(.., |answer| answer.unconfirmed.is_empty() || now >= answer.deadline) {
            let (Peer(node, lane), task_id) = answer.asker;
            self.control.effects.push(Effect::Send(node, lane, Message::Rows { task_id, rows: answer.confirmed }));
        }
        if held.is_empty() { Moment::NEVER } else { now + LOOK_INTERVAL }
    }
}
