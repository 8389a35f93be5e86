//! Directories of format 5 whose shards were salvaged, and whose values have every form that Serde can write.

use loom_local::LocalCluster;
use serde_json::{Value, json};

use crate::{answers, ask, assert_retry_gets_first_reply, await_value, call, options, unpack};

fn assert_all_is_there(cluster: &LocalCluster, answers: &[Value]) {
    let (deposits, others): (Vec<_>, Vec<_>) = answers.iter().partition(|answer| answer["call"]["event"] == "deposit");
    others.into_iter().for_each(|answer| assert_retry_gets_first_reply(cluster, answer));
    // Only the old build could tell where their records are. They are neither denied nor applied again.
    assert_eq!(deposits.len(), 2);
    let deposits_at = &deposits[0]["call"]["at"];
    for deposit in deposits {
        let reply = ask(cluster, "/v1/call", Some(&deposit["call"]));
        assert_eq!(reply["error"]["code"], "expired", "{reply}");
    }
    // Nor is any other call of that time that has no record where this build looks, since its home may have been rewritten.
    let unrecorded = json!({"client": "other", "seq": 1, "at": deposits_at, "to": "/", "event": "count"});
    let reply = ask(cluster, "/v1/call", Some(&unrecorded));
    assert_eq!(reply["error"]["code"], "expired", "{reply}");
    assert_eq!(call(cluster, "/", "count", json!({}))["ok"], json!([2, [5, 7]]));

    let fill = answers.iter().find(|answer| answer["call"]["event"] == "fill").unwrap();
    let with_sorted_tags = |mut things: Value| {
        things["tags"].as_array_mut().unwrap().sort_by_key(Value::to_string);
        things
    };
    for (chest, reminder) in [("/chest:a", json!(["top", {"shelf": 3}])), ("/chest:b", json!(["kite", "blue"]))] {
        let things = call(cluster, chest, "things", json!({}))["ok"].take();
        assert_eq!(with_sorted_tags(things), with_sorted_tags(fill["call"]["args"]["things"].clone()));
        await_value(json!([reminder]), || call(cluster, chest, "reminders", json!({}))["ok"].take());
    }
}

#[test]
fn salvaged_shards_open_with_values_of_every_form() {
    let folder = unpack("format-5/salvaged.tar.gz");
    let mut cluster = LocalCluster::start_unfounded(options(&folder, 5, "attic")).unwrap();
    cluster.await_health().unwrap();
    assert_all_is_there(&cluster, &answers(&folder));

    cluster.restart_all(&Vec::from_iter(cluster.all())).unwrap();
    cluster.await_health().unwrap();
    assert_all_is_there(&cluster, &answers(&folder));
    for node in cluster.all() {
        assert!(!cluster.data_directory(node).join("set-aside").exists(), "{}", cluster.log_tail(node));
    }
}

#[test]
fn a_disk_from_before_a_salvage_undoes_nothing() {
    let folder = unpack("format-5/salvaged.tar.gz");
    std::fs::remove_dir_all(folder.path().join("n2")).unwrap();
    std::fs::rename(folder.path().join("before-the-salvage/n2"), folder.path().join("n2")).unwrap();
    let mut cluster = LocalCluster::start_unfounded(options(&folder, 5, "attic")).unwrap();
    cluster.await_health().unwrap();
    assert_all_is_there(&cluster, &answers(&folder));
}
