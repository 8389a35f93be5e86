//! Files each ended event twice: in the tally for the report, and in the history for the checker.

use std::sync::Arc;
use std::time::Duration;

use emberfall_check::{Client, Ending, Event, Focus, Glimpse, History, Name, Record, Repeat, Scope, Sighting, Time};
use loom_protocol::{Outcome, Reply};
use loom_units::{HashMap, HashSet};

use super::calls::{Calls, Open, Purpose};
use super::network::Network;
use super::routes::{home_of, place_of};
use super::timing::Sampler;
use crate::clock::SECOND;
use crate::measure::{Histogram, Outcomes, SLICES_PER_SECOND, Tally, WINDOW_SECONDS, slot};
use crate::plan::{Plan, number_of};
use crate::scenario::{Action, Kind, Place};

/// The history is kept in pieces, since growing one list of millions would stall the thread.
const ENTRIES_PER_PIECE: usize = 1 << 16;

/// Failed nodes and what they hosted, which tells the events with a reason to wait from the bystanders.
#[derive(Clone, Debug, Default)]
pub(crate) struct Outage {
    pub nodes: Vec<Name>,
    pub hosted: HashSet<Place>,
}

impl Outage {
    fn affects(&self, event: &Event) -> bool {
        let hosts = |place| self.hosted.contains(&place);
        let home = home_of(event);
        hosts(home)
            || match *event {
                Event::Travel { to: room, .. } | Event::Grant { room, .. } => hosts(place_of(room)),
                Event::Fund { region, .. } => hosts(Place::Region(number_of(region))),
                Event::SetTax { .. } | Event::Collect { .. } | Event::Audit { on: Scope::Region(_) | Scope::World } => {
                    self.hosted.iter().any(|&place| home.contains(place))
                }
                _ => false,
            }
    }
}

pub(super) struct Recorder {
    pub(super) tally: Tally,
    /// The latencies since the last time that they were shown.
    recent: Histogram,
    sampler: Sampler,
    pub(super) start: Time,
    machine: u16,
    by_node: Vec<Vec<Histogram>>,
    moved: Vec<(Place, Vec<u32>)>,
    outage: Option<Arc<Outage>>,
    /// For clients whose events an outage held up: when the last of those ended.
    held_until: HashMap<u32, Time>,
    /// The piece being written and the focus for the next, unless nothing is recorded.
    history: Option<(History, Focus)>,
    entries: usize,
    full_pieces: Vec<History>,
}

impl Recorder {
    pub(super) fn new(plan: &Plan, focus: Option<Focus>) -> Self {
        let moves = plan.scenario.happenings.iter().filter(|happening| *happening.action.get_ref() == Action::Move);
        let moved: HashSet<Place> =
            moves.flat_map(|happening| &happening.on).filter_map(|on| on.get_ref().place()).collect();
        Self {
            tally: Tally::default(),
            recent: Histogram::default(),
            sampler: Sampler::default(),
            start: Time(0),
            machine: plan.part.index as u16,
            by_node: Vec::new(),
            moved: moved.into_iter().map(|place| (place, Vec::new())).collect(),
            outage: None,
            held_until: HashMap::default(),
            history: focus.map(|focus| (History::new(focus.clone()), focus)),
            entries: 0,
            full_pieces: Vec::new(),
        }
    }

    pub(super) fn client(&self, number: u32) -> Client {
        Client { machine: self.machine, number }
    }

    pub(super) fn take_recent(&mut self) -> Histogram {
        self.sampler.adapt(&self.recent);
        std::mem::take(&mut self.recent)
    }

    pub(super) fn set_outage(&mut self, outage: Option<Arc<Outage>>) {
        self.outage = outage;
    }

    pub(super) fn sent(&mut self, due: Time, now: Time) {
        let second = self.second(due);
        slot(&mut self.tally.own_lag, second).record(now.since(due));
    }

