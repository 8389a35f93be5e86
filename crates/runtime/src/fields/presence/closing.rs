//! Ends the visits within a subtree that is about to be deleted. Only kinds that lead to a [`Presence`] in some build are entered.

use loom_engine::{CallKind, Collection, End, FieldId, Scope};
use smallvec::SmallVec;

use super::{Inspect, Left, Presence, SHAPE, field_of, owed_leaves};
use crate::context::{FieldVisitor, OWED_LEAVES, enter};
use crate::encoding::encode;
use crate::invocation::Mode;
use crate::link::Link;
use crate::{Context, Data, Field};

/// Asks a context on another shard to [`close`].
pub(crate) const CLOSE: &str = "loom.close_visits";

/// Closes the `C` at `link`, if visits can be within it.
pub(crate) fn close_within<C: Context>(owner: &Scope, link: impl FnOnce() -> Link) {
    if leads_to_presence::<C>(owner) {
        close_at(link(), close::<C>);
    }
}

fn close_at(link: Link, close: fn(&Scope)) {
    match link {
        Link::Here(scope) => scope.call_here(CallKind::Returning, || close(&scope)),
        Link::Elsewhere(remote) => remote.call(CLOSE, encode(&())),
    }
}

/// Ends the visits of the context at `scope`, and then those of all that it owns.
pub(crate) fn close<C: Context>(scope: &Scope) {
    let (own, foreign) = (field_of::<C>(), scope.foreign_visits(C::KIND));
    let others = foreign.iter().flat_map(|foreign| foreign.fields.keys()).map(|name| FieldId::of(name));
    // Only visits are worth an upgrade, so that a context whose upgrade fails can be deleted.
    if own.into_iter().flat_map(|own| [own, OWED_LEAVES]).chain(others).any(|field| has_entries(scope, field)) {
        enter::<C>(scope);
    }
    if let Some(field) = own {
        let presence = <Presence as Field<C>>::bind(scope, field);
        for ((name, id), _) in owed_leaves(scope).entries() {
            presence.end(&name, &id, &Left::Lapsed);
        }
        for visit in presence.all() {
            presence.end(&visit.name, &visit.id, &Left::Deleted);
        }
    }
    C::each_field(&mut Descent(scope));
    close_unknown(scope);
}

/// Leaves the event to another build, if there are visits in or beneath this context that only that one can end.
pub(crate) fn close_unknown(scope: &Scope) {
    let path = scope.path();
    let Some(foreign) = path.last().and_then(|(kind, _)| scope.foreign_visits(kind)) else { return };
    if let Some((name, _)) =
        foreign.fields.iter().find(|&(name, is_own)| !is_own && has_entries(scope, FieldId::of(name)))
    {
        scope
            .leave_to_later_build(format!("{path}: another build has visits in `{name}`, and this one can't end them"));
    }
    for kind in &foreign.children {
        // This build may know their kind under another owner, and only a call finds its type.
        let call = |name: String| {
            path.child(kind, &name).map(|child| scope.call(&child, &[Mode::OWNER_PREFIX, CLOSE].concat(), encode(&())))
        };
        scope.at_once(scope.children(kind), call);
    }
}

fn has_entries(scope: &Scope, field: FieldId) -> bool {
    scope.next(&mut Collection::Entries(field).all(), End::Front, |_, _| ()).is_some()
}

struct Descent<'a>(&'a Scope);

impl<C> FieldVisitor<C> for Descent<'_> {
    fn children<T: Context>(&mut self, _: &'static str) {
        let owner = self.0;
        if leads_to_presence::<T>(owner) {
            let close = |name: String| close_at(Link::new(owner, owner.reach_child(T::KIND, &name)), close::<T>);
            owner.at_once(owner.children(T::KIND), close);
        }
    }
}

fn leads_to_presence<C: Context>(scope: &Scope) -> bool {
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
    search.found || scope.foreign_visits(C::KIND).is_some()
}
