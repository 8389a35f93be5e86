//! More events across shards want one cell than can take turns at it.

use loom_protocol::Outcome;
use loom_sim::workloads::{Grove, GroveEvent, Step};
use loom_sim::{EventHandle, Shape, Simulation, Violation, Weather};

use crate::stage::*;

const TOP: &str = "/branch:a";
const MIDDLE: &str = "/branch:a/branch:b";
const BOTTOM: &str = "/branch:a/branch:b/branch:c";

/// Three contexts, each the owner of the next, on nodes of their own. About 80 events a second can take turns at a callee.
fn grove() -> Result<Simulation<Grove>, Violation> {
    let mut grove = Simulation::<Grove>::found(&Shape { latency: ms(1), ..Shape::of(7) }, 1)?;
    grove.call(GroveEvent::Run(path(TOP), vec![Step::Create("b".into()), call("b", Step::Create("c".into()))]))?;
    for (node, context) in [TOP, MIDDLE, BOTTOM].into_iter().enumerate() {
        grove.place(&path(context), node)?;
    }
    // A client that is redirected holds its later calls back.
    let read = grove.send(GroveEvent::Run(path(TOP), vec![Step::Digest]));
    grove.reply(read)?;
    Ok(grove)
}

fn call(child: &str, step: Step) -> Step {
    Step::Call(child.into(), vec![step])
}

/// Sends an event from each of 2,000 clients, which give up what is declined. Each must have ended
/// within 10 s, and a replay without those that were given up must explain all else. Returns how many committed.
fn flood(steps: impl Fn(u64) -> Vec<Step>) -> Result<usize, Violation> {
    let mut grove = grove()?;
    let mut events = Vec::new();
    for id in 0..2000 {
        let client = grove.add_client(Some(GATEWAY));
        grove.give_up_when_declined(client);
        events.push(grove.submit(client, GroveEvent::Run(path(TOP), steps(id))));
    }
    grove.run_for(ms(10_000))?;
    let open = events.iter().filter(|&&event| grove.outcome(event).is_none()).count();
    assert_eq!(open, 0, "so many calls have neither an outcome nor been declined");
    grove.finish()?;
    Ok(count_committed(&grove, &events))
}

fn count_committed(grove: &Simulation<Grove>, events: &[EventHandle]) -> usize {
    events.iter().filter(|&&event| matches!(grove.outcome(event), Some(Outcome::Ok(..)))).count()
}

#[test]
fn a_crowd_at_a_callee_takes_turns_or_is_declined() -> Verdict {
    let committed = flood(|id| vec![call("b", Step::Mix(id))])?;
    assert!(committed > 150, "{committed}");
    Ok(())
}

#[test]
fn a_crowd_at_a_callees_callee_takes_turns_or_is_declined_and_leaves_nothing_on_the_way() -> Verdict {
    let committed = flood(|id| vec![call("b", Step::Add(1)), call("b", call("c", Step::Mix(id)))])?;
    assert!(committed > 100, "{committed}");
    Ok(())
}

/// Too few clients to form a line, but each with more open than can run in 10 s.
#[test]
fn deep_pipelines_are_declined_before_their_gateway_must_leave_them_in_doubt() -> Verdict {
    let mut grove = grove()?;
    for first in [0, 1000, 2000, 3000] {
        let client = grove.add_client(Some(GATEWAY));
        for id in first..first + 256 {
            grove.submit(client, GroveEvent::Run(path(TOP), vec![call("b", Step::Mix(id))]));
        }
    }
    grove.cluster.record(|packet| carries!(packet, ToGateway::Response(_, loom_engine::Response::Declined(_))));
    grove.run_for(ms(3900))?;
    assert!(!grove.cluster.take_recorded().is_empty());
    grove.finish()
}

#[test]
fn a_crowd_that_never_gives_up_is_served_at_the_pace_of_the_cell() -> Verdict {
    let mut grove = grove()?;
    let event = |id| GroveEvent::Run(path(TOP), vec![call("b", Step::Add(1)), call("b", Step::Mix(id))]);
    let events: Vec<_> = (0..1500).map(|id| grove.send(event(id))).collect();
    grove.run_for(ms(30_000))?;
    assert_eq!(count_committed(&grove, &events), events.len());
    grove.finish()
}

/// Each is declined in time, which is all that the protocol promises. But their turns take longer than that together.
#[test]
#[should_panic(expected = "cell-1")]
fn a_crowd_that_never_gives_up_has_its_outcomes_within_10_s() {
    let mut grove = grove().unwrap();
    let mut events = Vec::new();
    for id in 0..1500 {
        let client = grove.add_client(Some(GATEWAY));
        events.push(grove.submit(client, GroveEvent::Run(path(TOP), vec![call("b", Step::Mix(id))])));
    }
    grove.run_for(ms(10_000)).unwrap();
    assert_eq!(count_committed(&grove, &events), events.len(), "cell-1: the others wait for the backlog");
}

/// The replay leaves out what was given up, so it fails if any of that was applied.
#[test]
fn what_is_declined_is_never_applied_amid_repeats_and_a_failover() -> Verdict {
    for (failing, step) in [(0, call("b", Step::Mix(1))), (1, call("b", call("c", Step::Mix(1))))] {
        let mut grove = grove()?;
        grove.cluster.set_weather(Weather { duplication: 50, longest_delay: ms(500), ..Weather::default() });
        let mut events = Vec::new();
        for _ in 0..1500 {
            let client = grove.add_client(Some(GATEWAY));
            grove.give_up_when_declined(client);
            events.push(grove.submit(client, GroveEvent::Run(path(TOP), vec![Step::Add(1), step.clone()])));
            grove.run_for(ms(1))?;
        }
        // Calls are declined from 3 s on. One whose first sending was repeated is in doubt, and is never given up.
        grove.run_for(ms(2400))?;
        grove.cluster.kill(failing);
        grove.run_for(ms(2000))?;
        grove.cluster.start(failing);
        grove.run_for(ms(10_000))?;
        grove.finish()?;
        let committed = count_committed(&grove, &events);
        assert!((1..events.len()).contains(&committed), "{committed} committed after node {failing} failed");
    }
    Ok(())
}
