//! Mirrors on a secure cluster, as bytes on the wire in both encodings.

use loom_local::{Access, LocalCluster, Options};
use loom_protocol::{ClientMessage, Encoding, ErrorCode, NodeMessage, Role, Stamp};
use serde_json::{Value, json};
use tungstenite::{ClientRequestBuilder, Message, WebSocket};

use crate::support::{Fixture, Keys, Socket, Stream, code, eventually};

const ARENA: &str = "/arena:1";

fn skirmish(nodes: usize, build: &str) -> Fixture {
    skirmish_with_flags(nodes, build, &[])
}

fn skirmish_with_flags(nodes: usize, build: &str, flags: &[&str]) -> Fixture {
    let keys = Keys::new();
    let authority = std::fs::read_to_string(loom_keys::authority_certificate(keys.folder.path())).unwrap();
    let options = Options {
        nodes,
        cores: 2,
        allow_faults: false,
        flags: [flags, &["--keys", keys.folder.path().to_str().unwrap()]]
            .concat()
            .into_iter()
            .map(String::from)
            .collect(),
        access: Some(Access { authority, token: keys.token("admin", Role::Operator) }),
        environment: vec![("LOOM_TEST_APP".into(), build.into())],
        ..Options::new(env!("CARGO_BIN_EXE_test-app"))
    };
    Fixture { cluster: LocalCluster::start(options).unwrap(), keys: Some(keys) }
}

#[track_caller]
fn send(server: &mut Socket, to: &str, event: &str, args: Value) {
    let call = server.prepare(to, event, args);
    let reply = server.settle(&call).unwrap();
    assert!(reply.get("ok").is_some(), "{reply}");
}

/// A player who keeps every byte that it is sent.
struct Spy {
    encoding: Encoding,
    socket: WebSocket<Box<dyn Stream>>,
    bytes: Vec<u8>,
    id: u32,
    is_open: bool,
    syncs: u64,
    view: Value,
    stamp: Option<Stamp>,
    snapshots: usize,
}

impl Spy {
    fn new(fixture: &Fixture, encoding: Encoding) -> Self {
        let socket = Self::connect(fixture, 0, encoding);
        let (bytes, view) = Default::default();
        Self { encoding, socket, bytes, id: 0, is_open: false, syncs: 0, view, stamp: None, snapshots: 0 }
    }

    fn connect(fixture: &Fixture, node: usize, encoding: Encoding) -> WebSocket<Box<dyn Stream>> {
        let request = ClientRequestBuilder::new("ws://node/v1/ws".parse().unwrap())
            .with_sub_protocol(encoding.subprotocol())
            .with_header("Authorization", format!("Bearer {}", fixture.keys().token("eve", Role::Player)));
        tungstenite::client(request, fixture.connect(node)).map_err(|error| error.to_string()).unwrap().0
    }

    fn reconnect(&mut self, fixture: &Fixture, node: usize) {
        self.socket = Self::connect(fixture, node, self.encoding);
        self.is_open = false;
    }

    fn send(&mut self, message: &ClientMessage) {
        let mut frame = Vec::new();
        let start = self.encoding.open_frame(&mut frame);
        self.encoding.append_client_message(message, &mut frame);
        self.encoding.close_frame(start, &mut frame);
        let message = match self.encoding {
            Encoding::Json => Message::text(String::from_utf8(frame).unwrap()),
            Encoding::Binary => Message::binary(frame),
        };
        self.socket.send(message).unwrap();
    }

    /// Opens a new mirror, from the copy that it has, and then ends the one before.
    fn resume(&mut self) {
        self.id += 1;
        self.send(&ClientMessage::Mirror { id: self.id, context: ARENA.into(), from: self.stamp, identity: None });
        if std::mem::replace(&mut self.is_open, true) {
            self.send(&ClientMessage::Unmirror(self.id - 1));
        }
    }

