//! The authoring API, each part through a small application of its own, on the real engine in memory.

mod becoming_findable;
mod checks;
mod conversions;
mod counters;
mod destructors;
mod determinism;
mod evolution;
mod failing_timers;
mod fields;
mod forwarding;
mod handlers;
mod identity;
mod kept_to_viewers;
mod large_intents;
mod late_changes;
mod later;
mod limits;
mod modules;
mod nesting;
mod old_gateways;
mod placement;
mod queries;
mod randomness;
mod ranges;
mod recorded_forms;
mod renamed_members;
mod restores;
mod rollouts;
mod round_trips;
mod stored_schema;
mod tasks;
mod ticks;
mod tree;
mod unread_parts;
mod values;
mod views;

fn name(text: &str) -> loom::Name {
    text.parse().unwrap()
}
