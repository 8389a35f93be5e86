//! Gateways that look for the leaders of many shards at once, as they do behind a load balancer.

use std::cell::Cell;
use std::rc::Rc;

use emberfall_check::Event;
use loom_lane::MessageKind;
use loom_sim::{EventHandle, Shape, Violation, Weather};
use loom_units::Moment;

use crate::stage::*;

/// So many nodes take all calls. They are never harmed.
const GATEWAYS: usize = 3;

/// Each node has a room, and each gateway has a player in every room.
struct Players {
    stage: Stage,
    clients: Vec<(usize, u32)>,
    open: Vec<(EventHandle, Moment)>,
    longest_wait_ms: u128,
}

impl Players {
    /// The nodes are in three zones, by turns. The gateways are in the first.
    fn among(nodes: usize) -> Result<Self, Violation> {
        let mut shape = Shape { zones: Some(3), ..Shape::of(nodes) };
        (shape.tuning.is_balancing_off, shape.tuning.slow_call) = (true, ms(60_000));
        let mut stage = Stage::found(&shape, 1)?;
        let mut clients = Vec::new();
        for node in 0..nodes {
            let number = 100 + node as u32;
            let spawn = Event::Spawn { room: room(number), player: name(number), gold: 0, items: Default::default() };
            assert!(committed(&stage.call(Event::OpenRoom { room: room(number) })?) && committed(&stage.call(spawn)?));
            stage.place(&room_path(number), node)?;
            clients.extend((0..GATEWAYS).map(|gateway| (stage.add_client(Some(3 * gateway)), number)));
        }
        let mut players = Self { stage, clients, open: Vec::new(), longest_wait_ms: 0 };
        players.play(2000)?;
        Ok(players)
    }

    /// Each player calls once a second.
    fn play(&mut self, for_ms: usize) -> Verdict {
        for step in 0..for_ms / 20 {
            for &(client, number) in self.clients.iter().skip(step % 50).step_by(50) {
                self.open.push((self.stage.submit(client, walk(number, number)), self.stage.cluster.time()));
            }
            self.stage.run_for(ms(20))?;
            let oldest = self.open.first().map(|&(_, sent)| self.stage.cluster.time() - sent);
            self.longest_wait_ms = self.longest_wait_ms.max(oldest.unwrap_or_default().as_millis());
            self.open.retain(|&(call, _)| !self.stage.outcome(call).is_some_and(committed));
        }
        Ok(())
    }

    /// Plays on, and returns how many lookups, answers and probes the first gateway sent each second.
    fn searching_rate(&mut self, for_ms: usize) -> Result<usize, Violation> {
        let (sent, is_search) =
            (Rc::new(Cell::new(0)), |kind| matches!(kind, MessageKind::Lookup | MessageKind::Detour));
        let counted = sent.clone();
        self.stage.cluster.hold_if_any(move |packet| {
            if packet.from == 0 {
                counted.update(|count| count + packet.messages().filter(|it| is_search(it.kind())).count());
            }
            false
        });
        self.play(for_ms)?;
        self.stage.cluster.stop_holding();
        Ok(sent.get() * 1000 / for_ms)
    }
}

fn searches_are_bounded_among(nodes: usize) -> Verdict {
    let mut players = Players::among(nodes)?;
    players.stage.cluster.set_weather(Weather { loss: 950, ..Weather::default() });
    // The burst is spent by then.
    players.play(3000)?;
    let rate = players.searching_rate(5000)?;
    assert!((1..50).contains(&rate), "{rate} lookups and probes a second");

    players.stage.cluster.set_weather(Weather::default());
    players.play(4000)?;
    players.longest_wait_ms = 0;
    players.play(1000)?;
    assert!(players.longest_wait_ms < 500, "a call has waited for {} ms", players.longest_wait_ms);
    players.stage.finish()
}

#[test]
fn while_nothing_is_led_a_gateway_among_30_nodes_sends_under_50_lookups_and_probes_a_second() -> Verdict {
    searches_are_bounded_among(30)
}

#[test]
fn while_nothing_is_led_a_gateway_among_100_nodes_sends_no_more() -> Verdict {
    searches_are_bounded_among(100)
}

/// Each gateway seeks more shards than its burst allows. No gossip gets through, so only the searches can find them.
#[test]
fn a_lost_zone_costs_no_more_than_one_failover() -> Verdict {
    let mut players = Players::among(100)?;
    players.stage.cluster.hold(|packet| packet.messages().any(|message| message.kind() == MessageKind::Gossip));
    (0..100).filter(|node| node % 3 == 1).for_each(|node| players.stage.cluster.power_off(node));
    players.longest_wait_ms = 0;
    players.play(3000)?;
    assert!(players.longest_wait_ms < 1000, "a call waited for {} ms", players.longest_wait_ms);
    players.stage.release_all();
    (0..100).filter(|node| node % 3 == 1).for_each(|node| players.stage.cluster.start(node));
    players.stage.finish()
}
