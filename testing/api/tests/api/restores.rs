//! The events of a restore, with states at the limits and with backups that were made by hand.

use std::time::Duration;

use loom::prelude::*;
use loom::testing::{Value as Json, json};
use loom_engine::{Layout, Standalone, TaskRemedy, TryEnding, limits};
use loom_protocol::backup::{self, Part, Vet, Vetted};
use loom_protocol::{Caller, Encoding, ErrorCode, Outcome, Path, Payload, Role, Stamp};
use serde::Serialize;
use serde::de::{DeserializeOwned, IgnoredAny};

const START_MS: u64 = 1_800_000_000_000;
const HOUR: Duration = Duration::from_secs(3600);
const ADA: &str = "/town:a/citizen:ada";

#[loom::task(concurrency = 64, timeout = "5s", backoff = "1s", deadline = "1h")]
async fn errand(_task: &Task, _input: u32) -> Result<bool, Retry> {
    Ok(true)
}

#[loom::context(version = 2)]
struct Land {
    towns: Children<Town>,
    tax: Value<u32>,
}

#[loom::context(owner = Land)]
struct Town {
    citizens: Children<Citizen>,
    stores: Map<u32, String>,
    rings: Counter,
}

#[loom::context(owner = Town, unique)]
struct Citizen {
    letters: Counter,
}

#[loom::events]
impl Land {
    #[upgrade]
    fn upgrade(&self, _from: u32) {
        self.tax.set(10);
    }

    #[event]
    fn found(&self, town: Name) {
        self.towns.create(&town);
    }

    #[event]
    fn raze_and_tell(&self, town: Name, bytes: usize) -> String {
        self.towns.delete(&town);
        "x".repeat(bytes)
    }

    #[event]
    fn raze(&self, town: Name) {
        self.towns.delete(&town);
    }

    #[event]
    fn levy(&self, tax: u32) {
        self.tax.set(tax);
    }

    #[event(read_only)]
    fn tax(&self) -> u32 {
        self.tax.get()
    }

    #[event]
    fn bear(&self, cx: &Cx<Self>, citizen: Address<Citizen>) -> bool {
        cx.create_unique(&citizen).is_some()
    }

    #[event]
    fn supply(&self, cx: &Cx<Self>, town: Address<Town>) -> bool {
        cx.owned(&town).map(|town| town.store(0, 1)).is_some()
    }

    #[event]
    fn resettle(&self, cx: &Cx<Self>, name: Name, from: Address<Town>, to: Address<Town>) {
        cx.owned(&to).unwrap().arrive(cx.owned(&from).unwrap().leave(&name, &to));
    }
}

#[loom::events]
impl Town {
    #[event]
    fn store(&self, key: u32, bytes: usize) {
        self.stores.insert(&key, "x".repeat(bytes));
    }

    #[event(read_only)]
    fn stored(&self) -> usize {
        self.stores.entries().iter().map(|(_, store)| store.len()).sum()
    }

    #[event]
    fn run_errands(&self, cx: &Cx<Self>, count: u32) {
        (0..count).for_each(|number| drop(cx.start::<errand>(number)));
    }

    #[on_finished(errand)]
    fn ran(&self, _is_done: bool) {
        self.rings.add(1);
    }

    #[event]
    fn wind(&self, cx: &Cx<Self>, count: u32) {
        (0..count).for_each(|number| cx.timer(&format!("{number:0200}")).after(Duration::from_secs(1)).ring());
    }

    #[event]
    fn ring(&self) -> i64 {
        self.rings.add(1);
        self.rings.get()
    }

    #[event]
    fn ring_at(&self, cx: &Cx, town: Address<Self>) {
        cx.send(&town).ring();
    }

    #[event]
    fn write_to(&self, cx: &Cx, town: Address<Self>, bytes: usize) {
        cx.send(&town).file("x".repeat(bytes));
    }

    #[event]
    fn file(&self, _letter: String) {}

    #[event]
    fn store_at(&self, cx: &Cx, town: Address<Self>, key: u32, bytes: usize) {
        cx.send(&town).store(key, bytes);
    }

    #[event]
    fn start_haul(&self, cx: &Cx<Self>, bytes: usize) {
        cx.start::<haul>("x".repeat(bytes));
    }

    #[on_finished(haul)]
    fn hauled(&self, _is_done: bool) {}

    #[internal]
    fn leave(&self, name: &Name, to: &Address<Self>) -> Parcel<Citizen> {
        self.citizens.detach(name, to).unwrap()
    }

    #[internal]
    fn arrive(&self, citizen: Parcel<Citizen>) {
        assert!(self.citizens.attach(citizen).is_ok());
    }
}

#[loom::events]
impl Citizen {
    #[event]
    fn read(&self) -> i64 {
        self.letters.add(1);
        self.letters.get()
    }
}

struct World {
    shards: Standalone,
    /// A backup has the retry records of its world's operator, and every world counts its calls from one.
    operator: &'static str,
}

#[derive(Serialize)]
struct Import<'a> {
    stamp: Stamp,
    parts: &'a [Part],
    restore: Json,
}

impl World {
    fn new(operator: &'static str) -> Self {
        Self { shards: Standalone::new(loom::application::<Land>(), START_MS), operator }
    }

    fn with_towns(towns: &[&str]) -> Self {
        let mut world = Self::new("founder");
        towns.iter().for_each(|town| world.run("/", "found", json!({ "town": town })));
        world
    }

    fn outcome(&mut self, to: &str, event: &str, args: impl Serialize) -> Outcome {
        let operator = Caller::new(self.operator, Role::Operator);
        self.shards.call(&operator, &to.parse().unwrap(), event, Payload::from_value(Encoding::Binary, &args).unwrap())
    }

