//! What one subject, or one address without a token, has used of this node over all its connections and lanes.
//!
//! Work is counted in one unit, whatever its kind, so that no kind is a way round the limit on another. An account may
//! run [`BURST`] ahead of its rate. Work is charged when it has been done, since its cost is not known before, and an
//! account that is further ahead than that gets nothing more done until time has caught up with it.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use loom_units::Moment;

use super::seats::Seats;

/// How many seconds of its rate an account may use at once.
pub(super) const BURST: Duration = Duration::from_secs(10);
/// One large result must not shut its caller out for long.
const MAX_DEBT: Duration = Duration::from_secs(5);

/// What each kind of work costs, beside one for each of its bytes.
pub(crate) mod cost {
    /// A message of any kind, good or bad, or a WebSocket ping. Rates are set as so many of these a second.
    pub(crate) const MESSAGE: u64 = 4096;
    /// A read from a socket, a WebSocket frame, or a chunk of an HTTP body.
    pub(crate) const FRAME: u64 = MESSAGE / 16;
    /// A byte of TLS that carries no data. Some records, such as those that change keys, are small and dear.
    pub(crate) const TLS_BYTE: u64 = 16;
    /// An output from before its subscription.
    pub(crate) const REPLAYED_OUTPUT: u64 = MESSAGE / 16;
    /// Checking a token, which every HTTP request needs too.
    pub(crate) const TOKEN: u64 = 4 * MESSAGE;
    /// Beginning a subscription or a mirror, which has a shard read a first batch of outputs or cells.
    pub(crate) const SUBSCRIPTION: u64 = 10 * MESSAGE;
    /// A new connection, with its first request.
    pub(crate) const HANDSHAKE: u64 = 10 * MESSAGE;
    /// The part of a handshake's cost that pays for a WebSocket's first messages. So `auth` is read at once, even if
    /// others at the same address have used up its rate.
    pub(crate) const FIRST_MESSAGES: u64 = 6 * MESSAGE;
}

/// What an account may use.
#[derive(Clone, Copy)]
pub(crate) struct Quota {
    pub(crate) connections: usize,
    /// In messages a second. Servers and operators have none.
    pub(crate) rate: Option<std::num::NonZeroU32>,
    pub(crate) memory_bytes: usize,
}

impl Quota {
    pub(crate) const UNLIMITED: Self = Self { connections: usize::MAX, rate: None, memory_bytes: usize::MAX };
}

pub(crate) struct Account {
    quota: Quota,
    /// The [`Moment`] by which its rate will have paid for all that it has used.
    paid_at: AtomicU64,
    memory_bytes: AtomicUsize,
    /// The part of that which is freed only once a response has been let in, and so must keep none out.
    pub(super) waiting_bytes: AtomicUsize,
    connections: AtomicUsize,
    pub(super) seats: Seats,
}

impl Account {
    pub(super) fn new(quota: Quota) -> Self {
        Self {
            quota,
            paid_at: 0.into(),
            memory_bytes: 0.into(),
            waiting_bytes: 0.into(),
            connections: 0.into(),
            seats: Seats::default(),
        }
    }

    pub(crate) fn quota(&self) -> Quota {
        self.quota
    }

    #[inline]
    pub(crate) fn charge(&self, now: Moment, cost: u64) {
        let Some(time) = self.time_to_pay(cost) else { return };
        let later = |paid_at| Some((Moment(paid_at).max(now) + time).min(now + BURST + MAX_DEBT).0);
        let _never_fails = self.paid_at.fetch_update(Relaxed, Relaxed, later);
    }

    /// Takes back a charge that has turned out to be another account's.
    pub(crate) fn refund(&self, cost: u64) {
        let Some(time) = self.time_to_pay(cost) else { return };
        let earlier = |paid_at: u64| Some(paid_at.saturating_sub(time.as_nanos() as u64));
        let _never_fails = self.paid_at.fetch_update(Relaxed, Relaxed, earlier);
    }

    /// Charges work on the acceptor, and waits until the account has paid for it. Those who wait go on in order.
    pub(crate) async fn pay(&self, cost: u64) {
        if self.quota.rate.is_some() {
            let now = crate::os::clock::moment();
            self.charge(now, cost);
            let debt = self.debt(now);
            if !debt.is_zero() {
                tokio::time::sleep(debt).await;
            }
        }
    }

    /// How long it is until more may be done for this account.
    #[inline]
    pub(crate) fn debt(&self, now: Moment) -> Duration {
        Moment(self.paid_at.load(Relaxed)) - (now + BURST)
    }

    /// Whether it can pay this, if it is anything, and keep half of its burst.
    pub(crate) fn can_spare(&self, now: Moment, cost: u64) -> bool {
        let used = Moment(self.paid_at.load(Relaxed)) - now;
        cost == 0 || self.time_to_pay(cost).is_none_or(|time| used + time <= BURST / 2)
    }

    /// Whether it is as good as a new account, and so can be forgotten.
    pub(super) fn is_settled(&self, now: Moment) -> bool {
        self.connections() == 0 && Moment(self.paid_at.load(Relaxed)) <= now
    }

    #[inline]
    fn time_to_pay(&self, cost: u64) -> Option<Duration> {
        let per_second = u64::from(self.quota.rate?.get()) * cost::MESSAGE;
        Some(Duration::from_nanos(cost.saturating_mul(1_000_000_000) / per_second))
    }

    pub(super) fn connections(&self) -> usize {
        self.connections.load(Relaxed)
    }

    pub(super) fn add_connection(&self) {
        self.connections.fetch_add(1, Relaxed);
    }

    pub(super) fn remove_connection(&self) {
        let before = self.connections.fetch_sub(1, Relaxed);
        assert!(before > 0, "a permit is given back once");
    }

    /// Notes that one connection's memory has changed.
    pub(super) fn change_memory(&self, from: usize, to: usize) {
        self.memory_bytes.fetch_add(to.wrapping_sub(from), Relaxed);
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.memory_bytes.load(Relaxed)
    }

    pub(super) fn is_memory_used_up(&self) -> bool {
        self.memory_bytes().saturating_sub(self.waiting_bytes.load(Relaxed)) >= self.quota.memory_bytes
    }

    /// Whether a connection with this much must go. Only those with more than an even share do, so that a modest one is
    /// not closed for what others at its address take. The total so stays under twice the quota.
    #[inline]
    pub(super) fn is_too_much_memory(&self, bytes: usize) -> bool {
        let limit = self.quota.memory_bytes;
        self.memory_bytes.load(Relaxed) > limit && bytes > limit / self.connections().max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_account_gets_its_burst_and_then_its_rate_and_no_debt_lasts_long() {
        let account = Account::new(Quota { rate: 100.try_into().ok(), ..Quota::UNLIMITED });
        let messages_at = |seconds| {
            let (now, mut messages) = (Moment(0) + Duration::from_secs(seconds), 0);
            while account.debt(now).is_zero() {
                account.charge(now, cost::MESSAGE);
                messages += 1;
            }
            messages
        };
        assert_eq!([5, 6, 8, 1000].map(messages_at), [1001, 100, 200, 1001]);
        let now = Moment(0) + Duration::from_secs(1000);
        account.charge(now, u64::MAX);
        assert_eq!(account.debt(now), MAX_DEBT);
    }
}
