//! Vouches for the visits of this lane's clients, at the shards that own their contexts.
//!
//! A client keeps a visit by subscribing to its address. Such a subscription has no outputs, and ends when the visit does. The lane
//! has one [roll](RollCall) for each shard, so visits that just go on cost one small message a second for all of them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use loom_engine::{Absence, FromGateway, RollAnswer, RollCall};
use loom_protocol::{CallError, Caller, ErrorCode, NodeMessage, Path, visit};
use loom_units::{HashMap, Moment, Random, ShardId};
use smallvec::SmallVec;

use super::client_outbox::ClientOutbox;
use super::uplink::Uplink;
use crate::ConnectionId;

const RENEW_EVERY: Duration = Duration::from_secs(1);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(300);
/// The wait after a shard has turned a visit away. Two shards point at each other until a move has ended.
const PAUSE: Duration = Duration::from_millis(20);
/// A client that takes a visit to another connection has at least this long for it, however short the grace.
const HANDOVER: Duration = Duration::from_secs(1);
const PLACED_PER_TURN: usize = 1024;

pub(super) struct Visits {
    /// By their addresses. Each has a connection, and is on its shard's roll or among the `unplaced`.
    visits: HashMap<Path, Visit>,
    by_connection: HashMap<ConnectionId, BTreeSet<Path>>,
    rolls: BTreeMap<ShardId, Roll>,
    /// Each with the moment from which its shard may be looked up.
    unplaced: VecDeque<(Moment, Path)>,
    /// The subscriptions that have been given up and still count, each until its moment, once that is set.
    leaving: BTreeMap<(ConnectionId, Path), Option<Moment>>,
    due: Moment,
    random: Random,
}

#[derive(Default)]
struct Visit {
    /// A client that reconnects may have two for a while.
    connections: SmallVec<[ConnectionId; 1]>,
    shard: Option<ShardId>,
}

#[derive(Default)]
struct Roll {
    id: u64,
    last_number: u64,
    visits: BTreeSet<Path>,
    /// The visits whose latest change has not been sent.
    changed: BTreeSet<Path>,
    /// The call that is out, and since when.
    unanswered: Option<(RollCall, Moment)>,
    send_at: Moment,
    /// Whether its shard has been found out of reach since its last answer.
    was_cut_off: bool,
}

impl Visits {
    pub(super) fn new(random: Random) -> Self {
        let (visits, by_connection, rolls, unplaced, leaving) = Default::default();
        Self { visits, by_connection, rolls, unplaced, leaving, due: Moment::NEVER, random }
    }

    /// How many visits the connection keeps, apart from any at `address`.
    pub(super) fn count_of(&self, connection: ConnectionId, address: Option<&Path>) -> usize {
        let others = |all: &BTreeSet<Path>| all.len() - usize::from(address.is_some_and(|it| all.contains(it)));
        self.by_connection.get(&connection).map_or(0, others)
    }

