//! The client's half of the protocol's rules on order and overload, free of I/O, so that load generators and simulators
//! can share it.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::time::Duration;

use loom_protocol::CallError;
use loom_units::Moment;

/// A client's window until a node tells it another, and the widest that it uses. Further calls wait their turn, unsent.
const WIDEST_WINDOW: u16 = 256;

/// The wait before sending again doubles from the first to the last of these, unless the node asks for longer.
const FIRST_WAIT: Duration = Duration::from_millis(10);
const MAX_WAIT: Duration = Duration::from_millis(200);

/// The `seq` of an event that has never been sent. It gets its own only then, so giving it up leaves no hole.
const UNSENT: u64 = u64::MAX;

/// One client's unanswered calls. `T` is whatever the caller needs to send a call again and to deliver its outcome.
///
/// After any of the other methods, and at [`Outbox::resend_at`], call [`Outbox::give_up_late`], and then send what
/// [`Outbox::poll_send`] returns for as long as the connection's window has room. A client may change connection at any
/// time if it then calls [`Outbox::handle_new_connection`]. The caller bounds the queue, by [`Outbox::len`].
///
/// ```
/// use loom_client::{Moment, Outbox};
///
/// let (mut outbox, now) = (Outbox::default(), Moment(0));
/// outbox.push("walk", Moment::NEVER);
/// let seq = outbox.poll_send(now).unwrap().seq;
///
/// outbox.handle_new_connection(); // The call has had no answer, so it is sent again.
/// assert_eq!(outbox.poll_send(now).map(|sending| sending.seq), Some(seq));
/// assert_eq!(outbox.handle_outcome(seq), Some("walk"));
/// ```
#[derive(Clone, Debug)]
pub struct Outbox<T> {
    /// In `seq` order, which puts the unsent ones last.
    open: VecDeque<Entry<T>>,
    /// The latest `seq` that was ever sent.
    ever_sent: u64,
    /// Nothing is sent before this, since the node would refuse it. Zero when there is no such wait.
    wait_until: Moment,
    /// No unsent event has an earlier deadline.
    next_deadline: Moment,
    /// How many of `open`, from the front, have been sent since the last retryable error or new connection.
    sent: u16,
    window: u16,
    /// Rounds of sending again since the last outcome.
    setbacks: u8,
    /// The wait is the pause that came with a declined call, so nothing cuts it short.
    is_paused: bool,
}

#[derive(Clone, Debug)]
struct Entry<T> {
    seq: u64,
    deadline: Moment,
    /// The copies that were sent and not declined. While there is none, the event has certainly not been applied.
    copies: u32,
    call: T,
}

