//! Gossip that is late, repeated, misdirected or malformed breaks no invariant.

use loom_cluster::{Membership, Message, Overview, ShardRecord};
use loom_units::{Moment, Now, Random, Term};

use crate::network::{Network, id};

const NODES: usize = 6;
const LANES: usize = 2;
/// The encodings of numbers at the ends of their ranges: 0, 1, `u32::MAX` and `u64::MAX`.
const EXTREMES: [&[u8]; 4] = [&[0], &[1], &[255, 255, 255, 255, 15], &[255, 255, 255, 255, 255, 255, 255, 255, 255, 1]];

/// The encoded message with the number at `start` replaced, if that can still be decoded.
fn garble(bytes: &[u8], start: usize, number: &[u8]) -> Option<Message> {
    let mut bytes = bytes.to_vec();
    let length = bytes[start..].iter().position(|&byte| byte < 128)? + 1;
    bytes.splice(start..start + length, number.iter().copied());
    postcard::from_bytes(&bytes).ok()
}

#[test]
fn no_message_breaks_an_invariant() {
    for seed in 0..40 {
        let (mut network, mut random) = (Network::start(seed, NODES, LANES), Random(seed));
        let mut heard = Vec::new();
        for step in 0..300 {
            if step % 50 == 10 {
                network.init(random.below(NODES as u64) as usize, 1);
            } else if step % 50 == 45 {
                network.restart(random.below(NODES as u64) as usize);
            }
            network.run(0.01);
            heard.extend(network.in_flight().map(|(from, message)| (from, message.clone())));
            for _ in 0..heard.len().min(20) {
                let (from, message) = &heard[random.below(heard.len() as u64) as usize];
                let bytes = postcard::to_stdvec(message).unwrap();
                let start = random.below(bytes.len() as u64) as usize;
                let message =
                    garble(&bytes, start, EXTREMES[random.below(4) as usize]).unwrap_or_else(|| message.clone());
                let lanes = &mut network.nodes[random.below(NODES as u64) as usize].lanes;
                if let Some(lane) = lanes.get_mut(random.below(LANES as u64) as usize) {
                    lane.handle_message(network.now, id(*from), message);
                }
            }
            for directory in network.directories() {
                Overview::of(directory);
            }
        }
    }
}

/// A garbled record mostly loses to the true one. So here it goes to a node that has heard nothing else.
#[test]
fn no_number_in_a_directory_breaks_an_invariant() {
    let mut network = Network::founded(NODES, LANES);
    let newcomer = network.join(LANES, 0..1);
    let whole_directory = loop {
        network.run(0.01);
        let is_whole = |message: &Message| message.gossip().is_some_and(|records| records.len() > NODES * LANES);
        if let Some((_, message)) = network.in_flight().find(|&(from, message)| from == 0 && is_whole(message)) {
            break postcard::to_stdvec(message).unwrap();
        }
    };
    let identity = &network.nodes[newcomer].identity;
    for start in 0..whole_directory.len() {
        for message in EXTREMES.iter().filter_map(|number| garble(&whole_directory, start, number)) {
            let mut membership = Membership::new(Now { moment: Moment(1), unix_ms: 0 }, identity, 0, None);
            membership.handle_message(Moment(1), id(0), message);
            membership.turn(Moment(1));
            Overview::of(membership.directory());
        }
    }
}

#[test]
fn loads_that_are_out_of_range_still_add_up() {
    let mut network = Network::founded(NODES, 1);
    let shards: Vec<_> = network.directory(0).shards().cloned().collect();
    for mut shard in shards {
        shard.load.cpu = f32::NAN;
        shard.load.events_per_s = f32::INFINITY;
        shard.load.contexts = u64::MAX;
        shard.load.apart = u32::MAX;
        network.nodes[0].lanes[0].publish_shard(network.now, ShardRecord { term: Term(1), leader: id(0), ..shard });
    }
    network.run(1.0);
    let directory = network.directory(3);
    assert_eq!(Overview::of(directory).nodes[&id(0)].leads, NODES);
    assert!(directory.shards().map(|shard| shard.load.cpu + shard.load.events_per_s).sum::<f32>().is_finite());
    assert!(directory.shards().try_fold(0u32, |sum, shard| sum.checked_add(shard.load.apart)).is_some());
}
