use loom::prelude::*;

#[loom::context]
struct World {}

#[loom::context(owner = World)]
struct Room {}

#[loom::context(owner = World)]
struct Guild {}

#[loom::events]
impl World {}

#[loom::events]
impl Guild {}

#[loom::events]
impl Room {
    #[event]
    fn meddle(&self, cx: &Cx<Self>, guild: Address<Guild>, sibling: Address<Room>) {
        cx.owned(&guild);
        cx.owned(&sibling);
    }

    #[event]
    fn pose(&self, _cx: &Cx<World>) {}
}

fn main() {}
