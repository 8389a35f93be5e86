//! Calls to the outside, with the test playing the other side.

use std::task::{Context, Waker};
use std::time::Duration;

use loom::prelude::*;
use loom::testing::{Sandbox, Value as Json, json};

use crate::name;

const SECOND: Duration = Duration::from_secs(1);
const ADA: &str = "/town:a/player:ada";

#[loom::refusal]
enum Refusal {
    TooMuch,
}

#[loom::task(backoff = "10s", deadline = "10min")]
async fn charge(task: &Task, cents: String) -> Result<u32, Retry> {
    assert_eq!(task.context().as_str(), ADA);
    Ok(cents.parse()?)
}

#[loom::context]
struct World {
    towns: Children<Town>,
}

#[loom::context(owner = World)]
struct Town {
    players: Children<Player>,
}

#[loom::context(owner = Town)]
struct Player {
    gems: Counter,
}

#[loom::events]
impl World {
    #[event]
    fn join(&self) {
        self.towns.get_or_create(&name("a")).join();
    }

    #[event]
    fn travel(&self) {
        let parcel = self.towns.get("a").unwrap().depart("/town:b".parse().unwrap());
        self.towns.get_or_create(&name("b")).admit(parcel);
    }

    #[event]
    fn wander(&self, from: Name, to: Name) {
        let parcel = self.towns.get(&from).unwrap().depart(format!("/town:{to}").parse().unwrap());
        self.towns.get_or_create(&to).admit(parcel);
    }

    #[event]
    fn raze(&self) {
        self.towns.delete(&name("a"));
    }
}

#[loom::events]
impl Town {
    #[internal]
    fn join(&self) {
        self.players.create(&name("ada"));
    }

    #[internal]
    fn depart(&self, to: Address<Town>) -> Parcel<Player> {
        self.players.detach(&name("ada"), &to).unwrap()
    }

    #[internal]
    fn admit(&self, parcel: Parcel<Player>) {
        assert!(self.players.attach(parcel).is_ok());
    }
}

#[loom::events]
impl Player {
    #[event]
    fn buy(&self, cx: &Cx<Self>, cents: String) -> Result<String, Refusal> {
        let key = cx.start::<charge>(cents.clone());
        if cents == "all" { Err(Refusal::TooMuch) } else { Ok(key) }
    }

    #[event(allow = true)]
    fn haggle(&self, cx: &Cx<Self>, count: usize) {
        (0..count).for_each(|_| drop(cx.start::<charge>(String::new())));
    }

    #[event]
    fn splurge(&self, cx: &Cx<Self>, count: usize, bytes: usize) {
        for _ in 0..count {
            cx.start::<charge>("1".repeat(bytes));
        }
    }

    #[on_finished(charge)]
    fn credit(&self, gems: u32) -> Result<(), Refusal> {
        self.gems.add(gems.into());
        if self.gems.get() > 100 { Err(Refusal::TooMuch) } else { Ok(()) }
    }

    #[event]
    fn spend(&self, gems: i64) {
        self.gems.add(-gems);
    }
}

/// A build that knows nothing of `charge`.
#[expect(dead_code, reason = "it only holds state")]
mod old {
    use loom::prelude::*;

    #[loom::context]
    pub(super) struct World {
        towns: Children<Town>,
    }

    #[loom::context(owner = World)]
    struct Town {
        players: Children<Player>,
    }

    #[loom::context(owner = Town)]
    struct Player {
        gems: Counter,
    }

    #[loom::events]
    impl World {}

    #[loom::events]
    impl Town {}

    #[loom::events]
    impl Player {}
}

/// A build whose `charge` takes another input.
#[expect(dead_code, reason = "it only holds state")]
mod retyped {
    use loom::prelude::*;

    #[loom::task(backoff = "1h", deadline = "10min")]
    async fn charge(_task: &Task, cents: u32) -> Result<u32, Retry> {
        Ok(cents)
    }

    #[loom::context]
    pub(super) struct World {
        towns: Children<Town>,
    }

    #[loom::context(owner = World)]
    struct Town {
        players: Children<Player>,
    }

