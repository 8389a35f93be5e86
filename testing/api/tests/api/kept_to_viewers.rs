//! An owner's mirror shows a child's fields only to those whom the child's own mirror would show them.

use loom::prelude::*;
use loom::testing::{Sandbox, json};

use crate::name;

#[loom::context]
struct Casino {
    #[viewers(|team: &u32| [Group::of(team), Group::named("ann")])]
    guests: Map<Name, u32>,
    #[visible]
    tables: Children<Table>,
}

#[loom::context(owner = Casino)]
struct Table {
    #[viewers(|team: &u32| [Group::of(team)])]
    seats: Map<Name, u32>,
    #[visible(to = all)]
    stake: Counter,
    #[visible]
    cards: Value<String>,
    #[visible(to = |team: &u32| [Group::of(team)])]
    signs: Map<Name, u32>,
    #[visible(to = |to: &Name| [Group::named(to)])]
    whispers: Map<u32, Name>,
    #[visible]
    piles: Children<Pile>,
}

#[loom::context(owner = Table)]
struct Pile {
    #[visible]
    #[groups(|team: &u32| [Group::of(team)])]
    team: Value<u32>,
}

#[loom::events]
impl Casino {
    #[event]
    fn admit(&self, guest: Name, team: u32) {
        self.guests.insert(&guest, team);
    }

    #[event]
    fn open(&self, table: Name) {
        self.tables.delete(&table);
        self.tables.get_or_create(&table).deal();
    }
}

#[loom::events]
impl Table {
    #[internal]
    fn deal(&self) {
        self.stake.add(5);
        self.cards.set("AA".into());
        self.whispers.insert(&0, name("ann"));
        for (label, team) in [("one", 1), ("two", 2)] {
            self.signs.insert(&name(label), team);
            self.piles.get_or_create(&name(label)).give(team);
        }
    }

    #[event]
    fn seat(&self, guest: Name, team: u32) {
        self.seats.insert(&guest, team);
    }
}

#[loom::events]
impl Pile {
    #[internal]
    fn give(&self, team: u32) {
        self.team.set(team);
    }
}

fn casino() -> Sandbox<Casino> {
    let casino = Sandbox::<Casino>::new();
    for guest in ["ann", "bob", "eve"] {
        casino.root().admit(name(guest), 1);
    }
    casino.root().open(name("t"));
    casino.root().open(name("u"));
    for guest in ["ann", "bob", "tom"] {
        casino.call("/table:t", "seat", json!({"guest": guest, "team": 2})).unwrap();
    }
    casino
}

#[test]
fn a_guest_without_a_seat_sees_only_what_a_table_shows_to_all() {
    let casino = casino();
    assert_eq!(casino.view_as("eve", "/table:t").unwrap_err().code, "forbidden");
    assert_eq!(casino.view_as("eve", "/"), Ok(json!({"tables": {"t": {"stake": 5}, "u": {"stake": 5}}})));
    assert_eq!(casino.view("/").unwrap()["tables"]["u"], casino.view("/table:u").unwrap());
}

#[test]
fn one_with_a_seat_sees_what_that_seat_shows_whatever_groups_the_owner_gives_him() {
    let casino = casino();
    for (guest, whispers) in [("ann", json!({"0": "ann"})), ("bob", json!({}))] {
        let table = json!({"stake": 5, "cards": "AA", "signs": {"two": 2}, "whispers": whispers, "piles": {"two": {"team": 2}}});
        assert_eq!(casino.view_as(guest, "/table:t").unwrap(), table);
        assert_eq!(casino.view_as(guest, "/").unwrap(), json!({"tables": {"t": table, "u": {"stake": 5}}}));
    }
}

#[test]
fn a_seat_at_a_child_is_none_at_its_owner() {
    assert_eq!(casino().view_as("tom", "/").unwrap_err().code, "forbidden");
}

#[test]
fn generated_clients_are_told_that_kept_fields_may_be_missing() {
    let schema: loom::testing::Value = serde_json::from_str(&loom::application::<Casino>().schema()).unwrap();
    let optional = |kind: &str, field: &str| schema["contexts"][kind]["view"][field]["optional"].clone();
    assert_eq!(
        [optional("table", "cards"), optional("table", "stake"), optional("casino", "tables")],
        [true, false, false]
    );
}

#[test]
fn a_player_needs_no_seat_to_see_what_is_shown_to_him_by_name_beneath_a_field_for_all() {
    #[loom::context(mirror = true)]
    struct Park {
        #[visible]
        benches: Children<Bench>,
    }

    #[loom::context(owner = Park)]
    struct Bench {
        #[viewers]
        seats: Map<Name, u32>,
        #[visible(to = all)]
        walkers: Children<Walker>,
    }

    #[loom::context(owner = Bench)]
    struct Walker {
        #[visible(to = target)]
        gold: Value<u32>,
        #[visible(to = |friend: &String| [Group::named(friend)])]
        friend: Value<String>,
    }

    #[loom::events]
    impl Park {
        #[event]
        fn open(&self) {
            self.benches.get_or_create(&loom::name!("b")).open();
        }
    }

    #[loom::events]
    impl Bench {
        #[internal]
        fn open(&self) {
            self.seats.insert(&loom::name!("cyd"), 1);
            self.walkers.get_or_create(&loom::name!("ada")).open();
        }
    }

    #[loom::events]
    impl Walker {
        #[internal]
        fn open(&self) {
            self.gold.set(7);
            self.friend.set("bob".into());
        }
    }

    let park = Sandbox::<Park>::new();
    park.root().open();
    let seen = |player| park.view_as(player, "/").unwrap()["benches"]["b"]["walkers"]["ada"].clone();
    assert_eq!(["ada", "bob", "cyd"].map(seen), [json!({"gold": 7}), json!({"friend": "bob"}), json!({})]);
}
