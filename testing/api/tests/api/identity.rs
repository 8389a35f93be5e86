//! Subjects that are no names, names that are unique, and follow-ups by name.

use loom::prelude::*;
use loom::testing::{Sandbox, json};

use crate::name;

#[loom::context]
struct World {
    regions: Children<Region>,
    accounts: Children<Account>,
    returned: Value<Vec<(String, String)>>,
}

#[loom::context(owner = World)]
struct Region {
    accounts: Children<Account>,
}

#[loom::context(owner = [Region, World], unique, version = 2, subscribe = true)]
struct Account {
    senders: Value<Vec<String>>,
}

#[loom::refusal]
enum Refusal {
    Taken,
    Regretted,
}

#[loom::events]
impl World {
    #[event]
    fn found(&self, region: Name) {
        self.regions.create(&region);
    }

    #[event]
    fn raze(&self, region: Name) {
        self.regions.delete(&region);
    }

    #[event(home = region, allow = true)]
    fn sign_up(cx: &Cx<Self>, region: Address<Region>, #[default] regret: bool) -> Result<(), Refusal> {
        cx.create_unique(&region.child::<Account>(&cx.caller_name())).ok_or(Refusal::Taken)?.greet();
        if regret { Err(Refusal::Regretted) } else { Ok(()) }
    }

    #[event(home = home)]
    fn create_all(cx: &Cx<Self>, home: Address<Region>, accounts: Vec<Address<Account>>) -> Vec<bool> {
        let _ = home;
        accounts.iter().map(|account| cx.create_unique(account).is_some()).collect()
    }

    #[event]
    fn promote(&self, cx: &Cx<Self>, region: Name, account: Name) -> bool {
        let parcel = self.regions.get(&region).and_then(|region| region.release(&account));
        self.accounts.attach(parcel.unwrap()).is_ok() && cx.create_unique(&address("us", &account)).is_none()
    }

    #[event]
    fn write(&self, cx: &Cx, to: Name) {
        cx.send_named::<Account>(&to).greet();
    }

    #[on_rejected(Account::greet)]
    fn take_back(&self, undelivered: &Undelivered) {
        assert!(undelivered.was::<Account>("greet"));
        self.returned.update(|all| all.push((undelivered.name().into(), undelivered.rejection().code.to_string())));
    }
}

#[loom::events]
impl Region {
    #[internal]
    fn release(&self, account: &Name) -> Option<Parcel<Account>> {
        self.accounts.detach(account, &Address::<World>::root())
    }
}

#[loom::events]
impl Account {
    #[upgrade]
    fn upgrade(&self, _from: u32) {
        panic!("an account is created with the present version");
    }

    #[internal]
    fn greet(&self, cx: &Cx) {
        self.senders.update(|senders| senders.push(cx.caller().subject.into()));
    }

    #[event(read_only, allow = caller.is_target())]
    fn senders(&self) -> Vec<String> {
        self.senders.get()
    }

    #[event(allow = caller.is(&claimed))]
    fn claim(&self, claimed: String) {
        let _ = claimed;
    }
}

fn address(region: &str, account: &Name) -> Address<Account> {
    format!("/region:{region}/account:{account}").parse().unwrap()
}

fn worlds() -> [Sandbox<World>; 2] {
    [Sandbox::<World>::new(), Sandbox::together()].map(|world| {
        world.root().found(name("eu"));
        world.root().found(name("us"));
        world
    })
}

fn sign_up(world: &Sandbox<World>, subject: &str, region: &str) -> Result<(), String> {
    let region = format!("/region:{region}");
    world.call_as(subject, "/", "sign_up", json!({ "region": region })).map(drop).map_err(|why| why.code)
}

#[test]
fn any_subject_has_a_context_that_only_it_passes_for() {
    for world in worlds() {
        let hashed = Name::of_subject("auth0|5f7c");
        let subjects = ["ada", "auth0|5f7c", "auth0|5F7C", "ada@example.com", &"x".repeat(128), &hashed];
        for subject in subjects {
            assert_eq!(sign_up(&world, subject, "eu"), Ok(()));
            let account = address("eu", &Name::of_subject(subject));
            for other in subjects {
                let senders = world.call_as(other, account.path().as_str(), "senders", json!({}));
                let expected = if other == subject { Ok(json!([subject])) } else { Err("forbidden".to_owned()) };
                assert_eq!(senders.map_err(|why| why.code), expected);
            }
        }
        let passes = |subject, claimed: &str| {
            world.call_as(subject, "/region:eu/account:ada", "claim", json!({ "claimed": claimed })).is_ok()
        };
        assert!(passes("auth0|5f7c", "auth0|5f7c") && passes("auth0|5f7c", &hashed));
        assert!(!passes(&hashed, "auth0|5f7c") && !passes(&hashed, &hashed));
    }
}

