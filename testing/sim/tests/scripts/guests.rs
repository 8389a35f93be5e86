//! A lane that leads a failed node's shard beside its own, and has no time for both.

use loom_protocol::Outcome;
use loom_sim::workloads::{Grove, GroveEvent, Step};
use loom_sim::{Shape, Simulation, Violation};

use crate::stage::*;

const BRANCHES: [&str; 5] =
    ["/branch:b", "/branch:a/branch:c", "/branch:a/branch:d", "/branch:b/branch:c", "/branch:b/branch:d"];
const CLIENTS_OF_A_BRANCH: usize = 40;
/// A client that has so many events open gives further ones up unsent, as their deadlines would.
const MAX_OPEN: usize = 3;

/// What the clients of some branches have met.
#[derive(Debug, Default)]
struct Service {
    longest_wait_ms: u128,
    committed: usize,
    given_up: usize,
    /// The nodes that led them 1.5 s after the kill.
    leaders: Vec<Option<usize>>,
    /// How many engines had started for them by then.
    engines: u64,
}

/// Five nodes each have a branch that keeps them so busy, and some are killed. Nothing moves. Returns how the survivors'
/// branches are served in the next 12 s, and how the failed ones are.
fn service_after_a_kill(busy_percent: u32, killed: &[usize]) -> Result<[Service; 2], Violation> {
    let mut shape = Shape::of(5);
    shape.tuning.stopwatch = Some(loom_sim::stopwatch);
    shape.tuning.is_balancing_off = true;
    let mut grove = Simulation::<Grove>::found(&shape, 1)?;
    grove.cluster.excuses_stalls = true;
    let (mut clients, mut shards) = (Vec::new(), Vec::new());
    for (node, branch) in BRANCHES.into_iter().enumerate() {
        grove.place(&path(branch), node)?;
        shards.push(grove.shard_of(GroveEvent::Run(path(branch), vec![Step::Add(1)]))?);
        clients.push([(); CLIENTS_OF_A_BRANCH].map(|()| grove.add_client(Some(node))));
    }
    clients.iter().flatten().for_each(|&client| grove.give_up_when_declined(client));
    grove.cluster.slow_down("run", ms(10) * busy_percent / 100);
    let (mut open, mut services) = (Vec::new(), <[Service; 2]>::default());
    for step in 0..1300 {
        if step == 100 {
            killed.iter().for_each(|&node| grove.cluster.kill(node));
            services[1].engines = grove.cluster.engines_started();
        } else if step == 250 {
            services[1].engines = grove.cluster.engines_started() - services[1].engines;
            for (node, &shard) in shards.iter().enumerate() {
                services[usize::from(killed.contains(&node))].leaders.push(grove.cluster.leader(shard));
            }
        }
        for (node, branch) in BRANCHES.into_iter().enumerate() {
            let client = clients[node][step % CLIENTS_OF_A_BRANCH];
            if open.iter().filter(|&&(_, other, _, _)| other == client).count() < MAX_OPEN {
                let call = grove.submit(client, GroveEvent::Run(path(branch), vec![Step::Add(1)]));
                open.push((node, client, call, grove.cluster.time()));
            } else {
                services[usize::from(killed.contains(&node))].given_up += 1;
            }
        }
        grove.run_for(ms(10))?;
        open.retain(|&(node, _, call, sent)| {
            let service = &mut services[usize::from(killed.contains(&node))];
            service.longest_wait_ms = service.longest_wait_ms.max((grove.cluster.time() - sent).as_millis());
            match grove.outcome(call) {
                None => return true,
                Some(Outcome::Error(_)) => service.given_up += 1,
                Some(_) => service.committed += 1,
            }
            false
        });
    }
    grove.finish()?;
    Ok(services)
}

fn check_that_bystanders_do_not_pay(busy_percent: u32) -> Verdict {
    let [bystanders, failed] = service_after_a_kill(busy_percent, &[4])?;
    println!("{busy_percent}%: {bystanders:?} {failed:?}");
    assert!(bystanders.given_up == 0 && bystanders.longest_wait_ms < 200, "{bystanders:?}");
    assert!(failed.given_up > 0 && failed.longest_wait_ms < 10_000, "{failed:?}");
    // The guest gets most of the time that the lane's own shard leaves.
    let fits = 1200 * (100 - busy_percent as usize) / busy_percent as usize;
    assert!(failed.committed > 100 + fits * 3 / 4, "{failed:?}, where {fits} more fit");
    Ok(())
}

#[test]
fn bystanders_do_not_pay_for_a_failure_on_lanes_that_are_70_percent_busy() -> Verdict {
    check_that_bystanders_do_not_pay(70)
}

