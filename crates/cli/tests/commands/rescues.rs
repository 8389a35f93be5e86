//! `loom rescue` on the directories of real nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use loom_local::{LocalCluster, Options};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::APPLICATION;
use crate::old_backup::{check_archive_in, check_attic, old_file, start};
use crate::shell::Shell;

pub(crate) mod bank {
    use loom::prelude::*;

    #[loom::context]
    pub(crate) struct Bank {
        branches: Children<Branch>,
        vault: Counter,
        scrolls: Map<u64, String>,
    }

    #[loom::context(owner = Bank, placement = Apart)]
    struct Branch {
        accounts: Children<Account>,
    }

    #[loom::context(owner = Branch, findable = true)]
    struct Account {
        balance: Value<i64>,
        transfers: Map<u64, bool>,
    }

    #[loom::events]
    impl Bank {
        #[event]
        fn open(&self, branch: Name, account: Name) {
            self.branches.get_or_create(&branch).open(account);
        }

        #[event]
        fn close(&self, branch: Name) {
            self.branches.delete(&branch);
        }

        #[event(home = from)]
        fn transfer(cx: &Cx<Self>, from: Address<Account>, to: Address<Account>, id: u64) {
            cx.owned(&from).unwrap().book(-(id as i64), id);
            cx.owned(&to).unwrap().book(id as i64, id);
        }

        /// Adds to the vault, and keeps a scroll that no chunk can hold.
        #[event]
        fn hoard(&self, amount: i64, scroll: u64) {
            self.vault.add(amount);
            self.scrolls.insert(&scroll, scroll.to_string().repeat(900_000));
        }

        #[event(read_only)]
        fn hoarded(&self) -> (i64, Vec<u64>) {
            let whole = self.scrolls.entries().into_iter().filter(|(id, text)| *text == id.to_string().repeat(900_000));
            (self.vault.get(), whole.map(|(id, _)| id).collect())
        }

        /// Each account's balance, and the ids of its transfers.
        #[event(read_only)]
        fn books(&self) -> Vec<(i64, Vec<u64>)> {
            self.branches.at_once(|branch| branch.books()).concat()
        }
    }

    #[loom::events]
    impl Branch {
        #[internal]
        fn open(&self, account: Name) {
            self.accounts.create(&account);
        }

        #[internal]
        fn books(&self) -> Vec<(i64, Vec<u64>)> {
            self.accounts.at_once(|account| account.books())
        }
    }

    #[loom::events]
    impl Account {
        #[internal]
        fn book(&self, amount: i64, id: u64) {
            self.balance.set(self.balance.get() + amount);
            self.transfers.insert(&id, true);
        }

        #[internal]
        fn books(&self) -> (i64, Vec<u64>) {
            (self.balance.get(), self.transfers.entries().into_iter().map(|(id, _)| id).collect())
        }
    }
}

const BRANCHES: u64 = 7;

fn account(number: u64) -> String {
    format!("/branch:{}/account:{}", number % BRANCHES, number % BRANCHES)
}

fn bank(nodes: usize) -> (LocalCluster, Shell) {
    bank_with(nodes, Vec::new())
}

