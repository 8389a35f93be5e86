//! The scan over all open calls, which sends again those that seem lost and gives up on those that have waited too long.

use std::time::Duration;

use compact_str::CompactString;
use loom_engine::Purpose;
use loom_protocol::timing::Cause;
use loom_protocol::{CallError, ErrorCode};
use loom_units::{Moment, ShardId};

use super::{Calls, MAX_HOPS, Open};
use crate::gateway::Desk;

pub(super) const SCAN_EVERY: Duration = Duration::from_millis(50);
/// A crowded table is scanned in parts, so that no turn takes long.
const SCAN_PART: usize = 8192;
const SCAN_PARTS_EVERY: Duration = Duration::from_millis(10);
/// Covers a letter that was lost though its shard is well. While answers take long anyway, the wait is longer.
const RESEND_AFTER: Duration = Duration::from_secs(1);
const ANSWER_WITHIN: Duration = Duration::from_secs(4);
/// A move of much state takes long, and its operator is waiting for just that.
const ERRAND_WITHIN: Duration = Duration::from_secs(60);
/// Longer than an election takes. This node may be cut off from just the leader, so the client should try another.
const MAX_SILENCE: Duration = Duration::from_millis(1200);

impl Calls {
    /// Times calls out, and returns when to look again.
    pub(crate) fn poll(&mut self, desk: &mut Desk<'_>) -> Moment {
        self.refusals.poll(desk).min(self.scan(desk))
    }

    fn scan(&mut self, desk: &mut Desk<'_>) -> Moment {
        let now = desk.now;
        if now < self.scan_at {
            return self.scan_at;
        }
        self.doors.review(desk);
        let places = self.scanned..self.open.capacity().min(self.scanned + SCAN_PART);
        let (out_of_reach, patience) = (desk.router.out_of_reach(), RESEND_AFTER.max(2 * self.slowest));
        let mut lost = Vec::new();
        for place in places.clone() {
            let Some(open) = self.open.get(place) else { continue };
            if let Some((why, via)) = open.reason_to_give_up(desk, &out_of_reach) {
                // While answers come but take seconds, another node would do no better, and would add a hop to the load.
                let error = match via {
                    None if self.slowest > RESEND_AFTER => {
                        CallError::new(ErrorCode::Overloaded, "the call is still queued")
                    }
                    _ => CallError::new(ErrorCode::Unavailable, why),
                };
                self.open[place].give_up_sending(desk, Cause::Unknown);
                self.finish(desk, place, error.into(), via);
            } else if open.sent.map_or(open.hops > MAX_HOPS, |(_, at)| now - at > patience) {
                lost.push(place);
            }
        }
        lost.retain(|&place| self.open.contains(place));
        self.send_all_again(desk, lost, Cause::Unknown);

        if places.end < self.open.capacity() {
            (self.scanned, self.scan_at) = (places.end, now + SCAN_PARTS_EVERY);
            return self.scan_at;
        }
        if self.open.capacity() > SCAN_PART + 8 * self.open.len() {
            self.open.shrink_to_fit();
        }
        (self.scanned, self.slowest, self.scan_at) = match self.open.is_empty() && self.doors.is_empty() {
            true => (0, Duration::ZERO, Moment::NEVER),
            false => (0, self.slowest * 3 / 4, now + SCAN_EVERY),
        };
        self.scan_at
    }
}

impl Open {
    /// What to tell its client, and perhaps which node to try instead, if the call should wait here no longer.
    fn reason_to_give_up(
        &self,
        desk: &Desk<'_>,
        out_of_reach: &[ShardId],
    ) -> Option<(&'static str, Option<CompactString>)> {
        let (waited, is_event) = (desk.now - self.arrived, self.request().purpose == Purpose::Event);
        let silent = self.sent.map(|(shard, _)| shard).filter(|&shard| {
            (is_event && out_of_reach.contains(&shard))
                || (waited > MAX_SILENCE && desk.router.silent_for(desk.now, shard) > MAX_SILENCE)
        });
        match silent {
            Some(shard) => {
                Some(("this node can't reach a leader among the context's copies", another_copy(desk, shard)))
            }
            None => (waited > if is_event { ANSWER_WITHIN } else { ERRAND_WITHIN })
                .then_some(("the event is still waiting for a context that is not being served", None)),
        }
    }
}

/// A node that is more likely than this one to reach the shard. The choice varies with time, in case it is wrong.
fn another_copy(desk: &Desk<'_>, shard: ShardId) -> Option<CompactString> {
    let record = desk.directory.shard(shard)?;
    let others: Vec<_> =
        record.members.iter().filter(|&&node| node != desk.router.post.me.0 && node != record.leader).collect();
    let chosen = others.get((desk.now.0 >> 28) as usize % others.len().max(1))?;
    Some(desk.directory.node(**chosen)?.client_address.as_str().into())
}
