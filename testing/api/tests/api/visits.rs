//! Presence, and outputs for chosen players.

use std::time::Duration;

use loom::prelude::*;
use loom::testing::{Sandbox, json};
use loom_engine::{Remedy, Standalone};
use loom_protocol::{Caller, Encoding, Outcome, Payload, Role, visit};

use crate::name;

#[loom::refusal]
enum Refusal {
    Full,
}

#[loom::context]
struct Port {
    docks: Children<Dock>,
    ashore: Outputs<(Name, Left)>,
}

#[loom::context(owner = Port)]
struct Dock {
    ships: Children<Ship>,
}

#[loom::context(owner = Dock, subscribe = true)]
struct Ship {
    #[visible]
    here: Presence,
    #[viewers(|watch: &u32| [Group::of(watch)])]
    crew: Map<Name, u32>,
    log: Outputs<String>,
    is_cursed: Value<bool>,
}

#[loom::events]
impl Port {
    #[event]
    fn launch(&self) {
        self.docks.get_or_create(&name("a")).launch();
    }

    #[event]
    fn tow(&self, cx: &Cx<Self>) {
        let ship = self.docks.get_or_create(&name("a")).cast_off(&cx.address().child(&name("b")));
        self.docks.get_or_create(&name("b")).moor(ship);
    }

    #[internal]
    fn land(&self, sailor: Name, why: Left) {
        self.ashore.emit((sailor, why));
    }

    #[event]
    fn raze(&self) {
        self.docks.delete(&name("a"));
    }
}

#[loom::events]
impl Dock {
    #[internal]
    fn launch(&self) {
        self.ships.create(&name("argo"));
    }

    #[internal]
    fn cast_off(&self, to: &Address<Dock>) -> Parcel<Ship> {
        self.ships.detach(&name("argo"), to).unwrap()
    }

    #[internal]
    fn moor(&self, ship: Parcel<Ship>) {
        assert!(self.ships.attach(ship).is_ok());
    }
}

#[loom::events]
impl Ship {
    #[on_join(allow = !caller.is("eve"))]
    fn joined(&self, visit: &Visit, #[default] watch: u32) -> Result<(), Refusal> {
        for older in self.here.of(&visit.name) {
            assert!(self.here.dismiss(&older, &name("replaced")) && !self.here.dismiss(&older, &name("again")));
        }
        self.crew.insert(&visit.name, watch);
        self.log.emit(format!("{} joined", visit.name));
        if self.here.len() < 3 && watch < 9 { Ok(()) } else { Err(Refusal::Full) }
    }

    #[on_leave]
    fn left(&self, cx: &Cx, visit: &Visit, why: Left) {
        assert!(!self.is_cursed.get() && !self.here.contains(&visit.name));
        self.crew.remove(&visit.name);
        self.log.emit(format!("{} {}", visit.name, json!(why)));
        cx.send(&Address::<Port>::root()).land(visit.name.clone(), why);
    }

    #[event]
    fn order(&self, cx: &Cx<Self>, watch: u32, text: String) {
        self.log.emit_to_group(cx, &Group::of(watch), text);
    }

    #[event]
    fn curse(&self) {
        self.is_cursed.set(true);
    }

    #[event]
    fn bless(&self) {
        self.is_cursed.set(false);
    }

    #[event]
    fn muster(&self) -> (usize, usize) {
        (self.here.len(), self.crew.len())
    }
}

const SHIP: &str = "/dock:a/ship:argo";

fn port() -> Sandbox<Port> {
    let port = Sandbox::<Port>::new();
    port.root().launch();
    port
}

