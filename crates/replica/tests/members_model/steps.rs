//! All that a leader, a follower or a fault can do next.

use loom_replica::RecoveryStatus::{Trusted, Unverified};

use crate::group::{Disk, Entry, Fault, Group, Node, Nodes, Roster, Rule, each, those};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Step {
    /// On these disks alone, which learn no more of commits than they must.
    Commit(Entry, Nodes),
    /// A member takes the rest of the log.
    Receive(Node),
    /// And flushes that it is committed.
    Learn(Node),
    Erase(Node),
    /// A node that is no member catches up after a loss: it hears of the last change, which all voters have flushed.
    Hear(Node),
    TakeImage(Node),
    Reboot(Node),
    Wipe(Node),
    /// To an empty one. The old one's rollback guard still vouches for its disk.
    ChangeMachine(Node),
    /// To the image, or to the old machine.
    GoBack(Node),
    Retire(Node),
}

impl Group {
    pub(crate) fn list_steps(&self, steps: &mut Vec<Step>) {
        let (_, roster) = self.latest();
        let counted = roster.voters & those(|node| self.is_counted(node));
        let is_least = |set: Nodes| each(set).all(|node| !roster.is_quorum(set ^ 1 << node));
        let entries = self.proposals();
        for quorum in (0..=counted).filter(|&set| set & !counted == 0 && roster.is_quorum(set) && is_least(set)) {
            steps.extend(entries.iter().map(|&entry| Step::Commit(entry, quorum)));
        }
        let is_fed = |&node: &Node| self.is_counted(node) || self.leader_names(node) == Some(self.disk(node).lineage);
        steps.extend(each(roster.all()).filter(is_fed).flat_map(|node| [Step::Receive(node), Step::Learn(node)]));
        if self.is_settled() {
            steps.extend(each(!roster.all()).filter(|&node| self.disk(node).held > 0).map(Step::Erase));
            steps.extend(each(self.lost & !roster.all()).map(Step::Hear));
        }
        for node in each(self.ever_members() & !self.retired) {
            let faults = [Step::TakeImage, Step::Reboot, Step::Wipe, Step::ChangeMachine, Step::GoBack, Step::Retire];
            steps.extend(faults.map(|fault| fault(node)).into_iter().filter(|&fault| self.allows(fault, node)));
        }
    }

    fn allows(&self, fault: Step, node: Node) -> bool {
        let may_lose = (self.lost | 1 << node).count_ones() <= self.left.tolerate.into();
        let outsiders = !self.latest().1.all();
        let (kind, is_possible) = match fault {
            Step::TakeImage(_) => {
                let is_wanted = |kind: &Fault| matches!(kind, Fault::Any | Fault::GoBack | Fault::GoBackVisibly);
                let faults = self.left.faults;
                return self.spare.is_none() && faults.iter().any(is_wanted) && !faults.contains(&Fault::ChangeMachine);
            }
            Step::Wipe(_) => (Fault::WipeFormerMember, may_lose),
            Step::ChangeMachine(_) => (Fault::ChangeMachine, may_lose && self.spare.is_none()),
            Step::GoBack(_) => {
                let is_seen =
                    each(outsiders & !self.witnesses).all(|other| other == node || self.disk(other).held == 0);
                let is_visible = is_seen && self.left.faults.first() == Some(&Fault::GoBackVisibly);
                let kind = if is_visible { Fault::GoBackVisibly } else { Fault::GoBack };
                (kind, may_lose && self.spare.is_some_and(|(owner, _)| owner == node))
            }
            Step::Retire(_) => {
                return self.left.faults.first() == Some(&Fault::Retire)
                    && outsiders >> node & 1 == 1
                    && self.is_settled();
            }
            _ => (Fault::Any, true),
        };
        let fits = kind != Fault::WipeFormerMember || outsiders >> node & 1 == 1;
        is_possible && self.left.faults.first().is_some_and(|&next| next == Fault::Any || next == kind && fits)
    }

    fn proposals(&self) -> Vec<Entry> {
        let (version, roster @ Roster { voters, newcomer, leaving, .. }) = self.latest();
        let change = |voters, newcomer, leaving| Entry::Members(Roster::new(self.left, voters, newcomer, leaving));
        // While more changes follow, their entries do all that a write would.
        let is_over = self.left.replacements + self.left.resizes == 0 && newcomer.is_none();
        let mut entries = Vec::from_iter((is_over && self.left.writes > 0).then_some(Entry::Write));
        for node in each(roster.all()) {
            let (disk, named) = (self.disk(node), self.leader_names(node));
            if disk.status == Trusted && named.is_none() {
                entries.extend(self.has(Rule::NamedLearners).then_some(Entry::Lineage(node, disk.lineage)));
            } else if named != Some(disk.lineage) {
                entries.push(Entry::Lineage(node, self.committed() + 1));
            }
        }
        match (newcomer, leaving) {
            (Some(new), Some(old)) if voters >> new & 1 == 1 => entries.push(change(voters ^ 1 << old, None, None)),
            (Some(new), _) => {
                let disk = self.disk(new);
                let is_named = self.named(disk, new) == Some(disk.lineage) || !self.has(Rule::NamedLearners);
                if self.is_counted(new) && disk.version == version && is_named {
                    entries.push(change(voters | 1 << new, leaving.and(newcomer), leaving));
                }
            }
            (None, _) => {
                // Nodes that nothing has told apart yet are alike, so one of them stands for all.
                let unused = each(!self.ever_members()).filter(|&node| node < self.left.nodes).take(1);
                let usual = u32::from(2 * self.left.tolerate + 1);
                let olds = if version == 1 { 1 } else { voters };
                for new in each(self.ever_members() & !voters & !self.retired).chain(unused) {
                    let replaced = each(olds).filter(|_| self.left.replacements > 0).map(Some);
                    let added = (self.left.resizes > 0 && voters.count_ones() == usual).then_some(None);
                    entries.extend(replaced.chain(added).map(|old| change(voters, Some(new), old)));
                }
                if self.left.resizes > 0 && voters.count_ones() > usual {
                    entries.extend(each(voters).map(|old| change(voters ^ 1 << old, None, None)));
                }
            }
        }
        entries
    }

