//! Tasks in a test. None runs by itself, so the test plays the outside world.

use std::cell::RefCell;

use loom_engine::{ParkedTask, Standalone, TaskRef, TaskRemedy, TryId};
use loom_protocol::Outcome;
use serde_json::Value;

use super::{Sandbox, parse};
use crate::encoding::decode;
use crate::task::ending;
use crate::{Retry, Root, TaskKind};

/// A try of a task, which waits for the test to end it.
///
/// ```
/// # use loom::{prelude::*, testing::Sandbox};
/// # #[loom::task] async fn charge(_task: &Task, _gems: u32) -> Result<bool, Retry> { Ok(true) }
/// # #[loom::context] struct Wallet { gems: Counter }
/// # #[loom::events] impl Wallet {
/// #     #[event] fn buy(&self, cx: &Cx<Self>, gems: u32) { cx.start::<charge>(gems); }
/// #     #[on_finished(charge)] fn credit(&self, gems: u32, _is_paid: bool) { self.gems.add(gems.into()); }
/// # }
/// let wallet = Sandbox::<Wallet>::new();
/// wallet.root().buy(100);
///
/// let payment = &wallet.tasks::<charge>()[0];
/// assert_eq!(payment.input, 100);
/// payment.finish(true);
/// assert_eq!(wallet.inspect("/")["gems"], 100);
/// ```
pub struct OpenTask<'a, T: TaskKind> {
    /// What the task was started with.
    pub input: T::Input,
    /// Its idempotency key.
    pub key: String,
    id: TryId,
    engine: &'a RefCell<Standalone>,
}

impl<T: TaskKind> OpenTask<'_, T> {
    /// Ends the try with a result, and runs the `#[on_finished]` method. A try that has already ended is ignored.
    pub fn finish(&self, result: T::Output) {
        self.engine.borrow_mut().end_try(&self.id, ending::<T>(Ok(result)));
    }

    /// Ends the try without one. The next is open once the clock has been advanced past the pause.
    pub fn fail(&self, retry: Retry) {
        self.engine.borrow_mut().end_try(&self.id, ending::<T>(Err(retry)));
    }
}

impl<R: Root> Sandbox<R> {
    /// The tasks of one kind that are being tried, oldest first. `concurrency` and `timeout` don't apply here.
    pub fn tasks<T: TaskKind>(&self) -> Vec<OpenTask<'_, T>> {
        let mut open = Vec::new();
        for task in self.engine.borrow_mut().tries().iter().filter(|task| task.spec.name == T::NAME) {
            let input = decode(&task.input).unwrap_or_else(|error| panic!("the input of {}: {error}", task.id.task));
            open.push(OpenTask { input, key: task.id.task.key.to_string(), id: task.id.clone(), engine: &self.engine });
        }
        open
    }

    /// Ends each open try by running its task's own function, one after another, on the test's executor.
    pub async fn run_tasks(&self) {
        let open = self.engine.borrow_mut().tries().to_vec();
        for task in open {
            let ending = task.future().await;
            self.engine.borrow_mut().end_try(&task.id, ending);
        }
    }

    /// The tasks that are parked, as `loom tasks --json` shows them.
    pub fn parked_tasks(&self) -> Vec<Value> {
        self.engine.borrow_mut().parked_tasks().iter().map(ParkedTask::to_json).collect()
    }

    /// Retries one of [those](Self::parked_tasks), as an operator does. False if nothing was done.
    #[track_caller]
    pub fn retry_task(&self, parked: &Value) -> bool {
        self.remedy_task(parked, TaskRemedy::Retry)
    }

    /// Discards one. False if nothing was done.
    #[track_caller]
    pub fn discard_task(&self, parked: &Value) -> bool {
        self.remedy_task(parked, TaskRemedy::Discard)
    }

    #[track_caller]
    fn remedy_task(&self, parked: &Value, remedy: TaskRemedy) -> bool {
        let id = parked["id"].as_str().unwrap_or_default();
        let task: TaskRef = parse(id);
        match self.engine.borrow_mut().remedy_task(&task, remedy.for_id(id)) {
            Outcome::Ok(_, answer) => answer.to_json().is_ok_and(|answer| answer["found"] == 1),
            failure => panic!("{task}: {failure:?}"),
        }
    }
}
