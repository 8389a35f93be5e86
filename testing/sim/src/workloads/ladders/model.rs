//! Replays the ladders' events in stamp order on plain sorted maps, and ranks by sorting.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use loom_protocol::Outcome;
use loom_test_apps::ladders::Step;
use loom_units::Moment;

use super::{LADDERS, LadderEvent};
use crate::violation::{Violation, demand};
use crate::workloads::Exchange;

#[derive(Clone, Default)]
struct Ladder {
    offers: BTreeSet<(u32, i64)>,
    scores: BTreeMap<u32, i64>,
    rungs: BTreeSet<u32>,
}

pub(super) fn check(events: &[LadderEvent], exchanges: &[Exchange]) -> Result<(), Violation> {
    // An expired event may have taken effect at any stamp, but not before it was sent.
    let doubt = exchanges.iter().filter(|exchange| exchange.is_in_doubt());
    let first_doubt = doubt.map(|exchange| exchange.sent).min().unwrap_or(Moment::NEVER);
    let mut decided = Vec::new();
    for (event, exchange) in events.iter().zip(exchanges) {
        let later = exchange.later_answers.iter().filter(|(ended, _)| *ended < first_doubt);
        for (ended, outcome) in exchange.ending.iter().chain(later) {
            if let Outcome::Ok(stamp, _) | Outcome::Rejected(stamp, _) = outcome {
                decided.push((*stamp, *ended, event, exchange, outcome));
            }
        }
    }
    decided.sort_by_key(|&(stamp, ..)| stamp);

    let mut ladders: [Ladder; LADDERS] = Default::default();
    // For each ladder and player, the events that have used the score, and whether they changed it.
    let mut users: BTreeMap<(usize, u32), Vec<(&Exchange, bool)>> = BTreeMap::new();
    for &(stamp, ended, event, exchange, outcome) in decided.iter().take_while(|&&(_, ended, ..)| ended < first_doubt) {
        let before = ladders.clone();
        let (visits, expected) = match event {
            LadderEvent::Found(_) => continue,
            LadderEvent::Play(at, steps) | LadderEvent::Look(at, steps) => {
                (&vec![(*at, steps.clone())], ladders[*at].play(steps).ok_or("failed"))
            }
            LadderEvent::Tour(_, visits) | LadderEvent::Survey(_, visits) => {
                (visits, Ok(visits.iter().filter_map(|(at, steps)| ladders[*at].play(steps)).flatten().collect()))
            }
        };
        let found = match outcome {
            Outcome::Ok(_, result) => result.to_value().map_err(|_| "something unreadable"),
            Outcome::Rejected(_, rejection) => Err(rejection.code.as_str()),
            Outcome::Error(_) => unreachable!("it has a stamp"),
        };
        demand("replay", found == expected, || {
            format!("{exchange}\n  got {found:?} at {stamp}, but in stamp order it gives {expected:?}")
        })?;

        for (at, step) in visits.iter().flat_map(|(at, steps)| steps.iter().map(|step| (*at, step))) {
            let (Step::Score(player, _) | Step::Retire(player) | Step::Rank(player)) = *step else { continue };
            let changes = before[at].scores.get(&player) != ladders[at].scores.get(&player);
            let is_reached = changes || visits.iter().all(|(_, steps)| !steps.contains(&Step::Fail));
            let users = users.entry((at, player)).or_default();
            for (earlier, _) in users.iter().filter(|(_, changed)| is_reached && (*changed || changes)) {
                // The answer to a query may be that to a retry, which came after its client's later events.
                let is_first = exchange.ending.as_ref().is_some_and(|(_, first)| std::ptr::eq(first, outcome));
                let is_new_read = exchange.is_query && (exchange.copies > 1 || !is_first);
                let overtook = !is_new_read && exchange.client == earlier.client && exchange.seq < earlier.seq;
                demand("order", ended >= earlier.sent && !overtook, || {
                    format!("this\n  {earlier}\n  took effect before\n  {exchange}")
                })?;
            }
            users.extend(is_reached.then_some((exchange, changes)));
        }
    }
    Ok(())
}

impl Ladder {
    /// `None` if the steps fail.
    fn play(&mut self, steps: &[Step]) -> Option<Vec<i64>> {
        (!steps.contains(&Step::Fail)).then(|| steps.iter().flat_map(|&step| self.take(step)).collect())
    }

    fn take(&mut self, step: Step) -> Vec<i64> {
        let offers = self.offers.iter().copied();
        match step {
            Step::After(key, most) => return offers.filter(|it| *it > key).take(most).map(|it| it.1).collect(),
            Step::DownFrom(key, most) => {
                return offers.rev().filter(|it| *it <= key).take(most).map(|it| it.1).collect();
            }
            Step::FromEnd(skipped) => return offers.rev().skip(skipped).take(1).map(|it| it.1).collect(),
            Step::Count(item) => return vec![offers.filter(|it| it.0 == item).count() as i64],
            Step::Rank(player) => {
                return self.lines().filter(|line| line[1] == i64::from(player)).map(|line| line[0]).collect();
            }
            Step::Page(from, most) => {
                return self.lines().filter(|line| line[0] >= from as i64).take(most).flatten().collect();
            }
            Step::RungsAfter(rung, most) => {
                return self.rungs.iter().filter(|it| **it > rung).take(most).map(|&it| it.into()).collect();
            }
            Step::Buy(item) => return self.offers.extract_if(.., |it| it.0 == item).take(1).map(|it| it.1).collect(),
            Step::Offer(key, _) => _ = self.offers.insert(key),
            Step::Withdraw(key) => _ = self.offers.remove(&key),
            Step::CloseMarket => self.offers.clear(),
            Step::Score(player, score) => _ = self.scores.insert(player, score),
            Step::Retire(player) => _ = self.scores.remove(&player),
            Step::EndSeason => self.scores.clear(),
            Step::Toggle(rung) => _ = self.rungs.remove(&rung) || self.rungs.insert(rung),
            Step::Fail => unreachable!("steps that fail are not taken"),
        }
        Vec::new()
    }

    /// Each rank, with its player and score.
    fn lines(&self) -> impl Iterator<Item = [i64; 3]> {
        let mut sorted: Vec<_> = self.scores.iter().map(|(&player, &score)| (Reverse(score), player)).collect();
        sorted.sort();
        (1..).zip(sorted).map(|(rank, (Reverse(score), player))| [rank, player.into(), score])
    }
}
