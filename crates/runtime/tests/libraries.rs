//! The bytes of other libraries' types are on users' disks, so a new release of such a library may not change them.
//!
//! Run this with `.ci/run test-libraries`.

use std::fmt::Debug;

use chrono::{DateTime, NaiveDate, NaiveDateTime, NaiveTime, TimeDelta, Utc, Weekday};
use glam::{DQuat, IVec2, Mat2, Quat, UVec3, Vec3, Vec3A};
use indexmap::{IndexMap, IndexSet};
use loom::Data;
use loom::generated::{decode_arguments, encode};
use loom::prelude::*;
use loom::testing::{Sandbox, Value as Json, json};
use loom_protocol::{Encoding, Payload};
use rust_decimal::Decimal;
use time::{Date, Month, OffsetDateTime, PrimitiveDateTime, Time, UtcOffset};
use uuid::Uuid;

#[loom::data]
struct One<T> {
    it: T,
}

#[loom::data]
#[serde(tag = "is")]
enum Tagged<T> {
    One { it: T },
}

#[track_caller]
fn assert_stored_as<T: Data + Debug>(value: T, bytes: &[u8]) {
    assert_eq!(encode(&value).escape_ascii().to_string(), bytes.escape_ascii().to_string());
    let args = Payload { encoding: Encoding::Binary, bytes: [b"\x81\xa2it", bytes].concat() };
    assert_eq!(format!("{:?}", decode_arguments::<One<T>>(&args).unwrap().it), format!("{value:?}"));
    let args = Payload { encoding: Encoding::Binary, bytes: [b"\x82\xa2is\xa3One\xa2it", bytes].concat() };
    let Tagged::One { it } = decode_arguments::<Tagged<T>>(&args).unwrap();
    assert_eq!(format!("{it:?}"), format!("{value:?}"), "within a tag");
}

fn parsed<T: std::str::FromStr<Err: Debug>>(text: &str) -> T {
    text.parse().unwrap()
}

#[test]
fn uuid() {
    assert_stored_as(Uuid::from_u128(0xab), b"\xd9\x2400000000-0000-0000-0000-0000000000ab");
}

#[test]
fn chrono() {
    assert_stored_as(parsed::<DateTime<Utc>>("2024-02-29T01:02:03.000000004Z"), b"\xbe2024-02-29T01:02:03.000000004Z");
    assert_stored_as(DateTime::<Utc>::MIN_UTC, b"\xb7-262143-01-01T00:00:00Z");
    assert_stored_as(parsed::<NaiveDate>("2024-02-29"), b"\xaa2024-02-29");
    assert_stored_as(parsed::<NaiveTime>("23:59:60.5"), b"\xac23:59:60.500");
    assert_stored_as(parsed::<NaiveDateTime>("2024-02-29T01:02:03"), b"\xb32024-02-29T01:02:03");
    assert_stored_as(TimeDelta::new(-2, 3).unwrap(), b"\x92\xfe\x03");
    assert_stored_as(Weekday::Tue, b"\xa3Tue");
}

#[test]
fn time() {
    let (date, time) =
        (Date::from_calendar_date(2024, Month::February, 29).unwrap(), Time::from_hms_nano(1, 2, 3, 4).unwrap());
    let (local, offset) = (PrimitiveDateTime::new(date, time), UtcOffset::from_hms(0, -30, -1).unwrap());
    assert_stored_as(date, b"\xaa2024-02-29");
    assert_stored_as(Date::MIN, b"\xab-9999-01-01");
    assert_stored_as(time, b"\xb201:02:03.000000004");
    assert_stored_as(local, b"\xbd2024-02-29 01:02:03.000000004");
    assert_stored_as(local.as_utc(), b"\xbd2024-02-29 01:02:03.000000004");
    assert_stored_as(local.assume_offset(offset), b"\xd9\x272024-02-29 01:02:03.000000004 -00:30:01");
}

#[test]
fn rust_decimal() {
    assert_stored_as(parsed::<Decimal>("-1.50"), b"\xa5-1.50");
    assert_stored_as(Decimal::MAX, b"\xbd79228162514264337593543950335");
}

#[test]
fn glam() {
    let floats = |header: u8, numbers: &[f32]| {
        let each = numbers.iter().flat_map(|number| [0xca].into_iter().chain(number.to_be_bytes()));
        Vec::from_iter([header].into_iter().chain(each))
    };
    assert_stored_as(Vec3::new(0.1, -0.0, f32::INFINITY), &floats(0x93, &[0.1, -0.0, f32::INFINITY]));
    assert_stored_as(Vec3A::new(1.0, 2.0, 3.0), &floats(0x93, &[1.0, 2.0, 3.0]));
    assert_stored_as(Quat::from_xyzw(1.0, 2.0, 3.0, 4.0), &floats(0x94, &[1.0, 2.0, 3.0, 4.0]));
    assert_stored_as(Mat2::from_cols_array(&[1.0, 2.0, 3.0, 4.0]), &floats(0x94, &[1.0, 2.0, 3.0, 4.0]));
    assert_stored_as(IVec2::new(-1, 2), b"\x92\xff\x02");
    assert_stored_as(UVec3::new(1, 2, 200), b"\x93\x01\x02\xcc\xc8");
}

