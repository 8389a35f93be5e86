//! One sender of events: what the protocol calls a `client`.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use loom_protocol::{CallError, Encoding, ErrorCode, MAX_CALL_BYTES, Outcome, Path, Payload, Stamp, following};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::Instant;

use crate::Error;
use crate::hub::{Command, Errand, Handle, Request, SessionId};

/// The most unanswered calls that a session holds. A further one fails with [`Error::Backlog`].
pub const MAX_OPEN_CALLS: usize = 4096;

/// How many times [`Session::call_following`] goes on to a new path.
const MAX_HOPS: usize = 8;

/// Sends events, each of which takes effect at most once, in the order that they were sent. Clones share that order.
///
/// An event is queued when the method is called, not when its future is first polled. Dropping the future does not
/// cancel the event: it is repeated until it has an outcome, so that the session's later events never pass it. To
/// stop waiting, wrap the future in a timeout.
///
/// ```
/// # use serde_json::{Value, json};
/// # async fn example(session: loom_client::Session, tavern: loom_client::Path) -> Result<(), loom_client::Error> {
/// let entered = session.call::<Value>(&tavern, "enter", &json!({"guest": "ada", "coins": 10}));
/// let ordered = session.call::<u32>(&tavern, "order", &json!({"guest": "ada", "price": 7}));
/// entered.await?;
/// assert_eq!(ordered.await?.value, 3);
/// # Ok(()) }
/// ```
#[derive(Clone)]
pub struct Session {
    shared: Arc<Shared>,
    deadline: Deadline,
}

#[derive(Clone, Copy)]
enum Deadline {
    Never,
    /// From when each call is made.
    After(Duration),
    /// That of a call whose later steps are being sent.
    At(Instant),
}

impl Deadline {
    fn time_left(self) -> Result<Option<Duration>, Error> {
        match self {
            Self::Never => Ok(None),
            Self::After(time) => Ok(Some(time)),
            Self::At(end) => end.checked_duration_since(Instant::now()).map(Some).ok_or(Error::GivenUp),
        }
    }
}

struct Shared {
    hub: Handle,
    encoding: Encoding,
    id: SessionId,
    places: Arc<Semaphore>,
    whereabouts: Arc<Mutex<BTreeMap<String, Path>>>,
    /// It sends the steps of an errand, whose turn ends when it is dropped.
    is_errand: bool,
}

/// The result of an event that committed.
///
/// ```
/// # use serde_json::json;
/// use loom_client::Committed;
///
/// # async fn example(session: loom_client::Session, tavern: loom_client::Path) -> Result<(), loom_client::Error> {
/// let Committed::<i64> { stamp, value } = session.call(&tavern, "all_coins", &json!({})).await?;
/// println!("There were {value} coins at {stamp}.");
/// # Ok(()) }
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committed<R> {
    /// The event's place in the order.
    pub stamp: Stamp,
    /// What its handler returned.
    pub value: R,
}

impl Session {
    pub(crate) fn new(hub: Handle, encoding: Encoding, id: SessionId) -> Self {
        let places = Arc::new(Semaphore::new(MAX_OPEN_CALLS));
        Self {
            shared: Arc::new(Shared { hub, encoding, id, places, whereabouts: Arc::default(), is_errand: false }),
            deadline: Deadline::Never,
        }
    }

