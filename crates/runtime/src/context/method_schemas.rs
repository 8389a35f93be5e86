//! How a context's methods describe their arguments, for the stored schema.

use std::any::TypeId;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use loom_engine::TASK_FINISHED;
use loom_protocol::schema::{Kind, Member, Method, Rule, Rules, Type};

use super::Context;
use crate::data::{Exact, FindFlaws, Spelling, Types, flaws};
use crate::encoding::{decode, encode};

/// Collects the methods of one type of context.
pub struct MethodSchemas<'a> {
    pub(crate) types: &'a mut Types,
    pub(crate) methods: Vec<(String, Method)>,
    pub(crate) rules: Rules,
    returns: Vec<Return>,
    /// The arguments of the next method. An `#[args]` parameter has no name.
    arguments: Vec<(Option<&'static str>, FindFlaws)>,
    /// Those of the events, each after its event's name.
    pub(crate) event_arguments: Vec<(String, Option<&'static str>, FindFlaws)>,
}

/// An `#[on_rejected]` method, and the method whose follow-ups it takes back.
struct Return {
    handler: &'static str,
    receiver: fn() -> Kind,
    method: &'static str,
}

/// The methods of a `C`, without its fields.
fn methods_of<C: Context>() -> (Kind, Vec<Return>) {
    let mut types = Types::default();
    let mut schemas = MethodSchemas::new(&mut types);
    C::describe_methods(&mut schemas);
    let (methods, returns) = (schemas.methods.into_iter().collect(), schemas.returns);
    let retired = C::RETIRED.iter().map(|&name| name.to_owned()).collect();
    (Kind { methods, retired, types: types.finish(), is_exact: true, ..Kind::default() }, returns)
}

/// The same, worked out once for each thread.
pub(super) fn known_methods_of<C: Context>() -> Rc<Kind> {
    thread_local! {
        static KNOWN: RefCell<BTreeMap<TypeId, Rc<Kind>>> = const { RefCell::new(BTreeMap::new()) };
    }
    KNOWN
        .with_borrow_mut(|known| known.entry(TypeId::of::<C>()).or_insert_with(|| Rc::new(methods_of::<C>().0)).clone())
}

/// # Panics
/// If an `#[on_rejected]` method of a `C` would not get the arguments of its follow-ups.
pub(crate) fn check_returns<C: Context>() {
    let ((sender, returns), kind) = (methods_of::<C>(), C::KIND);
    for Return { handler, receiver, method } in returns {
        if let Err(fault) = sender.check_returned_arguments(handler, &receiver(), method) {
            panic!(
                "in `{kind}`, the `#[on_rejected]` method {fault}. Use the receiver's name and type, or leave it out"
            );
        }
    }
}

impl<'a> MethodSchemas<'a> {
    pub(crate) fn new(types: &'a mut Types) -> Self {
        let (methods, rules, returns, arguments, event_arguments) = Default::default();
        Self { types, methods, rules, returns, arguments, event_arguments }
    }

    /// Says that `handler` takes back the rejected follow-ups to the `method` of an `R`.
    pub fn takes_back<R: Context>(&mut self, handler: &'static str, method: &'static str) {
        self.returns.push(Return { handler, receiver: || methods_of::<R>().0, method });
    }

    /// An argument of type `T`. See [`Types::member`] for `default`.
    pub fn argument<T: Exact>(&mut self, name: &'static str, default: Option<Option<String>>) -> (String, Member) {
        self.arguments.push((Some(name), flaws::<T>));
        // Clusters remember every argument that takes null as optional, and would refuse a build in which it is not.
        let takes_null = decode::<T>(&encode(&())).is_ok();
        self.types.member::<T>(&Spelling::plain(name), default.or(takes_null.then(|| Some("null".to_owned()))))
    }

    /// Adds a method. `event` is there if it is one, with the expression of its home.
    pub fn add(&mut self, name: &str, event: Option<Option<&'static str>>, arguments: Vec<(String, Member)>) {
        self.push(name, event, Types::structure(arguments));
    }

    /// Adds a method that has an `#[args]` parameter.
    pub fn add_whole<A: Exact>(&mut self, name: &str, event: Option<Option<&'static str>>) {
        self.arguments.push((None, flaws::<A>));
        let arguments = A::describe(self.types);
        self.push(name, event, arguments);
    }

    /// Adds the method that takes a task's input and its result.
    pub fn add_finish<I: Exact, R: Exact>(&mut self, task: &str) {
        let input = Spelling::plain("input").required(I::describe(self.types));
        let result = Spelling::plain("result").required(R::describe(self.types));
        self.add(&[task, TASK_FINISHED].concat(), None, vec![input, result]);
    }

    /// Says what the method which has just been added returns to an owner.
    pub fn returns<R: Exact>(&mut self) {
        // Results are not stored, so their types must not change the names that the stored ones are given.
        let mut types = Types::default();
        let defaults = R::describe(&mut types).defaults(&types.finish());
        self.methods.last_mut().expect("the method has been added").1.result_defaults = defaults;
    }

    /// Says that the home of the event which has just been added is the member of its `#[args]` struct with this key.
    pub fn has_home_at(&mut self, key: &str) {
        self.methods.last_mut().expect("the event has been added").1.home_keys = vec![key.to_owned()];
    }

    /// Takes the source of an event's `allow` and its `guard`.
    pub fn has_rule(&mut self, event: &str, source: &str) {
        self.rules.events.insert(event.to_owned(), Rule::of(source));
    }

    /// Says that the event which has just been added has a guard.
    pub fn has_guard(&mut self) {
        self.methods.last_mut().expect("the event has been added").1.is_guarded = true;
    }

    fn push(&mut self, name: &str, event: Option<Option<&'static str>>, arguments: Type) {
        let (is_event, home) = (event.is_some(), event.flatten().map(str::to_owned));
        let from_clients = self.arguments.drain(..).filter(|_| is_event);
        self.event_arguments.extend(from_clients.map(|(argument, flaws)| (name.to_owned(), argument, flaws)));
        let (home_keys, is_guarded, result_defaults) = Default::default();
        let method = Method { arguments, is_event, home, home_keys, is_guarded, result_defaults };
        self.methods.push((name.to_owned(), method));
    }
}
