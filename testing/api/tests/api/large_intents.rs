//! A call to another shard logs its locks, its writes and the tasks that it parks in one entry, which must fit a packet.

use loom::prelude::*;
use loom::testing::{START_MS, Value as Json, json};
use loom_engine::{Layout, Standalone};
use loom_protocol::{Caller, Encoding, Outcome, Payload, Role};

use crate::name;

#[loom::task(concurrency = 1, timeout = "5s", backoff = "1s", deadline = "1h")]
async fn haul(_task: &Task, _load: String) -> Result<bool, Retry> {
    Ok(true)
}

#[loom::context]
struct Land {
    towns: Children<Town>,
}

#[loom::context(owner = Land)]
struct Town {
    mills: Children<Mill>,
    stores: Map<String, String>,
}

#[loom::context(owner = Town)]
struct Mill {}

#[loom::events]
impl Land {
    #[event]
    fn found(&self) {
        self.towns.create(&name("a"));
    }

    #[event]
    fn clear(&self, bytes: usize, reads: u32) {
        self.towns.get(&name("a")).unwrap().clear(bytes, reads);
    }
}

#[loom::events]
impl Town {
    #[event]
    fn build(&self) {
        self.mills.create(&name("a"));
    }

    #[internal]
    fn clear(&self, bytes: usize, reads: u32) {
        self.mills.delete(&name("a"));
        self.stores.insert(&"all".to_owned(), "x".repeat(bytes));
        for number in 0..reads {
            self.stores.get(&format!("{number:0240}"));
        }
    }
}

#[loom::events]
impl Mill {
    #[event]
    fn start_haul(&self, cx: &Cx<Self>) {
        cx.start::<haul>("x".repeat(1_000_000));
    }

    #[on_finished(haul)]
    fn hauled(&self, _is_done: bool) {}
}

#[test]
fn an_event_whose_locks_writes_and_parked_tasks_would_pass_a_packet_is_rejected_in_every_placement() {
    // In the first, the town and its mill share a shard that is not the root's.
    for layout in [Layout::Scattered { shards: 2, seed: 2 }, Layout::Apart, Layout::Together] {
        let mut land = Standalone::with_layout(loom::application::<Land>(), START_MS, layout);
        let server = Caller::new("server", Role::Server);
        let mut call = |to: &str, event, args: Json| {
            land.call(&server, &to.parse().unwrap(), event, Payload::from_value(Encoding::Binary, &args).unwrap())
        };
        call("/", "found", json!({}));
        call("/town:a", "build", json!({}));
        for _ in 0..134 {
            assert!(matches!(call("/town:a/mill:a", "start_haul", json!({})), Outcome::Ok(..)));
        }
        // That is 127 MiB of tasks, 63 MiB of writes and 70 MiB of locks.
        let outcome = call("/", "clear", json!({"bytes": 63 << 20, "reads": 300_000}));
        assert!(matches!(&outcome, Outcome::Rejected(_, why) if why.message.contains("LOGGED_BYTES")), "{outcome:?}");
        let outcome = call("/", "clear", json!({"bytes": 63 << 20, "reads": 1000}));
        assert!(matches!(outcome, Outcome::Ok(..)), "{outcome:?}");
    }
}
