//! A salvage that gives up a move. Such a run has lost events, so the checks of `finish` don't apply.

use loom_engine::BetweenShards;
use loom_protocol::{Outcome, Path};
use loom_sim::workloads::{Grove, GroveEvent, Step, Workload};
use loom_sim::{Harm, Packet, Shape, Simulation, Violation, node_name};
use loom_units::{Random, ShardId};
use serde_json::json;

use crate::stage::*;

pub(crate) fn shape_of(nodes: usize) -> Shape {
    let mut shape = Shape::of(nodes);
    shape.tuning.is_balancing_off = true;
    // The audit of checkpoints holds them against the whole history, so none may cover what is to be given up.
    shape.tuning.replicas = Default::default();
    shape.tuning.resident_bytes = 1 << 30;
    shape
}

/// Moves room 0 from its node to that of room 1, and then salvages the shard of `room` to before that. Returns the two shards.
fn move_and_forget(room: u32) -> Result<(Stage, [ShardId; 2]), Violation> {
    move_and_forget_after(room, |_, _| Ok(()))
}

/// The same after a `prelude`, which is given the node of room 1, and is not forgotten.
fn move_and_forget_after(
    room: u32,
    prelude: impl FnOnce(&mut Stage, usize) -> Verdict,
) -> Result<(Stage, [ShardId; 2]), Violation> {
    let mut stage = stage_in(&shape_of(12))?;
    // The two shards then have no node in common.
    stage.place(&room_path(0), 5)?;
    let source = stage.shard_of(look(0))?;
    let holders = stage.cluster.voters(source);
    let mut target = None;
    for node in (0..12).filter(|node| !holders.contains(node)) {
        stage.place(&room_path(1), node)?;
        let shard = stage.shard_of(look(1))?;
        let shared = stage.cluster.voters(shard).iter().filter(|node| holders.contains(node)).count();
        if shared <= 1 {
            target = Some((node, shard));
            break;
        }
    }
    let (node, target) = target.expect("some shard is far enough away");
    let shards = [source, target];
    prelude(&mut stage, node)?;
    let voters = stage.cluster.voters(shards[room as usize]);
    stage.run_for(ms(500))?;
    let (lost, away) = voters.split_at(3);
    away.iter().for_each(|&node| stage.cluster.kill(node));
    stage.place(&room_path(0), node)?;
    assert!(committed(&stage.call(walk(0, 0))?));
    stage.run_for(ms(500))?;

    lost.iter().for_each(|&node| stage.cluster.kill(node));
    lost.iter().for_each(|&node| stage.cluster.harm(node, Harm::Wipe));
    voters.iter().for_each(|&node| stage.cluster.start(node));
    stage.run_for(ms(3000))?;
    let status = stage.insist("status", json!({}), |answer| answer.status == 200)?;
    // It does nothing to a shard that does not need it.
    for shard in status["shards"].as_array().unwrap() {
        stage.insist("salvage", json!({"shard": shard["id"]}), |answer| answer.status == 200)?;
    }
    Ok((stage, shards))
}

/// What a look at room 0 gives at each node.
fn looks(stage: &mut Stage) -> Result<Vec<Outcome>, Violation> {
    let look_at = |node| {
        let client = stage.add_client(Some(node));
        let handle = stage.submit(client, look(0));
        stage.reply(handle)
    };
    (0..12).map(look_at).collect()
}

#[test]
fn a_source_that_forgets_a_move_does_not_own_the_subtree_again() -> Verdict {
    let (mut stage, [source, target]) = move_and_forget(0)?;
    for outcome in looks(&mut stage)? {
        assert!(committed(&outcome) && stamp(&outcome).shard == target.0, "{outcome:?}");
    }
    let home = stage.cluster.leader(source).unwrap();
    stage.place(&room_path(0), home)?;
    assert!(looks(&mut stage)?.iter().all(committed));
    assert_eq!(stage.cluster.wrong_account(), None);
    Ok(())
}

