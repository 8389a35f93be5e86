//! What `backup --to` reports as added can be restored, and a restore takes the newest backup of the right cluster.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use loom_protocol::backup::OPEN;
use object_store::ObjectStoreExt;
use serde_json::Value;

use crate::paused::Paused;
use crate::shire::Game;

fn add(game: &Game, place: &str) -> Value {
    let added = game.loom.json(&format!("backup --to {place}"));
    assert!(added["file"].is_string(), "{added}");
    added
}

fn file_of(backup: &Value) -> &Path {
    Path::new(backup["file"].as_str().unwrap())
}

#[track_caller]
fn assert_newest(game: &Game, place: &str, backup: &Value) {
    let chosen = game.loom.json(&format!("restore {place} --check"));
    assert_eq!((&chosen["cluster"], &chosen["stamp"]), (&backup["cluster"], &backup["stamp"]), "{chosen}");
}

pub(crate) fn a_backup_that_is_dated_ahead_does_not_pass_for_the_newest() {
    let game = Game::with_farms("first", &["a"]);
    let place = game.file("place");
    let first = add(&game, &place);
    let ahead = crate::date_of(SystemTime::now() + Duration::from_mins(30));
    let (_, rest) = file_of(&first).file_name().unwrap().to_str().unwrap().split_once('Z').unwrap();
    std::fs::rename(file_of(&first), file_of(&first).with_file_name(ahead.replace(':', "-") + rest)).unwrap();
    game.settle("b");
    assert_newest(&game, &place, &add(&game, &place));
}

pub(crate) fn a_backup_whose_series_is_removed_meanwhile_can_be_restored() {
    let game = Game::with_farms("first", &["a"]);
    let place = game.file("place");
    let first = add(&game, &place);
    let paused = Paused::start(&game.loom, &format!("backup --to {place}"), |sent| sent.contains(OPEN));
    std::fs::remove_dir_all(file_of(&first).parent().unwrap()).unwrap();
    assert_eq!(paused.finish().0, 0);
    game.loom.says(&format!("restore {place} --check"), "is whole");
}

pub(crate) fn another_cluster_adds_no_backup_unless_it_takes_the_place_over() {
    let [live, copy, heir] = [(); 3].map(|()| Game::with_farms("first", &["a"]));
    let place = live.file("place");
    let last = add(&live, &place);
    let takeover = format!("--take-over {}", last["cluster"].as_str().unwrap());
    copy.loom.ends_with(1, &format!("backup --to {place}"), &takeover);
    assert_newest(&live, &place, &last);

    // A job that keeps the option goes on working, and a copy of that job does not.
    for _ in 0..2 {
        assert_newest(&live, &place, &add(&heir, &format!("{place} {takeover}")));
    }
    copy.loom.ends_with(1, &format!("backup --to {place} {takeover}"), "another cluster");
    live.loom.ends_with(1, &format!("backup --to {place}"), "another cluster");
}

pub(crate) fn a_backup_relies_on_no_damaged_object_of_a_real_s3_server() {
    let Some(server) = crate::s3::Server::start() else { return };
    let (game, variables) = (Game::with_farms("first", &["a", "b"]), server.variables());
    let first: Value =
        serde_json::from_str(&game.loom.run_with("--json backup --to s3://backups/shire", &variables).1).unwrap();
    let (bucket, key) = (server.bucket(), first["file"].as_str().unwrap()["s3://backups/".len()..].into());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut bytes = bucket.get(&key).await.unwrap().bytes().await.unwrap().to_vec();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        bucket.put(&key, bytes.into()).await.unwrap();
    });
    for command in ["backup --to s3://backups/shire", "restore s3://backups/shire --check"] {
        let (code, said) = game.loom.run_with(command, &variables);
        assert_eq!(code, 0, "{said}");
    }
}

pub(crate) fn the_next_backup_removes_the_file_of_one_that_was_stopped() {
    let (game, folder) = (Game::with_farms("first", &["a"]), tempfile::tempdir().unwrap());
    let files = || Vec::<PathBuf>::from_iter(folder.path().read_dir().unwrap().map(|file| file.unwrap().path()));
    let file = folder.path().join("world");
    let backup = format!("backup {} --force", file.display());
    let paused = Paused::start(&game.loom, &backup, |sent| sent.contains(OPEN));
    let partial = files().remove(0);
    assert_eq!(paused.finish().0, 0);
    std::fs::write(partial, "what it would have left").unwrap();
    game.loom.says(&backup, "contexts");
    assert_eq!(files(), [file]);
}
