//! No value nests so deeply that it overflows a stack or can't be read back, and no deep value is decoded for a rule.

use loom::prelude::*;
use loom::testing::{START_MS, Sandbox, Value as Json, json};
use loom::{Caller, Path, Role};
use loom_engine::Standalone;
use loom_protocol::{Encoding, ErrorCode, Outcome, Payload};

use crate::name;

const ENCODINGS: [Encoding; 2] = [Encoding::Json, Encoding::Binary];
const RAW_JSON: &str = "$serde_json::private::RawValue";

#[loom::data]
enum Filter {
    All,
    Not(Box<Filter>),
}

/// Decodes itself again without taking any input.
#[loom::data]
struct List(Option<Box<List>>);

/// Does the same inside serde's own buffer.
#[loom::data]
#[serde(tag = "is")]
enum Term {
    Bracket { list: List },
}

#[loom::context]
struct Wall {
    posts: Recent<Json, 4>,
    heap: Value<Json>,
    news: Outputs<Json>,
    tags: Map<String, u8>,
}

#[loom::events]
impl Wall {
    #[event(allow = caller.is(&who))]
    fn search(&self, who: Name, _filter: Filter) -> Name {
        who
    }

    #[event(allow = caller.is(format!("{from}")))]
    fn give(&self, to: Name, from: Name, _costly: Option<u8>) -> (Name, Name) {
        (from, to)
    }

    #[event(allow = true)]
    fn post(&self, value: Json) -> Vec<(u64, Json)> {
        self.posts.push(value);
        self.posts.entries()
    }

    #[event]
    fn heap_up(&self) {
        self.heap.update(|heap| *heap = Json::Array(vec![heap.take()]));
    }

    #[event]
    fn label(&self, key: String) {
        self.heap.set(Json::from_iter([(key, 1)]));
    }

    #[event]
    fn tag(&self, key: String, to: String) -> Json {
        match &*to {
            "insert" => drop(self.tags.insert(&key, 1)),
            "update" => self.tags.update(&key, |count| *count += 1),
            "emit" => self.news.emit(Json::from_iter([(key, "5")])),
            _ => return Json::from_iter([(key, "5")]),
        }
        Json::Null
    }

    #[event]
    fn heap(&self) -> Vec<Json> {
        vec![self.heap.get()]
    }

    #[event]
    fn make(&self, cx: &Cx<Self>, levels: usize, to: String) -> Json {
        match &*to {
            "emit" => self.news.emit(nested(levels)),
            "send" => cx.send(&cx.address()).ignore(nested(levels)),
            _ => return nested(levels),
        }
        Json::Null
    }

    #[internal]
    fn ignore(&self, _value: Json) {}
}

#[loom::context]
struct Trunk {
    twigs: Children<Twig>,
}

#[loom::context(owner = [Trunk, Self], kind = "t")]
struct Twig {
    twigs: Children<Self>,
}

#[loom::events]
impl Trunk {
    #[internal]
    fn grow(&self, more: u32) {
        self.twigs.get_or_create(&name("a")).grow(more + 1);
    }

    #[internal]
    fn graft(&self, cx: &Cx<Self>) {
        let parcel = self.twigs.get_or_create(&name("a")).cut(cx.address().child(&name("b")));
        assert!(self.twigs.get_or_create(&name("b")).take(parcel.unwrap()));
    }
}

#[loom::events]
impl Twig {
    #[internal]
    fn grow(&self, more: u32) {
        if more > 0 {
            self.twigs.get_or_create(&name("a")).grow(more - 1);
        }
    }

    #[internal]
    fn cut(&self, to: Address<Self>) -> Option<Parcel<Self>> {
        self.twigs.detach(&name("a"), &to)
    }

    #[internal]
    fn take(&self, parcel: Parcel<Self>) -> bool {
        self.twigs.attach(parcel).is_ok()
    }
}

fn with_a_lanes_stack(test: fn()) {
    std::thread::Builder::new().stack_size(64 << 20).spawn(test).unwrap().join().unwrap();
}

fn nested(levels: usize) -> Json {
    (0..levels).fold(json!(0), |inner, _| Json::Array(vec![inner]))
}

/// The result of a player's call, or the code of what it got instead.
fn call(player: &str, event: &str, args: Payload) -> Result<Json, String> {
    let mut world = Standalone::new(loom::application::<Wall>(), START_MS);
    match world.call(&Caller::new(player, Role::Player), &Path::root(), event, args) {
        Outcome::Ok(_, result) => Ok(result.to_json().unwrap()),
        Outcome::Rejected(_, rejection) => Err(rejection.code.into()),
        Outcome::Error(error) => Err(error.code.as_str().into()),
    }
}

fn call_in(encoding: Encoding, event: &str, args: &Json) -> Result<Json, String> {
    call("ada", event, Payload::from_value(encoding, args).unwrap())
}

