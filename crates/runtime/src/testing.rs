//! Runs an application's events in a plain `#[test]`: the real engine, in memory, with a fake clock and no cluster.

mod facts;
mod names;
mod tasks;
mod views;
mod visits;

use std::cell::RefCell;
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use loom_engine::{
    Application, Builds, DeadLetter, Failure, Layout, Placement, Scope, Standalone, TaskSpec, Undelivered,
};
use loom_protocol::schema::{Kind, explain};
use loom_protocol::values::{Sender, read_json};
use loom_protocol::{CallError, Caller, Encoding, Outcome, Path, Payload, Role};
use serde::de::DeserializeOwned;
pub use serde_json::{Value, json};

pub use self::tasks::OpenTask;
pub use self::visits::OpenVisit;
use crate::cx::post::Post;
use crate::data::Exact;
use crate::encoding::decode;
use crate::invocation::Mode;
use crate::schema::stored;
use crate::{Address, Context, Root, application};

/// Where the fake clock starts: the first moment of 2030, in Unix ms.
pub const START_MS: u64 = 1_893_456_000_000;

/// A world of the application whose root is an `R`. Every call returns once all its follow-ups have run.
///
/// ```
/// use loom::testing::{Sandbox, json};
/// # #[loom::context] struct Visits { count: loom::Counter }
/// # #[loom::events] impl Visits { #[event] fn visit(&self) -> i64 { self.count.add(1); self.count.get() } }
///
/// let visits = Sandbox::<Visits>::new();
/// assert_eq!(visits.call("/", "visit", json!({})), Ok(json!(1))); // As a client.
/// assert_eq!(visits.root().visit(), 2); // With the method's own types.
/// assert_eq!(visits.inspect("/"), json!({"count": 2}));
/// ```
pub struct Sandbox<R> {
    engine: RefCell<Standalone>,
    code: Arc<Build>,
    /// What the builds before this one have stored.
    earlier_kinds: Vec<Kind>,
    root: PhantomData<fn() -> R>,
}

/// Why a client's call gave no result.
///
/// ```
/// use loom::testing::{Declined, Sandbox, json};
/// # #[loom::context] struct Visits { count: loom::Counter }
/// # #[loom::events] impl Visits { #[event] fn visit(&self) -> i64 { self.count.add(1); self.count.get() } }
///
/// let declined: Declined = Sandbox::<Visits>::new().call("/", "vanish", json!({})).unwrap_err();
/// assert_eq!(declined.code, "unknown_event");
/// ```
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{code}: {message}")]
pub struct Declined {
    /// The code of the rejection, or of the error.
    pub code: String,
    /// For people.
    pub message: String,
    /// Where the context went, if it changed owner.
    pub moved_to: Option<Path>,
    /// The named fields of the refusal, or else null.
    pub fields: Box<Value>,
}

impl<R: Root> Sandbox<R> {
    /// A world with nothing but its root, in which every context will have a shard of its own.
    ///
    /// So every call between contexts is encoded, and handlers are run as often as they may be in a cluster.
    pub fn new() -> Self {
        Self::with_layout(Layout::Apart)
    }

    /// A world with all its contexts on one shard. It gives the same answers as [`Self::new`], with the same times and
    /// random numbers, but each handler runs once and a backtrace shows its callers.
    pub fn together() -> Self {
        Self::with_layout(Layout::Together)
    }

    fn with_layout(layout: Layout) -> Self {
        let code = Arc::new(Build(application::<R>().into()));
        let mut engine = Standalone::with_layout(code.clone(), START_MS, layout);
        engine.keep_transcripts();
        // Even an empty root has an upgrade due then, which the readers of its shared tables need.
        if R::VERSION > 1 {
            engine.set_builds(Builds::new(&stored::describe::<R>(), &[]));
        }
        Self { engine: engine.into(), code, earlier_kinds: Vec::new(), root: PhantomData }
    }

