//! Calls to the outside, as an author sees them. This only describes them: the node has the executor that runs them.

use std::any::TypeId;
use std::fmt::{self, Display};
use std::time::Duration;

use loom_engine::{Scope, TASK_FINISHED, TaskFuture, TaskRef, TaskSpec, TryEnding};
use loom_protocol::{CallError, ErrorCode, Path, Payload};

use crate::Data;
use crate::data::recode;
use crate::encoding::{decode, encode};
use crate::wrong_build::check_arguments;

/// A kind of task. Written by [`#[loom::task]`](macro@crate::task), for a type that has the function's name.
///
/// ```
/// use loom::{Retry, Task, TaskKind};
///
/// #[loom::task(concurrency = 4)]
/// async fn notify(_task: &Task, _text: String) -> Result<(), Retry> {
///     Ok(())
/// }
///
/// assert_eq!((notify::NAME, notify::CONCURRENCY), ("notify", 4));
/// ```
#[diagnostic::on_unimplemented(message = "`{Self}` is not a task", note = "put `#[loom::task]` on its `async fn`")]
pub trait TaskKind: 'static {
    /// What it is started with.
    type Input: Data + Send;
    /// Its result.
    type Output: Data;

    /// Its name, under which it is stored.
    const NAME: &str;
    /// How many tries may run at once on one node.
    const CONCURRENCY: usize = 16;
    /// How long one try may take.
    const TIMEOUT: Duration = Duration::from_secs(30);
    /// The longest pause after the first failure. It doubles with each of the next six.
    const BACKOFF: Duration = Duration::from_secs(1);
    /// How long after its start it is parked, if it has no result.
    const DEADLINE: Duration = Duration::from_secs(3600);

    /// Makes one try.
    fn run(task: &Task, input: Self::Input) -> impl Future<Output = Result<Self::Output, Retry>> + Send;
}

/// A context that takes the results of the task `T`.
///
/// ```
/// # use loom::prelude::*;
/// # #[loom::task] async fn charge(_task: &Task, _gems: u32) -> Result<bool, Retry> { Ok(true) }
/// # #[loom::context] struct Wallet { gems: Counter }
/// #[loom::events]
/// impl Wallet {
///     #[on_finished(charge)] // With this, a wallet may start a `charge`.
///     fn credit(&self, gems: u32, is_paid: bool) {
///         if is_paid {
///             self.gems.add(gems.into());
///         }
///     }
/// }
/// ```
#[diagnostic::on_unimplemented(
    message = "a `{Self}` has no method for the result of `{T}`, so it can't start one",
    note = "add an `#[on_finished({T})]` method, even if it stays empty",
    note = "`cx` knows its context only if it is declared as `cx: &Cx<Self>`"
)]
pub trait Finishes<T> {}

/// The task that is being tried.
///
/// ```
/// use loom::{Retry, Task};
///
/// # async fn post_to_provider(_idempotency_key: &str, _cents: u32) -> std::io::Result<bool> { Ok(true) }
/// #[loom::task]
/// async fn charge(task: &Task, cents: u32) -> Result<bool, Retry> {
///     Ok(post_to_provider(task.key(), cents).await?)
/// }
/// ```
#[derive(Clone, Debug)]
pub struct Task {
    key: String,
    context: Path,
}

impl Task {
    /// Its idempotency key: 32 hex digits that are the same in every try, and that no other task has.
    ///
    /// A task may be tried again after it has succeeded, and two tries may overlap. So give this to the other side.
    pub fn key(&self) -> &str {
        &self.key
    }

    /// Where its context was when this try began.
    pub fn context(&self) -> &Path {
        &self.context
    }
}

/// Why a try has no result. `?` makes one from any error.
///
/// A final answer, such as a declined card, is a result and not a `Retry`.
///
/// ```
/// use std::time::Duration;
///
/// use loom::Retry;
///
/// fn is_paid(http_status: u16) -> Result<bool, Retry> {
///     match http_status {
///         200 => Ok(true),
///         402 => Ok(false),
///         429 => Err(Retry::after(Duration::from_secs(60), "the provider is busy")),
///         other => Err(Retry::because(format!("the provider answered {other}"))),
///     }
/// }
/// ```
#[derive(Clone, Debug)]
pub struct Retry {
    why: String,
    /// None if it is not to be tried again.
    min_pause: Option<Duration>,
}

