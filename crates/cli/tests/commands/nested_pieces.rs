//! Backups and failing timers in a world whose levels live on different shards.

use loom_local::{LocalCluster, Options};
use serde_json::{Value, json};

use crate::shell::Shell;

fn start(nodes: usize) -> (LocalCluster, Shell) {
    let environment = vec![(crate::APPLICATION.into(), "auction".into())];
    let cluster = LocalCluster::start(Options { nodes, environment, ..Options::default() }).unwrap();
    let loom = Shell::of(&cluster);
    (cluster, loom)
}

fn call(loom: &Shell, to: &str, event: &str, args: &Value) -> Value {
    loom.json(&format!("call {to} {event} {args}"))["ok"].take()
}

/// A hall, its lot, and the bidder there.
fn levels(hall: usize) -> [String; 3] {
    ["", &format!("/lot:{hall}"), &format!("/lot:{hall}/bidder:ada")].map(|rest| format!("/hall:{hall}{rest}"))
}

/// Each level is on another node than its owner.
fn spread_world(nodes: usize, halls: usize, numbers: u32) -> (LocalCluster, Shell) {
    let (cluster, loom) = start(nodes);
    for hall in 0..halls {
        let args = json!({"hall": hall.to_string(), "lot": hall.to_string(), "numbers": numbers});
        loom.says(&format!("call / build {args}"), "{}");
        for (depth, path) in levels(hall).iter().enumerate() {
            loom.soon_says(&format!("move {path} {}", cluster.name((hall + depth) % nodes)), " is on ");
        }
    }
    (cluster, loom)
}

pub(crate) fn long_values_that_were_read_side_by_side_come_back_whole() {
    const HALLS: usize = 3;
    const NUMBERS: u32 = 150_000;
    let (cluster, loom) = spread_world(3, HALLS, NUMBERS);
    let file = cluster.folder().join("world").display().to_string();
    loom.soon_says(&format!("backup {file} --force"), ": 9 contexts");

    let each_hall = Vec::from_iter((0..HALLS).rev().map(|hall| format!("/hall:{hall}")));
    let each_lot = Vec::from_iter((0..HALLS).map(|hall| levels(hall)[1].clone()));
    for (roots, levels_left_out) in [(vec!["/".to_owned()], 0), (each_hall, 0), (each_lot, 1)] {
        let (_restored, loom) = start(1);
        roots.iter().for_each(|root| loom.says(&format!("restore {file} --context {root}"), "Restored"));
        for path in (0..HALLS).flat_map(|hall| levels(hall).into_iter().skip(levels_left_out)) {
            assert_eq!(call(&loom, &path, "count", &json!({})), NUMBERS, "{path} after restores of {roots:?}");
        }
    }
}

pub(crate) fn each_timer_that_failed_runs_once_when_it_is_retried() {
    const ROUNDS: u32 = 200;
    let (mut cluster, loom) = spread_world(5, 2, 0);
    let ([_, lot, _], carried) = (levels(0), "/hall:1/lot:0");
    let files = ["early", "late"].map(|name| cluster.folder().join(name).display().to_string());

    // They fail one by one, during a backup, a move, a failover and another backup.
    loom.says(&format!(r#"call {lot} open {{"rounds":{ROUNDS},"apart_ms":20}}"#), "{}");
    loom.soon_says(&format!("backup {} --force", files[0]), "contexts");
    loom.soon_says(&format!("move {lot} {}", cluster.name(3)), " is on ");
    cluster.kill(3);
    cluster.restart_all(&[3]).unwrap();
    loom.soon_says(&format!("backup {} --force", files[1]), "contexts");
    cluster.await_health().unwrap();

    let retry = |loom: &Shell, lot: &str| {
        let all = json!(Vec::from_iter(0..ROUNDS));
        assert_eq!(call(loom, &format!("{lot}/bidder:ada"), "won", &json!({})), json!([]));
        loom.says(&format!("call {lot} mend"), "{}");
        loom.says("dead-letters retry --from /", &format!("Sent again: {ROUNDS}."));
        loom.says("dead-letters", "There are no dead letters.");
        loom.soon_says(&format!("--json call {lot}/bidder:ada won"), &format!(r#""ok":{all}"#));
    };
    let all_failed = format!("not handled: {ROUNDS}");
    loom.soon_says("status", &all_failed);
    loom.says(r#"call / carry {"lot":"0","from":"/hall:0","to":"/hall:1"}"#, "{}");
    retry(&loom, carried);

    for (file, root) in files.iter().zip(["/", &lot]) {
        let (_restored, loom) = start(1);
        loom.says(&format!("restore {file} --context {root}"), "Restored");
        loom.soon_says("status", &all_failed);
        retry(&loom, &lot);
    }
}
