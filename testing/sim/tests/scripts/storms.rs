//! Whatever has befallen a cluster, it is soon well again under the load that it carried before, though it has little to spare.
//!
//! The players are behind a load balancer, so each call is passed on, and every gateway looks for many leaders.

use std::time::Duration;

use emberfall_check::Event;
use loom_sim::{Capacity, Cluster, EventHandle, Shape, Violation};
use loom_units::Moment;
use serde_json::json;

use crate::stage::*;

const NODES: usize = 30;
const PLAYERS_IN_A_ROOM: usize = 8;
const STEP: Duration = Duration::from_millis(20);
const STEPS_A_SECOND: usize = 50;
/// The cluster is well while no call has waited for longer.
const WELL: Duration = Duration::from_millis(500);

/// Each node has a room, whose players call once a second.
struct World {
    stage: Stage,
    clients: Vec<(usize, u32)>,
    open: Vec<(EventHandle, Moment)>,
    capacity: Capacity,
    /// How many packets a node got in a second, on average, while all was well.
    calm_packets: u64,
}

/// What some seconds of play were like.
struct Spell {
    longest_wait: Duration,
    /// For how long there were calls that had waited longer than [`WELL`].
    unwell_for: Duration,
    /// How many each node was sent in a second.
    packets: Vec<u64>,
}

impl Spell {
    fn mean_packets(&self) -> u64 {
        self.packets.iter().sum::<u64>() / self.packets.len() as u64
    }
}

impl World {
    /// The nodes are in three zones, by turns. The busiest has a quarter of its packets to spare, and its lane half of its time.
    fn of(nodes: usize) -> Result<Self, Violation> {
        let mut shape = Shape { zones: Some(3), ..Shape::of(nodes) };
        (shape.tuning.is_balancing_off, shape.tuning.slow_call) = (true, ms(60_000));
        let (mut stage, mut clients) = (Stage::found(&shape, 1)?, Vec::new());
        for node in 0..nodes {
            let number = 100 + node as u32;
            let spawn = Event::Spawn { room: room(number), player: name(number), gold: 0, items: Default::default() };
            assert!(committed(&stage.call(Event::OpenRoom { room: room(number) })?) && committed(&stage.call(spawn)?));
            stage.place(&room_path(number), node)?;
            clients.extend((0..PLAYERS_IN_A_ROOM).map(|_| (stage.add_client(None), number)));
        }
        let capacity = Capacity { packets: 1_000_000, queue: 50, time_for_each: Duration::ZERO };
        let mut world = Self { stage, clients, open: Vec::new(), capacity, calm_packets: 0 };
        world.play(2)?;
        let calm = world.play(2)?;
        let busiest = calm.packets.iter().copied().max().unwrap() as u32;
        world.capacity = Capacity { packets: busiest * 4 / 3, time_for_each: ms(250) / busiest, ..capacity };
        world.calm_packets = calm.mean_packets();
        world.stage.cluster.set_capacity(Some(world.capacity));
        // The gateways have yet to learn that answers are slow now.
        world.play(4)?;
        assert_eq!(world.play(2)?.unwell_for, Duration::ZERO, "the cluster does not carry its load");
        Ok(world)
    }

    fn play(&mut self, seconds: usize) -> Result<Spell, Violation> {
        let offered = |cluster: &Cluster| Vec::from_iter((0..cluster.size()).map(|node| cluster.packets_offered(node)));
        let (began, before) = (self.stage.cluster.time(), offered(&self.stage.cluster));
        let (mut longest_wait, mut unwell_for) = (Duration::ZERO, Duration::ZERO);
        for step in 0..seconds * STEPS_A_SECOND {
            for &(client, number) in self.clients.iter().skip(step % STEPS_A_SECOND).step_by(STEPS_A_SECOND) {
                self.open.push((self.stage.submit(client, walk(number, number)), self.stage.cluster.time()));
            }
            self.stage.run_for(STEP)?;
            let now = self.stage.cluster.time();
            let wait = self.open.first().map_or(Duration::ZERO, |&(_, sent)| now - sent);
            longest_wait = longest_wait.max(wait);
            unwell_for = if wait > WELL { now - began } else { unwell_for };
            self.open.retain(|&(call, _)| !self.stage.outcome(call).is_some_and(committed));
        }
        let packets =
            offered(&self.stage.cluster).into_iter().zip(before).map(|(all, old)| (all - old) / seconds as u64);
        Ok(Spell { longest_wait, unwell_for, packets: packets.collect() })
    }