#[test]
fn a_target_that_forgets_a_move_owns_the_subtree_all_the_same() -> Verdict {
    let (mut stage, [_, target]) = move_and_forget(1)?;
    for outcome in looks(&mut stage)? {
        let is_missing = matches!(&outcome, Outcome::Rejected(_, why) if why.code == "no_such_context");
        assert!(is_missing && stamp(&outcome).shard == target.0, "{outcome:?}");
    }
    assert!(committed(&stage.call(walk(1, 1))?));
    Ok(())
}

#[test]
fn a_call_that_waits_for_the_survey_does_not_find_the_old_copy_of_a_forgotten_subtree() -> Verdict {
    let (mut stage, _) = move_and_forget_after(1, |stage, node| {
        // A move that is called off leaves its copy at the target. The node that was asked would try again.
        hold_all!(stage, BetweenShards::Stored(..));
        stage.ask(SPARE, "move", json!({"context": room_path(0), "node": node_name(node)}));
        stage.await_held()?;
        stage.cluster.kill(SPARE);
        stage.cluster.start(SPARE);
        stage.run_for(ms(5000))?;
        stage.release_all();
        stage.run_for(ms(1000))?;
        assert_ne!(stage.shard_of(look(0))?, stage.shard_of(look(1))?);
        // The survey is not to end before the call has come.
        hold_all!(stage, BetweenShards::Surveyed(..));
        Ok(())
    })?;
    let early = stage.send(look(0));
    stage.run_for(ms(3000))?;
    stage.release_all();
    let outcome = stage.reply(early)?;
    assert!(matches!(&outcome, Outcome::Rejected(_, why) if why.code == "no_such_context"), "{outcome:?}");
    Ok(())
}

/// The branches that a grove starts with, owners first.
fn branches() -> Vec<Path> {
    let beneath = ["", "/branch:c", "/branch:d", "/branch:c/branch:a", "/branch:d/branch:a"];
    ["a", "b"].iter().flat_map(|top| beneath.map(|rest| path(&format!("/branch:{top}{rest}")))).collect()
}

/// For so many ticks: events across shards, with timers and follow-ups, and moves. Nobody waits for their ends.
fn stir(grove: &mut Simulation<Grove>, random: &mut Random, ticks: u64) -> Verdict {
    let (branches, nodes) = (branches(), grove.cluster.size() as u64);
    for _ in 0..ticks {
        let mut any_branch = || branches[random.below(branches.len() as u64) as usize].clone();
        let (called, moved, id) = (any_branch(), any_branch(), random.next_u64() >> 32);
        if random.below(4) == 0 {
            let steps = vec![Step::Mix(id), Step::Arm(id, random.below(3000)), Step::Send(id, id % 2)];
            let client = grove.add_client(None);
            grove.submit(client, GroveEvent::Run(called, vec![Step::Mix(id), Step::Each(steps)]));
        }
        if random.below(3) == 0 {
            let context = if random.below(10) == 0 { Path::root() } else { moved };
            let goal = node_name(random.below(nodes) as usize);
            grove.ask(random.below(nodes) as usize, "move", json!({"context": context, "node": goal}));
        }
        grove.run_for(ms(1 + random.below(6)))?;
    }
    Ok(())
}

