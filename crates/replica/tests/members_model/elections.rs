//! Who could be elected in a state, by any order of messages.

use loom_replica::RecoveryStatus::{Stale, Trusted};

use crate::group::{Disk, EVERYONE, Group, Node, Nodes, Roster, Rule, each, those};

impl Group {
    /// Reboots can always call for a recovery election. To that, a member that is declared lost is as a wiped one.
    pub(crate) fn may_elect_a_laggard(&self) -> bool {
        each(EVERYONE).any(|node| {
            let disk = self.disk(node);
            disk.held < self.committed() && (self.wins(node, disk, EVERYONE) || self.wins_recovery(node, disk))
        })
    }

    /// Each node is a zone, but a newcomer may be in that of the voter which it replaces.
    pub(crate) fn bears_outage(&self) -> bool {
        let change = self.rosters().take(2).find_map(|(_, roster)| roster.newcomer.zip(roster.leaving));
        let mut zones = each(EVERYONE).map(|node| 1 << node).chain(change.map(|(new, old)| 1 << new | 1 << old));
        let is_well =
            |node| self.is_counted(node) || self.disk(node).held == 0 && self.latest().1.voters >> node & 1 == 0;
        self.lost != 0
            || !each(EVERYONE).all(is_well)
            || zones.all(|zone: Nodes| {
                self.latest().1.is_quorum(EVERYONE & !zone)
                    && each(!zone).any(|node| self.wins(node, self.informed(node, !zone), !zone))
            })
    }

    pub(crate) fn bears_blackout(&self) -> bool {
        let mut after = self.clone();
        each(if self.lost == 0 { EVERYONE } else { self.lost }).all(|wiped| {
            after.disks = self.disks;
            *after.disk_mut(wiped) = Disk::EMPTY;
            each(EVERYONE).any(|node| after.wins_recovery(node, after.informed(node, EVERYONE)))
        })
    }

    /// The node's disk, once those of its fellows that run have told it what is committed.
    fn informed(&self, node: Node, running: Nodes) -> Disk {
        let disk = self.disk(node);
        let fellows = each(self.roster_of(disk).map_or(0, Roster::all) & running);
        let versions = fellows.map(|fellow| self.disk(fellow).version).filter(|&version| version <= disk.held);
        Disk { version: versions.fold(disk.version, u8::max), ..disk }
    }

    fn wins(&self, node: Node, disk: Disk, running: Nodes) -> bool {
        let Some((roster, willing)) = self.candidacy(node, disk).filter(|_| disk.status == Trusted) else {
            return false;
        };
        let is_named = |voter| self.named(disk, voter).is_none_or(|lineage| lineage == self.disk(voter).lineage);
        let counted = those(|voter| voter == node || self.disk(voter).status == Trusted && is_named(voter));
        roster.is_quorum(willing & counted & running)
    }

    fn wins_recovery(&self, node: Node, disk: Disk) -> bool {
        self.candidacy(node, disk).is_some_and(|(roster, willing)| {
            roster.voters & !willing == 0
                && roster.tolerates(those(|voter| self.disk(voter).status == Stale))
                && (roster.voters & self.retired == 0 || self.takes_declaration(roster, disk))
        })
    }

    /// Whether the voters of a candidate with this disk would be told that the retired ones are lost.
    fn takes_declaration(&self, roster: Roster, disk: Disk) -> bool {
        let known = if self.left.are_names_known { EVERYONE } else { roster.all() };
        let wiser = known & those(|node| self.disk(node).version > disk.held);
        let is_contradicted = self.has(Rule::RollCall) && wiser.count_ones() > self.left.tolerate.into();
        let witnesses = self.witnesses & roster.voters & !self.lost & those(|node| self.disk(node).held > 0);
        let exposed = if self.has(Rule::Sightings) && witnesses != 0 { self.lost } else { 0 };
        !is_contradicted && roster.tolerates(exposed | those(|voter| self.disk(voter).status == Stale))
    }

    /// The membership that the node would campaign in, and the nodes for which its log is long enough.
    fn candidacy(&self, node: Node, disk: Disk) -> Option<(Roster, Nodes)> {
        let roster = self.roster_of(disk)?;
        let willing = those(|voter| self.disk(voter).held.max(self.disk(voter).floor) <= disk.held);
        ((roster.voters & willing) >> node & 1 == 1).then_some((roster, willing))
    }

    fn roster_of(&self, disk: Disk) -> Option<Roster> {
        self.rosters().find(|&(version, _)| version == disk.version).map(|(_, roster)| roster)
    }
}
