#[loom::context]
struct World {}

#[loom::events]
impl World {}

#[loom::events]
impl World {}

fn main() {}