/// Two nodes stop in the midst of all that, and later three others lose their disks. Nodes crash during the salvage.
fn salvage_amid_work(seed: u64) -> Verdict {
    let mut random = Random(seed);
    let nodes = 5 + random.below(4) as usize;
    let mut grove = Simulation::<Grove>::found(&shape_of(nodes), seed)?;
    let mut victims: Vec<usize> = (0..nodes).collect();
    victims.sort_by_cached_key(|_| random.next_u64());
    let (away, lost) = victims[..5].split_at(2);
    for &node in away {
        stir(&mut grove, &mut random, 60)?;
        grove.cluster.kill(node);
    }
    stir(&mut grove, &mut random, 400)?;
    lost.iter().for_each(|&node| grove.cluster.harm(node, Harm::Wipe));
    victims[..5].iter().for_each(|&node| grove.cluster.start(node));
    // A crash may end a salvage that has not begun, so the last is left alone.
    for has_crash in [true, true, false] {
        grove.run_for(ms(3000))?;
        let status = grove.insist("status", json!({}), |answer| answer.status == 200)?;
        for shard in status["shards"].as_array().unwrap() {
            grove.insist("salvage", json!({"shard": shard["id"]}), |answer| answer.status == 200)?;
        }
        let (ticks, crashed) = (random.below(150), random.below(nodes as u64) as usize);
        stir(&mut grove, &mut random, ticks)?;
        if has_crash {
            grove.cluster.kill(crashed);
            grove.cluster.start(crashed);
        }
    }
    grove.run_for(ms(5000))?;

    // What was lost can be deleted and created again by its owner.
    for branch in branches() {
        let (owner, name) = (branch.parent().unwrap(), branch.as_str().rsplit(':').next().unwrap().to_owned());
        if !committed(&grove.call(GroveEvent::Run(branch.clone(), Vec::new()))?) && !owner.is_root() {
            let outcome =
                grove.call(GroveEvent::Run(owner.clone(), vec![Step::Delete(name.clone()), Step::Create(name)]))?;
            assert!(committed(&outcome) || !committed(&grove.call(GroveEvent::Run(owner, Vec::new()))?), "{outcome:?}");
            assert_eq!(committed(&grove.call(GroveEvent::Run(branch.clone(), Vec::new()))?), committed(&outcome));
        }
        let mut owners = Vec::new();
        for node in 0..nodes {
            let client = grove.add_client(Some(node));
            let handle = grove.submit(client, GroveEvent::Run(branch.clone(), vec![Step::Each(vec![Step::Add(1)])]));
            owners.push(stamp(&grove.reply(handle)?).shard);
        }
        assert!(owners.iter().all(|&owner| owner == owners[0]), "{branch} is on {owners:?}");
    }
    assert_eq!(grove.cluster.wrong_account(), None);
    Ok(())
}

/// It runs two seeds, or those in `$SEEDS`.
#[test]
fn after_a_salvage_amid_moves_events_and_crashes_each_context_has_one_owner() -> Verdict {
    let seeds = std::env::var("SEEDS").unwrap_or("0..2".into());
    let (first, last) = seeds.split_once("..").unwrap();
    (first.parse().unwrap()..last.parse().unwrap()).try_for_each(|seed| {
        println!("seed {seed}");
        salvage_amid_work(seed)
    })
}

#[test]
fn a_shard_that_has_lost_every_disk_does_not_keep_other_salvaged_shards_from_serving() {
    let mut stage = lose_a_whole_shard_and_salvage().unwrap();
    let outcome = stage.call(walk(0, 0));
    assert!(outcome.as_ref().is_ok_and(committed), "cluster-4: a salvaged shard waits for one that can't be salvaged");
}

/// All five disks of one shard are lost, and with them most of those of room 0's shard.
fn lose_a_whole_shard_and_salvage() -> Result<Stage, Violation> {
    let mut stage = stage_in(&shape_of(12))?;
    let spared = stage.shard_of(look(0))?;
    let holders = stage.cluster.voters(spared);
    let status = stage.insist("status", json!({}), |answer| answer.status == 200)?;
    let ids = status["shards"].as_array().unwrap().iter().map(|shard| shard["id"].as_str().unwrap());
    let shards: Vec<ShardId> = ids.map(|id| ShardId(u64::from_str_radix(id, 16).unwrap())).collect();
    let shared = |voters: &Vec<usize>| voters.iter().filter(|node| holders.contains(node)).count();
    let lost = shards.iter().map(|&shard| stage.cluster.voters(shard)).find(|it| (3..5).contains(&shared(it))).unwrap();
    lost.iter().for_each(|&node| stage.cluster.harm(node, Harm::Wipe));
    lost.iter().for_each(|&node| stage.cluster.start(node));
    stage.run_for(ms(3000))?;
    for shard in shards {
        stage.insist("salvage", json!({"shard": format!("{:016x}", shard.0)}), |answer| answer.status == 200)?;
    }
    Ok(stage)
}

