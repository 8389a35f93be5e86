//! What it costs that the direct owner of each findable context tells the directory of its deletion (names-1).

use loom_engine::BetweenShards;
use loom_protocol::backup::{self, Part};
use loom_protocol::{Outcome, Stamp};
use loom_sim::{Packet, Simulation, Violation};
use serde_json::{Value, json};

use crate::belfry::Belfry;
use crate::long_waits::usual;
use crate::stage::*;

mod nesting {
    use loom::prelude::*;

    #[loom::context]
    pub(super) struct Town {
        towers: Children<Tower>,
    }

    #[loom::context(owner = Town)]
    struct Tower {
        floors: Children<Floor>,
    }

    #[loom::context(owner = Tower)]
    struct Floor {
        tenants: Children<Tenant>,
    }

    #[loom::context(owner = Floor, unique)]
    struct Tenant {}

    #[loom::events]
    impl Town {
        #[event]
        fn build(&self, tower: Name) {
            self.towers.create(&tower);
        }

        #[event]
        fn house(&self, cx: &Cx<Self>, tenant: Address<Tenant>) -> bool {
            cx.create_unique(&tenant).is_some()
        }

        #[event]
        fn raze(&self, tower: Name) {
            self.towers.delete(&tower);
        }
    }

    #[loom::events]
    impl Tower {
        #[event]
        fn add(&self, floor: Name) {
            self.floors.get_or_create(&floor);
        }
    }

    #[loom::events]
    impl Floor {}

    #[loom::events]
    impl Tenant {}
}

type Town = Simulation<Belfry<nesting::Town>>;

/// The root is on node 0, and the north tower on node 1.
fn town(nodes: usize) -> Result<Town, Violation> {
    let mut shape = usual(nodes);
    // That switches the check of stages off, which does not expect the events of a restore.
    shape.tuning.stopwatch = Some(loom_sim::stopwatch);
    let mut town = Town::found(&shape, 1)?;
    town.place(&path("/"), 0)?;
    town.place(&path("/tower:north"), 1)?;
    Ok(town)
}

fn commit(town: &mut Town, to: &'static str, event: &'static str, args: Value) -> Result<Value, Violation> {
    match town.call((to, event, args))? {
        Outcome::Ok(_, result) => Ok(result.to_value().unwrap()),
        other => panic!("{event} at {to} got {other:?}"),
    }
}

/// How many intents the calls between shards name in all, when a tower is deleted that has so many floors. Each owns a tenant.
fn intents_named_in_a_deletion(floors: usize, are_floors_apart: bool) -> Result<usize, Violation> {
    let mut town = town(floors + 2)?;
    for floor in 0..floors {
        commit(&mut town, "/tower:north", "add", json!({"floor": floor.to_string()}))?;
        commit(&mut town, "/", "house", json!({"tenant": format!("/tower:north/floor:{floor}/tenant:{floor}")}))?;
        town.place(&path(&format!("/tower:north/floor:{floor}")), if are_floors_apart { 2 + floor } else { 1 })?;
    }
    town.run_for(ms(500))?;
    town.cluster.record(|packet| carries!(packet, BetweenShards::Prepare(_)));
    commit(&mut town, "/", "raze", json!({"tower": "north"}))?;
    let messages = Vec::from_iter(town.cluster.take_recorded().iter().flat_map(Packet::messages));
    let calls = messages.iter().filter_map(|message| message.between_shards());
    // No public method tells what a call names.
    let calls = calls.filter(|message| matches!(message, BetweenShards::Prepare(_))).map(|call| format!("{call:?}"));
    Ok(calls.map(|call| call.matches("IntentRef").count()).sum())
}

/// Whether twice as many floors take under three times the work.
fn is_deletion_linear(are_floors_apart: bool) -> Result<bool, Violation> {
    Ok(3 * intents_named_in_a_deletion(8, are_floors_apart)? > intents_named_in_a_deletion(16, are_floors_apart)?)
}

#[test]
fn deleting_owners_of_names_on_one_shard_takes_linear_work() {
    assert!(is_deletion_linear(false).unwrap());
}

#[test]
#[should_panic(expected = "names-1")]
fn deleting_owners_of_names_on_as_many_shards_takes_linear_work() {
    assert!(is_deletion_linear(true).unwrap(), "names-1: the call to each owner names the intents on all shards");
}

