//! Input that is too large or too odd for the simulator's workloads to make.

use loom_pages::{Cells, Write};
use loom_protocol::{CallError, Role};

use super::*;
use crate::state::layout::{self, EXISTS};
use crate::{Failure, Placement, Scope, Undelivered, limits};

/// `reply` gives a result of the length that it is told. `attach` plants its arguments as a parcel.
struct Obliging;

impl Application for Obliging {
    fn admit(&self, _: &Caller, _: &Path, _: &str, _: &Payload) -> Result<Option<Path>, CallError> {
        Ok(None)
    }

    fn may_subscribe(&self, _: &Caller, _: &Path) -> bool {
        true
    }

    fn invoke(&self, scope: Scope, method: &str, args: &Payload) -> Result<Vec<u8>, Failure> {
        scope.begin(false);
        Ok(match method {
            "attach" => vec![scope.attach_child("kind", "name", &layout::decode(&args.bytes).unwrap()).into()],
            _ => vec![0; layout::decode(&args.bytes).unwrap()],
        })
    }

    fn report(&self, _: Scope, _: &Undelivered) -> Result<(), Failure> {
        Ok(())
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
}

fn world() -> Standalone {
    Standalone::new(Arc::new(Obliging), 1_000_000)
}

fn player() -> Caller {
    Caller { subject: "someone".into(), role: Role::Player }
}

fn args(value: &impl serde::Serialize) -> Payload {
    Payload { encoding: Encoding::Binary, bytes: layout::encode(value).into_vec() }
}

#[test]
fn a_path_that_would_not_fit_the_map_is_not_moved() {
    let path = "/a:b".repeat(Cells::MAX_KEY).parse().unwrap();
    assert!(world().engine.start_move(path, ShardId(0x200), "hot".into(), Vec::new()).is_err());
}

#[test]
fn a_burst_of_large_results_is_spread_over_entries_in_order() {
    let (mut world, calls) = (world(), 64);
    world.settle();
    for seq in 1..=calls {
        let (at, to, args) = (world.now.unix_ms, Path::root(), args(&(1_usize << 20)));
        let call = Call { client: "burst".into(), seq, at, ack: seq - 1, to, event: "reply".into(), args };
        let after = (seq > 1).then(|| crate::Predecessor { seq: seq - 1, home: None });
        let request = Request { ticket: seq, purpose: Purpose::Event, caller: player(), call, home: None, after };
        world.engine.handle(world.now, GATEWAY, Message::Request(Box::new(request)));
    }
    world.engine.work(world.now, true);
    assert!(world.engine.unsealed().unwrap() < 32 << 20);
    let answered = world.settle().into_iter().map(|message| match message {
        Message::Response(ticket, Response::Done(Outcome::Ok(..))) => ticket,
        _ => 0,
    });
    assert!(answered.eq(1..=calls));
}

#[test]
fn a_result_that_would_not_fit_an_entry_is_rejected() {
    let outcome = world().call(&player(), &Path::root(), "reply", args(&(limits::EVENT_BYTES + 1)));
    assert!(matches!(outcome, Outcome::Rejected(_, why) if why.message.contains("EVENT_BYTES")));
}

#[test]
fn a_forged_parcel_is_rejected() {
    for key in [&[0; Cells::MAX_KEY + 1][..], layout::OUTPUTS] {
        let mut cells = Vec::new();
        [EXISTS, key].iter().for_each(|key| Write::Put(key, &[]).encode(&mut cells));
        let outcome = world().call(&player(), &Path::root(), "attach", args(&(cells, Vec::<()>::new())));
        assert!(matches!(outcome, Outcome::Rejected(..)));
    }
}

#[test]
fn the_sweep_keeps_up_with_addresses_where_no_context_lives() {
    let (mut world, a_second) = (world(), 2000);
    world.engine.settings.retry_window = Duration::from_secs(2);
    for number in 0..20 * a_second {
        world.call(&player(), &format!("/gone:{number:05}").parse().unwrap(), "reply", args(&0));
        world.advance(Duration::from_millis(number % 2));
    }
    let pages = world.pages.0.borrow();
    let left = pages.values().filter(|page| !loom_pages::fold(&[page]).unwrap().is_empty()).count() as u64;
    assert!(left < 8 * a_second, "{left} pages are left");
}
