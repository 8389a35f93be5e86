//! Rescues of a world that has lost too many disks. Such a run has lost events, so the checks of `finish` don't apply.

use std::collections::{BTreeMap, BTreeSet};

use loom_engine::Standalone;
use loom_protocol::backup::{self, Enlist, EnlistStep, Import, Progress, Restore, Step};
use loom_protocol::{Caller, Encoding, Outcome, Path, Payload, Role};
use loom_rescue::{Rescue, Sort};
use loom_sim::{Harm, Rescued, Shape, Simulation, Violation, node_name};
use loom_units::{Random, ShardId};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::belfry::Belfry;
use crate::stage::*;

mod keep {
    use std::time::Duration;

    use loom::prelude::*;

    #[loom::refusal]
    enum Refusal {
        /// It is not there, or something is in its way.
        No,
    }

    #[loom::context]
    pub(super) struct Town {
        towers: Children<Tower>,
    }

    #[loom::context(owner = Town)]
    struct Tower {
        floors: Children<Floor>,
        /// The ids of the letters that have come, as often as they have.
        letters: Value<Vec<u64>>,
    }

    #[loom::context(owner = Tower)]
    struct Floor {
        tenants: Children<Tenant>,
    }

    #[loom::context(owner = Floor, unique)]
    struct Tenant {
        gold: Counter,
        marks: Value<Vec<u64>>,
        rung: Value<Vec<u64>>,
    }

    #[loom::data]
    struct Entry {
        path: String,
        gold: i64,
        marks: Vec<u64>,
        echoes: Vec<u64>,
    }

    fn entry(cx: &Cx<impl loom::Context>, gold: i64, marks: Vec<u64>, echoes: Vec<u64>) -> Entry {
        Entry { path: cx.address().to_string(), gold, marks, echoes }
    }

    #[loom::events]
    impl Town {
        #[event]
        fn build(&self, tower: Name) {
            self.towers.get_or_create(&tower).add("1".parse().unwrap());
        }

        #[event]
        fn raze(&self, tower: Name) {
            self.towers.delete(&tower);
        }

        #[event]
        fn house(&self, cx: &Cx<Self>, tenant: Address<Tenant>) -> bool {
            cx.create_unique(&tenant).is_some()
        }

        #[event(home = from)]
        fn pay(cx: &Cx<Self>, from: Address<Tenant>, to: Address<Tenant>, id: u64) -> Result<(), Refusal> {
            cx.owned(&from).ok_or(Refusal::No)?.book(-1, id);
            cx.owned(&to).ok_or(Refusal::No)?.book(1, id + 1);
            Ok(())
        }

        #[event(home = from)]
        fn rehouse(cx: &Cx<Self>, from: Address<Floor>, tenant: Name, to: Address<Floor>) -> Result<(), Refusal> {
            let parcel = cx.owned(&from).ok_or(Refusal::No)?.give_up(tenant, to.clone())?;
            cx.owned(&to).ok_or(Refusal::No)?.adopt(parcel)
        }

        /// `to` sends `from` a follow-up by its name alone.
        #[event(home = from)]
        fn prompt(cx: &Cx<Self>, from: Address<Tenant>, name: Name, to: Address<Tenant>) -> Result<(), Refusal> {
            cx.owned(&from).ok_or(Refusal::No)?.book(0, 2);
            cx.owned(&to).ok_or(Refusal::No)?.call_up(name);
            Ok(())
        }

        #[event]
        fn hoist(&self, cx: &Cx<Self>, from: Name, floor: Name, to: Address<Tower>) -> Result<(), Refusal> {
            let parcel = self.towers.get(&from).ok_or(Refusal::No)?.give_up(floor, to.clone())?;
            cx.owned(&to).ok_or(Refusal::No)?.adopt(parcel)
        }

        #[event(read_only)]
        fn census(&self) -> Vec<Entry> {
            self.towers.at_once(|tower| tower.census()).into_iter().flatten().collect()
        }
    }

    #[loom::events]
    impl Tower {
        #[event]
        fn add(&self, floor: Name) {
            self.floors.get_or_create(&floor);
        }

        #[internal]
        fn give_up(&self, floor: Name, to: Address<Self>) -> Result<Parcel<Floor>, Refusal> {
            self.floors.detach(&floor, &to).ok_or(Refusal::No)
        }

        #[internal]
        fn adopt(&self, parcel: Parcel<Floor>) -> Result<(), Refusal> {
            self.floors.attach(parcel).map(drop).map_err(|_| Refusal::No)
        }

        #[internal]
        fn receive(&self, id: u64) {
            self.letters.update(|letters| letters.push(id));
        }

        #[internal]
        fn census(&self, cx: &Cx<Self>) -> Vec<Entry> {
            let beneath = self.floors.at_once(|floor| floor.census()).into_iter().flatten();
            beneath.chain([entry(cx, 0, Vec::new(), self.letters.get())]).collect()
        }
    }

