//! Which changes to what is stored a cluster takes, and what it says of the others.

#![expect(dead_code, reason = "these types are only compared")]

use std::collections::{BTreeMap, BTreeSet, HashMap};

use loom::prelude::*;
use loom::testing::Sandbox;
use loom_protocol::schema::{Build, Type};

/// A root type with these options and fields.
macro_rules! root {
    ($name:ident($($options:tt)*) { $($fields:tt)* }) => {
        #[loom::context($($options)*)]
        struct $name { $($fields)* }

        #[loom::events]
        impl $name {}
    };
}

/// What the check says when the field `f` goes from one type to another.
macro_rules! verdict {
    ($old:ty => $new:ty) => {{
        root!(Old() { f: $old });
        root!(New() { f: $new });
        Sandbox::<Old>::together().check_build::<New>()
    }};
}

#[track_caller]
fn assert_refused(verdict: Result<(), String>, expected: &str) {
    let said = verdict.expect_err("the build was taken");
    assert!(said.contains(expected), "{said}");
}

#[loom::data]
struct Skin {
    id: u32,
    parts: Vec<Skin>,
}

/// Another name and a doc comment, wider numbers, and two members that may be missing.
#[loom::data]
struct Outfit {
    id: u64,
    parts: Vec<Outfit>,
    dye: Option<Name>,
    #[serde(default)]
    worn: bool,
}

#[loom::data]
struct Priced {
    id: u32,
    parts: Vec<Priced>,
    price: u32,
}

#[loom::data]
struct Bare {
    id: u32,
}

#[loom::data]
enum Item<T> {
    Nothing,
    Gems { count: T },
}

#[loom::data]
enum Loot {
    Key(Name),
    Gems { count: u16 },
    Nothing,
}

#[loom::data]
#[serde(tag = "is")]
enum Tagged<T> {
    Small { size: u8 },
    Large { size: T },
}

#[test]
fn a_type_that_reads_all_the_old_values_is_taken() {
    let verdicts = [
        verdict!(Value<u8> => Value<i16>),
        verdict!(Value<f32> => Value<f64>),
        verdict!(Value<u128> => Value<u128>),
        verdict!(Value<u32> => Value<Option<u32>>),
        verdict!(Map<u32, Text<8>> => Map<u64, Text<9>>),
        verdict!(Map<Name, Bounded<1, 9>> => Map<String, u8>),
        verdict!(Recent<Skin, 4> => Recent<Outfit, 2>),
        verdict!(Map<Name, Item<u8>> => Map<Name, Loot>),
        verdict!(Map<Name, Tagged<u8>> => Map<Name, Tagged<u16>>),
        verdict!(Value<BTreeSet<(u8, Name)>> => Value<Vec<(u16, String)>>),
        verdict!(Value<BTreeMap<u8, Skin>> => Value<BTreeMap<u8, Outfit>>),
    ];
    for (number, verdict) in verdicts.into_iter().enumerate() {
        assert_eq!(verdict, Ok(()), "case {number}");
    }
}

