//! The stream of one part of a view at a gateway, and what it has brought that the view has yet to take in.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use loom_layout::message::view_stream::{Plan, Record, SLICES_IN_FLIGHT, Slice, Step, ViewAsk, Wish};
use loom_protocol::{Path, Stamp};
use loom_units::{Moment, Term};

use super::departures::Departures;
use super::pages::Pages;

const RENEW_EVERY: Duration = Duration::from_secs(1);
/// A request that has had no answer for this long is repeated, and a slice that is missing for this long is lost.
const PATIENCE: Duration = Duration::from_millis(300);
/// The most that is kept of effects which wait for another part, or for an intent. A new copy is cheaper than more.
const MAX_HELD_BYTES: usize = 16 << 20;
/// The most contexts of which one request says that they are outdated.
const MAX_OUTDATED: usize = 256;

/// Records by their stamps, and then in the order of the log. With each stamp is the number of the latest copy that had been begun.
type Effects = BTreeMap<(Stamp, u64), Vec<u8>>;
/// The tops of subtrees that have been copied, each with the number of its copy. The first, number 1, is of the whole part.
type Subtrees = BTreeMap<Path, u64>;

/// What brings a part from one clock to another: new copies of some of its subtrees, and then effects.
pub(super) struct Batch {
    holes: Arc<[Path]>,
    subtrees: Subtrees,
    pub(super) copies: Pages,
    effects: Effects,
    /// The latest copy that had been begun before the effects that were last taken.
    copy: u64,
}

impl Batch {
    /// The tops of its copies, without those that lie within another.
    pub(super) fn copied_subtrees(&self) -> Vec<Path> {
        let is_outermost = |top: &&Path| !top.lineage().skip(1).any(|owner| self.subtrees.contains_key(owner));
        self.subtrees.keys().filter(is_outermost).cloned().collect()
    }

    /// Whether a context that has been in the part still is.
    pub(super) fn covers(&self, path: &Path) -> bool {
        !is_in_hole(&self.holes, path)
    }

    pub(super) fn next_effects(&mut self) -> Option<Vec<u8>> {
        let ((_, copy), records) = self.effects.pop_first()?;
        self.copy = copy;
        Some(records)
    }

    /// Whether those count for a context. They don't if a later copy has them already, be that this part's or another's.
    pub(super) fn has_effects_on(&self, path: &Path) -> bool {
        self.covers(path) && !is_copied_after(&self.subtrees, path, self.copy)
    }
}

fn is_in_hole(holes: &[Path], path: &Path) -> bool {
    !holes.is_empty() && path.lineage().any(|top| holes.binary_search_by(|hole| hole.as_str().cmp(top)).is_ok())
}

fn is_copied_after(subtrees: &Subtrees, path: &Path, copy: u64) -> bool {
    !subtrees.is_empty() && path.lineage().any(|top| subtrees.get(top).is_some_and(|its| *its > copy))
}

pub(super) struct Part {
    stream: u64,
    origin: Option<(Term, u64)>,
    next_slice: u64,
    /// Slices that have overtaken another, each with when it came.
    early: BTreeMap<u64, (Slice, Moment)>,

    subtrees: Subtrees,
    copies: Pages,
    /// The numbers of the latest copy that has been begun, and of the latest that is complete.
    begun: u64,
    completed: u64,
    /// The contexts that had left the top by the first copy.
    departures: Option<Departures>,
    /// While every copy is complete: the earliest clock that it can be brought to, and the sorted tops of the parts beneath.
    copied: Option<(u64, Arc<[Path]>)>,
    has_new_shape: bool,
    /// The records that have not been applied.
    held: Effects,
    held_bytes: usize,
    watermark: u64,
    /// Questions with their answers, until the view has been published at those.
    answers: VecDeque<(u64, u64)>,
    answered: u64,

    /// The question and the clock that were last sent.
    asked: (u64, u64),
    /// How many slices it had taken in by then.
    confirmed: u64,
    asked_at: Moment,
    ask_at: Moment,
}