    pub(crate) fn after(&self, step: Step) -> Self {
        let (mut next, (version, _)) = (self.clone(), self.latest());
        match step {
            Step::Commit(entry, quorum) => {
                next.commit(entry);
                each(quorum).for_each(|node| next.receive(node));
                let is_watched = self.left.faults.contains(&Fault::Retire) || self.retired != 0;
                if is_watched && self.spare.is_some_and(|(owner, _)| quorum >> owner & 1 == 1) {
                    next.witnesses |= quorum;
                }
            }
            Step::Receive(node) => next.receive(node),
            Step::Learn(node) => {
                next.receive(node);
                *next.disk_mut(node) = Disk { version, status: Trusted, ..next.disk(node) };
                next.lost &= !(1 << node);
            }
            Step::Erase(node) => {
                let floor = if self.has(Rule::Tombstones) { version } else { self.disk(node).floor };
                *next.disk_mut(node) = Disk { floor, ..Disk::EMPTY };
            }
            Step::Hear(node) => {
                next.lost &= !(1 << node);
                if self.has(Rule::Hearsay) {
                    next.disk_mut(node).floor = version;
                }
            }
            Step::TakeImage(node) => next.spare = Some((node, self.disk(node).rebooted())),
            Step::Reboot(node) => next.strike(node, self.disk(node).rebooted()),
            Step::Retire(node) => {
                next.retired |= 1 << node;
                next.strike(node, Disk::EMPTY);
            }
            Step::Wipe(node) => next.lose(node, Disk::EMPTY),
            Step::ChangeMachine(node) => {
                next.spare = Some((node, self.disk(node)));
                next.lose(node, Disk::EMPTY);
            }
            Step::GoBack(node) => {
                let (_, disk) = self.spare.expect("there is something to go back to");
                next.spare = None;
                next.lose(node, disk);
            }
        }
        next
    }

    fn commit(&mut self, entry: Entry) {
        match entry {
            Entry::Write => self.left.writes -= 1,
            Entry::Members(_) if self.latest().1.newcomer.is_some() => {}
            Entry::Members(roster) if roster.leaving.is_some() => self.left.replacements -= 1,
            Entry::Members(_) => self.left.resizes -= 1,
            Entry::Lineage(node, lineage) if lineage == self.disk(node).lineage => {}
            Entry::Lineage(node, lineage) => *self.disk_mut(node) = Disk { lineage, ..self.disk(node).rebooted() },
        }
        self.log.push(entry);
    }

    /// Whoever is sent a membership is also told that the one before it is committed.
    fn receive(&mut self, node: Node) {
        let (disk, implied) = (self.disk(node), self.rosters().nth(1).map_or(1, |(version, _)| version));
        let status = disk.status.min(Unverified);
        *self.disk_mut(node) =
            Disk { held: self.committed(), version: disk.version.max(implied), floor: 0, status, ..disk };
    }

    fn lose(&mut self, node: Node, disk: Disk) {
        self.lost |= 1 << node;
        self.strike(node, disk);
    }

    fn strike(&mut self, node: Node, disk: Disk) {
        *self.disk_mut(node) = disk;
        self.left.faults = &self.left.faults[1..];
        self.spare = self.spare.filter(|_| !self.left.faults.is_empty());
    }

    fn ever_members(&self) -> Nodes {
        self.rosters().fold(0, |nodes, (_, roster)| nodes | roster.all())
    }

    fn leader_names(&self, node: Node) -> Option<u8> {
        self.named(Disk { held: self.committed(), version: self.committed(), ..Disk::EMPTY }, node)
    }

    pub(crate) fn is_counted(&self, node: Node) -> bool {
        let disk = self.disk(node);
        disk.status == Trusted && self.leader_names(node).is_none_or(|named| named == disk.lineage)
    }

    fn is_settled(&self) -> bool {
        let (version, roster) = self.latest();
        let known = |disk: Disk| if self.has(Rule::FlushedRemovals) { disk.version } else { disk.held };
        each(roster.voters).all(|node| known(self.disk(node)) >= version)
    }
}
