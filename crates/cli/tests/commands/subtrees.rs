//! Backups of less than the whole world, restored into their own cluster or into a new one.

use std::time::{Duration, Instant};

use loom_local::{LocalCluster, Options};
use loom_protocol::backup::{ADOPT, ENLIST, IMPORT, NOTE, RESTORE, WAKE};
use serde_json::Value;

use crate::paused::Paused;
use crate::shell::Shell;

const ADA: &str = "/region:eu/account:ada";
const BOB: &str = "/region:eu/account:bob";
const EVE: &str = "/region:us/account:eve";

fn start() -> (LocalCluster, Shell) {
    let environment = vec![(crate::APPLICATION.into(), "mint".into())];
    let cluster = LocalCluster::start(Options { nodes: 1, environment, ..Options::default() }).unwrap();
    let loom = Shell::of(&cluster);
    (cluster, loom)
}

fn sign_up(region: &str, name: &str) -> String {
    format!(r#"call / sign_up {{"region":"{region}","name":"{name}"}}"#)
}

fn file(cluster: &LocalCluster, name: &str) -> String {
    cluster.folder().join(name).display().to_string()
}

/// A world whose motto is "thrift", without its regions, as 0.1.0 could back it up.
fn all_but_the_regions() -> String {
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/commands/mint-without-regions.backup").into()
}

/// A backup of the same world with its one region.
fn whole_world() -> (LocalCluster, String) {
    let (cluster, loom) = start();
    let file = file(&cluster, "whole");
    loom.says(&sign_up("eu", "ada"), "{}");
    loom.says(r#"call / proclaim {"motto":"thrift"}"#, "{}");
    loom.says(&format!("backup {file}"), "contexts");
    (cluster, file)
}

fn gate(loom: &Shell, account: &str, shut: bool) {
    loom.says(&format!(r#"call {account} gate {{"shut":{shut}}}"#), "{}");
}

#[track_caller]
fn await_coins(loom: &Shell, account: &str, coins: u32) {
    loom.soon_says(&format!("call {account} coins"), &format!("has {coins} coins"));
}

/// Waits until there are so many.
#[track_caller]
fn dead_letters(loom: &Shell, count: usize) -> Vec<Value> {
    let start = Instant::now();
    loop {
        let letters = loom.json("dead-letters")["dead_letters"].as_array().cloned().unwrap_or_default();
        if letters.len() == count {
            return letters;
        }
        assert!(start.elapsed() < Duration::from_secs(60), "there are not {count} dead letters: {letters:?}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Ada has two coins on their way to Bob, and two to Eve.
fn with_payments_on_their_way() -> (LocalCluster, Shell) {
    let (cluster, loom) = start();
    for (region, name) in [("eu", "ada"), ("eu", "bob"), ("us", "eve")] {
        loom.says(&sign_up(region, name), "{}");
    }
    for receiver in [BOB, EVE] {
        gate(&loom, receiver, true);
        loom.says(&format!(r#"call {ADA} pay {{"to":"{receiver}"}}"#), "{}");
    }
    (cluster, loom)
}

pub(crate) fn one_that_is_restored_in_place_loses_and_repeats_no_follow_up() {
    let (cluster, loom) = with_payments_on_their_way();
    let (file, pay_nobody) = (file(&cluster, "eu"), format!(r#"call {ADA} pay_named {{"to":"nobody"}}"#));
    loom.says(&pay_nobody, "{}");
    dead_letters(&loom, 1);
    loom.says(&format!("backup {file} --context /region:eu"), "contexts");
    for receiver in [BOB, EVE] {
        gate(&loom, receiver, false);
        await_coins(&loom, receiver, 2);
    }
    loom.says(&pay_nobody, "{}");
    dead_letters(&loom, 2);

    // The second time, the addresses also have what the first restore has left.
    for _ in 0..2 {
        loom.says(r#"call / raze {"region":"eu"}"#, "{}");
        loom.says(&format!("restore {file}"), "Restored");
        await_coins(&loom, BOB, 0);
        gate(&loom, BOB, false);
        await_coins(&loom, BOB, 2);
        let letters = dead_letters(&loom, 4);
        assert_eq!(letters.iter().filter(|letter| letter["code"] == "restored").count(), 2);
        await_coins(&loom, EVE, 2);
    }
    for left in (0..4).rev() {
        let id = dead_letters(&loom, left + 1)[0]["id"].take();
        loom.says(&format!("dead-letters discard --yes {}", id.as_str().unwrap()), "Discarded: 1.");
    }
    loom.says(&format!(r#"call {ADA} pay {{"to":"{BOB}"}}"#), "{}");
    await_coins(&loom, BOB, 4);
    loom.ends_with(3, &sign_up("us", "ada"), "taken");
}

pub(crate) fn regions_are_taken_out_of_a_world() {
    let (cluster, loom) = with_payments_on_their_way();
    let world = file(&cluster, "world");
    gate(&loom, EVE, false);
    await_coins(&loom, EVE, 2);
    loom.says(&format!("backup {world}"), "contexts");
    loom.ends_with(1, &format!("restore {world} --context /region:asia"), "has no context /region:asia");

    for order in [["us", "eu"], ["eu", "us"]] {
        let (_restored, loom) = start();
        for region in order {
            loom.says(&format!("restore {world} --context /region:{region}"), &format!("Restored /region:{region}"));
        }
        assert_eq!(loom.json("inspect /")["fields"]["regions"], serde_json::json!(["eu", "us"]));
        gate(&loom, BOB, false);
        await_coins(&loom, BOB, 2);
        await_coins(&loom, EVE, 2);
        loom.ends_with(3, &sign_up("eu", "eve"), "taken");
        loom.ends_with(3, &format!("restore {world} --context /region:eu"), "not_empty");
    }
}

pub(crate) fn a_payment_between_regions_that_are_taken_out_of_a_world_is_made_once() {
    let (cluster, loom) = with_payments_on_their_way();
    let world = file(&cluster, "world");
    loom.says(&format!("backup {world}"), "contexts");

    for order in [["us", "eu"], ["eu", "us"]] {
        let (_restored, loom) = start();
        for region in order {
            loom.says(&format!("restore {world} --context /region:{region}"), "Restored");
        }
        for receiver in [BOB, EVE] {
            gate(&loom, receiver, false);
        }
        await_coins(&loom, BOB, 2);
        assert!(dead_letters(&loom, 2).iter().all(|letter| letter["code"] == "restored"));
        await_coins(&loom, EVE, 0);
        loom.says("dead-letters retry --from / --to-occupant", "Sent again: 2.");
        await_coins(&loom, EVE, 2);
    }
}

pub(crate) fn a_root_without_its_regions_comes_back_before_or_after_them() {
    let (cluster, loom) = with_payments_on_their_way();
    let (world, rest) = (file(&cluster, "world"), all_but_the_regions());
    loom.says(&format!("backup {world}"), "contexts");
    let [eu, us] = ["eu", "us"].map(|region| format!("{world} --context /region:{region}"));

    for order in [[&us, &eu, &rest], [&rest, &eu, &us]] {
        let (_restored, loom) = start();
        order.iter().for_each(|what| loom.says(&format!("restore {what} --yes"), "Restored"));
        let root = loom.json("inspect /")["fields"].take();
        assert_eq!(root, serde_json::json!({"motto": "thrift", "regions": ["eu", "us"]}));
        loom.ends_with(3, &sign_up("eu", "eve"), "taken");
        loom.ends_with(3, &format!("restore {rest} --yes"), "not_empty");
    }
}

pub(crate) fn one_deletion_after_another_is_undone_after_a_disaster() {
    let (cluster, loom) = start();
    for (region, name) in [("eu", "ada"), ("us", "eve"), ("asia", "kim")] {
        loom.says(&sign_up(region, name), "{}");
    }
    let [oldest, older, last, later] = ["oldest", "older", "last", "later"].map(|name| file(&cluster, name));
    for file in [&oldest, &older, &last, &later] {
        loom.says(r#"call / proclaim {"motto":"thrift"}"#, "{}");
        loom.says(&format!("backup {file}"), "contexts");
    }

    let (_restored, loom) = start();
    loom.says(&format!("restore {last}"), "Restored");
    for (region, file) in [("eu", &older), ("us", &oldest), ("asia", &last)] {
        loom.says(&format!(r#"call / raze {{"region":"{region}"}}"#), "{}");
        loom.ends_with(1, &format!("restore {later} --context /region:{region}"), "would be lost or doubled");
        loom.says(&format!("restore {file} --context /region:{region}"), "Restored");
    }
}

pub(crate) fn a_cluster_is_not_put_together_from_two_stamps() {
    let (cluster, loom) = with_payments_on_their_way();
    let [eu, us] = ["eu", "us"].map(|name| file(&cluster, name));
    loom.says(&format!("backup {eu} --context /region:eu"), "5 contexts");
    // Ada's payments are in the first file, and have arrived in the second.
    gate(&loom, EVE, false);
    await_coins(&loom, EVE, 2);
    loom.says(&format!("backup {us} --context /region:us"), "3 contexts");

    for (first, second, [first_region, second_region]) in [(&eu, &us, ["eu", "us"]), (&us, &eu, ["us", "eu"])] {
        let (_restored, loom) = start();
        let paused = paused_at(&loom, first, IMPORT);
        loom.ends_with(1, &format!("restore {second} --yes"), "would be lost or doubled");
        assert_eq!(paused.finish().0, 0);
        loom.ends_with(1, &format!("restore {second} --yes"), "would be lost or doubled");
        assert_eq!(loom.json("inspect /")["fields"]["regions"], serde_json::json!([first_region]));

        // A copy for a test can be replaced by another.
        loom.says(&format!(r#"call / raze {{"region":"{first_region}"}}"#), "{}");
        // Nothing shows whether the first was deleted or has changed owner, so the operator is asked.
        loom.ends_with(1, &format!("restore {second}"), "The stamps differ");
        loom.says(&format!("restore {second} --yes"), &format!("Restored /region:{second_region}"));
    }
}

pub(crate) fn an_owner_that_a_restore_creates_has_its_unique_name_and_its_version() {
    let (cluster, loom) = start();
    let file = file(&cluster, "bag");
    loom.says(&sign_up("eu", "ada"), "{}");
    loom.says(&format!("backup {file} --context {ADA}/bag:main"), "1 contexts");
    loom.says(r#"call / raze {"region":"eu"}"#, "{}");
    loom.soon_says(&sign_up("us", "ada"), "{}");
    loom.ends_with(1, &format!("restore {file}"), "/region:us/account:ada has its unique name");
    loom.ends_with(3, &format!("call {ADA} coins"), "no_such_context");

    let (_restored, loom) = start();
    loom.says(&format!("restore {file}"), "Restored");
    loom.says(&format!("call {ADA} coins"), "has 0 coins");
    loom.ends_with(3, &sign_up("us", "ada"), "taken");
}

pub(crate) fn a_dead_letter_that_was_sent_by_name_is_retried_by_name() {
    let (_cluster, loom) = start();
    loom.says(&sign_up("eu", "ada"), "{}");
    loom.says(&sign_up("us", "eve"), "{}");
    loom.says(&format!("call {EVE} be_proud"), "{}");
    loom.says(&format!(r#"call {ADA} pay_named {{"to":"eve"}}"#), "{}");
    dead_letters(&loom, 1);
    loom.says(r#"call / raze {"region":"us"}"#, "{}");
    loom.soon_says(&sign_up("eu", "eve"), "{}");
    loom.says("dead-letters retry --from /", "Sent again: 1.");
    await_coins(&loom, "/region:eu/account:eve", 1);
}

pub(crate) fn one_whose_restore_was_interrupted_is_resumed() {
    let (cluster, loom) = with_payments_on_their_way();
    let file = file(&cluster, "eu");
    let stamp = loom.json(&format!("backup {file} --context /region:eu"))["stamp"].take();
    let interrupt = |loom: &Shell, id: u64, stage: &str| {
        let restore = format!(r#"{{"id":{id},"extent":{{"root":"/region:eu","without":[]}}}}"#);
        let progress = format!(r#"{{"backup":{stamp},"restore":{restore},"stage":"{stage}"}}"#);
        loom.says(&format!("call /region:eu loom.restore.note {progress}"), "[]");
    };
    let (_restored, loom) = start();
    loom.ends_with(1, &format!("restore {file} --resume"), "without --resume");
    interrupt(&loom, 7, "loading");
    loom.ends_with(1, &format!("restore {file}"), "add --resume");
    loom.says(&format!("restore {file} --resume"), "Restored");
    gate(&loom, BOB, false);
    await_coins(&loom, BOB, 2);

    // What has been woken is not loaded again.
    interrupt(&loom, 8, "waking");
    loom.says(&format!("restore {file} --resume"), "Restored");
    loom.says(&format!("call {BOB} coins"), "has 2 coins");
    loom.ends_with(1, &format!("restore {file} --resume"), "without --resume");

    // What its owner has deleted, once it listed it, is not listed again.
    let (_restored, loom) = start();
    loom.says(&format!("restore {file}"), "Restored");
    interrupt(&loom, 9, "listing");
    loom.says(r#"call / raze {"region":"eu"}"#, "{}");
    loom.ends_with(1, &format!("restore {file} --resume"), "has been deleted");
    assert_eq!(loom.json("inspect /")["fields"]["regions"], serde_json::json!([]));
    loom.says(&format!("restore {file}"), "Restored");
}

pub(crate) fn a_restore_of_the_root_that_was_paused_overwrites_nothing() {
    let (_cluster, whole) = whole_world();
    for (file, is_whole) in [(whole, true), (all_but_the_regions(), false)] {
        let restore = format!("restore {file}");

        // It has only vetted the file, so the second is the one that counts.
        let (_restored, loom) = start();
        let first = Paused::start(&loom, &restore, |sent| sent.contains(NOTE) || sent.contains(IMPORT));
        loom.says(&restore, "Restored");
        loom.says(r#"call / proclaim {"motto":"plenty"}"#, "{}");
        let (_, said) = first.finish();
        assert_eq!(loom.json("inspect /")["fields"]["motto"], "plenty");
        assert!(said.contains("not_empty"), "{said}");

        // It has begun, though it has loaded nothing.
        let (_restored, loom) = start();
        let first = Paused::start(&loom, &restore, |sent| sent.contains(IMPORT));
        loom.ends_with(1, &restore, "is unfinished");
        if is_whole {
            loom.says(&format!("{restore} --resume"), "Restored");
            assert_eq!(loom.json("inspect /")["fields"]["motto"], "thrift");
            loom.says(r#"call / proclaim {"motto":"plenty"}"#, "{}");
        }
        assert_eq!(first.finish().0 != 0, is_whole);
        assert_eq!(loom.json("inspect /")["fields"]["motto"], if is_whole { "plenty" } else { "thrift" });
        loom.ends_with(3, &restore, "not_empty");
    }
}

pub(crate) fn one_that_stops_at_its_names_is_resumed_or_leaves_nothing() {
    let (cluster, loom) = start();
    let file = file(&cluster, "eu");
    loom.says(&sign_up("eu", "ada"), "{}");
    loom.says(&format!("backup {file} --context /region:eu"), "contexts");
    let restore = format!("restore {file}");

    let (_restored, loom) = start();
    let first = Paused::start(&loom, &restore, |sent| sent.contains(ENLIST));
    loom.says(&format!("{restore} --resume"), "Restored");
    assert_ne!(first.finish().0, 0);
    loom.ends_with(3, &sign_up("us", "ada"), "taken");

    let (_restored, loom) = start();
    loom.says(&sign_up("us", "ada"), "{}");
    loom.ends_with(1, &restore, "has its unique name");
    loom.ends_with(1, &format!("{restore} --resume"), "without --resume");
}

pub(crate) fn a_command_that_was_paused_near_its_end_leaves_a_later_restore_alone() {
    let (cluster, loom) = start();
    let (file, raze) = (file(&cluster, "eu"), r#"call / raze {"region":"eu"}"#);
    loom.says(&sign_up("eu", "ada"), "{}");
    loom.says(&format!("backup {file} --context /region:eu"), "contexts");
    let (restore, resume) = (format!("restore {file}"), format!("restore {file} --resume"));

    // It is paused at the last of these events, once it has sent the others.
    for mut events in [&[WAKE][..], &[WAKE, NOTE], &[ADOPT], &[IMPORT]] {
        let (_restored, loom) = start();
        let first = Paused::start(&loom, &restore, move |sent| {
            events = &events[sent.contains(events[0]).into()..];
            events.is_empty()
        });
        loom.says(&resume, "Restored");
        loom.says(raze, "{}");
        // The later restore is resumed too, which must not make the addresses forget the first.
        let second = Paused::start(&loom, &restore, |sent| sent.contains(IMPORT));
        let third = Paused::start(&loom, &resume, |sent| sent.contains(ADOPT));

        let (_, said) = first.finish();
        loom.ends_with(1, &format!("call {ADA} coins --timeout 500ms"), "no outcome in time");
        assert_eq!(loom.json("inspect /")["fields"]["regions"], serde_json::json!([]), "{events:?}");
        loom.ends_with(1, &restore, "add --resume");
        assert!(said.contains("superseded"), "{events:?}: {said}");
        assert_eq!([second.finish().0, third.finish().0], [3, 0]);
        loom.says(&format!("call {ADA} coins"), "has 0 coins");
    }
}

pub(crate) fn none_begins_within_a_restore_that_is_unfinished() {
    let (cluster, loom) = start();
    let [whole, eu] = ["whole", "eu"].map(|name| file(&cluster, name));
    loom.says(&sign_up("eu", "ada"), "{}");
    loom.says(r#"call / proclaim {"motto":"thrift"}"#, "{}");
    for arguments in [whole.clone(), format!("{eu} --context /region:eu")] {
        loom.says(&format!("backup {arguments}"), "contexts");
    }
    for (outer, code, said) in [(whole, 1, "is unfinished"), (all_but_the_regions(), 0, "Restored")] {
        let (_restored, loom) = start();
        let first = Paused::start(&loom, &format!("restore {outer}"), |sent| sent.contains(IMPORT));
        loom.ends_with(code, &format!("restore {eu} --yes"), said);
        assert_eq!(first.finish().0, 0);
        loom.says(&format!("call {ADA} coins"), "has 0 coins");
        loom.ends_with(1, &format!("restore {eu} --resume"), "without --resume");
    }
}

pub(crate) fn none_begins_around_one_that_began_while_it_was_vetting() {
    let (cluster, loom) = start();
    let [whole, eu, ada] = ["whole", "eu", "ada"].map(|name| file(&cluster, name));
    loom.says(&sign_up("eu", "ada"), "{}");
    for (file, root) in [(&whole, "/"), (&eu, "/region:eu"), (&ada, ADA)] {
        loom.says(&format!("backup {file} --context {root}"), "contexts");
    }
    for outer in [whole, eu] {
        let (_restored, loom) = start();
        let first = Paused::start(&loom, &format!("restore {outer}"), |sent| sent.contains(NOTE));
        let inner = Paused::start(&loom, &format!("restore {ada}"), |sent| sent.contains(ENLIST));
        let (_, said) = first.finish();
        assert!(said.contains("another restore has not finished"), "{said}");
        assert_eq!(inner.finish().0, 0);
        loom.says(&format!("call {ADA} coins"), "has 0 coins");
        loom.ends_with(1, &format!("restore {outer} --resume"), "without --resume");
    }
}

/// Pauses a restore at the call that follows its first note.
fn paused_after_its_note(loom: &Shell, file: &str) -> Paused {
    let mut has_noted = false;
    Paused::start(loom, &format!("restore {file}"), move |sent| {
        has_noted |= sent.contains(NOTE);
        has_noted && sent.contains(RESTORE) && !sent.contains(NOTE)
    })
}

pub(crate) fn one_that_is_resumed_and_refused_leaves_the_names_of_another() {
    let (cluster, loom) = start();
    let [eu, ada] = ["eu", "ada"].map(|name| file(&cluster, name));
    loom.says(&sign_up("eu", "ada"), "{}");
    loom.says(&format!("backup {eu} --context /region:eu"), "contexts");
    loom.says(&format!("backup {ada} --context {ADA}"), "contexts");

    let (_restored, loom) = start();
    let outer = Paused::start(&loom, &format!("restore {eu}"), |sent| sent.contains(IMPORT));
    let inner = paused_after_its_note(&loom, &ada);
    loom.ends_with(1, &format!("restore {ada} --resume"), "is unfinished, and covers");
    assert_eq!(outer.finish().0, 0);
    assert_ne!(inner.finish().0, 0);
    loom.says(&format!("call {ADA} coins"), "has 0 coins");
    loom.ends_with(3, &sign_up("us", "ada"), "taken");
}

pub(crate) fn one_of_the_whole_world_that_has_only_its_note_is_resumed() {
    let (cluster, loom) = start();
    let file = file(&cluster, "whole");
    loom.says(&sign_up("eu", "ada"), "{}");
    loom.says(r#"call / proclaim {"motto":"thrift"}"#, "{}");
    loom.says(&format!("backup {file}"), "contexts");

    let (_restored, loom) = start();
    let first = paused_after_its_note(&loom, &file);
    loom.says(&format!("restore {file} --resume"), "Restored");
    loom.says(r#"call / proclaim {"motto":"plenty"}"#, "{}");
    assert_ne!(first.finish().0, 0);
    assert_eq!(loom.json("inspect /")["fields"]["motto"], "plenty");
}

pub(crate) fn a_command_that_was_paused_at_its_names_takes_none_once_it_is_resumed() {
    let (cluster, loom) = start();
    let file = file(&cluster, "eu");
    loom.says(&sign_up("eu", "ada"), "{}");
    loom.says(&format!("backup {file} --context /region:eu"), "contexts");

    let (_restored, loom) = start();
    let reserves = |sent: &str| sent.contains(ENLIST) && sent.contains("reserve");
    let first = Paused::start(&loom, &format!("restore {file}"), reserves);
    loom.says(&format!("restore {file} --resume"), "Restored");
    loom.says(r#"call / raze {"region":"eu"}"#, "{}");
    loom.soon_says(&format!(r#"call / {ENLIST} {{"path":"{ADA}","step":"check"}}"#), "{}");
    assert_ne!(first.finish().0, 0);
    loom.says(&sign_up("us", "ada"), "{}");
}

pub(crate) fn none_creates_an_owner_that_another_is_about_to_load() {
    let (cluster, loom) = start();
    let [eu, bob] = ["eu", "bob"].map(|name| file(&cluster, name));
    loom.says(&sign_up("eu", "ada"), "{}");
    loom.says(&format!("backup {eu} --context /region:eu"), "contexts");
    let (_other, loom) = start();
    loom.says(&sign_up("eu", "bob"), "{}");
    loom.says(&format!("backup {bob} --context {BOB}"), "contexts");

    // Bob's address is not among those that the outer one looks at.
    let (_restored, loom) = start();
    let [inner, outer] = [&bob, &eu].map(|file| paused_at(&loom, file, IMPORT));
    let (_, said) = inner.finish();
    assert_eq!(loom.json("inspect /")["fields"]["regions"], serde_json::json!([]));
    assert!(said.contains("another restore has not finished") && said.contains("--resume"), "{said}");
    assert_eq!(outer.finish().0, 0);
    loom.says(&format!("restore {bob} --resume"), "Restored");
    for account in [ADA, BOB] {
        loom.says(&format!("call {account} coins"), "has 0 coins");
    }
}

pub(crate) fn one_that_was_paused_at_its_parts_loads_none_after_a_later_restore_was_resumed() {
    let (cluster, loom) = start();
    let file = file(&cluster, "eu");
    loom.says(&sign_up("eu", "ada"), "{}");
    loom.says(&format!("backup {file} --context /region:eu"), "contexts");

    let (_restored, loom) = start();
    let paused = [(); 2].map(|()| {
        loom.run(r#"call / raze {"region":"eu"}"#);
        let paused = Paused::start(&loom, &format!("restore {file}"), |sent| sent.contains(IMPORT));
        loom.says(&format!("restore {file} --resume"), "Restored");
        paused
    });
    for command in paused {
        assert_ne!(command.finish().0, 0);
        // Parts that were loaded now would leave it closed.
        loom.says(&format!("call {ADA} coins"), "has 0 coins");
    }
}

/// Backups of a region, and of a bag that Ada has bought since. Her gate is shut in the first.
/// The bag is of another cluster, since two stamps of one could not be restored together.
fn region_and_later_bag() -> (LocalCluster, [String; 2]) {
    let (cluster, loom) = start();
    let [eu, bag] = ["eu", "bag"].map(|name| file(&cluster, name));
    loom.says(&sign_up("eu", "ada"), "{}");
    gate(&loom, ADA, true);
    loom.says(&format!("backup {eu} --context /region:eu"), "contexts");
    let (_other, loom) = start();
    loom.says(&sign_up("eu", "ada"), "{}");
    loom.says(&format!("call {ADA} buy_bag"), "{}");
    loom.says(&format!("backup {bag} --context {ADA}/bag:spare"), "contexts");
    (cluster, [eu, bag])
}

fn paused_at(loom: &Shell, file: &str, event: &'static str) -> Paused {
    Paused::start(loom, &format!("restore {file} --yes"), move |sent| sent.contains(event))
}

pub(crate) fn nor_one_that_lies_beneath_the_root_of_the_other() {
    let (_cluster, [eu, bag]) = region_and_later_bag();
    for event in [IMPORT, ADOPT] {
        let (_restored, loom) = start();
        let (inner, outer) = (paused_at(&loom, &bag, event), paused_at(&loom, &eu, IMPORT));
        let (_, said) = inner.finish();
        // The outer one would shut the gate again.
        loom.ends_with(3, &format!(r#"call {ADA} gate {{"shut":false}}"#), "no_such_context");
        assert!(said.contains("--resume"), "{said}");
        assert_eq!(outer.finish().0, 0);
        loom.says(&format!("restore {bag} --resume"), "Restored");
        assert_eq!(loom.json(&format!("inspect {ADA}"))["fields"]["bags"], serde_json::json!(["main", "spare"]));
        loom.ends_with(3, &sign_up("us", "ada"), "taken");
    }
}

pub(crate) fn none_loads_over_a_root_that_its_owner_has_created_meanwhile() {
    let (cluster, loom) = start();
    let file = file(&cluster, "eu");
    loom.says(&sign_up("eu", "ada"), "{}");
    loom.says(&format!("backup {file} --context /region:eu"), "contexts");

    let (_restored, loom) = start();
    let paused = paused_at(&loom, &file, IMPORT);
    loom.says(&sign_up("eu", "bob"), "{}");
    let (_, said) = paused.finish();
    assert!(said.contains("not_empty") && said.contains("--resume"), "{said}");
    loom.says(&format!("call {BOB} coins"), "has 0 coins");
    loom.says(r#"call / raze {"region":"eu"}"#, "{}");
    loom.says(&format!("restore {file} --resume"), "Restored");
    loom.says(&format!("call {ADA} coins"), "has 0 coins");
}

pub(crate) fn one_that_is_refused_leaves_a_name_that_it_shares_with_another() {
    let (_cluster, [eu, bag]) = region_and_later_bag();
    let (_restored, loom) = start();
    // Each needs Ada's name: one for a context in its backup, and one for an owner that is missing.
    let inner = Paused::start(&loom, &format!("restore {bag}"), |sent| sent.contains(NOTE) && sent.contains("loading"));
    let outer = paused_at(&loom, &eu, IMPORT);
    loom.ends_with(1, &format!("restore {bag} --resume"), "is unfinished, and covers");
    assert_eq!(outer.finish().0, 0);
    assert_ne!(inner.finish().0, 0);
    loom.ends_with(3, &sign_up("us", "ada"), "taken");
}

/// Deletes Ada, and gives her name to an account in another region.
fn replace_ada(loom: &Shell) {
    loom.says(r#"call / raze {"region":"eu"}"#, "{}");
    loom.soon_says(&sign_up("us", "ada"), "{}");
}

/// The restore of her bag must wait until her name is free again, and then take it.
fn assert_waits_for_her_name(loom: &Shell, bag: &str) {
    let resume = format!("restore {bag} --resume");
    loom.ends_with(3, &format!("call {ADA} coins"), "no_such_context");
    loom.ends_with(1, &resume, "/region:us/account:ada has its unique name");
    loom.ends_with(3, &format!("call {ADA} coins"), "no_such_context");
    loom.says(r#"call / raze {"region":"us"}"#, "{}");
    loom.soon_says(&resume, "Restored");
    loom.says(&format!("call {ADA} coins"), "has 0 coins");
    loom.ends_with(3, &sign_up("us", "ada"), "taken");
}

pub(crate) fn one_that_is_resumed_creates_no_owner_whose_name_has_gone_to_another() {
    let (_cluster, [_, bag]) = region_and_later_bag();
    let (_restored, loom) = start();
    loom.says(&sign_up("eu", "ada"), "{}");
    let paused = paused_at(&loom, &bag, IMPORT);
    replace_ada(&loom);
    assert_ne!(paused.finish().0, 0);
    assert_waits_for_her_name(&loom, &bag);
}

pub(crate) fn nor_does_one_whose_missing_owner_has_come_and_gone() {
    owner_comes_and_goes_before(IMPORT);
}

pub(crate) fn nor_if_that_happens_after_its_last_look_at_the_name() {
    owner_comes_and_goes_before(ADOPT);
}

/// Another restore would take the reservation for its own, even just after the context had been deleted or moved.
pub(crate) fn no_name_is_still_reserved_when_its_context_is_listed() {
    let (_cluster, [eu, _]) = region_and_later_bag();
    let (_restored, loom) = start();
    let paused = paused_at(&loom, &eu, ADOPT);
    loom.ends_with(3, &format!(r#"call / {ENLIST} {{"path":"{ADA}","step":"reserve"}}"#), "unsettled");
    assert_eq!(paused.finish().0, 0);
}

fn owner_comes_and_goes_before(event: &'static str) {
    let (_cluster, [eu, bag]) = region_and_later_bag();
    let (_restored, loom) = start();
    let paused = paused_at(&loom, &bag, event);
    loom.says(&format!("restore {eu} --yes"), "Restored");
    replace_ada(&loom);
    assert_ne!(paused.finish().0, 0, "two accounts have one name");
    assert_waits_for_her_name(&loom, &bag);
}

pub(crate) fn none_confirms_a_name_that_only_another_has_reserved() {
    let (cluster, [_, spare]) = region_and_later_bag();
    let main = file(&cluster, "main");
    Shell::of(&cluster).says(&format!("backup {main} --context {ADA}/bag:main"), "contexts");
    let (_restored, loom) = start();
    loom.says(&sign_up("eu", "ada"), "{}");
    let first = paused_at(&loom, &spare, IMPORT);
    let confirms = |sent: &str| sent.contains(ENLIST) && sent.contains("confirm");
    let resumed = Paused::start(&loom, &format!("restore {spare} --resume"), confirms);
    loom.says(r#"call / raze {"region":"eu"}"#, "{}");
    let other = paused_at(&loom, &main, IMPORT);
    assert_eq!(resumed.finish().0, 0);
    assert_ne!(first.finish().0, 0);
    let (code, said) = other.finish();
    assert_eq!(code, 0, "{said}");
    loom.says(&format!("call {ADA} coins"), "has 0 coins");
    loom.ends_with(3, &sign_up("us", "ada"), "taken");
}

pub(crate) fn one_that_is_loaded_again_after_a_deletion_takes_its_names_again() {
    let (_cluster, [eu, _]) = region_and_later_bag();
    let (_restored, loom) = start();
    let first = paused_before_the_listing(&loom, &eu);
    // A node of an earlier build lets owners' events in, as if the contexts were open.
    loom.says(&format!(r#"call /region:eu {WAKE} ["/region:eu","{ADA}","{ADA}/bag:main"]"#), "[]");
    // The root does not list the region, so it creates that, and can then delete all that has been loaded.
    loom.says(&sign_up("eu", "bob"), "{}");
    replace_ada(&loom);
    assert_waits_for_her_name(&loom, &eu);
    assert_ne!(first.finish().0, 0);
}

fn paused_before_the_listing(loom: &Shell, file: &str) -> Paused {
    Paused::start(loom, &format!("restore {file}"), |sent| sent.contains(NOTE) && sent.contains("listing"))
}

pub(crate) fn no_owner_frees_the_names_of_a_subtree_that_is_being_loaded() {
    let (_cluster, [eu, _]) = region_and_later_bag();
    let (_restored, loom) = start();
    let paused = paused_before_the_listing(&loom, &eu);
    // If the root could create the region, which it does not list yet, it could delete all that has been loaded.
    let (_, said) = loom.run(&format!("{} --timeout 500ms", sign_up("eu", "bob")));
    loom.says(r#"call / raze {"region":"eu"}"#, "{}");
    assert_eq!(paused.finish().0, 0);
    loom.says(&format!("call {ADA} coins"), "has 0 coins");
    loom.ends_with(3, &sign_up("us", "ada"), "taken");
    assert!(said.contains("no outcome in time"), "{said}");
}

pub(crate) fn no_backup_has_half_of_a_restore() {
    let (cluster, [eu, _]) = region_and_later_bag();
    let (_restored, loom) = start();
    let paused = paused_before_the_listing(&loom, &eu);
    let backups =
        ["/", "/region:eu", ADA].map(|root| format!("backup {} --force --context {root}", file(&cluster, "b")));
    backups.iter().for_each(|backup| loom.ends_with(3, backup, "a restore has not finished"));
    // An operator who has lost the file can still end the restore, and take backups again.
    let end = r#"{"by":{"id":0,"extent":{"root":"/","without":[]}},"args":null}"#;
    loom.says(&format!("call /region:eu {NOTE} {end}"), "[]");
    loom.says(&backups[0], "contexts");
    assert_eq!(paused.finish().0, 0);
    backups.iter().for_each(|backup| loom.says(backup, "contexts"));
}

pub(crate) fn no_call_meets_a_context_of_a_whole_world_that_is_being_loaded() {
    let (cluster, loom) = with_payments_on_their_way();
    let file = file(&cluster, "whole");
    loom.says(&format!("backup {file}"), "contexts");

    let (_restored, loom) = start();
    let paused = paused_before_the_listing(&loom, &file);
    // Ada has follow-ups, and Bob has none. No node can know yet that their last parts have come.
    let said = [ADA, BOB].map(|account| loom.run(&format!("call {account} coins --timeout 500ms")).1);
    assert_eq!(paused.finish().0, 0);
    assert!(said.iter().all(|said| said.contains("no outcome in time")), "{said:?}");
    for receiver in [BOB, EVE] {
        gate(&loom, receiver, false);
        await_coins(&loom, receiver, 2);
    }
    loom.ends_with(3, &sign_up("us", "ada"), "taken");
}

pub(crate) fn a_restore_of_the_root_alone_overwrites_no_event_there() {
    check_that_no_event_at_the_root_is_overwritten(&all_but_the_regions());
}

pub(crate) fn nor_does_that_of_the_whole_world() {
    let (_cluster, file) = whole_world();
    check_that_no_event_at_the_root_is_overwritten(&file);
}

fn check_that_no_event_at_the_root_is_overwritten(file: &str) {
    let (_restored, loom) = start();
    let paused = paused_at(&loom, file, IMPORT);
    let (code, said) = loom.run(r#"call / proclaim {"motto":"plenty"} --timeout 500ms"#);
    assert_eq!(paused.finish().0, 0);
    assert!(code != 0 || loom.json("inspect /")["fields"]["motto"] == "plenty", "a confirmed event was lost");
    assert!(said.contains("no outcome in time"), "{said}");
    loom.says(r#"call / proclaim {"motto":"plenty"}"#, "{}");
}
