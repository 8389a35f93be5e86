//! What a whole world's restore makes of the time between its backup and itself, in which the old cluster may have gone on.

use std::time::Duration;

use loom::prelude::*;
use loom::testing::{START_MS, Value as Json, json};
use loom_engine::Standalone;
use loom_protocol::backup::{self, Import, Part, Restore};
use loom_protocol::schema::field_id;
use loom_protocol::{Caller, Encoding, Outcome, Path, Payload, Role, Stamp};

const HOUR: Duration = Duration::from_secs(3600);
const HOUR_MS: u64 = 3_600_000;

#[loom::task(concurrency = 64, timeout = "5s", backoff = "1s", deadline = "100h")]
async fn charge(_task: &Task, _hour: u32) -> Result<bool, Retry> {
    Ok(true)
}

#[loom::data]
struct Sale(u32);

impl loom::Fact for Sale {
    const FEED: &str = "sales";
    const KEEP: Duration = HOUR;
}

#[loom::context]
struct Shop {
    sales: Feed<Sale>,
}

#[loom::events]
impl Shop {
    #[event]
    fn renew(&self, cx: &Cx<Self>, hour: u32) {
        if hour > 0 {
            cx.start::<charge>(hour);
        }
        cx.timer("renew").after(HOUR).renew(hour + 1);
    }

    #[on_finished(charge)]
    fn charged(&self, _is_charged: bool) {}

    #[event]
    fn sell(&self, count: u32) {
        (0..count).for_each(|number| self.sales.push(Sale(number)));
    }
}

fn call(shop: &mut Standalone, to: &str, event: &str, args: &impl serde::Serialize) -> (Stamp, Json) {
    let args = Payload::from_value(Encoding::Binary, args).unwrap();
    match shop.call(&Caller::new("test", Role::Operator), &to.parse().unwrap(), event, args) {
        Outcome::Ok(stamp, result) => (stamp, result.to_json().unwrap()),
        other => panic!("{event}: {other:?}"),
    }
}

fn shop_at(unix_ms: u64) -> Standalone {
    Standalone::new(loom::application::<Shop>(), unix_ms)
}

fn back_up(shop: &mut Standalone) -> Import {
    let (stamp, chunks) = shop.back_up(&Path::root()).unwrap();
    Import {
        stamp,
        at: Some(START_MS),
        stopped_at: None,
        parts: chunks.concat(),
        restore: Restore { id: 1, ..Restore::default() },
    }
}

fn restore_at(unix_ms: u64, import: &Import) -> Standalone {
    let mut shop = shop_at(unix_ms);
    call(&mut shop, "/", backup::IMPORT, import);
    let sleepers = import.parts.iter().filter(|part| part.sleeps).map(|part| &part.context);
    call(&mut shop, "/", backup::WAKE, &Vec::from_iter(sleepers));
    shop
}

/// How many of a chain's hourly tasks are parked before one is tried, after the restore of a backup that is a day old.
fn parked_of_a_chain(change: impl FnOnce(Import) -> Import) -> usize {
    parked_of_a_chain_after(24, change)
}

/// The same for one that is so many hours old by the new cluster's clocks.
fn parked_of_a_chain_after(hours: u64, change: impl FnOnce(Import) -> Import) -> usize {
    let mut old = shop_at(START_MS);
    call(&mut old, "/", "renew", &json!({"hour": 0}));
    let mut shop = restore_at(START_MS + hours * HOUR_MS, &change(back_up(&mut old)));
    while shop.tries().is_empty() {
        assert!(shop.parked_tasks().len() < 100, "its tasks are parked for good");
        shop.advance(HOUR);
    }
    shop.parked_tasks().len()
}

#[test]
fn a_chain_of_timers_starts_no_task_that_the_old_cluster_may_have_run() {
    assert_eq!(parked_of_a_chain(|import| import), 24);
}

#[test]
fn it_is_new_work_from_when_the_operator_says_that_the_old_cluster_stopped() {
    assert_eq!(parked_of_a_chain(|import| Import { stopped_at: Some(START_MS + 5 * HOUR_MS), ..import }), 5);
}

/// A feed of data format 8 lacks the field.
fn without_reigns(mut import: Import) -> Import {
    for Part { cells, .. } in &mut import.parts {
        while let Some(place) = cells.windows(4).position(|bytes| bytes == field_id("reigns")) {
            cells[place + 3] ^= 1;
        }
    }
    import
}

#[test]
fn a_cursor_into_expired_records_of_an_unknown_history_passes_over_nothing() {
    const FEED: &str = "/loom.feed:sales";
    let read = |shop: &mut Standalone, cursor: &Json| {
        call(shop, FEED, "loom.feed.read", &json!({"consumer": "ada", "cursor": cursor})).1
    };
    let [mut undone, mut other] = [START_MS, START_MS + 1].map(|unix_ms| {
        let mut old = shop_at(unix_ms);
        call(&mut old, "/", "sell", &json!({"count": 5}));
        restore_at(unix_ms, &without_reigns(back_up(&mut old)))
    });
    let while_kept = read(&mut undone, &Json::Null)["cursor"].take();
    [&mut undone, &mut other].into_iter().for_each(|shop| shop.advance(2 * HOUR));
    let once_expired = read(&mut undone, &Json::Null)["cursor"].take();
    for cursor in [while_kept, once_expired] {
        let batch = read(&mut other, &cursor);
        assert_eq!(batch["missed"], 5, "{cursor}");
        assert_eq!(read(&mut other, &batch["cursor"])["missed"], 0);
    }
}

#[test]
fn the_commands_time_counts_if_the_nodes_clocks_are_behind_it() {
    assert_eq!(parked_of_a_chain_after(3, |import| Import { stopped_at: Some(START_MS + 24 * HOUR_MS), ..import }), 24);
}

/// A limit under "Backups and restores" in the guarantees. The old cluster may have run for a day, and the command's clock is slow too.
#[test]
fn work_that_is_due_after_the_time_of_slow_clocks_counts_as_new() {
    assert_eq!(parked_of_a_chain_after(3, |import| import), 3);
}

/// Another limit there.
#[test]
fn stamps_rise_across_restores_unless_the_new_clock_is_behind_the_replaced_one() {
    let sell = |shop: &mut Standalone| call(shop, "/", "sell", &json!({"count": 0})).0;
    let mut first = shop_at(START_MS);
    first.advance(HOUR);
    sell(&mut first);
    let import = back_up(&mut first);
    first.advance(HOUR);
    let mut second = restore_at(START_MS + 2 * HOUR_MS, &import);
    assert!(sell(&mut second) > sell(&mut first));
    second.advance(HOUR);
    let last = sell(&mut second);
    assert!(sell(&mut restore_at(START_MS + 3 * HOUR_MS, &import)) > last);

    // Any clock keeps them above the backup's, and above those of a cluster that was never restored.
    let slow = sell(&mut restore_at(START_MS, &import));
    assert!(slow > sell(&mut first) && slow < last);
}
