//! A new `version` excuses only what its upgrade converts or its author gives up, and no new field gets an old one's values.

#![expect(dead_code, reason = "some of these builds are only compared")]

use loom::prelude::*;
use loom::testing::{Sandbox, json};

/// A root type with these options, fields and methods.
macro_rules! root {
    ($name:ident($($options:tt)*) { $($fields:tt)* } $($methods:tt)*) => {
        #[loom::context($($options)*)]
        struct $name { $($fields)* }

        #[loom::events]
        impl $name { $($methods)* }
    };
}

#[loom::data]
#[derive(Default)]
struct Bag {
    coins: u32,
    gems: u32,
}

#[loom::data]
#[derive(Default)]
struct Pouch {
    coins: u32,
    #[serde(default)]
    jewels: u32,
}

root!(First() { silver: Value<u32>, bag: Value<Bag>, chests: Map<u32, Vec<Bag>> }
    #[event]
    fn fill(&self) {
        self.silver.set(3);
        self.bag.set(Bag { coins: 1, gems: 500 });
        self.chests.insert(&7, vec![self.bag.get()]);
    }
);

fn filled() -> Sandbox<First> {
    let world = Sandbox::<First>::together();
    world.root().fill();
    world
}

#[track_caller]
fn assert_refused(verdict: Result<(), String>, expected: &[&str]) {
    let said = verdict.expect_err("the build was taken");
    assert!(expected.iter().all(|part| said.contains(part)), "{said}");
}

#[test]
fn a_new_version_is_refused_for_each_change_that_it_does_not_name() {
    root!(Second(version = 2) { copper: Counter, bag: Value<Pouch> }
        #[upgrade(converts = ["silver"])]
        fn upgrade(&self, _from: u32) {}
    );
    let verdict = filled().check_build::<Second>();
    assert!(verdict.as_ref().is_err_and(|said| !said.contains("silver")), "{verdict:?}");
    assert_refused(
        verdict,
        &[
            "`bag.gems` is gone",
            r#"converts = ["bag"]"#,
            r#"retired = ["bag.gems"]"#,
            "no longer has the field `chests`",
        ],
    );
}

#[test]
fn what_is_converted_or_retired_is_taken() {
    root!(Second(version = 2, retired = ["chests[][].gems"]) { copper: Counter, bag: Value<Pouch>, chests: Map<u32, Vec<Pouch>> }
        #[upgrade(converts = ["silver", "bag"])]
        fn upgrade(&self, cx: &Cx<Self>, _from: u32) {
            self.copper.add(100 * i64::from(cx.former::<Value<u32>>("silver").take()));
            let Bag { coins, gems } = cx.former::<Value<Bag>>("bag").take();
            self.bag.set(Pouch { coins, jewels: gems });
        }
    );
    let chests = json!({"7": [{"coins": 1, "jewels": 0}]});
    let expected = json!({"copper": 300, "bag": {"coins": 1, "jewels": 500}, "chests": chests, "$version": 2, "$stored_version": 1});
    assert_eq!(filled().upgrade::<Second>().inspect("/"), expected);
}

#[test]
fn within_a_version_nothing_is_converted_and_no_member_is_retired() {
    root!(Second(version = 2) { silver: Value<u32>, bag: Value<Bag> }
        #[upgrade]
        fn upgrade(&self, _from: u32) {}
    );
    root!(Third(version = 2, retired = ["bag.gems"]) { bag: Value<Pouch> }
        #[upgrade(converts = ["silver"])]
        fn upgrade(&self, _from: u32) {}
    );
    let verdict = Sandbox::<Second>::together().check_build::<Third>();
    assert_refused(verdict, &["`bag.gems` is gone", "no longer has the field `silver`", "version = 3"]);
}

#[test]
fn an_upgrade_that_leaves_unread_values_in_a_converted_field_fails_and_loses_nothing() {
    macro_rules! check {
        ($field:literal, { $($fields:tt)* }) => {{
            root!(Second(version = 2) { $($fields)* }
                #[upgrade(converts = [$field])]
                fn upgrade(&self, _from: u32) {}
            );
            let (world, before) = (filled().upgrade::<Second>(), filled().inspect("/"));
            let declined = world.call("/", "loom.upgrade", json!({})).unwrap_err();
            assert!(declined.code == "handler_failed" && declined.message.contains(concat!("`", $field, "`")), "{declined}");
            assert_eq!(world.force_upgrade::<First>().inspect("/"), before);
        }};
    }
    check!("silver", { bag: Value<Bag>, chests: Map<u32, Vec<Bag>> });
    check!("silver", { silver: Value<String>, bag: Value<Bag>, chests: Map<u32, Vec<Bag>> });
    check!("silver", { silver: Map<u32, u32>, bag: Value<Bag>, chests: Map<u32, Vec<Bag>> });
    check!("bag", { silver: Value<u32>, bag: Value<Pouch>, chests: Map<u32, Vec<Bag>> });
    check!("chests", { silver: Value<u32>, bag: Value<Bag>, chests: Map<u32, Vec<Pouch>> });
    check!("chests", { silver: Value<u32>, bag: Value<Bag>, chests: Map<Name, Vec<Bag>> });
    check!("chests", { silver: Value<u32>, bag: Value<Bag>, chests: Value<Vec<Bag>> });
}

