use loom::prelude::*;

#[loom::context]
struct World {
    gold: u64,
}

#[loom::context(owner = World)]
struct Room {
    guilds: Children<Guild>,
}

#[loom::context(owner = World)]
struct Guild {}

#[loom::events]
impl World {}

#[loom::events]
impl Room {}

#[loom::events]
impl Guild {}

fn main() {
    loom::main::<Guild>();
}
