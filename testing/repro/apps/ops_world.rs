//! A game for the `ops_` checks. `$BUILD` chooses another build than the plain one:
//!
//! | build | differs in that |
//! | --- | --- |
//! | `homeless` | the root's `grant` has no `home` |
//! | `cents` | towns have version 2: their upgrade turns their coins into cents, and their vault has lost a member |
//! | `renamed` | the argument of a pet's `receive` has another name, and the old one is retired |

use loom::prelude::*;

#[loom::refusal]
enum Refusal {
    Missing,
    NameTaken,
}

/// Gives up until the file `$PROVIDER` exists.
#[loom::task(concurrency = 64, timeout = "5s", backoff = "100ms", deadline = "1h")]
async fn charge(_task: &Task, coins: u32) -> Result<u32, Retry> {
    let is_up = std::env::var("PROVIDER").is_ok_and(|file| std::path::Path::new(&file).exists());
    if is_up { Ok(coins) } else { Err(Retry::by_operator("the provider is down")) }
}

macro_rules! game {
    (
        $module:ident, [$(with $home:ident)? $(plain $event:ident)?],
        [$($town:tt)*], [$($upgrade:tt)*], [$($pet:tt)*], $argument:ident, [$($member:tt)*]
    ) => {
        mod $module {
            use super::*;

            #[loom::data]
            #[derive(Default)]
            pub(crate) struct Vault {
                gold: u32,
                $($member)*
            }

            #[loom::context]
            pub(crate) struct World {
                regions: Children<Region>,
            }

            #[loom::context(owner = World)]
            pub(crate) struct Region {
                towns: Children<Town>,
            }

            #[loom::context(owner = Region, $($town)*)]
            pub(crate) struct Town {
                pets: Children<Pet>,
                vault: Value<Vault>,
                coins: Counter,
            }

            #[loom::context(owner = Town, findable = true, $($pet)*)]
            pub(crate) struct Pet {
                bags: Children<Bag>,
                coins: Counter,
            }

            #[loom::context(owner = Pet)]
            pub(crate) struct Bag {}

            #[loom::events]
            impl World {
                $(
                    #[event($home = town)]
                    fn grant(cx: &Cx<Self>, town: Address<Town>, coins: i64) -> Result<(), Refusal> {
                        cx.owned(&town).ok_or(Refusal::Missing)?.fund(coins);
                        Ok(())
                    }
                )?
                $(
                    #[$event]
                    fn grant(&self, cx: &Cx<Self>, town: Address<Town>, coins: i64) -> Result<(), Refusal> {
                        cx.owned(&town).ok_or(Refusal::Missing)?.fund(coins);
                        Ok(())
                    }
                )?

                #[event]
                fn found(&self, region: Name, town: Name) {
                    self.regions.get_or_create(&region).found(town);
                }

                #[event]
                fn raze(&self, region: Name) -> bool {
                    self.regions.delete(&region)
                }

                #[event(home = from)]
                fn travel(cx: &Cx<Self>, pet: Name, from: Address<Town>, to: Address<Town>) -> Result<(), Refusal> {
                    let traveller = cx.owned(&from).ok_or(Refusal::Missing)?.leave(&pet, &to)?;
                    cx.owned(&to).ok_or(Refusal::Missing)?.arrive(traveller)
                }
            }

            #[loom::events]
            impl Region {
                #[internal]
                fn found(&self, town: Name) {
                    self.towns.create(&town);
                }
            }

            #[loom::events]
            impl Town {
                $($upgrade)*

                #[event]
                fn fund(&self, coins: i64) {
                    self.coins.add(coins);
                }

                #[query]
                fn balance(&self) -> i64 {
                    self.coins.get()
                }

                #[event]
                fn hoard(&self, gold: u32) -> u32 {
                    self.vault.update(|vault| vault.gold += gold);
                    self.vault.get().gold
                }

                #[event]
                fn adopt(&self, pet: Name) {
                    self.pets.create(&pet);
                }

                #[event]
                fn release(&self, pet: Name) -> bool {
                    self.pets.delete(&pet)
                }

                /// Makes so many pets, each of which buys one coin.
                #[event]
                fn breed_buyers(&self, count: u64) {
                    (0..count).for_each(|number| self.pets.get_or_create(&Name::from(number)).buy(1));
                }

                #[event]
                fn pay(&self, cx: &Cx, pet: Address<Pet>, coins: u32) {
                    self.coins.add(-i64::from(coins));
                    cx.send(&pet).receive(Some(coins));
                }

                #[internal]
                fn leave(&self, pet: &Name, to: &Address<Town>) -> Result<Parcel<Pet>, Refusal> {
                    self.pets.detach(pet, to).ok_or(Refusal::Missing)
                }

                #[internal]
                fn arrive(&self, traveller: Parcel<Pet>) -> Result<(), Refusal> {
                    self.pets.attach(traveller).map(drop).map_err(|_| Refusal::NameTaken)
                }
            }

            #[loom::events]
            impl Pet {
                #[internal]
                fn receive(&self, $argument: Option<u32>) {
                    self.coins.add($argument.unwrap_or(0).into());
                }

                #[event]
                fn buy(&self, cx: &Cx<Self>, coins: u32) {
                    cx.start::<charge>(coins);
                }

                #[on_finished(charge)]
                fn bought(&self, paid: u32) {
                    self.coins.add(paid.into());
                }

                #[event]
                fn take_bag(&self, bag: Name) {
                    self.bags.create(&bag);
                }

                #[event]
                fn drop_bag(&self, bag: Name) -> bool {
                    self.bags.delete(&bag)
                }

                #[query]
                fn balance(&self) -> i64 {
                    self.coins.get()
                }
            }

            #[loom::events]
            impl Bag {}
        }
    };
}

game!(plain, [with home], [], [], [], coins, [gems: u32,]);
game!(homeless, [plain event], [], [], [], coins, [gems: u32,]);
game!(renamed, [with home], [], [], [retired = ["receive.coins"]], amount, [gems: u32,]);
game!(cents, [with home], [version = 2, retired = ["vault.gems"]], [
    #[upgrade]
    fn upgrade(&self, _cx: &Cx<Self>, _from: u32) {
        self.coins.add(100 * self.coins.take());
    }
], [], coins, []);

fn main() -> std::process::ExitCode {
    match std::env::var("BUILD").as_deref() {
        Ok("homeless") => loom::main::<homeless::World>(),
        Ok("cents") => loom::main::<cents::World>(),
        Ok("renamed") => loom::main::<renamed::World>(),
        _ => loom::main::<plain::World>(),
    }
}
