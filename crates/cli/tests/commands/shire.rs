//! An application whose pending work pays coins, in three builds. `cents` has an upgrade of the root that converts each farm's
//! coins, and `retired` has renamed the argument of a timer's method.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use loom::prelude::*;
use loom_local::{LocalCluster, Options};
use serde_json::Value as Json;

use crate::shell::Shell;

#[loom::refusal]
enum Refusal {
    Offended,
}

#[loom::task(concurrency = 1, timeout = "5s", backoff = "1s", deadline = "1h")]
async fn invoice(_task: &Task, _coins: u32) -> Result<bool, Retry> {
    Ok(true)
}

macro_rules! build {
    ($build:ident, [$($shire:tt)*], [$($upgrade:tt)*], [$($farm:tt)*], $argument:ident) => {
        pub(crate) mod $build {
            use super::*;

            /// Its coins count the guests of all farms.
            fn inn() -> Address<Farm> {
                Address::<Shire>::root().child(&loom::name!("inn"))
            }

            #[loom::context($($shire)*)]
            pub(crate) struct Shire {
                farms: Children<Farm>,
            }

            #[loom::context(owner = Shire, $($farm)*)]
            pub(crate) struct Farm {
                coins: Counter,
                is_barren: Value<bool>,
                grudge: Value<Option<String>>,
                sheep: Children<Sheep>,
                guests: Presence,
            }

            #[loom::context(owner = Farm)]
            pub(crate) struct Sheep {
                wool: Counter,
                bells: Children<Bell>,
            }

            #[loom::context(owner = Sheep)]
            pub(crate) struct Bell {}

            #[loom::events]
            impl Bell {}

            #[loom::events]
            impl Sheep {
                #[event]
                fn hang_bell(&self) {
                    self.bells.create(&loom::name!("brass"));
                }

                #[event]
                fn grow(&self, wool: i64) -> i64 {
                    self.wool.add(wool);
                    self.wool.get()
                }

                #[event]
                fn bill(&self, cx: &Cx<Self>) {
                    cx.start::<invoice>(1);
                }

                #[on_finished(invoice)]
                fn billed(&self, cx: &Cx<Self>, _is_sent: bool) {
                    cx.send(&inn()).earn(1);
                }

                /// Pays a farm after so many ms.
                #[event]
                fn tithe(&self, cx: &Cx<Self>, to: Address<Farm>, ms: u64) {
                    match ms {
                        0 => cx.send(&to).earn(1),
                        _ => cx.timer("tithe").after(Duration::from_millis(ms)).tithe(to, 0),
                    }
                }
            }

            #[loom::events]
            impl Shire {
                $($upgrade)*

                #[event]
                fn settle(&self, farm: Name) {
                    self.farms.create(&farm);
                }

                #[event]
                fn raze(&self, farm: Name) {
                    self.farms.delete(&farm);
                }

                #[event]
                fn drive(&self, cx: &Cx<Self>, from: Address<Farm>, to: Address<Farm>) {
                    cx.owned(&to).unwrap().pen(cx.owned(&from).unwrap().let_go(&to));
                }
            }

            #[loom::events]
            impl Farm {
                #[event]
                fn earn(&self, coins: i64) {
                    assert!(!self.is_barren.get(), "the farm is barren");
                    self.coins.add(coins);
                }

                #[query]
                fn coins(&self) -> i64 {
                    self.coins.get()
                }

                #[event]
                fn lamb(&self) {
                    self.sheep.create(&loom::name!("dolly"));
                }

                #[event]
                fn cull(&self) {
                    self.sheep.delete(&loom::name!("dolly"));
                }

                /// Leaves a task at Dolly's address, which pays the inn.
                #[event]
                fn bill_and_cull(&self) {
                    self.sheep.get(&loom::name!("dolly")).unwrap().bill();
                    self.cull();
                }

                #[event]
                fn breed(&self, count: u64) {
                    (0..count).for_each(|number| drop(self.sheep.create(&Name::from(number))));
                }

                #[internal]
                fn let_go(&self, to: &Address<Self>) -> Parcel<Sheep> {
                    self.sheep.detach(&loom::name!("dolly"), to).unwrap()
                }

                #[internal]
                fn pen(&self, sheep: Parcel<Sheep>) {
                    assert!(self.sheep.attach(sheep).is_ok());
                }

                #[event]
                fn feed(&self, cx: &Cx, sheep: Address<Sheep>) {
                    cx.send(&sheep).grow(1);
                }

                #[event]
                fn blight(&self, is_barren: bool) {
                    self.is_barren.set(is_barren);
                }

                #[event]
                fn pay(&self, cx: &Cx<Self>, to: Address<Self>) {
                    self.coins.add(-1);
                    cx.send(&to).earn(1);
                }

                /// Pays behind a follow-up whose rejection can't be reported, so that the payment arrives and stays pending.
                #[event]
                fn pay_after_insult(&self, cx: &Cx<Self>, to: Address<Self>) {
                    self.grudge.set(Some("for ever".into()));
                    cx.send(&to).insult();
                    self.pay(cx, to);
                }

                #[internal]
                fn insult(&self) -> Result<(), Refusal> {
                    Err(Refusal::Offended)
                }

                #[on_rejected(Farm::insult)]
                fn sulk(&self, cx: &Cx<Self>) {
                    cx.former::<Value<Option<u32>>>("grudge").get();
                }

                /// Pays after a chain of so many timers, each of which sends a follow-up to this farm, and then starts a task.
                #[event]
                fn promise(&self, cx: &Cx<Self>, to: Address<Self>, ms: u64, timers: u32) {
                    if timers == 0 {
                        self.pay(cx, to);
                        cx.start::<invoice>(1);
                    } else {
                        cx.timer("promise").after(Duration::from_millis(ms)).remind(to, timers);
                    }
                }

                #[internal]
                fn remind(&self, cx: &Cx<Self>, to: Address<Self>, timers: u32) {
                    cx.send(&cx.address()).promise(to, 10, timers - 1);
                }

                #[on_finished(invoice)]
                fn invoiced(&self, _is_sent: bool) {}

                #[event]
                fn earn_later(&self, cx: &Cx<Self>, ms: u64) {
                    cx.timer("wage").after(Duration::from_millis(ms)).earn(100);
                }

                #[on_join(allow = true, grace = "3s")]
                fn welcome(&self, cx: &Cx, _visit: &Visit) {
                    cx.send(&inn()).earn(1);
                }

                #[on_leave]
                fn see_off(&self, cx: &Cx) {
                    cx.send(&inn()).earn(-1);
                }

                #[query]
                fn guests(&self) -> usize {
                    self.guests.len()
                }

                #[event]
                fn sow(&self, cx: &Cx<Self>) {
                    cx.timer("crop").after(Duration::from_secs(3600)).reap(Some(500));
                }

                #[event]
                fn send_crop(&self, cx: &Cx, to: Address<Self>) {
                    cx.send(&to).reap(Some(500));
                }

                #[internal]
                fn reap(&self, $argument: Option<i64>) {
                    self.coins.add($argument.unwrap_or(0));
                }
            }
        }
    };
}

