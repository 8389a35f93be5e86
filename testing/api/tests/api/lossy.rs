//! A value that its own serde definition changes fails a call in the same way on one shard and across two.

use loom::prelude::*;
use loom::testing::{Sandbox, Value as Json, json};

use crate::name;

/// `Feet` is read back as `Metres`.
#[loom::data]
#[serde(untagged)]
enum Length {
    Metres(u8),
    Feet(u8),
}

/// Counts how often it has been encoded and decoded, and can't be read after 200.
#[loom::data]
#[serde(into = "u8", try_from = "u8")]
struct Trips(u8);

impl From<Trips> for u8 {
    fn from(trips: Trips) -> Self {
        trips.0 + 1
    }
}

impl TryFrom<u8> for Trips {
    type Error = &'static str;

    fn try_from(count: u8) -> Result<Self, &'static str> {
        if count <= 200 { Ok(Self(count)) } else { Err("worn out") }
    }
}

#[loom::data]
struct Extras {
    note: Option<u8>,
}

/// `None` is read back as `Some`.
#[loom::data]
struct Order {
    #[cfg_attr(test, serde(flatten))]
    extras: Option<Extras>,
}

#[loom::data]
struct Wrapped<T> {
    inner: T,
}

/// Has no serde attribute, but reaches a lossy type through a type that holds it in turn.
#[loom::data]
struct Tree {
    branches: Vec<Branch>,
}

#[loom::data]
enum Branch {
    Fork(Tree),
    Leaf(Trips),
    #[cfg(not(test))]
    Absent(Undeclared),
}

#[loom::refusal]
enum Refusal {
    TooLong { length: Length },
}

#[loom::context]
struct Office {
    desks: Children<Desk>,
}

#[loom::context(owner = Office, placement = Apart)]
struct Desk {
    seen: Value<String>,
}

#[loom::events]
impl Office {
    #[event]
    fn ask(&self, what: String) -> String {
        let desk = self.desks.get_or_create(&name("a"));
        let fork = |branch| Branch::Fork(Tree { branches: vec![branch] });
        let order = |extras| Wrapped { inner: Order { extras } };
        match &*what {
            "sound" => desk.show("a", Length::Metres(1), &[], &order(Some(Extras { note: None }))),
            "untagged" => desk.show("a", Length::Feet(1), &[], &order(Some(Extras { note: None }))),
            "converted" => desk.show("a", Length::Metres(1), &[Trips(0)], &order(Some(Extras { note: None }))),
            "flattened" => desk.show("a", Length::Metres(1), &[], &order(None)),
            "recursive" => desk.climb(fork(fork(Branch::Leaf(Trips(0))))),
            "result" => format!("{:?}", desk.make(0)),
            "refusal" => format!("{:?}", desk.refuse()),
            "unreadable result" => format!("{:?}", desk.make(200)),
            "whole" => desk.take_whole(None),
            _ => {
                desk.note(Trips(if what == "one way" { 0 } else { 200 }));
                desk.seen()
            }
        }
    }
}

#[loom::events]
impl Desk {
    #[internal]
    fn show(&self, text: &str, length: Length, trips: &[Trips], order: &Wrapped<Order>) -> String {
        format!("{text} {length:?} {trips:?} {:?}", order.inner.extras)
    }

    #[internal]
    fn climb(&self, branch: Branch) -> String {
        match branch {
            Branch::Fork(mut tree) => self.climb(tree.branches.remove(0)),
            Branch::Leaf(trips) => format!("{trips:?}"),
        }
    }

    #[internal]
    fn make(&self, count: u8) -> Option<(u8, Trips)> {
        Some((count, Trips(count)))
    }

    #[internal]
    fn refuse(&self) -> Result<(), Refusal> {
        Err(Refusal::TooLong { length: Length::Feet(1) })
    }

    /// No arguments are read as an empty object.
    #[internal]
    fn take_whole(&self, #[args] extras: Option<Extras>) -> String {
        format!("{extras:?}")
    }

    #[internal]
    fn note(&self, trips: Trips) {
        self.seen.set(format!("{trips:?}"));
    }

    #[internal]
    fn seen(&self) -> String {
        self.seen.get()
    }
}

/// The answer, or the code of the failure.
fn in_both_placements(what: &str) -> Json {
    let args = json!({"what": what});
    let together = Sandbox::<Office>::together().call("/", "ask", args.clone());
    assert_eq!(together, Sandbox::<Office>::new().call("/", "ask", args), "{what}");
    together.unwrap_or_else(|declined| declined.code.into())
}

#[test]
fn arguments_that_would_arrive_changed_fail_the_event() {
    assert_eq!(in_both_placements("sound"), "a Metres(1) [] Some(Extras { note: None })");
    for what in ["untagged", "converted", "flattened", "recursive", "one way", "whole"] {
        assert_eq!(in_both_placements(what), "handler_failed", "{what}");
    }
}

#[test]
fn so_do_results_and_refusals() {
    assert_eq!(in_both_placements("result"), "handler_failed");
    assert_eq!(in_both_placements("refusal"), "handler_failed");
}

#[test]
fn what_its_own_type_will_not_read_fails_the_event() {
    assert_eq!(in_both_placements("unreadable argument"), "handler_failed");
    assert_eq!(in_both_placements("unreadable result"), "handler_failed");
}

/// Nothing but its speed would show that a call encodes what it need not.
#[test]
fn plain_data_is_known_to_be_exact() {
    use loom::generated::{EXACT_LEVELS, Exactness};

    assert!(Exactness::<Vec<Wrapped<(Name, Option<Extras>, Address<Desk>)>>>::is_exact(EXACT_LEVELS));
    assert!(!Exactness::<Result<(), Refusal>>::is_exact(EXACT_LEVELS));
}