    /// The view with all that has been answered, or the final error.
    fn sync(&mut self) -> Result<Value, ErrorCode> {
        let mut outcome = None;
        eventually("an update or a final error", || {
            if !self.is_open {
                self.resume();
            }
            self.syncs += 1;
            self.send(&ClientMessage::Sync { id: self.id, n: self.syncs });
            outcome = Some(self.read_until_synced());
            !matches!(outcome, Some(Err(code)) if code.is_retryable())
        });
        outcome.unwrap().map(|()| self.view.clone())
    }

    fn read_until_synced(&mut self) -> Result<(), ErrorCode> {
        let (mut unfinished, mut outcome) = (Vec::new(), None);
        while outcome.is_none() || !unfinished.is_empty() {
            let (frame, mut messages) = (self.socket.read().unwrap().into_data(), Vec::new());
            self.bytes.extend_from_slice(&frame);
            self.encoding.decode_node_frame(&frame, |message| messages.push(message)).unwrap();
            for message in messages {
                let mut alone = Vec::new();
                self.encoding.append_node_message(&message, &mut alone);
                assert!(alone.len() <= 64 << 10, "a message has {} bytes", alone.len());
                match message {
                    NodeMessage::Update(update) if update.id == self.id => {
                        unfinished.extend(update.changes);
                        if update.stamp.is_some() {
                            assert!(update.stamp >= self.stamp);
                            self.stamp = update.stamp;
                            for change in unfinished.drain(..) {
                                self.snapshots += usize::from(change.keys().is_empty());
                                change.apply(&mut self.view).unwrap();
                            }
                        }
                        outcome = outcome.or((update.synced == Some(self.syncs)).then_some(Ok(())));
                    }
                    NodeMessage::MirrorError { id, error } if id == self.id => {
                        self.is_open = false;
                        return Err(error.code);
                    }
                    _ => {}
                }
            }
        }
        outcome.unwrap()
    }

    fn was_sent(&self, text: &str) -> bool {
        self.bytes.windows(text.len()).any(|window| window == text.as_bytes())
    }
}

#[test]
fn no_byte_of_a_hidden_entry_is_sent_through_kicks_resumes_failovers_and_upgrades() {
    // The first build makes heroes that must be upgraded before they are shown.
    let mut fixture = skirmish(5, "skirmish-first");
    let mut server = fixture.socket(0, "first");
    send(&mut server, "/", "open", json!({"arena": "1"}));
    for hero in ["eve", "bob"] {
        send(&mut server, ARENA, "summon", json!({"hero": hero}));
    }
    let all = Vec::from_iter(fixture.cluster.all());
    fixture.cluster.options_mut().environment = vec![("LOOM_TEST_APP".into(), "skirmish".into())];
    fixture.cluster.kill_all(&all);
    fixture.cluster.restart_all(&all).unwrap();
    fixture.cluster.await_health().unwrap();

    let mut server = fixture.socket(0, "before");
    send(&mut server, ARENA, "seat", json!({"player": "eve", "squares": [0]}));
    send(&mut server, ARENA, "place", json!({"unit": 1, "square": 0, "secret": "shown-1"}));
    send(&mut server, ARENA, "place", json!({"unit": 2, "square": 1, "secret": "hidden-unit"}));
    send(&mut server, ARENA, "whisper", json!({"to": "bob", "secret": "hidden-whisper"}));
    send(&mut server, ARENA, "summon", json!({"hero": "hidden-hero"}));
    send(&mut server, "/arena:1/hero:hidden-hero", "step", json!({"square": 1}));
    let mut spies = [Encoding::Json, Encoding::Binary].map(|encoding| Spy::new(&fixture, encoding));
    let expect = |spies: &mut [Spy], expected: Result<&Value, ErrorCode>| {
        for spy in spies {
            assert_eq!(spy.sync(), expected.cloned());
        }
    };
    let mut view = json!({"units": {"1": {"square": 0, "secret": "shown-1"}}, "chat": {}, "score": 0});
    view["heroes"] = json!({"eve": {"square": 0, "gems": 3}, "bob": {"square": 0}});
    expect(&mut spies, Ok(&view));

    // A unit leaves sight and changes at once, while a mirror is being resumed.
    send(&mut server, ARENA, "place", json!({"unit": 1, "square": 1, "secret": "hidden-on-leaving"}));
    view["units"] = json!({});
    for spy in &mut spies {
        spy.resume();
    }
    expect(&mut spies, Ok(&view));
    assert!(spies.iter().all(|spy| spy.snapshots == 1), "a mirror that resumes at once gets only what it missed");

    send(&mut server, ARENA, "kick", json!({"player": "eve"}));
    send(&mut server, ARENA, "place", json!({"unit": 3, "square": 0, "secret": "hidden-after-the-kick"}));
    expect(&mut spies, Err(ErrorCode::Forbidden));
    expect(&mut spies, Err(ErrorCode::Forbidden));
    send(&mut server, ARENA, "raze", json!({"unit": 3}));
    send(&mut server, ARENA, "seat", json!({"player": "eve", "squares": [0]}));
    expect(&mut spies, Ok(&view));

    // One hero goes to live on another node than its arena, whose node then dies.
    let arenas_host = fixture.cluster.host_of(ARENA).unwrap();
    let order = json!({"context": "/arena:1/hero:bob", "node": fixture.cluster.name((arenas_host + 1) % 5)});
    eventually("a move", || fixture.cluster.operator().post(&fixture.cluster.address(0), "/v1/move", &order).is_ok());
    let survivor = (arenas_host + 2) % 5;
    for spy in &mut spies {
        spy.reconnect(&fixture, survivor);
    }
    expect(&mut spies, Ok(&view));

    fixture.cluster.kill_all(&[arenas_host]);
    let mut server = fixture.socket(survivor, "after");
    send(&mut server, ARENA, "give", json!({"from": "bob", "to": "eve", "gems": 2}));
    send(&mut server, ARENA, "whisper", json!({"to": "eve", "secret": "shown-2"}));
    view["heroes"]["eve"]["gems"] = 5.into();
    view["chat"] = json!({"2": {"to": "eve", "secret": "shown-2"}});
    expect(&mut spies, Ok(&view));

    for spy in &spies {
        assert!(spy.was_sent("shown-1") && spy.was_sent("shown-2"));
        for hidden in ["hidden", "-plan", "seats"] {
            assert!(!spy.was_sent(hidden), "{hidden} was sent in {:?}", spy.encoding);
        }
    }
}

