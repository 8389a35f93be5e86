//! Shorthand for the scripts in which nodes of different builds run side by side.

use loom::Root;
use loom_lane::ConnectionId;
use loom_protocol::backup::{self, Import, Restore};
use loom_protocol::{Call, ClientMessage, Encoding, ErrorCode, NodeMessage, Outcome, Payload};
use loom_rescue::Rescue;
use loom_sim::workloads::Workload;
use loom_sim::{Rescued, Shape, Simulation, Violation};
use serde_json::Value;

use crate::stage::{Verdict, ms, path};

/// Three nodes that run the first build, with the root on node 0.
pub(crate) fn three_nodes<W: Workload>(seed: u64) -> Result<Simulation<W>, Violation> {
    let mut stage = Simulation::found(&Shape { tolerate: 1, ..Shape::of(3) }, seed)?;
    stage.run_for(ms(1500))?;
    stage.place(&path("/"), 0)?;
    Ok(stage)
}

pub(crate) fn restart<R: Root>(stage: &mut Simulation<impl Workload>, nodes: &[usize]) {
    stage.cluster.deploy_checked(loom::application::<R>());
    for &node in nodes {
        stage.cluster.kill(node);
        stage.cluster.start(node);
    }
}

/// Restarts these nodes one by one, and lets each take its shard back.
pub(crate) fn roll<R: Root>(stage: &mut Simulation<impl Workload>, nodes: &[usize]) -> Verdict {
    for &node in nodes {
        restart::<R>(stage, &[node]);
        stage.run_for(ms(8000))?;
        assert_eq!(stage.cluster.refusal(node), None);
    }
    Ok(())
}

/// The first call of a client.
pub(crate) fn call(stage: &Simulation<impl Workload>, client: &str, (to, event, args): (&str, &str, Value)) -> Call {
    let args = Payload::from_value(Encoding::Json, &args).unwrap();
    Call { client: client.into(), seq: 1, at: stage.cluster.unix_ms(), ack: 0, to: path(to), event: event.into(), args }
}

/// What one copy of a call gets at this node.
pub(crate) fn send(stage: &mut Simulation<impl Workload>, node: usize, call: &Call) -> Result<Outcome, Violation> {
    let connection = stage.send_once(node, ClientMessage::Call(call.clone()));
    reply_on(stage, connection)
}

pub(crate) fn reply_on(stage: &mut Simulation<impl Workload>, connection: ConnectionId) -> Result<Outcome, Violation> {
    let outcome = |stage: &Simulation<_>| {
        stage.received(connection).iter().find_map(|message| match message {
            NodeMessage::Reply(reply) => Some(reply.outcome.clone()),
            _ => None,
        })
    };
    stage.run_until("a reply", |stage| outcome(stage).is_some())?;
    Ok(outcome(stage).unwrap())
}

pub(crate) fn result(outcome: &Outcome) -> Value {
    let Outcome::Ok(_, result) = outcome else { panic!("{outcome:?}") };
    result.to_value().unwrap()
}

/// Loads a world into a running cluster, and wakes it.
pub(crate) fn restore(stage: &mut Simulation<impl Workload>, world: &Rescued) -> Verdict {
    let parts = || world.chunks.iter().flatten();
    let imports = parts().map(|part| {
        let restore = Restore { id: 1, run: 0, extent: Rescue::extent() };
        let import = Import { stamp: world.stamp, at: None, stopped_at: None, parts: vec![part.clone()], restore };
        (part, backup::IMPORT, Payload::from_value(Encoding::Binary, &import))
    });
    let sleepers = parts().filter(|part| part.sleeps);
    let wakes = sleepers.map(|part| (part, backup::WAKE, Payload::from_value(Encoding::Binary, &[&part.context])));
    for (number, (part, event, args)) in imports.chain(wakes).enumerate() {
        let step = call(stage, &format!("restorer{number}"), (part.context.as_str(), event, Value::Null));
        assert_eq!(result(&send(stage, 0, &Call { args: args.unwrap(), ..step })?), Value::Array(Vec::new()));
    }
    Ok(())
}

/// Mirrors the root through a node.
pub(crate) fn mirror(stage: &mut Simulation<impl Workload>, node: usize) -> ConnectionId {
    stage.send_once(node, ClientMessage::Mirror { id: 0, context: "/".into(), from: None, identity: None })
}

/// The copy that such a mirror has, or what has ended it.
pub(crate) fn view(stage: &Simulation<impl Workload>, connection: ConnectionId) -> Result<Value, ErrorCode> {
    let mut view = Value::Null;
    for message in stage.received(connection) {
        match message {
            NodeMessage::Update(update) => update.changes.iter().for_each(|change| change.apply(&mut view).unwrap()),
            NodeMessage::MirrorError { error, .. } => return Err(error.code),
            _ => {}
        }
    }
    Ok(view)
}
