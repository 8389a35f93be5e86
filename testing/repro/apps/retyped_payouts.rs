//! A hero whose timer pays a bag out, and later builds that retire that argument. `RETIRED_BUILD` chooses one.

use std::time::Duration;

use loom::prelude::*;

/// `$argument` is that of `pay`, and `$gems` the second member of its bag.
macro_rules! hero {
    ($module:ident, [$($option:tt)*], $argument:ident, $gems:ident) => {
        mod $module {
            use super::*;

            #[loom::data]
            struct Bag {
                coins: u32,
                #[serde(default)]
                $gems: u32,
            }

            #[loom::context($($option)*)]
            pub(crate) struct Hero {
                is_frozen: Value<bool>,
                coins: Counter,
                gems: Counter,
            }

            #[loom::events]
            impl Hero {
                #[event]
                fn freeze(&self, is_frozen: bool) {
                    self.is_frozen.set(is_frozen);
                }

                #[event]
                fn promise(&self, cx: &Cx<Self>, coins: u32, gems: u32, after_ms: u64) {
                    cx.timer("pay").after(Duration::from_millis(after_ms)).pay(Some(Bag { coins, $gems: gems }));
                }

                #[internal]
                fn pay(&self, $argument: Option<Bag>) {
                    assert!(!self.is_frozen.get(), "the account is frozen");
                    let Some(bag) = $argument else { return };
                    self.coins.add(bag.coins.into());
                    self.gems.add(bag.$gems.into());
                }

                #[query]
                fn wealth(&self) -> (i64, i64) {
                    (self.coins.get(), self.gems.get())
                }
            }
        }
    };
}

hero!(first, [], bag, gems);
hero!(retyped, [retired = ["pay.bag"]], bag, crystals);
hero!(renamed, [retired = ["pay.bag"]], sack, gems);

fn main() -> std::process::ExitCode {
    match std::env::var("RETIRED_BUILD").as_deref() {
        Ok("retyped") => loom::main::<retyped::Hero>(),
        Ok("renamed") => loom::main::<renamed::Hero>(),
        _ => loom::main::<first::Hero>(),
    }
}