/// A call to put on the wire now.
///
/// ```
/// use loom_client::{Moment, Outbox};
///
/// let mut outbox = Outbox::default();
/// outbox.push("walk", Moment::NEVER);
/// while let Some(sending) = outbox.poll_send(Moment(0)) {
///     println!("Send {} with seq {} and ack {}.", sending.call, sending.seq, sending.ack);
/// }
/// ```
#[derive(Debug)]
pub struct Sending<'a, T> {
    /// The call's `seq`.
    pub seq: u64,
    /// The call's `ack`. A client that gives events up must send it.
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
        Self {
            open: VecDeque::new(),
            ever_sent: seq,
            wait_until: Moment(0),
            next_deadline: Moment::NEVER,
            sent: 0,
            window: WIDEST_WINDOW,
            setbacks: 0,
            is_paused: false,
        }
    }

    /// Queues a new event. It is given up if it can't be sent by `deadline`, which may be [`Moment::NEVER`].
    pub fn push(&mut self, call: T, deadline: Moment) {
        // Most clients never have two calls open, and there may be millions of them.
        if self.open.capacity() == 0 {
            self.open.reserve_exact(1);
        }
        self.next_deadline = self.next_deadline.min(deadline);
        self.open.push_back(Entry { seq: UNSENT, deadline, copies: 0, call });
    }

    /// Whether [`Outbox::poll_send`] would return a call.
    pub fn can_send(&self, now: Moment) -> bool {
        now >= self.wait_until && self.sent < self.window && self.in_flight() < self.open.len()
    }

    /// Whether the next call to send may have been applied. No deadline ends its wait, so it should go before other
    /// clients' calls when their connection's window is full.
    pub fn is_next_in_doubt(&self) -> bool {
        self.open.get(self.in_flight()).is_some_and(|entry| entry.copies > 0)
    }

    /// Removes and returns all events if any of them may have been applied, for a client that can't send them again.
    pub fn abandon_if_in_doubt(&mut self) -> Vec<T> {
        if self.open.iter().all(|entry| entry.copies == 0) {
            return Vec::new();
        }
        self.abandon()
    }

    /// Takes out all calls. Those that were sent may yet take effect.
    pub(crate) fn abandon(&mut self) -> Vec<T> {
        self.handle_new_connection();
        self.open.drain(..).map(|entry| entry.call).collect()
    }

    /// The next call to send, lowest first.
    pub fn poll_send(&mut self, now: Moment) -> Option<Sending<'_, T>> {
        if !self.can_send(now) {
            return None;
        }
        self.wait_until = Moment(0);
        self.is_paused = false;
        let ack = self.ack();
        let entry = &mut self.open[usize::from(self.sent)];
        let is_first = entry.seq == UNSENT;
        if is_first {
            self.ever_sent += 1;
            entry.seq = self.ever_sent;
        }
        entry.copies = entry.copies.saturating_add(1);
        self.sent += 1;
        Some(Sending { seq: entry.seq, ack, is_first, call: &mut entry.call })
    }

    /// Removes the events that have missed their deadlines and can never be applied, and passes each to `give_up`.
    ///
    /// Those are the unsent ones, and the [declined](Outbox::give_up_declined) ones that can't be sent again in time.
    pub fn give_up_late(&mut self, now: Moment, mut give_up: impl FnMut(T)) {
        let next_chance = now.max(self.wait_until);
        while let Some(call) = self.take_declined(|deadline| deadline < next_chance) {
            give_up(call);
        }
        if now <= self.next_deadline {
            return;
        }
        self.next_deadline = Moment::NEVER;
        let mut index = self.open.partition_point(|entry| entry.seq != UNSENT);
        while let Some(entry) = self.open.get(index) {
            if now <= entry.deadline {
                self.next_deadline = self.next_deadline.min(entry.deadline);
                index += 1;
            } else if let Some(entry) = self.open.remove(index) {
                give_up(entry.call);
            }
        }
    }

    /// Removes the events of which every copy was declined, whatever their deadlines, and passes each to `give_up`. One
    /// goes only once it is the oldest, so that the next `ack` covers it.
    pub fn give_up_declined(&mut self, mut give_up: impl FnMut(T)) {
        while let Some(call) = self.take_declined(|_| true) {
            give_up(call);
        }
    }

    fn take_declined(&mut self, is_late: impl FnOnce(Moment) -> bool) -> Option<T> {
        let entry =
            self.open.pop_front_if(|first| first.seq != UNSENT && first.copies == 0 && is_late(first.deadline))?;
        self.sent = self.sent.saturating_sub(1);
        Some(entry.call)
    }

    /// Takes the `window` of a reply from the current connection.
    pub fn handle_window(&mut self, window: NonZeroU32) {
        self.window = window.get().min(WIDEST_WINDOW.into()) as u16;
    }

    /// Whether just one copy of the call was sent and not declined. An error for that copy then speaks for the event.
    pub(crate) fn has_one_copy(&self, seq: u64) -> bool {
        self.index_of_sent(seq).is_some_and(|index| self.open[index].copies == 1)
    }

    /// Takes a reply that is `ok`, `rejected` or a final error. Returns the call, unless it was answered before.
    pub fn handle_outcome(&mut self, seq: u64) -> Option<T> {
        let index = self.index_of_sent(seq)?;
        let entry = self.open.remove(index)?;
        self.sent -= u16::from(index < self.in_flight());
        self.setbacks = 0;
        if self.open.is_empty() {
            self.end_wait();
            self.open.shrink_to(4);
        }
        Some(entry.call)
    }

    /// Takes a retryable error from the current connection: after a wait, all unanswered calls are sent again.
    ///
    /// Returns when that wait ends, if this error began or lengthened it. One error usually brings others for the calls
    /// behind it, and those share the wait.
    pub fn handle_retryable(&mut self, now: Moment, seq: u64, error: &CallError) -> Option<Moment> {
        self.back_off(now, seq, error, |longest| longest)
    }

    /// The same, but `pause` chooses the wait, given how far this client has backed off.
    pub(crate) fn back_off(
        &mut self,
        now: Moment,
        seq: u64,
        error: &CallError,
        pause: impl FnOnce(Duration) -> Duration,
    ) -> Option<Moment> {
        let index = self.index_of_sent(seq)?;
        if error.is_declined {
            self.open[index].copies = self.open[index].copies.saturating_sub(1);
        }
        let begins_pause = error.is_declined && !self.is_paused;
        if self.resend_at().is_some() && !begins_pause {
            return None;
        }
        let backoff = pause((FIRST_WAIT * (1 << self.setbacks.min(8))).min(MAX_WAIT));
        let wait = backoff.max(Duration::from_millis(error.after_ms.unwrap_or(0).into()));
        self.wait_until = self.wait_until.max(now + wait);
        self.is_paused = error.is_declined;
        self.setbacks = self.setbacks.saturating_add(1);
        self.sent = 0;
        Some(self.wait_until)
    }

    /// The client now uses another connection, on which all its unanswered calls are sent again. That is at once, unless
    /// it has been asked to pause.
    pub fn handle_new_connection(&mut self) {
        self.sent = 0;
        self.end_wait();
    }

    fn end_wait(&mut self) {
        if !self.is_paused {
            self.wait_until = Moment(0);
        }
    }

    /// When the wait after a retryable error ends, if nothing has been sent since.
    pub fn resend_at(&self) -> Option<Moment> {
        Some(self.wait_until).filter(|&until| until != Moment(0))
    }

    /// The client holds the outcomes of all its events up to this `seq`, or has given them up.
    pub fn ack(&self) -> u64 {
        self.open.front().filter(|first| first.seq != UNSENT).map_or(self.ever_sent, |first| first.seq - 1)
    }

    /// The unanswered calls, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.open.iter().map(|entry| &entry.call)
    }

    /// How many calls have been sent since the last retryable error or new connection, and are unanswered. They are the
    /// oldest.
    pub fn in_flight(&self) -> usize {
        self.sent.into()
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
        self.open.binary_search_by_key(&seq, |entry| entry.seq).ok().filter(|_| seq <= self.ever_sent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Moment = Moment(0);
    const WINDOW: usize = WIDEST_WINDOW as usize;
    const SECOND: Duration = Duration::from_secs(1);

    fn unavailable(after_ms: Option<u32>) -> CallError {
        CallError { after_ms, ..CallError::new(loom_protocol::ErrorCode::Unavailable, "") }
    }

    fn given_up(outbox: &mut Outbox<()>, now: Moment) -> usize {
        let mut count = 0;
        outbox.give_up_late(now, |()| count += 1);
        count
    }

    fn with_calls(count: usize) -> Outbox<()> {
        let mut outbox = Outbox::default();
        for _ in 0..count {
            outbox.push((), Moment::NEVER);
        }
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
        let later = outbox.handle_retryable(START, 3, &unavailable(Some(50))).unwrap();
        assert_eq!(later - START, Duration::from_millis(50));
        assert_eq!(outbox.handle_retryable(START, 4, &unavailable(None)), None);
        outbox.push((), Moment::NEVER);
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
        outbox.handle_retryable(START, 2, &unavailable(Some(1000)));
        outbox.handle_new_connection();
        assert_eq!(sends(&mut outbox, START), [(2, 1, false)]);
    }

    #[test]
    fn replies_to_answered_or_unsent_calls_change_nothing() {
        let mut outbox = with_calls(1);
        sends(&mut outbox, START);
        outbox.handle_outcome(1);
        outbox.push((), Moment::NEVER);
        for seq in [1, 2, 3] {
            assert_eq!(
                (outbox.handle_outcome(seq), outbox.handle_retryable(START, seq, &unavailable(None))),
                (None, None)
            );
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
    fn an_event_that_is_held_past_its_deadline_takes_no_seq() {
        let mut outbox = Outbox::default();
        outbox.handle_window(NonZeroU32::MIN);
        for deadline in [START + SECOND, Moment::NEVER, START + SECOND, Moment::NEVER] {
            outbox.push((), deadline);
        }
        assert_eq!(sends(&mut outbox, START), [(1, 0, true)]);
        assert_eq!(given_up(&mut outbox, START + SECOND), 0);
        assert_eq!(given_up(&mut outbox, START + 2 * SECOND), 1, "the first was sent in time");
        outbox.handle_window(NonZeroU32::MAX);
        assert_eq!(sends(&mut outbox, START + 2 * SECOND), [(2, 0, true), (3, 0, true)]);
    }

    #[test]
    fn a_declined_event_is_given_up_only_if_no_other_copy_is_about() {
        for has_other_copy in [false, true] {
            let mut outbox = Outbox::default();
            outbox.push((), START + SECOND);
            sends(&mut outbox, START);
            if has_other_copy {
                outbox.handle_new_connection();
                sends(&mut outbox, START);
            }
            let later = outbox.handle_retryable(START, 1, &CallError::declined("", 2 * SECOND)).unwrap();
            assert_eq!(given_up(&mut outbox, START), usize::from(!has_other_copy));
            outbox.push((), Moment::NEVER);
            outbox.handle_new_connection();
            assert_eq!(sends(&mut outbox, START + SECOND), [], "the pause holds on any connection");
            assert_eq!(sends(&mut outbox, later)[0], if has_other_copy { (1, 0, false) } else { (2, 1, true) });
        }
    }

    #[test]
    fn an_idle_outbox_fits_a_cache_line() {
        assert!(size_of::<Outbox<[u8; 100]>>() <= 64);
    }
}
