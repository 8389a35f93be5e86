//! The world that most scripts start from, and shorthand for what they do to it.

use std::time::Duration;

use emberfall_check::{Event, Name, Room, Scope};

use loom_protocol::{Outcome, Path, Stamp};
use loom_sim::workloads::{Emberfall, Workload};
use loom_sim::{EventHandle, Packet, Shape, Simulation, Violation};
use serde_json::{Value, json};

pub(crate) type Stage = Simulation<Emberfall>;
pub(crate) type Verdict = Result<(), Violation>;

/// The node of region 0 and of its room 2.
pub(crate) const REGION: usize = 0;
/// The node of room 0, where players 0, 6 and 12 are.
pub(crate) const FIRST: usize = 1;
/// The node of room 1, where players 1, 7 and 13 are.
pub(crate) const SECOND: usize = 2;
/// The node of the world and of region 1.
pub(crate) const WORLD: usize = 3;
/// Nodes that serve nothing.
pub(crate) const SPARE: usize = 4;
pub(crate) const GATEWAY: usize = 5;

pub(crate) fn stage() -> Result<Stage, Violation> {
    stage_in(&Shape::of(7))
}

pub(crate) fn stage_in(shape: &Shape) -> Result<Stage, Violation> {
    let mut stage = Stage::found(shape, 1)?;
    // The regions first go where the balancer wants them.
    stage.run_for(ms(1500))?;
    for (context, node) in [("/", WORLD), ("/region:1", WORLD), ("/region:0", REGION)] {
        stage.place(&path(context), node)?;
    }
    stage.place(&room_path(0), FIRST)?;
    stage.place(&room_path(1), SECOND)?;
    Ok(stage)
}

pub(crate) fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub(crate) fn path(text: &str) -> Path {
    text.parse().unwrap()
}

pub(crate) fn name(number: u32) -> Name {
    Name::number(number)
}

pub(crate) fn room(number: u32) -> Room {
    Room::new(name(0), name(number))
}

pub(crate) fn room_path(number: u32) -> Path {
    path(&format!("/region:0/room:{number}"))
}

pub(crate) fn travel(player: u32, from: u32, to: u32) -> Event {
    Event::Travel { on: Scope::Region(name(0)), player: name(player), from: room(from), to: room(to) }
}

pub(crate) fn walk(player: u32, at: u32) -> Event {
    Event::Walk { room: room(at), player: name(player), x: 1, y: 1 }
}

pub(crate) fn trade(seller: u32, buyer: u32, at: u32) -> Event {
    Event::Trade { room: room(at), seller: name(seller), buyer: name(buyer), item: Name::item(0), count: 1, price: 40 }
}

pub(crate) fn look(at: u32) -> Event {
    Event::Look { room: room(at) }
}

/// Whether the packet has a message to or from an engine that matches the pattern.
macro_rules! carries {
    ($packet:expr, FromGateway::$($pattern:tt)+) => {
        carries!(@ $packet, sent_by_gateway, loom_engine::FromGateway::$($pattern)+)
    };
    // New outputs for several gateways travel as a multicast.
    ($packet:expr, ToGateway::Feed(_)) => {
        carries!(@ $packet, sent_to_gateway, loom_engine::ToGateway::Feed(_))
            || carries!(@ $packet, multicast, loom_engine::Multicast::Outputs(..))
    };
    ($packet:expr, ToGateway::$($pattern:tt)+) => {
        carries!(@ $packet, sent_to_gateway, loom_engine::ToGateway::$($pattern)+)
    };
    ($packet:expr, BetweenShards::$($pattern:tt)+) => {
        carries!(@ $packet, between_shards, loom_engine::BetweenShards::$($pattern)+)
    };
    (@ $packet:expr, $direction:ident, $($pattern:tt)+) => {
        $packet.messages().any(|message| message.$direction().is_some_and(|message| matches!(message, $($pattern)+)))
    };
}

/// Keeps back every packet that [`carries`] such a message.
macro_rules! hold_all {
    ($stage:expr, $($pattern:tt)+) => {
        $stage.cluster.hold(|packet| carries!(packet, $($pattern)+))
    };
}

pub(crate) use {carries, hold_all};

pub(crate) fn is_between_shards(packet: &Packet) -> bool {
    packet.messages().any(|message| message.between_shards().is_some())
}

pub(crate) fn is_abort(packet: &Packet) -> bool {
    carries!(packet, BetweenShards::Resolve(resolution) if resolution.stamp.is_none())
}

