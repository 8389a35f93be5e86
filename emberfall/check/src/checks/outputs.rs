//! A room's outputs are committed, complete, numbered alike for every subscriber, and in order.
//!
//! What a room should emit follows from the events and their replies alone, so this check needs no model. Outputs
//! need not follow real time or stamps, except where their events conflict or are one client's.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use loom_protocol::Stamp;
use loom_units::{HashMap, HashSet};
use rayon::prelude::*;

use super::waits::outages;
use super::{Index, Patience, Run};
use crate::history::MAX_WAIT;
use crate::model::{Cell, FIRST_TAX, Footprint, Mode};
use crate::parts::Part;
use crate::{Answer, Check, Client, Digest, Emitted, Entry, Event, Name, Record, Room, Seen, Sighting, Time};

/// An output that a committed event owes.
#[derive(Clone, Copy)]
struct Due {
    event: Index,
    data: Emitted,
    /// A `set_tax` that sets what was set already conflicts with no trade.
    changes_tax: bool,
}

/// A watched room.
#[derive(Default)]
struct Watched<'a> {
    /// In stamp order.
    due: Vec<Due>,
    subscribers: BTreeMap<Client, Vec<&'a Sighting>>,
}

/// A room's due outputs, arranged so that each of thousands of subscribers is judged in a few steps.
struct Owed {
    /// Those that somebody saw, by number. Each has the latest time at which it or an earlier one was sent.
    seen: Vec<(u64, Index, Time)>,
    /// The others, by when they were sent.
    unseen: Vec<(Time, Index)>,
    /// When each was answered, in order.
    answered: Vec<Time>,
}

impl Owed {
    fn new(run: &Run<'_>, due: &[Due], matched: &[(u64, Due)]) -> Self {
        let mut latest = Time(0);
        let seen = matched.iter().map(|&(n, due)| {
            latest = latest.max(run.header(due.event).sent);
            (n, due.event, latest)
        });
        let events = HashSet::from_iter(matched.iter().map(|(_, due)| due.event));
        let unseen = due.iter().filter(|due| !events.contains(&due.event));
        let mut unseen = Vec::from_iter(unseen.map(|due| (run.header(due.event).sent, due.event)));
        let mut answered = Vec::from_iter(due.iter().map(|due| run.header(due.event).ended));
        unseen.sort_unstable();
        answered.sort_unstable();
        Self { seen: seen.collect(), unseen, answered }
    }

    /// The events whose outputs are not among `numbers`. Most that were sent before `since` are left out.
    fn beyond(&self, numbers: RangeInclusive<u64>, since: Time) -> impl Iterator<Item = Index> {
        let seen = &self.seen[self.seen.partition_point(|&(.., latest)| latest < since)..];
        let before = &seen[..seen.partition_point(|(n, ..)| n < numbers.start())];
        let after = &seen[seen.partition_point(|(n, ..)| n <= numbers.end())..];
        let unseen = &self.unseen[self.unseen.partition_point(|&(sent, _)| sent < since)..];
        before.iter().chain(after).map(|&(_, event, _)| event).chain(unseen.iter().map(|&(_, event)| event))
    }
}

pub(super) fn check(run: &Run<'_>, patience: Option<&Patience>) -> Check {
    let mut check = Check::new("outputs", "outputs are committed, complete, numbered alike and in order");
    let mut rooms: BTreeMap<Room, Watched<'_>> = BTreeMap::new();
    for sighting in run.history.sightings.iter().filter(|sighting| run.follows(&Event::Look { room: sighting.room })) {
        rooms.entry(sighting.room).or_default().subscribers.entry(sighting.subscriber).or_default().push(sighting);
    }
    collect_due(run, &mut rooms);
    let outages = patience.map(|patience| outages(&run.history.faults, patience.tolerates)).unwrap_or_default();
    let mut unfinished = 0;
    for (&room, watched) in &rooms {
        let mut judge = Judge { run, room, due: &watched.due, check: &mut check };
        let numbered = judge.numbering(&watched.subscribers);
        judge.runs(&watched.subscribers, &numbered);
        let matched = judge.commitment(&numbered);
        judge.order(&matched);
        let owed = Owed::new(run, &watched.due, &matched);
        for sightings in watched.subscribers.values() {
            judge.reach(sightings, &outages);
            unfinished += u64::from(!judge.completeness(sightings, &owed));
        }
    }
    if unfinished > 0 {
        check.notes.push(format!("{unfinished} subscribers did not wait for their last outputs"));
    }
    check
}