#[test]
fn any_other_is_refused_with_the_place_that_differs() {
    for (verdict, expected) in [
        (verdict!(Value<u32> => Value<u8>), "`f` was u32, and is u8.\n    Change it back, or declare `version = 2`"),
        (verdict!(Value<i8> => Value<u64>), "`f` was i8, and is u64"),
        (verdict!(Value<u64> => Value<u128>), "`f` was u64, and is u128"),
        (verdict!(Value<f64> => Value<f32>), "`f` was f64, and is f32"),
        (verdict!(Value<Option<u8>> => Value<u8>), "`f` was nothing, and is u8"),
        (verdict!(Value<String> => Value<Text<8>>), "`f` was text, and is text of up to 8 bytes"),
        (verdict!(Value<Vec<u8>> => Value<BTreeSet<u8>>), "`f` was a list of u8, and is a set of u8"),
        (verdict!(Value<(u8, u8)> => Value<(u8, u8, u8)>), "`f` was (u8, u8), and is (u8, u8, u8)"),
        (verdict!(Value<i64> => Counter), "`f` was a value field, and is a counter field"),
        (verdict!(Map<u32, u8> => Map<i64, u8>), "the keys of `f` were u32, and are i64"),
        (verdict!(Map<String, u8> => Map<Name, u8>), "the keys of `f` were text, and are text ("),
        (verdict!(Map<Name, u32> => Map<Name, Skin>), "`f[]` was u32, and is { id, parts }"),
        (verdict!(Map<Name, Skin> => Map<Name, Bare>), "`f[].parts` is gone"),
        (verdict!(Map<Name, Skin> => Map<Name, Priced>), "`f[].price` may be missing from stored values"),
        (verdict!(Map<Name, Loot> => Map<Name, Item<u16>>), "`f[]` can no longer be { Key }"),
        (verdict!(Map<Name, Item<u32>> => Map<Name, Loot>), "`f[].Gems.count` was u32, and is u16"),
        (verdict!(Map<Name, Tagged<u16>> => Map<Name, Tagged<u8>>), "`f[].size` was u16, and is u8"),
        (verdict!(Value<BTreeMap<u8, Outfit>> => Value<BTreeMap<u8, Skin>>), "`f[].dye` is gone"),
    ] {
        assert_refused(verdict, expected);
    }
}

#[test]
fn a_field_is_dropped_only_by_saying_so_and_its_name_is_remembered() {
    root!(First() { gems: Counter });
    root!(Renamed() { coins: Counter });
    root!(Retired(retired = ["gems"]) { coins: Counter });
    root!(Reused() { coins: Counter, gems: Value<String> });

    let world = Sandbox::<First>::together();
    assert_refused(world.check_build::<Renamed>(), "the root no longer has the field `gems`");
    assert_refused(world.check_build::<Renamed>(), "`retired = [\"gems\"]`");
    let world = world.upgrade::<Retired>();
    assert_refused(world.check_build::<Reused>(), "`gems` was a counter field");
    assert_refused(world.check_build::<First>(), "no longer has the field `coins`");
}

#[test]
fn a_new_version_may_change_the_fields_that_it_converts_and_is_never_taken_back() {
    root!(First() { gems: Counter, title: Value<String> });

    #[loom::context(version = 2)]
    struct Second {
        title: Value<u8>,
    }

    #[loom::events]
    impl Second {
        #[upgrade(converts = ["gems", "title"])]
        fn upgrade(&self, _from: u32) {}
    }

    let world = Sandbox::<First>::together().upgrade::<Second>();
    assert_refused(world.check_build::<First>(), "has version 1, but its state may have version 2");
}

#[test]
fn children_are_known_by_their_kind() {
    root!(First() { heroes: Children<Hero> });
    root!(Hero(owner = First) { friend: Map<Address<Hero>, u8> });
    root!(Kept() { knights: Children<Knight> });
    root!(Knight(owner = Kept, kind = "hero") { friend: Map<Address<Knight>, u8> });
    root!(Lost() { heroes: Children<Champion> });
    root!(Champion(owner = Lost) {});
    root!(Abandoned(retired = ["hero"]) {});
    root!(Strict() { heroes: Children<Singular> });
    root!(Singular(owner = Strict, kind = "hero", unique) { friend: Map<Address<Strict>, u8> });

    let world = Sandbox::<First>::together();
    assert_eq!(world.check_build::<Kept>(), Ok(()));
    assert_eq!(world.check_build::<Abandoned>(), Ok(()));
    assert_refused(world.check_build::<Lost>(), "keep `kind = \"hero\"`");
    assert_refused(world.check_build::<Strict>(), "`hero` has become `unique`");
    assert_refused(world.check_build::<Strict>(), "in `hero`, the keys of `friend` were text (hero-address)");
}

