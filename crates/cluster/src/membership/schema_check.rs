//! Keeps a build out of the cluster if it would lose or misread what earlier builds have stored.
//!
//! A node runs no event until its own record names its schema. That record outlives the process, on its disk and in the
//! gossip, so a node that restarts with the same schema has passed already, whatever has been deployed meanwhile.
//!
//! Gossip suffices to refuse a build, but not to let a new one in: the node may have missed a deploy, or another may be making one
//! at this moment. So a node asks the root shard to enroll its build, and that shard's leader gossips the kinds which its log has
//! committed. Either they include this build's, or the build differs from them.

use std::time::Duration;

use loom_protocol::schema::{Kind, SchemaId, explain};
use loom_units::Moment;

use super::Action;
use super::state::State;
use crate::{BuildRecord, Record};

/// After all nodes were stopped, this is how long a node waits to hear of another that may still run its schema.
const PATIENCE: Duration = Duration::from_secs(3);
/// How often a node asks for its build to be enrolled.
const ASK_EVERY: Duration = Duration::from_millis(100);

fn refusal(differences: &str, id: SchemaId) -> String {
    format!(
        "this build can't take over the cluster's state, and has run no event:\n{differences}\n\
         Start this node with its previous build. To join in spite of this, add --force-schema {id}"
    )
}

impl super::Identity {
    /// Why the node's build would be kept out, if the directory that it has `saved` suffices to tell.
    pub fn refusal_by(&self, saved: &[u8]) -> Option<String> {
        let mut directory = crate::Directory::default();
        for record in super::saved::saved_records(saved)? {
            directory.merge(Moment::default(), record);
        }
        let (kinds, id) = (directory.kinds(), self.build.id());
        let (differences, ids) = (self.build.differences(&kinds), self.build.ids(&kinds));
        let may_be_running = directory.nodes().any(|(_, node)| node.schema.is_some_and(|it| ids.contains(&it)));
        (!differences.is_empty() && !may_be_running && self.forced_schema != Some(id))
            .then(|| refusal(&explain(&differences), id))
    }
}

#[derive(Debug)]
pub(super) struct SchemaCheck {
    forced: Option<SchemaId>,
    is_over: bool,
    /// When to ask again, and how many kinds were known at the last time.
    asking: (Moment, usize),
}

impl SchemaCheck {
    pub(super) fn new(forced: Option<SchemaId>) -> Self {
        Self { forced, is_over: false, asking: Default::default() }
    }

    pub(super) fn turn(&mut self, now: Moment, state: &mut State) -> Moment {
        if self.is_over || state.directory.config().is_none() || !(state.settled || state.has_passed_schema_check()) {
            return Moment::NEVER;
        }
        let (directory, id) = (&state.directory, state.schema);
        if now < self.asking.0 && directory.kind_count() == self.asking.1 {
            return self.asking.0;
        }
        let kinds = directory.kinds();
        let differences = state.build.differences(&kinds);
        // A build that can be enrolled is, also if it has only gained names.
        let ids = if differences.is_empty() { vec![id] } else { state.build.ids(&kinds) };
        let fellows =
            || directory.nodes().map(|(_, node)| node).filter(|node| node.schema.is_some_and(|it| ids.contains(&it)));
        // A deploy may be turned back, and old nodes may be added, for as long as it has not reached every node.
        let is_running = fellows().any(|node| node.is_up());
        if !is_running && !differences.is_empty() {
            let (differences, deadline) = (explain(&differences), state.started + PATIENCE);
            if self.forced == Some(id) {
                tracing::warn!(
                    "--force-schema lets this build in, though it differs from what is stored:\n{differences}"
                );
            } else if now < deadline && fellows().any(|node| node.version == 0) {
                return deadline;
            } else {
                self.is_over = true;
                state.actions.push_back(Action::Halt(refusal(&differences, id)));
                return Moment::NEVER;
            }
        }
        if !is_running && self.forced != Some(id) && !state.build.kinds.iter().all(|kind| directory.has_kind(kind)) {
            self.asking = (now + ASK_EVERY, directory.kind_count());
            state.actions.push_back(Action::Enroll);
            return self.asking.0;
        }
        self.is_over = true;
        if state.own.schema != Some(id) && !fellows().any(|node| node.is_up() && node.schema == Some(id)) {
            state.learn(now, Record::Deploy(directory.next_deploy(id)));
        }
        let build = state.build.clone();
        for kind in &build.kinds {
            state.learn(now, Record::Kind(kind.into()));
        }
        if !build.kinds.is_empty() {
            state.learn(now, Record::Build(BuildRecord { id, kinds: build.kinds.iter().map(Kind::digest).collect() }));
        }
        if state.own.schema != Some(id) {
            state.own.schema = Some(id);
            state.publish_own(now);
        }
        Moment::NEVER
    }
}
