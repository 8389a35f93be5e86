//! Turns the shards' allowances into windows, and stops reading a connection that ignores them
//! (`docs/internals/flow-control.md`).
//!
//! A client's window is the allowance of its call's shard or unit, and at least one. A connection's window is the number
//! of its clients times the geometric mean of the allowances where its replies have lately come from. So connections share a
//! shard by their clients, and one that mostly calls elsewhere is not held back for a single shard or room.
//!
//! Clients take turns at a full connection, so a guest never narrows one that other shards' clients use too. The guest's
//! clients are held back by their own windows.
//!
//! A connection that is not read can't have its pings answered, and its replies may be waiting for the log. Its client would then
//! take the node for dead, and send all its calls again through others. So it is told its window over and over.

use std::num::NonZeroU32;
use std::time::Duration;

use loom_engine::{Allowance, Allowances, Placement, TIME_FOR_EACH_REFUSAL, unit_of};
use loom_protocol::{NodeMessage, Path, Timeouts};
use loom_units::{HashMap, Moment, ShardId};

use super::client_count::ClientCount;
use super::client_outbox::ClientOutbox;
use crate::ConnectionId;

/// No connection's window is narrower, so a player's own socket seldom needs to hear of one.
const NARROWEST: u32 = 32;
/// The window that says that a connection is held back no longer. No gateway opens more calls than this.
const WIDEST: u32 = 1 << 18;
/// A connection's clients are counted once it has had this many calls open.
const COUNTED_FROM: u32 = NARROWEST / 4;
/// A connection is told of a change of one part in so many, and may pass its window by as much.
const TOLERANCE: u32 = 8;
/// How much of a source's weight is left after each review. One review's replies may all be from one batch of one shard.
const WEIGHT_KEPT: f32 = 0.95;
/// A source is out of use below this weight, which a single reply has after about a second.
const MIN_WEIGHT: f32 = 0.1;
/// Further sources of a connection count as the last of these.
const MAX_SOURCES: usize = 16;
/// How often a connection that is not read hears from the node at least. A hasty client leaves after 300 ms of silence.
const ASSURED_EVERY: Duration = Duration::from_millis(75);
/// So many refusals in a row cost their connections nothing.
const FREE_REFUSALS: u32 = 2048;

pub(super) struct Windows {
    timeouts: Timeouts,
    placement: Box<dyn Fn(&str) -> Placement>,
    /// Only shards that have narrowed something, each with the time at which that lapses.
    shards: HashMap<ShardId, (Allowances, Moment)>,
    /// The connections that have a [`Limit`]. Some may have closed.
    limited: Vec<ConnectionId>,
    /// When the lane's share of time for refusals will have paid for those made so far.
    refusals_paid_at: Moment,
    next_review: Moment,
}

/// One connection's calls.
#[derive(Default)]
pub(super) struct Flow {
    open: u32,
    client_count: Option<Box<ClientCount>>,
    limit: Option<Box<Limit>>,
}

/// Keeps each connection's [`Flow`] beside its calls.
pub(super) trait Flows {
    fn flow_of(&mut self, connection: ConnectionId) -> Option<&mut Flow>;
}

struct Limit {
    sources: Vec<Source>,
    /// What the connection was last told, if it has been told of a window.
    window: Option<u32>,
    /// It has been refused more than the lane has time for, and is not read before this.
    unread_until: Moment,
    /// Whether the driver has stopped reading it.
    is_stopped: bool,
    /// The last review at which it was still read, or was told its window.
    assured_at: Moment,
}

/// Where some of a connection's replies come from: a shard's flooded units, or the rest of it.
struct Source {
    shard: ShardId,
    is_flooded: bool,
    is_guest: bool,
    /// That of its latest reply, and whether that came since the last review.
    allowance: Allowance,
    is_fresh: bool,
    /// Its recent replies.
    weight: f32,
}

impl Limit {
    #[inline]
    fn note_reply(&mut self, shard: ShardId, is_flooded: bool, is_guest: bool, allowance: Allowance) {
        let known = self.sources.iter().position(|source| source.shard == shard && source.is_flooded == is_flooded);
        let at = known.unwrap_or(self.sources.len().min(MAX_SOURCES - 1));
        let weight = self.sources.get(at).map_or(0.0, |source| source.weight) + 1.0;
        let source = Source { shard, is_flooded, is_guest, allowance, is_fresh: true, weight };
        match self.sources.get_mut(at) {
            Some(earlier) => *earlier = source,
            None => self.sources.push(source),
        }
    }

    /// The mean of its sources' allowances, unless none is narrow. It is asked once for each review.
    fn next_allowance(&mut self) -> Option<Allowance> {
        let (mut sum, mut weights) = (0.0, 0.0);
        let is_shared = self.sources.iter().any(|source| !source.is_guest && source.weight >= MIN_WEIGHT);
        for source in &mut self.sources {
            // Its shard may have failed, and then its calls must not keep out those for other shards.
            if !std::mem::take(&mut source.is_fresh) {
                source.allowance = source.allowance.stepped((Allowance::DOUBLING / 2).into());
            }
            if !(source.is_guest && is_shared) {
                sum += source.weight * f32::from(source.allowance.0);
                weights += source.weight;
            }
            source.weight *= WEIGHT_KEPT;
        }
        if self.sources.iter().all(|source| source.allowance == Allowance::WIDEST) {
            self.sources.clear();
            return None;
        }
        Some(Allowance::ONE.stepped((sum / weights).round() as i32))
    }
}

