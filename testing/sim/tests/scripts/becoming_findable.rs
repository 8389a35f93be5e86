//! A kind becomes findable in a running cluster. While leaders fail, subtrees move and contexts change owner, `find` may be
//! unavailable, but it never denies a context that exists.

use loom::Root;
use loom_protocol::{Call, ClientMessage, Encoding, ErrorCode, NodeMessage, Outcome, Payload};
use loom_sim::{Shape, Simulation, Violation};
use loom_units::Random;
use serde_json::{Value, json};

use crate::belfry::Belfry;
use crate::stage::{Verdict, carries, hold_all, ms, path};

macro_rules! build {
    ($name:ident, $($findable:tt)*) => {
        mod $name {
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

            #[loom::context(owner = Floor, $($findable)*)]
            struct Tenant {}

            #[loom::events]
            impl Town {
                #[event]
                fn build(&self, tower: Name) {
                    self.towers.create(&tower);
                }

                #[event]
                fn shift(&self, cx: &Cx<Self>, floor: Name, from: Name, to: Name) {
                    let parcel = self.towers.get_or_create(&from).give(&floor, &cx.address().child(&to));
                    self.towers.get_or_create(&to).take(parcel.expect("the floor is there"));
                }
            }

            #[loom::events]
            impl Tower {
                #[event]
                fn add(&self, floors: Vec<Name>) {
                    floors.iter().for_each(|floor| self.floors.get_or_create(floor).house(floor));
                }

                #[internal]
                fn give(&self, floor: &Name, to: &Address<Tower>) -> Option<Parcel<Floor>> {
                    self.floors.detach(floor, to)
                }

                #[internal]
                fn take(&self, floor: Parcel<Floor>) {
                    assert!(self.floors.attach(floor).is_ok());
                }
            }

            #[loom::events]
            impl Floor {
                #[internal]
                fn house(&self, tenant: &Name) {
                    self.tenants.create(tenant);
                }
            }

            #[loom::events]
            impl Tenant {}
        }
    };
}

build!(unlisted,);
build!(listed, findable = true);

type Stage = Simulation<Belfry<unlisted::Town>>;

const TOWERS: [&str; 2] = ["/tower:north", "/tower:south"];
const FLOORS: usize = 600;

fn tower_name(tower: usize) -> &'static str {
    &TOWERS[tower]["/tower:".len()..]
}

/// Each floor has a tenant of its own name. The even ones are in the north tower.
fn town(seed: u64) -> Result<Stage, Violation> {
    let shape = Shape { tolerate: 1, ..Shape::of(3) };
    let mut stage = Stage::found(&shape, seed)?;
    stage.run_for(ms(1500))?;
    for (tower, address) in TOWERS.into_iter().enumerate() {
        commit(&mut stage, "/", "build", json!({ "tower": tower_name(tower) }))?;
        stage.place(&path(address), 1 + tower)?;
        let floors = Vec::from_iter((tower..FLOORS).step_by(2).map(|floor| floor.to_string()));
        commit(&mut stage, address, "add", json!({ "floors": floors }))?;
    }
    Ok(stage)
}

fn commit(stage: &mut Stage, to: &'static str, event: &'static str, args: Value) -> Verdict {
    let outcome = stage.call((to, event, args))?;
    assert!(matches!(outcome, Outcome::Ok(..)), "{event}: {outcome:?}");
    Ok(())
}

fn restart<R: Root>(stage: &mut Stage, node: usize) {
    stage.cluster.deploy_checked(loom::application::<R>());
    stage.cluster.kill(node);
    stage.cluster.start(node);
}

/// What a node says at once of where each floor's tenant is. None where it is unavailable, or has not answered within `wait_ms`.
fn find_all(stage: &mut Stage, node: usize, wait_ms: u64) -> Result<Vec<Option<Vec<String>>>, Violation> {
    let connection = stage.send_once(node, ClientMessage::Unsubscribe(path("/")));
    let at = stage.cluster.unix_ms();
    for floor in 0..FLOORS {
        let args = Payload::from_value(Encoding::Json, &json!({"kind": "tenant", "name": floor.to_string()})).unwrap();
        let (client, to) = (format!("{at}-{floor}").into(), path("/"));
        let call = Call { client, seq: floor as u64 + 1, at, ack: 0, to, event: "loom.find".into(), args };
        stage.cluster.send(connection, ClientMessage::Call(call));
    }
    stage.run_for(ms(wait_ms))?;
    let mut found = vec![None; FLOORS];
    for message in stage.received(connection) {
        let NodeMessage::Reply(reply) = message else { continue };
        match &reply.outcome {
            Outcome::Ok(_, result) => {
                let paths: Vec<String> =
                    serde_json::from_value(result.to_value::<Value>().unwrap()["paths"].take()).unwrap();
                assert!(!paths.is_empty(), "the tenant {} is denied", reply.seq - 1);
                found[reply.seq as usize - 1] = Some(paths);
            }
            // A leader of the old build says that the kind is not findable.
            Outcome::Error(error) if error.code.is_retryable() || error.code == ErrorCode::BadRequest => {}
            other => panic!("{other:?}"),
        }
    }
    Ok(found)
}

