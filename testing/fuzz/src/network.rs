//! What clients and other nodes send.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use loom::Application;
use loom_keys::{KeysArgs, TokenArgs, TokenChecker, TokenRules};
use loom_protocol::{Call, Caller, ClientMessage, Encoding, EventId, NodeMessage, Payload, Role};

use crate::Target;

pub(crate) const TARGETS: &[Target] = &[
    Target { name: "websocket", run: websocket, seeds: websocket_seeds, test_cases: 5000 },
    Target { name: "client_frame", run: client_frame, seeds: client_frame_seeds, test_cases: 5000 },
    Target { name: "node_frame", run: node_frame, seeds: node_frame_seeds, test_cases: 5000 },
    Target { name: "http_call", run: http_call, seeds: || vec![TRADE.into(), TRAVEL.into()], test_cases: 5000 },
    Target { name: "token", run: token, seeds: || vec![TOKENS.1.clone().into()], test_cases: 5000 },
    Target { name: "peer_link", run: peer_link, seeds: peer_link_seeds, test_cases: 5000 },
    Target { name: "packet", run: packet, seeds: packet_seeds, test_cases: 5000 },
];

const TRADE: &str = r#"{"op":"call","client":"c","seq":2,"at":1798761600123,"ack":1,"to":"/region:7/room:12",
    "event":"trade","args":{"seller":"a","buyer":"b\u0031","item":"sword","count":1,"price":25}}"#;
const TRAVEL: &str =
    r#"{"to":"/","event":"travel","args":{"player":"a","from":"/region:1/room:1","to":"/region:2/room:1"}}"#;
const ENCODINGS: [Encoding; 2] = [Encoding::Json, Encoding::Binary];

static EMBERFALL: LazyLock<Arc<dyn Application>> = LazyLock::new(loom::application::<emberfall::World>);

/// A checker, and the one token that was signed for it.
static TOKENS: LazyLock<(TokenChecker, String)> = LazyLock::new(|| {
    let folder = tempfile::tempdir().unwrap();
    let keys = folder.path().to_owned();
    KeysArgs { keys: keys.clone(), hosts: Vec::new(), renew: false }.make().unwrap();
    let checker = TokenChecker::load(&keys, &TokenRules::default()).unwrap();
    let token = TokenArgs { keys, subject: "alice".into(), role: Role::Player, valid_for: Duration::ZERO };
    (checker, token.make().unwrap())
});

fn websocket(input: &[u8]) {
    if let Some((&read_bytes, stream)) = input.split_first() {
        loom_node::fuzzing::websocket(stream, read_bytes.into());
    }
}

fn websocket_seeds() -> Vec<Vec<u8>> {
    let frame = |first: u8, payload: &[u8]| [&[first, 0x80 | payload.len() as u8, 1, 2, 3, 4], payload].concat();
    let long = [&[0x82, 0xfe, 1, 0][..], &[7; 260]].concat();
    vec![[vec![3], frame(0x01, b"[{"), frame(0x89, b"ping"), frame(0x80, b"}]"), long, frame(0x88, &[3, 232])].concat()]
}

/// The input as a frame, and as a frame's contents with the right checksum.
fn frames(encoding: Encoding, input: &[u8]) -> [Vec<u8>; 2] {
    let mut sealed = Vec::new();
    let start = encoding.open_frame(&mut sealed);
    sealed.extend_from_slice(input);
    encoding.close_frame(start, &mut sealed);
    [input.to_vec(), sealed]
}

fn client_frame(input: &[u8]) {
    for encoding in ENCODINGS {
        for frame in frames(encoding, input) {
            encoding.decode_client_frame(&frame, |message| match message {
                Ok(ClientMessage::Call(call)) => admit(&call),
                Ok(_) => {}
                Err(refusal) => assert_readable(&refusal.into_message()),
            });
        }
    }
}

