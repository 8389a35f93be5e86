//! To handlers and access rules, a query is a read-only event.

use loom::prelude::*;
use loom::testing::{Sandbox, json};

#[loom::context]
struct Library {
    shelves: Children<Shelf>,
}

#[loom::context(owner = Library)]
struct Shelf {
    books: Counter,
}

#[loom::events]
impl Library {
    #[event]
    fn stock(&self, cx: &Cx<Self>, shelf: Name) -> i64 {
        cx.send(&cx.address().child::<Shelf>(&shelf)).count();
        cx.send(&cx.address().child::<Shelf>(&shelf)).add();
        let shelf = self.shelves.get_or_create(&shelf);
        let before = shelf.count();
        shelf.add();
        before
    }

    #[query]
    fn total(&self) -> i64 {
        self.shelves.at_once(|shelf| shelf.count()).into_iter().sum()
    }
}

#[loom::events]
impl Shelf {
    #[internal]
    fn add(&self) {
        self.books.add(1);
    }

    #[query(allow = caller.is_target())]
    fn count(&self) -> i64 {
        self.books.get()
    }

    #[query]
    fn steal(&self) {
        self.books.add(-1);
    }
}

#[test]
fn clients_owners_and_follow_ups_may_call_a_query() {
    let library = Sandbox::<Library>::new();
    for shelf in 0..40 {
        assert_eq!(library.root().stock(shelf.into()), 0);
    }
    assert_eq!(library.call("/", "total", json!({})), Ok(json!(80)));
    assert_eq!(library.call_as("7", "/shelf:7", "count", json!({})), Ok(json!(2)));
    assert_eq!(library.call_as("8", "/shelf:7", "count", json!({})).unwrap_err().code, "forbidden");
    assert_eq!(library.call("/shelf:x", "count", json!({})).unwrap_err().code, "no_such_context");
    assert!(library.dead_letters().is_empty());
}

#[test]
fn a_query_that_writes_fails() {
    let library = Sandbox::<Library>::new();
    library.root().stock(1.into());
    assert_eq!(library.call("/shelf:1", "steal", json!({})).unwrap_err().code, "handler_failed");
    assert_eq!(library.root().total(), 2);
}