    /// An error is the rejection's code.
    fn call<R: DeserializeOwned>(&mut self, to: &str, event: &str, args: impl Serialize) -> Result<R, String> {
        match self.outcome(to, event, args) {
            Outcome::Ok(_, result) => Ok(result.to_value().unwrap()),
            Outcome::Rejected(_, rejection) => Err(rejection.code.to_string()),
            Outcome::Error(error) => panic!("{event}: {error:?}"),
        }
    }

    #[track_caller]
    fn run(&mut self, to: &str, event: &str, args: impl Serialize) {
        let outcome = self.outcome(to, event, args);
        assert!(matches!(outcome, Outcome::Ok(..)), "{event}: {outcome:?}");
    }

    fn back_up(&mut self, root: &str) -> Vec<Part> {
        self.shards.back_up(&root.parse().unwrap()).unwrap().1.concat()
    }

    #[track_caller]
    fn import(&mut self, root: &str, parts: &[Part]) {
        for part in parts.chunks(1) {
            self.run(root, backup::IMPORT, import_of(root, part));
        }
    }
}

fn import_of<'a>(root: &str, parts: &'a [Part]) -> Import<'a> {
    let restore = json!({"id": 7, "extent": {"root": root, "without": []}});
    Import { stamp: Stamp { clock: 1000, shard: 1 }, parts, restore }
}

/// A context that exists, and has these other cells.
fn part(context: &str, cells: &[(Vec<u8>, Vec<u8>)]) -> Part {
    let mut bytes = vec![2, 0, 1, 0, 1];
    for (key, value) in cells {
        bytes.extend([sized(key), sized(value), vec![1]].concat());
    }
    Part { context: context.parse().unwrap(), exists: true, sleeps: true, cells: bytes.into() }
}

/// The same with cells as the first release stored them, once the command has read it.
fn old_part(context: &str, cells: &[(Vec<u8>, Vec<u8>)]) -> Part {
    let chunks = loom_upgrade::BackupUpgrade::new(3, START_MS).unwrap().convert(vec![part(context, cells)]);
    chunks.unwrap().concat().remove(0)
}

fn sized(bytes: &[u8]) -> Vec<u8> {
    let length = bytes.len();
    let prefix = if length < 128 { vec![length as u8] } else { vec![length as u8 | 0x80, (length >> 7) as u8] };
    [&prefix, bytes].concat()
}

fn follow_up(seq: u64, to: &str, method: &str, args: &Json) -> (Vec<u8>, Vec<u8>) {
    let key = [&[0x15], &loom_units::stable_hash(to.as_bytes()).to_be_bytes()[..], &seq.to_be_bytes()].concat();
    (key, [sized(to.as_bytes()), sized(method.as_bytes()), vec![1], sized(&rmp_serde::to_vec(args).unwrap())].concat())
}

fn bucket_of(citizen: &str) -> String {
    format!("/loom.names:{}", loom_units::stable_hash(format!("citizen:{citizen}").as_bytes()) % 256)
}

#[test]
fn a_cell_whose_key_has_not_its_kinds_shape_is_refused() {
    let mut world = World::new("restorer");
    let long_timer = [&[0, 3][..], &[b'x'; 1020]].concat();
    for key in [&[0x15][..], &[0x15; 18], &[0x41, 1], &[0, 0x30, 1], &[0x50], b"\0\x02kind", &long_timer] {
        let parts = [part("/town:a", &[(key.to_vec(), Vec::new())])];
        for event in [backup::IMPORT, "loom.restore.vet"] {
            assert_eq!(world.call::<IgnoredAny>("/", event, import_of("/", &parts)), Err("handler_failed".into()));
        }
    }
    assert_eq!(world.call::<i64>("/town:a", "ring", json!({})), Err("no_such_context".into()));
}

#[test]
fn a_part_outside_the_backups_root_is_refused() {
    let parts = [part("/town:a", &[]), part("/town:ab", &[])];
    let imported = World::new("restorer").call::<IgnoredAny>("/", backup::IMPORT, import_of("/town:a", &parts));
    assert_eq!(imported, Err("handler_failed".into()));
}

#[test]
fn a_context_at_the_limit_of_its_state_is_restored_with_its_tasks() {
    let mut world = World::with_towns(&["a"]);
    world.run("/town:a", "run_errands", json!({"count": 100}));
    let (mut key, mut bytes, mut stored) = (0, 1 << 20, 0);
    while bytes > 16 {
        match world.call::<IgnoredAny>("/town:a", "store", json!({"key": key, "bytes": bytes})) {
            Ok(_) => (key, stored) = (key + 1, stored + bytes),
            Err(_) => bytes /= 2,
        }
    }
    let mut restored = World::new("restorer");
    restored.import("/town:a", &world.back_up("/town:a"));
    assert_eq!(restored.call("/town:a", "stored", json!({})), Ok(stored));
    assert_eq!(restored.shards.parked_tasks().len(), 100);
}

#[test]
fn the_longest_value_that_an_event_can_write_is_restored() {
    let mut world = World::with_towns(&["a"]);
    let bytes = limits::EVENT_BYTES - 32;
    world.run("/town:a", "store", json!({"key": 0, "bytes": bytes}));
    world.run("/town:a", "store", json!({"key": 1, "bytes": 1000}));
    let parts = world.back_up("/town:a");
    let mut restored = World::new("restorer");
    // The value ends in the same event as the one that follows it.
    let (most, last) = parts.split_at(parts.len() - 2);
    restored.import("/town:a", most);
    restored.run("/town:a", backup::IMPORT, import_of("/town:a", last));
    assert_eq!(restored.call("/town:a", "stored", json!({})), Ok(bytes + 1000));
}

