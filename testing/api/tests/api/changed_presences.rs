//! Deleting a context ends its visits, whichever build has stored them.

use loom::testing::{Sandbox, json};

macro_rules! build {
    ($name:ident, { $($options:tt)* }, { $($fields:tt)* }, { $($methods:tt)* } $($more:item)*) => {
        mod $name {
            use loom::prelude::*;

            #[loom::context]
            pub(super) struct Inn {
                rooms: Children<Room>,
                leaves: Counter,
            }

            #[loom::context(owner = Inn, $($options)*)]
            struct Room {
                $($fields)*
            }

            #[loom::events]
            impl Inn {
                #[event]
                fn open(&self) {
                    self.rooms.create(&loom::name!("hall"));
                }

                #[event]
                fn close(&self) {
                    assert!(self.rooms.delete("hall"));
                }

                #[internal]
                fn note_leave(&self) {
                    self.leaves.add(1);
                }
            }

            #[loom::events]
            impl Room {
                $($methods)*
            }

            $($more)*
        }
    };
}

macro_rules! tell_inn {
    ($cx:ident) => {
        $cx.send(&"/".parse::<Address<Inn>>().unwrap()).note_leave()
    };
}

build!(bare, {}, {}, {});
build!(in_a_map, {}, { here: Map<Name, u64> }, {
    #[event] fn enter(&self) { self.here.insert(&loom::name!("ada"), 1); }
});
build!(from_a_map, { version = 2 }, { here: Presence }, {
    #[upgrade(converts = ["here"])]
    fn upgrade(&self, cx: &Cx<Self>, _from: u32) {
        cx.former::<Map<Name, u64>>("here").take();
    }
});
build!(attended, {}, { here: Presence }, {
    #[on_join(allow = true)] fn joined(&self) {}
    #[on_leave] fn left(&self, cx: &Cx) { tell_inn!(cx); }
});
build!(renamed, { version = 2 }, { visitors: Presence }, {
    #[upgrade(converts = ["here"])]
    fn upgrade(&self, cx: &Cx<Self>, _from: u32) {
        let here = cx.former::<Presence>("here");
        here.all().iter().for_each(|visit| _ = here.dismiss(visit, &loom::name!("upgraded")));
    }

    #[on_leave] fn left(&self, cx: &Cx) { tell_inn!(cx); }
});
build!(retired, { retired = ["here"] }, {}, {});
build!(with_booths, {}, { booths: Children<Booth> }, {
        #[event] fn furnish(&self) { self.booths.create(&loom::name!("b")); }
    }
    #[loom::context(owner = Room)]
    struct Booth {
        here: Presence,
    }

    #[loom::events]
    impl Booth {
        #[on_join(allow = true)] fn joined(&self) {}
        #[on_leave] fn left(&self, cx: &Cx) { tell_inn!(cx); }
    }
);

const HALL: &str = "/room:hall";

fn inns<R: loom::Root>() -> [Sandbox<R>; 2] {
    let inns = [Sandbox::new(), Sandbox::together()];
    inns.iter().for_each(|inn| drop(inn.call("/", "open", json!({})).unwrap()));
    inns
}

/// How many visits have ended once the room is deleted.
fn close<R: loom::Root>(inn: &Sandbox<R>) -> Result<u64, String> {
    inn.call("/", "close", json!({})).map_err(|declined| declined.code)?;
    Ok(inn.inspect("/")["leaves"].as_u64().unwrap())
}

#[test]
fn a_context_is_upgraded_before_its_visits_are_ended() {
    for inn in inns::<in_a_map::Inn>() {
        inn.call(HALL, "enter", json!({})).unwrap();
        assert_eq!(close(&inn.upgrade::<from_a_map::Inn>()), Ok(0));
    }
    for inn in inns::<attended::Inn>() {
        inn.attend_as("ada", HALL, json!({})).unwrap();
        assert_eq!(close(&inn.upgrade::<renamed::Inn>()), Ok(1));
    }
}

#[test]
fn an_old_build_does_not_delete_visits_that_only_a_later_one_can_end() {
    fn check<R: loom::Root>(inn: Sandbox<R>, visited: &str) {
        inn.attend_as("ada", visited, json!({})).unwrap();
        let inn = inn.force_upgrade::<bare::Inn>();
        assert_eq!(close(&inn), Err("handler_failed".into()));
        assert_eq!(close(&inn.upgrade::<R>()), Ok(1));
    }
    inns::<attended::Inn>().into_iter().for_each(|inn| check(inn, HALL));
    for inn in inns::<with_booths::Inn>() {
        inn.call(HALL, "furnish", json!({})).unwrap();
        check(inn, "/room:hall/booth:b");
    }
}

#[test]
fn a_presence_that_is_empty_or_retired_holds_no_deletion_up() {
    for inn in inns::<with_booths::Inn>() {
        inn.call(HALL, "furnish", json!({})).unwrap();
        assert_eq!(close(&inn.force_upgrade::<bare::Inn>()), Ok(0));
    }
    for inn in inns::<attended::Inn>() {
        inn.attend_as("ada", HALL, json!({})).unwrap();
        assert_eq!(close(&inn.upgrade::<retired::Inn>()), Ok(0));
    }
}
