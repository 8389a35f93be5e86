//! Arguments whose forms differ between JSON and MessagePack, behind access rules and within tags.

use std::collections::BTreeMap;

use loom::prelude::*;

#[loom::data]
#[derive(Eq, PartialOrd, Ord)]
enum Payee {
    Everybody,
    Player(String),
}

#[loom::data]
#[serde(tag = "is")]
enum Rule {
    All { rules: Vec<Rule> },
    Costs { items: BTreeMap<u32, u32> },
    Grants { to: BTreeMap<Payee, u32>, note: loom::Raw },
    Tiles { tiles: Vec<u8> },
}

#[loom::data]
#[serde(tag = "t", content = "c")]
enum Choice {
    Maybe(Option<u32>),
    Any(loom::Raw),
    Wide(u128),
    Single(f32),
    Pair(u8, #[serde(default)] u8),
    Within(Box<Choice>),
}

#[loom::data]
struct Sale(u64);

impl loom::Fact for Sale {
    const FEED: &str = "sales";
}

#[loom::context]
struct World {
    calls: Counter,
    sales: Feed<Sale>,
}

#[loom::events]
impl World {
    #[event(allow = price > 0.1)]
    fn bid(&self, price: f64, items: BTreeMap<u32, u32>) -> String {
        self.calls.add(1);
        format!("{price:?} {items:?}")
    }

    #[event(allow = true)]
    fn rule(&self, rule: Rule) -> String {
        let mut rule = &rule;
        while let Rule::All { rules } = rule {
            rule = &rules[0];
        }
        format!("{rule:?}")
    }

    #[event(allow = true)]
    fn choose(&self, choice: Choice) -> String {
        format!("{choice:?}")
    }

    #[event]
    fn sell(&self, number: u64) {
        self.sales.push(Sale(number));
    }
}

fn main() -> std::process::ExitCode {
    loom::main::<World>()
}
