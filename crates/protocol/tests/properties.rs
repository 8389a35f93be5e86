//! What holds for all messages and all input.

use std::num::NonZeroU32;
use std::sync::Arc;

use loom_protocol::timing::{Cause, Span, Stage, Stages};
use loom_protocol::*;
use proptest::collection::{btree_map, vec};
use proptest::option;
use proptest::prelude::*;
use proptest::sample::select;
use serde::de::IgnoredAny;
use serde_json::Value;

fn stages() -> impl Strategy<Value = Arc<Stages>> {
    let span = (select(Stage::ALL), select(Cause::ALL), ".*", any::<u32>(), option::of(".+"));
    vec(span, 1..4).prop_map(|spans| {
        let mut stages = Stages::default();
        for (stage, cause, node, micros, on) in spans {
            stages.push(Span { stage, cause, node: node.into(), micros, on: on.map(Into::into) });
        }
        Arc::new(stages)
    })
}

fn value() -> impl Strategy<Value = Value> {
    let leaf = prop_oneof![
        Just(Value::Null),
        any::<bool>().prop_map(Value::from),
        (any::<i64>(), 0..64).prop_map(|(number, shift)| Value::from(number >> shift)),
        any::<u64>().prop_map(Value::from),
        any::<f64>().prop_map(Value::from),
        "(?s).{0,300}".prop_map(Value::from),
    ];
    leaf.prop_recursive(3, 40, 20, |inner| {
        prop_oneof![
            vec(inner.clone(), 0..20).prop_map(Value::from),
            btree_map(".{0,4}", inner, 0..20).prop_map(Value::from_iter)
        ]
    })
}

fn payload(encoding: Encoding) -> impl Strategy<Value = Payload> {
    value().prop_map(move |value| Payload::from_value(encoding, &[value]).unwrap())
}

fn path() -> impl Strategy<Value = Path> {
    "/|(/[a-z]{1,8}:[0-9_.-]{1,64}){1,3}".prop_map(|text| text.parse().unwrap())
}

fn stamp() -> impl Strategy<Value = Stamp> {
    any::<(u64, u64)>().prop_map(|(clock, shard)| Stamp { clock, shard })
}

fn error() -> impl Strategy<Value = CallError> {
    let code = prop_oneof![Just(ErrorCode::Overloaded), Just(ErrorCode::Expired), Just(ErrorCode::NoSuchContext)];
    (code, ".*", any::<Option<u32>>()).prop_map(|(code, message, after_ms)| CallError {
        code,
        message,
        after_ms,
        moved_to: None,
        is_declined: false,
        is_early: false,
        is_in_doubt: false,
    })
}

fn subscription_error() -> impl Strategy<Value = CallError> {
    (error(), option::of(path())).prop_map(|(error, moved_to)| CallError { moved_to: moved_to.map(Box::new), ..error })
}

fn client_message(encoding: Encoding) -> impl Strategy<Value = ClientMessage> {
    let call = (".{1,16}", 1_u64.., any::<(u64, u64)>(), path(), ".*", payload(encoding)).prop_map(
        |(client, seq, (at, ack), to, event, args)| Call {
            client: client.into(),
            seq,
            at,
            ack,
            to,
            event: event.into(),
            args,
        },
    );
    prop_oneof![
        call.prop_map(ClientMessage::Call),
        (path(), any::<[Option<u64>; 3]>()).prop_map(|(context, [from, incarnation, cluster])| {
            ClientMessage::Subscribe { cluster, context, from, incarnation }
        }),
        path().prop_map(ClientMessage::Unsubscribe),
        path().prop_map(ClientMessage::Withdraw),
        ".*".prop_map(ClientMessage::Auth),
        (1..=MAX_MIRROR_ID, ".*", option::of(stamp()), any::<Option<u64>>())
            .prop_map(|(id, context, from, identity)| ClientMessage::Mirror { identity, id, context, from }),
        (1..=MAX_MIRROR_ID, any::<u64>()).prop_map(|(id, n)| ClientMessage::Sync { id, n }),
        (1..=MAX_MIRROR_ID).prop_map(ClientMessage::Unmirror),
        Just(ClientMessage::Ping),
    ]
}

