//! A type that clients send or get must survive JSON. Any other may be stored, and passed between contexts.

use std::collections::{BTreeMap, HashMap};
use std::marker::PhantomData;

use loom::Raw;
use loom::prelude::*;
use loom::testing::{Sandbox, Value as Json, json};
use serde_json::value::RawValue;

#[loom::context]
struct Empty {}

#[loom::events]
impl Empty {}

/// The lines that name a place, each with the remedy after it.
fn complaints<R: loom::Root>() -> Vec<(String, String)> {
    let said = Sandbox::<Empty>::new().check_build::<R>().err().unwrap_or_default();
    let lines = Vec::from_iter(said.lines().skip(1).map(|line| line.trim_start_matches([' ', '-']).to_owned()));
    lines.chunks(2).map(|pair| (pair[0].clone(), pair[1].clone())).collect()
}

type Twice = Option<Option<u8>>;

#[loom::data]
#[derive(Default)]
struct Profile {
    title: Twice,
    friends: Vec<Profile>,
}

impl loom::Fact for Profile {
    const FEED: &str = "profiles";
}

#[loom::refusal]
enum Refusal {
    Shown {
        #[visible]
        was: Twice,
    },
    Kept {
        was: Twice,
    },
}

#[loom::context]
struct World {
    halls: Children<Hall>,
}

#[loom::events]
impl World {}

#[loom::context(owner = [World, Self])]
#[allow(dead_code, reason = "no build with these fields runs")]
struct Hall {
    halls: Children<Self>,
    stored: Value<Profile>,
    #[visible]
    value: Value<Twice>,
    #[visible]
    map: Map<Name, Twice>,
    #[visible]
    recent: Recent<Twice, 2>,
    news: Outputs<Twice>,
    profiles: Feed<Profile>,
}

#[loom::events]
impl Hall {
    #[internal]
    fn pass(&self, profile: Profile) -> Result<Twice, Refusal> {
        Err(Refusal::Kept { was: profile.title })
    }

    #[event]
    fn edit(&self, count: u8, profile: Profile) -> Result<Twice, Refusal> {
        Err(Refusal::Shown { was: profile.title.filter(|_| count > 0) })
    }

    #[event]
    fn replace(&self, #[args] profile: Profile) {
        self.stored.set(profile);
    }

    #[query]
    fn title(&self) -> Twice {
        self.stored.get().title
    }
}

