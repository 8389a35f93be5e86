//! A member that carries gold goes through old nodes, by every way in and every way out.
//!
//! Each sack is made with a hundred times as much gold as coins, so a copy that has lost its gold shows wherever it turns up.

use loom::Root;
use loom_protocol::{Call, ClientMessage, NodeMessage, Outcome};
use loom_sim::{Simulation, Violation};
use loom_units::Random;
use serde_json::{Value, json};

use crate::belfry::{Belfry, NORTH, SOUTH};
use crate::rolling::{call, restart, result, roll, send, three_nodes};
use crate::stage::{Verdict, committed, ms, path};

macro_rules! build {
    ($name:ident, has_gold: $has_gold:meta, version: $version:literal, $($upgrade:tt)*) => {
        mod $name {
            use loom::Raw;
            use loom::prelude::*;

            #[loom::data]
            #[derive(Default)]
            struct Sack {
                coins: u32,
                #[cfg($has_gold)]
                #[serde(default)]
                gold: u32,
            }

            impl loom::Row for Sack {
                type Key = u32;
                const TABLE: &str = "table";
            }

            impl loom::Fact for Sack {
                const FEED: &str = "sacks";
            }

            /// No field and no argument has this type.
            #[loom::data]
            struct Bundle {
                sacks: u32,
                #[cfg($has_gold)]
                #[serde(default)]
                bars: u32,
            }

            #[loom::refusal]
            enum Refusal {
                TooHeavy { sack: Sack },
            }

            #[loom::context]
            pub(super) struct Town {
                towers: Children<Tower>,
                table: Shared<Sack>,
                copies: Map<(String, u64), Raw>,
                sacks: Feed<Sack>,
            }

            #[loom::context(owner = Town, version = $version, retired = ["keep.sack"])]
            struct Tower {
                sack: Value<Sack>,
                shelf: Map<u32, Sack>,
                past: Recent<Sack, 2>,
                copies: Map<(String, u64), Sack>,
                sacks: Feed<Sack>,
                outputs: Outputs<Sack>,
            }

            #[loom::events]
            impl Town {
                #[event]
                fn build(&self, tower: Name) {
                    self.towers.create(&tower);
                }

                #[event]
                fn mint(&self, sack: Sack) {
                    self.table.stage(&0, sack.clone());
                    self.table.publish();
                    self.tower("north").fill(sack);
                }

                #[event]
                fn draft(&self, sack: Sack) {
                    self.table.stage(&0, sack);
                }

                #[event]
                fn relay(&self, cx: &Cx, from: String, to: String) -> Option<Sack> {
                    let way = format!("{from}, {to}");
                    let sack = match &*from {
                        "row" => cx.shared::<Sack>().entries().pop()?.1,
                        "refusal" => self.tower("north").lift().map_err(|Refusal::TooHeavy { sack }| sack).err()?,
                        _ => self.tower("north").copy(from, "result".into())?,
                    };
                    match &*to {
                        "raw" => drop(self.copies.insert(&(way, cx.now_ms()), Raw::encode(&sack).ok()?)),
                        "call" => self.tower("south").keep(way, sack),
                        "fact" => self.sacks.push(sack),
                        "row" => {
                            self.table.stage(&0, sack);
                            self.table.publish();
                        }
                        _ => return Some(sack),
                    }
                    None
                }

                #[event]
                fn bundle(&self, sacks: u32) {
                    let bundle = self.tower("north").bundle(sacks);
                    let key = ("bundle".into(), self.copies.len() as u64);
                    self.copies.insert(&key, Raw::encode(&bundle).unwrap());
                }

                #[query]
                fn look(&self) -> Option<Sack> {
                    self.tower("north").copy("value".into(), "result".into())
                }

                #[query]
                fn count(&self) -> Option<u32> {
                    Some(self.look()?.coins)
                }

                #[query]
                fn audit(&self, cx: &Cx) -> Raw {
                    let towers = ["north", "south"].map(|name| self.tower(name).audit());
                    Raw::encode(&(self.copies.entries(), cx.shared::<Sack>().entries(), towers)).unwrap()
                }

                fn tower(&self, name: &str) -> Ref<Tower> {
                    self.towers.get(name).unwrap()
                }
            }

            #[loom::events]
            impl Tower {
                #[internal]
                fn fill(&self, sack: Sack) {
                    self.shelf.insert(&0, sack.clone());
                    self.past.push(sack.clone());
                    self.sack.set(sack);
                }

                #[event]
                fn copy(&self, cx: &Cx<Self>, from: String, to: String) -> Option<Sack> {
                    let way = format!("{from}, {to}");
                    let sack = match &*from {
                        "row" => cx.shared::<Sack>().get(&0)?,
                        "entries" => self.shelf.entries().pop()?.1,
                        "range" => self.shelf.first()?.1,
                        "recent" => self.past.entries().pop()?.1,
                        _ => self.sack.get(),
                    };
                    match &*to {
                        "field" => self.keep(way, sack),
                        "follow-up" => cx.send(&"/tower:south".parse::<Address<Self>>().ok()?).keep(way, sack),
                        "timer" => cx.timer(&way).after(std::time::Duration::ZERO).keep(way.clone(), sack),
                        "fact" => self.sacks.push(sack),
                        "output" => self.outputs.emit(sack),
                        _ => return Some(sack),
                    }
                    None
                }

                #[internal]
                fn keep(&self, way: String, sack: Sack) {
                    self.copies.insert(&(way, self.copies.len() as u64), sack);
                }

                #[internal]
                fn lift(&self) -> Result<(), Refusal> {
                    Err(Refusal::TooHeavy { sack: self.sack.get() })
                }

                #[internal]
                fn bundle(&self, sacks: u32) -> Bundle {
                    Bundle {
                        sacks: if cfg!($has_gold) { sacks } else { 0 },
                        #[cfg($has_gold)]
                        bars: 100 * sacks,
                    }
                }

                #[internal]
                fn audit(&self) -> Vec<((String, u64), Sack)> {
                    self.copies.entries()
                }

                $($upgrade)*
            }
        }
    };
}

