//! Backups of earlier releases. `testing/system/tests/old_data/README.md` tells what they hold.

#[path = "../../../../testing/system/tests/old_data/tavern.rs"]
mod tavern;
#[path = "../../../../testing/system/tests/old_data/treasury.rs"]
mod treasury;

use std::process::Command;
use std::time::{Duration, Instant};

use loom_local::{LocalCluster, Options};
use serde_json::{Value, json};

use crate::APPLICATION;
use crate::shell::Shell;

pub(crate) fn old_file(name: &str) -> String {
    format!("{}/../../testing/system/tests/old_data/{name}", env!("CARGO_MANIFEST_DIR"))
}

pub(crate) fn start(application: &str) -> (LocalCluster, Shell) {
    let environment = vec![(APPLICATION.into(), application.into())];
    let flags = vec!["--retry-window=1500000000".into()];
    let cluster = LocalCluster::start(Options { nodes: 1, environment, flags, ..Options::default() }).unwrap();
    let shell = Shell::of(&cluster);
    (cluster, shell)
}

pub(crate) fn one_of_format_1_is_restored_with_all_that_it_held() {
    let (cluster, shell) = start("cellar");
    // The application was built under another name then.
    shell.says(&format!("restore --renamed {}", old_file("format-1/cellar.backup")), "Restored");
    let answers: Value = serde_json::from_slice(&std::fs::read(old_file("format-1/answers.json")).unwrap()).unwrap();
    for answer in answers["calls"].as_array().unwrap() {
        let (_, again) = cluster.operator().request(&cluster.address(0), "/v1/call", Some(&answer["call"])).unwrap();
        let again: Value = serde_json::from_str(&again).unwrap();
        assert!(["stamp", "ok"].iter().all(|key| again[key] == answer["reply"][key]), "{answer}, but {again}");
        // So it goes for a retry whose record is not where this build looks, since its event had another home.
        let mut unrecorded = answer["call"].clone();
        unrecorded["client"] = json!("unrecorded");
        let (_, reply) = cluster.operator().request(&cluster.address(0), "/v1/call", Some(&unrecorded)).unwrap();
        assert!(reply.contains(r#""code":"expired""#), "{unrecorded}: {reply}");
    }
    shell.soon_says("--json call /rack:a contents", "timer");
    let contents = json!({
        "sign": {"text": "Über", "year": 1859},
        "vintages": Vec::from_iter((1..=4).map(|number| json!([format!("vintage {number}"), number]))),
        "tastings": 4,
        "latest": [[2, 2], [3, 3], [4, 4]],
        "litres": [225],
        "done": [["timer", 1]],
    });
    assert_eq!(shell.json("call /rack:a contents")["ok"], contents);
    assert_eq!(shell.json("call /rack:b contents")["ok"]["done"], json!([["follow-up", 1]]));
    shell.soon_says("find cask oak", "/rack:a/cask:oak");
}

pub(crate) fn one_of_format_4_is_restored_with_all_that_it_held() {
    check_archive("format-4/archive.backup");
}

pub(crate) fn one_of_format_5_is_restored_with_all_that_it_held() {
    check_archive("format-5/archive.backup");
}

pub(crate) fn one_of_format_6_is_restored_with_all_that_it_held() {
    check_archive("format-6/archive.backup");
}

pub(crate) fn one_of_format_7_is_restored_with_all_that_it_held() {
    check_archive("format-7/archive.backup");
}

pub(crate) fn one_of_format_8_is_restored_with_all_that_it_held() {
    check_archive("format-8/archive.backup");
}

pub(crate) fn a_series_of_format_8_is_restored_with_its_visits_feed_tables_and_travelling_mail() {
    check_tavern("format-8");
}

pub(crate) fn one_of_format_9_is_restored_with_all_that_it_held() {
    check_archive("format-9/archive.backup");
}

pub(crate) fn a_series_of_format_9_is_restored_with_its_visits_feed_tables_and_travelling_mail() {
    check_tavern("format-9");
}

pub(crate) fn one_of_format_9b_is_restored_with_all_that_it_held() {
    check_archive("format-9b/archive.backup");
}

pub(crate) fn a_series_of_format_9b_is_restored_with_its_visits_feed_tables_and_travelling_mail() {
    check_tavern("format-9b");
}

pub(crate) fn one_of_format_9b_is_restored_with_its_bans_and_marked_work() {
    check_treasury(treasury::Written::Format9b, "format-9b/treasury.backup");
}

pub(crate) fn one_of_format_10_is_restored_with_all_that_it_held() {
    check_archive("format-10/archive.backup");
}

pub(crate) fn a_series_of_format_10_is_restored_with_its_visits_feed_tables_and_travelling_mail() {
    check_tavern("format-10");
}

pub(crate) fn one_of_format_10_is_restored_with_its_bans_and_marked_work() {
    check_treasury(treasury::Written::Format10, "format-10/treasury.backup");
}

pub(crate) fn one_of_format_11_is_restored_with_all_that_it_held() {
    check_archive("format-11/archive.backup");
}

pub(crate) fn a_series_of_format_11_is_restored_with_its_visits_feed_tables_and_travelling_mail() {
    check_tavern("format-11");
}

pub(crate) fn one_of_format_11_is_restored_with_its_bans_and_marked_work() {
    check_treasury(treasury::Written::Format11, "format-11/treasury.backup");
}

fn check_treasury(written: treasury::Written, file: &str) {
    let (_cluster, shell) = start("treasury");
    shell.says(&format!("restore {}", old_file(file)), "Restored");
    let call = |to: &str, event: &str, args| shell.json(&format!("call {to} {event} {args}"))["ok"].take();
    let list = |name: &str| shell.json(name)[name.replace('-', "_")].take();
    treasury::assert_all_is_there(written, call, list, &|expected, read| {
        let began = Instant::now();
        while read() != expected && began.elapsed() < Duration::from_secs(60) {
            std::thread::sleep(Duration::from_millis(50));
        }
        assert_eq!(read(), expected);
    });
}

pub(crate) fn a_subtree_of_format_9b_is_restored_with_the_bans_of_its_time() {
    let (_cluster, shell) = start("treasury");
    shell.says(&format!("restore {}", old_file("format-9b/treasury-logged-port.backup")), "Restored");
    shell.says("--json call /town:port/purse:logged coins", r#"[["held",1],["let across",1]]"#);
    let bans = shell.json("bans")["bans"].to_string();
    assert!(bans.contains("pardoned-logged") && !bans.contains("pardoned-checkpointed"), "{bans}");
}

fn check_tavern(folder: &str) {
    let folder = old_file(folder);
    let (cluster, shell) = start("tavern");
    shell.says(&format!("restore {folder}/tavern-backups"), "Restored");
    let unpacked = Command::new("tar").args(["-xzOf", &format!("{folder}/tavern.tar.gz"), "./answers.json"]).output();
    let answers: Value = serde_json::from_slice(&unpacked.unwrap().stdout).unwrap();
    tavern::assert_all_is_there(answers["calls"].as_array().unwrap(), |to, event, args, is_right| {
        let began = Instant::now();
        loop {
            let reply = shell.json(&format!("call {to} {event} {args}"));
            if is_right(&reply["ok"]) {
                break;
            }
            assert!(began.elapsed() < Duration::from_secs(60), "{to} {event}: {reply}\n{}", cluster.log_tail(0));
            // Tasks whose deadline has passed are parked.
            shell.says("tasks retry --from /", "");
        }
    });
    assert_eq!(shell.json("dead-letters")["dead_letters"], json!([]));
}

pub(crate) fn a_backup_of_format_8_shows_its_published_tables_apart_from_their_drafts() {
    let (_cluster, shell) = start("tavern");
    let fields = shell.json(&format!("inspect / --from {}", old_file("format-8/tavern-backups")))["fields"].take();
    assert_eq!(
        [&fields["prices"], &fields["prices.draft"]],
        [&json!({"ale": {"coins": 4}}), &json!({"mead": {"coins": 9}})]
    );
    assert_eq!(
        [&fields["recipes"], &fields["recipes.draft"]],
        [&json!({"ale": {"hops": 7}}), &json!({"mead": {"hops": 1}})]
    );
}

pub(crate) fn values_of_every_form_come_back_from_a_salvaged_world() {
    let (_cluster, shell) = start("attic");
    shell.says(&format!("restore {}", old_file("format-5/attic.backup")), "Restored");
    check_attic(&shell);
    shell.soon_says("find toy kite", "/chest:b/toy:kite");
}

pub(crate) fn a_set_of_regions_is_restored_once_the_operator_has_been_told_of_its_stamps() {
    let (_cluster, shell) = start("attic");
    let restore = |name: &str| format!("restore {}", old_file(&format!("format-5/attic-{name}.backup")));
    shell.says(&restore("chest-a"), "Restored");
    for name in ["chest-b", "without-chests"] {
        shell.ends_with(1, &restore(name), "The stamps differ");
        shell.says(&format!("{} --yes", restore(name)), "Restored");
    }
    shell.says("find toy top", "/chest:a/toy:top");
    shell.says("find toy kite", "/chest:b/toy:kite");
    check_attic(&shell);
}

pub(crate) fn a_context_that_an_earlier_restore_left_out_is_found_as_soon_as_its_world_is_restored() {
    let (_cluster, shell) = start("harbor");
    shell.says(&format!("restore {}", old_file("format-5/restored-subtree.backup")), "Restored");
    shell.says("find ship ark", "/dock:east/ship:ark");
}

pub(crate) fn check_attic(shell: &Shell) {
    assert_eq!(shell.json("call / count")["ok"], json!([2, [5, 7]]));
    for (chest, reminder) in [("a", r#"[["top",{"shelf":3}]]"#), ("b", r#"[["kite","blue"]]"#)] {
        let things = shell.json(&format!("call /chest:{chest} things"))["ok"].take();
        assert_eq!(things["labels"], json!([7, "seven", {"shelf": 7}]));
        assert_eq!(things["shapes"], json!([{"shape": "Round", "radius": 2}, {"shape": "Flat"}]));
        assert_eq!(things["parcel"], json!({"sender": "Ada", "width": 3, "height": 4}));
        assert_eq!((things["stock"].as_object().unwrap().len(), &things["stock"]["12"]), (12, &json!("item 12")));
        assert_eq!((things["tags"].as_array().unwrap().len(), &things["wear"]), (4, &json!(80)));
        shell.soon_says(&format!("--json call /chest:{chest} reminders"), reminder);
    }
}

fn check_archive(name: &str) {
    let (_cluster, shell) = start("archive");
    shell.says(&format!("restore {}", old_file(name)), "Restored");
    check_archive_in(&shell);
}

pub(crate) fn check_archive_in(shell: &Shell) {
    shell.says("tasks retry --from /", "2");

    let (a, b) = ("--json call /wing:a contents", "--json call /wing:b contents");
    for state in ["Über", r#"{"Lent":{"days":-3}}"#, r#"["shelf 1",1]"#, r#""visits":8"#, "[[6,6],[7,7],[8,8]]"] {
        shell.says(a, state);
    }
    shell.says(b, r#""books":[1,5]"#);
    shell.soon_says(a, r#"["task 1 2",1],["task 5 6",1],["timer checkpointed",1],["timer logged",1]"#);
    shell.soon_says(b, r#"[["follow-up checkpointed",1],["follow-up logged",1]]"#);
    for round in ["checkpointed", "logged"] {
        shell.soon_says(a, &format!("daily {round}"));
        shell.soon_says("--json dead-letters", &format!("dead letter {round}"));
        shell.ends_with(3, &format!(r#"call / enrol {{"wing":"/wing:a","name":"{round}","books":0}}"#), "taken");
    }
}
