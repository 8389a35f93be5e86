//! Keeps each visit's timer from firing for as long as some gateway vouches for the visit.
//!
//! A visit is a timer of its context whose date has [passed by any clock](visit::timer_date). So it fails over, moves, changes owner and is restored
//! as any timer is, and it ends exactly once. This part only *holds* such timers, in memory, and logs nothing for that. Whoever
//! comes to own a visit gives the gateways a lease's time to find it, and then the visit's grace. A change of owner does
//! not start those times afresh for a visit whose client has not been heard of.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use loom_protocol::{Path, Payload, visit};
use loom_units::Moment;
use smallvec::SmallVec;

use super::timers::TimerEntry;
use crate::core::Core;
use crate::message::roll_call::{Absence, Absentees, RollAnswer, RollCall};
use crate::message::{BetweenShards, GatewayId, ToGateway};
use crate::outbox::Outbox;
use crate::state::layout::{EXISTS, TIMER, join};
use crate::state::{Slot, Subtree, Usage};

const REVIEW_EVERY: Duration = Duration::from_millis(100);
const CHECK_AGAIN_AFTER: Duration = Duration::from_millis(10);
/// An engine that stands still hears no gateway. A longer step of the time counts only for this much.
const MAX_STEP: Duration = Duration::from_millis(250);
const CHECKS_PER_REVIEW: usize = 1024;
/// How many of those may be of contexts that are not in memory.
const LOADS_PER_REVIEW: usize = 32;

/// What becomes of the timer of a visit.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Keeping {
    #[default]
    WhileVouchedFor,
    /// A standalone world has no gateways. Its visits last until they are ended, or not at all.
    Always,
    Never,
}

#[derive(Default)]
pub(crate) struct Attendance {
    pub(crate) keeping: Keeping,
    /// By their addresses. Each has a timer that is held, or is on a roll.
    visits: BTreeMap<Path, Visit>,
    rolls: BTreeMap<u64, Roll>,
    /// Has each visit that is on no roll at its `lapses`.
    unvouched: BTreeSet<(Duration, Path)>,
    /// The visits that gateways have named and that may not exist, each with how often its page has been waited for.
    unchecked: VecDeque<(Path, u8)>,
    /// The timers of contexts that are still on their way here.
    arriving: Vec<TimerEntry>,
    /// The unvouched visits whose timers the event that is being committed has removed, each with the time that it has left.
    departing: BTreeMap<Path, Vec<(String, Duration)>>,
    /// The same for visits that are about to arrive, by their addresses, each with the age until which it is expected.
    expected: BTreeMap<Path, (Duration, Duration)>,
    /// For how long this part has been running and able to listen. All its deadlines go by this.
    age: Duration,
    aged_at: Moment,
    review_at: Moment,
}

#[derive(Default)]
struct Visit {
    timer: Option<TimerEntry>,
    rolls: SmallVec<[u64; 1]>,
    lapses: Option<Duration>,
    /// How long before its grace began it was last heard of.
    delay: Duration,
}

struct Roll {
    gateway: GatewayId,
    heard_at: Duration,
    visits: BTreeSet<Path>,
    /// The last call's number, and what its answer struck off.
    answered: (u64, Vec<(Path, Absence)>),
    untold: BTreeMap<Path, Absence>,
}

fn address_of(context: &Path, timer: &[u8]) -> Option<Path> {
    context.child(visit::KIND, visit::ticket_of_timer(timer)?).ok()
}

fn context_of(address: &Path) -> Path {
    address.parent().unwrap_or_else(Path::root)
}

impl Attendance {
    #[inline]
    fn is_empty(&self) -> bool {
        self.visits.is_empty() && self.rolls.is_empty() && self.arriving.is_empty() && self.expected.is_empty()
    }

