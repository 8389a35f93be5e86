//! Running all events one at a time in stamp order gives exactly the replies that were sent.
//!
//! An event without a known outcome has no known place in that order. Replies that it may have influenced are not
//! judged, nor are those that these may have influenced in turn; the report says how many.

use loom_protocol::ErrorCode;
use rayon::prelude::*;

use super::conflicts::{Conflicts, Edges, Footprints};
use super::{Index, Run};
use crate::model::{Model, is_well_formed};
use crate::parts::{Marks, Part};
use crate::{Answer, Check, Code, Ending, Event, Focus, Items, Name, Record, Scope, Time};

/// How many earlier events a counter-example shows.
const SHOWN_BEFORE: usize = 4;
/// Tests cross many seams between batches, except in a release build, where they measure.
const EVENTS_PER_BATCH: Index = if cfg!(all(test, debug_assertions)) { 61 } else { 1 << 15 };
const EVENTS_PREFETCHED: usize = 64;

pub(super) struct Replayed {
    pub(super) replies: Check,
    pub(super) gold: Check,
    pub(super) conflicts: Edges,
}

/// The model runs on one core. Meanwhile the others unpack the next batch for it, and link the one that it has done.
pub(super) fn check(run: &Run<'_>, mut conflicts: Conflicts) -> Replayed {
    let mut replay = Replay::new(run);
    let unpack = |first: Index| {
        let indexes = first..run.decided.min(first + EVENTS_PER_BATCH);
        Vec::from_par_iter(indexes.into_par_iter().map(|index| run.record(index)))
    };
    let mut unpacked = unpack(0);
    let mut done = Footprints::default();
    for first in (0..run.decided).step_by(EVENTS_PER_BATCH as usize) {
        let (footprints, (next, ())) = rayon::join(
            || replay.run_batch(first, unpacked),
            || rayon::join(|| unpack(first + EVENTS_PER_BATCH), || conflicts.link(&done)),
        );
        unpacked = next;
        done = footprints;
    }
    conflicts.link(&done);

    let Replay { mut replies, mut gold, model, doubted, .. } = replay;
    refusals(run, &mut replies);
    let (confirmed, players) = model.confirmed_players();
    replies.notes.push(format!("{confirmed} of {players} players were inspected in their final state"));
    if let Focus::Regions(regions) = &run.history.focus {
        replies.notes.push(format!("only in the regions {regions:?}"));
    }
    if run.share.is_some() {
        replies.notes.push("only in the rooms of one load machine".to_owned());
        gold.notes.push("it takes the histories of all load machines".to_owned());
    }
    if doubted > 0 {
        let open = run.open.len();
        replies.notes.push(format!("{doubted} replies were not judged: they may depend on {open} unknown outcomes"));
    }
    Replayed { replies, gold, conflicts: conflicts.finish() }
}

struct Replay<'a> {
    run: &'a Run<'a>,
    replies: Check,
    gold: Check,
    model: Model,
    doubt: Marks,
    doubted: u64,
    /// What the last player was spawned with. Millions get the same, and should share one list.
    items: Items,
}

impl<'a> Replay<'a> {
    fn new(run: &'a Run<'a>) -> Self {
        let mut doubt = Marks::default();
        for record in run.open.iter().filter(|record| record.event.writes() && run.follows(&record.event)) {
            record.event.parts().for_each(|part| doubt.mark(part, record.sent.minus(run.margin)..=Time::NEVER));
        }
        Self {
            run,
            replies: Check::new("replay", "stamp order gives every reply and the final state"),
            gold: Check::new("gold", "every audit of the world finds all players and all gold"),
            model: Model::new(run.history.focus.clone()).limited_to(run.share),
            doubt,
            doubted: 0,
            items: Items::default(),
        }
    }

