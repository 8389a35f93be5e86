//! Keeps a context's follow-ups in order when it changes owner.
//!
//! Those that are under way stay at the address from which they were sent. For each of their queues, the context's new address gets a
//! *marker*: a follow-up to the old address, which that answers once the context's follow-ups in the queue have ended. All that the
//! context sends later waits behind the marker. A marker that is left behind is waited for like any follow-up.
//!
//! A marker runs no handler and leaves no retry record, since its answer never changes once it has been given.

use std::collections::BTreeMap;

use loom_protocol::{Call, CallError, Encoding, ErrorCode, Outcome, Path, Payload};
use loom_units::Moment;
use serde::{Deserialize, Serialize};

use super::{FollowUps, MAX_DOUBLINGS, QueueId, resend_at};
use crate::addressee::Journey;
use crate::core::Core;
use crate::message::{ReplyTo, Response};
use crate::records::{
    AWAIT_BACKLOG, Damage, FollowUp, Pending, Record, Records, Redirect, Stored, Ties, queue_key, split_key,
};
use crate::state::layout::{EXISTS, FOLLOW_UP, Key};
use crate::state::{Kind, Slot, State, Usage};

/// For each receiver of a departing context's follow-ups: the address that has the last of them, and the leg in which the context sent it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Backlog(BTreeMap<Path, (Path, u64)>);

impl Backlog {
    /// Adds what the context at `slot`, whose journey this is, has under way or has sent in this event.
    pub(crate) fn take_in(&mut self, state: &mut State, slot: Slot, journey: Journey) {
        let page = &state.pages[slot];
        let stored = page.cells.scan(FOLLOW_UP).map(|(_, cell)| cell);
        let all = stored.chain(state.write_set.deferred(slot, Kind::Send).map(|effect| effect.value));
        for pending in all.filter_map(|cell| sent_on(cell, journey, &state.log.damage)) {
            let last = match &pending.redirect {
                Some(awaited) if pending.is_marker() => (awaited.to.clone(), awaited.journey.leg),
                _ => (page.path.clone(), journey.leg),
            };
            if self.0.get(&pending.follow_up.to).is_none_or(|(_, leg)| *leg < last.1) {
                self.0.insert(pending.follow_up.to, last);
            }
        }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.0.iter().map(|(to, (from, leg))| to.as_str().len() + from.as_str().len() + size_of_val(leg)).sum()
    }

    /// The markers for the address at which the context has arrived with this journey, each with its queue.
    pub(crate) fn markers(&self, arrived: Journey) -> impl Iterator<Item = (Key, Stored)> {
        self.0.iter().filter(move |(_, (_, leg))| *leg < arrived.leg).map(move |(to, (from, leg))| {
            let queue = queue_key(to);
            let args = Payload { encoding: Encoding::Binary, bytes: queue.to_vec() };
            let mut marker = Pending::new(FollowUp { to: to.clone(), method: AWAIT_BACKLOG.into(), args }, false);
            marker.redirect = Some(Redirect { to: from.clone(), journey: Journey { leg: *leg, ..arrived } });
            (queue, marker.tied(Ties::from_sender(Some(arrived))).to_cell())
        })
    }
}

/// The last cell of a queue, if it and the `new` one that is to follow it under `key` are markers of one context. The new one waits
/// for all that the old one does, and a context that goes to and fro would otherwise pile them up.
#[inline]
pub(super) fn superseded_marker(page: Records<'_>, key: &[u8], new: &[u8]) -> Option<Key> {
    let context_of =
        |cell| page.damage.read::<Pending>(Some(cell).filter(|it: &&[u8]| Pending::is_marker_in(it))?)?.ties.sender;
    let context = context_of(new)?;
    let (last, old) = page.last_before(key).filter(|(last, _)| last.starts_with(split_key(key).0))?;
    (context_of(old)? == context).then(|| last.into())
}

/// The follow-up in this cell, if it was sent on this leg of this journey.
fn sent_on(cell: &[u8], journey: Journey, damage: &Damage) -> Option<Pending> {
    damage.read::<Pending>(cell).filter(|it| it.ties.may_be_from(journey))
}

