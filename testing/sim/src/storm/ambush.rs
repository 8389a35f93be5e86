//! Rounds of faults aimed at the copies of one busy shard.
//!
//! Losing data takes a chain: some copies miss an entry, then those that have it go away while one of them forgets.
//! Independent faults almost never form one. Here each round hits some copies just as the last round's come back.

use super::{Sequel, Storm};
use crate::dice::{Dice, ms};
use crate::plan::Fault;
use crate::workloads::Workload;

const OUTAGES: [Fault; 6] =
    [Fault::Kill, Fault::PowerLoss, Fault::Pause, Fault::Isolate, Fault::Partition, Fault::SlowDisk];

impl<W: Workload> Storm<'_, W> {
    pub(super) fn lay_ambush(&mut self) {
        let voters = self.busy_shard().map(|shard| self.simulation.cluster.voters(shard)).unwrap_or_default();
        let rounds = 1 + self.random.below(3);
        self.spring_ambush(voters, rounds);
    }

    /// The last round's victims are at the end of `voters`, and this round's are taken from the start.
    pub(super) fn spring_ambush(&mut self, mut voters: Vec<usize>, rounds: u64) {
        if voters.is_empty() {
            return;
        }
        for _ in 0..self.random.below(3) {
            let (one, other) = (self.random.index(voters.len()), self.random.index(voters.len()));
            voters.swap(one, other);
        }
        let lasts = self.random.between(ms(60), ms(1500));
        let victims = voters.len().min(self.random.pick(&[1, 2, 2, 2, 3, 5]));
        match self.random.pick(&OUTAGES) {
            Fault::Partition => {
                let sequel = self.part(&voters[..victims]);
                self.later(lasts, sequel);
            }
            fault => voters[..victims].iter().for_each(|&node| self.strike(fault, node, lasts)),
        }
        // The next in line may lose their disks, and are back before the others.
        for &node in voters.iter().cycle().skip(victims).take(self.random.pick(&[0, 0, 1, 1, 2])) {
            self.strike(Fault::Harm, node, ms(20));
        }
        if let Some(rounds) = rounds.checked_sub(1) {
            voters.rotate_left(victims);
            self.later(lasts, Sequel::Ambush(voters, rounds));
        }
    }
}
