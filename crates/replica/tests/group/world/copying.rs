//! A second world, on copies of the first one's disks.

use super::World;

impl World {
    /// Starts the five nodes from their disks as they are, on other machines.
    pub(crate) fn copy(&self, seed: u64) -> Self {
        let mut copy = Self::founding(seed, 5, self.settings.clone());
        (copy.now, copy.members, copy.served_term) = (self.now, self.members.clone(), self.served_term);
        (copy.confirmed, copy.proposed, copy.leaders) =
            (self.confirmed.clone(), self.proposed.clone(), self.leaders.clone());
        copy.nodes[0].disk.audit.replace(self.nodes[0].disk.audit.borrow().clone());
        for node in 0..5 {
            copy.restart_with(node, self.directory(node));
        }
        copy
    }

    /// Delivers the messages of another world.
    pub(crate) fn overhear(&mut self, messages: Vec<(usize, usize, Vec<u8>)>) {
        self.network.entry(self.step + 1).or_default().extend(messages);
    }
}
