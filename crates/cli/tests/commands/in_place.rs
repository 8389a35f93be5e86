//! A subtree that is restored into a world which has seen its later history does nothing to that world a second time.

use serde_json::{Value, json};

use crate::paused::Paused;
use crate::shire::Game;

const RAZE: &str = r#"/ raze {"farm":"a"}"#;

pub(crate) fn bring_back(game: &Game, file: &str) {
    game.call(RAZE);
    game.loom.says(&format!("restore {file} --context /farm:a"), "Restored");
}

pub(crate) fn letters(game: &Game) -> Vec<Value> {
    game.loom.json("dead-letters")["dead_letters"].as_array().cloned().unwrap_or_default()
}

#[track_caller]
fn await_letters(game: &Game, count: usize) {
    game.awaits(count, |game| letters(game).len().into());
}

fn with_timer_in_backup(set: impl Fn(&Game, u128)) -> (Game, String) {
    with_timer_of("first", &["a", "b"], set)
}

/// A world whose backup has a timer of the farm `a`, which `set` sets for so many ms. That is raised until the backup is in time.
pub(crate) fn with_timer_of(build: &str, farms: &[&str], set: impl Fn(&Game, u128)) -> (Game, String) {
    let in_time = (0..5).find_map(|doublings| {
        let game = Game::with_farms(build, farms);
        let (ms, start) = (2000 << doublings, std::time::Instant::now());
        set(&game, ms);
        let file = game.back_up("/");
        (start.elapsed().as_millis() < ms).then_some((game, file))
    });
    in_time.expect("no backup was taken in time")
}

