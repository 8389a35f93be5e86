//! A build that the deploy check lets in reads every stored value as it was written, or has named that value.

#![expect(dead_code, reason = "some of these builds are only compared")]

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use loom::Raw;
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

/// A root that keeps one value in `f`, which clients set and get in any form.
macro_rules! keeper {
    ($name:ident, $value:ty $(, version = $version:literal, retired = $retired:tt)?) => {
        root!($name($(version = $version, retired = $retired)?) { f: Map<u32, $value> }
            #[event]
            fn set(&self, value: Raw) {
                self.f.insert(&0, value.decode().unwrap());
            }

            #[event]
            fn get(&self) -> Raw {
                Raw::encode(&self.f.get(&0)).unwrap()
            }

            $(#[upgrade] fn upgrade(&self, from: u32) { assert!(from < $version); })?
        );
    };
}

/// Structs with these attributes and members.
macro_rules! structs {
    ($($(#[$option:meta])* $name:ident { $($members:tt)* })*) => {$(
        #[loom::data]
        #[derive(Default, Eq, PartialOrd, Ord)]
        $(#[$option])*
        struct $name { $($members)* }
    )*};
}

#[track_caller]
fn assert_refused(verdict: Result<(), String>, expected: &str) {
    let said = verdict.expect_err("the build was taken");
    assert!(said.contains(expected), "{said}");
}

/// What the check says of the last of these types of `f`, in a cluster that has had the others.
macro_rules! verdict {
    ($first:ty $(, $second:ty)? => $new:ty $(, version = $version:literal, retired = $retired:tt)?) => {{
        root!(First() { f: Map<u32, $first> });
        root!(New($(version = $version, retired = $retired)?) { f: Map<u32, $new> }
            $(#[upgrade] fn upgrade(&self, from: u32) { assert!(from < $version); })?
        );
        let world = Sandbox::<First>::together();
        $(root!(Second() { f: Map<u32, $second> }); let world = world.force_upgrade::<Second>();)?
        world.check_build::<New>()
    }};
}

fn sword() -> Vec<String> {
    vec!["sword".into()]
}

fn five() -> Option<u8> {
    Some(5)
}

structs! {
    Bare { coins: u8 }
    Omitting { coins: u8, #[serde(default, skip_serializing_if = "Vec::is_empty")] weapons: Vec<String> }
    Empty { coins: u8, #[serde(default)] weapons: Vec<String> }
    Armed { coins: u8, #[serde(default = "sword")] weapons: Vec<String> }
    Optional { coins: u8, weapons: Option<Vec<String>> }
    Unranked { #[serde(skip_serializing_if = "Option::is_none")] rank: Option<u8> }
    Ranked { #[serde(default = "five")] rank: Option<u8> }
    Purse { coins: u8, gems: u8 }
    #[serde(deny_unknown_fields)] StrictBare { coins: u8 }
    #[serde(deny_unknown_fields)] StrictPurse { coins: u8, #[serde(default)] gems: u8 }
}

#[test]
fn a_member_that_was_left_out_is_read_as_what_it_was() {
    assert_refused(
        verdict!(Omitting => Armed),
        r#"`f[].weapons` was left out when it was [], and would then be read as ["sword"]"#,
    );
    assert_refused(verdict!(Omitting => Optional), "would then be read as null");
    assert_refused(verdict!(Unranked => Ranked), "was left out when it was null");
    assert_eq!(
        [verdict!(Omitting => Empty), verdict!(Empty => Omitting), verdict!(Empty => Armed)],
        [Ok(()), Ok(()), Ok(())]
    );

    root!(Old() {} #[internal] fn equip(&self, #[args] _kit: Omitting) {});
    root!(New() {} #[internal] fn equip(&self, #[args] _kit: Armed) {});
    assert_refused(Sandbox::<Old>::together().check_build::<New>(), r#"`retired = ["equip.weapons"]`"#);
}

#[test]
fn so_it_is_where_an_earlier_release_did_not_record_that() {
    fn differs<Old: loom::Root, New: loom::Root>() -> bool {
        let mut old = loom::application::<Old>().stored_schema();
        old.kinds[0].each_member(|_, member| member.absence = None);
        assert!(loom::application::<Old>().stored_schema().ids(&old.kinds).contains(&old.id()));
        !loom::application::<New>().stored_schema().differences(&old.kinds).is_empty()
    }
    keeper!(A, (Omitting, Unranked, BTreeMap<Gem, Vec<u8>>));
    keeper!(B, (Armed, Unranked, BTreeMap<Gem, Vec<u8>>));
    keeper!(C, (Omitting, Ranked, BTreeMap<Gem, Vec<u8>>));
    keeper!(D, (Empty, Unranked, BTreeMap<Gem, Option<Vec<u8>>>));
    assert_eq!(
        [differs::<A, A>(), differs::<A, B>(), differs::<A, C>(), differs::<A, D>()],
        [false, true, true, false]
    );
}

#[test]
fn no_member_is_left_out_that_an_old_node_would_read_as_another_value() {
    assert_refused(verdict!(Armed => Omitting), r#"an old node would then read it as ["sword"]"#);
    assert_eq!(verdict!(Armed => Omitting, version = 2, retired = []), Ok(()));
}

#[test]
fn a_member_that_was_added_keeps_its_default() {
    assert_refused(verdict!(Bare, Empty => Armed), r#"where it was [], and would become ["sword"]"#);
    assert_eq!([verdict!(Bare => Armed), verdict!(Bare, Empty => Optional)], [Ok(()), Ok(())]);

    structs! {
        Outer { id: u8 }
        WithBare { id: u8, #[serde(default)] inner: Bare }
        WithEmpty { id: u8, #[serde(default)] inner: Empty }
    }
    assert_eq!(verdict!(Outer, WithBare => WithEmpty), Ok(()), "a default may gain a member");

    keeper!(First, Bare);
    keeper!(Second, Empty);
    keeper!(Third, Armed);
    let world = Sandbox::<First>::together().upgrade::<Second>().force_upgrade::<Third>();
    assert_eq!(world.check_build::<Third>(), Ok(()), "an earlier release has let that change in");
}

#[test]
fn no_option_is_put_around_a_value_that_is_stored_as_nothing() {
    #[loom::data]
    struct Pass;

    assert_refused(verdict!(Pass => Option<Pass>), "would read that as `None`");
    assert_refused(verdict!(Pass => Option<u8>), "would read that as `None`");
    assert_refused(verdict!(Vec<()> => Vec<Option<()>>), "`f[][]` has a value that is stored as nothing");
    assert_refused(verdict!(Option<u8> => Option<Option<u8>>), "would read that as `None`");
    assert_eq!(verdict!((Option<Pass>, u8) => (Option<Pass>, Option<Option<u8>>)), Ok(()));
    assert_eq!(
        verdict!((Pass, u8), (Option<Pass>, u8) => (Option<Pass>, u16)),
        Ok(()),
        "an earlier release has let that in"
    );
}

#[test]
fn a_member_is_retired_in_each_place_by_itself() {
    #[loom::data]
    struct Bag<P> {
        purse: P,
    }

    #[loom::data]
    struct Goods<P> {
        arena: Bag<P>,
        bank: Bag<P>,
    }

    assert_refused(verdict!(Goods<Purse> => Goods<Bare>), r#"["f[].arena.purse.gems", "f[].bank.purse.gems"]"#);
    let verdict = verdict!(Goods<Purse> => Goods<Bare>, version = 2, retired = ["f[].arena.purse.gems"]);
    assert_refused(verdict, "`f[].bank.purse.gems` is gone");
    let verdict =
        verdict!(Goods<Purse> => Goods<Bare>, version = 2, retired = ["f[].arena.purse.gems", "f[].bank.purse.gems"]);
    assert_eq!(verdict, Ok(()));
}

#[loom::data]
#[derive(Eq, PartialOrd, Ord)]
enum Gem {
    Opal,
}

#[loom::data]
#[derive(Eq, PartialOrd, Ord)]
enum Gems {
    Opal,
    Jade,
}

#[loom::data]
#[derive(Eq, PartialOrd, Ord)]
enum DescribedGems {
    Opal,
    /// It is green.
    Jade,
}

#[test]
fn nothing_is_retired_of_a_key() {
    assert!(verdict!(BTreeSet<Purse> => BTreeSet<Bare>, version = 2, retired = ["f[][].gems"]).is_err());
    assert!(verdict!(BTreeMap<Purse, u8> => BTreeMap<Bare, u8>, version = 2, retired = ["f[].gems"]).is_err());
    assert!(verdict!(BTreeMap<Gems, u8> => BTreeMap<Gem, u8>, version = 2, retired = ["f[].Jade"]).is_err());
}

#[test]
fn a_doc_comment_on_a_variant_makes_no_difference_to_keys() {
    assert_eq!(verdict!(BTreeMap<Gem, u8> => BTreeMap<DescribedGems, u16>), Ok(()));
    assert_eq!(verdict!(BTreeMap<DescribedGems, u8> => BTreeMap<Gems, u16>), Ok(()));
    assert!(verdict!(BTreeMap<DescribedGems, u8> => BTreeMap<Gem, u8>).is_err());
    assert!(verdict!(BTreeMap<Gem, u16> => BTreeMap<DescribedGems, u8>).is_err());
}

#[test]
fn a_struct_that_denies_unknown_members_can_retire_one() {
    keeper!(Old, Vec<StrictPurse>);
    keeper!(New, Vec<StrictBare>, version = 2, retired = ["f[][].gems"]);
    let world = Sandbox::<Old>::new();
    world.call("/", "set", json!({"value": [{"coins": 1, "gems": 2}, {"coins": 3, "gems": 4}]})).unwrap();
    assert_eq!(world.upgrade::<New>().call("/", "get", json!({})), Ok(json!([{"coins": 1}, {"coins": 3}])));
}

#[test]
fn such_a_struct_keeps_what_a_later_build_has_added_and_still_denies_a_client() {
    root!(Old() { bag: Value<StrictBare> }
        #[event]
        fn earn(&self, #[args] more: StrictBare) {
            self.bag.update(|bag| bag.coins += more.coins);
        }
    );
    root!(New() { bag: Value<StrictPurse> }
        #[event]
        fn fill(&self) {
            self.bag.set(StrictPurse { coins: 1, gems: 7 });
        }
    );
    let world = Sandbox::<New>::new();
    world.root().fill();
    let world = world.force_upgrade::<Old>();
    world.call("/", "earn", json!({"coins": 1})).unwrap();
    assert_eq!(world.call("/", "earn", json!({"coins": 1, "tip": 1})).unwrap_err().code, "bad_request");
    assert_eq!(world.force_upgrade::<New>().inspect("/")["bag"], json!({"coins": 2, "gems": 7}));
}

#[test]
fn a_timer_reaches_such_a_struct_of_arguments_after_one_was_removed() {
    root!(Old() { coins: Counter }
        #[event]
        fn promise(&self, cx: &Cx<Self>) {
            cx.timer("pay").after(Duration::from_secs(1)).pay(3, 4);
        }

        #[internal]
        fn pay(&self, coins: u8, gems: u8) {
            self.coins.add((coins + gems).into());
        }
    );
    root!(New() { coins: Counter }
        #[internal]
        fn pay(&self, #[args] all: StrictBare) {
            self.coins.add(all.coins.into());
        }
    );
    let world = Sandbox::<Old>::new();
    world.root().promise();
    let world = world.upgrade::<New>();
    world.advance(Duration::from_secs(2));
    assert_eq!(world.inspect("/")["coins"], 3);
}

#[test]
fn a_name_retires_one_thing() {
    root!(First() { bonus: Counter } #[internal] fn bonus(&self, _coins: u8) {});
    root!(Plain(retired = ["bonus"]) {} #[internal] fn bonus(&self, _coins: u8) {});
    root!(Slip(retired = ["bonus"]) {} #[internal] fn bonus(&self, _amount: Option<u8>) {});
    root!(Spelled(retired = ["field:bonus"]) {} #[internal] fn bonus(&self, _amount: Option<u8>) {});
    root!(Meant(retired = ["field:bonus", "method:bonus"]) {} #[internal] fn bonus(&self, _amount: Option<u8>) {});
    root!(Named(retired = ["bonus", "bonus._coins"]) {} #[internal] fn bonus(&self, _amount: Option<u8>) {});
    root!(Later(version = 2, retired = ["bonus"]) {}
        #[internal] fn bonus(&self, _amount: Option<u8>) {}
        #[upgrade] fn upgrade(&self, _from: u32) {}
    );
    let world = Sandbox::<First>::together();
    assert_refused(world.check_build::<Slip>(), r#"`"field:bonus"` and `"method:bonus"`"#);
    assert_refused(world.check_build::<Spelled>(), "the argument `bonus._coins` is gone");
    assert_eq!([world.check_build::<Meant>(), world.check_build::<Named>()], [Ok(()), Ok(())]);
    assert!(world.upgrade::<Plain>().check_build::<Later>().is_err());
    let world = Sandbox::<First>::together().force_upgrade::<Slip>();
    assert_eq!(world.check_build::<Slip>(), Ok(()), "an earlier release has let that in");
}

#[test]
fn a_field_and_a_kind_of_children_are_retired_apart() {
    root!(First() { guild: Counter, guilds: Children<Guild> });
    root!(Guild(owner = First) {});
    root!(Second(retired = ["guild"]) {});
    root!(Spelled(retired = ["field:guild", "kind:guild"]) {});
    let world = Sandbox::<First>::together();
    assert_refused(world.check_build::<Second>(), r#"`"field:guild"` and `"kind:guild"`"#);
    assert_eq!(world.check_build::<Spelled>(), Ok(()));
}

#[test]
fn neither_a_version_nor_another_arguments_name_retires_an_argument_again() {
    root!(First(retired = ["pay._sum"]) {} #[internal] fn pay(&self, _sum: Purse, _tip: Option<u8>) {});
    root!(Beside(retired = ["pay._sum", "pay._tip"]) {} #[internal] fn pay(&self, _sum: Bare) {});
    root!(Raised(version = 2, retired = ["pay._sum"]) {}
        #[internal] fn pay(&self, _sum: Bare, _tip: Option<u8>) {}
        #[upgrade] fn upgrade(&self, _from: u32) {}
    );
    let world = Sandbox::<First>::together();
    for verdict in [world.check_build::<Beside>(), world.check_build::<Raised>()] {
        assert_refused(verdict, r#"`retired = ["pay._sum.2"]`"#);
    }
}

#[test]
fn a_field_that_was_once_retired_is_held_to_its_conversion() {
    root!(First() { chests: Map<i64, u8> } #[event] fn bury(&self) { self.chests.insert(&3, 70); });
    root!(Without(retired = ["chests"]) {});
    root!(Again(version = 2, retired = ["chests"]) { chests: Map<u64, u8> }
        #[upgrade(converts = ["chests"])]
        fn upgrade(&self, _from: u32) {}
    );
    let world = Sandbox::<First>::new();
    world.root().bury();
    let world = world.upgrade::<Without>().upgrade::<Again>();
    assert_eq!(world.call("/", "loom.upgrade", json!({})).unwrap_err().code, "handler_failed");
}

#[test]
fn an_unconverted_member_does_not_hide_behind_a_new_namesake() {
    structs! {
        Sack { coins: u8, #[serde(default)] gems: u8 }
    }
    root!(First() { bags: Value<(Purse, Bare)> }
        #[event]
        fn fill(&self) {
            self.bags.set((Purse { coins: 1, gems: 9 }, Bare { coins: 2 }));
        }
    );
    root!(Second(version = 2) { bags: Value<(Bare, Sack)> }
        #[upgrade(converts = ["bags"])]
        fn upgrade(&self, _from: u32) {}
    );
    let world = Sandbox::<First>::new();
    world.root().fill();
    assert_eq!(world.upgrade::<Second>().call("/", "loom.upgrade", json!({})).unwrap_err().code, "handler_failed");
}

#[test]
fn a_stored_value_of_a_retired_argument_is_lost_only_if_the_build_would_change_it() {
    root!(Bank(retired = ["pay._bag", "pay._old"]) {} #[internal] fn pay(&self, _bag: Option<Armed>, _other: Option<Bare>) {});
    let kind = loom::application::<Bank>().stored_schema().kinds.remove(0);
    let lost = |args: loom::testing::Value| {
        let bytes = args.to_string().into_bytes();
        kind.lost_argument("pay", &loom_protocol::Payload { encoding: loom_protocol::Encoding::Json, bytes })
    };
    assert_eq!(lost(json!({"_bag": {"coins": 1, "weapons": []}, "_old": null})), None);
    assert_eq!(lost(json!({"_bag": {"coins": 1, "weapons": [], "gems": 500}})).as_deref(), Some("_bag"));
    assert_eq!(lost(json!({"_bag": {"coins": 1}})).as_deref(), Some("_bag"), "the weapons may have been left out");
    assert_eq!(lost(json!({"_bag": null, "_old": 1})).as_deref(), Some("_old"));
}
