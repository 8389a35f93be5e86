//! A value is the same wherever it has been: in a field, a timer or a follow-up, or with another context.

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

#[loom::context]
struct Shelf {
    boxes: Children<Carton>,
    cleared: Value<Option<Option<u8>>>,
    kept: Map<Name, Hollow>,
    latest: Recent<Hollow, 2>,
    raw: Value<Option<Box<RawValue>>>,
}

#[loom::context(owner = Shelf, placement = Apart)]
struct Carton {}

#[loom::events]
impl Shelf {
    #[event]
    fn spread(&self, cx: &Cx<Self>) {
        self.cleared.set(Some(None));
        self.latest.push(hollow());
        self.keep(name("returned"), self.boxes.get_or_create(&name("a")).echo(hollow()));
        cx.send(&cx.address()).keep(name("sent"), hollow());
        cx.timer("later").after(Duration::from_secs(1)).keep(name("timed"), hollow());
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
}

#[test]
fn some_nothing_stays_some_everywhere() {
    let shelf = Sandbox::<Shelf>::new();
    assert_eq!(shelf.call("/", "spread", json!({})), Ok(json!({})));
    shelf.advance(Duration::from_secs(2));
    assert_eq!(shelf.root().gather(), (Some(None), vec![hollow(); 4]));
    assert_eq!(shelf.root().refuse(), Err(Refusal::Because { reason: Some(None) }));
}

#[test]
fn raw_json_is_read_back() {
    let shelf = Sandbox::<Shelf>::new();
    assert_eq!(shelf.root().swap_raw("[1, 2]".into()), None);
    assert_eq!(shelf.root().swap_raw("3".into()), Some("[1, 2]".into()));
}
