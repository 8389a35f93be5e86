//! Bans hold through backups, rescues and restores.

use loom_local::{Access, LocalCluster, Options};
use loom_protocol::backup::IMPORT;
use serde_json::{Value, json};

use crate::forks::{fork, snapshot, start_on};
use crate::paused::Paused;
use crate::shire::Game;

fn unfounded(options: Options) -> Game {
    Game::of(LocalCluster::start_unfounded(options).unwrap())
}

fn bans_of(game: &Game) -> Value {
    game.loom.json("bans")["bans"].take()
}

pub(crate) fn they_are_in_force_before_a_restored_world_opens() {
    let mut old = Game::with_farms("first", &["a"]);
    ["ban mallory", "ban eve --for 7d", "ban ada", "unban ada"].iter().for_each(|it| old.loom.says(it, "banned"));
    let bans = bans_of(&old);
    for file in [old.back_up("/"), old.rescue()] {
        let new = unfounded(Game::options("first", 1));
        let paused = Paused::start(&new.loom, &format!("restore {file} --tolerate 0"), |sent| sent.contains(IMPORT));
        assert_eq!(bans_of(&new), bans);
        assert_eq!(paused.finish().0, 0);
    }
}

pub(crate) fn as_many_as_a_cluster_keeps_go_through_a_series_and_a_rescue() {
    let mut old = Game::with_farms("first", &["a"]);
    let place = old.file("place");
    old.loom.says(&format!("backup --to {place}"), "contexts");
    let bans = Vec::from_iter((0..1 << 15).map(|number| json!({"subject": format!("{number:0160}")})));
    old.cluster.operator().post(&old.cluster.address(0), "/v1/bans/restore", &json!({"bans": bans})).unwrap();
    old.loom.says(&format!("backup --to {place}"), "contexts");
    for file in [place, old.rescue()] {
        let new = Game::with_farms("first", &[]);
        new.loom.says(&format!("restore {file}"), "32,768 bans");
        assert_eq!(bans_of(&new).as_array().unwrap().len(), 1 << 15);

        let crowded = Game::with_farms("first", &[]);
        crowded.loom.says("ban mallory", "banned");
        crowded.loom.ends_with(1, &format!("restore {file}"), "too_many_bans");
        crowded.settle("a");
    }
}