impl Part {
    pub(super) fn new(top: &Path, stream: u64, ask_at: Moment) -> Self {
        Self {
            stream,
            origin: None,
            next_slice: 0,
            early: BTreeMap::new(),
            subtrees: Subtrees::from([(top.clone(), 1)]),
            copies: Pages::default(),
            begun: 1,
            completed: 0,
            departures: Some(Departures::default()),
            copied: None,
            has_new_shape: false,
            held: BTreeMap::new(),
            held_bytes: 0,
            watermark: 0,
            answers: VecDeque::new(),
            answered: 0,
            asked: (0, 0),
            confirmed: 0,
            asked_at: ask_at,
            ask_at,
        }
    }

    pub(super) fn stream(&self) -> u64 {
        self.stream
    }

    /// What has been copied since it was last brought to a clock.
    pub(super) fn copies(&self) -> &Pages {
        &self.copies
    }

    pub(super) fn into_copies(self) -> Pages {
        self.copies
    }

    /// The bytes of the effects that are not applied yet.
    pub(super) fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// How many slices it has taken in.
    pub(super) fn slices(&self) -> u64 {
        self.next_slice
    }

    /// The contexts that had left the top by the first copy. They are given out once.
    pub(super) fn take_departures(&mut self) -> Option<Departures> {
        self.departures.take()
    }

    /// The tops of the parts beneath, once they are known.
    pub(super) fn holes(&self) -> Option<&[Path]> {
        self.copied.as_ref().map(|(_, holes)| &holes[..])
    }

    /// The clocks that it can be brought to. There may be none yet.
    pub(super) fn range(&self) -> Option<(u64, u64)> {
        self.copied.as_ref().map(|(earliest, _)| (*earliest, self.watermark))
    }

    /// The clock that a view which is at `clock` must reach, to show all that this part has been told.
    pub(super) fn wanted(&self, clock: u64) -> u64 {
        let effects = self.held.last_key_value().map_or(0, |((stamp, _), _)| stamp.clock);
        let answers = self.answers.back().map_or(0, |(_, clock)| *clock);
        let copies = clock + u64::from(!self.subtrees.is_empty());
        effects.max(answers).max(copies).max(self.range().map_or(0, |(earliest, _)| earliest))
    }

    /// Whether it has been told its holes since this was last asked.
    pub(super) fn take_new_shape(&mut self) -> bool {
        std::mem::take(&mut self.has_new_shape)
    }

    /// The latest question whose answer it has been brought to.
    pub(super) fn answered(&self) -> u64 {
        self.answered
    }

    /// Whether it would change or answer anything to bring it to this clock.
    pub(super) fn has_news_by(&self, clock: u64) -> bool {
        !self.subtrees.is_empty()
            || self.held.first_key_value().is_some_and(|((stamp, _), _)| stamp.clock <= clock)
            || self.answers.front().is_some_and(|(_, answer)| *answer <= clock)
    }

    /// Whether the stream can't go on.
    pub(super) fn is_broken(&self, now: Moment) -> bool {
        self.held_bytes > MAX_HELD_BYTES || self.has_lost_slice(now)
    }

    pub(super) fn has_lost_slice(&self, now: Moment) -> bool {
        self.early.values().any(|(_, came)| now - *came >= PATIENCE)
    }

    /// Returns false if the slice is of another beginning of the stream, which then can't go on.
    pub(super) fn handle_slice(&mut self, now: Moment, slice: Slice) -> bool {
        if *self.origin.get_or_insert(slice.origin) != slice.origin {
            return false;
        }
        if slice.number > self.next_slice {
            self.ask_at = self.ask_at.min(now + PATIENCE);
        }
        if slice.number >= self.next_slice {
            self.early.entry(slice.number).or_insert((slice, now));
        }
        while let Some((slice, _)) = self.early.remove(&self.next_slice) {
            self.next_slice += 1;
            self.take_in(slice);
        }
        let answered = self.answers.back().map_or(self.answered, |(question, _)| *question);
        if self.copied.is_some() && self.early.is_empty() && answered >= self.asked.0 && self.watermark >= self.asked.1
        {
            self.ask_at = self.asked_at + RENEW_EVERY;
        }
        true
    }