build!(old, has_gold: any(), version: 1,);
build!(new, has_gold: all(), version: 1,);
build!(upgraded, has_gold: all(), version: 2, #[upgrade] fn upgrade(&self, _from: u32) {});

type Event = (&'static str, &'static str, Value);

fn ways() -> Vec<Event> {
    let mut ways = vec![("/", "bundle", json!({"sacks": 3})), ("/", "look", json!({}))];
    let mut cross = |context, event, sources: &[&str], sinks: &[&str]| {
        for from in sources {
            ways.extend(sinks.iter().map(|to| (context, event, json!({"from": from, "to": to}))));
        }
    };
    cross("/", "relay", &["value", "refusal", "row"], &["raw", "call", "fact", "result", "row"]);
    let sinks = ["field", "follow-up", "timer", "fact", "output", "result"];
    cross(NORTH, "copy", &["value", "entries", "range", "recent", "row"], &sinks);
    ways
}

struct Mint {
    stage: Simulation<Belfry<old::Town>>,
    calls: u32,
}

impl Mint {
    /// Node 0 has a later build, and has made the first sacks.
    fn with<Later: Root>(seed: u64) -> Result<Self, Violation> {
        let mut mint = Self { stage: three_nodes(seed)?, calls: 0 };
        roll::<Later>(&mut mint.stage, &[0])?;
        mint.place([0; 3])?;
        assert!(committed(&mint.ask(("/", "mint", json!({"sack": {"coins": 5, "gold": 500}})))?));
        mint.stage.run_for(ms(3000))?;
        Ok(mint)
    }

    fn place(&mut self, nodes: [usize; 3]) -> Verdict {
        ["/", NORTH, SOUTH].iter().zip(nodes).try_for_each(|(context, node)| self.stage.place(&path(context), node))
    }

    fn call(&mut self, event: Event) -> Call {
        self.calls += 1;
        call(&self.stage, &format!("c{}", self.calls), event)
    }

    /// Sends an event once, and checks the sacks in its result.
    fn ask(&mut self, event: Event) -> Result<Outcome, Violation> {
        let call = self.call(event.clone());
        let outcome = send(&mut self.stage, 0, &call)?;
        if committed(&outcome) {
            count_whole(&result(&outcome), &event);
        }
        Ok(outcome)
    }

    /// Ends the rollout, and counts the sacks that are stored or recorded.
    fn audit<Later: Root>(&mut self) -> Result<usize, Violation> {
        roll::<Later>(&mut self.stage, &[0, 1, 2])?;
        let feed = ("/loom.feed:sacks", "loom.feed.read", json!({"consumer": "auditor"}));
        let count = |event: Event| Ok(count_whole(&result(&self.ask(event.clone())?), &event));
        [("/", "audit", json!({})), feed].into_iter().map(count).sum()
    }
}

/// How many sacks and bundles are anywhere in `value`. Each must be whole.
fn count_whole(value: &Value, event: &Event) -> usize {
    match value {
        Value::Object(all) if let Some(count) = all.get("coins").or(all.get("sacks")).and_then(Value::as_u64) => {
            let gold = all.get("gold").or(all.get("bars")).and_then(Value::as_u64).unwrap_or(0);
            assert_eq!(gold, 100 * count, "{event:?} has given {value}");
            1
        }
        Value::Object(all) => all.values().map(|part| count_whole(part, event)).sum(),
        Value::Array(all) => all.iter().map(|part| count_whole(part, event)).sum(),
        _ => 0,
    }
}

#[test]
fn gold_arrives_or_its_event_waits_wherever_the_contexts_are() -> Verdict {
    let mut mint = Mint::with::<new::Town>(1)?;
    let subscriber = mint.stage.subscribe(0, &path(NORTH), Default::default());
    for nodes in [[0, 0, 0], [0, 0, 1], [0, 1, 0], [0, 1, 2], [1, 0, 0], [1, 0, 2], [1, 1, 0], [1, 2, 0], [1, 1, 1]] {
        mint.place(nodes)?;
        for way in ways() {
            let outcome = mint.ask(way.clone())?;
            let waits = matches!(&outcome, Outcome::Error(error) if error.code.is_retryable());
            assert!(committed(&outcome) || (waits && nodes != [0; 3]), "{way:?} at {nodes:?}: {outcome:?}");
        }
        // The first has no bars to lose, and the second makes no copy.
        for harmless in [("/", "bundle", json!({"sacks": 0})), ("/", "count", json!({}))] {
            let outcome = mint.ask(harmless.clone())?;
            let is_returned_in_part = harmless.1 == "count" && nodes[1] != 0 && nodes[1] != nodes[0];
            assert!(committed(&outcome) || is_returned_in_part, "{harmless:?} at {nodes:?}: {outcome:?}");
        }
    }
    let outputs = mint.stage.received(subscriber).iter().filter_map(|message| match message {
        NodeMessage::Output(output) => output.data.to_value::<Value>().ok(),
        _ => None,
    });
    assert!(count_whole(&outputs.collect(), &(NORTH, "outputs", Value::Null)) >= 5);
    assert!(mint.audit::<new::Town>()? > ways().len());
    Ok(())
}

#[test]
fn an_old_root_waits_to_replace_a_staged_row_with_gold_on_either_side_of_its_table() -> Verdict {
    let (mut mint, sack) = (Mint::with::<new::Town>(1)?, json!({"sack": {"coins": 5, "gold": 500}}));
    for _ in 0..2 {
        assert!(committed(&mint.ask(("/", "mint", sack.clone()))?));
        assert!(committed(&mint.ask(("/", "draft", sack.clone()))?));
        mint.place([1, 0, 0])?;
        let outcome = mint.ask(("/", "draft", json!({"sack": {"coins": 0}})))?;
        assert!(matches!(&outcome, Outcome::Error(error) if error.code.is_retryable()), "{outcome:?}");
        mint.place([0; 3])?;
    }
    Ok(())
}

#[test]
fn gold_is_not_lost_if_the_build_that_adds_it_also_raises_a_version() -> Verdict {
    let mut mint = Mint::with::<upgraded::Town>(1)?;
    for nodes in [[0, 0, 0], [1, 0, 0]] {
        mint.place(nodes)?;
        ways().into_iter().try_for_each(|way| mint.ask(way).map(drop))?;
    }
    assert!(mint.audit::<upgraded::Town>()? > ways().len());
    Ok(())
}

#[test]
fn gold_outlasts_nodes_that_are_killed_and_change_builds_either_way_amid_events() -> Verdict {
    for seed in 0..3 {
        let (mut mint, mut dice) = (Mint::with::<new::Town>(seed)?, Random(seed));
        let mut below = |bound: u64| (dice.next_u64() % bound) as usize;
        for _ in 0..6 {
            mint.place([below(3), below(3), below(3)])?;
            for way in ways() {
                let call = mint.call(way);
                mint.stage.send_once(below(3), ClientMessage::Call(call));
            }
            mint.stage.run_for(ms(below(40) as u64))?;
            // Node 2 keeps the old build, so that the others may go back to it.
            let node = [below(2)];
            match below(2) {
                0 => restart::<old::Town>(&mut mint.stage, &node),
                _ => restart::<new::Town>(&mut mint.stage, &node),
            }
            mint.stage.run_for(ms(8000))?;
        }
        assert!(mint.audit::<new::Town>()? > 1);
    }
    Ok(())
}
