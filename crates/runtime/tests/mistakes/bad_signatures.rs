use loom::prelude::*;

#[loom::context]
struct World {}

#[loom::events]
impl World {
    #[event]
    async fn wait(&self) {}

    #[event]
    fn change(&mut self) {}

    #[event(home = _to)]
    fn elsewhere(&self, _to: Address<World>) {}

    #[event(readonly)]
    fn look(&self) {}

    #[event]
    fn own(&self, _cx: Cx) {}

    #[event(allow = caller.is("ada"))]
    fn phone(&self, caller: Name) {
        drop(caller);
    }
}

fn main() {}
