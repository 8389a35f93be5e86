//! Finds the longest sequence of calls in an event of which each could have to wait for the one before.
//!
//! With every context on a shard of its own, that is how many round trips the event takes. It is worked out from the
//! calls alone, wherever they run, so that [`CALLS_IN_SEQUENCE`](crate::limits::CALLS_IN_SEQUENCE) is the same limit
//! in every placement. A call comes after:
//!
//! - its caller's earlier calls that return something, unless they belong to another item of the same `at_once`;
//! - its caller's earlier calls to the same context, to an owner of it, or to one that it owns;
//! - and, in both cases, all the calls that those made in turn.

use loom_protocol::Path;
use loom_units::{HashMap, stable_hash};

/// What is kept of the table's memory from one run to the next.
const KEPT_ENTRIES: usize = 64;

/// Whether a caller can go on before its call has been answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallKind {
    /// The method returns something, and its caller waits for that.
    Returning,
    /// The method returns nothing. Its caller goes on at once, though the event can't end before the answer has come.
    OneWay,
}

#[derive(Default)]
pub(super) struct Sequence {
    frame: Frame,
    /// Where the calls ended that their callers did not wait for, by the hash of a path. An entry that a callee left
    /// is never above the one for the callee itself, so it makes no difference that other shards don't have it.
    ends: HashMap<u64, Ends>,
}

/// Where one running method stands. Places count from 1.
#[derive(Clone, Copy, Default)]
pub(super) struct Frame {
    /// The length of its context's path.
    path_bytes: usize,
    /// The place of the last call that it has waited for.
    waited_for: u32,
    /// The highest place of any of its calls.
    longest: u32,
    is_at_once: bool,
}

#[derive(Default)]
struct Ends {
    own: u32,
    beneath: u32,
}

impl Sequence {
    /// Starts a run whose first method is that of the context at `path`.
    #[inline]
    pub(super) fn reset(&mut self, path: &Path) {
        self.frame = Frame { path_bytes: path.as_str().len(), ..Frame::default() };
        if !self.ends.is_empty() {
            self.ends.clear();
            self.ends.shrink_to(KEPT_ENTRIES);
        }
    }

    /// The length of the longest sequence so far.
    pub(super) fn longest(&self) -> u32 {
        self.frame.longest
    }

    /// The place of a call to `to` that is made now.
    #[inline]
    pub(super) fn place_of(&self, to: &Path) -> u32 {
        let mut after = self.frame.waited_for;
        if !self.ends.is_empty() {
            for (level, key) in self.frame.keys(to).enumerate() {
                if let Some(ends) = self.ends.get(&key) {
                    after = after.max(if level == 0 { ends.own.max(ends.beneath) } else { ends.own });
                }
            }
        }
        after + 1
    }

    /// Goes into the method of a call that has this place, and returns the caller's frame.
    #[inline]
    pub(super) fn enter(&mut self, to: &Path, place: u32) -> Frame {
        let callee = Frame { path_bytes: to.as_str().len(), waited_for: place, longest: place, is_at_once: false };
        std::mem::replace(&mut self.frame, callee)
    }

    /// Goes back to the caller, and returns where the call ended.
    #[inline]
    pub(super) fn leave(&mut self, caller: Frame) -> u32 {
        std::mem::replace(&mut self.frame, caller).longest
    }

    /// Notes that a call to `to`, with all that it called in turn, ended at the place `end`.
    #[inline]
    pub(super) fn record(&mut self, to: &Path, kind: CallKind, end: u32) {
        self.frame.longest = self.frame.longest.max(end);
        if kind == CallKind::Returning {
            self.frame.waited_for = end;
        }
        if kind == CallKind::OneWay || self.frame.is_at_once {
            for (level, key) in self.frame.keys(to).enumerate() {
                let ends = self.ends.entry(key).or_default();
                let place = if level == 0 { &mut ends.own } else { &mut ends.beneath };
                *place = end.max(*place);
            }
        }
    }

    /// Starts an `at_once`.
    pub(super) fn fork(&self) -> Fork {
        Fork { start: self.frame, joined: self.frame }
    }

    /// Starts one of its items, which waits for none of the others.
    pub(super) fn begin_item(&mut self, fork: &Fork) {
        self.frame = Frame { is_at_once: true, ..fork.start };
    }

    /// Ends an item. One that was suspended may have left a callee's frame in place, and its run does not count.
    pub(super) fn end_item(&mut self, fork: &mut Fork) {
        fork.joined.waited_for = fork.joined.waited_for.max(self.frame.waited_for);
        fork.joined.longest = fork.joined.longest.max(self.frame.longest);
        self.frame = fork.joined;
    }
}

/// An `at_once` that is under way.
pub(super) struct Fork {
    start: Frame,
    /// Where the method will stand after the items so far.
    joined: Frame,
}

impl Frame {
    /// The keys of `to` and then of its owners, as far as they lie beneath this frame's context.
    fn keys(self, to: &Path) -> impl Iterator<Item = u64> {
        to.lineage().take_while(move |path| path.len() > self.path_bytes).map(|path| stable_hash(path.as_bytes()))
    }
}
