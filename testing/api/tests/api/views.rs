//! What mirrors show, with every context on a shard of its own and with all on one.

use loom::prelude::*;
use loom::testing::{Sandbox, json};

#[loom::context]
struct World {
    arenas: Children<Arena>,
}

#[loom::events]
impl World {
    #[event]
    fn open(&self, arena: Name) {
        self.arenas.create(&arena);
    }
}

#[loom::data]
#[derive(Default)]
struct Unit {
    square: u32,
    motto: String,
}

impl Unit {
    fn groups(&self) -> [Group; 1] {
        assert!(self.motto != "panic");
        [Group::of(self.square)]
    }
}

#[loom::data]
struct Seat {
    squares: Vec<u32>,
}

impl Seat {
    fn groups(&self) -> Vec<Group> {
        self.squares.iter().map(Group::of).collect()
    }
}

#[loom::data]
struct Line {
    to: Name,
    text: String,
}

#[loom::context(owner = World)]
struct Arena {
    #[viewers(Seat::groups)]
    seats: Map<Name, Seat>,
    #[visible(to = Unit::groups)]
    units: Map<u32, Unit>,
    #[visible(to = |line: &Line| [Group::named(&line.to)])]
    chat: Recent<Line, 2>,
    #[visible]
    heroes: Children<Hero>,
    #[visible]
    round: Counter,
    plans: Value<String>,
}

#[loom::events]
impl Arena {
    #[event]
    fn seat(&self, player: Name, squares: Vec<u32>) {
        self.seats.insert(&player, Seat { squares });
    }

    #[event]
    fn kick(&self, player: Name) {
        self.seats.remove(&player);
    }

    #[event]
    fn place(&self, id: u32, square: u32, motto: String) {
        self.plans.set(motto.clone());
        self.units.insert(&id, Unit { square, motto });
    }

    #[event]
    fn whisper(&self, to: Name, text: String) {
        self.chat.push(Line { to, text });
    }

    #[event]
    fn summon(&self, hero: Name, square: u32) {
        self.round.add(1);
        self.heroes.create(&hero).expect("the name is free").arrive(square);
    }
}

#[loom::context(owner = Arena, mirror = caller.is_target())]
struct Hero {
    #[visible]
    #[groups(|square: &u32| [Group::of(square)])]
    square: Value<u32>,
    #[visible(to = target)]
    gems: Counter,
}

#[loom::events]
impl Hero {
    #[internal]
    fn arrive(&self, square: u32) {
        self.square.set(square);
        self.gems.add(3);
    }
}

const ARENA: &str = "/arena:7";

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

fn worlds() -> [Sandbox<World>; 2] {
    [Sandbox::<World>::new(), Sandbox::together()].map(|world| {
        world.root().open(name("7"));
        world.at::<Arena>(ARENA).seat(name("ann"), vec![1, 2]);
        world.at::<Arena>(ARENA).seat(name("bob"), vec![2]);
        world
    })
}

#[test]
fn a_viewer_sees_the_entries_and_children_that_share_a_group_with_it() {
    for world in worlds() {
        let arena = || world.at::<Arena>(ARENA);
        arena().place(10, 1, "near".into());
        arena().place(11, 3, "far".into());
        arena().place(12, 1, "panic".into());
        for text in ["one", "two", "three"] {
            arena().whisper(name("bob"), text.into());
        }
        arena().summon(name("ann"), 1);
        arena().summon(name("bob"), 2);
        let anns = json!({
            "units": {"10": {"square": 1, "motto": "near"}},
            "chat": {},
            "heroes": {"ann": {"square": 1, "gems": 3}, "bob": {"square": 2}},
            "round": 2,
        });
        assert_eq!(world.view_as("ann", ARENA), Ok(anns));
        let bobs = json!({
            "units": {},
            "chat": {"2": {"to": "bob", "text": "two"}, "3": {"to": "bob", "text": "three"}},
            "heroes": {"bob": {"square": 2, "gems": 3}},
            "round": 2,
        });
        assert_eq!(world.view_as("bob", ARENA), Ok(bobs));
        let all = world.view(ARENA).unwrap();
        assert_eq!(all["units"].as_object().unwrap().len(), 3);
        assert_eq!(all["heroes"]["ann"]["gems"], 3);
        assert!(all.get("plans").is_none() && all.get("seats").is_none());
    }
}

#[test]
fn who_may_mirror_follows_the_rule_and_the_viewers_map() {
    for world in worlds() {
        world.at::<Arena>(ARENA).summon(name("ann"), 1);
        world.at::<Arena>(ARENA).kick(name("bob"));
        let code = |subject, context| world.view_as(subject, context).unwrap_err().code;
        assert_eq!(code("bob", ARENA), "forbidden");
        assert_eq!(code("bob", "/arena:7/hero:ann"), "forbidden");
        assert_eq!(code("bob", "/arena:7/hero:bob"), "no_such_context");
        assert_eq!(code("ann", "/"), "forbidden");
        assert_eq!(world.view_as("ann", "/arena:7/hero:ann"), Ok(json!({"square": 1, "gems": 3})));
        assert_eq!(world.view("/"), Ok(json!({})));
    }
}