/// Every disk of the shard that has `context` is wiped, and each shard that has lost too many is salvaged.
fn lose_every_disk_of(context: &str) -> Result<Stage, Violation> {
    let mut stage = stage_in(&shape_of(12))?;
    stage.run_for(ms(500))?;
    let place = stage.insist("where", json!({"context": context}), |answer| answer.status == 200)?;
    let voters = stage.cluster.voters(ShardId(u64::from_str_radix(place["shard"].as_str().unwrap(), 16).unwrap()));
    voters.iter().for_each(|&node| stage.cluster.kill(node));
    voters.iter().for_each(|&node| stage.cluster.harm(node, Harm::Wipe));
    voters.iter().for_each(|&node| stage.cluster.start(node));
    stage.run_for(ms(3000))?;
    let status = stage.insist("status", json!({}), |answer| answer.status == 200)?;
    for shard in status["shards"].as_array().unwrap() {
        stage.insist("salvage", json!({"shard": shard["id"]}), |answer| answer.status == 200)?;
    }
    stage.insist("status", json!({}), |answer| answer.body["tolerates"] == 2)?;
    Ok(stage)
}

#[test]
fn a_shard_that_has_lost_every_disk_goes_on_empty_and_holds_up_no_other() -> Verdict {
    let mut stage = lose_every_disk_of(room_path(0).as_str())?;
    for outcome in looks(&mut stage)? {
        assert!(matches!(&outcome, Outcome::Rejected(_, why) if why.code == "no_such_context"), "{outcome:?}");
    }
    assert!(committed(&stage.call(walk(1, 1))?));
    Ok(())
}

#[test]
fn a_root_shard_that_goes_on_empty_takes_nothing_from_the_others() -> Verdict {
    let mut stage = lose_every_disk_of("/")?;
    assert!(looks(&mut stage)?.iter().all(committed));
    assert!(committed(&stage.call(walk(1, 1))?));
    Ok(())
}

/// Wipes every disk of `shard`, and salvages each shard that has lost too many.
pub(crate) fn wipe_and_salvage<W: Workload>(sim: &mut Simulation<W>, shard: ShardId) -> Verdict {
    sim.run_for(ms(500))?;
    let voters = sim.cluster.voters(shard);
    voters.iter().for_each(|&node| sim.cluster.kill(node));
    voters.iter().for_each(|&node| sim.cluster.harm(node, Harm::Wipe));
    voters.iter().for_each(|&node| sim.cluster.start(node));
    sim.run_for(ms(3000))?;
    let status = sim.insist("status", json!({}), |answer| answer.status == 200)?;
    for shard in status["shards"].as_array().unwrap() {
        sim.insist("salvage", json!({"shard": shard["id"]}), |answer| answer.status == 200)?;
    }
    sim.insist("status", json!({}), |answer| answer.body["tolerates"] == 2)?;
    Ok(())
}

const LOST: &str = "/branch:a/branch:c";
const SURVIVOR: &str = "/branch:a/branch:c/branch:a";

/// The shard of `LOST` goes on empty. Those of its owner and of its child, whose tally is 7, keep all that they had.
fn lose_a_branch_between_two_others() -> Result<Simulation<Grove>, Violation> {
    let mut grove = Simulation::<Grove>::found(&shape_of(12), 1)?;
    for (context, node) in [("/branch:a", 0), (SURVIVOR, 0), (LOST, 6), (SURVIVOR, 1)] {
        grove.place(&path(context), node)?;
    }
    assert!(committed(&grove.call(GroveEvent::Run(path(SURVIVOR), vec![Step::Add(7)]))?));
    let shard = stamp(&grove.call(GroveEvent::Run(path(LOST), Vec::new()))?).shard;
    wipe_and_salvage(&mut grove, ShardId(shard))?;
    assert!(exists(&mut grove, "/branch:a")? && !exists(&mut grove, LOST)? && exists(&mut grove, SURVIVOR)?);
    Ok(grove)
}

