//! A name leads to its context however long the directory takes to hear of a change of owner.

use loom_protocol::Outcome;
use loom_sim::{Shape, Simulation, Violation};
use serde_json::{Value, json};

use crate::belfry::{Belfry, NORTH, SOUTH};
use crate::rolling::result;
use crate::stage::*;

mod application {
    use loom::prelude::*;

    #[loom::context]
    pub(super) struct Town {
        towers: Children<Tower>,
    }

    #[loom::context(owner = Town)]
    struct Tower {
        tenants: Children<Tenant>,
    }

    #[loom::context(owner = Tower, unique)]
    struct Tenant {
        coins: Counter,
    }

    #[loom::events]
    impl Town {
        #[event]
        fn build(&self, tower: Name) {
            self.towers.create(&tower);
        }

        #[event]
        fn house(&self, cx: &Cx<Self>, tenant: Address<Tenant>) {
            cx.create_unique(&tenant);
        }

        #[event]
        fn rehouse(&self, cx: &Cx<Self>, from: Address<Tower>, to: Address<Tower>) {
            cx.owned(&to).unwrap().take_in(cx.owned(&from).unwrap().let_go(&to));
        }

        #[query]
        fn seek(&self, cx: &Cx<Self>) -> Option<Address<Tenant>> {
            cx.address_of(&loom::name!("ada"))
        }

        #[event]
        fn pay(&self, cx: &Cx) {
            cx.send_named::<Tenant>(&loom::name!("ada")).earn();
        }
    }

    #[loom::events]
    impl Tower {
        #[event]
        fn evict(&self) {
            self.tenants.delete("ada");
        }

        #[internal]
        fn let_go(&self, to: &Address<Self>) -> Parcel<Tenant> {
            self.tenants.detach(&loom::name!("ada"), to).unwrap()
        }

        #[internal]
        fn take_in(&self, tenant: Parcel<Tenant>) {
            assert!(self.tenants.attach(tenant).is_ok());
        }
    }

    #[loom::events]
    impl Tenant {
        #[event]
        fn earn(&self) {
            self.coins.add(1);
        }

        #[query]
        fn coins(&self) -> i64 {
            self.coins.get()
        }
    }
}

type Town = Simulation<Belfry<application::Town>>;

const AT_NORTH: &str = "/tower:north/tenant:ada";
const AT_SOUTH: &str = "/tower:south/tenant:ada";
const WINDOW_MS: u64 = 4000;

/// Ada lives in the north tower, perhaps on a shard of her own. The directory is on node 0, and hears nothing from the towers.
fn town(is_ada_apart: bool) -> Result<Town, Violation> {
    let mut shape = Shape::of(7);
    (shape.tuning.retry_window, shape.tuning.is_balancing_off) = (ms(WINDOW_MS), true);
    let mut town = Town::found(&shape, 1)?;
    assert!(committed(&town.call(("/", "house", json!({"tenant": AT_NORTH})))?));
    for (context, node) in [("/", 0), (NORTH, 1), (SOUTH, 2), (AT_NORTH, if is_ada_apart { 3 } else { 1 })] {
        town.place(&path(context), node)?;
    }
    town.run_for(ms(1000))?;
    town.cluster.hold(|packet| packet.to == 0 && carries!(packet, BetweenShards::FollowUp(_)));
    Ok(town)
}

fn ask(town: &mut Town, to: &'static str, event: &'static str) -> Result<Value, Violation> {
    Ok(result(&town.call((to, event, json!({})))?))
}

fn is_forwarded(town: &mut Town) -> Result<bool, Violation> {
    let Outcome::Rejected(_, why) = town.call((AT_NORTH, "coins", json!({})))? else { panic!("she has not left") };
    Ok(why.moved_to.is_some())
}

#[test]
fn a_forwarding_address_stays_until_the_directory_has_heard_and_then_goes() -> Verdict {
    for is_ada_apart in [false, true] {
        let mut town = town(is_ada_apart)?;
        assert!(committed(&town.call(("/", "rehouse", json!({"from": NORTH, "to": SOUTH})))?));
        // By then an idle shard would have stopped sweeping.
        town.run_for(ms(300_000))?;
        assert!(is_forwarded(&mut town)?, "apart: {is_ada_apart}");
        assert_eq!(ask(&mut town, "/", "seek")?, AT_SOUTH);
        ask(&mut town, "/", "pay")?;
        town.run_for(ms(1000))?;
        assert_eq!(ask(&mut town, AT_SOUTH, "coins")?, 1);
        town.cluster.stop_holding();
        town.run_for(ms(4 * WINDOW_MS))?;
        assert!(!is_forwarded(&mut town)?, "apart: {is_ada_apart}");
        assert_eq!(ask(&mut town, "/", "seek")?, AT_SOUTH);
    }
    Ok(())
}

#[test]
fn only_the_last_address_or_the_directory_can_say_that_a_name_has_no_context() -> Verdict {
    let mut town = town(false)?;
    ask(&mut town, NORTH, "evict")?;
    assert_eq!(ask(&mut town, "/", "seek")?, Value::Null, "the address knows of the deletion");
    town.run_for(ms(300_000))?;
    let search = town.send(("/", "seek", json!({})));
    town.run_for(ms(500))?;
    assert!(town.outcome(search).is_none(), "the address has forgotten it: {:?}", town.outcome(search));
    town.release_all();
    assert_eq!(result(&town.reply(search)?), Value::Null);
    Ok(())
}

const EAST: &str = "/tower:east";
const AT_EAST: &str = "/tower:east/tenant:ada";

#[test]
fn a_name_leads_past_a_change_that_the_directory_has_missed_to_the_latest_that_it_has_heard() -> Verdict {
    let mut town = town(false)?;
    town.cluster.stop_holding();
    town.call(("/", "build", json!({"tower": "east"})))?;
    town.cluster.hold(|packet| (packet.from, packet.to) == (1, 0) && carries!(packet, BetweenShards::FollowUp(_)));
    town.call(("/", "rehouse", json!({"from": NORTH, "to": SOUTH})))?;
    town.call(("/", "rehouse", json!({"from": SOUTH, "to": EAST})))?;
    town.run_for(ms(5 * WINDOW_MS))?;
    ask(&mut town, "/", "pay")?;
    town.run_for(ms(1000))?;
    assert_eq!([ask(&mut town, "/", "seek")?, ask(&mut town, AT_EAST, "coins")?], [json!(AT_EAST), json!(1)]);
    Ok(())
}

/// A payment has been shown the way to the north tower, and is held up for so long. Ada leaves meanwhile.
fn is_paid_after(wait_ms: u64) -> Result<bool, Violation> {
    let mut town = town(false)?;
    town.release_all();
    town.cluster.hold(|packet| packet.to == 1 && carries!(packet, BetweenShards::FollowUp(_)));
    ask(&mut town, "/", "pay")?;
    town.await_held()?;
    town.call(("/", "rehouse", json!({"from": NORTH, "to": SOUTH})))?;
    town.run_for(ms(wait_ms))?;
    town.release_all();
    town.run_for(ms(5000))?;
    Ok(ask(&mut town, AT_SOUTH, "coins")? == 1)
}

#[test]
fn a_follow_up_by_name_goes_after_a_receiver_that_has_left_since_it_asked() {
    assert!(is_paid_after(WINDOW_MS / 2).unwrap());
}

#[test]
#[should_panic(expected = "copies-1")]
fn a_follow_up_by_name_asks_again_if_the_forwarding_address_has_expired_since() {
    assert!(is_paid_after(5 * WINDOW_MS).unwrap(), "copies-1: it is rejected, though its receiver has the name");
}
