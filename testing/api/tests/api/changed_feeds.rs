//! A feed's records outlive the build that recorded them.

use loom::testing::{Sandbox, json};
use loom_protocol::schema::{Field, Kind, Type};

macro_rules! build {
    ($name:ident, $feed:literal, $retired:tt) => {
        mod $name {
            use loom::prelude::*;

            #[loom::data]
            struct Trade(u32);

            impl loom::Fact for Trade {
                const FEED: &str = $feed;
            }

            #[loom::context(retired = $retired)]
            pub(super) struct Market {
                log: Feed<Trade>,
            }

            #[loom::events]
            impl Market {
                #[event]
                fn sell(&self, price: u32) {
                    self.log.push(Trade(price));
                }
            }
        }
    };
}

build!(trades, "trades", []);
build!(renamed, "sales", []);
build!(retired, "sales", ["trades"]);

#[test]
fn a_build_that_lacks_a_feed_is_refused_unless_it_retires_that() {
    let market = Sandbox::<trades::Market>::new();
    assert!(market.check_build::<renamed::Market>().unwrap_err().contains("no longer has the feed `trades`"));
    assert_eq!(market.check_build::<retired::Market>(), Ok(()));
}

#[test]
fn a_consumer_reads_and_acknowledges_a_feed_that_the_build_lacks() {
    const FEED: &str = "/loom.feed:trades";
    let market = Sandbox::<trades::Market>::new();
    market.root().sell(7);
    let market = market.upgrade::<retired::Market>();
    let read = || market.call(FEED, "loom.feed.read", json!({"consumer": "warehouse"})).unwrap();
    let batch = read();
    assert_eq!(batch["records"][0]["data"], 7);
    market.call(FEED, "loom.feed.ack", json!({"consumer": "warehouse", "cursor": batch["cursor"]})).unwrap();
    assert_eq!(read()["records"], json!([]));
}

#[test]
fn a_build_that_lacks_a_feed_or_a_conversion_is_not_taken_for_the_running_one() {
    let running = loom::application::<trades::Market>().stored_schema();
    assert!(!loom::application::<renamed::Market>().stored_schema().ids(&running.kinds).contains(&running.id()));

    let mut converting = running.clone();
    converting.kinds[0].converts.insert("stalls".into());
    assert!(converting.ids(&running.kinds).contains(&running.id()));
    assert!(!running.ids(&converting.kinds).contains(&converting.id()));
}

macro_rules! ledger {
    ($name:ident, $retired:tt, $($members:tt)*) => {
        #[expect(dead_code, reason = "only its schema is used")]
        mod $name {
            use loom::prelude::*;

            #[loom::data]
            struct Trade { $($members)* }

            impl loom::Fact for Trade {
                const FEED: &str = "trades";
            }

            #[loom::context(retired = $retired)]
            pub(super) struct Market {
                log: Feed<Trade>,
            }

            #[loom::events]
            impl Market {}
        }
    };
}

ledger!(first, [], price: u32, note: String);
ledger!(wider, [], price: u64, note: String, buyer: Option<Name>);
ledger!(retyped, [], price: String, note: String);
ledger!(shorter, [], price: u32);
ledger!(declared, ["trades.note"], price: u32);

#[test]
fn a_build_whose_type_does_not_read_a_feeds_old_records_is_refused() {
    let market = Sandbox::<first::Market>::new();
    assert!(market.check_build::<retyped::Market>().unwrap_err().contains("trades.price"));
    assert!(market.check_build::<shorter::Market>().unwrap_err().contains("trades.note"));
    assert_eq!([market.check_build::<wider::Market>(), market.check_build::<declared::Market>()], [Ok(()), Ok(())]);

    let running = loom::application::<first::Market>().stored_schema();
    assert!(!loom::application::<retyped::Market>().stored_schema().ids(&running.kinds).contains(&running.id()));
}

ledger!(respelled, [], #[serde(rename(serialize = "cost"), alias = "cost")] price: u32, note: String);

#[test]
fn a_member_of_a_feeds_records_keeps_the_name_under_which_it_is_written() {
    let refusal = Sandbox::<first::Market>::new().check_build::<respelled::Market>().unwrap_err();
    assert!(refusal.contains("`trades.price` was written as `price`, and is written as `cost`"), "{refusal}");
}

#[test]
fn a_name_that_retires_a_field_retires_no_feed() {
    let mut old = loom::application::<trades::Market>().stored_schema();
    let mut new = loom::application::<renamed::Market>().stored_schema();
    new.kinds.push(Kind { name: "stall".into(), retired: ["trades".into()].into(), ..Kind::default() });
    assert!(new.differences(&old.kinds)[0].change.contains("no longer has the feed `trades`"));

    let field = Field { shape: "value".into(), key: None, value: Type::Bool, kept: None };
    old.kinds[0].fields.insert("trades".into(), field);
    let differences = loom::application::<retired::Market>().stored_schema().differences(&old.kinds);
    assert!(differences[0].remedy.contains(r#"`"field:trades"` and `"feed:trades"`"#), "{differences:?}");
}
