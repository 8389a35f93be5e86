//! What a stranger is told does not depend on whether a context exists, or on where it has gone. Those who belong there can follow it.

use std::time::Duration;

use loom::prelude::*;
use loom::testing::{Sandbox, json};
use loom_protocol::{Caller, Role, visit};

use crate::name;

#[loom::context]
struct World {
    towns: Children<Town>,
}

#[loom::context(owner = World)]
struct Town {
    wagons: Children<Wagon>,
}

#[loom::context(owner = Town)]
struct Wagon {
    driver: Value<Option<Name>>,
    here: Presence,
    cabins: Children<Cabin>,
}

#[loom::context(owner = Wagon)]
struct Cabin {
    here: Presence,
    bunks: Children<Bunk>,
}

#[loom::context(owner = Cabin)]
struct Bunk {
    here: Presence,
}

#[loom::events]
impl World {
    #[event]
    fn build(&self, wagon: Name) {
        self.towns.get_or_create(&name("a")).build(wagon);
    }

    #[event]
    fn drive(&self, cx: &Cx<Self>, from: Name, to: Name) {
        let wagon = self.towns.get_or_create(&from).depart(&cx.address().child(&to));
        self.towns.get_or_create(&to).arrive(wagon);
    }
}

#[loom::events]
impl Town {
    #[internal]
    fn build(&self, wagon: Name) {
        self.wagons.get_or_create(&wagon).fit_out();
    }

    #[internal]
    fn depart(&self, to: &Address<Town>) -> Parcel<Wagon> {
        self.wagons.detach(&name("gone"), to).unwrap()
    }

    #[internal]
    fn arrive(&self, wagon: Parcel<Wagon>) {
        assert!(self.wagons.attach(wagon).is_ok());
    }
}

#[loom::events]
impl Wagon {
    #[internal]
    fn fit_out(&self) {
        self.driver.set(Some(name("ada")));
        self.cabins.get_or_create(&name("c")).fit_out();
    }

    #[event(guard = speed < 10 && self.driver.get().is_some_and(|driver| caller.is(driver)))]
    fn steer(&self, speed: u32) -> u32 {
        speed
    }

    #[query(guard = self.driver.get().is_some_and(|driver| caller.is(driver)))]
    fn look(&self) {}

    #[on_join(allow = caller.is(&rider))]
    fn board(&self, rider: Name) {
        drop(rider);
    }
}

#[loom::events]
impl Cabin {
    #[internal]
    fn fit_out(&self) {
        self.bunks.create(&name("b"));
    }

    #[on_join(allow = caller.is("ada") && caller.target().as_str().starts_with("/town:a/"))]
    fn enter(&self) {}
}

#[loom::events]
impl Bunk {
    #[on_join(allow = rider.is_some())]
    fn lie_down(&self, rider: Option<Name>) {
        drop(rider);
    }
}

const GONE: &str = "/town:a/wagon:gone";
const VISITED: [&str; 3] = ["", "/cabin:c", "/cabin:c/bunk:b"];

fn worlds() -> [Sandbox<World>; 2] {
    let worlds = [Sandbox::<World>::new(), Sandbox::together()];
    for world in &worlds {
        ["there", "gone"].into_iter().for_each(|wagon| world.root().build(name(wagon)));
    }
    worlds
}

fn drive_away(world: &Sandbox<World>) {
    world.root().drive(name("a"), name("b"));
    world.root().drive(name("b"), name("hideout"));
}

/// Checks that a player gets the same at a wagon that is there, one that has gone, and one that never was.
#[track_caller]
fn tells_nothing(world: &Sandbox<World>, player: &str, within: &str, event: &str, args: &serde_json::Value) {
    let ask = |wagon: &str| {
        let answer = world.call_as(player, &format!("/town:a/wagon:{wagon}{within}"), event, args.clone());
        answer.map_err(|why| (why.code, why.message.replace(&format!("wagon:{wagon}"), ""), why.moved_to))
    };
    assert_eq!([ask("gone"), ask("never")], [ask("there"), ask("there")], "{event} at `{within}`");
}

#[test]
fn a_guard_tells_where_its_context_went_only_to_those_whom_it_lets_in() {
    for world in worlds() {
        drive_away(&world);
        tells_nothing(&world, "ada", "", "steer", &json!({"speed": 99}));
        for event in ["steer", "look"] {
            tells_nothing(&world, "eve", "", event, &json!({"speed": 1}));
            let moved_to = world.call_as("ada", GONE, event, json!({"speed": 1})).unwrap_err().moved_to;
            assert_eq!(moved_to, "/town:b/wagon:gone".parse().ok());
        }
        assert_eq!(world.call("/town:a/wagon:never", "look", json!({})).unwrap_err().code, "no_such_context");
    }
}

#[test]
fn a_contexts_id_leads_nobody_past_its_guard() {
    // A deploy gives a sandbox's engine the schema, which a node's always has.
    for world in worlds().map(Sandbox::upgrade::<World>) {
        drive_away(&world);
        let look =
            |player, to: &str| world.call_as(player, to, "look", json!({})).map_err(|why| (why.code, why.moved_to));
        let fields = json!(world.call_as("ada", GONE, "look", json!({})).unwrap_err().fields);
        let next = fields["follow"].as_str().unwrap();
        for town in ["town:a", "town:b", "town:hideout", "town:never"] {
            assert_eq!(look("eve", &next.replace("town:b", town)), Err(("forbidden".into(), None)), "{town}");
        }
        assert_eq!(look("ada", next).unwrap_err().1, "/town:hideout/wagon:gone".parse().ok());
        assert!(look("ada", &next.replace("town:b", "town:hideout")).is_ok());
    }
}

#[test]
fn a_ticket_of_a_strangers_making_tells_him_nothing_whatever_the_rule_of_joining_is() {
    let ticket = visit::new_ticket(0, 0, 0, &Caller::new("eve", Role::Player), Duration::ZERO);
    for world in worlds() {
        drive_away(&world);
        for within in VISITED {
            for event in [visit::LEAVE, visit::STATE] {
                // Those of earlier releases are shorter.
                for ticket in [&ticket, &ticket[..50]] {
                    tells_nothing(&world, "eve", within, event, &json!({"visit": ticket}));
                }
            }
        }
    }
}

#[test]
fn a_visitor_follows_and_leaves_whatever_the_rule_of_joining_is() {
    for world in worlds() {
        let attend = |within| world.attend_as("ada", &format!("{GONE}{within}"), json!({"rider": "ada"})).unwrap();
        let visits = VISITED.map(attend);
        drive_away(&world);
        for (visit, within) in visits.into_iter().zip(VISITED) {
            assert_eq!(visit.ended(), None, "at `{within}`");
            visit.leave();
            assert_eq!(world.inspect(&format!("/town:hideout/wagon:gone{within}"))["here"], json!({}));
        }
    }
}
