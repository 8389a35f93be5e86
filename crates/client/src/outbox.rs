//! The client's half of the protocol's "Order" rule, free of I/O, so that load generators and simulators can share it.

use std::collections::VecDeque;
use std::time::Duration;

use loom_units::Moment;

/// Only this many of a client's unanswered calls are on the wire. The rest wait their turn, unsent.
const WINDOW: usize = 256;

/// The wait before sending again doubles from the first to the last of these, unless the node asks for longer.
const FIRST_WAIT: Duration = Duration::from_millis(10);
const LONGEST_WAIT: Duration = Duration::from_millis(200);

/// One client's unanswered calls. `T` is whatever the caller needs to send a call again and to deliver its outcome.
///
/// After any of the other methods, and at [`Outbox::resend_at`], send what [`Outbox::poll_send`] returns until it
/// returns nothing. A client may change connection at any time if it then calls [`Outbox::handle_new_connection`].
/// The caller bounds the queue, by [`Outbox::len`].
#[derive(Clone, Debug)]
pub struct Outbox<T> {
    /// In `seq` order.
    open: VecDeque<(u64, T)>,
    /// The latest `seq` given out.
    pushed: u64,
    /// The latest `seq` that was ever sent.
    ever_sent: u64,
    /// Nothing is sent before this, since the node would refuse it. Zero when there is no such wait.
    wait_until: Moment,
    /// How many of `open`, from the front, have been sent since the last retryable error or new connection.
    sent: u32,
    /// Rounds of sending again since the last outcome.
    setbacks: u32,
}

/// A call to put on the wire now.
#[derive(Debug)]
pub struct Sending<'a, T> {
    /// The call's `seq`.
    pub seq: u64,
    /// The call's `ack`.
    pub ack: u64,
    /// Whether it is sent for the first time. If so, choose its `at` now, and keep it in `call` for its duplicates.
    pub is_first: bool,
    /// As given to [`Outbox::push`].
    pub call: &'a mut T,
}

impl<T> Default for Outbox<T> {
    fn default() -> Self {
        Self::after(0)
    }
}

impl<T> Outbox<T> {
    /// For a client that holds the outcomes of its events up to `seq`, and has sent no later one.
    pub fn after(seq: u64) -> Self {
        Self { open: VecDeque::new(), pushed: seq, ever_sent: seq, wait_until: Moment(0), sent: 0, setbacks: 0 }
    }

    /// Queues a new event, and returns its `seq`.
    pub fn push(&mut self, call: T) -> u64 {
        // Most clients never have two calls open, and there may be millions of them.
        if self.open.capacity() == 0 {
            self.open.reserve_exact(1);
        }
        self.pushed += 1;
        self.open.push_back((self.pushed, call));
        self.pushed
    }

