//! An open mirror of an owner follows the seats at its children.

use loom_protocol::{ClientMessage, NodeMessage};
use loom_sim::{Shape, Simulation};
use serde_json::{Value, json};

use crate::belfry::Belfry;
use crate::stage::{Verdict, committed, ms, path};

mod casino {
    use loom::prelude::*;

    #[loom::context(mirror = true)]
    pub(super) struct Town {
        #[visible]
        towers: Children<Tower>,
    }

    #[loom::context(owner = Town)]
    struct Tower {
        #[viewers(|team: &u32| [Group::of(team)])]
        seats: Map<Name, u32>,
        #[visible]
        cards: Counter,
        #[visible(to = |team: &u32| [Group::of(team)])]
        signs: Map<u32, u32>,
    }

    #[loom::events]
    impl Town {
        #[event]
        fn build(&self, tower: Name) {
            self.towers.delete(&tower);
            self.towers.get_or_create(&tower).deal();
        }
    }

    #[loom::events]
    impl Tower {
        #[event]
        fn deal(&self) {
            self.cards.add(1);
            self.signs.insert(&1, 1);
            self.signs.insert(&2, 2);
        }

        #[event]
        fn seat(&self, guest: Name, team: Option<u32>) {
            match team {
                Some(team) => self.seats.insert(&guest, team),
                None => self.seats.remove(&guest),
            };
        }
    }
}

#[test]
fn a_childs_fields_come_and_go_with_a_seat_there() -> Verdict {
    const NORTH: &str = "/tower:north";
    let mut town = Simulation::<Belfry<casino::Town>>::found(&Shape { tolerate: 1, ..Shape::of(3) }, 1)?;
    town.run_for(ms(1500))?;
    town.place(&path("/"), 0)?;
    town.place(&path(NORTH), 1)?;
    // The mirror with this id is that of the player `p1`.
    let mirror = town.send_once(2, ClientMessage::Mirror { id: 1, context: "/".into(), from: None, identity: None });
    let seat = |guest: &str, team: Option<u32>| (NORTH, "seat", json!({"guest": guest, "team": team}));
    for (event, expected) in [
        (seat("p2", Some(1)), json!({})),
        (seat("p1", Some(1)), json!({"cards": 1, "signs": {"1": 1}})),
        (seat("p1", Some(2)), json!({"cards": 1, "signs": {"2": 2}})),
        (seat("p1", None), json!({})),
        ((NORTH, "deal", json!({})), json!({})),
        (seat("p1", Some(2)), json!({"cards": 2, "signs": {"2": 2}})),
        // The seats go with the tower.
        (("/", "build", json!({"tower": "north"})), json!({})),
    ] {
        assert!(committed(&town.call(event.clone())?));
        town.run_for(ms(500))?;
        let mut view = Value::Null;
        for message in town.received(mirror) {
            let NodeMessage::Update(update) = message else { panic!("{message:?}") };
            update.changes.iter().for_each(|change| change.apply(&mut view).unwrap());
        }
        assert_eq!(view, json!({"towers": {"north": expected, "south": {}}}), "after {event:?}");
    }
    Ok(())
}