impl Retry {
    /// The task is tried again after the usual pause.
    pub fn because(why: impl Display) -> Self {
        Self::after(Duration::ZERO, why)
    }

    /// The same, but no sooner than after `pause`, as for a `Retry-After` header.
    pub fn after(pause: Duration, why: impl Display) -> Self {
        Self { why: why.to_string(), min_pause: Some(pause) }
    }

    /// The task is parked at once, and tried again only when an operator says so.
    pub fn by_operator(why: impl Display) -> Self {
        Self { why: why.to_string(), min_pause: None }
    }
}

impl Display for Retry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.why)
    }
}

impl<E: std::error::Error> From<E> for Retry {
    fn from(error: E) -> Self {
        let causes = std::iter::successors(error.source(), |cause| cause.source());
        Self::because(causes.fold(error.to_string(), |text, cause| format!("{text}: {cause}")))
    }
}

/// What a task's function may return.
#[diagnostic::on_unimplemented(message = "a task returns `Result<T, Retry>`, not `{Self}`")]
pub trait TaskResult {
    /// The `T`.
    type Output;
}

impl<T> TaskResult for Result<T, Retry> {
    type Output = T;
}

/// The kinds of task that an application's contexts take results of.
#[derive(Default)]
pub struct TaskKinds(Vec<(TypeId, TaskSpec)>);

impl TaskKinds {
    /// # Panics
    /// If another task has the same name.
    pub fn add<T: TaskKind>(&mut self) {
        if let Some((id, _)) = self.0.iter().find(|(_, spec)| spec.name == T::NAME) {
            let name = T::NAME;
            return assert!(
                *id == TypeId::of::<T>(),
                "two tasks have the name `{name}`: give one another, with `#[loom::task(name = \"…\")]`"
            );
        }
        let spec = TaskSpec {
            name: T::NAME,
            concurrency: T::CONCURRENCY,
            timeout: T::TIMEOUT,
            backoff: T::BACKOFF,
            deadline: T::DEADLINE,
            run: try_once::<T>,
            recode: recode::<T::Input>,
        };
        self.0.push((TypeId::of::<T>(), spec));
    }

    pub(crate) fn named(&self, name: &str) -> Option<TaskSpec> {
        self.0.iter().map(|(_, spec)| *spec).find(|spec| spec.name == name)
    }
}

pub(crate) fn start<T: TaskKind>(scope: &Scope, input: &T::Input) -> String {
    scope.start_task(T::NAME, &encode_part(input)).to_string()
}

/// Encodes an input or a result, with room for the level that the arguments of an `#[on_finished]` method add.
fn encode_part<T: Data>(value: &T) -> Vec<u8> {
    crate::data::assert_writable::<T>(value);
    encode(&(value,)).split_off(1)
}

fn try_once<T: TaskKind>(task: TaskRef, input: Vec<u8>) -> TaskFuture {
    Box::pin(async move {
        let task = Task { key: task.key.to_string(), context: task.context };
        let input = match decode::<T::Input>(&input) {
            Ok(input) => input,
            Err(error) => return TryEnding::Unable(format!("this build can't read its input: {error}")),
        };
        ending::<T>(T::run(&task, input).await)
    })
}

pub(crate) fn ending<T: TaskKind>(result: Result<T::Output, Retry>) -> TryEnding {
    match result {
        Ok(output) => TryEnding::Finished(encode_part(&output)),
        Err(Retry { why, min_pause: Some(min_pause) }) => TryEnding::Failed { why, min_pause },
        Err(Retry { why, min_pause: None }) => TryEnding::GaveUp(why),
    }
}

/// Whether `method` is the one that takes the results of `T`.
#[inline]
pub fn is_finish_of<T: TaskKind>(method: &str) -> bool {
    method.strip_suffix(TASK_FINISHED) == Some(T::NAME)
}

/// The input and the result, from that method's arguments.
pub fn decode_finish<T: TaskKind>(
    scope: &Scope,
    method: &str,
    args: &Payload,
) -> Result<(T::Input, T::Output), CallError> {
    let decoded = decode(&args.bytes).inspect(|decoded| check_arguments(scope, method, args, || encode(decoded)));
    decoded.map_err(|error| {
        CallError::new(
            ErrorCode::BadRequest,
            format!("the input or the result of `{}` can't be read: {error}", T::NAME),
        )
    })
}
