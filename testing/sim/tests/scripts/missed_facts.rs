//! Which records a feed loses, and what its consumers are told of those.

use loom_sim::{Shape, Simulation, Violation};
use serde_json::{Value, json};

use crate::belfry::Belfry;
use crate::rolling::{call, restore, result, send, three_nodes};
use crate::stage::{Verdict, is_between_shards, ms, path};

mod build {
    use std::time::Duration;

    use loom::prelude::*;

    #[loom::data]
    struct Step(u32);

    impl loom::Fact for Step {
        const FEED: &str = "steps";
        const KEEP: Duration = Duration::from_secs(20);
    }

    #[loom::data]
    struct Film(String);

    impl loom::Fact for Film {
        const FEED: &str = "films";
        const MAY_BE_DROPPED: bool = true;
    }

    #[loom::context]
    pub(super) struct Town {
        steps: Feed<Step>,
        films: Feed<Film>,
    }

    #[loom::events]
    impl Town {
        #[event]
        fn build(&self) {}

        #[event]
        fn walk(&self, steps: u32) {
            (0..steps).for_each(|step| self.steps.push(Step(step)));
        }

        #[event]
        fn film(&self, bytes: usize) {
            self.films.push(Film("x".repeat(bytes)));
        }
    }
}

type Town = Simulation<Belfry<build::Town>>;

const STEPS: &str = "/loom.feed:steps";

/// Each call has a client of its own, since a restored world knows the calls of the old one.
fn ask(town: &mut Town, event: (&str, &str, Value)) -> Result<Value, Violation> {
    let call = call(town, &format!("at{}", town.cluster.time().0), event);
    Ok(result(&send(town, 0, &call)?))
}

fn walk(town: &mut Town, steps: u32) -> Verdict {
    ask(town, ("/", "walk", json!({"steps": steps})))?;
    town.run_for(ms(1000))
}

/// How many records follow the cursor, and how many are missed. Moves the cursor on.
fn read(town: &mut Town, cursor: &mut Value) -> Result<(usize, u64), Violation> {
    let mut batch = ask(town, (STEPS, "loom.feed.read", json!({"consumer": "ada", "cursor": cursor})))?;
    *cursor = batch["cursor"].take();
    Ok((batch["records"].as_array().unwrap().len(), batch["missed"].as_u64().unwrap()))
}

fn acknowledge(town: &mut Town, cursor: &Value) -> Verdict {
    ask(town, (STEPS, "loom.feed.ack", json!({"consumer": "ada", "cursor": cursor}))).map(drop)
}

#[test]
fn a_feed_that_is_out_of_reach_takes_no_room_from_another() -> Verdict {
    let mut town = Town::found(&Shape { tolerate: 0, ..Shape::of(2) }, 1)?;
    town.call(("/", "film", json!({"bytes": 1})))?;
    walk(&mut town, 1)?;
    town.run_for(ms(2000))?;
    for (context, node) in [("/", 0), (STEPS, 0), ("/loom.feed:films", 1)] {
        town.place(&path(context), node)?;
    }
    let mut cursor = Value::Null;
    assert_eq!(read(&mut town, &mut cursor)?, (1, 0));
    town.cluster.hold(|packet| packet.to == 1 && is_between_shards(packet));
    for _ in 0..140 {
        town.call(("/", "film", json!({"bytes": 1_000_000})))?;
    }
    walk(&mut town, 100)?;
    assert_eq!(read(&mut town, &mut cursor)?, (100, 0));

    // Films may be dropped, so their events have not waited, and those beyond the shard's room are counted.
    town.cluster.stop_holding();
    town.run_for(ms(20_000))?;
    let (mut cursor, mut kept, mut missed) = (Value::Null, 0, 0);
    while kept + missed < 141 {
        let mut batch =
            ask(&mut town, ("/loom.feed:films", "loom.feed.read", json!({"consumer": "ada", "cursor": cursor})))?;
        assert_ne!(batch["cursor"], cursor);
        cursor = batch["cursor"].take();
        kept += batch["records"].as_array().unwrap().len() as u64;
        missed += batch["missed"].as_u64().unwrap();
    }
    assert_eq!((kept, missed), (136, 5));
    Ok(())
}

#[test]
fn a_cursor_that_a_restore_has_undone_counts_as_none_though_its_records_have_expired() -> Verdict {
    // The same seed gives the same world, so the first stands for a backup of the second.
    let begin = || {
        let (mut town, mut cursor): (Town, _) = (three_nodes(1)?, Value::Null);
        walk(&mut town, 100)?;
        assert_eq!(read(&mut town, &mut cursor)?, (100, 0));
        acknowledge(&mut town, &cursor)?;
        walk(&mut town, 10)?;
        assert_eq!(read(&mut town, &mut cursor)?, (10, 0));
        Ok::<_, Violation>((town, cursor))
    };
    let (mut backed_up, mut kept) = begin()?;
    let (mut lost, mut undone) = begin()?;
    walk(&mut lost, 500)?;
    assert_eq!(read(&mut lost, &mut undone)?, (500, 0));

    let mut town: Town = three_nodes(2)?;
    restore(&mut town, &backed_up.cluster.rescue())?;
    walk(&mut town, 500)?;
    town.run_for(ms(30_000))?;
    acknowledge(&mut town, &undone)?;
    assert_eq!(read(&mut town, &mut undone)?, (0, 510));
    assert_eq!(read(&mut town, &mut undone)?, (0, 0));
    assert_eq!(read(&mut town, &mut kept)?, (0, 500));
    Ok(())
}
