//! Checks that an `#[upgrade]` has converted the fields that it names, since the check of a deploy takes its word for those.

use loom_engine::{Collection, FieldId, Scope};
use loom_protocol::schema::Sort;

use crate::context::FieldVisitor;
use crate::data::read_telling_if_rounded;
use crate::{Context, Data};

type IsWhole = fn(&[u8], &[u8]) -> bool;

/// The first of the converted fields in which the context at `scope` has a cell that this build would not read, or not all of.
///
/// A field's name stays in `converts` for good, so one that needs no conversion from the `stored` version is left alone. The
/// upgrade began after `start` [writes](Scope::count_writes).
pub(crate) fn unconverted<C: Context>(scope: &Scope, stored: u32, start: usize) -> Option<&'static str> {
    let is_due = |field: &&str| !scope.reads_unconverted(FieldId::of(field), stored);
    C::CONVERTS.iter().copied().filter(is_due).find(|&field| {
        let has_no_order = |scope: &Scope, id| scope.count(&Collection::Order(id).all()) == 0;
        let mut reader = Reader { field, is_whole: None, is_in_order: has_no_order };
        C::each_field(&mut reader);
        if reader.is_whole.is_none() && C::RETIRED.iter().any(|name| Sort::Field.named_by(name) == Some(field)) {
            return false;
        }
        // A shared table has cells under a second id too, once it has been published.
        let id = FieldId::of(field);
        let has_twin = C::OWNERS.is_empty() && scope.draft_and_published(id).1.is_some();
        let (sides, mut is_converted) = (&[id, id.twin()][..=usize::from(has_twin)], true);
        for &side in sides {
            scope.scan(side, |key, value| {
                is_converted = is_converted && reader.is_whole.is_some_and(|it| it(key, value))
            });
        }
        !is_converted || scope.has_garbled_keys(id, sides, stored, start) || !(reader.is_in_order)(scope, id)
    })
}

/// Finds how this build reads a field. One that it lacks reads no cell.
struct Reader {
    field: &'static str,
    is_whole: Option<IsWhole>,
    is_in_order: fn(&Scope, FieldId) -> bool,
}

impl<C> FieldVisitor<C> for Reader {
    fn reads(&mut self, name: &'static str, is_whole: IsWhole) {
        if name == self.field {
            self.is_whole = Some(is_whole);
        }
    }

    fn orders(&mut self, name: &'static str, is_in_order: fn(&Scope, FieldId) -> bool) {
        if name == self.field {
            self.is_in_order = is_in_order;
        }
    }

    fn children<T: Context>(&mut self, _: &'static str) {}
}

/// Whether `stored` is a `T`, and has nothing that would be missing or rounded once that is written again.
pub(crate) fn is_whole<T: Data>(stored: &[u8]) -> bool {
    read_telling_if_rounded::<T>(stored).is_ok_and(|(reading, is_rounded)| reading.passed_over.is_none() && !is_rounded)
}