    #[loom::events]
    impl Floor {
        #[event]
        fn evict(&self, tenant: Name) {
            self.tenants.delete(&tenant);
        }

        #[internal]
        fn give_up(&self, tenant: Name, to: Address<Self>) -> Result<Parcel<Tenant>, Refusal> {
            self.tenants.detach(&tenant, &to).ok_or(Refusal::No)
        }

        #[internal]
        fn adopt(&self, parcel: Parcel<Tenant>) -> Result<(), Refusal> {
            self.tenants.attach(parcel).map(drop).map_err(|_| Refusal::No)
        }

        #[internal]
        fn census(&self, cx: &Cx<Self>) -> Vec<Entry> {
            let mut entries = self.tenants.at_once(|tenant| tenant.census());
            entries.push(entry(cx, 0, Vec::new(), Vec::new()));
            entries
        }
    }

    #[loom::events]
    impl Tenant {
        /// Each mark has two echoes: a timer here, and a letter to the north tower.
        #[event]
        fn book(&self, cx: &Cx<Self>, gold: i64, id: u64) {
            self.gold.add(gold);
            self.marks.update(|marks| marks.push(id));
            cx.timer(&id.to_string()).after(Duration::from_millis(id * 37 % 1500)).ring(id);
            cx.send(&Address::<Town>::root().child::<Tower>(&"north".parse().unwrap())).receive(id);
        }

        #[internal]
        fn call_up(&self, cx: &Cx<Self>, name: Name) {
            cx.send_named::<Self>(&name).ring(77);
        }

        #[internal]
        fn ring(&self, id: u64) {
            self.rung.update(|rung| rung.push(id));
        }

        #[internal]
        fn census(&self, cx: &Cx<Self>) -> Entry {
            entry(cx, self.gold.get(), self.marks.get(), self.rung.get())
        }
    }
}

type Town = Simulation<Belfry<keep::Town>>;

const NORTH: &str = "/tower:north";
const FLOOR: &str = "/tower:north/floor:1";
const ADA: &str = "/tower:north/floor:1/tenant:ada";
const OTHER_FLOOR: &str = "/tower:south/floor:1";
const OTHER_ADA: &str = "/tower:south/floor:1/tenant:ada";
const BOB: &str = "/tower:south/floor:1/tenant:bob";

#[derive(Debug, Deserialize)]
struct Entry {
    path: Path,
    gold: i64,
    marks: Vec<u64>,
    echoes: Vec<u64>,
}

/// A rescued world, restored into a lone engine.
struct Restored {
    rescued: Rescued,
    world: Standalone,
    contexts: BTreeMap<Path, Entry>,
}

impl Restored {
    /// Checks what holds after every rescue: each context is there once and is listed, and the names are those of the tree.
    fn of(town: &mut Town) -> Self {
        let rescued = town.cluster.rescue();
        assert!(town.cluster.rescue() == rescued, "a second rescue differs");
        let (chunks, stamp) = (rescued.chunks.clone(), rescued.stamp);
        let world = Standalone::new(loom::application::<keep::Town>(), town.cluster.unix_ms());
        let mut this = Self { rescued, world, contexts: BTreeMap::new() };

        let restore = Restore { id: 1, run: 0, extent: Rescue::extent() };
        let mut stored = Vec::from_iter(chunks.iter().flatten().filter(|it| it.exists).map(|it| it.context.clone()));
        let tenants = Vec::from_iter(stored.iter().filter(|it| it.last().unwrap().0 == "tenant").cloned());
        let enlist = |this: &mut Self, step| {
            for path in &tenants {
                this.send("/", backup::ENLIST, &Enlist { path: path.clone(), step, by: Some(restore.clone()) });
            }
        };
        enlist(&mut this, EnlistStep::Reserve);
        for parts in &chunks {
            this.send(
                "/",
                backup::IMPORT,
                &Import { stamp, at: None, stopped_at: None, parts: parts.clone(), restore: restore.clone() },
            );
        }
        enlist(&mut this, EnlistStep::Confirm);
        for sleeper in chunks.iter().flatten().filter(|part| part.sleeps) {
            this.send("/", backup::WAKE, &[&sleeper.context]);
        }
        this.world.advance(ms(5000));

        this.take_census();
        stored.sort();
        assert_eq!(Vec::from_iter(this.contexts.keys().cloned()), stored, "the lists and the pages differ");
        for tenant in tenants {
            let found = this.send("/", "loom.find", &json!({"kind": "tenant", "name": tenant.last().unwrap().1}));
            assert_eq!(found["paths"], json!([tenant]));
        }
        this
    }

