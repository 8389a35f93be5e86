//! Holds the deploy check against what each build makes of another's values, for a member that changes its options, in every place.
//!
//! Bytes can't show that a member which was left out has become another value. So each type here lists what its members hold.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::marker::PhantomData;

use loom_protocol::schema::{Build, Kind};
use loom_units::Random;
use proptest::prelude::*;

use super::{Subject, subject};
use crate::context::conversion::is_whole;
use crate::data::{Data, read_stored};

/// What a value holds, each part after its place.
type Held = Vec<(String, String)>;

type Found = Result<(Held, bool), String>;

trait Holds {
    fn held(&self, place: &str) -> Held;
}

fn ruby() -> Vec<u8> {
    vec![7]
}

fn some_ruby() -> Option<Vec<u8>> {
    Some(ruby())
}

#[loom::data]
#[derive(Default, Eq, PartialOrd, Ord)]
struct Pass;

/// Structs of some coins and perhaps of gems, and a function that has each of them in each place.
macro_rules! purses {
    ($($name:ident $(($($option:tt)*))? { $($(#[$member:meta])? gems: $gems:ty)? })*) => {
        $(
            #[loom::data]
            #[derive(Default, Eq, PartialOrd, Ord)]
            $(#[serde($($option)*)])?
            struct $name {
                coins: u8,
                $($(#[$member])? gems: $gems,)?
            }

            impl Holds for $name {
                fn held(&self, place: &str) -> Held {
                    // A value that is made an `Option` is the same.
                    let gems = [$(format!("{:?}", &self.gems as &$gems).replace("Some(", "").replace(')', ""))?];
                    let gems = gems.into_iter().map(|gems: String| (format!("{place}.gems"), gems));
                    gems.chain([(format!("{place}.coins"), self.coins.to_string())]).collect()
                }
            }
        )*

        fn families() -> Vec<Vec<Member>> {
            vec![
                vec![member::<Stocked>(), $(member::<$name>()),*],
                vec![$(member::<Twice<Within<$name>>>()),*],
                vec![$(member::<Vec<Tagged<$name>>>()),*],
                vec![$(member::<Twice<BTreeSet<$name>>>()),*],
                vec![$(member::<Adjacent<Within<$name>>>()),*],
            ]
        }
    };
}

#[loom::data]
#[serde(default = "stocked")]
struct Stocked {
    coins: u8,
    gems: Vec<u8>,
}

impl Holds for Stocked {
    fn held(&self, place: &str) -> Held {
        Required { coins: self.coins, gems: self.gems.clone() }.held(place)
    }
}

fn stocked() -> Stocked {
    Stocked { coins: 0, gems: ruby() }
}

purses! {
    Bare {}
    StrictBare (deny_unknown_fields) {}
    Required (expecting = "a purse") { gems: Vec<u8> }
    Strict (deny_unknown_fields, default) { gems: Vec<u8> }
    Ruby { #[serde(default = "ruby")] gems: Vec<u8> }
    Omitting { #[serde(default, skip_serializing_if = "Vec::is_empty")] gems: Vec<u8> }
    Optional (rename_all = "lowercase") { gems: Option<Vec<u8>> }
    OmittingNone { #[serde(skip_serializing_if = "Option::is_none")] gems: Option<Vec<u8>> }
    SomeRuby { #[serde(default = "some_ruby")] gems: Option<Vec<u8>> }
    Respelled { #[serde(default, rename(serialize = "jewels"), alias = "jewels")] gems: Vec<u8> }
    Unit { gems: Pass }
    OptionalUnit { gems: Option<Pass> }
}

#[loom::data]
#[serde(bound = "T: Data")]
struct Twice<T> {
    arena: T,
    bank: T,
    #[serde(skip)]
    marker: PhantomData<u8>,
}

#[loom::data]
struct Within<T> {
    purse: Clear<T>,
}

#[loom::data]
#[serde(transparent)]
struct Clear<T>(T);

#[loom::data]
#[serde(tag = "is", rename_all_fields = "lowercase", deny_unknown_fields)]
enum Tagged<T> {
    Holding { purse: T },
}

#[loom::data]
#[serde(tag = "is", content = "of")]
enum Adjacent<T> {
    Holding(T),
}

macro_rules! holders {
    ($($ty:ident: |$this:pat_param, $place:ident| $parts:expr;)*) => {$(
        impl<T: Holds> Holds for $ty<T> {
            fn held(&self, $place: &str) -> Held {
                let $this = self;
                $parts.into_iter().flat_map(|(name, part): (&str, &T)| part.held(&format!("{}{name}", $place))).collect()
            }
        }
    )*};
}

holders! {
    Twice: |both, place| [(".arena", &both.arena), (".bank", &both.bank)];
    Within: |Within { purse: Clear(purse) }, place| [(".purse", purse)];
    Tagged: |Tagged::Holding { purse }, place| [(".purse", purse)];
    Adjacent: |Adjacent::Holding(purse), place| [(".of", purse)];
    Vec: |items, place| items.iter().map(|item| ("[]", item));
    BTreeSet: |items, place| items.iter().map(|item| ("[]", item));
}

/// One type of a family.
struct Member {
    subject: Subject,
    /// What it finds in a stored value, and whether it knows all the members of that.
    read: fn(&[u8]) -> Found,
    is_whole: fn(&[u8]) -> bool,
}

fn member<T: Data + Debug + Holds>() -> Member {
    let read = |bytes: &[u8]| read_stored::<T>(bytes).map(|it| (it.value.held("f"), it.passed_over.is_none()));
    Member { subject: subject::<T>(false), read, is_whole: is_whole::<T> }
}

/// The parts of `held` in the places that `other` has too, each with how often.
fn shared(held: &Held, other: &Held) -> BTreeMap<(String, String), usize> {
    let mut parts = BTreeMap::new();
    let is_shared = |part: &&(String, String)| other.iter().any(|(place, _)| *place == part.0);
    held.iter().filter(is_shared).for_each(|part| *parts.entry(part.clone()).or_default() += 1);
    parts
}

fn is_let_in(new: &Kind, old: &Kind) -> bool {
    Build { kinds: vec![new.clone()] }.differences([old]).is_empty()
}

const PLACES: [&str; 8] = [
    "f.gems",
    "f.arena.purse.gems",
    "f.bank.purse.gems",
    "f[].purse.gems",
    "f.arena[].gems",
    "f.bank[].gems",
    "f.of.purse.gems",
    "f.coins",
];

proptest! {
    #![proptest_config(ProptestConfig { cases: 16, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn a_build_that_is_let_in_reads_all_that_it_has_not_retired_as_it_was(seed: u64) {
        let (mut random, mut let_in, mut dropped) = (Random(seed), 0, 0);
        for family in families() {
            for old in &family {
                let samples = old.subject.samples(seed);
                for new in &family {
                    let retired = PLACES.into_iter().filter(|_| !random.next_u64().is_multiple_of(4)).map(String::from).collect();
                    let kind = Kind { version: 2, retired, ..new.subject.kind.clone() };
                    for sample in samples.iter().filter(|_| is_let_in(&kind, &old.subject.kind)) {
                        let change = format!("from {} to {}, with {:?}", old.subject.name, new.subject.name, kind.retired);
                        let (was, _) = (old.read)(sample).unwrap();
                        let (is, _) = (new.read)(sample).unwrap_or_else(|why| panic!("{change}: {why}"));
                        prop_assert_eq!(shared(&is, &was), shared(&was, &is), "{}", change);
                        for (place, _) in was.iter().filter(|(place, _)| is.iter().all(|(other, _)| other != place)) {
                            prop_assert!(kind.retired.contains(place), "{change}: `{place}` is gone");
                            dropped += 1;
                        }
                        let_in += 1;
                    }
                }
            }
        }
        prop_assert!(let_in > 3000 && dropped > 300, "{let_in} values were read, and {dropped} members dropped");
    }

    #[test]
    fn an_old_node_that_knows_all_members_of_a_new_value_reads_it_as_it_was(seed: u64) {
        for family in families() {
            for new in &family {
                let samples = new.subject.samples(seed);
                for old in family.iter().filter(|old| is_let_in(&new.subject.kind, &old.subject.kind)) {
                    for sample in &samples {
                        let (was, _) = (new.read)(sample).unwrap();
                        if let Ok((is, true)) = (old.read)(sample) {
                            prop_assert_eq!(shared(&is, &was), shared(&was, &is), "{} to {}", old.subject.name, new.subject.name);
                        }
                    }
                }
            }
        }
    }

    #[test]
    fn a_field_counts_as_converted_only_if_no_stored_member_is_dropped(seed: u64) {
        for family in families() {
            for old in &family {
                for sample in old.subject.samples(seed) {
                    // A `Raw` has just what is stored, without the members that were left out.
                    let stored = format!("{:?}", crate::encoding::decode::<crate::Raw>(&sample).unwrap());
                    for new in family.iter().filter(|new| (new.is_whole)(&sample)) {
                        let has_gems = (new.read)(&sample).unwrap().0.iter().any(|(place, _)| place.ends_with("gems"));
                        let is_kept = if stored.contains("jewels") { new.subject.name.contains("Respelled") } else { has_gems };
                        prop_assert!(is_kept || !(stored.contains("gems") || stored.contains("jewels")), "{stored} as {}", new.subject.name);
                    }
                }
            }
        }
    }
}