#[test]
fn a_root_that_was_only_read_is_still_empty_whatever_its_upgrade_wrote() {
    let mut world = World::with_towns(&[]);
    world.run("/", "levy", json!({"tax": 3}));
    assert_eq!(world.call::<IgnoredAny>("/", backup::CHECK, loom_engine::BACKUP_LAYOUT), Err("not_empty".into()));

    let mut restored = World::new("restorer");
    assert_eq!(restored.call("/", "tax", json!({})), Ok(10));
    restored.run("/", backup::CHECK, loom_engine::BACKUP_LAYOUT);
    restored.import("/", &world.back_up("/"));
    assert_eq!(restored.call("/", "tax", json!({})), Ok(3));
    assert_eq!(restored.call::<IgnoredAny>("/", backup::CHECK, loom_engine::BACKUP_LAYOUT), Err("not_empty".into()));
}

#[test]
fn a_restored_task_replaces_the_orphan_that_its_deletion_left() {
    let mut world = World::with_towns(&["a"]);
    world.run("/town:a", "run_errands", json!({"count": 1}));
    let parts = world.back_up("/town:a");
    world.run("/", "raze", json!({"town": "a"}));
    world.import("/town:a", &parts);
    let [task] = &world.shards.parked_tasks()[..] else { panic!("one task is parked") };
    world.shards.remedy_task(&task.id, TaskRemedy::Discard);
    assert!(world.shards.parked_tasks().is_empty());
}

#[test]
fn the_counts_of_callers_tasks_are_restored_and_go_as_the_tasks_end() {
    let has_count = |parts: &[Part]| parts.iter().any(|part| part.cells.windows(3).any(|it| it == [10, 0, 0x32]));
    let mut old = World::with_towns(&["a"]);
    old.run("/town:a", "run_errands", json!({"count": 2}));
    // A backup from before tasks had callers has neither those nor their counts.
    let older = [([&[0, 0x30][..], &[1; 16]].concat(), vec![1, b'k', 0, 0, 0, 0]), (vec![0, 0x31], vec![1])];
    for (parts, tasks) in [(old.back_up("/town:a"), 2), (vec![old_part("/town:a", &older)], 1)] {
        let mut new = World::new("restorer");
        new.import("/town:a", &parts);
        new.run("/", backup::WAKE, ["/town:a"]);
        assert_eq!(new.shards.parked_tasks().len(), tasks);
        for task in new.shards.parked_tasks() {
            assert_eq!(has_count(&new.back_up("/town:a")), tasks == 2);
            new.shards.remedy_task(&task.id, TaskRemedy::Discard);
        }
        assert!(new.shards.parked_tasks().is_empty() && !has_count(&new.back_up("/town:a")));
    }
}

#[test]
fn a_callers_share_of_dead_letters_is_restored_with_them() {
    let post = |world: &mut World, bytes: usize| {
        world.call::<IgnoredAny>("/town:a", "write_to", json!({"town": "/town:nowhere", "bytes": bytes})).map(drop)
    };
    let mut old = World::with_towns(&["a"]);
    (0..4).for_each(|_| post(&mut old, 4 << 20).unwrap());
    let parts = old.back_up("/town:a");

    let mut new = World::new("restorer");
    new.import("/town:a", &parts);
    new.run("/", backup::WAKE, ["/town:a"]);
    // A world numbers its calls itself, and the founder's must come after those in the backup.
    (0..10).for_each(|_| new.run("/", "tax", json!({})));
    new.operator = "founder";
    assert_eq!(post(&mut new, 1), Err("handler_failed".into()));
    new.operator = "another";
    post(&mut new, 64 << 10).unwrap();
    post(&mut new, 1).unwrap_err();
    assert_eq!(new.shards.dead_letters().len(), 5);
}

#[test]
fn one_event_wakes_only_so_many_timers() {
    let towns = ["a", "b", "c", "d"];
    let mut world = World::with_towns(&towns);
    let mut asleep = Vec::from_iter(towns.map(|town| format!("/town:{town}")));
    asleep.iter().for_each(|town| world.run(town, "wind", json!({"count": 2000})));
    let mut restored = World::new("restorer");
    restored.import("/", &world.back_up("/"));
    restored.shards.advance(Duration::from_secs(2));
    while !asleep.is_empty() {
        let left: Vec<usize> = restored.call("/", backup::WAKE, &asleep).unwrap();
        assert_eq!(left, Vec::from_iter(1..asleep.len()));
        assert_eq!(restored.call(&asleep.remove(0), "ring", json!({})), Ok(2001));
    }
}

#[test]
fn a_forwarding_address_ages_only_once_its_restore_has_ended() {
    let mut world = World::with_towns(&["a", "b"]);
    world.run("/", "bear", json!({ "citizen": ADA }));
    world.run("/", "resettle", json!({"name": "ada", "from": "/town:a", "to": "/town:b"}));
    let mut parts = world.back_up("/");
    parts.iter_mut().for_each(|part| part.sleeps = part.context.as_str() == ADA);

    let mut restored = World::new("restorer");
    let is_forwarded_after = |restored: &mut World, minutes| {
        for _ in 0..minutes {
            restored.shards.advance(HOUR / 60);
            restored.run("/town:b", "ring", json!({}));
        }
        matches!(restored.outcome(ADA, "read", json!({})), Outcome::Rejected(_, why) if why.moved_to.is_some())
    };
    restored.import("/", &parts);
    assert!(is_forwarded_after(&mut restored, 60));
    restored.run("/", backup::WAKE, [ADA]);
    assert!(is_forwarded_after(&mut restored, 9));
    assert!(!is_forwarded_after(&mut restored, 60));

    let vetted: Json = World::new("restorer").call("/", "loom.restore.vet", import_of("/", &parts)).unwrap();
    assert_eq!(vetted["forwarding"], json!([ADA]));
}

