//! Work that was pending for a method which a deploy has removed.

use std::time::Duration;

use loom::testing::{Sandbox, json};

const MINUTE: Duration = Duration::from_secs(60);

macro_rules! build {
    ($name:ident: $($methods:tt)*) => {
        mod $name {
            use loom::prelude::*;

            #[loom::context]
            pub(super) struct Tower {
                chimes: Counter,
            }

            #[loom::events]
            impl Tower {
                #[event]
                fn chime(&self) {
                    self.chimes.add(1);
                }

                $($methods)*
            }
        }
    };
}

#[loom::task(backoff = "10s")]
async fn oil(_task: &loom::Task, _drops: u32) -> Result<bool, loom::Retry> {
    Ok(true)
}

build!(without:);
build!(with:
    #[event]
    fn wind(&self, cx: &Cx<Self>) {
        cx.timer("once").after(super::MINUTE).toll();
        cx.timer("often").every(super::MINUTE).toll();
        cx.start::<super::oil>(1);
    }

    #[internal]
    fn toll(&self, cx: &Cx) {
        self.chimes.add(1 + cx.missed_periods() as i64);
    }

    #[on_finished(super::oil)]
    fn oiled(&self, _is_done: bool) {}
);

fn wound() -> Sandbox<with::Tower> {
    let tower = Sandbox::<with::Tower>::new();
    tower.root().wind();
    tower.tasks::<oil>()[0].fail(loom::Retry::because("no oil"));
    tower
}

#[test]
fn it_is_left_to_an_operator_ten_minutes_after_the_deploy_and_no_period_is_lost() {
    let tower = wound().upgrade::<without::Tower>();
    tower.advance(9 * MINUTE);
    assert_eq!((tower.dead_letters(), tower.parked_tasks()), (vec![], vec![]));
    tower.advance(2 * MINUTE);
    assert_eq!(Vec::from_iter(tower.dead_letters().iter().map(|letter| &letter["event"])), [&json!("toll")]);
    assert_eq!(tower.parked_tasks().len(), 1);

    let tower = tower.upgrade::<with::Tower>();
    tower.advance(MINUTE);
    assert_eq!(tower.inspect("/")["chimes"], 12);
}

#[test]
fn it_waits_for_as_long_as_a_rollout_lasts() {
    let tower = wound().force_upgrade::<without::Tower>();
    tower.advance(30 * MINUTE);
    assert_eq!((tower.dead_letters(), tower.parked_tasks()), (vec![], vec![]));
}
