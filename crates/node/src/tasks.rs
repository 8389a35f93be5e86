//! Runs the tries of tasks, on threads of their own. A node whose application starts none never has those threads.
//!
//! Each engine hands out at most a kind's `concurrency` at a time. Those of all the node's shards then queue here, in
//! order, so that the limit holds for the node.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use foldhash::HashMap;
use loom_engine::{TaskTry, TryEnding};
use loom_units::ShardId;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

use crate::inbox::{Inbox, Input};
use crate::logging::Throttle;

/// Tasks mostly wait. With two threads, one that computes for a while does not hold up the others' timeouts.
const LANES_PER_THREAD: usize = 4;
const MIN_THREADS: usize = 2;

pub(crate) struct TaskExecutor {
    threads: usize,
    runtime: Mutex<Option<Runtime>>,
    /// By kind.
    limits: Mutex<HashMap<&'static str, Arc<Semaphore>>>,
}

impl TaskExecutor {
    pub(crate) fn new(lanes: usize) -> Self {
        let threads = lanes.div_ceil(LANES_PER_THREAD).max(MIN_THREADS);
        Self { threads, runtime: Mutex::default(), limits: Mutex::default() }
    }

    /// Starts a try, whose ending goes to `lane`.
    pub(crate) fn start(&self, shard: ShardId, task: Box<TaskTry>, lane: Arc<Inbox>) {
        let mut runtime = self.runtime.lock();
        if runtime.is_none() {
            let mut builder = Builder::new_multi_thread();
            builder.worker_threads(self.threads).thread_name("tasks").enable_all();
            // `tokio` panics if it gets no thread.
            *runtime = catch_unwind(AssertUnwindSafe(|| builder.build())).ok().and_then(Result::ok);
        }
        let Some(runtime) = &*runtime else {
            return report(shard, *task, TryEnding::failed("the node can't start a thread"), &lane);
        };
        let new_limit = || Arc::new(Semaphore::new(task.spec.concurrency.min(Semaphore::MAX_PERMITS)));
        let limit = self.limits.lock().entry(task.spec.name).or_insert_with(new_limit).clone();
        runtime.spawn(async move {
            let _permit = limit.acquire().await.expect("the semaphore is never closed");
            if task.is_wanted() {
                let ending = run(&task).await;
                report(shard, *task, ending, &lane);
            }
        });
    }
}

impl Drop for TaskExecutor {
    /// The next leader tries again what is cut off here.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.get_mut().take() {
            runtime.shutdown_background();
        }
    }
}

async fn run(task: &TaskTry) -> TryEnding {
    let timeout = task.spec.timeout;
    // It is spawned so that a panic ends only the try.
    match tokio::spawn(tokio::time::timeout(timeout, task.future())).await {
        Ok(Ok(ending)) => ending,
        Ok(Err(_)) => TryEnding::failed(format!("it timed out after {timeout:?}")),
        Err(error) => TryEnding::failed(error.to_string()),
    }
}

fn report(shard: ShardId, task: TaskTry, ending: TryEnding, lane: &Inbox) {
    static LINES: Throttle = Throttle::new();
    if let TryEnding::Failed { why, .. } | TryEnding::GaveUp(why) = &ending
        && let Some(skipped) = LINES.pass()
    {
        tracing::warn!(id = %task.id.task, kind = task.spec.name, why, skipped, "a try of a task failed");
    }
    lane.push(Input::TryEnded(shard, Box::new((task.id, ending))));
}
