//! Reaching a context by its unique name, within an event of the root.
//!
//! The directory gives a path at which the context was a moment ago, and forwarding addresses lead on from there. The event reads each
//! of those as it reads any cell, so the context is where the search ends at the event's stamp.

use std::collections::BTreeSet;

use loom_engine::CallKind;
use loom_protocol::Path;

use crate::encoding::encode;
use crate::finding::leads::{TRACE, leads};
use crate::finding::{About, bucket_of};
use crate::link::Link;
use crate::{Address, Cx, Name, Ref, Root, Unique};

impl<C: Root> Cx<C> {
    /// The context that has this unique name at the event's stamp, whoever owns it.
    ///
    /// This uses none of the root's state, so give the event a `home`.
    pub fn named<T: Unique>(&self, name: &Name) -> Option<Ref<T>> {
        let address = self.address_of::<T>(name)?;
        Some(T::reference(Link::new(&self.scope, self.scope.reach(address.path()))))
    }

    /// The present address of that context.
    pub fn address_of<T: Unique>(&self, name: &Name) -> Option<Address<T>> {
        let wanted = Path::root().child(T::KIND, name).expect("both parts are names");
        let (mut open, mut seen) = (vec![bucket_of(&wanted)], BTreeSet::new());
        while let Some(path) = open.pop() {
            let leads: Option<Vec<Path>> = match Link::new(&self.scope, self.scope.reach(&path)) {
                Link::Here(scope) => scope.call_here(CallKind::Returning, || leads(&scope, &wanted)),
                Link::Elsewhere(remote) => remote.call(TRACE, encode(&About { path: &wanted })),
            };
            let Some(leads) = leads else { return Some(Address::trusted(path)) };
            open.extend(leads.into_iter().filter(|lead| lead.last() == wanted.last() && seen.insert(lead.clone())));
        }
        None
    }
}