/// Whether the packet has an append or a heartbeat.
pub(crate) fn is_append(packet: &Packet) -> bool {
    packet.has_raft(|message| message.append().is_some())
}

/// Two shards that one lane leads exchange no packets, so a script that holds theirs must keep them apart.
pub(crate) fn is_candidacy_of(packet: &Packet, node: usize) -> bool {
    packet.from == node && packet.has_raft(|message| message.asks_for_vote())
}

pub(crate) fn stamp(outcome: &Outcome) -> Stamp {
    match outcome {
        Outcome::Ok(stamp, _) | Outcome::Rejected(stamp, _) => *stamp,
        Outcome::Error(error) => panic!("{error}"),
    }
}

pub(crate) fn committed(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Ok(..))
}

pub(crate) trait Script<W: Workload> {
    /// Sends an event from a new client, through a node that no script harms.
    fn send(&mut self, event: W::Event) -> EventHandle;
    fn reply(&mut self, handle: EventHandle) -> Result<Outcome, Violation>;
    fn await_held(&mut self) -> Verdict;
    fn release_all(&mut self);
}

impl<W: Workload> Script<W> for Simulation<W> {
    fn send(&mut self, event: W::Event) -> EventHandle {
        let client = self.add_client(Some(GATEWAY));
        self.submit(client, event)
    }

    fn reply(&mut self, handle: EventHandle) -> Result<Outcome, Violation> {
        self.run_until("a reply", |this| this.outcome(handle).is_some())?;
        Ok(self.outcome(handle).unwrap().clone())
    }

    fn await_held(&mut self) -> Verdict {
        self.run_until("the chosen packet", |this| !this.cluster.held().is_empty())
    }

    fn release_all(&mut self) {
        let held = self.cluster.stop_holding();
        self.cluster.release(held);
    }
}

/// Lists while `subtree` goes from `source` to [`SPARE`], and expects `count` items of any listing that claims to be whole.
/// First the target hears of the decision late. Then the subtree goes back, between the listings of the two shards.
pub(crate) fn list_amid_moves<W: Workload>(
    stage: &mut Simulation<W>,
    (endpoint, field): (&'static str, &str),
    (subtree, source): (&Path, usize),
    count: usize,
) -> Verdict {
    let list = |stage: &mut Simulation<W>| {
        let listing = stage.ask(GATEWAY, endpoint, json!({"limit": 1000}));
        stage.run_for(ms(50)).map(|()| listing)
    };
    let judge = |stage: &mut Simulation<W>, listing| {
        stage.release_all();
        stage.run_until("the listing", |stage| stage.answer(listing).is_some())?;
        let body = &stage.answer(listing).unwrap().body;
        assert!(body[field].as_array().unwrap().len() == count || body["missing_shards"] != json!([]), "{body}");
        stage.run_for(ms(1000))
    };
    let begin_move = |stage: &mut Simulation<W>, to: usize| {
        stage.ask(WORLD, "move", json!({"context": subtree, "node": format!("n{to}")}))
    };

    stage.cluster.hold(|packet| packet.to == SPARE && carries!(packet, BetweenShards::Resolve(_)));
    begin_move(stage, SPARE);
    stage.await_held()?;
    let listing = list(stage)?;
    judge(stage, listing)?;

    stage.cluster.hold(|packet| packet.from == GATEWAY && packet.to == SPARE);
    let listing = list(stage)?;
    let moved = begin_move(stage, source);
    stage.run_until("the move", |stage| stage.answer(moved).is_some())?;
    assert!(stage.answer(moved).unwrap().status == 200 && stage.answer(listing).is_none());
    judge(stage, listing)
}

/// Has [`GATEWAY`] make a request whose first answer is lost along with `leader`, and returns what that says was found.
pub(crate) fn found_across_a_failover<W: Workload>(
    stage: &mut Simulation<W>,
    leader: usize,
    endpoint: &'static str,
    arguments: Value,
) -> Result<Value, Violation> {
    stage.cluster.hold(move |packet| packet.from == leader && carries!(packet, ToGateway::Response(..)));
    let request = stage.ask(GATEWAY, endpoint, arguments);
    stage.await_held()?;
    stage.cluster.kill(leader);
    stage.cluster.stop_holding();
    stage.run_until("the answer", |stage| stage.answer(request).is_some())?;
    let answer = stage.answer(request).unwrap();
    assert_eq!(answer.status, 200, "{}", answer.body);
    Ok(answer.body["found"].clone())
}
