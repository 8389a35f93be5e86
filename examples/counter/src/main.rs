//! Named counters that lose no count and repeat none, whichever machines fail.
use loom::prelude::*;

#[loom::context]
struct Counters {
    counts: Map<Name, i64>,
}

#[loom::events]
impl Counters {
    /// Adds to a counter, and returns its new value.
    #[event]
    fn add(&self, name: Name, amount: i32) -> i64 {
        self.counts.update(&name, |count| {
            *count += i64::from(amount);
            *count
        })
    }

    /// Returns a counter's value.
    #[event(read_only)]
    fn get(&self, name: Name) -> i64 {
        self.counts.get(&name).unwrap_or(0)
    }
}

fn main() -> std::process::ExitCode {
    loom::main::<Counters>()
}