#[test]
fn a_view_of_many_slices_comes_whole() {
    for world in worlds() {
        for id in 0..300 {
            world.at::<Arena>(ARENA).place(id, 1, "m".repeat(2000));
        }
        assert_eq!(world.view_as("ann", ARENA).unwrap()["units"].as_object().unwrap().len(), 300);
    }
}

mod first {
    use loom::prelude::*;

    #[loom::context]
    pub(super) struct Bank {
        #[visible]
        accounts: Children<Account>,
    }

    #[loom::events]
    impl Bank {
        #[event]
        pub(super) fn open(&self, name: Name) {
            self.accounts.create(&name).expect("the name is free").fill();
        }
    }

    #[loom::context(owner = Bank)]
    struct Account {
        #[visible]
        balance: Value<u64>,
        #[visible]
        note: Value<String>,
    }

    #[loom::events]
    impl Account {
        #[internal]
        fn fill(&self) {
            self.balance.set(5);
            self.note.set("no longer for clients".into());
        }
    }
}

mod second {
    use loom::prelude::*;

    #[loom::context]
    pub(super) struct Bank {
        #[visible]
        accounts: Children<Account>,
    }

    #[loom::events]
    impl Bank {
        #[event]
        fn close(&self, name: Name) {
            self.accounts.delete(&name);
        }
    }

    #[loom::context(owner = Bank, version = 2)]
    struct Account {
        #[visible]
        balance: Value<u64>,
        note: Value<String>,
    }

    #[loom::events]
    impl Account {
        #[upgrade]
        fn count_in_cents(&self, _from: u32) {
            self.balance.update(|balance| *balance *= 100);
            self.note.update(|note| note.push('!'));
        }
    }
}

#[test]
fn contexts_are_upgraded_before_they_are_shown_and_a_field_that_lost_its_mark_is_gone() {
    for bank in [Sandbox::<first::Bank>::new(), Sandbox::together()] {
        bank.root().open(name("ann"));
        assert_eq!(bank.view("/").unwrap()["accounts"]["ann"]["balance"], 5);
        let bank = bank.upgrade::<second::Bank>();
        assert_eq!(bank.view("/"), Ok(json!({"accounts": {"ann": {"balance": 500}}})));
    }
}

#[test]
fn a_player_without_a_seat_does_not_learn_whether_an_arena_exists() {
    for world in worlds() {
        let refusal = |path| world.view_as("eve", path).unwrap_err();
        assert_eq!(refusal(ARENA).code, "forbidden");
        assert_eq!(refusal("/arena:8"), refusal(ARENA));
    }
}

/// Two builds of a world of tables, whose views are small unless they are filled.
macro_rules! tables {
    ($build:ident, [$($version:tt)*], [$($upgrade:tt)*]) => {
        mod $build {
            use loom::prelude::*;

            #[loom::context]
            pub(super) struct Inn {
                tables: Children<Table>,
            }

            #[loom::events]
            impl Inn {
                #[event]
                fn lay(&self, table: Name, guest: Name) {
                    self.tables.get_or_create(&table).seat(guest);
                }
            }

            #[loom::context(owner = Inn, $($version)*)]
            struct Table {
                #[viewers(|team: &u32| [Group::of(team)])]
                seats: Map<Name, u32>,
                #[visible]
                plates: Children<Plate>,
            }

            #[loom::events]
            impl Table {
                $($upgrade)*

                #[internal]
                fn seat(&self, guest: Name) {
                    self.seats.insert(&guest, 1);
                }

                #[event]
                fn serve(&self, plate: Name, bytes: usize) {
                    self.plates.get_or_create(&plate).fill(bytes);
                }
            }

            #[loom::context(owner = Table)]
            struct Plate {
                #[visible]
                food: Value<String>,
            }

            #[loom::events]
            impl Plate {
                #[internal]
                fn fill(&self, bytes: usize) {
                    self.food.set("x".repeat(bytes));
                }
            }
        }
    };
}

tables!(old_inn, [version = 1], []);
tables!(new_inn, [version = 2], [#[upgrade] fn upgrade(&self, _from: u32) {}]);

#[test]
fn only_a_player_with_a_seat_learns_that_a_view_needs_a_newer_build() {
    let inn = Sandbox::<new_inn::Inn>::together();
    inn.call("/", "lay", json!({"table": "1", "guest": "ann"})).unwrap();
    let inn = inn.force_upgrade::<old_inn::Inn>();
    assert_eq!(inn.view_as("ann", "/table:1").unwrap_err().code, "unavailable");
    assert_eq!(inn.view_as("eve", "/table:1"), inn.view_as("eve", "/table:2"));
}

#[test]
fn only_a_player_with_a_seat_learns_that_a_view_is_too_large() {
    let inn = Sandbox::<old_inn::Inn>::together();
    inn.call("/", "lay", json!({"table": "1", "guest": "ann"})).unwrap();
    for plate in 0..130 {
        inn.call("/table:1", "serve", json!({"plate": plate.to_string(), "bytes": 1 << 20})).unwrap();
    }
    assert_eq!(inn.view_as("ann", "/table:1").unwrap_err().code, "too_large");
    assert_eq!(inn.view_as("eve", "/table:1"), inn.view_as("eve", "/table:2"));
}
