//! An application whose pending work reaches beyond a farm in every way that there is. The second build has an upgrade that does so too.

use std::io::Write;
use std::time::Duration;

use loom::prelude::*;

/// Notes its key in a file, once there is one.
#[loom::task(concurrency = 4, timeout = "5s", backoff = "100ms", deadline = "1h")]
async fn charge(task: &Task, file: String) -> Result<bool, Retry> {
    writeln!(std::fs::File::options().append(true).open(file)?, "{}", task.key())?;
    Ok(true)
}

#[loom::data]
struct Harvest(u32);

impl loom::Fact for Harvest {
    const FEED: &str = "harvests";
}

#[loom::data]
struct Price(u32);

impl loom::Row for Price {
    type Key = u32;
    const TABLE: &str = "prices";
}

macro_rules! build {
    ($build:ident, $version:tt, $($upgrade:tt)*) => {
        pub(crate) mod $build {
            use super::*;

            fn pay_inn(cx: &Cx) {
                cx.send(&Address::<Manor>::root().child::<Farm>(&loom::name!("inn"))).earn();
            }

            #[loom::context]
            pub(crate) struct Manor {
                farms: Children<Farm>,
                prices: Shared<Price>,
            }

            #[loom::context(owner = Manor, version = $version)]
            pub(crate) struct Farm {
                coins: Counter,
                barns: Children<Barn>,
                hay: Map<u32, String>,
                guests: Presence,
                harvests: Feed<Harvest>,
            }

            #[loom::context(owner = Farm)]
            pub(crate) struct Barn {}

            #[loom::events]
            impl Manor {
                #[event]
                fn settle(&self, farm: Name) {
                    self.farms.create(&farm);
                }

                #[event]
                fn publish(&self) {
                    self.prices.publish();
                }

                #[event]
                fn raze(&self, farm: Name) {
                    self.farms.delete(&farm);
                }
            }

            #[loom::events]
            impl Barn {
                #[event]
                fn pay(&self, cx: &Cx) {
                    pay_inn(cx);
                }
            }

            #[loom::events]
            impl Farm {
                $($upgrade)*

                #[event]
                fn earn(&self) {
                    self.coins.add(1);
                }

                /// Stores 1 MB that does not compress to less than half. Returns how many it has.
                #[event]
                fn make_hay(&self, cx: &Cx) -> usize {
                    let bale = String::from_iter((0..62_500).scan(loom_units::Random(cx.random()), |random, _| {
                        Some(format!("{:016x}", random.next_u64()))
                    }));
                    self.hay.insert(&(self.hay.len() as u32), bale);
                    self.hay.len()
                }

                #[event]
                fn price(&self, cx: &Cx<Self>) -> Option<u32> {
                    cx.shared::<Price>().get(&1).map(|price| price.0)
                }

                #[query]
                fn coins(&self) -> i64 {
                    self.coins.get()
                }

                #[event]
                fn order(&self, cx: &Cx<Self>, file: String, ms: u64) {
                    match ms {
                        0 => drop(cx.start::<charge>(file)),
                        _ => cx.timer("order").after(Duration::from_millis(ms)).order(file, 0),
                    }
                }

                #[on_finished(charge)]
                fn charged(&self, cx: &Cx, _is_charged: bool) {
                    pay_inn(cx);
                }

                #[event]
                fn harvest(&self, cx: &Cx<Self>, ms: u64) {
                    match ms {
                        0 => self.harvests.push(Harvest(1)),
                        _ => cx.timer("harvest").after(Duration::from_millis(ms)).harvest(0),
                    }
                }

                #[on_join(allow = true, grace = "1h")]
                fn welcome(&self, _visit: &Visit) {
                    self.barns.create(&loom::name!("red"));
                }

                #[on_leave]
                fn see_off(&self) {
                    self.barns.at_once(|barn| barn.pay());
                }
            }
        }
    };
}

build!(first, 1,);
build!(
    second,
    2,
    #[upgrade]
    fn upgrade(&self, cx: &Cx, _from: u32) {
        pay_inn(cx);
    }
);
