//! Regions with chests, for the `rerun_` checks. `$BUILD` chooses a build. The second writes all items anew, or else makes each
//! fourth `$GROWTH` times as long.

macro_rules! build {
    ($name:ident, $version:literal, $($upgrade:tt)*) => {
        mod $name {
            use loom::prelude::*;

            #[loom::context(subscribe = true, mirror = true)]
            pub(crate) struct World {
                regions: Children<Region>,
                #[visible]
                motto: Value<u64>,
                news: Outputs<u64>,
            }

            #[loom::context(owner = World)]
            struct Region {
                chests: Children<Chest>,
                tolls: Value<u64>,
            }

            #[loom::context(owner = Region, version = $version)]
            struct Chest {
                items: Map<u32, String>,
                #[visible]
                coins: Value<i64>,
                receipts: Map<u64, u64>,
            }

            #[loom::events]
            impl World {
                #[event]
                fn open(&self, region: Name, chest: Name) {
                    self.regions.get_or_create(&region).open(chest);
                }

                #[event(allow = true)]
                fn hang(&self, number: u64) {
                    while std::hint::black_box(number) > 0 {
                        std::thread::park();
                    }
                    self.news.emit(self.motto.get());
                }

                /// Each leg names a region, a chest, coins, milliseconds of work and the bytes of a result. Returns the receipts.
                #[event]
                fn pay(&self, legs: Vec<(Name, Name, i64, u64, usize)>) -> Vec<u64> {
                    let pay = |(region, chest, coins, ms, bytes)| {
                        self.regions.get_or_create(&region).pay(chest, coins, ms, bytes).0
                    };
                    legs.into_iter().map(pay).collect()
                }
            }

            #[loom::events]
            impl Region {
                #[event]
                fn open(&self, chest: Name) {
                    self.chests.get_or_create(&chest);
                }

                #[event]
                fn pay(&self, chest: Name, coins: i64, ms: u64, bytes: usize) -> (u64, String) {
                    self.toll();
                    self.chests.get_or_create(&chest).pay(coins, ms, bytes)
                }

                #[event]
                fn toll(&self) {
                    self.tolls.update(|tolls| *tolls += 1);
                }

                #[query]
                fn weigh(&self, chest: Name) -> (usize, usize) {
                    self.chests.get(&chest).expect("no such chest").weigh()
                }

                /// Counts all items, and takes a toll for that.
                #[event]
                fn take_stock(&self) -> usize {
                    let count = |name: &Name| self.chests.get(name).map_or(0, |chest| chest.count());
                    let items = self.chests.names().iter().map(count).sum();
                    self.toll();
                    items
                }
            }

            #[loom::events]
            impl Chest {
                #[event]
                fn fill(&self, first: u32, count: u32, bytes: usize) {
                    for number in first..first + count {
                        self.items.insert(&number, "x".repeat(bytes));
                    }
                }

                /// A receipt's number follows the last one, so two that are equal show a missed conflict.
                #[event]
                fn pay(&self, coins: i64, ms: u64, bytes: usize) -> (u64, String) {
                    let receipt = self.receipts.last().map_or(0, |(_, receipt)| receipt) + 1;
                    self.receipts.insert(&(receipt * 1000 + coins.unsigned_abs()), receipt);
                    std::thread::sleep(std::time::Duration::from_millis(ms));
                    if coins % 2 == 0 {
                        self.coins.update(|held| *held += coins);
                    }
                    (receipt, "r".repeat(bytes))
                }

                #[query]
                fn balance(&self) -> (i64, usize) {
                    (self.coins.get(), self.receipts.len())
                }

                #[query]
                fn count(&self) -> usize {
                    self.items.last().map_or(0, |(number, _)| number as usize + 1)
                }

                /// How many items it has, and how long the last one is.
                #[query]
                fn weigh(&self) -> (usize, usize) {
                    (self.items.len(), self.items.last().map_or(0, |(_, item)| item.len()))
                }

                $($upgrade)*
            }
        }
    };
}

build!(old, 1,);
build!(
    new,
    2,
    #[upgrade(converts = ["items"])]
    fn upgrade(&self, _from: u32) {
        let growth = std::env::var("GROWTH").map_or(1, |growth| growth.parse().expect("a number"));
        for (number, item) in self.items.entries() {
            if growth == 1 || number % 4 == 3 {
                self.items.insert(&number, item.repeat(growth));
            }
        }
    }
);

fn main() -> std::process::ExitCode {
    match std::env::var("BUILD").as_deref() {
        Ok("new") => loom::main::<new::World>(),
        _ => loom::main::<old::World>(),
    }
}
