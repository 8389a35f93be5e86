//! A client's calls keep their order, so their waits at different shards add up.

use loom_sim::workloads::{Grove, GroveEvent, Step};
use loom_sim::{Shape, Simulation, Violation};

use crate::stage::*;

const BRANCHES: [&str; 4] = ["/branch:a/branch:c", "/branch:a/branch:d", "/branch:b/branch:c", "/branch:b/branch:d"];

/// The wait in ms, up to 12 s, of a survey that its client sends behind so many small events, for four shards in turn.
/// Those shards have little memory. Another client of each keeps writing a large value, so that the shard's tail is full
/// for nearly all of each checkpoint.
fn wait_of_a_survey_behind(events: usize) -> Result<u128, Violation> {
    let mut shape = Shape::of(7);
    shape.tuning.is_balancing_off = true;
    let replicas = &mut shape.tuning.replicas;
    (replicas.memory_bytes, replicas.tail_bytes, replicas.message_bytes) = (20 << 10, 4 << 10, 300);
    (replicas.checkpoint_log_bytes, replicas.image_bytes_per_second) = (16 << 10, 50 << 10);
    let mut grove = Simulation::<Grove>::found(&shape, 1)?;
    for (node, branch) in BRANCHES.into_iter().enumerate() {
        grove.place(&path(branch), node)?;
    }
    let run = |branch, step| GroveEvent::Run(path(branch), vec![step]);
    let mut sizes = 60_000..;
    let mut large = |branch| run(branch, Step::Ballast(sizes.next().unwrap()));
    let mut writes = BRANCHES.map(|branch| grove.send(large(branch)));
    let (client, began, mut survey) = (grove.add_client(Some(GATEWAY)), grove.cluster.time(), None);
    let waited = loop {
        for (write, branch) in writes.iter_mut().zip(BRANCHES) {
            if let Some(outcome) = grove.outcome(*write) {
                assert!(committed(outcome), "{outcome:?}");
                *write = grove.send(large(branch));
            }
        }
        grove.run_for(ms(10))?;
        let now = grove.cluster.time();
        match survey {
            None if now - began >= ms(2000) => {
                for branch in BRANCHES.into_iter().cycle().skip(1).take(events) {
                    grove.submit(client, run(branch, Step::Add(1)));
                }
                survey = Some((grove.submit(client, GroveEvent::Survey(path(BRANCHES[0]))), now));
            }
            Some((call, sent)) if grove.outcome(call).is_some() || now - sent >= ms(12_000) => break now - sent,
            _ => {}
        }
    };
    Ok(waited.as_millis())
}

#[test]
fn a_lone_survey_is_answered_within_10_s_beside_large_writes() {
    let wait = wait_of_a_survey_behind(0).unwrap();
    assert!(wait <= 10_000, "{wait} ms");
}

#[test]
fn a_survey_behind_other_calls_is_answered_within_10_s_beside_large_writes() {
    let wait = wait_of_a_survey_behind(15).unwrap();
    assert!(wait <= 10_000, "K79: the survey has waited for {wait} ms");
}
