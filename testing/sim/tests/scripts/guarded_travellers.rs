//! A guard that is asked at another shard, since its context has changed owner.

use loom_protocol::{ClientMessage, NodeMessage, Outcome};
use serde_json::json;

use crate::belfry::{Belfry, NORTH, SOUTH};
use crate::rolling::{call, reply_on, send, three_nodes};
use crate::stage::{Verdict, committed, ms, path};

mod game {
    use loom::prelude::*;

    #[loom::context]
    pub(super) struct Town {
        towers: Children<Tower>,
    }

    #[loom::context(owner = Town)]
    struct Tower {
        bells: Children<Bell>,
    }

    #[loom::context(owner = Tower)]
    struct Bell {}

    #[loom::events]
    impl Town {
        #[event]
        fn build(&self, tower: Name) {
            self.towers.get_or_create(&tower).cast(tower.clone());
        }

        #[event]
        fn carry(&self, cx: &Cx<Self>, from: Name, to: Name) {
            if let Some(bell) = self.towers.get_or_create(&from).lower(&cx.address().child(&to)) {
                self.towers.get_or_create(&to).hang(bell);
            }
        }
    }

    #[loom::events]
    impl Tower {
        #[internal]
        fn cast(&self, bell: Name) {
            self.bells.create(&bell);
        }

        #[internal]
        fn lower(&self, to: &Address<Tower>) -> Option<Parcel<Bell>> {
            self.bells.detach(&loom::name!("north"), to)
        }

        #[internal]
        fn hang(&self, bell: Parcel<Bell>) {
            assert!(self.bells.attach(bell).is_ok());
        }
    }

    #[loom::events]
    impl Bell {
        #[event(guard = caller.subject().contains("ada"))]
        fn ring(&self) {}

        #[query(guard = caller.subject().contains("ada"))]
        fn look(&self) {}
    }
}

#[test]
fn a_stranger_is_always_forbidden_and_an_owner_never_while_a_context_goes_to_and_fro() -> Verdict {
    let mut stage = three_nodes::<Belfry<game::Town>>(1)?;
    stage.place(&path(NORTH), 1)?;
    stage.place(&path(SOUTH), 2)?;
    for round in 0..30 {
        let [from, to] = [round, round + 1].map(|step| ["north", "south", "east"][step % 3]);
        let carry = call(&stage, &format!("porter{round}"), ("/", "carry", json!({"from": from, "to": to})));
        stage.send_once(0, ClientMessage::Call(carry.clone()));
        stage.run_for(ms(round as u64 / 3))?;
        let asked = [("ada", "ring"), ("ada", "look"), ("eve", "ring"), ("eve", "look")].map(|(player, event)| {
            let client = format!("as-player.{player}.{event}{round}");
            let call = call(&stage, &client, ("/tower:north/bell:north", event, json!({})));
            (player, stage.send_once(0, ClientMessage::Call(call)))
        });
        for (player, connection) in asked {
            match (player, reply_on(&mut stage, connection)?) {
                ("ada", Outcome::Ok(..)) => {}
                ("ada", Outcome::Rejected(_, why)) if why.moved_to == Some(path("/tower:south/bell:north")) => {}
                ("eve", Outcome::Rejected(_, why)) if why.code == "forbidden" && why.moved_to.is_none() => {
                    let names_a_node =
                        |it: &NodeMessage| matches!(it, NodeMessage::Reply(reply) if reply.via.is_some());
                    assert!(!stage.received(connection).iter().any(names_a_node));
                }
                other => panic!("in round {round}: {other:?}"),
            }
        }
        assert!(committed(&send(&mut stage, 0, &carry)?));
    }
    Ok(())
}
