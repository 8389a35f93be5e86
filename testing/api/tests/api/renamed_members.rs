//! What an old build makes of a later one's members does not depend on what any member is called.

use loom::Root;
use loom::testing::{Sandbox, Value, json};

/// Two builds whose root keeps a `Hero`, and changes it in these ways. The second has the further members in its `Purse`.
macro_rules! builds {
    ($members:tt $items:tt $changes:tt) => {
        builds!(@ old {} $items $changes);
        builds!(@ new $members $items $changes);
    };
    (@ $name:ident { $($members:tt)* } { $($item:item)* } { $this:ident: $($how:literal => $change:expr,)* }) => {
        mod $name {
            use loom::prelude::*;

            #[loom::data]
            #[derive(Default)]
            struct Purse {
                coins: u32,
                $($members)*
            }

            $($item)*

            #[loom::context]
            pub(super) struct Camp {
                hero: Value<Hero>,
                spare: Value<Purse>,
            }

            #[loom::events]
            impl Camp {
                #[event]
                fn fill(&self, hero: Hero, spare: Purse) {
                    self.hero.set(hero);
                    self.spare.set(spare);
                }

                #[event]
                fn change(&$this, how: String) {
                    match how.as_str() {
                        $($how => $change,)*
                        _ => unreachable!(),
                    }
                }
            }
        }
    };
}

/// Whether the old build confirms a change. If so it must leave what the new one would have, and otherwise what there was.
#[track_caller]
fn is_confirmed<Old: Root, New: Root>(hero: &Value, spare: &Value, how: &str) -> bool {
    let [taken_over, new] = [(); 2].map(|()| {
        let camp = Sandbox::<New>::new();
        camp.call("/", "fill", json!({"hero": hero, "spare": spare})).unwrap();
        camp
    });
    let old = taken_over.force_upgrade::<Old>();
    let is_confirmed = old.call("/", "change", json!({ "how": how })).is_ok();
    if is_confirmed {
        new.call("/", "change", json!({ "how": how })).unwrap();
    }
    assert_eq!(old.force_upgrade::<New>().inspect("/"), new.inspect("/"), "{how}");
    is_confirmed
}

fn purse(gems: u32) -> Value {
    json!({"coins": 0, "gems": gems})
}

#[test]
fn a_member_is_not_taken_for_the_one_whose_name_it_is_stored_under() {
    builds!({ #[serde(default)] gems: u32 } {
        #[loom::data]
        #[derive(Default)]
        struct Hero {
            #[serde(rename = "level")]
            purse: Purse,
            #[serde(rename = "purse")]
            level: u32,
        }
    } { self:
        "empty" => self.hero.update(|hero| hero.purse = Purse::default()),
        "copy" => self.hero.update(|hero| hero.purse = self.spare.get()),
        "earn" => self.hero.update(|hero| hero.level += 1),
    });
    let run =
        |gems, how| is_confirmed::<old::Camp, new::Camp>(&json!({"level": purse(gems), "purse": 1}), &purse(7), how);
    assert_eq!([run(0, "copy"), run(5, "empty"), run(5, "earn")], [false, false, true]);
}

#[test]
fn a_transparent_member_is_not_taken_for_one_of_its_own() {
    builds!({ #[serde(default)] gems: u32 } {
        #[loom::data]
        #[derive(Default)]
        #[serde(transparent)]
        struct Hero {
            coins: Purse,
        }
    } { self:
        "empty" => self.hero.update(|hero| hero.coins = Purse::default()),
        "copy" => self.hero.update(|hero| hero.coins = self.spare.get()),
    });
    is_confirmed::<old::Camp, new::Camp>(&purse(5), &purse(0), "empty");
    is_confirmed::<old::Camp, new::Camp>(&purse(0), &purse(7), "copy");
}

#[test]
fn a_member_is_found_under_each_rule_of_renaming() {
    macro_rules! check {
        ($($rule:literal => $name:literal),*) => {$({
            builds!({ #[serde(default)] gems: u32 } {
                #[loom::data]
                #[derive(Default)]
                #[serde(rename_all = $rule)]
                struct Hero {
                    times_paid: u32,
                    #[serde(rename = "timespaid")]
                    purse: Purse,
                }
            } { self:
                "earn" => self.hero.update(|hero| hero.times_paid += 1),
            });
            let hero = json!({$name: 1, "timespaid": purse(5)});
            assert!(is_confirmed::<old::Camp, new::Camp>(&hero, &purse(0), "earn"), $rule);
        })*};
    }
    check!("camelCase" => "timesPaid", "PascalCase" => "TimesPaid", "kebab-case" => "times-paid",
        "UPPERCASE" => "TIMES_PAID", "SCREAMING-KEBAB-CASE" => "TIMES-PAID");
}

