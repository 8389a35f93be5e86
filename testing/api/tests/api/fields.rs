//! Each kind of field, and the limits on it.

use loom::prelude::*;
use loom::testing::{Sandbox, json};

#[loom::context]
struct Shelf {
    title: Value<Option<String>>,
    stock: Map<i32, u64>,
    notes: Map<String, String>,
    #[visible]
    sold: Counter,
    log: Recent<u8, 3>,
}

#[loom::events]
impl Shelf {
    #[event]
    fn fill(&self) {
        assert_eq!(self.title.get(), None);
        self.title.set(Some("tools".into()));
        for key in [300, -2, 7] {
            assert_eq!(self.stock.insert(&key, 1), None);
        }
        self.stock.update(&7, |count| *count += 4);
        self.sold.add(5);
        self.sold.add(-7);
        assert!((1..=5).all(|entry| self.log.push(entry) == u64::from(entry)));
    }

    #[event]
    fn empty(&self) {
        assert_eq!(self.title.take().as_deref(), Some("tools"));
        assert_eq!(self.stock.entries(), [(-2, 1), (7, 5), (300, 1)]);
        assert_eq!((self.stock.remove(&7), self.stock.contains(&7), self.stock.take().len()), (Some(5), false, 2));
        assert_eq!(self.sold.take(), -2);
        assert_eq!(self.log.take(), [(3, 3), (4, 4), (5, 5)]);
    }

    #[event]
    fn sell(&self, count: i64) -> i64 {
        self.sold.add(count);
        self.sold.get()
    }

    /// Leaves what earlier releases stored for a counter that had passed the upper end.
    #[event]
    fn feign_old_sum(&self, cx: &Cx<Self>) {
        cx.former::<Value<u64>>("sold").set(1 << 63);
    }

    #[event]
    fn note(&self, key: String) {
        self.notes.insert(&key, String::new());
    }
}

#[test]
fn fields_start_empty_keep_what_is_written_and_can_be_emptied() {
    let shelf = Sandbox::<Shelf>::new();
    let empty = json!({"title": null, "stock": {}, "notes": {}, "sold": 0, "log": {"count": 0, "entries": []}});
    assert_eq!(shelf.inspect("/"), empty);
    shelf.root().fill();
    let log = json!({"count": 5, "entries": [[3, 3], [4, 4], [5, 5]]});
    let full = json!({"title": "tools", "stock": {"-2": 1, "7": 5, "300": 1}, "notes": {}, "sold": -2, "log": log});
    assert_eq!(shelf.inspect("/"), full);
    shelf.root().empty();
    assert_eq!(shelf.inspect("/"), empty);
}

#[test]
fn a_sum_that_an_earlier_release_left_beyond_the_upper_end_is_read_exactly() {
    let shelf = Sandbox::<Shelf>::new();
    shelf.root().feign_old_sum();
    assert_eq!(shelf.inspect("/")["sold"], json!({"out_of_range": "9223372036854775808"}));
    assert_eq!(shelf.root().sell(-1), i64::MAX);
    assert_eq!(shelf.view("/"), Ok(json!({"sold": i64::MAX})));
}

#[test]
fn passing_a_limit_rejects_the_event_and_names_the_limit() {
    let declined = Sandbox::<Shelf>::new().call("/", "note", json!({"key": "k".repeat(257)})).unwrap_err();
    assert_eq!(declined.code, "handler_failed");
    assert!(declined.message.contains("KEY_BYTES"), "{declined}");
}