    /// Takes a timer that has come due, if it is a visit's. Any other is handed back, to be fired.
    #[inline]
    pub(crate) fn hold(&mut self, core: &mut Core, timer: TimerEntry) -> Option<TimerEntry> {
        let Some(address) = address_of(timer.path(), timer.name().as_bytes()) else { return Some(timer) };
        match self.keeping {
            Keeping::Never => return Some(timer),
            Keeping::Always => {}
            Keeping::WhileVouchedFor if core.state.arriving_by(timer.path()).is_some() => self.arriving.push(timer),
            Keeping::WhileVouchedFor if !core.state.map.owns(timer.path()) => timer.erase(&mut core.state.log),
            Keeping::WhileVouchedFor => {
                self.grow_older(core.now.moment);
                self.visits.entry(address.clone()).or_default().timer = Some(timer);
                self.await_voucher(&address, RollCall::LEASE);
                if let Some((left, _)) = self.expected.remove(&address) {
                    self.hasten(address, left);
                }
            }
        }
        None
    }

    /// The timer of a visit whose grace is over.
    #[inline]
    pub(crate) fn take_lapsed(&mut self) -> Option<TimerEntry> {
        self.unvouched.first().filter(|(lapses, _)| *lapses <= self.age)?;
        let (_, address) = self.unvouched.pop_first()?;
        Some(self.visits.remove(&address).and_then(|visit| visit.timer).expect("a visit on no roll has a timer"))
    }

    /// If the visit is on no roll, it lapses its grace after `delay`.
    fn await_voucher(&mut self, address: &Path, delay: Duration) {
        let visit = self.visits.get_mut(address).expect("only a known visit is waited for");
        if visit.rolls.is_empty() && visit.timer.is_none() {
            self.visits.remove(address);
        } else if visit.rolls.is_empty() && visit.lapses.is_none() {
            let wait = delay + visit::grace_of(visit::ticket_at(address).unwrap_or_default());
            #[cfg(feature = "planted")]
            let wait = if crate::planted::is_planted(crate::planted::Bug::NoGrace) { delay } else { wait };
            (visit.lapses, visit.delay) = (Some(self.age + wait), delay);
            self.unvouched.insert((self.age + wait, address.clone()));
        }
    }

    /// Has a visit that is on no roll lapse within `left`, once it has arrived.
    fn hasten(&mut self, address: Path, left: Duration) {
        let Some(visit) = self.visits.get_mut(&address) else {
            self.expected.insert(address, (left, self.age + RollCall::LEASE));
            return;
        };
        if let Some(lapses) = &mut visit.lapses {
            self.unvouched.remove(&(*lapses, address.clone()));
            *lapses = self.age.saturating_add(left).min(*lapses);
            self.unvouched.insert((*lapses, address));
        }
    }

    pub(crate) fn handle_absentees(&mut self, core: &mut Core, mut absentees: Box<Absentees>) {
        if core.state.map.owns(&absentees.context) {
            self.grow_older(core.now.moment);
            for (ticket, left) in &absentees.visits {
                if let Ok(address) = absentees.context.child(visit::KIND, ticket) {
                    self.hasten(address, *left);
                }
            }
        } else if let Some(shard) = core.next_hop(&absentees.context, &mut absentees.redirects) {
            core.outbox.to_shard(shard, BetweenShards::Absentees(absentees));
        }
    }

    /// A context has left `from`, after its timers.
    pub(super) fn note_departure(&mut self, core: &mut Core, from: Slot, to: Option<&Path>) {
        if let Some((visits, to)) = self.departing.remove(&core.state.pages[from].path).zip(to) {
            self.handle_absentees(core, Box::new(Absentees { context: to.clone(), visits, redirects: 0 }));
        }
    }

    #[inline]
    pub(super) fn end_commit(&mut self) {
        if !self.departing.is_empty() {
            self.departing.clear();
        }
    }

    /// A client has asked `context` about its visit. It may be following a context that never rests for long enough to be vouched at.
    pub(crate) fn note_question(&mut self, now: Moment, context: &Path, args: &Payload) {
        #[derive(serde::Deserialize)]
        struct Question {
            visit: String,
        }
        if let Ok(Question { visit }) = args.to_value()
            && let Ok(address) = context.child(visit::KIND, &visit)
            && let Some(lapses) =
                self.visits.get_mut(&address).and_then(|it| it.lapses.take_if(|_| !it.delay.is_zero()))
        {
            self.grow_older(now);
            self.unvouched.remove(&(lapses, address.clone()));
            self.await_voucher(&address, RollCall::LEASE);
        }
    }