#[test]
fn a_large_view_comes_in_bounded_messages_and_one_who_stops_reading_skips_states_and_slows_nobody() {
    let fixture = skirmish(1, "skirmish");
    let mut server = fixture.socket(0, "server");
    send(&mut server, "/", "open", json!({"arena": "1"}));
    send(&mut server, ARENA, "seat", json!({"player": "eve", "squares": [0]}));
    let place = |server: &mut Socket, unit: u32, round: u32| {
        let secret = format!("{round}{}", "x".repeat(40_000));
        send(server, ARENA, "place", json!({"unit": unit, "square": 0, "secret": secret}));
    };
    for unit in 0..20 {
        place(&mut server, unit, 0);
    }
    let [mut stalled, mut keen] = [Encoding::Binary, Encoding::Json].map(|encoding| Spy::new(&fixture, encoding));
    assert_eq!(stalled.sync().unwrap()["units"].as_object().unwrap().len(), 20);
    for round in 1..=40 {
        for unit in 0..20 {
            place(&mut server, unit, round);
        }
        assert!(keen.sync().unwrap()["units"]["19"]["secret"].as_str().unwrap().starts_with(&round.to_string()));
    }
    assert!(stalled.sync() == keen.sync());
    assert!(stalled.bytes.len() < keen.bytes.len() * 3 / 4, "{} of {}", stalled.bytes.len(), keen.bytes.len());
}