#[test]
fn each_place_where_clients_meet_such_a_type_is_named_with_its_remedy() {
    let (member, convert) = (", in `Profile.title`", r#"`#[upgrade(converts = ["value"])]`"#);
    let expected = [
        ("a record of the feed `profiles`", member, r#"`retired = ["profiles"]`"#),
        ("an output", "", "enum"),
        ("the `#[args]` of `replace`", member, "`#[internal]`"),
        ("the argument `profile` of `edit`", member, "`#[internal]`"),
        ("the refusal's field `Refusal::Shown.was`", "", "`#[visible]`"),
        ("the result of `edit`", "", "enum"),
        ("the result of `title`", "", "enum"),
        ("the visible field `map`", "", "`version`"),
        ("the visible field `recent`", "", "`version`"),
        ("the visible field `value`", "", convert),
    ];
    let found = complaints::<World>();
    assert_eq!(found.len(), expected.len(), "{found:#?}");
    for ((complaint, remedy), (place, within, step)) in found.iter().zip(expected) {
        let why = "`Some(None)` and `None` are both `null`";
        assert_eq!(*complaint, format!("in `hall`, {place} has the type `Option<Option<u8>>`{within}: {why}."));
        assert!(remedy.contains(step), "{place}: {remedy}");
    }
}

#[test]
#[should_panic(expected = "the visible field `value` has the type `Option<Option<u8>>`")]
fn no_sandbox_runs_such_a_build() {
    Sandbox::<World>::new();
}

#[loom::data]
#[derive(Eq, Hash, PartialOrd, Ord)]
struct Newtype<T>(T);

#[loom::data]
#[serde(transparent)]
struct Transparent<T> {
    it: T,
}

#[loom::data]
struct Unit;

#[loom::data]
#[serde(tag = "is")]
enum Tagged<T> {
    Holds { it: T },
}

#[loom::data]
struct Chain(Option<Box<Chain>>);

/// What is said of an argument of this type, and of a result.
macro_rules! verdicts {
    ($ty:ty) => {{
        #[loom::context]
        struct Echo {}

        #[loom::events]
        impl Echo {
            #[event]
            fn echo(&self, it: $ty) -> $ty {
                it
            }
        }

        Vec::from_iter(complaints::<Echo>().into_iter().map(|(complaint, remedy)| format!("{complaint} {remedy}")))
    }};
}

#[test]
fn an_option_of_what_may_be_null_and_a_key_that_comes_back_otherwise_are_refused_at_any_depth() {
    let refused = [
        (verdicts!(Option<()>), "Use a `bool`"),
        (verdicts!(Option<Json>), "Leave out the `Option`"),
        (verdicts!(Option<Raw>), "Leave out the `Option`"),
        (verdicts!(Option<Box<Newtype<Transparent<Option<u8>>>>>), "`Some(None)`"),
        (verdicts!(Vec<Tagged<Result<u8, (u8, Twice)>>>), "`Some(None)`"),
        (verdicts!(Chain), "in `Chain`"),
        (verdicts!(BTreeMap<(u8, Twice), u8>), "`Some(None)`"),
        (verdicts!(Tagged<BTreeMap<Option<Name>, u8>>), "`BTreeMap<Option<Name>, u8>`, in `Tagged.it`: the key `None`"),
        (verdicts!(HashMap<Newtype<Option<u8>>, u8>), "the key `None`"),
        (verdicts!(HashMap<Raw, u8>), "keys of a fixed type"),
        (verdicts!(HashMap<Json, u8>), "keys of a fixed type"),
        (verdicts!(HashMap<serde_json::Number, u8>), "keys of a fixed type"),
    ];
    for (said, expected) in refused {
        assert!(said.len() == 2 && said.iter().all(|it| it.contains(expected)), "{expected}: {said:#?}");
    }
}

#[test]
fn json_as_text_is_refused_only_in_an_argument() {
    let said = verdicts!(Vec<Box<RawValue>>);
    assert!(said.len() == 1 && said[0].contains("the argument `it`") && said[0].contains("`loom::Raw`"), "{said:#?}");
}

#[test]
fn what_only_resembles_those_is_taken() {
    type Options =
        (Option<Unit>, Option<PhantomData<u8>>, Option<(Option<u8>,)>, Option<Vec<Json>>, Option<Tagged<()>>);
    type Maps = (BTreeMap<(Option<Name>, u8), Option<u8>>, Option<serde_json::Map<String, Json>>, BTreeMap<(), Raw>);
    assert_eq!(verdicts!((Options, Maps, Option<serde_json::Number>)), [""; 0]);
}

/// What an earlier release let a build store in a visible field. The mark changes nothing of that.
mod before {
    use super::*;

    #[loom::context]
    pub(super) struct Guild {
        motto: Value<Option<Option<String>>>,
        purses: Value<BTreeMap<Option<Name>, u32>>,
    }

    #[loom::events]
    impl Guild {
        #[event]
        fn fill(&self) {
            self.motto.set(Some(None));
            self.purses.set([(None, 500), (Some(loom::name!("null")), 1)].into());
        }
    }
}

mod after {
    use super::*;

    #[loom::data]
    #[derive(Default)]
    enum Motto {
        #[default]
        Unset,
        Cleared,
        Set(String),
    }

    #[loom::context(version = 2)]
    pub(super) struct Guild {
        #[visible]
        motto: Value<Motto>,
        #[visible]
        purses: Value<Vec<(Option<Name>, u32)>>,
    }

    #[loom::events]
    impl Guild {
        #[upgrade(converts = ["motto", "purses"])]
        fn upgrade(&self, cx: &Cx<Self>, _from: u32) {
            let motto = cx.former::<Value<Option<Option<String>>>>("motto").take();
            self.motto.set(motto.map_or(Motto::Unset, |motto| motto.map_or(Motto::Cleared, Motto::Set)));
            let purses = cx.former::<Value<BTreeMap<Option<Name>, u32>>>("purses").take();
            self.purses.set(purses.into_iter().collect());
        }
    }
}

#[test]
fn an_upgrade_converts_a_stored_field_of_such_a_type_and_loses_nothing() {
    let guild = Sandbox::<before::Guild>::new();
    guild.root().fill();
    let view = guild.upgrade::<after::Guild>().view("/");
    assert_eq!(view, Ok(json!({"motto": "Cleared", "purses": [[null, 500], ["null", 1]]})));
}
