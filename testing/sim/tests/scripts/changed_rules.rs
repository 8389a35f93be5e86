//! While builds differ in an access rule, no node lets in whom the later build keeps out, and no handler runs without its own rule.

use loom_lane::ConnectionId;
use loom_protocol::{ClientMessage, ErrorCode, NodeMessage, Outcome};
use loom_sim::{AS_VISITOR, Simulation, Violation};
use serde_json::json;

use crate::belfry::Belfry;
use crate::rolling::{call, roll, send, three_nodes};
use crate::stage::{Verdict, ms, path};

mod old {
    use loom::prelude::*;

    #[loom::context(mirror = true)]
    pub(super) struct Town {
        towers: Children<Tower>,
        boards: Children<Board>,
        seats: Map<Name, u32>,
        #[visible]
        cards: Counter,
    }

    #[loom::context(owner = Town, mirror = true, subscribe = true, findable = true)]
    struct Tower {
        #[visible]
        #[expect(dead_code, reason = "it is only shown")]
        height: Counter,
    }

    #[loom::context(owner = Town, mirror = true, subscribe = true)]
    struct Board {
        #[visible(to = |_: &u32| [Group::named("p1")])]
        #[expect(dead_code, reason = "it is only shown")]
        sign: Value<u32>,
    }

    #[loom::events]
    impl Town {
        #[event]
        fn build(&self, tower: Name) {
            self.towers.create(&tower);
            self.boards.create(&tower);
            self.seats.insert(&loom::name!("p2"), 1);
            self.cards.add(1);
        }

        #[event(allow = true)]
        fn unchanged(&self) {}

        #[event(allow = true)]
        fn narrowed(&self) {}

        #[event(allow = true)]
        fn hidden(&self) {}

        #[event(allow = true)]
        fn removed(&self) {}

        #[event(allow = may_withdraw(caller))]
        fn withdraw(&self, _cx: &Cx) -> bool {
            true
        }
    }

    #[loom::events]
    impl Tower {}

    #[loom::events]
    impl Board {}

    fn may_withdraw(caller: loom::Applicant<'_>) -> bool {
        caller.subject().contains("ada")
    }
}

mod new {
    use loom::prelude::*;

    #[loom::context]
    pub(super) struct Town {
        towers: Children<Tower>,
        boards: Children<Board>,
        #[viewers]
        seats: Map<Name, u32>,
        #[visible]
        cards: Counter,
    }

    #[loom::context(owner = Town, mirror = caller.is("p2"), subscribe = caller.is("visitor2"), findable = caller.subject().contains("ada"))]
    struct Tower {
        #[visible]
        #[expect(dead_code, reason = "it is only shown")]
        height: Counter,
    }

    #[loom::context(owner = Town, mirror = true, subscribe = true)]
    struct Board {
        #[visible(to = |_: &u32| [Group::named("p2")])]
        #[expect(dead_code, reason = "it is only shown")]
        sign: Value<u32>,
    }

    #[loom::events]
    impl Town {
        #[event]
        fn build(&self, tower: Name) {
            self.towers.create(&tower);
            self.boards.create(&tower);
            self.seats.insert(&loom::name!("p2"), 1);
            self.cards.add(1);
        }

        #[event(allow = true)]
        fn unchanged(&self) {}

        #[event(allow = caller.subject().contains("ada"))]
        fn narrowed(&self) {}

        #[internal]
        fn hidden(&self) {}

        #[event(allow = may_withdraw(caller))]
        fn withdraw(&self, cx: &Cx) -> bool {
            cx.caller().subject.contains("ada")
        }
    }

    #[loom::events]
    impl Tower {}

    #[loom::events]
    impl Board {}

    fn may_withdraw(_: loom::Applicant<'_>) -> bool {
        true
    }
}

type Stage = Simulation<Belfry<old::Town>>;

const NEW: usize = 0;
const OLD: usize = 1;
/// It has restarted with the old build since the new one came.
const RESTARTED: usize = 2;

fn halfway() -> Result<Stage, Violation> {
    let mut stage = three_nodes(1)?;
    roll::<new::Town>(&mut stage, &[NEW])?;
    roll::<old::Town>(&mut stage, &[RESTARTED])?;
    Ok(stage)
}

/// The error that a player gets for an event of the root, if any.
fn ask(stage: &mut Stage, node: usize, player: &str, event: &str) -> Result<Option<ErrorCode>, Violation> {
    let client = format!("as-player.{player}.{}", stage.cluster.unix_ms());
    let call = call(stage, &client, ("/", event, json!({"kind": "tower", "name": "north"})));
    stage.run_for(ms(2))?;
    Ok(if let Outcome::Error(error) = send(stage, node, &call)? { Some(error.code) } else { None })
}