    /// Where it last found each `kind:name`.
    pub(crate) fn whereabouts(&self) -> MutexGuard<'_, BTreeMap<String, Path>> {
        self.shared.whereabouts.lock().expect("nothing panics while a path is looked up")
    }

    /// A clone whose calls fail with [`Error::GivenUp`] if no node has taken them so long after they were made.
    ///
    /// An overloaded cluster has its clients hold calls back, and recovers sooner if they drop those that have lost their
    /// point: a step in a game after a second, say, but not a purchase. A call that a node may have taken is never given
    /// up, so this does not bound the wait for an outcome.
    #[must_use]
    pub fn with_deadline(&self, deadline: Duration) -> Self {
        Self { shared: self.shared.clone(), deadline: Deadline::After(deadline) }
    }

    /// For the later steps of a call that is made now. They share its deadline.
    pub(crate) fn for_later_steps(&self) -> Self {
        let deadline = match self.deadline {
            Deadline::After(time) => Instant::now().checked_add(time).map_or(Deadline::Never, Deadline::At),
            fixed => fixed,
        };
        Self { shared: self.shared.clone(), deadline }
    }

    /// Sends an event, and reads its result as `R`.
    pub fn call<R: DeserializeOwned + 'static>(
        &self,
        to: &Path,
        event: &str,
        args: &(impl Serialize + ?Sized),
    ) -> Answer<R> {
        let args = self.encode(args);
        let sent = args.map(|args| self.send(to, event, args));
        Box::pin(async move { typed(sent?.await?) })
    }

    /// Like [`Session::call`], but if the target has changed owner, sends a new event to where it went and updates
    /// `to`. That event takes its turn after whatever the session has sent meanwhile.
    pub async fn call_following<R: DeserializeOwned>(
        &self,
        to: &mut Path,
        event: &str,
        args: &(impl Serialize + ?Sized),
    ) -> Result<Committed<R>, Error> {
        typed(self.follow(to, event, &self.encode(args)?).await?)
    }

    pub(crate) async fn follow(&self, to: &mut Path, event: &str, args: &Payload) -> Result<Outcome, Error> {
        let later = self.for_later_steps();
        let mut outcome = self.send(to, event, args.clone()).await?;
        for _ in 0..MAX_HOPS {
            let Outcome::Rejected(_, rejection) = &outcome else { break };
            let Some((moved_to, target)) = rejection.moved_to.as_ref().zip(following::next_target(rejection)) else {
                break;
            };
            to.clone_from(moved_to);
            outcome = later.send(&target, event, args.clone()).await?;
        }
        Ok(outcome)
    }

    /// Queues a call of several steps, for which the session's later calls wait. The steps must use the session that they are given.
    pub(crate) fn send_errand<F: Future<Output = Result<Outcome, Error>> + Send>(
        &self,
        steps: impl FnOnce(Self) -> F + Send + 'static,
    ) -> Result<oneshot::Receiver<Result<Outcome, Error>>, Error> {
        let Shared { ref hub, encoding, id, ref places, ref whereabouts, .. } = *self.shared;
        let permit = places.clone().try_acquire_owned().map_err(|_| Error::Backlog)?;
        let (hub, whereabouts, deadline) = (hub.weak(), whereabouts.clone(), self.for_later_steps().deadline);
        let steps = Box::pin(async move {
            let places = Arc::new(Semaphore::new(1));
            let shared = Arc::new(Shared { hub, encoding, id, places, whereabouts, is_errand: true });
            steps(Self { shared, deadline }).await
        });
        let (waiter, outcome) = oneshot::channel();
        self.shared
            .hub
            .send(Command::Errand(id, Errand { steps, deadline: self.deadline.time_left()?, waiter, permit }));
        Ok(outcome)
    }

    /// The outcome of a call that has been queued. The client keeps running for as long as this is kept.
    pub(crate) fn outcome_of(
        &self,
        queued: Result<oneshot::Receiver<Result<Outcome, Error>>, Error>,
    ) -> impl Future<Output = Result<Outcome, Error>> + use<> {
        let keeps_running = self.shared.hub.clone();
        async move {
            let outcome = queued?.await.unwrap_or(Err(Error::Stopped));
            drop(keeps_running);
            outcome
        }
    }

    /// Sends an event whose arguments are already encoded. The outcome is never a retryable error.
    pub fn send(&self, to: &Path, event: &str, args: Payload) -> impl Future<Output = Result<Outcome, Error>> + use<> {
        let queued = self.sendable(event, args).and_then(|args| {
            let permit = self.shared.places.clone().try_acquire_owned().map_err(|_| Error::Backlog)?;
            let (waiter, outcome) = oneshot::channel();
            let request = Request {
                to: to.clone(),
                event: event.into(),
                args,
                deadline: self.deadline.time_left()?,
                waiter,
                permit,
            };
            let command = if self.shared.is_errand { Command::Step } else { Command::Call };
            self.shared.hub.send(command(self.shared.id, request));
            Ok(outcome)
        });
        self.outcome_of(queued)
    }

    pub(crate) fn encode(&self, args: &(impl Serialize + ?Sized)) -> Result<Payload, Error> {
        Payload::from_arguments(self.shared.encoding, args).map_err(Error::BadArguments)
    }

    /// Catches what would make a node close the connection, for then the call would be repeated for ever.
    fn sendable(&self, event: &str, mut args: Payload) -> Result<Payload, Error> {
        let encoding = self.shared.encoding;
        if args.encoding != encoding {
            let mut bytes = Vec::new();
            args.write_as(encoding, &mut bytes).map_err(Error::BadArguments)?;
            args = Payload { encoding, bytes };
        } else if encoding == Encoding::Json {
            args.to_value::<&serde_json::value::RawValue>().map_err(Error::BadArguments)?;
        }
        if event.len() + args.bytes.len() > MAX_CALL_BYTES {
            return Err(Error::Refused(CallError::new(ErrorCode::TooLarge, "the call is over 1 MiB")));
        }
        Ok(args)
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.hub.send(if self.is_errand { Command::EndTurn(self.id) } else { Command::EndSession(self.id) });
    }
}

/// The result of a call that has been queued. It borrows nothing, so many can be kept and awaited later.
///
/// ```
/// # use serde_json::json;
/// use loom_client::Answer;
///
/// # async fn example(session: loom_client::Session, tavern: loom_client::Path) -> Result<(), loom_client::Error> {
/// let mut answers: Vec<Answer<u32>> = Vec::new();
/// for price in [1, 2, 3] {
///     answers.push(session.call(&tavern, "order", &json!({"guest": "ada", "price": price})));
/// }
/// for answer in answers {
///     println!("{} coins are left.", answer.await?.value);
/// }
/// # Ok(()) }
/// ```
pub type Answer<R> = std::pin::Pin<Box<dyn Future<Output = Result<Committed<R>, Error>> + Send>>;

pub(crate) fn typed<R: DeserializeOwned>(outcome: Outcome) -> Result<Committed<R>, Error> {
    match outcome {
        Outcome::Ok(stamp, result) => match result.to_value() {
            Ok(value) => Ok(Committed { stamp, value }),
            // A type meant for JSON, such as `serde_json::Value`, can't take keys that are numbers.
            Err(fault) => (result.in_json().ok())
                .and_then(|text| text.to_value().ok())
                .map(|value| Committed { stamp, value })
                .ok_or(Error::UnexpectedResult { stamp, fault }),
        },
        Outcome::Rejected(stamp, rejection) => Err(Error::Rejected { stamp, rejection }),
        Outcome::Error(error) => Err(Error::Refused(*error)),
    }
}