#[test]
fn bystanders_do_not_pay_for_a_failure_on_lanes_that_are_90_percent_busy() -> Verdict {
    check_that_bystanders_do_not_pay(90)
}

#[test]
fn a_guest_for_which_the_lane_has_time_gives_nothing_up() -> Verdict {
    let [bystanders, failed] = service_after_a_kill(45, &[4])?;
    assert_eq!(bystanders.given_up + failed.given_up, 0, "{bystanders:?} {failed:?}");
    Ok(())
}

/// In half of these pairs, one's heir is the other.
#[test]
fn the_shards_of_two_busy_nodes_that_fail_together_go_to_different_lanes() -> Verdict {
    for killed in (0..5).flat_map(|second| (0..second).map(move |first| [first, second])) {
        let [bystanders, failed] = service_after_a_kill(70, &killed)?;
        assert!(matches!(failed.leaders[..], [Some(one), Some(other)] if one != other), "{killed:?}: {failed:?}");
        assert!(bystanders.given_up == 0 && bystanders.longest_wait_ms < 200, "{killed:?}: {bystanders:?}");
        assert!(failed.longest_wait_ms < 10_000, "{killed:?}: {failed:?}");
        assert_eq!(failed.engines, 2, "{killed:?}: a lane took calls for a shard that it then passed on");
    }
    Ok(())
}

/// The longest wait in ms, if five slow nodes each have a branch that keeps them so busy, and one of them is killed.
/// A branch's calls go to so many `leaves` in turn, or with none to itself. It stops at the first that passes 10 s.
fn longest_wait_after_a_kill(busy_percent: u64, leaves: usize, seed: u64) -> Result<u128, Violation> {
    let mut shape = Shape::of(5);
    shape.tuning.stopwatch = Some(loom_sim::stopwatch);
    shape.tuning.slow_call = ms(3_600_000);
    let mut grove = Simulation::<Grove>::found(&shape, seed)?;
    for (node, branch) in BRANCHES.into_iter().enumerate() {
        grove.place(&path(branch), node)?;
        let create = |leaf: usize| Step::Create(leaf.to_string());
        assert!(committed(&grove.call(GroveEvent::Run(path(branch), (0..leaves).map(create).collect()))?));
    }
    grove.cluster.slow_down("run", ms(busy_percent));
    let (mut open, mut longest) = (Vec::new(), 0);
    for step in 0..400 {
        if step == 30 {
            assert!(longest < 1000, "a call waited for {longest} ms before the kill");
            grove.cluster.kill(4);
        }
        for (node, branch) in BRANCHES.into_iter().enumerate() {
            let client = grove.add_client(Some(node % 4));
            let to =
                usize::checked_rem(step, leaves).map_or(path(branch), |leaf| path(&format!("{branch}/branch:{leaf}")));
            open.push((grove.submit(client, GroveEvent::Run(to, vec![Step::Add(1)])), grove.cluster.time()));
        }
        grove.run_for(ms(100))?;
        open.retain(|&(call, _)| grove.outcome(call).is_none());
        longest = longest.max(open.first().map_or(0, |&(_, sent)| (grove.cluster.time() - sent).as_millis()));
        if longest > 10_000 {
            break;
        }
    }
    Ok(longest)
}

#[test]
fn no_wait_passes_10_s_when_a_node_with_time_to_spare_is_killed() {
    let wait = longest_wait_after_a_kill(30, 0, 1).unwrap();
    assert!(wait <= 10_000, "{wait} ms");
}

/// No client gives up, and the four that are left have cores enough for all the work only if they share it.
#[test]
fn no_wait_passes_10_s_when_a_busy_node_is_killed() {
    let mut slow_runs = 0;
    for seed in 1..=48 {
        let wait = longest_wait_after_a_kill(70, 14, seed).unwrap();
        assert!(wait <= 10_000, "a call has waited for {wait} ms, with seed {seed}");
        slow_runs += usize::from(wait > 5000);
    }
    // A rare wait of 10 s comes with frequent ones of 5 s, and a few seeds are enough to show those.
    assert!(slow_runs <= 16, "calls have waited for over 5 s in {slow_runs} runs");
}

/// The four have cores enough for this too: none needs to be over 98% busy. But they share the work too slowly.
#[test]
#[should_panic(expected = "promises-8")]
fn no_wait_passes_10_s_when_a_busier_node_is_killed() {
    for seed in 1..=48 {
        let wait = longest_wait_after_a_kill(76, 14, seed).unwrap();
        assert!(wait <= 10_000, "promises-8: a call has waited for {wait} ms, with seed {seed}");
    }
}
