//! The client's side of the rules on retry and order in `docs/protocol.md`, for all the clients of one thread.
//!
//! An idle client is a few words, so that a thread can hold hundreds of thousands. Open calls live in one slab, each
//! client's chained in the order of `seq`.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use compact_str::CompactString;
use emberfall_check::{Event, Time};
use loom_protocol::{Call, CallError, ErrorCode, Outcome, Reply};
use loom_units::HashMap;
use slab::Slab;

use super::network::{LinkId, Network, NodeIndex};
use super::routes::{Routes, home_of};
use super::timing::CallClock;
use crate::clock;
use crate::scenario::Kind;

/// The wait when no node can be reached.
const USUAL_WAIT: Duration = Duration::from_millis(50);
/// The wait after a retryable error doubles while the client gets no event through, as the Rust client's does.
const FIRST_BACKOFF: Duration = Duration::from_millis(10);
const LONGEST_BACKOFF: Duration = Duration::from_millis(200);
/// A client changes link for free when nothing is open. One that is never idle does so after this many calls the long
/// way round, at the price of sending its open calls again.
const MAX_DETOURS: u8 = 32;
/// A duplicate that gets no reply in this time is forgotten.
const DUPLICATE_PATIENCE: Duration = Duration::from_secs(6);
const NONE: u32 = u32::MAX;

/// Why an event is sent.
#[derive(Clone, Copy)]
pub(super) enum Purpose {
    /// To set the world up, or to read its final state.
    Chore,
    Play {
        stream: u16,
        kind: Kind,
        due: Time,
    },
}

/// A call whose outcome is open.
pub(super) struct Open {
    pub client: u32,
    pub seq: u64,
    pub event: Event,
    pub purpose: Purpose,
    pub sent: Time,
    /// The node that it was first sent to.
    pub node: Option<NodeIndex>,
    pub clock: CallClock,
    at: u64,
    next: u32,
}

/// What a reply turned out to be.
pub(super) enum Answer {
    Final(Open),
    /// The reply to a duplicate, and whether it may fairly be `expired`.
    Repeat(Open, bool),
    /// A retryable error, or a reply to a call that was answered before.
    Nothing,
}

struct Client {
    next_seq: u64,
    /// The highest `ack` that was sent.
    acked: u64,
    sends_acks: bool,
    first: u32,
    last: u32,
    open: u32,
    /// Where its open calls are. A shared link means nothing while there are none.
    link: LinkId,
    owns_link: bool,
    /// All its open calls are to be sent again, and new ones stay behind them.
    waiting: bool,
    detours: u8,
    setbacks: u8,
}

impl Client {
    fn acknowledge_before(&mut self, first_open: u64) {
        if self.sends_acks {
            self.acked = first_open - 1;
        }
    }
}

pub(super) struct Calls {
    /// Makes the clients' names unlike those of other runs and machines.
    prefix: CompactString,
    /// The share of clients that never send `ack`.
    never_ack: f64,
    clients: HashMap<u32, Client>,
    open: Slab<Open>,
    retries: BinaryHeap<Reverse<(Time, u32)>>,
    duplicates: HashMap<(LinkId, u32, u64), Open>,
    pub(super) routes: Routes,
}

impl Calls {
    pub(super) fn new(prefix: &str, never_ack: f64) -> Self {
        Self {
            prefix: prefix.into(),
            never_ack,
            clients: HashMap::default(),
            open: Slab::new(),
            retries: BinaryHeap::new(),
            duplicates: HashMap::default(),
            routes: Routes::default(),
        }
    }

    /// Takes on a client that has nothing open.
    pub(super) fn admit(&mut self, number: u32, next_seq: u64, own_link: Option<LinkId>) {
        let (link, owns_link) = (own_link.unwrap_or_default(), own_link.is_some());
        let sends_acks = sends_acks(number, self.never_ack);
        let acked = if sends_acks { next_seq - 1 } else { 0 };
        let client = Client {
            next_seq,
            acked,
            sends_acks,
            first: NONE,
            last: NONE,
            open: 0,
            link,
            owns_link,
            waiting: false,
            detours: 0,
            setbacks: 0,
        };
        self.clients.insert(number, client);
    }

    /// Gives up a client that has nothing open. Returns its next `seq` and its own link.
    pub(super) fn release(&mut self, number: u32) -> Option<(u64, Option<LinkId>)> {
        self.clients.remove(&number).map(|client| (client.next_seq, client.owns_link.then_some(client.link)))
    }

    pub(super) fn total_open(&self) -> usize {
        self.open.len()
    }

    pub(super) fn count_open(&self, number: u32) -> u32 {
        self.clients.get(&number).map_or(0, |client| client.open)
    }