#[test]
#[should_panic(expected = "a cluster would refuse this build")]
fn a_sandbox_refuses_what_a_cluster_would() {
    root!(First() { gems: Counter });
    root!(Second() {});
    Sandbox::<First>::together().upgrade::<Second>();
}

#[test]
fn the_integer_keys_of_a_map_within_a_value_may_widen_and_not_narrow() {
    type Grid<K> = BTreeMap<u8, BTreeMap<K, u8>>;

    #[loom::data]
    #[serde(tag = "is")]
    enum Deep<K: Ord> {
        Nothing,
        Slots { owner: Name, slots: Vec<(Name, Bare, Grid<K>)>, next: Option<Box<Deep<K>>> },
    }

    assert_eq!(verdict!(Value<BTreeMap<u8, u8>> => Value<BTreeMap<u64, u8>>), Ok(()));
    assert_eq!(verdict!(Map<Name, Deep<i16>> => Map<Name, Deep<i32>>), Ok(()));
    let narrowed = verdict!(Value<BTreeMap<u64, u8>> => Value<BTreeMap<u8, u8>>);
    assert_refused(narrowed, "`f` was a map from u64 to u8, and is a map from u8 to u8");
    assert_refused(verdict!(Map<Name, Deep<i32>> => Map<Name, Deep<i16>>), ".slots[].2[]` was a map from i32");
}

/// What the check says when the root's methods change, and the new root has these options.
macro_rules! methods {
    ({ $($old:tt)* } => ($($options:tt)*) { $($new:tt)* }) => {{
        #[loom::context]
        struct Old {}

        #[loom::events]
        impl Old { $($old)* }

        #[loom::context($($options)*)]
        struct New {}

        #[loom::events]
        impl New { $($new)* }

        Sandbox::<Old>::together().check_build::<New>()
    }};
}

