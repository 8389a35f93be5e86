//! Rules that see state, the fields of a refusal, and contexts that have themselves deleted.

use loom::prelude::*;
use loom::testing::{Sandbox, json};

use crate::name;

#[loom::refusal]
enum Refusal {
    /// The hero has {gold} gold.
    TooPoor {
        gold: u64,
        #[visible]
        r#for: Vec<String>,
    },
    Asleep,
}

#[loom::context]
struct Town {
    heroes: Children<Hero>,
    returned: Outputs<String>,
}

#[loom::context(owner = Town, unique)]
struct Hero {
    account: Value<Option<Name>>,
    gold: Value<u64>,
}

#[loom::events]
impl Town {
    #[event(allow = true)]
    fn create(&self, cx: &Cx<Self>, hero: Name) -> bool {
        cx.create_unique(&cx.address().child::<Hero>(&hero)).map(|hero| hero.belong(cx.caller_name())).is_some()
    }

    #[event(allow = true)]
    fn reward(&self, cx: &Cx<Self>, hero: Name) -> Option<u64> {
        Some(cx.named::<Hero>(&hero)?.earn(1))
    }

    #[event]
    fn bill(&self, cx: &Cx, hero: Name) {
        cx.send_named::<Hero>(&hero).buy(1);
    }

    #[on_rejected]
    fn note(&self, undelivered: &Undelivered) {
        self.returned.emit(json!(undelivered.rejection().fields).to_string());
    }
}

#[loom::events]
impl Hero {
    #[internal]
    fn belong(&self, account: Name) {
        self.account.set(Some(account));
    }

    #[event(guard = gold < 10 && self.account.get().is_some_and(|account| caller.is(account)))]
    fn earn(&self, gold: u64) -> u64 {
        self.gold.set(self.gold.get() + gold);
        self.gold.get()
    }

    #[event]
    fn buy(&self, bytes: usize) -> Result<(), Refusal> {
        Err(if bytes == 0 { Refusal::Asleep } else { Refusal::TooPoor { gold: 0, r#for: vec!["x".repeat(bytes)] } })
    }

    #[event]
    fn retire(&self, cx: &Cx<Self>, then_earns: u64) {
        cx.delete_self_if().has_less_than(5);
        cx.delete_self_if().has_less_than(5);
        self.gold.set(then_earns);
    }

    #[event]
    fn blunder(&self, cx: &Cx<Self>) {
        cx.delete_self_if().earn(1);
    }

    #[internal]
    fn has_less_than(&self, gold: u64) -> bool {
        self.gold.get() < gold
    }
}

const HERO: &str = "/hero:red";

fn towns() -> [Sandbox<Town>; 2] {
    let towns = [Sandbox::<Town>::new(), Sandbox::together()];
    towns.iter().for_each(|town| assert_eq!(town.as_player("ada").root().create(name("red")), Ok(true)));
    towns
}

#[test]
fn a_guard_holds_for_players_own_calls_and_for_no_others() {
    for town in towns() {
        let earn = |player, gold| town.call_as(player, HERO, "earn", json!({"gold": gold})).map_err(|why| why.code);
        assert_eq!(
            [earn("ada", 2), earn("ada", 10), earn("eve", 2)],
            [Ok(json!(2)), Err("forbidden".into()), Err("forbidden".into())]
        );
        assert_eq!(town.as_player("eve").at::<Hero>(HERO).earn(2).unwrap_err().code, "forbidden");
        assert_eq!(town.call(HERO, "earn", json!({"gold": 20})), Ok(json!(22)));
        assert_eq!(town.as_player("eve").root().reward(name("red")), Ok(Some(23)));
    }
}

#[test]
fn a_refusals_fields_reach_clients_and_senders() {
    for town in towns() {
        let fields = |bytes| *town.call(HERO, "buy", json!({"bytes": bytes})).unwrap_err().fields;
        assert_eq!(
            [fields(1), fields(0), fields(1 << 16)],
            [json!({"gold": 0, "for": ["x"]}), json!(null), json!(null)]
        );
        town.root().bill(name("red"));
        assert_eq!(town.outputs("/"), [fields(1).to_string()]);
    }
}

#[test]
fn a_context_is_deleted_only_if_its_condition_still_holds() {
    for town in towns() {
        assert!(town.call(HERO, "blunder", json!({})).unwrap_err().message.contains("returns a `bool`"));
        town.at::<Hero>(HERO).retire(5);
        assert_eq!(town.root().reward(name("red")), Some(6));
        town.at::<Hero>(HERO).retire(4);
        assert_eq!((town.root().reward(name("red")), town.dead_letters()), (None, vec![]));
        assert!(town.root().create(name("red")), "its unique name is free again");
    }
}
