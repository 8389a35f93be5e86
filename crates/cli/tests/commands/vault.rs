//! An application with one value that is longer than any call, and more contexts than a shard lists at once.

use loom::prelude::*;

#[loom::context]
pub(crate) struct Vault {
    numbers: Value<Vec<u32>>,
    drawers: Children<Drawer>,
}

#[loom::context(owner = Vault)]
pub(crate) struct Drawer {}

#[loom::events]
impl Vault {
    #[event]
    fn fill(&self, numbers: u32, drawers: u64) {
        self.numbers.update(|all| all.extend(0..numbers));
        (0..drawers).for_each(|drawer| _ = self.drawers.create(&Name::from(drawer)));
    }

    /// How many numbers are in their right place, and how many drawers there are.
    #[event(read_only)]
    fn count(&self) -> (usize, usize) {
        let numbers = self.numbers.get().into_iter().zip(0..).filter(|(number, place)| number == place);
        (numbers.count(), self.drawers.names().len())
    }
}

#[loom::events]
impl Drawer {}
