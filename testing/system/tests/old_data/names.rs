//! The directory of names of a cluster in which an earlier release has restored a subtree.

use loom_local::LocalCluster;
use serde_json::json;

use crate::{answers, call, options, unpack};

#[test]
fn a_context_that_the_restore_left_out_is_never_denied() {
    let folder = unpack("format-5/restored-subtree.tar.gz");
    assert_eq!(answers(&folder).last().unwrap()["reply"]["ok"], json!({"paths": []}));
    let mut cluster = LocalCluster::start_unfounded(options(&folder, 1, "harbor")).unwrap();
    cluster.await_health().unwrap();
    let found = call(&cluster, "/", "loom.find", json!({"kind": "ship", "name": "ark"}))["ok"].take();
    assert_eq!(found, json!({"paths": ["/dock:east/ship:ark"]}));
}
