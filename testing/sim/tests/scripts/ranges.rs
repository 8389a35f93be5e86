//! What a range or a rank waits for while an intent is open, and what it does not.

use loom_sim::workloads::{LadderEvent, Ladders};
use loom_sim::{Shape, Simulation};
use loom_test_apps::ladders::Step::{self, *};

use crate::stage::*;

/// Keeps an intent with the step `held` open at a ladder, and demands that just the steps in `waiting` wait for it.
///
/// The ladder has offers of item 1 at 10, 20 and 30; players 1 to 4 with scores of 40 down to 10; and the rungs 2, 4 and 6.
fn race(held: Step, passing: &[Step], waiting: &[Step]) -> Verdict {
    let mut league = Simulation::<Ladders>::found(&Shape::of(7), 1)?;
    league.run_for(ms(1500))?;
    league.place(&path("/ladder:0"), 0)?;
    league.place(&path("/ladder:1"), 1)?;
    let offers = [10, 20, 30].map(|price| Offer((1, price), 1));
    let scores = [1, 2, 3, 4].map(|player| Score(player, 50 - 10 * i64::from(player)));
    let filling = league.send(LadderEvent::Play(1, [&offers[..], &scores, &[2, 4, 6].map(Toggle)].concat()));
    league.reply(filling)?;

    hold_all!(league, BetweenShards::Resolve(_));
    let tour = league.send(LadderEvent::Tour(0, vec![(1, vec![held])]));
    assert!(committed(&league.reply(tour)?));
    for (steps, passes) in [(passing, true), (waiting, false)] {
        let sent: Vec<_> = steps.iter().map(|&step| league.send(LadderEvent::Play(1, vec![step]))).collect();
        league.run_for(ms(80))?;
        for (step, event) in steps.iter().zip(sent) {
            assert_eq!(league.outcome(event).is_some(), passes, "{step:?} behind {held:?}");
        }
    }
    // The next leader has only the stored intent to tell it what is locked.
    league.cluster.power_off(1);
    league.run_for(ms(1500))?;
    league.release_all();
    league.finish()
}

#[test]
fn a_range_waits_only_for_a_write_within_what_it_reads() -> Verdict {
    let passing = [After((1, 0), 2), After((1, 25), 1), DownFrom((1, 99), 1), DownFrom((1, 24), 9), Count(0)];
    race(Offer((1, 25), 1), &passing, &[After((1, 0), 3), DownFrom((1, 99), 2), DownFrom((1, 25), 1), Count(1)])
}

#[test]
fn a_write_waits_only_for_a_range_that_has_passed_over_its_key() -> Verdict {
    let passing = [Offer((1, 5), 1), Offer((1, 21), 1), Withdraw((1, 30)), After((1, 0), 3), EndSeason];
    race(After((1, 5), 2), &passing, &[Offer((1, 6), 1), Offer((1, 15), 1), Withdraw((1, 20)), CloseMarket])?;
    race(DownFrom((1, 25), 2), &[Offer((1, 9), 1), Offer((1, 26), 1)], &[Offer((1, 25), 1), Offer((1, 11), 1)])
}

#[test]
fn entries_that_are_skipped_backwards_are_locked() -> Verdict {
    race(FromEnd(1), &[Offer((1, 19), 1), Withdraw((1, 10))], &[Offer((1, 25), 1), Offer((2, 0), 1), Withdraw((1, 30))])
}

#[test]
fn a_range_that_finds_nothing_keeps_its_stretch_empty() -> Verdict {
    race(Buy(2), &[Offer((1, 99), 1), Offer((3, -1), 1)], &[Offer((2, 0), 1)])
}

#[test]
fn scores_of_different_players_never_wait_for_each_other_and_ranks_only_for_those_above() -> Verdict {
    let passing = [Score(4, 25), Score(5, 25), Score(6, 20), Retire(1), Rank(2), Page(1, 1)];
    race(Score(3, 25), &passing, &[Score(3, 1), Rank(3), Rank(4), Page(3, 1), EndSeason])
}

#[test]
fn a_rank_keeps_out_only_the_scores_that_would_pass_it() -> Verdict {
    race(Rank(2), &[Score(3, 30), Retire(4), Rank(1)], &[Score(0, 30), Score(5, 31), Retire(1), Score(2, 0)])
}

#[test]
fn a_page_of_children_keeps_out_only_the_names_within_it() -> Verdict {
    race(RungsAfter(2, 1), &[Toggle(1), Toggle(2), Toggle(5)], &[Toggle(3), Toggle(4)])
}
