//! A counter's sum is exact, also beyond the ends of `i64`.

use loom::prelude::*;
use loom::testing::{Sandbox, json};

use crate::name;

#[loom::context]
struct Bank {
    vaults: Children<Vault>,
}

#[loom::context(owner = Bank, placement = Apart)]
struct Vault {
    #[visible]
    sum: Counter,
}

#[loom::events]
impl Bank {
    #[event]
    fn add(&self, amounts: Vec<i64>) {
        let vault = self.vaults.get_or_create(&name("a"));
        amounts.into_iter().for_each(|amount| vault.add(amount));
    }
}

#[loom::events]
impl Vault {
    #[event]
    fn add(&self, amount: i64) {
        self.sum.add(amount);
    }

    #[event(read_only)]
    fn get(&self) -> i64 {
        self.sum.get()
    }

    #[event]
    fn take(&self) -> i64 {
        self.sum.take()
    }
}

#[test]
fn a_sum_beyond_i64_fails_its_readers_until_it_is_brought_back() {
    for (end, step) in [(i64::MAX, 1), (-i64::MAX, -2)] {
        for bank in [Sandbox::<Bank>::together(), Sandbox::new()] {
            let (vault, read) = (bank.at::<Vault>("/vault:a"), |how| bank.call("/vault:a", how, json!({})));
            bank.root().add(vec![end]);
            vault.add(step);
            for how in ["get", "take"] {
                assert_eq!(read(how).map_err(|declined| declined.code), Err("handler_failed".into()));
            }
            assert_eq!(bank.view("/vault:a").map_err(|declined| declined.code), Err("unavailable".into()));

            bank.root().add(vec![end; 1000]);
            let exact = 1001 * i128::from(end) + i128::from(step);
            assert_eq!(bank.inspect("/vault:a")["sum"], json!({"out_of_range": exact.to_string()}));
            bank.root().add(vec![-end; 1001]);
            assert_eq!(bank.view("/vault:a"), Ok(json!({"sum": step})));
            assert_eq!([read("take"), read("get")], [Ok(json!(step)), Ok(json!(0))]);
        }
    }
}