    /// The root's methods, internal ones too. See [`Self::at`].
    pub fn root(&self) -> R::Calls<Direct<'_>> {
        self.at::<R>("/")
    }

    /// The methods of the context at `path`, internal ones too, each returning just what it is declared to.
    ///
    /// They panic if the context is missing or the handler fails. To expect that, use [`Self::call`].
    #[track_caller]
    pub fn at<C: Context>(&self, path: &str) -> C::Calls<Direct<'_>> {
        let address: Address<C> = parse(path);
        C::calls(Direct { engine: &self.engine, to: address.path().clone() })
    }

    /// The world as the player `subject` meets it: the typed methods of [`Self::at`], behind their access rules.
    pub fn as_player(&self, subject: &str) -> Player<'_, R> {
        Player { sandbox: self, caller: player(subject) }
    }

    /// Sends an event in JSON, as one of the application's servers would. `to` is a path, or the `kind:name` of a findable context.
    #[track_caller]
    pub fn call(&self, to: &str, event: &str, args: Value) -> Result<Value, Declined> {
        self.call_from(&server(), to, event, &args)
    }

    /// Sends an event in JSON, with the token of the player `subject`.
    #[track_caller]
    pub fn call_as(&self, subject: &str, to: &str, event: &str, args: Value) -> Result<Value, Declined> {
        self.call_from(&player(subject), to, event, &args)
    }

    /// Whether the player `subject` may subscribe to `context`.
    #[track_caller]
    pub fn may_subscribe(&self, subject: &str, context: &str) -> bool {
        self.code.may_subscribe(&player(subject), &parse(context)).expect("a sandbox runs every rule")
    }

    /// What `context` has emitted, oldest first.
    #[track_caller]
    pub fn outputs(&self, context: &str) -> Vec<Value> {
        self.outputs_for(None, context)
    }

    /// The fields of `context`, as `loom inspect` shows them: as an event would find them, after any upgrade that is due.
    #[track_caller]
    pub fn inspect(&self, context: &str) -> Value {
        self.inspect_by(INSPECT, context)
    }

    /// The fields of `context` as they are stored, as `loom inspect --stored` shows them.
    #[track_caller]
    pub fn inspect_stored(&self, context: &str) -> Value {
        self.inspect_by(INSPECT_STORED, context)
    }

    #[track_caller]
    fn inspect_by(&self, method: &'static str, context: &str) -> Value {
        let direct = Direct { engine: &self.engine, to: parse(context) };
        read_json(&direct.post::<String>(method, Vec::new()), Sender::Node).expect("an application inspects in JSON")
    }

    /// The follow-ups that were rejected and not handled, as `loom dead-letters --json` shows them.
    pub fn dead_letters(&self) -> Vec<Value> {
        self.engine.borrow_mut().dead_letters().iter().map(DeadLetter::to_json).collect()
    }

    /// Moves the clock on, firing timers as their times pass.
    pub fn advance(&self, by: Duration) {
        self.engine.borrow_mut().advance(by);
    }

    /// Moves the clock on in one step, as an outage or the restore of an old backup does. Overdue timers then fire.
    pub fn jump(&self, by: Duration) {
        self.engine.borrow_mut().jump(by);
    }

    /// The same world under another build of the application, to test that its state survives the change.
    ///
    /// # Panics
    /// If a cluster would refuse that build. See [`Self::check_build`].
    #[track_caller]
    pub fn upgrade<New: Root>(self) -> Sandbox<New> {
        if let Err(differences) = self.check_build::<New>() {
            panic!("a cluster would refuse this build:\n{differences}");
        }
        self.deploy(true)
    }

    /// Whether a build can take over what this world's builds have stored, as `loom check-build` tells.
    ///
    /// # Errors
    /// Each difference, with its remedy.
    pub fn check_build<New: Root>(&self) -> Result<(), String> {
        crate::schema::client_types::check::<New>()?;
        let present = stored::describe::<R>();
        let differences = stored::describe::<New>().differences(self.earlier_kinds.iter().chain(&present.kinds));
        if differences.is_empty() { Ok(()) } else { Err(explain(&differences)) }
    }

    /// Like [`Self::upgrade`] without the check, as with `--force-schema`, or on an old node during a deploy.
    pub fn force_upgrade<New: Root>(self) -> Sandbox<New> {
        self.deploy(false)
    }

    fn deploy<New: Root>(mut self, is_alone: bool) -> Sandbox<New> {
        self.earlier_kinds.extend(stored::describe::<R>().kinds);
        *self.code.0.write().expect("nothing panics while the build is replaced") = application::<New>();
        self.engine.get_mut().set_builds(Builds::new(&stored::describe::<New>(), &self.earlier_kinds).alone(is_alone));
        Sandbox { engine: self.engine, code: self.code, earlier_kinds: self.earlier_kinds, root: PhantomData }
    }

    #[track_caller]
    fn call_from(&self, caller: &Caller, to: &str, event: &str, args: &Value) -> Result<Value, Declined> {
        let args = Payload { encoding: Encoding::Json, bytes: args.to_string().into_bytes() };
        let to = self.resolve(caller, to)?;
        let outcome = self.engine.borrow_mut().call(caller, &to, event, args);
        result_of(outcome).map(|result| in_json(&result))
    }
}

