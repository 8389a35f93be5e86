//! Feeds of committed facts, as their consumers read them.

use std::time::Duration;

use loom::prelude::*;
use loom::testing::{Sandbox, Value, json};

use crate::name;

#[loom::data]
struct Catch {
    number: u32,
    tale: String,
}

impl loom::Fact for Catch {
    const FEED: &str = "catches";
    const KEEP: Duration = Duration::from_secs(1600);
    const KEEP_BYTES: u64 = 1 << 20;
}

#[loom::refusal]
enum Refusal {
    GotAway,
}

#[loom::context]
struct Sea {
    boats: Children<Boat>,
}

#[loom::context(owner = Sea)]
struct Boat {
    catches: Feed<Catch>,
}

#[loom::events]
impl Sea {
    /// Each boat is deleted by the event in which it records.
    #[event]
    fn fish(&self, cx: &Cx, numbers: Vec<u32>, bytes: usize) -> u64 {
        for number in numbers {
            let boat = Name::from(u64::from(number));
            let _ = self.boats.get_or_create(&boat).haul(number, bytes);
            self.boats.delete(&boat);
        }
        cx.random()
    }
}

#[loom::events]
impl Boat {
    #[internal]
    fn haul(&self, number: u32, bytes: usize) -> Result<(), Refusal> {
        self.catches.push(Catch { number, tale: "x".repeat(bytes) });
        if number == 1313 { Err(Refusal::GotAway) } else { Ok(()) }
    }
}

const FEED: &str = "/loom.feed:catches";

fn send(sea: &Sandbox<Sea>, event: &str, consumer: &str, cursor: &Value) -> Value {
    sea.call(FEED, &format!("loom.feed.{event}"), json!({"consumer": consumer, "cursor": cursor})).unwrap()
}

fn numbers(batch: &Value) -> Vec<u64> {
    batch["records"].as_array().unwrap().iter().map(|record| record["data"]["number"].as_u64().unwrap()).collect()
}

#[test]
fn only_committed_facts_are_kept_and_they_outlast_their_contexts() {
    let draws = [Sandbox::<Sea>::new(), Sandbox::together()].map(|sea| {
        assert_eq!(sea.facts::<Catch>(), []);
        sea.root().fish(vec![1, 1313, 2], 0);
        let too_large = sea.call("/", "fish", json!({"numbers": [3], "bytes": 1 << 20})).unwrap_err();
        assert!(too_large.message.contains("FACT_BYTES"), "{too_large}");
        let mut kept = Vec::from_iter(sea.facts::<Catch>().iter().map(|catch| catch.number));
        kept.sort_unstable();
        assert_eq!(kept, [1, 2]);
        sea.root().fish(Vec::new(), 0)
    });
    assert_eq!(draws[0], draws[1], "a feed's own events must not change the next random numbers");
}

#[test]
fn each_consumer_resumes_from_what_it_has_acknowledged() {
    let sea = Sandbox::<Sea>::new();
    sea.root().fish(vec![1], 0);
    let first = send(&sea, "read", "ada", &Value::Null);
    assert_eq!([&first["records"][0]["context"], &first["records"][0]["caller"]], ["/boat:1", "test"]);
    assert_eq!(first["records"][0]["time"], loom::testing::START_MS);
    sea.root().fish(vec![2], 0);
    let second = send(&sea, "read", "ada", &first["cursor"]);
    assert_eq!((numbers(&second), numbers(&send(&sea, "read", "ada", &Value::Null))), (vec![2], vec![1, 2]));
    let idle = send(&sea, "read", "ada", &second["cursor"]);
    assert_eq!((numbers(&idle), &idle["cursor"]), (vec![], &second["cursor"]));

    send(&sea, "ack", "ada", &second["cursor"]);
    send(&sea, "ack", "ada", &first["cursor"]);
    send(&sea, "ack", "bob", &first["cursor"]);
    assert_eq!(["ada", "bob"].map(|consumer| numbers(&send(&sea, "read", consumer, &Value::Null))), [vec![], vec![2]]);
    assert_eq!(sea.inspect(FEED)["behind"], json!({"ada": 0, "bob": 1}));
}

#[test]
fn a_cursor_of_another_history_passes_over_nothing() {
    let sea = Sandbox::<Sea>::new();
    sea.root().fish(vec![1], 0);
    sea.root().fish(vec![2], 0);
    for position in [1, 2, 3, u64::MAX] {
        let foreign = json!(format!("{position}.{}", "0".repeat(31) + "1"));
        send(&sea, "ack", "ada", &foreign);
        assert_eq!(numbers(&send(&sea, "read", "ada", &foreign)), [1, 2]);
    }
}

mod deep {
    use loom::prelude::*;