    fn take_census(&mut self) {
        let entries: Vec<Entry> = serde_json::from_value(self.send("/", "census", &json!({}))).unwrap();
        self.contexts = entries.into_iter().map(|entry| (entry.path.clone(), entry)).collect();
    }

    #[track_caller]
    fn send(&mut self, to: &str, event: &str, args: &impl Serialize) -> Value {
        let args = Payload::from_value(Encoding::Binary, args).unwrap();
        let operator = Caller::new("restorer", Role::Operator);
        match self.world.call(&operator, &path(to), event, args) {
            Outcome::Ok(_, result) => result.to_value().unwrap(),
            other => panic!("{event} at {to} got {other:?} after {:#?}", self.rescued.findings),
        }
    }

    fn marks(&self, context: &str) -> Option<&[u64]> {
        self.contexts.get(&path(context)).map(|entry| &entry.marks[..])
    }

    fn has_found(&self, sort: Sort, context: &str) -> bool {
        self.rescued.findings.iter().any(|it| it.sort == sort && it.contexts.first() == Some(&path(context)))
    }

    /// Whether the tenant could be housed there.
    fn house(&mut self, tenant: &str) -> bool {
        self.world.advance(ms(1000));
        self.send("/", "house", &json!({ "tenant": tenant })) == true
    }

    fn is_whole(&self) -> bool {
        self.rescued.findings.is_empty() && self.rescued.shards.values().all(|(is_intact, _)| *is_intact)
    }

    /// Whether the report says that this path is taken from an intact shard.
    fn is_intact(&self, context: &Path) -> bool {
        let shards = self.rescued.shards.values();
        let taken = shards.flat_map(|(is_intact, subtrees)| subtrees.iter().map(|prefix| (prefix, *is_intact)));
        let doubted = self.rescued.findings.iter().filter(|it| matches!(it.sort, Sort::Lost | Sort::FromCopy));
        let all =
            taken.chain(doubted.map(|it| (&it.contexts[0], false))).filter(|(prefix, _)| prefix.contains(context));
        all.max_by_key(|&(prefix, is_intact)| (prefix, !is_intact)).unwrap().1
    }
}

fn shape_of(nodes: usize) -> Shape {
    let mut shape = Shape::of(nodes);
    shape.tuning.is_balancing_off = true;
    shape
}

fn commit(town: &mut Town, to: &'static str, event: &'static str, args: Value) -> Verdict {
    let outcome = town.call((to, event, args))?;
    assert!(committed(&outcome), "{event} at {to} got {outcome:?}");
    Ok(())
}

fn mark(town: &mut Town, tenant: &'static str, id: u64) -> Verdict {
    commit(town, tenant, "book", json!({"gold": 0, "id": id}))
}

/// Twelve nodes, where `ADA` has the mark 1. All is on the shard of the node `safe`, which shares no disk with that of `frail`.
struct Scene {
    town: Town,
    safe: usize,
    frail: usize,
    /// The voters of the frail shard, its leader first.
    disks: Vec<usize>,
}

impl Scene {
    fn new() -> Result<Self, Violation> {
        let mut town = Town::found(&shape_of(12), 1)?;
        town.run_for(ms(1500))?;
        let status = town.insist("status", json!({}), |answer| answer.body["tolerates"] == 2)?;
        let ids = status["shards"].as_array().unwrap().iter().map(|shard| shard["id"].as_str().unwrap());
        let groups = Vec::from_iter(ids.map(|id| town.cluster.voters(ShardId(u64::from_str_radix(id, 16).unwrap()))));
        let mut pairs = groups.iter().flat_map(|one| groups.iter().map(move |other| (one, other)));
        let (safe, frail) = pairs.find(|(one, other)| one.iter().all(|node| !other.contains(node))).unwrap();
        town.place(&Path::root(), safe[0])?;
        commit(&mut town, "/", "house", json!({"tenant": ADA}))?;
        commit(&mut town, "/", "house", json!({"tenant": BOB}))?;
        mark(&mut town, ADA, 1)?;
        Ok(Self { town, safe: safe[0], frail: frail[0], disks: frail.clone() })
    }

    /// Puts these contexts on the frail shard, and then those back on the safe one.
    fn with(frail: &[&str], safe: &[&str]) -> Result<Self, Violation> {
        let mut scene = Self::new()?;
        frail.iter().try_for_each(|context| scene.town.place(&path(context), scene.frail))?;
        safe.iter().try_for_each(|context| scene.town.place(&path(context), scene.safe))?;
        Ok(scene)
    }

    /// The frail shard is left with two disks from before `forgotten`.
    fn forget(mut self, forgotten: impl FnOnce(&mut Self) -> Verdict) -> Result<Restored, Violation> {
        self.town.run_for(ms(500))?;
        self.disks[3..].iter().for_each(|&node| self.town.cluster.kill(node));
        forgotten(&mut self)?;
        self.town.run_for(ms(200))?;
        self.disks[..3].iter().for_each(|&node| self.town.cluster.harm(node, Harm::Wipe));
        Ok(Restored::of(&mut self.town))
    }

