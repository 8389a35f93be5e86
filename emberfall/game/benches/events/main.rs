//! What each event costs one core, from its arguments to its log writes and its reply, with no disk and no network:
//! `cargo bench -p emberfall-game --bench events [-- LOAD [OPEN_CALLS [ROUNDS]]]`.
//!
//! A load is [the game's](game), or one small event in one of [the forms](forms) that calls can take. With `DIGEST=1` it prints
//! a hash of every write and every response, which a change to the engine must leave as it is. Callgrind counts the last round.

#[path = "../callgrind/mod.rs"]
mod callgrind;
mod forms;
mod game;
mod shard;

use self::shard::{Made, Shard};

#[global_allocator]
static ALLOCATOR: loom::Allocator = loom::Allocator;

const ROUNDS: usize = 31;

fn main() {
    let mut arguments = std::env::args().skip(1).filter(|argument| !argument.starts_with('-'));
    let wanted = arguments.next();
    let open_calls = arguments.next().map_or(1, |number| number.parse().expect("a number of calls"));
    let rounds = arguments.next().map_or(ROUNDS, |number| number.parse().expect("a number of rounds"));
    let is_wanted = |load: &&str| wanted.as_ref().is_none_or(|wanted| wanted == load);
    game::LOADS.into_iter().filter(is_wanted).for_each(|load| game::measure(load, open_calls, rounds));
    forms::LOADS.into_iter().filter(is_wanted).for_each(|load| forms::measure(load, open_calls, rounds));
}

/// Runs so many rounds of so many calls, and prints what they took.
fn run_rounds(load: &str, shard: &mut Shard, (count, calls): (usize, usize), mut draw: impl FnMut() -> Made) {
    shard.logged_bytes = 0;
    let mut rounds = Vec::from_iter((1..=count).map(|nth| {
        let (calls, mut times) = (Vec::from_iter((0..calls).map(|_| shard.admit(draw()))), (0.0, 0.0));
        if nth == count {
            callgrind::count(|| {
                times = shard.run(&calls);
                calls.len() as u64
            });
        } else {
            times = shard.run(&calls);
        }
        times
    }));
    rounds.sort_by(|one, other| one.0.total_cmp(&other.0));
    let ((median, outside), best, bytes) = (rounds[count / 2], rounds[0].0, shard.logged_bytes / (count * calls));
    println!(
        "{load:9} {median:6.2} µs in the median round, {best:6.2} in the best, and {outside:4.2} outside the engine; {bytes} bytes"
    );
    shard.digest.inspect(|digest| println!("          digest {digest:016x}"));
}
