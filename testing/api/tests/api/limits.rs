//! The limits that keep an event's messages between shards within a packet, and its calls within a bearable time.

use loom::prelude::*;
use loom::testing::{Declined, Sandbox, Value, json};
use loom_engine::limits::{BYTES_PER_STEP, CALL_BYTES, CALLS_IN_SEQUENCE, EVENT_BYTES, EVENT_STEPS};

#[loom::context]
struct Library {
    shelves: Children<Shelf>,
}

#[loom::context(owner = Library)]
struct Shelf {
    books: Map<String, u32>,
    notes: loom::prelude::Value<String>,
}

#[loom::events]
impl Library {
    #[event]
    fn open(&self) {
        self.shelves.get_or_create(&crate::name("only"));
    }

    #[event]
    fn exchange(&self, times: u32, sent: usize, returned: usize) -> usize {
        let shelf = self.shelves.get(&crate::name("only")).unwrap();
        (0..times).map(|_| shelf.echo("x".repeat(sent), returned).len()).sum()
    }

    #[event]
    fn search(&self, times: u32, key_bytes: usize) -> u32 {
        self.shelves.get(&crate::name("only")).unwrap().look_up(times, "x".repeat(key_bytes))
    }

    /// Uses over half of two limits, and then as much again in one call. That passes the one on steps last if `searches_last`.
    #[event]
    fn study(&self, searches_last: bool) {
        let shelf = self.shelves.get(&crate::name("only")).unwrap();
        (0..2).for_each(|_| _ = shelf.pore(searches_last));
    }

    #[event]
    fn borrow(&self, letters: usize, panics: bool) -> Result<(), Missing> {
        self.shelves.get(&crate::name("only")).unwrap().lend(letters, panics)
    }
}

#[loom::refusal]
enum Missing {
    /// there is no {title}
    Book { title: String },
}

#[loom::events]
impl Shelf {
    #[internal]
    fn echo(&self, _text: String, returned: usize) -> String {
        "x".repeat(returned)
    }

    #[internal]
    fn look_up(&self, times: u32, title: String) -> u32 {
        (0..times).filter_map(|_| self.books.get(&title)).sum()
    }

    #[internal]
    fn pore(&self, searches_last: bool) -> u32 {
        let search = || self.look_up(EVENT_STEPS / 16, "x".repeat(9 * BYTES_PER_STEP));
        let found = if searches_last { 0 } else { search() };
        self.notes.set("x".repeat(EVENT_BYTES * 3 / 5));
        if searches_last { search() } else { found }
    }

    #[internal]
    fn lend(&self, letters: usize, panics: bool) -> Result<(), Missing> {
        let title = "€".repeat(letters);
        if panics { std::panic::resume_unwind(Box::new(title)) } else { Err(Missing::Book { title }) }
    }
}

fn opened(library: Sandbox<Library>) -> Sandbox<Library> {
    library.root().open();
    library
}

#[track_caller]
fn assert_passed(answer: Result<Value, Declined>, limit: &str) {
    let declined = answer.unwrap_err();
    assert!(declined.code == "handler_failed" && declined.message.contains(limit), "{declined}");
}

#[test]
fn the_arguments_and_results_of_all_calls_count_together_in_every_placement() {
    for library in [Sandbox::together(), Sandbox::new()].map(opened) {
        let exchange =
            |sent, returned| library.call("/", "exchange", json!({"times": 2, "sent": sent, "returned": returned}));
        let quarter = CALL_BYTES / 4;
        assert_eq!(exchange(quarter - 100, quarter), Ok(json!(2 * quarter)));
        assert_passed(exchange(quarter + 1, quarter), "CALL_BYTES");
    }
}

#[test]
fn a_read_counts_for_the_length_of_its_key_in_every_placement() {
    for library in [Sandbox::together(), Sandbox::new()].map(opened) {
        let search =
            |key_bytes| library.call("/", "search", json!({"times": EVENT_STEPS / 10, "key_bytes": key_bytes}));
        assert_eq!(search(7 * BYTES_PER_STEP), Ok(json!(0)));
        assert_passed(search(10 * BYTES_PER_STEP), "EVENT_STEPS");
    }
}

#[test]
fn a_call_that_passes_two_limits_names_the_first_in_every_placement() {
    for library in [Sandbox::together(), Sandbox::new()].map(opened) {
        for (searches_last, first) in [(true, "EVENT_BYTES"), (false, "EVENT_STEPS")] {
            assert_passed(library.call("/", "study", json!({"searches_last": searches_last})), first);
        }
    }
}

/// Across shards such a sequence takes seconds. The simulator's generated handlers compare the two.
#[test]
fn a_sequence_of_calls_is_limited_on_one_shard_too() {
    let library = opened(Sandbox::together());
    let exchange = |times| library.call("/", "exchange", json!({"times": times, "sent": 0, "returned": 1}));
    assert_eq!(exchange(CALLS_IN_SEQUENCE), Ok(json!(CALLS_IN_SEQUENCE)));
    assert_passed(exchange(CALLS_IN_SEQUENCE + 1), "CALLS_IN_SEQUENCE");
}

/// A rejection is logged with its call's retry record, and a panic's text may quote all of a context's state.
#[test]
fn a_long_message_of_a_rejection_is_cut_alike_in_every_placement() {
    for panics in [false, true] {
        let [together, apart] = [Sandbox::together(), Sandbox::new()]
            .map(opened)
            .map(|library| library.call("/", "borrow", json!({"letters": 1 << 20, "panics": panics})).unwrap_err());
        assert_eq!(together.code, if panics { "handler_failed" } else { "book" });
        let bytes = together.message.len();
        assert!((63 << 10..=64 << 10).contains(&bytes), "the message has {bytes} bytes");
        assert!(together == apart);
    }
}
