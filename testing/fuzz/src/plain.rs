//! The plain readers and writers of values, against Serde's.

use std::collections::BTreeMap;

use loom::generated::plain::Ink;
use loom::generated::{Exact, decode_arguments, encode};
use loom::{Address, Bounded, Name, Text};
use loom_protocol::values::{Form, write};
use loom_protocol::{Encoding, Payload};

use crate::Target;

pub(crate) const TARGETS: &[Target] = &[Target { name: "plain_value", run, seeds, test_cases: 60_000 }];

#[loom::data]
#[serde(rename_all = "camelCase")]
struct Deal {
    first_name: Name,
    #[serde(rename = "n", default)]
    count: u8,
    place: (i32, bool, Text<400>),
    note: Option<String>,
}

#[loom::data]
struct Level(Bounded<-40, 70_000>);

#[loom::data]
struct Maybe(Option<u16>);

#[loom::data]
#[serde(rename_all = "snake_case")]
enum News {
    AllQuiet,
    Done(Deal),
    Rose(Level),
    Moved { to: Address<emberfall::Room>, speed: f32, angle: Option<f64> },
}

#[loom::data]
#[serde(default)]
#[derive(Default)]
struct Sheet {
    news: Vec<News>,
    items: BTreeMap<Name, u64>,
    marks: BTreeMap<i16, Maybe>,
    bytes: Option<Vec<u8>>,
}

/// None of these is plain, and each must still compile.
#[loom::data]
struct Tree {
    children: Vec<Tree>,
    twice: Option<Maybe>,
}

const _: () = assert!(!Tree::IS_PLAIN && !<Option<Maybe>>::IS_PLAIN && !<Option<Option<u8>>>::IS_PLAIN);

#[derive(Default)]
struct Bytes(Vec<u8>);

impl Ink for Bytes {
    fn number(&mut self, bits: u64, length: usize) {
        assert!(length == 8 || bits >> (8 * length) == 0, "the other bytes are zero");
        self.0.extend(&bits.to_le_bytes()[..length]);
    }

    fn piece<const N: usize>(&mut self, piece: [u8; N], length: usize) {
        self.0.extend(&piece[..length]);
    }

    fn bytes(&mut self, bytes: &[u8]) {
        self.0.extend(bytes);
    }
}

/// Returns whether the plain reader takes the bytes.
fn compare<T: Exact>(bytes: &[u8]) -> bool {
    const { assert!(T::IS_PLAIN) };
    let member = Payload { encoding: Encoding::Binary, bytes: [&[0x81, 0], bytes].concat() };
    let by_serde = decode_arguments::<BTreeMap<u8, T>>(&member).ok().and_then(|mut map| map.remove(&0));
    let plainly = T::read_all_plainly(bytes);
    if let Some(value) = &plainly {
        assert_eq!(Some(encode(value)), by_serde.as_ref().map(encode), "both read the same value");
    }
    // A longer one does not fit a pad.
    if let Some(value) = by_serde.filter(|_| bytes.len() < 1 << 16) {
        let (mut written, mut public) = (Bytes::default(), Vec::new());
        value.write_plain(&mut written);
        write(&mut public, &value, Form::Public, 32).expect("a plain value can be shown");
        assert_eq!((&written.0, &written.0), (&encode(&value), &public), "both write the same bytes, in either form");
    }
    plainly.is_some()
}

/// How many types take the bytes.
fn compare_all(bytes: &[u8]) -> usize {
    macro_rules! each {
        ($($ty:ty),*) => { [$(compare::<$ty>(bytes)),*].into_iter().filter(|&takes| takes).count() };
    }
    each!(u8, u16, u32, u64, i8, i16, i32, i64, bool, f32, f64, String, Name, Text<40>, (i64, Option<u32>, bool))
        + each!(Deal, Level, Maybe, News, Sheet, Vec<News>, Vec<u8>, BTreeMap<u64, Deal>, emberfall::Deal, emberfall::Sheet)
}

fn run(bytes: &[u8]) {
    compare_all(bytes);
}

fn seeds() -> Vec<Vec<u8>> {
    let name = |length: usize| "n".repeat(length).parse::<Name>().expect("it is a name");
    let deal = |length: usize| Deal {
        first_name: name(length),
        count: 200,
        place: (-70_000, true, "é".repeat(3 * length).parse().expect("it is short enough")),
        note: length.is_multiple_of(2).then(|| "x".repeat(5 * length)),
    };
    let moved =
        News::Moved { to: "/region:a/room:b".parse().expect("it is a room's"), speed: -1.5, angle: Some(1e300) };
    let news =
        vec![News::AllQuiet, News::Done(deal(3)), News::Rose(Level((-40).try_into().expect("it is in range"))), moved];
    let items = BTreeMap::from_iter((1..20).map(|length| (name(length), 1 << (3 * length))));
    let marks = BTreeMap::from([(-300, Maybe(None)), (7, Maybe(Some(300)))]);
    let mut seeds = Vec::from_iter(news.iter().map(encode));
    seeds.extend([
        encode(&news),
        encode(&vec![200_u8; 17]),
        encode(&BTreeMap::from([(1 << 40_u64, deal(1)), (2_u64, deal(2))])),
    ]);
    seeds.push(encode(&emberfall::Sheet { gold: -5, items: items.clone(), x: 1, y: 2, steps: 3 }));
    seeds.extend([encode(&Sheet { news, items, marks, bytes: Some(vec![1, 255]) }), encode(&Sheet::default())]);
    seeds.extend([1, 8, 9, 24, 25, 31, 32, 64].map(|length| [encode(&deal(length)), encode(&name(length))]).concat());
    for number in [0, 5, 7, 8, 15, 16, 31, 32, 63]
        .into_iter()
        .flat_map(|bits| [-1, 0].map(|step| (1_i64 << bits).wrapping_add(step)))
    {
        seeds.extend([encode(&number), encode(&number.wrapping_neg()), encode(&(!number, Some(number as u32), true))]);
    }
    seeds.extend([encode(&0.1_f32), encode(&-0.0_f64)]);
    seeds
}

#[test]
fn a_plain_reader_takes_each_seed_and_no_part_of_it() {
    for seed in seeds() {
        assert!(compare_all(&seed) > 0, "{seed:x?}");
        assert!((0..seed.len()).all(|end| compare_all(&seed[..end]) == 0), "{seed:x?}");
    }
}
