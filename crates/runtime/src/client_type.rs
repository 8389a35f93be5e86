//! What the schema needs to know of a type that clients get.

use schemars::{Schema, SchemaGenerator};

use crate::Data;
use crate::data::{FindFlaws, flaws};

/// A type that clients get.
#[derive(Clone, Copy)]
pub(crate) struct ClientType {
    pub(crate) schema: fn(&mut SchemaGenerator) -> Schema,
    pub(crate) flaws: FindFlaws,
}

impl ClientType {
    pub(crate) fn of<T: Data>() -> Self {
        Self { schema: SchemaGenerator::subschema_for::<T::Schema>, flaws: flaws::<T> }
    }
}
