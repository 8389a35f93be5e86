//! The rings that nodes stand on, from which gossip's neighbours are chosen.

use std::collections::BTreeSet;

use loom_units::{NodeId, Random};

use crate::Directory;

/// Gossip runs along this many rings. The first is the ring of [replicas](crate::spread), whose connections are open anyway. The second
/// is an unrelated shuffle, which makes the distance between any two nodes logarithmic.
const GOSSIP_RINGS: u64 = 2;
/// How many nodes that are down are tried in each direction, so that the sides of a partition find each other again.
const PROBED_PER_DIRECTION: usize = 2;

/// What a node finds in both directions of each ring, as far as the nearest node that is up.
#[derive(Debug, Default)]
pub(crate) struct Surroundings {
    /// Those that it gossips with: the nearest that is up, and a few nearer ones that are down.
    pub(crate) neighbours: BTreeSet<NodeId>,
    /// The others that are down. Every node that is thought down is near some node that is up, in one of these ways.
    pub(crate) passed_over: BTreeSet<NodeId>,
}

pub(crate) fn surroundings(directory: &Directory, me: NodeId) -> Surroundings {
    let Surroundings { mut neighbours, mut passed_over } = Surroundings::default();
    for ring in 0..GOSSIP_RINGS {
        let position = |node: NodeId| if ring == 0 { node.0 } else { Random(node.0 ^ ring).next_u64() };
        let others = directory.nodes().filter(|&(id, _)| id != me);
        let mut others: Vec<_> = others.map(|(id, node)| (position(id).wrapping_sub(position(me)), id, node)).collect();
        others.sort_unstable_by_key(|&(distance, ..)| distance);
        for _ in ["forwards", "backwards"] {
            let down = others.iter().take_while(|(.., node)| !node.is_up()).map(|&(_, id, _)| id);
            neighbours.extend(down.clone().take(PROBED_PER_DIRECTION));
            passed_over.extend(down.skip(PROBED_PER_DIRECTION));
            neighbours.extend(others.iter().find(|(.., node)| node.is_up()).map(|&(_, id, _)| id));
            others.reverse();
        }
    }
    Surroundings { neighbours, passed_over }
}
