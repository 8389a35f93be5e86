//! What a handler stores or hands on comes back the same, on one shard and across two.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use loom::Raw;
use loom::prelude::*;
use loom::testing::{Sandbox, json};

use crate::name;

#[loom::data]
#[serde(tag = "type")]
enum Prize {
    Gold { weight: f64, bonus: Option<Option<u8>> },
    Wrapped(Extras),
}

#[loom::data]
#[derive(Default)]
struct Extras {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    note: Option<Option<()>>,
}

/// Forms that JSON would change.
#[loom::data]
#[derive(Default)]
struct Cargo {
    prizes: Vec<Prize>,
    by_place: BTreeMap<(i8, Option<bool>), u128>,
    table: HashMap<i8, f32>,
    shared: Arc<[Option<()>]>,
    any: Raw,
}

fn sample() -> Cargo {
    let prizes = [Prize::Gold { weight: f64::NAN, bonus: Some(None) }, Prize::Wrapped(Extras { note: Some(None) })];
    Cargo {
        prizes: prizes.into(),
        by_place: [((-1, None), u128::MAX)].into(),
        table: [(-1, -0.0)].into(),
        shared: [Some(()), None].into(),
        any: Raw::encode(&(Some(()), f32::INFINITY, BTreeMap::from([(1, 2)]))).unwrap(),
    }
}

#[loom::task]
async fn appraise(_task: &Task, value: Cargo) -> Result<Cargo, Retry> {
    Ok(value)
}

#[loom::refusal]
enum Refusal {
    Unwanted { value: Box<Cargo> },
}

#[loom::context]
struct Depot {
    bays: Children<Bay>,
    value: Value<Cargo>,
    map: Map<Name, Cargo>,
    recent: Recent<Cargo, 2>,
    /// What `Debug` says of each value that has come back.
    seen: Outputs<String>,
}

#[loom::context(owner = Depot, placement = Apart)]
struct Bay {}

#[loom::events]
impl Depot {
    #[event]
    fn try_all_ways(&self, cx: &Cx<Self>) {
        let bay = self.bays.get_or_create(&name("a"));
        self.value.set(sample());
        self.map.insert(&name("a"), sample());
        self.recent.push(sample());
        let Err(Refusal::Unwanted { value: refused }) = bay.refuse(sample()) else { unreachable!() };
        let stored = [self.value.get(), self.map.entries().remove(0).1, self.recent.entries().remove(0).1];
        let passed = [bay.echo(sample()), bay.echo_first(&[sample()]), bay.echo_whole(sample()), *refused];
        stored.into_iter().chain(passed).for_each(|value| self.receive(value));
        cx.send(&cx.address()).receive(sample());
        cx.timer("later").after(Duration::from_secs(1)).receive(sample());
        cx.start::<appraise>(sample());
    }

    #[event]
    fn pass_no_object(&self) -> bool {
        self.bays.get_or_create(&name("a")).is_some(None)
    }

    #[internal]
    fn receive(&self, value: Cargo) {
        self.seen.emit(format!("{value:?}"));
    }

    #[on_finished(appraise)]
    fn appraised(&self, input: Cargo, result: Cargo) {
        self.receive(input);
        self.receive(result);
    }
}

#[loom::events]
impl Bay {
    #[internal]
    fn echo(&self, value: Cargo) -> Cargo {
        value
    }

    #[internal]
    fn echo_first(&self, values: &[Cargo]) -> Cargo {
        values[0].clone()
    }

    #[internal]
    fn echo_whole(&self, #[args] value: Cargo) -> Cargo {
        value
    }

    #[internal]
    fn refuse(&self, value: Cargo) -> Result<(), Refusal> {
        Err(Refusal::Unwanted { value: Box::new(value) })
    }

    #[internal]
    fn is_some(&self, #[args] extras: Option<Extras>) -> bool {
        extras.is_some()
    }
}

#[test]
fn a_value_comes_back_the_same_by_every_way() {
    for depot in [Sandbox::<Depot>::together(), Sandbox::new()] {
        depot.root().try_all_ways();
        depot.advance(Duration::from_secs(1));
        depot.tasks::<appraise>()[0].finish(sample());
        assert_eq!(depot.outputs("/"), vec![format!("{:?}", sample()); 11]);
    }
}

/// Its receiver would read null as an empty object, and so `None` as `Some`.
#[test]
fn an_args_parameter_that_is_no_object_fails_the_event() {
    for depot in [Sandbox::<Depot>::together(), Sandbox::new()] {
        assert_eq!(depot.call("/", "pass_no_object", json!({})).unwrap_err().code, "handler_failed");
    }
}
