use loom::prelude::*;

#[loom::context(version = 2)]
struct World {
    said: Outputs<String>,
    shouted: Outputs<String>,
}

#[loom::events]
impl World {}

#[loom::context(parent = World)]
struct Room {}

fn main() {}
