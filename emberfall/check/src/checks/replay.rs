//! Running all events one at a time in stamp order gives exactly the replies that were sent.
//!
//! An event without a known outcome has no known place in that order. Replies that it may have influenced are not
//! judged, nor are those that these may have influenced in turn; the report says how many.

use loom_protocol::ErrorCode;

use super::Run;
use super::conflicts::{Conflicts, Edges};
use crate::model::{Model, is_well_formed};
use crate::parts::{Marks, Part};
use crate::{Answer, Check, Code, Ending, Event, Focus, Name, Record, Scope, Time};

/// How many earlier events a counter-example shows.
const SHOWN_BEFORE: usize = 4;

pub(super) struct Replayed {
    pub(super) replies: Check,
    pub(super) gold: Check,
    pub(super) conflicts: Edges,
}

pub(super) fn check(run: &Run<'_>) -> Replayed {
    let mut replies = Check::new("replay", "stamp order gives every reply and the final state");
    let mut gold = Check::new("gold", "every audit of the world finds all players and all gold");
    let mut conflicts = Conflicts::default();
    let mut model = Model::new(run.history.focus.clone());
    let mut doubt = Marks::default();
    for record in run.open().filter(|record| record.event.writes() && run.history.follows(&record.event)) {
        record.event.parts().for_each(|part| doubt.mark(part, record.sent.minus(run.margin)..=Time::NEVER));
    }

    let mut doubted = 0;
    for (at, record @ Record { event, .. }) in run.decided.iter().enumerate() {
        let Some(observed) = record.answer().filter(|_| run.history.follows(event)) else {
            conflicts.push(&[]);
            continue;
        };
        if let Answer::Rejected(Code::Other(code)) = observed {
            // It changed nothing, so leaving it out of the model keeps one fault from looking like thousands.
            replies.examined += 1;
            replies.violate(|| format!("the rules never reject an event with `{code}`\n  {record}"));
            conflicts.push(&[]);
            continue;
        }
        let expected = model.run(event, observed);
        if doubt.touch(event, record.ended..=record.ended) {
            doubted += 1;
            if event.writes() {
                event.parts().for_each(|part| doubt.mark(part, Time(0)..=Time::NEVER));
            }
            conflicts.push(&[]);
            continue;
        }
        let check = if *event == (Event::Audit { on: Scope::World }) { &mut gold } else { &mut replies };
        check.examined += 1;
        if !is_well_formed(event) {
            check.violate(|| format!("a malformed event was served\n  {record}"));
        } else if expected != observed {
            check.violate(|| counter_example(&run.decided[..at], record, expected));
        }
        conflicts.push(if expected == observed { &model.footprint.0 } else { &[] });
    }
    refusals(run, &mut replies);

    let (confirmed, players) = model.confirmed_players();
    replies.notes.push(format!("{confirmed} of {players} players were inspected in their final state"));
    if let Focus::Regions(regions) = &run.history.focus {
        replies.notes.push(format!("only in the regions {regions:?}"));
    }
    if doubted > 0 {
        let open = run.open().count();
        replies.notes.push(format!("{doubted} replies were not judged: they may depend on {open} unknown outcomes"));
    }
    Replayed { replies, gold, conflicts: conflicts.finish() }
}

fn refusals(run: &Run<'_>, check: &mut Check) {
    use ErrorCode::{BadRequest, NoSuchContext, TooLarge, UnknownEvent};
    for record in &run.records[run.decided.len()..] {
        if matches!(record.ending, Ending::Refused(BadRequest | UnknownEvent | TooLarge | NoSuchContext)) {
            check.examined += 1;
            if is_well_formed(&record.event) {
                check.violate(|| format!("a well-formed event was refused\n  {record}"));
            }
        }
    }
}

fn counter_example(earlier: &[Record], record: &Record, expected: Answer) -> String {
    let mut text = format!("the reply should have been {expected:?}\n  {record}");
    text.push_str("\n  It follows these in stamp order, latest first:");
    for before in earlier
        .iter()
        .rev()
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
