use loom::prelude::*;

#[loom::context]
struct World {}

#[loom::events]
impl World {
    #[event(allow = caller.is("ada"), allow = true)]
    fn two_rules(&self) {}

    #[query(allow = caller.is("ada"), allow = true)]
    fn two_rules_of_a_query(&self) {}

    #[event(read_only, read_only)]
    fn read_twice(&self) {}

    #[event(home = from, home = to)]
    fn two_homes(_from: Address<World>, _to: Address<World>) {}

    #[on_join(allow = caller.is("ada"), allow = true)]
    fn two_rules_of_a_join(&self) {}

    #[on_join(grace = "1s", grace = "2s")]
    fn two_graces(&self) {}

    #[event(allow = caller.is("ada"))]
    #[event(allow = true)]
    fn two_marks(&self) {}
}

#[loom::context(owner = World, kind = "a", kind = "b")]
struct Kinds {}

#[loom::context(owner = World, placement = Apart, placement = Free)]
struct Placements {}

#[loom::context(owner = World, subscribe = false, subscribe = true)]
struct Subscribers {}

#[loom::context(owner = World, mirror = false, mirror = true)]
struct Mirrors {}

#[loom::context(owner = World, findable = false, findable = true)]
struct Finders {}

#[loom::context(owner = World, unique, unique)]
struct Names {}

#[loom::context(owner = World, version = 2, version = 1)]
struct Versions {}

#[loom::context(owner = World, retired = ["a"], retired = ["b"])]
struct Retired {}

#[loom::context(owner = World)]
struct Audiences {
    #[visible(to = target, to = all)]
    hand: Counter,
}

#[loom::context(owner = World)]
struct Marks {
    #[visible(to = target)]
    #[visible]
    hand: Counter,
}

#[loom::context(owner = World)]
struct Viewers {
    #[viewers]
    seats: Map<Name, ()>,
    #[viewers]
    benches: Map<Name, ()>,
}

#[loom::task(timeout = "1s", timeout = "2s")]
async fn timeouts(_: &Task, _: ()) -> Result<(), Retry> {
    Ok(())
}

#[loom::task(name = "a", name = "b")]
async fn names(_: &Task, _: ()) -> Result<(), Retry> {
    Ok(())
}

fn main() {}
