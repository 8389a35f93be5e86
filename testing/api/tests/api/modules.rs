//! An application in several modules: contexts that call each other, and one context's methods in several blocks.

#![deny(dead_code)]

use std::time::Duration;

use loom::prelude::*;
use loom::testing::{Sandbox, json};

use crate::name;

#[loom::context]
struct World {
    /// Only `cx` uses these.
    guilds: Children<guilds::Guild>,
    heard: Recent<String, 9>,
}

#[loom::refusal]
enum Refusal {
    Closed,
}

#[loom::events(with = [shop, self::guilds])]
impl World {
    #[event]
    fn ring(&self, cx: &Cx<Self>) {
        cx.timer("bell").after(Duration::from_secs(1)).restock();
    }

    #[on_rejected]
    fn any_rejection(&self) {
        self.heard.push("any".into());
    }

    #[query]
    fn news(&self) -> Vec<String> {
        self.heard.entries().into_iter().map(|(_, news)| news).collect()
    }
}

mod shop {
    use loom::prelude::*;

    #[loom::task]
    pub(super) async fn charge(_task: &Task, coins: u32) -> Result<u32, Retry> {
        Ok(coins)
    }

    #[loom::events]
    impl super::World {
        #[event(allow = caller.is(&buyer))]
        fn buy(&self, cx: &Cx<Self>, buyer: Name) {
            self.heard.push(buyer.to_string());
            cx.start::<charge>(5);
        }

        #[on_finished(charge)]
        fn charged(&self, coins: u32) {
            self.heard.push(format!("paid {coins}"));
        }

        #[internal]
        fn restock(&self) {
            self.heard.push("restocked".into());
        }
    }
}

mod guilds {
    use loom::prelude::*;

    use super::{Refusal, World};

    #[loom::context(owner = World, unique)]
    pub(super) struct Guild {}

    #[loom::events]
    impl Guild {
        #[internal]
        fn sign(&self, cx: &Cx<Self>) -> (Name, Name) {
            (cx.address().to_name(), cx.unique_id())
        }

        #[internal]
        fn knock(&self) -> Result<(), Refusal> {
            Err(Refusal::Closed)
        }

        #[internal]
        fn shout(&self) -> Result<(), Refusal> {
            Err(Refusal::Closed)
        }
    }

    #[loom::events]
    impl crate::modules::World {
        #[event(home = guild)]
        fn found(cx: &Cx<Self>, guild: Address<Guild>) -> Vec<(Name, Name)> {
            let guild = cx.create_unique(&guild).unwrap();
            vec![guild.sign(), guild.sign()]
        }

        #[event]
        fn visit(&self, cx: &Cx, guild: Address<Guild>) {
            cx.send(&guild).knock();
            cx.send(&guild).shout();
        }

        #[on_rejected(Guild::knock)]
        fn unanswered(&self) {
            self.heard.push("knock".into());
        }
    }
}

#[test]
fn every_kind_of_method_is_reached_in_a_further_block() {
    let world = Sandbox::<World>::new();
    let code = |player, event, args| world.call_as(player, "/", event, args).unwrap_err().code;
    assert_eq!(code("bob", "buy", json!({"buyer": "ada"})), "forbidden");
    assert_eq!(code("ada", "buy", json!({"buyer": 7})), "bad_request");
    assert_eq!(world.call("/", "restock", json!({})).unwrap_err().code, "unknown_event");

    world.call_as("ada", "/", "buy", json!({"buyer": "ada"})).unwrap();
    world.tasks::<shop::charge>()[0].finish(5);
    world.root().ring();
    world.advance(Duration::from_secs(1));
    world.call("/", "found", json!({"guild": "/guild:a"})).unwrap();
    world.root().visit("/guild:a".parse().unwrap());
    assert_eq!(world.root().news(), ["ada", "paid 5", "restocked", "knock", "any"]);

    let schema: serde_json::Value = loom::application::<World>().schema().parse().unwrap();
    let events = schema["contexts"]["world"]["events"].as_object().unwrap();
    assert!(events.len() == 5 && events["buy"]["query"] == false && events["news"]["query"] == true);
}

#[test]
fn unique_ids_differ_within_an_event_and_sort_by_time_in_any_placement() {
    let ids = |world: Sandbox<World>| {
        let mut ids = Vec::new();
        for guild in ["c", "b", "a"] {
            let mut signed = world.root().found(format!("/guild:{guild}").parse().unwrap());
            signed.sort();
            assert!(signed.iter().all(|(signer, id)| *signer == name(guild) && id.len() == 32));
            ids.extend(signed.into_iter().map(|(_, id)| id));
            world.advance(Duration::from_millis(1));
        }
        ids
    };
    let apart = ids(Sandbox::new());
    assert!(apart.is_sorted_by(|a, b| a < b), "{apart:?}");
    assert_eq!(apart, ids(Sandbox::together()));
}