fn node_message(encoding: Encoding) -> impl Strategy<Value = NodeMessage> {
    let rejection = (".*", ".*", option::of(path())).prop_map(|(code, message, moved_to)| {
        Box::new(Rejection { code: code.into(), message, moved_to, fields: None })
    });
    let outcome = prop_oneof![
        (stamp(), payload(encoding)).prop_map(|(stamp, result)| Outcome::Ok(stamp, result)),
        (stamp(), rejection).prop_map(|(stamp, rejection)| Outcome::Rejected(stamp, rejection)),
        (error(), any::<[bool; 2]>()).prop_map(|(error, [is_declined, is_early])| CallError {
            is_declined,
            is_early,
            ..error
        }
        .into()),
    ];
    let via = (option::of(".+"), any::<Option<u8>>());
    let reply = (".*", any::<u64>(), outcome, via, option::of(stages()), any::<Option<NonZeroU32>>()).prop_map(
        |(client, seq, outcome, (via, lane), stages, window)| Reply {
            client: client.into(),
            seq,
            outcome,
            via: via.map(Into::into),
            lane,
            stages,
            window,
        },
    );
    let output = (path(), any::<u64>(), stamp(), payload(encoding))
        .prop_map(|(context, n, stamp, data)| Arc::new(Output { context, n, stamp, data }));
    let change = (vec(".*", 0..4), option::of(payload(encoding)))
        .prop_map(|(keys, value)| Arc::new(Change::new(keys.into_iter().map(Into::into).collect(), value)));
    let update = (1..=MAX_MIRROR_ID, vec(change, 0..4), option::of(stamp()), any::<[Option<u64>; 2]>())
        .prop_map(|(id, changes, stamp, [synced, identity])| MirrorUpdate { id, changes, stamp, synced, identity });
    prop_oneof![
        1 => update.prop_map(NodeMessage::Update),
        1 => (1..=MAX_MIRROR_ID, error()).prop_map(|(id, error)| NodeMessage::MirrorError { id, error }),
        3 => reply.prop_map(NodeMessage::Reply),
        1 => any::<NonZeroU32>().prop_map(NodeMessage::Window),
        1 => output.prop_map(NodeMessage::Output),
        1 => (".*", any::<u64>()).prop_map(|(node, time)| NodeMessage::Hello { node, time }),
        1 => (path(), any::<[u64; 2]>(), any::<Option<u64>>()).prop_map(|(context, [next, incarnation], cluster)| {
            NodeMessage::Subscribed { context, next, incarnation, cluster }
        }),
        1 => (path(), any::<u64>()).prop_map(|(context, next)| NodeMessage::Withheld { context, next }),
        1 => (path(), any::<u64>()).prop_map(|(context, next)| NodeMessage::Gap { context, next }),
        1 => (path(), subscription_error()).prop_map(|(context, error)| NodeMessage::Ended { context, error }),
        1 => (option::of(path()), subscription_error())
            .prop_map(|(context, error)| NodeMessage::Error { context, error }),
    ]
}

/// Some messages, with the encoding that their payloads are in.
fn batch<S: Strategy>(message: fn(Encoding) -> S) -> impl Strategy<Value = (Encoding, Vec<S::Value>)> {
    let encoding = prop_oneof![Just(Encoding::Json), Just(Encoding::Binary)];
    encoding.prop_flat_map(move |encoding| (Just(encoding), vec(message(encoding), 0..4)))
}

/// Builds the frame behind other bytes, as a sender with a shared buffer does.
fn frame<M>(encoding: Encoding, messages: &[M], append: fn(Encoding, &M, &mut Vec<u8>)) -> Vec<u8> {
    let mut out = b"earlier,".to_vec();
    let start = encoding.open_frame(&mut out);
    messages.iter().for_each(|message| append(encoding, message, &mut out));
    encoding.close_frame(start, &mut out);
    out.split_off(start.0)
}

/// JSON with odd spacing, scalars and keys, in which a few bytes may have been replaced, added or taken out.
fn nearly_json() -> impl Strategy<Value = Vec<u8>> {
    let string = || r#""(op|call|seq|args|\$serde_json::private::RawValue|\\u006fp|\\ud800|\\"|\\\\|é|[\]},:])?""#;
    let leaf = prop_oneof![string(), r"null|true|false|-?(0|17|1\.5|1e999|18446744073709551616)"];
    let text = leaf.prop_recursive(3, 16, 3, move |inner| {
        let value = (r"[ \t\r\n]?", inner, r"[ \t\r\n]?").prop_map(|(before, text, after)| before + &text + &after);
        let member = (string(), value.clone()).prop_map(|(key, value)| format!("{key}:{value}"));
        prop_oneof![
            vec(value, 0..4).prop_map(|items| format!("[{}]", items.join(","))),
            vec(member, 0..4).prop_map(|members| format!("{{{}}}", members.join(","))),
        ]
    });
    let byte = select(&b"[]{},:\"\\ \n\x0c\0\xff0-.et"[..]);
    (text, vec((any::<prop::sample::Index>(), 0..2_usize, option::of(byte)), 0..3)).prop_map(|(text, damage)| {
        let mut frame = text.into_bytes();
        for (place, removed, added) in damage {
            let at = place.index(frame.len() + 1);
            frame.splice(at..frame.len().min(at + removed), added);
        }
        frame
    })
}

