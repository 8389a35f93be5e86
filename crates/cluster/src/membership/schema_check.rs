//! Keeps a build out of the cluster if it would lose or misread what earlier builds have stored.
//!
//! A node runs no event until its own record names its schema. That record outlives the process, on its disk and in the
//! gossip, so a node that restarts with the same schema has passed already. But a deploy can end without a node that is lost or
//! forgotten. The others then record that it is complete, and a node with an earlier build is judged anew when it hears so.
//!
//! Gossip suffices to refuse a build, but not to let a new one in: the node may have missed a deploy, or another may be making one
//! at this moment. So a node asks the root shard to enroll its build, and that shard's leader gossips the kinds which its log has
//! committed. Either they include this build's, or the build differs from them.

use std::time::Duration;

use loom_protocol::schema::{Kind, SchemaId, explain};
use loom_units::Moment;

use super::Action;
use super::state::State;
use crate::{BuildRecord, Directory, NodeRecord, Record};

/// After all nodes were stopped, this is how long a node waits to hear of another that may still run its schema.
const PATIENCE: Duration = Duration::from_secs(3);
/// How often a node asks for its build to be enrolled.
const ASK_EVERY: Duration = Duration::from_millis(100);

/// A node `has_returned` if it has the build with which it last passed.
fn refusal(differences: &str, id: SchemaId, has_returned: bool) -> String {
    let (detail, remedy) = match has_returned {
        true => ("a deploy has ended without this node", "the build of the others"),
        false => ("has run no event", "its previous build"),
    };
    format!(
        "this build can't take over the cluster's state, and {detail}:\n{differences}\n\
         Start this node with {remedy}. To join in spite of this, add --force-schema {id}"
    )
}

/// The nodes whose running vouches for a build with any of these `ids`. None does once a later deploy has reached every node.
fn fellows<'a>(directory: &'a Directory, ids: &[SchemaId]) -> Vec<&'a NodeRecord> {
    if ids.iter().all(|&id| directory.is_superseded(id)) {
        return Vec::new();
    }
    directory.nodes().map(|(_, node)| node).filter(|node| node.schema.is_some_and(|it| ids.contains(&it))).collect()
}

impl super::Identity {
    /// Why the node's build would be kept out, if the directory that it has `saved` suffices to tell.
    pub fn refusal_by(&self, saved: &[u8]) -> Option<String> {
        let mut directory = Directory::default();
        for record in super::saved::saved_records(saved)? {
            directory.merge(Moment::default(), record);
        }
        let (kinds, id) = (directory.kinds(), self.build.id());
        let (differences, ids) = (self.build.differences(&kinds), self.build.ids(&kinds));
        let may_be_running = !fellows(&directory, &ids).is_empty();
        let has_returned = directory.nodes().any(|(_, node)| node.name == self.name && node.schema == Some(id));
        (!differences.is_empty() && !may_be_running && self.forced_schema != Some(id))
            .then(|| refusal(&explain(&differences), id, has_returned))
    }

    /// The peer address that this node had when it saved those records.
    pub fn peer_address_in(&self, saved: &[u8]) -> Option<String> {
        super::saved::saved_records(saved)?.into_iter().find_map(|record| match record {
            Record::Node(node) if node.name == self.name => Some(node.peer_address),
            _ => None,
        })
    }
}

#[derive(Debug)]
pub(super) struct SchemaCheck {
    forced: Option<SchemaId>,
    is_over: bool,
    /// When to ask again, and how many kinds were known at the last time.
    asking: (Moment, usize),
    /// The shape of the directory when deploys were last looked at.
    reviewed: Option<u64>,
}

impl SchemaCheck {
    pub(super) fn new(forced: Option<SchemaId>) -> Self {
        Self { forced, is_over: false, asking: Default::default(), reviewed: None }
    }

    /// Records that this node's deploy is complete, or opens the check again if a later one is.
    fn review_deploys(&mut self, now: Moment, state: &mut State) {
        if state.directory.is_superseded(state.schema) {
            self.is_over = false;
        } else if let Some(deploy) = state.directory.newly_completed(state.schema) {
            state.learn(now, Record::Completed(deploy));
        }
        self.reviewed = Some(state.directory.shape());
    }

    pub(super) fn turn(&mut self, now: Moment, state: &mut State) -> Moment {
        if self.reviewed != Some(state.directory.shape()) && state.settled && state.has_passed_schema_check() {
            self.review_deploys(now, state);
        }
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
        let fellows = fellows(directory, &ids);
        // A deploy may be turned back, and old nodes may be added, for as long as it has not reached every node.
        let is_running = fellows.iter().any(|node| node.is_up());
        if !is_running && !differences.is_empty() {
            let (differences, deadline) = (explain(&differences), state.started + PATIENCE);
            // The deploy that its disk knows to be complete may have been turned back since.
            let may_be_back = state.own.schema == Some(id)
                && directory.nodes().all(|(other, node)| other == state.id || node.version == 0);
            if self.forced == Some(id) {
                tracing::warn!(
                    "--force-schema lets this build in, though it differs from what is stored:\n{differences}"
                );
            } else if now < deadline && (may_be_back || fellows.iter().any(|node| node.version == 0)) {
                return deadline;
            } else {
                self.is_over = true;
                state.actions.push_back(Action::Halt(refusal(&differences, id, state.own.schema == Some(id))));
                return Moment::NEVER;
            }
        }
        if !is_running && self.forced != Some(id) && !state.build.kinds.iter().all(|kind| directory.has_kind(kind)) {
            self.asking = (now + ASK_EVERY, directory.kind_count());
            state.actions.push_back(Action::Enroll);
            return self.asking.0;
        }
        self.is_over = true;
        let is_first = state.own.schema != Some(id) && !fellows.iter().any(|it| it.is_up() && it.schema == Some(id));
        // A node that merely returns keeps its place in the order, so that later builds' narrower rules hold there.
        if is_first || !differences.is_empty() && directory.is_superseded(id) {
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