#[test]
fn a_name_is_taken_under_every_owner_until_its_context_is_deleted() {
    for world in worlds() {
        assert_eq!(sign_up(&world, "ada", "nowhere"), Err("no_such_context".into()));
        let regretted = world.call_as("ada", "/", "sign_up", json!({"region": "/region:us", "regret": true}));
        assert_eq!(regretted.unwrap_err().code, "regretted");
        assert_eq!(sign_up(&world, "ada", "eu"), Ok(()));
        assert_eq!(sign_up(&world, "ada", "eu"), Err("taken".into()));
        assert_eq!(sign_up(&world, "ada", "us"), Err("taken".into()));

        world.root().raze(name("eu"));
        assert_eq!(sign_up(&world, "ada", "us"), Ok(()));
        let found = world.call("/", "loom.find", json!({"kind": "account", "name": "ada"})).unwrap();
        assert_eq!(found["paths"], json!(["/region:us/account:ada"]));
    }
}

#[test]
fn one_event_can_not_take_a_name_twice() {
    for world in worlds() {
        let accounts = ["/account:cy", "/region:eu/account:bob", "/region:us/account:bob", "/region:us/account:cy"];
        let created = world.call("/", "create_all", json!({"home": "/region:us", "accounts": accounts}));
        assert_eq!(created, Ok(json!([true, true, false, false])));
        assert_eq!(world.call("/", "promote", json!({"region": "eu", "account": "bob"})), Ok(json!(true)));
        assert_eq!(world.inspect("/")["accounts"], json!(["bob", "cy"]));
    }
}

#[test]
fn a_follow_up_finds_a_name_long_after_a_change_of_owner_or_comes_back() {
    for world in worlds() {
        world.root().write(name("ada"));
        sign_up(&world, "ada", "eu").unwrap();
        world.root().write(name("ada"));
        assert!(world.root().promote(name("eu"), name("ada")));
        world.advance(std::time::Duration::from_secs(3600));
        world.root().write(name("ada"));
        assert_eq!(world.at::<Account>("/account:ada").senders(), ["ada", "/", "/"]);

        sign_up(&world, "bob", "us").unwrap();
        world.root().raze(name("us"));
        world.root().write(name("bob"));
        assert_eq!(world.inspect("/")["returned"], json!([["ada", "no_such_context"], ["bob", "no_such_context"]]));
    }
}

#[test]
fn an_alias_tells_a_client_nothing() {
    let [world, _] = worlds();
    sign_up(&world, "ada", "eu").unwrap();
    let alias = format!("/loom.names:{}/account:ada", loom_units::stable_hash(b"account:ada") % 256);
    assert_eq!(world.call_as("bob", &alias, "claim", json!({"claimed": "bob"})).unwrap_err().code, "unknown_event");
    assert!(!world.may_subscribe("bob", &alias));
}

#[test]
fn no_client_reaches_the_methods_of_the_directory() {
    for world in worlds() {
        sign_up(&world, "ada", "eu").unwrap();
        let args = json!({"from": "/region:eu/account:ada", "to": null, "path": "/region:eu/account:bob"});
        for to in ["/no:such/loom.names:1", "/region:eu/loom.names:1", "/no:such"] {
            for event in ["loom.relist", "^loom.claim", "^loom.leave", "^loom.create_owner", "loom.returned", "$uproot"]
            {
                assert_eq!(world.call(to, event, args.clone()).unwrap_err().code, "unknown_event", "{event} at {to}");
            }
        }
        let owner = world.call("/region:eu/account:bob", "^loom.create_owner", json!({}));
        assert_eq!(owner.unwrap_err().code, "unknown_event");
        assert_eq!(world.call("/no:such", "greet", json!({})).unwrap_err().code, "no_such_context");
        assert_eq!(sign_up(&world, "ada", "us"), Err("taken".into()));
    }
}

#[loom::context]
struct Family {
    members: Children<Member>,
}

#[loom::context(owner = [Family, Self], unique)]
struct Member {
    members: Children<Self>,
}

#[loom::events]
impl Family {
    #[event]
    fn bear(&self, cx: &Cx<Self>, member: Address<Member>) -> bool {
        cx.create_unique(&member).is_some()
    }
}

#[loom::events]
impl Member {}

#[test]
fn a_unique_context_is_not_sought_at_a_path_that_is_too_long() {
    for family in [Sandbox::<Family>::new(), Sandbox::together()] {
        let declined = family.call("/", "bear", json!({"member": "/member:a".repeat(1000)})).unwrap_err();
        assert!(declined.message.contains("PATH_BYTES"), "{declined:?}");
        assert_eq!(family.call("/", "bear", json!({"member": "/member:a"})), Ok(json!(true)));
    }
}
