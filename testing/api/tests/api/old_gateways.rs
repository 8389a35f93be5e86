//! Calls that a node of an older build has admitted, and one of a newer build runs.

use std::sync::Arc;

use loom::prelude::*;
use loom::testing::{START_MS, json};
use loom_engine::{Application, Failure, Placement, Scope, Standalone};
use loom_protocol::{CallError, Caller, Encoding, ErrorCode, Outcome, Path, Payload, Role};

#[loom::context]
struct OldCity {}

#[loom::events]
impl OldCity {
    #[event]
    fn build(&self) {}
}

#[loom::context]
struct City {
    vaults: Children<Vault>,
}

#[loom::context(owner = City)]
struct Vault {
    coins: Counter,
}

#[loom::events]
impl City {
    #[event]
    fn build(&self) {
        self.vaults.create(&loom::name!("main"));
    }
}

#[loom::events]
impl Vault {
    #[event]
    fn order(&self, cx: &Cx<Self>) -> i64 {
        cx.send(&cx.address()).mint();
        self.coins.get()
    }

    #[internal]
    fn mint(&self) {
        self.coins.add(1);
    }
}

struct Rollout {
    gateway: Arc<dyn Application>,
    leader: Arc<dyn Application>,
}

impl Application for Rollout {
    fn admit(&self, caller: &Caller, to: &Path, event: &str, args: &Payload) -> Result<Option<Path>, CallError> {
        self.gateway.admit(caller, to, event, args)
    }

    fn may_subscribe(&self, caller: &Caller, context: &Path) -> Result<bool, CallError> {
        self.gateway.may_subscribe(caller, context)
    }

    fn invoke(&self, scope: Scope, method: &str, args: &Payload) -> Result<Vec<u8>, Failure> {
        self.leader.invoke(scope, method, args)
    }

    fn report(&self, scope: Scope, undelivered: &loom_engine::Undelivered) -> Result<(), Failure> {
        self.leader.report(scope, undelivered)
    }

    fn placement(&self, kind: &str) -> Placement {
        self.leader.placement(kind)
    }

    fn schema(&self) -> String {
        self.leader.schema()
    }

    fn inspect(&self, scope: Scope) -> String {
        self.leader.inspect(scope)
    }
}

#[test]
fn a_server_reaches_the_events_of_a_kind_that_its_gateway_does_not_know_and_no_internal_method() {
    let rollout = Rollout { gateway: loom::application::<OldCity>(), leader: loom::application::<City>() };
    let mut world = Standalone::new(Arc::new(rollout), START_MS);
    let server = Caller::new("server", Role::Server);
    let mut call = |to: &str, event| {
        let args = Payload::from_value(Encoding::Binary, &json!({})).unwrap();
        world.call(&server, &to.parse().unwrap(), event, args)
    };
    assert!(matches!(call("/", "build"), Outcome::Ok(..)));
    let minted = call("/vault:main", "mint");
    assert!(matches!(&minted, Outcome::Error(error) if error.code == ErrorCode::UnknownEvent), "{minted:?}");
    for coins in 0..2 {
        let Outcome::Ok(_, result) = call("/vault:main", "order") else { panic!("an event is refused") };
        assert_eq!(result.to_value::<i64>().unwrap(), coins);
    }
}