#[test]
#[expect(unused_variables, reason = "these methods are only compared")]
fn arguments_that_may_be_stored_change_only_as_fields_may() {
    #[loom::task(name = "charge")]
    async fn in_cents(task: &Task, cents: u32) -> Result<bool, Retry> {
        Ok(true)
    }

    #[loom::task(name = "charge")]
    async fn in_words(task: &Task, words: String) -> Result<bool, Retry> {
        Ok(true)
    }

    let taken = [
        methods!({ #[internal] fn pay(&self, coins: u8) {} } => () {}),
        methods!({ #[internal] fn pay(&self, coins: u8) {} }
            => () { #[event] fn pay(&self, note: Option<String>, coins: &u64, #[default] gems: u8) {} }),
        methods!({ #[internal] fn pay(&self, id: u32) {} } => () { #[internal] fn pay(&self, #[args] all: Bare) {} }),
        methods!({ #[internal] fn pay(&self, coins: u8) {} } => () { #[internal] fn pay(&self) {} }),
        methods!({ #[internal] fn pay(&self, coins: Option<u8>) {} } => (retired = ["pay.coins"]) { #[internal] fn pay(&self) {} }),
    ];
    for (number, verdict) in taken.into_iter().enumerate() {
        assert_eq!(verdict, Ok(()), "case {number}");
    }
    for (verdict, expected) in [
        (
            methods!({ #[internal] fn pay(&self, coins: Option<u8>) {} } => () { #[internal] fn pay(&self, amount: Option<u8>) {} }),
            "the argument `pay.coins` is gone",
        ),
        (
            methods!({ #[internal] fn pay(&self, coins: u8) {} } => () { #[internal] fn pay(&self, amount: Option<u8>) {} }),
            "the argument `pay.coins` is gone",
        ),
        (
            methods!({ #[event] fn pay(&self, coins: u8) {} }
                => (version = 2) { #[event] fn pay(&self, coins: (u8, u8)) {} #[upgrade] fn upgrade(&self, from: u32) {} }),
            "`pay.coins` was u8, and is (u8, u8)",
        ),
        (
            methods!({ #[internal] fn pay(&self) {} } => () { #[internal] fn pay(&self, coins: u8) {} }),
            "`retired = [\"pay.coins\"]`",
        ),
        (
            methods!({ #[internal] fn wear(&self, skin: Skin) {} } => () { #[internal] fn wear(&self, skin: Bare) {} }),
            "`wear.skin.parts` is gone",
        ),
        (
            methods!({ #[on_finished(in_cents)] fn paid(&self) {} } => () { #[on_finished(in_words)] fn paid(&self) {} }),
            "`charge.finished.input` was u32, and is text",
        ),
    ] {
        assert_refused(verdict, expected);
    }
}

#[test]
#[expect(unused_variables, reason = "these methods are only compared")]
fn the_integer_keys_of_an_argument_may_not_narrow() {
    let verdict = methods!({ #[internal] fn pay(&self, sums: BTreeMap<u64, u8>) {} }
        => () { #[internal] fn pay(&self, sums: BTreeMap<u8, u8>) {} });
    assert!(verdict.is_err(), "the build is let in");
}

#[loom::data(check = |colour: &Colour| colour.0.starts_with('#'))]
#[derive(Eq, PartialOrd, Ord)]
struct Colour(String);

#[test]
#[expect(unused_variables, reason = "these methods are only compared")]
fn integer_keys_beneath_a_key_with_a_check_may_not_narrow() {
    type Dyed<K> = BTreeMap<Colour, (Item<BTreeMap<i8, u8>>, Option<Vec<HashMap<K, u8>>>, BTreeMap<u16, u8>)>;

    #[loom::data]
    struct Wardrobe<K: Eq + std::hash::Hash> {
        dyed: Dyed<K>,
    }

    assert_refused(verdict!(Value<Dyed<u64>> => Value<Dyed<u32>>), "`f[].1[]` was a map from u64");
    assert_refused(
        verdict!(Map<Name, Wardrobe<u64>> => Map<Name, Wardrobe<u32>>),
        "`f[].dyed[].1[]` was a map from u64",
    );
    assert_eq!(verdict!(Map<Name, Wardrobe<u32>> => Map<Name, Wardrobe<u64>>), Ok(()));
    let verdict = methods!({ #[internal] fn dye(&self, all: Dyed<u64>) {} }
        => () { #[internal] fn dye(&self, all: Dyed<u32>) {} });
    assert_refused(verdict, "was a map from u64");
}

#[test]
fn wrapped_integer_keys_beneath_a_key_with_a_check_may_not_narrow() {
    #[loom::data]
    #[derive(Eq, PartialOrd, Ord)]
    struct Slot<K>(K);

    type Dyed<K> = BTreeMap<Colour, BTreeMap<Slot<K>, u8>>;

    assert!(verdict!(Value<Dyed<u64>> => Value<Dyed<u8>>).is_err(), "the build is let in");
    assert_eq!(verdict!(Value<Dyed<u8>> => Value<Dyed<u64>>), Ok(()));
}

#[test]
fn integer_keys_in_a_transparent_type_beneath_a_key_with_a_check_may_not_narrow() {
    #[loom::data]
    struct Wardrobe<K: Ord> {
        dyed: BTreeMap<Colour, Hooks<K>>,
    }

    #[loom::data]
    #[serde(transparent)]
    struct Hooks<K: Ord>(BTreeMap<K, u8>);

    assert_refused(verdict!(Map<u32, Wardrobe<i32>> => Map<u32, Wardrobe<i16>>), "was a map from i32");
}

#[test]
fn an_event_keeps_its_home() {
    #[loom::context]
    struct AtPayer {}

    #[loom::events]
    impl AtPayer {
        #[event(home = _from)]
        fn pay(_from: Address<Self>, _to: Address<Self>) {}
    }

    #[loom::context]
    struct AtPayee {}

    #[loom::events]
    impl AtPayee {
        #[event(home = _to)]
        fn pay(_from: Address<Self>, _to: Address<Self>) {}
    }

    assert_refused(Sandbox::<AtPayer>::together().check_build::<AtPayee>(), "`pay` no longer has `home = _from`");
}

#[test]
fn a_deploy_is_told_of_fields_that_become_visible() {
    #[loom::context]
    struct Hidden {
        secret: Counter,
        #[visible(to = target)]
        own: Counter,
        #[visible]
        open: Counter,
    }

    #[loom::context]
    struct Shown {
        #[visible]
        secret: Counter,
        #[visible]
        own: Counter,
        open: Counter,
        #[visible]
        fresh: Counter,
    }

    #[loom::events]
    impl Hidden {}

    #[loom::events]
    impl Shown {}

    let notes = loom::application::<Shown>().stored_schema().notes(&loom::application::<Hidden>().stored_schema(), &[]);
    assert!(
        notes.len() == 2 && notes[0].contains("`own`") && notes[1].contains("`secret` has become visible"),
        "{notes:?}"
    );
}

#[test]
fn a_kind_that_was_recorded_before_methods_were_is_read_and_taken_over() {
    #[loom::context]
    struct Same {
        skins: Recent<Skin, 4>,
        slots: Value<BTreeMap<u8, Option<bool>>>,
    }

    #[loom::events]
    impl Same {
        #[event]
        fn wear(&self, _skin: Skin) {}
    }

    let recorded = concat!(
        r#"{"name":"/","version":1,"unique":false,"fields":{"skins":{"shape":"recent","key":null,"value":{"named":"Skin"}},"#,
        r#""slots":{"shape":"value","key":null,"value":{"map":{"keys":"^\\d+$","value":{"one_of":["bool","null"]}}}}},"#,
        r#""owns":[],"retired":[],"types":{"Skin":{"struct":{"id":{"value":{"integer":{"min":0,"max":4294967295}},"#,
        r#""required":true},"parts":{"value":{"list":{"item":{"named":"Skin"},"min":0,"max":null,"is_set":false}},"#,
        r#""required":true}}}}}"#
    );
    let kind: loom_protocol::schema::Kind = serde_json::from_str(recorded).unwrap();
    assert_eq!(serde_json::to_string(&kind).unwrap(), recorded);
    assert_eq!(loom::application::<Same>().stored_schema().differences([&kind]), []);
}

/// Checks that the keys `K` of this type may widen or stay, and not narrow.
macro_rules! assert_keys_are_compared {
    ($value:ty) => {{
        type Of<K> = $value;

        let name = stringify!($value);
        assert!(verdict!(Map<u32, Of<u32>> => Map<u32, Of<u16>>).is_err(), "the keys of {name} may narrow");
        assert_eq!(verdict!(Map<u32, Of<u16>> => Map<u32, Of<u32>>), Ok(()), "{name}");
        assert_eq!(verdict!(Map<u32, Of<u16>> => Map<u32, Of<u16>>), Ok(()), "{name}");
    }};
}

#[test]
fn keys_may_not_narrow_however_they_are_wrapped_and_wherever_their_map_is() {
    #[loom::data]
    #[derive(Eq, PartialOrd, Ord)]
    struct Slot<K>(K);

    #[loom::data]
    #[derive(Eq, PartialOrd, Ord)]
    #[serde(transparent)]
    struct Peg<K>(K);

    assert_keys_are_compared!(Tagged<BTreeMap<Colour, BTreeMap<Slot<Peg<K>>, u8>>>);
    assert_keys_are_compared!([BTreeMap<std::net::IpAddr, HashMap<K, u8>>; 2]);
    assert_keys_are_compared!(BTreeMap<(Name, Option<K>), u8>);
}

#[test]
fn keys_may_not_narrow_to_bounded_text_or_to_a_range() {
    assert_refused(verdict!(Value<BTreeMap<String, u8>> => Value<BTreeMap<Text<8>, u8>>), "was a map from text to u8");
    assert_refused(verdict!(Value<BTreeMap<u64, u8>> => Value<BTreeMap<Bounded<0, 9>, u8>>), "was a map from u64");
}

#[test]
fn fields_may_have_any_attributes_of_schemars() {
    #[loom::data]
    enum Odd<const N: usize> {
        #[schemars(with = "BTreeMap<u8, u8>")]
        Described(BTreeMap<u8, u8>),
        Skipped {
            #[serde(skip)]
            marker: std::marker::PhantomData<fn(u8) -> u8>,
            #[schemars(skip)]
            hidden: Option<u8>,
            #[schemars(required, length(max = 3))]
            bounded: Option<Vec<u8>>,
            sized: [u8; 1 + 1],
            own: Option<Box<Self>>,
        },
    }

    assert_eq!(verdict!(Map<u32, Odd<1>> => Map<u32, Odd<2>>), Ok(()));
}

/// Whether `New` is let in where a node runs `running`, in a cluster that also remembers the `other` builds.
fn follows<New: loom::Root>(running: &Build, others: &[Build]) -> bool {
    let kinds = Vec::from_iter(others.iter().chain([running]).flat_map(|build| build.kinds.clone()));
    loom::application::<New>().stored_schema().ids(&kinds).contains(&running.id())
}

#[test]
fn an_application_follows_itself_though_an_earlier_checkout_recorded_less_of_it() {
    #[loom::context]
    struct Same {
        skins: Recent<Outfit, 4>,
        slots: Value<BTreeMap<u16, u8>>,
    }

    #[loom::events]
    impl Same {
        #[event]
        fn wear(&self, _skin: Skin) {}
    }

    root!(Wide() { slots: Value<BTreeMap<u32, u8>> });
    root!(Narrow() { slots: Value<BTreeMap<u16, u8>> });
    root!(Other() { slots: Value<BTreeMap<u16, u16>> });

    let mut recorded = loom::application::<Same>().stored_schema();
    recorded.kinds[0].is_exact = false;
    recorded.kinds[0].each_type(|part| {
        if let Type::Map { integer, key, .. } = part {
            (*integer, *key) = (None, None);
        }
    });
    assert!(follows::<Same>(&recorded, &[]));

    // As the first release had it.
    let kind = &mut recorded.kinds[0];
    (kind.methods, kind.audiences, kind.rules) = Default::default();
    kind.types.remove("Skin");
    kind.fields.values_mut().for_each(|field| field.kept = None);
    kind.each_member(|_, member| member.default = None);
    assert!(follows::<Same>(&recorded, &[]));
    assert!(!follows::<Narrow>(&recorded, &[]));

    let [wide, narrow] = [loom::application::<Wide>(), loom::application::<Narrow>()].map(|it| it.stored_schema());
    assert!(!follows::<Narrow>(&wide, &[]) && !follows::<Other>(&narrow, &[]));
}

#[test]
fn an_application_follows_itself_with_other_aliases_unless_something_may_be_stored_under_one_that_it_drops() {
    macro_rules! build {
        ($root:ident, $purse:ident, [$($gems:tt)*]) => {
            mod $purse {
                #[loom::data]
                pub(super) struct Purse {
                    #[serde(default, $($gems)*)]
                    gems: u8,
                }
            }
            root!($root() { f: Map<u32, $purse::Purse> });
        };
    }
    build!(Jewels, jewels, [alias = "jewels"]);
    build!(Stones, stones, [alias = "stones"]);
    build!(Renamed, renamed, [rename = "jewels"]);
    build!(Written, written, [rename(serialize = "jewels"), alias = "jewels"]);

    let running = loom::application::<Jewels>().stored_schema();
    assert!(follows::<Stones>(&running, &[]));
    for other in [loom::application::<Renamed>(), loom::application::<Written>()] {
        assert!(!follows::<Stones>(&running, &[other.stored_schema()]));
    }
}
