//! Tells which calls are queries.
//!
//! A query leaves no retry record, so each sending of it reads anew. To keep it in its client's order all the same:
//!
//! - Only another query follows an open one to its shard. Any other call waits for its answer.
//! - A query takes its outcome only from its last sending, and only once the query before it has had its own.
//! - When a query is sent again, so are those behind it.

use loom_protocol::schema::ROOT;
use loom_protocol::{Call, facts, visit};
use loom_units::HashMap;
use serde_json::Value;

/// The kinds that have a query of each name.
#[derive(Default)]
pub(in crate::gateway) struct Queries {
    kinds: HashMap<String, Vec<String>>,
    /// Has the [`bit_of`] each name, which spares most calls the hash.
    bits: u64,
}

#[inline]
fn bit_of(name: &str) -> u64 {
    1 << ((name.len() + usize::from(name.bytes().next().unwrap_or(0)) * 5) % 64)
}

impl Queries {
    /// Those of the application with this [schema](loom_engine::Application::schema).
    pub(in crate::gateway) fn of(schema: &str) -> Self {
        let (schema, mut queries) = (serde_json::from_str::<Value>(schema).unwrap_or_default(), Self::default());
        for (kind, context) in schema["contexts"].as_object().into_iter().flatten() {
            let kind = if schema["root"] == *kind { ROOT } else { kind };
            for (name, _) in context["events"].as_object().into_iter().flatten().filter(|it| it.1["query"] == true) {
                queries.kinds.entry(name.clone()).or_default().push(kind.into());
                queries.bits |= bit_of(name);
            }
        }
        queries
    }

    #[inline(always)]
    pub(super) fn contains(&self, call: &Call) -> bool {
        let is_its_kind = |kind: &String| kind == call.to.last().map_or(ROOT, |(kind, _)| kind);
        matches!(call.event.as_str(), facts::READ | visit::STATE)
            || (self.bits & bit_of(&call.event) != 0
                && self.kinds.get(call.event.as_str()).is_some_and(|kinds| kinds.iter().any(is_its_kind)))
    }
}