#[test]
fn variants_count_as_levels() {
    let search = |player, nots: usize| {
        let json = format!(r#"{{"who":"ada","_filter":{}"All"{}}}"#, r#"{"Not":"#.repeat(nots), "}".repeat(nots));
        let binary = [&b"\x82\xa3who\xa3ada\xa7_filter"[..], &b"\x81\x01".repeat(nots), b"\x00"].concat();
        [(Encoding::Json, json.into_bytes()), (Encoding::Binary, binary)]
            .map(|(encoding, bytes)| call(player, "search", Payload { encoding, bytes }))
    };
    assert_eq!(search("ada", 127), [Ok(json!("ada")), Ok(json!("ada"))]);
    for (player, nots) in [("ada", 128), ("ada", 500_000), ("eve", 500_000)] {
        assert_eq!(search(player, nots), [Err("bad_request".into()), Err("bad_request".into())]);
    }
}

#[test]
fn recursion_that_takes_no_input_ends() {
    // No event may take these, but an internal method may, and its arguments have the same decoder.
    #[loom::data]
    struct Walk {
        list: Option<List>,
        term: Option<Term>,
    }

    with_a_lanes_stack(|| {
        for encoding in ENCODINGS {
            let decode = |args: Json| {
                let args = Payload::from_value(encoding, &args).unwrap();
                loom::generated::decode_arguments::<Walk>(&args).map(drop).map_err(|error| error.code)
            };
            assert_eq!(decode(json!({"list": 5})), Err(ErrorCode::BadRequest));
            assert_eq!(decode(json!({"term": {"is": "Bracket", "list": 5}})), Err(ErrorCode::BadRequest));
            assert_eq!(decode(json!({"list": null, "term": {"is": "Bracket", "list": null}})), Ok(()));
        }
    });
}

#[test]
fn a_parcel_of_the_deepest_tree_crosses_shards() {
    with_a_lanes_stack(|| {
        let tree = Sandbox::<Trunk>::new();
        // With the two above them, these make a path of 700 bytes.
        tree.root().grow(173);
        tree.root().graft();
        tree.at::<Twig>(&format!("/t:b{}", "/t:a".repeat(174))).grow(0);
    });
}

#[test]
fn a_rule_decodes_only_the_arguments_that_it_names() {
    for encoding in ENCODINGS {
        // Decoding the last would end in a `bad_request`.
        let args = json!({"to": "ada", "from": "bob", "_costly": [[1]]});
        assert_eq!(call_in(encoding, "give", &args), Err("forbidden".into()));
    }
}

#[test]
fn a_rule_sees_the_same_arguments_as_the_method_if_they_are_given_by_position() {
    let args = Payload { encoding: Encoding::Binary, bytes: b"\x82\x00\xa3eve\x01\xa3ada".into() };
    assert_eq!(call("eve", "give", args.clone()), Err("forbidden".into()));
    assert_eq!(call("ada", "give", args), Ok(json!(["ada", "eve"])));
}

#[test]
fn the_deepest_argument_can_be_stored_and_returned_inside_other_values() {
    for encoding in ENCODINGS {
        assert_eq!(call_in(encoding, "post", &json!({"value": nested(127)})), Ok(json!([[1, nested(127)]])));
        assert_eq!(call_in(encoding, "post", &json!({"value": nested(128)})), Err("bad_request".into()));
        let brackets = format!("\\\"{}", "[".repeat(200));
        assert_eq!(call_in(encoding, "post", &json!({"value": brackets})), Ok(json!([[1, brackets]])));
    }
}

#[test]
fn a_write_that_is_too_deep_fails_and_leaves_the_field_readable() {
    let wall = Sandbox::<Wall>::new();
    for _ in 0..256 {
        wall.root().heap_up();
    }
    let declined = wall.call("/", "heap_up", json!({})).unwrap_err();
    assert!(declined.code == "handler_failed" && declined.message.contains("STATE_DEPTH"), "{declined}");
    assert!(wall.call("/", "heap", json!({})).is_ok());
}

#[test]
fn results_outputs_and_follow_ups_have_one_limit() {
    let wall = Sandbox::<Wall>::new();
    for to in ["return", "emit", "send"] {
        assert!(wall.call("/", "make", json!({"levels": 600, "to": to})).is_ok());
        let declined = wall.call("/", "make", json!({"levels": 601, "to": to})).unwrap_err();
        assert!(declined.code == "handler_failed" && declined.message.contains("VALUE_DEPTH"), "{declined}");
    }
}

/// A client that reads a `serde_json::Value` would get the number 5 in place of the object.
#[test]
fn the_key_that_serde_json_reserves_is_never_shown_to_a_client() {
    let wall = Sandbox::<Wall>::new();
    for to in ["insert", "update", "emit", "return"] {
        assert!(wall.call("/", "tag", json!({"key": "colour", "to": to})).is_ok());
        assert_eq!(wall.call("/", "tag", json!({"key": RAW_JSON, "to": to})).unwrap_err().code, "handler_failed");
    }
}

/// `serde_json::Value` parses the string under this key if it comes first, as it does once the keys have been sorted.
#[test]
fn the_key_that_serde_json_reserves_is_neither_taken_nor_stored() {
    let hidden_depth = Json::from_iter([(RAW_JSON, nested(120).to_string())]);
    for encoding in ENCODINGS {
        assert_eq!(call_in(encoding, "post", &json!({"value": hidden_depth})), Err("bad_request".into()));
    }
    let escaped = br#"{"value":{"a":1,"\u0024serde_json::private::RawValue":5}}"#;
    let escaped = Payload { encoding: Encoding::Json, bytes: escaped.into() };
    assert_eq!(call("ada", "post", escaped), Err("bad_request".into()));

    let wall = Sandbox::<Wall>::new();
    assert_eq!(wall.call("/", "label", json!({"key": RAW_JSON})).unwrap_err().code, "handler_failed");
    assert!(wall.call("/", "heap", json!({})).is_ok());
}