fn exists(grove: &mut Simulation<Grove>, context: &str) -> Result<bool, Violation> {
    Ok(committed(&grove.call(GroveEvent::Run(path(context), Vec::new()))?))
}

#[test]
fn deleting_a_lost_context_deletes_its_descendants_on_other_shards() -> Verdict {
    let mut grove = lose_a_branch_between_two_others()?;
    assert!(committed(&grove.call(GroveEvent::Run(path("/branch:a"), vec![Step::Delete("c".into())]))?));
    assert!(!exists(&mut grove, SURVIVOR)?, "it has outlived the deletion of its owner");
    assert!(is_new_when_created_again(&mut grove)?);
    assert_eq!(grove.cluster.wrong_account(), None);
    Ok(())
}

fn run_at(grove: &mut Simulation<Grove>, context: &str, steps: Vec<Step>) -> Verdict {
    let outcome = grove.call(GroveEvent::Run(path(context), steps))?;
    assert!(committed(&outcome), "{outcome:?}");
    Ok(())
}

/// Whether the packet has a call between shards to `context`. No public method tells where a call goes.
fn has_call_to(packet: &Packet, context: &str) -> bool {
    let is_to = |call: &BetweenShards| format!("{call:?}").contains(&format!("{:?}", path(context)));
    packet
        .messages()
        .any(|it| it.between_shards().is_some_and(|it| matches!(it, BetweenShards::Prepare(_)) && is_to(it)))
}

/// One after another, more than `CALLS_IN_SEQUENCE` of them could never be deleted.
#[test]
fn the_survivors_of_a_lost_context_are_deleted_at_once() -> Verdict {
    const SIBLING: &str = "/branch:a/branch:c/branch:b";
    let mut grove = Simulation::<Grove>::found(&shape_of(12), 1)?;
    run_at(&mut grove, LOST, vec![Step::Create("b".into())])?;
    for (context, node) in [("/branch:a", 0), (SURVIVOR, 0), (LOST, 6), (SURVIVOR, 1), (SIBLING, 1)] {
        grove.place(&path(context), node)?;
    }
    let shard = grove.shard_of(GroveEvent::Run(path(LOST), Vec::new()))?;
    wipe_and_salvage(&mut grove, shard)?;
    grove.cluster.hold(|packet| has_call_to(packet, SURVIVOR) || has_call_to(packet, SIBLING));
    let deletion = grove.send(GroveEvent::Run(path("/branch:a"), vec![Step::Delete("c".into())]));
    grove.await_held()?;
    grove.run_for(ms(20))?;
    let is_called = |context| grove.cluster.held().iter().any(|packet| has_call_to(packet, context));
    assert!(is_called(SURVIVOR) && is_called(SIBLING), "one waits for the other");
    grove.release_all();
    assert!(committed(&grove.reply(deletion)?));
    assert!(!exists(&mut grove, SURVIVOR)? && !exists(&mut grove, SIBLING)?);
    assert_eq!(grove.cluster.wrong_account(), None);
    Ok(())
}

/// Nothing is salvaged here. The map still places a former child on a shard that the deletion has no need of.
#[test]
fn a_context_whose_creation_is_still_on_its_way_is_not_taken_for_lost() -> Verdict {
    let mut grove = Simulation::<Grove>::found(&shape_of(7), 1)?;
    for (context, node) in [("/branch:a", 0), (LOST, 1), (SURVIVOR, 2)] {
        grove.place(&path(context), node)?;
    }
    run_at(&mut grove, "/branch:a", vec![Step::Delete("c".into())])?;
    grove.run_for(ms(50))?;
    grove.cluster.hold(|packet| carries!(packet, BetweenShards::Resolve(_)) && !has_call_to(packet, LOST));
    grove.cluster.record(|packet| has_call_to(packet, LOST) || has_call_to(packet, SURVIVOR));
    run_at(&mut grove, "/branch:a", vec![Step::Create("c".into())])?;
    grove.await_held()?;
    let deletion = grove.send(GroveEvent::Run(path("/branch:a"), vec![Step::Delete("c".into())]));
    grove.run_for(ms(20))?;
    let calls = grove.cluster.take_recorded();
    assert!(calls.iter().filter(|packet| has_call_to(packet, LOST)).count() >= 2, "the deletion has not set out");
    assert!(!calls.iter().any(|packet| has_call_to(packet, SURVIVOR)), "it waits for a shard that it does not need");
    grove.release_all();
    assert!(committed(&grove.reply(deletion)?));
    Ok(())
}

