//! Keeps a build out of the cluster if it would lose or misread what earlier builds have stored.
//!
//! A node runs no event until its own record names its schema. That record outlives the process, on its disk and in the
//! gossip, so a node that restarts with the same schema has passed already, whatever has been deployed meanwhile.

use std::time::Duration;

use loom_protocol::schema::{SchemaId, explain};
use loom_units::Moment;

use super::Action;
use super::state::State;
use crate::Record;

/// After all nodes were stopped, this is how long a node waits to hear of another that may still run its schema.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(super) struct SchemaCheck {
    forced: Option<SchemaId>,
    is_over: bool,
}

impl SchemaCheck {
    pub(super) fn new(forced: Option<SchemaId>) -> Self {
        Self { forced, is_over: false }
    }

    pub(super) fn turn(&mut self, now: Moment, state: &mut State) -> Moment {
        if self.is_over || state.directory.config().is_none() || !(state.settled || state.has_passed_schema_check()) {
            return Moment::NEVER;
        }
        let (directory, id) = (&state.directory, state.schema);
        let fellows = || directory.nodes().map(|(_, node)| node).filter(|node| node.schema == Some(id));
        // A deploy may be turned back, and old nodes may be added, for as long as it has not reached every node.
        let is_running = fellows().any(|node| node.is_up());
        let differences = if is_running { Vec::new() } else { state.build.differences(&directory.kinds()) };
        if !differences.is_empty() {
            let (differences, deadline) = (explain(&differences), state.started + PATIENCE);
            if self.forced == Some(id) {
                tracing::warn!(
                    "--force-schema lets this build in, though it differs from what is stored:\n{differences}"
                );
            } else if now < deadline && fellows().any(|node| node.version == 0) {
                return deadline;
            } else {
                self.is_over = true;
                state.actions.push_back(Action::Halt(format!(
                    "this build can't take over the cluster's state, and has run no event:\n{differences}\n\
                     Start this node with its previous build. To join in spite of this, add --force-schema {id}"
                )));
                return Moment::NEVER;
            }
        }
        self.is_over = true;
        for kind in &state.build.clone().kinds {
            state.learn(now, Record::Kind(kind.into()));
        }
        if state.own.schema != Some(id) {
            state.own.schema = Some(id);
            state.publish_own(now);
        }
        Moment::NEVER
    }
}
