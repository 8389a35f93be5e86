//! A node questions the application's decoders when it starts. No sound type may stop it, or get its build refused.

#![expect(dead_code, reason = "these types are only described")]

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;
use std::time::Duration;

use loom::prelude::*;
use loom_protocol::schema::{OtherNames, Type};
use serde::{Deserialize, Deserializer};

#[loom::data]
struct Chain(Option<Box<Chain>>);

#[loom::data]
enum Term {
    #[serde(alias = "nil")]
    Nil,
    Pair(Box<Term>, Box<Term>),
    Table(BTreeMap<u16, Term>),
    Loose(Loose),
    Tagged {
        tagged: Tagged,
        chain: Chain,
    },
    Adjacent(Box<(Adjacent, Term)>),
}

#[loom::data]
#[serde(untagged)]
enum Loose {
    Many(Vec<Loose>),
    One { term: Box<Term> },
}

#[loom::data]
#[serde(tag = "is")]
enum Tagged {
    #[serde(alias = "node")]
    Node { next: Option<Box<Tagged>> },
    #[serde(other)]
    Unknown,
}

#[loom::data]
#[serde(tag = "is", content = "of")]
enum Adjacent {
    #[serde(alias = "end")]
    End,
    More(Vec<Adjacent>),
}

fn unwrapping<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Term>, D::Error> {
    Ok(Vec::deserialize(from).unwrap())
}

fn forgiving<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Term>, D::Error> {
    Ok(Vec::deserialize(from).unwrap_or_default())
}

#[derive(serde::Serialize, Deserialize, schemars::JsonSchema)]
struct Odds {
    #[serde(deserialize_with = "unwrapping")]
    panics: Vec<Term>,
    #[serde(deserialize_with = "forgiving")]
    forgives: Vec<Term>,
    #[serde(default, skip_serializing)]
    only_read: u8,
    #[serde(skip_deserializing)]
    only_written: u8,
    standard: (Duration, IpAddr, SocketAddr, [Term; 2]),
    generic: (Result<u8, String>, std::ops::Range<u8>, std::ops::Bound<u8>),
    keyed: HashMap<NonZeroU16, HashMap<IpAddr, HashMap<bool, serde_json::Value>>>,
    #[serde(flatten)]
    rest: BTreeMap<String, Term>,
}

#[loom::data]
struct Route {
    r#in: Box<Stop>,
    stops: Vec<(u8, Stop)>,
}

#[loom::data]
struct Stop {
    #[serde(rename = "at")]
    inn: Address<Inn>,
}

#[loom::context(owner = Land)]
struct Inn {
    terms: Map<u32, Term>,
    odds: Map<u32, Odds>,
}

#[loom::events]
impl Inn {}

#[loom::context]
struct Land {
    inns: Children<Inn>,
}

#[loom::events]
impl Land {
    #[event]
    fn start(&self, route: Route, _term: Term) {
        drop(route);
    }

    #[event]
    fn stop(&self, #[args] route: Route) {
        drop(route);
    }
}

#[test]
fn an_application_of_recursive_panicking_and_forgiving_types_takes_over_from_a_release_that_asked_no_decoder() {
    let build = loom::application::<Land>().stored_schema();
    assert_eq!(build, loom::application::<Land>().stored_schema());

    let mut recorded = build.clone();
    for kind in &mut recorded.kinds {
        kind.methods.values_mut().for_each(|method| method.home_keys.clear());
        kind.each_type(|part| match part {
            Type::Struct(members) => members.values_mut().for_each(|member| member.names = OtherNames::default()),
            Type::Variant(name, _) => *part = Type::of_variant(name.clone(), OtherNames::default()),
            _ => {}
        });
    }
    assert_ne!(build, recorded);
    assert_eq!(build.differences(&recorded.kinds), []);
    assert!(build.ids(&recorded.kinds).contains(&recorded.id()));
}
