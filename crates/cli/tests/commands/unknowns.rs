//! Where a backup or a restore's note does not say, the restore assumes the worst, or asks.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};

use loom_local::LocalCluster;
use loom_protocol::backup::{IMPORT, NOTE, PROGRESS, SPOOL_KIND, WAKE};
use serde_json::json;

use crate::in_place::{letters, with_timer_of};
use crate::paused::Paused;
use crate::repeats::{assert_held, with_paid_inn};
use crate::shire::Game;

/// Renames a field of the file's header, which then reads as that of a release without the field.
fn forget(file: &str, field: &str) {
    let mut bytes = std::fs::read(file).unwrap();
    let place = bytes.windows(field.len()).position(|it| it == field.as_bytes()).unwrap();
    bytes[place] = b'_';
    let (mut checksum, mut summed, mut record) = (crc32fast::Hasher::new(), 0, 12);
    while let Some(&length) = bytes[record..].first_chunk() {
        let end = record + 4 + u32::from_le_bytes(length) as usize;
        checksum.update(&bytes[summed..end]);
        bytes[end..end + 4].copy_from_slice(&checksum.clone().finalize().to_le_bytes());
        (summed, record) = (end + 4, end + 4);
    }
    std::fs::write(file, bytes).unwrap();
}

/// The inn of the first world has been paid by a timer of the farm, which is deleted. The file is what `travel` has made of a
/// backup from before that.
fn after_a_detour(travel: impl Fn(&str, [Game; 2]) -> (Game, String)) -> (Game, Game, String) {
    let in_time = (0..4).find_map(|doublings| {
        let [real, others @ ..] = [&["a", "inn"][..], &[], &[]].map(|farms| Game::with_farms("first", farms));
        let (ms, start) = (4000 << doublings, Instant::now());
        real.call(&format!(r#"/farm:a promise {{"to":"/farm:inn","ms":{ms},"timers":1}}"#));
        let (last, file) = travel(&real.back_up("/farm:a"), others);
        (start.elapsed().as_millis() < ms).then_some((real, last, file))
    });
    let (real, last, file) = in_time.expect("the farm did not travel in time");
    real.awaits_coins("inn", 1);
    real.call(r#"/ raze {"farm":"a"}"#);
    (real, last, file)
}

#[track_caller]
fn assert_in_place(game: &Game, file: &str) {
    let restore = format!("restore {file} --context /farm:a");
    let (code, said) = game.loom.run_with(&restore, &[]);
    assert!(code == 1 && said.contains("--in-place"), "{said}");
    game.loom.says(&restore, "is held");
    assert_held(game, 1);
}

pub(crate) fn a_subtree_that_returns_by_way_of_two_clusters_is_in_place() {
    let (real, _last, file) = after_a_detour(|file, [second, third]| {
        second.loom.says(&format!("restore {file}"), "Restored");
        third.loom.says(&format!("restore {}", second.back_up("/")), "Restored");
        let file = third.back_up("/farm:a");
        (third, file)
    });
    real.loom.ends_with(1, &format!("restore {file} --never-here"), "has come from this one");
    assert_in_place(&real, &file);
}

pub(crate) fn so_is_one_that_returns_by_way_of_a_rescue_and_a_backup() {
    let (real, _last, file) = after_a_detour(|file, [mut second, third]| {
        second.loom.says(&format!("restore {file}"), "Restored");
        third.loom.says(&format!("restore {}", second.rescue()), "Restored");
        let file = third.back_up("/farm:a");
        (third, file)
    });
    assert_in_place(&real, &file);
}

pub(crate) fn a_subtree_is_new_here_only_if_its_file_or_the_operator_says_so() {
    let (_old, file) = with_paid_inn();
    let restore = |flags: &str| {
        let new = Game::with_farms("first", &["inn"]);
        let (code, said) = new.loom.run_with(&format!("restore {file} --context /farm:a{flags}"), &[]);
        if code == 0 {
            new.awaits_coins("inn", 1);
            assert_eq!(letters(&new).len(), 0);
        }
        (code, said)
    };
    assert_eq!(restore("").0, 0);
    forget(&file, "lineage");
    let (code, said) = restore("");
    assert!(code == 1 && said.contains("--never-here"), "{said}");
    assert_eq!(restore(" --never-here").0, 0);
}

pub(crate) fn a_second_restore_that_an_earlier_release_has_begun_is_resumed_in_place() {
    let (_old, file) = with_paid_inn();
    let (game, restore) = (Game::with_farms("first", &["inn"]), format!("restore {file} --context /farm:a"));
    game.loom.says(&restore, "Restored");
    game.awaits_coins("inn", 1);
    game.call(r#"/ raze {"farm":"a"}"#);
    let paused = Paused::start(&game.loom, &restore, |sent| sent.contains(IMPORT));
    let mut note = game.call(&format!("/farm:a {PROGRESS}"));
    (note["is_in_place"], note["premises"]) = (json!(false), json!(null));
    game.call(&format!("/farm:a {NOTE} {note}"));
    game.loom.says(&format!("{restore} --resume"), "Restored");
    assert_ne!(paused.finish().0, 0);
    assert_held(&game, 1);
}

pub(crate) fn a_subtree_that_may_have_had_shared_tables_comes_first_only_if_the_operator_agrees() {
    let (old, new) = (Game::with_farms("manor", &["a", "b"]), Game::with_farms("manor", &[]));
    new.loom.says(&format!("restore {}", old.back_up("/farm:b")), "Restored");
    old.call("/ publish");
    let (file, new) = (old.back_up("/farm:a"), Game::with_farms("manor", &[]));
    forget(&file, "has_tables");
    new.loom.ends_with(1, &format!("restore {file}"), "may have had shared tables");
    new.call("/ publish");
    new.loom.says(&format!("restore {file}"), "Restored");
}

pub(crate) fn a_world_whose_old_nodes_cannot_be_asked_is_restored_only_if_the_operator_agrees() {
    let mut options = Game::options("first", 1);
    options.flags.push("--public-address=none".into());
    let (hidden, old) = (Game::of(LocalCluster::start(options).unwrap()), Game::with_farms("first", &[]));
    let files = [hidden.back_up("/"), old.back_up("/")];
    forget(&files[1], "nodes");
    for file in files {
        let new = Game::of(LocalCluster::start_unfounded(Game::options("first", 1)).unwrap());
        let restore =
            |flags| new.loom.run_with(&format!("restore {file} {flags}"), &[("LOOM_RESTORE_AS_COPY", "false")]);
        let (code, said) = restore("--tolerate 0");
        assert!(code == 1 && said.contains("can't be asked"), "{said}");
        assert!(new.loom.json("status")["cluster"].is_null());
        assert_eq!(restore("--tolerate 0 --yes").0, 0);
    }
}

pub(crate) fn a_timer_that_was_due_after_the_old_cluster_had_stopped_is_no_repeat() {
    let (old, file) = with_timer_of("manor", &["a", "inn"], |game, ms| {
        std::fs::write(game.file("provider"), "").unwrap();
        // It is due later after the backup than clocks may differ.
        game.call(&format!("/farm:a order {}", json!({"file": game.file("provider"), "ms": ms + 2000})));
    });
    let taken = Duration::from_millis(old.loom.json(&format!("restore {file} --check"))["at"].as_u64().unwrap());
    let stopped = crate::date_of(SystemTime::UNIX_EPOCH + taken);
    // The old cluster goes on only to show that the timer is overdue.
    old.awaits_coins("inn", 1);
    let new = Game::with_farms("manor", &[]);
    let restore = format!("restore {file} --stopped-at");
    new.loom.ends_with(1, &format!("{restore} 2020-01-01T00:00:00Z"), "before the backup");
    new.loom.ends_with(1, &format!("{restore} 2999-01-01T00:00:00Z"), "in the future");
    new.loom.says(&format!("{restore} {stopped}"), "Restored");
    new.awaits_coins("inn", 1);
}

/// The file's cluster has never had anything of this one. But both have had the sheep, at different addresses.
pub(crate) fn a_context_that_has_been_here_under_another_owner_is_in_place() {
    let in_time = (0..4).find_map(|doublings| {
        let (origin, ms, start) = (Game::with_farms("first", &["a", "b"]), 3000 << doublings, Instant::now());
        origin.call("/farm:a lamb");
        origin.call(&format!(r#"/farm:a/sheep:dolly tithe {{"to":"/farm:inn","ms":{ms}}}"#));
        let before = origin.back_up("/farm:a");
        origin.call(r#"/ drive {"from":"/farm:a","to":"/farm:b"}"#);
        let after = origin.back_up("/");
        (start.elapsed().as_millis() < ms).then_some((origin, before, after))
    });
    let (_origin, before, after) = in_time.expect("no backup was taken in time");
    // With the later file's `a` in between, no note of a source tells of the earlier file any more.
    for farms in [&["b"][..], &["a", "b"]] {
        let game = Game::with_farms("first", &["inn"]);
        game.loom.says(&format!("restore {before}"), "Restored");
        game.awaits_coins("inn", 1);
        game.call(r#"/ raze {"farm":"a"}"#);
        farms.iter().for_each(|it| game.loom.says(&format!("restore {after} --context /farm:{it} --yes"), "Restored"));
        assert_held(&game, 1);
    }
}

pub(crate) fn subtrees_of_one_backup_are_all_new_to_a_cluster() {
    let (old, new) = (Game::with_farms("first", &["a", "b"]), Game::with_farms("first", &[]));
    let file = old.back_up("/");
    for farm in ["a", "b"] {
        let (code, said) = new.loom.run_with(&format!("restore {file} --context /farm:{farm}"), &[]);
        assert!(code == 0 && !said.contains("is held"), "{said}");
    }
}

/// The claim of a second restore replaces the source by which the command knew that the subtree had been here.
pub(crate) fn a_second_restore_leaves_out_the_spools_of_facts_also_if_it_is_resumed() {
    let mut old = Game::of(LocalCluster::start(Game::options("manor", 2)).unwrap());
    let root = usize::from(old.loom.json("where /")["node"] == "n1");
    old.settle("a");
    old.loom.says(&format!("move /farm:a n{}", 1 - root), "");
    old.call("/farm:a earn");
    old.cluster.kill(root);
    old.call(r#"/farm:a harvest {"ms":0}"#);
    let file = old.file("farm");
    old.loom.says(&format!("backup {file} --context /farm:a --without-latest-bans"), "contexts");

    let (game, restore) = (Game::with_farms("manor", &[]), format!("restore {file} --yes"));
    game.loom.says(&format!("{restore} --never-here"), "Restored");
    game.awaits(1, |game| letters(game).len().into());
    let discard = format!("dead-letters discard --yes {}", letters(&game)[0]["id"].as_str().unwrap());
    game.loom.says(&discard, "Discarded: 1.");
    game.call(r#"/ raze {"farm":"a"}"#);
    let paused = Paused::start(&game.loom, &restore, |sent| sent.contains(IMPORT));
    let sent_spool = Arc::new(AtomicBool::new(false));
    let noted = sent_spool.clone();
    let resumed = Paused::start(&game.loom, &format!("{restore} --resume"), move |sent| {
        noted.fetch_or(sent.contains(SPOOL_KIND), Ordering::Relaxed);
        sent.contains(WAKE)
    });
    assert!(resumed.finish().0 == 0 && paused.finish().0 != 0);
    assert!(!sent_spool.load(Ordering::Relaxed), "the resumed restore has loaded the spool");
}

pub(crate) fn a_rescued_disk_that_is_older_than_its_clusters_stop_is_asked_about() {
    let (mut old, new) = (Game::with_farms("first", &["a"]), Game::with_farms("first", &[]));
    old.cluster.kill(0);
    let (disk, file, stopped) = (old.cluster.data_directory(0), old.file("rescued"), std::time::SystemTime::now());
    let copied = stopped - std::time::Duration::from_secs(3600);
    for log in std::fs::read_dir(disk.join("log")).unwrap() {
        std::fs::File::open(log.unwrap().path()).unwrap().set_modified(copied).unwrap();
    }
    old.loom.says(&format!("rescue {file} {}", disk.display()), "was last written at");
    new.loom.ends_with(1, &format!("restore {file} --stopped-at {}", crate::date_of(stopped)), "old copy");
    new.loom.says(&format!("restore {file} --stopped-at {}", crate::date_of(copied)), "Restored");
}
