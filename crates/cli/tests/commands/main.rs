//! The `loom` command against real nodes. This program is also those nodes, which is why it has a `main` of its own.

mod everyday;
mod shell;

use std::process::ExitCode;

use libtest_mimic::{Arguments, Trial};

macro_rules! trials {
    ($($test:path),* $(,)?) => {
        vec![$(Trial::test(stringify!($test), || {
            $test();
            Ok(())
        })),*]
    };
}

fn main() -> ExitCode {
    if std::env::args().nth(1).as_deref() == Some("node") {
        return loom::main::<emberfall::World>();
    }
    let trials = trials![
        everyday::a_cluster_is_founded_played_and_looked_into,
        everyday::contexts_and_nodes_are_rearranged,
        everyday::failures_say_what_to_do_next,
    ];
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}