#[test]
fn a_subtree_replays_no_change_of_a_name_and_sends_by_name_only_within_itself() {
    let mut world = World::with_towns(&["b"]);
    let eve = "/town:b/citizen:eve";
    world.run("/", "bear", json!({ "citizen": eve }));
    let letter = |seq, to| follow_up(seq, &format!("{}/citizen:{to}", bucket_of(to)), "read", &json!({}));
    let relisting = follow_up(4, &bucket_of("bob"), "loom.relist", &json!({"from": "/town:a/citizen:bob", "to": null}));
    let town = old_part("/town:a", &[letter(1, "ada"), letter(2, "eve"), letter(3, "nobody"), relisting]);
    world.run("/", backup::ENLIST, json!({ "path": ADA }));
    world.import("/town:a", &[town, part(ADA, &[])]);
    world.run("/", backup::WAKE, ["/town:a", ADA]);
    world.shards.advance(Duration::from_secs(5));

    assert_eq!(world.call("/", "bear", json!({"citizen": "/town:b/citizen:bob"})), Ok(true));
    assert_eq!([ADA, eve].map(|citizen| world.call(citizen, "read", json!({}))), [Ok(2), Ok(1)]);
    let kept = Vec::from_iter(world.shards.dead_letters().into_iter().map(|it| (it.id.number, it.rejection.code)));
    assert_eq!(kept, [(2, "restored".into()), (3, "restored".into())]);
}

#[test]
fn a_restore_takes_over_a_name_that_it_has_reserved_and_no_other() {
    let mut world = World::with_towns(&["a", "b"]);
    let enlist = |world: &mut World, path: &str, step: &str| {
        let path: Path = path.parse().unwrap();
        world.call::<IgnoredAny>("/", backup::ENLIST, json!({"path": path, "step": step})).map(drop)
    };
    // To the directory, this is how a context looks whose deletion has yet to reach it.
    world.run("/", "bear", json!({ "citizen": ADA }));
    assert_eq!(enlist(&mut world, ADA, "reserve"), Err("unsettled".into()));
    assert_eq!(enlist(&mut world, ADA, "release"), Ok(()));
    assert_eq!(enlist(&mut world, "/town:b/citizen:ada", "check"), Err("name_taken".into()));

    let bob = "/town:a/citizen:bob";
    for step in ["check", "reserve", "reserve", "release"] {
        assert_eq!(enlist(&mut world, bob, step), Ok(()));
    }
    let bob = "/town:b/citizen:bob";
    for step in ["reserve", "confirm", "release"] {
        assert_eq!(enlist(&mut world, bob, step), Ok(()));
    }
    assert_eq!(enlist(&mut world, bob, "check"), Err("unsettled".into()));
}

/// The sender's shard was cut before it learnt an outcome, and the receiver's after that had been acknowledged.
#[test]
fn a_follow_up_that_was_applied_before_its_backup_is_not_applied_again_however_long_the_restore_takes() {
    let mut world = World::with_towns(&["a", "b"]);
    world.run("/town:a", "ring_at", json!({"town": "/town:b"}));
    let mut parts = world.back_up("/");
    parts.retain(|part| part.context.as_str() != "/town:a");
    parts.push(old_part("/town:a", &[follow_up(1, "/town:b", "ring", &json!({}))]));

    let mut restored = World::new("restorer");
    let play = |restored: &mut World, minutes| {
        for _ in 0..minutes {
            restored.shards.advance(HOUR / 60);
            restored.run("/", "tax", json!({}));
        }
    };
    play(&mut restored, 60);
    restored.import("/", &parts);
    play(&mut restored, 60);
    restored.run("/", backup::WAKE, ["/town:a"]);
    restored.shards.advance(Duration::from_secs(5));
    assert_eq!(restored.call("/town:b", "ring", json!({})), Ok(2));
}

#[test]
fn an_owner_that_has_left_during_a_restore_is_not_created_again() {
    let mut world = World::with_towns(&["a", "b"]);
    world.run("/", "bear", json!({ "citizen": ADA }));
    let bag = format!("{ADA}/bag:main");
    world.run(ADA, backup::REJOIN, &bag);
    world.run("/", "resettle", json!({"name": "ada", "from": "/town:a", "to": "/town:b"}));
    assert_eq!(world.call::<IgnoredAny>(ADA, backup::REJOIN, &bag), Err("no_such_context".into()));
    assert_eq!(world.call::<i64>(ADA, "read", json!({})), Err("no_such_context".into()));
}

#[test]
fn an_owner_is_created_together_with_its_unique_name_or_not_at_all() {
    let scattered = (0..8).map(|seed| Layout::Scattered { shards: 2, seed });
    for layout in [Layout::Together, Layout::Apart].into_iter().chain(scattered) {
        let shards = Standalone::with_layout(loom::application::<Land>(), START_MS, layout);
        let mut world = World { shards, operator: "restorer" };
        let run = |run: u32| json!({"id": 7, "extent": {"root": format!("{ADA}/bag:main"), "without": []}, "run": run});
        let create = |world: &mut World, by: Json| {
            let outcome =
                world.call::<IgnoredAny>("/", backup::ENLIST, json!({"path": ADA, "step": "create", "by": by}));
            assert_eq!(world.call(ADA, backup::PROBE, ()), Ok(outcome.is_ok()), "{layout:?}");
            outcome.map(drop)
        };
        let namesake = json!({"citizen": "/town:b/citizen:ada"});
        world.run("/", "found", json!({"town": "b"}));
        assert_eq!(world.call("/", "bear", &namesake), Ok(true));
        assert_eq!(create(&mut world, run(0)), Err("name_taken".into()));
        world.run("/", "raze", json!({"town": "b"}));

        world.run(ADA, backup::SUPERSEDE, run(1));
        assert_eq!(create(&mut world, run(0)), Err("superseded".into()));
        let outer = json!({"id": 8, "extent": {"root": ADA, "without": []}});
        world.run(ADA, backup::NOTE, json!({"backup": "b", "restore": outer, "stage": "checking"}));
        assert_eq!(create(&mut world, run(1)), Err("not_empty".into()));
        world.run(ADA, backup::NOTE, ());
        world.run("/", backup::ENLIST, json!({"path": ADA, "step": "check"}));

        for letters in 1..=2 {
            assert_eq!(create(&mut world, run(1)), Ok(()));
            assert_eq!(world.call(ADA, "read", json!({})), Ok(letters));
        }
        world.run("/", backup::ENLIST, json!({"path": ADA, "step": "release", "by": run(1)}));
        world.run("/", "found", json!({"town": "b"}));
        assert_eq!(world.call("/", "bear", &namesake), Ok(false));
    }
}