/// Whether `SURVIVOR` is new, once it and its owner have been created again.
fn is_new_when_created_again(grove: &mut Simulation<Grove>) -> Result<bool, Violation> {
    let again = vec![Step::Create("c".into()), Step::Call("c".into(), vec![Step::Create("a".into())])];
    run_at(grove, "/branch:a", again)?;
    let mut tally = |context| match grove.call(GroveEvent::Run(path(context), vec![Step::Tally])) {
        Ok(Outcome::Ok(_, seen)) => seen,
        outcome => panic!("{outcome:?}"),
    };
    Ok(tally(SURVIVOR) == tally(LOST))
}

#[test]
fn deleting_a_lost_context_deletes_a_descendant_that_has_since_come_to_its_shard() {
    let mut grove = lose_a_branch_between_two_others().unwrap();
    let shard = grove.shard_of(GroveEvent::Run(path(LOST), Vec::new())).unwrap();
    grove.run_for(ms(5000)).unwrap();
    let has_come = (0..12).any(|node| {
        grove.place(&path(SURVIVOR), node).unwrap();
        grove.shard_of(GroveEvent::Run(path(SURVIVOR), Vec::new())).unwrap() == shard
    });
    assert!(has_come, "no move leads to that shard");
    run_at(&mut grove, "/branch:a", vec![Step::Delete("c".into())]).unwrap();
    assert!(is_new_when_created_again(&mut grove).unwrap(), "it has outlived the deletion of its owner");
}

#[test]
#[should_panic(expected = "cluster-4")]
fn a_child_that_its_owner_has_forgotten_is_new_when_it_is_created_again() {
    let mut grove = Simulation::<Grove>::found(&shape_of(12), 1).unwrap();
    for (context, node) in [("/branch:a", 0), ("/", 6), ("/branch:a", 0)] {
        grove.place(&path(context), node).unwrap();
    }
    let tally =
        |grove: &mut Simulation<Grove>, context| match grove.call(GroveEvent::Run(path(context), vec![Step::Tally])) {
            Ok(Outcome::Ok(_, seen)) => seen,
            outcome => panic!("{outcome:?}"),
        };
    run_at(&mut grove, "/branch:a", vec![Step::Add(7)]).unwrap();
    let shard = grove.shard_of(GroveEvent::Plant("y".into(), 8)).unwrap();
    wipe_and_salvage(&mut grove, shard).unwrap();
    assert!(exists(&mut grove, "/branch:a").unwrap() && !exists(&mut grove, "/branch:y").unwrap());
    for (name, postbox) in [("a", 0), ("z", 9)] {
        assert!(committed(&grove.call(GroveEvent::Plant(name.into(), postbox)).unwrap()));
    }
    assert!(tally(&mut grove, "/branch:a") == tally(&mut grove, "/branch:z"), "cluster-4: it has its old state");
}

