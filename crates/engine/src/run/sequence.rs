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
use loom_units::{HashMap, quick_hash};

/// The table keeps room for this many entries from one run to the next, or for as many as it last had.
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
    #[inline(always)]
    pub(super) fn reset(&mut self, path: &Path) {
        self.frame = Frame { path_bytes: path.as_str().len(), ..Frame::default() };
        if !self.ends.is_empty() {
            self.forget_ends();
        }
    }

    #[cold]
    fn forget_ends(&mut self) {
        let kept = self.ends.len().max(KEPT_ENTRIES);
        self.ends.clear();
        self.ends.shrink_to(kept);
    }

    /// The length of the longest sequence so far.
    pub(super) fn longest(&self) -> u32 {
        self.frame.longest
    }

    /// The place of a call to `to` that is made now.
    #[inline(always)]
    pub(super) fn place_of(&self, to: &Path) -> u32 {
        if self.ends.is_empty() { self.frame.waited_for + 1 } else { self.place_after_ends(to) }
    }

    #[inline(never)]
    fn place_after_ends(&self, to: &Path) -> u32 {
        let mut after = self.frame.waited_for;
        if self.frame.is_above(to) {
            if let Some(ends) = self.ends.get(&key(to.as_str())) {
                after = after.max(ends.own).max(ends.beneath);
            }
            for owner in self.frame.owners_of(to) {
                after = after.max(self.ends.get(&key(owner)).map_or(0, |ends| ends.own));
            }
        }
        after + 1
    }

    /// Goes into the method of a call that has this place, and returns the caller's frame.
    #[inline(always)]
    pub(super) fn enter(&mut self, to: &Path, place: u32) -> Frame {
        let callee = Frame { path_bytes: to.as_str().len(), waited_for: place, longest: place, is_at_once: false };
        std::mem::replace(&mut self.frame, callee)
    }

    /// Goes back to the caller, and returns where the call ended.
    #[inline(always)]
    pub(super) fn leave(&mut self, caller: Frame) -> u32 {
        std::mem::replace(&mut self.frame, caller).longest
    }

    /// Notes that a call to `to`, with all that it called in turn, ended at the place `end`.
    #[inline(always)]
    pub(super) fn record(&mut self, to: &Path, kind: CallKind, end: u32) {
        self.frame.longest = self.frame.longest.max(end);
        if kind == CallKind::Returning {
            self.frame.waited_for = end;
        }
        if kind == CallKind::OneWay || self.frame.is_at_once {
            self.record_end(to, end);
        }
    }

    #[inline(never)]
    fn record_end(&mut self, to: &Path, end: u32) {
        if self.frame.is_above(to) {
            let ends = self.ends.entry(key(to.as_str())).or_default();
            ends.own = ends.own.max(end);
            for owner in self.frame.owners_of(to) {
                let ends = self.ends.entry(key(owner)).or_default();
                ends.beneath = ends.beneath.max(end);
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
    /// Whether a call goes to another context than this frame's own.
    #[inline]
    fn is_above(self, to: &Path) -> bool {
        to.as_str().len() > self.path_bytes
    }

    /// The owners of `to` that lie beneath this frame's context. The usual call is to a child, and has none.
    #[inline]
    fn owners_of(self, to: &Path) -> impl Iterator<Item = &str> {
        let path = to.as_str();
        (self.path_bytes + 1..path.len()).filter(|&end| path.as_bytes()[end] == b'/').map(|end| &path[..end])
    }
}

#[inline]
fn key(path: &str) -> u64 {
    quick_hash(path.as_bytes())
}