/// An `Option<f64>` reads `null` as `None`.
#[test]
fn a_result_with_nan_does_not_reach_a_json_client_as_null() {
    let result = (Some(f64::NAN), f32::INFINITY, f64::NEG_INFINITY, None::<f64>);
    let seen = Payload::from_value(Encoding::Binary, &result).unwrap().to_json();
    assert_eq!(seen, Ok(serde_json::json!(["NaN", "Infinity", "-Infinity", null])));
}

proptest! {
    #[test]
    fn client_messages_survive((encoding, sent) in batch(client_message)) {
        let mut received = Vec::new();
        let frame = frame(encoding, &sent, Encoding::append_client_message);
        encoding.decode_client_frame(&frame, |message| received.push(message.unwrap()));
        prop_assert_eq!(received, sent);
    }

    #[test]
    fn node_messages_survive((encoding, sent) in batch(node_message)) {
        let mut received = Vec::new();
        let frame = frame(encoding, &sent, Encoding::append_node_message);
        encoding.decode_node_frame(&frame, |message| received.push(message)).unwrap();
        prop_assert_eq!(received, sent);
    }

    #[test]
    fn transcoding_agrees_with_serde(value in value()) {
        let [json, binary] = [Encoding::Json, Encoding::Binary].map(|to| Payload::from_value(to, &value).unwrap());
        for (from, to) in [(&json, &binary), (&binary, &json)] {
            let mut out = Vec::new();
            from.write_as(to.encoding, &mut out).unwrap();
            prop_assert_eq!(&out, &to.bytes);
        }
    }

    #[test]
    fn so_it_does_for_short_keys_and_small_numbers(
        maps in vec(btree_map(r#"[a"\\é\n\x7f]{0,2}"#, (0..120_u32, "[b\"]?", btree_map(0..20_u8, 0..2000_u16, 0..4)), 0..5), 0..4),
        counts in btree_map("[a-c]{0,40}", 0..120_u32, 0..20),
    ) {
        let binary = Payload::from_value(Encoding::Binary, &(&maps, &counts)).unwrap();
        prop_assert_eq!(binary.in_json().unwrap().bytes, serde_json::to_vec(&(&maps, &counts)).unwrap());
    }

    #[test]
    fn any_bytes_become_json_or_nothing(bytes in vec(any::<u8>(), 0..12)) {
        let mut out = Vec::new();
        match (Payload { encoding: Encoding::Binary, bytes }).write_as(Encoding::Json, &mut out) {
            Ok(()) => prop_assert!(serde_json::from_slice::<Value>(&out).is_ok()),
            Err(_) => prop_assert!(out.is_empty()),
        }
    }

    #[test]
    fn damaged_frames_never_panic(
        (encoding, sent) in batch(client_message),
        damage in vec(any::<(prop::sample::Index, u8)>(), 1..4),
    ) {
        let mut frame = frame(encoding, &sent, Encoding::append_client_message);
        for (place, byte) in damage {
            *place.get_mut(&mut frame) = byte;
        }
        if encoding == Encoding::Binary {
            // With a right checksum, the damage reaches the fields.
            frame.truncate(frame.len() - 4);
            encoding.close_frame(FrameStart(0), &mut frame);
        }
        encoding.decode_client_frame(&frame, drop);
        let _ = encoding.decode_node_frame(&frame, drop);
    }

    #[test]
    fn a_frame_is_broken_exactly_if_it_is_not_json(frame in nearly_json()) {
        let is_json = str::from_utf8(&frame).is_ok_and(|text| serde_json::from_str::<IgnoredAny>(text).is_ok());
        let (mut cursor, mut messages) = (FrameCursor::new(Encoding::Json), 0);
        while !cursor.is_finished() {
            messages += usize::from(cursor.step(&frame).message.is_some());
        }
        prop_assert_eq!(cursor.is_broken(), !is_json, "{}", frame.escape_ascii());
        if is_json {
            let items = serde_json::from_slice::<Vec<IgnoredAny>>(&frame).map_or(1, |items| items.len());
            prop_assert_eq!(messages, items, "{}", frame.escape_ascii());
        }
    }

    #[test]
    fn a_stamp_has_one_text(stamp in stamp()) {
        let text = stamp.to_string();
        prop_assert_eq!(&stamp.to_hex(), text.as_bytes());
        prop_assert_eq!(text.parse(), Ok(stamp));
    }
}