#[test]
fn a_name_that_was_given_up_is_not_used_again_unawares() {
    root!(Retired(retired = ["silver", "chests"]) { bag: Value<Bag> });
    root!(Reused(retired = ["chests"]) { bag: Value<Bag>, silver: Value<u32> });
    root!(TakenUp(version = 2, retired = ["chests"]) { bag: Value<Bag>, silver: Value<u32> }
        #[upgrade(converts = ["silver"])]
        fn upgrade(&self, _from: u32) {}
    );
    let world = filled().upgrade::<Retired>();
    assert_refused(world.check_build::<Reused>(), &["`silver` has been given up"]);
    assert_eq!(world.check_build::<First>(), Ok(()), "a deploy can be turned back");
    assert_eq!(world.upgrade::<TakenUp>().inspect("/")["silver"], 3);
}

#[test]
fn a_build_may_go_on_from_one_that_a_deploy_was_turned_back_to() {
    root!(Retired(retired = ["silver"]) { bag: Value<Bag>, chests: Map<u32, Vec<Bag>> });
    root!(Mended() { silver: Value<u32>, bag: Value<Bag>, chests: Map<u32, Vec<Bag>> }
        #[event(read_only)]
        fn silver(&self) -> u32 {
            self.silver.get()
        }
    );
    let world = filled().upgrade::<Retired>().upgrade::<First>().upgrade::<Mended>();
    assert_eq!(world.root().silver(), 3);
}

#[test]
fn the_name_of_a_member_or_field_that_an_earlier_release_let_a_version_drop_is_not_used_again() {
    root!(Second(version = 2, retired = ["bag.gems", "chests"]) { bag: Value<Pouch> }
        #[upgrade]
        fn upgrade(&self, _from: u32) {}
    );
    #[loom::data]
    #[derive(Default)]
    struct Sack {
        coins: u32,
        #[serde(default)]
        jewels: u32,
        #[serde(default)]
        gems: u32,
    }
    root!(Third(version = 2, retired = ["chests"]) { bag: Value<Sack>, silver: Value<u32> }
        #[upgrade]
        fn upgrade(&self, _from: u32) {}
    );
    let verdict = filled().force_upgrade::<Second>().check_build::<Third>();
    assert_refused(verdict, &["`bag.gems` has been given up", "`silver` has been given up"]);
}

#[test]
fn a_new_field_with_the_id_of_a_former_one_is_refused() {
    root!(Boosted() { quest_boost: Counter });
    root!(Raiding(retired = ["quest_boost"]) { raid_kill: Counter });
    let verdict = Sandbox::<Boosted>::together().check_build::<Raiding>();
    assert_refused(verdict, &["`raid_kill` would share its storage with the former field `quest_boost`"]);
}

#[test]
fn a_field_that_an_earlier_version_converted_can_give_up_a_member() {
    root!(Second(version = 2) { silver: Value<u32>, bag: Value<Bag>, chests: Map<u32, Vec<Bag>> }
        #[upgrade(converts = ["bag"])]
        fn upgrade(&self, _from: u32) {}
    );
    root!(Third(version = 3, retired = ["bag.gems"]) { silver: Value<u32>, bag: Value<Pouch>, chests: Map<u32, Vec<Bag>> }
        #[upgrade(converts = ["bag"])]
        fn upgrade(&self, _from: u32) {}
    );
    let world = filled().upgrade::<Second>();
    world.call("/", "loom.upgrade", json!({})).unwrap();
    let world = world.upgrade::<Third>();
    assert_eq!(world.call("/", "loom.upgrade", json!({})), Ok(json!({"upgraded": true})));
    assert_eq!(world.inspect("/")["bag"], json!({"coins": 1, "jewels": 0}));
}

/// The old keys have eight bytes, and so can be read as the new ones.
#[test]
fn an_upgrade_that_leaves_keys_of_another_encoding_is_rejected() {
    macro_rules! build {
        ($name:ident, $version:literal, $key:ty, $($upgrade:tt)*) => {
            mod $name {
                use loom::prelude::*;

                #[loom::context(version = $version)]
                pub(super) struct Chart {
                    gold: Map<$key, u32>,
                }

                #[loom::events]
                impl Chart {
                    #[event]
                    fn bury(&self, at: $key) -> Vec<($key, u32)> {
                        self.gold.insert(&at, 100);
                        self.gold.entries()
                    }

                    $($upgrade)*
                }
            }
        };
    }
    build!(unsigned, 1, u64,);
    build!(named, 1, String,);
    build!(
        idle,
        2,
        i64,
        #[upgrade(converts = ["gold"])]
        fn upgrade(&self, _from: u32) {}
    );
    build!(
        narrower,
        2,
        u32,
        #[upgrade(converts = ["gold"])]
        fn upgrade(&self, _from: u32) {}
    );
    build!(
        taking,
        2,
        i64,
        #[upgrade(converts = ["gold"])]
        fn upgrade(&self, cx: &Cx<Self>, _from: u32) {
            cx.former::<Map<u32, u32>>("gold")
                .take()
                .into_iter()
                .for_each(|(at, gold)| _ = self.gold.insert(&at.into(), gold));
        }
    );

    fn bury<Old: loom::Root, New: loom::Root>(at: &serde_json::Value) -> Result<serde_json::Value, String> {
        let chart = Sandbox::<Old>::new();
        chart.call("/", "bury", json!({ "at": at })).unwrap();
        chart.force_upgrade::<New>().call("/", "bury", json!({"at": 6})).map_err(|declined| declined.code)
    }
    assert_eq!(bury::<unsigned::Chart, idle::Chart>(&json!(5)), Err("handler_failed".into()));
    assert_eq!(bury::<named::Chart, idle::Chart>(&json!("old mill")), Err("handler_failed".into()));
    assert_eq!(bury::<unsigned::Chart, taking::Chart>(&json!(5)), Ok(json!([[5, 100], [6, 100]])));
    assert_eq!(bury::<unsigned::Chart, narrower::Chart>(&json!(5)), Ok(json!([[5, 100], [6, 100]])));
}