fn collect_due(run: &Run<'_>, rooms: &mut BTreeMap<Room, Watched<'_>>) {
    if rooms.is_empty() {
        return;
    }
    let mut taxes: HashMap<Name, u8> = HashMap::default();
    let mut opened: HashMap<Name, Vec<Room>> = HashMap::default();
    let may_emit_there = |&index: &Index| match run.record(index).event {
        Event::Trade { room, .. } | Event::Say { room, .. } | Event::OpenRoom { room } => rooms.contains_key(&room),
        Event::Travel { from, to, .. } => rooms.contains_key(&from) || rooms.contains_key(&to),
        event => matches!(event, Event::SetTax { .. }),
    };
    for event in Vec::from_par_iter((0..run.decided).into_par_iter().filter(may_emit_there)) {
        let record = run.record(event);
        let mut owe = |room, data, changes_tax| {
            if let Some(watched) = rooms.get_mut(&room) {
                watched.due.push(Due { event, data, changes_tax });
            }
        };
        match (&record.event, record.answer()) {
            (&Event::Trade { room, seller, buyer, item, count, price }, Some(Answer::Traded { entry, .. })) => {
                owe(room, Emitted::Traded(Entry { entry, seller, buyer, item, count, price }), false);
            }
            (&Event::Say { room, player, ref text }, Some(Answer::Done)) => {
                owe(room, Emitted::Said { player, text: Digest::of_text(text) }, false);
            }
            (&Event::Travel { player, from, to, .. }, Some(Answer::Carried { .. })) => {
                owe(from, Emitted::Left { player }, false);
                owe(to, Emitted::Arrived { player }, false);
            }
            (&Event::OpenRoom { room }, Some(Answer::Done)) => opened.entry(room.region).or_default().push(room),
            (&Event::SetTax { region, percent }, Some(Answer::Taxed { .. })) => {
                let changes = taxes.insert(region, percent).unwrap_or(FIRST_TAX) != percent;
                opened
                    .get(&region)
                    .into_iter()
                    .flatten()
                    .for_each(|&room| owe(room, Emitted::Tax { percent }, changes));
            }
            _ => {}
        }
    }
}

struct Judge<'a> {
    run: &'a Run<'a>,
    room: Room,
    due: &'a [Due],
    check: &'a mut Check,
}

