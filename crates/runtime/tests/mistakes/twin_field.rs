use loom::prelude::*;

#[loom::data]
struct Price(u64);

impl loom::Row for Price {
    type Key = Name;
    const TABLE: &str = "prices_7686";
}

#[loom::context]
struct World {
    prices_7686: Shared<Price>,
    ledger_3685: Map<Name, u64>,
}

#[loom::events]
impl World {}

fn main() {}