/// One survivor has missed that a member was replaced, and its directory does not show that the shard has stopped. The only
/// other disk that may be left is the new member's. Returns whether the salvage keeps an event from after the change.
fn salvage_with_a_survivor_that_is_behind(is_new_member_wiped: bool) -> Result<bool, Violation> {
    let mut stage = stage_in(&shape_of(12))?;
    let shard = stage.shard_of(look(0))?;
    let old_voters = stage.cluster.voters(shard);
    let followers: Vec<_> = old_voters.iter().copied().filter(|node| ![FIRST, GATEWAY].contains(node)).collect();
    let (survivor, replaced) = (followers[0], followers[1]);
    let has_records = |packet: &Packet| packet.messages().any(|it| it.gossip().is_some_and(|it| !it.is_empty()));
    let is_for_survivor = move |packet: &Packet| packet.to == survivor && packet.from != survivor;
    stage.cluster.hold(move |packet| is_for_survivor(packet) && (is_append(packet) || has_records(packet)));
    stage.cluster.kill(replaced);
    stage.insist("lost", json!({"node": node_name(replaced)}), |answer| answer.status == 200)?;
    stage.run_until("the member is replaced", |stage| {
        let voters = stage.cluster.voters(shard);
        voters.len() == 5 && !voters.contains(&replaced)
    })?;
    let grant = emberfall_check::Event::Grant { room: room(0), player: name(0), gold: 5 };
    assert!(committed(&stage.call(grant)?));
    let Outcome::Ok(_, before) = stage.call(look(0))? else { panic!("a look failed") };
    stage.run_for(ms(500))?;
    let voters = stage.cluster.voters(shard);
    assert!(voters.contains(&survivor));
    let new_member = *voters.iter().find(|node| !old_voters.contains(node)).unwrap();

    let mut lost: Vec<_> = old_voters.into_iter().filter(|&node| node != survivor).collect();
    lost.extend(is_new_member_wiped.then_some(new_member));
    lost.iter().for_each(|&node| stage.cluster.kill(node));
    lost.iter().for_each(|&node| stage.cluster.harm(node, Harm::Wipe));
    stage.cluster.stop_holding();
    stage.cluster.hold(move |packet| is_for_survivor(packet) && has_records(packet));
    lost.iter().for_each(|&node| stage.cluster.start(node));
    stage.run_for(ms(3000))?;
    // The survivor is told first.
    let asked = (0..12).find(|node| !voters.contains(node) && *node != replaced).unwrap();
    for is_new_member_told in [false, true] {
        stage.cluster.set_cut(asked, new_member, !is_new_member_told);
        let request = stage.ask(asked, "salvage", json!({"shard": format!("{:016x}", shard.0)}));
        stage.run_for(ms(1000))?;
        assert_eq!(stage.answer(request).map(|answer| answer.status), Some(200), "{:?}", stage.answer(request));
    }
    stage.run_until("the shard is salvaged", |stage| stage.cluster.leader(shard).is_some())?;

    stage.cluster.stop_holding();
    stage.run_for(ms(3000))?;
    let status = stage.insist("status", json!({}), |answer| answer.status == 200)?;
    for shard in status["shards"].as_array().unwrap() {
        stage.insist("salvage", json!({"shard": shard["id"]}), |answer| answer.status == 200)?;
    }
    let Outcome::Ok(_, after) = stage.call(look(0))? else { panic!("a look failed") };
    Ok(after == before)
}

#[test]
fn a_survivor_whose_directory_is_out_of_date_gives_way_to_a_better_one() -> Verdict {
    assert!(salvage_with_a_survivor_that_is_behind(false)?, "an event that a disk still had was given up");
    Ok(())
}

#[test]
fn a_survivor_does_not_wait_for_good_for_a_wiped_member_that_it_never_knew() -> Verdict {
    assert!(!salvage_with_a_survivor_that_is_behind(true)?, "the survivor was not behind");
    Ok(())
}

#[test]
fn a_node_that_has_only_its_saved_directory_refuses_to_salvage() -> Verdict {
    let mut stage = stage()?;
    let shard = stage.shard_of(look(0))?;
    stage.cluster.kill(GATEWAY);
    stage.cluster.set_isolated(GATEWAY, true);
    stage.cluster.start(GATEWAY);
    stage.run_for(ms(100))?;
    let request = stage.ask(GATEWAY, "salvage", json!({"shard": format!("{:016x}", shard.0)}));
    stage.run_for(ms(100))?;
    let answer = stage.answer(request).unwrap();
    assert!(answer.status == 503 && answer.body.to_string().contains("only just started"), "{answer:?}");
    Ok(())
}