/// The schema has the name by which it is read.
#[test]
fn a_new_member_that_is_written_under_its_alias_is_not_erased() {
    builds!({ #[serde(default, rename(serialize = "jewels"), alias = "jewels")] gems: u32 } {
        type Hero = Purse;
    } { self:
        "earn" => self.hero.update(|hero| hero.coins += 1),
        "copy" => self.hero.set(self.spare.get()),
    });
    for how in ["earn", "copy"] {
        is_confirmed::<old::Camp, new::Camp>(&purse(5), &purse(7), how);
    }
}

/// A build with these options for its root, these attributes on a pet's lives, and these further members of its hero.
macro_rules! with_pet {
    ($name:ident, ($($options:tt)*), [$($lives:tt)*], { $($hero:tt)* }, $($upgrade:tt)*) => {
        mod $name {
            use loom::prelude::*;

            #[loom::data]
            #[derive(Default)]
            struct Pet {
                #[serde(default, $($lives)*)]
                lives: Vec<u8>,
            }

            #[loom::data]
            #[derive(Default)]
            struct Hero {
                coins: u32,
                $($hero)*
            }

            #[loom::context($($options)*)]
            pub(super) struct Camp {
                hero: Value<Hero>,
            }

            #[loom::events]
            impl Camp {
                #[event]
                fn fill(&self, hero: Hero) {
                    self.hero.set(hero);
                }

                #[event]
                fn earn(&self) {
                    self.hero.update(|hero| hero.coins += 1);
                }

                $($upgrade)*
            }
        }
    };
}

