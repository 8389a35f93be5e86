//! Reaching a context by its unique name, within an event of the root.

use loom_protocol::Path;

use crate::finding::leads::Search;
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
        Search { wanted, is_claim: false }.holder(&self.scope).map(Address::trusted)
    }
}