    fn lose_every_disk(mut self) -> Result<Restored, Violation> {
        self.town.run_for(ms(500))?;
        self.disks.iter().for_each(|&node| self.town.cluster.harm(node, Harm::Wipe));
        Ok(Restored::of(&mut self.town))
    }
}

#[test]
fn a_source_that_forgets_a_move_does_not_own_the_subtree_again() -> Verdict {
    let restored = Scene::with(&[FLOOR], &[])?.forget(|scene| {
        scene.town.place(&path(FLOOR), scene.safe)?;
        mark(&mut scene.town, ADA, 2)
    })?;
    assert_eq!(restored.marks(ADA), Some(&[1, 2][..]));
    assert_eq!(restored.rescued.findings, []);
    Ok(())
}

#[test]
fn of_two_shards_that_are_not_intact_the_later_owner_wins() -> Verdict {
    for (source, target) in [(0, 1), (1, 0)] {
        let mut scene = Scene::new()?;
        let groups = [scene.safe, scene.frail].map(|node| {
            scene.town.place(&path(FLOOR), node).unwrap();
            let shard = scene.town.shard_of((FLOOR, "evict", json!({"tenant": "nobody"}))).unwrap();
            scene.town.cluster.voters(shard)
        });
        let town = &mut scene.town;
        town.place(&path(FLOOR), groups[source][0])?;
        town.run_for(ms(500))?;
        groups[source][3..].iter().for_each(|&node| town.cluster.kill(node));
        town.place(&path(FLOOR), groups[target][0])?;
        mark(town, ADA, 2)?;
        town.run_for(ms(200))?;
        groups.iter().flat_map(|voters| &voters[..3]).for_each(|&node| town.cluster.harm(node, Harm::Wipe));
        assert_eq!(Restored::of(town).marks(ADA), Some(&[1, 2][..]));
    }
    Ok(())
}

#[test]
fn a_subtree_whose_target_forgets_its_move_is_reported_lost_and_can_be_made_anew() -> Verdict {
    let mut restored = Scene::new()?.forget(|scene| scene.town.place(&path(FLOOR), scene.frail))?;
    assert!(restored.has_found(Sort::Lost, FLOOR) && restored.marks(FLOOR).is_none());
    restored.send(NORTH, "add", &json!({"floor": "1"}));
    assert!(restored.house(ADA), "the name of a lost context is still taken");
    restored.take_census();
    assert_eq!(restored.marks(ADA), Some(&[][..]));
    Ok(())
}

#[test]
fn the_copy_of_a_move_that_was_called_off_is_not_taken_for_the_subtree() -> Verdict {
    let mut scene = Scene::new()?;
    let asked = (0..12).find(|&node| node != scene.safe && !scene.disks.contains(&node)).unwrap();
    hold_all!(scene.town, BetweenShards::Stored(..));
    scene.town.ask(asked, "move", json!({"context": FLOOR, "node": node_name(scene.frail)}));
    scene.town.await_held()?;
    // The node that was asked would try again.
    scene.town.cluster.kill(asked);
    scene.town.cluster.start(asked);
    scene.town.run_for(ms(5000))?;
    scene.town.release_all();
    let restored = scene.forget(|scene| {
        mark(&mut scene.town, ADA, 2)?;
        scene.town.place(&path(FLOOR), scene.frail)
    })?;
    assert!(restored.has_found(Sort::Lost, FLOOR) && restored.marks(ADA).is_none());
    Ok(())
}

#[test]
fn a_move_that_is_decided_and_has_not_arrived_is_finished() -> Verdict {
    let mut scene = Scene::new()?;
    scene.town.cluster.hold(|packet| carries!(packet, BetweenShards::Resolve(it) if it.stamp.is_some()));
    scene.town.ask(scene.safe, "move", json!({"context": FLOOR, "node": node_name(scene.frail)}));
    scene.town.await_held()?;
    let restored = Restored::of(&mut scene.town);
    assert!(restored.is_whole() && restored.marks(ADA) == Some(&[1]));
    Ok(())
}

#[test]
fn a_decided_move_that_has_not_arrived_keeps_what_was_written_after_its_seal() -> Verdict {
    let (mut scene, mut is_sealed) = (Scene::new()?, false);
    scene.town.cluster.hold(move |packet| {
        is_sealed |= carries!(packet, BetweenShards::Chunk(chunk) if chunk.is_last());
        is_sealed && carries!(packet, BetweenShards::Stored(..))
    });
    scene.town.ask(scene.safe, "move", json!({"context": FLOOR, "node": node_name(scene.frail)}));
    scene.town.await_held()?;
    mark(&mut scene.town, ADA, 2)?;
    scene.town.release_all();
    hold_all!(scene.town, BetweenShards::Resolve(it) if it.stamp.is_some());
    scene.town.await_held()?;
    let restored = Restored::of(&mut scene.town);
    assert!(restored.is_whole());
    assert_eq!(restored.marks(ADA), Some(&[1, 2][..]));
    Ok(())
}

