//! Work that outlasts its event, when another context of the same name has taken the address.

use std::time::Duration;

use loom::prelude::*;
use loom::testing::{START_MS, Sandbox, Value as Json, json};
use loom_engine::{Layout, Remedy, Standalone};
use loom_protocol::{Caller, Encoding, Outcome, Path, Payload, Role, following, visit};

use crate::name;

const OLD: &str = "/room:a/room:x";
const NEW: &str = "/room:b/room:x";
const OTHER: &str = "/room:c/room:x";

#[loom::refusal]
enum Refusal {
    Closed,
}

#[loom::context]
struct World {
    rooms: Children<Room>,
}

#[loom::context(owner = [World, Self])]
struct Room {
    rooms: Children<Room>,
    diary: Value<Vec<String>>,
    is_closed: Value<bool>,
    here: Presence,
}

/// Each names a room of the world. But for `Tell`, it acts on the `x` in that.
#[loom::data]
enum Step {
    Create(Name),
    Delete(Name),
    Give(Name, Name),
    /// The same, but `detach` is told of another owner.
    Divert(Name, Name),
    /// Sets the timer that stands for the visit with this ticket.
    Host(Name, String),
    /// Sends this text to [`OLD`].
    Tell(Name, String),
    /// Sends this text to that address.
    Send(Name, String, String),
    Retire(Name),
    Close(Name, bool),
    Ring(Name),
}

#[loom::events]
impl World {
    #[event]
    fn run(&self, steps: Vec<Step>) {
        for step in steps {
            let room = |name| self.rooms.get_or_create(name);
            match &step {
                Step::Give(from, to) => room(to).take(room(from).give(&Address::<Self>::root().child(to))),
                Step::Divert(from, to) => room(to).take(room(from).give(&"/room:z".parse().unwrap())),
                Step::Host(at, _) => room(at).act(&step),
                Step::Create(at) | Step::Delete(at) | Step::Tell(at, _) | Step::Send(at, ..) => room(at).act(&step),
                Step::Retire(at) | Step::Close(at, _) | Step::Ring(at) => room(at).act(&step),
            }
        }
    }

    /// The steps are an event of their own, which runs before the follow-ups that `first` sends.
    #[event]
    fn run_later(&self, cx: &Cx<Self>, first: Vec<Step>, steps: Vec<Step>) {
        self.run(first);
        cx.send(&cx.address()).run(steps);
    }
}

#[loom::events]
impl Room {
    #[internal]
    fn act(&self, cx: &Cx<Self>, step: &Step) {
        match step {
            Step::Create(_) => assert!(self.rooms.create(&name("x")).is_some()),
            Step::Delete(_) => assert!(self.rooms.delete("x")),
            Step::Tell(_, text) => cx.send(&OLD.parse::<Address<Self>>().unwrap()).hear(text.clone()),
            _ => self.rooms.get("x").unwrap().obey(step),
        }
    }

    #[internal]
    fn obey(&self, cx: &Cx<Self>, step: &Step) {
        match step {
            Step::Send(_, to, text) => cx.send(&to.parse::<Address<Self>>().unwrap()).pay(text.clone()),
            Step::Host(_, ticket) => {
                let timer = loom_engine::Timer::once(0, "ring", loom::generated::encode(&json!({})));
                loom::generated::scope_of(cx).set_timer_after(&visit::timer_name(ticket), 3_600_000, timer);
            }
            Step::Retire(_) => cx.delete_self_if().is_empty(),
            Step::Close(_, is_closed) => self.is_closed.set(*is_closed),
            _ => cx.timer("bell").after(Duration::ZERO).ring(),
        }
    }

    #[internal]
    fn give(&self, to: &Address<Self>) -> Parcel<Self> {
        self.rooms.detach(&name("x"), to).unwrap()
    }

    #[internal]
    fn take(&self, room: Parcel<Self>) {
        assert!(self.rooms.attach(room).is_ok());
    }

    /// Gives `x` to itself.
    #[event]
    fn swallow(&self, cx: &Cx<Self>) {
        let x = self.rooms.get("x").unwrap();
        x.take(self.give(&cx.address().child(&name("x"))));
    }