fn assert_exact(stage: &mut Stage, towers: &[usize]) -> Verdict {
    stage.run_for(ms(20_000))?;
    for (floor, found) in find_all(stage, 0, 3000)?.into_iter().enumerate() {
        assert_eq!(found, Some(vec![format!("{}/floor:{floor}/tenant:{floor}", TOWERS[towers[floor]])]));
    }
    Ok(())
}

fn shift(stage: &mut Stage, towers: &mut [usize], floor: usize) -> Verdict {
    let (from, to) = (tower_name(towers[floor]), tower_name(1 - towers[floor]));
    towers[floor] = 1 - towers[floor];
    commit(stage, "/", "shift", json!({"floor": floor.to_string(), "from": from, "to": to}))
}

#[test]
fn no_context_is_denied_amid_failovers_moves_and_changes_of_owner() -> Verdict {
    for seed in 0..6 {
        let (mut stage, mut random) = (town(seed)?, Random(seed));
        let mut pick = |bound: usize| (random.next_u64() % bound as u64) as usize;
        let mut towers = Vec::from_iter((0..FLOORS).map(|floor| floor % 2));
        (0..3).for_each(|node| restart::<listed::Town>(&mut stage, node));
        let mut rounds_amid_the_walk = 0;
        for round in 0..12 {
            // The second change takes a floor back to where it was never listed.
            let floor = pick(FLOORS);
            for floor in [floor, floor, pick(FLOORS), pick(FLOORS)] {
                shift(&mut stage, &mut towers, floor)?;
            }
            rounds_amid_the_walk += usize::from(find_all(&mut stage, pick(3), 10)?.iter().all(Option::is_none));
            match (seed + round) % 3 {
                0 => restart::<listed::Town>(&mut stage, pick(3)),
                1 => stage.place(&path(TOWERS[pick(2)]), pick(3))?,
                _ => stage.place(&path("/"), pick(3))?,
            }
        }
        assert!(rounds_amid_the_walk > 0, "the walk had ended before any fault");
        assert_exact(&mut stage, &towers)?;
    }
    Ok(())
}

#[test]
fn no_context_is_denied_that_an_old_node_makes_or_moves_during_the_rollout() -> Verdict {
    let mut stage = town(1)?;
    let mut towers = Vec::from_iter((0..FLOORS).map(|floor| floor % 2));
    for node in 0..3 {
        restart::<listed::Town>(&mut stage, node);
        for floor in [node, node, 10 + node] {
            shift(&mut stage, &mut towers, floor)?;
            find_all(&mut stage, 0, 2000)?;
        }
    }
    assert_exact(&mut stage, &towers)
}

#[test]
fn no_context_is_denied_that_keeps_changing_owner_while_no_follow_up_arrives() -> Verdict {
    let mut stage = town(1)?;
    let mut towers = Vec::from_iter((0..FLOORS).map(|floor| floor % 2));
    for node in 0..2 {
        restart::<listed::Town>(&mut stage, node);
        stage.run_for(ms(3000))?;
    }
    for (context, node) in [("/", 0), (TOWERS[0], 1), (TOWERS[1], 1)] {
        stage.place(&path(context), node)?;
    }
    hold_all!(stage, BetweenShards::FollowUp(_));
    restart::<listed::Town>(&mut stage, 2);
    let end = stage.cluster.unix_ms() + 4000;
    for floor in [0, 1, 10].into_iter().cycle() {
        shift(&mut stage, &mut towers, floor)?;
        if stage.cluster.unix_ms() > end {
            break;
        }
    }
    stage.run_for(ms(3000))?;
    find_all(&mut stage, 0, 2000)?;
    let held = stage.cluster.stop_holding();
    stage.cluster.release(held);
    assert_exact(&mut stage, &towers)
}
