//! An application whose pending work pays coins, in three builds. `cents` has an upgrade of the root that converts each farm's
//! coins, and `retired` has renamed the argument of a timer's method.

use std::time::Duration;

use loom::prelude::*;
use loom_local::{LocalCluster, Options};
use serde_json::Value as Json;

use crate::shell::Shell;

macro_rules! build {
    ($build:ident, [$($shire:tt)*], [$($upgrade:tt)*], [$($farm:tt)*], $argument:ident) => {
        pub(crate) mod $build {
            use super::*;

            #[loom::context($($shire)*)]
            pub(crate) struct Shire {
                farms: Children<Farm>,
            }

            #[loom::context(owner = Shire, $($farm)*)]
            pub(crate) struct Farm {
                coins: Counter,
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
            }

            #[loom::events]
            impl Farm {
                #[event]
                fn earn(&self, coins: i64) {
                    self.coins.add(coins);
                }

                #[query]
                fn coins(&self) -> i64 {
                    self.coins.get()
                }

                #[event]
                fn sow(&self, cx: &Cx<Self>) {
                    cx.timer("crop").after(Duration::from_secs(3600)).reap(Some(500));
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

    pub(crate) fn file(&self, name: &str) -> String {
        self.cluster.folder().join(name).display().to_string()
    }

    /// Returns the file.
    pub(crate) fn back_up(&self, context: &str) -> String {
        let file = self.file(&context.replace('/', "backup-"));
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
