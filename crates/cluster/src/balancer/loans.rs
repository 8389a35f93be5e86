//! An owner's side of folding: when it takes back the contexts that it has lent to other shards.
//!
//! A cool owner is not enough, since it may be cool only because they are away, and every dip in its load would bring a few
//! back. So each borrower says how much it has in all, and the owner waits until *everything* fits again.

use std::collections::BTreeMap;

use loom_units::{Moment, ShardId};

use super::measure::smooth;
use super::offer::Weight;
use super::settings::SETTINGS;

#[derive(Debug, Default)]
pub(super) struct Loans {
    /// What each borrower has, and when it said so.
    by_borrower: BTreeMap<ShardId, (Weight, Moment)>,
    /// What an event cost when the shard was whole and busy, or 0. Events cost far more on a lane that has few of them, so the
    /// borrowers' figures add up to more than the owner would need.
    event_cost: f32,
    fits_since: Option<Moment>,
    history: Option<History>,
    /// Until then, all that is offered is taken.
    recalled_until: Moment,
    took_back: Option<Moment>,
    relapses: u32,
}

/// How the events of an owner and of all its loans have lately gone.
#[derive(Debug)]
struct History {
    usual_rate: f32,
    seen: Moment,
    /// When they last fell, or the owner shed.
    changed: Moment,
}

/// An owner's figures, in cores.
pub(super) struct Owner {
    pub(super) own: Weight,
    /// Whether its lane is over any limit as it is.
    pub(super) is_hot: bool,
    /// The most work that leaves its lane clear of shedding.
    pub(super) bearable: f32,
    /// The margin of loads, as work.
    pub(super) margin: f32,
    /// The most that leaves its lane clearly cooler than shedding would. Up to that it takes back even a part.
    pub(super) slight: f32,
}

impl Loans {
    pub(super) fn new(event_cost: f32) -> Self {
        Self { event_cost, ..Self::default() }
    }

    pub(super) fn event_cost(&self) -> f32 {
        self.event_cost
    }

    /// The shard lends contexts out, at a time when each of its events costs so many seconds.
    pub(super) fn handle_shedding(&mut self, now: Moment, event_cost: f32) {
        // While contexts return, the copying seems to be a cost of events.
        if (self.took_back.is_some() && now >= self.recalled_until) || self.event_cost == 0.0 {
            self.event_cost = event_cost;
        }
        if let Some(then) = self.took_back.take() {
            let is_relapse = now - then < SETTINGS.relapse_within;
            self.relapses = if is_relapse { (self.relapses + 1).min(SETTINGS.max_relapses) } else { 0 };
        }
        (self.fits_since, self.history, self.recalled_until) = (None, None, now);
    }

    /// Decides whether to take back a `piece` of a `loan`. If so, returns the work that the piece will bring.
    pub(super) fn take_back(
        &mut self,
        now: Moment,
        owner: &Owner,
        borrower: ShardId,
        loan: Weight,
        piece: Weight,
    ) -> Option<f32> {
        self.by_borrower.retain(|_, &mut (_, told)| now - told < SETTINGS.calm);
        self.fits_since.take_if(|_| self.by_borrower.is_empty());
        self.history.take_if(|_| self.by_borrower.is_empty());
        self.by_borrower.insert(borrower, (loan, now));
        let whole = self.by_borrower.values().map(|&(loan, _)| loan).chain([owner.own]).sum();
        let leeway = self.leeway(now, whole) * owner.margin;
        let all_fits = !owner.is_hot && self.work_at_home(whole) <= owner.bearable + leeway;
        let is_recalled = now < self.recalled_until;
        if is_recalled && owner.is_hot {
            // It is busy with what it has just taken, which is no reason to begin the wait again.
            return None;
        }
        let fits = all_fits || is_recalled || owner.own.work + piece.work <= owner.slight;
        self.fits_since = fits.then(|| self.fits_since.unwrap_or(now));
        let relapses = if self.work_at_home(whole) < owner.bearable * SETTINGS.all_clear { 0 } else { self.relapses };
        if now - self.fits_since? < SETTINGS.calm * SETTINGS.relapse_factor.pow(relapses) {
            return None;
        }
        if all_fits {
            // While contexts return, they count both in the owner's figures and in the loans.
            self.recalled_until = now + 2 * SETTINGS.calm;
        }
        self.took_back = Some(now);
        Some(if all_fits || is_recalled { self.work_at_home(piece) } else { piece.work })
    }

    /// How many margins beyond the bearable the owner takes back. After a fall it takes what it may well have borne before the rise.
    /// Under a steady load it soon takes only what fits clearly, since noise would one day let in whatever nearly fits.
    fn leeway(&mut self, now: Moment, whole: Weight) -> f32 {
        let history = self.history.get_or_insert(History { usual_rate: whole.events_per_s, seen: now, changed: now });
        let elapsed = now - std::mem::replace(&mut history.seen, now);
        smooth(&mut history.usual_rate, whole.events_per_s, elapsed, SETTINGS.borne_over);
        if whole.events_per_s < history.usual_rate * SETTINGS.fallen_to {
            history.changed = now;
            0.75
        } else if now - history.changed < SETTINGS.steady_after {
            0.0
        } else {
            -1.0
        }
    }

    fn work_at_home(&self, weight: Weight) -> f32 {
        if self.event_cost > 0.0 { weight.work.min(weight.events_per_s * self.event_cost) } else { weight.work }
    }
}