#[test]
fn a_restore_in_place_that_was_interrupted_after_any_part_can_be_resumed() {
    for loaded in 1.. {
        let mut world = World::with_towns(&["a"]);
        world.run("/", "bear", json!({ "citizen": ADA }));
        world.run("/town:a", "store", json!({"key": 0, "bytes": 300_000}));
        let mut parts = world.back_up("/town:a");
        parts.iter_mut().for_each(|part| part.sleeps = part.exists);
        let Some(first) = parts.get(..loaded) else { return assert!(loaded > 3, "the long value is split") };
        world.run("/", "raze", json!({"town": "a"}));
        world.import("/town:a", first);
        // It would be overwritten.
        let stored = world.outcome("/town:a", "store", json!({"key": 0, "bytes": 1}));
        assert!(matches!(stored, Outcome::Error(error) if error.code == ErrorCode::Unavailable));

        let (mut continued, Import { stamp, restore, .. }) = (Vec::new(), import_of("/town:a", &[]));
        for part in &parts {
            let restore = serde_json::from_value(restore.clone()).unwrap();
            let vet = Vet { stamp, parts: vec![part.clone()], restore, continued, resumes: true };
            continued = world.call::<Vetted>("/town:a", backup::VET, vet).unwrap().unfinished;
        }
        world.import("/town:a", &parts);
        world.run("/", backup::ADOPT, "/town:a");
        world.run("/", backup::WAKE, [ADA, "/town:a"]);
        assert_eq!(world.call("/town:a", "stored", json!({})), Ok(300_000));
        assert_eq!(world.call(ADA, "read", json!({})), Ok(1));
        let bytes: usize = world.back_up("/town:a").iter().map(|part| part.cells.len()).sum();
        assert!(bytes < 310_000, "the start of the long value has gone into another cell");
    }
}

/// The first command was only paused, or one of its calls was late.
#[test]
fn a_run_of_a_restore_changes_nothing_once_another_has_resumed_it() {
    let mut world = World::with_towns(&["a"]);
    world.run("/town:a", "store", json!({"key": 0, "bytes": 300_000}));
    let mut parts = world.back_up("/town:a");
    parts.iter_mut().for_each(|part| part.sleeps = part.exists);
    world.run("/", "raze", json!({"town": "a"}));
    let Import { stamp, restore: first, .. } = import_of("/town:a", &[]);
    let progress = |restore: &Json, stage| json!({"backup": "b", "restore": restore, "stage": stage});
    world.run("/town:a", backup::NOTE, progress(&first, "loading"));
    world.import("/town:a", &parts[..2]);

    let mut second = first.clone();
    second["run"] = 1.into();
    let mut continued = Vec::new();
    for part in &parts {
        let restore = serde_json::from_value(second.clone()).unwrap();
        let vet = Vet { stamp, parts: vec![part.clone()], restore, continued, resumes: true };
        continued = world.call::<Vetted>("/town:a", backup::VET, vet).unwrap().unfinished;
    }
    for parts in parts.chunks(1) {
        world.run("/town:a", backup::IMPORT, Import { stamp, parts, restore: second.clone() });
    }
    world.run("/", backup::ADOPT, "/town:a");
    world.run("/", backup::WAKE, ["/town:a"]);
    world.run("/town:a", backup::NOTE, ());
    world.run("/town:a", "store", json!({"key": 0, "bytes": 5}));

    let late =
        parts[2..].chunks(1).map(|part| world.call::<IgnoredAny>("/", backup::IMPORT, import_of("/town:a", part)));
    let late = Vec::from_iter(late.map(Result::err));
    assert_eq!(world.call("/town:a", "stored", json!({})), Ok(5));
    assert!(late.iter().all(|code| code.as_deref() == Some("superseded")), "{late:?}");
    let noted = world.call::<IgnoredAny>("/town:a", backup::NOTE, progress(&first, "listing"));
    assert_eq!(noted, Err("superseded".into()));
}

#[test]
fn a_restore_notes_no_further_stage_once_it_is_resumed_and_none_over_that_of_another() {
    let mut world = World::new("restorer");
    let progress = |id, run, stage| {
        let restore = json!({"id": id, "run": run, "extent": {"root": "/town:a", "without": []}});
        json!({"backup": "b", "restore": restore, "stage": stage})
    };
    world.run("/town:a", backup::NOTE, progress(7, 0, "loading"));
    assert!(world.call::<IgnoredAny>("/town:a", backup::NOTE, progress(8, 0, "loading")).is_err());
    for run in [1, 2] {
        let mut resumed = progress(7, run, "loading");
        (resumed["is_in_place"], resumed["premises"]) = (json!(false), json!(null));
        assert_eq!(world.call("/town:a", "loom.restore.resume", ()), Ok(resumed));
        assert!(world.call::<IgnoredAny>("/town:a", backup::NOTE, progress(7, run - 1, "waking")).is_err());
    }
    world.run("/town:a", backup::NOTE, progress(7, 2, "listing"));
}

