//! What the root finds and makes by a unique name, and what that does to the owners.

use std::time::Duration;

use loom::testing::{Sandbox, json};

macro_rules! build {
    ($name:ident, version: $version:literal, $($upgrade:tt)*) => {
        mod $name {
            use loom::prelude::*;

            #[loom::refusal]
            enum Refusal {
                Nobody,
                HandlerFailed,
            }

            #[loom::context]
            pub(super) struct World {
                ports: Children<Port>,
            }

            #[loom::context(owner = World, version = $version)]
            pub(super) struct Port {
                ships: Children<Ship>,
                rafts: Children<Raft>,
                sailors: Children<Sailor>,
                counted: Value<u32>,
            }

            #[loom::context(owner = Port)]
            pub(super) struct Ship {
                sailors: Children<Sailor>,
            }

            #[loom::context(owner = Port)]
            pub(super) struct Raft {}

            #[loom::context(owner = [Port, Ship, Raft], unique)]
            pub(super) struct Sailor {}

            #[loom::events]
            impl World {
                #[event]
                fn open(&self, port: Name) {
                    self.ports.get_or_create(&port).launch(&port);
                }

                #[event]
                fn hire(&self, cx: &Cx<Self>, sailor: Address<Sailor>) {
                    cx.create_unique(&sailor);
                }

                /// Sends port a's ship to `told`, has it arrive at `to`, and looks for Ada.
                #[event]
                fn sail(&self, cx: &Cx<Self>, told: Address<Port>, to: Address<Port>) -> Result<Address<Sailor>, Refusal> {
                    cx.owned(&to).unwrap().moor(self.ports.get("a").unwrap().cast_off(&told));
                    cx.address_of(&loom::name!("ada")).ok_or(Refusal::Nobody)
                }

                #[event]
                fn plan(&self, cx: &Cx<Self>, sailor: Option<Address<Sailor>>) {
                    let timer = cx.timer("plan").after(std::time::Duration::from_secs(1));
                    if let Some(sailor) = sailor { timer.hire(sailor) } else { timer.refuse() }
                }

                #[internal]
                fn refuse(&self) -> Result<(), Refusal> {
                    Err(Refusal::HandlerFailed)
                }
            }

            #[loom::events]
            impl Port {
                #[internal]
                fn launch(&self, name: &Name) {
                    self.counted.set(0);
                    self.ships.create(name);
                    self.rafts.create(name);
                }

                #[internal]
                fn cast_off(&self, to: &Address<Self>) -> Parcel<Ship> {
                    self.ships.detach(&loom::name!("a"), to).unwrap()
                }

                #[internal]
                fn moor(&self, ship: Parcel<Ship>) {
                    assert!(self.ships.attach(ship).is_ok());
                }

                $($upgrade)*
            }

            #[loom::events]
            impl Ship {}

            #[loom::events]
            impl Raft {}

            #[loom::events]
            impl Sailor {
                #[event]
                fn resign(&self, cx: &Cx<Self>) {
                    cx.delete_self_if().agrees();
                }

                #[internal]
                fn agrees(&self) -> bool {
                    true
                }
            }
        }
    };
}

build!(old, version: 1,);
build!(new, version: 2,
    #[upgrade]
    fn upgrade(&self, _from: u32) {
        self.counted.set(self.sailors.len() as u32);
    }
);

/// The same world with a shard for each context, and with one for all. Ada is on the ship of port a.
fn worlds() -> [Sandbox<old::World>; 2] {
    [Sandbox::new(), Sandbox::together()].map(|world| {
        for port in ["a", "b", "c"] {
            world.call("/", "open", json!({"port": port})).unwrap();
        }
        world.call("/", "hire", json!({"sailor": "/port:a/ship:a/sailor:ada"})).unwrap();
        world
    })
}

#[test]
fn a_context_is_found_in_the_event_that_has_attached_its_owner_elsewhere_than_detach_was_told() {
    for world in worlds() {
        let found = world.call("/", "sail", json!({"told": "/port:b", "to": "/port:c"}));
        assert_eq!(found, Ok(json!("/port:c/ship:a/sailor:ada")));
        let left = world.call("/port:a/ship:a/sailor:ada", "resign", json!({})).unwrap_err();
        assert_eq!(left.moved_to.unwrap().as_str(), "/port:c/ship:a/sailor:ada");
    }
}

#[test]
fn nothing_is_created_beneath_an_owner_that_has_no_field_for_it() {
    for world in worlds() {
        let declined = world.call("/", "hire", json!({"sailor": "/port:a/raft:a/sailor:bob"})).unwrap_err();
        assert!(declined.code == "handler_failed" && declined.message.contains("Raft` a `Children`"), "{declined:?}");
    }
}

#[test]
fn an_owner_is_upgraded_before_it_gains_or_loses_a_child_without_a_handler_of_its_own() {
    for (to, event, args) in
        [("/", "hire", json!({"sailor": "/port:a/sailor:cy"})), ("/port:a/sailor:bob", "resign", json!({}))]
    {
        for world in worlds() {
            world.call("/", "hire", json!({"sailor": "/port:a/sailor:bob"})).unwrap();
            let world = world.upgrade::<new::World>();
            assert_eq!(world.inspect("/port:a")["counted"], 1);
            world.call(to, event, args.clone()).unwrap();
            assert_eq!(world.inspect("/port:a")["counted"], 1, "after {event}");
        }
    }
}

#[test]
fn a_timer_is_kept_if_loom_rejects_it_and_spent_if_its_method_does_whatever_the_codes_are() {
    for (sailor, kept) in [(json!("/port:gone/sailor:bob"), vec!["no_such_context"]), (json!(null), vec![])] {
        for world in worlds() {
            world.call("/", "plan", json!({"sailor": sailor})).unwrap();
            world.advance(Duration::from_secs(2));
            assert_eq!(Vec::from_iter(world.dead_letters().iter().map(|letter| letter["code"].clone())), kept);
        }
    }
}
