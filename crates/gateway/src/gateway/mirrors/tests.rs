//! How a mirror of the root begins. The shard's side is played by hand, with its messages written as JSON.

use loom_engine::{KindView, ViewField, ViewShape};
use loom_protocol::{Caller, Role};
use serde_json::{Value, json};

use super::*;
use crate::gateway::fixture::{FakeLane, NODE, SHARD};
use crate::network::packet::Envelope;

const ROOM_BYTES: usize = 64 << 10;

struct Bench {
    mirrors: Mirrors,
    lane: FakeLane,
    clients: ClientOutbox,
    now: Moment,
    /// The gateway's latest wish to follow the root.
    ask: Value,
    slices: u64,
}

impl Bench {
    /// The root has no stored cell, and this build knows `version` of its state.
    fn new(version: u32) -> Self {
        let (mut lane, mut views, now) = (FakeLane::new(), Views::default(), Moment(0));
        lane.router.hear(now, SHARD, NODE);
        let field = ViewField {
            name: "halls",
            audience: loom_protocol::schema::Audience::Everybody,
            shape: ViewShape::Children("hall", None),
        };
        views.add("", KindView { version, fields: vec![field], ..KindView::default() });
        let mut mirrors = Mirrors::new(Arc::new(views), ROOM_BYTES, 0);
        let viewer = Viewer::new(&Caller::new("server", Role::Server), true);
        mirrors.open(&lane.uplink(now), (ConnectionId(1), 1), Path::root(), viewer, None, None).unwrap();
        let mut bench = Self { mirrors, lane, clients: ClientOutbox::default(), now, ask: Value::Null, slices: 0 };
        bench.poll();
        bench
    }

    fn poll(&mut self) {
        let mut asked = VecDeque::new();
        self.mirrors.poll(&mut self.lane.uplink(self.now), &mut self.clients);
        self.clients.spell_out_deliveries();
        self.lane.outbox.take_local(&mut asked);
        for envelope in asked {
            let Envelope::FromGateway(_, FromGateway::View(ask)) = envelope else { continue };
            let ask = serde_json::to_value(ask).unwrap();
            if ask["wish"] != "Stop" {
                self.ask = ask;
            }
        }
    }

    /// The shard's news, after 200 ms.
    fn feed(&mut self, news: Value) {
        self.now = self.now + Duration::from_millis(200);
        let feed = json!({"context": "/", "top": "/", "stream": self.ask["stream"], "news": news});
        self.mirrors.handle_feed(
            &mut self.lane.uplink(self.now),
            &mut self.clients,
            SHARD,
            serde_json::from_value(feed).unwrap(),
        );
        self.poll();
    }

    fn feed_slice(&mut self, is_last: bool) {
        let mut slice = json!({"origin": [1, 1], "number": self.slices, "records": [], "watermark": 1});
        if is_last {
            slice["copied"] = json!([1, []]);
            slice["answer"] = json!([1, 1]);
        }
        self.slices += 1;
        self.feed(json!({"Slice": slice}));
    }
}

#[test]
fn a_first_copy_may_take_long_while_it_gets_on() {
    let mut bench = Bench::new(1);
    (0..40).for_each(|_| bench.feed_slice(false));
    bench.feed_slice(true);
    let messages = bench.clients.messages();
    assert!(matches!(messages, [(_, NodeMessage::Update(MirrorUpdate { stamp: Some(_), .. }))]), "{messages:?}");
}

#[test]
fn the_snapshot_after_a_handover_is_charged() {
    let (mut old, mut new) = (Bench::new(1), Bench::new(1));
    old.feed_slice(true);
    let released = old.mirrors.release(ConnectionId(1));
    new.mirrors.adopt(&new.lane.uplink(new.now), ConnectionId(2), released);
    let slice =
        json!({"origin": [1, 1], "number": 0, "records": [], "watermark": 2, "copied": [2, []], "answer": [2, 2]});
    new.feed(json!({"Slice": slice}));
    assert!(new.clients.messages().iter().any(|(to, _)| *to == ConnectionId(2)), "it has no snapshot");
    assert!(new.clients.charged(ConnectionId(2)) > 0);
}

#[test]
fn a_first_copy_that_keeps_starting_over_is_given_up() {
    let mut bench = Bench::new(1);
    for _ in 0..10 {
        (0..3).for_each(|_| bench.feed_slice(false));
        bench.slices = 0;
        bench.feed(json!("Over"));
    }
    assert!(matches!(bench.clients.messages(), [(_, NodeMessage::MirrorError { .. })]));
}

#[test]
fn an_outdated_root_without_cells_is_upgraded_for_its_mirror() {
    let mut bench = Bench::new(2);
    bench.feed_slice(true);
    assert_eq!(bench.ask["wish"]["Follow"]["outdated"], json!(["/"]));
}