#[test]
fn a_mirror_is_refused_or_ended_by_its_id() {
    let fixture = skirmish(1, "skirmish");
    let (mut server, mut player) = (fixture.socket(0, "server"), fixture.player("eve"));
    for arena in ["1", "2"] {
        send(&mut server, "/", "open", json!({"arena": arena}));
    }
    let refusals = [
        ("nonsense", "bad_request"),
        ("/", "forbidden"),
        (ARENA, "forbidden"),
        ("/arena:3", "forbidden"),
        ("/arena:3/hero:eve", "no_such_context"),
    ];
    for ((context, refusal), id) in refusals.into_iter().zip(1..) {
        let answer = player.settle(&json!({"op": "mirror", "id": id, "context": context})).unwrap();
        assert_eq!((&answer["id"], code(&answer)), (&json!(id), refusal));
    }
    send(&mut server, ARENA, "summon", json!({"hero": "eve"}));
    player.send(&json!([{"op": "sync", "id": 77, "n": 1}, {"op": "unmirror", "id": 77}]));
    let first = player.settle(&json!({"op": "mirror", "id": 9, "context": "/arena:1/hero:eve", "from": "?"})).unwrap();
    assert_eq!(first["changes"], json!([[[], {"square": 0, "gems": 3}]]));
    send(&mut server, "/", "travel", json!({"hero": "eve", "from": "1", "to": "2"}));
    let end = player.next().unwrap();
    assert_eq!((&end["id"], code(&end)), (&json!(9), "no_such_context"));
    assert_eq!(end["error"]["moved_to"], "/arena:2/hero:eve");
}

/// Opens the arena, with a seat for Eve.
fn open_arena(fixture: &Fixture) -> Socket {
    let mut server = fixture.socket(0, "server");
    send(&mut server, "/", "open", json!({"arena": "1"}));
    send(&mut server, ARENA, "seat", json!({"player": "eve", "squares": [0]}));
    server
}

/// Reads up to the end of an update.
fn read_update(player: &mut Socket) {
    while player.next().expect("the connection stays open").get("stamp").is_none() {}
}

#[test]
fn first_updates_count_against_the_rate_and_live_ones_do_not_however_long() {
    let fixture = skirmish_with_flags(1, "skirmish", &["--player-rate=10"]);
    let (mut server, mut player) = (open_arena(&fixture), fixture.player("eve"));
    let status = || fixture.http("GET /v1/schema", Some(&fixture.keys().token("eve", Role::Player)), "").status;
    player.send(&json!({"op": "mirror", "id": 1, "context": ARENA}));
    read_update(&mut player);
    // The units come into sight together, in one long update.
    for unit in 0..40 {
        send(&mut server, ARENA, "place", json!({"unit": unit, "square": 1, "secret": "x".repeat(40_000)}));
    }
    send(&mut server, ARENA, "seat", json!({"player": "eve", "squares": [0, 1]}));
    read_update(&mut player);
    assert_eq!(status(), 200);

    player.send(&json!({"op": "mirror", "id": 2, "context": ARENA}));
    read_update(&mut player);
    assert_eq!(status(), 429);
}

/// Calls the arena, and returns whether the reply names another lane.
fn is_on_another_lane(player: &mut Socket) -> bool {
    let call = player.prepare(ARENA, "knock", json!({}));
    loop {
        player.send(&call);
        let reply = std::iter::repeat_with(|| player.next().unwrap()).find(|it| it["op"] != "update").unwrap();
        if reply["error"]["retry"] != true {
            return reply["lane"].is_number();
        }
    }
}

/// Eve has so many mirrors of the arena, with 400 KB each, at the lane that does not lead it.
fn mirrors_on_another_lane(fixture: &Fixture, mirrors: u64) -> Socket {
    let mut server = open_arena(fixture);
    let units = (0..10).map(|unit| json!({"unit": unit, "square": 0, "secret": "x".repeat(40_000)}));
    units.for_each(|unit| send(&mut server, ARENA, "place", unit));
    // Connections are dealt out in turn.
    let mut sockets = (0..10).map(|n| fixture.player("eve").of(&format!("c{n}")));
    let mut player = sockets.find_map(|mut it| is_on_another_lane(&mut it).then_some(it)).unwrap();
    for id in 1..=mirrors {
        player.send(&json!({"op": "mirror", "id": id, "context": ARENA}));
        read_update(&mut player);
    }
    player
}