#[test]
fn indexmap() {
    assert_stored_as(IndexMap::from([(2_u8, true), (1, false)]), b"\x82\x02\xc3\x01\xc2");
    assert_stored_as(IndexSet::from([2_u8, 1]), b"\x92\x02\x01");
}

#[loom::data]
struct Sighting {
    id: Uuid,
    at: Option<DateTime<Utc>>,
    until: Vec<OffsetDateTime>,
    price: One<Decimal>,
    poses: IndexMap<String, (Vec3, DQuat)>,
}

#[loom::context]
struct World {
    #[visible]
    sightings: Recent<Sighting, 2>,
    place: Value<Vec3>,
}

#[loom::events]
impl World {
    #[event]
    fn note(&self, sighting: Sighting, place: Vec3) -> Vec3 {
        self.sightings.push(sighting);
        self.place.set(place);
        self.place.get()
    }
}

#[test]
fn clients_send_them_and_get_their_schemas() {
    let sighting = json!({
        "id": Uuid::nil(),
        "at": "2024-02-29T01:02:03Z",
        "until": ["2024-02-29 01:02:03.0 +01:00:00"],
        "price": {"it": "0.10"},
        "poses": {"a": [[1.0, 2.0, 3.0], [0.0, 0.0, 0.0, 1.0]]},
    });
    let world = Sandbox::<World>::new();
    assert_eq!(world.call("/", "note", json!({"sighting": sighting, "place": [1, 2, 3]})), Ok(json!([1.0, 2.0, 3.0])));
    assert_eq!(world.view("/").unwrap()["sightings"]["1"], sighting);

    let schema: Json = serde_json::from_str(&loom::application::<World>().schema()).unwrap();
    let (note, members) = (&schema["contexts"]["world"]["events"]["note"], &schema["$defs"]["Sighting"]["properties"]);
    assert_eq!([&note["result"]["maxItems"], &note["args"]["properties"]["place"]["minItems"]], [3, 3]);
    assert_eq!([&members["id"]["format"], &members["until"]["items"]["type"]], ["uuid", "string"]);
}

#[loom::context]
struct Tower {
    time: Value<Option<NaiveTime>>,
    times: Recent<NaiveDateTime, 2>,
    bells: Children<Bell>,
    chimes: Outputs<DateTime<Utc>>,
}

#[loom::context(owner = Tower)]
struct Bell {}

fn leap_second(second: u32) -> NaiveDateTime {
    use chrono::Timelike;
    NaiveDateTime::default().with_second(second).unwrap().with_nanosecond(1_500_000_000).unwrap()
}

#[loom::events]
impl Tower {
    #[event]
    fn strike(&self, cx: &Cx<Self>, how: String, second: u32) -> Option<NaiveDateTime> {
        let (time, bell) = (leap_second(second), self.bells.get_or_create(&parsed("a")));
        match &*how {
            "store" => self.time.set(Some(time.time())),
            "push" => _ = self.times.push(time),
            "emit" => self.chimes.emit(time.and_utc()),
            "pass" => bell.ring(&[time]),
            "fetch" => _ = bell.tell(second),
            "send" => cx.send(&cx.address()).keep(time),
            "timer" => cx.timer("later").after(std::time::Duration::from_secs(1)).keep(time),
            _ => return Some(time),
        }
        None
    }

    #[internal]
    fn keep(&self, _time: NaiveDateTime) {}
}

#[loom::events]
impl Bell {
    #[internal]
    fn ring(&self, _times: &[NaiveDateTime]) {}

    #[internal]
    fn tell(&self, second: u32) -> NaiveDateTime {
        leap_second(second)
    }
}

#[test]
fn a_leap_second_that_would_be_read_as_the_next_second_fails_its_event() {
    for tower in [Sandbox::<Tower>::new(), Sandbox::together()] {
        for how in ["store", "push", "emit", "pass", "fetch", "send", "timer", "return"] {
            let strike = |second: u32| tower.call("/", "strike", json!({"how": how, "second": second}));
            assert_eq!(strike(5).map_err(|declined| declined.code), Err("handler_failed".to_owned()), "{how}");
            assert!(strike(59).is_ok(), "{how}");
        }
    }
}
