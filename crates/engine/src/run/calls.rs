//! A job's calls to other shards, remembered from one run to the next.
//!
//! A run that makes the same call as an earlier one, after the same earlier effects, gets the same answer: the
//! intent behind it still holds its locks. A run that calls differently simply makes a new call, and the old one's
//! intent is dropped when the attempt ends.

use std::collections::BTreeMap;

use compact_str::CompactString;
use loom_protocol::Path;
use loom_units::{HashMap, ShardId};
use smallvec::SmallVec;

use super::{Interrupt, Run};
use crate::events::Origin;
use crate::state::descendants;
use crate::{IntentRef, Mode, Returned};

#[derive(Default)]
pub(crate) struct Calls {
    pub(crate) list: Vec<RemoteCall>,
    /// How many of the list have been sent.
    pub(crate) sent: usize,
    pub(crate) unanswered: usize,
    by_target: HashMap<Path, SmallVec<[usize; 2]>>,
}

pub(crate) struct RemoteCall {
    pub(crate) to: Path,
    pub(crate) method: CompactString,
    pub(crate) args: Vec<u8>,
    pub(crate) earlier: Vec<IntentRef>,
    pub(crate) read_only: bool,
    pub(crate) sent_to: Option<ShardId>,
    pub(crate) redirects: u32,
    pub(crate) answer: Option<Returned>,
}

impl Calls {
    /// The shards that may hold intents or waiting branches because of these calls.
    pub(crate) fn shards(&self) -> Vec<ShardId> {
        let intents = self.list.iter().flat_map(|call| &call.answer).flat_map(|answer| &answer.intents);
        let called = self.list.iter().filter_map(|call| call.sent_to);
        let mut shards: Vec<_> = called.chain(intents.map(|intent| intent.shard)).collect();
        shards.sort();
        shards.dedup();
        shards
    }

    fn find_or_add(
        &mut self,
        to: &Path,
        method: &str,
        args: Vec<u8>,
        earlier: Vec<IntentRef>,
        read_only: bool,
    ) -> usize {
        let known = self.by_target.get(to).into_iter().flatten().copied().find(|&index| {
            let call = &self.list[index];
            call.method == method && call.args == args && call.earlier == earlier
        });
        known.unwrap_or_else(|| {
            self.by_target.entry(to.clone()).or_default().push(self.list.len());
            let (to, method) = (to.clone(), method.into());
            self.list.push(RemoteCall {
                to,
                method,
                args,
                earlier,
                read_only,
                sent_to: None,
                redirects: 0,
                answer: None,
            });
            self.unanswered += 1;
            self.list.len() - 1
        })
    }
}

/// The calls that one run made, in order.
#[derive(Default)]
pub(crate) struct Used {
    /// Each call's index, and whether its effects stand.
    order: Vec<(usize, bool)>,
    /// The places in `order` of the calls that may have effects.
    by_target: BTreeMap<Path, SmallVec<[usize; 2]>>,
}

impl Used {
    pub(crate) fn len(&self) -> usize {
        self.order.len()
    }

    /// Every intent that the run relied on, in the order of their effects.
    pub(crate) fn intents(&self, calls: &Calls) -> Vec<IntentRef> {
        let of_call = |&(index, stands): &(usize, bool)| {
            let intents = calls.list[index].answer.iter().flat_map(|answer| &answer.intents);
            intents.map(move |intent| IntentRef { applies: intent.applies && stands, ..*intent })
        };
        self.order.iter().flat_map(of_call).collect()
    }

    pub(super) fn undo_from(&mut self, place: usize) {
        self.order[place..].iter_mut().for_each(|(_, stands)| *stands = false);
    }

    #[inline]
    pub(super) fn clear(&mut self) {
        if !self.order.is_empty() {
            self.order.clear();
            self.by_target.clear();
        }
    }
}

impl Run {
    /// Makes a call that may have effects, and returns its result.
    pub(super) fn call(&mut self, to: &Path, method: &str, args: Vec<u8>) -> Vec<u8> {
        // The call may come back to this shard, where it could not see this run's draft. So the run must leave the
        // whole subtree to calls, which do see each other's effects.
        if self.state.map.owns_beneath(to) && !self.job.detours.iter().any(|detour| detour.contains(to)) {
            self.job.detours.push(to.clone());
            self.interrupt(Interrupt::Again);
        }
        let result = self.ask(to, method, args);
        let used = &mut self.trace.used;
        used.by_target.entry(to.clone()).or_default().push(used.order.len() - 1);
        result.unwrap_or_else(|| self.interrupt(Interrupt::Waiting))
    }

    /// Makes a call, and returns its result if that has come.
    pub(super) fn ask(&mut self, to: &Path, method: &str, args: Vec<u8>) -> Option<Vec<u8>> {
        if self.at_once_depth > 0 {
            self.trace.wide = true;
            let only_reads = self.trace.read_only && !self.job.facts.upgrades;
            if only_reads && self.job.mode == Mode::Real && !self.job.is_branch() {
                self.interrupt(Interrupt::Wide);
            }
        }
        let earlier = self.earlier_effects(to);
        let index = self.job.calls.find_or_add(to, method, args, earlier, self.trace.read_only);
        self.trace.used.order.push((index, true));
        match self.job.calls.list[index].answer.as_ref().map(|answer| answer.result.clone()) {
            Some(Ok(result)) => Some(result.into_vec()),
            Some(Err(failure)) => self.interrupt(Interrupt::Failed(super::tree::as_rejection(failure))),
            None => {
                self.incomplete = true;
                None
            }
        }
    }

    /// The intents that a call to `to` must see. Suspends the run if one of them is still being made.
    fn earlier_effects(&mut self, to: &Path) -> Vec<IntentRef> {
        let mut earlier = match &self.job.origin {
            Origin::Branch(branch) => branch.earlier.clone(),
            _ => Vec::new(),
        };
        let used = &self.trace.used;
        let above = to.lineage().filter_map(|prefix| used.by_target.get(prefix));
        let mut places: Vec<usize> = above.chain(descendants(&used.by_target, to)).flatten().copied().collect();
        places.sort_unstable();
        for place in places {
            let (index, stands) = self.trace.used.order[place];
            match &self.job.calls.list[index].answer {
                Some(answer) => earlier.extend(answer.intents.iter().filter(|intent| stands && intent.applies)),
                None => self.interrupt(Interrupt::Waiting),
            }
        }
        earlier
    }
}
