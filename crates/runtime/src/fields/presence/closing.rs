//! Ends the visits within a subtree that is about to be deleted. Only kinds whose types lead to a [`Presence`] are entered.

use loom_engine::{CallKind, Scope};
use smallvec::SmallVec;

use super::{Inspect, Left, Presence, SHAPE, field_of};
use crate::context::{FieldVisitor, enter};
use crate::encoding::encode;
use crate::link::Link;
use crate::{Context, Data, Field};

/// Asks a context on another shard to [`close`].
pub(crate) const CLOSE: &str = "loom.close_visits";

/// Closes the `C` at `link`, if visits can be within it.
pub(crate) fn close_within<C: Context>(link: impl FnOnce() -> Link) {
    if leads_to_presence::<C>() {
        close_at::<C>(link());
    }
}

fn close_at<C: Context>(link: Link) {
    match link {
        Link::Here(scope) => scope.call_here(CallKind::Returning, || close::<C>(&scope)),
        Link::Elsewhere(remote) => remote.call(CLOSE, encode(&())),
    }
}

/// Ends the visits of the context at `scope`, and then those of all that it owns.
pub(crate) fn close<C: Context>(scope: &Scope) {
    if let Some(field) = field_of::<C>() {
        let presence = <Presence as Field<C>>::bind(scope, field);
        for visit in presence.all() {
            enter::<C>(scope);
            presence.end(&visit.name, &visit.id, &Left::Deleted);
        }
    }
    C::each_field(&mut Descent(scope));
}

struct Descent<'a>(&'a Scope);

impl<C> FieldVisitor<C> for Descent<'_> {
    fn children<T: Context>(&mut self, _: &'static str) {
        let owner = self.0;
        if leads_to_presence::<T>() {
            let close = |name: String| close_at::<T>(Link::new(owner, owner.reach_child(T::KIND, &name)));
            owner.at_once(owner.children(T::KIND), close);
        }
    }
}

fn leads_to_presence<C: Context>() -> bool {
    #[derive(Default)]
    struct Search {
        seen: SmallVec<[&'static str; 8]>,
        found: bool,
    }

    impl<C> FieldVisitor<C> for Search {
        fn data<K: Data, T: Data>(&mut self, _: &'static str, shape: &'static str, _: Inspect) {
            self.found |= shape == SHAPE;
        }

        fn children<T: Context>(&mut self, _: &'static str) {
            if !self.seen.contains(&T::KIND) {
                self.seen.push(T::KIND);
                T::each_field(self);
            }
        }
    }

    let mut search = Search::default();
    C::each_field(&mut search);
    search.found
}
