//! Follow-ups that were not bound in time, at addresses that have forgotten their contexts.

use super::*;
use crate::addressee::{Addressee, Era, Unbound};

fn tell_root(world: &mut Standalone, event: &str, name: &str) {
    assert!(matches!(world.call(&player(), &Path::root(), event, args(&name)), Outcome::Ok(..)));
}

fn era(world: &Standalone) -> Era {
    world.shards[0].engine.parts.core.state.known_era()
}

/// Whether the context with this name runs a follow-up from that era, which is dated with the present time.
fn accepts(world: &mut Standalone, name: &str, era: Era) -> bool {
    world.seq += 1;
    let (seq, at, to) = (world.seq, world.now.unix_ms, Path::root().child("kind", name).unwrap());
    let addressee = Addressee::Unbound(Box::new(Unbound { era, ..Unbound::default() }));
    let request = Request {
        id: RequestId(seq),
        purpose: Purpose::FollowUp(Box::new((addressee, None))),
        caller: Caller::new("/kind:sender", Role::Server),
        call: Call { client: "".into(), seq, at, ack: seq - 1, to, event: "reply".into(), args: args(&0) },
        home: None,
        after: None,
        arrived_ms: at,
        number: None,
    };
    world.shards[0].engine.handle(world.now, Incoming::Gateway(GATEWAY, FromGateway::Request(Rc::new(request))));
    let outcome = settle(world).into_iter().find_map(|message| match message {
        Outgoing::Gateway(_, ToGateway::Response(_, Response::Done(outcome))) => Some(outcome),
        _ => None,
    });
    matches!(outcome.unwrap(), Outcome::Ok(..))
}

#[test]
fn an_address_that_has_forgotten_its_context_gives_no_namesake_that_ones_follow_ups() {
    let mut world = world();
    ["x", "old"].into_iter().for_each(|name| tell_root(&mut world, "create", name));
    let before = era(&world);
    tell_root(&mut world, "delete", "x");
    (0..3600).for_each(|_| world.advance(Duration::from_secs(1)));
    tell_root(&mut world, "create", "other");
    let state = &mut *world.shards[0].engine.parts.core.state;
    let slot = state.open(&"/kind:x".parse().unwrap()).unwrap();
    assert!(state.pages[slot].cells.is_empty(), "nothing is left at the address");

    let after = era(&world);
    tell_root(&mut world, "create", "x");
    let cases = [("x", before), ("x", after), ("old", before), ("old", Era::default())];
    assert_eq!(cases.map(|(name, era)| accepts(&mut world, name, era)), [false, true, true, true]);
}

#[test]
fn a_change_of_hands_leaves_follow_ups_in_doubt_only_until_it_has_been_witnessed() {
    let mut world = world();
    tell_root(&mut world, "create", "x");
    let before = era(&world);
    ["delete", "create"].into_iter().for_each(|event| tell_root(&mut world, event, "x"));
    let at_once = era(&world);
    assert!(!accepts(&mut world, "x", at_once));
    world.advance(Duration::from_secs(3));
    tell_root(&mut world, "create", "other");
    assert_eq!([before, era(&world)].map(|era| accepts(&mut world, "x", era)), [false, true]);
}
