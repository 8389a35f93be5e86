use loom::prelude::*;

#[loom::context]
struct World {}

#[loom::events]
impl World {
    #[event]
    fn tick(&self, cx: &Cx) {
        cx.timer("tick").cancel();
    }
}

fn main() {}
