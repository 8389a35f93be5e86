//! A value is the same wherever it has been: in a field, a timer or a follow-up, or with another context.

use std::collections::BTreeMap;
use std::time::Duration;

use loom::prelude::*;
use loom::testing::{Sandbox, Value as Json, json};
use serde_json::value::RawValue;

use crate::name;

/// Values that plain MessagePack can't tell from `None`.
#[loom::data]
#[derive(Default)]
struct Hollow {
    unit: Option<()>,
    cleared: Option<Option<u8>>,
    null: Option<Json>,
}

fn hollow() -> Hollow {
    Hollow { unit: Some(()), cleared: Some(None), null: Some(Json::Null) }
}

#[loom::refusal]
enum Refusal {
    Because { reason: Option<Option<u8>> },
}

#[loom::data]
struct Wide {
    number: u128,
}

/// Serde can write this, but can't read it.
#[loom::data]
#[serde(tag = "is")]
enum Buffered {
    Holds { wide: Wide },
}

#[loom::data]
#[derive(Default)]
struct Flat {
    own: u8,
    #[serde(flatten)]
    rest: BTreeMap<String, u8>,
}

#[loom::context]
struct Shelf {
    boxes: Children<Carton>,
    cleared: Value<Option<Option<u8>>>,
    kept: Map<Name, Hollow>,
    latest: Recent<Hollow, 2>,
    buffered: Value<Option<Buffered>>,
    flat: Value<Flat>,
    raw: Value<Option<Box<RawValue>>>,
    news: Outputs<Hollow>,
}

#[loom::context(owner = Shelf, placement = Apart)]
struct Carton {}

#[loom::events]
impl Shelf {
    #[event]
    fn spread(&self, cx: &Cx<Self>) -> Hollow {
        self.cleared.set(Some(None));
        self.latest.push(hollow());
        self.keep(name("returned"), self.boxes.get_or_create(&name("a")).echo(hollow()));
        cx.send(&cx.address()).keep(name("sent"), hollow());
        cx.timer("later").after(Duration::from_secs(1)).keep(name("timed"), hollow());
        self.news.emit(hollow());
        hollow()
    }

    #[internal]
    fn keep(&self, name: Name, value: Hollow) {
        self.kept.insert(&name, value);
    }

    #[internal]
    fn gather(&self) -> (Option<Option<u8>>, Vec<Hollow>) {
        let kept = self.kept.entries().into_iter().map(|(_, value)| value);
        (self.cleared.get(), kept.chain(self.latest.entries().into_iter().map(|(_, value)| value)).collect())
    }

    #[internal]
    fn refuse(&self) -> Result<(), Refusal> {
        self.boxes.get_or_create(&name("a")).refuse()
    }

    #[event]
    fn store_wide(&self) {
        self.buffered.set(Some(Buffered::Holds { wide: Wide { number: 1 } }));
    }

    #[event]
    fn store_flat(&self, key: String) {
        self.flat.update(|flat| flat.rest.insert(key, 1));
    }

    /// Has `store_flat` run later, or sends or sets a timer with the value that it would store.
    #[event]
    fn relay_flat(&self, cx: &Cx<Self>, key: String, how: String) {
        let flat = Flat { own: 0, rest: [(key.clone(), 1)].into() };
        match &*how {
            "send_key" => cx.send(&cx.address()).store_flat(key),
            "send" => cx.send(&cx.address()).replace_flat(flat),
            _ => cx.timer("later").after(Duration::from_secs(1)).replace_flat(flat),
        }
    }

    #[internal]
    fn replace_flat(&self, flat: Flat) {
        self.flat.set(flat);
    }

    #[event]
    fn pass_wide(&self) {
        self.boxes.get_or_create(&name("a")).take_wide(&[Buffered::Holds { wide: Wide { number: 1 } }]);
    }

    #[event]
    fn fetch_flat(&self, key: String) -> usize {
        self.boxes.get_or_create(&name("a")).make_flat(key).rest.len()
    }

