//! A fork is a cluster of its own, and says so if it is not whole.

use std::path::Path;
use std::process::Command;

use loom_local::{LocalCluster, Options};
use serde_json::json;

use crate::shire::Game;

pub(crate) fn snapshot(game: &mut Game, node: usize, folder: &Path) {
    game.cluster.kill(node);
    assert!(
        Command::new("cp").arg("-a").arg(game.cluster.data_directory(node)).arg(folder).status().unwrap().success()
    );
}

/// The new cluster's id, or else the refusal.
pub(crate) fn fork(data: &Path, label: &str) -> Result<String, String> {
    let mut command = Command::new(std::env::current_exe().unwrap());
    let output = command.args(["fork", "--label", label, "--data"]).arg(data).output().unwrap();
    let [said, refusal] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    said.split_once("--cluster ").map(|(_, id)| id[..16].into()).ok_or(refusal)
}

pub(crate) fn start_on(folder: &Path, nodes: usize) -> Game {
    let options = Options { data_folder: Some(folder.into()), ..Game::options("first", nodes) };
    let mut cluster = LocalCluster::start_unfounded(options).unwrap();
    cluster.await_health().unwrap();
    Game::of(cluster)
}

/// Each of two nodes has the only replica of its shard.
pub(crate) fn one_of_snapshots_from_different_moments_says_so_and_so_does_their_rescue() {
    for meanwhile in ["move /farm:a n1", "move /farm:b n0", r#"call / raze {"farm":"b"}"#, ""] {
        let mut game = Game::of(LocalCluster::start(Game::options("first", 2)).unwrap());
        let (folder, is_torn) = (tempfile::tempdir().unwrap(), !meanwhile.is_empty());
        ["a", "b"].iter().for_each(|farm| game.settle(farm));
        ["/ n0", "/farm:a n0", "/farm:b n1"].iter().for_each(|place| game.loom.says(&format!("move {place}"), ""));
        if is_torn {
            snapshot(&mut game, 1, folder.path());
            game.cluster.restart(1).unwrap();
            game.cluster.await_health().unwrap();
            game.loom.says(meanwhile, "");
            game.call(r#"/farm:a earn {"coins":1}"#);
        } else {
            snapshot(&mut game, 1, folder.path());
        }
        snapshot(&mut game, 0, folder.path());

        let copies = ["n0", "n1"].map(|node| folder.path().join(node));
        copies.iter().for_each(|copy| drop(fork(copy, "test").unwrap()));
        let mut forked = start_on(folder.path(), 2);
        if is_torn {
            forked.loom.soon_says("status", "not whole");
        } else {
            std::thread::sleep(std::time::Duration::from_secs(3));
            assert_eq!(forked.loom.json("status")["torn_shards"], json!([]));
        }
        forked.cluster.kill_all(&[0, 1]);
        let rescue = format!("rescue {} {} {}", game.file("rescued"), copies[0].display(), copies[1].display());
        assert_eq!(game.loom.json(&rescue)["whole"], !is_torn, "{meanwhile}");
    }
}

pub(crate) fn a_torn_one_tries_no_task_until_it_is_opened() {
    let mut game = Game::of(LocalCluster::start(Game::options("first", 2)).unwrap());
    let folder = tempfile::tempdir().unwrap();
    ["a", "b", "inn"].iter().for_each(|farm| game.settle(farm));
    for place in ["/ n0", "/farm:a n0", "/farm:inn n0", "/farm:b n0"] {
        game.loom.says(&format!("move {place}"), "");
    }
    snapshot(&mut game, 1, folder.path());
    game.cluster.restart(1).unwrap();
    game.cluster.await_health().unwrap();
    game.loom.says("move /farm:b n1", "");
    game.call("/farm:a lamb");
    snapshot(&mut game, 0, folder.path());

    ["n0", "n1"].iter().for_each(|node| drop(fork(&folder.path().join(node), "test").unwrap()));
    let mut forked = start_on(folder.path(), 2);
    forked.loom.soon_says("status", "not whole");
    forked.call("/farm:a/sheep:dolly bill");
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert_eq!(forked.call("/farm:inn coins"), 0);

    forked.cluster.kill(1);
    std::fs::remove_file(folder.path().join("n1/unproven")).unwrap();
    forked.cluster.restart(1).unwrap();
    forked.awaits_coins("inn", 1);
}

pub(crate) fn a_copy_of_a_fork_needs_another_label() {
    let [first, second] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    snapshot(&mut Game::with_farms("first", &["a"]), 0, first.path());
    let id = fork(&first.path().join("n0"), "copy").unwrap();
    snapshot(&mut start_on(first.path(), 1), 0, second.path());
    let copy = second.path().join("n0");
    assert!(fork(&copy, "copy").unwrap_err().contains("another --label"));
    assert_ne!(fork(&copy, "other").unwrap(), id);
    assert_ne!(fork(&copy, "copy").unwrap(), id);
}

pub(crate) fn a_mistyped_label_can_be_corrected() {
    let folder = tempfile::tempdir().unwrap();
    snapshot(&mut Game::with_farms("first", &["a"]), 0, folder.path());
    let [right, wrong, corrected] = ["test", "tset", "test"].map(|it| fork(&folder.path().join("n0"), it).unwrap());
    assert!(right != wrong && right == corrected, "{right}, {wrong}, {corrected}");
}