/// What is stored at `/town:a` after a command has vetted a backup of `root`, has been paused while another restored it and
/// an event stored 5 bytes, and has gone on as far as it may.
fn stored_after_a_paused_restore(root: &str) -> Result<usize, String> {
    let mut old = World::with_towns(&["a"]);
    old.run("/town:a", "store", json!({"key": 0, "bytes": 300}));
    let (parts, mut world) = (old.back_up(root), World::new("restorer"));
    let Import { stamp, restore, .. } = import_of(root, &[]);
    let vet = Vet {
        stamp,
        parts: parts.clone(),
        restore: serde_json::from_value(restore.clone()).unwrap(),
        continued: Vec::new(),
        resumes: false,
    };
    world.call::<Vetted>(root, backup::VET, vet).unwrap();

    world.import(root, &parts);
    world.run("/", backup::ADOPT, "/town:a");
    world.run("/", backup::WAKE, ["/town:a"]);
    world.run("/town:a", "store", json!({"key": 0, "bytes": 5}));

    let progress = json!({"backup": "b", "restore": restore, "stage": "loading"});
    if world.call::<IgnoredAny>(root, backup::NOTE, progress).is_ok() {
        world.import(root, &parts);
    }
    world.call("/town:a", "stored", json!({}))
}

#[test]
fn a_restore_does_not_begin_if_its_subtree_has_come_to_exist_since_the_vetting() {
    assert_eq!(stored_after_a_paused_restore("/town:a"), Ok(5));
}

#[test]
fn a_restore_of_the_root_does_not_begin_over_what_was_stored_since_the_vetting() {
    assert_eq!(stored_after_a_paused_restore("/"), Ok(5));
}

#[test]
fn a_follow_up_that_reaches_a_context_halfway_through_its_restore_is_not_lost() {
    let mut world = World::with_towns(&["a", "b"]);
    world.run("/town:a", "store", json!({"key": 0, "bytes": 300_000}));
    let mut parts = world.back_up("/town:a");
    parts.iter_mut().for_each(|part| part.sleeps = part.exists);
    world.run("/", "raze", json!({"town": "a"}));
    let (first, rest) = parts.split_at(1);
    world.import("/town:a", first);
    world.run("/town:b", "store_at", json!({"town": "/town:a", "key": 0, "bytes": 1}));
    world.import("/town:a", rest);
    world.run("/", backup::ADOPT, "/town:a");
    world.run("/", backup::WAKE, ["/town:a"]);
    world.shards.advance(Duration::from_secs(5));
    assert_eq!(world.call("/town:a", "stored", json!({})), Ok(1));
}

#[test]
fn no_owner_reaches_a_context_halfway_through_its_restore() {
    let mut world = World::with_towns(&["a"]);
    world.run("/town:a", "store", json!({"key": 0, "bytes": 300_000}));
    let mut parts = world.back_up("/town:a");
    parts.iter_mut().for_each(|part| part.sleeps = part.exists);
    let (first, rest) = parts.split_at(1);
    let events =
        [("found", json!({"town": "a"})), ("supply", json!({"town": "/town:a"})), ("bear", json!({ "citizen": ADA }))];
    for layout in [Layout::Together, Layout::Apart] {
        for (event, args) in &events {
            let shards = Standalone::with_layout(loom::application::<Land>(), START_MS, layout);
            let mut world = World { shards, operator: "restorer" };
            let import = |world: &mut World, parts: &[Part]| {
                parts.chunks(1).for_each(|part| world.run("/town:a", backup::IMPORT, import_of("/town:a", part)));
            };
            import(&mut world, first);
            let outcome = world.outcome("/", event, args);
            let is_held = matches!(&outcome, Outcome::Error(error) if error.code == ErrorCode::Unavailable);
            assert!(is_held, "{event} in {layout:?}: {outcome:?}");
            import(&mut world, rest);
            world.run("/", backup::ADOPT, "/town:a");
            world.run("/town:a", backup::WAKE, ["/town:a"]);
            assert_eq!(world.call("/town:a", "stored", json!({})), Ok(300_000));
            world.run("/", event, args);
        }
    }
}

#[test]
fn a_tasks_result_waits_while_its_context_is_closed_and_arrives_afterwards() {
    let mut old = World::with_towns(&["a"]);
    old.run("/town:a", "run_errands", json!({"count": 1}));
    let mut parts = old.back_up("/town:a");
    parts.iter_mut().for_each(|part| part.sleeps = part.exists);
    let mut world = World::new("restorer");
    world.import("/town:a", &parts);
    let task = world.shards.parked_tasks().remove(0).id;
    world.shards.remedy_task(&task, TaskRemedy::Retry);
    let succeed = |world: &mut World| {
        for id in Vec::from_iter(world.shards.tries().iter().map(|it| it.id.clone())) {
            world.shards.end_try(&id, TryEnding::Finished(rmp_serde::to_vec(&true).unwrap()));
        }
        world.shards.advance(HOUR / 60);
    };
    let rings = |world: &mut World| world.call::<i64>("/town:a", "ring", json!({}));
    (0..3).for_each(|_| succeed(&mut world));
    // A resumed restore loads all again.
    world.import("/town:a", &parts[..1]);
    world.run("/", backup::ADOPT, "/town:a");
    world.run("/town:a", backup::WAKE, ["/town:a"]);
    for task in world.shards.parked_tasks() {
        world.shards.remedy_task(&task.id, TaskRemedy::Retry);
    }
    (0..3).for_each(|_| succeed(&mut world));
    assert_eq!(rings(&mut world), Ok(2));
    assert!(world.shards.parked_tasks().is_empty() && world.shards.tries().is_empty());
}

#[loom::context(version = 2)]
struct Belfry {
    has_rung: Value<bool>,
    motto: Value<u32>,
}

#[loom::events]
impl Belfry {
    #[upgrade]
    fn upgrade(&self, cx: &Cx<Self>, _from: u32) {
        cx.timer("bell").after(Duration::from_secs(1)).ring();
    }

    #[event]
    fn ring(&self) {
        self.has_rung.set(true);
    }

    #[event]
    fn hush(&self, cx: &Cx<Self>) {
        cx.timer("bell").cancel();
        self.motto.set(1);
    }

    #[event(read_only)]
    fn has_rung(&self) -> bool {
        self.has_rung.get()
    }
}