pub(crate) fn what_a_timer_has_set_off_outside_is_not_done_again() {
    let (own, file) = with_timer_in_backup(|game, ms| {
        game.call(&format!(r#"/farm:a promise {{"to":"/farm:b","ms":{ms},"timers":3}}"#));
    });
    let heir = Game::with_farms("first", &[]);
    heir.loom.says(&format!("restore {file}"), "Restored");
    for game in [&own, &heir] {
        game.awaits_coins("b", 1);
        bring_back(game, &file);
        game.awaits_coins("a", -1);
        // A new payment is not held, and would come after the old one.
        game.call(r#"/farm:a pay {"to":"/farm:b"}"#);
        await_letters(game, 1);
        game.loom.says("dead-letters retry --from /", "Sent again: 0.");
        game.awaits_coins("b", 2);
        game.loom.says("tasks", "invoice");
    }
}

pub(crate) fn a_visit_that_has_ended_does_not_end_again_for_the_outside() {
    let game = Game::with_farms("first", &["a", "inn"]);
    game.call("/farm:a loom.attend");
    game.awaits_coins("inn", 1);
    bring_back(&game, &game.back_up("/farm:a"));
    game.awaits(0, |game| game.call("/farm:a guests"));
    // This comes after whatever the visit's end has sent.
    (0..2).for_each(|_| drop(game.call(r#"/farm:a pay {"to":"/farm:inn"}"#)));
    game.awaits_coins("inn", 2);
}

pub(crate) fn an_event_that_ends_a_restored_visit_does_not_tell_the_outside_again() {
    let game = Game::with_farms("first", &["a", "inn"]);
    let ticket = game.call("/farm:a loom.attend");
    game.awaits_coins("inn", 1);
    let file = game.back_up("/farm:a");
    // The second deletion ends the visit that the first restore has brought back.
    (0..2).for_each(|_| bring_back(&game, &file));
    game.call(&format!("/farm:a loom.leave {ticket}"));
    (0..3).for_each(|_| drop(game.call(r#"/farm:a pay {"to":"/farm:inn"}"#)));
    game.awaits_coins("inn", 3);
}

pub(crate) fn the_deletion_of_a_namesake_does_not_show_that_a_timer_never_fired() {
    let (game, file) = with_timer_in_backup(|game, ms| {
        game.call("/farm:a lamb");
        game.call(&format!(r#"/farm:a/sheep:dolly tithe {{"to":"/farm:b","ms":{}}}"#, ms + 4000));
    });
    drive(&game, "a", "b");
    game.call("/farm:a lamb");
    game.call("/farm:a cull");
    game.awaits_coins("b", 1);
    game.call("/farm:b cull");
    bring_back(&game, &file);
    await_letters(&game, 1);
    game.awaits_coins("b", 1);
}

pub(crate) fn a_later_dead_letter_is_marked_at_an_address_that_the_backup_lacks() {
    let game = Game::with_farms("first", &["a"]);
    let file = game.back_up("/farm:a");
    game.call("/farm:a lamb");
    game.call(r#"/farm:a/sheep:dolly tithe {"to":"/farm:b","ms":0}"#);
    await_letters(&game, 1);
    bring_back(&game, &file);
    game.loom.says("dead-letters retry --from /", "Sent again: 0.");
    game.call("/farm:a lamb");
    assert_eq!(game.call(r#"/farm:a/sheep:dolly grow {"wool":1}"#), 1);
}

pub(crate) fn a_timer_and_the_dead_letter_that_it_has_become_pay_once() {
    let (game, file) = with_timer_in_backup(|game, ms| {
        game.call(r#"/farm:a blight {"is_barren":true}"#);
        game.call(&format!(r#"/farm:a earn_later {{"ms":{ms}}}"#));
    });
    await_letters(&game, 1);
    bring_back(&game, &file);
    await_letters(&game, 2);
    game.call(r#"/farm:a blight {"is_barren":false}"#);
    game.loom.says("dead-letters retry --from /", "Sent again: 1.");
    game.awaits_coins("a", 100);
}

pub(crate) fn a_dead_letter_that_was_retried_is_sent_again_only_if_the_operator_insists() {
    let game = Game::with_farms("first", &["a", "b"]);
    game.call(r#"/farm:b blight {"is_barren":true}"#);
    (0..2).for_each(|_| drop(game.call(r#"/farm:a pay {"to":"/farm:b"}"#)));
    await_letters(&game, 2);
    let file = game.back_up("/farm:a");
    game.call(r#"/farm:b blight {"is_barren":false}"#);
    let retry = format!("dead-letters retry {}", letters(&game)[0]["id"].as_str().unwrap());
    game.loom.says(&retry, "Sent again: 1.");
    bring_back(&game, &file);
    game.loom.ends_with(1, &retry, "--even-if-applied");
    game.loom.says("dead-letters retry --from /", "Sent again: 1.");
    game.awaits_coins("b", 2);

    let heir = Game::with_farms("first", &[]);
    heir.loom.says(&format!("restore {}", game.back_up("/")), "Restored");
    heir.loom.ends_with(1, &retry, "--even-if-applied");
    heir.loom.says(&format!("{retry} --even-if-applied"), "Sent again: 1.");
    heir.awaits_coins("b", 3);
}

fn drive(game: &Game, from: &str, to: &str) {
    game.call(&format!("/ drive {}", json!({"from": format!("/farm:{from}"), "to": format!("/farm:{to}")})));
}

pub(crate) fn a_context_that_has_left_is_doubled_only_if_the_operator_agrees() {
    let game = Game::with_farms("first", &["a", "b", "c"]);
    game.call("/farm:a lamb");
    let file = game.back_up("/farm:a");
    game.call("/farm:c lamb");
    bring_back(&game, &file);

    drive(&game, "a", "b");
    game.call(RAZE);
    game.loom.ends_with(1, &format!("restore {file}"), "/farm:b/sheep:dolly");
    game.loom.ends_with(3, "call /farm:a coins", "no_such_context");
    game.loom.says(&format!("restore {file} --yes"), "Restored");
}

pub(crate) fn a_later_forwarding_address_stays() {
    for is_namesake in [false, true] {
        let game = Game::with_farms("first", &["a", "b", "c"]);
        game.call("/farm:a lamb");
        drive(&game, "a", "b");
        let file = game.back_up("/");
        if is_namesake {
            game.call("/farm:a lamb");
        } else {
            drive(&game, "b", "a");
        }
        drive(&game, "a", "c");
        bring_back(&game, &file);
        game.call(r#"/farm:c feed {"sheep":"/farm:a/sheep:dolly"}"#);
        game.awaits(1, |game| game.call(r#"/farm:c/sheep:dolly grow {"wool":0}"#));
    }
}

pub(crate) fn a_context_that_is_yet_to_be_loaded_is_not_missing() {
    let game = Game::with_farms("first", &["a", "b"]);
    game.call("/farm:a lamb");
    game.call(r#"/farm:a breed {"count":300}"#);
    let file = game.back_up("/farm:a");
    game.call(RAZE);
    // The farm is in the first chunk, and Dolly in the last.
    let shell = crate::shell::Shell(game.loom.0.clone());
    let has_farm = move |_: &str| shell.json("call /farm:a loom.restore.probe")["ok"] == true;
    let paused = Paused::start(&game.loom, &format!("restore {file}"), has_farm);
    let (_, said) = game.loom.run(r#"call /farm:a/sheep:dolly grow {"wool":0} --timeout 500ms"#);
    game.call(r#"/farm:b feed {"sheep":"/farm:a/sheep:dolly"}"#);
    assert_eq!(paused.finish().0, 0);
    assert!(said.contains("no outcome in time"), "{said}");
    game.awaits(1, |game| game.call(r#"/farm:a/sheep:dolly grow {"wool":0}"#));
}

pub(crate) fn a_follow_up_that_had_reached_another_subtree_of_its_backup_is_not_sent_again() {
    let old = Game::with_farms("first", &["a", "b"]);
    old.call(r#"/farm:a pay_after_insult {"to":"/farm:b"}"#);
    old.awaits_coins("b", 1);
    let place = old.file("place");
    (0..2).for_each(|_| old.loom.says(&format!("backup --to {place}"), "contexts"));
    for (file, farms) in [(old.back_up("/"), ["a", "b"]), (place, ["b", "a"])] {
        let new = Game::with_farms("first", &[]);
        farms.iter().for_each(|farm| new.loom.says(&format!("restore {file} --context /farm:{farm}"), "Restored"));
        // This is behind them in their queue.
        new.call(r#"/farm:a pay {"to":"/farm:b"}"#);
        new.awaits_coins("b", 2);
        assert_eq!(Vec::from_iter(letters(&new).iter().map(|letter| &letter["event"])), ["insult"]);
    }
}

pub(crate) fn an_owner_that_has_left_is_created_again_only_if_the_operator_agrees() {
    let game = Game::with_farms("first", &["a", "b"]);
    game.call("/farm:a lamb");
    game.call("/farm:a/sheep:dolly hang_bell");
    let bell = "/farm:a/sheep:dolly/bell:brass";
    let files = ["/", bell].map(|root| game.back_up(root));
    drive(&game, "a", "b");
    for (file, verb) in files.iter().zip(["is now", "may now be"]) {
        let named = format!("/farm:a/sheep:dolly {verb} /farm:b/sheep:dolly");
        game.loom.ends_with(1, &format!("restore {file} --context {bell}"), &named);
    }
}

pub(crate) fn a_subtree_keeps_the_stamp_that_it_first_came_with() {
    let (old, new) = (Game::with_farms("first", &["a", "b"]), Game::with_farms("first", &[]));
    new.loom.says(&format!("restore {}", old.back_up("/farm:a")), "Restored");
    bring_back(&new, &new.back_up("/"));
    new.loom.ends_with(1, &format!("restore {}", old.back_up("/farm:b")), "would be lost or doubled");
}

pub(crate) fn a_script_must_agree_that_clients_payments_are_doubled() {
    let game = Game::with_farms("first", &["a", "b"]);
    let restore = format!("restore {} --context /farm:a", game.back_up("/"));
    game.call(r#"/farm:a pay {"to":"/farm:b"}"#);
    game.awaits_coins("b", 1);
    game.call(RAZE);
    let (code, said) = game.loom.run_with(&restore, &[]);
    assert!(code == 1 && said.contains("is doubled") && said.contains("--in-place"), "{said}");
    assert_eq!(game.loom.run_with(&format!("{restore} --in-place"), &[]).0, 0);
}