/// The old build writes the name once, and so does the new one.
#[test]
fn a_new_member_is_not_hidden_by_a_namesake_that_the_new_build_leaves_out() {
    with_pet!(old, (version = 1), [], { pet: Pet },);
    with_pet!(new, (version = 1), [skip_serializing_if = "Vec::is_empty"], { pet: Pet, #[serde(default)] lives: u8 },);

    let (camp, hero) = (Sandbox::<new::Camp>::new(), |coins| json!({"coins": coins, "pet": {}, "lives": 5}));
    camp.call("/", "fill", json!({"hero": hero(0)})).unwrap();
    let camp = camp.force_upgrade::<old::Camp>();
    camp.call("/", "earn", json!({})).unwrap();
    camp.call("/", "fill", json!({"hero": hero(9)})).unwrap_err();
    assert_eq!(camp.upgrade::<new::Camp>().inspect("/")["hero"], hero(1));
}

#[test]
fn a_name_that_only_an_earlier_version_wrote_holds_nothing_up() {
    with_pet!(first, (version = 1), [], { dog: Pet, hat: u8 },);
    with_pet!(old, (version = 2, retired = ["fill.hero"]), [], { #[serde(alias = "dog")] pet: Pet },
        #[upgrade(converts = ["hero"])] fn upgrade(&self, _from: u32) { self.hero.update(|_| {}); });
    with_pet!(new, (version = 2, retired = ["fill.hero"]), [], { #[serde(alias = "dog")] pet: Pet, #[serde(default)] gems: u8 },
        #[upgrade(converts = ["hero"])] fn upgrade(&self, _from: u32) { self.hero.update(|_| {}); });

    let camp = Sandbox::<first::Camp>::new();
    camp.call("/", "fill", json!({"hero": {"coins": 1, "dog": {"lives": [9]}, "hat": 1}})).unwrap();
    let camp = camp.upgrade::<old::Camp>().upgrade::<new::Camp>().force_upgrade::<old::Camp>();
    camp.call("/", "fill", json!({"hero": {"coins": 2, "pet": {}}})).unwrap();
}

#[test]
fn a_clients_new_member_is_not_hidden_within_one_that_the_old_build_renames() {
    macro_rules! check {
        ($spelling:literal, $($attribute:tt)*) => {{
            builds!({ #[serde(default)] gems: u32 } {
                #[loom::data]
                #[derive(Default)]
                struct Hero {
                    #[serde(default, $($attribute)*)]
                    purse: Purse,
                }
            } { self:
                "empty" => self.hero.set(Hero::default()),
            });
            let camp = Sandbox::<new::Camp>::new().force_upgrade::<old::Camp>();
            let fill = |hero| camp.call("/", "fill", json!({"hero": hero, "spare": purse(0)}));
            fill(json!({"purse": {"coins": 1}})).unwrap();
            fill(json!({$spelling: purse(5)})).unwrap_err();
        }};
    }
    check!("spare", alias = "spare");
}

/// The second build can't read what the first has written.
#[test]
fn a_deploy_is_refused_if_it_drops_the_alias_under_which_a_member_was_written() {
    with_pet!(old, (version = 1), [rename(serialize = "souls"), alias = "souls"], { pet: Pet },);
    with_pet!(new, (version = 1), [], { pet: Pet },);

    let verdict = Sandbox::<old::Camp>::new().check_build::<new::Camp>();
    assert!(verdict.is_err(), "a build that would erase the pet's lives was let in");
}

#[test]
fn a_call_is_not_confirmed_without_a_new_member_that_its_client_spells_by_an_alias() {
    with_pet!(old, (version = 1), [], { pet: Pet },);
    with_pet!(new, (version = 1), [], { pet: Pet, #[serde(default, alias = "jewels")] gems: u8 },);

    let camp = Sandbox::<new::Camp>::new().force_upgrade::<old::Camp>();
    let outcome = camp.call("/", "fill", json!({"hero": {"coins": 1, "pet": {}, "jewels": 5}}));
    assert!(outcome.is_err(), "a build that knows of no gems has confirmed the call");
    camp.call("/", "fill", json!({"hero": {"coins": 1, "pet": {}, "jewels": 0, "of_no_build": 5}})).unwrap();
}

#[test]
fn so_long_as_it_keeps_that_alias_a_build_may_write_the_member_under_either_name() {
    with_pet!(old, (version = 1), [rename(deserialize = "souls"), alias = "lives"], { pet: Pet },);
    with_pet!(kept, (version = 1), [rename = "souls", alias = "lives"], { pet: Pet },);
    with_pet!(dropped, (version = 1), [rename = "souls"], { pet: Pet },);

    let camp = Sandbox::<old::Camp>::new();
    camp.call("/", "fill", json!({"hero": {"coins": 1, "pet": {"souls": [9]}}})).unwrap();
    assert!(camp.check_build::<dropped::Camp>().is_err());
    assert_eq!(camp.upgrade::<kept::Camp>().inspect("/")["hero"]["pet"], json!({"souls": [9]}));
}

#[test]
fn an_old_build_does_not_erase_a_member_that_the_new_one_has_begun_to_write_under_an_alias() {
    with_pet!(old, (version = 1), [], { pet: Pet },);
    with_pet!(new, (version = 1), [rename(serialize = "souls"), alias = "souls"], { pet: Pet },);

    let camp = Sandbox::<old::Camp>::new().upgrade::<new::Camp>();
    camp.call("/", "fill", json!({"hero": {"coins": 1, "pet": {"lives": [9]}}})).unwrap();
    let camp = camp.force_upgrade::<old::Camp>();
    // It may refuse.
    drop(camp.call("/", "earn", json!({})));
    assert_eq!(camp.force_upgrade::<new::Camp>().inspect("/")["hero"]["pet"], json!({"souls": [9]}));
}

#[test]
fn a_copy_is_recognised_though_its_required_member_is_written_under_an_alias() {
    macro_rules! build {
        ($name:ident { $($members:tt)* }) => {
            mod $name {
                use loom::prelude::*;

                #[loom::data]
                #[derive(Default)]
                struct Purse {
                    #[serde(rename(serialize = "gold"), alias = "gold")]
                    coins: u32,
                    $($members)*
                }

                #[loom::context]
                pub(super) struct Camp {
                    hero: Value<Purse>,
                    spare: Value<Purse>,
                }

                #[loom::events]
                impl Camp {
                    #[event]
                    fn fill(&self, hero: Purse, spare: Purse) {
                        self.hero.set(hero);
                        self.spare.set(spare);
                    }

                    #[event]
                    fn change(&self, how: String) {
                        assert_eq!(how, "copy");
                        self.hero.set(self.spare.get());
                    }
                }
            }
        };
    }
    build!(old {});
    build!(new {
        #[serde(default)]
        gems: u32
    });
    let copy = |gems| is_confirmed::<old::Camp, new::Camp>(&purse(0), &purse(gems), "copy");
    assert_eq!([copy(0), copy(7)], [true, false]);
}

/// An earlier release recorded the schema of `plain` for both.
#[test]
fn an_application_with_other_names_takes_over_what_it_stored_before_schemas_had_them() {
    with_pet!(plain, (version = 1), [], { pet: Pet },);
    with_pet!(named, (version = 1), [rename(serialize = "souls"), alias = "souls"], { #[serde(rename = "pet")] dog: Pet },);

    let (plain, named) = (loom::application::<plain::Camp>(), loom::application::<named::Camp>());
    let (recorded, build) = (plain.stored_schema(), named.stored_schema());
    assert!(!serde_json::to_string(&recorded).unwrap().contains("names"));
    assert_eq!(build.differences(&recorded.kinds), []);
    assert!(build.ids(&recorded.kinds).contains(&recorded.id()));
}

#[test]
fn each_member_has_its_own_names_wherever_it_is() {
    #[allow(dead_code)]
    mod awkward {
        use std::collections::BTreeMap;

        use loom::prelude::*;

        #[loom::data]
        #[serde(rename_all = "camelCase")]
        struct Bag<T> {
            #[serde(alias = "of_any")]
            any: serde_json::Value,
            #[serde(rename = "kind")]
            r#type: T,
            #[serde(alias = "of_pets")]
            pets: BTreeMap<u8, Pet>,
            #[cfg(any())]
            #[serde(alias = "of_absent")]
            absent: u8,
            #[serde(rename(deserialize = "read"), alias = "lastOne")]
            last_one: Option<Box<Pet>>,
            #[serde(rename(deserialize = "in"), rename(serialize = "out"), alias = "out")]
            apart: u8,
            mood: Option<Mood>,
        }

        #[loom::data]
        #[serde(tag = "tag")]
        enum Pet {
            Cat {
                plain: u8,
            },
            Dog {
                #[serde(alias = "of_bones")]
                bones: u8,
            },
        }

        #[loom::data]
        enum Mood {
            Glad {
                #[serde(alias = "of_joy")]
                joy: u8,
            },
        }

        #[loom::context]
        pub(super) struct Camp {
            bags: Map<u32, Bag<bool>>,
        }

        #[loom::events]
        impl Camp {
            #[event]
            fn fill(&self, bag: Bag<bool>) {
                self.bags.insert(&0, bag);
            }
        }
    }

    let application = loom::application::<awkward::Camp>();
    let mut found = json!({});
    application.stored_schema().kinds[0].each_member(|name, member| {
        if member.names != Default::default() {
            found[name] = json!([member.names.source, member.names.written, member.names.aliases]);
        }
    });
    let expected = json!({
        "any": [null, null, ["of_any"]],
        "bones": [null, null, ["of_bones"]],
        "in": ["apart", "out", ["out"]],
        "joy": [null, null, ["of_joy"]],
        "kind": ["type", null, []],
        "pets": [null, null, ["of_pets"]],
        "read": ["last_one", "lastOne", ["lastOne"]],
    });
    assert_eq!(found, expected);
}

/// The check's verdict on a field's change from one type to another.
macro_rules! is_let_in {
    ($old:ty => $new:ty) => {{
        #[loom::context]
        #[allow(dead_code)]
        struct Old {
            f: loom::Map<u32, $old>,
        }

        #[loom::events]
        impl Old {}

        #[loom::context]
        #[allow(dead_code)]
        struct New {
            f: loom::Map<u32, $new>,
        }

        #[loom::events]
        impl New {}

        Sandbox::<Old>::together().check_build::<New>().is_ok()
    }};
}

/// Declares a `Thing` three times, with these attributes in the place of `#[named]`: one writes under an alias, one only keeps that
/// alias, and one has dropped it. Gives the verdicts on the ways from the first to each, and from the last to the first.
macro_rules! verdicts {
    ($held:ty, [$($before:tt)*] { $($members:tt)* }) => {{
        verdicts!(@ written, [rename(serialize = "souls"), alias = "souls"], $held, [$($before)*] { $($members)* });
        verdicts!(@ kept, [alias = "souls"], $held, [$($before)*] { $($members)* });
        verdicts!(@ dropped, [], $held, [$($before)*] { $($members)* });
        [
            is_let_in!(written::Held => written::Held),
            is_let_in!(written::Held => kept::Held),
            is_let_in!(written::Held => dropped::Held),
            is_let_in!(dropped::Held => written::Held),
        ]
    }};
    (@ $name:ident, [$($names:tt)*], $held:ty, [$($before:tt)*] { $($members:tt)* }) => {
        #[allow(dead_code)]
        mod $name {
            #[loom::data]
            #[derive(Eq, PartialOrd, Ord)]
            $($before)* Thing {
                #[serde($($names)*)]
                $($members)*
            }

            #[loom::data]
            #[serde(tag = "is")]
            pub(super) enum Tagged<T> {
                Just { it: T },
            }

            pub(super) type Held = $held;
        }
    };
}

#[test]
fn the_alias_under_which_a_variant_or_a_member_of_any_struct_was_written_may_not_be_dropped() {
    let all = [
        verdicts!(Thing, [pub(super) struct] { lives: Option<u8>, zest: u8 }),
        verdicts!((u8, std::collections::BTreeMap<loom::Name, Vec<Thing>>), [pub(super) struct] { lives: Option<u8>, age: u8 }),
        verdicts!(Option<Thing>, [pub(super) enum] { Lives, Other }),
        verdicts!(std::collections::BTreeMap<Thing, u8>, [pub(super) enum] { Lives, Other }),
        verdicts!(Thing, [pub(super) enum] { Lives(u8), Other }),
        verdicts!(Thing, [#[serde(tag = "is")] pub(super) enum] { Lives { left: u8 }, Other }),
        verdicts!(Thing, [#[serde(tag = "is", content = "of")] pub(super) enum] { Lives(u8), Other }),
        verdicts!(Tagged<Thing>, [pub(super) enum] { Lives, Other(u8) }),
    ];
    assert_eq!(all, [[true, true, false, true]; 8]);
}

#[test]
fn the_alias_under_which_a_member_within_a_tagged_enum_was_written_may_not_be_dropped() {
    let all = [
        verdicts!(Tagged<Thing>, [pub(super) struct] { lives: Option<u8>, age: u8 }),
        verdicts!(Tagged<Thing>, [pub(super) struct] { lives: u8 }),
        verdicts!(Tagged<Thing>, [pub(super) struct] {
            lives: u8,
            #[serde(rename(serialize = "age"), alias = "age")]
            years: u8
        }),
    ];
    assert_eq!(all, [[true, true, false, true]; 3]);
}

#[test]
fn an_alias_counts_in_a_struct_within_a_tagged_enum() {
    macro_rules! build {
        ($name:ident { $($members:tt)* }) => {
            mod $name {
                #[loom::data]
                struct Purse {
                    coins: u32,
                    $($members)*
                }

                #[loom::data]
                #[serde(tag = "is")]
                enum Gift {
                    Money { purse: Purse },
                }

                #[loom::context]
                pub(super) struct Camp {}

                #[loom::events]
                impl Camp {
                    #[event]
                    fn give(&self, gift: Gift) -> Gift {
                        gift
                    }
                }
            }
        };
    }
    build!(old {});
    build!(new {
        #[serde(default, alias = "jewels")]
        gems: u32
    });
    let camp = Sandbox::<new::Camp>::new().force_upgrade::<old::Camp>();
    let outcome = camp.call("/", "give", json!({"gift": {"is": "Money", "purse": {"coins": 0, "jewels": 5}}}));
    assert!(outcome.is_err(), "a build that knows of no gems has confirmed the call");
}

#[test]
fn a_written_alias_within_cfg_attr_may_not_be_dropped() {
    macro_rules! thing {
        ($name:ident, $($attribute:tt)*) => {
            #[loom::data]
            #[serde(tag = "is")]
            enum $name {
                Pet {
                    age: u8,
                    $($attribute)*
                    lives: Option<u8>,
                },
            }
        };
    }
    thing!(Written, #[cfg_attr(test, serde(rename(serialize = "souls"), alias = "souls"))]);
    thing!(Kept, #[serde(alias = "years")] #[cfg_attr(any(test, unix), serde(alias = "souls"))]);
    thing!(Dropped, #[cfg_attr(not(test), serde(alias = "souls"))]);
    assert_eq!([is_let_in!(Written => Kept), is_let_in!(Written => Dropped)], [true, false]);
}

macro_rules! with_lives {
    ($name:ident, $($lives:tt)*) => {
        mod $name {
            use loom::prelude::*;

            #[loom::data]
            #[derive(Default)]
            struct Pet {
                #[serde(default, $($lives)*)]
                lives: u8,
            }

            #[loom::context]
            pub(super) struct Camp {
                #[visible]
                pet: Value<Pet>,
                pets: Map<u32, Pet>,
            }

            #[loom::events]
            impl Camp {
                #[event]
                fn fill(&self, lives: u8) {
                    self.pet.set(Pet { lives });
                    self.pets.insert(&0, Pet { lives });
                }

                #[event(read_only)]
                fn lives(&self, scans: bool) -> u8 {
                    if scans { self.pets.entries()[0].1.lives } else { self.pet.get().lives }
                }
            }
        }
    };
}
with_lives!(unaware,);
with_lives!(prepared, alias = "souls");
with_lives!(respelling, rename(serialize = "souls"), alias = "souls");

#[test]
fn an_old_build_does_not_take_a_member_to_be_missing_that_the_new_one_writes_under_an_alias() {
    fn lives<R: Root>(camp: &Sandbox<R>) -> [Option<Value>; 2] {
        [false, true].map(|scans| camp.call("/", "lives", json!({ "scans": scans })).ok())
    }

    let nine = [Some(json!(9)), Some(json!(9))];
    let camp = Sandbox::<unaware::Camp>::new();
    camp.call("/", "fill", json!({"lives": 9})).unwrap();
    let camp = camp.upgrade::<respelling::Camp>().force_upgrade::<unaware::Camp>();
    assert_eq!(lives(&camp), nine);
    let camp = camp.force_upgrade::<respelling::Camp>();
    camp.call("/", "fill", json!({"lives": 9})).unwrap();
    let camp = camp.force_upgrade::<unaware::Camp>();
    assert_eq!(lives(&camp), [None, None]);
    assert_eq!(lives(&camp.upgrade::<prepared::Camp>()), nine);
}

#[test]
fn an_old_builds_view_does_not_take_a_member_to_be_missing_that_is_written_under_an_alias() {
    let camp = Sandbox::<unaware::Camp>::new();
    camp.call("/", "fill", json!({"lives": 9})).unwrap();
    let camp = camp.upgrade::<respelling::Camp>().force_upgrade::<unaware::Camp>();
    assert_eq!(camp.view("/"), Ok(json!({"pet": {"lives": 9}})));
    let camp = camp.upgrade::<respelling::Camp>();
    camp.call("/", "fill", json!({"lives": 9})).unwrap();
    assert_eq!(camp.force_upgrade::<unaware::Camp>().view("/").map_err(|why| why.code), Err("unavailable".into()));
}

/// Both builds write the pet's lives as `souls`, and the hero's as `lives`.
#[test]
fn a_name_that_the_old_build_reads_holds_up_no_view_though_its_member_has_a_namesake() {
    macro_rules! build {
        ($name:ident, [$($lives:tt)*], { $($members:tt)* }) => {
            mod $name {
                use loom::prelude::*;

                #[loom::data]
                #[derive(Default)]
                struct Pet {
                    #[serde(rename(serialize = "souls"), alias = "souls")]
                    lives: u8,
                }

                #[loom::data]
                #[derive(Default)]
                struct Hero {
                    #[serde(default, $($lives)*)]
                    lives: u8,
                    pet: Pet,
                    $($members)*
                }

                #[loom::context]
                pub(super) struct Camp {
                    #[visible]
                    hero: Value<Hero>,
                }

                #[loom::events]
                impl Camp {
                    #[event]
                    fn revive(&self) {
                        self.hero.update(|hero| hero.lives = 9);
                    }
                }
            }
        };
    }
    build!(old, [], {});
    build!(new, [], {
        #[serde(default)]
        gems: u8
    });
    build!(respelling, [rename(serialize = "souls"), alias = "souls"], {});

    let camp = Sandbox::<new::Camp>::new();
    camp.call("/", "revive", json!({})).unwrap();
    let camp = camp.force_upgrade::<old::Camp>();
    assert_eq!(camp.view("/"), Ok(json!({"hero": {"lives": 9, "pet": {"souls": 0}}})));

    let camp = Sandbox::<respelling::Camp>::new();
    camp.call("/", "revive", json!({})).unwrap();
    assert_eq!(camp.force_upgrade::<old::Camp>().view("/").map_err(|why| why.code), Err("unavailable".into()));
}
