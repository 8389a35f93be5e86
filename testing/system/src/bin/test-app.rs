//! Runs one of the test applications. `LOOM_TEST_APP` says which, so that a restart can stand for a new build.

use std::process::ExitCode;

use loom_test_apps::{archive, attic, caravan, cellar, guild, harbor, inn, market, realm, skirmish, tavern, treasury};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    match std::env::var("LOOM_TEST_APP").as_deref() {
        Ok("archive") => loom::main::<archive::Archive>(),
        Ok("attic") => loom::main::<attic::Attic>(),
        Ok("caravan") => loom::main::<caravan::Caravan>(),
        Ok("cellar") => loom::main::<cellar::Cellar>(),
        Ok("guild-first") => loom::main::<guild::first::Guild>(),
        Ok("guild-added") => loom::main::<guild::added::Guild>(),
        Ok("guild-upgraded") => loom::main::<guild::upgraded::Guild>(),
        Ok("inn") => loom::main::<inn::Inn>(),
        Ok("market") => loom::main::<market::Market>(),
        Ok("realm") => loom::main::<realm::Realm>(),
        Ok("skirmish-first") => loom::main::<skirmish::first::Skirmish>(),
        Ok("skirmish") => loom::main::<skirmish::Skirmish>(),
        Ok("tavern") => loom::main::<tavern::Tavern>(),
        Ok("treasury") => loom::main::<treasury::Treasury>(),
        _ => loom::main::<harbor::Harbor>(),
    }
}
