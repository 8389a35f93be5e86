//! `find` has the contexts that were made before their kind became findable, whatever has become of them since.

use loom::Root;
use loom::testing::{Sandbox, Value, json};

macro_rules! build {
    ($name:ident, $($findable:tt)*) => {
        mod $name {
            use loom::prelude::*;

            #[loom::context]
            pub(super) struct World {
                rooms: Children<Room>,
            }

            #[loom::context(owner = World)]
            struct Room {
                players: Children<Player>,
            }

            #[loom::context(owner = Room, $($findable)*)]
            struct Player {}

            #[loom::events]
            impl World {
                #[event]
                fn spawn(&self, room: Name, players: Vec<Name>) {
                    self.rooms.get_or_create(&room).spawn(players);
                }

                #[event]
                fn raze(&self, room: Name) {
                    self.rooms.delete(&room);
                }
            }

            #[loom::events]
            impl Room {
                #[internal]
                fn spawn(&self, players: Vec<Name>) {
                    players.iter().for_each(|player| drop(self.players.create(player)));
                }
            }

            #[loom::events]
            impl Player {}
        }
    };
}

build!(unlisted,);
build!(listed, findable = true);

fn spawn<R: Root>(world: &Sandbox<R>, room: &str, players: &[impl AsRef<str>]) {
    world
        .call("/", "spawn", json!({"room": room, "players": Vec::from_iter(players.iter().map(AsRef::as_ref))}))
        .unwrap();
}

fn find<R: Root>(world: &Sandbox<R>, name: &str) -> Value {
    world.call("/", "loom.find", json!({"kind": "player", "name": name})).unwrap()["paths"].take()
}

#[test]
fn all_older_contexts_are_found_as_soon_as_their_kind_is_findable() {
    for world in [Sandbox::<unlisted::World>::new(), Sandbox::together()] {
        let crowd = Vec::from_iter((0..300).map(|number| format!("p{number}")));
        spawn(&world, "hall", &crowd);
        (0..140).for_each(|room| spawn(&world, &format!("r{room}"), &["ada"]));
        let world = world.upgrade::<listed::World>();
        crowd.iter().for_each(|name| assert_eq!(find(&world, name), json!([format!("/room:hall/player:{name}")])));
        assert_eq!(find(&world, "ada").as_array().unwrap().len(), 140);
        assert_eq!(find(&world, "nobody"), json!([]));
        world.call("/", "raze", json!({"room": "hall"})).unwrap();
        assert_eq!(find(&world, "p7"), json!([]));
    }
}

#[test]
fn a_build_that_is_turned_back_to_keeps_the_directory_true() {
    let world = Sandbox::<unlisted::World>::new();
    spawn(&world, "hall", &["ada"]);
    let world = world.upgrade::<listed::World>().upgrade::<unlisted::World>();
    spawn(&world, "yard", &["bob"]);
    world.call("/", "raze", json!({"room": "hall"})).unwrap();
    let world = world.upgrade::<listed::World>();
    assert_eq!([find(&world, "ada"), find(&world, "bob")], [json!([]), json!(["/room:yard/player:bob"])]);
}
