//! What is left of large views. Freeing a million entries takes most of a second, so that is done a slice at a time.

/// How many items are freed in one slice.
const SLICE_ITEMS: usize = 4096;

/// Collections that wait to be freed.
#[derive(Default)]
pub struct DeferredDrop(Vec<Box<dyn Iterator<Item = ()>>>);

impl DeferredDrop {
    /// A small collection is freed at once.
    pub(super) fn add<C: IntoIterator<IntoIter: ExactSizeIterator> + 'static>(&mut self, collection: C) {
        let items = collection.into_iter();
        if items.len() > SLICE_ITEMS {
            self.0.push(Box::new(items.map(drop)));
        }
    }

    pub(super) fn append(&mut self, other: &mut Self) {
        self.0.append(&mut other.0);
    }

    /// Whether all has been freed.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Frees a slice of each collection.
    pub fn free_some(&mut self) {
        self.0.retain_mut(|items| items.nth(SLICE_ITEMS).is_some());
    }
}