#[test]
fn a_timer_of_the_empty_root_adds_nothing_to_what_is_restored() {
    check_that_no_bell_rings_in_a_restore_without(&["town"]);
}

#[test]
fn a_timer_of_the_empty_root_adds_nothing_to_a_whole_restored_world() {
    check_that_no_bell_rings_in_a_restore_without(&[]);
}

fn check_that_no_bell_rings_in_a_restore_without(kinds: &[&str]) {
    let world = |operator| World { shards: Standalone::new(loom::application::<Belfry>(), START_MS), operator };
    let (mut old, mut new) = (world("founder"), world("restorer"));
    old.run("/", "hush", json!({}));
    let parts = old.back_up("/");
    assert_eq!(new.call("/", "has_rung", json!({})), Ok(false));

    let restore = json!({"id": 7, "extent": {"root": "/", "without": kinds}});
    new.run("/", backup::NOTE, json!({"backup": "b", "restore": restore, "stage": "loading"}));
    new.shards.advance(Duration::from_secs(5));
    new.run("/", backup::IMPORT, Import { restore, ..import_of("/", &parts) });
    new.run("/", backup::NOTE, ());
    new.run("/", backup::WAKE, ["/"]);
    new.shards.advance(HOUR / 60);
    assert_eq!(new.call("/", "has_rung", json!({})), Ok(false));
}

#[test]
fn no_view_shows_a_restored_subtree_before_its_owner_lists_it() {
    let mut world = World::with_towns(&["a"]);
    let mut parts = world.back_up("/town:a");
    parts.iter_mut().for_each(|part| part.sleeps = part.exists);
    world.run("/", "raze", json!({"town": "a"}));
    world.import("/town:a", &parts);
    let server = Caller::new("server", Role::Server);
    let view = world.shards.view(&server, &"/town:a".parse().unwrap(), true);
    assert!(view.is_err(), "a context that no owner has is shown as {view:?}");
    world.run("/", backup::ADOPT, "/town:a");
    world.run("/", backup::WAKE, ["/town:a"]);
    world.shards.view(&server, &"/town:a".parse().unwrap(), true).unwrap();
}

#[test]
fn a_garbled_retry_record_is_found_before_anything_is_written() {
    let mut world = World::new("restorer");
    let parts = [part("/town:a", &[(b"\x10garbled".to_vec(), vec![0xff])])];
    let vetted = world.call::<IgnoredAny>("/", backup::VET, import_of("/", &parts));
    assert!(world.call::<IgnoredAny>("/", backup::IMPORT, import_of("/", &parts)).is_err());
    assert!(vetted.is_err(), "only the import finds it");
}

#[test]
fn a_garbled_retry_record_that_is_split_between_parts_is_found_before_anything_is_written() {
    let mut world = World::new("restorer");
    let stretch = |is_last: bool| [sized(b"\x10garbled"), sized(&[0xff]), vec![is_last.into()]].concat();
    let start = part("/town:a", &[]);
    let rest = Part { exists: false, cells: stretch(true).into(), ..start.clone() };
    let parts = [Part { cells: [start.cells.to_vec(), stretch(false)].concat().into(), ..start }, rest];
    let mut vetted = Ok(Vec::new());
    for part in &parts {
        let Ok(continued) = vetted else { break };
        let (stamp, restore) = Default::default();
        let vet = Vet { stamp, parts: vec![part.clone()], restore, continued, resumes: false };
        vetted = world.call::<Vetted>("/", backup::VET, vet).map(|vetted| vetted.unfinished);
    }
    world.import("/", &parts[..1]);
    assert!(world.call::<IgnoredAny>("/", backup::IMPORT, import_of("/", &parts[1..])).is_err());
    assert!(vetted.is_err(), "restore-3: only the import finds it");
}

#[test]
fn a_long_retry_record_that_lacks_a_stretch_is_found_though_it_is_sound_with_all() {
    // A record in a cell of its own, whose header says that 400 bytes follow.
    let key = [&b"\x10..s\xfbc\xff"[..], &1_u64.to_be_bytes()].concat();
    let record = [&[1, 1, 1, 3, 1][..], &(400_u16 << 2 | 2).to_le_bytes(), &[0; 400]].concat();
    let stretch = |bytes: &[u8], is_last: bool| {
        let cells = [sized(&key), sized(bytes), vec![is_last.into()]].concat();
        Part { exists: false, cells: cells.into(), ..part("/town:a", &[]) }
    };
    let (start, end) = (stretch(&record[..6], false), stretch(&record[200..], true));
    for (middle, is_sound) in [(&record[6..200], true), (&record[6..199], false)] {
        let parts = [start.clone(), stretch(middle, false), end.clone()];
        let mut world = World::new("restorer");
        let vetted = parts.iter().try_fold(Vec::new(), |continued, part| {
            let (stamp, restore) = Default::default();
            let vet = Vet { stamp, parts: vec![part.clone()], restore, continued, resumes: false };
            world.call::<Vetted>("/", backup::VET, vet).map(|vetted| vetted.unfinished)
        });
        let imported = world.call::<IgnoredAny>("/", backup::IMPORT, import_of("/", &parts));
        assert_eq!([vetted.is_ok(), imported.is_ok()], [is_sound; 2]);
    }
}

