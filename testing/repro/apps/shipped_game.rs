//! Two builds of a game, for the checks of generated bindings across a deploy. `BUILD=2` starts the later one, which has gained a
//! currency, and an argument at the end of `reward`.

macro_rules! build {
    ($name:ident, [$($currency:ident),*], [$($argument:ident => $paid:ident),*]) => {
        mod $name {
            use std::collections::BTreeMap;

            use loom::prelude::*;

            #[loom::data]
            #[derive(Eq, PartialOrd, Ord)]
            enum Currency {
                $($currency),*
            }

            #[loom::data]
            struct Purse {
                coins: BTreeMap<Currency, u32>,
            }

            #[loom::context]
            pub(crate) struct World {
                purse: Value<BTreeMap<Currency, u32>>,
            }

            #[loom::events]
            impl World {
                #[event]
                fn reward(&self, $(#[default] $argument: u32),*) {
                    let amounts = [$((Currency::$paid, $argument)),*];
                    self.purse.update(|purse| purse.extend(amounts.into_iter().filter(|(_, amount)| *amount > 0)));
                }

                #[query]
                fn purse(&self) -> Purse {
                    Purse { coins: self.purse.get() }
                }

                #[event]
                fn set_purse(&self, purse: Purse) {
                    self.purse.set(purse.coins);
                }

                #[query]
                fn list(&self) -> Vec<(Currency, u32)> {
                    self.purse.get().into_iter().collect()
                }

                #[event]
                fn set_list(&self, list: Vec<(Currency, u32)>) {
                    self.purse.set(list.into_iter().collect());
                }
            }
        }
    };
}

build!(first, [Gold], [gold => Gold]);
build!(second, [Gold, Gems], [gold => Gold, gems => Gems]);

fn main() -> std::process::ExitCode {
    match std::env::var("BUILD").as_deref() {
        Ok("2") => loom::main::<second::World>(),
        _ => loom::main::<first::World>(),
    }
}
