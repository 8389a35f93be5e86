//! The calls to other shards that one run has made, and which of them each later call must see.
//!
//! Two calls *overlap* if they have the same target, or the target of one owns that of the other. A call sees the
//! effects of the earlier calls that it overlaps, so it can't be made before they have been answered.

use std::collections::BTreeMap;

use compact_str::CompactString;
use loom_protocol::Path;
use smallvec::SmallVec;

use crate::job::{Answered, Calls, Digest};
use crate::message::IntentRef;
use crate::state::descendants;

/// The calls of one run.
#[derive(Default)]
pub(crate) struct Used {
    /// Those that were answered, in order.
    answered: Vec<Use>,
    /// How many were answered before the first that was not.
    before_unanswered: Option<usize>,
    /// Each path that a call with effects went to, and its owners.
    targets: BTreeMap<Path, Target>,
    /// How often each method that returns nothing has been called, outside `at_once`.
    one_way_counts: BTreeMap<CompactString, u32>,
}

struct Use {
    /// The call's place among the job's calls.
    index: usize,
    /// Its target and its token, while it has effects that stand.
    effects: Option<(Path, u128)>,
}

#[derive(Default)]
struct Target {
    /// The places in `Used::answered` of the calls to this very path that had effects.
    places: SmallVec<[usize; 2]>,
    own: Summary,
    beneath: Summary,
}

#[derive(Clone, Copy, Default)]
struct Summary {
    digest: Digest,
    has_unanswered: bool,
}

impl Summary {
    fn add(&mut self, other: Self) {
        self.digest.add(other.digest);
        self.has_unanswered |= other.has_unanswered;
    }
}

impl Used {
    /// How many calls have been answered. It marks a point to [undo from](Self::undo_from).
    pub(crate) fn len(&self) -> usize {
        self.answered.len()
    }

    /// How many calls were answered before the first that was not.
    pub(crate) fn answered_in_a_row(&self) -> usize {
        self.before_unanswered.unwrap_or(self.answered.len())
    }

    /// Every intent that a finished run relied on, in the order of their effects.
    pub(crate) fn intents(&self, calls: &Calls) -> Vec<IntentRef> {
        let mut intents = Vec::new();
        for used in &self.answered {
            let answer = used.answer(calls);
            assert!(answer.is_final, "a run can't finish on an intent that may not have committed");
            let stands = used.effects.is_some();
            intents.extend(answer.returned.intents.iter().map(|it| IntentRef { applies: it.applies && stands, ..*it }));
        }
        intents
    }

    /// Stands for the earlier calls that a call to `to` overlaps. None if one of them has no answer.
    pub(super) fn digest_for(&self, to: &Path) -> Option<Digest> {
        let mut summary = self.targets.get(to).map(|target| target.beneath).unwrap_or_default();
        for target in to.lineage().filter_map(|prefix| self.targets.get(prefix)) {
            summary.add(target.own);
        }
        (!summary.has_unanswered).then_some(summary.digest)
    }

    /// The intents whose effects a call to `to` must see, in order.
    pub(super) fn intents_for(&self, to: &Path, calls: &Calls) -> Vec<IntentRef> {
        let above = to.lineage().filter_map(|prefix| self.targets.get(prefix));
        let overlapping = above.chain(descendants(&self.targets, to));
        let mut places: Vec<usize> = overlapping.flat_map(|target| &target.places).copied().collect();
        places.sort_unstable();
        let standing = places.into_iter().map(|place| &self.answered[place]).filter(|used| used.effects.is_some());
        let intents = standing.flat_map(|used| &used.answer(calls).returned.intents);
        intents.filter(|intent| intent.applies).copied().collect()
    }

    /// Counts one more call of a method that returns nothing, and returns how many that makes.
    pub(super) fn count_call_of(&mut self, method: &str) -> u32 {
        let count = self.one_way_counts.entry(method.into()).or_default();
        *count += 1;
        *count
    }

    pub(super) fn note_unanswered(&mut self, to: &Path, may_have_effects: bool) {
        self.before_unanswered.get_or_insert(self.answered.len());
        if may_have_effects {
            self.summarize(to, Summary { has_unanswered: true, ..Summary::default() });
        }
    }

    pub(super) fn note_answered(&mut self, index: usize, to: &Path, answer: &Answered) {
        let has_effects = answer.returned.intents.iter().any(|intent| intent.applies);
        let has_drawn = !answer.returned.draws.is_empty();
        if has_effects || has_drawn {
            let token_if = |condition| if condition { answer.token } else { 0 };
            let digest = Digest { effects: token_if(has_effects), draws: token_if(has_drawn) };
            let place = self.answered.len();
            self.summarize(to, Summary { digest, has_unanswered: false }).places.push(place);
        }
        self.answered.push(Use { index, effects: has_effects.then(|| (to.clone(), answer.token)) });
    }

    /// Undoes the effects of the calls from `mark` on. Their locks stay.
    pub(super) fn undo_from(&mut self, mark: usize) {
        for place in mark..self.answered.len() {
            if let Some((to, token)) = self.answered[place].effects.take() {
                let digest = Digest { effects: token.wrapping_neg(), draws: 0 };
                self.summarize(&to, Summary { digest, has_unanswered: false });
            }
        }
    }

    #[inline]
    pub(super) fn clear(&mut self) {
        if !self.answered.is_empty() || self.before_unanswered.is_some() {
            *self = Self::default();
        }
    }

    /// Adds to what is known of the calls to `to`, and of those beneath each of its owners.
    fn summarize(&mut self, to: &Path, summary: Summary) -> &mut Target {
        for owner in to.lineage().skip(1) {
            match self.targets.get_mut(owner) {
                Some(target) => target.beneath.add(summary),
                None => {
                    let owner = owner.parse().expect("the owner of a path is a path");
                    self.targets.insert(owner, Target { beneath: summary, ..Target::default() });
                }
            }
        }
        let target = self.targets.entry(to.clone()).or_default();
        target.own.add(summary);
        target
    }
}

impl Use {
    fn answer<'a>(&self, calls: &'a Calls) -> &'a Answered {
        calls.answer(self.index).expect("a call keeps its answer while its attempt lasts")
    }
}
