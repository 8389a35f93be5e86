//! Shards that an earlier release has salvaged.

use loom_units::Term;

use super::backlogs::next_settings;
use super::*;

#[test]
fn a_shard_serves_only_if_its_map_was_corrected_after_its_last_salvage() {
    for (era, surveyed, serves) in
        [(0, None, true), (1, None, false), (1, Some(1_u64), true), (2, Some(1), false), (2, Some(2), true)]
    {
        let world = world();
        let pages = world.shards[0].pages.clone();
        if let Some(surveyed) = surveyed {
            let mut stored = pages.0.borrow_mut();
            let run = stored.entry(layout::SHARD_PAGE.into()).or_default();
            Write::Put(layout::SURVEYED_ERA, &layout::encode(&surveyed)).encode(run);
        }
        let settings = Settings { term: Term((era << 28) + 7), ..next_settings(&world) };
        assert_eq!(Engine::open(world.now, settings, Box::new(pages)).is_ok(), serves, "{era} and {surveyed:?}");
    }
}