impl Flow {
    /// A call has been opened, whose client's name has this keyed hash.
    #[inline(always)]
    pub(super) fn note_call(&mut self, now: Moment, client: u64) {
        self.open += 1;
        if self.open >= COUNTED_FROM || self.client_count.is_some() {
            self.client_count.get_or_insert_with(|| Box::new(ClientCount::new(now))).note(now, client);
        }
    }

    fn may_be_read(&self, now: Moment) -> bool {
        self.limit.as_ref().is_none_or(|limit| {
            now >= limit.unread_until && limit.window.is_none_or(|window| self.open <= window + window / TOLERANCE)
        })
    }

    fn resume_if_due(&mut self, now: Moment, connection: ConnectionId, clients: &mut ClientOutbox) {
        if self.may_be_read(now) && self.limit.as_mut().is_some_and(|limit| std::mem::take(&mut limit.is_stopped)) {
            clients.resume(connection);
        }
    }

    /// Works out the window afresh, and tells the connection if it matters.
    fn review(&mut self, now: Moment, connection: ConnectionId, clients: &mut ClientOutbox) {
        let Some(limit) = &mut self.limit else { return };
        let client_count = self.client_count.as_ref().map_or(1.0, |client_count| client_count.size());
        let window = match limit.next_allowance() {
            Some(allowance) => ((client_count * allowance.calls()) as u32).clamp(NARROWEST, WIDEST),
            None => WIDEST,
        };
        let is_news = match limit.window {
            Some(told) => window == WIDEST || told.abs_diff(window) > told / TOLERANCE,
            None => window < WIDEST && self.open > window / 2,
        };
        if is_news {
            limit.window = Some(window).filter(|&window| window < WIDEST);
        }
        let is_told = is_news || (limit.is_stopped && now - limit.assured_at >= ASSURED_EVERY);
        if is_told {
            let window = NonZeroU32::new(limit.window.unwrap_or(WIDEST)).unwrap_or(NonZeroU32::MIN);
            clients.send(connection, NodeMessage::Window(window));
        }
        if is_told || !limit.is_stopped {
            limit.assured_at = now;
        }
        self.resume_if_due(now, connection, clients);
        self.limit.take_if(|limit| limit.sources.is_empty() && now >= limit.unread_until);
    }
}

impl Windows {
    pub(super) fn new(timeouts: Timeouts, placement: Box<dyn Fn(&str) -> Placement>) -> Self {
        Self {
            timeouts,
            placement,
            shards: HashMap::default(),
            limited: Vec::new(),
            refusals_paid_at: Moment(0),
            next_review: Moment::NEVER,
        }
    }

    pub(super) fn handle_allowances(&mut self, now: Moment, shard: ShardId, allowances: Allowances) {
        if allowances.shard >= Allowance::WIDEST && allowances.units.is_empty() {
            return self.forget_shard(shard);
        }
        self.shards.insert(shard, (allowances, now + self.timeouts.queue_limit()));
        self.next_review = self.next_review.min(now + self.timeouts.review_period());
    }

    pub(super) fn forget_shard(&mut self, shard: ShardId) {
        self.shards.remove(&shard);
    }

    /// The allowance of a shard, and that of the unit of `home` if it is flooded.
    #[inline]
    fn allowances(&self, shard: ShardId, home: &str) -> (Allowance, Option<Allowance>) {
        let Some((allowances, _)) = self.shards.get(&shard) else { return (Allowance::WIDEST, None) };
        let is_its_unit = |unit: &Path| unit.contains(home) && unit.as_str() == unit_of(home, &self.placement);
        let of_unit = allowances.units.iter().find(|(unit, _)| is_its_unit(unit)).map(|&(_, allowance)| allowance);
        (allowances.shard.min(Allowance::WIDEST), of_unit)
    }

    /// How many calls a client may have at the shard, if its latest is for `home`.
    #[inline]
    pub(super) fn of_client(&self, shard: ShardId, home: &str) -> NonZeroU32 {
        let (of_shard, of_unit) = self.allowances(shard, home);
        window_of(of_unit.map_or(of_shard, |of_unit| of_unit.min(of_shard)))
    }

    /// Whether the shard has narrowed the windows for `home`.
    pub(super) fn is_narrow(&self, shard: ShardId, home: &str) -> bool {
        self.of_client(shard, home) < window_of(Allowance::WIDEST)
    }

    /// The pause with which to decline a call that `arrived` so long ago, if the shard is overloaded and might not turn it away before
    /// the gateway must answer.
    #[inline]
    pub(super) fn pause_for_late_call(
        &self,
        shard: ShardId,
        home: &str,
        now: Moment,
        arrived: Moment,
    ) -> Option<Duration> {
        let is_late = !self.shards.is_empty() && now - arrived > self.timeouts.latest_sending();
        (is_late && self.is_narrow(shard, home)).then(|| self.timeouts.min_pause())
    }

