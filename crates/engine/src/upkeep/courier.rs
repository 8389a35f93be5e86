//! Delivers follow-up events.
//!
//! A follow-up is a cell in its sender's outbox, in one *line* for each receiver. The sender is then a client like
//! any other: the cell's key gives the `seq`, retry records make it apply once, and each names the one before it. The
//! cell is removed when the outcome is known, which for a rejection is in the event that tells the sender.
//!
//! A follow-up whose receiver has changed owner is [redirected](super::forwarding). Its cell keeps its place, and notes
//! where it goes next. Only cells that go to the same place are in flight together, from the first on, and a receiver
//! runs none whose predecessor it has redirected. So none is applied before all earlier ones have their final outcomes.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use compact_str::CompactString;
use loom_pages::Write;
use loom_protocol::{Call, Caller, Encoding, Outcome, Path, Payload, Role};
use loom_units::{HashMap, Moment, ShardId, stable_hash};
use serde::{Deserialize, Serialize};

use super::dead_letters::unreadable;
use super::{Hint, Redirect};
use crate::events::{Origin, records};
use crate::state::Slot;
use crate::state::layout::{DORMANT, Key, OUTBOX, OUTBOX_COUNT, decode, encode, join, read_counter, write_counter};
use crate::{Address, Damaged, Engine, Message, Predecessor, Purpose, Release, Request, Response, Undelivered};

/// Follow-ups in flight on one line.
const WINDOW: usize = 128;
const RESEND_AFTER: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_millis(10);

#[derive(Serialize, Deserialize)]
pub(crate) struct FollowUp {
    pub(crate) to: Path,
    pub(crate) method: String,
    pub(crate) args: Payload,
}

/// What an outbox cell holds.
#[derive(Serialize, Deserialize)]
pub(super) struct Pending {
    pub(super) follow_up: FollowUp,
    pub(super) redirect: Option<Redirect>,
}

impl Pending {
    /// A cell ends after the follow-up until that is redirected.
    pub(super) fn decode(cell: &[u8]) -> Result<Self, Damaged> {
        let (follow_up, rest) = postcard::take_from_bytes(cell).map_err(|_| Damaged)?;
        Ok(Self { follow_up, redirect: if rest.is_empty() { None } else { Some(decode(rest)?) } })
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        match &self.redirect {
            Some(redirect) => encode(&(&self.follow_up, redirect)).into_vec(),
            None => encode(&self.follow_up).into_vec(),
        }
    }

    fn original_destination(&self) -> Destination {
        Destination { address: self.follow_up.to.clone(), client: CompactString::default() }
    }

    fn destination(&self, queue: &[u8]) -> Destination {
        match &self.redirect {
            Some(Redirect { to, journey }) => {
                Destination { address: to.clone(), client: journey.client_name(queue).into() }
            }
            None => self.original_destination(),
        }
    }
}

/// Where a follow-up is sent, and the client's name under which its outcome is recorded there.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Destination {
    address: Path,
    client: CompactString,
}

/// What the keys of one line's cells start with. Their `seq` follows.
///
/// Clients choose paths, so two receivers may share a key. They then only wait for each other, since each cell names
/// its own receiver.
pub(crate) fn line_key(receiver: &Path) -> Key {
    join(&[OUTBOX, &stable_hash(receiver.as_str().as_bytes()).to_be_bytes()])
}

pub(super) fn split_key(cell: &[u8]) -> (&[u8], u64) {
    cell.split_last_chunk().map_or((cell, 0), |(line, seq)| (line, u64::from_be_bytes(*seq)))
}

/// A sender, and the key of one of its lines.
pub(super) type LineId = (Path, Key);

#[derive(Default)]
pub(crate) struct Couriers {
    lines: BTreeMap<LineId, Line>,
    /// Lines that have something to do now.
    active: Vec<LineId>,
    /// Senders whose lines are not known yet.
    unexamined: Vec<Path>,
    tickets: HashMap<u64, LineId>,
}

#[derive(Default)]
struct Line {
    /// The first of the line's cells, in order.
    sent: VecDeque<Sent>,
    /// The destination of all that is in flight, and where the calls went.
    route: Option<(Destination, ShardId)>,
    /// The destinations that have retry records to release, each with the last `seq` that went there.
    unreleased: BTreeMap<Destination, u64>,
    reporting: bool,
    /// When to start over, for want of an answer.
    deadline: Moment,
}

