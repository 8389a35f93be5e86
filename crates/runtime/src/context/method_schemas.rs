//! How a context's methods describe their arguments, for the stored schema.

use std::marker::PhantomData;

use loom_engine::TASK_FINISHED;
use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::encoding::{decode, encode};
use crate::marks::schema_with_keys;
use crate::probe::Decoder;

/// Collects the methods of one type of context.
pub struct MethodSchemas<'a> {
    pub(crate) generator: &'a mut SchemaGenerator,
    pub(crate) methods: Vec<MethodSchema>,
}

pub(crate) struct MethodSchema {
    pub(crate) name: String,
    pub(crate) arguments: Schema,
    pub(crate) is_event: bool,
    pub(crate) home: Option<&'static str>,
    pub(crate) home_keys: Vec<String>,
    pub(crate) decoder: Decoder,
}

/// The schema of an argument's type.
type Describe = fn(&mut SchemaGenerator) -> Schema;

/// One argument of a method.
pub struct ArgumentSchema {
    name: &'static str,
    describe: Describe,
    is_required: bool,
    default: Option<Value>,
}

impl ArgumentSchema {
    /// An argument of type `T`. It has a `default` if it is marked so.
    pub fn new<T: DeserializeOwned>(name: &'static str, describe: Describe, default: Option<Option<Value>>) -> Self {
        let is_option = decode::<T>(&encode(&())).is_ok();
        let is_required = default.is_none() && !is_option;
        Self { name, describe, is_required, default: default.unwrap_or(is_option.then_some(Value::Null)) }
    }
}

/// The default of a `#[default]` argument, if JSON can say it.
pub fn default_of<T: Default + Serialize>() -> Option<Value> {
    serde_json::to_value(T::default()).ok()
}

impl MethodSchemas<'_> {
    /// Adds a method whose arguments are read as an `A`. `event` is there if it is one, with the expression of its home.
    pub fn add<A: DeserializeOwned>(
        &mut self,
        name: &str,
        event: Option<Option<&'static str>>,
        arguments: Vec<ArgumentSchema>,
    ) {
        let required = Vec::from_iter(arguments.iter().filter(|it| it.is_required).map(|it| it.name));
        let mut properties = Map::new();
        for ArgumentSchema { name, describe, default, .. } in arguments {
            let mut schema = describe(self.generator);
            schema.ensure_object().extend(default.map(|default| ("default".to_owned(), default)));
            properties.insert(name.to_owned(), schema.into());
        }
        self.push::<A>(name, event, json_schema!({ "type": "object", "properties": properties, "required": required }));
    }

    /// Adds a method that has an `#[args]` parameter.
    pub fn add_whole<A: DeserializeOwned>(
        &mut self,
        name: &str,
        event: Option<Option<&'static str>>,
        describe: Describe,
    ) {
        let arguments = describe(self.generator);
        self.push::<A>(name, event, arguments);
    }

    /// Adds the method that takes a task's input and its result.
    pub fn add_finish<I: DeserializeOwned + JsonSchema, R: DeserializeOwned + JsonSchema>(&mut self, task: &str) {
        #[derive(Deserialize)]
        #[expect(dead_code, reason = "only its decoder is asked")]
        struct Finish<I, R> {
            input: I,
            result: R,
        }

        let (input, result): (Describe, Describe) = (Described::<I>::describe_type, Described::<R>::describe_type);
        let argument = |name, describe| ArgumentSchema { name, describe, is_required: true, default: None };
        self.add::<Finish<I, R>>(
            &[task, TASK_FINISHED].concat(),
            None,
            vec![argument("input", input), argument("result", result)],
        );
    }

    /// Says that the home of the event which has just been added is the member of its `#[args]` struct with this key.
    pub fn has_home_at(&mut self, key: &str) {
        self.methods.last_mut().expect("the event has been added").home_keys = vec![key.to_owned()];
    }

    fn push<A: DeserializeOwned>(&mut self, name: &str, event: Option<Option<&'static str>>, arguments: Schema) {
        let (name, is_event, home) = (name.to_owned(), event.is_some(), event.flatten());
        self.methods.push(MethodSchema {
            name,
            arguments,
            is_event,
            home,
            home_keys: Vec::new(),
            decoder: Decoder::of::<A>(),
        });
    }
}

/// Asks any type for its schema: the inherent function wins over [`Undescribed`]'s where there is one. What passes only
/// between an owner and its children needs none.
pub struct Described<T>(PhantomData<T>);

impl<T: JsonSchema> Described<T> {
    /// The type's schema.
    pub fn describe_type(generator: &mut SchemaGenerator) -> Schema {
        schema_with_keys::<T>(generator)
    }
}

/// The function of [`Described`], for a type that has no schema.
pub trait Undescribed {
    /// What becomes [`Type::undescribed`](loom_protocol::schema::Type::undescribed).
    fn describe_type(_: &mut SchemaGenerator) -> Schema {
        json_schema!({ "type": "undescribed" })
    }
}

impl<T> Undescribed for Described<T> {}