pub(crate) fn a_subtree_brings_them_along_but_none_that_was_lifted_here() {
    let (old, new) = (Game::with_farms("first", &["a", "b"]), Game::with_farms("first", &[]));
    old.loom.says("ban mallory", "banned");
    let file = old.back_up("/");
    new.loom.says(&format!("restore {file} --context /farm:a"), "Restored");
    new.loom.says("bans", "mallory");
    old.call(r#"/ raze {"farm":"b"}"#);
    for game in [&old, &new] {
        game.loom.says("unban mallory", "not banned");
        game.loom.says(&format!("restore {file} --context /farm:b"), "Restored");
        assert_eq!(bans_of(game), json!([]));
    }
}

pub(crate) fn a_subtree_brings_only_those_that_are_later_than_its_world_however_that_has_come_here() {
    let first = Game::with_farms("first", &["a", "b"]);
    first.loom.says("ban ada", "banned");
    let early = first.back_up("/farm:a");
    first.loom.says("unban ada", "not banned");
    let (second, third) = (Game::with_farms("first", &[]), Game::with_farms("first", &[]));
    second.loom.says(&format!("restore {}", first.back_up("/")), "Restored");
    third.loom.says(&format!("restore {}", second.back_up("/")), "Restored");
    first.loom.says("ban eve", "banned");
    for (file, count) in [(early, 0), (first.back_up("/farm:a"), 1)] {
        third.call(r#"/ raze {"farm":"a"}"#);
        third.loom.says(&format!("restore {file} --yes"), "Restored");
        assert_eq!(bans_of(&third).as_array().unwrap().len(), count);
    }
}

pub(crate) fn an_operator_whom_the_backup_bans_is_refused_before_anything_changes() {
    let old = Game::with_farms("first", &["a"]);
    old.loom.says("ban eve", "banned");
    let (file, keys) = (old.back_up("/"), old.file("keys"));
    old.loom.says(&format!("keys --keys {keys}"), "The keys");
    let [eve, ada] =
        ["eve", "ada"].map(|it| old.loom.run(&format!("token --keys {keys} --role operator --subject {it}")).1);
    let access =
        Access { authority: std::fs::read_to_string(format!("{keys}/ca.pem")).unwrap(), token: ada.trim().into() };
    let new = unfounded(Options {
        access: Some(access),
        flags: vec![format!("--keys={keys}")],
        allow_faults: false,
        ..Game::options("first", 1)
    });
    let restore = |token: &str| format!("restore {file} --tolerate 0 --ca {keys}/ca.pem --token {}", token.trim());
    new.loom.ends_with(1, &restore(&eve), "another subject");
    assert_eq!(new.cluster.operator().get::<Value>(&new.cluster.address(0), "/v1/status").unwrap()["founded"], false);
    new.loom.says(&restore(&ada), "Restored");
    new.loom.ends_with(1, &restore(&eve), "is banned");
}

pub(crate) fn an_unban_that_was_held_up_lifts_no_later_ban() {
    let game = Game::with_farms("first", &[]);
    game.loom.says("ban mallory --for 1h", "banned");
    let paused = Paused::start(&game.loom, "unban mallory", |sent| sent.contains("/v1/bans/lift"));
    game.loom.says("ban mallory", "banned");
    assert_eq!(paused.finish().0, 1);
    game.loom.says("bans", "mallory");
}

pub(crate) fn an_older_backup_brings_back_none_that_the_predecessor_has_lifted() {
    let (old, new) = (Game::with_farms("first", &["a"]), Game::with_farms("first", &[]));
    old.loom.says("ban ada", "banned");
    let earlier = old.back_up("/");
    old.loom.says("unban ada", "not banned");
    new.loom.says(&format!("restore {}", old.back_up("/")), "Restored");
    crate::in_place::bring_back(&new, &earlier);
    assert_eq!(bans_of(&new), json!([]));
}

pub(crate) fn a_ban_or_a_rule_that_was_held_up_replaces_no_later_one() {
    let game = Game::with_farms("first", &[]);
    for (held_up, later, list, listed) in [
        ("ban mallory --for 1h", "ban mallory", "bans", "it is lifted"),
        ("ban mallory", "unban mallory", "bans", "Nobody is banned"),
        ("rules farm apart", "rules farm with_owner", "rules", "with_owner"),
    ] {
        let paused = Paused::start(&game.loom, held_up, |sent| sent.contains("POST "));
        game.loom.says(later, "");
        assert_eq!(paused.finish().0, 1, "{held_up}");
        game.loom.says(list, listed);
    }
}

pub(crate) fn a_fork_takes_those_of_its_originals_later_backup() {
    let (mut real, folder) = (Game::with_farms("first", &[]), tempfile::tempdir().unwrap());
    snapshot(&mut real, 0, folder.path());
    fork(&folder.path().join("n0"), "test").unwrap();
    real.cluster.restart(0).unwrap();
    real.cluster.await_health().unwrap();
    real.settle("a");
    real.loom.says("ban mallory", "banned");
    let forked = start_on(folder.path(), 1);
    forked.loom.says(&format!("restore {}", real.back_up("/farm:a")), "Restored");
    forked.loom.says("bans", "mallory");
}

pub(crate) fn a_resumed_restore_brings_back_none_that_was_lifted() {
    let (old, new) = (Game::with_farms("first", &["a"]), Game::with_farms("first", &[]));
    old.loom.says("ban ada", "banned");
    let restore = format!("restore {}", old.back_up("/farm:a"));
    old.loom.says("unban ada", "not banned");
    new.loom.says(&format!("restore {}", old.back_up("/farm:a")), "Restored");
    new.call(r#"/ raze {"farm":"a"}"#);
    let paused = Paused::start(&new.loom, &restore, |sent| sent.contains(IMPORT));
    new.loom.says(&format!("{restore} --resume"), "Restored");
    assert_eq!((paused.finish().0, bans_of(&new)), (3, json!([])));
}
