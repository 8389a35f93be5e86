//! Who attends a context.
//!
//! A visit is an entry of the context's [`Presence`], and a timer that is due at once. The engine holds that timer for as long as the
//! visit's client is connected. Every way in which a visit ends takes the entry out first, so its handler runs once.
//!
//! If that handler fails at a lapse, the engine keeps a dead letter, and has the entry moved to the *owed leaves*. The retry of that
//! letter, or else the deletion of the context, runs the handler.

pub(crate) mod closing;
pub(crate) mod strangers;

use std::time::Duration;

use loom_engine::{FieldId, Scope, Whereabouts};
use loom_protocol::visit::{self, LEAVE, OUST, STATE};
use loom_protocol::{Encoding, Payload, Role};
use serde::{Deserialize, Serialize};

use crate::access::{Admission, permit};
use crate::context::{DISMISSALS, FieldVisitor, OWED_LEAVES, enter, unknown_event};
use crate::encoding::{EMPTY_MAP, decode_arguments, encode};
use crate::invocation::{Invocation, Mode};
use crate::view::{Audience, ViewBuilder, Visible};
use crate::wrong_build::fail;
use crate::{Applicant, Context, Data, Field, Map, Name};

/// The method of a visit's timer.
pub(crate) const LAPSE: &str = "loom.lapse";
/// The method of the timer that removes a dismissal's reason.
const FORGET: &str = "loom.forget_visit";
/// What the macros call a context's `#[on_leave]` method.
const ON_LEAVE: &str = "loom.left";
const LAPSED: &str = "lapsed";
const SHAPE: &str = "presence";
const DISMISSALS_KEPT: Duration = Duration::from_secs(600);
/// The most visits that a player has to one context, and the most dismissals that are kept for one name. Each takes one of the
/// context's timers, and a player must not be able to use those up.
const MAX_FOR_ONE_NAME: usize = 100;

/// The visits that a context has now. Its `#[on_join]` method admits each, and its `#[on_leave]` method hears of each one's end.
///
/// While either method runs, the field does not have that visit.
///
/// ```
/// # use loom::{prelude::*, testing::{Sandbox, json}};
/// #[loom::context]
/// struct Lobby {
///     here: Presence,
///     partings: Outputs<(Name, Left)>,
/// }
///
/// #[loom::events]
/// impl Lobby {
///     #[on_join(allow = true)]
///     fn joined(&self) {}
///
///     #[on_leave]
///     fn left(&self, visit: Visit, why: Left) {
///         self.partings.emit((visit.name, why));
///     }
/// }
///
/// let lobby = Sandbox::<Lobby>::new();
/// lobby.attend_as("ada", "/", json!({})).unwrap().leave();
/// assert_eq!(lobby.outputs("/"), [json!(["ada", "left"])]);
/// ```
pub struct Presence {
    scope: Scope,
    /// By their names and their tickets.
    visits: Map<(Name, Name), Visit>,
    tell: fn(&Scope, &Visit, &Left),
}

/// One client's stay at a context.
///
/// ```
/// fn greeting(visit: &loom::Visit) -> String {
///     format!("{} has been here since {}.", visit.name, visit.since_ms)
/// }
/// ```
#[crate::data]
pub struct Visit {
    /// Tells it from every other visit, those of the same caller too.
    pub id: Name,
    /// The [name](Name::of_subject) of its caller's subject.
    pub name: Name,
    /// When it began, in Unix ms.
    pub since_ms: u64,
}

/// Why a visit has ended.
///
/// ```
/// fn may_come_back(why: &loom::Left) -> bool {
///     *why == loom::Left::Lapsed
/// }
/// ```
#[crate::data]
#[serde(rename_all = "snake_case")]
pub enum Left {
    /// Its client has ended it.
    #[serde(rename = "left")]
    Willingly,
    /// Its client has had no connection for the whole grace.
    Lapsed,
    /// A handler has [dismissed](Presence::dismiss) it, for this reason.
    Dismissed(Name),
    /// Its context is about to be deleted, in the same event.
    Deleted,
}

/// What the client of a new visit gets.
#[crate::data]
pub struct Ticket {
    /// The visit's id.
    pub visit: Name,
}