    #[internal]
    fn is_empty(&self) -> bool {
        self.diary.get().is_empty()
    }

    #[internal]
    fn hear(&self, text: String) -> Result<(), Refusal> {
        self.diary.update(|diary| diary.push(text));
        if self.is_closed.get() { Err(Refusal::Closed) } else { Ok(()) }
    }

    #[internal]
    fn pay(&self, text: String) -> Result<(), Refusal> {
        self.hear(text)
    }

    #[on_rejected(Room::pay)]
    fn refund(&self, undelivered: &Undelivered, text: String) {
        assert_eq!(undelivered.rejection().moved_to, None);
        self.diary.update(|diary| diary.push(format!("{text} came back")));
    }

    #[internal]
    fn ring(&self) {
        assert!(self.hear("bell".into()).is_ok());
    }

    #[event(read_only)]
    fn read(&self) -> Vec<String> {
        self.diary.get()
    }

    #[event]
    fn furnish(&self) {
        self.rooms.create(&name("y"));
    }

    #[event(home = room)]
    fn call_into(cx: &Cx<Self>, room: Address<Self>) -> Result<(), Refusal> {
        cx.owned(&room).ok_or(Refusal::Closed)?.hear("called".into())
    }

    #[on_join(allow = true)]
    fn joined(&self) {}
}

fn create(at: &str) -> Step {
    Step::Create(name(at))
}

fn delete(at: &str) -> Step {
    Step::Delete(name(at))
}

fn give(from: &str, to: &str) -> Step {
    Step::Give(name(from), name(to))
}

fn tell(text: &str) -> Step {
    Step::Tell(name("d"), text.into())
}

fn send(from: &str, to: &str, text: &str) -> Step {
    Step::Send(name(from), to.into(), text.into())
}

/// Each has a room at [`OLD`].
fn worlds() -> [Sandbox<World>; 2] {
    let worlds = [Sandbox::<World>::new(), Sandbox::together()];
    worlds.iter().for_each(|world| world.root().run(vec![create("a")]));
    worlds
}

fn diaries<const N: usize>(world: &Sandbox<World>, rooms: [&str; N]) -> Json {
    rooms.iter().map(|room| world.call(room, "read", json!({})).unwrap_or_default()).collect()
}

#[test]
fn a_retirement_deletes_only_the_context_that_asked_and_only_under_the_same_owner() {
    let cases = [
        (vec![], json!([null, null])),
        (vec![delete("a"), create("a")], json!([[], null])),
        (vec![give("a", "b"), create("a")], json!([[], []])),
        (vec![give("a", "b"), give("b", "a")], json!([[], null])),
    ];
    for (steps, left) in cases {
        for world in worlds() {
            world.root().run([vec![Step::Retire(name("a"))], steps.clone()].concat());
            assert_eq!((diaries(&world, [OLD, NEW]), world.dead_letters()), (left.clone(), vec![]), "{steps:?}");
        }
    }
}

#[test]
fn contexts_that_one_event_creates_at_one_path_are_told_apart() {
    for world in worlds() {
        world.root().run(vec![create("b"), Step::Retire(name("b")), delete("b"), create("b")]);
        assert_eq!(diaries(&world, [NEW]), json!([[]]));
        world.root().run(vec![delete("a"), delete("b")]);
        let life = |to| [create("a"), send("a", "/room:z", to), give("a", to)];
        world.root().run([life("b"), life("c")].concat());
        assert_eq!(diaries(&world, [NEW, OTHER]), json!([["b came back"], ["c came back"]]));
    }
}

#[test]
fn a_rejection_goes_after_its_sender_past_a_namesake() {
    for more in [vec![], vec![give("a", "c")], vec![delete("a")]] {
        for world in worlds() {
            world.root().run([vec![send("a", "/room:z", "gold"), give("a", "b"), create("a")], more.clone()].concat());
            assert_eq!(diaries(&world, [NEW]), json!([["gold came back"]]), "{more:?}");
        }
    }
}

