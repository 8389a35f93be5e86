//! Whatever a backup has pending may have been done since, so a restore holds all that this would do beyond its border.

use loom_protocol::backup::{IMPORT, NOTE, PROGRESS, WAKE};
use serde_json::json;

use crate::forks::{fork, snapshot, start_on};
use crate::in_place::{bring_back, letters, with_timer_of};
use crate::paused::Paused;
use crate::shire::Game;

/// Waits until the farm's repeat has either reached the inn or been held, which it must have been.
#[track_caller]
pub(crate) fn assert_held(game: &Game, coins: i64) {
    game.awaits(true, |game| (game.call("/farm:inn coins") != coins || !letters(game).is_empty()).into());
    assert_eq!(game.call("/farm:inn coins"), coins);
    assert_eq!(letters(game)[0]["may_be_applied"], true);
}

fn order(game: &Game, ms: u128) {
    game.call(&format!("/farm:a order {}", json!({"file": game.file("provider"), "ms": ms})));
}

pub(crate) fn the_result_of_a_task_that_has_ended_does_not_reach_the_outside_again() {
    for has_ended in [true, false] {
        let game = Game::with_farms("manor", &["a", "inn"]);
        let open_provider = || std::fs::write(game.file("provider"), "").unwrap();
        order(&game, 0);
        let file = game.back_up("/");
        if has_ended {
            open_provider();
            game.awaits_coins("inn", 1);
        }
        (0..2).for_each(|_| bring_back(&game, &file));
        open_provider();
        game.loom.says("tasks retry --from /", "Retried: 1");
        if has_ended { assert_held(&game, 1) } else { game.awaits_coins("inn", 1) }
    }
}

pub(crate) fn a_task_that_is_started_again_runs_only_if_the_operator_insists() {
    let (own, file) = with_timer_of("manor", &["a", "inn"], |game, ms| {
        std::fs::write(game.file("provider"), "").unwrap();
        order(game, ms);
    });
    own.awaits_coins("inn", 1);
    bring_back(&own, &file);
    let heir = Game::with_farms("manor", &[]);
    heir.loom.says(&format!("restore {file}"), "Restored");
    let charges = || std::fs::read_to_string(own.file("provider")).unwrap().lines().count();
    for (game, before) in [(&heir, 1), (&own, 2)] {
        let task = |game: &Game| game.loom.json("tasks")["tasks"].as_array().and_then(|all| all.first().cloned());
        game.awaits(true, |game| (task(game).is_some() || charges() > before).into());
        assert_eq!(charges(), before);
        let retry = format!("tasks retry {}", task(game).unwrap()["id"].as_str().unwrap());
        game.loom.says("tasks retry --from /", "Retried: 0");
        game.loom.ends_with(1, &retry, "--even-if-applied");
        game.loom.says(&format!("{retry} --even-if-applied"), "Retried: 1");
        game.awaits_coins("inn", before as i64);
    }
}

pub(crate) fn an_upgrade_that_runs_again_does_not_reach_the_outside() {
    let mut game = Game::with_farms("manor", &["a", "inn"]);
    let file = game.back_up("/");
    game.restart(0, "manor-second");
    game.loom.says("upgrade", "");
    game.awaits_coins("inn", 2);
    bring_back(&game, &file);
    game.call("/farm:a coins");
    assert_held(&game, 2);
}

