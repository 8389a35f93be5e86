//! One shard that runs a test's own handler, and a test that plays its gateways and the other shards.

use super::*;
use crate::{KindView, TaskSpec, ViewField, ViewShape, Views};

pub(super) const COORDINATOR: ShardId = ShardId(0x200);
/// The one kind of task that gets tries. All others wait for a build that has them.
pub(super) const TRIED_TASK: &str = "tried";

/// Has one handler, which is given a method and a number. The root's view shows its children of the kind `kind`.
struct Handler(fn(&Scope, &str, u64));

impl Application for Handler {
    fn admit(&self, _: &Caller, _: &Path, _: &str, _: &Payload) -> Result<Option<Path>, CallError> {
        Ok(None)
    }

    fn may_subscribe(&self, _: &Caller, _: &Path) -> Result<bool, CallError> {
        Ok(true)
    }

    fn invoke(&self, scope: Scope, method: &str, args: &Payload) -> Result<Vec<u8>, Failure> {
        scope.begin(false);
        self.0(&scope, method, layout::decode(&args.bytes).unwrap());
        Ok(Vec::new())
    }

    fn report(&self, _: Scope, _: &Undelivered) -> Result<(), Failure> {
        Ok(())
    }

    fn task(&self, name: &str) -> Option<TaskSpec> {
        let (timeout, backoff, deadline) = (Duration::from_secs(60), Duration::from_secs(1), Duration::from_secs(3600));
        let run = |_, _| unreachable!("the test ends each try");
        let recode = |_: &[u8]| None;
        let spec = TaskSpec { name: TRIED_TASK, concurrency: 100, timeout, backoff, deadline, run, recode };
        (name == TRIED_TASK).then_some(spec)
    }

    fn placement(&self, _: &str) -> Placement {
        Placement::Free
    }

    fn schema(&self) -> String {
        String::new()
    }

    fn inspect(&self, _: Scope) -> String {
        String::new()
    }

    fn views(&self) -> Arc<Views> {
        let field = ViewField {
            name: "children",
            audience: loom_protocol::schema::Audience::Everybody,
            shape: ViewShape::Children("kind", None),
        };
        let mut views = Views::default();
        views.add("", KindView { version: 1, fields: vec![field], ..KindView::default() });
        Arc::new(views)
    }
}

pub(super) fn world_of(handler: fn(&Scope, &str, u64)) -> Standalone {
    world_in(Layout::Together, handler)
}

pub(super) fn world_in(layout: Layout, handler: fn(&Scope, &str, u64)) -> Standalone {
    let mut world = Standalone::with_layout(Arc::new(Handler(handler)), 1_000_000, layout);
    settle(&mut world);
    world
}

/// Runs an event at the root, which must succeed.
#[track_caller]
pub(super) fn commit(world: &mut Standalone, method: &str, number: u64) {
    let outcome = world.call(&player(), &Path::root(), method, args(&number));
    assert!(matches!(outcome, Outcome::Ok(..)), "{outcome:?}");
}

pub(super) fn hand(world: &mut Standalone, message: Incoming) {
    world.shards[0].engine.handle(world.now, message);
}

/// Hands the engine a call to the root, from a client of its own.
pub(super) fn send(world: &mut Standalone, method: &str, number: u64) {
    let (client, at) = (format!("{method}{number}").into(), world.now.unix_ms);
    let call = Call { client, seq: 1, at, ack: 0, to: Path::root(), event: method.into(), args: args(&number) };
    send_call(world, number, call);
}

pub(super) fn send_call(world: &mut Standalone, number: u64, call: Call) {
    let at = call.at;
    let request = Request {
        id: RequestId(number),
        purpose: Purpose::Event,
        caller: player(),
        call,
        home: None,
        after: None,
        arrived_ms: at,
        number: None,
    };
    hand(world, Incoming::Gateway(GATEWAY, FromGateway::Request(Rc::new(request))));
}

/// Runs a method for an event of another shard, and returns the answer.
pub(super) fn branch(
    world: &mut Standalone,
    (attempt, mode): (AttemptId, Mode),
    to: &Path,
    method: &str,
    number: u64,
) -> crate::Returned {
    let prepare = Prepare {
        call: CallRef { attempt, job: JobId(number), index: 0 },
        mode,
        priority: Stamp::default(),
        timeouts: 0,
        longest_step: Duration::ZERO,
        patience: None,
        writing: if mode == Mode::Locking { Writing::Allowed } else { Writing::Never },
        event: world.shards[0].engine.parts.core.new_facts(player(), None),
        to: to.clone(),
        method: method.into(),
        args: args(&number),
        earlier: Vec::new(),
        draws: Vec::new(),
        place: Default::default(),
        spent_before: None,
        wants_provisional: false,
    };
    hand(world, Incoming::Shard(Sender::behind(COORDINATOR), BetweenShards::Prepare(Box::new(prepare))));
    let returned = settle(world).into_iter().find_map(|message| match message {
        Outgoing::Shard(_, BetweenShards::Answer(answer)) => match answer.result {
            crate::PrepareResult::Returned(returned, _) => Some(returned),
            _ => None,
        },
        _ => None,
    });
    returned.expect("the branch is answered")
}

/// Sends an event of a backup or a restore, which must succeed.
#[track_caller]
pub(super) fn operate(world: &mut Standalone, to: &Path, event: &str, args: &impl serde::Serialize) -> Payload {
    let operator = Caller::new("admin", Role::Operator);
    match world.call(&operator, to, event, Payload::from_value(Encoding::Binary, args).unwrap()) {
        Outcome::Ok(_, result) => result,
        outcome => panic!("{event} gave {outcome:?}"),
    }
}

/// A timer that gives the handler this method and number, once.
pub(super) fn timer_of(method: &str, number: u64) -> Timer {
    let (method, args) = (method.into(), args(&number));
    Timer {
        due: 0,
        every: None,
        method,
        args,
        by_later_clock: None,
        never_skips: false,
        failed_periods: 0,
        most_told: None,
        replay: None,
    }
}
