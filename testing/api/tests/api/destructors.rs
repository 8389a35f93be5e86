//! Values that use a context when they are dropped, also while their run unwinds.

use std::cell::Cell;

use loom::prelude::*;
use loom::testing::{Sandbox, json};

thread_local! {
    static FEWEST_TIPS: Cell<i64> = const { Cell::new(i64::MAX) };
}

#[loom::context]
struct Inn {
    tables: Children<Table>,
    visits: Counter,
}

#[loom::context(owner = Inn)]
struct Table {
    tips: Counter,
}

#[loom::data]
enum Receipt {
    Signed { by: Name, tips: i64, notes: Vec<String> },
    Torn,
}

pub(crate) struct OnDrop<F: FnMut()>(pub(crate) F);

impl<F: FnMut()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        self.0();
    }
}

#[loom::events]
impl Inn {
    #[event]
    fn dine(&self, table: Name) -> i64 {
        let table = self.tables.get_or_create(&table);
        let _tip = OnDrop(|| drop(table.tip()));
        table.tips()
    }

    #[event]
    fn dine_everywhere(&self) -> Vec<i64> {
        self.tables.at_once(|table| {
            let _tip = OnDrop(|| drop(table.tip()));
            table.tips()
        })
    }

    #[event]
    fn dine_last(&self, table: Name) -> i64 {
        let _clear = OnDrop(|| assert!(self.tables.delete(&table)));
        self.tables.get_or_create(&table).tips()
    }

    #[event]
    fn ask_the_way(&self, table: Name) -> i64 {
        let table = self.tables.get_or_create(&table);
        let _ask = OnDrop(|| assert!(!table.whereabouts().name().is_empty()));
        table.tips()
    }

    #[event]
    fn look_back(&self, table: Name) -> i64 {
        let table = self.tables.get_or_create(&table);
        let _look = OnDrop(|| FEWEST_TIPS.set(FEWEST_TIPS.get().min(table.tips())));
        table.tips()
    }

    #[event]
    fn brawl(&self, table: Name) {
        let _tip = OnDrop(|| drop(self.tables.get_or_create(&table).tip()));
        panic!("a brawl");
    }

    #[event]
    fn linger(&self) {
        let _visit = OnDrop(|| self.visits.add(1));
        loop {
            self.visits.get();
        }
    }
}

#[loom::events]
impl Table {
    #[internal]
    fn tip(&self) -> Receipt {
        self.tips.add(1);
        Receipt::Signed { by: crate::name("ada"), tips: self.tips.get(), notes: Vec::new() }
    }

    #[internal]
    fn whereabouts(&self, cx: &Cx<Self>) -> Address<Self> {
        cx.address()
    }

    #[internal]
    fn tips(&self) -> i64 {
        self.tips.get()
    }
}

#[test]
fn a_destructor_calls_a_context_once_in_every_placement() {
    for inn in [Sandbox::<Inn>::together(), Sandbox::new()] {
        let (first, second) = (crate::name("first"), crate::name("second"));
        assert_eq!([&first, &first, &second].map(|table| inn.root().dine(table.clone())), [0, 1, 0]);
        assert_eq!([inn.root().dine_everywhere(), inn.root().dine_everywhere()], [[2, 1], [3, 2]]);
        assert_eq!(inn.root().dine_last(first), 4);
        assert_eq!(inn.root().dine_everywhere(), [3]);
    }
}

#[test]
fn a_destructor_does_not_change_how_its_handler_fails() {
    for inn in [Sandbox::<Inn>::together(), Sandbox::new()] {
        for (event, args, why) in [("brawl", json!({"table": "a"}), "a brawl"), ("linger", json!({}), "EVENT_STEPS")] {
            let failure = format!("{:?}", inn.call("/", event, args).unwrap_err());
            assert!(failure.contains(why), "{failure}");
        }
        assert!(inn.root().dine_everywhere().is_empty());
    }
}

#[test]
fn a_destructor_calls_a_method_that_returns_an_address() {
    for inn in [Sandbox::<Inn>::together(), Sandbox::new()] {
        assert_eq!(inn.root().ask_the_way(crate::name("first")), 0);
    }
}

/// If it asserted this itself, the process would abort.
#[test]
#[should_panic(expected = "it has seen a made-up answer")]
fn a_destructor_sees_only_true_answers() {
    let (inn, table) = (Sandbox::<Inn>::new(), crate::name("first"));
    (0..5).for_each(|_| _ = inn.root().dine(table.clone()));
    assert_eq!(inn.root().look_back(table), 5);
    assert_eq!(FEWEST_TIPS.get(), 5, "it has seen a made-up answer");
}