    #[event]
    fn swap_raw(&self, text: String) -> Option<String> {
        let former = self.raw.get();
        self.raw.set(RawValue::from_string(text).ok());
        former.map(|raw| raw.get().to_owned())
    }
}

#[loom::events]
impl Carton {
    #[internal]
    fn echo(&self, value: Hollow) -> Hollow {
        value
    }

    #[internal]
    fn refuse(&self) -> Result<(), Refusal> {
        Err(Refusal::Because { reason: Some(None) })
    }

    #[internal]
    fn take_wide(&self, _values: &[Buffered]) {}

    #[internal]
    fn make_flat(&self, key: String) -> Flat {
        Flat { own: 0, rest: [(key, 1)].into() }
    }
}

#[test]
fn some_nothing_stays_some_everywhere_and_is_null_to_clients() {
    let shelf = Sandbox::<Shelf>::new();
    let nulls = json!({"unit": null, "cleared": null, "null": null});
    assert_eq!(shelf.call("/", "spread", json!({})), Ok(nulls.clone()));
    assert_eq!(shelf.outputs("/"), [nulls]);
    shelf.advance(Duration::from_secs(2));
    assert_eq!(shelf.root().gather(), (Some(None), vec![hollow(); 4]));
    assert_eq!(shelf.root().refuse(), Err(Refusal::Because { reason: Some(None) }));
}

#[test]
fn what_serde_could_not_read_back_is_not_stored() {
    let shelf = Sandbox::<Shelf>::new();
    for (event, args) in [("store_wide", json!({})), ("store_flat", json!({"key": "own"}))] {
        let declined = shelf.call("/", event, args).unwrap_err();
        assert!(declined.code == "handler_failed" && declined.message.contains("not stored"), "{declined}");
    }
    assert!(shelf.call("/", "store_flat", json!({"key": "other"})).is_ok());
    let fields = shelf.inspect("/");
    assert_eq!((&fields["buffered"], &fields["flat"]), (&Json::Null, &json!({"own": 0, "other": 1})));
}

#[test]
fn a_follow_up_that_would_store_such_a_value_is_rejected_and_stops_no_other() {
    let shelf = Sandbox::<Shelf>::new();
    for key in ["own", "other"] {
        shelf.root().relay_flat(key.into(), "send_key".into());
    }
    shelf.advance(Duration::from_secs(1));
    assert_eq!(shelf.inspect("/")["flat"], json!({"own": 0, "other": 1}));
    assert_eq!(shelf.dead_letters().len(), 1);
}

/// Its receiver would take it for one from another build, and it would wait for ever, with all that are behind it.
#[test]
fn no_follow_up_or_timer_is_made_that_its_own_build_could_not_read() {
    for how in ["send", "timer"] {
        let shelf = Sandbox::<Shelf>::new();
        let declined = shelf.call("/", "relay_flat", json!({"key": "own", "how": how})).unwrap_err();
        assert!(declined.code == "handler_failed" && declined.message.contains("read back"), "{declined}");
        shelf.root().relay_flat("other".into(), how.into());
        shelf.advance(Duration::from_secs(2));
        assert_eq!(shelf.inspect("/")["flat"], json!({"own": 0, "other": 1}));
    }
}

#[test]
fn a_value_that_could_not_cross_shards_fails_the_event_in_the_same_way_on_one() {
    let (together, apart) = (Sandbox::<Shelf>::together(), Sandbox::<Shelf>::new());
    for (event, args) in [("pass_wide", json!({})), ("fetch_flat", json!({"key": "own"}))] {
        let outcome = together.call("/", event, args.clone());
        assert_eq!(outcome, apart.call("/", event, args));
        assert_eq!(outcome.unwrap_err().code, "handler_failed");
    }
    for shelf in [together, apart] {
        assert_eq!(shelf.call("/", "fetch_flat", json!({"key": "other"})), Ok(json!(1)));
    }
}

#[test]
fn raw_json_is_read_back() {
    let shelf = Sandbox::<Shelf>::new();
    assert_eq!(shelf.root().swap_raw("[1, 2]".into()), None);
    assert_eq!(shelf.root().swap_raw("3".into()), Some("[1, 2]".into()));
}