    pub(crate) fn handle_roll_call(&mut self, core: &mut Core, gateway: GatewayId, call: RollCall) {
        let RollCall { roll: id, number, changes } = call;
        self.grow_older(core.now.moment);
        if number == 1 {
            let (visits, answered, untold) = Default::default();
            self.rolls.entry(id).or_insert(Roll { gateway, heard_at: self.age, visits, answered, untold });
        }
        let Some(roll) = self.rolls.get_mut(&id).filter(|roll| number <= roll.answered.0 + 1) else {
            return core.outbox.to_gateway(gateway, ToGateway::Roll(id, Box::new(RollAnswer::Unknown)));
        };
        if number < roll.answered.0 {
            return;
        }
        roll.heard_at = self.age;
        if number > roll.answered.0 {
            for (address, is_present) in changes {
                if is_present { self.enrol(core, id, address) } else { self.withdraw(id, &address) }
            }
            let roll = self.roll(id);
            let struck = std::iter::from_fn(|| roll.untold.pop_first()).take(RollCall::MAX_VISITS);
            roll.answered = (number, struck.collect());
        }
        let struck = &self.roll(id).answered.1;
        let answer = ToGateway::Roll(id, Box::new(RollAnswer::Heard(number, struck.clone())));
        if struck.is_empty() {
            core.outbox.to_gateway(gateway, answer);
        } else {
            core.outbox.to_gateway_after_commit(gateway, answer);
        }
    }

    fn roll(&mut self, id: u64) -> &mut Roll {
        self.rolls.get_mut(&id).expect("a roll is kept while a visit is on it")
    }

    /// The visit is kept at once, and looked for later, so that none lapses while a new leader loads its pages.
    fn enrol(&mut self, core: &Core, id: u64, address: Path) {
        let (context, roll) = (context_of(&address), self.roll(id));
        if !core.state.map.owns(&context) {
            roll.untold.insert(address, Absence::Elsewhere(core.state.redirect(&context).cloned()));
        } else if roll.visits.insert(address.clone()) {
            roll.untold.remove(&address);
            let visit = self.visits.entry(address.clone()).or_default();
            visit.rolls.push(id);
            if let Some(lapses) = visit.lapses.take() {
                self.unvouched.remove(&(lapses, address.clone()));
            }
            self.unchecked.push_back((address, 0));
        }
    }

    fn withdraw(&mut self, id: u64, address: &Path) {
        if self.roll(id).visits.remove(address) {
            self.visits.get_mut(address).expect("a visit on a roll is known").rolls.retain(|roll| *roll != id);
            self.await_voucher(address, Duration::ZERO);
        }
    }

    /// A timer of `context` has been removed: by its visit's end, or with its context.
    #[inline]
    pub(super) fn note_removed_timer(&mut self, now: Moment, context: &Path, name: &[u8], outbox: &mut Outbox) {
        if let Some(address) = address_of(context, name) {
            self.grow_older(now);
            if let Some(&Visit { lapses: Some(lapses), delay, .. }) = self.visits.get(&address) {
                // A client that comes back within its grace has yet to find the context.
                let left = (lapses + RollCall::LEASE).saturating_sub(self.age + delay);
                let ticket = visit::ticket_at(&address).unwrap_or_default().to_owned();
                self.departing.entry(context.clone()).or_default().push((ticket, left));
            }
            self.strike_off(&address, &Absence::Over, outbox);
        }
    }

