//! The balancer on lanes whose handlers take time.

use loom_sim::workloads::{Grove, GroveEvent, Step};
use loom_sim::{Shape, Simulation, Violation};

use crate::stage::*;

const BRANCHES: [&str; 4] = ["/branch:a/branch:c", "/branch:a/branch:d", "/branch:b/branch:c", "/branch:b/branch:d"];

/// Calls each branch every `period_ms`, and returns the reasons of all moves so far.
fn play(grove: &mut Simulation<Grove>, period_ms: u64, seconds: u64) -> Result<String, Violation> {
    let clients = BRANCHES.map(|branch| (branch, grove.add_client(None)));
    for _ in 0..1000 * seconds / period_ms {
        for (branch, client) in clients {
            grove.submit(client, GroveEvent::Run(path(branch), vec![Step::Add(1)]));
        }
        grove.run_for(ms(period_ms))?;
    }
    let request = grove.ask(0, "moves", serde_json::json!({"all": "true"}));
    grove.run_until("the list of moves", |grove| grove.answer(request).is_some())?;
    let moves = grove.answer(request).unwrap().body["moves"].as_array().unwrap();
    Ok(moves.iter().map(|moved| moved["why"].as_str().unwrap()).collect::<Vec<_>>().join(" "))
}

#[test]
fn a_busy_lane_sheds_before_it_is_full_then_keeps_still_and_takes_all_back_when_the_work_ends() -> Verdict {
    let mut shape = Shape::of(5);
    shape.tuning.stopwatch = Some(loom_sim::stopwatch);
    let mut grove = Simulation::<Grove>::found(&shape, 1)?;
    grove.cluster.slow_down("run", ms(10));
    assert_eq!(play(&mut grove, 120, 5)?, "");
    let shed = play(&mut grove, 48, 5)?;
    assert!(shed.starts_with("hot"), "{shed}");
    assert_eq!(play(&mut grove, 48, 20)?, shed);
    assert_eq!(play(&mut grove, 200, 10)?, format!("{shed} {}", shed.replace("hot", "fold")));
    grove.finish()
}
