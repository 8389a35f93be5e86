//! The authoring API, each part through a small application of its own, on the real engine in memory.

mod becoming_findable;
mod changed_feeds;
mod changed_presences;
mod changed_tables;
mod checks;
mod client_types;
mod conversions;
mod counters;
mod destructors;
mod determinism;
mod evolution;
mod facts;
mod failing_timers;
mod fields;
mod forwarding;
mod guards;
mod handlers;
mod held_work;
mod identity;
mod kept_to_viewers;
mod large_contexts;
mod large_intents;
mod late_changes;
mod later;
mod let_in_builds;
mod like_a_cluster;
mod limits;
mod marks;
mod modules;
mod namesakes;
mod nesting;
mod old_gateways;
mod own_calls;
mod placement;
mod queries;
mod randomness;
mod ranges;
mod read_only;
mod recorded_forms;
mod refusals;
mod removed_methods;
mod renamed_members;
mod restored_letters;
mod restores;
mod retired_arguments;
mod returned;
mod rollouts;
mod round_trips;
mod shared_names;
mod shared_tables;
mod stored_schema;
mod strangers;
mod tasks;
mod ticks;
mod tree;
mod undone_runs;
mod undone_time;
mod unique_names;
mod unread_parts;
mod values;
mod views;
mod visits;

fn name(text: &str) -> loom::Name {
    text.parse().unwrap()
}