#[test]
fn when_views_take_too_much_memory_those_of_the_largest_user_end() {
    let mut bench = Bench::new(1);
    let mut open = |subject: &str, connection, id: u32| {
        let viewer = Viewer::new(&Caller::new(subject, Role::Player), true);
        let (context, uplink) = (format!("/hall:{id}").parse().unwrap(), bench.lane.uplink(bench.now));
        bench.mirrors.open(&uplink, (ConnectionId(connection), id), context, viewer, None, None).unwrap();
        bench.poll();
        assert!(bench.mirrors.topics.values().map(|topic| topic.assembly.bytes()).sum::<usize>() < 2 * ROOM_BYTES);
    };
    // One modest player comes before the greedy one and shares his views, and one comes after.
    (0..3).for_each(|id| open("early", 2, id));
    (0..1000).for_each(|id| open("greedy", 3, id));
    (1000..1003).for_each(|id| open("late", 4, id));
    (1003..2000).for_each(|id| open("greedy", 3, id));
    assert_eq!([1, 2, 4].map(|connection| bench.mirrors.count_of(ConnectionId(connection))), [1, 3, 3]);
    let is_told = |(_, message): &(ConnectionId, NodeMessage)| matches!(message, NodeMessage::MirrorError { error, .. } if error.code.is_retryable());
    let told = bench.clients.messages().iter().filter(|message| is_told(message)).count();
    assert_eq!(told + bench.mirrors.count_of(ConnectionId(3)), 1997);
}

#[test]
fn a_large_view_is_rendered_and_picked_over_many_turns() {
    const HALLS: usize = 40_000;
    let mut bench = Bench::new(1);
    let viewer = Viewer::new(&Caller::new("other", Role::Server), true);
    bench.mirrors.open(&bench.lane.uplink(bench.now), (ConnectionId(2), 1), Path::root(), viewer, None, None).unwrap();
    // Each record puts the cell by which a context exists.
    let record = |hall| (Stamp::default(), format!("/hall:{hall}"), 0_u8, vec![0_u8, 1], vec![0_u8; 4]);
    let records: Vec<u8> = (0..HALLS).flat_map(|hall| postcard::to_stdvec(&record(hall)).unwrap()).collect();
    let slice =
        json!({"origin": [1, 1], "number": 0, "records": records, "watermark": 1, "copied": [1, []], "answer": [2, 1]});
    bench.feed(json!({"Slice": slice}));
    (0..10).for_each(|_| bench.poll());
    assert!(bench.clients.messages().is_empty(), "it was all done in a few turns");

    (0..200).for_each(|_| bench.poll());
    for connection in [1, 2].map(ConnectionId) {
        let (mut copy, mut stamp) = (Value::Null, None);
        for (_, message) in bench.clients.messages().iter().filter(|(to, _)| *to == connection) {
            let NodeMessage::Update(update) = message else { panic!("{message:?}") };
            update.changes.iter().for_each(|change| change.apply(&mut copy).unwrap());
            assert_eq!(std::mem::replace(&mut stamp, update.stamp), None, "there is one update");
        }
        assert!(stamp.is_some() && copy["halls"].as_object().unwrap().len() == HALLS);
    }
}

#[test]
fn busy_views_give_up_their_history_before_any_mirror_ends() {
    let mut bench = Bench::new(1);
    let mut asks = Vec::new();
    for id in 0..8 {
        let viewer = Viewer::new(&Caller::new(format!("player{id}"), Role::Player), true);
        let (context, uplink) = (format!("/hall:{id}").parse().unwrap(), bench.lane.uplink(bench.now));
        bench.mirrors.open(&uplink, (ConnectionId(2), id), context, viewer, None, None).unwrap();
        bench.poll();
        asks.push(bench.ask.clone());
    }
    bench.mirrors.close((ConnectionId(1), 1));
    // The first slice puts the cell that says that the hall exists. Each answer publishes its view again, which adds to its history.
    for number in 0..200 {
        bench.now = bench.now + Duration::from_millis(100);
        for ask in &asks {
            let clock = number + 1;
            let exists = (Stamp::default(), ask["context"].as_str().unwrap(), 0u8, &[0u8, 1][..], &[1u8][..]);
            let records = if number == 0 { postcard::to_stdvec(&exists).unwrap() } else { Vec::new() };
            let mut slice = json!({"origin": [1, 1], "number": number, "records": records, "watermark": clock});
            (slice["copied"], slice["answer"]) = (json!([1, []]), json!([clock, clock]));
            let feed = json!({"context": ask["context"], "top": ask["top"], "stream": ask["stream"], "news": {"Slice": slice}});
            bench.mirrors.handle_feed(
                &mut bench.lane.uplink(bench.now),
                &mut bench.clients,
                SHARD,
                serde_json::from_value(feed).unwrap(),
            );
        }
        bench.poll();
        assert_eq!(bench.mirrors.count_of(ConnectionId(2)), 8, "{:?}", bench.clients.messages().last());
        let bytes = bench.mirrors.topics.values().map(|topic| topic.assembly.bytes());
        assert!(bytes.clone().sum::<usize>() - bytes.max().unwrap() <= ROOM_BYTES);
    }
}

