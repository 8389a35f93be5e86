//! Many findable contexts that have one name.

use loom::prelude::*;
use loom::testing::{START_MS, Value as Json, json};
use loom_engine::{Layout, Standalone};
use loom_protocol::{Caller, Encoding, Outcome, Path, Payload, Role};

#[loom::context]
struct Town {
    players: Children<Player>,
}

#[loom::context(owner = Town)]
struct Player {
    bags: Children<Bag>,
}

#[loom::context(owner = Player, findable = true)]
struct Bag {}

#[loom::events]
impl Town {
    #[event]
    fn equip(&self, count: u64) {
        (0..count).for_each(|player| self.players.get_or_create(&player.into()).equip());
    }

    /// Of every three players, one hands the bag to a newcomer, and one quits.
    #[event]
    fn stir(&self, cx: &Cx<Self>, count: u64) {
        for player in (0..count).step_by(3) {
            let heir = Name::from(count + player);
            let bag = self.players.get(&Name::from(player)).unwrap().give(&cx.address().child(&heir));
            self.players.get_or_create(&heir).take(bag);
            self.players.delete(&Name::from(player + 1));
        }
    }
}

#[loom::events]
impl Player {
    #[internal]
    fn equip(&self) {
        self.bags.create(&loom::name!("main"));
    }

    #[internal]
    fn give(&self, to: &Address<Self>) -> Parcel<Bag> {
        self.bags.detach(&loom::name!("main"), to).unwrap()
    }

    #[internal]
    fn take(&self, bag: Parcel<Bag>) {
        assert!(self.bags.attach(bag).is_ok());
    }
}

#[loom::events]
impl Bag {}

fn call(town: &mut Standalone, event: &str, args: &Json) -> Json {
    let args = Payload::from_value(Encoding::Json, args).unwrap();
    match town.call(&Caller::new("test", Role::Server), &Path::root(), event, args) {
        Outcome::Ok(_, result) => result.to_json().unwrap(),
        other => panic!("{event}: {other:?}"),
    }
}

/// A change of the directory of names logs whole cells.
fn longest_cell_of_directory(town: &mut Standalone) -> usize {
    let (mut longest, parts) = (0, town.back_up(&Path::root()).unwrap().1.concat());
    for part in parts.iter().filter(|part| part.context.as_str().starts_with("/loom.names:")) {
        let mut cells = &part.cells[..];
        while let Ok(((_, value, _), rest)) = postcard::take_from_bytes::<(&[u8], &[u8], bool)>(cells) {
            (longest, cells) = (value.len().max(longest), rest);
        }
    }
    longest
}

#[test]
fn all_are_found_and_no_change_rewrites_them_all() {
    let town = &mut Standalone::with_layout(loom::application::<Town>(), START_MS, Layout::Together);
    for event in ["equip", "stir"] {
        call(town, event, &json!({"count": 300}));
    }
    assert!((1..2000).contains(&longest_cell_of_directory(town)));
    let owners = (0..300).step_by(3).flat_map(|player| [300 + player, player + 2]);
    let mut bags = Vec::from_iter(owners.map(|owner| format!("/player:{owner}/bag:main")));
    bags.sort();
    assert_eq!(call(town, "loom.find", &json!({"kind": "bag", "name": "main"}))["paths"], json!(bags));
}
