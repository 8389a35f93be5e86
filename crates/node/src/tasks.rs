//! Runs the tries of tasks, on threads of their own. A node whose application starts none never has those threads.
//!
//! Each engine hands out at most a kind's `concurrency` at a time. Those of all the node's shards then queue here, in
//! order, so that the limit holds for the node.
//!
//! A try may block the thread that polls it. So each poll first hands that thread's other work to another, and timeouts
//! and other tries go on. A try that can't be ended keeps its place among the `concurrency` until it lets go.

use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use foldhash::HashMap;
use loom_engine::{TaskTry, TryEnding};
use loom_units::{Moment, ShardId};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::block_in_place;
use tokio::time::timeout;

use crate::inbox::{Inbox, Input};
use crate::logging::Throttle;
use crate::os::clock;
use crate::supervision::aborts;

/// Tasks mostly wait.
const LANES_PER_THREAD: usize = 4;
const MIN_THREADS: usize = 2;
/// Tries that block take a thread each, and it is their kinds' `concurrency` that bounds those.
const MAX_THREADS: usize = 1 << 20;

pub(crate) struct TaskExecutor {
    threads: usize,
    runtime: Mutex<Option<Runtime>>,
    /// By kind.
    limits: Mutex<HashMap<&'static str, Arc<Limit>>>,
    /// The fingerprints that are in quarantine, each with its end.
    poisoned: Mutex<HashMap<u64, Moment>>,
}

/// The places for the tries of one kind.
struct Limit {
    places: Semaphore,
    /// How many are taken by tries that have timed out, and still block their threads.
    stuck: AtomicUsize,
}

impl Limit {
    /// None if there is no prospect of one. The task must then fail, or it would not be parked at its deadline.
    async fn take_place(&self, task: &TaskTry) -> Option<SemaphorePermit<'_>> {
        let mut place = pin!(self.places.acquire());
        loop {
            match timeout(task.spec.timeout, &mut place).await {
                Ok(place) => return Some(place.expect("the semaphore is never closed")),
                Err(_) if self.stuck.load(Relaxed) >= task.spec.concurrency => return None,
                Err(_) => {}
            }
        }
    }
}

impl TaskExecutor {
    pub(crate) fn new(lanes: usize) -> Self {
        let threads = lanes.div_ceil(LANES_PER_THREAD).max(MIN_THREADS);
        Self { threads, runtime: Mutex::default(), limits: Mutex::default(), poisoned: Mutex::default() }
    }

    /// Has the task with this fingerprint, if it is a task's, parked and not tried until then.
    pub(crate) fn poison(&self, fingerprint: u64, until: Moment) {
        let (mut poisoned, now) = (self.poisoned.lock(), clock::moment());
        poisoned.retain(|_, until| now < *until);
        poisoned.insert(fingerprint, until);
    }

    /// Starts a try, whose ending goes to `lane`.
    pub(crate) fn start(&self, shard: ShardId, task: Box<TaskTry>, lane: Arc<Inbox>) {
        let fingerprint = loom_units::stable_digest(task.id.task.key.to_string().as_bytes());
        if self.poisoned.lock().get(&fingerprint).is_some_and(|&until| clock::moment() < until) {
            let why = "a try aborted its node, as at a stack overflow; it is in quarantine for the retry window";
            return report(shard, *task, TryEnding::GaveUp(why.into()), &lane);
        }
        let mut runtime = self.runtime.lock();
        if runtime.is_none() {
            *runtime = start_threads(self.threads);
        }
        let Some(runtime) = &*runtime else {
            return report(shard, *task, TryEnding::failed("the node can't start a thread"), &lane);
        };
        let places = task.spec.concurrency.min(Semaphore::MAX_PERMITS);
        let new_limit = || Arc::new(Limit { places: Semaphore::new(places), stuck: AtomicUsize::new(0) });
        let limit = self.limits.lock().entry(task.spec.name).or_insert_with(new_limit).clone();
        runtime.spawn(async move { run(shard, *task, fingerprint, &limit, &lane).await });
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

fn start_threads(count: usize) -> Option<Runtime> {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(count).max_blocking_threads(MAX_THREADS).thread_name("tasks").enable_all();
    builder.thread_stack_size(aborts::STACK_BYTES).on_thread_start(crate::os::affinity::unpin);
    // `tokio` panics if it gets no thread.
    catch_unwind(AssertUnwindSafe(|| builder.build())).ok()?.ok()
}

async fn run(shard: ShardId, task: TaskTry, fingerprint: u64, limit: &Limit, lane: &Inbox) {
    let Some(_place) = limit.take_place(&task).await else {
        return report(shard, task, TryEnding::failed("earlier tries of its kind still block their threads"), lane);
    };
    if !task.is_wanted() {
        return;
    }
    let (mut future, allowed) = (task.future(), task.spec.timeout);
    // It is spawned so that a panic ends only the try, and so that another thread can time it out.
    let mut running = tokio::spawn(poll_fn(move |cx| {
        block_in_place(|| aborts::watch_task(fingerprint, || future.as_mut().poll(cx)))
    }));
    if let Ok(ended) = timeout(allowed, &mut running).await {
        return report(shard, task, ended.unwrap_or_else(|error| TryEnding::failed(error.to_string())), lane);
    }
    running.abort();
    report(shard, task, TryEnding::failed(format!("it timed out after {allowed:?}")), lane);
    limit.stuck.fetch_add(1, Relaxed);
    let _too_late = running.await;
    limit.stuck.fetch_sub(1, Relaxed);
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

/// The address of a kind that owns its own is checked by one call for each segment, and a client's may have 260,000.
#[test]
fn a_try_has_as_much_stack_as_the_handler_that_started_it() {
    fn descend(levels: usize) -> usize {
        let frame = [0_u8; 1024];
        let below = if levels == 0 { 0 } else { descend(levels - 1) };
        below + std::hint::black_box(&frame).len()
    }

    let runtime = start_threads(MIN_THREADS).unwrap();
    let used = runtime.block_on(runtime.spawn(async { block_in_place(|| descend(24 << 10)) }));
    assert!(used.unwrap() > 24 << 20);
}