impl<R: Root> Default for Sandbox<R> {
    fn default() -> Self {
        Self::new()
    }
}

/// One player of a [`Sandbox`]. Access rules apply to it, and handlers see it as `cx.caller()`.
///
/// ```
/// use loom::prelude::*;
/// use loom::testing::Sandbox;
///
/// #[loom::context]
/// struct Door {}
///
/// #[loom::events]
/// impl Door {
///     #[event(allow = caller.is("ada"))]
///     fn knock(&self, cx: &Cx) -> String {
///         format!("Come in, {}.", cx.caller().subject)
///     }
/// }
///
/// # fn main() {
/// let door = Sandbox::<Door>::new();
/// assert_eq!(door.as_player("ada").root().knock().unwrap(), "Come in, ada.");
/// assert_eq!(door.as_player("eve").root().knock().unwrap_err().code, "forbidden");
/// # }
/// ```
pub struct Player<'a, R> {
    sandbox: &'a Sandbox<R>,
    caller: Caller,
}

impl<'a, R: Root> Player<'a, R> {
    /// The same player, with a token that has just these claims.
    pub fn with_claims<const N: usize>(mut self, claims: [(&str, Value); N]) -> Self {
        self.caller.claims = claims.into_iter().map(|(name, value)| (name.to_owned(), value)).collect();
        self
    }

    /// The root's events. See [`Self::at`].
    pub fn root(&self) -> R::Calls<Checked<'a>> {
        self.at::<R>("/")
    }

    /// The events of the context at `path`. Each gives what it is declared to return, its own refusals too, or else why
    /// it did not run to its end, such as `forbidden`.
    #[track_caller]
    pub fn at<C: Context>(&self, path: &str) -> C::Calls<Checked<'a>> {
        let address: Address<C> = parse(path);
        let direct = Direct { engine: &self.sandbox.engine, to: address.path().clone() };
        C::calls(Checked { direct, caller: self.caller.clone() })
    }
}

/// Runs a [`Player`]'s call at once, if its access rule allows it.
///
/// ```
/// use loom::testing::{Checked, Sandbox};
/// # #[loom::context] struct Vault {}
/// # #[loom::events] impl Vault { #[event] fn open(&self) {} }
///
/// let vault = Sandbox::<Vault>::new();
/// let as_eve: VaultCalls<Checked> = vault.as_player("eve").root();
/// assert_eq!(as_eve.open().unwrap_err().code, "forbidden");
/// ```
pub struct Checked<'a> {
    direct: Direct<'a>,
    caller: Caller,
}

impl<T> crate::cx::post::Carries<T> for Checked<'_> {}

impl Post for Checked<'_> {
    type Answer<T> = Result<T, Declined>;

    fn post<T: Exact>(self, method: &'static str, args: Vec<u8>) -> Self::Answer<T> {
        self.direct.run(&self.caller, method, args)
    }
}

/// Runs a call at once, as an owner of the context would.
///
/// ```
/// use loom::testing::{Direct, Sandbox};
/// # #[loom::context] struct Visits { count: loom::Counter }
/// # #[loom::events] impl Visits { #[event] fn visit(&self) -> i64 { self.count.add(1); self.count.get() } }
///
/// let visits = Sandbox::<Visits>::new();
/// let root: VisitsCalls<Direct> = visits.root();
/// assert_eq!(root.visit(), 1);
/// ```
pub struct Direct<'a> {
    engine: &'a RefCell<Standalone>,
    to: Path,
}

impl Direct<'_> {
    fn run<T: DeserializeOwned>(&self, caller: &Caller, method: &str, args: Vec<u8>) -> Result<T, Declined> {
        let args = Payload { encoding: Encoding::Binary, bytes: args };
        settle(self.engine.borrow_mut().call(caller, &self.to, &[Mode::OWNER_PREFIX, method].concat(), args))
    }
}

impl<T> crate::cx::post::Carries<T> for Direct<'_> {}

