//! Whatever compiles takes effect: marks that are given twice or in a further block, and names that look like Loom's own.

use std::time::Duration;

use loom::prelude::*;
use loom::testing::{Sandbox, json};

use crate::name;

#[loom::data(check = |coins: &Coins| coins.0 > 0, check = |coins: &Coins| coins.0 < 100)]
struct Coins(u32);

#[loom::context]
struct Town {
    inns: Children<Inn>,
}

#[loom::context(owner = Town)]
struct Inn {
    here: Presence,
    keeper: Value<Option<Name>>,
    is_locked: Value<bool>,
    partings: Outputs<(Name, Left)>,
    knocks: Counter,
}

#[loom::events]
impl Town {
    #[event]
    fn open(&self) {
        self.inns.create(&name("a"));
    }
}

#[loom::events(with = [door])]
impl Inn {
    #[event]
    fn hand_over(&self, keeper: Name, is_locked: bool) {
        self.keeper.set(Some(keeper));
        self.is_locked.set(is_locked);
    }

    #[event(guard = self.keeper.get().is_some_and(|it| caller.is(it)) || caller.is("mayor"), guard = !self.is_locked.get())]
    fn empty(&self) {}

    #[event]
    fn pay(&self, coins: Coins) -> u32 {
        coins.0
    }

    #[event]
    fn wake(&self, cx: &Cx<Self>, label: String) {
        cx.timer(&label).after(Duration::from_secs(5)).knock();
    }

    #[event]
    fn let_sleep(&self, cx: &Cx<Self>, label: String) -> bool {
        cx.timer(&label).cancel()
    }

    #[internal]
    fn knock(&self) {
        self.knocks.add(1);
    }

    #[query]
    fn visits(&self, guest: Name) -> Vec<Name> {
        self.here.of(&guest).into_iter().map(|visit| visit.id).collect()
    }

    #[event]
    fn throw_out(&self, guest: Name) {
        self.here.dismiss(&self.here.of(&guest)[0], &name("rude"));
    }

    #[cfg(any())]
    #[on_leave]
    fn in_another_configuration(&self) {}
}

mod door {
    use loom::prelude::*;

    #[loom::events]
    impl super::Inn {
        #[on_join(allow = !caller.is("eve"))]
        fn greet(&self) {}

        #[on_leave]
        fn see_off(&self, visit: &Visit, why: Left) {
            self.partings.emit((visit.name.clone(), why));
        }
    }
}

const INN: &str = "/inn:a";

fn town() -> Sandbox<Town> {
    let town = Sandbox::<Town>::new();
    town.root().open();
    town
}

#[test]
fn the_methods_of_visits_run_from_a_further_block() {
    let town = town();
    let attend = |guest| town.attend_as(guest, INN, json!({}));
    assert_eq!(attend("eve").err().unwrap().code, "forbidden");
    attend("ada").unwrap().leave();
    attend("bob").unwrap().lapse();
    attend("cy").unwrap();
    town.at::<Inn>(INN).throw_out(name("cy"));
    let partings = json!([["ada", "left"], ["bob", "lapsed"], ["cy", {"dismissed": "rude"}]]);
    assert_eq!(json!(town.outputs(INN)), partings);
}

#[loom::context]
struct Shed {}

#[loom::events(with = [gate])]
impl Shed {}

mod gate {
    #[loom::events]
    impl super::Shed {
        #[on_leave]
        fn see_off(&self) {}
    }
}

#[test]
#[should_panic = "needs a field of the type `Presence`"]
fn they_need_a_presence_there_too() {
    Sandbox::<Shed>::new();
}

#[test]
fn each_of_several_guards_must_hold() {
    let town = town();
    for (player, is_locked, may) in
        [("ada", false, true), ("eve", false, false), ("ada", true, false), ("mayor", true, false)]
    {
        town.at::<Inn>(INN).hand_over(name("ada"), is_locked);
        assert_eq!(town.call_as(player, INN, "empty", json!({})).is_ok(), may, "{player} {is_locked}");
    }
}

#[test]
fn each_of_several_checks_must_pass() {
    let town = town();
    assert_eq!([0, 7, 100].map(|coins| town.call(INN, "pay", json!({"coins": coins})).is_ok()), [false, true, false]);
}

#[test]
fn no_name_of_an_authors_timer_is_one_of_looms() {
    let town = town();
    let inn = || town.at::<Inn>(INN);
    let (dismissed, visit) = (town.attend_as("bob", INN, json!({})).unwrap(), town.attend_as("ada", INN, json!({})));
    let visit = visit.unwrap();
    inn().throw_out(name("bob"));
    let labels = [format!("loom.visit:{}", visit.id), format!("loom.forget_visit:{}", dismissed.id)];
    let labels = Vec::from_iter(labels.iter().flat_map(|it| [it.clone(), format!("^{it}"), format!("^^{it}")]));
    for label in &labels {
        assert!(!inn().let_sleep(label.clone()), "{label}");
        inn().wake(label.clone());
        assert!(inn().let_sleep(label.clone()));
        inn().wake(label.clone());
    }
    town.advance(Duration::from_secs(5));
    assert_eq!(town.inspect(INN)["knocks"], labels.len());
    assert_eq!((visit.ended(), dismissed.ended().as_deref()), (None, Some("rude")));
}