    #[loom::context(owner = Town)]
    struct Player {
        gems: Counter,
    }

    #[loom::events]
    impl World {}

    #[loom::events]
    impl Town {}

    #[loom::events]
    impl Player {
        #[on_finished(charge)]
        fn credit(&self, _gems: u32) {}
    }
}

/// Both layouts, each with Ada in it.
fn worlds() -> [Sandbox<World>; 2] {
    let worlds = [Sandbox::<World>::new(), Sandbox::together()];
    for world in &worlds {
        world.root().join();
    }
    worlds
}

fn buy(world: &Sandbox<World>, cents: &str) -> String {
    world.at::<Player>(ADA).buy(cents.into()).unwrap()
}

fn the_parked(world: &Sandbox<World>) -> Json {
    let [task] = world.parked_tasks().try_into().unwrap();
    task
}

#[test]
fn a_task_starts_only_on_commit_and_its_result_counts_once() {
    let keys = worlds().map(|world| {
        world.call(ADA, "buy", json!({"cents": "all"})).unwrap_err();
        let key = buy(&world, "7");
        let tasks = world.tasks::<charge>();
        assert_eq!((tasks.len(), tasks[0].input.as_str(), &tasks[0].key), (1, "7", &key));
        tasks[0].finish(7);
        tasks[0].finish(7);
        assert_eq!(world.inspect(ADA)["gems"], 7);
        assert!(world.tasks::<charge>().is_empty() && buy(&world, "7") != key);
        key
    });
    assert_eq!(keys[0], keys[1]);
}

#[test]
fn no_client_can_send_a_result() {
    let [world, _] = worlds();
    for event in ["credit", "charge.finished"] {
        assert_eq!(world.call(ADA, event, json!({"gems": 5})).unwrap_err().code, "unknown_event");
    }
}

#[test]
fn the_test_can_run_the_function_itself() {
    let [world, _] = worlds();
    buy(&world, "7");
    buy(&world, "seven");
    assert!(std::pin::pin!(world.run_tasks()).poll(&mut Context::from_waker(Waker::noop())).is_ready());
    assert_eq!(world.inspect(ADA)["gems"], 7);
    world.advance(10 * SECOND);
    assert_eq!(world.tasks::<charge>()[0].input, "seven");
}

#[test]
fn pauses_grow_until_the_deadline_parks_it_and_an_operator_gives_it_a_new_one() {
    let schedules = worlds().map(|world| {
        let (key, mut tried_at) = (buy(&world, "7"), Vec::new());
        for second in 0..600 {
            for task in world.tasks::<charge>() {
                tried_at.push(second);
                task.fail(Retry::because("no line"));
            }
            world.advance(SECOND);
        }
        for (failures, pair) in tried_at.windows(2).enumerate() {
            assert!((5 << failures..=10 << failures).contains(&(pair[1] - pair[0])), "{tried_at:?}");
        }
        let parked = the_parked(&world);
        assert!(tried_at.len() >= 6 && parked["why"].as_str().unwrap().contains("no line"), "{parked}");

        assert!(world.retry_task(&parked) && !world.retry_task(&parked) && !world.discard_task(&parked));
        world.tasks::<charge>()[0].fail(Retry::after(100 * SECOND, "slow down"));
        world.advance(99 * SECOND);
        assert!(world.tasks::<charge>().is_empty());
        world.advance(SECOND);
        assert_eq!(world.tasks::<charge>()[0].key, key);
        tried_at
    });
    assert_eq!(schedules[0], schedules[1]);
}

#[test]
fn a_task_follows_a_change_of_owner_whether_it_is_running_or_parked() {
    for world in worlds() {
        buy(&world, "1");
        world.tasks::<charge>()[0].fail(Retry::by_operator("bad credentials"));
        let key = buy(&world, "2");
        let before = world.tasks::<charge>();
        world.root().travel();
        world.root().join();
        assert_eq!(world.tasks::<charge>()[0].key, key);
        before[0].finish(2);
        assert!(world.tasks::<charge>().is_empty());
        assert!(world.retry_task(&the_parked(&world)));
        for task in world.tasks::<charge>() {
            task.finish(task.input.parse().unwrap());
        }
        assert_eq!([&world.inspect(ADA)["gems"], &world.inspect("/town:b/player:ada")["gems"]], [0, 3]);
    }
}