#[test]
fn the_rejection_of_a_deleted_sender_is_kept_though_it_has_a_namesake() {
    for world in worlds() {
        world.root().run(vec![send("a", "/room:z", "gold"), delete("a"), create("a")]);
        assert_eq!((diaries(&world, [OLD]), world.dead_letters().len()), (json!([[]]), 1));
    }
}

#[test]
fn a_follow_up_is_for_the_context_that_had_the_address_at_that_point_of_its_event() {
    for world in worlds() {
        let turn = |text, to| vec![tell(text), give("a", to), tell(text), create("a")];
        world.root().run([turn("first", "b"), turn("second", "c"), vec![tell("third")]].concat());
        assert_eq!(diaries(&world, [NEW, OTHER, OLD]), json!([["first", "first"], ["second", "second"], ["third"]]));
    }
}

#[test]
fn a_follow_up_under_way_goes_after_its_receiver_or_is_rejected() {
    for (departure, heard, kept) in [(give("a", "b"), json!(["gift"]), 0), (delete("a"), Json::Null, 1)] {
        for world in worlds() {
            world.root().run_later(vec![tell("gift")], vec![departure.clone(), create("a")]);
            world.root().run(vec![tell("welcome")]);
            assert_eq!((diaries(&world, [OLD, NEW]), world.dead_letters().len()), (json!([["welcome"], heard]), kept));
        }
    }
}

#[test]
fn a_follow_up_that_is_sent_after_a_deletion_reaches_the_next_context_there() {
    for world in worlds() {
        world.root().run(vec![delete("a")]);
        world.root().run(vec![tell("early"), create("a")]);
        assert_eq!(diaries(&world, [OLD]), json!([["early"]]));
        world.root().run(vec![delete("a")]);
        world.root().run_later(vec![tell("earlier")], vec![create("a")]);
        assert_eq!(diaries(&world, [OLD]), json!([["earlier"]]));
        world.root().run(vec![tell("too early"), delete("a"), tell("between"), create("a")]);
        assert_eq!((diaries(&world, [OLD]), world.dead_letters().len()), (json!([["between"]]), 1));
    }
}

#[test]
fn follow_ups_keep_their_order_when_their_sender_changes_owner() {
    for world in worlds() {
        world.root().run(vec![give("a", "c"), create("d")]);
        let hops = [("c", "b"), ("b", "a"), ("a", "c"), ("c", "a"), ("a", "b")].into_iter().enumerate();
        let steps = hops.flat_map(|(number, (from, to))| [send(from, "/room:d", &number.to_string()), give(from, to)]);
        world.root().run(steps.chain([give("b", "c"), give("c", "a"), send("a", "/room:d", "5")]).collect());
        assert_eq!(diaries(&world, ["/room:d"]), json!([["0", "1", "2", "3", "4", "5"]]));
        assert!(world.dead_letters().is_empty());
    }
}

#[test]
fn rejections_keep_their_order_when_their_sender_changes_owner() {
    for way in [&["a", "b", "d", "c"][..], &["a", "b", "a"], &["a", "b", "a", "c"]] {
        for world in worlds() {
            let (last, mut steps) = (way[way.len() - 1], vec![send("a", "/room:z", "1"), send("a", "/room:z", "2")]);
            steps.extend(way.windows(2).map(|hop| give(hop[0], hop[1])).chain([send(last, "/room:z", "3")]));
            world.root().run(steps);
            let heard = diaries(&world, [&format!("/room:{last}/room:x")]);
            assert_eq!(heard, json!([["1 came back", "2 came back", "3 came back"]]), "{way:?}");
        }
    }
}

#[test]
fn a_rejection_follows_a_sender_that_was_its_own_receiver() {
    for world in worlds() {
        world.root().run(vec![Step::Close(name("a"), true), send("a", OLD, "gold"), give("a", "b"), give("b", "c")]);
        assert_eq!((diaries(&world, [OTHER]), world.dead_letters()), (json!([["gold came back"]]), vec![]));
    }
}