impl Judge<'_> {
    fn violate(&mut self, example: impl FnOnce() -> String) {
        self.check.violate(|| format!("at {}, {}", self.room, example()));
    }

    /// Demands that each subscriber counts up by one and that all agree, and returns what each number stands for.
    fn numbering(&mut self, subscribers: &BTreeMap<Client, Vec<&Sighting>>) -> BTreeMap<u64, (Stamp, Emitted)> {
        let mut numbered = BTreeMap::new();
        for (who, sightings) in subscribers {
            let mut cursor = None;
            for &&Sighting { at, seen, .. } in sightings {
                if let Seen::Output { n, stamp, data } | Seen::Decoded { n, stamp, data } = seen {
                    let known = *numbered.entry(n).or_insert((stamp, data));
                    if known != (stamp, data) {
                        self.violate(|| format!("output {n} was both {known:?} and {:?}", (stamp, data)));
                    }
                }
                let awaited = cursor;
                let mut take = |first: u64, end: u64| {
                    self.check.examined += end.saturating_sub(first);
                    cursor.replace(end).map_or(first > 0, |awaited| first == awaited)
                };
                let in_turn = match seen {
                    Seen::Subscribed { next } => cursor.replace(next).is_none_or(|awaited| next <= awaited),
                    Seen::Gap { next } => {
                        cursor = Some(next);
                        false
                    }
                    Seen::Output { n, .. } => take(n, n.saturating_add(1)),
                    Seen::Run { first, end, .. } => take(first, end),
                    Seen::Decoded { .. } | Seen::Finished { .. } | Seen::CutOff => true,
                };
                if !in_turn {
                    let awaited = awaited.unwrap_or(1);
                    self.violate(|| format!("subscriber {who:?} awaited output {awaited}, but at {at:?} got {seen:?}"));
                }
            }
        }
        numbered
    }

    /// Demands that each run has the outputs that its numbers stand for.
    fn runs(&mut self, subscribers: &BTreeMap<Client, Vec<&Sighting>>, numbered: &BTreeMap<u64, (Stamp, Emitted)>) {
        let (numbers, mut sums) = (Vec::from_iter(numbered.keys().copied()), vec![0_u64]);
        for (&n, &(stamp, data)) in numbered {
            sums.push(sums[sums.len() - 1].wrapping_add(Digest::of_output(n, stamp, data).0));
        }
        for &&Sighting { subscriber, seen, .. } in subscribers.values().flatten() {
            let Seen::Run { first, end, digest } = seen else { continue };
            let [from, to] = [first, end].map(|bound| numbers.partition_point(|&n| n < bound));
            if sums[to].wrapping_sub(sums[from]) != digest.0 {
                self.violate(|| {
                    format!("subscriber {subscriber:?} got other outputs than the rest, in {first}..{end}")
                });
            }
        }
    }

    /// Demands that each output is one that is due, once. Returns these by number.
    fn commitment(&mut self, numbered: &BTreeMap<u64, (Stamp, Emitted)>) -> Vec<(u64, Due)> {
        let (run, room) = (self.run, Part::Room(self.room));
        // An event whose outcome is unknown may have emitted one output here.
        let reaches_room =
            |record: &&Record| record.event.parts().any(|part| room.lineage().any(|outer| outer == part));
        let open: Vec<_> = run.open.iter().filter(reaches_room).collect();
        let mut numbers: HashMap<Index, u64> = HashMap::default();
        let mut matched = Vec::new();
        for (&n, &(stamp, data)) in numbered {
            let found = self.due.binary_search_by_key(&Some(stamp), |due| run.header(due.event).stamp);
            match found.map(|at| self.due[at]) {
                Ok(due) if due.data != data => {
                    self.violate(|| format!("output {n} is {data:?}, but its event is\n  {}", run.record(due.event)));
                }
                Ok(due) => match numbers.insert(due.event, n) {
                    Some(first) => {
                        self.violate(|| format!("outputs {first} and {n} are both of\n  {}", run.record(due.event)))
                    }
                    None => matched.push((n, due)),
                },
                Err(_) if open.iter().any(|record| may_emit(&record.event, data)) => {}
                Err(_) => {
                    self.violate(|| format!("output {n} is {data:?}, but no event with stamp {stamp} emitted here"))
                }
            }
        }
        let due = self.due.len();
        if let Some((&last, _)) =
            numbered.last_key_value().filter(|_| open.is_empty() && matched.len() == numbered.len())
            && last > due as u64
        {
            self.violate(|| format!("an output has number {last}, but only {due} were ever emitted"));
        }
        matched
    }

    fn order(&mut self, matched: &[(u64, Due)]) {
        let run = self.run;
        // Among the outputs so far, the one of the latest event: for each client, and for each use of each cell.
        let mut by_client: HashMap<Client, (u64, Index)> = HashMap::default();
        let mut by_cell: HashMap<Cell, [Option<(Index, u64)>; 2]> = HashMap::default();
        for &(n, due) in matched {
            let record = run.record(due.event);
            let mut overtaken_by = by_client
                .insert(record.client, (n, due.event))
                .filter(|&(_, other)| run.header(other).seq > record.seq);
            for (cell, mode) in self.footprint(due).0 {
                let [read, written] = by_cell.entry(cell).or_default();
                let (rival, own) =
                    if mode == Mode::Write { ((*read).max(*written), written) } else { (*written, read) };
                overtaken_by = overtaken_by.or(rival.filter(|rival| rival.0 > due.event).map(|(event, n)| (n, event)));
                *own = (*own).max(Some((due.event, n)));
            }
            if let Some((other_n, other)) = overtaken_by {
                self.violate(|| {
                    let other = run.record(other);
                    format!("the event of output {n} comes before that of output {other_n}\n  {record}\n  {other}")
                });
            }
        }
    }

    /// As much of an event's footprint as other emitting events can conflict with.
    fn footprint(&self, due: Due) -> Footprint {
        let (room, mut footprint) = (self.room, Footprint::default());
        match due.data {
            Emitted::Traded(Entry { seller, buyer, price, .. }) => {
                footprint.write(Cell::Ledger(room));
                footprint.read(Cell::Presence(room, seller));
                footprint.read(Cell::Presence(room, buyer));
                if price > 0 {
                    footprint.read(Cell::Tax(room.region));
                }
            }
            Emitted::Said { player, .. } => footprint.read(Cell::Presence(room, player)),
            Emitted::Left { player } | Emitted::Arrived { player } => footprint.write(Cell::Presence(room, player)),
            Emitted::Tax { .. } => footprint.update(Cell::Tax(room.region), due.changes_tax),
            Emitted::Garbled => {}
        }
        footprint
    }

    /// Demands that no subscriber ended cut off, unless more nodes had just been out than are tolerated.
    fn reach(&mut self, sightings: &[&Sighting], outages: &[(Time, Time)]) {
        for &&Sighting { subscriber, at, .. } in sightings.iter().filter(|it| matches!(it.seen, Seen::CutOff)) {
            if !outages.iter().any(|&(from, to)| from <= at && at <= to.plus(MAX_WAIT)) {
                self.violate(|| format!("subscriber {subscriber:?} was still cut off at the end, at {at:?}"));
            }
        }
    }

    /// Demands that a subscriber saw all that was emitted while it listened. Returns false if it never finished.
    fn completeness(&mut self, sightings: &[&Sighting], owed: &Owed) -> bool {
        let (run, who) = (self.run, sightings[0].subscriber);
        let (mut first, mut last, mut complete_to) = (None, 0, None);
        for sighting in sightings {
            match sighting.seen {
                Seen::Subscribed { next } | Seen::Gap { next } => {
                    first.get_or_insert((next, sighting.at));
                    last = last.max(next.saturating_sub(1));
                }
                Seen::Output { n, .. } => {
                    first.get_or_insert((n, sighting.at));
                    last = last.max(n);
                }
                Seen::Run { first: n, end, .. } => {
                    first.get_or_insert((n, sighting.at));
                    last = last.max(end.saturating_sub(1));
                }
                Seen::Decoded { .. } | Seen::CutOff => {}
                Seen::Finished { complete_to: time } => complete_to = Some(time.minus(run.margin)),
            }
        }
        let (Some((first, since)), Some(complete_to)) = (first, complete_to) else {
            return complete_to.is_some() || first.is_none();
        };
        let since = if first == 1 { Time(0) } else { since.plus(run.margin) };
        let count = owed.answered.partition_point(|&ended| ended < complete_to) as u64;
        // It has been demanded already that the subscriber skipped no number in between.
        let mut unseen = owed.beyond(first..=last, since).map(|event| run.record(event));
        if let Some(record) = unseen.find(|record| record.sent >= since && record.ended < complete_to) {
            self.violate(|| format!("subscriber {who:?} never got the output of\n  {record}"));
        } else if last < count {
            self.violate(|| format!("subscriber {who:?} ended at output {last}, but {count} had been emitted"));
        }
        true
    }
}

fn may_emit(event: &Event, data: Emitted) -> bool {
    match (event, data) {
        (&Event::Trade { seller, buyer, item, count, price, .. }, Emitted::Traded(seen)) => {
            seen == Entry { entry: seen.entry, seller, buyer, item, count, price }
        }
        (Event::Say { player, text, .. }, _) => data == Emitted::Said { player: *player, text: Digest::of_text(text) },
        (&Event::Travel { player, .. }, _) => data == Emitted::Left { player } || data == Emitted::Arrived { player },
        // If it is unknown when a room was opened, so is which changes of tax reached it.
        (Event::SetTax { .. } | Event::OpenRoom { .. }, Emitted::Tax { .. }) => true,
        _ => false,
    }
}