/// The arguments of the methods that are about one visit.
#[derive(Serialize, Deserialize)]
pub(crate) struct Which {
    pub(crate) visit: Name,
    /// Only Loom's own events say. For a client's, it is the caller's.
    pub(crate) name: Option<Name>,
}

/// The arguments of [`ON_LEAVE`].
#[derive(Serialize)]
struct Leaving<'a> {
    visit: &'a Visit,
    why: &'a Left,
}

impl Presence {
    /// Every visit, by name.
    pub fn all(&self) -> Vec<Visit> {
        self.visits.range(..).map(|(_, visit)| visit).collect()
    }

    /// The visits of the subject with this name, the oldest first.
    pub fn of(&self, name: &Name) -> Vec<Visit> {
        self.visits.starting_with(name).map(|(_, visit)| visit).collect()
    }

    /// Whether the subject with this name has a visit.
    pub fn contains(&self, name: &Name) -> bool {
        self.visits.starting_with(name).next().is_some()
    }

    /// How many visits there are.
    pub fn len(&self) -> usize {
        self.visits.len()
    }

    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.visits.is_empty()
    }

    /// Ends a visit, and runs the context's `#[on_leave]` method before it returns. The visit's client is told the `reason`. False if
    /// the visit has ended already.
    pub fn dismiss(&self, visit: &Visit, reason: &Name) -> bool {
        let was_here = self.end(&visit.name, &visit.id, &Left::Dismissed(reason.clone()));
        if was_here {
            let dismissals = dismissals(&self.scope);
            if let Some((oldest, _)) = dismissals.starting_with(&visit.name).nth_back(MAX_FOR_ONE_NAME - 1) {
                dismissals.remove(&oldest);
                self.scope.cancel_timer(&forgetting(&oldest.1));
            }
            dismissals.insert(&(visit.name.clone(), visit.id.clone()), reason.clone());
            let wait_ms = DISMISSALS_KEPT.as_millis() as u64;
            self.scope.set_timer_after(&forgetting(&visit.id), wait_ms, timer(0, FORGET, visit));
        }
        was_here
    }

    fn end(&self, name: &Name, id: &Name, why: &Left) -> bool {
        let key = (name.clone(), id.clone());
        let owed = || matches!(why, Left::Lapsed).then(|| owed_leaves(&self.scope).remove(&key))?;
        let Some(visit) = self.visits.remove(&key).or_else(owed) else { return false };
        self.scope.forestall_timer(&visit::timer_name(id), || (self.tell)(&self.scope, &visit, why));
        true
    }

    /// The field of the context at `scope`, whose state is upgraded first if that is due.
    fn at<C: Context>(scope: &Scope) -> Option<Self> {
        let field = field_of::<C>()?;
        enter::<C>(scope);
        Some(<Self as Field<C>>::bind(scope, field))
    }
}

impl<C: Context> Field<C> for Presence {
    const SLOT: Option<&str> = Some("$presence");

    #[inline]
    fn bind(scope: &Scope, id: FieldId) -> Self {
        Self { scope: scope.clone(), visits: Field::<C>::bind(scope, id), tell: tell::<C> }
    }

    #[inline]
    fn scope(&self) -> &Scope {
        &self.scope
    }

    fn accept(name: &'static str, visitor: &mut impl FieldVisitor<C>) {
        <Map<(Name, Name), Visit> as Field<C>>::accept(name, &mut Reshaped { visitor, shape: SHAPE });
    }
}

impl Visible for Presence {
    type Entry = Visit;

    fn show(name: &'static str, audience: Audience<Visit>, builder: &mut ViewBuilder) {
        Map::<(Name, Name), Visit>::show(name, audience, builder);
    }
}

/// Shows a field to a visitor under another shape, so that no deploy takes it for a plain one.
struct Reshaped<'a, V> {
    visitor: &'a mut V,
    shape: &'static str,
}

type Inspect = fn(&Scope, FieldId) -> serde_json::Value;

