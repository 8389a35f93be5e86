//! Replays the grove's events in stamp order, and holds replies, order, outputs, follow-ups and timers against it.

use std::collections::BTreeMap;

use loom_protocol::{Outcome, Path, Stamp};

use super::model::{Branch, Deed};
use super::{GroveEvent, Letter};
use crate::violation::{Violation, demand};
use crate::workloads::{Exchange, Feed};

/// An event that has its place in the order.
struct Decided<'a> {
    stamp: Stamp,
    event: &'a GroveEvent,
    exchange: &'a Exchange,
    outcome: &'a Outcome,
    deeds: Vec<Deed>,
}

pub(super) fn check(
    events: &[GroveEvent],
    exchanges: &[Exchange],
    feeds: &[&Feed],
    complete: bool,
) -> Result<(), Violation> {
    let mut decided = Vec::new();
    for (event, exchange) in events.iter().zip(exchanges) {
        if let Some((_, outcome @ (Outcome::Ok(stamp, _) | Outcome::Rejected(stamp, _)))) = &exchange.ending {
            decided.push(Decided { stamp: *stamp, event, exchange, outcome, deeds: Vec::new() });
        }
    }
    decided.sort_by_key(|decided| decided.stamp);
    for pair in decided.windows(2) {
        demand("stamps", pair[0].stamp != pair[1].stamp, || format!("{}\n  {}", pair[0].exchange, pair[1].exchange))?;
    }
    // An expired event may have taken effect, at a stamp that nobody knows. It can't have done so before it was
    // sent, so whatever comes no later in the order than an event answered by then can still be replayed.
    let doubt = exchanges.iter().filter(|exchange| exchange.is_in_doubt());
    if let Some(first_doubt) = doubt.map(|exchange| exchange.sent).min() {
        let is_early =
            |decided: &Decided<'_>| decided.exchange.ending.as_ref().is_some_and(|(at, _)| *at < first_doubt);
        decided.truncate(decided.iter().take_while(|decided| is_early(decided)).count());
        replay(&mut decided)?;
        return order(&decided);
    }
    replay(&mut decided)?;
    order(&decided)?;
    for feed in feeds {
        outputs(&decided, feed, complete && !feed.has_lapsed)?;
        ends(&decided, feed, complete && !feed.has_lapsed)?;
    }
    letters(&decided, complete)
}

