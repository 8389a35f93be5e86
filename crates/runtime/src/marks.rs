//! What `#[loom::data]` knows of a type, and JSON Schema does not say.
//!
//! It marks a type's schema only while Loom describes it for its own use, so no client and no other user of `schemars` sees that.

use std::cell::Cell;

use schemars::Schema;
use serde_json::Value;

/// The keyword of a variant that is [noted](crate::encoding::note_variant) when it is written.
pub(crate) const NOTED: &str = "x-loom-noted";

thread_local! {
    static IS_MARKING: Cell<bool> = const { Cell::new(false) };
}

/// The schemas that `describe` makes have marks.
pub(crate) fn with_marks<R>(describe: impl FnOnce() -> R) -> R {
    struct Restore(bool);

    impl Drop for Restore {
        fn drop(&mut self) {
            IS_MARKING.set(self.0);
        }
    }

    let _restore = Restore(IS_MARKING.replace(true));
    describe()
}

/// Marks each variant of an untagged enum, since the schema as a whole may be flattened into another.
pub fn mark_noted(schema: &mut Schema) {
    let variants = schema.get_mut("anyOf").and_then(Value::as_array_mut).filter(|_| IS_MARKING.get());
    for variant in variants.into_iter().flatten().filter_map(Value::as_object_mut) {
        variant.insert(NOTED.to_owned(), true.into());
    }
}