#[test]
fn an_event_that_is_decided_and_has_not_reached_its_participant_is_finished() -> Verdict {
    let mut scene = Scene::with(&[BOB], &[])?;
    scene.town.run_for(ms(500))?;
    hold_all!(scene.town, BetweenShards::Resolve(_));
    commit(&mut scene.town, "/", "pay", json!({"from": ADA, "to": BOB, "id": 2}))?;
    scene.town.await_held()?;
    let restored = Restored::of(&mut scene.town);
    let (bob, north) = (&restored.contexts[&path(BOB)], &restored.contexts[&path(NORTH)]);
    assert!(restored.is_whole() && bob.gold == 1 && bob.marks == [3] && bob.echoes == [3]);
    assert!(BTreeSet::from_iter(north.echoes.clone()) == [1, 2, 3].into() && north.echoes.len() == 3);
    Ok(())
}

#[test]
fn a_follow_up_that_was_sent_by_name_arrives_once_though_the_names_are_made_anew() -> Verdict {
    for pause in [None, Some(0), Some(1), Some(2), Some(3), Some(5), Some(8), Some(500)] {
        let mut scene = Scene::with(&[BOB], &[])?;
        scene.town.run_for(ms(500))?;
        hold_all!(scene.town, BetweenShards::Resolve(_));
        commit(&mut scene.town, "/", "prompt", json!({"from": ADA, "name": "ada", "to": BOB}))?;
        scene.town.await_held()?;
        if let Some(pause) = pause {
            scene.town.release_all();
            scene.town.run_for(ms(pause))?;
        }
        let restored = Restored::of(&mut scene.town);
        let arrivals = restored.contexts[&path(ADA)].echoes.iter().filter(|&&id| id == 77).count();
        assert!(restored.is_whole() && arrivals == 1, "{arrivals} after {pause:?}");
    }
    Ok(())
}

#[test]
fn a_follow_up_to_a_name_that_nobody_has_is_rejected_as_without_a_rescue() -> Verdict {
    let mut scene = Scene::with(&[BOB], &[])?;
    scene.town.run_for(ms(500))?;
    hold_all!(scene.town, BetweenShards::Resolve(_));
    commit(&mut scene.town, "/", "prompt", json!({"from": ADA, "name": "nobody", "to": BOB}))?;
    scene.town.await_held()?;
    let letters = Restored::of(&mut scene.town).world.dead_letters();
    assert_eq!(Vec::from_iter(letters.iter().map(|it| it.rejection.code.as_str())), ["no_such_context"]);
    Ok(())
}

#[test]
fn an_event_whose_participant_has_lost_its_part_is_reported_half_done() -> Verdict {
    let restored = Scene::with(&[BOB], &[])?.forget(|scene| {
        hold_all!(scene.town, BetweenShards::Resolve(_));
        commit(&mut scene.town, "/", "pay", json!({"from": ADA, "to": BOB, "id": 2}))
    })?;
    assert_eq!([ADA, BOB].map(|tenant| restored.contexts[&path(tenant)].gold), [-1, 0]);
    assert_eq!(Vec::from_iter(restored.rescued.findings.iter().map(|it| it.sort)), [Sort::HalfDone]);
    Ok(())
}

#[test]
fn an_event_whose_coordinator_has_lost_its_decision_is_dropped_and_reported() -> Verdict {
    let restored = Scene::with(&[BOB], &[])?.forget(|scene| {
        hold_all!(scene.town, BetweenShards::Resolve(_));
        commit(&mut scene.town, "/", "pay", json!({"from": BOB, "to": ADA, "id": 2}))
    })?;
    assert_eq!([ADA, BOB].map(|tenant| restored.contexts[&path(tenant)].gold), [0, 0]);
    assert!(restored.has_found(Sort::InDoubt, ADA));
    Ok(())
}

#[test]
fn a_shard_that_has_lost_every_disk_takes_nothing_from_the_others() -> Verdict {
    let mut restored = Scene::with(&[FLOOR], &[])?.lose_every_disk()?;
    assert!(restored.has_found(Sort::Lost, FLOOR) && restored.marks(ADA).is_none() && restored.marks(BOB).is_some());
    assert!(restored.house(OTHER_ADA), "the name of a lost context is still taken");
    Ok(())
}