#[test]
fn each_join_has_one_leave_however_its_visit_ends() {
    let port = port();
    let attend = |player| port.attend_as(player, SHIP, json!({})).unwrap();
    let (ada, bob, cyd) = (attend("ada"), attend("bob"), attend("cyd"));
    port.advance(Duration::from_secs(3600));
    assert_eq!(port.view(SHIP).unwrap()["here"].as_object().unwrap().len(), 3);
    let again = attend("ada");
    bob.lapse();
    assert_eq!([ada.ended(), bob.ended(), again.ended()], [Some("replaced".into()), Some("lapsed".into()), None]);
    [ada, bob, cyd].into_iter().for_each(|visit| visit.leave());
    let ends = [r#"ada {"dismissed":"replaced"}"#, "ada joined", r#"bob "lapsed""#, r#"cyd "left""#];
    assert_eq!(port.outputs(SHIP), [&["ada joined", "bob joined", "cyd joined"], &ends[..]].concat());
}

#[test]
fn a_refused_join_leaves_the_older_visit() {
    let port = port();
    let ada = port.attend_as("ada", SHIP, json!({})).unwrap();
    let refusal = |player, watch| port.attend_as(player, SHIP, json!({"watch": watch})).err().unwrap().code;
    assert_eq!([refusal("ada", 9), refusal("eve", 0), refusal("bob", -1)], ["full", "forbidden", "bad_request"]);
    assert_eq!((ada.ended(), port.outputs(SHIP).len()), (None, 1));
    assert_eq!(port.attend_as("ada", "/dock:a", json!({})).err().unwrap().code, "unknown_event");
}

#[test]
fn only_its_own_caller_can_end_a_visit() {
    let port = port();
    let ada = port.attend_as("ada", SHIP, json!({})).unwrap();
    let args = json!({"visit": ada.id, "name": "ada", "why": "left"});
    for (event, code) in
        [("leave", "forbidden"), ("visit", "forbidden"), ("lapse", "unknown_event"), ("left", "unknown_event")]
    {
        assert_eq!(port.call_as("bob", SHIP, &format!("loom.{event}"), args.clone()).unwrap_err().code, code);
    }
    assert_eq!(ada.ended(), None);
}

#[test]
fn a_ticket_of_a_players_own_making_reaches_no_context_that_is_closed_to_him() {
    let port = port();
    port.root().tow();
    let ticket = visit::new_ticket(0, 0, 0, &Caller::new("eve", Role::Player), Duration::ZERO);
    for (context, code) in [("/dock:a", "unknown_event"), ("/dock:none", "unknown_event"), (SHIP, "no_such_context")] {
        for event in [visit::LEAVE, visit::STATE] {
            let answer = port.call_as("eve", context, event, json!({"visit": ticket}));
            assert_eq!(
                answer.map_err(|why| (why.code, why.moved_to)),
                Err((code.into(), None)),
                "{event} at {context}"
            );
        }
    }
}

#[test]
fn deleting_a_context_ends_the_visits_within_it() {
    for port in [Sandbox::<Port>::new(), Sandbox::together()] {
        port.root().launch();
        let [_, _, cyd] = ["ada", "bob", "cyd"].map(|player| port.attend_as(player, SHIP, json!({})).unwrap());
        cyd.leave();
        port.root().raze();
        assert_eq!(port.outputs("/"), [["cyd", "left"], ["ada", "deleted"], ["bob", "deleted"]].map(|it| json!(it)));
    }
}

#[test]
fn a_visit_goes_with_its_context_to_a_new_owner_and_ends_with_it() {
    let (towed, razed) = (port(), port());
    let visits = [&towed, &razed].map(|port| port.attend_as("ada", SHIP, json!({})).unwrap());
    towed.root().tow();
    razed.root().raze();
    assert_eq!(visits.each_ref().map(|visit| visit.ended()), [None, Some("no_such_context".into())]);
    visits[0].lapse();
    assert_eq!(towed.outputs("/dock:b/ship:argo"), [r#"ada "lapsed""#]);
}

#[test]
fn a_leave_whose_handler_fails_has_not_happened() {
    let port = port();
    let ada = port.attend_as("ada", SHIP, json!({})).unwrap();
    port.at::<Ship>(SHIP).curse();
    assert_eq!(port.call_as("ada", SHIP, "loom.leave", json!({"visit": ada.id})).unwrap_err().code, "handler_failed");
    assert_eq!(ada.ended(), None);
}

#[test]
fn an_output_for_a_group_reaches_those_who_were_in_it() {
    let port = port();
    let join = |player, watch| drop(port.attend_as(player, SHIP, json!({"watch": watch})).unwrap());
    let orders =
        |player| Vec::from_iter(port.outputs_as(player, SHIP).into_iter().filter(|it| it.to_string().contains('!')));
    join("ada", 1);
    join("bob", 2);
    port.at::<Ship>(SHIP).order(1, "row!".into());
    join("ada", 2);
    join("bob", 1);
    port.at::<Ship>(SHIP).order(1, "bail!".into());
    port.at::<Ship>(SHIP).order(3, "nobody!".into());
    assert_eq!([orders("ada"), orders("bob"), orders("cyd")], [vec![json!("row!")], vec![json!("bail!")], vec![]]);
    assert_eq!(port.outputs(SHIP).last().unwrap(), "nobody!");
}

#[test]
#[should_panic(expected = "needs a field of the type `Presence`")]
fn a_context_that_is_joined_needs_a_presence() {
    #[loom::context]
    struct Void {}

    #[loom::events]
    impl Void {
        #[on_join]
        fn joined(&self) {}
    }

    loom::application::<Void>();
}

#[test]
fn one_player_can_take_only_a_few_of_a_contexts_timers() {
    #[loom::context]
    struct Hall {
        here: Presence,
    }

    #[loom::events]
    impl Hall {
        #[on_join(allow = true, grace = "1h")]
        fn joined(&self) {}

        #[event]
        fn set_timers(&self, cx: &Cx<Self>, count: u32) {
            (0..count).for_each(|number| cx.timer(&number.to_string()).after(Duration::from_secs(60)).set_timers(0));
        }
    }

    let hall = Sandbox::<Hall>::new();
    hall.root().set_timers(loom_engine::limits::TIMERS as u32 - 201);
    let visits = Vec::from_iter((0..250).map_while(|_| {
        hall.advance(Duration::from_millis(1));
        hall.attend_as("eve", "/", json!({})).ok()
    }));
    assert_eq!(hall.attend_as("ada", "/", json!({})).err(), None);
    assert_eq!([visits[149].ended(), visits[150].ended()], [Some("too_many".into()), None]);
}

#[test]
fn a_visit_lapses_though_its_handler_fails_and_that_runs_once_later() {
    for is_razed in [false, true] {
        let port = &mut Standalone::new(loom::application::<Port>(), loom::testing::START_MS);
        let call = |port: &mut Standalone, to: &str, event| {
            let (caller, args) = (Caller::new("ada", Role::Server), Payload::empty_object(Encoding::Json));
            let Outcome::Ok(_, result) = port.call(&caller, &to.parse().unwrap(), event, args) else { return None };
            result.to_json().ok()
        };
        port.let_visits_lapse();
        for (to, event) in [("/", "launch"), (SHIP, "curse"), (SHIP, visit::ATTEND)] {
            call(port, to, event).unwrap();
        }
        port.advance(Duration::from_secs(600));
        assert_eq!(call(port, SHIP, "muster"), Some(json!([0, 1])));
        assert_eq!(call(port, "/", "raze"), None, "the handler is still owed its context");

        call(port, SHIP, "bless").unwrap();
        if is_razed {
            call(port, "/", "raze").unwrap();
        }
        let [letter] = &port.dead_letters()[..] else { panic!("there is not one dead letter") };
        port.remedy(
            &letter.id,
            Remedy::Retry {
                to: None,
                to_occupant: false,
                even_if_applied: false,
                even_if_undone: false,
                drop_retired: false,
            },
        );
        call(port, "/", "raze").unwrap();
        let ashore = port.outputs(&"/".parse().unwrap(), 1);
        assert_eq!(Vec::from_iter(ashore.iter().map(|it| it.data.to_json().unwrap())), [json!(["ada", "lapsed"])]);
    }
}