impl Line {
    fn note_record(&mut self, destination: Destination, seq: u64) {
        let last = self.unreleased.entry(destination).or_default();
        *last = seq.max(*last);
    }
}

struct Sent {
    ticket: u64,
    seq: u64,
    outcome: Option<Outcome>,
}

impl Couriers {
    pub(crate) fn is_empty(&self) -> bool {
        self.lines.is_empty() && self.unexamined.is_empty()
    }

    pub(super) fn look_at(&mut self, sender: Path) {
        self.unexamined.push(sender);
    }

    pub(crate) fn hurry(&mut self, shard: ShardId) {
        let lines = self.lines.values_mut().filter(|line| line.route.as_ref().is_some_and(|route| route.1 == shard));
        lines.for_each(|line| line.deadline = Moment::default());
    }

    pub(crate) fn report_ended(&mut self, sender: &Path, cell: &[u8]) {
        let id = (sender.clone(), Key::from(split_key(cell).0));
        if let Some(line) = self.lines.get_mut(&id) {
            line.reporting = false;
            self.active.push(id);
        }
    }

    pub(super) fn activate(&mut self, id: LineId) {
        self.lines.entry(id.clone()).or_default();
        self.active.push(id);
    }

    /// Leaves the follow-ups behind the one in `cell` unsettled, so that they are not reported before it is.
    pub(super) fn stop_at(&mut self, sender: &Path, cell: &[u8]) -> LineId {
        let (id, seq) = ((sender.clone(), Key::from(split_key(cell).0)), split_key(cell).1);
        if let Some(line) = self.lines.get_mut(&id) {
            while let Some(sent) = line.sent.pop_back_if(|sent| sent.seq >= seq) {
                self.tickets.remove(&sent.ticket);
            }
        }
        self.active.push(id.clone());
        id
    }

    fn forget_sent(&mut self, line: &mut Line) {
        line.sent.drain(..).for_each(|sent| drop(self.tickets.remove(&sent.ticket)));
    }
}

impl Engine {
    /// Puts a follow-up at the end of its line. The clock only rises for an address, so it serves as the `seq`.
    pub(crate) fn post(&mut self, slot: Slot, line: &[u8], follow_up: &[u8]) {
        let sender = self.state.pages[slot].path.clone();
        if self.state.pages[slot].cells.scan(OUTBOX).next().is_none() {
            Hint::of_outbox(&sender).store(&mut self.state.log);
        }
        let key = join(&[line, &self.state.tick().clock.to_be_bytes()]);
        self.state.write(slot, Write::Put(&key, follow_up));
        self.couriers.activate((sender, line.into()));
    }

    pub(crate) fn remove_follow_up(&mut self, slot: Slot, key: &[u8]) {
        self.state.write(slot, Write::Remove(key));
        self.count_follow_ups(slot, -1);
        if self.state.pages[slot].cells.scan(OUTBOX).next().is_none() {
            Hint::of_outbox(&self.state.pages[slot].path).erase(&mut self.state.log);
        }
    }

    pub(super) fn count_follow_ups(&mut self, slot: Slot, change: i128) {
        let count = read_counter(self.state.pages[slot].cells.get(OUTBOX_COUNT)).unwrap_or(0) + change;
        if count > 0 {
            self.state.write(slot, Write::Put(OUTBOX_COUNT, &write_counter(count)));
        } else {
            self.state.write(slot, Write::Remove(OUTBOX_COUNT));
        }
    }

    pub(crate) fn deliver_follow_ups(&mut self) {
        for sender in std::mem::take(&mut self.couriers.unexamined) {
            self.examine(sender);
        }
        let mut active = std::mem::take(&mut self.couriers.active);
        active.sort_unstable();
        active.dedup();
        for id in active {
            let Some(mut line) = self.couriers.lines.remove(&id) else { continue };
            let report = match self.state.open_for_upkeep(&id.0) {
                Some(slot) => self.serve_line(&id, slot, &mut line),
                None => {
                    self.couriers.forget_sent(&mut line);
                    self.couriers.unexamined.push(id.0);
                    continue;
                }
            };
            if !line.sent.is_empty() || line.reporting {
                self.couriers.lines.insert(id.clone(), line);
            }
            if let Some((key, undelivered)) = report {
                let voice = self.random.next_u64();
                let facts = self.new_facts(Caller { subject: id.0.as_str().into(), role: Role::Server }, voice);
                let (method, args) = (format!("the rejection of {}", undelivered.event), undelivered.args.clone());
                let job = self.new_job(Origin::Report { key, undelivered }, facts, id.0, method.into(), args);
                self.advance(job);
            }
        }
    }