    pub(super) fn connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.by_connection.iter().filter(|(_, all)| !all.is_empty()).map(|(&connection, _)| connection)
    }

    /// Confirms at once. If the visit turns out to be over, the subscription ends.
    pub(super) fn subscribe(
        &mut self,
        clients: &mut ClientOutbox,
        connection: ConnectionId,
        caller: &Caller,
        address: Path,
    ) {
        if !visit::ticket_at(&address).is_some_and(|ticket| visit::is_held_by(ticket, caller)) {
            let error = CallError::new(ErrorCode::Forbidden, "only the caller who began a visit may keep it");
            return clients.send(connection, NodeMessage::Error { context: Some(address), error });
        }
        let confirmation = NodeMessage::Subscribed { context: address.clone(), next: 1, incarnation: 0, cluster: None };
        clients.send(connection, confirmation);
        self.leaving.remove(&(connection, address.clone()));
        self.adopt(connection, [address]);
    }

    pub(super) fn adopt(&mut self, connection: ConnectionId, addresses: impl IntoIterator<Item = Path>) {
        for address in addresses {
            if self.by_connection.entry(connection).or_default().insert(address.clone()) {
                self.visits.entry(address.clone()).or_default().connections.push(connection);
                self.unplaced.push_front((Moment(0), address));
                self.due = Moment(0);
            }
        }
    }

    pub(super) fn unsubscribe(&mut self, connection: ConnectionId, address: &Path) {
        let is_kept = self.by_connection.get(&connection).is_some_and(|all| all.contains(address));
        if is_kept && visit::grace_of(visit::ticket_at(address).unwrap_or_default()) < HANDOVER {
            self.leaving.entry((connection, address.clone())).or_default();
            self.due = Moment(0);
        } else {
            self.remove(connection, address);
        }
    }

    /// Ends the subscriptions whose time for a handover is over. Returns when the next one's is.
    fn end_handovers(&mut self, now: Moment) -> Moment {
        let over = self.leaving.extract_if(.., |_, until| *until.get_or_insert(now + HANDOVER) <= now);
        for ((connection, address), _) in Vec::from_iter(over) {
            self.remove(connection, &address);
        }
        self.leaving.values().flatten().copied().fold(Moment::NEVER, Moment::min)
    }

    fn remove(&mut self, connection: ConnectionId, address: &Path) {
        if self.by_connection.get_mut(&connection).is_some_and(|all| all.remove(address)) {
            self.drop_connection(connection, address);
        }
    }

    /// Takes away all the visits of a connection that has closed, or that goes to another lane.
    pub(super) fn release(&mut self, connection: ConnectionId) -> BTreeSet<Path> {
        let mut addresses = self.by_connection.remove(&connection).unwrap_or_default();
        addresses.iter().for_each(|address| self.drop_connection(connection, address));
        addresses.retain(|address| self.leaving.remove(&(connection, address.clone())).is_none());
        addresses
    }

    pub(super) fn revoke(&mut self, clients: &mut ClientOutbox, connection: ConnectionId, error: &CallError) {
        for context in self.release(connection) {
            clients.send(connection, NodeMessage::Ended { context, error: error.clone() });
        }
    }

    fn drop_connection(&mut self, connection: ConnectionId, address: &Path) {
        let visit = self.visits.get_mut(address).expect("a connection's visit is known");
        visit.connections.retain(|other| *other != connection);
        if visit.connections.is_empty()
            && let Some(Visit { shard: Some(shard), .. }) = self.visits.remove(address)
        {
            self.rolls.get_mut(&shard).expect("a placed visit is on a roll").change(address.clone(), false);
            self.due = Moment(0);
        }
    }

    pub(super) fn handle_answer(
        &mut self,
        uplink: &mut Uplink<'_>,
        clients: &mut ClientOutbox,
        (shard, id): (ShardId, u64),
        answer: RollAnswer,
    ) {
        let now = uplink.now();
        let Some(roll) = self.rolls.get_mut(&shard).filter(|roll| roll.id == id) else { return };
        match answer {
            RollAnswer::HasNews => roll.send_at = now,
            RollAnswer::Unknown => {
                let visits = std::mem::take(&mut roll.visits);
                self.rolls.remove(&shard);
                visits.into_iter().for_each(|address| self.displace(address, now));
            }
            RollAnswer::Heard(number, struck) => {
                if roll.unanswered.take_if(|(call, _)| call.number == number).is_none() {
                    return;
                }
                roll.was_cut_off = false;
                for (address, _) in &struck {
                    roll.visits.remove(address);
                    roll.changed.remove(address);
                }
                roll.send_at = if struck.is_empty() && roll.changed.is_empty() { next_renewal(now) } else { now };
                struck.into_iter().for_each(|(address, why)| self.handle_absence(uplink, clients, shard, address, why));
            }
        }
        self.due = self.due.min(self.rolls.get(&shard).map_or(now, |roll| roll.send_at));
    }

    fn handle_absence(
        &mut self,
        uplink: &mut Uplink<'_>,
        clients: &mut ClientOutbox,
        shard: ShardId,
        address: Path,
        why: Absence,
    ) {
        if self.visits.get(&address).is_none_or(|visit| visit.shard != Some(shard)) {
            return;
        }
        if let Absence::Elsewhere(hint) = why {
            uplink.correct_route(shard, &address, hint);
            return self.displace(address, uplink.now() + PAUSE);
        }
        let error = CallError::new(ErrorCode::NoSuchContext, "the visit has ended, or its context has changed owner");
        for connection in self.visits.remove(&address).into_iter().flat_map(|visit| visit.connections) {
            self.by_connection.get_mut(&connection).expect("a visit is listed under its connections").remove(&address);
            clients.send(connection, NodeMessage::Ended { context: address.clone(), error: error.clone() });
        }
    }

    fn displace(&mut self, address: Path, until: Moment) {
        self.visits.get_mut(&address).expect("a visit on a roll is known").shard = None;
        self.unplaced.push_back((until, address));
    }

    /// What was sent to `shard` may have gone to the wrong node.
    pub(super) fn handle_change(&mut self, now: Moment, shard: ShardId) {
        if let Some(roll) = self.rolls.get_mut(&shard) {
            (roll.send_at, self.due) = (now, now);
        }
    }

    /// Sends the calls that are due, and returns when to look again.
    #[inline]
    pub(super) fn poll(&mut self, uplink: &mut Uplink<'_>, clients: &mut ClientOutbox) -> Moment {
        if uplink.now() >= self.due {
            let next_handover = self.end_handovers(uplink.now());
            self.place_some(uplink);
            self.call_rolls(uplink, clients);
            self.due = self.due.min(next_handover);
        }
        self.due.max(uplink.now())
    }

    fn place_some(&mut self, uplink: &Uplink<'_>) {
        for _ in 0..PLACED_PER_TURN {
            let Some((_, address)) = self.unplaced.pop_front_if(|(from, _)| *from <= uplink.now()) else { return };
            let Some(visit) = self.visits.get_mut(&address).filter(|visit| visit.shard.is_none()) else { continue };
            visit.shard = uplink.owner(&address);
            let Some(shard) = visit.shard else {
                self.unplaced.push_back((uplink.now() + PAUSE, address));
                continue;
            };
            let new_roll = || Roll { id: self.random.next_u64(), ..Roll::default() };
            self.rolls.entry(shard).or_insert_with(new_roll).change(address, true);
        }
    }

    fn call_rolls(&mut self, uplink: &mut Uplink<'_>, clients: &mut ClientOutbox) {
        let (now, mut strays) = (uplink.now(), Vec::new());
        self.rolls.retain(|_, roll| !roll.is_spent(now));
        for (&shard, roll) in self.rolls.iter_mut().filter(|(_, roll)| roll.send_at <= now) {
            // The clients must be elsewhere before the lease is over, since a grace may be nothing.
            let is_cut_off = roll.unanswered.is_some() && !roll.was_cut_off && uplink.is_cut_off_from(shard);
            roll.was_cut_off |= is_cut_off;
            if let Some((_, since)) = &mut roll.unanswered
                && (is_cut_off || now - *since > RollCall::LEASE)
            {
                *since = now;
                // A silent shard sends nobody on. And it may be this node that is cut off, so its clients are to try another.
                for address in roll.visits.clone() {
                    if uplink.owner(&address) == Some(shard) {
                        self.visits[&address].connections.iter().for_each(|&connection| clients.close(connection));
                    } else {
                        roll.change(address.clone(), false);
                        strays.push(address);
                    }
                }
            }
            uplink.send(shard, FromGateway::Roll(Box::new(roll.next_call(now))));
        }
        strays.into_iter().for_each(|address| self.displace(address, now));
        let placing = self.unplaced.front().map_or(Moment::NEVER, |(from, _)| *from);
        self.due = self.rolls.values().map(|roll| roll.send_at).fold(placing, Moment::min);
    }
}