    fn run_batch(&mut self, first: Index, mut records: Vec<Record>) -> Footprints {
        let mut footprints = Footprints::with_capacity(records.len());
        for at in 0..records.len() {
            if at.is_multiple_of(EVENTS_PREFETCHED) {
                self.model.prefetch(records[at..].iter().take(EVENTS_PREFETCHED).map(|record| &record.event));
            }
            let (index, record) = (first + at as Index, &mut records[at]);
            if let Event::Spawn { items, .. } = &mut record.event {
                if *items == self.items { items.clone_from(&self.items) } else { self.items.clone_from(items) }
            }
            let is_as_expected = self.judge(index, record);
            footprints.push(record, if is_as_expected { &self.model.footprint.0 } else { &[] });
        }
        footprints
    }

    /// Runs an event. Returns whether the model did what the cluster did, so that its footprint is the event's.
    fn judge(&mut self, index: Index, record: &Record) -> bool {
        let (run, event) = (self.run, &record.event);
        let Some(observed) = record.answer().filter(|_| run.follows(event)) else { return false };
        if let Answer::Rejected(Code::Other(code)) = observed {
            // It changed nothing, so leaving it out of the model keeps one fault from looking like thousands.
            self.replies.examined += 1;
            self.replies.violate(|| format!("the rules never reject an event with `{code}`\n  {record}"));
            return false;
        }
        let expected = self.model.run(event, observed);
        if self.doubt.touch(event, record.ended..=record.ended) {
            self.doubted += 1;
            if event.writes() {
                event.parts().for_each(|part| self.doubt.mark(part, Time(0)..=Time::NEVER));
            }
            return false;
        }
        let check = if matches!(event, Event::Audit { on: Scope::World }) { &mut self.gold } else { &mut self.replies };
        check.examined += 1;
        if !is_well_formed(event) {
            check.violate(|| format!("a malformed event was served\n  {record}"));
        } else if expected != observed {
            check.violate(|| counter_example(run, index, record, expected));
        }
        expected == observed
    }
}

fn refusals(run: &Run<'_>, check: &mut Check) {
    use ErrorCode::{BadRequest, NoSuchContext, TooLarge, UnknownEvent};
    for record in run.undecided().map(|index| run.record(index)) {
        if matches!(record.ending, Ending::Refused(BadRequest | UnknownEvent | TooLarge | NoSuchContext)) {
            check.examined += 1;
            if is_well_formed(&record.event) {
                check.violate(|| format!("a well-formed event was refused\n  {record}"));
            }
        }
    }
}

fn counter_example(run: &Run<'_>, index: Index, record: &Record, expected: Answer) -> String {
    let mut text = format!("the reply should have been {expected:?}\n  {record}");
    text.push_str("\n  It follows these in stamp order, latest first:");
    for before in (0..index)
        .rev()
        .map(|before| run.record(before))
        .filter(|before| {
            !matches!(before.answer(), Some(Answer::Rejected(_))) && bears_on(&before.event, &record.event)
        })
        .take(SHOWN_BEFORE)
    {
        text.push_str(&format!("\n  {before}"));
    }
    text
}

/// A guess at what a reader needs to see.
fn bears_on(earlier: &Event, event: &Event) -> bool {
    let same_player = players(event).iter().any(|name| name.is_some() && players(earlier).contains(name));
    let within = |inner: Part, outer: Part| inner.lineage().any(|part| part == outer);
    let same_part =
        || event.parts().any(|ours| earlier.parts().any(|theirs| within(ours, theirs) || within(theirs, ours)));
    match (earlier, event) {
        _ if !earlier.writes() => false,
        (_, Event::Walk { .. } | Event::Inspect { .. }) => same_player,
        (Event::Walk { .. }, _) | (Event::Trade { .. } | Event::SetTax { .. }, Event::Audit { .. }) => false,
        (_, Event::Trade { .. } | Event::Grant { .. }) => same_player || same_part(),
        _ => same_player || (players(event) == [None; 2] && same_part()),
    }
}

fn players(event: &Event) -> [Option<Name>; 2] {
    match *event {
        Event::Walk { player, .. }
        | Event::Inspect { player, .. }
        | Event::Spawn { player, .. }
        | Event::Despawn { player, .. }
        | Event::Say { player, .. }
        | Event::Grant { player, .. }
        | Event::Travel { player, .. } => [Some(player), None],
        Event::Trade { seller, buyer, .. } => [Some(seller), Some(buyer)],
        _ => [None; 2],
    }
}