build!(first, [], [], [], coins);
build!(retired, [], [], [retired = ["reap.coins"]], amount);
build!(cents, [version = 2], [
    #[upgrade]
    fn upgrade(&self, _from: u32) {
        self.farms.at_once(|farm| farm.earn(99 * farm.coins()));
    }
], [], coins);

/// A running cluster of one of those builds.
pub(crate) struct Game {
    pub(crate) cluster: LocalCluster,
    pub(crate) loom: Shell,
}

impl Game {
    pub(crate) fn options(build: &str, nodes: usize) -> Options {
        let environment = vec![(crate::APPLICATION.into(), format!("shire-{build}"))];
        Options { nodes, environment, ..Options::default() }
    }

    pub(crate) fn of(cluster: LocalCluster) -> Self {
        Self { loom: Shell::of(&cluster), cluster }
    }

    pub(crate) fn with_farms(build: &str, farms: &[&str]) -> Self {
        let game = Self::of(LocalCluster::start(Self::options(build, 1)).unwrap());
        farms.iter().for_each(|farm| game.settle(farm));
        game
    }

    pub(crate) fn settle(&self, farm: &str) {
        self.call(&format!(r#"/ settle {{"farm":"{farm}"}}"#));
    }

    #[track_caller]
    pub(crate) fn call(&self, arguments: &str) -> Json {
        let mut answer = self.loom.json(&format!("call {arguments}"));
        assert!(answer.get("ok").is_some(), "{arguments} gave {answer}");
        answer["ok"].take()
    }

    /// Waits until `look` gives what is expected.
    #[track_caller]
    pub(crate) fn awaits(&self, expected: impl Into<Json>, look: impl Fn(&Self) -> Json) {
        let (expected, start) = (expected.into(), Instant::now());
        while let found = look(self)
            && found != expected
        {
            assert!(start.elapsed() < Duration::from_secs(60), "it is {found}, and not {expected}");
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    #[track_caller]
    pub(crate) fn awaits_coins(&self, farm: &str, coins: i64) {
        self.awaits(coins, |game| game.call(&format!("/farm:{farm} coins")));
    }

    pub(crate) fn file(&self, name: &str) -> String {
        self.cluster.folder().join(name).display().to_string()
    }

    /// Returns the file.
    pub(crate) fn back_up(&self, context: &str) -> String {
        static BACKUPS: AtomicU32 = AtomicU32::new(0);
        let file = self.file(&format!("backup-{}", BACKUPS.fetch_add(1, Ordering::Relaxed)));
        self.loom.says(&format!("backup {file} --context {context}"), "contexts");
        file
    }

    /// Kills all nodes, and returns the file.
    pub(crate) fn rescue(&mut self) -> String {
        self.cluster.kill_all(&self.cluster.running());
        let disks = Vec::from_iter(self.cluster.all().map(|it| self.cluster.data_directory(it).display().to_string()));
        let file = self.file("rescued");
        self.loom.says(&format!("rescue {file} {}", disks.join(" ")), "contexts");
        file
    }

    pub(crate) fn restart(&mut self, node: usize, build: &str) {
        self.cluster.options_mut().environment = Self::options(build, 0).environment;
        assert!(self.cluster.terminate(node).unwrap().success());
        self.cluster.restart(node).unwrap();
        self.cluster.await_health().unwrap();
    }
}
