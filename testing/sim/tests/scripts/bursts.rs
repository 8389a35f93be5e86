//! Events and moves that send far more between two shards than a link's queue holds, and a burst of calls that panic.

use loom_protocol::{Call, ClientMessage, Encoding, NodeMessage, Outcome, Payload, Reply};
use loom_sim::workloads::{Grove, GroveEvent, Step};
use loom_sim::{Shape, Simulation, Violation};

use crate::belfry::Belfry;
use crate::stage::*;

const BYTES_PER_SECOND: u64 = 12 << 20;
const QUEUE_BYTES: u64 = 3 << 19;

fn grove() -> Result<Simulation<Grove>, Violation> {
    let mut shape = Shape::of(7);
    shape.tuning.is_balancing_off = true;
    Simulation::found(&shape, 1)
}

fn run(grove: &mut Simulation<Grove>, at: &str, steps: Vec<Step>) -> Verdict {
    let (began, handle) = (grove.cluster.time(), grove.send(GroveEvent::Run(path(at), steps)));
    assert!(committed(&grove.reply(handle)?));
    assert!(grove.cluster.time() - began < ms(10_000));
    Ok(())
}

/// Has `/branch:a/branch:c` call 40 children on another node at once, with about 100 KB for each.
fn after_wide_event(at: &str, wrap: fn(Step) -> Step) -> Result<Simulation<Grove>, Violation> {
    let mut grove = grove()?;
    grove.place(&path("/branch:a"), REGION)?;
    grove.place(&path("/branch:a/branch:c"), FIRST)?;
    run(&mut grove, "/branch:a/branch:c", (0..40).map(|child| Step::Create(child.to_string())).collect())?;
    for child in 0..40 {
        grove.place(&path(&format!("/branch:a/branch:c/branch:{child}")), SECOND)?;
    }
    grove.cluster.narrow_links(BYTES_PER_SECOND, QUEUE_BYTES);
    let steps = [vec![Step::Mix(1), Step::Delete("x".repeat(60_000))], vec![Step::Digest; 5000]].concat();
    run(&mut grove, at, vec![wrap(Step::Each(steps))])?;
    Ok(grove)
}

fn check_wide_event(at: &str, wrap: fn(Step) -> Step) -> Verdict {
    let mut grove = after_wide_event(at, wrap)?;
    assert!(grove.cluster.overflows() > 0, "the burst fits the queue");
    grove.finish()
}

#[test]
fn an_event_whose_calls_and_answers_overfill_a_link_ends() -> Verdict {
    check_wide_event("/branch:a/branch:c", |step| step)
}

#[test]
fn an_event_whose_callees_calls_and_answers_overfill_a_link_ends() -> Verdict {
    check_wide_event("/branch:a", |step| Step::Call("c".into(), vec![step]))
}

/// While the queue is full, it drops the packets of all who share the link.
#[test]
#[should_panic(expected = "engine-9")]
fn a_wide_event_leaves_room_on_its_link() {
    let grove = after_wide_event("/branch:a/branch:c", |step| step).unwrap();
    assert_eq!(grove.cluster.overflows(), 0, "engine-9: the first burst overfills the link");
}

/// A context is filled, its leader restarts, and it is moved before anything has loaded it.
fn check_cold_move(fillings: Vec<Vec<Step>>, bytes_per_second: u64) -> Verdict {
    let mut grove = grove()?;
    grove.place(&path("/branch:a"), FIRST)?;
    fillings.into_iter().try_for_each(|steps| run(&mut grove, "/branch:a/branch:c", steps))?;
    grove.cluster.kill(FIRST);
    grove.cluster.start(FIRST);
    grove.run_for(ms(5000))?;
    grove.cluster.narrow_links(bytes_per_second, QUEUE_BYTES);
    grove.place(&path("/branch:a"), SECOND)?;
    assert_eq!(grove.cluster.overflows(), 0);
    grove.finish()
}

#[test]
fn a_long_page_that_is_not_in_memory_moves_at_the_pace_of_its_target() -> Verdict {
    let children = |first: u64| (first..first + 5000).map(|child| Step::Create(format!("{child:060}"))).collect();
    check_cold_move((0..8).map(|round| children(round * 5000)).collect(), BYTES_PER_SECOND)
}

#[test]
fn a_cell_that_takes_seconds_to_send_moves() -> Verdict {
    check_cold_move(vec![vec![Step::Noise(12 << 20)]], 4 << 20)
}

/// No node stalls here, so none has a reason to decline one of these calls or to give up on it.
#[test]
fn a_burst_of_calls_whose_handler_panics_is_rejected_at_the_first_try() -> Verdict {
    let mut town = Simulation::<Belfry>::found(&Shape { tolerate: 0, ..Shape::of(1) }, 1)?;
    town.cluster.kill(0);
    town.cluster.deploy(loom::application::<loom_test_apps::unruly::Yard>());
    town.cluster.start(0);
    town.run_for(ms(5000))?;
    let (at, args) = (town.cluster.unix_ms(), Payload::empty_object(Encoding::Json));
    let first = Call { client: "c".into(), seq: 1, at, ack: 0, to: path("/"), event: "explode".into(), args };
    let connection = town.send_once(0, ClientMessage::Call(first.clone()));
    (2..=500).for_each(|seq| town.cluster.send(connection, ClientMessage::Call(Call { seq, ..first.clone() })));
    town.run_until("the replies", |town| town.received(connection).len() >= 500)?;
    for message in town.received(connection) {
        let NodeMessage::Reply(Reply { outcome: Outcome::Rejected(_, why), .. }) = message else {
            panic!("{message:?}")
        };
        assert!(why.code == "handler_failed" && why.message.contains("boom at 1"), "{why:?}");
    }
    Ok(())
}