#[test]
fn a_result_goes_after_a_context_that_has_changed_owner_since_its_try_began() {
    for way in [&["a", "b"][..], &["a", "b", "a"], &["a", "b", "c", "b", "a", "d"]] {
        for world in worlds() {
            buy(&world, "7");
            let first = world.tasks::<charge>();
            for hop in way.windows(2) {
                world.root().wander(name(hop[0]), name(hop[1]));
            }
            let latest = world.tasks::<charge>();
            first[0].finish(7);
            latest[0].finish(8);
            assert_eq!(world.inspect(&format!("/town:{}/player:ada", way[way.len() - 1]))["gems"], 7, "{way:?}");
            assert!(world.tasks::<charge>().is_empty());
        }
    }
}

#[test]
fn a_result_is_never_given_to_a_namesake_and_its_own_context_gets_one() {
    for has_namesake_left in [false, true] {
        for world in worlds() {
            buy(&world, "7");
            let first = world.tasks::<charge>();
            world.root().wander(name("a"), name("b"));
            let second = world.tasks::<charge>();
            world.root().join();
            buy(&world, "9");
            if has_namesake_left {
                world.root().wander(name("a"), name("c"));
            }
            for task in [&first[0], &second[0], &first[0]] {
                task.finish(7);
            }
            let namesake = if has_namesake_left { "/town:c/player:ada" } else { ADA };
            assert_eq!(["/town:b/player:ada", namesake].map(|player| world.inspect(player)["gems"].clone()), [7, 0]);
            assert_eq!(Vec::from_iter(world.tasks::<charge>().iter().map(|task| task.input.clone())), ["9"]);
        }
    }
}

#[test]
fn a_result_passes_a_namesake_who_lives_where_its_try_began() {
    for world in worlds() {
        buy(&world, "7");
        let first = world.tasks::<charge>();
        world.root().wander(name("a"), name("b"));
        world.root().join();
        first[0].finish(7);
        assert_eq!(["/town:b/player:ada", ADA].map(|player| world.inspect(player)["gems"].clone()), [7, 0]);
    }
}

#[test]
fn a_player_whose_tasks_are_parked_at_a_shared_context_stops_only_his_own() {
    let [_, world] = worlds();
    let haggle = |player, count: usize| world.call_as(player, ADA, "haggle", json!({ "count": count }));
    for _ in 0..10 {
        let _may_be_refused = haggle("mallory", 10_000);
    }
    world.jump(3600 * SECOND);
    let outcome = haggle("bob", 1);
    assert!(outcome.is_ok(), "{outcome:?}");
}

#[test]
fn a_players_share_of_tasks_goes_with_their_context_and_comes_back_as_they_end() {
    let [_, world] = worlds();
    let haggle = |player, at: &str, count: usize| world.call_as(player, at, "haggle", json!({ "count": count }));
    haggle("mallory", ADA, 10).unwrap();
    world.tasks::<charge>()[..5].iter().for_each(|task| task.finish(0));
    haggle("mallory", ADA, 6244).unwrap();
    haggle("bob", ADA, 43_000).unwrap();
    haggle("carol", ADA, 5000).unwrap();
    world.root().travel();
    // Over 54,166 tasks leave each player 6,250.
    let at = "/town:b/player:ada";
    haggle("mallory", at, 1).unwrap();
    assert!(haggle("mallory", at, 1).unwrap_err().message.ends_with(" TASKS"));
    haggle("dave", at, 1).unwrap();
}

#[test]
fn a_result_that_is_rejected_is_parked_and_not_fetched_again() {
    for world in worlds() {
        buy(&world, "150");
        world.tasks::<charge>()[0].finish(150);
        let parked = the_parked(&world);
        assert!(parked["result"] == 150 && parked["why"].as_str().unwrap().contains("too_much"), "{parked}");
        world.at::<Player>(ADA).spend(100);
        assert!(world.retry_task(&parked));
        assert!(world.inspect(ADA)["gems"] == 50 && world.parked_tasks().is_empty());
    }
}

