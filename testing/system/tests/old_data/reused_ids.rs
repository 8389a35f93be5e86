//! A retry record of 0.1.0 has no digest of its call, so only the id and the `at` tell a retry from another call.

use super::*;

#[test]
fn a_record_of_0_1_0_answers_another_call_only_if_that_has_its_id_and_its_very_millisecond() {
    let folder = unpack("format-4/one-node.tar.gz");
    let answers = answers(&folder);
    let mut cluster = LocalCluster::start_unfounded(options(&folder, 1, "archive")).unwrap();
    cluster.await_health().unwrap();

    let first = answers.iter().find(|it| it["call"]["event"] == "visit" && it["reply"].get("ok").is_some()).unwrap();
    let mut other = first["call"].clone();
    other["args"] = json!({"shelf": "other", "number": 1000});
    assert_retry_gets_first_reply(&cluster, &json!({"call": other, "reply": first["reply"]}));
    other["at"] = json!(other["at"].as_u64().unwrap() + 1);
    assert_eq!(ask(&cluster, "/v1/call", Some(&other))["error"]["code"], "expired");
    assert_all_is_there(&cluster, &answers);
}
