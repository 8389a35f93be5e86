//! Acts on the shards' responses. They are taken in batches, since their calls have left the cache while they waited.

use loom_engine::{Purpose, RequestId, Response, is_denial};
use loom_pages::prefetch;
use loom_protocol::{ErrorCode, Outcome};
use loom_units::{Moment, ShardId};

use super::{Calls, Source, request_id};
use crate::gateway::client_outbox::ClientOutbox;
use crate::gateway::uplink::Uplink;
use crate::timing::ExplanationNumber;

const BATCH: usize = 32;

type Received = (RequestId, Response, Option<ExplanationNumber>);

/// Responses of one shard.
#[derive(Default)]
pub(super) struct Responses {
    from: Option<ShardId>,
    batch: Vec<Received>,
}

impl Calls {
    /// Adds a response to the batch. [`Self::handle_responses`] must follow before any other input.
    #[inline(always)]
    pub(in crate::gateway) fn add_response(
        &mut self,
        uplink: &mut Uplink<'_>,
        clients: &mut ClientOutbox,
        from: ShardId,
        id: RequestId,
        response: Response,
    ) {
        if self.responses.batch.len() == BATCH || self.responses.from != Some(from) {
            self.handle_responses(uplink, clients);
            self.responses.from = Some(from);
        }
        self.open.prefetch(request_id::slot(id));
        self.responses.batch.push((id, response, self.times.explanation()));
    }

    pub(in crate::gateway) fn handle_responses(&mut self, uplink: &mut Uplink<'_>, clients: &mut ClientOutbox) {
        let Some(from) = self.responses.from.take() else { return };
        let mut batch = std::mem::take(&mut self.responses.batch);
        self.prefetch_calls(&batch);
        let source = Source::leader_of(uplink, from);
        let (mut outcomes, mut first_sent) = (0, Moment::NEVER);
        for (id, response, explanation) in batch.drain(..) {
            // The call may have ended already, by another response or by a timeout.
            let Some(slot) = self.open.slot_of(id) else { continue };
            let (client, call) = (self.open[slot].client(), &mut self.open[slot]);
            // An event's outcome is the same whichever sending it answers. All else is only true of that sending.
            let is_outcome = matches!(response, Response::Done(Outcome::Ok(..) | Outcome::Rejected(..)));
            if !((is_outcome && !call.is_query()) || call.awaits(id)) {
                continue;
            }
            call.clock().note_response(explanation);
            if self.open.note_response(uplink.now(), slot, id) {
                self.next_look = uplink.now();
            }
            let call = &self.open[slot];
            let is_early = call.is_query() && self.table[client].pipeline.has_query_before(call.seq(), &self.open);
            let response = if is_outcome && is_early { Response::OutOfOrder } else { response };
            if is_outcome && !is_early {
                (outcomes, first_sent) = (outcomes + 1, first_sent.min(call.sent_at().unwrap_or(Moment::NEVER)));
            }
            match response {
                Response::Done(outcome @ Outcome::Ok(..)) if !call.is_rival() => {
                    self.succeed(uplink, clients, slot, outcome, &source);
                }
                response => self.handle_response(uplink, clients, (from, &source), slot, response),
            }
            self.table.settle(client);
        }
        self.direct += if source.via.is_none() && source.lane.is_none() { outcomes } else { 0 };
        self.slowest_answer = self.slowest_answer.max(uplink.now() - first_sent);
        self.responses.batch = batch;
    }

    /// Each pass fetches what the one before has led to: the calls' clients, and then those clients' next calls.
    fn prefetch_calls(&self, batch: &[Received]) {
        let (mut clients, mut count) = ([0; BATCH], 0);
        for (id, response, _) in batch {
            if let Response::Done(Outcome::Ok(_, result)) = response {
                result.bytes.first().into_iter().for_each(prefetch);
            }
            if let Some(call) = self.open.get(request_id::slot(*id)) {
                self.table.prefetch(call.client());
                (clients[count], count) = (call.client(), count + 1);
            }
        }
        for client in clients[..count].iter().map(|&client| &self.table[client]) {
            let (second, held) = client.pipeline.next_slots();
            match second {
                Some(slot) => self.open.prefetch(slot),
                None => self.table.prefetch_index_of(client),
            }
            held.into_iter().for_each(|slot| prefetch(self.open[slot].request()));
        }
    }

    /// Takes any response but a result.
    #[inline(never)]
    fn handle_response(
        &mut self,
        uplink: &mut Uplink<'_>,
        clients: &mut ClientOutbox,
        (from, source): (ShardId, &Source),
        slot: usize,
        response: Response,
    ) {
        let (call, is_redirect) = (&mut self.open[slot], matches!(response, Response::NotOwner(_)));
        match response {
            Response::Done(Outcome::Error(error))
                if call.request().purpose == Purpose::Unadmitted && is_denial(&error) && !uplink.is_root(from) =>
            {
                call.note_denial(error);
            }
            // Its only sending has come to nothing. An `ack` may end the overload at once, so the gateway adds no pause.
            Response::Done(Outcome::Error(error))
                if error.code == ErrorCode::Overloaded && call.request().number.is_some() =>
            {
                call.note_turned_away(false);
                call.overload = Some(error);
                self.table[call.client()].pipeline.note_declined(call.seq(), uplink.now());
            }
            Response::Done(outcome) => return self.finish(uplink, clients, slot, outcome, source),
            Response::NotOwner(hint) => {
                uplink.correct_route(from, call.request().home(), hint.map(|hint| *hint));
                uplink.fetch_map(from);
                call.note_redirect();
            }
            Response::OutOfOrder | Response::Postponed(_) => call.note_out_of_order(),
            Response::Misnumbered(highest) => {
                call.note_turned_away(true);
                self.open.number_sendings_above(highest);
                // The leader's answer tells its term.
                uplink.fetch_map(from);
            }
            Response::Declined(pause) => {
                call.note_turned_away(false);
                let pause_ends = uplink.now() + pause.min(self.timeouts.longest_pause());
                self.table[call.client()].pipeline.note_declined(call.seq(), pause_ends);
            }
        }
        let call = &mut self.open[slot];
        call.note_back(uplink.timing(), &self.times);
        if is_redirect && call.waits_for_look() {
            return self.redirected.push(call.request().id);
        }
        self.send(uplink, clients, slot);
    }
}