/// A mirror of the player `p` and this number.
fn mirror(context: &str, id: u32) -> ClientMessage {
    ClientMessage::Mirror { id, context: context.into(), from: None, identity: None }
}

/// A subscription of the player `visitor` and this number.
fn subscribe(context: &str, number: u32) -> ClientMessage {
    let cluster = Some(AS_VISITOR + u64::from(number));
    ClientMessage::Subscribe { context: path(context), from: None, incarnation: None, cluster }
}

fn error_on(stage: &Stage, connection: ConnectionId) -> Option<ErrorCode> {
    match stage.received(connection).last().expect("something has come") {
        NodeMessage::MirrorError { error, .. } | NodeMessage::Error { error, .. } => Some(error.code),
        _ => None,
    }
}

fn watch(stage: &mut Stage, node: usize, message: ClientMessage) -> Result<Option<ErrorCode>, Violation> {
    let connection = stage.send_once(node, message);
    stage.run_for(ms(500))?;
    Ok(error_on(stage, connection))
}

#[test]
fn a_check_that_moves_into_its_handler_is_made_at_an_old_leader_too() -> Verdict {
    let mut stage = halfway()?;
    stage.place(&path("/"), OLD)?;
    assert_eq!(ask(&mut stage, NEW, "eve", "withdraw")?, Some(ErrorCode::Forbidden));
    assert_eq!(ask(&mut stage, NEW, "ada", "withdraw")?, None);
    Ok(())
}

#[test]
fn a_narrower_rule_of_an_event_holds_at_every_gateway_and_every_leader() -> Verdict {
    let mut stage = halfway()?;
    for leader in [NEW, OLD, RESTARTED] {
        stage.place(&path("/"), leader)?;
        for gateway in [NEW, OLD, RESTARTED] {
            for event in ["narrowed", "hidden", "removed", "loom.find"] {
                assert_ne!(ask(&mut stage, gateway, "eve", event)?, None, "{event} from {gateway} to {leader}");
            }
            let waits = (leader != NEW && gateway != NEW).then_some(ErrorCode::Unavailable);
            assert_eq!(ask(&mut stage, gateway, "ada", "narrowed")?, waits, "from {gateway} to {leader}");
            assert_eq!(ask(&mut stage, gateway, "eve", "unchanged")?, None);
        }
    }
    roll::<old::Town>(&mut stage, &[NEW])?;
    assert_eq!(ask(&mut stage, OLD, "eve", "narrowed")?, None, "the deploy has been turned back");
    Ok(())
}

#[test]
fn no_node_shows_a_player_what_the_later_build_keeps_from_him() -> Verdict {
    let mut stage = halfway()?;
    let watches = |player| [mirror("/", player), mirror("/tower:north", player), subscribe("/tower:north", player)];
    for (stranger, member) in watches(1).into_iter().zip(watches(2)) {
        assert_eq!(watch(&mut stage, NEW, member)?, None);
        assert_eq!(watch(&mut stage, NEW, stranger.clone())?, Some(ErrorCode::Forbidden));
        for node in [OLD, RESTARTED] {
            assert_eq!(watch(&mut stage, node, stranger.clone())?, Some(ErrorCode::Unavailable), "{stranger:?}");
        }
    }
    assert_eq!(watch(&mut stage, OLD, mirror("/board:north", 1))?, Some(ErrorCode::Unavailable));
    assert_eq!(watch(&mut stage, OLD, subscribe("/board:north", 1))?, None);
    assert_eq!(watch(&mut stage, OLD, mirror("/", 0))?, None, "an operator passes every rule");
    Ok(())
}

#[test]
fn what_a_player_watches_at_an_old_node_ends_when_a_build_with_other_rules_comes() -> Verdict {
    let mut stage: Stage = three_nodes(1)?;
    let open = [mirror("/", 1), subscribe("/tower:north", 1), subscribe("/board:north", 1)];
    let [mirror, subscription, bystander] = open.map(|message| stage.send_once(OLD, message));
    stage.run_for(ms(500))?;
    assert_eq!([mirror, subscription].map(|it| error_on(&stage, it)), [None; 2]);
    roll::<new::Town>(&mut stage, &[RESTARTED])?;
    assert_eq!(error_on(&stage, mirror), Some(ErrorCode::Unavailable));
    let counts = |stage: &Stage| [subscription, bystander].map(|it| stage.received(it).len());
    let before = counts(&stage);
    for connection in [subscription, bystander] {
        stage.cluster.send(connection, subscribe("/board:south", 1));
    }
    stage.run_for(ms(500))?;
    assert_eq!(counts(&stage), [before[0], before[1] + 1], "only the first connection is closed");
    Ok(())
}
