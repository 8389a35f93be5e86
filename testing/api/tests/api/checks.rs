//! `#[loom::data(check = ..)]` guards the arguments of clients, and nothing else.

use std::collections::BTreeMap;
use std::time::Duration;

use loom::prelude::*;
use loom::testing::{Sandbox, json};

use crate::name;

#[loom::data(check = Even::is_even)]
#[derive(Default, Eq, PartialOrd, Ord)]
struct Even(u8);

impl Even {
    fn is_even(&self) -> bool {
        self.0.is_multiple_of(2)
    }
}

#[loom::data(check = is_in_order)]
struct Span {
    from: Even,
    to: Even,
}

fn is_in_order(span: &Span) -> Result<(), String> {
    if span.from <= span.to { Ok(()) } else { Err(format!("{} is after {}", span.from.0, span.to.0)) }
}

#[loom::data]
#[serde(tag = "is")]
enum Plan {
    Spans { all: BTreeMap<String, Vec<(u8, Option<Span>)>> },
}

#[loom::context]
struct Shop {
    last: Value<Even>,
    tills: Children<Till>,
    kept: Outputs<u8>,
}

#[loom::context(owner = Shop, placement = Apart)]
struct Till {}

#[loom::events]
impl Shop {
    #[event(allow = true)]
    fn keep(&self, number: &Even) {
        self.last.set(number.clone());
        self.kept.emit(self.last.get().0);
    }

    #[event]
    fn plan(&self, #[args] _plan: Plan) {}

    #[event]
    fn spread_an_odd_one(&self, cx: &Cx<Self>) {
        self.keep(&self.tills.get_or_create(&name("a")).echo(Even(1)));
        cx.send(&cx.address()).keep(&Even(3));
        cx.timer("later").after(Duration::from_secs(1)).keep(&Even(5));
    }
}

#[loom::events]
impl Till {
    #[event]
    fn echo(&self, number: Even) -> Even {
        number
    }
}

#[test]
fn a_clients_value_that_fails_its_check_is_a_bad_request_however_deep_it_is() {
    let shop = Sandbox::<Shop>::new();
    let declined = shop.call("/", "keep", json!({"number": 1})).unwrap_err();
    assert_eq!((&*declined.code, &*declined.message), ("bad_request", "bad arguments: not a valid `Even`"));
    assert_eq!(shop.as_player("ada").root().keep(&Even(1)).unwrap_err().code, "bad_request");
    assert_eq!(shop.call("/till:none", "echo", json!({"number": 1})).unwrap_err().code, "bad_request");
    shop.call("/", "keep", json!({"number": 2})).unwrap();
    assert_eq!(shop.outputs("/"), [2]);

    let plan = |from, to| {
        let args = json!({"is": "Spans", "all": {"a": [[0, null], [1, {"from": from, "to": to}]]}});
        shop.call("/", "plan", args).map_err(|declined| declined.message)
    };
    assert_eq!(plan(2, 4), Ok(json!({})));
    assert_eq!(plan(4, 2).unwrap_err(), "bad arguments: not a valid `Span`: 4 is after 2");
    assert_eq!(plan(5, 2).unwrap_err(), "bad arguments: not a valid `Even`");
}

#[test]
fn what_contexts_store_and_send_is_not_checked() {
    for shop in [Sandbox::<Shop>::together(), Sandbox::new()] {
        shop.root().spread_an_odd_one();
        shop.advance(Duration::from_secs(1));
        assert_eq!(shop.outputs("/"), [1, 3, 5]);
    }
}