    fn examine(&mut self, sender: Path) {
        if self.state.frozen_by(sender.as_str()).is_some() || self.moves.arriving(&sender).is_some() {
            return self.couriers.unexamined.push(sender);
        }
        let cells = self.state.open(&sender).map(|slot| &self.state.pages[slot].cells);
        let cells = cells.filter(|cells| cells.get(DORMANT).is_none()).map(|cells| cells.scan(OUTBOX));
        let mut lines: Vec<Key> = cells.into_iter().flatten().map(|(key, _)| split_key(key).0.into()).collect();
        lines.dedup();
        if lines.is_empty() {
            Hint::of_outbox(&sender).erase(&mut self.state.log);
        }
        lines.into_iter().for_each(|line| self.couriers.activate((sender.clone(), line)));
    }

    /// Settles the outcomes at the head of a line and fills its window. Returns a rejection to be reported.
    fn serve_line(&mut self, id: &LineId, slot: Slot, line: &mut Line) -> Option<(Key, Box<Undelivered>)> {
        let mut report = None;
        while !line.reporting
            && let Some(Sent { ticket, seq, outcome: Some(outcome) }) =
                line.sent.pop_front_if(|sent| sent.outcome.is_some())
        {
            self.couriers.tickets.remove(&ticket);
            let key = join(&[&id.1, &seq.to_be_bytes()]);
            let Some(cell) = self.state.pages[slot].cells.get(&key) else { continue };
            let redirect = Redirect::from_outcome(&outcome);
            let Outcome::Rejected(_, rejection) = outcome else {
                self.remove_follow_up(slot, &key);
                continue;
            };
            // A cell that can't be decoded stays, and is dealt with when it is next to be sent.
            let Ok(mut pending) = Pending::decode(cell) else { continue };
            match redirect {
                // The sender has been on another shard meanwhile, which took the follow-up further.
                Some(new) if pending.redirect.as_ref().is_some_and(|known| !new.is_later_than(known)) => {}
                Some(new) => {
                    pending.redirect = Some(new);
                    self.state.write(slot, Write::Put(&key, &pending.encode()));
                }
                None => {
                    let FollowUp { to, method, args } = pending.follow_up;
                    line.reporting = true;
                    report = Some((key, Box::new(Undelivered { to, event: method, args, rejection: *rejection })));
                }
            }
        }
        if !line.reporting && !self.postponed.stops_follow_ups(id) {
            self.fill_window(id, slot, line);
        }
        report
    }