fn client_frame_seeds() -> Vec<Vec<u8>> {
    let json = format!(r#"{TRADE},{{"op":"subscribe","context":"/a:b","from":4}},{{"op":"auth","token":"t"}}"#);
    let mut binary = Vec::new();
    Encoding::Json.decode_client_frame(format!("[{json}]").as_bytes(), |message| {
        Encoding::Binary.append_client_message(&message.unwrap(), &mut binary);
    });
    vec![json.into(), binary]
}

fn node_frame(input: &[u8]) {
    for encoding in ENCODINGS {
        for frame in frames(encoding, input) {
            let _refused = encoding.decode_node_frame(&frame, drop);
        }
    }
    // Whatever a stored result holds, a client gets JSON or an error.
    let mut json = Vec::new();
    if (Payload { encoding: Encoding::Binary, bytes: input.into() }).write_as(Encoding::Json, &mut json).is_ok() {
        serde_json::from_slice::<&serde_json::value::RawValue>(&json).expect("a result becomes JSON");
    }
}

fn node_frame_seeds() -> Vec<Vec<u8>> {
    let stamp = "0".repeat(32);
    let json = format!(
        r#"{{"op":"reply","client":"c","seq":1,"stamp":"{stamp}","ok":{{"a":[1,-2.5,null,"é"]}},"via":"h:1"}},
        {{"op":"output","context":"/a:b","n":4,"stamp":"{stamp}","data":7}},
        {{"op":"error","error":{{"code":"overloaded","message":"","retry":true,"after_ms":5}}}}"#
    );
    let mut binary = Vec::new();
    let append = |message| Encoding::Binary.append_node_message(&message, &mut binary);
    Encoding::Json.decode_node_frame(format!("[{json}]").as_bytes(), append).unwrap();
    let result = Payload::from_value(Encoding::Binary, &serde_json::json!({"a": [1, -2.5, null, "é"]})).unwrap();
    vec![json.into(), binary, result.bytes]
}

fn http_call(body: &[u8]) {
    match loom_protocol::decode_http_call(body, || EventId { client: "http".into(), seq: 1, at: 1 }) {
        Ok(call) => admit(&call),
        Err(refusal) => assert_readable(&refusal.into_message()),
    }
}

/// A player's call has its arguments decoded at once, for the access rule.
fn admit(call: &Call) {
    let player = Caller::new("a", Role::Player);
    if let Ok(Some(home)) = EMBERFALL.admit(&player, &call.to, &call.event, &call.args) {
        assert!(call.to.contains(&home));
    }
}

fn assert_readable(answer: &NodeMessage) {
    for encoding in ENCODINGS {
        let mut frame = Vec::new();
        encoding.write_node_frame(answer, &mut frame);
        encoding.decode_node_frame(&frame, |read| assert_eq!(&read, answer)).expect("an answer can be read");
    }
}

fn token(input: &[u8]) {
    if let Ok(grant) = TOKENS.0.check(&String::from_utf8_lossy(input), 0) {
        assert_eq!(grant.caller, Caller::new("alice", Role::Player), "a forgery");
    }
}

fn peer_link(input: &[u8]) {
    loom_node::fuzzing::peer_handshake(input);
    loom_node::fuzzing::peer_frames(input);
}

fn peer_link_seeds() -> Vec<Vec<u8>> {
    let hello = b"\x02n1\x09\x03a:1\x02\x07\x01".to_vec();
    let pulse = vec![0, 0, 0, 0, 0x3c, 0x41, 0xf4, 0x6a, 3, 0];
    vec![hello, pulse.repeat(2)]
}

/// Every kind of message between lanes: Raft's, the engines' and the cluster's.
fn packet(input: &[u8]) {
    for message in loom_lane::read_packet(input) {
        std::hint::black_box(format!("{message:?}"));
    }
}

/// A header, and the tags of each kind of envelope with small numbers for its fields.
fn packet_seeds() -> Vec<Vec<u8>> {
    let seed = |tags: [u8; 3], filler| [&[1, 9, 0, 9][..], &tags, &[filler; 40]].concat();
    let tags = (0..8).flat_map(|envelope| (0..16).flat_map(move |kind| [[envelope, 1, kind], [envelope, kind, 0]]));
    tags.flat_map(|tags| [seed(tags, 0), seed(tags, 1)]).collect()
}