    #[loom::data]
    pub(super) struct Catch(pub(super) Vec<Catch>);

    impl loom::Fact for Catch {
        const FEED: &str = "catches";
    }

    #[loom::context]
    pub(super) struct Sea {
        catches: Feed<Catch>,
    }

    #[loom::events]
    impl Sea {
        #[event]
        fn nest(&self, depth: u16) {
            self.catches.push((1..depth).fold(Catch(Vec::new()), |inner, _| Catch(vec![inner])));
        }
    }
}

#[test]
fn no_record_nests_too_deeply_for_its_batch() {
    let check = || {
        let sea = Sandbox::<deep::Sea>::new();
        let taken = (590..=600).filter(|depth| sea.call("/", "nest", json!({"depth": depth})).is_ok()).count();
        let batch = sea.call(FEED, "loom.feed.read", json!({"consumer": "ada"})).unwrap();
        let sent = loom_protocol::Payload::from_value(loom_protocol::Encoding::Binary, &batch).unwrap();
        assert!(sent.to_value::<Value>().is_ok(), "a client can decode it");
        assert_eq!((taken, batch["records"].as_array().unwrap().len()), (8, 8));
    };
    std::thread::Builder::new().stack_size(64 << 20).spawn(check).unwrap().join().unwrap();
}

#[test]
fn a_consumer_is_told_how_many_records_went_for_their_size_or_their_age() {
    let sea = Sandbox::<Sea>::new();
    (0..300).for_each(|number| _ = sea.root().fish(vec![number], 10_000));
    let batch = send(&sea, "read", "ada", &Value::Null);
    let missed = batch["missed"].as_u64().unwrap();
    assert!((150..200).contains(&missed) && numbers(&batch)[0] == missed, "{missed}");
    assert!(sea.facts::<Catch>().iter().map(|catch| u64::from(catch.number)).eq(missed..300));

    sea.advance(Duration::from_secs(1599));
    sea.root().fish(vec![300], 0);
    assert!(sea.facts::<Catch>().len() > 100);
    sea.advance(Duration::from_secs(1));
    let late = send(&sea, "read", "ada", &batch["cursor"]);
    assert_eq!((numbers(&late), &late["missed"]), (vec![300], &batch["behind"]));
    sea.advance(Duration::from_secs(1600));
    assert_eq!((sea.inspect(FEED)["kept_bytes"].as_u64(), sea.facts::<Catch>()), (Some(0), vec![]));
    assert_eq!(send(&sea, "read", "ada", &late["cursor"])["missed"], 0);
}

/// Declares a build whose feed keeps so many bytes.
macro_rules! keeping {
    ($build:ident, $bytes:expr) => {
        mod $build {
            #[loom::data]
            pub(super) struct Tale(String);

            impl loom::Fact for Tale {
                const FEED: &str = "catches";
                const KEEP_BYTES: u64 = $bytes;
            }

            #[loom::context]
            pub(super) struct Sea {
                tales: loom::Feed<Tale>,
            }

            #[loom::events]
            impl Sea {
                #[event]
                fn tell(&self) {
                    self.tales.push(Tale("x".repeat(128 << 10)));
                }
            }
        }
    };
}

keeping!(lavish, 1 << 30);
keeping!(frugal, 1);

/// Deleting a segment reads it into memory, and the feed's shard waits for all that one event deletes.
#[test]
fn a_feed_whose_limit_is_lowered_shrinks_a_few_megabytes_at_a_time() {
    let sea = Sandbox::<lavish::Sea>::together();
    (0..80).for_each(|_| sea.root().tell());
    let sea = sea.upgrade::<frugal::Sea>();
    let kept = [(); 3].map(|()| {
        sea.root().tell();
        sea.inspect(FEED)["kept"].take()
    });
    assert_eq!(kept, [49, 18, 1]);
}

#[test]
fn bad_calls_to_a_feed_are_refused() {
    let (sea, read) = (Sandbox::<Sea>::new(), "loom.feed.read");
    let code = |to, event, args| sea.call(to, event, args).unwrap_err().code;
    assert_eq!(sea.call_as("ada", FEED, read, json!({"consumer": name("ada")})).unwrap_err().code, "forbidden");
    assert_eq!(code("/loom.feed:other", read, json!({"consumer": "a"})), "unknown_event");
    assert_eq!(code(FEED, "loom.feed.append", json!({})), "unknown_event");
    assert_eq!(code("/", "loom.feed.create", json!({"name": "x"})), "unknown_event");
    assert_eq!(code(FEED, read, json!({"consumer": "a b"})), "bad_request");
    assert_eq!(code(FEED, read, json!({"consumer": "a", "cursor": "here"})), "bad_request");
}
