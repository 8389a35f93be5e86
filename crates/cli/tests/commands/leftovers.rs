//! A restore in place deals with all that the deletion has left in its subtree, whether or not the backup has that address.

use serde_json::{Value, json};

use crate::in_place::{bring_back, letters};
use crate::paused::Paused;
use crate::shire::Game;

fn tasks(game: &Game) -> Vec<Value> {
    game.loom.json("tasks")["tasks"].as_array().cloned().unwrap_or_default()
}

/// Returns the command that retries it for a new Dolly.
fn leave_task(game: &Game) -> String {
    game.call("/farm:a lamb");
    game.call("/farm:a bill_and_cull");
    game.awaits(1, |game| tasks(game).len().into());
    format!("tasks retry {}", tasks(game)[0]["id"].as_str().unwrap())
}

pub(crate) fn a_follow_up_from_an_address_that_the_backup_lacks_holds_the_restore_up() {
    let game = Game::with_farms("first", &["a", "b"]);
    let (of_a, of_b) = (game.back_up("/farm:a"), game.back_up("/farm:b"));
    game.call(r#"/ raze {"farm":"b"}"#);
    // Follow-ups to a farm wait while that is being restored.
    let paused = Paused::start(&game.loom, &format!("restore {of_b}"), |message| message.contains("restore.wake"));
    game.call("/farm:a lamb");
    game.call(r#"/farm:a/sheep:dolly tithe {"to":"/farm:b","ms":0}"#);
    game.call(r#"/ raze {"farm":"a"}"#);
    game.loom.ends_with(3, &format!("restore {of_a} --yes"), "from /farm:a/sheep:dolly are still on their way");
    assert_eq!(paused.finish().0, 0);
    game.loom.says(&format!("restore {of_a}"), "Restored");
}

pub(crate) fn a_task_of_a_deleted_context_does_not_pay_the_outside_again() {
    let game = Game::with_farms("first", &["a", "inn"]);
    let retry = leave_task(&game);
    game.call("/farm:a lamb");
    let file = game.back_up("/farm:a");
    // One that has not been retried since is no repeat.
    bring_back(&game, &file);
    game.loom.says(&retry, "1");
    game.awaits_coins("inn", 1);

    bring_back(&game, &file);
    game.loom.says(&retry, "1");
    game.awaits(1, |game| letters(game).len().into());
    assert_eq!(game.call("/farm:inn coins"), 1);
}

pub(crate) fn a_task_whose_start_is_undone_runs_only_if_the_operator_insists() {
    let game = Game::with_farms("first", &["a", "inn"]);
    let file = game.back_up("/farm:a");
    let retry = leave_task(&game);
    bring_back(&game, &file);
    game.call("/farm:a lamb");
    game.loom.ends_with(1, &retry, "--even-if-applied");
    game.loom.says(&format!("{retry} --even-if-applied"), "1");
    game.awaits_coins("inn", 1);
}

pub(crate) fn addresses_on_other_shards_and_beyond_one_event_are_marked() {
    let game = Game::of(loom_local::LocalCluster::start(Game::options("first", 3)).unwrap());
    game.settle("a");
    let file = game.back_up("/farm:a");
    game.call(r#"/farm:a breed {"count":300}"#);
    game.call("/farm:a lamb");
    let home = game.loom.json("where /farm:a")["leader"].take();
    game.loom.says(&format!("move /farm:a/sheep:99 {}", if home == "n0" { "n1" } else { "n0" }), "");
    for sheep in ["0", "99", "dolly"] {
        game.call(&format!(r#"/farm:a/sheep:{sheep} tithe {{"to":"/farm:b","ms":0}}"#));
    }
    game.awaits(3, |game| letters(game).len().into());
    bring_back(&game, &file);
    assert_eq!(Vec::from_iter(letters(&game).iter().map(|letter| &letter["undone"])), [true; 3]);
}

pub(crate) fn the_command_of_another_release_takes_no_backup() {
    let game = Game::with_farms("first", &[]);
    let keep = |mut body: Value| {
        body["snapshot"] = "1-1-1".into();
        game.cluster.operator().post(&game.cluster.address(0), "/v1/backup/keep", &body).is_ok()
    };
    let layout = loom_engine::BACKUP_LAYOUT;
    assert!(keep(json!({"shards": [1], "layout": layout})) && keep(json!({"shards": []})));
    assert!(!keep(json!({"shards": [1]})) && !keep(json!({"shards": [1], "layout": layout - 1})));
}