#[test]
fn a_lost_root_shard_takes_nothing_from_the_others_and_its_children_are_listed_again() -> Verdict {
    let mut restored = Scene::with(&["/"], &[NORTH])?.lose_every_disk()?;
    assert!(restored.has_found(Sort::Lost, "/") && restored.has_found(Sort::Relisted, NORTH));
    assert_eq!((restored.marks(ADA), restored.marks(BOB)), (Some(&[1][..]), None));
    restored.send("/", "raze", &json!({"tower": "north"}));
    restored.send("/", "build", &json!({"tower": "north"}));
    assert!(restored.house(ADA));
    restored.take_census();
    assert_eq!(restored.marks(ADA), Some(&[][..]), "it has its old state");
    Ok(())
}

#[test]
fn a_lost_owner_comes_back_empty_and_its_deletion_reaches_what_it_owns() -> Verdict {
    let mut restored = Scene::with(&[FLOOR], &[ADA])?.lose_every_disk()?;
    assert!(restored.has_found(Sort::Recreated, FLOOR) && restored.marks(ADA) == Some(&[1]));
    assert!(!restored.house(OTHER_ADA), "its holder lives");
    restored.send("/", "raze", &json!({"tower": "north"}));
    assert_eq!(restored.send(ADA, backup::PROBE, &json!({})), false, "it has outlived the deletion of its owner");
    assert!(restored.house(OTHER_ADA), "the name of a deleted context is still taken");
    Ok(())
}

#[test]
fn a_child_that_an_intact_owner_has_deleted_stays_deleted() -> Verdict {
    let restored =
        Scene::with(&[FLOOR], &[])?.forget(|it| commit(&mut it.town, "/", "raze", json!({"tower": "north"})))?;
    assert!(restored.has_found(Sort::LeftOut, FLOOR) && restored.marks(ADA).is_none());
    assert_eq!(restored.rescued.left_out, [path(FLOOR), path(ADA)]);
    Ok(())
}

#[test]
fn an_intact_childs_deletion_holds_though_its_owner_has_forgotten_it() -> Verdict {
    let evict = |scene: &mut Scene| commit(&mut scene.town, FLOOR, "evict", json!({"tenant": "ada"}));
    let mut restored = Scene::with(&[FLOOR], &[ADA])?.forget(evict)?;
    assert!(restored.has_found(Sort::Lost, ADA) && restored.marks(ADA).is_none() && restored.house(OTHER_ADA));
    Ok(())
}

#[test]
fn a_context_whose_old_owner_has_forgotten_that_it_left_has_only_its_new_owner() -> Verdict {
    let restored = Scene::with(&[FLOOR], &[])?.forget(|scene| {
        commit(&mut scene.town, "/", "rehouse", json!({"from": FLOOR, "tenant": "ada", "to": OTHER_FLOOR}))?;
        scene.town.run_for(ms(100))?;
        mark(&mut scene.town, OTHER_ADA, 2)
    })?;
    assert_eq!((restored.marks(ADA), restored.marks(OTHER_ADA)), (None, Some(&[1, 2][..])));
    assert!(restored.has_found(Sort::LeftOut, ADA));
    Ok(())
}

#[test]
fn a_unique_name_that_was_freed_and_taken_again_stays_with_its_new_holder() -> Verdict {
    let restored = Scene::with(&[FLOOR], &[])?.forget(|scene| {
        commit(&mut scene.town, FLOOR, "evict", json!({"tenant": "ada"}))?;
        scene.town.run_for(ms(500))?;
        commit(&mut scene.town, "/", "house", json!({"tenant": OTHER_ADA}))
    })?;
    assert_eq!((restored.marks(ADA), restored.marks(OTHER_ADA)), (None, Some(&[][..])));
    Ok(())
}

#[test]
fn a_context_without_a_unique_name_that_may_have_changed_owner_is_kept_twice_and_reported() -> Verdict {
    const ATTICS: [&str; 2] = ["/tower:north/floor:attic", "/tower:south/floor:attic"];
    let mut scene = Scene::with(&[NORTH], &[])?;
    commit(&mut scene.town, NORTH, "add", json!({"floor": "attic"}))?;
    scene.town.place(&path(ATTICS[0]), scene.frail)?;
    let hoist = json!({"from": "north", "floor": "attic", "to": "/tower:south"});
    let restored = scene.forget(|scene| commit(&mut scene.town, "/", "hoist", hoist))?;
    let twins = Vec::from_iter(restored.rescued.findings.iter().filter(|it| it.sort == Sort::Twins));
    assert_eq!(Vec::from_iter(twins.iter().map(|it| it.contexts.clone())), [ATTICS.map(path)]);
    assert!(ATTICS.iter().all(|attic| restored.marks(attic).is_some()));
    Ok(())
}

