use loom::prelude::*;

#[loom::context(subscribe = self.is_open.get())]
struct World {
    is_open: Value<bool>,
}

#[loom::events]
impl World {
    #[event(allow = caller.is("ada") && self.is_open.get())]
    fn enter(&self) {}
}

fn main() {}
