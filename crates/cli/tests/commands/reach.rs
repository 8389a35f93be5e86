//! Backups and restores come to an end, whatever is beside them.

use loom_local::{LocalCluster, Options};
use loom_protocol::backup::{CLAIM, IMPORT, NOTE, VET, WAKE};

use crate::paused::Paused;
use crate::shire::Game;

pub(crate) fn a_subtree_is_backed_up_while_the_root_is_down() {
    let mut game = Game::of(LocalCluster::start(Game::options("first", 2)).unwrap());
    let root = usize::from(game.loom.json("where /")["node"] == "n1");
    game.settle("a");
    game.loom.says("ban mallory", "banned");
    game.loom.says(&format!("move /farm:a n{}", 1 - root), "");
    game.call("/farm:a sow");
    game.cluster.kill(root);
    let file = game.file("farm");
    let backup = format!("backup {file} --context /farm:a");
    game.loom.ends_with(1, &backup, "--without-latest-bans");
    game.loom.says(&format!("{backup} --without-latest-bans"), "contexts");
    game.loom.says(&format!("restore {file} --check"), "1 bans");
    Game::with_farms("retired", &[]).loom.ends_with(1, &format!("restore {file}"), "is retired");
    Game::with_farms("manor", &[]).loom.ends_with(1, &format!("restore {file} --renamed"), "can't take over");
}

pub(crate) fn many_backups_of_one_shard_are_read_at_once() {
    let game = Game::with_farms("first", &["a"]);
    let start = |number| {
        let backup = format!("backup {} --context /farm:a", game.file(&format!("at-once-{number}")));
        Paused::start(&game.loom, &backup, |sent| sent.contains("/v1/backup/read"))
    };
    let backups = Vec::from_iter((0..8).map(start));
    game.call(r#"/farm:a earn {"coins":7}"#);
    for (number, backup) in backups.into_iter().enumerate() {
        assert_eq!(backup.finish().0, 0);
        let stored = game.loom.json(&format!("inspect /farm:a --from {}", game.file(&format!("at-once-{number}"))));
        assert_eq!(stored["fields"], serde_json::json!({}), "the backup has had to start over");
    }
}

pub(crate) fn the_restore_of_a_whole_world_is_resumed() {
    let old = Game::with_farms("first", &["a", "b"]);
    old.call(r#"/farm:a breed {"count":300}"#);
    old.call(r#"/farm:b earn {"coins":7}"#);
    let restore = format!("restore {} --tolerate 0", old.back_up("/"));
    for steps in [[IMPORT, ""], [IMPORT, "/farm:b"], [WAKE, ""], [r#"{"restoring":false}"#, ""]] {
        let new = Game::of(LocalCluster::start_unfounded(Game::options("first", 1)).unwrap());
        let paused = Paused::start(&new.loom, &restore, move |sent| steps.iter().all(|step| sent.contains(step)));
        new.loom.says(&format!("{restore} --resume"), "Restored");
        new.call(r#"/farm:b earn {"coins":1}"#);
        paused.finish();
        assert_eq!(new.call("/farm:b coins"), 8, "{steps:?}");
        assert_eq!(new.call(r#"/farm:a/sheep:299 grow {"wool":1}"#), 1);
    }
}

pub(crate) fn a_world_that_was_never_loaded_does_not_pass_for_restored() {
    let old = Game::with_farms("first", &["a"]);
    old.call(r#"/farm:a earn {"coins":7}"#);
    let restore = format!("restore {} --tolerate 0", old.back_up("/"));
    let resume = format!("{restore} --resume");
    let new = Game::of(LocalCluster::start_unfounded(Game::options("first", 1)).unwrap());
    let mut has_claimed = false;
    let first = Paused::start(&new.loom, &restore, move |sent| {
        has_claimed |= sent.contains(CLAIM);
        has_claimed && sent.contains(NOTE)
    });
    let second = Paused::start(&new.loom, &resume, |sent| sent.contains(VET));
    new.loom.ends_with(1, &resume, "without --resume");
    new.loom.says(&restore, "Restored");
    assert_ne!(first.finish().0, 0);
    assert_ne!(second.finish().0, 0);
    assert_eq!(new.call("/farm:a coins"), 7);
}

pub(crate) fn a_world_that_would_crowd_one_disk_is_spread_before_it_is_loaded() {
    let flags = vec!["--disk-mib=256".into(), "--no-balancing".into()];
    let (options, farms) = (Options { flags, ..Game::options("manor", 2) }, ["a", "b", "c", "d", "e", "f"]);
    let old = Game::with_farms("manor", &farms);
    for farm in farms {
        (0..14).for_each(|_| drop(old.call(&format!("/farm:{farm} make_hay"))));
    }
    let new = Game::of(LocalCluster::start(options).unwrap());
    new.loom.says(&format!("restore {}", old.back_up("/")), "Restored");
    let nodes = farms.map(|farm| new.loom.json(&format!("where /farm:{farm}"))["node"].take());
    assert!(nodes.iter().all(|node| nodes.iter().filter(|other| *other == node).count() <= 4), "{nodes:?}");
    farms.iter().for_each(|farm| assert_eq!(new.call(&format!("/farm:{farm} make_hay")), 15));
}

pub(crate) fn a_refused_build_does_not_convert_the_data_directory() {
    let mut game = Game::with_farms("first", &["a"]);
    assert!(game.cluster.terminate(0).unwrap().success());
    let (data, earlier) = (game.cluster.data_directory(0), "format 8\nnode n0\n");
    let identity = format!("{earlier}checksum {:08x}\n", crc32fast::hash(earlier.as_bytes()));
    std::fs::write(data.join("identity"), &identity).unwrap();
    game.cluster.options_mut().environment = Game::options("manor", 0).environment;
    // A file in the way stands for a disk without room for a copy of the log.
    std::fs::write(data.join(".loom-scratch"), "").unwrap();
    let _ = game.cluster.restart(0);
    game.awaits(true, |game| game.cluster.log_tail(0).contains("can't copy the log").into());
    assert_eq!(std::fs::read_to_string(data.join("identity")).unwrap(), identity);

    std::fs::remove_file(data.join(".loom-scratch")).unwrap();
    let _ = game.cluster.restart(0);
    game.awaits(true, |game| game.cluster.log_tail(0).contains("with its previous build").into());
    assert_eq!(std::fs::read_to_string(data.join("identity")).unwrap(), identity);
}