    /// A client's open calls, lowest first.
    pub(super) fn open_of(&self, number: u32) -> impl Iterator<Item = &Open> {
        chain(&self.open, self.clients.get(&number).map_or(NONE, |client| client.first))
    }

    pub(super) fn send(&mut self, number: u32, event: Event, purpose: Purpose, now: Time, network: &mut Network) {
        let Some(client) = self.clients.get_mut(&number) else { return };
        let best = self.routes.node_for(home_of(&event), network);
        let mut must_resend = false;
        match best.and_then(|node| Some((node, network.link_to(node)?))) {
            _ if client.waiting => {}
            Some((node, _)) if client.owns_link => {
                if client.open == 0 && network.node_of(client.link) != Some(node) {
                    network.redirect_own(client.link, node);
                }
            }
            Some((_, link)) if client.open == 0 || link == client.link => (client.link, client.detours) = (link, 0),
            Some(_) => {
                client.detours += 1;
                must_resend = client.detours >= MAX_DETOURS;
            }
            None => must_resend = true,
        }

        let (seq, at, node) = (client.next_seq, network.cluster_ms(now), network.node_of(client.link));
        let clock = CallClock::new(now, node.filter(|_| !client.waiting));
        let key = self.open.insert(Open { client: number, seq, event, purpose, sent: now, node, clock, at, next: NONE })
            as u32;
        match client.open {
            0 => client.first = key,
            _ => self.open[client.last as usize].next = key,
        }
        (client.last, client.open, client.next_seq) = (key, client.open + 1, seq + 1);
        if must_resend {
            self.resend(number, now, false, network);
        } else if !client.waiting {
            client.acknowledge_before(self.open[client.first as usize].seq);
            transmit(&self.prefix, &self.open[key as usize], client.acked, client.link, network);
        }
    }

    /// Sends an answered call once more, at another node.
    pub(super) fn duplicate(&mut self, call: &Open, now: Time, network: &mut Network) {
        if let Some(link) = network.any_node(call.node).and_then(|node| network.link_to(node)) {
            transmit(&self.prefix, call, 0, link, network);
            self.duplicates.insert(
                (link, call.client, call.seq),
                Open { event: call.event.clone(), sent: now, clock: CallClock::new(now, None), ..*call },
            );
        }
    }

    pub(super) fn handle_reply(&mut self, link: LinkId, reply: &Reply, now: Time, network: &mut Network) -> Answer {
        let number =
            reply.client.strip_prefix(self.prefix.as_str()).and_then(|digits| u32::from_str_radix(digits, 16).ok());
        let Some(number) = number else { return Answer::Nothing };
        let retryable = match &reply.outcome {
            Outcome::Error(error) if error.code.is_retryable() => Some(&**error),
            _ => None,
        };
        let Some((before, key)) = self.find(number, reply.seq) else {
            let duplicate = self.duplicates.remove(&(link, number, reply.seq)).filter(|_| retryable.is_none());
            let may_expire = sends_acks(number, self.never_ack)
                && self.clients.get(&number).is_none_or(|client| client.acked >= reply.seq);
            return duplicate.map_or(Answer::Nothing, |call| Answer::Repeat(call, may_expire));
        };
        let home = home_of(&self.open[key as usize].event);
        if let Some(error) = retryable {
            if self.clients.get(&number).is_some_and(|client| client.link == link) {
                self.open[key as usize].clock.note_retryable_error(now, reply, before != NONE, network);
            }
            self.back_off(key, link, error, now, network);
        }
        if let Some(via) = &reply.via {
            self.routes.learn(home, network.node_at(via));
        }
        match self.clients.get_mut(&number) {
            Some(client) if retryable.is_none() => {
                let call = self.open.remove(key as usize);
                match before {
                    NONE => client.first = call.next,
                    _ => self.open[before as usize].next = call.next,
                }
                if client.last == key {
                    client.last = before;
                }
                (client.open, client.setbacks) = (client.open - 1, 0);
                Answer::Final(call)
            }
            _ => Answer::Nothing,
        }
    }

    /// Sends the calls that were on these links again. `broken` is in order.
    pub(super) fn handle_broken(&mut self, broken: &[LinkId], now: Time, network: &mut Network) {
        let stranded = self.open.iter().filter(|&(key, call)| {
            let client = &self.clients[&call.client];
            client.first == key as u32 && !client.waiting && broken.binary_search(&client.link).is_ok()
        });
        let stranded: Vec<u32> = stranded.map(|(_, call)| call.client).collect();
        stranded.into_iter().for_each(|number| self.resend(number, now, true, network));
    }

    pub(super) fn retry_due(&mut self, now: Time, network: &mut Network) {
        while let Some(&Reverse((at, number))) = self.retries.peek()
            && at <= now
        {
            self.retries.pop();
            if self.clients.get(&number).is_some_and(|client| client.waiting) {
                self.resend(number, now, false, network);
            }
        }
    }

