//! While builds differ, a feed keeps as much as any of them would.

use serde_json::json;

use crate::belfry::Belfry;
use crate::rolling::{call, result, roll, send, three_nodes};
use crate::stage::{Verdict, ms, path};

macro_rules! build {
    ($name:ident, $seconds:literal) => {
        mod $name {
            use loom::prelude::*;

            #[loom::data]
            struct Built(Name);

            impl loom::Fact for Built {
                const FEED: &str = "built";
                const KEEP: std::time::Duration = std::time::Duration::from_secs($seconds);
            }

            #[loom::context]
            pub(super) struct Town {
                built: Feed<Built>,
            }

            #[loom::events]
            impl Town {
                #[event]
                fn build(&self, tower: Name) {
                    self.built.push(Built(tower));
                }
            }
        }
    };
}

build!(brief, 20);
build!(lasting, 3600);

#[test]
fn an_old_node_keeps_records_for_as_long_as_a_new_one_would() -> Verdict {
    const FEED: &str = "/loom.feed:built";
    let mut stage = three_nodes::<Belfry<brief::Town>>(1)?;
    stage.place(&path(FEED), 1)?;
    roll::<lasting::Town>(&mut stage, &[0])?;
    stage.run_for(ms(20_000))?;
    let read = call(&stage, "warehouse", (FEED, "loom.feed.read", json!({"consumer": "warehouse"})));
    let batch = result(&send(&mut stage, 0, &read)?);
    assert_eq!((&batch["missed"], &batch["records"][0]["data"]), (&json!(0), &json!("north")));
    Ok(())
}