    pub(super) fn unsent(&mut self, stream: u16, kind: Kind, due: Time) {
        self.dropped(stream, kind, due).unsent += 1;
    }

    pub(super) fn given_up(&mut self, call: Open, now: Time, network: &Network) {
        if let Purpose::Play { stream, kind, due } = call.purpose {
            self.dropped(stream, kind, due).given_up += 1;
        }
        // No node has seen one that was never sent. Of the others, the checker must find no trace.
        if call.was_sent() {
            let (client, node) = (self.client(call.client), call.node.and_then(|node| network.name_of(node)));
            let Open { seq, event, sent, .. } = call;
            if let Some(history) = self.piece() {
                history.record(Record { client, seq, event, node, sent, ended: now, ending: Ending::GivenUp });
            }
        }
    }

    fn dropped(&mut self, stream: u16, kind: Kind, due: Time) -> &mut Outcomes {
        let second = self.second(due);
        *slot(&mut slot(&mut self.tally.streams, stream.into()).dropped, second) += 1;
        self.outcomes(stream, kind, due)
    }

    /// `reply` is the final one, if it came.
    pub(super) fn ended(&mut self, call: Open, reply: Option<&Reply>, now: Time, calls: &Calls, network: &Network) {
        let outcome = reply.map(|reply| &reply.outcome);
        let node = call.node.and_then(|node| network.name_of(node));
        match outcome {
            Some(Outcome::Ok(..)) => {}
            Some(Outcome::Rejected(..)) if matches!(call.purpose, Purpose::Chore) => {}
            Some(Outcome::Rejected(_, rejection)) if rejection.code == "handler_failed" => {
                self.tally.note(&format!("`{}` failed: {}", call.event.name(), rejection.message), 1);
            }
            Some(Outcome::Rejected(_, rejection)) => self.tally.note(&["rejected: ", &rejection.code].concat(), 1),
            Some(Outcome::Error(error)) => self.tally.note(&format!("failed: {error}"), 1),
            None => self.tally.note("never answered", 1),
        }
        if let Purpose::Play { stream, kind, due } = call.purpose {
            self.time(&call, stream, kind, due, outcome, now);
            self.classify(&call, node, due, now, calls);
            let window = self.second(due) / WINDOW_SECONDS;
            let profile = slot(&mut self.tally.profiles, window);
            profile.count(1);
            if let calls @ 1.. = self.sampler.weigh(now.since(due)) {
                profile.record_sample(call.clock.explain(due, call.made, now, reply, network).spans(), calls);
            }
        }
        let (client, Open { seq, event, sent, .. }) = (self.client(call.client), call);
        if let Some(history) = self.piece() {
            // Outside the focus, a record is kept only for its wait, so its result need not be read.
            let ending = match outcome {
                Some(outcome) if history.follows(&event) || now.since(sent) > Duration::from_secs(5) => {
                    Ending::of(&event, outcome)
                }
                Some(_) => return,
                None => Ending::Unknown,
            };
            history.record(Record { client, seq, event, node, sent, ended: now, ending });
        }
    }

    pub(super) fn repeated(&mut self, call: &Open, outcome: &Outcome, may_expire: bool) {
        let client = self.client(call.client);
        self.tally.note("duplicate answered", 1);
        if let Some(history) = self.piece().filter(|history| history.follows(&call.event)) {
            history.repeat(Repeat { client, seq: call.seq, may_expire, ending: Ending::of(&call.event, outcome) });
        }
    }

    /// A watcher in a crowd has had the output of an event that was `due` then.
    pub(super) fn heard_by_crowd(&mut self, due: Time, now: Time) {
        let second = self.second(due.min(now));
        slot(&mut self.tally.crowd_delay, second).record(now.since(due));
    }

    pub(super) fn sight(&mut self, sighting: Sighting) {
        if let Some(history) = self.piece().filter(|history| history.follows(&Event::Look { room: sighting.room })) {
            history.sight(sighting);
        }
    }

