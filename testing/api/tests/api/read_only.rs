//! A read-only method fails if it writes, whoever has called it, and its caller may write before and after.

use std::time::Duration;

use loom::prelude::*;
use loom::testing::{Sandbox, json};

use crate::name;

#[loom::data]
#[derive(Copy)]
enum Mistake {
    None,
    Own,
    AtChild,
    Emits,
}

#[loom::context]
struct Town {
    shops: Children<Shop>,
    rounds: Counter,
}

#[loom::context(owner = Town)]
struct Shop {
    shelves: Children<Shelf>,
    looks: Counter,
    cries: Outputs<()>,
}

#[loom::context(owner = Shop)]
struct Shelf {
    dust: Counter,
}

#[loom::events]
impl Town {
    #[event]
    fn found(&self) {
        for shop in ["a", "b", "c"] {
            self.shops.get_or_create(&name(shop)).furnish();
        }
    }

    #[event]
    fn by_owner(&self, mistake: Mistake) -> Vec<i64> {
        self.rounds.add(1);
        let dust = self.shops.at_once(|shop| {
            shop.furnish();
            shop.glance(mistake);
            let dust = shop.look(mistake);
            shop.furnish();
            dust
        });
        self.rounds.add(1);
        dust
    }
}

#[loom::events]
impl Shop {
    #[internal]
    fn furnish(&self) {
        self.shelves.get_or_create(&name("top")).gather();
    }

    #[query]
    fn look(&self, mistake: Mistake) -> i64 {
        self.err(mistake);
        self.shelves.at_once(|shelf| shelf.dust()).into_iter().sum()
    }

    #[event(read_only)]
    fn glance(&self, mistake: Mistake) {
        self.err(mistake);
    }

    #[event]
    fn by_itself(&self, mistake: Mistake, glances: bool) {
        self.furnish();
        if glances {
            self.glance(mistake)
        } else {
            assert_eq!(self.look(mistake), 2)
        }
        self.furnish();
    }

    /// Each look is suspended if the shelf is elsewhere, and the next item then runs.
    #[event]
    fn in_turns(&self, cx: &Cx) {
        cx.at_once(0..3, |_| {
            self.looks.add(1);
            self.look(Mistake::None)
        });
    }

    #[event]
    fn by_timer(&self, cx: &Cx<Self>, mistake: Mistake) {
        cx.timer("look").after(Duration::from_secs(1)).look(mistake);
    }

    fn err(&self, mistake: Mistake) {
        match mistake {
            Mistake::None => {}
            Mistake::Own => self.looks.add(1),
            Mistake::AtChild => drop(self.shelves.at_once(|shelf| shelf.gather())),
            Mistake::Emits => self.cries.emit(()),
        }
    }
}

#[loom::events]
impl Shelf {
    #[internal]
    fn gather(&self) {
        self.dust.add(1);
    }

    #[internal]
    fn dust(&self) -> i64 {
        self.dust.get()
    }
}

const SHOP: &str = "/shop:a";
const MISTAKES: [Mistake; 3] = [Mistake::Own, Mistake::AtChild, Mistake::Emits];

fn towns() -> [Sandbox<Town>; 2] {
    [Sandbox::<Town>::new(), Sandbox::together()].map(|town| {
        town.root().found();
        town
    })
}

fn traces(town: &Sandbox<Town>) -> serde_json::Value {
    json!([town.inspect(SHOP)["looks"], town.inspect("/shop:a/shelf:top")["dust"], town.outputs(SHOP).len()])
}

#[test]
fn it_can_not_write_for_its_owner_or_its_own_context() {
    for (town, mistake) in towns().iter().flat_map(|town| MISTAKES.map(|mistake| (town, mistake))) {
        for (to, event, args) in [
            ("/", "by_owner", json!({"mistake": mistake})),
            (SHOP, "by_itself", json!({"mistake": mistake, "glances": true})),
            (SHOP, "by_itself", json!({"mistake": mistake, "glances": false})),
        ] {
            let failure = town.call(to, event, args).unwrap_err();
            assert!(failure.code == "handler_failed" && failure.message.contains("read-only"), "{event}: {failure}");
        }
        assert_eq!(traces(town), json!([0, 1, 0]));
    }
}

#[test]
fn nor_for_a_timer() {
    for mistake in MISTAKES {
        for town in towns() {
            town.at::<Shop>(SHOP).by_timer(mistake);
            town.advance(Duration::from_secs(1));
            assert_eq!((traces(&town), town.dead_letters().len()), (json!([0, 1, 0]), 1), "{mistake:?}");
        }
    }
}

#[test]
fn its_caller_may_write_before_and_after() {
    for town in towns() {
        town.at::<Shop>(SHOP).by_itself(Mistake::None, false);
        town.at::<Shop>(SHOP).by_timer(Mistake::None);
        town.advance(Duration::from_secs(1));
        assert_eq!(town.root().by_owner(Mistake::None), [4, 2, 2]);
        assert_eq!((traces(&town), town.inspect("/")["rounds"].clone()), (json!([0, 5, 0]), json!(2)));
        assert!(town.dead_letters().is_empty());
        town.at::<Shop>(SHOP).in_turns();
        assert_eq!(traces(&town), json!([3, 5, 0]));
    }
}

mod later {
    use loom::prelude::*;

    #[loom::context]
    pub(super) struct Town {
        shops: Children<Shop>,
        rounds: Counter,
    }

    #[loom::context(owner = Town, version = 2)]
    struct Shop {
        looks: Counter,
    }

    #[loom::events]
    impl Town {
        #[event]
        fn count(&self) -> Vec<i64> {
            self.rounds.add(1);
            self.look()
        }

        #[query]
        fn look(&self) -> Vec<i64> {
            self.shops.at_once(|shop| shop.looks())
        }
    }

    #[loom::events]
    impl Shop {
        #[upgrade]
        fn upgrade(&self, _from: u32) {
            self.looks.add(self.looks() + 1);
            self.looks.add(self.looks() + 1);
        }

        #[query]
        fn looks(&self) -> i64 {
            self.looks.get()
        }
    }
}

#[test]
fn an_upgrade_that_it_meets_may_write() {
    for town in towns() {
        let town = town.force_upgrade::<later::Town>();
        assert_eq!(town.root().count(), [3, 3, 3]);
        assert_eq!(town.inspect_stored(SHOP), json!({"looks": 3, "$version": 2}));
        assert_eq!(town.inspect("/")["rounds"], 1);
    }
}