#[test]
fn the_copy_of_an_unfinished_move_stands_in_for_a_source_that_has_lost_every_disk() -> Verdict {
    let Scene { mut town, safe, disks, .. } = Scene::with(&[FLOOR], &[])?;
    town.run_for(ms(500))?;
    town.cluster.hold(|packet| carries!(packet, BetweenShards::Resolve(it) if it.stamp.is_some()));
    town.ask(safe, "move", json!({"context": FLOOR, "node": node_name(safe)}));
    town.await_held()?;
    disks.iter().for_each(|&node| town.cluster.harm(node, Harm::Wipe));
    let restored = Restored::of(&mut town);
    assert!(restored.has_found(Sort::FromCopy, FLOOR) && !restored.is_whole(), "{:#?}", restored.rescued.findings);
    assert_eq!(restored.marks(ADA), Some(&[1][..]));
    Ok(())
}

#[test]
fn a_restore_that_has_not_ended_is_reported_and_what_it_has_loaded_is_kept() -> Verdict {
    const ANNEX: &str = "/tower:south/floor:annex";
    let mut source = Scene::new()?.town;
    commit(&mut source, "/tower:south", "add", json!({"floor": "annex"}))?;
    let Rescued { stamp, chunks, .. } = source.cluster.rescue();
    let mut parts = Vec::from_iter(chunks.into_iter().flatten().filter(|part| part.context == path(ANNEX)));
    parts.iter_mut().for_each(|part| part.sleeps = true);

    let mut town = Scene::new()?.town;
    let restore = Restore { id: 2, run: 0, extent: backup::Extent::subtree(path(ANNEX)) };
    let progress = Progress {
        backup: stamp.to_string(),
        restore: restore.clone(),
        stage: backup::Stage::Loading,
        is_in_place: false,
        premises: None,
    };
    commit(&mut town, ANNEX, backup::NOTE, json!(Step::Of { by: restore.clone(), args: progress }))?;
    commit(&mut town, ANNEX, backup::IMPORT, json!(Import { stamp, at: None, stopped_at: None, parts, restore }))?;
    let restored = Restored::of(&mut town);
    assert!(restored.has_found(Sort::HalfRestored, ANNEX) && restored.marks(ANNEX).is_some());
    Ok(())
}

const TOWERS: [&str; 4] = ["north", "south", "east", "west"];
/// These tenants pay each other and change owner. Two more, without gold, come and go.
const TENANTS: u64 = 8;

/// A call, and the marks that it leaves if it commits.
struct Sent(loom_sim::EventHandle, Vec<(Path, u64)>);

/// For so many ticks: events across shards, with timers and follow-ups, changes of owner and of names, and moves.
fn stir(town: &mut Town, random: &mut Random, sent: &mut Vec<Sent>, ticks: u64) -> Verdict {
    let nodes = town.cluster.size() as u64;
    for _ in 0..ticks {
        let floor = |random: &mut Random| format!("/tower:{}/floor:1", TOWERS[random.below(4) as usize]);
        // Half of the tenants never change owner, so that most calls find theirs.
        let tenant = |random: &mut Random| match random.below(TENANTS) {
            number @ 0..4 => format!("/tower:{}/floor:1/tenant:{number}", TOWERS[number as usize]),
            number => format!("{}/tenant:{number}", floor(random)),
        };
        let (one, other, id) = (tenant(random), tenant(random), 2 * sent.len() as u64);
        let guest = format!("guest{}", random.below(2));
        let (event, marks) = match random.below(8) {
            0 | 1 => ((&*one.clone().leak(), "book", json!({"gold": 0, "id": id})), vec![(path(&one), id)]),
            2..=4 => {
                let marks = vec![(path(&one), id), (path(&other), id + 1)];
                (("/", "pay", json!({"from": one, "to": other, "id": id})), marks)
            }
            5 => {
                let name = (4 + random.below(4)).to_string();
                (("/", "rehouse", json!({"from": floor(random), "tenant": name, "to": floor(random)})), Vec::new())
            }
            6 => (("/", "house", json!({"tenant": format!("{}/tenant:{guest}", floor(random))})), Vec::new()),
            _ => ((&*floor(random).leak(), "evict", json!({ "tenant": guest })), Vec::new()),
        };
        let client = town.add_client(None);
        sent.push(Sent(town.submit(client, event), marks));
        if random.below(4) == 0 {
            let lineage = Vec::from_iter(path(&tenant(random)).lineage().map(String::from));
            let context = &lineage[random.below(3) as usize + usize::from(random.below(8) == 0)];
            let goal = node_name(random.below(nodes) as usize);
            town.ask(random.below(nodes) as usize, "move", json!({"context": context, "node": goal}));
        }
        town.run_for(ms(1 + random.below(6)))?;
    }
    Ok(())
}

