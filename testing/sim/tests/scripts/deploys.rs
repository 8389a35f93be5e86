//! The cluster keeps a bad build out, and lets a node return with the build that it had, whatever has failed.

use std::sync::Arc;

use loom_engine::Application;
use loom_sim::workloads::Guild;
use loom_sim::{Harm, Shape, Simulation, Violation};
use loom_test_apps::guild::{added, first, renamed, retired};
use serde_json::json;

use crate::stage::{Verdict, ms};

type Stage = Simulation<Guild>;
type Build = fn() -> Arc<dyn Application>;

const FIRST: Build = loom::application::<first::Guild>;
const ADDED: Build = loom::application::<added::Guild>;
const RENAMED: Build = loom::application::<renamed::Guild>;
const RETIRED: Build = loom::application::<retired::Guild>;
const ALL: [usize; 5] = [0, 1, 2, 3, 4];
const NONE: [usize; 0] = [];

/// Five nodes of two lanes that run the first build.
fn stage(seed: u64) -> Result<Stage, Violation> {
    let mut stage = Stage::found(&Shape::of(5), seed)?;
    for node in ALL {
        stage.cluster.kill(node);
        stage.cluster.set_lanes(node, 2);
    }
    assert_eq!(restart(&mut stage, FIRST, &ALL, Harm::None)?, NONE);
    Ok(stage)
}

/// Restarts these nodes at once, and returns those that were refused.
fn restart(stage: &mut Stage, build: Build, nodes: &[usize], harm: Harm) -> Result<Vec<usize>, Violation> {
    stage.cluster.deploy_checked(build());
    for &node in nodes {
        stage.cluster.kill(node);
        stage.cluster.harm(node, harm);
        stage.cluster.start(node);
    }
    stage.run_for(ms(5000))?;
    Ok(nodes.iter().copied().filter(|&node| stage.cluster.refusal(node).is_some()).collect())
}

#[test]
fn a_bad_build_is_refused_on_any_disk_alone_or_on_all_nodes_and_however_often_it_tries() -> Verdict {
    for seed in 0..3 {
        let mut stage = stage(seed)?;
        for harm in [Harm::None, Harm::None, Harm::Wipe, Harm::None] {
            assert_eq!(restart(&mut stage, RENAMED, &[1], harm)?, [1]);
        }
        assert_eq!(restart(&mut stage, FIRST, &[1], Harm::None)?, NONE);

        let newcomer = stage.cluster.add_node(1);
        assert_eq!(restart(&mut stage, RENAMED, &[newcomer], Harm::Wipe)?, [newcomer]);
        stage.cluster.set_isolated(2, true);
        assert_eq!(restart(&mut stage, RENAMED, &[2], Harm::None)?, [2]);
        stage.cluster.set_isolated(2, false);
        assert_eq!(restart(&mut stage, RENAMED, &ALL, Harm::None)?, ALL);
        assert!(stage.cluster.refusal(0).is_some_and(|said| said.contains("no longer has the field `silver`")));

        assert_eq!(restart(&mut stage, FIRST, &ALL, Harm::None)?, NONE);
        let remembered = stage.insist("stored-schema", json!({}), |answer| answer.status == 200)?;
        assert!(!remembered["kinds"].to_string().contains("coins"), "a refused build left its schema: {remembered}");
    }
    Ok(())
}

#[test]
fn a_restored_schema_outlasts_a_crash_of_all_nodes_just_after_the_restore() -> Verdict {
    let mut stage = stage(0)?;
    // The second comes while a node would otherwise put off saving its directory again.
    for build in [RETIRED, ADDED] {
        let (node, kinds) = (0, build().stored_schema().kinds);
        let request = stage.ask(node, "stored-schema", json!({ "kinds": kinds }));
        stage.run_until("an answer", |stage| stage.answer(request).is_some())?;
        assert_eq!(stage.answer(request).unwrap().status, 200);
        stage.run_for(ms(100))?;
    }
    assert_eq!(restart(&mut stage, RENAMED, &ALL, Harm::None)?, ALL);
    assert!(stage.cluster.refusal(0).is_some_and(|said| said.contains("no longer has the field `fame`")));
    Ok(())
}

#[test]
fn an_old_build_may_return_until_the_deploy_has_reached_every_node() -> Verdict {
    for seed in 0..3 {
        let mut stage = stage(seed)?;
        assert_eq!(restart(&mut stage, ADDED, &[0, 1, 2, 3], Harm::None)?, NONE);
        for harm in [Harm::None, Harm::Wipe] {
            assert_eq!(restart(&mut stage, FIRST, &[4], harm)?, NONE);
        }
        assert_eq!(restart(&mut stage, FIRST, &[3], Harm::None)?, NONE);
        assert_eq!(restart(&mut stage, FIRST, &ALL, Harm::None)?, NONE);

        assert_eq!(restart(&mut stage, ADDED, &ALL, Harm::None)?, NONE);
        assert_eq!(restart(&mut stage, FIRST, &[4], Harm::None)?, [4]);
        assert_eq!(restart(&mut stage, RETIRED, &[4], Harm::None)?, NONE);
        stage.insist("status", json!({}), |answer| answer.body["tolerates"] == 2)?;
    }
    Ok(())
}
