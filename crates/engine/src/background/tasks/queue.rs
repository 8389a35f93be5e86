//! The tasks of one kind that are ready to be tried. Contexts take turns, so that one with many holds up no other.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use loom_protocol::Path;

use crate::task::{TaskKey, TaskRef};

#[derive(Default)]
pub(super) struct Queue {
    /// Each context of `ready`, once.
    turns: VecDeque<Path>,
    /// Each task is behind its [ordinal](super::StoredTask::ordinal).
    ready: BTreeMap<Path, BTreeSet<(u64, TaskKey)>>,
    running: usize,
}

impl Queue {
    pub(super) fn is_idle(&self) -> bool {
        self.turns.is_empty() && self.running == 0
    }

    pub(super) fn push(&mut self, task: &TaskRef, ordinal: u64) {
        if !self.ready.contains_key(&task.context) {
            self.turns.push_back(task.context.clone());
        }
        self.ready.entry(task.context.clone()).or_default().insert((ordinal, task.key));
    }

    /// Its context keeps its turn, even if it has nothing left.
    pub(super) fn remove(&mut self, task: &TaskRef, ordinal: u64) {
        let was_ready = self.ready.get_mut(&task.context).is_some_and(|keys| keys.remove(&(ordinal, task.key)));
        assert!(was_ready, "a task that is ready is in its queue");
    }

    /// The oldest task of the next context, unless `concurrency` are running. It stays here until it is removed.
    pub(super) fn next(&mut self, concurrency: usize) -> Option<TaskRef> {
        while self.running < concurrency {
            let context = self.turns.pop_front()?;
            if let Some(&(_, key)) = self.ready[&context].first() {
                self.turns.push_back(context.clone());
                return Some(TaskRef { context, key });
            }
            self.ready.remove(&context);
        }
        None
    }

    pub(super) fn begin_try(&mut self) {
        self.running += 1;
    }

    pub(super) fn end_try(&mut self) {
        self.running -= 1;
    }
}

#[test]
fn contexts_take_turns_and_each_starts_with_its_oldest() {
    let mut queue = Queue::default();
    for task in ["/a:1@3", "/a:1@1", "/a:1@2", "/a:2@4", "/a:3@5"] {
        queue.push(&task.parse().unwrap(), 0);
    }
    let mut keys = Vec::new();
    while let Some(task) = queue.next(4) {
        queue.remove(&task, 0);
        queue.begin_try();
        keys.push(task.key.0[15]);
    }
    assert_eq!(keys, [1, 4, 5, 2]);
}
