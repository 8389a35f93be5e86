//! The `loom` command against real nodes. This program is also those nodes, which is why it has a `main` of its own.

mod backups;
mod dead_letters;
mod everyday;
mod shell;
mod vault;

use std::process::ExitCode;

use libtest_mimic::{Arguments, Trial};

/// The variable that tells a node which application to run.
const APPLICATION: &str = "LOOM_TEST_APPLICATION";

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
        return match std::env::var(APPLICATION).as_deref() {
            Ok("caravan") => loom::main::<loom_test_apps::caravan::Caravan>(),
            Ok("harbor") => loom::main::<loom_test_apps::harbor::Harbor>(),
            Ok("vault") => loom::main::<vault::Vault>(),
            _ => loom::main::<emberfall::World>(),
        };
    }
    let trials = trials![
        backups::gold_and_players_are_conserved,
        backups::a_subtree_comes_back_as_it_was_with_later_stamps,
        backups::a_damaged_partial_or_foreign_file_changes_nothing,
        backups::follow_ups_and_timers_in_flight_happen_once,
        backups::long_values_and_long_listings_survive,
        dead_letters::they_are_kept_through_failures_and_a_restore_and_retried_once,
        everyday::a_cluster_is_founded_played_and_looked_into,
        everyday::a_caller_can_be_any_player,
        everyday::contexts_and_nodes_are_rearranged,
        everyday::failures_say_what_to_do_next,
    ];
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}
