//! Rounds of faults aimed at the replicas of one busy shard.
//!
//! Losing data takes a chain: some replicas miss an entry, then those that have it go away while one of them forgets.
//! Independent faults almost never form one. Here each round hits some replicas just as the last round's come back.

use super::{Nemesis, Sequel};
use crate::dice::{Dice, ms};
use crate::plan::Fault;
use crate::workloads::Workload;

const OUTAGES: [Fault; 6] =
    [Fault::Kill, Fault::PowerLoss, Fault::Pause, Fault::Isolate, Fault::Partition, Fault::SlowDisk];

impl<W: Workload> Nemesis<'_, W> {
    pub(super) fn begin_targeted_faults(&mut self) {
        let voters = self.busy_shard().map(|shard| self.simulation.cluster.voters(shard)).unwrap_or_default();
        let rounds = 1 + self.random.below(3);
        self.strike_targeted_round(voters, rounds);
    }

    /// Takes each leader away that is amid a checkpoint, and has proposed about so many bytes of images in its term.
    pub(super) fn cut_checkpoints_short(&mut self, image_bytes: u64) {
        let least_bytes = image_bytes / 2 + self.random.below(image_bytes);
        for node in self.simulation.cluster.amid_checkpoints(least_bytes) {
            self.simulation.cluster.cases.add("checkpoint cut short", 1);
            let (fault, lasts) =
                (self.random.pick(&[Fault::Kill, Fault::PowerLoss]), self.random.between(ms(40), ms(300)));
            self.strike(fault, node, lasts);
        }
    }

    /// The last round's victims are at the end of `voters`, and this round's are taken from the start.
    pub(super) fn strike_targeted_round(&mut self, mut voters: Vec<usize>, rounds: u64) {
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
            self.later(lasts, Sequel::TargetedRound(voters, rounds));
        }
    }
}
