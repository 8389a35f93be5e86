//! What the runtime needs from an application. The authoring API implements this; authors never see it.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

use loom_protocol::{CallError, Caller, Path, Payload, Rejection};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::Scope;
use crate::events::Job;

/// The follow-up that carries an [`Undelivered`], as MessagePack, to a sender that has changed owner since it sent that.
pub const RETURNED: &str = "loom.returned";

/// An application's code, shared by all lanes of a node.
pub trait Application: Send + Sync {
    /// Checks a client's call from the call alone (`unknown_event`, `forbidden`, perhaps `bad_request`), at the node
    /// that holds the connection. Returns the call's home if that is not `to`: a path beneath `to`, where it will run.
    fn admit(&self, caller: &Caller, to: &Path, event: &str, args: &Payload) -> Result<Option<Path>, CallError>;

    /// Whether `caller` may subscribe to `context`.
    fn may_subscribe(&self, caller: &Caller, context: &Path) -> bool;

    /// Runs a method of the context that `scope` stands for, whose kind is that of its path's last segment. The method
    /// may be a client's event, an owner's call from another shard, a follow-up or a timer.
    ///
    /// Arguments are decoded first, so that a bad request is one whether or not the context exists. Then this calls
    /// [`Scope::begin`], and runs the method. It returns the result as MessagePack.
    fn invoke(&self, scope: Scope, method: &str, args: &Payload) -> Result<Vec<u8>, Failure>;

    /// Tells the sender's handler that one of its follow-ups was rejected. Called like [`Self::invoke`].
    ///
    /// After a rejection the follow-up is kept as a dead letter, with the rejection's message as the reason.
    fn report(&self, scope: Scope, undelivered: &Undelivered) -> Result<(), Failure>;

    /// Where the author wants contexts of this kind.
    fn placement(&self, kind: &str) -> Placement;

    /// The answer to `GET /v1/schema`, as JSON text.
    fn schema(&self) -> String;

    /// A context's fields for people to read, as JSON text.
    fn inspect(&self, scope: Scope) -> String;
}

/// Why a method gave no result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Failure {
    /// The event takes its place in the order and changes nothing.
    Rejected(Rejection),
    /// The method never started: it is unknown, or its arguments are malformed.
    Refused(CallError),
    /// A read-only event met state that must first be upgraded. The engine runs the event again, and no caller hears
    /// of this.
    Outdated,
    /// This build can't run the method, though another might: it can't read the state, say, or a watchdog convicted
    /// the handler. A client's event is rejected with `handler_failed`. Timers and follow-ups are postponed.
    Unable(String),
}

/// A follow-up event that its receiver rejected.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Undelivered {
    /// The address to which it was sent.
    pub to: Path,
    /// The event's name.
    pub event: String,
    /// Its arguments.
    pub args: Payload,
    /// The receiver's answer.
    pub rejection: Rejection,
}

/// Where a context should live.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Placement {
    /// With its owner, unless load calls for a move.
    #[default]
    Free,
    /// With its owner. Only an operator moves it alone.
    WithOwner,
    /// Away from its owner and its siblings, wherever there is room, from its creation on.
    Apart,
    /// On the node with this name, while that node is up.
    Pinned(String),
}

/// Shows a watchdog on another thread which handler a lane is in, so that one that never returns can be named.
#[derive(Debug, Default)]
pub struct Beacon {
    /// Odd while a handler runs.
    runs: AtomicU64,
    is_loading: AtomicBool,
    call: Mutex<ShownCall>,
}

#[derive(Debug, Default)]
struct ShownCall {
    /// What [`identify`] gives, which starts with the label.
    identity: Vec<u8>,
    label_bytes: usize,
}

/// What a [`Beacon`] shows at a glance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sighting {
    /// Differs from one run of a handler to the next.
    pub run: u64,
    /// The run is waiting for a page from the disk, which is not the handler's doing.
    pub is_loading: bool,
}

/// The call that a handler runs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Culprit {
    /// The same for every call with this caller, target, method and arguments, on every node and in every build.
    pub fingerprint: u64,
    /// The method and the context.
    pub label: String,
}

/// A beacon lets go of the memory that a longer call took.
const KEPT_IDENTITY_BYTES: usize = 64 << 10;

impl Beacon {
    /// The run that is under way, if any.
    pub fn look(&self) -> Option<Sighting> {
        let run = self.runs.load(Ordering::Acquire);
        (run % 2 == 1).then(|| Sighting { run, is_loading: self.is_loading.load(Ordering::Relaxed) })
    }

    /// The call of this run, unless the run has ended.
    pub fn culprit(&self, run: u64) -> Option<Culprit> {
        let call = self.call();
        if self.runs.load(Ordering::Acquire) != run {
            return None;
        }
        let label = String::from_utf8_lossy(&call.identity[..call.label_bytes]).into_owned();
        Some(Culprit { fingerprint: shorten(Sha256::new_with_prefix(&call.identity)), label })
    }

    /// Copies the call and does not hash it, since hardly any is ever asked for.
    pub(crate) fn enter(&self, job: &Job) {
        let mut call = self.call();
        call.identity.clear();
        call.identity.shrink_to(KEPT_IDENTITY_BYTES);
        call.label_bytes = identify(job, |bytes| call.identity.extend_from_slice(bytes));
        self.step();
    }

    pub(crate) fn leave(&self) {
        self.step();
    }

    pub(crate) fn set_loading(&self, is_loading: bool) {
        self.is_loading.store(is_loading, Ordering::Relaxed);
    }

    fn step(&self) {
        self.runs.store(self.runs.load(Ordering::Relaxed) + 1, Ordering::Release);
    }

    fn call(&self) -> MutexGuard<'_, ShownCall> {
        self.call.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Writes bytes that no other call gives. Returns how many of the first are its label.
fn identify(job: &Job, mut write: impl FnMut(&[u8])) -> usize {
    /// Never part of UTF-8, so it can end a name.
    const END: u8 = 0xff;
    let label = [&job.method, " at ", job.to.as_str()];
    for part in label {
        write(part.as_bytes());
    }
    write(&[END, job.facts.caller.role as u8]);
    write(job.facts.caller.subject.as_bytes());
    write(&[END]);
    write(&job.args.bytes);
    label.iter().map(|part| part.len()).sum()
}

/// See [`Culprit::fingerprint`]. The hash is cryptographic, or a caller who can make a handler hang could choose
/// arguments that get somebody else's call convicted.
pub(crate) fn fingerprint(job: &Job) -> u64 {
    let mut hash = Sha256::new();
    identify(job, |bytes| hash.update(bytes));
    shorten(hash)
}

fn shorten(hash: Sha256) -> u64 {
    u64::from_le_bytes(*hash.finalize().first_chunk().expect("a digest is longer than that"))
}

/// What a watchdog concluded about a call's fingerprint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// It has run for long somewhere. For a few seconds, it is answered `unavailable` instead of being run.
    Suspect,
    /// It never returned. For the length of the retry window, it fails with [`Failure::Unable`].
    Guilty,
}