    /// An open call is answered. Returns its client's window, if the answer is `from` a shard.
    #[inline(always)]
    pub(super) fn note_reply<'a>(
        &mut self,
        now: Moment,
        clients: &mut ClientOutbox,
        (connection, flow): (ConnectionId, &mut Flow),
        from: Option<ShardId>,
        home: impl FnOnce() -> &'a str,
    ) -> Option<NonZeroU32> {
        flow.open -= 1;
        if self.shards.is_empty() && flow.limit.is_none() {
            return from.map(|_| window_of(Allowance::WIDEST));
        }
        flow.resume_if_due(now, connection, clients);
        Some(self.note_source(now, (connection, flow), from?, home()))
    }

    fn note_source(
        &mut self,
        now: Moment,
        (connection, flow): (ConnectionId, &mut Flow),
        shard: ShardId,
        home: &str,
    ) -> NonZeroU32 {
        let (of_shard, of_unit) = self.allowances(shard, home);
        // A flooded unit's clients can't fill their connection's window, which they share with its neighbours.
        let of_connection =
            of_unit.map_or(of_shard, |of_unit| of_unit.stepped(Allowance::DOUBLING.into()).min(of_shard));
        if flow.limit.is_some() || (of_connection < Allowance::WIDEST && flow.open >= NARROWEST / 2) {
            let is_guest = self.shards.get(&shard).is_some_and(|(allowances, _)| allowances.is_guest);
            self.limit(now, connection, flow).note_reply(shard, of_unit.is_some(), is_guest, of_connection);
        }
        window_of(of_unit.map_or(of_shard, |of_unit| of_unit.min(of_shard)))
    }

    /// The gateway itself has declined a call, which a client that keeps its windows and pauses seldom causes.
    pub(super) fn note_refusal(&mut self, now: Moment, connection: ConnectionId, flows: &mut impl Flows) {
        let free = TIME_FOR_EACH_REFUSAL * FREE_REFUSALS;
        // A connection that is left unread for long would seem to have a dead node.
        let latest = now + free + self.timeouts.silence() / 4;
        self.refusals_paid_at = (self.refusals_paid_at.max(now) + TIME_FOR_EACH_REFUSAL).min(latest);
        let debt = (self.refusals_paid_at - now).saturating_sub(free);
        if let Some(flow) = flows.flow_of(connection).filter(|_| debt > Duration::ZERO) {
            self.limit(now, connection, flow).unread_until = now + debt;
        }
    }

    fn limit<'a>(&mut self, now: Moment, connection: ConnectionId, flow: &'a mut Flow) -> &'a mut Limit {
        flow.limit.get_or_insert_with(|| {
            self.limited.push(connection);
            self.next_review = self.next_review.min(now + self.timeouts.review_period());
            Box::new(Limit { sources: Vec::new(), window: None, unread_until: now, is_stopped: false, assured_at: now })
        })
    }

    /// Whether the driver should read on. If not, it is told when to resume.
    #[inline]
    pub(super) fn may_read_on(&self, now: Moment, connection: ConnectionId, flows: &mut impl Flows) -> bool {
        if self.limited.is_empty() {
            return true;
        }
        let Some(flow) = flows.flow_of(connection) else { return true };
        let may_read = flow.may_be_read(now);
        if let Some(limit) = &mut flow.limit {
            limit.is_stopped |= !may_read;
        }
        may_read
    }

    pub(super) fn release(&mut self, connection: ConnectionId) {
        self.limited.retain(|&other| other != connection);
    }

    /// The connection may have been told of a window, and must then be told when that ends.
    pub(super) fn adopt(&mut self, now: Moment, connection: ConnectionId, flow: &Flow) {
        if flow.limit.is_some() {
            self.limited.push(connection);
            self.next_review = self.next_review.min(now + self.timeouts.review_period());
        }
    }

    /// Does what is due, and returns when to call again.
    pub(super) fn poll(&mut self, now: Moment, clients: &mut ClientOutbox, flows: &mut impl Flows) -> Moment {
        if now >= self.next_review {
            self.shards.retain(|_, &mut (_, lapses)| now < lapses);
            self.limited.retain(|&connection| {
                flows.flow_of(connection).is_some_and(|flow| {
                    flow.review(now, connection, clients);
                    flow.limit.is_some()
                })
            });
            let is_at_rest = self.shards.is_empty() && self.limited.is_empty();
            self.next_review = if is_at_rest { Moment::NEVER } else { now + self.timeouts.review_period() };
        }
        self.next_review
    }
}

#[inline]
fn window_of(allowance: Allowance) -> NonZeroU32 {
    const WIDEST: u32 = 1 << (Allowance::WIDEST.0 / Allowance::DOUBLING);
    let calls = if allowance == Allowance::WIDEST { WIDEST } else { allowance.calls() as u32 };
    NonZeroU32::new(calls).unwrap_or(NonZeroU32::MIN)
}
