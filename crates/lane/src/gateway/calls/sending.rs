//! Sends open calls to their shards as their lines allow, and again when a route or a leader changes.

use loom_engine::{FromGateway, Predecessor, Request};
use loom_protocol::timing::Cause;
use loom_units::ShardId;
use slab::Slab;

use super::{Calls, Line, Open, request_id};
use crate::gateway::Desk;
use crate::packet::Letter;
use crate::router::Change;

impl Calls {
    pub(crate) fn handle_change(&mut self, desk: &mut Desk<'_>, shard: ShardId, change: Change) {
        let misdirected = self.open.iter().filter(|(_, open)| {
            let has_other_owner = || desk.router.routes.borrow().owner(open.request().home()) != Some(shard);
            open.sent.is_some_and(|(sent_to, _)| sent_to == shard) && (change == Change::Leader || has_other_owner())
        });
        let places = misdirected.map(|(place, _)| place).collect();
        self.send_all_again(desk, places, Cause::Election);
    }

    pub(super) fn send_again(&mut self, desk: &mut Desk<'_>, place: usize) {
        let open = &mut self.open[place];
        open.sent = None;
        if let Some(line) = self.lines.get(&open.line_key()) {
            let at = line.calls.partition_point(|&(seq, _)| seq < open.request().call.seq);
            dispatch(&mut self.open, desk, line, at);
        }
    }

    /// Sends the calls in these places again, each line's in order. They have had no response because of `cause`.
    pub(super) fn send_all_again(&mut self, desk: &mut Desk<'_>, places: Vec<usize>, cause: Cause) {
        let opens = places.into_iter().map(|place| (place, &self.open[place]));
        let mut places: Vec<_> = opens.map(|(place, open)| (open.arrived, open.request().call.seq, place)).collect();
        places.sort_unstable();
        for &(.., place) in &places {
            self.open[place].give_up_sending(desk, cause);
        }
        for (.., place) in places {
            if self.open[place].sent.is_none() {
                self.send_again(desk, place);
            }
        }
    }
}

impl Open {
    /// Whatever `cause` the caller sees, a shard that has been silent for most of the wait has no leader in reach.
    pub(super) fn give_up_sending(&mut self, desk: &Desk<'_>, cause: Cause) {
        if let Some((shard, sent)) = self.sent.take() {
            let cause =
                if desk.router.silent_for(desk.now, shard) >= (desk.now - sent) / 2 { Cause::Election } else { cause };
            self.clock.note_unanswered(desk.timing, cause, shard, desk.router.leader(shard));
        }
    }
}

/// Sends the line's calls from `from` on, as far as they are unsent and may leave.
pub(super) fn dispatch(table: &mut Slab<Open>, desk: &mut Desk<'_>, line: &Line, from: usize) {
    for (at, &(_, place)) in line.calls.iter().enumerate().skip(from) {
        let open = &table[place];
        let home = open.request().home();
        let Some(shard) = desk.router.routes.borrow().owner(home).filter(|_| open.sent.is_none()) else { return };
        let after = match at.checked_sub(1).map(|before| &table[line.calls[before].1]) {
            None => None,
            Some(before) if !open.bounced && before.sent.is_some_and(|(sent_to, _)| sent_to == shard) => {
                let before = before.request();
                Some(Predecessor { seq: before.call.seq, home: (before.home() != home).then(|| before.home().clone()) })
            }
            Some(_) => return,
        };
        let open = &mut table[place];
        let Some(mut request) = open.request.take() else { return };
        request.id = request_id::next_sending(request.id);
        request.after = after;
        open.clock.note_sent(desk.timing);
        (open.request, open.sent) = (Some(send(desk, shard, request)), Some((shard, desk.now)));
    }
}

/// Gives the request back, having copied it only if it stays on this lane.
fn send(desk: &mut Desk<'_>, shard: ShardId, request: Box<Request>) -> Box<Request> {
    let Some(peer) = desk.router.address(desk.now, shard, true, desk.directory) else { return request };
    if desk.router.post.is_me(peer) {
        desk.router.post.local.push_back(Letter::FromGateway(shard, FromGateway::Request(request.clone())));
        return request;
    }
    let letter = Letter::FromGateway(shard, FromGateway::Request(request));
    desk.router.post.send_away(peer, &letter);
    let Letter::FromGateway(_, FromGateway::Request(request)) = letter else { unreachable!("it was made just above") };
    request
}
