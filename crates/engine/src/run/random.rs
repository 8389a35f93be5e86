//! An event's random numbers.
//!
//! Each context has a stream of its own within the event, so its numbers don't depend on where it lives, nor on what
//! runs beside it. A draw is not undone by an error: a method that is tried again gets new numbers.
//!
//! Players see these numbers, so both steps are keyed functions that can't be run backwards: from a node's secret to an
//! event's seed, and from that seed to each number.

use std::collections::BTreeMap;
use std::hash::Hasher;
use std::ops::Bound;

use loom_protocol::Path;
use siphasher::sip::SipHasher24;

use crate::message::DrawCounts;

/// How many numbers each context has drawn.
#[derive(Default)]
pub(crate) struct Draws(BTreeMap<Path, Count>);

#[derive(Default)]
struct Count {
    drawn: u64,
    /// Whether this run, or a call that it made, has drawn any of them.
    has_risen: bool,
}

impl Draws {
    /// Starts a run, after the event has drawn `earlier` elsewhere.
    #[inline]
    pub(super) fn reset(&mut self, earlier: &[(Path, u64)]) {
        if !self.0.is_empty() || !earlier.is_empty() {
            self.0 =
                earlier.iter().map(|(path, drawn)| (path.clone(), Count { drawn: *drawn, has_risen: false })).collect();
        }
    }

    /// The next number of `context`, in the event that has this seed.
    pub(super) fn draw(&mut self, seed: u64, context: Path) -> u64 {
        let mut stream = SipHasher24::new_with_keys(seed, 0);
        stream.write(context.as_str().as_bytes());
        let count = self.0.entry(context).or_default();
        *count = Count { drawn: count.drawn + 1, has_risen: true };
        stream.write(&count.drawn.to_le_bytes());
        stream.finish()
    }

    /// The identity of the context that the event with this seed now creates at `path`. It fits the numbers of JavaScript, and
    /// is above those of earlier releases.
    pub(super) fn identity(&self, seed: u64, path: &Path) -> u64 {
        let earlier = if self.0.is_empty() { None } else { self.0.get(&lives_at(path)) };
        let mut stream = SipHasher24::new_with_keys(seed, 1);
        stream.write(path.as_str().as_bytes());
        stream.write(&earlier.map_or(0, |count| count.drawn).to_le_bytes());
        stream.finish() >> 12 | 1 << 52
    }

    /// A context leaves `path`. If this event has created it there, then the next one that it creates gets another identity.
    pub(super) fn note_departure(&mut self, seed: u64, path: &Path, identity: u64) {
        if identity == self.identity(seed, path) {
            self.draw(seed, lives_at(path));
        }
    }

    /// Takes in what a call to another shard has drawn.
    pub(super) fn take_in(&mut self, risen: &[(Path, u64)]) {
        for (path, drawn) in risen {
            self.0.insert(path.clone(), Count { drawn: *drawn, has_risen: true });
        }
    }

    /// The counts that a call to `subtree` must start from.
    pub(super) fn within(&self, subtree: &Path) -> DrawCounts {
        let from = self.0.range::<Path, _>((Bound::Included(subtree), Bound::Unbounded));
        let alike = from.take_while(|(path, _)| path.as_str().starts_with(subtree.as_str()));
        alike.filter(|(path, _)| subtree.contains(path)).map(|(path, count)| (path.clone(), count.drawn)).collect()
    }

    /// The counts that this run has raised, for its caller.
    pub(crate) fn risen(&self) -> DrawCounts {
        self.0.iter().filter(|(_, count)| count.has_risen).map(|(path, count)| (path.clone(), count.drawn)).collect()
    }
}

/// Names the count of the contexts that the event has both created at `path` and taken away.
fn lives_at(path: &Path) -> Path {
    path.child("loom.lives", "0").expect("both are names")
}