    /// Forgets a visit, and has the gateways told that vouch for it. Returns its timer, if that was held.
    fn strike_off(&mut self, address: &Path, why: &Absence, outbox: &mut Outbox) -> Option<TimerEntry> {
        let visit = self.visits.remove(address)?;
        if let Some(lapses) = visit.lapses {
            self.unvouched.remove(&(lapses, address.clone()));
        }
        for id in visit.rolls {
            let roll = self.roll(id);
            if roll.untold.is_empty() {
                outbox.to_gateway_after_commit(roll.gateway, ToGateway::Roll(id, Box::new(RollAnswer::HasNews)));
            }
            roll.visits.remove(address);
            roll.untold.insert(address.clone(), why.clone());
        }
        visit.timer
    }

    /// The subtree has moved away.
    pub(crate) fn send_visitors_on(&mut self, core: &mut Core, subtree: &Subtree) {
        let prefix = &subtree.prefix;
        let onward = self.visits.range::<Path, _>(prefix..).map(|(address, _)| address);
        let near = onward.take_while(|address| address.as_str().starts_with(prefix.as_str()));
        // A context may have come back already.
        let gone = near.filter(|address| !core.state.map.owns(&context_of(address)));
        for address in gone.cloned().collect::<Vec<_>>() {
            let why = Absence::Elsewhere(core.state.redirect(&context_of(&address)).cloned());
            if let Some(timer) = self.strike_off(&address, &why, &mut core.outbox) {
                timer.erase(&mut core.state.log);
            }
        }
    }

    /// Drops the rolls that have lapsed, and looks for the visits that gateways have named.
    #[inline]
    pub(crate) fn review_if_due(&mut self, core: &mut Core) {
        if core.now.moment >= self.deadline() {
            self.review(core);
        }
    }

    #[inline]
    pub(super) fn deadline(&self) -> Moment {
        if self.is_empty() { Moment::NEVER } else { self.review_at }
    }

    fn review(&mut self, core: &mut Core) {
        self.grow_older(core.now.moment);
        for timer in std::mem::take(&mut self.arriving) {
            assert!(self.hold(core, timer).is_none(), "only a visit's timer waits for its context");
        }
        let silent = self.rolls.iter().filter(|(_, roll)| self.age - roll.heard_at > RollCall::LEASE);
        #[cfg(feature = "planted")]
        let silent = silent.filter(|_| !crate::planted::is_planted(crate::planted::Bug::EverlastingRoll));
        for id in silent.map(|(&id, _)| id).collect::<Vec<_>>() {
            while let Some(address) = self.roll(id).visits.first().cloned() {
                self.withdraw(id, &address);
            }
            self.rolls.remove(&id);
        }
        let mut cold = 0;
        for _ in 0..self.unchecked.len().min(CHECKS_PER_REVIEW) {
            let Some((address, mut loads)) = self.unchecked.pop_front_if(|_| cold < LOADS_PER_REVIEW) else { break };
            cold += usize::from(!core.state.is_in_memory(&context_of(&address)));
            match self.visits.contains_key(&address).then(|| is_stored(core, &address, &mut loads)) {
                None | Some(Some(true)) => {}
                Some(None) => self.unchecked.push_back((address, loads)),
                Some(Some(false)) => {
                    let stale = self.strike_off(&address, &Absence::Over, &mut core.outbox);
                    stale.inspect(|timer| timer.erase(&mut core.state.log));
                }
            }
        }
        self.review_at = core.now.moment + if self.unchecked.is_empty() { REVIEW_EVERY } else { CHECK_AGAIN_AFTER };
    }

    fn grow_older(&mut self, now: Moment) {
        self.age += (now - std::mem::replace(&mut self.aged_at, now)).min(MAX_STEP);
    }
}

/// Whether the context at a visit's address has the visit's timer. None if that can't be told yet.
fn is_stored(core: &mut Core, address: &Path, loads: &mut u8) -> Option<bool> {
    let slot = core.state.open_or_load(&context_of(address), loads).ok()??;
    let (page, name) = (&core.state.pages[slot], visit::timer_name(visit::ticket_at(address).unwrap_or_default()));
    if page.cells.get(&join(&[TIMER, name.as_bytes()])).is_some() {
        return Some(true);
    }
    // An event that has been answered already may be bringing the context here.
    page.locks.conflicting(EXISTS, Usage::Read).next().is_none().then_some(false)
}
