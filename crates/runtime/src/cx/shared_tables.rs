//! Tables that the root publishes, and that every context reads.

use std::marker::PhantomData;

use loom_engine::{Collection, FieldId, Scope};

use crate::cell::unreadable;
use crate::context::FieldVisitor;
use crate::data::{Reading, read_stored};
use crate::fields::is_whole_entry;
use crate::wrong_build::note_gaps;
use crate::{Cx, Data, Field, Map, MapKey, Root};

/// The type of the rows of a [`Shared`] table.
///
/// ```
/// #[loom::data]
/// struct Monster {
///     speed: u32,
/// }
///
/// impl loom::Row for Monster {
///     type Key = loom::Name;
///     const TABLE: &str = "monsters";
/// }
/// ```
#[diagnostic::on_unimplemented(
    message = "`{Self}` is not the type of a shared table's rows",
    note = "write `impl loom::Row for {Self} {{ type Key = Name; const TABLE: &str = \"FIELD\"; }}`"
)]
pub trait Row: Data {
    /// What a row is found by.
    type Key: MapKey + Data;
    /// The name of the root's field that holds the table.
    const TABLE: &str;
}

/// A field of the root: a table that any handler reads with [`Cx::shared`], wherever its context lives.
///
/// Rows are [staged](Self::stage) by any number of events, and then [published](Self::publish) together, in place of all the former ones.
///
/// ```
/// # use loom::{prelude::*, testing::Sandbox};
/// # #[loom::data] struct Monster { speed: u32 }
/// # impl loom::Row for Monster { type Key = Name; const TABLE: &str = "monsters"; }
/// #[loom::context]
/// struct World {
///     monsters: Shared<Monster>,
/// }
///
/// #[loom::events]
/// impl World {
///     #[event]
///     fn tune(&self, speed: u32) {
///         self.monsters.stage(&loom::name!("wolf"), Monster { speed });
///         self.monsters.publish();
///     }
///
///     #[query]
///     fn speed_of(&self, cx: &Cx, monster: Name) -> Option<u32> {
///         Some(cx.shared::<Monster>().get(&monster)?.speed)
///     }
/// }
///
/// let world = Sandbox::<World>::new();
/// world.root().tune(7);
/// assert_eq!(world.root().speed_of(loom::name!("wolf")), Some(7));
/// ```
pub struct Shared<T> {
    scope: Scope,
    id: FieldId,
    rows: PhantomData<fn(T) -> T>,
}

/// A [`Shared`] table in the revision that the running event sees. Reading it takes no lock, and decodes only the rows that are read.
///
/// ```
/// # #[loom::data] struct Monster { speed: u32 }
/// # impl loom::Row for Monster { type Key = loom::Name; const TABLE: &str = "monsters"; }
/// fn top_speed(monsters: &loom::Table<Monster>) -> Option<u32> {
///     monsters.entries().iter().map(|(_, monster)| monster.speed).max()
/// }
/// ```
pub struct Table<'a, T> {
    scope: &'a Scope,
    rows: PhantomData<fn() -> T>,
}

impl<T: Row> Shared<T> {
    /// Puts a row into the draft of the next revision. No handler sees it yet.
    pub fn stage(&self, key: &T::Key, row: T) {
        self.side(self.scope.open_draft(self.id)).insert(key, row);
    }

    /// Empties the draft. An upload in several events begins with this, since an earlier one may have broken off.
    pub fn discard_draft(&self) {
        self.scope.discard_draft(self.id);
    }

    /// Replaces the whole table with the draft, and leaves the draft empty. In a cluster, events see the new revision once every
    /// shard has a copy, which takes about a second.
    pub fn publish(&self) {
        self.scope.publish(self.id);
    }

    fn side(&self, id: FieldId) -> Map<T::Key, T> {
        Field::<()>::bind(&self.scope, id)
    }
}

impl<C: Root, T: Row> Field<C> for Shared<T> {
    const HAS_TWIN: bool = true;

    #[inline]
    fn bind(scope: &Scope, id: FieldId) -> Self {
        Self { scope: scope.clone(), id, rows: PhantomData }
    }

    #[inline]
    fn scope(&self) -> &Scope {
        &self.scope
    }

    fn accept(name: &'static str, visitor: &mut impl FieldVisitor<C>) {
        assert!(name == T::TABLE, "the field `{name}` of `{}` has rows whose `TABLE` is `{}`", C::KIND, T::TABLE);
        visitor.data::<T::Key, T>(name, "shared", |scope, id| {
            let (draft, published) = scope.draft_and_published(id);
            let rows = |side| scope.count(&Collection::Entries(side).all());
            serde_json::json!({ "published_rows": published.map_or(0, rows), "staged_rows": rows(draft) })
        });
        visitor.reads(name, is_whole_entry::<T::Key, T>);
    }
}

impl<C> Cx<C> {
    /// One of the root's [`Shared`] tables. The event sees one revision of all of them, in every context that it calls, and no context
    /// goes back to an older one. A table is empty until it is first published.
    pub fn shared<T: Row>(&self) -> Table<'_, T> {
        Table { scope: &self.scope, rows: PhantomData }
    }
}

impl<T: Row> Table<'_, T> {
    const ID: FieldId = FieldId::of(T::TABLE);

    /// The row at `key`.
    pub fn get(&self, key: &T::Key) -> Option<T> {
        let (wanted, mut found) = (key.stored(), None);
        self.scope.scan_shared(Self::ID, wanted.as_ref(), |key, row| {
            found = (key == wanted.as_ref()).then(|| read_stored(row));
            false
        });
        found.map(|reading| self.accept(reading))
    }

    /// Every row, by key.
    pub fn entries(&self) -> Vec<(T::Key, T)> {
        let mut rows = Vec::new();
        self.scope.scan_shared(Self::ID, &[], |key, row| {
            rows.push((T::Key::from_stored(key), read_stored(row)));
            true
        });
        let known = |key: Option<T::Key>| key.unwrap_or_else(|| unreadable(self.scope, "a key is of another type"));
        rows.into_iter().map(|(key, reading)| (known(key), self.accept(reading))).collect()
    }

    /// The handler may copy the row to anywhere.
    fn accept(&self, reading: Result<Reading<T>, String>) -> T {
        let Reading { value, passed_over } =
            reading.unwrap_or_else(|error| unreadable(self.scope, format_args!("a row of `{}`: {error}", T::TABLE)));
        if let Some(row) = passed_over
            && let Some(unknown_members) = self.scope.unknown_in_table(Self::ID)
        {
            note_gaps::<T>(self.scope, &unknown_members, "a shared row", &row.bytes);
        }
        value
    }
}
