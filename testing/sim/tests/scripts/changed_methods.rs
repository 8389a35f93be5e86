//! An owner calls a child whose build has other arguments, another result, or no such method. The event waits for the rollout.

use loom_protocol::Outcome;
use serde_json::json;

use crate::belfry::{Belfry, NORTH};
use crate::rolling::{call, result, roll, send, three_nodes};
use crate::stage::{Verdict, path};

macro_rules! build {
    ($name:ident, |$tower:ident| { $($event:ident: $body:expr,)* } $($methods:tt)*) => {
        mod $name {
            use loom::prelude::*;

            #[loom::context]
            pub(super) struct Town {
                towers: Children<Tower>,
            }

            #[loom::context(owner = Town)]
            struct Tower {}

            #[loom::events]
            impl Town {
                #[event]
                fn build(&self, tower: Name) {
                    self.towers.create(&tower);
                }

                $(#[event]
                fn $event(&self) -> u32 {
                    let $tower = self.towers.get("north").unwrap();
                    $body
                })*
            }

            #[loom::events]
            impl Tower {
                $($methods)*
            }
        }
    };
}

build!(old, |tower| { reward: tower.credit(5, 0), weigh: tower.weight(), ring: tower.weight(), }
    #[internal] fn credit(&self, coins: u32, bonus: u32) -> u32 { coins + bonus }
    #[internal] fn weight(&self) -> u32 { 5 }
);

build!(new, |tower| { reward: tower.credit(5), weigh: tower.weight().0, ring: tower.bells(), }
    #[internal] fn credit(&self, coins: u32) -> u32 { coins }
    #[internal] fn weight(&self) -> (u32, bool) { (5, true) }
    #[internal] fn bells(&self) -> u32 { 5 }
);

#[test]
fn an_event_waits_for_a_child_whose_build_cannot_take_its_call() -> Verdict {
    let mut stage = three_nodes::<Belfry<old::Town>>(1)?;
    roll::<new::Town>(&mut stage, &[0])?;
    stage.place(&path(NORTH), 1)?;
    let calls = ["reward", "weigh", "ring"].map(|event| call(&stage, event, ("/", event, json!({}))));
    for call in &calls {
        let outcome = send(&mut stage, 0, call)?;
        assert!(matches!(&outcome, Outcome::Error(error) if error.code.is_retryable()), "{outcome:?}");
    }
    roll::<new::Town>(&mut stage, &[1, 2])?;
    for call in &calls {
        assert_eq!(result(&send(&mut stage, 0, call)?), 5);
    }
    Ok(())
}