/// A backup has a part for each page, so one chunk may have the end of a long value and then its context's records.
#[test]
fn a_sound_record_is_not_taken_for_the_rest_of_a_long_value_that_has_ended() {
    let stretch = |key: &[u8], bytes: &[u8], is_last: bool| {
        let cells = [sized(key), sized(bytes), vec![is_last.into()]].concat();
        Part { exists: false, cells: cells.into(), ..part("/town:a", &[]) }
    };
    let key = |number: u64| [&b"\x10..s\xfbc\xff"[..], &number.to_be_bytes()].concat();
    let record = [&[1, 1, 1, 3, 1][..], &(400_u16 << 2 | 2).to_le_bytes(), &[0; 400]].concat();
    let short = stretch(&key(2), &[1, 1, 1, 5, 1, 3, 0], true);
    let (start, end) = (stretch(&key(1), &record[..200], false), stretch(&key(1), &record[200..], true));
    for chunks in [vec![vec![start.clone()], vec![end.clone(), short.clone()]], vec![vec![start, end, short]]] {
        let mut world = World::new("restorer");
        let vetted = chunks.iter().try_fold(Vec::new(), |continued, parts| {
            let (stamp, restore) = Default::default();
            let vet = Vet { stamp, parts: parts.clone(), restore, continued, resumes: false };
            world.call::<Vetted>("/", backup::VET, vet).map(|vetted| vetted.unfinished)
        });
        assert!(world.call::<IgnoredAny>("/", backup::IMPORT, import_of("/", &chunks.concat())).is_ok());
        assert!(vetted.unwrap().is_empty());
    }
}

/// An owner's part of expired dates comes from another shard, so it may lie anywhere among those of a subtree.
#[test]
fn a_long_value_is_whole_wherever_expired_dates_lie_among_its_parts() {
    let mut old = World::with_towns(&["a"]);
    old.run("/town:a", "store", json!({"key": 1, "bytes": 400_000}));
    let parts = old.back_up("/town:a");
    for place in 0..parts.len() {
        let (mut parts, mut world) = (parts.clone(), World::new("restorer"));
        parts.insert(place, loom_engine::part_that_expires(&"/town:a".parse().unwrap(), 1));
        world.run("/town:a", backup::VET, import_of("/town:a", &parts));
        world.import("/town:a", &parts);
        assert_eq!(world.call("/town:a", "stored", json!({})), Ok(400_000), "at {place}");
    }
}

#[test]
fn the_start_of_a_long_value_is_never_joined_to_another_cell() {
    let start = [sized(&[0, 0x80, 1, 1]), sized(b"start"), vec![0]].concat();
    let other = part("/town:a", &[]);
    let parts = [Part { exists: false, cells: start.into(), ..other.clone() }, other];
    for event in [backup::VET, backup::IMPORT] {
        let outcome = World::new("restorer").call::<IgnoredAny>("/", event, import_of("/", &parts));
        assert_eq!(outcome, Err("handler_failed".into()), "{event}");
    }
}

#[loom::context(version = 2)]
struct Realm {
    keeps: Children<Keep>,
}

#[loom::context(owner = Realm)]
struct Keep {}

#[loom::events]
impl Realm {
    #[upgrade]
    fn upgrade(&self, _from: u32) {
        self.keeps.create(&loom::name!("first"));
    }

    #[event(read_only)]
    fn keeps(&self) -> usize {
        self.keeps.names().len()
    }
}

#[loom::events]
impl Keep {}

#[test]
#[should_panic(expected = "K57")]
fn a_root_that_was_only_read_is_still_empty_though_its_upgrade_creates_children() {
    let mut world = World { shards: Standalone::new(loom::application::<Realm>(), START_MS), operator: "restorer" };
    assert!(world.call::<IgnoredAny>("/", backup::CHECK, loom_engine::BACKUP_LAYOUT).is_ok());
    assert_eq!(world.call("/", "keeps", json!({})), Ok(1));
    let checked = world.call::<IgnoredAny>("/", backup::CHECK, loom_engine::BACKUP_LAYOUT);
    assert!(checked.is_ok(), "K57: {checked:?}");
}

#[loom::task(concurrency = 1, timeout = "5s", backoff = "1s", deadline = "1h")]
async fn haul(_task: &Task, _load: String) -> Result<bool, Retry> {
    Ok(true)
}

#[test]
fn a_context_that_is_full_of_tasks_can_be_deleted() {
    let mut world = World::with_towns(&["a"]);
    let mut bytes = 1_000_000;
    while bytes > 16 {
        if world.call::<IgnoredAny>("/town:a", "start_haul", json!({ "bytes": bytes })).is_err() {
            bytes /= 2;
        }
    }
    let razed = world.call::<IgnoredAny>("/", "raze", json!({"town": "a"}));
    assert!(razed.is_ok(), "{razed:?}");
    assert!(world.shards.parked_tasks().len() >= 128 && world.shards.tries().is_empty());
}

/// The tasks, the handler's own writes and the result share one log entry, which must fit a packet.
#[test]
fn the_tasks_that_an_event_parks_leave_less_room_for_its_result() {
    let mut world = World::with_towns(&["a"]);
    for _ in 0..90 {
        world.call::<IgnoredAny>("/town:a", "start_haul", json!({"bytes": 1_000_000})).unwrap();
    }
    let mut raze = |bytes: usize| world.outcome("/", "raze_and_tell", json!({"town": "a", "bytes": bytes}));
    assert!(matches!(raze(63 << 20), Outcome::Rejected(_, why) if why.message.contains("DELETED_TASK_BYTES")));
    assert!(matches!(raze(1 << 20), Outcome::Ok(..)));
    assert_eq!(world.shards.parked_tasks().len(), 90);
}

#[test]
fn a_part_with_a_record_that_cannot_be_read_is_refused() {
    let keys = [
        vec![0, 3, b't'],
        vec![0, 0x10],
        [&[0, 0x30][..], &[1; 16]].concat(),
        vec![0x15; 17],
        vec![0x17],
        vec![0x41; 9],
        vec![0x48; 9],
    ];
    for key in keys {
        let (mut world, parts) = (World::new("restorer"), [part("/town:a", &[(key.clone(), vec![1, 0xff])])]);
        for event in [backup::VET, backup::IMPORT] {
            let outcome = world.call::<IgnoredAny>("/", event, import_of("/town:a", &parts));
            assert_eq!(outcome, Err("handler_failed".into()), "{event} of {key:?}");
        }
    }
}
