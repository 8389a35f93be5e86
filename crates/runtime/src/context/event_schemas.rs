//! How a context's events describe themselves.

use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde_json::{Map, Value, json};

/// Collects the events of one type of context.
pub struct EventSchemas<'a> {
    pub(crate) generator: &'a mut SchemaGenerator,
    pub(crate) events: Map<String, Value>,
}

impl EventSchemas<'_> {
    /// Adds an event whose arguments have the schema of an `A`. `returns` gives its result's schema and its rejections' codes.
    pub fn add<A: JsonSchema>(
        &mut self,
        name: &str,
        description: &str,
        read_only: bool,
        is_query: bool,
        returns: fn(&mut SchemaGenerator) -> (Schema, &'static [&'static str]),
    ) {
        let (result, rejections) = returns(self.generator);
        let event = json!({
            "description": description,
            "read_only": read_only,
            "query": is_query,
            "args": A::json_schema(self.generator),
            "result": result,
            "rejections": rejections,
        });
        self.events.insert(name.to_owned(), event);
    }
}
