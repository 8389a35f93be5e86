//! An operator's open requests, and the answers to the others.

use loom_lane::{OperatorRequestId, OperatorResponse};
use loom_units::HashMap;
use serde_json::Value;

use crate::cluster::Cluster;
use crate::trace::trace;
use crate::violation::{Violation, demand};

#[derive(Default)]
pub(crate) struct Operator {
    requests: HashMap<OperatorRequestId, (&'static str, Option<OperatorResponse>)>,
    pub(crate) moves: u64,
    /// How many dead letters its retries have sent.
    pub(crate) letters_sent: usize,
    /// The ids of the dead letters in the latest listing.
    pub(crate) dead_letters: Vec<Value>,
    /// The same for parked tasks.
    pub(crate) parked_tasks: Vec<Value>,
}

impl Operator {
    pub(crate) fn ask(
        &mut self,
        cluster: &mut Cluster,
        node: usize,
        endpoint: &'static str,
        arguments: Value,
    ) -> OperatorRequestId {
        let changes =
            matches!(
                endpoint,
                "init" | "move" | "drain" | "lost" | "forget" | "dead-letters/retry" | "dead-letters/discard"
            ) || matches!(endpoint, "tasks/retry" | "tasks/discard" | "bans/restore" | "restoring" | "away" | "spread")
                || !arguments["place"].is_null()
                || !arguments["subject"].is_null()
                || !arguments["kinds"].is_null();
        let id = cluster.request(node, changes, endpoint, arguments.clone());
        trace!("the operator asks n{node} for {endpoint} {arguments} as {id:?}");
        self.requests.insert(id, (endpoint, None));
        id
    }

    pub(crate) fn answer(&self, id: OperatorRequestId) -> Option<&OperatorResponse> {
        self.requests.get(&id)?.1.as_ref()
    }

    pub(crate) fn handle_answer(&mut self, id: OperatorRequestId, response: OperatorResponse) -> Result<(), Violation> {
        let (endpoint, answer) = self.requests.get_mut(&id).expect("only requests are answered");
        let OperatorResponse { status, body } = &response;
        trace!("the operator gets for {id:?}: {status} {body}");
        self.moves += u64::from(*endpoint == "move" && *status == 200);
        self.letters_sent += usize::from(*endpoint == "dead-letters/retry" && body["found"] == 1);
        if let ("dead-letters", Some(letters)) = (*endpoint, body["dead_letters"].as_array()) {
            self.dead_letters = letters.iter().map(|letter| letter["id"].clone()).collect();
        }
        if let ("tasks", Some(tasks)) = (*endpoint, body["tasks"].as_array()) {
            self.parked_tasks = tasks.iter().map(|task| task["id"].clone()).collect();
        }
        let is_banned = *endpoint == "bans/lift" && *status == 401;
        let is_unaimed = *endpoint == "dead-letters/retry"
            && body["error"]["message"].as_str().is_some_and(|why| why.contains("has never met its receiver"));
        let is_sensible =
            answer.is_none() && (is_banned || is_unaimed || matches!(status, 200 | 404 | 409 | 412 | 429 | 503));
        demand("operator", is_sensible, || format!("{endpoint} was answered {answer:?}, then {status} {body}"))?;
        *answer = Some(response);
        Ok(())
    }
}