/// All of a lane's rolls are renewed together, so that those for one node share a packet.
fn next_renewal(now: Moment) -> Moment {
    Moment((now.0 + 1).next_multiple_of(RENEW_EVERY.as_nanos() as u64))
}

impl Roll {
    fn change(&mut self, address: Path, is_present: bool) {
        let is_news = if is_present { self.visits.insert(address.clone()) } else { self.visits.remove(&address) };
        assert!(is_news, "a visit is on the roll of its shard, and on no other");
        self.changed.insert(address);
        if self.unanswered.is_none() {
            self.send_at = Moment(0);
        }
    }

    /// Whether it is empty, and its shard knows that or has dropped it.
    fn is_spent(&self, now: Moment) -> bool {
        let is_known = |(_, since): &(RollCall, Moment)| now - *since > RollCall::LEASE;
        self.visits.is_empty() && self.unanswered.as_ref().map_or(self.changed.is_empty(), is_known)
    }

    fn next_call(&mut self, now: Moment) -> RollCall {
        self.send_at = now + ASK_AGAIN_AFTER;
        let (call, _) = self.unanswered.get_or_insert_with(|| {
            self.last_number += 1;
            let changed = std::iter::from_fn(|| self.changed.pop_first()).take(RollCall::MAX_VISITS);
            let changes = changed.map(|address| (address.clone(), self.visits.contains(&address))).collect();
            (RollCall { roll: self.id, number: self.last_number, changes }, now)
        });
        call.clone()
    }
}
