//! What the engine, its driver and the application say to each other about tasks, which are calls to the outside.
//!
//! The engine decides when a task is tried, and what follows from that. It never polls a future: its driver does.

use std::fmt;
use std::pin::Pin;
use std::str::FromStr;
use std::sync::Weak;
use std::time::Duration;

use loom_protocol::Path;
use serde::{Deserialize, Serialize};

use crate::layout::{Key, ORPHANED_TASK, TASK, join};

/// Ends the name of the method that takes a task's result, after the name of its kind. Its arguments are a MessagePack
/// array of the input and the result.
pub const TASK_FINISHED: &str = ".finished";

/// Ends the id under which a deleted context's task is listed. An id from before the deletion thus gives it to no namesake.
pub const ORPHANED: &str = ".orphaned";

/// A task's idempotency key: the time of the event that started it, and 64 random bits. It is written as 32 hex digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TaskKey(pub [u8; 16]);

impl TaskKey {
    pub fn new(time_ms: u64, random: u64) -> Self {
        Self((u128::from(time_ms) << 64 | u128::from(random)).to_be_bytes())
    }
}

impl fmt::Display for TaskKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

/// Names a task where it is now, as `PATH@KEY`. Listings are in this order.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TaskRef {
    /// The context that is to get its result.
    pub context: Path,
    /// Its key, which stays the same when that context changes owner.
    pub key: TaskKey,
}

impl fmt::Display for TaskRef {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.context, self.key)
    }
}

impl FromStr for TaskRef {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(context, key): (&str, &str)| {
            let key = TaskKey(u128::from_str_radix(key, 16).ok()?.to_be_bytes());
            Some(Self { context: context.parse().ok()?, key })
        };
        let text = text.strip_suffix(ORPHANED).unwrap_or(text);
        text.rsplit_once('@').and_then(parse).ok_or("the id of a task is `PATH@KEY`")
    }
}

/// One kind of task, as the running build declares it.
#[derive(Clone, Copy, Debug)]
pub struct TaskSpec {
    /// Unique in its application.
    pub name: &'static str,
    /// How many tries may run at once on one node.
    pub concurrency: usize,
    /// How long one try may take.
    pub timeout: Duration,
    /// The pause after the first failure. Later ones grow from it.
    pub backoff: Duration,
    /// How long after its start, or after an operator's retry, a task without a result is parked.
    pub deadline: Duration,
    /// Makes one try, from the task's input.
    pub run: fn(TaskRef, Vec<u8>) -> TaskFuture,
    /// What this build knows of an input: that decoded and encoded again, if it can be.
    pub recode: fn(&[u8]) -> Option<Vec<u8>>,
}

/// One try of a task.
pub type TaskFuture = Pin<Box<dyn Future<Output = TryEnding> + Send>>;

/// An engine's order to try a task once. Its driver must report the end of each,
/// and must end one that passes its timeout.
#[derive(Clone, Debug)]
pub struct TaskTry {
    /// Names this try.
    pub id: TryId,
    /// The task's kind.
    pub spec: TaskSpec,
    /// Its input, as MessagePack.
    pub input: Vec<u8>,
    pub ordinal: u64,
    pub interest: Weak<()>,
}

impl TaskTry {
    /// False once the engine has stopped waiting for it, because its term is over or the task has left.
    pub fn is_wanted(&self) -> bool {
        self.interest.strong_count() > 0
    }

    /// Sorts the oldest task first.
    pub fn rank(&self) -> impl Ord + use<> {
        let TaskRef { context, key } = self.id.task.clone();
        (u128::from_be_bytes(key.0) >> 64, self.ordinal, key, context)
    }

    /// The application's code for it.
    pub fn future(&self) -> TaskFuture {
        (self.spec.run)(self.id.task.clone(), self.input.clone())
    }
}

/// One try of one task.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TryId {
    /// The task.
    pub task: TaskRef,
    pub number: u64,
    /// The id of the task's context.
    pub context: Option<u64>,
}

/// How a try ended.
#[derive(Clone, Debug)]
pub enum TryEnding {
    /// With this result, as MessagePack.
    Finished(Vec<u8>),
    /// Without one. The task is to be tried again.
    Failed {
        /// For people.
        why: String,
        /// The pause is to be at least so long.
        min_pause: Duration,
    },
    /// Without one, for a reason that waiting won't mend. The task is to be parked.
    GaveUp(String),
    /// It has not begun, since this build can't read the input. The task waits for one that can.
    Unable(String),
}

impl TryEnding {
    /// A failure that calls for the usual pause.
    pub fn failed(why: impl Into<String>) -> Self {
        Self::Failed { why: why.into(), min_pause: Duration::ZERO }
    }
}

/// What an operator wants done with parked tasks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TaskRemedy {
    /// Lets them go on, with the same keys and a new deadline.
    Retry,
    /// Gives them up.
    Discard,
    /// Retries them, even those of a deleted context, which go to the one that has its address now.
    Adopt,
}

impl TaskRemedy {
    /// What it means for the task that was listed with this id.
    #[must_use]
    pub fn for_id(self, id: &str) -> Self {
        if self == Self::Retry && id.ends_with(ORPHANED) { Self::Adopt } else { self }
    }
}

impl TaskKey {
    #[inline]
    pub fn cell(self) -> Key {
        join(&[TASK, &self.0])
    }

    #[inline]
    pub fn orphan_cell(self) -> Key {
        join(&[ORPHANED_TASK, &self.0])
    }

    /// The key of the task in this cell, if it holds one.
    #[inline]
    pub fn of_cell(cell: &[u8]) -> Option<Self> {
        Some(Self(cell.strip_prefix(TASK).or(cell.strip_prefix(ORPHANED_TASK))?.try_into().ok()?))
    }
}
