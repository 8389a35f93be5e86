//! Restores into another build than the one that wrote the backup's state.

use loom_local::LocalCluster;

use crate::shire::Game;

pub(crate) fn a_timer_does_not_lose_an_argument_that_has_been_retired_since() {
    let old = Game::with_farms("first", &["a", "b"]);
    old.call("/farm:a sow");
    let file = old.back_up("/");
    let new = Game::with_farms("retired", &[]);
    new.loom.ends_with(1, &format!("restore {file}"), "`reap.coins`");
    new.loom.says(&format!("restore {file} --context /farm:b"), "Restored");
    new.loom.says(&format!("restore {file} --context /farm:a --force-schema"), "Restored");
}

pub(crate) fn a_restore_that_is_refused_founds_no_cluster() {
    let old = Game::with_farms("cents", &["a"]);
    let new = Game::of(LocalCluster::start_unfounded(Game::options("first", 1)).unwrap());
    new.loom.soon_says(&format!("restore {} --tolerate 0", old.back_up("/")), "can't take over");
    new.loom.says("init --tolerate 0", "Its id is");
}

pub(crate) fn a_backup_from_amid_a_deploy_is_refused_by_the_earlier_build() {
    let mut old = Game::of(LocalCluster::start(Game::options("first", 3)).unwrap());
    old.settle("a");
    old.restart(0, "cents");
    let restore = format!("restore {}", old.back_up("/"));
    Game::with_farms("first", &[]).loom.ends_with(1, &restore, "can't take over");
    Game::with_farms("cents", &[]).loom.says(&restore, "Restored");
}

pub(crate) fn a_rescue_after_a_deploy_was_turned_back_fits_the_build_that_ran() {
    let mut old = Game::of(LocalCluster::start(Game::options("first", 3)).unwrap());
    old.settle("a");
    old.restart(2, "retired");
    old.restart(2, "first");
    Game::with_farms("first", &[]).loom.says(&format!("restore {}", old.rescue()), "Restored");
}

/// The backups of the world and of its farm, from before and from after the root's upgrade has turned 5 coins into 500.
fn turned_into_cents() -> (Game, [[String; 2]; 2]) {
    let mut game = Game::with_farms("first", &["a"]);
    game.call(r#"/farm:a earn {"coins":5}"#);
    let before = ["/", "/farm:a"].map(|root| game.back_up(root));
    game.restart(0, "cents");
    game.settle("b");
    let after = ["/", "/farm:a"].map(|root| game.back_up(root));
    (game, [before, after])
}

pub(crate) fn an_owners_upgrade_does_not_run_again_over_a_restored_subtree() {
    let (_old, [_, after]) = turned_into_cents();
    for file in after {
        let new = Game::with_farms("cents", &[]);
        new.loom.says(&format!("restore {file} --context /farm:a"), "Restored");
        new.settle("b");
        assert_eq!(new.call("/farm:a coins"), 500);
    }
}

pub(crate) fn a_subtree_that_has_missed_its_owners_upgrade_is_restored_only_if_the_operator_agrees() {
    let (game, [before, after]) = turned_into_cents();
    for (early, late) in before.iter().zip(&after) {
        game.call(r#"/ raze {"farm":"a"}"#);
        game.loom.ends_with(1, &format!("restore {early} --context /farm:a"), "upgrade");
        game.loom.says(&format!("restore {late} --context /farm:a"), "Restored");
        game.call(r#"/ raze {"farm":"a"}"#);
        game.loom.says(&format!("restore {early} --context /farm:a --yes"), "Restored");
    }
}

pub(crate) fn a_subtree_does_not_move_the_retry_records_of_the_world_around_it() {
    let (old, new) = (Game::with_farms("homeless", &["a"]), Game::with_farms("homed", &["b"]));
    let at = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let call = serde_json::json!({"client": "shop", "seq": 1, "at": at, "to": "/", "event": "grant", "args": {"farm": "/farm:b"}});
    let grant = || new.cluster.operator().post(&new.cluster.address(0), "/v1/call", &call).unwrap();
    let first = grant();
    new.loom.says(&format!("restore {}", old.back_up("/farm:a")), "Restored");
    // The nodes act on what they remember a moment later.
    (0..20).for_each(|_| assert_eq!(grant(), first));
    assert_eq!(first["ok"], 1);
}

pub(crate) fn a_dead_letter_loses_a_retired_argument_only_if_the_operator_agrees() {
    let mut game = Game::with_farms("first", &["a"]);
    game.call(r#"/farm:a send_crop {"to":"/farm:b"}"#);
    game.loom.soon_says("dead-letters", "reap");
    game.restart(0, "retired");
    game.settle("b");
    game.loom.ends_with(1, "dead-letters retry --from / --to-occupant", "`reap.coins`");
    game.loom.says("dead-letters retry --from / --to-occupant --drop-retired", "Sent again: 1.");
}
