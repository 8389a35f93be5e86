//! A mirror equals the view that the events up to its stamp give, never goes back, and starts with all that was answered.
//!
//! An event without a known outcome has no known place in the order, so no copy is judged from when the first such was sent.

use loom_units::HashMap;

use super::Run;
use crate::model::Model;
use crate::{Answer, Check, Code, Event, Glimpse, Room, Time};

/// None if nothing was mirrored.
pub(super) fn check(run: &Run<'_>) -> Option<Check> {
    let mut glimpses: Vec<&Glimpse> = run.history.glimpses.iter().collect();
    glimpses.retain(|glimpse| run.follows(&Event::Look { room: glimpse.room }));
    glimpses.sort_by_key(|glimpse| glimpse.stamp);
    glimpses.first()?;
    let open_writers = run.open.iter().filter(|record| record.event.writes());
    let doubted_from = open_writers.map(|record| record.sent.minus(run.margin)).min().unwrap_or(Time::NEVER);

    let mut check = Check::new("mirrors", "a mirror is exact at its stamp, starts fresh, and never goes back");
    let mut model = Model::new(run.history.focus.clone()).limited_to(run.share);
    // For each room, the mirror that was asked for last, of those that began at an earlier stamp than the replay is at.
    let mut latest_start: HashMap<Room, &Glimpse> = HashMap::default();
    let (mut rest, mut unjudged) = (&glimpses[..], 0);
    for index in 0..=run.decided {
        let record = (index < run.decided).then(|| run.record(index));
        let stamp = record.as_ref().and_then(|record| record.stamp());
        while let Some(&glimpse) = rest.first().filter(|glimpse| stamp.is_none_or(|stamp| glimpse.stamp < stamp)) {
            rest = &rest[1..];
            if glimpse.before > Some(glimpse.stamp) {
                check.violate(|| format!("a mirror went back\n  {glimpse:?}"));
            }
            if glimpse.asked > latest_start.get(&glimpse.room).and_then(|start| start.asked) {
                latest_start.insert(glimpse.room, glimpse);
            }
            match model.view(glimpse.room).filter(|_| glimpse.at < doubted_from) {
                Some(view) if Some(view) == glimpse.view => check.examined += 1,
                Some(view) => {
                    check.examined += 1;
                    check.violate(|| format!("the view should have been {view:?}\n  {glimpse:?}"));
                }
                None => unjudged += 1,
            }
        }
        let Some(record) = record.filter(|record| run.follows(&record.event)) else { continue };
        let Some(answer) = record.answer().filter(|it| !matches!(it, Answer::Rejected(Code::Other(_)))) else {
            continue;
        };
        model.run(&record.event, answer);
        let changed = rooms_changed_by(&record.event).filter(|_| !matches!(answer, Answer::Rejected(_)));
        for start in changed.filter_map(|room| latest_start.get(&room)) {
            if start.asked > Some(record.ended.plus(run.margin)) {
                check.violate(|| {
                    format!("a mirror began without an event that had been answered\n  {start:?}\n  {record}")
                });
            }
        }
    }
    if unjudged > 0 {
        check.notes.push(format!("{unjudged} copies were not judged: they may depend on what is not known"));
    }
    Some(check)
}

/// The rooms whose views an event is sure to change, unless it is rejected.
fn rooms_changed_by(event: &Event) -> impl Iterator<Item = Room> {
    let rooms = match *event {
        Event::Walk { room, .. } | Event::Trade { room, .. } => [Some(room), None],
        Event::Spawn { room, .. } | Event::Despawn { room, .. } => [Some(room), None],
        Event::Grant { room, gold: 1.., .. } => [Some(room), None],
        Event::Travel { from, to, .. } => [Some(from), Some(to)],
        _ => [None; 2],
    };
    rooms.into_iter().flatten()
}
