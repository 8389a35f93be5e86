//! An old build that meets what a later one has stored or sent keeps it, or refuses the event. It never drops it.

#![expect(dead_code, reason = "some fields are only stored")]

use std::time::Duration;

use loom::Root;
use loom::testing::{Declined, Sandbox, Value, json};

/// A build whose purses, items and bills have these further members, and whose payments these further arguments.
macro_rules! build {
    (
        $name:ident, kept: $kept:literal, real: $real:ty, members: { $($members:tt)* }, arguments: { $($arguments:tt)* },
        guest: { $($guest:tt)* }, methods: { $($methods:tt)* }, $($more:item)*
    ) => {
        mod $name {
            use std::collections::{BTreeMap, HashMap};

            use loom::prelude::*;

            #[loom::data]
            pub(super) struct Purse {
                pub(super) coins: u32,
                $($members)*
            }

            /// All builds make the same empty purse.
            impl Default for Purse {
                fn default() -> Self {
                    serde_json::from_str(r#"{"coins":0}"#).unwrap()
                }
            }

            impl Purse {
                fn reset(&mut self) {
                    *self = Self::default();
                }
            }

            #[loom::data]
            #[serde(tag = "is")]
            enum Tagged {
                Purse(Purse),
            }

            #[loom::data]
            #[derive(Default)]
            struct Chest {
                opened: u32,
                best: Purse,
                list: Vec<Purse>,
                named: HashMap<String, Purse>,
                tagged: Option<Tagged>,
                weight: $real,
                counts: BTreeMap<String, u32>,
            }

            #[loom::data]
            #[derive(Default)]
            #[serde(rename_all = "camelCase")]
            struct Pouch {
                times_opened: u32,
                purse: Purse,
            }

            #[loom::task]
            pub(super) async fn charge(_task: &Task, _bill: Purse) -> Result<Purse, Retry> {
                unreachable!("the test ends each try")
            }

            #[loom::context]
            pub(super) struct Inn {
                purse: Value<Purse>,
                #[visible]
                chest: Value<Chest>,
                pouch: Value<Pouch>,
                purses: Map<Name, Purse>,
                #[visible]
                history: Recent<u64, $kept>,
                rooms: Children<Room>,
                packets: Children<Packet>,
            }

            #[loom::context(owner = Inn)]
            pub(super) struct Packet {
                purse: Value<Purse>,
                purses: Map<Name, Purse>,
                past: Recent<Purse, 2>,
            }

            #[loom::events]
            impl Packet {
                #[internal]
                fn wrap(&self, purse: Purse) {
                    self.purse.set(purse.clone());
                    self.purses.insert(&loom::name!("a"), purse.clone());
                    self.past.push(purse);
                }

                #[event]
                fn cash_in(&self, cx: &Cx<Self>) -> u32 {
                    let coins = self.purse.get().coins;
                    cx.delete_self_if().agrees();
                    coins
                }

                #[internal]
                fn agrees(&self) -> bool {
                    true
                }

                #[internal]
                fn content(&self, how: &str) -> Option<Purse> {
                    match how {
                        "value" => Some(self.purse.get()),
                        "update" => Some(self.purse.update(|purse| purse.clone())),
                        "map" => self.purses.get(&loom::name!("a")),
                        "entries" => self.purses.entries().pop().map(|(_, purse)| purse),
                        "recent" => self.past.entries().pop().map(|(_, purse)| purse),
                        _ => None,
                    }
                }
            }

            #[loom::context(owner = Inn)]
            pub(super) struct Room {
                guests: Children<Guest>,
            }

            #[loom::context(owner = Room)]
            pub(super) struct Guest {
                $($guest)*
            }

            #[loom::events]
            impl Inn {
                #[event]
                fn earn(&self) {
                    self.purse.update(|purse| purse.coins += 1);
                    self.purses.update(&loom::name!("a"), |purse| purse.coins += 1);
                }

                #[event]
                fn fill(&self, purse: Purse) {
                    self.purse.set(purse.clone());
                    self.purses.insert(&loom::name!("a"), purse);
                }

                #[event]
                fn pack(&self, chest: Chest) {
                    self.chest.set(chest);
                }

                #[event]
                fn stow(&self, purse: Purse) {
                    self.pouch.set(Pouch { times_opened: 0, purse });
                }

                #[event]
                fn change(&self, how: String) {
                    let (a, b) = (loom::name!("a"), loom::name!("b"));
                    match how.as_str() {
                        "set" => self.purse.set(Purse::default()),
                        "take" => drop(self.purses.insert(&b, self.purse.take())),
                        "remove" => drop(self.purses.remove(&a).map(|purse| self.purses.insert(&b, purse))),
                        "hand_out" => drop(self.purses.insert(&b, self.purse.update(std::mem::take))),
                        "take_all" => drop(self.purses.take()),
                        "open" => self.chest.update(|chest| {
                            chest.opened += 1;
                            chest.counts.remove("gems");
                        }),
                        "sort" => self.chest.update(|chest| {
                            chest.list.reverse();
                            chest.list.insert(0, Purse::default());
                        }),
                        "method" => self.purse.update(|purse| purse.reset()),
                        "part" => self.chest.update(|chest| chest.best = Purse::default()),
                        "item" => self.chest.update(|chest| chest.list[0].reset()),
                        "nested" => self.pouch.update(|pouch| pouch.purse = Purse::default()),
                        "renamed" => self.pouch.update(|pouch| pouch.times_opened += 1),
                        "swap" => self.chest.update(|chest| std::mem::swap(&mut chest.best, &mut chest.list[0])),
                        "assign" => self.purse.update(|purse| *purse = Purse::default()),
                        "replace" => _ = self.purse.update(|purse| std::mem::take(purse).coins),
                        "reset" => self.purse.update(Purse::reset),
                        "pop" => drop(self.chest.update(|chest| chest.list.pop())),
                        _ => unreachable!(),
                    }
                }

                #[event]
                fn wrap(&self, purse: Purse) {
                    self.packets.get_or_create(&loom::name!("gift")).wrap(purse);
                }

                #[event]
                fn unwrap(&self, how: String) {
                    let content = self.packets.get("gift").unwrap().content(&how);
                    self.packets.delete("gift");
                    self.purse.set(content.unwrap_or_default());
                }

                #[event]
                fn copy(&self, cx: &Cx<Self>, how: String) {
                    let copy = loom::name!("copy");
                    match how.as_str() {
                        "insert" => drop(self.purses.insert(&copy, self.purse.get())),
                        "changed" => {
                            let mut purse = self.purse.get();
                            purse.coins = 9;
                            self.purses.insert(&copy, purse);
                        }
                        "assign" => self.purses.update(&copy, |purse| *purse = self.purse.get()),
                        "lent" => self.purse.update(|purse| _ = self.purses.insert(&copy, purse.clone())),
                        "entries" => drop(self.purses.insert(&copy, self.purses.entries().remove(0).1)),
                        "push" => self.chest.update(|chest| chest.list.push(self.purse.get())),
                        "within" => self.chest.update(|chest| chest.list.push(chest.best.clone())),
                        "changed within" => self.chest.update(|chest| {
                            let mut purse = chest.best.clone();
                            purse.coins = 9;
                            chest.list.push(purse);
                        }),
                        "read within" => {
                            let mut purse = self.chest.get().best;
                            purse.coins = 9;
                            self.chest.update(|chest| chest.list.push(purse));
                        }
                        "over" => self.chest.update(|chest| chest.best = self.purse.get()),
                        "call" => self.packets.get_or_create(&copy).wrap(self.purse.get()),
                        "send" => cx.send(&cx.address()).wrap(self.purse.get()),
                        "timer" => cx.timer("wrap").after(std::time::Duration::from_secs(1)).wrap(self.purse.get()),
                        "task" => drop(cx.start::<charge>(self.purse.get())),
                        "coins" => self.purses.update(&copy, |purse| purse.coins += self.purse.get().coins),
                        _ => self.chest.update(|chest| _ = chest.counts.insert(how, self.purse.get().coins)),
                    }
                }

                #[event]
                #[allow(unused_variables)]
                fn tip(&self, coins: u32, $($arguments)*) {
                    self.purse.update(|purse| purse.coins += coins);
                }

                #[event]
                fn record(&self, count: u32) -> Vec<u64> {
                    for _ in 0..count {
                        self.history.push(self.history.count() + 1);
                    }
                    self.history.entries().into_iter().map(|(_, entry)| entry).collect()
                }

                #[internal]
                #[allow(unused_variables)]
                fn pay(&self, coins: u32, $($arguments)*) {
                    self.purse.update(|purse| purse.coins += coins);
                }

                #[event]
                fn bill(&self, cx: &Cx<Self>, bill: Purse) {
                    cx.start::<charge>(bill);
                }

                #[on_finished(charge)]
                fn paid(&self, paid: Purse) {
                    self.purse.set(paid);
                }

                #[event]
                fn check_in(&self, room: Name) {
                    self.rooms.get_or_create(&room).check_in();
                }

                #[event]
                fn change_room(&self, cx: &Cx<Self>, from: Name, to: Name) {
                    let guest = self.rooms.get_or_create(&from).leave(&cx.address().child(&to));
                    self.rooms.get_or_create(&to).arrive(guest);
                }

                /// Copies the gift's purse and deletes the gift, each in a destructor.
                #[event]
                fn tidy_up(&self, is_copy_first: bool) {
                    let purse = self.packets.get("gift").unwrap().content("value").unwrap();
                    let copy = crate::destructors::OnDrop(|| _ = self.purses.insert(&loom::name!("copy"), purse.clone()));
                    let _delete = crate::destructors::OnDrop(|| _ = self.packets.delete("gift"));
                    if is_copy_first {
                        drop(copy);
                    }
                }

                #[event]
                fn close(&self, room: Name) {
                    self.rooms.delete(&room);
                }

                $($methods)*
            }

            #[loom::events]
            impl Room {
                #[internal]
                fn check_in(&self) {
                    self.guests.create(&loom::name!("ada"));
                }

                #[internal]
                fn leave(&self, to: &Address<Room>) -> Parcel<Guest> {
                    self.guests.detach(&loom::name!("ada"), to).unwrap()
                }

                #[internal]
                fn arrive(&self, guest: Parcel<Guest>) {
                    assert!(self.guests.attach(guest).is_ok());
                }
            }

            #[loom::events]
            impl Guest {}

            $($more)*
        }
    };
}

build!(old, kept: 10, real: f32, members: {}, arguments: {}, guest: {}, methods: {},);

build!(
    new,
    kept: 15,
    real: f64,
    members: {
        #[serde(default)]
        gems: u32,
        #[serde(default = "three")]
        lives: u8,
        motto: Option<String>,
    },
    arguments: { #[default] gems: u32, note: Option<String> },
    guest: { pets: Children<Pet> },
    methods: {
        #[event]
        fn promise(&self, cx: &Cx<Self>, gems: u32) {
            cx.timer("pay").after(std::time::Duration::from_secs(1)).pay(70, gems, None);
        }

        #[event]
        fn adopt(&self, cx: &Cx<Self>, pet: Address<Pet>) -> bool {
            cx.create_unique(&pet).is_some()
        }
    },
    fn three() -> u8 {
        3
    }

    #[loom::context(owner = Guest, unique)]
    pub(super) struct Pet {}

    #[loom::events]
    impl Pet {}
);

/// A world in which the new build has run these events, and that an old node has then taken over.
fn taken_over(events: &[(&str, Value)]) -> Sandbox<old::Inn> {
    let inn = Sandbox::<old::Inn>::new().upgrade::<new::Inn>();
    for (event, args) in events {
        inn.call("/", event, args.clone()).unwrap();
    }
    inn.force_upgrade()
}

fn purse(coins: u32, gems: u32, lives: u8) -> Value {
    json!({"coins": coins, "gems": gems, "lives": lives, "motto": null})
}

fn change(inn: &Sandbox<old::Inn>, how: &str) -> Result<Value, Declined> {
    inn.call("/", "change", json!({ "how": how }))
}

#[test]
fn an_old_build_keeps_the_new_members_of_a_struct_that_it_updates() {
    // No lives are not the default, though they are zero.
    for (gems, lives) in [(500, 3), (0, 0), (0, 3)] {
        let inn = taken_over(&[("fill", json!({"purse": purse(1, gems, lives)}))]);
        inn.call("/", "earn", json!({})).unwrap();
        let state = inn.upgrade::<new::Inn>().inspect("/");
        assert_eq!([&state["purse"], &state["purses"]["a"]], [&purse(2, gems, lives); 2]);
    }
}

fn chest(opened: u32, list: &[Value], counts: &Value) -> Value {
    let named = json!({"x": purse(4, 40, 3), "y": purse(5, 0, 1), "z": purse(6, 0, 3)});
    let tagged = json!({"is": "Purse", "coins": 7, "gems": 70, "lives": 3, "motto": "hi"});
    json!({"opened": opened, "best": purse(1, 10, 3), "list": list, "named": named, "tagged": tagged, "weight": 0.1, "counts": counts})
}

#[test]
fn an_old_build_keeps_the_new_members_of_the_parts_that_it_leaves_unchanged() {
    let (first, second) = (purse(2, 20, 3), purse(3, 30, 0));
    let packed = chest(0, &[first.clone(), second.clone()], &json!({"gems": 1, "keys": 2}));
    let inn = taken_over(&[("pack", json!({ "chest": packed }))]);
    change(&inn, "open").unwrap();
    // The list's new item might be a changed copy of another.
    let declined = change(&inn, "sort").unwrap_err();
    assert!(declined.message.contains("`gems`"), "{declined}");
    let inn = inn.upgrade::<new::Inn>();
    assert_eq!(inn.inspect("/")["chest"], chest(1, &[first.clone(), second.clone()], &json!({"keys": 2})));
    inn.call("/", "change", json!({"how": "sort"})).unwrap();
    assert_eq!(inn.inspect("/")["chest"], chest(1, &[purse(0, 0, 3), second, first], &json!({"keys": 2})));
}

#[test]
fn an_old_build_refuses_to_replace_or_move_a_value_unless_the_new_members_have_their_defaults() {
    for how in ["set", "assign", "replace", "take", "remove", "hand_out", "take_all", "swap", "pop"] {
        let fill = |gems| {
            let chest = json!({"opened": 0, "best": purse(1, 0, 3), "list": [purse(2, gems, 3)], "named": {}, "weight": 0.5, "counts": {}});
            taken_over(&[("fill", json!({"purse": purse(1, gems, 3)})), ("pack", json!({ "chest": chest }))])
        };
        let declined = change(&fill(5), how).expect_err(how);
        assert!(declined.code == "handler_failed" && declined.message.contains("`gems`"), "{how}: {declined}");
        change(&fill(0), how).expect(how);
    }
}

#[test]
fn an_old_build_refuses_to_delete_a_context_out_of_which_it_has_read_a_value_without_its_new_members() {
    for world in [Sandbox::<new::Inn>::together, Sandbox::new] {
        let unwrap = |gems, how| {
            let inn = world();
            inn.call("/", "wrap", json!({"purse": purse(1, gems, 3)})).unwrap();
            inn.force_upgrade::<old::Inn>().call("/", "unwrap", json!({ "how": how }))
        };
        for how in ["value", "update", "map", "entries", "recent"] {
            let declined = unwrap(5, how).expect_err(how);
            assert!(declined.code == "handler_failed" && declined.message.contains("`gems`"), "{how}: {declined}");
            unwrap(0, how).expect(how);
        }
        unwrap(5, "unseen").unwrap();
    }
}

#[test]
fn a_context_does_not_have_itself_deleted_after_it_has_read_a_value_without_its_new_members() {
    for gems in [0, 5] {
        let inn = taken_over(&[("wrap", json!({"purse": purse(1, gems, 3)}))]);
        assert_eq!(inn.call("/packet:gift", "cash_in", json!({})).is_ok(), gems == 0);
    }
}

#[test]
fn an_old_build_refuses_to_lose_new_members_if_destructors_copy_and_delete() {
    for is_copy_first in [false, true] {
        let inn = Sandbox::<new::Inn>::together();
        inn.call("/", "wrap", json!({"purse": purse(1, 5, 3)})).unwrap();
        let inn = inn.force_upgrade::<old::Inn>();
        let declined = inn.call("/", "tidy_up", json!({ "is_copy_first": is_copy_first })).unwrap_err();
        assert!(declined.message.contains("`gems`"), "{declined}");
    }
}

/// The new member comes first, so the builds put the items in different orders. One item also leaves a member out.
#[test]
fn an_item_of_a_set_is_not_taken_for_another() {
    macro_rules! build {
        ($name:ident { $($members:tt)* }) => {
            mod $name {
                use loom::prelude::*;

                #[loom::data]
                #[derive(Eq, PartialOrd, Ord)]
                pub(super) struct Ring {
                    $($members)*
                    #[serde(skip_serializing_if = "Option::is_none")]
                    stone: Option<u8>,
                }

                #[loom::context]
                pub(super) struct Hand {
                    rings: Value<std::collections::BTreeSet<Ring>>,
                }

                #[loom::events]
                impl Hand {
                    #[event]
                    fn wear(&self, more: Vec<Ring>) {
                        self.rings.update(|rings| rings.extend(more));
                    }
                }
            }
        };
    }
    build!(old {});
    build!(new {
        #[serde(default)]
        luck: i8,
    });

    let (hand, rings) = (Sandbox::<new::Hand>::new(), json!([{"luck": -1, "stone": 2}, {"luck": 0}]));
    hand.call("/", "wear", json!({ "more": rings })).unwrap();
    let hand = hand.force_upgrade::<old::Hand>();
    // It may refuse.
    drop(hand.call("/", "wear", json!({"more": []})));
    assert_eq!(hand.upgrade::<new::Hand>().inspect("/")["rings"], rings);
}

/// Two members have one name, and different defaults.
#[test]
fn a_member_is_not_taken_to_have_the_default_of_its_namesake() {
    macro_rules! build {
        ($name:ident { $($members:tt)* } $($more:item)*) => {
            mod $name {
                use loom::prelude::*;

                #[loom::data]
                #[derive(Default)]
                struct Pet {
                    #[serde(default)]
                    lives: u8,
                }

                #[loom::data]
                #[derive(Default)]
                struct Hero {
                    pet: Option<Pet>,
                    coins: u32,
                    $($members)*
                }

                #[loom::context]
                pub(super) struct Camp {
                    hero: Value<Hero>,
                }

                #[loom::events]
                impl Camp {
                    #[event]
                    fn earn(&self) {
                        self.hero.update(|hero| hero.coins += 1);
                    }
                }

                $($more)*
            }
        };
    }
    build!(old {});
    build!(new { #[serde(default = "three")] lives: u8 }
        fn three() -> u8 { 3 }
    );

    let camp = Sandbox::<new::Camp>::new();
    camp.call("/", "earn", json!({})).unwrap();
    let camp = camp.force_upgrade::<old::Camp>();
    camp.call("/", "earn", json!({})).unwrap();
    assert_eq!(camp.upgrade::<new::Camp>().inspect("/")["hero"], json!({"pet": null, "coins": 2, "lives": 0}));
}

#[test]
fn a_value_that_a_function_assigns_within_an_update_does_not_get_the_new_members_of_the_old_one() {
    let inn = taken_over(&[("fill", json!({"purse": purse(1, 5, 3)}))]);
    let is_refused = change(&inn, "reset").is_err();
    let stored = inn.upgrade::<new::Inn>().inspect("/")["purse"].clone();
    assert!(is_refused || stored == purse(0, 0, 3), "features-1: the empty purse is {stored}");
}

#[test]
fn no_copy_lacks_the_new_members_of_its_original() {
    for world in [Sandbox::<new::Inn>::together, Sandbox::new] {
        let copy = |gems, how| {
            let inn = world();
            let chest =
                json!({"opened": 0, "best": purse(2, gems, 3), "list": [], "named": {}, "weight": 0.5, "counts": {}});
            inn.call("/", "fill", json!({"purse": purse(1, gems, 3)})).unwrap();
            if how == "within" {
                inn.call("/", "pack", json!({ "chest": chest })).unwrap();
            }
            inn.force_upgrade::<old::Inn>().call("/", "copy", json!({ "how": how }))
        };
        for how in ["insert", "changed", "assign", "lent", "entries", "push", "within", "call", "send", "timer", "task"]
        {
            let declined = copy(5, how).expect_err(how);
            assert!(declined.code == "handler_failed" && declined.message.contains("`gems`"), "{how}: {declined}");
            copy(0, how).expect(how);
        }
        // These copy only what the old build knows whole.
        for how in ["coins", "count"] {
            copy(5, how).expect(how);
        }
    }
}

#[test]
fn no_changed_copy_within_the_same_value_lacks_the_new_members_of_its_original() {
    let chest = json!({"opened": 0, "best": purse(2, 5, 3), "list": [], "named": {}, "weight": 0.5, "counts": {}});
    let inn = taken_over(&[("pack", json!({ "chest": chest }))]);
    let is_refused = inn.call("/", "copy", json!({"how": "changed within"})).is_err();
    let list = inn.upgrade::<new::Inn>().inspect("/")["chest"]["list"].clone();
    assert!(is_refused || list == json!([purse(9, 5, 3)]), "features-1: the copy is {list}");
}

/// With no coins, a purse that is emptied looks unchanged to the old build. With one, so does one that is copied over.
#[test]
fn whatever_the_old_build_confirms_is_what_the_new_one_would_have_done() {
    let changes = ["set", "assign", "reset", "method", "part", "item", "nested", "renamed", "swap", "sort", "open"];
    let copies = ["changed within", "read within", "over"];
    let mut wrong = Vec::new();
    for (event, how) in changes.map(|how| ("change", how)).into_iter().chain(copies.map(|how| ("copy", how))) {
        for (coins, gems_in_chest) in [(0, 0), (0, 7), (1, 0), (1, 7)] {
            let (kept, held) = (json!({"purse": purse(coins, 5, 3)}), purse(coins, gems_in_chest, 3));
            let list = [purse(coins, 2 * gems_in_chest, 3)];
            let chest = json!({"opened": 0, "best": held, "list": list, "named": {}, "weight": 0.5, "counts": {}});
            let events = [("fill", kept.clone()), ("stow", kept), ("pack", json!({ "chest": chest }))];
            let (old, new) = (taken_over(&events), taken_over(&events).upgrade::<new::Inn>());
            match old.call("/", event, json!({ "how": how })) {
                Ok(_) => drop(new.call("/", event, json!({ "how": how })).unwrap()),
                Err(declined) => assert!(!matches!(how, "renamed" | "open"), "{how}: {declined}"),
            }
            if old.upgrade::<new::Inn>().inspect("/") != new.inspect("/") {
                wrong.push((how, coins, gems_in_chest));
            }
        }
    }
    assert_eq!(wrong, []);
}

/// No node of the later build is running here, so the call does not wait for one.
#[test]
#[should_panic(expected = "features-1")]
fn no_event_fails_because_a_later_build_has_added_a_member() {
    let inn = taken_over(&[("fill", json!({"purse": purse(1, 5, 3)}))]);
    let declined = ["set", "take", "remove"].map(|how| change(&inn, how).err());
    assert!(declined.iter().all(Option::is_none), "features-1: {declined:?}");
}

#[test]
fn a_call_is_not_confirmed_without_its_new_argument() {
    let inn = taken_over(&[]);
    inn.call("/", "tip", json!({"coins": 1, "gems": 0, "note": null, "of_no_build": 0.1})).unwrap();
    inn.call("/", "fill", json!({"purse": purse(1, 0, 3)})).unwrap();
    assert!(inn.call("/", "fill", json!({"purse": purse(1, 5, 3)})).is_err());
    let outcome = inn.call("/", "tip", json!({"coins": 1, "gems": 5}));
    assert!(outcome.is_err(), "a handler that knows of no gems has confirmed the call");
}

#[test]
fn a_timer_whose_new_argument_is_not_its_default_waits_for_the_new_build() {
    for (gems, paid_by_old) in [(0, 70), (5, 0)] {
        let inn = taken_over(&[("promise", json!({ "gems": gems }))]);
        inn.advance(Duration::from_secs(2));
        assert_eq!(inn.inspect("/")["purse"]["coins"], paid_by_old);
        let inn = inn.upgrade::<new::Inn>();
        inn.advance(Duration::from_secs(60));
        assert_eq!(inn.inspect("/")["purse"]["coins"], 70);
    }
}

#[test]
fn a_task_with_a_new_member_in_its_input_is_not_tried_by_the_old_build() {
    let inn = taken_over(&[("bill", json!({"bill": purse(1, 5, 3)}))]);
    inn.tasks::<old::charge>()[0].fail(loom::Retry::because("the new node has stopped"));
    inn.advance(Duration::from_secs(5));
    assert!(inn.tasks::<old::charge>().is_empty());

    // Nor is it handed the input along with a result.
    let inn = taken_over(&[("bill", json!({"bill": purse(1, 5, 3)}))]);
    inn.tasks::<old::charge>()[0].finish(old::Purse { coins: 8 });
    assert_eq!(inn.inspect("/")["purse"]["coins"], 0);
    let inn = inn.upgrade::<new::Inn>();
    inn.advance(Duration::from_secs(60));
    assert_eq!(inn.inspect("/")["purse"]["coins"], 8);
}

#[test]
fn a_rejected_follow_up_keeps_its_new_member_though_the_later_build_has_renamed_its_handler() {
    macro_rules! build {
        ($name:ident, $refund:ident, { $($members:tt)* }) => {
            mod $name {
                use loom::prelude::*;

                #[loom::data]
                struct Money {
                    coins: u32,
                    $($members)*
                }

                #[loom::context]
                pub(super) struct Bank {
                    accounts: Children<Account>,
                    refunded: Outputs<Money>,
                    level: Value<u8>,
                }

                #[loom::context(owner = Bank)]
                struct Account {}

                #[loom::events]
                impl Bank {
                    /// No build can read the level, so the rejection is postponed until that is repaired.
                    #[event]
                    fn pay(&self, cx: &Cx<Self>, amount: Money) {
                        cx.former::<Value<u16>>("level").set(300);
                        cx.send(&cx.address().child::<Account>(&loom::name!("none"))).credit(amount, 0);
                    }

                    #[event]
                    fn repair(&self, cx: &Cx<Self>) {
                        cx.former::<Value<u16>>("level").take();
                    }

                    #[on_rejected(Account::credit)]
                    fn $refund(&self, amount: Money) {
                        self.level.get();
                        self.refunded.emit(amount);
                    }
                }

                #[loom::events]
                impl Account {
                    #[internal]
                    fn credit(&self, amount: Money, fee: u32) -> u32 {
                        amount.coins - fee
                    }
                }
            }
        };
    }
    build!(old, refund, {});
    build!(new, take_back, { #[serde(default)] gems: u32 });

    for (gems, refund) in [(0, json!({"coins": 3})), (500, json!({"coins": 3, "gems": 500}))] {
        let bank = Sandbox::<new::Bank>::new();
        bank.call("/", "pay", json!({"amount": {"coins": 3, "gems": gems}})).unwrap();
        let bank = bank.force_upgrade::<old::Bank>();
        bank.root().repair();
        bank.advance(Duration::from_secs(60));
        let bank = bank.upgrade::<new::Bank>();
        bank.advance(Duration::from_secs(60));
        assert_eq!(bank.outputs("/"), [refund]);
    }
}

/// Pushes so many entries, and checks that the last `kept` of all `total` are there, in a mirror too.
#[track_caller]
fn record<R: Root>(inn: &Sandbox<R>, count: u64, total: &mut u64, kept: u64) {
    *total += count;
    let entries = inn.call("/", "record", json!({ "count": count })).unwrap();
    let expected = Vec::from_iter(total.saturating_sub(kept) + 1..=*total);
    assert_eq!(entries, json!(expected));
    let view = inn.view("/").unwrap();
    let mut shown = Vec::from_iter(view["history"].as_object().unwrap().values().map(|entry| entry.as_u64().unwrap()));
    shown.sort_unstable();
    assert_eq!(shown, expected);
}

#[test]
fn a_list_whose_bound_changes_keeps_its_newest_entries_through_a_rollout() {
    for before in [3, 10, 29, 109] {
        let (inn, mut total) = (Sandbox::<old::Inn>::together(), 0);
        record(&inn, before, &mut total, 10);
        let mut inn = inn.upgrade::<new::Inn>();
        record(&inn, 5, &mut total, 15);
        for count in [1, 2, 7, 20] {
            let old = inn.force_upgrade::<old::Inn>();
            record(&old, count, &mut total, 10);
            inn = old.upgrade();
            record(&inn, 1, &mut total, 15);
        }
        assert_eq!(inn.inspect("/")["history"]["entries"].as_array().unwrap().len(), 15, "cells were left behind");
    }
}

#[test]
fn an_old_build_tells_the_directory_of_findable_contexts_whose_kind_it_does_not_know() {
    let found = |inn: &Sandbox<new::Inn>| inn.call("/", "loom.find", json!({"kind": "pet", "name": "rex"})).unwrap();
    let inn = taken_over(&[("check_in", json!({"room": "a"})), ("adopt", json!({"pet": "/room:a/guest:ada/pet:rex"}))]);
    inn.call("/", "change_room", json!({"from": "a", "to": "b"})).unwrap();
    let inn = inn.upgrade::<new::Inn>();
    assert_eq!(found(&inn), json!({"paths": ["/room:b/guest:ada/pet:rex"]}));

    let inn = inn.force_upgrade::<old::Inn>();
    inn.call("/", "close", json!({"room": "b"})).unwrap();
    assert_eq!(found(&inn.upgrade()), json!({"paths": []}));
}

#[test]
fn a_view_with_a_value_that_the_build_cannot_read_is_not_shown_without_it() {
    #[loom::context]
    struct Narrow {
        #[visible]
        scores: loom::Map<u32, u8>,
    }

    #[loom::events]
    impl Narrow {}

    #[loom::context]
    struct Wide {
        #[visible]
        scores: loom::Map<u32, u16>,
    }

    #[loom::events]
    impl Wide {
        #[event]
        fn score(&self, points: u16) {
            self.scores.insert(&1, points);
        }
    }

    let view = |points| {
        let board = Sandbox::<Wide>::new();
        board.root().score(points);
        board.force_upgrade::<Narrow>().view("/")
    };
    assert_eq!(view(200), Ok(json!({"scores": {"1": 200}})));
    assert_eq!(view(300).unwrap_err().code, "unavailable");
}
