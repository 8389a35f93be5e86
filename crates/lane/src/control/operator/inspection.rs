//! Going after a context that has changed owner, and the answer to `inspect`.

use loom_protocol::{Outcome, Path};
use serde_json::{Value, json};

/// Forwarding addresses can form a ring, once their context has been deleted.
const MAX_HOPS: u8 = 64;

/// The context that a request is about.
#[derive(Debug, PartialEq)]
pub(super) struct Target {
    pub(super) path: Path,
    hops_left: u8,
}

impl Target {
    pub(super) fn new(path: Path, follows: bool) -> Self {
        Self { path, hops_left: if follows { MAX_HOPS } else { 0 } }
    }

    /// Takes the new path, if the outcome has one and the operator wants it followed.
    pub(super) fn follow(&mut self, outcome: &Outcome) -> bool {
        let Outcome::Rejected(_, rejection) = outcome else { return false };
        let Some(path) = rejection.moved_to.as_ref().filter(|_| self.hops_left > 0) else { return false };
        (self.path, self.hops_left) = (Path::clone(path), self.hops_left - 1);
        true
    }
}

/// `fields` is what the application showed.
pub(super) fn answer(context: &Path, node: Option<String>, mut fields: Value, upgrade_error: Option<String>) -> Value {
    let truncated = fields.as_object_mut().and_then(|fields| fields.remove("$truncated")).unwrap_or_else(|| json!({}));
    let mut answer = json!({ "context": context, "node": node, "fields": fields, "truncated": truncated });
    if let Some(why) = upgrade_error {
        answer["upgrade_error"] = why.into();
    }
    answer
}