/// No time passes here, so a follow-up that needs a timeout never arrives.
#[test]
fn a_restless_senders_follow_ups_wait_for_no_timeout() {
    for world in worlds() {
        world.root().run(vec![give("a", "c"), create("d")]);
        let mut steps = vec![send("c", "/room:d", "first"), give("c", "a")];
        steps.extend((0..3).flat_map(|_| [give("a", "b"), give("b", "a")]));
        steps.push(send("a", "/room:d", "second"));
        world.root().run(steps);
        assert_eq!(diaries(&world, ["/room:d"]), json!([["first", "second"]]));
    }
}

#[test]
fn a_visit_goes_on_and_can_be_left_past_a_namesake() {
    for more in [vec![], vec![give("a", "c")], vec![delete("a")]] {
        for world in worlds() {
            let visit = world.attend_as("ada", OLD, json!({})).unwrap();
            world.root().run([vec![give("a", "b"), create("a")], more.clone()].concat());
            assert_eq!(visit.ended(), None, "{more:?}");
            let ticket = json!({"visit": visit.id});
            visit.leave();
            assert_eq!(world.call_as("ada", NEW, "loom.visit", ticket), Ok(json!({"ended": "lapsed"})));
        }
    }
}

#[test]
fn a_visitor_hears_that_its_context_was_deleted_though_it_has_a_namesake() {
    for world in worlds() {
        let visit = world.attend_as("ada", OLD, json!({})).unwrap();
        world.root().run(vec![give("a", "b"), create("a"), delete("a"), give("b", "a"), delete("a"), create("a")]);
        assert_eq!(visit.ended().as_deref(), Some("no_such_context"));
    }
}

#[test]
fn a_rejection_does_not_tell_of_a_change_of_owner_that_it_undoes() {
    for world in worlds() {
        let declined = world.call("/room:a", "swallow", json!({})).unwrap_err();
        assert_eq!((declined.code.as_str(), declined.moved_to), ("handler_failed", None));
    }
}

fn call(world: &mut Standalone, to: &str, event: &str, args: &Json) -> Json {
    let args = Payload::from_value(Encoding::Json, args).unwrap();
    match world.call(&Caller::new("test", Role::Server), &to.parse().unwrap(), event, args) {
        Outcome::Ok(_, result) => result.to_json().unwrap(),
        other => panic!("{other:?}"),
    }
}

fn is_retried(world: &mut Standalone, to: Option<Path>, to_occupant: bool) -> bool {
    let [letter] = &world.dead_letters()[..] else { panic!("there is not one dead letter") };
    let remedy = Remedy::Retry { to, to_occupant, even_if_applied: false, even_if_undone: false, drop_retired: false };
    matches!(world.remedy(&letter.id, remedy), Outcome::Ok(..))
}

fn retry(world: &mut Standalone, to: Option<Path>) {
    assert!(is_retried(world, to, false));
}

#[test]
fn a_retried_dead_letter_or_timer_reaches_a_namesake_only_if_it_is_sent_there() {
    for (work, text) in [(tell("gift"), "gift"), (Step::Ring(name("a")), "bell")] {
        for (layout, is_deleted) in
            [Layout::Together, Layout::Apart].into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            let world = &mut Standalone::with_layout(loom::application::<World>(), START_MS, layout);
            let run = |world: &mut Standalone, steps: &[Step]| call(world, "/", "run", &json!({"steps": steps}));
            run(world, &[create("a"), Step::Close(name("a"), true), work.clone()]);
            let departure = if is_deleted { delete("a") } else { give("a", "b") };
            run(world, &[Step::Close(name("a"), false), departure, create("a")]);
            retry(world, None);
            assert_eq!(call(world, OLD, "read", &json!({})), json!([]));
            if is_deleted {
                assert!(is_retried(world, None, true), "the flag is only for letters that don't know their receivers");
                retry(world, OLD.parse().ok());
            }
            assert_eq!(call(world, if is_deleted { OLD } else { NEW }, "read", &json!({})), json!([text]));
        }
    }
}