impl Post for Direct<'_> {
    type Answer<T> = T;

    fn post<T: Exact>(self, method: &'static str, args: Vec<u8>) -> T {
        self.run(&tester(), method, args).unwrap_or_else(|declined| panic!("`{method}` at {}: {declined}", self.to))
    }
}

#[track_caller]
fn parse<T: std::str::FromStr<Err: std::fmt::Display>>(path: &str) -> T {
    match path.parse() {
        Ok(parsed) => parsed,
        Err(error) => panic!("{path}: {error}"),
    }
}

fn server() -> Caller {
    Caller::new("test", Role::Server)
}

/// The one caller who may use internal methods.
fn tester() -> Caller {
    Caller::new("test", Role::Operator)
}

fn player(subject: &str) -> Caller {
    Caller::new(subject, Role::Player)
}

fn read<T: DeserializeOwned>(payload: &Payload) -> T {
    decode(&payload.bytes).expect("results and outputs can be read back")
}

fn in_json(payload: &Payload) -> Value {
    payload.to_json().expect("results and outputs have a form in JSON")
}

fn settle<T: DeserializeOwned>(outcome: Outcome) -> Result<T, Declined> {
    result_of(outcome).map(|result| read(&result))
}

fn result_of(outcome: Outcome) -> Result<Payload, Declined> {
    match outcome {
        Outcome::Ok(_, result) => Ok(result),
        Outcome::Rejected(_, it) => Err(Declined {
            code: it.code.into(),
            message: it.message,
            moved_to: it.moved_to,
            fields: it.fields.unwrap_or_default(),
        }),
        Outcome::Error(error) => {
            let code = json!(error.code).as_str().unwrap_or_default().to_owned();
            Err(Declined { code, message: error.message, moved_to: None, fields: Box::default() })
        }
    }
}

const INSPECT: &str = "loom.inspect";
const INSPECT_STORED: &str = "loom.inspect_stored";

/// The application under test, which can be replaced, and which lets the [`tester`] in.
struct Build(std::sync::RwLock<Arc<dyn Application>>);

impl Build {
    fn current(&self) -> Arc<dyn Application> {
        self.0.read().expect("nothing panics while the build is replaced").clone()
    }
}

impl Application for Build {
    fn admit(&self, caller: &Caller, to: &Path, event: &str, args: &Payload) -> Result<Option<Path>, CallError> {
        match event.strip_prefix(Mode::OWNER_PREFIX) {
            // The tester may also call what is no event.
            Some(event) if *caller == tester() => Ok(self.current().admit(caller, to, event, args).unwrap_or(None)),
            None if *caller == tester() => Ok(None),
            // A player's typed call is admitted as the event that it is, and answered as an owner's, with its own types.
            Some(event) if args.encoding == Encoding::Binary => self.current().admit(caller, to, event, args),
            _ => self.current().admit(caller, to, event, args),
        }
    }

    fn may_subscribe(&self, caller: &Caller, context: &Path) -> Result<bool, CallError> {
        self.current().may_subscribe(caller, context)
    }

    fn may_mirror(&self, caller: &Caller, context: &Path) -> Result<bool, CallError> {
        self.current().may_mirror(caller, context)
    }

    fn views(&self) -> Arc<loom_engine::Views> {
        self.current().views()
    }

    fn invoke(&self, scope: Scope, method: &str, args: &Payload) -> Result<Vec<u8>, Failure> {
        let inspect = match method.strip_prefix(Mode::OWNER_PREFIX) {
            Some(INSPECT) => Self::inspect_upgraded,
            Some(INSPECT_STORED) => Self::inspect,
            _ => return self.current().invoke(scope, method, args),
        };
        scope.begin(true);
        Ok(crate::encoding::encode(&inspect(self, scope)))
    }

    fn report(&self, scope: Scope, undelivered: &Undelivered) -> Result<(), Failure> {
        self.current().report(scope, undelivered)
    }

    fn task(&self, name: &str) -> Option<TaskSpec> {
        self.current().task(name)
    }

    fn placement(&self, kind: &str) -> Placement {
        self.current().placement(kind)
    }

    fn schema(&self) -> String {
        self.current().schema()
    }

    fn inspect(&self, scope: Scope) -> String {
        self.current().inspect(scope)
    }

    fn inspect_upgraded(&self, scope: Scope) -> String {
        self.current().inspect_upgraded(scope)
    }
}