#[test]
fn a_name_is_free_as_soon_as_its_deletion_has_been_answered() -> Verdict {
    let mut town = town(7)?;
    let ada = || json!({"tenant": "/tower:south/floor:1/tenant:ada"});
    commit(&mut town, "/tower:south", "add", json!({"floor": "1"}))?;
    commit(&mut town, "/tower:north", "add", json!({"floor": "1"}))?;
    assert_eq!(commit(&mut town, "/", "house", json!({"tenant": "/tower:north/floor:1/tenant:ada"}))?, true);
    town.cluster.hold(|packet| packet.from == 1 && carries!(packet, BetweenShards::FollowUp(_)));
    assert_eq!(commit(&mut town, "/", "house", ada())?, false);
    commit(&mut town, "/", "raze", json!({"tower": "north"}))?;
    let client = town.add_client(None);
    let call = town.submit(client, ("/", "house", ada()));
    town.run_for(ms(3000))?;
    assert!(town.outcome(call).is_none(), "the directory has yet to hear of the deletion: {:?}", town.outcome(call));
    town.release_all();
    town.run_until("the name", |town| town.outcome(call).is_some())?;
    assert!(matches!(town.outcome(call), Some(Outcome::Ok(_, is_housed)) if is_housed.to_value() == Ok(true)));
    Ok(())
}

/// A floor and its tenant are restored, perhaps without the last step, and the tower is deleted. Returns whether the tenant's name is
/// free 30 s later. The directory hears of the deletion late, and meanwhile the tower's shard may change its leader.
fn frees_a_restored_name(is_finished: bool, changes_leader: bool) -> Result<bool, Violation> {
    const FLOOR: &str = "/tower:north/floor:1";
    const TENANT: &str = "/tower:north/floor:1/tenant:ada";
    let mut town = town(7)?;
    let (stamp, restore) =
        (Stamp { clock: 1000, shard: 1 }, json!({"id": 7, "extent": {"root": FLOOR, "without": []}}));
    commit(&mut town, "/", backup::ENLIST, json!({"path": TENANT, "step": "reserve"}))?;
    for context in [FLOOR, TENANT] {
        // Its one cell says that it exists.
        let part = Part { context: path(context), exists: true, sleeps: true, cells: vec![2, 0, 1, 0, 1].into() };
        commit(&mut town, context, backup::IMPORT, json!({"stamp": stamp, "parts": [part], "restore": restore}))?;
    }
    commit(&mut town, "/", backup::ENLIST, json!({"path": TENANT, "step": "confirm"}))?;
    commit(&mut town, FLOOR, backup::ADOPT, json!(TENANT))?;
    commit(&mut town, "/tower:north", backup::ADOPT, json!(FLOOR))?;
    if is_finished {
        commit(&mut town, FLOOR, backup::WAKE, json!([TENANT, FLOOR]))?;
    }
    commit(&mut town, "/tower:south", "add", json!({"floor": "1"}))?;
    let namesake = json!({"tenant": "/tower:south/floor:1/tenant:ada"});
    assert_eq!(commit(&mut town, "/", "house", namesake.clone())?, false);

    town.cluster.hold(|packet| packet.from == 1 && carries!(packet, BetweenShards::FollowUp(_)));
    commit(&mut town, "/", "raze", json!({"tower": "north"}))?;
    town.await_held()?;
    town.run_for(ms(200))?;
    if changes_leader {
        town.cluster.kill(1);
        town.cluster.stop_holding();
    }
    town.release_all();
    town.run_for(ms(30_000))?;
    Ok(commit(&mut town, "/", "house", namesake)? == true)
}

#[test]
fn deleting_an_unfinished_restore_frees_its_names() {
    assert!(frees_a_restored_name(false, false).unwrap());
}

#[test]
fn deleting_a_finished_restore_frees_its_names_though_its_leader_changes() {
    assert!(frees_a_restored_name(true, true).unwrap());
}

#[test]
fn deleting_an_unfinished_restore_frees_its_names_though_its_leader_changes() {
    assert!(frees_a_restored_name(false, true).unwrap(), "the name of a deleted context is still taken");
}
