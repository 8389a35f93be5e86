//! Which processors a node's threads may use.

use loom_local::{CpuList, LocalCluster, Options};
use serde_json::json;

use crate::support::{Fixture, PROGRAM, eventually};

fn allowed(thread: &std::path::Path) -> Vec<usize> {
    let status = std::fs::read_to_string(thread.join("status")).unwrap();
    let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).unwrap();
    list.trim().parse::<CpuList>().unwrap().0
}

/// Starts a node on these processors and has it run a task. Returns the processors of the threads with these names.
fn processors_of<const N: usize>(names: [&str; N], cores: usize, processors: &[usize]) -> [Vec<usize>; N] {
    let options = Options { nodes: 1, cores, cpus: Some(CpuList(processors.to_vec())), ..Options::new(PROGRAM) };
    let fixture = Fixture { cluster: LocalCluster::start(options).unwrap(), keys: None };
    let mut socket = fixture.socket(0, "c");
    assert_eq!(socket.call("start_digging", json!({"levels": 1}))["ok"], json!({}));
    eventually("the task's result", || socket.call("visits", json!({}))["ok"] == 1);
    names.map(|name| {
        let threads = std::fs::read_dir(format!("/proc/{}/task", fixture.cluster.pid(0).unwrap())).unwrap();
        let mut threads = threads.map(|thread| thread.unwrap().path());
        let is_named = |comm: String| comm.trim() == name;
        allowed(&threads.find(|thread| std::fs::read_to_string(thread.join("comm")).is_ok_and(is_named)).unwrap())
    })
}

#[test]
fn lanes_are_pinned_only_if_each_has_a_processor_and_tasks_never_are() {
    let mut processors = allowed("/proc/self".as_ref());
    processors.truncate(2);
    let last = processors.len() - 1;
    assert_eq!(
        processors_of(["lane-0", &format!("lane-{last}"), "tasks"], processors.len(), &processors),
        [vec![processors[0]], vec![processors[last]], processors.clone()]
    );
    assert_eq!(processors_of(["lane-0"], 1, &processors), [processors]);
}