fn bank_with(nodes: usize, mut environment: Vec<(String, String)>) -> (LocalCluster, Shell) {
    environment.push((APPLICATION.into(), "bank".into()));
    let cluster = LocalCluster::start(Options { nodes, environment, ..Options::default() }).unwrap();
    let shell = Shell::of(&cluster);
    for number in 0..BRANCHES {
        shell.says(&format!(r#"call / open {{"branch":"{number}","account":"{number}"}}"#), "{}");
        shell.says(&format!("move /branch:{number} {}", cluster.name(number as usize % nodes)), "");
    }
    (cluster, shell)
}

/// The mode, the time of the last change and a hash of everything within these directories.
fn fingerprints(directories: &[PathBuf]) -> BTreeMap<PathBuf, (u32, SystemTime, u64)> {
    let (mut found, mut unread) = (BTreeMap::new(), directories.to_vec());
    while let Some(path) = unread.pop() {
        let (Ok(metadata), mut hasher) = (fs::metadata(&path), DefaultHasher::new()) else { continue };
        if metadata.is_dir() {
            unread.extend(fs::read_dir(&path).unwrap().map(|entry| entry.unwrap().path()));
        } else {
            fs::read(&path).unwrap().hash(&mut hasher);
        }
        found.insert(path, (metadata.mode(), metadata.modified().unwrap(), hasher.finish()));
    }
    found
}

/// A rescue's backup, and its report.
struct Rescued {
    folder: TempDir,
    report: Value,
    text: String,
}

impl Rescued {
    /// Checks that no directory changes, and that the exit code, the text and the JSON agree.
    fn of(directories: &[PathBuf]) -> Self {
        let (folder, before) = (tempfile::tempdir().unwrap(), fingerprints(directories));
        let command = format!("rescue --force {}/world.backup {}", folder.path().display(), list(directories));
        let shell = Shell(String::new());
        let ((code, text), report) = (shell.run(&command), shell.json(&command));
        assert_eq!(code, if report["whole"] == true { 0 } else { 4 }, "{text}");
        assert_eq!(text.contains("NOT proven whole"), code == 4, "{text}");
        assert!(fingerprints(directories) == before, "a directory has changed");
        Self { folder, report, text }
    }

    fn restore(&self, application: &str) -> (LocalCluster, Shell) {
        let (cluster, shell) = start(application);
        shell.says(&format!("restore {}/world.backup", self.folder.path().display()), "Restored");
        (cluster, shell)
    }

    #[track_caller]
    fn says(&self, directory: &Path, what: &str) {
        let is_it = |line: &str| line.starts_with(&directory.display().to_string()) && line.contains(what);
        assert!(self.text.lines().any(is_it), "{}", self.text);
    }
}

fn list(directories: &[PathBuf]) -> String {
    Vec::from_iter(directories.iter().map(|path| path.display().to_string())).join(" ")
}

fn directories(cluster: &LocalCluster) -> Vec<PathBuf> {
    cluster.all().map(|node| cluster.data_directory(node)).collect()
}

fn kill_all(cluster: &mut LocalCluster) {
    cluster.kill_all(&Vec::from_iter(cluster.all()));
}

/// Kills two nodes under load, and later all others. Returns each confirmed call with its reply.
fn crash_under_load(cluster: &mut LocalCluster) -> Vec<(Value, Value)> {
    let (operator, addresses) = (cluster.operator().within(Duration::from_secs(2)), cluster.addresses());
    let (is_over, last_id, confirmed) = (AtomicBool::new(false), AtomicU64::new(0), Mutex::new(Vec::new()));
    let transfer = || {
        let (id, at) =
            (last_id.fetch_add(1, Relaxed) + 1, SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
        let args = json!({"from": account(id), "to": account(id / BRANCHES), "id": id});
        let call = json!({"client": id.to_string(), "seq": 1, "at": at, "to": "/", "event": "transfer", "args": args});
        if let Ok(reply) = operator.post(&addresses[2 + id as usize % 3], "/v1/call", &call) {
            confirmed.lock().unwrap().extend(reply.get("ok").is_some().then_some((call, reply)));
        }
    };
    let await_more = || {
        let (goal, start) = (confirmed.lock().unwrap().len() + 200, Instant::now());
        while confirmed.lock().unwrap().len() < goal && start.elapsed() < Duration::from_secs(60) {
            std::thread::sleep(Duration::from_millis(5));
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| {
                while !is_over.load(Relaxed) {
                    transfer();
                }
            });
        }
        for nodes in [&[0][..], &[1], &Vec::from_iter(2..addresses.len())] {
            await_more();
            cluster.kill_all(nodes);
        }
        is_over.store(true, Relaxed);
    });
    let confirmed = confirmed.into_inner().unwrap();
    assert!(confirmed.len() >= 600, "only {} transfers were confirmed", confirmed.len());
    confirmed
}

/// The bank's total, and the ids of the transfers that it has.
fn books(shell: &Shell) -> (i64, BTreeSet<u64>) {
    let books: Vec<(i64, Vec<u64>)> = serde_json::from_value(shell.json("call / books")["ok"].take()).unwrap();
    assert_eq!(books.len() as u64, BRANCHES);
    (books.iter().map(|(balance, _)| balance).sum(), books.into_iter().flat_map(|(_, ids)| ids).collect())
}

pub(crate) fn a_bank_that_crashed_under_load_is_whole_or_is_said_not_to_be() {
    let (mut cluster, _) = bank(5);
    let confirmed = crash_under_load(&mut cluster);
    let ids = BTreeSet::from_iter(confirmed.iter().map(|(call, _)| call["args"]["id"].as_u64().unwrap()));
    let all = directories(&cluster);
    for nodes in [&[0, 1, 2, 3, 4][..], &[0, 1, 2], &[4, 1, 3], &[0, 1], &[1, 2], &[0]] {
        let rescued = Rescued::of(&Vec::from_iter(nodes.iter().map(|&node| all[node].clone())));
        let (restored, shell) = rescued.restore("bank");
        let (total, kept) = books(&shell);
        println!("{nodes:?}: the total is {total}, and {} transfers are lost", ids.difference(&kept).count());
        assert_eq!(rescued.report["whole"], nodes.len() >= 3, "{}", rescued.text);
        if nodes.len() < 3 {
            assert!(rescued.text.contains("is not proven intact") && rescued.text.contains("/branch:1"));
            assert!(!kept.is_empty() && (nodes.contains(&2) || !kept.is_superset(&ids)));
            continue;
        }
        assert!(total == 0 && kept.is_superset(&ids), "{nodes:?}: {}", rescued.text);
        for (call, first) in confirmed.iter().rev().take(50) {
            let again = restored.operator().post(&restored.address(0), "/v1/call", call).unwrap();
            assert_eq!(again["stamp"], first["stamp"], "a retry has run again");
        }
        shell.soon_says("find account 3", &account(3));
    }
}

/// With seven nodes, three lost disks leave some shards intact and set others back, so transfers between those are half done.
pub(crate) fn a_wrong_total_is_never_silent() {
    let (mut cluster, _) = bank(7);
    crash_under_load(&mut cluster);
    let (all, mut wrong_totals) = (directories(&cluster), 0);
    for kept in [[2, 3], [2, 6], [3, 4], [3, 5], [4, 5], [5, 6]] {
        let rescued = Rescued::of(&Vec::from_iter([0, 1, kept[0], kept[1]].map(|node| all[node].clone())));
        let (_restored, shell) = rescued.restore("bank");
        let (total, _) = books(&shell);
        assert!(total == 0 || rescued.report["whole"] == false, "the total is {total} after: {}", rescued.text);
        wrong_totals += usize::from(total != 0);
        println!("{kept:?}: the total is {total} after: {}", rescued.text);
    }
    println!("{wrong_totals} totals were wrong");
}

pub(crate) fn large_values_and_wide_counters_come_back_from_nodes_of_several_cores() {
    let environment = vec![(APPLICATION.into(), "bank".into())];
    let mut cluster = LocalCluster::start(Options { nodes: 5, cores: 3, environment, ..Options::default() }).unwrap();
    let hoard = |amount, scroll| format!(r#"call / hoard {{"amount":{amount},"scroll":{scroll}}}"#);
    let shell = Shell::of(&cluster);
    for number in 0..BRANCHES {
        shell.says(&format!(r#"call / open {{"branch":"{number}","account":"{number}"}}"#), "{}");
        shell.says(
            &format!(r#"call / transfer {{"from":"{}","to":"{}","id":{number}}}"#, account(0), account(number)),
            "{}",
        );
    }
    (1..=2).for_each(|scroll| shell.says(&hoard(i64::MAX, scroll), "{}"));
    kill_all(&mut cluster);
    let rescued = Rescued::of(&[4, 0, 2, 4].map(|node| cluster.data_directory(node)));
    assert_eq!(rescued.report["whole"], true, "{}", rescued.text);
    let (_cluster, shell) = rescued.restore("bank");
    shell.says(&hoard(-i64::MAX, 3), "{}");
    assert_eq!(shell.json("call / hoarded")["ok"], json!([i64::MAX, [1, 2, 3]]));
    assert_eq!(books(&shell), (0, (0..BRANCHES).collect()));
}

/// Stops a node for as long as it takes to copy its directory.
fn copy_of(cluster: &mut LocalCluster, node: usize) -> PathBuf {
    let copy = cluster.folder().join("old");
    cluster.kill(node);
    assert!(Command::new("cp").arg("-r").arg(cluster.data_directory(node)).arg(&copy).status().unwrap().success());
    cluster.restart(node).unwrap();
    copy
}

/// A bank whose rollback guard the rescue does not see, as on another machine.
fn bank_elsewhere(nodes: usize) -> (LocalCluster, Shell, TempDir) {
    let guard = tempfile::tempdir().unwrap();
    let (cluster, shell) = bank_with(nodes, vec![("LOOM_WITNESS_DIR".into(), guard.path().display().to_string())]);
    (cluster, shell, guard)
}

fn transfer_seven(shell: &Shell) {
    shell.says(&format!(r#"call / transfer {{"from":"{}","to":"{}","id":7}}"#, account(1), account(3)), "{}");
}

pub(crate) fn an_old_copy_is_not_whole_beside_its_nodes_damaged_disk() {
    let (mut cluster, shell, _guard) = bank_elsewhere(1);
    let (old, latest) = (copy_of(&mut cluster, 0), cluster.data_directory(0));
    transfer_seven(&shell);
    kill_all(&mut cluster);
    for directories in [[old.clone(), latest.clone()], [latest.clone(), old.clone()]] {
        let rescued = Rescued::of(&directories);
        assert_eq!(rescued.report["whole"], true, "{}", rescued.text);
        assert_eq!(books(&rescued.restore("bank").1), (0, [7].into()));
    }
    damage(&latest.join("log"), "raftlog");
    let rescued = Rescued::of(&[old, latest]);
    assert_eq!(rescued.report["whole"], false, "{}", rescued.text);
}

/// Each of two nodes has the only replica of its shard.
pub(crate) fn an_old_copy_is_exposed_by_a_subtree_that_has_moved_since() {
    let (mut cluster, shell, _guard) = bank_elsewhere(2);
    let old = copy_of(&mut cluster, 1);
    transfer_seven(&shell);
    shell.says(&format!("move /branch:1 {}", cluster.name(0)), "");
    kill_all(&mut cluster);
    let rescued = Rescued::of(&[cluster.data_directory(0), old]);
    assert_eq!(rescued.report["whole"], false, "{}", rescued.text);
    let findings = rescued.report["findings"].as_array().unwrap();
    assert!(findings.iter().any(|it| it["sort"] == "old_copy" && it["contexts"] == json!(["/branch:1"])));
    assert_eq!(books(&rescued.restore("bank").1), (-7, [7].into()));
}

/// Nothing on these disks shows that one is a copy, so the report must say on which its proof rests.
pub(crate) fn a_proof_that_rests_on_a_disk_that_is_behind_names_it() {
    let (mut cluster, shell, _guard) = bank_elsewhere(5);
    let old = copy_of(&mut cluster, 0);
    transfer_seven(&shell);
    transfer_seven(&shell);
    kill_all(&mut cluster);
    let rescued = Rescued::of(&[old.clone(), cluster.data_directory(1), cluster.data_directory(2)]);
    let assumed = rescued.report["assumed_latest"].as_array().unwrap_or_else(|| panic!("{}", rescued.text));
    assert!(assumed.contains(&json!(old)), "{}", rescued.report);
    rescued.says(&old, "is behind");
}

pub(crate) fn a_directory_that_is_given_twice_does_not_choose_the_cluster() {
    let ((mut one, _), (mut other, _)) = (bank(1), bank(1));
    [&mut one, &mut other].into_iter().for_each(kill_all);
    let twice = list(&[one.data_directory(0), one.data_directory(0).join("."), other.data_directory(0)]);
    Shell(String::new()).ends_with(1, &format!("rescue {}/world.backup {twice}", one.folder().display()), "--cluster");
}

/// Each of two nodes has the only replica of its shard. The rescue is given an old copy of one's directory.
pub(crate) fn an_old_copy_is_exposed_by_its_machine_and_what_was_deleted_since_is_left_out() {
    let guard = tempfile::tempdir().unwrap();
    let (mut cluster, shell) = bank_with(2, vec![("LOOM_WITNESS_DIR".into(), guard.path().display().to_string())]);
    shell.says(&format!("move / {}", cluster.name(0)), "");
    shell.says(&format!("move /branch:1 {}", cluster.name(1)), "");
    shell.says(&format!(r#"call / transfer {{"from":"{}","to":"{}","id":7}}"#, account(1), account(3)), "{}");
    let (old, file) = (copy_of(&mut cluster, 1), cluster.folder().join("world.backup"));
    shell.says(r#"call / close {"branch":"1"}"#, "{}");
    kill_all(&mut cluster);

    let mut rescue = Command::new(env!("CARGO_BIN_EXE_loom"));
    rescue.arg("rescue").args([&file, &cluster.data_directory(0), &old]);
    let output = rescue.env("LOOM_WITNESS_DIR", guard.path()).output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.code() == Some(4) && text.contains("/branch:1 is left out"), "{text}");

    let (_cluster, shell) = start("bank");
    shell.says(&format!("restore {}", file.display()), "Restored");
    assert_eq!(shell.json("call / books")["ok"].as_array().unwrap().len() as u64, BRANCHES - 1);
    shell.says(&format!("restore --context /branch:1 {}.left-out", file.display()), "Restored");
    assert_eq!(books(&shell), (0, [7].into()));
}

/// Flips a bit in every 512 bytes of these files.
fn damage(folder: &Path, extension: &str) {
    let files = fingerprints(&[folder.into()]).into_keys();
    for path in files.filter(|path| path.extension().is_some_and(|it| it == extension)) {
        let mut bytes = fs::read(&path).unwrap();
        bytes.iter_mut().skip(100).step_by(512).for_each(|byte| *byte ^= 1);
        fs::write(path, bytes).unwrap();
    }
}

pub(crate) fn a_foreign_running_damaged_or_missing_directory_is_named_and_the_rest_is_rescued() {
    let ((mut cluster, shell), (mut other, _)) = (bank(5), bank(1));
    shell.says(&format!(r#"call / transfer {{"from":"{}","to":"{}","id":7}}"#, account(1), account(2)), "{}");
    cluster.kill_all(&[0, 1, 2, 3]);
    other.kill(0);
    let (mut all, empty) = (directories(&cluster), tempfile::tempdir().unwrap());
    let (foreign, missing) = (other.data_directory(0), empty.path().join("missing"));
    damage(&all[3].join("log"), "raftlog");
    fs::remove_file(all[2].join("cluster-id")).unwrap();

    // A running node changes its own directory.
    let file = format!("{}/world.backup", other.folder().display());
    shell.ends_with(1, &format!("rescue {file} {}", all[4].display()), "a node is running on it");
    let (code, said) = shell.run_with(&format!("rescue {file} {}", list(&all)), &[("LOOM_RESTORE_AS_COPY", "false")]);
    assert!(code == 1 && said.contains(&format!("at {} answers", cluster.address(4))), "{said}");
    shell.says(&format!("rescue {file} {}", list(&all)), "a node is running on it");
    shell.ends_with(1, &format!("rescue {file} {}", list(&all)), "add --force");
    shell.ends_with(1, &format!("rescue {}/pages/x {}", all[0].display(), list(&all)), "is not to be changed");
    shell.ends_with(1, &format!("rescue --force {file} {} {}", all[0].display(), foreign.display()), "--cluster");

    all.truncate(4);
    all.splice(0..0, [foreign.clone(), missing.clone(), empty.path().into()]);
    let rescued = Rescued::of(&all);
    rescued.says(&foreign, "belongs to another cluster");
    rescued.says(&missing, "can't be read");
    rescued.says(empty.path(), "no node's data directory");
    rescued.says(&cluster.data_directory(3), "its log can't be read");
    assert_eq!(rescued.report["whole"], true, "{}", rescued.text);
    assert_eq!(books(&rescued.restore("bank").1), (0, [7].into()));
}

fn unpack(name: &str) -> (TempDir, Vec<PathBuf>) {
    let folder = tempfile::tempdir().unwrap();
    assert!(
        Command::new("tar").arg("-xzf").arg(old_file(name)).arg("-C").arg(folder.path()).status().unwrap().success()
    );
    let nodes = (0..5).map(|node| folder.path().join(format!("n{node}"))).filter(|path| path.exists()).collect();
    (folder, nodes)
}

pub(crate) fn directories_of_formats_4_and_5_are_rescued_with_all_that_they_held() {
    for name in ["format-4/one-node", "format-4/five-nodes", "format-5/one-node", "format-5/five-nodes"] {
        let (folder, nodes) = unpack(&format!("{name}.tar.gz"));
        let rescued = Rescued::of(&nodes);
        assert_eq!(rescued.report["whole"], true, "{name}: {}", rescued.text);
        let (cluster, shell) = rescued.restore("archive");
        let answers: Value = serde_json::from_slice(&fs::read(folder.path().join("answers.json")).unwrap()).unwrap();
        for answer in answers["calls"].as_array().unwrap() {
            let (_, again) =
                cluster.operator().request(&cluster.address(0), "/v1/call", Some(&answer["call"])).unwrap();
            let again: Value = serde_json::from_str(&again).unwrap();
            assert!(["stamp", "ok"].iter().all(|key| again[key] == answer["reply"][key]), "{answer}, but {again}");
        }
        check_archive_in(&shell);
    }
}

pub(crate) fn disks_from_before_a_salvage_undo_nothing() {
    let (folder, mut nodes) = unpack("format-5/salvaged.tar.gz");
    nodes.extend(fs::read_dir(folder.path().join("before-the-salvage")).unwrap().map(|entry| entry.unwrap().path()));
    let rescued = Rescued::of(&nodes);
    assert_eq!(rescued.report["whole"], true, "{}", rescued.text);
    let (_cluster, shell) = rescued.restore("attic");
    check_attic(&shell);
    shell.soon_says("find toy kite", "/chest:b/toy:kite");
}

pub(crate) fn a_lone_node_whose_log_is_damaged_gives_its_checkpoint_even_once_that_is_set_aside() {
    let (folder, nodes) = unpack("format-5/one-node.tar.gz");
    damage(&nodes[0].join("log"), "raftlog");
    for is_set_aside in [false, true] {
        if is_set_aside {
            let environment = vec![(APPLICATION.into(), "archive".into())];
            let data_folder = Some(folder.path().into());
            let flags = vec!["--moved-from=127.88.0.1".into()];
            let options = Options { nodes: 1, environment, data_folder, flags, ..Options::default() };
            let mut cluster = LocalCluster::start_unfounded(options).unwrap();
            kill_all(&mut cluster);
            assert!(nodes[0].join("set-aside").exists());
        }
        let rescued = Rescued::of(&nodes);
        assert_eq!(rescued.report["whole"], false);
        rescued.restore("archive").1.says("--json call /wing:a contents", "Über");
    }
}