#[test]
fn a_connection_is_handed_over_only_if_its_rate_can_spare_the_snapshots() {
    // Five seconds of that are 2 MB.
    let fixture = skirmish_with_flags(1, "skirmish", &["--player-rate=100", "--no-balancing"]);
    let mut player = mirrors_on_another_lane(&fixture, 8);
    for _ in 0..20 {
        std::thread::sleep(std::time::Duration::from_millis(100));
        assert!(is_on_another_lane(&mut player), "it was handed over");
    }
}

#[test]
fn a_connection_with_a_mirror_that_its_rate_can_spare_is_handed_over() {
    let fixture = skirmish_with_flags(1, "skirmish", &["--no-balancing"]);
    let mut player = mirrors_on_another_lane(&fixture, 1);
    eventually("the handover", || !is_on_another_lane(&mut player));
}

#[test]
fn a_connection_has_one_long_update_under_way_at_a_time_and_short_ones_pass_it() {
    const LONG: u64 = 8;
    // One update is more than all the memory that the player may take.
    let fixture = skirmish_with_flags(1, "skirmish", &["--player-mib=2", "--player-rate=0"]);
    let (mut server, mut player) = (open_arena(&fixture), fixture.player("eve"));
    send(&mut server, ARENA, "summon", json!({"hero": "eve"}));
    for unit in 0..60 {
        send(&mut server, ARENA, "place", json!({"unit": unit, "square": 0, "secret": "x".repeat(40_000)}));
    }
    let mirror = |id| json!({"op": "mirror", "id": id, "context": if id > LONG { "/arena:1/hero:eve" } else { ARENA }});
    player.send(&(1..=LONG + 1).map(mirror).collect());

    let (mut under_way, mut finished) = (None, Vec::new());
    while finished.len() as u64 <= LONG {
        let message = player.next().unwrap();
        assert_eq!(message["op"], "update", "{message}");
        let id = message["id"].as_u64().unwrap();
        assert!(id > LONG || *under_way.get_or_insert(id) == id, "{id} began before {under_way:?} had ended");
        if message.get("stamp").is_some() {
            under_way.take_if(|long| *long == id);
            finished.push(id);
        }
    }
    assert_ne!(finished.last(), Some(&(LONG + 1)));
}

#[test]
fn mirrors_that_are_resumed_beyond_the_limit_take_the_places_of_connections() {
    let fixture = skirmish_with_flags(1, "skirmish", &["--player-connections=2", "--player-subscriptions=1"]);
    let (_server, mut socket) = (open_arena(&fixture), fixture.player("eve"));
    let token = fixture.keys().token("eve", Role::Player);
    let mut mirror = |id: u32, from: &Value| {
        socket.send(&json!({"op": "mirror", "id": id, "context": ARENA, "from": from}));
        std::iter::repeat_with(|| socket.next().unwrap()).find(|message| message["id"] == id).unwrap()
    };
    let stamp = mirror(1, &json!(null))["stamp"].take();
    assert_eq!(code(&mirror(2, &json!(null))), "forbidden");
    assert_eq!(mirror(3, &stamp)["op"], "update");
    assert_eq!(code(&mirror(4, &stamp)), "overloaded", "the player has no third place");
    socket.send(&json!({"op": "unmirror", "id": 3}));
    eventually("the place to be given back", || fixture.try_socket(0, Some(&token)).is_ok());
}

/// A mirror that follows `moved_to`, or whose caller has changed, has no stamp to resume from.
#[test]
fn a_mirror_that_goes_on_without_a_stamp_may_pass_the_limit_too() {
    let fixture = skirmish_with_flags(1, "skirmish", &["--player-connections=2", "--player-subscriptions=1"]);
    let (_server, mut socket) = (open_arena(&fixture), fixture.player("eve"));
    let mut mirror = |id: u32, identity: &Value| {
        socket.send(&json!({"op": "mirror", "id": id, "context": ARENA, "identity": identity}));
        std::iter::repeat_with(|| socket.next().unwrap()).find(|message| message["id"] == id).unwrap()
    };
    let identity = mirror(1, &json!(null))["identity"].take();
    assert_eq!(mirror(2, &identity)["op"], "update");
    assert_eq!(code(&mirror(3, &identity)), "overloaded", "the player has no third place");
}