    fn take_in(&mut self, slice: Slice) {
        let mut records = &slice.records[..];
        while let Some(record) = Record::take(&mut records) {
            let may_be_of_copy = self.begun > self.completed || matches!(record.step, Step::CopyAnew);
            if !(may_be_of_copy && record.path.parse().is_ok_and(|path| self.add_to_copy(path, &record.step))) {
                let held = self.held.entry((record.stamp, self.begun)).or_default();
                self.held_bytes -= held.len();
                record.append_to(held);
                self.held_bytes += held.len();
            }
        }
        if let Some((earliest, holes)) = slice.copied {
            (self.copied, self.completed) = (Some((earliest, holes.into())), self.begun);
            self.has_new_shape = true;
        }
        self.watermark = slice.watermark;
        self.answers.extend(slice.answer);
    }

    /// A copy that is under way takes its cells and its effects in the order of the log. Returns whether the step was for one.
    fn add_to_copy(&mut self, path: Path, step: &Step<'_>) -> bool {
        if let Step::CopyAnew = step {
            while let Some(stale) = self.copies.next_within(&path, None) {
                self.copies.remove(&stale);
            }
            (self.copied, self.begun) = (None, self.begun + 1);
            self.subtrees.insert(path, self.begun);
            (self.answers, self.answered) = Default::default();
        } else if is_copied_after(&self.subtrees, &path, self.completed) {
            self.copies.apply(&path, step);
            self.departures.iter_mut().for_each(|departures| departures.apply(step));
        } else {
            return false;
        }
        true
    }

    /// Gives out what brings it to `clock`, if anything must.
    pub(super) fn advance(&mut self, clock: u64) -> Option<Batch> {
        assert!(self.range().is_some_and(|(earliest, latest)| (earliest..=latest).contains(&clock)));
        while let Some((question, _)) = self.answers.pop_front_if(|(_, answer)| *answer <= clock) {
            self.answered = question;
        }
        let (_, holes) = self.copied.as_ref().filter(|_| self.has_news_by(clock))?;
        let later = self.held.split_off(&(Stamp { clock: clock + 1, shard: 0 }, 0));
        let effects = std::mem::replace(&mut self.held, later);
        self.held_bytes -= effects.values().map(Vec::len).sum::<usize>();
        let (subtrees, copies) = (std::mem::take(&mut self.subtrees), std::mem::take(&mut self.copies));
        Some(Batch { holes: holes.clone(), subtrees, copies, effects, copy: 0 })
    }

    /// The request that is due, if any. The shard is to answer `question`, and to bring its watermark to `wanted`.
    pub(super) fn wish(
        &mut self,
        now: Moment,
        (question, wanted): (u64, u64),
        plan: impl FnOnce() -> Plan,
        (top, outdated): (&Path, &BTreeSet<Path>),
        shuns_relays: bool,
    ) -> Option<Wish> {
        let is_started = self.next_slice > 0;
        let lags = self.copied.is_some() && wanted > self.watermark;
        let holds_up_copy = self.copied.is_none() && self.next_slice >= self.confirmed + SLICES_IN_FLIGHT as u64 / 2;
        // One raise at a time is enough, since the answer to it has the next one sent.
        let has_news = question > self.asked.0 || (lags && self.watermark >= self.asked.1) || holds_up_copy;
        if now < self.ask_at && !(is_started && has_news) {
            return None;
        }
        self.asked = (question, if lags { wanted } else { 0 });
        self.confirmed = self.next_slice;
        self.asked_at = now;
        self.ask_at = now + PATIENCE;
        let onward = outdated.range::<Path, _>(top..).take_while(|path| path.as_str().starts_with(top.as_str()));
        let is_here = |path: &&Path| top.contains(path) && self.holes().is_some_and(|holes| !is_in_hole(holes, path));
        Some(Wish::Follow {
            plan: if is_started { None } else { Some(plan()) },
            question,
            raise: self.asked.1,
            received: self.next_slice,
            outdated: onward.filter(is_here).take(MAX_OUTDATED).cloned().collect(),
            shuns_relays,
        })
    }

    pub(super) fn hurry(&mut self, now: Moment) {
        self.ask_at = self.ask_at.min(now);
    }

    pub(super) fn deadline(&self) -> Moment {
        self.ask_at
    }

    pub(super) fn ask(&self, context: &Path, top: &Path, wish: Wish) -> ViewAsk {
        ViewAsk { context: context.clone(), top: top.clone(), stream: self.stream, wish }
    }
}
