//! Before play: reaching the nodes, and filling this thread's rooms with players and subscribers.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use emberfall_check::Event;

use super::Worker;
use crate::clock;
use crate::load::calls::Progress;
use crate::plan::RoomId;
use crate::scenario::Place;

/// How long all nodes get to answer at the start, before one is enough.
const CONNECT_TIME: Duration = Duration::from_secs(3);
/// Between the set-up and the start of play, so that the one's work is not charged to the other.
const PLACEMENT_TIME: Duration = Duration::from_secs(1);
/// Players' own sockets are dialled so many at a time, to stay within a node's listen backlog.
const DIAL_BATCH: usize = 100;

impl Worker {
    pub(super) fn connect(&mut self) -> Result<()> {
        let start = clock::now();
        let reached = self.tick_until(|worker, now| {
            let (reached, all) = worker.network.reach();
            reached == all || (reached > 0 && now.since(start) > CONNECT_TIME)
        })?;
        ensure!(reached, "no node can be reached: {}", self.network.last_failure.take().unwrap_or_default());
        Ok(())
    }

    pub(super) fn populate(&mut self) -> Result<()> {
        let (plan, thread) = (self.plan.clone(), Some(self.thread));
        let rooms: Vec<RoomId> = plan.rooms_in(Place::World).filter(|&room| plan.thread_of(room) == thread).collect();
        let starters = || rooms.iter().flat_map(|&room| plan.starters(room).map(move |player| (room, player)));
        self.do_chores(rooms.iter().map(|&room| Event::OpenRoom { room: plan.name_of(room) }).collect())?;
        self.expect_no_complaint()?;
        self.do_chores(starters().map(|(room, player)| self.players.spawn(room, player)).collect())?;
        self.expect_no_complaint()?;
        // New regions are placed a moment after they are made, so what `via` said during the spawns may be stale.
        let spawned = clock::now();
        self.tick_until(|_, now| now.since(spawned) > PLACEMENT_TIME)?;
        self.do_chores(rooms.iter().map(|&room| Event::Look { room: plan.name_of(room) }).collect())
    }

    pub(super) fn seat(&mut self) -> Result<()> {
        let (plan, thread) = (self.plan.clone(), Some(self.thread));
        for room in plan.watched().into_iter().filter(|&room| plan.thread_of(room) == thread) {
            self.watch(room, None);
        }
        let starters = plan.own_rooms(Place::World).flat_map(|room| plan.starters(room).map(move |it| (room, it)));
        for (count, (room, player)) in starters.filter(|&(room, it)| plan.thread_for(it, room) == thread).enumerate() {
            self.welcome(player, Progress::NEW, room, None);
            if plan.scenario.watch.socket_per_player && count.is_multiple_of(DIAL_BATCH) {
                self.await_subscriptions()?;
            }
        }
        for (count, room) in plan.audience(self.thread).enumerate() {
            let link = self.network.open_own(None);
            self.watch(room, Some(link));
            if count.is_multiple_of(DIAL_BATCH) {
                self.await_subscriptions()?;
            }
        }
        self.await_subscriptions()
    }

    fn await_subscriptions(&mut self) -> Result<()> {
        if !self.tick_until(|worker, _| worker.unconfirmed() == 0)? {
            self.expect_no_complaint()?;
            let why = self.network.last_failure.take().unwrap_or_else(|| "no connection failed".to_owned());
            bail!("{} subscriptions and mirrors were never confirmed ({why})", self.unconfirmed());
        }
        Ok(())
    }

    fn unconfirmed(&self) -> usize {
        self.watchers.unconfirmed() + self.mirrors.unconfirmed()
    }

    fn expect_no_complaint(&mut self) -> Result<()> {
        self.complaint.take().map_or(Ok(()), |complaint| bail!("the world could not be set up: {complaint}"))
    }
}