#[test]
fn visits_of_one_millisecond_come_in_the_order_of_their_joins() {
    let town = town();
    let attend = |turn: usize| match turn % 3 {
        0 => town.call(INN, "loom.attend", json!({})),
        _ => town.call_as("test", INN, "loom.attend", json!({})),
    };
    let joined = Vec::from_iter((0..30).map(|turn| name(attend(turn).unwrap()["visit"].as_str().unwrap())));
    assert_eq!(town.at::<Inn>(INN).visits(name("test")), joined);
}

#[test]
fn the_oldest_dismissals_of_one_millisecond_are_forgotten_first() {
    let town = town();
    let visits = Vec::from_iter((0..120).map(|_| {
        let visit = town.attend_as("ada", INN, json!({})).unwrap();
        town.at::<Inn>(INN).throw_out(name("ada"));
        visit
    }));
    let remembered = Vec::from_iter(visits.iter().map(|visit| visit.ended().as_deref() == Some("rude")));
    assert_eq!(remembered, [vec![false; 20], vec![true; 100]].concat());
}

fn masters<T>(_: &T) -> [Group; 1] {
    [Group::of("master")]
}

fn of_name(name: &Name) -> [Group; 2] {
    assert!(&**name != "cursed");
    [Group::named(name), Group::of("master")]
}

#[loom::context]
struct Dungeon {
    #[viewers(|roles: &Vec<String>| roles.iter().map(Group::of).collect::<Vec<_>>())]
    seats: Map<Name, Vec<String>>,
    #[visible(to = masters)]
    traps: Children<Trap>,
    #[visible(to = of_name)]
    packs: Children<Pack>,
}

#[loom::context(owner = Dungeon)]
struct Trap {
    #[groups(|floor: &String| [Group::of(floor)])]
    floor: Value<String>,
}

#[loom::context(owner = Dungeon)]
struct Pack {
    #[visible]
    #[expect(dead_code, reason = "only mirrors read it")]
    torches: Counter,
}

#[loom::events]
impl Dungeon {
    #[event]
    fn seat(&self, player: Name, roles: Vec<String>) {
        self.seats.insert(&player, roles);
    }

    #[event]
    fn furnish(&self) {
        self.traps.get_or_create(&name("pit")).lay("cellar".into());
        self.traps.get_or_create(&name("net")).lay("attic".into());
        for owner in ["ada", "bob", "cursed"] {
            self.packs.create(&name(owner));
        }
    }
}

#[loom::events]
impl Trap {
    #[internal]
    fn lay(&self, floor: String) {
        self.floor.set(floor);
    }
}

#[loom::events]
impl Pack {}

#[test]
fn a_function_of_groups_is_asked_for_each_child_and_so_are_its_own_groups() {
    let (dungeon, pack) = (Sandbox::<Dungeon>::new(), json!({"torches": 0}));
    let seat = |player, roles: &[&str]| {
        dungeon.root().seat(name(player), roles.iter().map(|&role| role.into()).collect());
        dungeon.view_as(player, "/").unwrap()
    };
    dungeon.root().furnish();
    assert_eq!(seat("ada", &["cellar"]), json!({"traps": {}, "packs": {"ada": pack}}));
    assert_eq!(seat("cursed", &[]), json!({"traps": {}, "packs": {}}));
    assert_eq!(seat("gil", &["master", "cellar"]), json!({"traps": {"pit": {}}, "packs": {"ada": pack, "bob": pack}}));
    assert_eq!(seat("gil", &["attic"]), json!({"traps": {}, "packs": {}}));
}

#[loom::context(subscribe = true)]
struct Hall {
    #[viewers(|table_of: &u32| [Group::of(12 / table_of)])]
    seats: Map<Name, u32>,
    served: Outputs<()>,
}

#[loom::events]
impl Hall {
    #[event]
    fn serve(&self, cx: &Cx<Self>) {
        self.seats.insert(&name("ada"), 0);
        self.seats.insert(&name("bob"), 4);
        self.served.emit_to_group(cx, &Group::of(3), ());
    }
}

#[test]
fn a_seat_whose_function_panics_is_in_no_group() {
    let hall = Sandbox::<Hall>::new();
    hall.root().serve();
    assert_eq!(["ada", "bob"].map(|guest| hall.outputs_as(guest, "/").len()), [0, 1]);
}