#[test]
fn a_deleted_context_leaves_its_tasks_parked_at_its_address() {
    for world in worlds() {
        buy(&world, "7");
        buy(&world, "8");
        world.root().raze();
        let [first, second] = world.parked_tasks().try_into().unwrap();
        assert!(first["orphaned"] == true && !world.retry_task(&first) && world.discard_task(&second));
        world.root().join();
        assert!(world.tasks::<charge>().is_empty() && world.retry_task(&first));
        world.tasks::<charge>()[0].finish(7);
        assert!(world.inspect(ADA)["gems"] == 7 && world.parked_tasks().is_empty());
    }
}

#[test]
fn an_id_from_before_a_deletion_gives_the_task_to_no_namesake() {
    for world in worlds() {
        buy(&world, "7");
        world.tasks::<charge>()[0].fail(Retry::by_operator("bad credentials"));
        let listed = the_parked(&world);
        world.root().raze();
        world.root().join();
        assert!(!world.retry_task(&listed) && the_parked(&world)["orphaned"] == true);
    }
}

#[test]
fn a_task_waits_out_a_build_that_lacks_it() {
    for world in worlds() {
        let key = buy(&world, "7");
        world.tasks::<charge>()[0].fail(Retry::because("no line"));
        let world = world.upgrade::<old::World>();
        world.advance(60 * SECOND);
        let world = world.upgrade::<World>();
        world.advance(60 * SECOND);
        assert_eq!(world.tasks::<charge>()[0].key, key);
    }
}

#[test]
fn passing_a_limit_rejects_the_event_and_names_it() {
    let [_, world] = worlds();
    let splurge = |count: usize, bytes: usize| world.call(ADA, "splurge", json!({"count": count, "bytes": bytes}));
    assert!(splurge(100_001, 0).unwrap_err().message.ends_with(" TASKS"));
    assert!(splurge(1, 1 << 20).unwrap_err().message.ends_with(" TASK_BYTES"));
    splurge(17, 1_000_000).unwrap();
    world.root().raze();
    world.root().join();
    assert!(splurge(1, 0).unwrap_err().message.ends_with(" ORPHANED_TASK_BYTES"));
    assert!(world.discard_task(&world.parked_tasks()[0]) && splurge(1, 0).is_ok());
}

#[test]
fn tasks_of_one_millisecond_are_tried_in_the_order_of_their_starts_wherever_they_go() {
    for world in worlds() {
        let inputs = Vec::from_iter((0..20).map(|cents| cents.to_string()));
        inputs.iter().for_each(|cents| drop(buy(&world, cents)));
        world.root().travel();
        assert_eq!(Vec::from_iter(world.tasks::<charge>().into_iter().map(|task| task.input)), inputs);
    }
}

#[test]
fn the_pause_that_a_try_asks_for_outlasts_changes_of_owner() {
    for world in worlds() {
        buy(&world, "7");
        world.tasks::<charge>()[0].fail(Retry::after(100 * SECOND, "slow down"));
        for (from, to) in [("a", "b"), ("b", "c"), ("c", "a")] {
            world.root().wander(name(from), name(to));
            world.advance(33 * SECOND);
            assert!(world.tasks::<charge>().is_empty());
        }
        world.advance(2 * SECOND);
        assert_eq!(world.tasks::<charge>().len(), 1);
    }
}

#[test]
fn a_build_that_cannot_read_a_tasks_input_leaves_it_to_one_that_can() {
    let [world, _] = worlds();
    buy(&world, "7");
    world.tasks::<charge>()[0].fail(Retry::because("no line"));
    let world = world.force_upgrade::<retyped::World>();
    world.advance(10 * SECOND);
    assert!(std::pin::pin!(world.run_tasks()).poll(&mut Context::from_waker(Waker::noop())).is_ready());
    let world = world.force_upgrade::<World>();
    world.advance(SECOND);
    assert_eq!((world.tasks::<charge>().len(), world.parked_tasks()), (1, vec![]));
}
