//! Sends a shard's calls again after a [`Change`], a part in each turn.
//!
//! A new leader has none of them, and new routes lead some elsewhere. After a change of link it is not known whether any were lost.
//! Links change most when a node is slow, and copies of its whole backlog would make it slower. So only the oldest few go at once.
//! The others follow if a copy is answered before its original, or if the leader is heard and yet answers none of them.

use loom_protocol::timing::Cause;
use loom_units::ShardId;

use super::destinations::{Arrears, Sort, Suspicion};
use super::open::OpenCall;
use super::ring::Place;
use super::{CALLS_PER_TURN, Calls, LOOK_EVERY};
use crate::gateway::client_outbox::ClientOutbox;
use crate::gateway::uplink::Uplink;
use crate::network::router::Change;

/// So many of a shard's calls are sent again at once on a new link.
pub(super) const FIRST_COPIES: usize = 32;

impl Calls {
    /// What was sent to `shard` may not be answered.
    pub(in crate::gateway) fn handle_change(
        &mut self,
        uplink: &mut Uplink<'_>,
        clients: &mut ClientOutbox,
        shard: ShardId,
        change: Change,
    ) {
        if change == Change::Leader {
            self.windows.forget_shard(shard);
        }
        for sort in Sort::ALL {
            let Some(number) = self.open.destinations.find(shard, sort) else { continue };
            let destination = &mut self.open.destinations[number];
            let all = destination.sendings.places();
            match change {
                Change::Leader => destination.arrears = Arrears { lost: all, ..Arrears::default() },
                Change::Routes => destination.arrears.to_route = all,
                Change::Link => self.suspect_sendings(uplink, clients, number),
            }
            self.pay_arrears(uplink, clients, number);
        }
    }

    /// What has been sent to this destination may have been lost on the way, or its responses.
    pub(super) fn suspect_sendings(&mut self, uplink: &mut Uplink<'_>, clients: &mut ClientOutbox, number: usize) {
        let destination = &mut self.open.destinations[number];
        let mut all = destination.sendings.places();
        let oldest = destination.sendings.next_part(&mut all, FIRST_COPIES);
        let copies_end = all.end + oldest.len() as Place;
        destination.arrears.suspicion = Some(Suspicion { end: all.end, copies_end, since: uplink.now() });
        self.repeat_sendings(uplink, clients, oldest);
    }

    /// Takes the suspected sendings for lost, if the leader has spoken since the last of them was answered.
    pub(super) fn review_suspicion(&mut self, uplink: &Uplink<'_>, number: usize) {
        let destination = &mut self.open.destinations[number];
        destination.sendings.trim();
        let (silence, start) = (uplink.silent_for(destination.shard), destination.sendings.places().start);
        let patience = self.slowest_answer.min(self.timeouts.queue_limit()).max(LOOK_EVERY);
        let is_settled = |it: &mut Suspicion| it.end <= start || uplink.now() - it.since >= silence + patience;
        if let Some(Suspicion { end, .. }) = destination.arrears.suspicion.take_if(is_settled) {
            destination.arrears.lost = start..end;
        }
    }

    /// Does as much of that as the turn has room for, and has the next one go on.
    pub(super) fn pay_arrears(&mut self, uplink: &mut Uplink<'_>, clients: &mut ClientOutbox, number: usize) {
        let destination = &mut self.open.destinations[number];
        if !destination.arrears.is_due() {
            return;
        }
        let (shard, sendings, arrears) = (destination.shard, &destination.sendings, &mut destination.arrears);
        let mut part = sendings.next_part(&mut arrears.lost, self.calls_left);
        self.calls_left -= part.len();
        // The lost ones are routed afresh anyway.
        arrears.to_route.start = arrears.to_route.start.max(arrears.lost.end);
        let mut to_route = sendings.next_part(&mut arrears.to_route, self.calls_left);
        self.calls_left -= to_route.len();
        if arrears.is_due() {
            self.next_look = uplink.now();
        }
        to_route.retain(|&(_, slot)| uplink.shard_for(self.open[slot].request()) != Some(shard));
        part.append(&mut to_route);
        self.repeat_sendings(uplink, clients, part);
    }

    fn repeat_sendings(&mut self, uplink: &mut Uplink<'_>, clients: &mut ClientOutbox, part: Vec<(Place, usize)>) {
        let slots = part.into_iter().map(|(_, slot)| slot).filter(|&slot| self.open[slot].sent_to().is_some());
        self.send_all_again(uplink, clients, slots.collect());
    }

    /// Sends on the calls that have had too many redirects to follow the last at once.
    pub(super) fn follow_redirects(&mut self, uplink: &mut Uplink<'_>, clients: &mut ClientOutbox) {
        let part = self.redirected.drain(..self.redirected.len().min(CALLS_PER_TURN));
        let unsent = part.filter_map(|id| self.open.slot_of(id)).filter(|&slot| self.open[slot].sent_to().is_none());
        let unsent = unsent.collect();
        self.send_all_again(uplink, clients, unsent);
    }

    /// Sends the calls in these slots again, each pipeline's in order.
    pub(super) fn send_all_again(
        &mut self,
        uplink: &mut Uplink<'_>,
        clients: &mut ClientOutbox,
        mut slots: Vec<usize>,
    ) {
        slots.sort_by_cached_key(|&slot| (self.open[slot].arrived(), self.open[slot].seq(), slot));
        for &slot in &slots {
            self.open[slot].give_up_sending(uplink, Cause::Election);
        }
        for slot in slots {
            // It may just have left behind its predecessor, or have been refused with that.
            if let Some(client) = self.open.get(slot).filter(|call| call.sent_to().is_none()).map(OpenCall::client) {
                self.send(uplink, clients, slot);
                self.table.settle(client);
            }
        }
    }
}
