//! An `#[on_rejected]` method gets the arguments of its follow-up, or else the application does not start.

use loom::prelude::*;
use loom::testing::Sandbox;

#[loom::refusal]
enum Refusal {
    Full,
}

#[loom::data]
struct Swords {
    swords: Option<u32>,
}

/// A root that rejects its own letter, and takes it back with these parameters.
macro_rules! post_office {
    ($($option:ident = $value:expr;)? ($($parameters:tt)*) => $got:expr) => {{
        #[loom::context($($option = $value)?)]
        struct Office {
            returned: Value<String>,
        }

        #[loom::events]
        impl Office {
            #[event]
            fn mail(&self, cx: &Cx<Self>) {
                cx.send(&cx.address()).receive(Some(1), loom::name!("ada"));
            }

            #[internal]
            fn receive(&self, attachment: Option<u32>, _sender: Name) -> Result<(), Refusal> {
                attachment.map_or(Ok(()), |_| Err(Refusal::Full))
            }

            #[on_rejected(Office::receive)]
            fn take_back(&self, $($parameters)*) {
                self.returned.set(format!("{:?}", $got));
            }
        }

        let office = Sandbox::<Office>::new();
        office.root().mail();
        office.inspect("/")["returned"].take()
    }};
}

#[test]
fn an_underscore_on_either_side_is_no_part_of_a_name() {
    assert_eq!(
        post_office!((_attachment: Option<u64>, sender: String) => (_attachment, sender)),
        r#"(Some(1), "ada")"#
    );
}

#[test]
fn an_argument_that_the_receiver_has_retired_may_still_be_taken_back() {
    assert_eq!(post_office!(retired = ["receive.coins"]; (coins: Option<u32>) => coins), "None");
}

#[test]
#[should_panic = "`take_back` takes `swords`, but the arguments of `receive` are `_sender`, `attachment`"]
fn an_option_under_another_name_is_refused() {
    post_office!((swords: Option<u32>) => swords);
}

#[test]
#[should_panic = "`take_back` takes `swords`, but"]
fn so_is_a_member_of_an_args_struct() {
    post_office!((#[args] all: Swords) => all);
}

#[test]
#[should_panic = "`take_back` can't read every `attachment`"]
fn so_is_a_narrower_type() {
    post_office!((attachment: u32) => attachment);
}

#[test]
fn an_argument_comes_back_though_it_was_left_out_or_written_under_another_name() {
    #[loom::data]
    struct Gift {
        #[serde(rename(serialize = "gold"), alias = "gold")]
        coins: u32,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        items: Vec<String>,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_wrapped: bool,
    }

    #[loom::context]
    struct Office {
        returned: Value<String>,
    }

    #[loom::events]
    impl Office {
        #[event]
        fn mail(&self, cx: &Cx<Self>) {
            cx.send(&cx.address()).receive(Gift { coins: 30, items: Vec::new(), is_wrapped: false });
        }

        #[internal]
        fn receive(&self, #[args] _gift: Gift) -> Result<(), Refusal> {
            Err(Refusal::Full)
        }

        #[on_rejected(Office::receive)]
        fn take_back(&self, coins: Option<u32>, items: Vec<String>, is_wrapped: Option<bool>) {
            self.returned.set(format!("{coins:?} {items:?} {is_wrapped:?}"));
        }
    }

    let office = Sandbox::<Office>::new();
    office.root().mail();
    assert_eq!(office.inspect("/")["returned"], "Some(30) [] Some(false)");
}