    pub(super) fn forget_old_duplicates(&mut self, now: Time) {
        self.duplicates.retain(|_, call| now.since(call.sent) < DUPLICATE_PATIENCE);
    }

    /// Gives up on every open call, and on its client, which may not skip it.
    pub(super) fn abandon(&mut self) -> Vec<Open> {
        self.open.drain().inspect(|call| _ = self.clients.remove(&call.client)).collect()
    }

    /// The key of an open call, and of the one before it.
    fn find(&self, number: u32, seq: u64) -> Option<(u32, u32)> {
        let (mut before, mut key) = (NONE, self.clients.get(&number)?.first);
        loop {
            let call = self.open.get(key as usize)?;
            if call.seq == seq {
                return Some((before, key));
            }
            (before, key) = (key, call.next);
        }
    }

    fn back_off(&mut self, key: u32, link: LinkId, error: &CallError, now: Time, network: &mut Network) {
        let Open { client: number, ref event, .. } = self.open[key as usize];
        // An error on a link that the client has left is about a call that it has already sent again.
        let Some(client) = self.clients.get_mut(&number).filter(|client| client.link == link && !client.waiting) else {
            return;
        };
        client.waiting = true;
        let backoff = (FIRST_BACKOFF * (1 << client.setbacks.min(8))).min(LONGEST_BACKOFF);
        let wait = backoff.max(Duration::from_millis(error.after_ms.unwrap_or(0).into()));
        client.setbacks = client.setbacks.saturating_add(1);
        self.retries.push(Reverse((clock::after(now, wait), number)));
        // The node may be the one that is cut off. An error for a later call may only mean that it came out of turn.
        if error.code == ErrorCode::Unavailable
            && client.first == key
            && let Some(node) = network.node_of(link)
        {
            self.routes.avoid(home_of(event), node, network);
        }
    }

    /// Sends all of a client's open calls, lowest first, to the best node for the lowest. They `were_lost` if their link
    /// has broken.
    fn resend(&mut self, number: u32, now: Time, were_lost: bool, network: &mut Network) {
        let Some(client) = self.clients.get_mut(&number) else { return };
        (client.waiting, client.detours) = (false, 0);
        let Some(first) = self.open.get(client.first as usize) else { return };
        let first_seq = first.seq;
        let best = self.routes.node_for(home_of(&first.event), network);
        let best = best.and_then(|node| Some((node, network.link_to(node)?)));
        let mut key = client.first;
        while let Some(call) = self.open.get_mut(key as usize) {
            call.clock.note_resend(now, best.map(|(node, _)| node), were_lost, key != client.first, network);
            key = call.next;
        }
        let Some((node, link)) = best else {
            client.waiting = true;
            self.retries.push(Reverse((clock::after(now, USUAL_WAIT), number)));
            return;
        };
        if !client.owns_link {
            client.link = link;
        } else if network.node_of(client.link) != Some(node) {
            network.redirect_own(client.link, node);
        }
        client.acknowledge_before(first_seq);
        chain(&self.open, client.first)
            .for_each(|call| transmit(&self.prefix, call, client.acked, client.link, network));
    }
}

/// This depends on the number alone, so a player keeps its habit when it travels to another thread. Multiples of the
/// golden ratio spread evenly, so every room starts with its share of each kind.
fn sends_acks(client: u32, never_ack: f64) -> bool {
    (f64::from(client) * 0.618_033_988_749_895).fract() >= never_ack
}

fn chain(open: &Slab<Open>, first: u32) -> impl Iterator<Item = &Open> {
    std::iter::successors(open.get(first as usize), |call| open.get(call.next as usize))
}

fn transmit(prefix: &CompactString, open: &Open, ack: u64, link: LinkId, network: &mut Network) {
    let mut client = prefix.clone();
    for digit in (0..=(open.client | 1).ilog2() / 4).rev() {
        client.push(char::from(b"0123456789abcdef"[(open.client >> (4 * digit)) as usize & 15]));
    }
    let call = Call {
        client,
        seq: open.seq,
        at: open.at,
        ack,
        to: open.event.target().expect("the runner's names are numbers"),
        event: CompactString::const_new(open.event.name()),
        args: open.event.args(network.encoding()),
    };
    network.send(link, |encoding, frame| encoding.append_call(&call, frame));
}

#[test]
fn the_given_share_of_any_run_of_clients_never_acknowledges() {
    let silent = |share| (5000..5300).filter(|&client| !sends_acks(client, share)).count();
    assert_eq!((silent(0.0), silent(1.0)), (0, 300));
    assert!((96..=102).contains(&silent(0.33)));
}
