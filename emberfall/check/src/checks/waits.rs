//! The promises about waiting: none passes 10 s, a failure stays local, and a move is a short pause for one context.

use std::time::Duration;

use loom_units::HashSet;
use rayon::prelude::*;

use super::disturbance::{Disturbance, Timeline};
use super::{Index, Patience, Run};
use crate::history::MAX_WAIT;
use crate::parts::Part;
use crate::{Check, Fault, Move, Time};

/// "A move pauses its context for under 300 ms at p99."
const MAX_PAUSE: Duration = Duration::from_millis(300);

pub(super) fn check(run: &Run<'_>, patience: &Patience) -> [Check; 3] {
    let (faults, moves) = (&run.history.faults, &run.history.moves);
    let outages = outages(faults, patience.tolerates);
    let mut disturbances: Vec<_> = faults.iter().map(|fault| Disturbance::of_fault(fault, moves)).collect();
    disturbances.extend(moves.iter().map(Disturbance::of_move));
    disturbances
        .extend(outages.iter().map(|&(from, to)| Disturbance::of_subtree(Part::World, from, to.plus(MAX_WAIT))));
    let timeline = Timeline::new(run, disturbances, patience.beside_a_fault.min(patience.beside_a_move));
    [bound(run, &outages), bystanders(&timeline, faults, patience), pauses(&timeline, faults.len(), moves, patience)]
}

/// The times when more nodes were out than the cluster tolerates.
pub(super) fn outages(faults: &[Fault], tolerates: usize) -> Vec<(Time, Time)> {
    let end = |fault: &Fault| fault.until.unwrap_or(Time::NEVER);
    let mut changes: Vec<_> = faults.iter().flat_map(|fault| [fault.from, end(fault)]).collect();
    changes.sort_unstable();
    let too_many_at = |time| {
        let out = faults.iter().filter(|fault| fault.from <= time && time < end(fault));
        out.map(|fault| fault.node).collect::<HashSet<_>>().len() > tolerates
    };
    changes.windows(2).map(|pair| (pair[0], pair[1])).filter(|&(from, _)| too_many_at(from)).collect()
}

fn bound(run: &Run<'_>, outages: &[(Time, Time)]) -> Check {
    let mut check = Check::new("waits", "no event waits longer than 10 s");
    check.examined = run.all().len() as u64;
    let wait_of = |index| {
        let header = run.header(index);
        let outage = outages.iter().rfind(|&&(from, to)| from <= header.ended && header.sent <= to);
        outage.map_or(header.wait(), |&(_, to)| header.ended.since(to.plus(run.margin)))
    };
    let longest = run.all().into_par_iter().map(wait_of).max().unwrap_or_default();
    if longest > MAX_WAIT {
        for index in Vec::from_par_iter(run.all().into_par_iter().filter(|&index| wait_of(index) > MAX_WAIT)) {
            check.violate(|| format!("an event waited {:.1?}\n  {}", wait_of(index), run.record(index)));
        }
    }
    check.notes.push(format!("the longest wait was {longest:.1?}"));
    if !outages.is_empty() {
        check.notes.push("where more nodes were out than are tolerated, waits count from their return".to_owned());
    }
    if let open @ 1.. = run.open.len() {
        check.notes.push(format!("{open} events ended without a known outcome"));
    }
    check
}

fn bystanders(timeline: &Timeline<'_>, faults: &[Fault], patience: &Patience) -> Check {
    let mut check = Check::new("bystanders", "events that do not need a failed node keep committing");
    let subjects = &timeline.disturbances[..faults.len()];
    let found: Vec<_> = subjects.par_iter().map(|fault| timeline.bystanders(fault, patience.beside_a_fault)).collect();
    for (Fault { what, node, from, .. }, found) in faults.iter().zip(&found) {
        check.examined += found.count();
        if let Some(first) = found.stalled.first() {
            let (stalled, count, limit) = (found.stalled.len(), found.count(), found.limit);
            check.violate(|| {
                format!("after the {what} of {node} at {from:?}, {stalled} of {count} bystanders took over {limit:.0?}\n  {first}")
            });
        }
    }
    if let Some(worst) = found.iter().filter(|_| check.examined > 0).max_by_key(|found| found.percentile(100)) {
        let p99 = found.iter().map(|found| found.percentile(99)).max().unwrap_or_default();
        let (slowest, limit) = (worst.percentile(100), worst.limit);
        check.notes.push(format!(
            "p99 was {p99:.1?} in the worst second; the slowest took {slowest:.1?} of {limit:.0?} allowed"
        ));
    }
    check
}

