//! Finds a faster machine for a context that overloads its lane by itself.
//!
//! Nothing tells how fast an idle machine would run it. So it tries a few, and ends on the one that served it best.

use loom_protocol::Path;

use super::offer::{Condition, Offer, Trial, Weight, Why};
use super::settings::SETTINGS;
use super::shard::Planner;
use super::shed::Round;

impl Planner<'_> {
    /// Plans the next step for the subtree that has nearly all the lane's work, if there is one. `draw` picks among the lanes.
    pub(super) fn try_elsewhere(&mut self, round: &mut Round, draw: u64) {
        let is_all = |weight: &Weight| weight.work > (round.load - SETTINGS.headroom) * round.capacity;
        let Some((context, weight)) = self.pieces().into_iter().rfind(|(_, weight)| is_all(weight)) else { return };
        let trial = self.trial_so_far(&context, weight.events_per_s);
        let node_of = |shard| self.directory.shard(shard).map(|shard| shard.leader);
        let idle = round.destinations.iter().filter(|(_, load)| load.lane < SETTINGS.idle).map(|&(shard, _)| shard);
        let untried = idle.clone().filter(|&shard| ![self.id, trial.best].map(node_of).contains(&node_of(shard)));
        let untried = Vec::from_iter(untried.filter(|_| trial.tries_left > 0));
        let to = match draw.checked_rem(untried.len() as u64) {
            Some(nth) => Some(untried[nth as usize]),
            None => idle.clone().find(|&shard| shard == trial.best),
        };
        if let Some(to) = to {
            let condition = Condition::Idle(Trial { tries_left: trial.tries_left.saturating_sub(1), ..trial });
            round.load -= weight.work / round.capacity;
            self.shard.loans.handle_shedding(self.now, self.shard.heat.cost_of_a_call());
            self.plan(context, to, Offer { why: Why::Hot, weight, condition });
        } else {
            self.shard.trial = Some((context, trial));
        }
    }

    /// With this lane, which has `served` so many of the context's events a second.
    fn trial_so_far(&self, context: &Path, served: f32) -> Trial {
        let first = Trial { best: self.id, served, tries_left: SETTINGS.tries };
        let Some(&(_, earlier)) = self.shard.trial.as_ref().filter(|(tried, _)| tried == context) else { return first };
        match earlier.best == self.id {
            true if served < earlier.served * SETTINGS.fallen_to => first,
            false if served * SETTINGS.faster > earlier.served => Trial { tries_left: earlier.tries_left, ..first },
            _ => earlier,
        }
    }
}
