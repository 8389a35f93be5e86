//! Shared tables whose rows, names or neighbours change from one build to the next.

use loom::testing::{Sandbox, json};

/// Declares a build whose table has this name, and whose rows have this member.
macro_rules! build {
    ($build:ident, $table:ident . $member:ident, $version:literal, $($upgrade:tt)*) => {
        mod $build {
            use loom::prelude::*;

            #[loom::data]
            pub(super) struct Price {
                pub(super) $member: u32,
            }

            impl loom::Row for Price {
                type Key = u32;
                const TABLE: &str = stringify!($table);
            }

            #[loom::context(version = $version, retired = ["ledger_3685"])]
            pub(super) struct Shop {
                $table: Shared<Price>,
            }

            #[loom::events]
            impl Shop {
                #[event]
                pub(super) fn stage(&self, ware: u32, price: u32) {
                    self.$table.stage(&ware, Price { $member: price });
                }

                #[event]
                pub(super) fn discard(&self) {
                    self.$table.discard_draft();
                }

                #[event]
                pub(super) fn publish(&self) {
                    self.$table.publish();
                }

                #[query]
                pub(super) fn list(&self, cx: &Cx) -> Vec<(u32, u32)> {
                    cx.shared::<Price>().entries().into_iter().map(|(ware, price)| (ware, price.$member)).collect()
                }

                $($upgrade)*
            }
        }
    };
}

build!(silver, prices.silver, 1,);
build!(
    copper,
    prices.copper,
    3,
    #[upgrade(converts = ["prices"])]
    fn upgrade(&self, cx: &Cx<Self>, from: u32) {
        if from < 2 {
            for (ware, price) in cx.shared::<super::silver::Price>().entries() {
                self.stage(ware, 100 * price.silver);
            }
            self.publish();
        }
        cx.shared::<Price>().entries().into_iter().for_each(|(ware, price)| self.stage(ware, price.copper + 1));
        self.publish();
    }
);
build!(
    forgetful,
    prices.copper,
    2,
    #[upgrade(converts = ["prices"])]
    fn upgrade(&self, _from: u32) {}
);
build!(
    renamed,
    prices_7686.silver,
    2,
    #[upgrade(converts = ["prices"])]
    fn upgrade(&self, cx: &Cx<Self>, _from: u32) {
        for (ware, price) in cx.shared::<super::silver::Price>().entries() {
            self.stage(ware, price.silver);
        }
        self.publish();
        cx.former::<Shared<Price>>("prices").publish();
    }
);
build! {
    hesitant,
    prices.copper,
    2,
    #[upgrade(converts = ["prices"])]
    fn upgrade(&self, cx: &Cx<Self>, _from: u32) {
        assert!(self.try_gift().is_err());
        for (ware, price) in cx.shared::<super::silver::Price>().entries() {
            self.stage(ware, 100 * price.silver);
        }
        self.publish();
    }

    #[internal]
    fn try_gift(&self) -> Result<(), super::Refusal> {
        self.stage(9, 0);
        Err(super::Refusal::NoGifts)
    }
}

#[loom::refusal]
enum Refusal {
    NoGifts,
}

mod booking {
    #[loom::context]
    pub(super) struct Shop {
        ledger_3685: loom::Map<u32, u32>,
    }

    #[loom::events]
    impl Shop {
        #[event]
        fn book(&self) {
            self.ledger_3685.insert(&1, 100);
        }
    }
}

/// Each publishing puts the rows on the table's other side.
fn shop(publishings: u32) -> Sandbox<silver::Shop> {
    let shop = Sandbox::<silver::Shop>::new();
    for _ in 0..publishings {
        shop.root().stage(1, 3);
        shop.root().publish();
    }
    shop
}

#[test]
fn each_step_of_an_upgrade_converts_what_the_one_before_has_published() {
    for publishings in [2, 1] {
        assert_eq!(shop(publishings).upgrade::<copper::Shop>().root().list(), [(1, 301)]);
    }
}

#[test]
fn an_upgrade_that_leaves_old_rows_fails() {
    for publishings in [1, 2] {
        let declined = shop(publishings).upgrade::<forgetful::Shop>().call("/", "discard", json!({})).unwrap_err();
        assert!(declined.message.contains("converts `prices`, but has left values"), "{declined}");
    }
}

#[test]
fn an_upgrade_renames_a_table() {
    for publishings in [1, 2] {
        assert_eq!(shop(publishings).upgrade::<renamed::Shop>().root().list(), [(1, 3)]);
    }
}

#[test]
fn an_upload_that_an_upgrade_interrupts_is_published_neither_unconverted_nor_in_part() {
    let shop = shop(1);
    shop.root().stage(2, 5);
    let shop = shop.upgrade::<copper::Shop>();
    shop.root().stage(3, 700);
    let declined = shop.call("/", "publish", json!({})).unwrap_err();
    assert!(declined.message.contains("call `discard_draft`"), "{declined}");
    assert_eq!(shop.root().list(), [(1, 301)]);

    shop.root().discard();
    shop.root().stage(2, 500);
    shop.root().publish();
    assert_eq!(shop.root().list(), [(2, 500)]);
}

#[test]
fn an_upgrade_drops_an_interrupted_upload_though_its_first_use_of_the_draft_is_undone() {
    let shop = shop(1);
    shop.root().stage(2, 5);
    assert_eq!(shop.upgrade::<hesitant::Shop>().root().list(), [(1, 300)]);
}

#[test]
fn a_table_whose_second_side_has_a_former_fields_cells_is_refused() {
    let refusal = Sandbox::<booking::Shop>::new().check_build::<renamed::Shop>().unwrap_err();
    assert!(refusal.contains("`prices_7686` would share its storage with the former field `ledger_3685`"), "{refusal}");
}
