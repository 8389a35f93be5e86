//! A sandbox gives what a cluster's client would get.

use std::collections::BTreeMap;
use std::time::Duration;

use loom::prelude::*;
use loom::testing::{Sandbox, json};

#[loom::context]
struct Town {
    criers: Children<Crier>,
}

#[loom::context(owner = Town, findable = false)]
struct Crier {
    looks: Counter,
    news: Outputs<u32>,
}

#[loom::events]
impl Town {
    #[event]
    fn hire(&self, name: Name) {
        self.criers.create(&name);
    }

    #[event(home = crier, allow = true)]
    fn prompt(cx: &Cx<Self>, crier: Address<Crier>, is_later: bool) -> bool {
        if is_later {
            cx.send(&crier).cry(1);
        }
        cx.owned(&crier).is_some()
    }
}

#[loom::events]
impl Crier {
    #[query(allow = true)]
    fn look(&self) {
        self.looks.add(1);
    }

    #[event(read_only, allow = true)]
    fn peek(&self) {
        self.looks.add(1);
    }

    #[event]
    fn cry(&self, number: u32) -> BTreeMap<u32, f64> {
        self.news.emit(number);
        [(number, f64::INFINITY)].into()
    }
}

const ADA: &str = "/crier:ada";

fn towns() -> impl Iterator<Item = Sandbox<Town>> {
    [Sandbox::<Town>::new(), Sandbox::together()].into_iter().inspect(|town| {
        town.call("/", "hire", json!({"name": "ada"})).unwrap();
    })
}

#[test]
fn a_typed_call_that_may_only_read_can_not_write() {
    for town in towns() {
        let by_json = town.call_as("bob", ADA, "look", json!({})).unwrap_err().code;
        assert_eq!(town.as_player("bob").at::<Crier>(ADA).look().unwrap_err().code, by_json);
        assert_eq!(town.as_player("bob").at::<Crier>(ADA).peek().unwrap_err().code, by_json);
        assert_eq!(town.inspect(ADA)["looks"], 0);
    }
}

#[test]
fn no_output_is_too_old_to_be_seen() {
    for town in towns() {
        for number in 0..3 {
            town.at::<Crier>(ADA).cry(number);
            town.advance(Duration::from_secs(7200));
        }
        assert_eq!(town.outputs(ADA), [0, 1, 2]);
    }
}

#[test]
fn a_context_is_called_by_its_name_and_answers_in_a_clients_json() {
    for town in towns() {
        assert_eq!(town.call("crier:ada", "cry", json!({"number": 7})), Ok(json!({"7": "Infinity"})));
        assert_eq!(town.call("crier:bob", "cry", json!({"number": 7})).unwrap_err().code, "no_such_context");
        assert_eq!(town.call_as("eve", "crier:ada", "look", json!({})).unwrap_err().code, "forbidden");
    }
}

#[test]
fn a_typed_call_runs_at_its_home() {
    for town in towns() {
        let (bob, ada) = (town.as_player("bob"), || ADA.parse().unwrap());
        let by_json = town.call_as("bob", "/", "prompt", json!({"crier": ADA, "is_later": true})).unwrap_err();
        assert_eq!(bob.root().prompt(ada(), true), Err(by_json));
        assert_eq!(bob.root().prompt(ada(), false), Ok(true));
        assert!(town.root().prompt(ada(), false));
    }
}

#[test]
#[should_panic = "an event that names another home can't use its own context's state"]
fn so_does_the_testers() {
    towns().next().unwrap().root().prompt(ADA.parse().unwrap(), true);
}

#[test]
fn a_player_who_may_not_subscribe_gets_no_outputs() {
    for town in towns() {
        town.at::<Crier>(ADA).cry(1);
        assert_eq!((town.outputs(ADA).len(), town.outputs_as("bob", ADA).len()), (1, 0));
    }
}