/// Two nodes stop in the midst of all that, and later `wiped` others lose their disks. Returns how many confirmed marks were
/// demanded, and whether any gold was lost or made.
fn rescue_amid_work(seed: u64, wiped: usize) -> Result<(usize, bool), Violation> {
    let (mut random, mut sent) = (Random(seed), Vec::new());
    let nodes = 5 + random.below(5) as usize;
    let mut town = Town::found(&shape_of(nodes), seed)?;
    for tower in TOWERS {
        commit(&mut town, "/", "build", json!({ "tower": tower }))?;
    }
    for number in 0..TENANTS {
        let tenant = format!("/tower:{}/floor:1/tenant:{number}", TOWERS[number as usize % 4]);
        commit(&mut town, "/", "house", json!({ "tenant": tenant }))?;
    }
    let mut victims: Vec<usize> = (0..nodes).collect();
    victims.sort_by_cached_key(|_| random.next_u64());
    for &node in &victims[..2] {
        stir(&mut town, &mut random, &mut sent, 100)?;
        town.cluster.kill(node);
    }
    let ticks = 50 + random.below(350);
    stir(&mut town, &mut random, &mut sent, ticks)?;
    victims[2..2 + wiped].iter().for_each(|&node| town.cluster.harm(node, Harm::Wipe));
    // An operator may first start the nodes again, and the shards that can go on then do.
    if random.below(2) == 0 {
        victims[..5].iter().for_each(|&node| town.cluster.start(node));
        let ticks = random.below(400);
        stir(&mut town, &mut random, &mut sent, ticks)?;
    }

    let restored = Restored::of(&mut town);
    let is_whole = restored.is_whole();
    assert!(is_whole || wiped > 2, "{:?} {:#?}", restored.rescued.doubts, restored.rescued.findings);
    let all_marks = Vec::from_iter(restored.contexts.values().flat_map(|entry| entry.marks.clone()));
    let mut demanded = 0;
    for Sent(handle, marks) in &sent {
        let Some(Outcome::Ok(stamp, _)) = town.outcome(*handle) else { continue };
        assert!(*stamp < restored.rescued.stamp || !is_whole);
        let is_home_intact = restored.rescued.shards.get(&ShardId(stamp.shard)).is_some_and(|(it, _)| *it);
        if is_whole || is_home_intact && marks.iter().all(|(context, _)| restored.is_intact(context)) {
            for (context, id) in marks {
                // One that has changed owner since may have gone to a shard that is not intact.
                let may_have_left = !is_whole && context.last().unwrap().1.parse::<u64>().unwrap() >= 4;
                let is_left_out = restored.rescued.left_out.contains(context);
                assert!(all_marks.contains(id) || may_have_left || is_left_out, "{context} lacks the mark {id}");
                demanded += usize::from(!may_have_left && !is_left_out);
            }
        }
    }
    let sorted = |mut ids: Vec<u64>| {
        ids.sort_unstable();
        ids
    };
    for entry in restored.contexts.values().filter(|entry| entry.path.last().unwrap().0 == "tenant") {
        assert_eq!(sorted(entry.echoes.clone()), sorted(entry.marks.clone()), "the timers of {}", entry.path);
    }
    let gold: i64 = restored.contexts.values().map(|entry| entry.gold).sum();
    if is_whole {
        assert_eq!(gold, 0, "a wrong total is silent");
        assert_eq!(sorted(restored.contexts[&path(NORTH)].echoes.clone()), sorted(all_marks));
        let names = restored
            .contexts
            .keys()
            .filter(|it| it.last().is_some_and(|(kind, name)| kind == "tenant" && name.len() == 1));
        assert_eq!(names.count() as u64, TENANTS);
    }
    Ok((demanded, gold != 0))
}

/// It runs twelve seeds, or those in `$SEEDS`.
fn rescue_for_each_seed(wiped: usize) -> Result<(usize, usize), Violation> {
    let seeds = std::env::var("SEEDS").unwrap_or("0..12".into());
    let (first, last) = seeds.split_once("..").unwrap();
    let (mut demanded, mut wrong_totals) = (0, 0);
    for seed in first.parse().unwrap()..last.parse().unwrap() {
        println!("seed {seed}");
        let (marks, is_wrong) = rescue_amid_work(seed, wiped)?;
        (demanded, wrong_totals) = (demanded + marks, wrong_totals + usize::from(is_wrong));
    }
    println!("{demanded} marks were demanded, and {wrong_totals} totals were wrong");
    Ok((demanded, wrong_totals))
}

#[test]
fn a_rescue_amid_work_keeps_every_event_of_the_intact_shards_and_no_wrong_total_is_silent() -> Verdict {
    assert!(rescue_for_each_seed(3)?.0 > 0, "no shard was intact");
    Ok(())
}

#[test]
fn a_rescue_amid_work_loses_nothing_if_two_disks_are_lost() -> Verdict {
    assert!(matches!(rescue_for_each_seed(2)?, (1.., 0)));
    Ok(())
}
