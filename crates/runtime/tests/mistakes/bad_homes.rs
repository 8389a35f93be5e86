use loom::prelude::*;

#[loom::context]
struct World {
    rooms: Children<Room>,
}

#[loom::context(owner = World)]
struct Room {}

#[loom::events]
impl Room {}

#[loom::data]
struct Route {
    #[serde(alias = "start")]
    from: Address<Room>,
}

#[loom::events]
impl World {
    #[event(home = _rooms[0])]
    fn first(_rooms: Vec<Address<Room>>) {}

    #[event(home = _route.from)]
    fn nested(_route: Route) {}

    #[event(home = _room)]
    fn optional(_room: Option<Address<Room>>) {}

    #[event(home = _route.from)]
    fn aliased(#[args] _route: Route) {}
}

fn main() {}
