//! The model's state: one committed log, and what each node's disk has of it.
//!
//! Until a replica that lacks a commit is elected, there is only one committed log. So the model needs no terms, and asks in each
//! state whether such an election could be won. Entries that never commit are left to Raft, and to the `group` tests.

use std::sync::OnceLock;

use loom_replica::{Members, RecoveryStatus};
use loom_units::NodeId;

pub(crate) type Node = u8;
/// A bit for each node.
pub(crate) type Nodes = u8;
pub(crate) const NODES: Node = 6;
pub(crate) const EVERYONE: Nodes = (1 << NODES) - 1;

pub(crate) fn each(nodes: Nodes) -> impl Iterator<Item = Node> {
    (0..NODES).filter(move |node| nodes >> node & 1 == 1)
}

pub(crate) fn those(test: impl Fn(Node) -> bool) -> Nodes {
    (0..NODES).filter(|&node| test(node)).map(|node| 1 << node).sum()
}

/// How much may still happen, and under which rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Scope {
    pub(crate) nodes: Node,
    pub(crate) tolerate: u8,
    /// Whether the founders have known the other nodes from the start.
    pub(crate) are_names_known: bool,
    pub(crate) replacements: u8,
    /// Additions and removals by themselves.
    pub(crate) resizes: u8,
    pub(crate) writes: u8,
    /// In their order. No more disks are lost at a time than are tolerated.
    pub(crate) faults: &'static [Fault],
    pub(crate) without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Fault {
    /// One of the others, a reboot, or a member's wiped disk.
    Any,
    WipeFormerMember,
    ChangeMachine,
    GoBack,
    /// Only if each left-over replica has committed something together with that node since.
    GoBackVisibly,
    /// A former member is destroyed, and may be declared lost.
    Retire,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Rule {
    Tombstones,
    Hearsay,
    NamedLearners,
    JointMemberships,
    FlushedRemovals,
    /// A declaration asks all known nodes what is committed.
    RollCall,
    Sightings,
}

/// A [`Members`] in a few bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Roster {
    pub(crate) voters: Nodes,
    /// The learner, or the voter that it has just become.
    pub(crate) newcomer: Option<Node>,
    pub(crate) leaving: Option<Node>,
    joining: Option<Node>,
}

/// What a [`Members`] says of each set of nodes, in a bit.
struct Answers {
    quorums: u64,
    tolerated: u64,
}

impl Roster {
    pub(crate) fn new(scope: Scope, voters: Nodes, newcomer: Option<Node>, leaving: Option<Node>) -> Self {
        let is_joint = |new: &Node| voters >> new & 1 == 1 && scope.without != Some(Rule::JointMemberships);
        Self { voters, newcomer, leaving, joining: leaving.and(newcomer).filter(is_joint) }
    }

    fn answers(self) -> &'static Answers {
        static KNOWN: [OnceLock<Answers>; 1 << 12] = [const { OnceLock::new() }; _];
        let [leaving, joining] = [self.leaving, self.joining].map(|node| usize::from(node.unwrap_or(NODES)));
        KNOWN[usize::from(self.voters) << 6 | leaving << 3 | joining].get_or_init(|| {
            let id = |node: Node| NodeId(node.into());
            let members = Members {
                voters: each(self.voters).map(id).collect(),
                leaving: self.leaving.map(id),
                joining: self.joining.map(id),
                ..Members::default()
            };
            let sets = |test: &dyn Fn(Nodes) -> bool| (0..=EVERYONE).filter(|&set| test(set)).map(|set| 1 << set).sum();
            Answers {
                quorums: sets(&|set| members.is_quorum(|node| set >> node.0 & 1 == 1)),
                tolerated: sets(&|set| members.tolerates(|node| set >> node.0 & 1 == 1)),
            }
        })
    }

    pub(crate) fn all(self) -> Nodes {
        self.voters | self.newcomer.map_or(0, |node| 1 << node)
    }

    pub(crate) fn is_quorum(self, nodes: Nodes) -> bool {
        self.answers().quorums >> nodes & 1 == 1
    }

    pub(crate) fn tolerates(self, nodes: Nodes) -> bool {
        self.answers().tolerated >> nodes & 1 == 1
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Entry {
    Write,
    Members(Roster),
    Lineage(Node, u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Disk {
    /// How many entries it has.
    pub(crate) held: u8,
    /// The index of the last membership that it knows to be committed.
    pub(crate) version: u8,
    /// From a tombstone, or from hearsay.
    pub(crate) floor: u8,
    pub(crate) status: RecoveryStatus,
    /// Zero stands for any that no entry has named.
    pub(crate) lineage: u8,
}

impl Disk {
    pub(crate) const EMPTY: Self = Self { held: 0, version: 0, floor: 0, status: RecoveryStatus::Stale, lineage: 0 };

    pub(crate) fn rebooted(self) -> Self {
        Self { status: self.status.max(RecoveryStatus::Unverified), lineage: 0, ..self }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Group {
    pub(crate) left: Scope,
    pub(crate) log: Vec<Entry>,
    pub(crate) disks: [Disk; NODES as usize],
    /// An image, or a machine that a node has left.
    pub(crate) spare: Option<(Node, Disk)>,
    /// The nodes that have seen the spare's node go beyond it. It is kept only where nodes retire.
    pub(crate) witnesses: Nodes,
    /// The nodes that have lost their disks, and have not caught up.
    pub(crate) lost: Nodes,
    /// These count as lost only to a group that has missed their removal.
    pub(crate) retired: Nodes,
}

impl Group {
    pub(crate) fn founded(left: Scope) -> Self {
        let founders = (2 << (2 * left.tolerate)) - 1;
        let founder = Disk { held: 1, version: 1, floor: 0, status: RecoveryStatus::Trusted, lineage: 1 };
        let disks = std::array::from_fn(|node| if founders >> node & 1 == 1 { founder } else { Disk::EMPTY });
        let log = vec![Entry::Members(Roster::new(left, founders, None, None))];
        Self { left, log, disks, spare: None, witnesses: 0, lost: 0, retired: 0 }
    }

    pub(crate) fn has(&self, rule: Rule) -> bool {
        self.left.without != Some(rule)
    }

    pub(crate) fn disk(&self, node: Node) -> Disk {
        self.disks[usize::from(node)]
    }

    pub(crate) fn disk_mut(&mut self, node: Node) -> &mut Disk {
        &mut self.disks[usize::from(node)]
    }

    pub(crate) fn committed(&self) -> u8 {
        self.log.len() as u8
    }

    /// Each membership with its index, the latest first.
    pub(crate) fn rosters(&self) -> impl Iterator<Item = (u8, Roster)> {
        self.log.iter().enumerate().rev().filter_map(|(place, entry)| match entry {
            Entry::Members(roster) => Some((place as u8 + 1, *roster)),
            _ => None,
        })
    }

    pub(crate) fn latest(&self) -> (u8, Roster) {
        self.rosters().next().expect("the first entry is a membership")
    }

    /// The lineage that a replica with this disk expects of the node.
    pub(crate) fn named(&self, disk: Disk, node: Node) -> Option<u8> {
        for (place, entry) in self.log[..disk.held.into()].iter().enumerate().rev() {
            match *entry {
                Entry::Lineage(named, lineage) if named == node => return Some(lineage),
                Entry::Members(roster) if place < disk.version.into() && roster.all() >> node & 1 == 0 => return None,
                _ => {}
            }
        }
        Some(1)
    }
}
