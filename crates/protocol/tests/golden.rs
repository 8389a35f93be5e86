//! Exact bytes, which outside clients depend on, and the answer to each kind of bad input.

use std::collections::BTreeMap;

use loom_protocol::timing::{Cause, Span, Stage, Stages};
use loom_protocol::*;
use serde_json::json;

const STAMP: Stamp = Stamp { clock: 0xa41f2, shard: 3 };

fn reply(outcome: Outcome, via: Option<&str>) -> NodeMessage {
    NodeMessage::Reply(Reply {
        client: "c".into(),
        seq: 17,
        outcome,
        via: via.map(Into::into),
        lane: None,
        stages: None,
        window: None,
    })
}

fn alone(encoding: Encoding, message: &NodeMessage) -> Vec<u8> {
    let mut out = Vec::new();
    encoding.write_node_frame(message, &mut out);
    out
}

fn decode(encoding: Encoding, frame: impl AsRef<[u8]>) -> Vec<Result<ClientMessage, Refusal>> {
    let mut messages = Vec::new();
    encoding.decode_client_frame(frame.as_ref(), |message| messages.push(message));
    messages
}

/// One word for each message: `ok`, or the error's code and the `seq` that it is tied to.
fn verdicts(frame: &str) -> String {
    let word = |message: Result<_, Refusal>| match message {
        Ok(_) => "ok".to_owned(),
        Err(Refusal { event: Some((_, seq)), error }) => format!("{}@{seq}", error.code.as_str()),
        Err(Refusal { event: None, error }) => error.code.as_str().to_owned(),
    };
    decode(Encoding::Json, frame).into_iter().map(word).collect::<Vec<_>>().join(" ")
}

