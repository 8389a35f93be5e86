//! Describes an application's contexts and events with JSON Schema, for generated clients and for tools.

pub(crate) mod client_types;
pub(crate) mod stored;

use loom_engine::{FieldId, Scope};
use schemars::{Schema, SchemaGenerator};
use serde_json::{Map, Value, json};

use crate::context::{FieldVisitor, events_of};
use crate::view::ViewBuilder;
use crate::{Context, Data, Root};

/// The answer to `GET /v1/schema`.
pub(crate) fn describe<R: Root>() -> String {
    let (mut generator, mut contexts) = (SchemaGenerator::default(), Map::new());
    describe_context::<R>(&mut generator, &mut contexts);
    crate::view::mark_kept_fields_optional(&mut contexts);
    let document = json!({
        "$schema": "https://json-schema.org/draft/2020-12/schema",
        "title": std::any::type_name::<R>().split("::").next(),
        "root": R::KIND,
        "contexts": contexts,
        "$defs": generator.take_definitions(true),
    });
    document.to_string()
}

fn describe_context<C: Context>(generator: &mut SchemaGenerator, contexts: &mut Map<String, Value>) {
    if contexts.contains_key(C::KIND) {
        return;
    }
    // Entered at once, since a type may own its own kind.
    contexts.insert(C::KIND.to_owned(), Value::Null);
    let events =
        Map::from_iter(events_of::<C>().iter().map(|event| (event.name.to_owned(), event.describe(generator))));
    let mut fields = FieldSchemas {
        generator,
        contexts,
        shapes: Map::new(),
        children: Map::new(),
        feeds: Map::new(),
        outputs: None,
    };
    C::each_field(&mut fields);
    let context = json!({
        "description": C::DESCRIPTION,
        "owners": C::OWNERS,
        "version": C::VERSION,
        "findable": C::FINDABLE,
        "unique": C::UNIQUE,
        "fields": fields.shapes,
        "children": fields.children,
        "events": events,
        "outputs": fields.outputs,
        "feeds": fields.feeds,
        "view": ViewBuilder::new(C::VERSION, C::describe_view).describe(fields.generator),
    });
    contexts.insert(C::KIND.to_owned(), context);
}

struct FieldSchemas<'a> {
    generator: &'a mut SchemaGenerator,
    contexts: &'a mut Map<String, Value>,
    shapes: Map<String, Value>,
    /// The kind in each field of children.
    children: Map<String, Value>,
    /// The schema of the records of each feed to which it adds.
    feeds: Map<String, Value>,
    outputs: Option<Schema>,
}

impl<C> FieldVisitor<C> for FieldSchemas<'_> {
    fn data<K: Data, V: Data>(&mut self, name: &'static str, shape: &'static str, _: fn(&Scope, FieldId) -> Value) {
        self.shapes.insert(name.to_owned(), shape.into());
    }

    fn children<T: Context>(&mut self, name: &'static str) {
        self.shapes.insert(name.to_owned(), "children".into());
        self.children.insert(name.to_owned(), T::KIND.into());
        describe_context::<T>(self.generator, self.contexts);
    }

    fn feed<T: crate::Fact>(&mut self, name: &'static str) {
        self.shapes.insert(name.to_owned(), "feed".into());
        self.feeds.insert(T::FEED.to_owned(), self.generator.subschema_for::<T::Schema>().into());
    }

    fn outputs<T: Data>(&mut self, name: &'static str) {
        self.shapes.insert(name.to_owned(), "outputs".into());
        self.outputs = Some(self.generator.subschema_for::<T::Schema>());
    }
}
