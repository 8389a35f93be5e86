//! A handler's view of its event.

mod named;
pub(crate) mod post;
mod receivers;
pub(crate) mod retirement;
pub(crate) mod shared_tables;

use std::marker::PhantomData;

use loom_engine::{FieldId, Scope};
use loom_protocol::{Caller, Path};

use crate::finding::{self, unique};
use crate::link::Link;
use crate::{Address, Beneath, Context, Field, Finishes, FollowUp, Name, Ref, Root, TaskKind, Timer, Unique};

/// The event that is running: its time, its randomness, its caller, and what it may send.
///
/// A handler that wants one takes `cx: &Cx`, or `cx: &Cx<Self>` for the methods that need to know the context's type.
///
/// ```
/// # use loom::{prelude::*, testing::Sandbox};
/// # #[loom::context] struct Table {}
/// #[loom::events]
/// impl Table {
///     #[event]
///     fn roll(&self, cx: &Cx) -> (u64, u64) {
///         (1 + cx.random_below(6), cx.now_ms())
///     }
/// }
///
/// let (die, _rolled_at) = Sandbox::<Table>::new().root().roll();
/// assert!((1..=6).contains(&die));
/// ```
pub struct Cx<C = ()> {
    pub(crate) scope: Scope,
    /// Whether the context has an `#[on_rejected]` method for a follow-up to this address and method.
    handles_rejection: fn(&Path, &str) -> bool,
    context: PhantomData<fn() -> C>,
}

/// What `Cx`'s parameter may be in a method of `C`. Any other type would let it reach what `C` does not own.
#[diagnostic::on_unimplemented(message = "a method of `{C}` takes `&Cx` or `&Cx<Self>`, not `&Cx<{Self}>`")]
pub trait ViewOf<C> {}

impl<C: Context> ViewOf<C> for () {}
impl<C: Context> ViewOf<C> for C {}

/// The parameter of a `Cx<Self>`, as opposed to that of a plain `Cx`.
#[diagnostic::on_unimplemented(
    message = "a plain `&Cx` does not know its context, which this method needs",
    label = "declare the parameter as `cx: &Cx<Self>`"
)]
pub trait Declared: Context {}

#[diagnostic::do_not_recommend]
impl<C: Context> Declared for C {}

/// The `Cx` for a method of `C`.
#[inline]
pub fn cx<C: Context, V: ViewOf<C>>(scope: &Scope) -> Cx<V> {
    Cx { scope: scope.clone(), handles_rejection: C::handles_rejection, context: PhantomData }
}

/// The scope of the method that has been given `cx`.
#[inline]
pub fn scope_of<C>(cx: &Cx<C>) -> &Scope {
    &cx.scope
}

impl<C> Cx<C> {
    /// Who sent the event. For a follow-up or a timer, the subject is the path of the context that sent or set it.
    pub fn caller(&self) -> Caller {
        self.scope.caller()
    }

    /// The [name](Name::of_subject) of the caller's subject: that of the context for which it passes `is_target`.
    pub fn caller_name(&self) -> Name {
        Name::of_subject(&self.caller().subject)
    }

    /// The event's time, in Unix ms. It stands still during the event.
    pub fn now_ms(&self) -> u64 {
        self.scope.now_ms()
    }

    /// How many periods the timer that caused this event has [skipped](Timer::every), or has lost to a handler that
    /// failed. Many lost periods may be told in parts, over several events. It is the same in every context that the event
    /// calls, and zero in any other event.
    pub fn missed_periods(&self) -> u64 {
        self.scope.missed_periods()
    }

    /// 64 random bits, the same however often the handler is run. No caller can work them out from others that it has seen.
    /// An event's numbers all come from 64 secret bits, which is too few for a cryptographic key.
    pub fn random(&self) -> u64 {
        self.scope.random()
    }

    /// A random number in `0..bound`, or 0 if `bound` is 0.
    pub fn random_below(&self, bound: u64) -> u64 {
        ((u128::from(self.random()) * u128::from(bound)) >> 64) as u64
    }

