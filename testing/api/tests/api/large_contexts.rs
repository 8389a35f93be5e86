//! A context of any legal size can be upgraded and inspected.

use loom::prelude::*;
use loom::testing::{Sandbox, json};

#[loom::context]
struct Archive {
    scrolls: Map<u32, String>,
}

#[loom::events]
impl Archive {
    #[event]
    fn write(&self, number: u32) {
        self.scrolls.insert(&number, "x".repeat(1 << 20));
    }
}

#[loom::context(version = 2)]
struct Library {
    scrolls: Map<u32, (String, bool)>,
    readers: Map<String, u32>,
}

#[loom::events]
impl Library {
    /// Writes more than `EVENT_BYTES` in all, and takes more than `EVENT_STEPS`.
    #[upgrade(converts = ["scrolls"])]
    fn upgrade(&self, cx: &Cx<Self>, _from: u32) {
        let reader = "r".repeat(240);
        for (number, text) in cx.former::<Map<u32, String>>("scrolls").take() {
            self.scrolls.insert(&number, (text, (0..5000).all(|_| self.readers.get(&reader).is_none())));
        }
    }

    #[query]
    fn length(&self, number: u32) -> Option<usize> {
        Some(self.scrolls.get(&number)?.0.len())
    }

    #[event]
    fn copy_all(&self) {
        for (number, (text, _)) in self.scrolls.range(..) {
            self.scrolls.insert(&number, (text, false));
        }
    }
}

fn archive(mib: u32) -> Sandbox<Archive> {
    let world = Sandbox::<Archive>::together();
    (0..mib).for_each(|number| world.root().write(number));
    world
}

#[test]
fn an_upgrade_may_do_more_than_an_event() {
    let world = archive(70).upgrade::<Library>();
    let declined = world.call("/", "copy_all", json!({})).unwrap_err();
    assert!(declined.to_string().contains("EVENT_BYTES"), "{declined}");
    assert_eq!(world.root().length(69), Some(1 << 20));
}

#[test]
fn an_inspection_gives_the_sizes_of_the_values_for_which_it_has_no_room() {
    let shown = archive(6).inspect("/");
    assert_eq!(shown["scrolls"]["2"].as_str().map(str::len), Some(1 << 20));
    assert!(shown["scrolls"]["5"]["$bytes_not_shown"].as_u64() > Some(1 << 20));
}