#[test]
fn a_retried_dead_letter_reaches_no_namesake_at_an_address_that_has_forgotten_its_receiver() {
    for (layout, had_receiver) in [Layout::Together, Layout::Apart].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let world = &mut Standalone::with_layout(loom::application::<World>(), START_MS, layout);
        let run = |world: &mut Standalone, steps: &[Step]| call(world, "/", "run", &json!({"steps": steps}));
        run(world, &[create("a")]);
        if !had_receiver {
            run(world, &[delete("a")]);
            world.advance(Duration::from_secs(1));
        }
        run(world, &[tell("gift"), delete("a")][..1 + usize::from(had_receiver)]);
        (0..3600).for_each(|_| world.advance(Duration::from_secs(1)));
        run(world, &[create("a")]);
        let is_bound = !world.dead_letters()[0].is_receiver_unknown;
        assert_eq!(is_retried(world, None, false), is_bound);
        assert_eq!((call(world, OLD, "read", &json!({})), world.dead_letters().len()), (json!([]), 1));
        assert!(is_retried(world, OLD.parse().ok().filter(|_| is_bound), true));
        assert_eq!((call(world, OLD, "read", &json!({})), world.dead_letters().len()), (json!(["gift"]), 0));
    }
}

#[test]
fn all_goes_after_a_context_that_is_attached_elsewhere_than_detach_was_told() {
    for world in worlds() {
        let visit = world.attend_as("ada", OLD, json!({})).unwrap();
        let divert = |from, to| Step::Divert(name(from), name(to));
        world.root().run(vec![tell("gift"), divert("a", "a"), divert("a", "b"), divert("b", "c")]);
        assert_eq!((diaries(&world, [OTHER]), visit.ended()), (json!([["gift"]]), None));
        assert_eq!(world.call(OLD, "read", json!({})).unwrap_err().moved_to, NEW.parse().ok());
    }
}

#[test]
fn a_call_that_follows_a_context_reaches_no_namesake_that_owns_its_home() {
    for layout in [Layout::Together, Layout::Apart] {
        let world = &mut Standalone::with_layout(loom::application::<World>(), START_MS, layout);
        let call_into = |world: &mut Standalone, target: &Path| {
            let args = Payload::from_value(Encoding::Json, &json!({"room": format!("{NEW}/room:y")})).unwrap();
            match world.call(&Caller::new("test", Role::Server), target, "call_into", args) {
                Outcome::Ok(..) => None,
                Outcome::Rejected(_, rejection) => Some(rejection),
                other => panic!("{other:?}"),
            }
        };
        call(world, "/", "run", &json!({"steps": [create("a"), give("a", "b")]}));
        call(world, NEW, "furnish", &json!({}));
        let target = following::next_target(&call_into(world, &OLD.parse().unwrap()).unwrap()).unwrap();
        assert_eq!(call_into(world, &target), None);

        call(world, "/", "run", &json!({"steps": [give("b", "c"), create("b")]}));
        call(world, NEW, "furnish", &json!({}));
        assert_eq!(call_into(world, &target).and_then(|rejection| rejection.moved_to), OTHER.parse().ok());
    }
}

#[test]
fn a_visit_of_an_earlier_release_follows_its_context_through_the_address_of_a_namesake() {
    // Those tickets are shorter, and name no context.
    let ticket = &visit::new_ticket(0, 0, 0, &Caller::new("ada", Role::Player), Duration::ZERO)[..50];
    for world in worlds() {
        let ask = |at| world.call_as("ada", at, visit::STATE, json!({"visit": ticket})).map_err(|it| it.moved_to);
        world.root().run(vec![Step::Host(name("a"), ticket.into()), create("b"), delete("b")]);
        world.root().run(vec![give("a", "b"), give("b", "c"), create("a")]);
        assert_eq!([ask(OLD), ask(NEW)], [Err(NEW.parse().ok()), Err(OTHER.parse().ok())]);
        assert_eq!(ask(OTHER), Ok(json!({"ended": null})));

        world.root().run(vec![give("c", "b"), delete("b")]);
        assert_eq!(ask(NEW), Ok(json!({"ended": "lapsed"})), "it is not sent round in a circle");
    }
}