    /// An id for an item, an order or a new context. Unlike a number from a counter, it makes no events wait for each other.
    ///
    /// It is the event's time and 80 [random](Self::random) bits, as 32 hexadecimal digits, so ids sort by their times. Two of the
    /// same millisecond are equal with a chance of about one in 2⁶⁴ at most.
    pub fn unique_id(&self) -> Name {
        let id = format!("{:012x}{:016x}{:04x}", self.now_ms(), self.random(), self.random() as u16);
        id.parse().expect("digits make a name")
    }

    /// Like mapping `body` over `items` in order, except that their calls to other machines all travel together.
    pub fn at_once<I, R>(&self, items: impl IntoIterator<Item = I>, body: impl FnMut(I) -> R) -> Vec<R> {
        self.scope.at_once(items, body)
    }

    /// Sends a follow-up to any context: `cx.send(&account).deposit(5)`.
    ///
    /// It leaves if this event commits, and is then applied exactly once, after this context's earlier follow-ups to
    /// the same receiver. If it is rejected, this context's `#[on_rejected]` method is told.
    pub fn send<'a, T: Context>(&'a self, to: &'a Address<T>) -> T::Calls<FollowUp<'a>> {
        T::calls(FollowUp { scope: &self.scope, to: to.path().clone(), handles_rejection: self.handles_rejection })
    }

    /// Sends a follow-up to the context with a unique name, whoever owns it: `cx.send_named::<Account>(&to).deposit(5)`.
    ///
    /// It is like any other, and keeps its order among this context's follow-ups to that name. If no context has the name
    /// when it arrives, it is rejected with `no_such_context`.
    pub fn send_named<T: Unique>(&self, name: &Name) -> T::Calls<FollowUp<'_>> {
        let to = finding::alias(T::KIND, name);
        T::calls(FollowUp { scope: &self.scope, to, handles_rejection: self.handles_rejection })
    }

    /// Starts a [task](macro@crate::task), if this event commits: `cx.start::<charge>(order)`. Returns its key.
    ///
    /// It is tried at least once, and this context's `#[on_finished]` method then gets one result, exactly once.
    pub fn start<T: TaskKind>(&self, input: T::Input) -> String
    where
        C: Finishes<T>,
    {
        crate::task::start::<T>(&self.scope, &input)
    }
}

// The bounds are on the methods, since only there does the compiler give `Declared`'s message.
impl<C> Cx<C> {
    /// This context's address.
    pub fn address(&self) -> Address<C>
    where
        C: Declared,
    {
        Address::trusted(self.scope.path())
    }

    /// Whether `address` lies beneath this context, whether or not anything exists there.
    pub fn owns<T: Beneath<C>>(&self, address: &Address<T>) -> bool
    where
        C: Declared,
    {
        let path = self.scope.path();
        path != *address.path() && path.contains(address.path())
    }

    /// The context at `address`, if it exists and lies beneath this one. The owners in between are not visited.
    pub fn owned<T: Beneath<C>>(&self, address: &Address<T>) -> Option<Ref<T>>
    where
        C: Declared,
    {
        let found = self.owns(address) && self.scope.exists(address.path());
        found.then(|| T::reference(Link::new(&self.scope, self.scope.reach(address.path()))))
    }

    /// This context's durable timer with this name: `cx.timer("close").after(minute).close()`.
    pub fn timer<'a>(&'a self, name: &'a str) -> Timer<'a, C>
    where
        C: Declared,
    {
        Timer::new(&self.scope, name)
    }

    /// A field as an older version declared it, for an `#[upgrade(converts = [..])]` to `take`.
    pub fn former<F: Field<C>>(&self, name: &str) -> F
    where
        C: Declared,
    {
        F::bind(&self.scope, FieldId::of(name))
    }
}

impl<C: Root> Cx<C> {
    /// Creates a context with a unique name at `address`, or returns `None` if a context of its kind has that name, under
    /// any owner. If the owner is missing, the event is rejected with `no_such_context`. If it has no `Children` field for
    /// the kind, the handler fails.
    ///
    /// This uses none of the root's state, so give the event the new context's owner as its `home`. A deleted context's name
    /// is free for every later event, which may wait a moment for it. The deleting event itself still finds it taken.
    pub fn create_unique<T: Unique>(&self, address: &Address<T>) -> Option<Ref<T>> {
        unique::create::<C, T>(&self.scope, address.path()).map(T::reference)
    }
}
