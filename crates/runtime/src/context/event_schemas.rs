//! How a context's events describe themselves.

use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde_json::{Value, json};

use super::Context;
use crate::invocation::Answers;

/// Collects the events of one type of context.
pub struct EventSchemas<'a> {
    events: &'a mut Vec<Event>,
}

/// An event as its clients see it.
pub(crate) struct Event {
    pub(crate) name: &'static str,
    description: &'static str,
    read_only: bool,
    is_query: bool,
    arguments: fn(&mut SchemaGenerator) -> Schema,
    pub(crate) answers: Answers,
}

/// The events of a `C`.
pub(crate) fn events_of<C: Context>() -> Vec<Event> {
    let mut events = Vec::new();
    C::describe_events(&mut EventSchemas { events: &mut events });
    events
}

impl EventSchemas<'_> {
    /// Adds an event whose arguments have the schema of an `A`.
    pub fn add<A: JsonSchema>(
        &mut self,
        name: &'static str,
        description: &'static str,
        read_only: bool,
        is_query: bool,
        answers: fn() -> Answers,
    ) {
        self.events.push(Event {
            name,
            description,
            read_only,
            is_query,
            arguments: A::json_schema,
            answers: answers(),
        });
    }
}

impl Event {
    /// Its part of `GET /v1/schema`.
    pub(crate) fn describe(&self, generator: &mut SchemaGenerator) -> Value {
        let result = (self.answers.result.schema)(generator);
        json!({
            "description": self.description,
            "read_only": self.read_only,
            "query": self.is_query,
            "args": (self.arguments)(generator),
            "result": result,
            "rejections": self.answers.codes,
        })
    }
}
