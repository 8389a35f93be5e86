//! A handler's only door to the world: one context, within one run of an event.

use loom_protocol::{Caller, Path, Payload, Rejection};
use serde::{Deserialize, Serialize};

/// One context, within one run. Cheap to clone (an `Rc` and an index).
///
/// Any method may *suspend* the run, by unwinding: when it meets a lock, or needs an answer from another shard. The
/// handler is later run again from its start. Code between the engine and a scope must let unwinding pass.
#[derive(Clone)]
pub struct Scope(std::rc::Rc<()>);

/// Names a field within its context. The top bit of the first byte is set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FieldId([u8; 3]);

impl FieldId {
    /// The id of the field with this name. Two fields of a type must not share one.
    pub const fn of(name: &str) -> Self {
        let hash = loom_units::stable_hash(name.as_bytes()).to_le_bytes();
        Self([hash[0] | 0x80, hash[1], hash[2]])
    }

    /// The id as a number, to compare at compile time.
    pub const fn number(self) -> u32 {
        u32::from_be_bytes([0, self.0[0], self.0[1], self.0[2]])
    }
}

/// A context and all that it owns, on its way to a new owner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parcel(Vec<u8>);

/// Where an owned context is.
pub enum Reach {
    /// On this shard: run its method directly.
    Here(Scope),
    /// On another: use [`Scope::call`].
    Elsewhere(Path),
}

/// A durable timer of a context.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Timer {
    /// When it fires next, in Unix ms.
    pub due: u64,
    /// If it repeats, after how many ms.
    pub every: Option<u64>,
    /// The context's method to run.
    pub method: String,
    /// Its arguments.
    pub args: Payload,
}

impl Scope {
    /// Starts an invoked method: rejects the event with `no_such_context` (by unwinding) if the context is missing.
    /// The root always exists. With `read_only`, a write from here on fails the handler.
    pub fn begin(&self, read_only: bool) { todo!() }
    /// This context's name.
    pub fn path(&self) -> Path { todo!() }
    /// Who sent the event. Timers and follow-ups come from the server role, with the sender's path as the subject.
    pub fn caller(&self) -> Caller { todo!() }
    /// The event's time in Unix ms, the same in every run and on every shard.
    pub fn now_ms(&self) -> u64 { todo!() }
    /// Random bits, the same sequence in every run.
    pub fn random(&self) -> u64 { todo!() }
    /// Rejects the whole event, whatever its handlers would do with an error.
    pub fn abort(&self, rejection: Rejection) -> ! { todo!() }

    /// Reads the cell `key` of a field (`key` is empty for a field of one cell). `read` must not use any scope.
    pub fn get<R>(&self, field: FieldId, key: &[u8], read: impl FnOnce(Option<&[u8]>) -> R) -> R { todo!() }
    /// Sets a cell.
    pub fn put(&self, field: FieldId, key: &[u8], value: &[u8]) { todo!() }
    /// Removes a cell.
    pub fn remove(&self, field: FieldId, key: &[u8]) { todo!() }
    /// Adds to a cell that holds a MessagePack integer (absent is 0), without reading it. Additions commute, and wrap.
    pub fn add(&self, field: FieldId, key: &[u8], amount: i64) { todo!() }
    /// Visits every cell of a field, by key. `visit` must not use any scope.
    pub fn scan(&self, field: FieldId, visit: impl FnMut(&[u8], &[u8])) { todo!() }
    /// Removes every cell of a field.
    pub fn clear(&self, field: FieldId) { todo!() }
    /// Emits MessagePack to this context's subscribers, if the event commits.
    pub fn emit(&self, data: &[u8]) { todo!() }

    /// Whether this context directly owns `kind:name`. Never leaves the shard. False for a malformed name.
    pub fn has_child(&self, kind: &str, name: &str) -> bool { todo!() }
    /// The names of the children of one kind, sorted.
    pub fn children(&self, kind: &str) -> Vec<String> { todo!() }
    /// Creates a child with no cells. False if it exists.
    pub fn create_child(&self, kind: &str, name: &str) -> bool { todo!() }
    /// Deletes a child and all that it owns. False if it is missing.
    pub fn delete_child(&self, kind: &str, name: &str) -> bool { todo!() }
    /// Takes a child out, with all that it owns. Calls to its old path will be told that it went to `bound_for`.
    pub fn detach_child(&self, kind: &str, name: &str, bound_for: Option<&Path>) -> Option<Parcel> { todo!() }
    /// Makes a detached context the child `kind:name`. False if that exists.
    pub fn attach_child(&self, kind: &str, name: &str, parcel: &Parcel) -> bool { todo!() }
    /// Whether a context at any depth beneath this one exists. Its owners are not visited.
    pub fn exists(&self, descendant: &Path) -> bool { todo!() }

    /// Finds a child that is known to exist.
    pub fn reach_child(&self, kind: &str, name: &str) -> Reach { todo!() }
    /// Finds a context at any depth beneath this one, that is known to exist.
    pub fn reach(&self, descendant: &Path) -> Reach { todo!() }
    /// Has another shard [`invoke`](crate::Application::invoke) a method, and returns its result. A failure there
    /// rejects the whole event, so an error that the caller may handle is encoded in the result.
    pub fn call(&self, descendant: &Path, method: &str, args: Vec<u8>) -> Vec<u8> { todo!() }
    /// Runs `body`, and undoes all that it did, here and on other shards, if it returns an error.
    pub fn undo_on_error<T, E>(&self, body: impl FnOnce() -> Result<T, E>) -> Result<T, E> { todo!() }
    /// Like mapping `body` over `items` in order, but their calls to other shards are all sent at once.
    pub fn at_once<I, R>(&self, items: impl IntoIterator<Item = I>, body: impl FnMut(I) -> R) -> Vec<R> { todo!() }

    /// Sends an event to any context, once this one has committed. `args` is MessagePack.
    pub fn send(&self, to: &Path, method: &str, args: Vec<u8>) { todo!() }
    /// Sets this context's timer `name`, replacing any of that name.
    pub fn set_timer(&self, name: &str, timer: &Timer) { todo!() }
    /// Cancels a timer. False if it was not set.
    pub fn cancel_timer(&self, name: &str) -> bool { todo!() }
}

/// One shard that owns everything and commits at once, in memory: the real engine, for an application's tests.
pub struct Standalone;

impl Standalone {
    /// An empty world whose clock stands at `unix_ms`.
    pub fn new(application: std::sync::Arc<dyn crate::Application>, unix_ms: u64) -> Self { todo!() }
    /// Admits and runs one event, then every follow-up that it leads to.
    pub fn call(&mut self, caller: &Caller, to: &Path, event: &str, args: Payload) -> loom_protocol::Outcome { todo!() }
    /// Moves the clock on, firing timers as their times pass.
    pub fn advance(&mut self, by: std::time::Duration) { todo!() }
    /// The outputs that `context` still keeps, from number `from` on.
    pub fn outputs(&mut self, context: &Path, from: u64) -> Vec<loom_protocol::Output> { todo!() }
}