impl<C, V: FieldVisitor<C>> FieldVisitor<C> for Reshaped<'_, V> {
    fn data<K: Data, T: Data>(&mut self, name: &'static str, _: &'static str, inspect: Inspect) {
        self.visitor.data::<K, T>(name, self.shape, inspect);
    }

    fn reads(&mut self, name: &'static str, is_whole: fn(&[u8], &[u8]) -> bool) {
        self.visitor.reads(name, is_whole);
    }

    fn children<T: Context>(&mut self, _: &'static str) {}
}

fn field_of<C: Context>() -> Option<FieldId> {
    struct Search(Option<FieldId>);

    impl<C> FieldVisitor<C> for Search {
        fn data<K: Data, T: Data>(&mut self, name: &'static str, shape: &'static str, _: Inspect) {
            if shape == SHAPE {
                self.0 = Some(FieldId::of(name));
            }
        }

        fn children<T: Context>(&mut self, _: &'static str) {}
    }

    let mut search = Search(None);
    C::each_field(&mut search);
    search.0
}

/// # Panics
/// If `C` has a method for visits, and nowhere to keep them.
pub(crate) fn check_declarations<C: Context>() {
    assert!(
        field_of::<C>().is_some() || !(C::has_event(visit::ATTEND) || C::has_method(ON_LEAVE)),
        "`{}` has an `#[on_join]` or `#[on_leave]` method, so it needs a field of the type `Presence`",
        C::KIND
    );
}

fn tell<C: Context>(scope: &Scope, visit: &Visit, why: &Left) {
    if C::has_method(ON_LEAVE) {
        let args = Payload { encoding: Encoding::Binary, bytes: encode(&Leaving { visit, why }) };
        if let Err(error) = C::invoke_method(scope, ON_LEAVE, &args, Mode::Owner) {
            fail(scope, error.message);
        }
    }
}

fn dismissals(scope: &Scope) -> Map<(Name, Name), Name> {
    Field::<()>::bind(scope, DISMISSALS)
}

fn owed_leaves(scope: &Scope) -> Map<(Name, Name), Visit> {
    Field::<()>::bind(scope, OWED_LEAVES)
}

/// The name of the timer that removes the reason of this visit's dismissal.
fn forgetting(id: &Name) -> String {
    [FORGET, ":", id].concat()
}

/// Whether a visit or a dismissal could have a timer of this name.
#[inline]
pub(crate) fn is_timer(name: &str) -> bool {
    [visit::KIND, FORGET].iter().any(|kind| name.strip_prefix(kind).is_some_and(|rest| rest.starts_with(':')))
}

fn timer(due: u64, method: &str, visit: &Visit) -> loom_engine::Timer {
    let args = encode(&Which { visit: visit.id.clone(), name: Some(visit.name.clone()) });
    loom_engine::Timer::once(due, method, args)
}

/// What an `#[on_join]` method may return.
#[diagnostic::on_unimplemented(message = "an `#[on_join]` method returns nothing, or a `Result<(), Refusal>`")]
pub trait Welcome {
    /// What its event returns.
    type Outcome;

    /// Gives the ticket that `admit` makes, unless this is a refusal.
    fn and_admit(self, admit: impl FnOnce() -> Ticket) -> Self::Outcome;
}

impl Welcome for () {
    type Outcome = Ticket;

    fn and_admit(self, admit: impl FnOnce() -> Ticket) -> Ticket {
        admit()
    }
}

impl<E> Welcome for Result<(), E> {
    type Outcome = Result<Ticket, E>;

    fn and_admit(self, admit: impl FnOnce() -> Ticket) -> Self::Outcome {
        self.map(|()| admit())
    }
}

/// Begins a visit of the event's caller, unless `handler` refuses it.
pub fn join<C: Context, W: Welcome>(scope: &Scope, grace_ms: u64, handler: impl FnOnce(&Visit) -> W) -> W::Outcome {
    let presence = Presence::at::<C>(scope).expect("this is checked when the application is made");
    let (caller, since_ms) = (scope.caller(), scope.now_ms());
    let context = scope.id().expect("its event has begun");
    let ticket = visit::new_ticket(since_ms, scope.random(), context, &caller, Duration::from_millis(grace_ms));
    let name = Name::of_subject(&caller.subject);
    let last_visit = presence.visits.starting_with(&name).next_back().map(|((_, id), _)| id);
    let last_dismissal = dismissals(scope).starting_with(&name).next_back().map(|((_, id), _)| id);
    let id: Name =
        visit::sorted_after(ticket, last_visit.max(last_dismissal).as_deref()).parse().expect("digits make a name");
    let visit = Visit { id: id.clone(), name, since_ms };
    if caller.role == Role::Player
        && let Some((_, oldest)) = presence.visits.starting_with(&visit.name).nth_back(MAX_FOR_ONE_NAME - 1)
    {
        presence.dismiss(&oldest, &crate::name!("too_many"));
    }
    handler(&visit).and_admit(|| {
        scope.set_timer(&visit::timer_name(&id), &timer(visit::timer_date(since_ms), LAPSE, &visit));
        presence.visits.insert(&(visit.name.clone(), id.clone()), visit.clone());
        Ticket { visit: id }
    })
}

/// Whether a client may send `event` about a visit that it has.
pub(crate) fn is_event(event: &str) -> bool {
    matches!(event, LEAVE | STATE)
}

pub(crate) fn is_method(method: &str) -> bool {
    matches!(method, LEAVE | STATE | LAPSE | FORGET | OUST)
}

/// The rule of joining is not asked again, since a visit outlasts a change of owner or of claims. [`strangers`] keeps others out.
pub(crate) fn admit<C: Context>(caller: Applicant<'_>, event: &str, args: &Payload) -> Admission {
    field_of::<C>().ok_or_else(|| unknown_event::<C>(event))?;
    let Which { visit, .. } = decode_arguments(args)?;
    permit(visit::is_held_by(&visit, caller.caller), event).map(|()| None)
}

pub(crate) fn invoke<C: Context>(scope: &Scope, method: &str, args: &Payload) -> Invocation {
    let Which { visit: id, name } = decode_arguments(args)?;
    let name = name.filter(|_| !is_event(method)).unwrap_or_else(|| Name::of_subject(&scope.caller().subject));
    if method == STATE {
        scope.begin_query_of_address();
    }
    if scope.is_clients_call()
        && let Some(address) = scope.destination_of_old_visit(&id)
    {
        scope.reject_as_missing(Some(address));
    }
    if strangers::is_stranger(scope, &id) {
        return Ok(Ok(if method == STATE { state(Some(LAPSED)) } else { vec![EMPTY_MAP] }));
    }
    check_context(scope, &id);
    if method == STATE {
        scope.begin_query();
        // A visit whose handler failed when it lapsed is still in the field for a moment.
        let is_over = !scope.has_timer(&visit::timer_name(&id));
        let dismissal = is_over.then(|| dismissals(scope).get(&(name, id)));
        return Ok(Ok(state(dismissal.as_ref().map(|reason| reason.as_deref().unwrap_or(LAPSED)))));
    }
    scope.begin(false);
    if method == FORGET {
        dismissals(scope).remove(&(name, id));
    } else if method == OUST {
        let key = (name, id);
        if let Some(visit) = Presence::at::<C>(scope).and_then(|presence| presence.visits.remove(&key)) {
            owed_leaves(scope).insert(&key, visit);
        }
    } else {
        let presence = Presence::at::<C>(scope).ok_or_else(|| unknown_event::<C>(method))?;
        presence.end(&name, &id, if method == LAPSE { &Left::Lapsed } else { &Left::Willingly });
    }
    Ok(Ok(vec![EMPTY_MAP]))
}

fn state(ended: Option<&str>) -> Vec<u8> {
    encode(&serde_json::json!({ "ended": ended }))
}

/// Sends a client after the context of its visit, if that has left this address, whoever has come here since.
fn check_context(scope: &Scope, ticket: &Name) {
    if scope.is_clients_call() && !scope.has_timer(&visit::timer_name(ticket)) {
        match scope.whereabouts(visit::context_of(ticket)) {
            Whereabouts::Here => {}
            Whereabouts::MovedTo(address) => scope.reject_as_missing(Some(address)),
            Whereabouts::Gone => scope.reject_as_missing(None),
        }
    }
}
