//! Feeds of committed facts, as authors declare them.

pub(crate) mod archive;

use std::marker::PhantomData;

use loom_engine::{FieldId, Scope};

use crate::context::FieldVisitor;
use crate::data::assert_writable;
use crate::encoding::with_fact;
use crate::{Fact, Field};

/// A context's way to add to a feed, which gathers the records of the whole world for consumers outside. Any number of contexts may have
/// a field for one feed.
///
/// ```
/// # use loom::{prelude::*, testing::Sandbox};
/// # #[loom::data] struct Trade { price: u32 }
/// # impl loom::Fact for Trade { const FEED: &str = "trades"; }
/// #[loom::context]
/// struct Market {
///     trades: Feed<Trade>,
/// }
///
/// #[loom::events]
/// impl Market {
///     #[event]
///     fn sell(&self, price: u32) {
///         self.trades.push(Trade { price });
///     }
/// }
///
/// let market = Sandbox::<Market>::new();
/// market.root().sell(30);
/// assert_eq!(market.facts::<Trade>(), [Trade { price: 30 }]);
/// ```
pub struct Feed<T> {
    scope: Scope,
    facts: PhantomData<fn(T)>,
}

impl<T: Fact> Feed<T> {
    /// Records `fact`, if the event commits. The event never waits for consumers. It waits for the feed only while its shard has
    /// 128 MiB of records on their way there, and not even then if they [may be dropped](Fact::MAY_BE_DROPPED).
    #[inline]
    pub fn push(&self, fact: T) {
        assert_writable::<T>(&fact);
        with_fact(&self.scope, &fact, |bytes| self.scope.record(T::FEED, bytes, T::MAY_BE_DROPPED));
    }
}

impl<C, T: Fact> Field<C> for Feed<T> {
    #[inline]
    fn bind(scope: &Scope, _: FieldId) -> Self {
        Self { scope: scope.clone(), facts: PhantomData }
    }

    #[inline]
    fn scope(&self) -> &Scope {
        &self.scope
    }

    fn accept(name: &'static str, visitor: &mut impl FieldVisitor<C>) {
        visitor.feed::<T>(name);
    }
}
