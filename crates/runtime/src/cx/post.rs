//! Calls that happen later, as events of their own: follow-ups and timers.
//!
//! The macros give each context a `Calls<P>` type whose methods encode their arguments and hand them to a `P`. So one
//! set of typed methods serves every way of sending.

use std::borrow::Cow;
use std::marker::PhantomData;
use std::time::Duration;

use loom_engine::Scope;
use loom_protocol::Path;

use crate::data::Exact;
use crate::fields::presence;
use crate::{Context, Data};

/// Takes a call, and delivers it.
pub trait Post {
    /// What the sender gets for a method that returns an `R`.
    type Answer<R>;

    /// Delivers one call.
    fn post<R: Exact>(self, method: &'static str, args: Vec<u8>) -> Self::Answer<R>;
}

/// A [`Post`] that takes a `T` as an argument. One that stores it needs [`Data`], so that a deploy can be held to its form.
#[diagnostic::on_unimplemented(
    message = "`{T}` can't be an argument of a follow-up or a timer",
    note = "those are stored, and this may only pass between an owner and its children"
)]
pub trait Carries<T> {}

#[diagnostic::do_not_recommend]
impl<T: Data> Carries<T> for FollowUp<'_> {}

#[diagnostic::do_not_recommend]
impl<T: Data> Carries<T> for Alarm<'_> {}

/// Sends a call once the running event has committed. See [`Cx::send`](crate::Cx::send).
///
/// ```
/// # use loom::prelude::*;
/// # #[loom::context] struct World { players: Children<Player> }
/// # #[loom::context(owner = World)] struct Player { gifts: Counter }
/// # #[loom::events] impl World {}
/// #[loom::events]
/// impl Player {
///     #[event]
///     fn thank(&self, cx: &Cx, friend: Address<Player>) {
///         cx.send(&friend).receive(5); // A separate event, which happens exactly once.
///     }
///
///     #[internal]
///     fn receive(&self, coins: u32) {
///         self.gifts.add(coins.into());
///     }
/// }
/// ```
pub struct FollowUp<'a> {
    pub(crate) scope: &'a Scope,
    pub(crate) to: Path,
    pub(crate) handles_rejection: fn(&Path, &str) -> bool,
}

impl Post for FollowUp<'_> {
    type Answer<R> = ();

    fn post<R: Exact>(self, method: &'static str, args: Vec<u8>) {
        self.scope.send(&self.to, method, args, (self.handles_rejection)(&self.to, method));
    }
}

/// One of a context's durable timers. Setting it replaces what it was set to, if the event commits.
///
/// It never fires early, or twice for one time. It fires as an event of its own, whether or not its context is in memory.
///
/// ```
/// # use std::time::Duration;
/// # use loom::{prelude::*, testing::{Sandbox, json}};
/// # #[loom::context] struct Oven { loaves: Counter }
/// #[loom::events]
/// impl Oven {
///     #[event]
///     fn bake(&self, cx: &Cx<Self>) {
///         cx.timer("batch").after(Duration::from_secs(600)).take_out(12);
///     }
///
///     #[internal]
///     fn take_out(&self, loaves: u32) {
///         self.loaves.add(loaves.into());
///     }
/// }
///
/// let oven = Sandbox::<Oven>::new();
/// oven.root().bake();
/// oven.advance(Duration::from_secs(600));
/// assert_eq!(oven.inspect("/"), json!({"loaves": 12}));
/// ```
#[must_use = "a timer is set by `after`, `at` or `every`, and then the method that it is to call"]
pub struct Timer<'a, C> {
    scope: &'a Scope,
    name: &'a str,
    context: PhantomData<fn() -> C>,
}

impl<'a, C: Context> Timer<'a, C> {
    pub(crate) fn new(scope: &'a Scope, name: &'a str) -> Self {
        Self { scope, name, context: PhantomData }
    }

    /// Fires once, this long after the event's time.
    pub fn after(self, delay: Duration) -> C::Calls<Alarm<'a>> {
        self.alarm(When::After(whole_ms(delay)))
    }

    /// Fires once, at this time in Unix ms.
    pub fn at(self, unix_ms: u64) -> C::Calls<Alarm<'a>> {
        self.alarm(When::At(unix_ms))
    }

    /// Fires after each `period`, until it is cancelled.
    ///
    /// If several periods have ended by the time that it can fire, as after an outage, it fires once, and
    /// [`Cx::missed_periods`](crate::Cx::missed_periods) gives the number of the others. Later periods end when they
    /// would have anyway.
    pub fn every(self, period: Duration) -> C::Calls<Alarm<'a>> {
        self.alarm(When::Every { period: whole_ms(period).max(1), never_skips: false })
    }

    /// Like [`Self::every`], but it fires once for each period that it has missed, as fast as it can. Use it only for
    /// long periods: at 20 Hz, a day's outage leaves 1,728,000 events to run.
    pub fn every_without_skipping(self, period: Duration) -> C::Calls<Alarm<'a>> {
        self.alarm(When::Every { period: whole_ms(period).max(1), never_skips: true })
    }

    /// Cancels the timer. False if it was not set.
    pub fn cancel(self) -> bool {
        self.scope.cancel_timer(&stored_name(self.name))
    }

    fn alarm(self, when: When) -> C::Calls<Alarm<'a>> {
        C::calls(Alarm { scope: self.scope, name: self.name, when })
    }
}

/// The name under which an author's timer is kept. Visits have timers in the same context, and a player may have chosen this name.
/// So one that looks like theirs gets a `^` before it, and so does one that looks like such an escaped name.
#[inline]
fn stored_name(name: &str) -> Cow<'_, str> {
    if presence::is_timer(name.trim_start_matches('^')) { format!("^{name}").into() } else { name.into() }
}

/// When a timer fires, in ms.
enum When {
    At(u64),
    After(u64),
    Every { period: u64, never_skips: bool },
}

/// Rounded up, so that no timer is early.
fn whole_ms(duration: Duration) -> u64 {
    u64::try_from(duration.as_nanos().div_ceil(1_000_000)).unwrap_or(u64::MAX)
}

/// Makes a call when a [`Timer`] is due.
///
/// ```
/// # use loom::prelude::*;
/// # #[loom::context] struct Auction {}
/// #[loom::events]
/// impl Auction {
///     #[event]
///     fn open(&self, cx: &Cx<Self>, until_ms: u64) {
///         let when_due: AuctionCalls<loom::Alarm> = cx.timer("end").at(until_ms);
///         when_due.close();
///     }
///
///     #[internal]
///     fn close(&self) {}
/// }
/// ```
pub struct Alarm<'a> {
    scope: &'a Scope,
    name: &'a str,
    when: When,
}

impl Post for Alarm<'_> {
    type Answer<R> = ();

    fn post<R: Exact>(self, method: &'static str, args: Vec<u8>) {
        self.scope.check_copy(&args);
        let (name, timer) = (stored_name(self.name), loom_engine::Timer::once(0, method, args));
        match self.when {
            When::At(due) => self.scope.set_timer(&name, &loom_engine::Timer { due, ..timer }),
            When::After(delay) => self.scope.set_timer_after(&name, delay, timer),
            When::Every { period, never_skips } => {
                let timer = loom_engine::Timer { every: Some(period), never_skips, ..timer };
                self.scope.set_timer_after(&name, period, timer);
            }
        }
    }
}
