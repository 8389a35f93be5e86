//! The authoring API, each part through a small application of its own, on the real engine in memory.

mod evolution;
mod fields;
mod handlers;
mod later;
mod placement;
mod tree;

fn name(text: &str) -> loom::Name {
    text.parse().unwrap()
}
