//! What surrounds a handler: who may call it, what it is told, and what its failure undoes.

use loom::prelude::*;
use loom::testing::{START_MS, Sandbox, Value as Json, json};
use loom::{Caller, Path, Role};
use loom_protocol::{Encoding, ErrorCode, Payload};

#[loom::refusal]
enum Refusal {
    /// {left} are left.
    SoldOut {
        left: u32,
    },
    Closed,
}

type Outcome<T> = Result<T, Refusal>;

/// Sells tickets.
#[loom::context]
struct Booth {
    sold: Counter,
    sales: Outputs<u32>,
}

#[loom::events]
impl Booth {
    /// Sells some.
    #[event(allow = caller.is(&buyer) && count.get() < 3)]
    fn sell(&self, buyer: Name, count: Bounded<1, 9>, #[default] urgent: bool, note: Option<Text<4>>) -> Outcome<()> {
        self.sold.add(count.get());
        self.sales.emit(1);
        match (&*buyer, urgent, note) {
            ("late", ..) => Err(Refusal::SoldOut { left: 2 }),
            (_, true, _) => Err(Refusal::Closed),
            (.., Some(_)) => panic!("no notes"),
            _ => Ok(()),
        }
    }

    #[event(read_only)]
    fn cheat(&self) {
        self.sold.add(1);
    }

    #[event(read_only, allow = true)]
    fn facts(&self, cx: &Cx) -> (String, u64, bool, Option<u8>) {
        (cx.caller().subject.into(), cx.now_ms(), cx.random() != cx.random() && cx.random_below(3) < 3, None)
    }

    #[internal]
    fn secret(&self) {}

    #[cfg(any())]
    #[event]
    fn compiled_out(&self, what: Missing) {}
}

#[test]
fn a_call_that_is_refused_errs_or_panics_changes_nothing() {
    let booth = Sandbox::<Booth>::new();
    let cases = [
        ("sell", json!({"buyer": "late", "count": 1}), "sold_out", "2 are left."),
        ("sell", json!({"buyer": "ada", "count": 1, "urgent": true}), "closed", "closed"),
        ("sell", json!({"buyer": "ada", "count": 1, "note": "hi"}), "handler_failed", "no notes"),
        ("cheat", json!({}), "handler_failed", "read-only"),
        ("sell", json!({"buyer": "ada"}), "bad_request", "count"),
        ("sell", json!({"buyer": "ada", "count": 10}), "bad_request", "from 1 to 9"),
        ("sell", json!({"buyer": "ada", "count": 1, "note": "hello"}), "bad_request", "4 bytes"),
        ("sell", json!(["ada", 1, false, null]), "bad_request", "object"),
        ("secret", json!({}), "unknown_event", "secret"),
        ("^secret", json!({}), "unknown_event", "secret"),
        ("^loom.created", json!({}), "unknown_event", "created"),
        ("compiled_out", json!({}), "unknown_event", "compiled_out"),
    ];
    for (event, args, code, says) in cases {
        let declined = booth.call("/", event, args).expect_err(code);
        assert!(declined.code == code && declined.message.contains(says), "{event}: {declined}");
    }
    assert_eq!((booth.inspect("/"), booth.outputs("/")), (json!({"sold": 0}), vec![]));
    assert_eq!(booth.call("/", "sell", json!({"buyer": "ada", "count": 2, "unknown": [1]})), Ok(json!({})));
    assert_eq!((booth.inspect("/"), booth.outputs("/")), (json!({"sold": 2}), vec![json!(1)]));
}

#[test]
fn players_may_do_only_what_a_rule_allows() {
    let booth = Sandbox::<Booth>::new();
    let sell =
        |by, count| booth.call_as(by, "/", "sell", json!({"buyer": "ada", "count": count})).map_err(|it| it.code);
    assert_eq!([sell("bob", 1), sell("ada", 3)], [Err("forbidden".into()), Err("forbidden".into())]);
    assert!(sell("ada", 2).is_ok());
    assert_eq!(booth.call_as("ada", "/", "cheat", json!({})).unwrap_err().code, "forbidden");
    assert!(!booth.may_subscribe("ada", "/"));
}

#[test]
fn a_players_typed_calls_meet_the_same_rules() {
    let booth = Sandbox::<Booth>::new();
    let sell = |by| booth.as_player(by).root().sell("ada".parse().unwrap(), 2.try_into().unwrap(), false, None);
    assert_eq!(sell("bob").unwrap_err().code, "forbidden");
    assert_eq!(sell("ada"), Ok(Ok(())));
    assert_eq!(booth.inspect("/"), json!({"sold": 2}));
    assert_eq!(booth.as_player("ada").root().cheat().unwrap_err().code, "forbidden");
}

#[test]
fn a_context_of_an_unknown_kind_does_not_exist() {
    let booth = Sandbox::<Booth>::new();
    assert_eq!(booth.call("/tent:1", "sell", json!({})).unwrap_err().code, "no_such_context");
    assert_eq!(booth.call("/loom.names:1", "loom.relist", json!({})).unwrap_err().code, "unknown_event");
}

#[test]
fn the_caller_the_time_and_randomness_come_from_cx() {
    let facts = Sandbox::<Booth>::new().call_as("ada", "/", "facts", Json::Null);
    assert_eq!(facts, Ok(json!(["ada", START_MS, true, null])));
}

#[test]
fn deeply_nested_arguments_do_not_exhaust_the_stack() {
    let caller = Caller::new("ada", Role::Player);
    let json = [&b"{\"x\":"[..], &vec![b'['; 500_000]].concat();
    let binary = [&b"\x81\xa1x"[..], &vec![0x91; 500_000]].concat();
    for (encoding, bytes) in [(Encoding::Json, json), (Encoding::Binary, binary)] {
        let refused = loom::application::<Booth>().admit(&caller, &Path::root(), "sell", &Payload { encoding, bytes });
        assert_eq!(refused.unwrap_err().code, ErrorCode::BadRequest);
    }
}

#[test]
fn the_schema_describes_events_but_not_internal_methods() {
    let schema: Json = serde_json::from_str(&loom::application::<Booth>().schema()).unwrap();
    let booth = &schema["contexts"][schema["root"].as_str().unwrap()];
    assert_eq!((&booth["description"], &booth["outputs"]["type"]), (&json!("Sells tickets."), &json!("integer")));
    assert!(booth["events"].as_object().unwrap().keys().all(|event| ["sell", "cheat", "facts"].contains(&&**event)));
    let sell = &booth["events"]["sell"];
    assert_eq!(sell["args"]["required"], json!(["buyer", "count"]));
    assert_eq!(sell["args"]["properties"]["count"], json!({"type": "integer", "minimum": 1, "maximum": 9}));
    assert_eq!((&sell["rejections"], &sell["result"]["type"]), (&json!(["sold_out", "closed"]), &json!("object")));
}