#[test]
fn many_views_that_are_due_at_once_take_turns() {
    const VIEWS: u32 = 200;
    let mut bench = Bench::new(1);
    let mut views = Views::default();
    let audience = loom_protocol::schema::Audience::Everybody;
    let fields = vec![ViewField { name: "seats", audience, shape: ViewShape::Children("seat", None) }];
    views.add("hall", KindView { version: 1, fields, ..KindView::default() });
    bench.mirrors = Mirrors::new(Arc::new(views), 1 << 30, 0);
    let mut asks = Vec::new();
    for id in 0..VIEWS {
        let viewer = Viewer::new(&Caller::new("server", Role::Server), true);
        let (context, uplink) = (format!("/hall:{id}").parse().unwrap(), bench.lane.uplink(bench.now));
        bench.mirrors.open(&uplink, (ConnectionId(2), id), context, viewer, None, None).unwrap();
        bench.clients.for_updates = Default::default();
        bench.poll();
        asks.push(bench.ask.clone());
    }
    for ask in &asks {
        let hall = ask["context"].as_str().unwrap();
        let paths = (0..500).map(|seat| format!("{hall}/seat:{seat}")).chain([hall.to_owned()]);
        let exists = |path| postcard::to_stdvec(&(Stamp::default(), path, 0u8, &[0u8, 1][..], &[1u8][..])).unwrap();
        let records = Vec::from_iter(paths.flat_map(exists));
        let mut slice = json!({"origin": [1, 1], "number": 0, "records": records, "watermark": 1});
        (slice["copied"], slice["answer"]) = (json!([1, []]), json!([1, 1]));
        let feed = json!({"context": hall, "top": hall, "stream": ask["stream"], "news": {"Slice": slice}});
        bench.mirrors.handle_feed(
            &mut bench.lane.uplink(bench.now),
            &mut bench.clients,
            SHARD,
            serde_json::from_value(feed).unwrap(),
        );
    }
    let published = |bench: &Bench| bench.mirrors.topics.values().filter(|it| it.assembly.answered() > 0).count();
    bench.poll();
    assert!(published(&bench) < 50, "one turn has rendered {} views", published(&bench));
    (0..VIEWS).for_each(|_| bench.poll());
    assert_eq!(published(&bench), VIEWS as usize);
}

#[test]
#[should_panic(expected = "K43")]
fn a_client_that_stops_reading_holds_no_whole_update() {
    let mut bench = Bench::new(1);
    let record = |hall| (Stamp::default(), format!("/hall:{hall}"), 0_u8, vec![0_u8, 1], vec![0_u8; 4]);
    let records: Vec<u8> = (0..100_000).flat_map(|hall| postcard::to_stdvec(&record(hall)).unwrap()).collect();
    let slice =
        json!({"origin": [1, 1], "number": 0, "records": records, "watermark": 1, "copied": [1, []], "answer": [1, 1]});
    bench.feed(json!({"Slice": slice}));
    for _ in 0..1000 {
        if !bench.clients.messages().is_empty() {
            bench.mirrors.handle_congestion(ConnectionId(1), true);
        }
        bench.poll();
    }
    let held = bench.mirrors.unsent_bytes(ConnectionId(1));
    assert!(held <= 2 * VISIT_BYTES, "K43: {held} bytes are held, and that grows with the view");
}

#[test]
fn a_shard_that_has_failed_is_not_asked_for_a_view_again_until_it_has_a_new_leader() {
    let mut bench = Bench::new(1);
    let is_asked_within = |bench: &mut Bench, beats| {
        bench.ask = Value::Null;
        for _ in 0..beats {
            bench.now = bench.now + loom_units::HEARTBEAT;
            bench.poll();
        }
        !bench.ask.is_null()
    };
    assert!(is_asked_within(&mut bench, 8));
    assert!(!is_asked_within(&mut bench, 30));
    bench.mirrors.handle_change(&bench.lane.uplink(bench.now), SHARD);
    assert!(is_asked_within(&mut bench, 1));
}

#[test]
fn a_mirror_pays_for_its_first_copy_as_that_comes_and_not_for_later_changes() {
    let mut bench = Bench::new(1);
    let record = |hall| (Stamp::default(), format!("/hall:{hall}"), 0_u8, vec![0_u8, 1], vec![0_u8; 4]);
    let records: Vec<u8> = (0..100).flat_map(|hall| postcard::to_stdvec(&record(hall)).unwrap()).collect();
    bench.feed(json!({"Slice": {"origin": [1, 1], "number": 0, "records": records, "watermark": 1}}));
    assert_eq!((bench.clients.len(), bench.clients.charged(ConnectionId(1))), (0, records.len()));

    bench.slices = 1;
    bench.feed_slice(true);
    let charged = bench.clients.charged(ConnectionId(1));
    bench.feed(json!({"Slice": {"origin": [1, 1], "number": 2, "records": records, "watermark": 1}}));
    assert!(bench.clients.len() > 0 && bench.clients.charged(ConnectionId(1)) == charged);
}