    pub(super) fn glimpse(&mut self, glimpse: Glimpse) {
        if let Some(history) = self.piece().filter(|history| history.follows(&Event::Look { room: glimpse.room })) {
            history.glimpse(glimpse);
        }
    }

    /// The history so far, in the order of recording.
    pub(super) fn take_history(&mut self) -> Vec<History> {
        self.end_piece();
        std::mem::take(&mut self.full_pieces)
    }

    pub(super) fn take_tally(&mut self, network: &Network) -> Tally {
        let mut tally = std::mem::take(&mut self.tally);
        for (node, seconds) in (0..).zip(self.by_node.drain(..)) {
            tally.nodes.extend(network.name_of(node).map(|name| (name.to_string(), seconds)));
        }
        tally.longest_waits_us.extend(self.moved.drain(..).map(|(place, waits)| (place.to_string(), waits)));
        tally.note("connection lost", network.connections_lost);
        tally.note("own socket dialled again", network.redials);
        tally
    }

    fn time(&mut self, call: &Open, stream: u16, kind: Kind, due: Time, outcome: Option<&Outcome>, now: Time) {
        let (latency, second) = (now.since(due), self.second(due));
        let outcomes = self.outcomes(stream, kind, due);
        outcomes.latency.record(latency);
        outcomes.rejected += u64::from(matches!(outcome, Some(Outcome::Rejected(..))));
        if matches!(outcome, Some(Outcome::Error(_)) | None) {
            outcomes.failed += 1;
        } else {
            let second = self.second(now);
            *slot(&mut self.tally.answered, second) += 1;
        }
        slot(&mut self.tally.streams[usize::from(stream)].seconds, second).record(latency);
        self.recent.record(latency);
        if let Some(node) = call.node {
            slot(slot(&mut self.by_node, node.into()), second).record(latency);
        }
        for (_, waits) in self.moved.iter_mut().filter(|(place, _)| place.contains(home_of(&call.event))) {
            let longest = slot(waits, (due.since(self.start).as_secs_f64() * SLICES_PER_SECOND) as usize);
            *longest = (*longest).max(latency.as_micros() as u32);
        }
    }

    /// An event may wait if it needs a failed node, was sent to one, or follows its client's event that did.
    fn classify(&mut self, call: &Open, node: Option<Name>, due: Time, now: Time, calls: &Calls) {
        let Some(outage) = &self.outage else { return };
        let directly = outage.affects(&call.event) || node.is_some_and(|node| outage.nodes.contains(&node));
        if directly {
            self.held_until.insert(call.client, now);
        }
        let affected = directly
            || self.held_until.get(&call.client).is_some_and(|&until| due <= until)
            || calls
                .open_of(call.client)
                .take_while(|open| open.seq < call.seq)
                .any(|open| outage.affects(&open.event));
        let second = self.second(due);
        slot(if affected { &mut self.tally.affected } else { &mut self.tally.bystanders }, second)
            .record(now.since(due));
    }

    fn second(&self, time: Time) -> usize {
        (time.0.saturating_sub(self.start.0) / SECOND) as usize
    }

    fn outcomes(&mut self, stream: u16, kind: Kind, due: Time) -> &mut Outcomes {
        let window = self.second(due) / WINDOW_SECONDS;
        slot(slot(&mut self.tally.streams, stream.into()).kinds.entry(kind).or_default(), window)
    }

    fn piece(&mut self) -> Option<&mut History> {
        self.entries += 1;
        if self.entries.is_multiple_of(ENTRIES_PER_PIECE) {
            self.end_piece();
        }
        self.history.as_mut().map(|(history, _)| history)
    }

    fn end_piece(&mut self) {
        if let Some((history, focus)) = &mut self.history {
            self.full_pieces.push(std::mem::replace(history, History::new(focus.clone())));
        }
    }
}
