//! What the fair's answers must be.

use std::collections::{BTreeMap, BTreeSet};

use loom_protocol::{Outcome, Stamp};
use loom_test_apps::fair::{Cry, Sale, Stay};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::{Exchange, FairEvent, Feed, Hearing, TENTS, tent};
use crate::violation::{Violation, demand};

#[derive(Deserialize)]
struct Batch {
    missed: u64,
    behind: u64,
    records: Vec<Record>,
}

#[derive(Debug, PartialEq, Deserialize)]
struct Record {
    id: String,
    stamp: String,
    context: String,
    data: Sale,
}

/// An event that has taken its place in the order.
struct Decided<'a> {
    stamp: Stamp,
    event: FairEvent,
    outcome: &'a Outcome,
    exchange: &'a Exchange,
}

impl Decided<'_> {
    fn result<T: DeserializeOwned>(&self) -> Result<T, &str> {
        match self.outcome {
            Outcome::Ok(_, result) => Ok(result.to_value().expect("a result has its event's type")),
            Outcome::Rejected(_, why) => Err(&why.code),
            Outcome::Error(_) => unreachable!("it has a stamp"),
        }
    }
}

pub(super) fn check(events: &[FairEvent], exchanges: &[Exchange], complete: bool) -> Result<(), Violation> {
    let mut decided = Vec::new();
    for (&event, exchange) in events.iter().zip(exchanges) {
        for (_, outcome) in exchange.later_answers.iter().chain(&exchange.ending) {
            if let Outcome::Ok(stamp, _) | Outcome::Rejected(stamp, _) = outcome {
                decided.push(Decided { stamp: *stamp, event, outcome, exchange });
            }
        }
    }
    // An expired event may or may not have happened.
    let is_known = !exchanges.iter().any(Exchange::is_in_doubt);
    check_editions(&decided, complete && is_known)?;
    check_stays(&decided, complete)?;
    check_feed(&decided, is_known, complete)?;
    decided.sort_by_key(|it| it.stamp);
    if is_known { check_names(&decided) } else { Ok(()) }
}

fn last_books(decided: &[Decided<'_>]) -> Vec<(u64, Vec<(String, Stay)>)> {
    let books = decided.iter().rev().filter(|it| matches!(it.event, FairEvent::Books(_))).take(TENTS as usize);
    books.filter_map(|it| it.result().ok()).collect()
}

/// The handlers themselves fail if their prices are mixed, or have gone back.
fn check_editions(decided: &[Decided<'_>], complete: bool) -> Result<(), Violation> {
    let mut latest = 0;
    for it in decided {
        let is_right = match (it.event, it.outcome) {
            // Loom ends a claim that has waited for half a retry window, and a window here can be as short as 4 s.
            (FairEvent::Hire(..), Outcome::Rejected(_, why))
                if why.message.starts_with("the directory of names has yet to hear") =>
            {
                true
            }
            (_, Outcome::Rejected(_, why)) => why.code != "handler_failed",
            (FairEvent::Sell(..), _) => it.result().is_ok_and(|[one, other]: [u64; 2]| one == other),
            (FairEvent::Reprice(_), _) => it.result().inspect(|&edition: &u64| latest = latest.max(edition)).is_ok(),
            _ => true,
        };
        demand("revisions", is_right, || format!("{}: {:?}", it.exchange, it.outcome))?;
    }
    let seen = Vec::from_iter(last_books(decided).into_iter().map(|(edition, _)| edition));
    demand("revisions", !complete || seen == [latest; TENTS as usize], || {
        format!("{latest} is published, and {seen:?} read")
    })
}

fn check_stays(decided: &[Decided<'_>], complete: bool) -> Result<(), Violation> {
    for (visit, stay) in last_books(decided).into_iter().flat_map(|(_, stays)| stays) {
        let is_right = stay.joins == 1 && (usize::from(complete)..=1).contains(&stay.leaves.len());
        demand("visits", is_right, || format!("the visit {visit} has had {stay:?}"))?;
    }
    Ok(())
}

fn check_feed(decided: &[Decided<'_>], is_known: bool, complete: bool) -> Result<(), Violation> {
    let reads = decided.iter().filter(|it| matches!(it.event, FairEvent::Read));
    let batches = Vec::from_iter(reads.map(|it| it.result::<Batch>().expect("no read is rejected")));
    let Some(last) = batches.last() else { return Ok(()) };
    for batch in &batches {
        let is_right = (batch.missed, batch.behind) == (0, 0) && last.records.starts_with(&batch.records);
        demand("facts", is_right, || format!("the feed had {:?}\n  and later {:?}", batch.records, last.records))?;
    }
    let ids = BTreeSet::from_iter(last.records.iter().map(|record| &record.id));
    demand("facts", ids.len() == last.records.len(), || format!("two of {:?} have one id", last.records))?;

    // For each sale, context and stamp: how many more records there should be.
    let mut lacking = BTreeMap::<_, i64>::new();
    for it in decided.iter().filter(|it| matches!(it.outcome, Outcome::Ok(..))) {
        let (id, contexts) = match it.event {
            FairEvent::Sell(id, tents) => (id, tents.map(|at| tent(at).to_string()).into()),
            FairEvent::Hail(id, name, ..) => {
                (id, Vec::from_iter(it.result().map(|at: String| format!("{at}/pedlar:{name}"))))
            }
            _ => continue,
        };
        contexts.into_iter().for_each(|context| *lacking.entry((id, context, it.stamp.to_string())).or_default() += 1);
    }
    for record in &last.records {
        *lacking.entry((record.data.id, record.context.clone(), record.stamp.clone())).or_default() -= 1;
    }
    lacking.retain(|_, count| (*count > 0 && complete) || (*count < 0 && is_known));
    demand("facts", lacking.is_empty(), || format!("the feed lacks {lacking:?}"))
}

/// In stamp order, each pedlar is found just where it is.
fn check_names(decided: &[Decided<'_>]) -> Result<(), Violation> {
    let mut tents = BTreeMap::new();
    for it in decided {
        match it.event {
            FairEvent::Hire(name, at) if matches!(it.outcome, Outcome::Ok(..)) => drop(tents.insert(name, at)),
            FairEvent::Hail(_, name, to, is_fired) => {
                let expected = tents.remove(&name).map(|at| tent(at).to_string()).ok_or("missing");
                demand("names", it.result() == expected, || format!("{}\n  should give {expected:?}", it.exchange))?;
                tents.extend((expected.is_ok() && !is_fired).then_some((name, to)));
            }
            _ => {}
        }
    }
    Ok(())
}

/// A player has got just those outputs that name it, of all that an operator got.
pub(super) fn check_hearing(hearing: &Hearing, feeds: &[&Feed], complete: bool) -> Result<(), Violation> {
    let outputs = feeds.iter().filter(|feed| feed.context == hearing.context).flat_map(|feed| &feed.outputs);
    for (_, output) in outputs.filter(|(_, output)| output.n < hearing.next || (complete && !hearing.has_lapsed)) {
        let Cry { to } = output.data.to_value().expect("an output has its context's type");
        let is_for_it = to.as_ref().is_none_or(|names| names.iter().any(|name| **name == *hearing.player));
        demand(
            "receivers",
            output.n < hearing.next && is_for_it == hearing.received.binary_search(&output.n).is_ok(),
            || format!("output {} was for {to:?}, and there was {hearing:?}", output.n),
        )?;
    }
    Ok(())
}
