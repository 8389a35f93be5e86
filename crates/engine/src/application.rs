//! What the runtime needs from an application. The authoring API implements this; authors never see it.

use std::sync::atomic::{AtomicU64, Ordering};

use loom_protocol::{CallError, Caller, Path, Payload, Rejection};
use serde::{Deserialize, Serialize};

use crate::Scope;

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
}

/// A follow-up event that its receiver rejected.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Undelivered {
    /// The receiver.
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
    runs: AtomicU64,
    fingerprint: AtomicU64,
    label: [AtomicU64; 16],
}

/// What a [`Beacon`] shows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sighting {
    /// Differs from one run of a handler to the next.
    pub run: u64,
    /// The same for every call with this target, method and arguments, on every node.
    pub fingerprint: u64,
    /// The method and the context, cut to fit.
    pub label: String,
}

impl Beacon {
    /// The handler that is running now, if any. Only two equal sightings in a row can be trusted.
    pub fn look(&self) -> Option<Sighting> {
        let run = self.runs.load(Ordering::Acquire);
        (run % 2 == 1).then(|| {
            let bytes = self.label.iter().flat_map(|word| word.load(Ordering::Relaxed).to_le_bytes());
            let label = bytes.take_while(|&byte| byte != 0).map(char::from).collect();
            Sighting { run, fingerprint: self.fingerprint.load(Ordering::Relaxed), label }
        })
    }

    pub(crate) fn enter(&self, fingerprint: u64, method: &str, context: &Path) {
        let mut label = [0; 128];
        let mut length = 0;
        for part in [method, " at ", context.as_str()] {
            let fits = part.len().min(label.len() - length);
            label[length..length + fits].copy_from_slice(&part.as_bytes()[..fits]);
            length += fits;
        }
        for (word, bytes) in self.label.iter().zip(label.as_chunks().0).take(length / 8 + 1) {
            word.store(u64::from_le_bytes(*bytes), Ordering::Relaxed);
        }
        self.fingerprint.store(fingerprint, Ordering::Relaxed);
        self.step();
    }

    pub(crate) fn leave(&self) {
        self.step();
    }

    fn step(&self) {
        self.runs.store(self.runs.load(Ordering::Relaxed) + 1, Ordering::Release);
    }
}

/// What a watchdog concluded about a call's fingerprint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// It has run for long somewhere. For a few seconds, it is answered `unavailable` instead of being run.
    Suspect,
    /// It never returned. For the length of the retry window, it is rejected with `handler_failed`.
    Guilty,
}