#[test]
fn json_replies_are_as_documented() {
    let result = Payload::from_value(Encoding::Binary, &json!({"gold": -5})).unwrap();
    let moved = Rejection { moved_to: Some("/a:b".parse().unwrap()), ..Rejection::new("no_such_context", "\"gone\"") };
    let stamp = r#""stamp":"00000000000a41f20000000000000003""#;
    let cases = [
        (reply(Outcome::Ok(STAMP, result), Some("h:1")), format!(r#"{stamp},"ok":{{"gold":-5}},"via":"h:1""#)),
        (
            reply(Outcome::Rejected(STAMP, moved.into()), None),
            format!(r#"{stamp},"rejected":{{"code":"no_such_context","message":"\"gone\"","moved_to":"/a:b"}}"#),
        ),
        (
            reply(CallError::new(ErrorCode::Unavailable, "m").into(), None),
            r#""error":{"code":"unavailable","message":"m","retry":true,"after_ms":50}"#.into(),
        ),
        (
            reply(CallError::new(ErrorCode::TooLarge, "m").into(), None),
            r#""error":{"code":"too_large","message":"m","retry":false}"#.into(),
        ),
    ];
    for (message, rest) in cases {
        let expected = format!(r#"{{"op":"reply","client":"c","seq":17,{rest}}}"#);
        assert_eq!(String::from_utf8(alone(Encoding::Json, &message)).unwrap(), expected);
    }
}

#[test]
fn binary_frames_are_as_documented() {
    let args = Payload::empty_object(Encoding::Binary);
    let call = Call { client: "c".into(), seq: 300, at: 7, ack: 0, to: Path::root(), event: "go".into(), args };
    let mut out = Vec::new();
    let start = Encoding::Binary.open_frame(&mut out);
    Encoding::Binary.append_call(&call, &mut out);
    Encoding::Binary.close_frame(start, &mut out);
    assert_eq!(out, b"\x01\x01\x0d\x01c\xac\x02\x07\x00\x01/\x02go\x01\x80\x80\x9d\xef\x6e");

    let answer = alone(Encoding::Binary, &reply(Outcome::Ok(STAMP, call.args), None));
    assert_eq!(answer, b"\x01\x11\x16\x01c\x11\0\0\0\0\0\0\x0a\x41\xf2\0\0\0\0\0\0\0\x03\x01\x80\xe8\x21\xdf\x62");

    out[4] ^= 1;
    assert!(matches!(decode(Encoding::Binary, out)[..], [Err(Refusal { event: None, .. })]));
}

#[test]
fn a_slow_replys_stages_are_as_documented() {
    let mut stages = Stages::default();
    stages.push(Span::new(Stage::Behind, Cause::EarlierCall, "n1".into(), 300).on("call 16"));
    stages.push(Span::new(Stage::Replicating, Cause::Flush, "n3".into(), 7));
    let outcome = Outcome::Ok(STAMP, Payload::empty_object(Encoding::Binary));
    let slow = NodeMessage::Reply(Reply {
        client: "c".into(),
        seq: 17,
        outcome,
        via: None,
        lane: None,
        stages: Some(stages.into()),
        window: None,
    });
    let spans = r#"[["behind","earlier_call","n1",300,"call 16"],["replicating","flush","n3",7]]"#;
    assert!(String::from_utf8(alone(Encoding::Json, &slow)).unwrap().ends_with(&format!(r#","stages":{spans}}}"#)));
    let binary = alone(Encoding::Binary, &slow);
    assert!(binary[..binary.len() - 4].ends_with(b"\x01\x80\x02\x03\x11\x02n1\xac\x02\x07call 16\x09\x16\x02n3\x07\0"));
}

#[test]
fn windows_and_a_declined_call_are_as_documented() {
    let outcome = CallError::declined("m", std::time::Duration::from_millis(100)).into();
    let window = 3.try_into().ok();
    let declined =
        NodeMessage::Reply(Reply { client: "c".into(), seq: 17, outcome, via: None, lane: None, stages: None, window });
    let error = r#"{"code":"overloaded","message":"m","retry":true,"after_ms":100,"taken":false}"#;
    let expected = format!(r#"{{"op":"reply","client":"c","seq":17,"error":{error},"window":3}}"#);
    assert_eq!(String::from_utf8(alone(Encoding::Json, &declined)).unwrap(), expected);
    assert!(alone(Encoding::Binary, &declined).starts_with(b"\x01\x13\x0d\x01c\x11\0\x01\x01\x01\x64\x01m\0\x03\x01"));

    let window = NodeMessage::Window(500.try_into().unwrap());
    assert_eq!(alone(Encoding::Json, &window), br#"{"op":"window","calls":500}"#);
    assert!(alone(Encoding::Binary, &window).starts_with(b"\x01\x18\x02\xf4\x03"));
}

#[test]
fn a_replys_lane_is_as_documented() {
    let outcome = Outcome::Ok(STAMP, Payload::empty_object(Encoding::Binary));
    let reply = Reply { client: "c".into(), seq: 17, outcome, via: None, lane: Some(3), stages: None, window: None };
    let reply = NodeMessage::Reply(reply);
    assert!(alone(Encoding::Json, &reply).ends_with(br#","ok":{},"lane":3}"#));
    let binary = alone(Encoding::Binary, &reply);
    assert!(binary[..binary.len() - 4].ends_with(b"\x01\x80\0\0\x03"));
}

#[test]
fn the_end_of_a_subscription_is_as_documented() {
    let moved_to = Some(Box::new("/c:d".parse().unwrap()));
    let error = CallError { moved_to, ..CallError::new(ErrorCode::NoSuchContext, "m") };
    let end = NodeMessage::Ended { context: "/a:b".parse().unwrap(), error };
    let error = r#"{"code":"no_such_context","message":"m","retry":false,"moved_to":"/c:d"}"#;
    let expected = format!(r#"{{"op":"error","context":"/a:b","error":{error},"ended":true}}"#);
    assert_eq!(String::from_utf8(alone(Encoding::Json, &end)).unwrap(), expected);
    assert!(alone(Encoding::Binary, &end).starts_with(b"\x01\x17\x10\x04/a:b\x08\0\0\x01m\x04/c:d\x01"));
}

#[test]
fn a_binary_subscription_may_leave_out_its_incarnation() {
    let mut frame = b"\x01\x02\x04\x01/\x01\x07".to_vec();
    frame.extend(crc32fast::hash(&frame).to_le_bytes());
    let expected = ClientMessage::Subscribe { context: Path::root(), from: Some(7), incarnation: None, cluster: None };
    assert!(matches!(&decode(Encoding::Binary, frame)[..], [Ok(message)] if *message == expected));
}

#[test]
fn each_fault_is_blamed_on_its_own_message() {
    let call = |change: &str| format!(r#"{{"op":"call","client":"c","seq":2,"at":1,"to":"/","event":"e",{change}}}"#);
    let good = call(r#""new":[{"field":1}]"#);
    let cases = [
        (call(r#""ack":null,"at":1.5,"to":"\/a:b""#), "ok"),
        (call(r#""s\u0065q":0"#), "bad_request@0"),
        (call(r#""seq":0"#), "bad_request@0"),
        (call(r#""seq":"2""#), "bad_request"),
        (call(r#""seq":-1"#), "bad_request"),
        (call(r#""client":"""#), "bad_request@2"),
        (call(&format!(r#""client":"{}""#, "c".repeat(64))), "ok"),
        (call(&format!(r#""client":"{}""#, "c".repeat(65))), "bad_request@2"),
        (call(r#""to":"/a""#), "bad_request@2"),
        (call(r#""at":null"#), "bad_request@2"),
        (call(r#""event":7"#), "bad_request@2"),
        (call(r#""op":"dance""#), "bad_request"),
        (call(&format!(r#""args":"{}""#, "x".repeat(MAX_CALL_BYTES))), "too_large@2"),
        (call(&format!(r#""args":{}{}"#, "[".repeat(100_000), "]".repeat(100_000))), "ok"),
        (r#"{"op":"subscribe","context":"nowhere"}"#.into(), "bad_request"),
        ("7".into(), "bad_request"),
    ];
    for (message, expected) in cases {
        assert_eq!(verdicts(&message), expected, "{message:.200}");
        assert_eq!(verdicts(&format!(" [{good}, {message}, {good}]")), format!("ok {expected} ok"));
    }
    assert_eq!(verdicts(&format!("[[{good}],{good},{{")), "bad_request ok bad_request");
    assert_eq!(verdicts("[]"), "");
    assert_eq!(verdicts(""), "bad_request");
}

#[test]
fn the_largest_call_may_gain_an_ack() {
    for encoding in [Encoding::Json, Encoding::Binary] {
        let is_taken = |length: usize, ack| {
            let args = Payload::from_value(encoding, &"x".repeat(length)).unwrap();
            let call = Call { client: "c".into(), seq: 1 << 40, at: 1, ack, to: Path::root(), event: "e".into(), args };
            let mut frame = Vec::new();
            let start = encoding.open_frame(&mut frame);
            encoding.append_call(&call, &mut frame);
            encoding.close_frame(start, &mut frame);
            decode(encoding, frame)[0].is_ok()
        };
        let lengths = Vec::from_iter(MAX_CALL_BYTES - 200..MAX_CALL_BYTES);
        let too_long = lengths[lengths.partition_point(|&length| is_taken(length, 0))];
        assert!(is_taken(too_long - 1, 1 << 39), "{encoding:?}");
    }
}

#[test]
fn an_http_call_has_a_whole_id_or_none() {
    let decode = |body: &str| decode_http_call(body.as_bytes(), || EventId { client: "minted".into(), seq: 1, at: 9 });
    let call = decode(r#"{"to":"/","event":"e"}"#).unwrap();
    assert_eq!((&*call.client, call.at, &*call.args.bytes), ("minted", 9, &b"{}"[..]));
    assert_eq!(decode(r#"{"client":"c","seq":4,"at":1,"to":"/","event":"e"}"#).unwrap().seq, 4);
    for part in [r#""client":"c","seq":4"#, r#""at":1"#, r#""op":"auth""#] {
        assert!(decode(&format!(r#"{{{part},"to":"/","event":"e"}}"#)).is_err(), "{part}");
    }
}

#[test]
fn a_client_copes_with_a_later_version() {
    let frame =
        r#"[{"op":"news"},{"op":"reply","client":"c","seq":17,"error":{"code":"asleep","retry":true,"after_ms":50}}]"#;
    let mut messages = Vec::new();
    Encoding::Json.decode_node_frame(frame.as_bytes(), |message| messages.push(message)).unwrap();
    assert_eq!(messages, [reply(CallError::new(ErrorCode::Unavailable, "").into(), None)]);
}

#[test]
fn values_that_json_lacks_are_written_as_serde_json_writes_them_but_for_nan() {
    let value = (BTreeMap::from([(-1, 0.1_f32), (2, f32::NAN)]), serde_bytes::Bytes::new(b"ab"), Some(()));
    let mut text = Vec::new();
    Payload::from_value(Encoding::Binary, &value).unwrap().write_as(Encoding::Json, &mut text).unwrap();
    assert_eq!(text, br#"[{"-1":0.1,"2":"NaN"},[97,98],null]"#);
}

/// Valid JSON, in which `serde_json` would see a marker of its own.
const RESERVED: &str = r#"{"$serde_json::private::RawValue":"5"}"#;

#[test]
fn the_key_that_serde_json_reserves_does_not_break_a_frame() {
    let call =
        |seq| format!(r#"{{"op":"call","client":"c","seq":{seq},"at":1,"to":"/","event":"e","args":{RESERVED}}}"#);
    assert_eq!(verdicts(&call(1)), "ok");
    assert_eq!(verdicts(&format!("[{},{RESERVED},{}]", call(1), call(2))), "ok bad_request ok");
    assert_eq!(decode_http_call(call(1).as_bytes(), || unreachable!()).unwrap().args.bytes, RESERVED.as_bytes());
}

#[test]
fn the_key_that_serde_json_reserves_marks_a_raw_value_only_in_message_pack() {
    let frame = format!(r#"{{"op":"update","id":1,"changes":[[[],{RESERVED}]]}}"#);
    let mut sent = Vec::new();
    Encoding::Json.decode_node_frame(frame.as_bytes(), |message| sent.push(message)).unwrap();
    for (encoding, expected) in [(Encoding::Json, RESERVED), (Encoding::Binary, "5")] {
        let mut view = json!(null);
        let apply = |message| {
            let NodeMessage::Update(update) = message else { panic!("{message:?}") };
            update.changes[0].apply(&mut view).unwrap();
        };
        encoding.decode_node_frame(&alone(encoding, &sent[0]), apply).unwrap();
        assert_eq!(view.to_string(), expected);
    }
}
