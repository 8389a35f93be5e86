//! The whole path of an event through five lanes, in one thread and in virtual time, under the game's mix, with heirs and
//! checkpoints: `cargo bench -p emberfall-game --bench lanes [-- PLAYERS [EVENTS_A_SECOND [EVENTS]]] [--json]`.
//!
//! It leaves out the `node` and `storage` crates and the kernel. `cargo xtask instructions lanes` counts it by stage.

#[path = "../callgrind/mod.rs"]
mod callgrind;
mod cluster;
mod disk;
mod players;

use std::time::Instant;

use loom_lane::Tuning;
use loom_protocol::Encoding;

use crate::cluster::Cluster;
use crate::players::Players;

#[global_allocator]
static ALLOCATOR: loom::Allocator = loom::Allocator;

/// Five lanes hold so many at full size.
const FULL_PLAYERS: usize = 400_000;

fn main() {
    let arguments = std::env::args().skip(1).filter(|argument| !argument.starts_with('-'));
    let mut numbers = arguments.map(|argument| argument.parse::<u64>().expect("each argument is a number"));
    let [count, rate, events] = [10_000, 150_000, 130_000].map(|default| numbers.next().unwrap_or(default));

    // A page gets as many events between two checkpoints as at full size.
    let mut tuning = Tuning::default();
    for bytes in [&mut tuning.replicas.checkpoint_log_bytes, &mut tuning.replicas.segment_bytes] {
        *bytes = *bytes * count as usize / FULL_PLAYERS;
    }
    let encoding =
        if std::env::args().any(|argument| argument == "--json") { Encoding::Json } else { Encoding::Binary };
    let mut players = Players::spawn(Cluster::found(&tuning, encoding), count as u32);
    // Shards name their heirs only after some busy seconds.
    players.play(rate / 8, rate);
    players.play(rate, rate / 4);

    let (before, began) = (players.cluster.totals(), Instant::now());
    let answered = callgrind::count(|| players.play(rate, events));
    let (micros, after) = (began.elapsed().as_secs_f64() * 1e6 / answered as f64, players.cluster.totals());
    assert!(answered > events * 9 / 10, "the lanes keep up, since their work takes no virtual time");
    assert!(before.heirs >= 5 && after.heirs >= 5, "each shard has an heir");
    println!(
        "{micros:.1} µs, {} bytes logged and {} sent an event; {} checkpoints; {} heirs",
        (after.logged_bytes - before.logged_bytes) / answered,
        (after.sent_bytes - before.sent_bytes) / answered,
        after.checkpoints - before.checkpoints,
        after.heirs,
    );
}
