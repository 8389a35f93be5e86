//! A name in `retired` gives up what earlier builds passed, and nothing that later ones pass.

use std::time::Duration;

use loom::Root;
use loom::testing::{Sandbox, json};

macro_rules! build {
    ($name:ident, $retired:tt, { $($members:tt)* }) => {
        mod $name {
            use loom::prelude::*;

            #[loom::data]
            struct Money {
                $($members)*
            }

            #[loom::context(retired = $retired)]
            pub(super) struct Bank {
                credited: Outputs<Money>,
            }

            #[loom::events]
            impl Bank {
                #[event]
                fn promise(&self, cx: &Cx<Self>, amount: loom::Raw) {
                    cx.timer("credit").after(std::time::Duration::from_secs(1)).credit(amount.decode().unwrap());
                }

                #[internal]
                fn credit(&self, amount: Money) {
                    self.credited.emit(amount);
                }
            }
        }
    };
}

build!(first, [], { coins: u32, #[serde(default)] memo: u32, #[serde(default)] fee: u32 });
build!(no_memo, ["credit.amount"], { coins: u32, #[serde(default)] fee: u32 });
build!(gems, ["credit.amount"], { coins: u32, #[serde(default)] fee: u32, #[serde(default)] gems: u32 });
build!(forgetful, [], { coins: u32, #[serde(default)] fee: u32, #[serde(default)] gems: u32 });
build!(required_gems, ["credit.amount"], { coins: u32, #[serde(default)] fee: u32, gems: u32 });
build!(no_fee_unsaid, ["credit.amount"], { coins: u32 });
build!(no_fee, ["credit.amount", "credit.amount.2"], { coins: u32 });
build!(whole, ["credit"], { coins: u32, #[serde(default)] fee: u32 });
build!(whole_gems, ["credit"], { coins: u32, #[serde(default)] fee: u32, #[serde(default)] gems: u32 });

fn gems_wait_for_their_build<Old: Root, New: Root>() {
    let (bank, amount) = (Sandbox::<Old>::new().force_upgrade::<New>(), json!({"coins": 3, "fee": 0, "gems": 500}));
    bank.call("/", "promise", json!({ "amount": amount })).unwrap();
    let bank = bank.force_upgrade::<Old>();
    bank.advance(Duration::from_secs(2));
    let bank = bank.force_upgrade::<New>();
    bank.advance(Duration::from_secs(60));
    assert_eq!(bank.outputs("/"), [amount]);
}

#[test]
fn a_later_builds_member_is_not_dropped_from_an_argument_that_was_once_retired() {
    gems_wait_for_their_build::<no_memo::Bank, gems::Bank>();
    gems_wait_for_their_build::<no_memo::Bank, required_gems::Bank>();
    gems_wait_for_their_build::<whole::Bank, whole_gems::Bank>();
}

#[test]
fn an_earlier_builds_member_is_dropped_from_a_retired_argument() {
    let bank = Sandbox::<first::Bank>::new();
    bank.call("/", "promise", json!({"amount": {"coins": 3, "memo": 1, "fee": 2}})).unwrap();
    let bank = bank.upgrade::<no_memo::Bank>().upgrade::<no_fee::Bank>();
    bank.advance(Duration::from_secs(2));
    assert_eq!(bank.outputs("/"), [json!({"coins": 3})]);
}

#[test]
fn a_deploy_is_refused_if_old_nodes_could_not_tell_that_it_is_the_later() {
    let bank = Sandbox::<no_memo::Bank>::new();
    assert_eq!(bank.check_build::<gems::Bank>(), Ok(()));
    for refusal in [bank.check_build::<no_fee_unsaid::Bank>(), bank.check_build::<required_gems::Bank>()] {
        assert!(refusal.unwrap_err().contains("`retired = [\"credit.amount.2\"]`"));
    }
    assert!(bank.check_build::<forgetful::Bank>().unwrap_err().contains("no longer has `credit.amount` in `retired`"));
}

#[test]
fn a_second_change_that_an_earlier_release_let_in_keeps_no_build_out() {
    let bank = Sandbox::<no_memo::Bank>::new().force_upgrade::<no_fee_unsaid::Bank>();
    assert_eq!(bank.check_build::<no_fee_unsaid::Bank>(), Ok(()));
}
