//! Tells gateways when a queue holds more than it should, so that they turn calls away before any work is spent on them.
//!
//! A call that is refused here has been opened, routed and queued, and so have its client's later ones, which fail with
//! it. A shard that does much of that runs hardly any events.

use std::time::Duration;

use loom_protocol::Path;
use loom_units::{HashSet, Moment};

use super::Intake;
use crate::core::Core;
use crate::message::{Backlog, GatewayId, ToGateway};

/// A queue that holds this much takes only calls that have waited for their turn outside.
const LONG: Level = Level { wait: Duration::from_millis(1800), calls: 80_000 };
/// One that holds this much takes none. The last in it must be answered well before its gateway gives up.
const FULL: Level = Level { wait: Duration::from_millis(2700), calls: 120_000 };
/// A shorter queue is no burden, however slow it is.
const SHORT: usize = 1024;
/// A home's queue counts for at most this in the shard's backlog, so that a flood of one turns away no calls of others.
const MOST_OF_A_CROWD: usize = 2048;
/// Until a queue has lasted this long, it may be a burst, as after a failover, and its speed is not known.
const BURST: Duration = Duration::from_millis(400);
/// A gateway finds out again this soon, since a queue that stands still may be about to move.
const LONGEST_HOLD: Duration = Duration::from_secs(1);
/// A line is at most this and the time for which its queue has lasted, so that a passing backlog causes no long pause.
const FIRST_LINE: Duration = Duration::from_secs(1);
const LONGEST_LINE: Duration = Duration::from_secs(60);
const PERIOD: Duration = Duration::from_millis(200);
/// How much of a queue's speed is remembered after each period. A short stall is no reason to turn calls away.
const SPEED_KEPT: f32 = 0.85;
const WARN_EVERY: Duration = Duration::from_millis(20);

struct Level {
    wait: Duration,
    /// Bounds the memory of a queue that is fast.
    calls: usize,
}

/// How fast calls leave a queue, for as long as it has not been empty.
#[derive(Clone, Copy, Default)]
pub(super) struct Service {
    since: Moment,
    period_began: Moment,
    served: usize,
    per_second: f32,
    /// When it will have served the calls that wait at their clients.
    line_ends: Moment,
}

impl Service {
    pub(super) fn new(now: Moment) -> Self {
        Self { since: now, period_began: now, ..Self::default() }
    }

    pub(super) fn note(&mut self, now: Moment, calls: usize) {
        self.served += calls;
        let elapsed = now - self.period_began;
        if elapsed >= PERIOD {
            let latest = std::mem::take(&mut self.served) as f32 / elapsed.as_secs_f32();
            (self.period_began, self.per_second) = (now, latest.max(self.per_second * SPEED_KEPT));
        }
    }

    /// What gateways should know of this queue, if `length` calls are too many for it.
    fn backlog(&self, now: Moment, length: usize, home: Option<&Path>) -> Option<Backlog> {
        if length < SHORT || now - self.since < BURST || self.per_second < 1.0 {
            return None;
        }
        let time_above = |level: Level| {
            let allowed = (self.per_second * level.wait.as_secs_f32()).min(level.calls as f32);
            Duration::from_secs_f32((length as f32 - allowed).max(0.0) / self.per_second).min(LONGEST_HOLD)
        };
        let long_for = Some(time_above(LONG)).filter(|time| !time.is_zero())?;
        let (full_for, line, longest_pause) = (time_above(FULL), self.line_ends - now, self.longest_line(now));
        Some(Backlog { home: home.cloned(), long_for, full_for, line, per_call: self.per_call(), longest_pause })
    }

    fn lengthen_line(&mut self, now: Moment, calls: u32) {
        self.line_ends = now + (self.line_ends - now + self.per_call() * calls).min(self.longest_line(now));
    }

    fn longest_line(&self, now: Moment) -> Duration {
        (FIRST_LINE + (now - self.since)).min(LONGEST_LINE)
    }

    fn per_call(&self) -> Duration {
        Duration::from_secs_f32(self.per_second.max(1.0).recip())
    }
}

/// The shard's queues taken together.
#[derive(Default)]
pub(super) struct Load {
    /// The calls in them, up to [`MOST_OF_A_CROWD`] of each.
    crowd: usize,
    /// None if they were empty as the turn began.
    service: Option<Service>,
    /// The calls that have started in this turn.
    pub(super) started: usize,
    /// Whether the last turn started as many calls as it may.
    pub(super) is_busy: bool,
    /// When a turn last had time for any call that came. What it left in the queues waits for other shards, not for this one.
    pub(super) had_time_at: Moment,
    /// The gateways that have just been told of a backlog, and whose.
    warned: HashSet<(GatewayId, Option<Path>)>,
    warned_until: Moment,
}

impl Load {
    /// Returns for how long the queues have never all been empty.
    pub(super) fn begin_turn(&mut self, now: Moment) -> Duration {
        let started = std::mem::take(&mut self.started);
        self.service = (self.crowd > 0).then(|| self.service.unwrap_or(Service::new(now)));
        let Some(service) = &mut self.service else { return Duration::ZERO };
        service.note(now, started);
        now - service.since
    }

    /// A call has joined a queue that had so many `others`.
    pub(super) fn note_queued(&mut self, others: usize) {
        self.crowd += usize::from(others < MOST_OF_A_CROWD);
    }

    /// A call has left a queue that has so many `others`.
    pub(super) fn note_taken(&mut self, others: usize) {
        self.crowd -= usize::from(others < MOST_OF_A_CROWD);
    }
}

impl Intake {
    pub(crate) fn handle_turned_away(&mut self, core: &mut Core, gateway: GatewayId, home: Option<Path>, calls: u32) {
        let service = match &home {
            Some(home) => self.homes.get_mut(home).map(|home| &mut home.service),
            None => self.load.service.as_mut(),
        };
        service.into_iter().for_each(|service| service.lengthen_line(core.now.moment, calls));
        self.warn_of_backlog(core, gateway, home.as_ref());
    }

    /// Tells the gateway if the shard has a backlog, or the home at `path`.
    pub(super) fn warn_of_backlog(&mut self, core: &mut Core, gateway: GatewayId, path: Option<&Path>) {
        let (load, now) = (&mut self.load, core.now.moment);
        if load.crowd < SHORT {
            return;
        }
        if now >= load.warned_until {
            load.warned.clear();
            load.warned_until = now + WARN_EVERY;
        }
        // A home that is one of a crowd is served as fast as its calls come, so its speed says nothing of what it could take.
        let flooded = path.and_then(|path| self.homes.get(path)).filter(|home| home.queued() > load.crowd / 2);
        let of_home = flooded.and_then(|home| home.service.backlog(now, home.queued(), path));
        let is_behind = load.is_busy && now - load.had_time_at >= BURST;
        let crowded = load.service.filter(|_| is_behind && load.crowd > 2 * MOST_OF_A_CROWD);
        for backlog in of_home.into_iter().chain(crowded.and_then(|service| service.backlog(now, load.crowd, None))) {
            if load.warned.insert((gateway, backlog.home.clone())) {
                core.outbox.to_gateway(gateway, ToGateway::Backlog(Box::new(backlog)));
            }
        }
    }
}