pub(crate) fn a_fact_is_recorded_again_only_if_the_operator_insists() {
    let (game, file) =
        with_timer_of("manor", &["a"], |game, ms| drop(game.call(&format!(r#"/farm:a harvest {{"ms":{ms}}}"#))));
    let records = |game: &Game| {
        game.call(r#"/loom.feed:harvests loom.feed.read {"consumer":"mill"}"#)["records"].as_array().unwrap().len()
    };
    game.awaits(1, |game| records(game).into());
    bring_back(&game, &file);
    game.awaits(2, |game| (records(game) + letters(game).len()).into());
    assert_eq!(records(&game), 1);
    game.loom.says("dead-letters retry --from /", "Sent again: 0.");
    game.loom.says("dead-letters retry --from / --even-if-applied", "Sent again: 1.");
    game.awaits(2, |game| records(game).into());

    // A whole world's feed goes back in time with it.
    let heir = Game::with_farms("manor", &[]);
    heir.loom.says(&format!("restore {file}"), "Restored");
    heir.awaits(1, |game| records(game).into());
}

pub(crate) fn the_end_of_a_visit_is_held_on_other_shards_too() {
    let game = Game::of(loom_local::LocalCluster::start(Game::options("manor", 2)).unwrap());
    ["a", "inn"].iter().for_each(|farm| game.settle(farm));
    let leave = format!("/farm:a loom.leave {}", game.call("/farm:a loom.attend"));
    let file = game.back_up("/");
    game.call(&leave);
    game.awaits_coins("inn", 1);
    bring_back(&game, &file);
    ["/farm:a n0", "/farm:a/barn:red n1"].iter().for_each(|place| game.loom.says(&format!("move {place}"), ""));
    game.call(&leave);
    assert_held(&game, 1);
}

/// A world whose backup has a timer that has paid the inn since.
pub(crate) fn with_paid_inn() -> (Game, String) {
    let (game, file) = with_timer_of("first", &["a", "inn"], |game, ms| {
        game.call(&format!(r#"/farm:a promise {{"to":"/farm:inn","ms":{ms},"timers":1}}"#));
    });
    game.awaits_coins("inn", 1);
    (game, file)
}

pub(crate) fn a_fork_has_seen_what_its_original_did() {
    let ((mut original, file), folder) = (with_paid_inn(), tempfile::tempdir().unwrap());
    snapshot(&mut original, 0, folder.path());
    fork(&folder.path().join("n0"), "test").unwrap();
    let forked = start_on(folder.path(), 1);
    bring_back(&forked, &file);
    assert_held(&forked, 1);
}

pub(crate) fn a_restore_is_resumed_in_place_though_its_note_does_not_say_so() {
    for step in [IMPORT, WAKE] {
        let (game, file) = with_paid_inn();
        game.call(r#"/ raze {"farm":"a"}"#);
        let restore = format!("restore {file} --context /farm:a");
        let paused = Paused::start(&game.loom, &restore, move |sent| sent.contains(step));
        let mut note = game.call(&format!("/farm:a {PROGRESS}"));
        note["is_in_place"] = false.into();
        game.call(&format!("/farm:a {NOTE} {note}"));
        game.loom.says(&format!("{restore} --resume"), "is held");
        assert_ne!(paused.finish().0, 0);
        assert_held(&game, 1);
    }
}

pub(crate) fn a_subtree_comes_before_the_shared_tables_only_if_the_operator_agrees() {
    let (old, new) = (Game::with_farms("manor", &["a"]), Game::with_farms("manor", &[]));
    old.call("/ publish");
    old.call("/farm:a price");
    let restore = format!("restore {}", old.back_up("/farm:a"));
    new.loom.ends_with(1, &restore, "had shared tables");
    new.call("/ publish");
    new.loom.says(&restore, "Restored");
}

pub(crate) fn a_copy_that_is_refreshed_from_a_later_backup_charges_nobody() {
    let copy = Game::with_farms("manor", &["inn"]);
    let (real, file) = with_timer_of("manor", &["a", "inn"], |real, ms| {
        copy.loom.says(&format!("restore {} --yes", real.back_up("/farm:a")), "Restored");
        copy.call(r#"/ raze {"farm":"a"}"#);
        // It is due later after the deletion than clocks may differ.
        order(real, ms + 2000);
    });
    std::fs::write(real.file("provider"), "").unwrap();
    real.awaits_coins("inn", 1);
    copy.loom.says(&format!("restore {file} --context /farm:a"), "Restored");
    copy.loom.soon_says("tasks", "restore");
}

pub(crate) fn a_subtree_that_returns_by_way_of_another_cluster_is_restored_in_place() {
    let (real, scratch) = (Game::with_farms("manor", &["a"]), Game::with_farms("manor", &[]));
    scratch.loom.says(&format!("restore {}", real.back_up("/")), "Restored");
    real.call(r#"/ raze {"farm":"a"}"#);
    real.loom.says(&format!("restore {}", scratch.back_up("/farm:a")), "is held");
}

pub(crate) fn a_rescue_and_a_prompt_backup_know_of_the_shared_tables() {
    let (mut old, new) = (Game::with_farms("manor", &["a"]), Game::with_farms("manor", &[]));
    old.call("/ publish");
    for file in [old.back_up("/farm:a"), old.rescue()] {
        new.loom.ends_with(1, &format!("restore {file} --context /farm:a"), "had shared tables");
    }
}
