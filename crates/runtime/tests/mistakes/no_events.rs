#[loom::context]
struct World {}

fn main() {}
