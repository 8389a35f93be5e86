//! A marked method behaves alike however it is called, by its own context too.

use std::time::Duration;

use loom::prelude::*;
use loom::testing::{Sandbox, json};

use crate::name;

#[loom::refusal]
enum Refusal {
    TooPoor,
}

type Served = Result<u32, Refusal>;

#[loom::context]
struct Town {
    #[cfg(any())]
    absent: Counter,
    taverns: Children<Tavern>,
}

#[loom::context(owner = Town)]
struct Tavern {
    till: Counter,
    guests: Children<Guest>,
    served: Outputs<Name>,
    knocks: Counter,
}

#[loom::context(owner = Tavern)]
struct Guest {
    coins: Value<u32>,
}

#[loom::events]
impl Town {
    #[event]
    fn found(&self) {
        self.taverns.get_or_create(&name("inn")).open();
    }

    #[event(home = tavern)]
    fn treat(cx: &Cx<Self>, tavern: Address<Tavern>, guests: Vec<Name>) -> Vec<bool> {
        guests.into_iter().map(|guest| Self::treat_one(cx, tavern.clone(), guest).is_ok()).collect()
    }

    #[event(home = tavern)]
    fn treat_one(cx: &Cx<Self>, tavern: Address<Tavern>, guest: Name) -> Served {
        let tavern = cx.owned(&tavern).unwrap();
        tavern.knock();
        tavern.order(&guest, 7)
    }
}

#[loom::events(with = [cellar])]
impl Tavern {
    #[internal]
    fn open(&self) {
        self.guests.get_or_create(&name("ada")).fill(10);
        self.guests.get_or_create(&name("bob")).fill(1);
    }

    #[event]
    fn round(&self, cx: &Cx<Self>, by: String) -> Vec<bool> {
        let serve = |guest: Name| match &*by {
            "internal" => self.order(cx, &guest, 7),
            "event" => self.order_as_event(guest),
            "further" => self.order_below(guest),
            _ => self.charge(&guest, 7),
        };
        ["bob", "ada"].map(name).map(serve).iter().map(Result::is_ok).collect()
    }

    #[internal]
    fn order(&self, cx: &Cx<Self>, guest: &Name, mut price: u32) -> Served {
        cx.send(&cx.address()).knock();
        cx.timer(guest).after(Duration::from_secs(1)).knock();
        price = price.min(100);
        self.charge(guest, price)
    }

    #[event]
    fn order_as_event(&self, guest: Name) -> Result<u32, Refusal> {
        self.charge(&guest, 7)
    }

    #[internal]
    fn knock(&self) {
        self.knocks.add(1);
    }

    fn charge(&self, guest: &Name, price: u32) -> Served {
        self.till.add(price.into());
        self.served.emit(guest.clone());
        let guest = self.guests.get(guest).unwrap();
        guest.fill(1);
        guest.pay(price)
    }
}

mod cellar {
    use super::{Cx, Name, Served};

    #[loom::events]
    impl super::Tavern {
        #[internal]
        pub(super) fn order_below(&self, guest: Name) -> Served {
            self.charge(&guest, 7)
        }

        #[internal]
        fn refuse(&self, _: &Cx) -> Served {
            Err(super::Refusal::TooPoor)
        }
    }
}

#[loom::events]
impl Guest {
    #[internal]
    fn fill(&self, coins: u32) {
        self.coins.set(self.coins.get() + coins);
    }

    #[internal]
    fn pay(&self, price: u32) -> Served {
        self.coins.set(self.coins.get().checked_sub(price).ok_or(Refusal::TooPoor)?);
        Ok(self.coins.get())
    }
}

const INN: &str = "/tavern:inn";

fn towns() -> [Sandbox<Town>; 2] {
    [Sandbox::<Town>::new(), Sandbox::together()].map(|town| {
        town.root().found();
        town
    })
}

/// The till, the knocks, Bob's coins and the outputs.
fn traces(town: &Sandbox<Town>) -> serde_json::Value {
    town.advance(Duration::from_secs(2));
    let (inn, bob) = (town.inspect(INN), town.inspect("/tavern:inn/guest:bob"));
    json!([inn["till"], inn["knocks"], bob["coins"], town.outputs(INN)])
}

#[test]
fn a_marked_method_that_its_own_context_calls_is_undone_by_its_error() {
    for (by, knocks) in [("internal", 2), ("event", 0), ("further", 0)] {
        for town in towns() {
            assert_eq!(town.at::<Tavern>(INN).round(by.into()), [false, true]);
            assert_eq!(traces(&town), json!([7, knocks, 1, ["ada"]]), "{by}");
        }
    }
}

#[test]
fn so_is_one_with_a_home() {
    for town in towns() {
        let served = town.call("/", "treat", json!({"tavern": INN, "guests": ["bob", "ada"]}));
        assert_eq!(served, Ok(json!([false, true])));
        assert_eq!(traces(&town), json!([7, 3, 1, ["ada"]]));
    }
}

#[test]
fn a_method_without_a_mark_is_plain_rust() {
    for town in towns() {
        assert_eq!(town.at::<Tavern>(INN).round("helper".into()), [false, true]);
        assert_eq!(traces(&town), json!([14, 0, 2, ["bob", "ada"]]));
    }
}

#[loom::context]
struct Bell;

#[loom::events]
impl Bell {
    #[event]
    fn ring(&self, cx: &Cx<Self>) -> bool {
        self.wind(cx).is_err() && self.refuse().is_err() && !cx.timer("ring").cancel()
    }

    #[internal]
    fn wind(&self, cx: &Cx<Self>) -> Served {
        cx.timer("ring").after(Duration::from_secs(1)).ring();
        self.refuse()
    }

    #[internal]
    const fn refuse(&self) -> Served {
        Err(Refusal::TooPoor)
    }
}

#[test]
fn a_context_without_fields_is_undone_too() {
    assert!(Sandbox::<Bell>::new().root().ring());
}