    /// Calls wait for a commit: the follow-up must not leave before it is safe, nor `ack` before the removals are.
    fn fill_window(&mut self, id: &LineId, slot: Slot, line: &mut Line) {
        let (sender, at) = (&id.0, self.now.unix_ms);
        let first = self.state.pages[slot].cells.scan(&id.1).next().map(|(key, _)| split_key(key).1);
        let Some(ack) = first.map(|first| first.saturating_sub(1)) else {
            self.release_records(sender, line, u64::MAX);
            return self.couriers.forget_sent(line);
        };
        let sent_through = line.sent.back().map(|sent| sent.seq);
        let mut undecodable = None;
        let cells = self.state.pages[slot].cells.scan(&id.1).take(WINDOW).map(|(key, cell)| (split_key(key).1, cell));
        for (seq, cell) in cells.filter(|&(seq, _)| Some(seq) > sent_through) {
            let Ok(pending) = Pending::decode(cell) else {
                undecodable = Some((join(&[&id.1, &seq.to_be_bytes()]), unreadable(sender, cell)));
                break;
            };
            let destination = pending.destination(&id.1);
            let shard = match &line.route {
                _ if line.sent.is_empty() => self.likely_owner(&destination.address),
                Some((current, shard)) if *current == destination => *shard,
                _ => break,
            };
            if line.sent.is_empty() {
                line.route = Some((destination.clone(), shard));
                line.deadline = self.now.moment + RESEND_AFTER;
            }
            if pending.redirect.is_some() {
                // An earlier leader may have been the one to send it there.
                line.note_record(pending.original_destination(), seq);
            }
            line.note_record(destination.clone(), seq);
            let ticket = self.random.next_u64();
            let request = Request {
                ticket,
                purpose: Purpose::FollowUp,
                caller: Caller { subject: sender.as_str().into(), role: Role::Server },
                call: Call {
                    client: destination.client,
                    seq,
                    at,
                    ack,
                    to: destination.address,
                    event: pending.follow_up.method.into(),
                    args: Payload { encoding: Encoding::Binary, ..pending.follow_up.args },
                },
                home: None,
                after: line.sent.back().map(|sent| Predecessor { seq: sent.seq, home: None }),
                arrived_ms: self.now.unix_ms,
            };
            self.mail.send_after_commit(Address::Shard(shard), Message::Request(Box::new(request)));
            self.couriers.tickets.insert(ticket, id.clone());
            line.sent.push_back(Sent { ticket, seq, outcome: None });
        }
        self.release_records(sender, line, ack);
        if let Some((key, undelivered)) = undecodable {
            self.keep_dead_letter(slot, &key, &undelivered, "it was never sent");
            self.couriers.activate(id.clone());
        }
    }

    /// Tells the destinations at which every follow-up has a `seq` up to `settled` that their records can go.
    ///
    /// The record of a redirect stays until then too, since it is what keeps the next follow-up from overtaking.
    fn release_records(&mut self, sender: &Path, line: &mut Line, settled: u64) {
        for (Destination { address, client }, ack) in line.unreleased.extract_if(.., |_, last| *last <= settled) {
            let shard = self.likely_owner(&address);
            let release = Release { sender: sender.clone(), receiver: address, client, ack, at: self.now.unix_ms };
            self.mail.send_after_commit(Address::Shard(shard), Message::Release(Box::new(release)));
        }
    }

    pub(crate) fn take_delivery_response(&mut self, from: ShardId, ticket: u64, response: Response) {
        let Some(id) = self.couriers.tickets.get(&ticket).cloned() else { return };
        let Some(line) = self.couriers.lines.get_mut(&id) else { return };
        match response {
            Response::Done(outcome @ (Outcome::Ok(..) | Outcome::Rejected(..))) => {
                if let Some(sent) = line.sent.iter_mut().find(|sent| sent.ticket == ticket) {
                    (sent.outcome, line.deadline) = (Some(outcome), self.now.moment + RESEND_AFTER);
                    self.couriers.active.push(id);
                }
            }
            Response::Postponed(reason) => {
                if let Some(sent) = line.sent.iter().find(|sent| sent.ticket == ticket) {
                    let cell = join(&[&id.1, &sent.seq.to_be_bytes()]);
                    self.postpone_delivery(&id.0, &cell, reason.into());
                }
            }
            Response::Elsewhere(hint) => {
                if let Some((Destination { address: receiver, .. }, _)) = &line.route {
                    self.settings.routes.borrow_mut().correct(from, receiver, hint.map(|hint| *hint));
                }
                line.deadline = Moment::default();
            }
            Response::Done(Outcome::Error(_)) | Response::Bounced => {
                line.deadline = line.deadline.min(self.now.moment + RETRY_AFTER)
            }
        }
    }

    pub(crate) fn time_out_deliveries(&mut self) {
        let couriers = &mut self.couriers;
        for (id, line) in couriers.lines.iter_mut().filter(|(_, line)| self.now.moment >= line.deadline) {
            line.sent.drain(..).for_each(|sent| drop(couriers.tickets.remove(&sent.ticket)));
            couriers.active.push(id.clone());
        }
    }

    /// If this is lost, the last records stay until the sender's next follow-up acknowledges them.
    pub(crate) fn take_release(&mut self, release: &Release) {
        let client = records::sender_key(release.sender.as_str(), &release.client);
        if let Some(slot) = self.state.open_for_upkeep(&release.receiver) {
            self.acknowledge(slot, &client, release.at, release.ack);
        }
    }
}
