//! The types that a context's fields may have.
//!
//! A field is a handle on cells, not the data itself. An event locks, logs and undoes only the cells that it touches,
//! so the choice of field decides what conflicts with what.

mod children;
mod counter;
mod key;
mod map;
mod outputs;
pub(crate) mod presence;
mod ranked;
mod recent;
mod value;
mod visible;

pub use children::{Children, Parcel};
pub use counter::Counter;
pub use key::{Key, MapKey, Prefix};
use loom_engine::{FieldId, Scope};
pub(crate) use map::is_whole_entry;
pub use map::{Map, Range};
pub use outputs::Outputs;
pub use ranked::{Ranked, Standing};
pub use recent::Recent;
pub use value::Value;

use crate::context::FieldVisitor;

/// How many entries of a collection `inspect` shows.
const MAX_INSPECTED: usize = 1_000;

/// What a field of the context `C` may be.
///
/// ```
/// use loom::prelude::*;
///
/// #[loom::context]
/// struct Shop {
///     motto: Value<Text<80>>,
///     prices: Map<Name, u32>,
///     sales: Counter,
/// }
/// # #[loom::events] impl Shop {}
/// ```
#[diagnostic::on_unimplemented(
    message = "`{Self}` can't be a field of the context `{C}`",
    note = "a field is a `Value<T>`, a `Map<K, V>`, a `Ranked<K, S>`, a `Counter`, a `Recent<T, N>`, `Children<T>` or `Outputs<T>`",
    note = "what it holds must be `loom::Data`: put `#[loom::data]` on your struct or enum, or keep it in a `loom::Raw`"
)]
pub trait Field<C> {
    /// What the field stands for, if that is something of which a context has only one.
    const SLOT: Option<&str> = None;
    #[doc(hidden)]
    const HAS_TWIN: bool = false;

    #[doc(hidden)]
    fn bind(scope: &Scope, id: FieldId) -> Self;
    #[doc(hidden)]
    fn scope(&self) -> &Scope;
    #[doc(hidden)]
    fn accept(name: &'static str, visitor: &mut impl FieldVisitor<C>);
}

/// The start of a long list of names, and how many are left out.
pub(crate) fn inspect_names(mut names: Vec<String>) -> serde_json::Value {
    if names.len() > MAX_INSPECTED {
        let more = names.len() - MAX_INSPECTED;
        names.truncate(MAX_INSPECTED);
        names.push(format!("… and {more} more"));
    }
    names.into()
}

/// How many entries the inspection of a field says that it lacks, if any.
pub(crate) fn left_out(shape: &str, shown: &serde_json::Value) -> Option<u64> {
    let remark = match shape {
        "value" => return None,
        "recent" => &shown["…"],
        _ if shown.as_object().is_some_and(|entries| entries.len() >= MAX_INSPECTED) => &shown["…"],
        _ => &shown[MAX_INSPECTED],
    };
    remark.as_str()?.strip_suffix(" more")?.rsplit_once(' ')?.1.parse().ok()
}
