//! Gives up the calls that have waited too long: those of a silent shard, and the oldest of all.
//!
//! A refusal tells a client that this node may be cut off, so the first comes soon. Further ones tell it nothing, and in a general
//! outage they would be most of what the cluster does. So a call that comes again after a second of tries is *held* for about its age,
//! and its refusal has a window of one call. That costs no time, since a held call is sent again as soon as its shard is heard.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use compact_str::CompactString;
use loom_protocol::timing::Cause;
use loom_protocol::{CallError, ErrorCode, Overload};

use super::destinations::{Outage, Sort};
use super::open::OpenCall;
use super::{Calls, Source};
use crate::gateway::client_outbox::ClientOutbox;
use crate::gateway::uplink::Uplink;

/// A move of much state takes long, and its operator is waiting for just that.
const ADMIN_ANSWER_WITHIN: Duration = Duration::from_secs(60);

impl Calls {
    /// Follows the silence of a destination's shard.
    pub(super) fn review_silence(&mut self, uplink: &mut Uplink<'_>, clients: &mut ClientOutbox, number: usize) {
        let least_wait = self.least_wait(uplink, number);
        let destination = &mut self.open.destinations[number];
        let Some(least_wait) = least_wait else {
            // No new leader or link may tell that what was sent meanwhile has been dropped.
            if destination.outage.take().is_some_and(|outage| outage.has_held_calls) {
                self.suspect_sendings(uplink, clients, number);
            }
            return;
        };
        let mut outage = match destination.outage.take() {
            Some(outage) if outage.least_wait == least_wait => outage,
            earlier => {
                let has_held_calls = earlier.is_some_and(|it| it.has_held_calls);
                Outage { least_wait, unseen: 0, due: BinaryHeap::new(), has_held_calls }
            }
        };
        let shard = destination.shard;
        self.plan_refusals(number, &mut outage);
        let mut via = None;
        while self.calls_left > 0
            && let Some(&Reverse((_, place))) = outage.due.peek().filter(|first| first.0.0 < uplink.now())
        {
            outage.due.pop();
            self.calls_left -= 1;
            let Some(slot) = self.open.destinations[number].sendings.get(place) else { continue };
            if self.open[slot].sent_to().is_some() {
                let via = via.get_or_insert_with(|| uplink.via_another_replica(shard)).clone();
                self.table[self.open[slot].client()].pipeline.note_unserved(self.open[slot].arrived());
                self.give_up(uplink, clients, slot, "this node can't reach a leader among the context's replicas", via);
            }
        }
        if self.open.destinations[number].sendings.trim().is_some() {
            uplink.keep_searching(shard);
        }
        self.open.destinations[number].outage = Some(outage);
    }

    /// How long the destination's calls wait before their clients should try another node, unless its shard is being heard.
    fn least_wait(&self, uplink: &Uplink<'_>, number: usize) -> Option<Duration> {
        let (destination, max_silence) = (&self.open.destinations[number], self.timeouts.leader_silence());
        if destination.sort == Sort::Event && uplink.is_out_of_reach(destination.shard) {
            // A leader on this node has the call, and commits it as soon as its followers answer again.
            let may_yet_commit = uplink.leader(destination.shard) == Some(uplink.node());
            return Some(if may_yet_commit { 4 * self.timeouts.queue_target() } else { Duration::ZERO });
        }
        (uplink.silent_for(destination.shard) > max_silence).then_some(max_silence)
    }

    fn plan_refusals(&mut self, number: usize, outage: &mut Outage) {
        let sendings = &self.open.destinations[number].sendings;
        let mut unseen = outage.unseen..sendings.places().end;
        for (place, slot) in sendings.next_part(&mut unseen, self.calls_left) {
            let (call, hold) = (&self.open[slot], self.hold_of(&self.open[slot]));
            outage.has_held_calls |= !hold.is_zero();
            outage.due.push(Reverse((call.arrived() + outage.least_wait.max(hold), place)));
            self.calls_left -= 1;
        }
        outage.unseen = unseen.start;
    }

    /// For how long from its coming a call is not refused.
    ///
    /// A client leaves a node at the first error after its patience has run out, or soon after, once it has dialled another. That
    /// must take no longer for the holding, so the holds end at that moment, and then grow afresh.
    fn hold_of(&self, call: &OpenCall) -> Duration {
        let Some(since) = self.table[call.client()].pipeline.unserved_since() else { return Duration::ZERO };
        let (unserved, patience) = (call.arrived() - since, self.timeouts.client_patience());
        let tried_for = Some(call.age_on_arrival().max(unserved)).filter(|&it| it >= self.timeouts.long_tried());
        tried_for.unwrap_or_default().min(unserved.abs_diff(patience)).min(self.timeouts.longest_hold())
    }

    /// Gives up the calls that have reached their timeouts.
    pub(super) fn time_out(&mut self, uplink: &mut Uplink<'_>, clients: &mut ClientOutbox) {
        for (sort, timeout) in [(Sort::Event, self.timeouts.gateway_wait()), (Sort::Admin, ADMIN_ANSWER_WITHIN)] {
            while self.calls_left > 0
                && let Some(slot) =
                    self.open.oldest(sort).filter(|&it| uplink.now() > self.open[it].arrived() + timeout)
            {
                self.calls_left -= 1;
                let why = "the event is still waiting for a context that is not being served";
                self.give_up(uplink, clients, slot, why, None);
            }
        }
    }

    /// Answers a call with a retryable error, and perhaps with a node to try instead.
    fn give_up(
        &mut self,
        uplink: &mut Uplink<'_>,
        clients: &mut ClientOutbox,
        slot: usize,
        why: &str,
        via: Option<CompactString>,
    ) {
        let call = &self.open[slot];
        let (client, home) = (call.client(), call.request().home());
        // While answers come but take seconds, another node would do no better, and would add a hop to the load.
        let is_overloaded = via.is_none()
            && (self.slowest_answer > self.timeouts.queue_limit()
                || uplink.owner(home).is_some_and(|shard| self.windows.is_narrow(shard, home.as_str())));
        let (error, cause) = if is_overloaded {
            let reason = Overload::Queue { pause: self.timeouts.queue_target(), is_untaken: call.is_untaken() };
            (reason.error(self.timeouts), Cause::Overloaded)
        } else {
            (CallError::new(ErrorCode::Unavailable, why), Cause::Unknown)
        };
        self.open[slot].give_up_sending(uplink, cause);
        self.finish(uplink, clients, slot, error.into(), &Source { via, ..Source::default() });
        self.table.settle(client);
    }
}
