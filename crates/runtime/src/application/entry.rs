//! Shows an operator one entry of a map, however large the map is.

use loom_engine::{FieldId, Scope};
use loom_protocol::Rejection;
use serde_json::{Value, json};

use crate::context::{Context, FieldVisitor, InspectEntry};

pub(crate) fn inspect_entry<C: Context>(scope: &Scope, field: &str, key: &str) -> Result<Value, Rejection> {
    struct Search<'a>(&'a str, Option<InspectEntry>);

    impl<C> FieldVisitor<C> for Search<'_> {
        fn has_keys(&mut self, name: &'static str, inspect: InspectEntry) {
            if name == self.0 {
                self.1 = Some(inspect);
            }
        }

        fn children<T: Context>(&mut self, _: &'static str) {}
    }

    let mut search = Search(field, None);
    C::each_field(&mut search);
    let inspect = search.1.ok_or_else(|| no_map(field))?;
    let entry = inspect(scope, FieldId::of(field), key);
    Ok(json!({ field: entry.ok_or_else(|| Rejection::new("bad_key", format!("`{field}` has keys of another type")))? }))
}

pub(crate) fn no_map(field: &str) -> Rejection {
    Rejection::new("no_such_map", format!("that context has no map `{field}`"))
}
