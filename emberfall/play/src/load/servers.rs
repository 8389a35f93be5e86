//! The game servers' clients: a pool that grows as needed, and the chores that they do before and after play.

use std::collections::VecDeque;

use emberfall_check::{Event, Time};

use super::calls::{Calls, Progress, Purpose};
use super::network::Network;
use super::routes::home_of;

/// One thread's pool. When all are busy, a server's event is not sent.
const MAX_SERVERS: u32 = 50_000;
const MAX_OPEN_CHORES: usize = 1024;
/// Chores for one place share a client, so that the cluster has few clients to remember afterwards.
const CHORES_PER_CLIENT: usize = 64;

pub(super) struct Servers {
    first: u32,
    count: u32,
    idle: Vec<u32>,
    pub(super) chores: VecDeque<Event>,
}

impl Servers {
    /// Servers are numbered after the players.
    pub(super) fn new(players: u32, thread: usize) -> Self {
        Self { first: players + thread as u32 * MAX_SERVERS, count: 0, idle: Vec::new(), chores: VecDeque::new() }
    }

    pub(super) fn hire(&mut self, calls: &mut Calls) -> Option<u32> {
        self.idle.pop().or_else(|| {
            let number = (self.count < MAX_SERVERS).then_some(self.first + self.count)?;
            self.count += 1;
            calls.admit(number, Progress::NEW, None);
            Some(number)
        })
    }

    pub(super) fn dismiss(&mut self, number: u32) {
        self.idle.push(number);
    }

    pub(super) fn send_chores(&mut self, now: Time, calls: &mut Calls, network: &mut Network) {
        while calls.total_open() < MAX_OPEN_CHORES
            && let Some(home) = self.chores.front().map(home_of)
            && let Some(server) = self.hire(calls)
        {
            for event in
                std::iter::from_fn(|| self.chores.pop_front_if(|event| home_of(event) == home)).take(CHORES_PER_CLIENT)
            {
                calls.send(server, event, Purpose::Chore, now, network);
            }
        }
    }
}