fn replay(decided: &mut [Decided<'_>]) -> Result<(), Violation> {
    let mut root = Branch::default();
    for Decided { event, exchange, outcome, deeds, .. } in decided {
        let expected = root.apply(event, deeds);
        let found = match outcome {
            Outcome::Rejected(_, rejection) => Err(rejection.code.as_str()),
            Outcome::Ok(_, result) if matches!(event, GroveEvent::Run(..) | GroveEvent::Survey(_)) => {
                result.to_value().map_err(|_| "something unreadable")
            }
            _ => Ok(Vec::new()),
        };
        demand("replay", found == expected, || format!("{exchange}\n  but in stamp order it gives {expected:?}"))?;
    }
    Ok(())
}

/// Of two events that conflict on a digest, the one with the later stamp was not answered before the other was sent,
/// and is not the same client's earlier one.
fn order(decided: &[Decided<'_>]) -> Result<(), Violation> {
    let mut users: BTreeMap<&Path, Vec<(&Exchange, bool)>> = BTreeMap::new();
    for Decided { exchange: later, deeds, .. } in decided {
        let ended = later.ending.as_ref().map_or(later.sent, |(at, _)| *at);
        for deed in deeds {
            let (Deed::Stirred(path) | Deed::ReadDigest(path)) = deed else { continue };
            let (writes, users) = (matches!(deed, Deed::Stirred(_)), users.entry(path).or_default());
            // Older conflicts are ordered through these.
            for (earlier, _) in users.iter().rev().take(32).filter(|(_, wrote)| *wrote || writes) {
                let is_inverted = ended < earlier.sent || (later.client == earlier.client && later.seq < earlier.seq);
                demand("order", !is_inverted, || {
                    format!("at {path}, this\n  {earlier}\n  took effect before\n  {later}")
                })?;
            }
            users.push((later, writes));
        }
    }
    Ok(())
}

fn outputs(decided: &[Decided<'_>], feed: &Feed, complete: bool) -> Result<(), Violation> {
    let mut seen = feed.outputs.iter().map(|(_, output)| output);
    for Decided { stamp, exchange, deeds, .. } in decided {
        for deed in deeds {
            let Deed::Emitted(at, id) = deed else { continue };
            if *at == feed.context {
                let output = seen.next();
                let is_right =
                    output.map_or(!complete, |output| output.stamp == *stamp && output.data.to_value() == Ok(*id));
                demand("outputs", is_right, || format!("{at} gave {output:?} in place of {id} from\n  {exchange}"))?;
            }
        }
    }
    seen.next().map_or(Ok(()), |output| Err(Violation::new("outputs", format!("no event emitted {output:?}"))))
}

/// Each time that a branch leaves the path, the subscriber is told where it went, right after its last output.
fn ends(decided: &[Decided<'_>], feed: &Feed, complete: bool) -> Result<(), Violation> {
    let (mut seen, mut emitted) = (feed.ends.iter(), 0);
    for Decided { exchange, deeds, .. } in decided {
        for deed in deeds {
            match deed {
                Deed::Emitted(at, _) if *at == feed.context => emitted += 1,
                Deed::Left(at, to) if *at == feed.context => {
                    let (end, due) = (seen.next(), (emitted, to.clone()));
                    let is_right = end.map_or(!complete && feed.outputs.len() <= emitted, |end| *end == due);
                    demand("ends", is_right, || format!("{at} gave {end:?} in place of {due:?} from\n  {exchange}"))?;
                }
                _ => {}
            }
        }
    }
    seen.next().map_or(Ok(()), |end| Err(Violation::new("ends", format!("nothing ended {} at {end:?}", feed.context))))
}

/// Each letter arrives exactly once, and one branch's letters to one postbox in order.
fn letters(decided: &[Decided<'_>], complete: bool) -> Result<(), Violation> {
    // For each postbox and letter: how often it must arrive, and how often it may.
    let mut due: BTreeMap<(u64, Letter), (u32, u32)> = BTreeMap::new();
    let mut streams: BTreeMap<(u64, &Path), Vec<Letter>> = BTreeMap::new();
    let mut boxes: BTreeMap<u64, Vec<Letter>> = BTreeMap::new();
    for Decided { event, exchange, outcome, deeds, .. } in decided {
        if let (GroveEvent::Letters(postbox), Outcome::Ok(_, letters)) = (event, outcome) {
            boxes.insert(*postbox, letters.to_value().unwrap_or_default());
        }
        let mut expect = |postbox, letter| {
            let (least, most) = due.entry((postbox, letter)).or_default();
            (*least, *most) = (*least + 1, *most + 1);
        };
        for deed in deeds {
            match *deed {
                Deed::Sent { ref from, to, id } => {
                    expect(to, Letter::Sent(id));
                    expect(to, Letter::Returned(id));
                    streams.entry((to, from)).or_default().push(Letter::Sent(id));
                }
                Deed::Armed(id) => (0..=id % 2).for_each(|_| expect(0, Letter::Rang(id))),
                _ => {}
            }
        }
        for deed in deeds {
            if let (Deed::Disarmed(id), _) | (Deed::Armed(id), true) = (deed, exchange.has_late_timers) {
                due.entry((0, Letter::Rang(*id))).or_default().0 = 0;
            }
        }
    }
    let mut arrived: BTreeMap<(u64, Letter), u32> = due.keys().map(|&key| (key, 0)).collect();
    boxes.iter().for_each(|(&postbox, letters)| {
        letters.iter().for_each(|&letter| *arrived.entry((postbox, letter)).or_default() += 1)
    });
    for (key, count) in arrived {
        let (least, most) = due.get(&key).copied().unwrap_or_default();
        let is_right = count <= most && (count >= least || !complete);
        demand("follow_ups", is_right, || format!("postbox {} got {:?} {count} times, not {most}", key.0, key.1))?;
    }
    for ((postbox, from), sent) in streams.iter().filter(|_| complete) {
        let mut letters = boxes.get(postbox).into_iter().flatten();
        let overtaken = sent.iter().find(|&sent| !letters.any(|letter| letter == sent));
        demand("follow_ups", overtaken.is_none(), || format!("{overtaken:?} from {from} passed an earlier letter"))?;
    }
    Ok(())
}