    /// The next call to send, lowest first.
    pub fn poll_send(&mut self, now: Moment) -> Option<Sending<'_, T>> {
        if now < self.wait_until || self.sent as usize >= WINDOW {
            return None;
        }
        self.wait_until = Moment(0);
        let ack = self.ack();
        let (seq, call) = self.open.get_mut(self.sent as usize)?;
        let is_first = *seq > self.ever_sent;
        assert!(!is_first || *seq == self.ever_sent + 1, "calls are first sent in order");
        self.ever_sent = self.ever_sent.max(*seq);
        self.sent += 1;
        Some(Sending { seq: *seq, ack, is_first, call })
    }

    /// Takes a reply that is `ok`, `rejected` or a final error. Returns the call, unless it was answered before.
    pub fn handle_outcome(&mut self, seq: u64) -> Option<T> {
        let index = self.index_of_sent(seq)?;
        let (_, call) = self.open.remove(index)?;
        self.sent -= u32::from(index < self.sent as usize);
        self.setbacks = 0;
        if self.open.is_empty() {
            self.wait_until = Moment(0);
            self.open.shrink_to(4);
        }
        Some(call)
    }

    /// Takes a retryable error from the current connection: after a wait, all unanswered calls are sent again.
    ///
    /// Returns when that wait ends, if this error began it. One error usually brings others for the calls behind
    /// it, and those share the wait.
    pub fn handle_retryable(&mut self, now: Moment, seq: u64, after_ms: Option<u32>) -> Option<Moment> {
        self.index_of_sent(seq)?;
        if self.resend_at().is_some() {
            return None;
        }
        let backoff = (FIRST_WAIT * (1 << self.setbacks.min(8))).min(LONGEST_WAIT);
        self.wait_until = now + backoff.max(Duration::from_millis(after_ms.unwrap_or(0).into()));
        self.setbacks = self.setbacks.saturating_add(1);
        self.sent = 0;
        Some(self.wait_until)
    }

    /// The client now uses another connection, on which all its unanswered calls are sent again at once.
    pub fn handle_new_connection(&mut self) {
        (self.sent, self.wait_until) = (0, Moment(0));
    }

    /// When the wait after a retryable error ends, if there is one.
    pub fn resend_at(&self) -> Option<Moment> {
        (self.wait_until != Moment(0)).then_some(self.wait_until)
    }

    /// The client holds the outcomes of all its events up to this `seq`.
    pub fn ack(&self) -> u64 {
        self.open.front().map_or(self.pushed, |(seq, _)| seq - 1)
    }

    /// The unanswered calls and their `seq`s, lowest first.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &T)> {
        self.open.iter().map(|(seq, call)| (*seq, call))
    }

    /// How many calls are unanswered, sent or not.
    pub fn len(&self) -> usize {
        self.open.len()
    }

    /// Whether every call is answered, so that a change of connection costs nothing.
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    fn index_of_sent(&self, seq: u64) -> Option<usize> {
        self.open.binary_search_by_key(&seq, |(seq, _)| *seq).ok().filter(|_| seq <= self.ever_sent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Moment = Moment(0);

    fn with_calls(count: usize) -> Outbox<()> {
        let mut outbox = Outbox::default();
        (0..count).for_each(|_| _ = outbox.push(()));
        outbox
    }

    /// Each call as (seq, ack, is_first).
    fn sends(outbox: &mut Outbox<()>, now: Moment) -> Vec<(u64, u64, bool)> {
        std::iter::from_fn(|| outbox.poll_send(now).map(|call| (call.seq, call.ack, call.is_first))).collect()
    }

    #[test]
    fn a_retryable_error_resends_everything_unanswered_once_lowest_first() {
        let mut outbox = with_calls(4);
        assert_eq!(sends(&mut outbox, START).len(), 4);
        outbox.handle_outcome(2).unwrap();
        let later = outbox.handle_retryable(START, 3, Some(50)).unwrap();
        assert_eq!(later - START, Duration::from_millis(50));
        assert_eq!(outbox.handle_retryable(START, 4, None), None);
        outbox.push(());
        assert_eq!(sends(&mut outbox, START), [], "a new event must not pass the refused ones");
        assert_eq!(sends(&mut outbox, later), [(1, 0, false), (3, 0, false), (4, 0, false), (5, 0, true)]);
    }

    #[test]
    fn the_ack_never_passes_an_open_call() {
        let mut outbox = with_calls(3);
        sends(&mut outbox, START);
        let acks = [2, 1, 3].map(|seq| outbox.handle_outcome(seq).map(|()| outbox.ack()));
        assert_eq!(acks, [Some(0), Some(2), Some(3)]);
    }

    #[test]
    fn a_new_connection_ends_the_wait() {
        let mut outbox = with_calls(2);
        sends(&mut outbox, START);
        outbox.handle_outcome(1);
        outbox.handle_retryable(START, 2, Some(1000));
        outbox.handle_new_connection();
        assert_eq!(sends(&mut outbox, START), [(2, 1, false)]);
    }

    #[test]
    fn replies_to_answered_or_unsent_calls_change_nothing() {
        let mut outbox = with_calls(1);
        sends(&mut outbox, START);
        outbox.handle_outcome(1);
        outbox.push(());
        for seq in [1, 2, 3] {
            assert_eq!((outbox.handle_outcome(seq), outbox.handle_retryable(START, seq, None)), (None, None));
        }
        assert_eq!(sends(&mut outbox, START), [(2, 1, true)]);
    }

    #[test]
    fn an_outcome_makes_room_in_the_window() {
        let mut outbox = with_calls(WINDOW + 5);
        assert_eq!(sends(&mut outbox, START).len(), WINDOW);
        outbox.handle_outcome(1);
        assert_eq!(sends(&mut outbox, START), [(WINDOW as u64 + 1, 1, true)]);
    }

    #[test]
    fn an_idle_outbox_fits_a_cache_line() {
        assert!(size_of::<Outbox<[u8; 100]>>() <= 64);
    }
}