    fn each_node(&mut self, mut act: impl FnMut(&mut Cluster, usize)) {
        (0..self.stage.cluster.size()).for_each(|node| act(&mut self.stage.cluster, node));
    }

    /// Plays through an outage. Once its first bursts are spent, the nodes must send each other no more, on average, than the busiest got before it.
    fn suffer(&mut self, seconds: usize) -> Verdict {
        self.play(4)?;
        let packets = self.play(seconds - 4)?.mean_packets();
        println!("a node is sent {packets} packets a second, and was sent {}", self.calm_packets);
        assert!(packets <= u64::from(self.capacity.packets) * 3 / 4, "{packets} packets a second");
        Ok(())
    }

    /// Gives the machines their old capacity. The cluster must be well within 10 s, and stay so.
    fn recover(mut self) -> Verdict {
        self.stage.cluster.set_capacity(Some(self.capacity));
        let unwell_for = self.play(15)?.unwell_for;
        println!("well after {unwell_for:?}");
        assert!(unwell_for < ms(10_000), "it was still unwell after {unwell_for:?}");
        self.stage.cluster.set_capacity(None);
        self.stage.finish()
    }
}

#[test]
fn a_cluster_comes_back_after_any_squeeze_of_its_packets() -> Verdict {
    for (part, seconds) in [(2, 8), (8, 8), (8, 30), (50, 8)] {
        let mut world = World::of(NODES)?;
        let packets = world.calm_packets as u32 / part;
        world.stage.cluster.set_capacity(Some(Capacity { packets, ..world.capacity }));
        world.suffer(seconds)?;
        world.recover()?;
    }
    Ok(())
}

#[test]
fn a_cluster_comes_back_after_a_squeeze_of_its_lanes_time() -> Verdict {
    let mut world = World::of(NODES)?;
    let time_for_each = world.capacity.time_for_each * 12;
    world.stage.cluster.excuses_stalls = true;
    world.stage.cluster.set_capacity(Some(Capacity { time_for_each, ..world.capacity }));
    assert!(world.play(10)?.longest_wait > WELL, "the squeeze did no harm");
    world.recover()
}

#[test]
fn a_cluster_comes_back_after_all_its_machines_have_restarted_under_their_players() -> Verdict {
    let mut world = World::of(NODES)?;
    world.each_node(Cluster::power_off);
    world.play(5)?;
    world.each_node(Cluster::start);
    world.recover()
}

#[test]
fn a_cluster_comes_back_after_each_node_was_alone() -> Verdict {
    let mut world = World::of(NODES)?;
    world.each_node(|cluster, node| cluster.set_isolated(node, true));
    world.suffer(20)?;
    world.each_node(|cluster, node| cluster.set_isolated(node, false));
    world.recover()
}

/// The two zones that are left get all the players, and repair the shards of the third.
fn lose_a_zone(nodes: usize) -> Verdict {
    let mut world = World::of(nodes)?;
    let lost = || (0..nodes).filter(|node| node % 3 == 1);
    world.capacity.packets = world.capacity.packets * 3 / 2;
    world.stage.cluster.set_capacity(Some(world.capacity));
    lost().for_each(|node| world.stage.cluster.power_off(node));
    let longest_wait = world.play(20)?.longest_wait;
    println!("the longest wait was {longest_wait:?}");
    assert!(longest_wait < ms(3000), "a call waited for {longest_wait:?}");
    lost().for_each(|node| world.stage.cluster.start(node));
    world.recover()
}

#[test]
fn a_cluster_goes_on_without_a_zone_and_takes_it_back() -> Verdict {
    lose_a_zone(NODES)
}

#[test]
#[ignore = "it takes minutes"]
fn a_lost_zone_costs_no_more_among_300_nodes() -> Verdict {
    lose_a_zone(300)
}

#[test]
fn status_and_where_answer_while_nothing_is_led() -> Verdict {
    let mut world = World::of(10)?;
    let context = json!({"context": room_path(107)});
    let place = world.stage.insist("where", context.clone(), |answer| answer.status == 200)?;
    // It holds the room's shard, and so needs no other node to know the way.
    let asked = 7;
    world.stage.cluster.set_capacity(Some(Capacity { packets: 2, ..world.capacity }));
    world.play(5)?;
    let (status, whereabouts) = (world.stage.ask(asked, "status", json!({})), world.stage.ask(asked, "where", context));
    world.play(1)?;
    assert_eq!(world.stage.answer(status).map(|answer| answer.status), Some(200));
    world.play(2)?;
    let answer = world.stage.answer(whereabouts).unwrap();
    assert_eq!((answer.status, &answer.body["last_known"]), (503, &place));
    world.recover()
}