fn first_awaited(page: Records<'_>, queue: &[u8], journey: Journey) -> Option<Key> {
    page.scan(queue).find(|(_, cell)| sent_on(cell, journey, page.damage).is_some()).map(|(key, _)| key.into())
}

/// The markers that have not been answered, by the address and the cell that each waits for. Their senders keep asking, so one
/// is dropped at its deadline.
///
/// Many may wait for one cell, since a context leaves a marker at each address through which it passes. They go by their requests.
#[derive(Default)]
pub(super) struct Waiters(BTreeMap<(Path, Key), BTreeMap<u64, Waiter>>);

struct Waiter {
    journey: Journey,
    reply_to: ReplyTo,
    deadline: Moment,
}

impl Waiters {
    pub(super) fn time_out(&mut self, now: Moment) {
        self.0.retain(|_, waiters| {
            waiters.retain(|_, waiter| now < waiter.deadline);
            !waiters.is_empty()
        });
    }

    /// The follow-up in the cell `key` has just been removed.
    #[inline]
    pub(super) fn note_end(&mut self, core: &mut Core, slot: Slot, key: &[u8]) {
        if !self.0.is_empty()
            && let Some(waiters) = self.0.remove(&(core.state.pages[slot].path.clone(), key.into()))
        {
            for Waiter { journey, reply_to, .. } in waiters.into_values() {
                self.answer_or_wait(core, slot, split_key(key).0, journey, reply_to);
            }
        }
    }

    /// Returns whether it has answered.
    fn answer_or_wait(&mut self, core: &mut Core, slot: Slot, queue: &[u8], journey: Journey, to: ReplyTo) -> bool {
        let page = &core.state.pages[slot];
        if let Some(key) = first_awaited(core.state.records(slot), queue, journey) {
            let waiter = Waiter { journey, reply_to: to, deadline: resend_at(core, MAX_DOUBLINGS) };
            self.0.entry((page.path.clone(), key)).or_default().insert(to.request.0, waiter);
            return false;
        }
        let outcome = Outcome::Ok(core.state.tick(), Payload::empty_object(Encoding::Binary));
        core.outbox.respond_after_commit(to, Response::Done(outcome));
        true
    }
}

impl FollowUps {
    /// Removes the [superseded](superseded_marker) markers. That changes counts, so the event's own writes must have been logged.
    #[inline]
    pub(in crate::background) fn drop_superseded(&mut self, core: &mut Core) {
        while let Some((slot, marker)) = self.superseded.pop() {
            self.remove(core, slot, &marker);
            let (id, seq) = (QueueId::of_cell(&core.state.pages[slot].path, &marker), split_key(&marker).1);
            if let Some(sent) = self.queues.get_mut(&id).and_then(|it| it.sent.pop_back_if(|sent| sent.seq == seq)) {
                self.in_flight.remove(sent.request);
            }
        }
    }

    /// A marker has come to the address that its context has left.
    #[cold]
    pub(crate) fn handle_marker(&mut self, core: &mut Core, reply_to: ReplyTo, call: &Call) {
        let Some(journey) = Journey::from_client_name(&call.client) else { return };
        // The event that took the context away may have sent more, and not have been resolved on this shard yet.
        let slot = core.state.open_unless_frozen(&call.to);
        let response =
            match slot.filter(|&it| core.state.pages[it].locks.conflicting(EXISTS, Usage::Read).next().is_none()) {
                Some(slot) if self.waiters.answer_or_wait(core, slot, &call.args.bytes, journey, reply_to) => return,
                Some(_) => Response::OutOfOrder,
                None if core.state.map.owns(&call.to) => {
                    Response::Done(CallError::new(ErrorCode::Unavailable, "the address is busy").into())
                }
                None => Response::NotOwner(core.state.redirect(&call.to).cloned().map(Box::new)),
            };
        core.outbox.respond(reply_to, response);
    }
}