/// Both halves of the promise are held to p99: one move in a hundred may meet a slow disk.
fn pauses(timeline: &Timeline<'_>, faults: usize, moves: &[Move], patience: &Patience) -> Check {
    let mut check = Check::new("moves", "a move pauses its context under 300 ms at p99, and no other");
    let (faults, rest) = timeline.disturbances.split_at(faults);
    let undisturbed =
        |(_, subject): &(&Move, &Disturbance)| !faults.iter().any(|fault| fault.meets(subject.from, subject.to));
    let around = |moved: &Move| {
        let (from, to) = surroundings(moved);
        (Part::at(&moved.context), from, to, ())
    };
    let confined = timeline.confined_to(&moves.iter().map(around).collect());
    let stalled = |subject| timeline.stalled(subject, patience.beside_a_move);
    let mut judged: Vec<_> = (moves.par_iter().zip(rest).filter(undisturbed))
        .map(|(moved, subject)| {
            let events = confined.get(&Part::at(&moved.context)).map_or(&[][..], Vec::as_slice);
            (moved, longest_silence(timeline, moved, events), stalled(subject).next().map(|first| (subject, first)))
        })
        .collect();
    check.examined = judged.len() as u64;
    if judged.len() < moves.len() {
        check.notes.push(format!("{} more ran during faults", moves.len() - judged.len()));
    }
    let spared = judged.len() / 100;

    judged.sort_by_key(|(moved, seen, _)| std::cmp::Reverse(moved.pause.max(*seen)));
    if let Some((moved, seen, _)) = judged.get(spared) {
        check.notes.push(format!("the pause at p99 was {:.1?}", moved.pause.max(*seen)));
    }
    for (Move { context, began, pause, .. }, seen, _) in &judged[spared..] {
        if *pause.max(seen) >= MAX_PAUSE {
            check.violate(|| {
                format!("moving {context} at {began:?} paused it for {pause:.1?} as reported, {seen:.1?} as seen")
            });
        }
    }
    let stalls = judged.iter().filter_map(|(moved, _, stall)| Some((moved, stall.clone()?)));
    for (Move { context, began, .. }, (subject, first)) in stalls.skip(spared) {
        check.violate(|| {
            let count = stalled(subject).count();
            format!("moving {context} at {began:?} held up {count} events elsewhere\n  {first}")
        });
    }
    check
}

/// When the events were sent that can show a move's pause.
fn surroundings(moved: &Move) -> (Time, Time) {
    (moved.began.minus(MAX_PAUSE), moved.ended.plus(MAX_WAIT))
}

/// The longest time during a move that its context had events waiting and answered none. `events` are its own.
fn longest_silence(timeline: &Timeline<'_>, moved: &Move, events: &[Index]) -> Duration {
    if moved.context.segments().count() > 2 {
        // A player: events are only told apart by room.
        return Duration::ZERO;
    }
    let mut changes: Vec<(Time, bool)> = Vec::new();
    // Nothing that is sent after the first reply that follows the move can lengthen a silence.
    let mut first_reply_after = Time::NEVER;
    let (from, to) = surroundings(moved);
    for record in timeline.among(events, from, to) {
        if record.sent > first_reply_after {
            break;
        }
        let ended = record.ended.max(record.sent);
        changes.extend([(record.sent, false), (ended, true)]);
        if ended > moved.ended {
            first_reply_after = first_reply_after.min(ended);
        }
    }
    changes.sort_unstable();
    let (mut waiting, mut silent_since, mut longest) = (0_u64, Time(0), Duration::ZERO);
    for (time, is_reply) in changes {
        if is_reply && time >= moved.began && silent_since <= moved.ended {
            longest = longest.max(time.since(silent_since.max(moved.began)));
        }
        if is_reply || waiting == 0 {
            silent_since = time;
        }
        waiting = if is_reply { waiting - 1 } else { waiting + 1 };
    }
    longest
}
